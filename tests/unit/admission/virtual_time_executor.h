// Runs callbacks and timers when a test advances the time.
#pragma once

#include "base/executor.h"

namespace ecvol {

class VirtualTimeExecutor final : public Executor {
 public:
  VirtualTimeExecutor() { set_current(this); }
  ~VirtualTimeExecutor() override { set_current(nullptr); }
  TimePoint get_time() override { return time_; }
  uint64_t get_random() override { return 0; }
  void post(Callback callback) override {
    ++post_count_;
    timers_.add_timer(time_, std::move(callback));
  }
  TimerId start_timer(TimePoint deadline, Callback callback) override {
    return timers_.add_timer(deadline, std::move(callback));
  }
  void cancel_timer(TimerId timer) override { timers_.remove_timer(timer); }
  Duration get_occupied_duration() const override { return occupied_duration_; }

  // It applies to the time that advance_time() lets pass.
  void set_utilization(double utilization) { utilization_ = utilization; }
  size_t get_post_count() const { return post_count_; }
  // Stands for the CPU time of the running callback.
  void consume_time(Duration duration) { time_ += duration; }
  void advance_time(Duration duration) {
    const TimePoint end_time = time_ + duration;
    while (timers_.get_next_deadline() <= end_time) {
      pass_time(timers_.get_next_deadline());
      timers_.pop_timer()();
    }
    pass_time(end_time);
  }

 private:
  void pass_time(TimePoint end_time) {
    if (end_time <= time_) return;
    occupied_duration_ += std::chrono::duration_cast<Duration>((end_time - time_) * utilization_);
    time_ = end_time;
  }

  TimePoint time_{1h};
  Duration occupied_duration_{};
  double utilization_ = 0;
  TimerQueue timers_;
  size_t post_count_ = 0;
};

}  // namespace ecvol
