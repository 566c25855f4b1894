#include "tools/nvme_emulator/drive_media.h"

#include <sched.h>

#include <array>
#include <cstring>

#include "base/huge_mapping.h"
#include "tools/nvme_emulator/emulated_drive.h"
#include "tools/nvme_emulator/media_copy.h"

namespace ecvol {
namespace {

using BlockBytes = std::array<uint8_t, kBlockSize>;
constexpr BlockBytes kZeroBytes{};

MutableBytes map_whole_file(const std::string& path) {
  const int file = open(path.c_str(), O_RDWR | O_CLOEXEC);
  check_system_call(file >= 0, "open");
  const uint64_t size = lseek(file, 0, SEEK_END);
  uint8_t* const content = map_file_aligned(file, size);
  check_system_call(content != nullptr, "mmap");
  close(file);
  return {content, size};
}

// It spins, because a sleeping emulator thread would delay the commands of every drive.
class StoreLock {
 public:
  explicit StoreLock(EmulatedDriveState& state) : mutex_(state.store_mutex) {
    int result = 0;
    for (uint32_t count = 1; (result = pthread_mutex_trylock(&mutex_)) == EBUSY; ++count)
      count % 256 == 0 ? void(sched_yield()) : __builtin_ia32_pause();
    // A store stays consistent when its writer is killed.
    errno = result == EOWNERDEAD ? pthread_mutex_consistent(&mutex_) : result;
    check_system_call(errno == 0, "pthread_mutex_trylock");
  }
  StoreLock(const StoreLock&) = delete;
  StoreLock& operator=(const StoreLock&) = delete;
  ~StoreLock() { pthread_mutex_unlock(&mutex_); }

 private:
  pthread_mutex_t& mutex_;
};

void check_store_status(const Status& status) {
  errno = ENOSPC;
  if (!status.ok()) check_system_call(false, get_message(status).c_str());
}

}  // namespace

DriveMedia::DriveMedia(const std::string& image_path, uint64_t size, EmulatedDriveState& state)
    : size_(size), state_(state) {
  const std::string store_path = image_path + kStoreFileSuffix;
  const bool has_store = access(store_path.c_str(), F_OK) == 0;
  mapped_file_ = map_whole_file(has_store ? store_path : image_path);
  if (!has_store) return;
  const StoreLock lock(state_);
  const uint64_t store_size = mapped_file_.size() - get_zero_area_size(mapped_file_.size());
  Result<std::unique_ptr<CompactStore>> store = CompactStore::open_store(mapped_file_.first(store_size), size);
  check_store_status(store.status());
  store_ = *std::move(store);
}

void DriveMedia::prefetch_bytes(uint64_t offset) const {
  if (!store_) prefetch_for_copy(mapped_file_.data() + offset);
}

void DriveMedia::read_bytes(uint64_t offset, MutableBytes buffer) const {
  store_ ? read_compact_bytes(offset, buffer)
         : copy_like_dma(buffer.data(), mapped_file_.subspan(offset, buffer.size()));
}

std::vector<uint64_t> DriveMedia::list_nonzero_blocks(uint64_t offset, uint64_t length) const {
  const StoreLock lock(state_);
  return store_->list_nonzero_blocks(offset, length);
}

// A long read copies its zeros from cold memory, which costs as much as cold media.
void DriveMedia::read_compact_bytes(uint64_t offset, MutableBytes buffer) const {
  const auto read_block = [&](uint64_t block_offset) {
    const uint64_t length = std::min(kBlockSize, offset + buffer.size() - block_offset);
    alignas(kBlockSize) BlockBytes block;
    {
      const StoreLock lock(state_);
      store_->read_bytes(block_offset, std::span(block).first(length));
    }
    copy_like_dma(buffer.data() + (block_offset - offset), std::span(block).first(length));
  };
  const Bytes zeros = mapped_file_.last(get_zero_area_size(mapped_file_.size()));
  if (buffer.size() <= kBlockSize || buffer.size() >= zeros.size() || (offset | buffer.size()) % kBlockSize != 0) {
    for (uint64_t start = 0; start < buffer.size(); start += kBlockSize) read_block(offset + start);
    return;
  }
  const Bytes source = zeros.subspan(offset % (zeros.size() - buffer.size()), buffer.size());
  uint64_t start = 0;
  for (const uint64_t data_offset : list_nonzero_blocks(offset, buffer.size())) {
    copy_like_dma(buffer.data() + start, source.subspan(start, data_offset - offset - start));
    read_block(data_offset);
    start = data_offset - offset + kBlockSize;
  }
  copy_like_dma(buffer.data() + start, source.subspan(start));
}

void DriveMedia::write_bytes(uint64_t offset, Bytes data) const {
  if (!store_) return copy_like_dma(mapped_file_.data() + offset, data);
  // All threads write to a replacement at once, and a block that stays zero needs no lock.
  const bool is_long = data.size() > kBlockSize && (offset | data.size()) % kBlockSize == 0;
  const std::vector<uint64_t> data_offsets =
      is_long ? list_nonzero_blocks(offset, data.size()) : std::vector<uint64_t>();
  for (uint64_t start = 0; start < data.size(); start += kBlockSize) {
    // The copy takes the cache misses outside the lock.
    const uint64_t length = std::min(kBlockSize, data.size() - start);
    BlockBytes block;
    std::memcpy(block.data(), data.data() + start, length);
    if (is_long && block == kZeroBytes && !std::ranges::binary_search(data_offsets, offset + start)) continue;
    const StoreLock lock(state_);
    check_store_status(store_->write_bytes(offset + start, std::span(block).first(length)));
  }
}

void DriveMedia::zero_bytes(uint64_t offset, uint64_t length) const {
  if (!store_) return void(std::memset(mapped_file_.data() + offset, 0, length));
  const StoreLock lock(state_);
  for (const uint64_t data_offset : store_->list_nonzero_blocks(offset, length))
    check_store_status(store_->write_bytes(data_offset, kZeroBytes));
}

}  // namespace ecvol
