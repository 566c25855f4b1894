// A mutex of four bytes, for one that shares a cache line with the data that it guards.
#pragma once

#include <atomic>
#include <cstdint>

namespace ecvol {

class SmallMutex {
 public:
  void lock() {
    State expected = State::kFree;
    if (state_.compare_exchange_strong(expected, State::kHeld, std::memory_order_acquire)) return;
    while (state_.exchange(State::kContended, std::memory_order_acquire) != State::kFree)
      state_.wait(State::kContended, std::memory_order_relaxed);
  }
  void unlock() {
    if (state_.exchange(State::kFree) == State::kContended) state_.notify_all();
  }
  // A hint, which may be outdated at once.
  bool is_locked() const { return state_.load(std::memory_order_relaxed) != State::kFree; }

 private:
  enum class State : uint32_t { kFree, kHeld, kContended };  // NOLINT(performance-enum-size): the size of a futex.
  std::atomic<State> state_ = State::kFree;
};

}  // namespace ecvol
