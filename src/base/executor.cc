#include "base/executor.h"

#include <unistd.h>

#include "base/status.h"

namespace ecvol {
namespace {
thread_local Executor* current_executor = nullptr;
}

Executor& Executor::get_current() {
  ECVOL_CHECK(current_executor != nullptr);
  return *current_executor;
}

void Executor::set_current(Executor* executor) {
  current_executor = executor;
}

void Executor::fill_secret(std::span<uint8_t> secret) {
  ECVOL_CHECK(getentropy(secret.data(), secret.size()) == 0, errno);
}

TimerId TimerQueue::add_timer(TimePoint deadline, Callback callback) {
  const TimerId timer{deadline, next_serial_++};
  timers_.emplace(timer, std::move(callback));
  return timer;
}

Callback TimerQueue::pop_timer() {
  Callback callback = std::move(timers_.begin()->second);
  timers_.erase(timers_.begin());
  return callback;
}

}  // namespace ecvol
