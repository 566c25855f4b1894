// Copies a snapshot to a volume of any set, as a client of both. journal/backups.md has the reasoning.
//
//   S1  A target snapshot gets its name and its origin only after it was compared with the source in every block that
//       either side has changed since the base, or that the target lists as bad.
//   S2  Content of the target that no send has written is overwritten only with `force`. The target's controller gives
//       one send a claim, which any other write and a rollback end.
//   S3  A send has the space that the target's snapshots need before its first write, and writes no equal block.
#pragma once

#include "admin/client.h"
#include "engine/volume/snapshot_info.h"
#include "io/socket.h"

namespace ecvol {

inline constexpr size_t kSendQueueDepth = 128;

struct SendEndpoint {
  AdminClient admin;
  std::optional<HostPort> nbd_address;  // Of the controller or an agent. By default, the controller's listener.
};

// `listen_address` is that of volume/show.
Result<HostPort> find_nbd_address(const SendEndpoint& endpoint, const std::string& listen_address);

struct SendOptions {
  std::string source_volume;
  std::string snapshot_name;
  std::string target_volume;
  std::string target_snapshot_name;     // Empty for `snapshot_name`.
  uint32_t creator = kOperatorCreator;  // Of the target's snapshot.
  bool force = false;
  bool verifies_all = false;
  bool accepts_data_loss = false;  // The source's unreadable blocks become zeros, and the target gets no snapshot.
  // Marks the target as a backup's volume. `check_target` has to refuse one with the backups of another source.
  bool is_backup = false;
  // If set, it receives what a send that lacks space needs in addition.
  std::optional<uint64_t>* missing_bytes = nullptr;
  TimePoint deadline = kNoDeadline;
  // The requests in flight. It is called for each 256 MiB with a change.
  std::function<size_t()> get_queue_depth = [] { return kSendQueueDepth; };
  // May refuse the name of a target volume that does not exist yet.
  std::function<Status(const std::string&)> check_new_name = [](const std::string&) { return Status(); };
  // May refuse the target, given its volume/show, before the send changes it. It is called again under the claim.
  std::function<Status(const Json&)> check_target = [](const Json&) { return Status(); };
};

struct SendReport {
  std::string base_name;        // Of the source's snapshot or bookmark. Empty for a full copy.
  uint64_t copied_bytes = 0;    // By this call, without ranges of zeros.
  uint64_t verified_bytes = 0;  // By this call.
  bool is_resumed = false;
  bool was_present = false;          // The target had the snapshot, and needed no write.
  uint64_t lost_bytes = 0;           // Replaced by zeros.
  bool is_snapshot_omitted = false;  // The restored volume had no space for it.
  std::string lost_ranges{};         // The first of them, for a message.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SendReport, base_name, copied_bytes, verified_bytes, is_resumed, was_present,
                                   lost_bytes, lost_ranges, is_snapshot_omitted)

// Success means that the target has a verified copy, and unless `is_backup`, that its volume equals the snapshot.
// Fails with kDataLoss if the snapshot has bad blocks, with kResourceExhausted before any write if the target lacks
// space, and with kFailedPrecondition if the target is in use or has other data.
// After an error, the same call continues where this one has ended. May throw Json::exception.
Result<SendReport> send_snapshot(const SendEndpoint& source, const SendEndpoint& target, const SendOptions& options);

}  // namespace ecvol
