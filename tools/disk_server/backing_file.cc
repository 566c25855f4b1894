#include "tools/disk_server/backing_file.h"

#include <absl/base/dynamic_annotations.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <limits>

#include "base/huge_mapping.h"
#include "tools/disk_server/copy_past_cache.h"

namespace ecvol {
namespace {

constexpr uint64_t kMinSendfileLength = 64 * kKiB;

Status validate_size(uint64_t size) {
  if (size != 0 && size % kBlockSize == 0 && size <= std::numeric_limits<off_t>::max()) return {};
  return make_error(ErrorCode::kInvalidArgument, "size {} must be a positive multiple of {} bytes", size, kBlockSize);
}

}  // namespace

Result<std::unique_ptr<BackingFile>> BackingFile::open_file(const std::string& path, std::optional<uint64_t> size) {
  if (size) ECVOL_RETURN_IF_ERROR(validate_size(*size));
  std::unique_ptr<BackingFile> file(new BackingFile);
  file->path_ = path;
  const bool existed = access(path.c_str(), F_OK) == 0;
  file->descriptor_ = FileDescriptor(open(path.c_str(), O_RDWR | O_CLOEXEC | (size ? O_CREAT : 0), S_IRUSR | S_IWUSR));
  if (!file->descriptor_) {
    return make_system_error(
        ErrorCode::kInvalidArgument, errno,
        fmt::format("cannot open '{}'{}", path, size || existed ? "" : " (creating it needs a size)"));
  }
  if (flock(file->get_descriptor(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return make_system_error(ErrorCode::kUnavailable, errno, "cannot lock " + path);
    return make_error(ErrorCode::kFailedPrecondition, "'{}' is in use by another ecvol-disk process", path);
  }
  if (Status status = file->initialize_size(size); !status.ok()) {
    if (!existed) unlink(path.c_str());
    return status;
  }
  fcntl(file->get_descriptor(), F_SETFL, O_NOATIME);  // An optimization, which only the file's owner may use.
  struct statfs file_system{};
  file->is_on_tmpfs_ = fstatfs(file->get_descriptor(), &file_system) == 0 && file_system.f_type == TMPFS_MAGIC;
  return file;
}

Status BackingFile::initialize_size(std::optional<uint64_t> size) {
  struct stat file_status{};
  if (fstat(get_descriptor(), &file_status) != 0 || !S_ISREG(file_status.st_mode)) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not a regular file", path_);
  }
  size_ = size.value_or(file_status.st_size);
  is_new_ = file_status.st_size == 0;
  if (size_ == 0) return make_error(ErrorCode::kInvalidArgument, "'{}' is empty, and no size is given", path_);
  if (!is_new_) {
    if (size_ == static_cast<uint64_t>(file_status.st_size)) return {};
    return make_error(ErrorCode::kInvalidArgument, "'{}' has {} bytes, not the requested size {}", path_,
                      file_status.st_size, size_);
  }
  if (ftruncate(get_descriptor(), size_) != 0 || fsync(get_descriptor()) != 0) {
    return make_system_error(ErrorCode::kInvalidArgument, errno, fmt::format("cannot give '{}' size {}", path_, size_));
  }
  return sync_parent_directory(path_);
}

Status BackingFile::make_io_error(std::string_view operation, uint64_t offset) const {
  const int error_number = errno;
  const bool is_full = error_number == ENOSPC || error_number == EDQUOT || error_number == EFBIG;
  return make_system_error(is_full ? ErrorCode::kResourceExhausted : ErrorCode::kDataLoss, error_number,
                           fmt::format("cannot {} '{}' at offset {}", operation, path_, offset));
}

NbdDirectRead BackingFile::locate_read(uint64_t offset, uint64_t length) const {
  // sendfile() cannot report a read error once the reply's header is sent, and only tmpfs has none.
  const bool can_send_file = length >= kMinSendfileLength && is_on_tmpfs_;
  if (compact_store_) return can_send_file ? locate_compact_read(offset, length) : NbdDirectRead();
  NbdDirectRead read;
  if (can_send_file) {
    read.parts.emplace_back(NbdDirectRead::FileRange{get_descriptor(), offset, length});
  } else if (mapped_content_ != nullptr) {
    read.parts.emplace_back(Bytes(mapped_content_ + offset, length));
  }
  return read;
}

// Zero blocks are sent from the zero area. As with a plain file, this process then copies nothing, and the client
// copies cold memory.
NbdDirectRead BackingFile::locate_compact_read(uint64_t offset, uint64_t length) const {
  if (offset % kBlockSize != 0 || length % kBlockSize != 0 || length >= zero_area_size_) return {};
  const std::vector<uint64_t> data_offsets = compact_store_->list_nonzero_blocks(offset, length);
  // Many short parts would cost more than the copy.
  if (4 * data_offsets.size() * kBlockSize > length) return {};
  const uint64_t zero_offset = size_ - zero_area_size_ + offset % (zero_area_size_ - length);
  NbdDirectRead read;
  uint64_t position = offset;
  const auto append_zeros = [&](uint64_t end) {
    if (position != end)
      read.parts.emplace_back(
          NbdDirectRead::FileRange{get_descriptor(), zero_offset + position - offset, end - position});
  };
  for (const uint64_t data_offset : data_offsets) {
    append_zeros(data_offset);
    const MutableBytes block = read.blocks.emplace_back(Block::allocate()).get_bytes();
    compact_store_->read_bytes(data_offset, block);
    read.parts.emplace_back(Bytes(block));
    position = data_offset + kBlockSize;
  }
  append_zeros(offset + length);
  return read;
}

Status BackingFile::read_bytes(uint64_t offset, MutableBytes buffer) const {
  if (compact_store_) {
    compact_store_->read_bytes(offset, buffer);
    return {};
  }
  if (mapped_content_ != nullptr) {
    std::memcpy(buffer.data(), mapped_content_ + offset, buffer.size());
    return {};
  }
  while (!buffer.empty()) {
    const ssize_t length = TEMP_FAILURE_RETRY(pread(get_descriptor(), buffer.data(), buffer.size(), offset));
    if (length < 0) return make_io_error("read", offset);
    if (length == 0) return make_error(ErrorCode::kDataLoss, "'{}' was truncated before offset {}", path_, offset);
    buffer = buffer.subspan(length);
    offset += length;
  }
  return {};
}

Status BackingFile::write_bytes(uint64_t offset, Bytes data) const {
  if (compact_store_) return compact_store_->write_bytes(offset, data);
  if (mapped_content_ != nullptr) {
    copy_past_cache(mapped_content_ + offset, data);
    return {};
  }
  while (!data.empty()) {
    const ssize_t length = TEMP_FAILURE_RETRY(pwrite(get_descriptor(), data.data(), data.size(), offset));
    if (length <= 0) return make_io_error("write", offset);
    data = data.subspan(length);
    offset += length;
  }
  return {};
}

Status BackingFile::sync_data() const {
  if (is_on_tmpfs_) return {};  // tmpfs has nothing to write back.
  return TEMP_FAILURE_RETRY(fdatasync(get_descriptor())) == 0 ? Status() : make_io_error("sync", 0);
}

uint64_t BackingFile::find_data(uint64_t offset, uint64_t end) const {
  if (compact_store_) return compact_store_->find_data(offset, end);
  if (mapped_content_ != nullptr) return offset;
  const off_t position = lseek(get_descriptor(), offset, SEEK_DATA);
  if (position >= 0) return position;
  return errno == ENXIO ? size_ : offset;
}

Status BackingFile::preallocate() {
  if (!is_on_tmpfs_) return fallocate(get_descriptor(), 0, 0, size_) == 0 ? Status() : make_io_error("preallocate", 0);
  return map_content();
}

Status BackingFile::open_compact_store(uint64_t disk_size) {
  ECVOL_RETURN_IF_ERROR(validate_size(disk_size));
  ECVOL_RETURN_IF_ERROR(map_content());
  if (mapped_content_ == nullptr) return make_error(ErrorCode::kResourceExhausted, "cannot populate '{}'", path_);
  zero_area_size_ = get_zero_area_size(size_);
  auto store = CompactStore::open_store({std::exchange(mapped_content_, nullptr), size_ - zero_area_size_}, disk_size);
  if (!store.ok()) return make_error(store.status().code(), "'{}': {}", path_, get_message(store.status()));
  compact_store_ = *std::move(store);
  return {};
}

Status BackingFile::map_content() {
  uint8_t* const content = map_file_aligned(get_descriptor(), size_);
  if (content == nullptr) return make_io_error("map", 0);
  mapped_area_ = {content, size_};
  for (uint64_t offset = 0; offset + kHugePageSize <= size_; offset += kHugePageSize)
    allocate_huge_page(content + offset);
  // fallocate() reports a lack of space, but leaves the pages to be touched on their first use.
  if (madvise(content, size_, MADV_POPULATE_WRITE) != 0) {
    return fallocate(get_descriptor(), 0, 0, size_) == 0 ? Status() : make_io_error("preallocate", 0);
  }
  ABSL_ANNOTATE_BENIGN_RACE_SIZED(content, size_, "as on a drive, a read may overlap a write of another connection");
  mapped_content_ = content;
  return {};
}

BackingFile::~BackingFile() {
  if (!mapped_area_.empty()) munmap(mapped_area_.data(), mapped_area_.size());
}

Status sync_parent_directory(const std::string& path) {
  const std::filesystem::path directory = std::filesystem::absolute(path).parent_path();
  const FileDescriptor descriptor(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (descriptor && fsync(descriptor.get()) == 0) return {};
  return make_system_error(ErrorCode::kDataLoss, errno, "cannot sync directory " + directory.string());
}

}  // namespace ecvol
