#include "engine/session/failed_reads.h"

#include <algorithm>

#include "base/buffer.h"

namespace ecvol {
namespace {
constexpr size_t kMaxRecentFailureCount = 16;
constexpr uint32_t kUnreadableFailureCount = 2;
constexpr uint32_t kEarlyRetryCount = 4;
constexpr int64_t kMaxRetryIntervalCount = 256;
}  // namespace

void FailedReads::set_disk(const Uuid& disk_uuid) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(disk_uuid_, disk_uuid) == disk_uuid) return;
  recent_failures_.clear();
  blocks_.clear();
  isolated_failure_time_ = TimePoint::min();
  is_recovering_ = false;
  update_bounds();
}

void FailedReads::take_free_turn(uint64_t offset, TimePoint now, Duration retry_interval) {
  if (!may_contain({offset, kBlockSize})) return;
  const std::lock_guard lock(mutex_);
  const auto block = blocks_.find(offset);
  if (block == blocks_.end() || now >= block->second.retry_time || now < free_turn_time_) return;
  block->second.retry_time = now;
  free_turn_time_ = now + retry_interval;
}

void FailedReads::allow_retry(uint64_t offset) {
  const std::lock_guard lock(mutex_);
  if (const auto block = blocks_.find(offset); block != blocks_.end()) block->second.retry_time = TimePoint::min();
}

void FailedReads::finish_retry() {
  const std::lock_guard lock(mutex_);
  is_recovering_ = false;
}

std::vector<uint64_t> FailedReads::list_unreadable_blocks() const {
  if (is_empty()) return {};
  const std::lock_guard lock(mutex_);
  std::vector<uint64_t> offsets;
  for (const auto& [offset, block] : blocks_) {
    if (block.is_unreadable()) offsets.push_back(offset);
  }
  return offsets;
}

FailedReads::State FailedReads::get_state(ByteRange range, TimePoint now) const {
  State state = State::kNormal;
  if (!may_contain(range)) return state;
  const std::lock_guard lock(mutex_);
  const auto end = blocks_.lower_bound(range.offset + range.length);
  for (auto block = blocks_.lower_bound(range.offset); block != end; ++block)
    state =
        std::max(state, now < block->second.retry_time && !is_recovering_ ? State::kUnreadable : block->second.state);
  return state;
}

TimePoint FailedReads::get_retry_time(uint64_t offset) const {
  if (!may_contain({offset, kBlockSize})) return TimePoint::min();
  const std::lock_guard lock(mutex_);
  const auto block = blocks_.find(offset);
  return block == blocks_.end() || is_recovering_ ? TimePoint::min()
                                                  : std::min(block->second.retry_time, free_turn_time_);
}

void FailedReads::record_failure(const std::vector<ByteRange>& ranges, TimePoint now, Duration retry_interval,
                                 Duration history_duration, bool is_timeout) {
  Failure failure{.time = now};
  for (const ByteRange& range : ranges) {
    for (uint64_t offset = 0; offset < range.length; offset += kBlockSize)
      failure.offsets.push_back(range.offset + offset);
  }
  if (failure.offsets.empty()) return;
  std::ranges::sort(failure.offsets);
  failure.offsets.erase(std::unique(failure.offsets.begin(), failure.offsets.end()), failure.offsets.end());
  const std::lock_guard lock(mutex_);
  std::erase_if(recent_failures_, [&](const Failure& recent) { return recent.time + history_duration < now; });
  for (const uint64_t offset : failure.offsets) {
    const auto has_offset = [&](const Failure& recent) { return std::ranges::binary_search(recent.offsets, offset); };
    if (const auto entry = blocks_.find(offset); entry != blocks_.end()) {
      if (std::exchange(entry->second.state, State::kIsolated) != State::kIsolated) continue;
      add_failure(entry->second, now, retry_interval);
      if (is_timeout) continue;
      isolated_failure_offset_ = offset;
      isolated_failure_time_ = now;
    } else if (std::ranges::any_of(recent_failures_, has_offset)) {
      blocks_.try_emplace(offset);
    }
  }
  if (recent_failures_.size() == kMaxRecentFailureCount) recent_failures_.pop_front();
  recent_failures_.push_back(std::move(failure));
  update_bounds();
}

bool FailedReads::IsolatedBlock::is_unreadable() const {
  return failure_count >= kUnreadableFailureCount;
}

void FailedReads::add_failure(IsolatedBlock& block, TimePoint now, Duration retry_interval) {
  ++block.failure_count;
  if (!block.is_unreadable()) return;
  is_recovering_ = false;
  free_turn_time_ = now + retry_interval;
  const int64_t block_count =
      std::ranges::count_if(blocks_, [](const auto& entry) { return entry.second.is_unreadable(); });
  block.retry_time = now + retry_interval * std::min(block_count, kMaxRetryIntervalCount);
}

void FailedReads::record_hung_read(std::span<const ByteRange> ranges, TimePoint now, Duration retry_interval) {
  const std::lock_guard lock(mutex_);
  for (const ByteRange& range : ranges) {
    for (uint64_t offset = 0; offset < range.length; offset += kBlockSize)
      blocks_.try_emplace(range.offset + offset, IsolatedBlock{.state = State::kSplit});
  }
  if (ranges.size() == 1 && ranges.front().length == kBlockSize) {
    // The disk may only have held some requests. Each hung retry occupies one of its commands, so few come early.
    uint32_t failed_retry_count = 0;
    for (const auto& [offset, block] : blocks_)
      failed_retry_count += block.is_unreadable() ? block.failure_count - kUnreadableFailureCount + 1 : 0;
    const int divisor = 1 << (kEarlyRetryCount - std::min(kEarlyRetryCount, failed_retry_count));
    add_failure(blocks_.at(ranges.front().offset), now, retry_interval / divisor);
  }
  update_bounds();
}

void FailedReads::record_success(ByteRange range, bool is_read) {
  if (!may_contain(range)) return;
  const std::lock_guard lock(mutex_);
  const auto begin = blocks_.lower_bound(range.offset);
  const auto end = blocks_.lower_bound(range.offset + range.length);
  is_recovering_ |= is_read && std::any_of(begin, end, [](const auto& entry) { return entry.second.is_unreadable(); });
  if (is_read && std::any_of(begin, end, [&](const auto& entry) { return entry.first == isolated_failure_offset_; }))
    isolated_failure_time_ = TimePoint::min();
  blocks_.erase(begin, end);
  update_bounds();
}

void FailedReads::update_bounds() {
  first_offset_ = blocks_.empty() ? 0 : blocks_.begin()->first;
  end_offset_ = blocks_.empty() ? 0 : blocks_.rbegin()->first + kBlockSize;
}

}  // namespace ecvol
