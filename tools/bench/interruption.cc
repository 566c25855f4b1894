#include "tools/bench/interruption.h"

#include <atomic>
#include <csignal>
#include <thread>

namespace ecvol {
namespace {

std::atomic<int> received_signal = 0;

void record_signal(int signal_number) {
  received_signal = signal_number;
}

}  // namespace

void install_interruption_handler() {
  struct sigaction action = {};
  action.sa_handler = record_signal;
  action.sa_flags = SA_RESTART;
  for (const int signal_number : {SIGINT, SIGTERM}) sigaction(signal_number, &action, nullptr);
}

Status check_not_interrupted() {
  if (received_signal == 0) return {};
  return make_error(ErrorCode::kCancelled, "interrupted by signal {}", received_signal.load());
}

Status sleep_interruptibly(Duration duration) {
  const TimePoint deadline = get_steady_time() + duration;
  while (received_signal == 0 && get_steady_time() < deadline) {
    std::this_thread::sleep_until(std::min(deadline, get_steady_time() + 100ms));
  }
  return check_not_interrupted();
}

}  // namespace ecvol
