#include "admission/volume_admission.h"

#include "base/status.h"

namespace ecvol {
namespace {

// Coroutine frames, disk requests and whole blocks.
constexpr uint64_t kMinCost = 16 * kKiB;
// The engine reads a large range in parts, about this much at a time.
constexpr uint64_t kMaxReadCost = 1280 * kKiB;
// A short trim costs the disks as much as a write. The cap lets mkfs discard a large volume under a bandwidth limit.
constexpr uint64_t kMaxZeroTokenCount = kMiB;

// A shorter wait fits between the expiry of a blocked request and the bound of P4.
constexpr Duration kSlowRequestLatency = 1s;
// While a fault lasts, blocked requests fail at least this often.
constexpr Duration kMaxFailureInterval = 5s;

constexpr Duration kUtilizationSampleInterval = 5ms;
constexpr double kMaxBackgroundUtilization = 0.7;

uint64_t get_cost(RequestDemand demand) {
  switch (demand.kind) {
    case RequestKind::kRead:
      return std::clamp(demand.length, kMinCost, kMaxReadCost);
    case RequestKind::kWrite:
      return std::max(demand.length, kMinCost);
    default:
      // Trims wait in the engine, without memory. One that waited here would hold up the reads on its connection.
      return kMinCost;
  }
}

uint64_t count_byte_tokens(RequestDemand demand) {
  if (demand.kind == RequestKind::kZero) return std::min(demand.length, kMaxZeroTokenCount);
  return demand.kind == RequestKind::kBlockStatus ? 0 : demand.length;
}

}  // namespace

bool AdmissionPool::can_start(uint64_t volume_cost) const {
  if (volume_cost == 0 || running_cost_ < capacity_) return true;
  return volume_cost < capacity_ / busy_volume_count_ && running_cost_ < 2 * capacity_;
}

void AdmissionPool::add_request(uint64_t& volume_cost, uint64_t cost) {
  if (volume_cost == 0) ++busy_volume_count_;
  volume_cost += cost;
  running_cost_ += cost;
}

void AdmissionPool::remove_request(uint64_t& volume_cost, uint64_t cost, Duration latency, const Limits& limits) {
  ECVOL_CHECK(cost <= volume_cost);
  // In one round trip, the capacity at most doubles or halves.
  if (latency > limits.latency_goal) {
    capacity_ -= std::min(cost / 2, capacity_);
  } else if (running_cost_ >= capacity_) {
    capacity_ += cost;
  }
  capacity_ = std::clamp(capacity_, limits.min_capacity, limits.max_capacity);
  running_cost_ -= cost;
  volume_cost -= cost;
  if (volume_cost == 0) --busy_volume_count_;
}

AdmissionPool::Limits BackgroundReadSizer::update_limits() {
  if (const Duration elapsed = get_time() - sample_time_; elapsed >= kUtilizationSampleInterval) {
    const Duration total = Executor::get_current().get_occupied_duration();
    const bool is_busy = total - std::exchange(occupied_duration_, total) > kMaxBackgroundUtilization * elapsed;
    capacity_ = std::clamp(is_busy ? capacity_ / 2 : capacity_ + capacity_ / 8, kMinCapacity, kMaxCapacity);
    sample_time_ += elapsed;
  }
  return {capacity_, capacity_, Duration::max()};
}

bool VolumeAdmission::try_take_tokens(RequestDemand demand) {
  return limiter_.try_take_tokens(count_byte_tokens(demand));
}

Task<> VolumeAdmission::wait_for_snapshot_share(RequestDemand demand, std::function<bool()> is_cancelled) {
  if (!limits_snapshots()) {
    next_snapshot_time_ = TimePoint::min();
    co_return;
  }
  const TimePoint start_time = std::max(next_snapshot_time_, get_time());
  next_snapshot_time_ = start_time + 2 * limiter_.compute_duration(count_byte_tokens(demand));
  while (get_time() < start_time && limits_snapshots() && !is_cancelled())
    co_await sleep_until(std::min(start_time, get_time() + RateLimiter::kBurstDuration));
}

void VolumeAdmission::start_request(RequestDemand demand) {
  get_pool(demand).add_request(get_running_cost(demand), get_cost(demand));
}

AdmissionPool::Limits VolumeAdmission::choose_limits(RequestDemand demand) {
  if (demand.is_write()) return AdmissionPool::kWriteLimits;
  if (!get_read_scheduler().has_recent_write()) return AdmissionPool::kReadLimits;
  return demand.is_background ? pools_->background_read_sizer.update_limits() : AdmissionPool::kReadLimitsWithWrites;
}

void VolumeAdmission::finish_request(RequestDemand demand, Duration latency, bool is_successful) {
  statistics_->requests[static_cast<size_t>(demand.kind)].record_request(demand.length, latency, is_successful);
  record_delay(latency);
  if (!is_successful) failure_time_ = get_time();
  const uint64_t cost = get_cost(demand);
  const auto part_count = static_cast<int64_t>(std::max<uint64_t>(demand.length / cost, 1));
  get_pool(demand).remove_request(get_running_cost(demand), cost, latency / part_count, choose_limits(demand));
  if (has_waiters() && !has_timer_ && !is_resuming_) resume_waiters();
}

void VolumeAdmission::record_delay(Duration duration) {
  if (duration > kSlowRequestLatency) delay_end_time_ = get_time();
}

Duration VolumeAdmission::get_queue_duration(TimePoint arrival_time) const {
  TimePoint end_time = failure_time_ + kMaxFailureInterval;
  if (delay_end_time_ >= arrival_time) end_time = std::max(end_time, delay_end_time_ + kSlowRequestLatency);
  if (end_time < arrival_time) return {};
  const TimePoint now = get_time();
  return now < end_time ? now - arrival_time : Duration();
}

VolumeAdmission::Queue* VolumeAdmission::find_startable_queue() {
  Queue* oldest = nullptr;
  for (Queue& queue : queues_) {
    if (queue.empty() || !can_start(queue.front().demand)) continue;
    if (oldest == nullptr || queue.front().serial < oldest->front().serial) oldest = &queue;
  }
  return oldest;
}

void VolumeAdmission::add_waiter(Waiter waiter) {
  Queue& queue = get_queue(waiter.demand);
  const bool needs_retry = queue.empty() && !has_timer_ && !is_resuming_;
  if (needs_retry && has_waiters()) record_wait_time();
  waiter.serial = ++last_serial_;
  queue.push_back(waiter);
  if (needs_retry) schedule_retry();
}

void VolumeAdmission::cancel_wait(const void* owner) {
  for (Queue& queue : queues_) {
    const auto waiter = std::ranges::find(queue, owner, &Waiter::owner);
    if (waiter == queue.end()) continue;
    Executor::get_current().post(waiter->handle);
    queue.erase(waiter);
  }
  if (has_waiters() && !has_timer_ && !is_resuming_) schedule_retry();
}

void VolumeAdmission::record_wait_time() {
  (has_timer_ ? statistics_->limited_nanoseconds : statistics_->overloaded_nanoseconds)
      .add_amount((get_time() - wait_start_time_).count());
}

void VolumeAdmission::resume_waiters() {
  record_wait_time();
  has_timer_ = false;
  is_resuming_ = true;
  while (Queue* const queue = find_startable_queue()) {
    const Waiter waiter = queue->front();
    if (!try_take_tokens(waiter.demand)) break;
    queue->pop_front();
    statistics_->requests[static_cast<size_t>(waiter.demand.kind)].wait_microseconds.add_amount(
        (get_time() - waiter.arrival_time) / 1us);
    waiter.handle.resume();
  }
  is_resuming_ = false;
  if (has_waiters()) schedule_retry();
}

void VolumeAdmission::schedule_retry() {
  wait_start_time_ = get_time();
  has_timer_ = find_startable_queue() != nullptr;
  if (!has_timer_) return;
  Executor::get_current().start_timer(wait_start_time_ + limiter_.get_delay(),
                                      [self = shared_from_this()] { self->resume_waiters(); });
}

}  // namespace ecvol
