// When clients have reached this process. That decides a takeover from a controller that they cannot reach (M16).
#pragma once

#include <atomic>

#include "base/executor.h"

namespace ecvol {

// Only record_contact() is thread-safe. A contact counts from the next call of take_sample().
class ClientContact {
 public:
  explicit ClientContact(Duration silence_timeout) : silence_timeout_(silence_timeout) {}

  void record_contact() { has_new_contact_ = true; }
  void take_sample(TimePoint now) {
    if (!has_new_contact_.exchange(false)) return;
    if (!is_recent(now)) first_time_ = now;
    last_time_ = now;
  }

  // For a controller that has served since `start_time`.
  bool is_silent(TimePoint start_time, TimePoint now) const {
    return silence_timeout_ > Duration::zero() && now - std::max(start_time, last_time_) >= silence_timeout_;
  }
  // For a standby. A client that finds the active controller asks the standbys only once.
  bool has_waiting_clients(TimePoint now) const {
    return is_recent(now) && last_time_ - first_time_ >= silence_timeout_ / 2;
  }

 private:
  bool is_recent(TimePoint now) const { return now < last_time_ + silence_timeout_ / 2; }

  const Duration silence_timeout_;
  std::atomic<bool> has_new_contact_ = false;
  // Of the last run of contacts that were less than half of the timeout apart.
  TimePoint first_time_;
  TimePoint last_time_;
};

}  // namespace ecvol
