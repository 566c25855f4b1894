// Finds the blocks whose reads hang, or always end a disk's session (S6).
//
// The blocks of a read that has hung are read one by one. One that hangs then has a media error.
//
// The end of a session does not tell which read has caused it, if any. A block that was being read at two recent ends
// is *isolated*: it is read alone, and a connection has one such read at a time. If two of those fail as well, it has a
// media error.
//
// Reading such a block again may cost a session, so a disk's unreadable blocks are retried at a fixed total rate. Once
// a retry has succeeded, all are retried until one fails. The first retries of a disk whose reads hang come sooner.
// Each block has its own turn. If none has used a turn for a whole interval, the next block that is read takes one.
#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <span>
#include <vector>

#include "base/byte_range.h"
#include "base/executor.h"
#include "engine/format/superblock.h"

namespace ecvol {

// Thread-safe. It takes no lock for a request outside the range of the isolated blocks.
class FailedReads {
 public:
  enum class State : uint8_t { kNormal, kSplit, kIsolated, kUnreadable };

  // Forgets the blocks of another disk.
  void set_disk(const Uuid& disk_uuid);
  // Precedes the read of the single block at `offset`, which takes a turn if one is free.
  void take_free_turn(uint64_t offset, TimePoint now, Duration retry_interval);
  // Admits reads of the block at `offset` until the next one fails.
  void allow_retry(uint64_t offset);
  // Follows that read. Its success then admits no other block.
  void finish_retry();
  // The offsets of the blocks that count as unreadable, in ascending order.
  std::vector<uint64_t> list_unreadable_blocks() const;
  // When a session last ended with an error during an isolated read. A timeout does not count, because the whole disk
  // may have been silent. A successful read of that block resets it, and a write does not.
  TimePoint get_isolated_failure_time() const { return isolated_failure_time_.load(); }
  // The highest state of a block in `range`.
  State get_state(ByteRange range, TimePoint now) const;
  // The time until which the block at `offset` has a media error without being read, or TimePoint::min().
  TimePoint get_retry_time(uint64_t offset) const;
  // `ranges` were being read when the session ended. Ends count as recent for `history_duration`.
  void record_failure(const std::vector<ByteRange>& ranges, TimePoint now, Duration retry_interval,
                      Duration history_duration, bool is_timeout);
  // The disk has passed over a read of `ranges`.
  void record_hung_read(std::span<const ByteRange> ranges, TimePoint now, Duration retry_interval);
  // `range` has been read or written.
  void record_success(ByteRange range, bool is_read);
  bool is_empty() const { return end_offset_.load(std::memory_order_relaxed) == 0; }

 private:
  struct IsolatedBlock {
    bool is_unreadable() const;

    State state = State::kIsolated;  // From `retry_time` on.
    uint32_t failure_count = 0;
    TimePoint retry_time = TimePoint::min();
  };
  struct Failure {
    TimePoint time;
    std::vector<uint64_t> offsets;  // Ascending.
  };

  bool may_contain(ByteRange range) const {
    return range.offset < end_offset_.load() && range.offset + range.length > first_offset_.load();
  }
  void add_failure(IsolatedBlock& block, TimePoint now, Duration retry_interval);
  void update_bounds();

  mutable std::mutex mutex_;
  Uuid disk_uuid_;
  bool is_recovering_ = false;  // The last retry has succeeded.
  TimePoint free_turn_time_;
  std::deque<Failure> recent_failures_;
  std::map<uint64_t, IsolatedBlock> blocks_;  // By offset.
  uint64_t isolated_failure_offset_ = 0;
  std::atomic<TimePoint> isolated_failure_time_ = TimePoint::min();
  std::atomic<uint64_t> first_offset_ = 0;
  std::atomic<uint64_t> end_offset_ = 0;
};

}  // namespace ecvol
