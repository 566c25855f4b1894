// Decides the steps of a send from the states of its source and its target, without any I/O.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "admin/json.h"
#include "engine/volume/received_volume.h"

namespace ecvol {

// The target's snapshot from the end of the copy until the end of the verification.
inline constexpr char kPendingSnapshotName[] = "send.incomplete";

enum class ListedState : uint8_t { kExpired, kBookmark, kReady };

// An entry of `snapshot list`.
struct ListedSnapshot {
  bool operator==(const ListedSnapshot&) const = default;
  bool is_ready() const { return state == ListedState::kReady; }
  // Whether one is a copy of the other, or both are copies of a third.
  bool has_same_content(const ListedSnapshot& other) const;

  std::string name;
  std::string id;
  std::string origin{};  // Empty unless it is a verified copy.
  ListedState state = ListedState::kReady;
  uint64_t size = 0;
  std::string export_name{};
};

enum class SendStep : uint8_t {
  kCheck,   // Compares the target with what is known to exist elsewhere.
  kCount,   // Counts the blocks that the target's snapshots will keep, and reserves their space.
  kCopy,    // The first step that changes the target.
  kVerify,  // Compares the target with the source.
};

// Stored with the claim. Release 5.0.0 has stored the first four fields with the same meaning.
struct SendProgress {
  bool operator==(const SendProgress&) const = default;

  std::string source{};   // The identity of the source volume.
  std::string origin{};   // The id of the source's snapshot.
  std::string base{};     // The id of the target's base. Empty for a full copy.
  std::string pending{};  // The id of the target's pending snapshot, once it exists.
  bool verifies_all = false;
  SendStep step = SendStep::kCheck;
  uint64_t offset = 0;      // Up to which `step` is done.
  uint64_t saved_size = 0;  // What kCount has counted up to `offset`.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SendProgress, source, origin, base, pending, verifies_all, step, offset,
                                                saved_size)

// A response to volume/show.
struct SendVolume {
  // Null if no entry has `value` in `field`.
  const ListedSnapshot* find_snapshot(std::string ListedSnapshot::* field, const std::string& value) const;

  std::string name;
  std::string identity;
  uint64_t size = 0;
  std::vector<ListedSnapshot> snapshots{};  // Oldest first.
  bool is_empty = false;                    // It has no extent and no template.
  bool is_read_only = false;
  bool is_received = false;  // Only sends have written it since the last one.
  bool is_backup = false;
  bool is_partial = false;  // An unfinished or abandoned send has left a part of its copy.
  SendStage stage = SendStage::kNone;
  SendProgress progress{};
  std::string listen_address{};
};
// May throw Json::exception.
SendVolume parse_send_volume(const Json& volume);

struct SendRequest {
  std::string snapshot_name;
  std::string copy_name;  // Of the target's snapshot.
  bool force = false;
  // The caller has checked that the target's backups are of this source. Only the target's snapshot matters to it.
  bool is_backup = false;
  bool verifies_all = false;
};

struct SendPlan {
  ListedSnapshot snapshot;
  // The target's readable snapshot with the same content.
  std::optional<ListedSnapshot> present_copy{};
  bool has_steps = true;
  // Two entries with equal content, since which both sides know their changes. Empty for a full copy.
  std::string source_base_name{};
  std::string target_base_name{};
  // In kCheck, each block that has changed since `reference` must equal that or `accepted_snapshot`, which is the
  // source's. No `reference` stands for zeros.
  std::optional<ListedSnapshot> reference{};
  ListedSnapshot accepted_snapshot{};
  // Clients write the target, so its snapshots keep the space that they have reserved, and a new one needs as much.
  bool keeps_reservation = false;
  bool creates_snapshot = false;
  bool may_omit_snapshot = false;  // It is a restore, which needs none if the target has no space for it.
  bool replaces_entry = false;     // The name of the new snapshot is that of an equal entry without content.
  SendProgress progress{};         // Where the send starts.
  bool is_resumed = false;
};

// The snapshot that `request` sends. Fails with kNotFound unless it is readable.
Result<ListedSnapshot> find_sent_snapshot(const SendVolume& source, const SendRequest& request);
// Fails with kFailedPrecondition if the target cannot take the snapshot.
Result<SendPlan> plan_send(const SendVolume& source, const SendVolume& target, const SendRequest& request);
// The refusal of a target that has other data. `finding` follows its name.
Status make_other_data_error(const SendVolume& target, const SendRequest& request, const std::string& finding);

}  // namespace ecvol
