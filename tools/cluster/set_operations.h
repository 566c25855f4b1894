// What the benchmark, the demo and the fault campaign all do with the set of a LocalCluster.
#pragma once

#include <functional>

#include "admin/client.h"
#include "tools/cluster/local_cluster.h"

namespace ecvol {

struct ActiveController {
  ClusterNode node;
  AdminClient client;
  SetStatus status;
};

// The running controller with the highest term that owns the set and has finished recovery.
Result<ActiveController> find_active_controller(const LocalCluster& cluster, uint32_t set_index = 0);

using StatusPredicate = std::function<bool(const SetStatus&)>;

struct StatusWait {
  std::string_view goal;  // Completes the sentence "timed out waiting for".
  StatusPredicate predicate;
  Duration timeout{};
  std::function<Status()> check_cancellation = [] { return Status(); };
};

// Polls `controller` every few milliseconds. Fails if its process has ended.
Result<SetStatus> wait_for_status(const LocalCluster& cluster, const ClusterNode& controller, const StatusWait& wait);

// Creates volumes whose sizes differ by at most one extent and add up to `extent_count` extents.
Status create_volumes(const AdminClient& client, const std::vector<std::string>& names, uint64_t extent_count,
                      uint64_t extent_size);

// Runs `ecvol check` on the members in `status`. The controllers must be stopped.
Status check_parity(const LocalCluster& cluster, const SetStatus& status);

}  // namespace ecvol
