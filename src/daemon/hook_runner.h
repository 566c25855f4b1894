// Runs the operator's program for each change of health.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "daemon/configuration.h"
#include "daemon/event_log.h"
#include "process/child_process.h"

namespace ecvol {

// Thread-safe. Invocations run one at a time and in order, without a shell. A failure becomes a "hook_failed" event.
class HookRunner {
 public:
  HookRunner(HookOptions options, EventLog& event_log);
  // Gives the queued invocations 2 s in all.
  ~HookRunner();

  void set_options(HookOptions options);
  // `variables` are added to the process's environment. When 256 invocations wait, the oldest is dropped.
  void queue_invocation(Environment variables);

 private:
  void run_invocations();
  Status run_program(const HookOptions& options, const Environment& variables);

  EventLog& event_log_;
  std::atomic<TimePoint> stop_deadline_ = kNoDeadline;
  std::mutex mutex_;
  std::condition_variable changed_;
  HookOptions options_;
  std::deque<Environment> invocations_;
  std::thread worker_;
};

}  // namespace ecvol
