// A mutex for short critical sections that a foreground thread enters.
#pragma once

#include <chrono>
#include <mutex>

namespace ecvol {

// A thread that sleeps on a mutex delays all requests of its event loop by a wake-up, which takes far longer than the
// critical section. So a waiter sleeps only when the owner has probably been preempted.
class SpinningMutex {
 public:
  void lock() {
    if (mutex_.try_lock()) return;
    const auto end_time = std::chrono::steady_clock::now() + kMaxSpinDuration;
    while (std::chrono::steady_clock::now() < end_time) {
      if (mutex_.try_lock()) return;
    }
    mutex_.lock();
  }
  bool try_lock() { return mutex_.try_lock(); }
  void unlock() { mutex_.unlock(); }

 private:
  static constexpr std::chrono::microseconds kMaxSpinDuration{30};
  std::mutex mutex_;
};

}  // namespace ecvol
