#include "simulator/scheduler.h"

#include <absl/base/dynamic_annotations.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>

namespace ecvol::simulator {

TimePoint SimulatedExecutor::get_time() {
  return scheduler_.get_time() - suspended_duration_;
}

Duration SimulatedExecutor::get_occupied_duration() const {
  return std::chrono::duration_cast<Duration>(scheduler_.get_time().time_since_epoch() * utilization_);
}

BootTime SimulatedExecutor::get_boot_time() {
  return BootTime(scheduler_.get_time().time_since_epoch());
}

uint64_t SimulatedExecutor::get_random() {
  return scheduler_.get_random().draw_bits();
}

void SimulatedExecutor::fill_secret(std::span<uint8_t> secret) {
  // The copy leaves the schedule's random sequence unchanged.
  Random random = scheduler_.get_random();
  for (uint8_t& byte : secret) byte = static_cast<uint8_t>(random.draw_bits());
}

void SimulatedExecutor::post(Callback callback) {
  if (post_delay_ == 0ns && delayed_callbacks_.empty()) return post_completion(std::move(callback));
  delayed_callbacks_.push_back(std::move(callback));
  scheduler_.schedule_event(post_delay_, [this] {
    post_completion(std::move(delayed_callbacks_.front()));
    delayed_callbacks_.pop_front();
  });
}

void SimulatedExecutor::post_completion(Callback callback) {
  callbacks_.push_back(std::move(callback));
  schedule_wakeup();
}

TimerId SimulatedExecutor::start_timer(TimePoint deadline, Callback callback) {
  if (&Executor::get_current() != this) scheduler_.fail("start_timer() was called from another executor");
  return timers_.add_timer(deadline, std::move(callback));
}

void SimulatedExecutor::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  schedule_wakeup();
}

void SimulatedExecutor::schedule_wakeup() {
  if (is_running_ || is_paused_) return;
  const TimePoint now = get_time();
  const TimePoint work_time = callbacks_.empty() ? std::max(now, timers_.get_next_deadline()) : now;
  if (work_time >= work_time_) return;
  work_time_ = work_time;
  Random& random = scheduler_.get_random();
  const Duration stall = random.draw_duration(100ns, random.draw_one_in(200) ? Scheduler::kMaxStall : Duration(8us));
  scheduler_.schedule_event(work_time - now + stall, [this, serial = ++wakeup_serial_] {
    if (serial == wakeup_serial_) run_callbacks();
  });
}

void SimulatedExecutor::run_callbacks() {
  Random& random = scheduler_.get_random();
  work_time_ = kNoDeadline;
  is_running_ = true;
  Executor::set_current(this);
  for (uint64_t count = random.draw_between(1, 12); count > 0 && !is_paused_; --count) {
    Callback callback;
    if (timers_.get_next_deadline() <= get_time() && (callbacks_.empty() || random.draw_one_in(2))) {
      callback = timers_.pop_timer();
    } else if (!callbacks_.empty()) {
      callback = std::move(callbacks_.front());
      callbacks_.pop_front();
    } else {
      break;
    }
    ++callback_count_;
    callback();
  }
  Executor::set_current(nullptr);
  is_running_ = false;
  schedule_wakeup();
}

Scheduler::Scheduler(uint64_t seed, bool is_tracing) : seed_(seed), is_tracing_(is_tracing), random_(seed) {
  // One thread has no data races, so TSan skips the memory accesses. It still checks the order of the locks.
  ABSL_ANNOTATE_IGNORE_READS_AND_WRITES_BEGIN();
  create_executor();
}

Scheduler::~Scheduler() {
  ABSL_ANNOTATE_IGNORE_READS_AND_WRITES_END();
}

SimulatedExecutor& Scheduler::create_executor() {
  return *executors_.emplace_back(std::make_unique<SimulatedExecutor>(*this));
}

void Scheduler::schedule_event(Duration delay, Callback callback) {
  if (free_callback_indexes_.empty()) {
    free_callback_indexes_.push_back(callbacks_.size());
    callbacks_.emplace_back();
  }
  const uint32_t index = free_callback_indexes_.back();
  free_callback_indexes_.pop_back();
  callbacks_[index] = std::move(callback);
  heap_.push_back({time_ + delay, index, next_serial_++});
  std::push_heap(heap_.begin(), heap_.end());
}

bool Scheduler::run_until(const std::function<bool()>& predicate, Duration timeout) {
  const TimePoint deadline = time_ + timeout;
  while (!predicate()) {
    if (heap_.empty() || heap_.front().time > deadline) {
      time_ = std::max(time_, deadline);
      return false;
    }
    std::pop_heap(heap_.begin(), heap_.end());
    const Entry entry = heap_.back();
    heap_.pop_back();
    time_ = std::max(time_, entry.time);
    event_hash_ = mix_bits(event_hash_ + time_.time_since_epoch().count());
    Callback callback = std::move(callbacks_[entry.callback_index]);
    free_callback_indexes_.push_back(entry.callback_index);
    callback();
  }
  return true;
}

void Scheduler::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

void Scheduler::print_line(const std::string& line) const {
  fmt::print(stderr, "{:.6f} {}\n", to_seconds(time_.time_since_epoch()), line);
}

void Scheduler::print_violation(const std::string& message) const {
  print_line(fmt::format("violation with seed {}: {}", seed_, message));
}

void Scheduler::abort_run(const std::string& message) const {
  print_violation(message);
  std::abort();
}

}  // namespace ecvol::simulator
