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
constexpr OperationLimits kSataRead{.requests_per_second = 95'000, .bytes_per_microsecond = 550, .latency = 120us};
constexpr OperationLimits kSataWrite{.requests_per_second = 30'000, .bytes_per_microsecond = 520, .latency = 40us};

const OperationLimits& get_limits(DiskProfile profile, DiskOperation operation) {
  if (operation == DiskOperation::kRead) return profile == DiskProfile::kSata ? kSataRead : kNvmeRead;
  return profile == DiskProfile::kSata ? kSataWrite : kNvmeWrite;
}

}  // namespace

TimePoint occupy_timeline(std::atomic<TimePoint>& busy_until, TimePoint arrival_time, Duration occupancy) {
  TimePoint previous_end = busy_until.load(std::memory_order_relaxed);
  TimePoint end;
  do {
    end = std::max(previous_end, arrival_time) + occupancy;
  } while (!busy_until.compare_exchange_weak(previous_end, end, std::memory_order_relaxed));
  return end;
}

TimePoint DeviceTimeline::add_request(DiskOperation operation, uint64_t length, TimePoint arrival_time) {
  if (profile_ == DiskProfile::kNone) return arrival_time;
  const OperationLimits& limits = get_limits(profile_, operation);
  if (operation == DiskOperation::kFlush || operation == DiskOperation::kWriteZeroes) length = kBlockSize;
  const Duration occupancy(std::max(divide_rounding_up(1'000'000'000, limits.requests_per_second),
                                    divide_rounding_up(length * 1'000, limits.bytes_per_microsecond)));
  return occupy_timeline(busy_until_, arrival_time, occupancy) + limits.latency;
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
