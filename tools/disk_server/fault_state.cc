#include "tools/disk_server/fault_state.h"

namespace ecvol {

void MediaErrors::add_range(uint64_t offset, uint64_t length) {
  const std::lock_guard lock(mutex_);
  remove_range_locked(offset, offset + length);
  starts_by_end_[offset + length] = offset;
  is_empty_.store(false);
}

void MediaErrors::remove_range(uint64_t offset, uint64_t length) {
  if (is_empty_.load()) return;
  const std::lock_guard lock(mutex_);
  remove_range_locked(offset, offset + length);
  is_empty_.store(starts_by_end_.empty());
}

void MediaErrors::remove_range_locked(uint64_t start, uint64_t end) {
  while (true) {
    const auto entry = starts_by_end_.upper_bound(start);
    if (entry == starts_by_end_.end() || entry->second >= end) return;
    const auto [range_end, range_start] = *entry;
    starts_by_end_.erase(entry);
    if (range_start < start) starts_by_end_[start] = range_start;
    if (range_end > end) starts_by_end_[range_end] = end;
  }
}

Status MediaErrors::check_range(uint64_t offset, uint64_t length) const {
  if (is_empty_.load()) return {};
  const std::lock_guard lock(mutex_);
  const auto entry = starts_by_end_.upper_bound(offset);
  if (entry == starts_by_end_.end() || entry->second >= offset + length) return {};
  return make_error(ErrorCode::kDataLoss, "injected media error at offset {}", entry->second);
}

uint64_t MediaErrors::count_bytes() const {
  const std::lock_guard lock(mutex_);
  uint64_t byte_count = 0;
  for (const auto& [end, start] : starts_by_end_) byte_count += end - start;
  return byte_count;
}

}  // namespace ecvol
