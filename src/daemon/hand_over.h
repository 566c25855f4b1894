// Hands the set over to another controller: at the operator's request, to one of a lower rank that has returned, or to
// one that reaches more members (journal/choice-of-the-successor.md).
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

struct RedundancyGain {
  bool operator==(const RedundancyGain&) const = default;

  uint32_t successor_rank = 0;
  BitMask members;  // That only the successor reaches.
};

// The standby that would serve every host of `active` with more members. It has not handed the set over, and `active`
// will have, so that no series of such hand-overs returns to a controller.
std::optional<RedundancyGain> find_redundancy_gain(const SetStatus& active, std::vector<SetStatus> standbys);

// For a controller without a record of its set, whose `disks` may be outdated: the set that another of its controllers
// serves. The result is empty if there is none. Blocks.
KnownSet query_served_set(const Configuration& configuration);

// Thread-safe.
class HandOverCoordinator {
 public:
  // Starts threads if `configuration` lists other controllers. `executor` awaits the controller's tasks.
  HandOverCoordinator(const Configuration& configuration, const ExportProvider& provider, DiskConnector& connector,
                      Executor& executor, EventLog& event_log);

  // Blocks. Unless the configuration lists no controllers, it first checks that one of them could take over: the one
  // of `successor_rank`, if that is given.
  Status hand_over(std::optional<uint32_t> successor_rank);

 private:
  // Returns the status of the controller of `rank`, if it could succeed the one with `own_status`.
  Result<SetStatus> query_successor(uint32_t rank, const SetStatus& own_status) const;
  // Returns the lowest rank, below this controller's, to which the set could return now.
  std::optional<uint32_t> find_preferred_rank() const;
  void run_failback(const std::stop_token& stop_token);
  std::optional<RedundancyGain> query_redundancy_gain(SetStatus own_status) const;
  // Whether this controller fails to read the superblock of one of `members`, which is all that a standby proves.
  bool has_lost_link(const SetStatus& own_status, BitMask members) const;
  void watch_links(const std::stop_token& stop_token);

  const Configuration& configuration_;
  const ExportProvider& provider_;
  Controller& controller_;
  DiskConnector& connector_;
  Executor& executor_;
  EventLog& event_log_;
  std::jthread failback_thread_;
  std::jthread link_thread_;
};

}  // namespace ecvol
