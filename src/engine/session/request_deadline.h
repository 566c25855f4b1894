// What a request passes to each of its waits, so that all of them apply one expiry rule to one history (P4).
#pragma once

#include <algorithm>
#include <atomic>

#include "base/executor.h"

namespace ecvol {

// When damage beyond p last held a request up. The parts of the request may run on different threads.
class BlockageRecord {
 public:
  BlockageRecord() = default;
  BlockageRecord(const BlockageRecord& other) : time_(other.get_time()) {}

  TimePoint get_time() const { return time_.load(std::memory_order_relaxed); }
  bool is_empty() const { return get_time() == TimePoint::min(); }
  void add_blockage(TimePoint time) {
    for (TimePoint last_time = get_time(); last_time < time && !time_.compare_exchange_weak(last_time, time);) {
    }
  }

 private:
  std::atomic<TimePoint> time_ = TimePoint::min();
};

// A wait that may outlast the request's BlockageRecord gets only `time`.
struct RequestDeadline {
  // NOLINTNEXTLINE(google-explicit-constructor): A deadline without a record is only a time.
  RequestDeadline(TimePoint deadline_time = {}, BlockageRecord* blockage_record = nullptr)
      : time(deadline_time), record(blockage_record) {}

  RequestDeadline limit_to(TimePoint max_time) const { return {std::min(time, max_time), record}; }
  TimePoint get_blockage_time() const { return record != nullptr ? record->get_time() : TimePoint::min(); }
  void add_blockage(TimePoint blockage_time) const {
    if (record != nullptr) record->add_blockage(blockage_time);
  }

  TimePoint time;  // The end of the I/O timeout.
  BlockageRecord* record;
};

}  // namespace ecvol
