// Bounds the reads that start in one iteration of an executor, so that the writes on it wait for few of them.
#pragma once

#include <coroutine>
#include <deque>
#include <memory>

#include "base/buffer.h"
#include "base/executor.h"

namespace ecvol {

// Each iteration has a quantum, and each write of the previous one adds the cost of a small read, so that an overload
// of writes starves no read. A connection has one waiting read, which makes the queue a round robin. Belongs to one
// executor, and must be owned by a std::shared_ptr.
class ReadScheduler : public std::enable_shared_from_this<ReadScheduler> {
 public:
  static constexpr int64_t kQuantum = 256 * kKiB;
  static constexpr int64_t kQuantumWithWrites = 64 * kKiB;
  static constexpr Duration kRecentWriteDuration = 100ms;
  // A read costs its length, within these bounds. The engine reads a larger range in parts, over several iterations.
  static constexpr int64_t kMinCost = 8 * kKiB;
  static constexpr int64_t kMaxCost = kMiB;

  bool can_start_read() const { return credit_ > 0 && waiters_.empty(); }
  auto wait_for_turn() {
    struct Awaiter : std::suspend_always {
      bool await_ready() const { return scheduler->can_start_read(); }
      void await_suspend(std::coroutine_handle<> handle) const { scheduler->waiters_.push_back(handle); }
      ReadScheduler* scheduler;
    };
    return Awaiter{{}, this};
  }
  void record_read(uint64_t length);
  void record_write(TimePoint now = get_time());
  bool has_recent_write() const { return get_time() < write_time_ + kRecentWriteDuration; }

 private:
  void post_refill_if_exhausted();
  void refill_credit();

  std::deque<std::coroutine_handle<>> waiters_;
  int64_t credit_ = kQuantum;  // A read may make it negative.
  int64_t write_credit_ = 0;
  TimePoint write_time_ = TimePoint::min();
  bool is_refill_posted_ = false;
};

}  // namespace ecvol
