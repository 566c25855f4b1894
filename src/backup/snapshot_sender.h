// Copies a snapshot to a volume of any set, as a client of both. journal/backups.md has the reasoning.
//
//   S1  A target snapshot gets its name and its origin only after it was compared with the source in every block that
//       either side has changed since the base. So no other writer and no wrong record of progress can falsify it.
//   S2  Content of the target that no send has written is overwritten only with `force`.
#pragma once

#include "admin/client.h"
#include "engine/volume/snapshot_info.h"
#include "io/socket.h"

namespace ecvol {

struct SendEndpoint {
  AdminClient admin;
  std::optional<HostPort> nbd_address;  // Of the controller or an agent. By default, the controller's listener.
};

struct SendOptions {
  std::string source_volume;
  std::string snapshot_name;
  std::string target_volume;
  std::string target_snapshot_name;     // Empty for `snapshot_name`.
  uint32_t creator = kOperatorCreator;  // Of the target's snapshot.
  bool force = false;
  bool verifies_all = false;
  TimePoint deadline = kNoDeadline;
  // May refuse the name of a target volume that does not exist yet.
  std::function<Status(const std::string&)> check_new_name = [](const std::string&) { return Status(); };
};

struct SendReport {
  std::string base_name;        // Of the source's snapshot or bookmark. Empty for a full copy.
  uint64_t copied_bytes = 0;    // By this call, without ranges of zeros.
  uint64_t verified_bytes = 0;  // By this call.
  bool is_resumed = false;
  bool was_present = false;  // An earlier call has sent the snapshot.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SendReport, base_name, copied_bytes, verified_bytes, is_resumed, was_present)

// After an error, the same call continues where this one has ended. May throw Json::exception.
Result<SendReport> send_snapshot(const SendEndpoint& source, const SendEndpoint& target, const SendOptions& options);

}  // namespace ecvol
