// Makes one of the pod's blank drives a spare when a member needs one, and gives it back when none does.
//
// It only adds and removes spares. The engine decides whether a spare replaces a member, and its claim of a drive is
// atomic (M6), so an outdated view of the pod can only waste time.
#pragma once

#include <set>
#include <thread>

#include "daemon/configuration.h"
#include "daemon/drive_assignment.h"
#include "daemon/event_log.h"
#include "engine/controller/controller.h"

namespace ecvol {

struct BorrowerDependencies {
  Controller& controller;
  DiskConnector& connector;
  EventLog& event_log;
  Executor& executor;                       // Awaits the probes and the controller's tasks.
  std::function<PodOptions()> get_options;  // As last loaded.
};

class DriveBorrower {
 public:
  DriveBorrower(BorrowerDependencies dependencies, const EngineOptions& engine_options);

 private:
  struct MemberWatch {
    std::string disk_uuid;
    ServerSilenceTimer timer;
    Duration wait_duration{};  // Since it has become due for a drive.
    bool is_shortage_reported = false;
  };

  void watch_members(const std::stop_token& stop_token);
  // Returns false if a member is due, and the pod has no drive for it.
  bool check_members(Duration elapsed);
  std::vector<uint32_t> list_due_members(const SetStatus& status, Duration elapsed);
  // Returns the spares on the pod's drives that no member needs, and tells whether one remains for `due_members`.
  bool return_spares(const SetStatus& status, const std::vector<uint32_t>& due_members);
  bool probe_server(const MemberStatus& member) const;
  std::vector<SetStatus> query_sets(const SetStatus& own_status) const;
  bool borrow_drive(const SetStatus& status, const std::vector<uint32_t>& members);
  void report_shortage(uint32_t member, size_t blank_drive_count);

  const BorrowerDependencies dependencies_;
  const Duration drive_timeout_;
  const Duration probe_timeout_;
  PodOptions options_;
  std::vector<PodDrive> drives_;
  uint64_t term_ = 0;
  std::map<uint32_t, MemberWatch> watches_;  // By the index of a member that is out of sync.
  std::set<std::string> failed_addresses_;   // They are skipped until no other drive remains.
  std::jthread thread_;
};

}  // namespace ecvol
