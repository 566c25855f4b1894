#include "daemon/health_monitor.h"

#include "admin/health.h"

namespace ecvol {

void HealthMonitor::check_health(const std::function<SetStatus()>& get_status) {
  const std::lock_guard lock(mutex_);
  const SetStatus status = get_status();
  const HealthReport health = assess_health(status);
  const HealthKey key = {status.state, health.code, is_serving(status) ? status.tolerated_failure_count : 0};
  if (key == previous_key_) return;
  event_log_.record_event({health.severity, "health_changed", format_health(status)});
  hook_runner_.queue_invocation({
      {"ECVOL_STATE", get_name(status.state)},
      {"ECVOL_PREVIOUS_STATE", previous_key_ ? get_name(previous_key_->state) : ""},
      {"ECVOL_HEALTH_CODE", health.code},
      {"ECVOL_SEVERITY", get_name(health.severity)},
      {"ECVOL_MESSAGE", escape_control_characters(health.summary)},
      {"ECVOL_TOLERATED_FAILURE_COUNT", std::to_string(key.tolerated_failure_count)},
      {"ECVOL_SET_UUID", status.set_uuid},
      {"ECVOL_SOCKET", socket_path_},
  });
  previous_key_ = key;
}

}  // namespace ecvol
