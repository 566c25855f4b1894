// Hands the set over to another controller: at the operator's request, or to one of a lower rank that has returned.
#pragma once

#include <condition_variable>
#include <thread>

#include "daemon/configuration.h"
#include "daemon/event_log.h"
#include "daemon/export_provider.h"
#include "engine/controller/controller.h"

namespace ecvol {

// Fails unless `standby` watches the term of `active`, and reaches every member that `active` reaches.
Status check_successor(const SetStatus& active, const SetStatus& standby);

// The rank of the best of `standbys` that check_successor() accepts: one that has not handed the set over, then the one
// that reaches the most members, then the lowest rank.
std::optional<uint32_t> choose_successor(const SetStatus& active, std::vector<SetStatus> standbys);

// For a controller without a record of its set, whose `disks` may be outdated: the set that another of its controllers
// serves. The result is empty if there is none. Blocks.
KnownSet query_served_set(const Configuration& configuration);

// Thread-safe.
class HandOverCoordinator {
 public:
  // Starts a thread if `configuration` has a controller of a lower rank. `executor` awaits the controller's tasks.
  HandOverCoordinator(const Configuration& configuration, const ExportProvider& provider, Executor& executor,
                      EventLog& event_log);

  // Blocks. Unless the configuration lists no controllers, it first checks that one of them could take over: the one
  // of `successor_rank`, if that is given.
  Status hand_over(std::optional<uint32_t> successor_rank);

 private:
  // Returns the status of the controller of `rank`, if it could succeed the one with `own_status`.
  Result<SetStatus> query_successor(uint32_t rank, const SetStatus& own_status) const;
  // Returns the lowest rank, below this controller's, to which the set could return now.
  std::optional<uint32_t> find_preferred_rank() const;
  void run_failback(const std::stop_token& stop_token);

  const Configuration& configuration_;
  const ExportProvider& provider_;
  Controller& controller_;
  Executor& executor_;
  EventLog& event_log_;
  std::jthread failback_thread_;
};

}  // namespace ecvol
