// Polls the superblocks at some addresses, without a reservation.
#pragma once

#include <map>
#include <optional>

#include "base/scope.h"
#include "engine/checkpoint/disk_handle.h"
#include "engine/session/timeouts.h"

namespace ecvol {

struct Observation {
  bool has_changed() const { return change_time > first_read_time; }
  Duration get_silence() const { return read_time - change_time; }

  bool is_probed = false;  // A read has succeeded or failed.
  bool is_slow = false;
  Duration read_duration{};
  std::optional<Superblock> superblock;
  bool may_hide_newer_superblock = false;
  std::string serial_number;
  std::string device_path;  // The same for every name of one local device.
  Status error;
  TimePoint first_read_time;
  TimePoint read_time;
  TimePoint change_time;             // Since then the superblock has not been written.
  bool is_repeated = false;          // The last change kept the checkpoint.
  uint32_t steady_change_count = 0;  // The last changes that were less than a lease duration apart.
};

class DiskObserver {
 public:
  // Observes until `scope` stops.
  DiskObserver(const EngineOptions& options, DiskConnector& connector, Scope& scope);

  // Starts to observe `address` if it is new. The result stays valid and current.
  const Observation& observe_address(const std::string& address);
  bool has_probed_all() const;
  // A light standby polls less often while a controller runs steadily.
  void set_steady(bool is_steady);

  // Notified after the first read of an address, and after a failure.
  Notifier probed;

 private:
  Task<> poll_disk(std::string address);
  Task<> wait_for_next_poll();

  const EngineOptions& options_;
  const Timeouts timeouts_{options_};
  DiskConnector& connector_;
  Scope& scope_;
  std::map<std::string, Observation> observations_;
  bool is_steady_ = false;
  Notifier steadiness_changed_;
};

}  // namespace ecvol
