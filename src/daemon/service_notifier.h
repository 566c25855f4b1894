// Reports to systemd through sd_notify(3). Without a service manager it does nothing.
#pragma once

#include <atomic>
#include <memory>

#include "engine/controller/controller.h"

namespace ecvol {

// Used by the main thread, which calls one of the report methods about ten times a second.
class ServiceNotifier {
 public:
  // The watchdog is fed only while all of `executors` run callbacks. A standby counts as ready after `standby_delay` in
  // that state, because it may never become active. A set that lacks drives does so after `drive_timeout`, which is
  // below the time for which systemd awaits a start.
  ServiceNotifier(std::vector<Executor*> executors, Duration standby_delay, Duration drive_timeout = 60s);

  void report_status(const SetStatus& status);
  void report_stopping(const SetStatus& status);

 private:
  void feed_watchdog();

  const std::vector<Executor*> executors_;
  const Duration standby_delay_;
  const TimePoint drive_deadline_;
  std::optional<TimePoint> standby_time_;  // Since when the controller is a standby.
  bool has_watchdog_ = false;
  bool is_ready_ = false;
  std::string status_text_;
  std::optional<uint64_t> stop_backlog_bytes_;
  // Null before the first probe. Shared with the callbacks, which may run after this object's destruction.
  std::shared_ptr<std::atomic<size_t>> unanswered_probe_count_;
};

}  // namespace ecvol
