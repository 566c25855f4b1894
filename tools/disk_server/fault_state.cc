#include "tools/disk_server/fault_state.h"

#include <algorithm>

namespace ecvol {

void UnreadableRanges::RangeSet::remove_range(DiskRange range) {
  const uint64_t start = range.offset;
  const uint64_t end = start + range.length;
  while (true) {
    const auto entry = starts_by_end.upper_bound(start);
    if (entry == starts_by_end.end() || entry->second >= end) return;
    const auto [range_end, range_start] = *entry;
    starts_by_end.erase(entry);
    if (range_start < start) starts_by_end[start] = range_start;
    if (range_end > end) starts_by_end[range_end] = end;
  }
}

void UnreadableRanges::add_range(DiskRange range, const ReadFailure& failure) {
  const std::lock_guard lock(mutex_);
  auto set = std::ranges::find(sets_, failure, &RangeSet::failure);
  if (set == sets_.end()) set = sets_.insert(set, {.failure = failure});
  set->remove_range(range);
  set->starts_by_end[range.offset + range.length] = range.offset;
  is_empty_.store(false);
}

void UnreadableRanges::record_write(DiskRange range) {
  if (is_empty_.load()) return;
  const std::lock_guard lock(mutex_);
  for (RangeSet& set : sets_) {
    if (set.failure.is_cleared_by_write) set.remove_range(range);
  }
}

void UnreadableRanges::remove_ranges() {
  const std::lock_guard lock(mutex_);
  sets_.clear();
  is_empty_.store(true);
}

void UnreadableRanges::remove_ended_sets() {
  const TimePoint now = std::chrono::steady_clock::now();
  std::erase_if(sets_, [now](const RangeSet& set) { return set.starts_by_end.empty() || set.failure.end_time <= now; });
  is_empty_.store(sets_.empty());
}

std::optional<ReadFailure> UnreadableRanges::find_failure(DiskRange range) {
  if (is_empty_.load()) return std::nullopt;
  const std::lock_guard lock(mutex_);
  remove_ended_sets();
  for (const RangeSet& set : sets_) {
    const auto entry = set.starts_by_end.upper_bound(range.offset);
    if (entry != set.starts_by_end.end() && entry->second < range.offset + range.length) return set.failure;
  }
  return std::nullopt;
}

uint64_t UnreadableRanges::count_bytes(ReadFailure::Kind kind) {
  const std::lock_guard lock(mutex_);
  remove_ended_sets();
  uint64_t byte_count = 0;
  for (const RangeSet& set : sets_) {
    if (set.failure.kind != kind) continue;
    for (const auto& [end, start] : set.starts_by_end) byte_count += end - start;
  }
  return byte_count;
}

}  // namespace ecvol
