// Follows the active controllers of a transfer's two sets.
#pragma once

#include <mutex>

#include "backup/snapshot_sender.h"

namespace ecvol {

// Thread-safe. The getters wait for a connect() that is in progress.
class SetConnection {
 public:
  // `controllers` is not empty. Once one has answered, the sockets beside theirs count too if they are of its set.
  SetConnection(std::vector<AdminClient> controllers, std::optional<HostPort> nbd_address, TimePoint deadline);

  SendEndpoint get_endpoint() const;
  // As of the last connect().
  SetStatus get_status() const;
  // Of the first connect() that has failed. Every later one fails at once.
  Status get_error() const;
  // Whether it has an agent or several controllers.
  bool has_alternative() const { return endpoint_.nbd_address || controllers_.size() > 1; }
  // Waits for a controller that serves.
  Status connect();

 private:
  std::vector<AdminClient> list_candidates() const;

  const std::vector<AdminClient> controllers_;
  const TimePoint deadline_;
  mutable std::mutex mutex_;
  SendEndpoint endpoint_;
  SetStatus status_;
  Status error_;
};

// Whether `status` may come from a failover or a timeout, and so says nothing about the request itself.
bool is_interruption(const Status& status);

// Calls `action`, and again after an interruption once both sets are served.
Status run_with_failover(SetConnection& source, SetConnection& target, const std::function<Status()>& action);

}  // namespace ecvol
