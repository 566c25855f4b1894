// What all connections of a session have heard from its disk.
//
// One connection's silence says little: its requests may wait in this process, or in the disk's queue behind those of
// other connections. A disk is dead if it answers on none. A request is stuck if the disk answers much later ones.
#pragma once

#include <atomic>
#include <mutex>
#include <utility>

#include "base/buffer.h"
#include "base/executor.h"
#include "engine/session/failed_reads.h"

namespace ecvol {

// Latencies of requests that are small enough to compare disks by.
struct LatencySum {
  void add_sample(uint64_t length, Duration latency) {
    if (length > 64 * kKiB) return;
    total += latency;
    ++count;
  }

  Duration total{};
  uint64_t count = 0;
};

// Thread-safe. A busy thread reports once in each silence check interval.
class DiskActivity {
 public:
  // The disk answered at `answer_time`, and the latest request that it has answered started at `start_time`.
  void record_answer(TimePoint start_time, TimePoint answer_time) {
    raise_time(answered_start_time_, start_time);
    raise_time(answer_time_, answer_time);
  }
  TimePoint get_answer_time() const { return answer_time_.load(); }
  bool has_answered_since(TimePoint time) const { return answer_time_.load() >= time; }
  bool has_answered_request_after(TimePoint start_time) const { return answered_start_time_.load() > start_time; }
  // For a successful request that took longer than an eighth of the absence timeout.
  void record_late_answer(TimePoint start_time, TimePoint answer_time) {
    const std::lock_guard lock(mutex_);
    late_start_time_ = start_time;
    late_answer_time_ = answer_time;
  }
  // Whether the disk was still answering requests from up to `start_time` at `time` or later.
  bool has_backlog_before(TimePoint start_time, TimePoint time) const {
    const std::lock_guard lock(mutex_);
    return late_start_time_ <= start_time && late_answer_time_ >= time;
  }

  void add_latencies(const LatencySum& sum) {
    const std::lock_guard lock(mutex_);
    latencies_.total += sum.total;
    latencies_.count += sum.count;
  }
  // Returns what was added since the last call.
  LatencySum take_latencies() {
    const std::lock_guard lock(mutex_);
    return std::exchange(latencies_, {});
  }

  // When a write was last seen to be outstanding although the disk had answered much later requests.
  std::atomic<TimePoint> held_write_time = TimePoint::min();
  FailedReads failed_reads;
  // When the disk last supplied a block whose read had already counted as a media error.
  std::atomic<TimePoint> slow_read_time = TimePoint::min();
  std::atomic<TimePoint> write_refusal_time = TimePoint::min();  // When it last answered a write with an error.

 private:
  static void raise_time(std::atomic<TimePoint>& time, TimePoint minimum) {
    for (TimePoint current = time.load(); current < minimum && !time.compare_exchange_weak(current, minimum);) {
    }
  }

  std::atomic<TimePoint> answer_time_ = TimePoint::min();
  std::atomic<TimePoint> answered_start_time_ = TimePoint::min();
  mutable std::mutex mutex_;
  TimePoint late_start_time_;
  TimePoint late_answer_time_ = TimePoint::min();
  LatencySum latencies_;
};

}  // namespace ecvol
