// IOPS and bandwidth limits of one volume.
#pragma once

#include <atomic>
#include <coroutine>
#include <deque>
#include <memory>

#include "base/executor.h"
#include "daemon/access_policy.h"

namespace ecvol {

// Two token buckets in front of one FIFO queue, which all connections of the volume share: a delayed write of a closed
// connection can therefore never overtake a newer one. Only set_limits() may be called from outside the volume's
// executor. Must be owned by a std::shared_ptr.
class RateLimiter : public std::enable_shared_from_this<RateLimiter> {
 public:
  // Unused capacity accumulates for this long.
  static constexpr Duration kBurstDuration = 100ms;

  // Also applies to waiting requests, within kBurstDuration.
  void set_limits(RateLimits limits);

  // While this is false, requests may skip acquire_tokens().
  bool is_active() const { return has_limits_.load(std::memory_order_relaxed) || !waiters_.empty(); }

  auto acquire_tokens(uint64_t byte_count) {
    struct Awaiter : std::suspend_always {
      bool await_ready() const { return limiter->waiters_.empty() && limiter->try_take_tokens(byte_count); }
      void await_suspend(std::coroutine_handle<> handle) const { limiter->add_waiter({handle, byte_count}); }
      RateLimiter* limiter;
      uint64_t byte_count;
    };
    return Awaiter{{}, this, byte_count};
  }

 private:
  // A request passes while the balance is not negative and may leave a debt, so that one of any size can pass.
  struct TokenBucket {
    void add_tokens(Duration elapsed);
    void take_tokens(uint64_t count);
    Duration get_delay() const;

    std::atomic<uint64_t> tokens_per_second = 0;
    double balance = 0;
  };
  struct Waiter {
    std::coroutine_handle<> handle;
    uint64_t byte_count = 0;
  };

  bool try_take_tokens(uint64_t byte_count);
  void add_waiter(Waiter waiter);
  void start_timer();
  void resume_waiters();

  std::atomic<bool> has_limits_ = false;
  std::deque<Waiter> waiters_;
  bool has_timer_ = false;
  TokenBucket operations_;
  TokenBucket bytes_;
  TimePoint refill_time_;
};

}  // namespace ecvol
