#include "tools/disk_server/silent_corruption.h"

#include <algorithm>
#include <array>

namespace ecvol {

Status write_garbage(const BackingFile& file, DiskRange range) {
  std::mt19937_64 random_generator{std::random_device()()};
  std::array<uint8_t, kBlockSize> garbage{};
  for (uint64_t position = 0; position < range.length; position += kBlockSize) {
    std::ranges::generate(garbage, std::ref(random_generator));
    ECVOL_RETURN_IF_ERROR(
        file.write_bytes(range.offset + position, Bytes(garbage).first(std::min(kBlockSize, range.length - position))));
  }
  return {};
}

Status flip_bits(const BackingFile& file, DiskRange range) {
  std::mt19937_64 random_generator{std::random_device()()};
  for (uint64_t position = 0; position < range.length; position += kBlockSize) {
    // The bound is log-uniform, because metadata often uses only the first bytes of its block.
    const uint64_t max_length = kBlockSize >> random_generator() % 10;
    const uint64_t offset =
        range.offset + position + random_generator() % std::min(max_length, range.length - position);
    std::array<uint8_t, 1> byte{};
    ECVOL_RETURN_IF_ERROR(file.read_bytes(offset, byte));
    byte[0] ^= 1U << random_generator() % 8;
    ECVOL_RETURN_IF_ERROR(file.write_bytes(offset, byte));
  }
  return {};
}

void WriteFaults::add_fault(WriteFault fault, DiskRange range, uint64_t write_count) {
  const std::lock_guard lock(mutex_);
  pending_faults_.push_back({fault, range, write_count});
  is_empty_.store(false);
}

void WriteFaults::remove_faults() {
  const std::lock_guard lock(mutex_);
  pending_faults_.clear();
  is_empty_.store(true);
}

std::optional<uint64_t> WriteFaults::redirect_write(DiskRange write, uint64_t disk_size) {
  if (is_empty_.load()) return write.offset;
  const std::lock_guard lock(mutex_);
  const auto match = std::ranges::find_if(pending_faults_, [&](const PendingFault& pending) {
    return write.offset < pending.range.offset + pending.range.length &&
           pending.range.offset < write.offset + write.length;
  });
  if (match == pending_faults_.end()) return write.offset;
  const PendingFault pending = *match;
  if (--match->remaining_count == 0) pending_faults_.erase(match);
  is_empty_.store(pending_faults_.empty());
  ++write_counts_[static_cast<size_t>(pending.fault)];
  if (pending.fault == WriteFault::kLost) return std::nullopt;
  const uint64_t offset = pending.range.offset + random_generator_() % pending.range.length;
  return std::min(offset, disk_size - write.length) / kBlockSize * kBlockSize;
}

}  // namespace ecvol
