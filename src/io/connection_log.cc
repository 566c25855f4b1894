#include "io/connection_log.h"

#include <spdlog/async.h>

#include <csignal>

namespace ecvol {
namespace {

constexpr char kLoggerName[] = "connections";
constexpr size_t kMaxQueuedLineCount = 1024;

}  // namespace

void start_connection_log() {
  // The new thread inherits the mask, and must not receive the signals that the program waits for.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_BLOCK, &all_signals, &previous_signals);
  spdlog::init_thread_pool(kMaxQueuedLineCount, 1);
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  const std::vector<spdlog::sink_ptr>& sinks = spdlog::default_logger_raw()->sinks();
  spdlog::register_logger(std::make_shared<spdlog::async_logger>(
      kLoggerName, sinks.begin(), sinks.end(), spdlog::thread_pool(), spdlog::async_overflow_policy::overrun_oldest));
}

std::shared_ptr<spdlog::logger> get_connection_log() {
  std::shared_ptr<spdlog::logger> logger = spdlog::get(kLoggerName);
  return logger != nullptr ? logger : spdlog::default_logger();
}

}  // namespace ecvol
