#include "tools/disk_server/device_timeline.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace ecvol {
namespace {

struct OperationLimits {
  uint64_t requests_per_second;
  uint64_t bytes_per_microsecond;
  Duration latency;
};

constexpr OperationLimits kNvmeRead{.requests_per_second = 900'000, .bytes_per_microsecond = 6'500, .latency = 80us};
constexpr OperationLimits kNvmeWrite{.requests_per_second = 200'000, .bytes_per_microsecond = 3'500, .latency = 20us};

}  // namespace

TimePoint DeviceTimeline::add_request(DiskOperation operation, uint64_t length, TimePoint arrival_time) {
  if (profile_ == DiskProfile::kNone) return arrival_time;
  const OperationLimits& limits = operation == DiskOperation::kRead ? kNvmeRead : kNvmeWrite;
  if (operation == DiskOperation::kFlush || operation == DiskOperation::kWriteZeroes) length = kBlockSize;
  const Duration occupancy(std::max(divide_rounding_up(1'000'000'000, limits.requests_per_second),
                                    divide_rounding_up(length * 1'000, limits.bytes_per_microsecond)));
  TimePoint previous_end = busy_until_.load(std::memory_order_relaxed);
  TimePoint end;
  do {
    end = std::max(previous_end, arrival_time) + occupancy;
  } while (!busy_until_.compare_exchange_weak(previous_end, end, std::memory_order_relaxed));
  return end + limits.latency;
}

void CompletionScheduler::add_waiter(Waiter waiter) {
  waiters_.push_back(waiter);
  EventLoop::get_current().schedule_batch(*this);
}

void CompletionScheduler::process_batch() {
  std::ranges::sort(waiters_, {}, &Waiter::deadline);
  for (auto waiter = waiters_.begin(); waiter != waiters_.end();) {
    const TimePoint limit = waiter->deadline + max_extra_delay_;
    absl::InlinedVector<std::coroutine_handle<>, 8> handles;
    for (; waiter != waiters_.end() && waiter->deadline <= limit; ++waiter) handles.push_back(waiter->handle);
    EventLoop::get_current().start_timer(std::prev(waiter)->deadline, [group = std::move(handles)] {
      for (const std::coroutine_handle<> handle : group) handle.resume();
    });
  }
  waiters_.clear();
}

}  // namespace ecvol
