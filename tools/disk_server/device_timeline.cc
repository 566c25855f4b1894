#include "tools/disk_server/device_timeline.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace ecvol {
namespace {

const OperationLimits& get_limits(DiskProfile profile, DiskOperation operation) {
  if (operation == DiskOperation::kRead) return profile == DiskProfile::kSata ? kSataRead : kNvmeRead;
  return profile == DiskProfile::kSata ? kSataWrite : kNvmeWrite;
}

}  // namespace

TimePoint DeviceTimeline::add_request(DiskOperation operation, uint64_t length, TimePoint arrival_time) {
  if (profile_ == DiskProfile::kNone) return arrival_time;
  const OperationLimits& limits = get_limits(profile_, operation);
  if (operation == DiskOperation::kFlush || operation == DiskOperation::kWriteZeroes) length = kBlockSize;
  return occupy_timeline(busy_until_, arrival_time, limits.get_occupancy(length)) + limits.latency;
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
