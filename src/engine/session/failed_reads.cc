#include "engine/session/failed_reads.h"

#include <algorithm>

#include "base/buffer.h"

namespace ecvol {
namespace {
constexpr size_t kMaxRecentFailureCount = 16;
constexpr uint32_t kUnreadableFailureCount = 2;
constexpr uint32_t kMaxDoublingCount = 6;
}  // namespace

void FailedReads::set_disk(const Uuid& disk_uuid) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(disk_uuid_, disk_uuid) == disk_uuid) return;
  recent_failures_.clear();
  blocks_.clear();
  update_bounds();
}

FailedReads::State FailedReads::get_state(ByteRange range, TimePoint now) const {
  State state = State::kNormal;
  if (!may_contain(range)) return state;
  const std::lock_guard lock(mutex_);
  const auto end = blocks_.lower_bound(range.offset + range.length);
  for (auto block = blocks_.lower_bound(range.offset); block != end; ++block)
    state = std::max(state, now < block->second.retry_time ? State::kUnreadable : block->second.state);
  return state;
}

void FailedReads::record_failure(const std::vector<ByteRange>& ranges, TimePoint now, Duration retry_interval) {
  Failure failure{.time = now};
  for (const ByteRange& range : ranges) {
    for (uint64_t offset = 0; offset < range.length; offset += kBlockSize)
      failure.offsets.push_back(range.offset + offset);
  }
  if (failure.offsets.empty()) return;
  std::ranges::sort(failure.offsets);
  failure.offsets.erase(std::unique(failure.offsets.begin(), failure.offsets.end()), failure.offsets.end());
  const std::lock_guard lock(mutex_);
  std::erase_if(recent_failures_, [&](const Failure& recent) { return recent.time + retry_interval < now; });
  for (const uint64_t offset : failure.offsets) {
    const auto has_offset = [&](const Failure& recent) { return std::ranges::binary_search(recent.offsets, offset); };
    if (const auto entry = blocks_.find(offset); entry != blocks_.end()) {
      if (std::exchange(entry->second.state, State::kIsolated) == State::kIsolated)
        entry->second.add_failure(now, retry_interval);
    } else if (std::ranges::any_of(recent_failures_, has_offset)) {
      blocks_.try_emplace(offset);
    }
  }
  if (recent_failures_.size() == kMaxRecentFailureCount) recent_failures_.pop_front();
  recent_failures_.push_back(std::move(failure));
  update_bounds();
}

void FailedReads::IsolatedBlock::add_failure(TimePoint now, Duration retry_interval) {
  if (++failure_count >= kUnreadableFailureCount)
    retry_time = now + retry_interval * (1 << std::min(failure_count - kUnreadableFailureCount, kMaxDoublingCount));
}

void FailedReads::record_hung_read(std::span<const ByteRange> ranges, TimePoint now, Duration retry_interval) {
  const std::lock_guard lock(mutex_);
  for (const ByteRange& range : ranges) {
    for (uint64_t offset = 0; offset < range.length; offset += kBlockSize)
      blocks_.try_emplace(range.offset + offset, IsolatedBlock{.state = State::kSplit});
  }
  if (ranges.size() == 1 && ranges.front().length == kBlockSize)
    blocks_.at(ranges.front().offset).add_failure(now, retry_interval);
  update_bounds();
}

void FailedReads::record_success(ByteRange range) {
  if (!may_contain(range)) return;
  const std::lock_guard lock(mutex_);
  blocks_.erase(blocks_.lower_bound(range.offset), blocks_.lower_bound(range.offset + range.length));
  update_bounds();
}

void FailedReads::update_bounds() {
  first_offset_ = blocks_.empty() ? 0 : blocks_.begin()->first;
  end_offset_ = blocks_.empty() ? 0 : blocks_.rbegin()->first + kBlockSize;
}

}  // namespace ecvol
