// Turns a sequence of statuses into "health_changed" events and hook invocations.
#pragma once

#include <optional>

#include "daemon/hook_runner.h"

namespace ecvol {

// Thread-safe.
class HealthMonitor {
 public:
  HealthMonitor(EventLog& event_log, HookRunner& hook_runner, std::string socket_path)
      : event_log_(event_log), hook_runner_(hook_runner), socket_path_(std::move(socket_path)) {}

  // Reports the first status, and each one that differs from its predecessor in the state, the health code or the
  // tolerated failure count. `get_status` is called under a lock, so that reports are in the order of the statuses.
  void check_health(const std::function<SetStatus()>& get_status);

 private:
  struct HealthKey {
    bool operator==(const HealthKey&) const = default;
    SetState state = SetState::kStandby;
    std::string code;
    uint32_t tolerated_failure_count = 0;
  };

  EventLog& event_log_;
  HookRunner& hook_runner_;
  const std::string socket_path_;
  std::mutex mutex_;
  std::optional<HealthKey> previous_key_;
};

}  // namespace ecvol
