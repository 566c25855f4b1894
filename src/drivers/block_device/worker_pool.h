// Threads for blocking system calls.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "base/executor.h"

namespace ecvol {

// Starts threads on demand and never ends them, so it must live until the process exits. Thread-safe.
class WorkerPool {
 public:
  explicit WorkerPool(size_t max_thread_count) : max_thread_count_(max_thread_count) {}

  // Callbacks start in the order in which they are posted.
  void post(Callback callback) {
    const std::lock_guard lock(mutex_);
    callbacks_.push_back(std::move(callback));
    if (callbacks_.size() > idle_thread_count_ && thread_count_ < max_thread_count_) {
      ++thread_count_;
      std::thread([this] { run_callbacks(); }).detach();
    }
    condition_.notify_one();
  }

 private:
  [[noreturn]] void run_callbacks() {
    while (true) take_callback()();
  }

  Callback take_callback() {
    std::unique_lock lock(mutex_);
    ++idle_thread_count_;
    condition_.wait(lock, [&] { return !callbacks_.empty(); });
    --idle_thread_count_;
    Callback callback = std::move(callbacks_.front());
    callbacks_.pop_front();
    return callback;
  }

  const size_t max_thread_count_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<Callback> callbacks_;
  size_t thread_count_ = 0;
  size_t idle_thread_count_ = 0;
};

}  // namespace ecvol
