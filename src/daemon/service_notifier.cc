#include "daemon/service_notifier.h"

#include <systemd/sd-daemon.h>

#include "admin/health.h"
#include "base/units.h"

namespace ecvol {
namespace {

constexpr const char* kExtendTimeoutMessage = "EXTEND_TIMEOUT_USEC=30000000";

void send_message(const std::string& message) {
  sd_notify(/*unset_environment=*/0, message.c_str());
}

}  // namespace

ServiceNotifier::ServiceNotifier(std::vector<Executor*> executors, Duration standby_delay, Duration drive_timeout)
    : executors_(std::move(executors)),
      standby_delay_(standby_delay),
      drive_deadline_(std::chrono::steady_clock::now() + drive_timeout),
      has_watchdog_(sd_watchdog_enabled(/*unset_environment=*/0, nullptr) > 0) {}

void ServiceNotifier::report_status(const SetStatus& status) {
  feed_watchdog();
  std::string text = format_health(status);
  for (const MemberStatus& member : status.members) {
    if (!member.rebuild || member.rebuild->total_bytes == 0) continue;
    text += fmt::format("; member {} at {}%", member.index,
                        member.rebuild->cursor_bytes * 100 / member.rebuild->total_bytes);
  }
  if (text != status_text_) send_message("STATUS=" + text);
  status_text_ = std::move(text);
  if (is_ready_) return;
  const TimePoint now = std::chrono::steady_clock::now();
  standby_time_ = status.state == SetState::kStandby ? std::optional(standby_time_.value_or(now)) : std::nullopt;
  const bool can_serve = is_serving(status) && status.state != SetState::kUnavailable;
  if (status.state == SetState::kRecovering) {
    send_message(kExtendTimeoutMessage);
  } else if (can_serve || (standby_time_ && now >= *standby_time_ + standby_delay_) || now >= drive_deadline_) {
    send_message("READY=1");
    is_ready_ = true;
  }
}

void ServiceNotifier::report_stopping(const SetStatus& status) {
  feed_watchdog();
  // The timeout is extended only while the backlog changes.
  if (stop_backlog_bytes_ == status.destage_backlog_bytes) return;
  stop_backlog_bytes_ = status.destage_backlog_bytes;
  send_message(fmt::format("STOPPING=1\nSTATUS=stopping: {} to destage\n{}", format_size(*stop_backlog_bytes_),
                           kExtendTimeoutMessage));
}

void ServiceNotifier::feed_watchdog() {
  if (!has_watchdog_) return;
  if (unanswered_probe_count_) {
    if (*unanswered_probe_count_ > 0) return;
    send_message("WATCHDOG=1");
  }
  unanswered_probe_count_ = std::make_shared<std::atomic<size_t>>(executors_.size());
  for (Executor* executor : executors_) executor->post([count = unanswered_probe_count_] { --*count; });
}

}  // namespace ecvol
