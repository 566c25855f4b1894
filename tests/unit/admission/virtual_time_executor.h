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

  size_t get_post_count() const { return post_count_; }
  // Stands for the CPU time of the running callback.
  void consume_time(Duration duration) { time_ += duration; }
  void advance_time(Duration duration) {
    const TimePoint end_time = time_ + duration;
    while (timers_.get_next_deadline() <= end_time) {
      time_ = std::max(time_, timers_.get_next_deadline());
      timers_.pop_timer()();
    }
    time_ = std::max(time_, end_time);
  }

 private:
  TimePoint time_{1h};
  TimerQueue timers_;
  size_t post_count_ = 0;
};

}  // namespace ecvol
