#include "backup/send_plan.h"

#include <algorithm>

#include "base/units.h"

namespace ecvol {
namespace {

Status make_target_error(const SendVolume& target, const std::string& text) {
  return make_error(ErrorCode::kFailedPrecondition, "the target volume {} {}", target.name, text);
}

ListedSnapshot parse_snapshot(const Json& snapshot) {
  ListedState state = ListedState::kExpired;
  if (snapshot.at("state") == "bookmark") state = ListedState::kBookmark;
  if (snapshot.at("state") == "ready") state = ListedState::kReady;
  return {.name = snapshot.at("name"),
          .id = snapshot.at("id"),
          .origin = snapshot.at("origin").is_null() ? "" : snapshot.at("origin").get<std::string>(),
          .state = state,
          .size = snapshot.at("size_bytes"),
          .export_name = snapshot.at("export_name")};
}

// The target's entry with the content of `mark` that retains most, and of those the latest. Null if there is none.
const ListedSnapshot* find_equal_entry(const SendVolume& target, const ListedSnapshot& mark) {
  const ListedSnapshot* best = nullptr;
  for (const ListedSnapshot& entry : target.snapshots) {
    if (entry.has_same_content(mark) && (best == nullptr || entry.state >= best->state)) best = &entry;
  }
  return best;
}

// What the source's entries up to the sent one have in common with the target.
struct CommonHistory {
  const ListedSnapshot* source_base = nullptr;
  const ListedSnapshot* target_base = nullptr;
  // The target's latest entry that records its changes, and whose content one of the two can read.
  const ListedSnapshot* retained_entry = nullptr;
};

CommonHistory find_common_history(const SendVolume& source, const SendVolume& target, const ListedSnapshot& snapshot) {
  CommonHistory history;
  for (const ListedSnapshot& mark : source.snapshots) {
    const ListedSnapshot* const entry = find_equal_entry(target, mark);
    if (entry != nullptr && entry->state != ListedState::kExpired) {
      // The changes of a snapshot end with it, and so do not cover a larger base.
      if (mark.state != ListedState::kExpired && mark.size <= snapshot.size) {
        history.source_base = &mark;
        history.target_base = entry;
      }
      if ((mark.is_ready() || entry->is_ready()) &&
          (history.retained_entry == nullptr || entry > history.retained_entry))
        history.retained_entry = entry;
    }
    if (mark.id == snapshot.id) break;
  }
  return history;
}

// After the restore of an older backup, the target holds a later copy than the common one.
std::optional<ListedSnapshot> choose_reference(const SendVolume& target, const CommonHistory& history) {
  std::optional<ListedSnapshot> reference;
  for (const ListedSnapshot& entry : target.snapshots) {
    if (&entry == history.retained_entry || (entry.is_ready() && !entry.origin.empty())) reference = entry;
  }
  return reference;
}

// Continues the stored progress, if that is of the same two contents and the controller has excluded other writers.
void resume_progress(const SendVolume& target, SendPlan& plan) {
  const SendProgress& stored = target.progress;
  SendProgress& progress = plan.progress;
  const bool is_same_send =
      stored.source == progress.source && stored.origin == progress.origin && stored.base == progress.base;
  plan.is_resumed = is_same_send && target.stage > SendStage::kChecking;
  if (!is_same_send || target.stage == SendStage::kNone || target.stage == SendStage::kUnknown) return;
  if (stored.step < progress.step || (progress.verifies_all && !stored.verifies_all)) return;
  progress = stored;
}

}  // namespace

bool ListedSnapshot::has_same_content(const ListedSnapshot& other) const {
  return id == other.origin || origin == other.id || (!origin.empty() && origin == other.origin);
}

const ListedSnapshot* SendVolume::find_snapshot(std::string ListedSnapshot::* field, const std::string& value) const {
  const auto entry = std::ranges::find(snapshots, value, field);
  return entry == snapshots.end() ? nullptr : &*entry;
}

SendVolume parse_send_volume(const Json& volume) {
  SendVolume result{.name = volume.at("name"),
                    .identity = volume.at("identity"),
                    .size = volume.at("size_bytes"),
                    .is_empty = volume.at("allocated_bytes") == 0 && volume.at("template").is_null(),
                    .is_read_only = volume.at("is_read_only"),
                    .is_received = volume.value("is_received", false),
                    .is_backup = volume.value("is_backup", false),
                    .is_partial = volume.value("is_partial", false),
                    .stage = parse_send_stage(volume.value("send_stage", "")),
                    .listen_address = volume.at("listen_address")};
  std::ranges::transform(volume.at("snapshots"), std::back_inserter(result.snapshots), parse_snapshot);
  if (const Json& text = volume.at("send_progress"); !text.is_null()) {
    result.progress =
        decode_json<SendProgress>(Json::parse(text.get<std::string>(), nullptr, false)).value_or(SendProgress());
  }
  return result;
}

Result<ListedSnapshot> find_sent_snapshot(const SendVolume& source, const SendRequest& request) {
  const ListedSnapshot* const snapshot = source.find_snapshot(&ListedSnapshot::name, request.snapshot_name);
  const char* cause = nullptr;
  if (snapshot == nullptr) {
    cause = "does not exist";
  } else if (!snapshot->is_ready()) {
    cause = "has no content any more";
  } else if (snapshot->name == kPendingSnapshotName) {
    cause = "is not verified yet";
  } else {
    return *snapshot;
  }
  return make_error(ErrorCode::kNotFound, "snapshot {}/{} {}", source.name, request.snapshot_name, cause);
}

Status make_other_data_error(const SendVolume& target, const SendRequest& request, const std::string& finding) {
  return make_target_error(target, finding + (request.is_backup ? "; rename it, so that the backups get a new volume"
                                                                : "; --force overwrites it, and keeps its snapshots"));
}

Result<SendPlan> plan_send(const SendVolume& source, const SendVolume& target, const SendRequest& request) {
  const Result<ListedSnapshot> snapshot = find_sent_snapshot(source, request);
  ECVOL_RETURN_IF_ERROR(snapshot.status());
  if (target.identity == source.identity)
    return make_target_error(target, "is the source; name another one with --volume, or another set with --to");
  SendPlan plan{.snapshot = *snapshot, .accepted_snapshot = *snapshot};
  const ListedSnapshot* const equal_entry = find_equal_entry(target, *snapshot);
  if (equal_entry != nullptr && equal_entry->is_ready()) plan.present_copy = *equal_entry;
  // A send that was interrupted just after it had named its snapshot still has to end its claim.
  const bool has_own_claim = target.stage > SendStage::kChecking && target.progress.origin == snapshot->id;
  plan.has_steps = !plan.present_copy || !request.is_backup || has_own_claim;
  if (!plan.has_steps) return plan;

  // A restore to the volume that the backup is of leaves that volume's own entry as it is.
  const bool has_original = equal_entry != nullptr && equal_entry->id == snapshot->origin && !request.is_backup;
  plan.creates_snapshot = !plan.present_copy && !has_original;
  if (const ListedSnapshot* const entry = target.find_snapshot(&ListedSnapshot::name, request.copy_name);
      entry != nullptr && plan.creates_snapshot) {
    if (!entry->has_same_content(*snapshot))
      return make_target_error(target, fmt::format("has another snapshot named {}; use another volume", entry->name));
    plan.replaces_entry = true;
  }
  if (target.size > snapshot->size && !request.is_backup)
    return make_target_error(target,
                             fmt::format("is larger than the snapshot's {}", format_size_with_bytes(snapshot->size)));
  if (target.is_read_only) return make_target_error(target, "is read-only");

  const CommonHistory history = find_common_history(source, target, *snapshot);
  plan.progress = {.source = source.identity, .origin = snapshot->id, .verifies_all = request.verifies_all};
  if (history.target_base != nullptr) {
    plan.source_base_name = history.source_base->name;
    plan.target_base_name = history.target_base->name;
    plan.progress.base = history.target_base->id;
  }

  const bool is_same_source = target.progress.source == source.identity;
  const bool is_related = request.is_backup || history.retained_entry != nullptr;
  const bool is_half_received = target.stage == SendStage::kCopying || target.stage == SendStage::kVerifying;
  // Only an operator chooses an empty volume as a target. Its zeros may be a client's.
  const bool may_overwrite = request.force || (request.is_backup ? target.is_backup : target.is_empty) ||
                             (is_half_received && (is_same_source || is_related));
  if (may_overwrite) {
    plan.progress.step = SendStep::kCount;
  } else if (is_related || (target.stage == SendStage::kUnknown && is_same_source)) {
    plan.reference = choose_reference(target, history);
    // A check without a reference accepts zeros, which only an unfinished send explains.
    if (!plan.reference && !target.is_partial && target.stage != SendStage::kUnknown)
      return make_other_data_error(target, request, "has been in use, and has no backup");
    const ListedSnapshot* const interrupted = source.find_snapshot(&ListedSnapshot::id, target.progress.origin);
    if (target.stage == SendStage::kUnknown && interrupted != nullptr && interrupted->is_ready())
      plan.accepted_snapshot = *interrupted;
  } else {
    return make_other_data_error(target, request, "has data, and no snapshot in common with the source");
  }
  // A target that is unchanged since it has received a copy has no other writer. 5.0.0 did not mark those.
  const bool has_clients = request.force || is_half_received || (plan.reference && plan.reference->origin.empty());
  plan.keeps_reservation = has_clients && !request.is_backup && !target.is_received &&
                           std::ranges::any_of(target.snapshots, &ListedSnapshot::is_ready);
  plan.may_omit_snapshot = plan.keeps_reservation && !snapshot->origin.empty();
  resume_progress(target, plan);
  return plan;
}

}  // namespace ecvol
