// The snapshot operations of a random run.
#include <absl/strings/match.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "simulator/workload.h"

namespace ecvol::simulator {
namespace {

constexpr size_t kMaxModelSnapshotCount = 6;
constexpr uint32_t kJobCreator = 7;

}  // namespace

Task<> Workload::run_snapshot_operation() {
  if (random_.draw_one_in(8)) {
    co_await set_snapshot_reserve();
  } else if (snapshots_.size() >= kMaxModelSnapshotCount || (!snapshots_.empty() && random_.draw_one_in(4))) {
    co_await delete_snapshot(*random_.draw_element(snapshots_).model);
  } else if (!snapshots_.empty() && random_.draw_one_in(8)) {
    co_await make_bookmark(snapshots_[random_.draw_below(snapshots_.size())]);
  } else if (!snapshots_.empty() && random_.draw_one_in(4)) {
    co_await roll_back_group(*random_.draw_element(snapshots_).model);
  } else {
    co_await create_snapshots();
  }
}

Task<> Workload::create_snapshots() {
  const std::string name = fmt::format("snapshot{}", ++snapshot_serial_);
  const VolumeModel* const first_volume = random_.draw_element(volumes_);
  std::vector<SnapshotStart> starts;
  std::vector<std::string> volume_names;
  for (VolumeModel* volume : volumes_) {
    if (volume != first_volume && random_.draw_one_in(2)) continue;
    starts.push_back(tenant_.start_snapshot(*volume));
    volume_names.push_back(volume->name);
  }
  const bool is_temporary = random_.draw_one_in(4);
  const Status status = co_await repeat_until_decided(
      fmt::format("snapshot {} of {}", name, fmt::join(volume_names, " ")),
      [&](Controller& controller) {
        return controller.create_snapshots(name, volume_names, /*unix_seconds=*/1,
                                           is_temporary ? kJobCreator : kOperatorCreator);
      },
      ErrorCode::kAlreadyExists);
  if (!status.ok()) co_return;
  for (VolumeModel* snapshot : tenant_.add_snapshots(name, starts))
    snapshots_.push_back(
        {.model = snapshot, .may_expire = is_temporary || volumes_with_reserve_.contains(snapshot->origin)});
}

Task<> Workload::delete_snapshot(const VolumeModel& snapshot) {
  const auto old_state = std::ranges::find(snapshots_, &snapshot, &SnapshotState::model);
  if (old_state != snapshots_.end() && missing_snapshots_.contains(&snapshot)) check_expiry(*old_state);
  std::erase_if(snapshots_, [&](const SnapshotState& state) { return state.model == &snapshot; });
  const std::vector<std::string> volume_names = {snapshot.origin->name};
  const Status status = co_await repeat_until_decided(
      "delete_snapshot " + snapshot.name,
      [&](Controller& controller) { return controller.delete_snapshots(snapshot.get_snapshot_name(), volume_names); },
      ErrorCode::kNotFound);
  if (!status.ok()) scheduler_.fail("delete_snapshots failed: {}", status.ToString());
}

Task<> Workload::make_bookmark(SnapshotState& snapshot) {
  if (missing_snapshots_.contains(snapshot.model)) check_expiry(snapshot);
  snapshot.is_bookmark = snapshot.may_expire = true;
  const VolumeModel& model = *snapshot.model;
  const std::vector<std::string> volume_names = {model.origin->name};
  const Status status = co_await repeat_until_decided(
      "bookmark " + model.name,
      [&](Controller& controller) {
        return controller.delete_snapshots(model.get_snapshot_name(), volume_names, /*keeps_bookmarks=*/true);
      },
      ErrorCode::kOk);
  if (!status.ok()) scheduler_.fail("delete_snapshots with keeps_bookmarks failed: {}", status.ToString());
}

VolumeModel* Workload::draw_change_base(const VolumeModel& snapshot) {
  std::vector<VolumeModel*> bases;
  for (const SnapshotState& state : snapshots_) {
    if (state.model == &snapshot) break;
    if (state.model->origin == snapshot.origin) bases.push_back(state.model);
  }
  return bases.empty() ? nullptr : random_.draw_element(bases);
}

Task<> Workload::roll_back_group(const VolumeModel& snapshot) {
  std::vector<VolumeModel*> snapshots;
  for (const SnapshotState& state : snapshots_) {
    VolumeModel& model = *state.model;
    if (model.get_snapshot_name() != snapshot.get_snapshot_name() || model.origin->is_template || state.is_bookmark)
      continue;
    if (&model == &snapshot || random_.draw_one_in(2)) snapshots.push_back(&model);
  }
  if (snapshots.empty()) co_return;
  for (const VolumeModel* model : snapshots) co_await close_volume(*model->origin);
  const RollbackOutcome outcome = co_await repeat_rollback(snapshots);
  ++scheduler_.get_counters()[outcome == RollbackOutcome::kFinished  ? "rollbacks.finished"
                              : outcome == RollbackOutcome::kRefused ? "rollbacks.refused"
                                                                     : "rollbacks.given_up"];
  for (const VolumeModel* model : snapshots) {
    VolumeModel& volume = *model->origin;
    if (outcome == RollbackOutcome::kFinished)
      volume.first_write_after_rollback = volume.history.roll_back(model->history);
    if (outcome == RollbackOutcome::kUnknown) {
      co_await delete_volume(volume);
    } else {
      volumes_.push_back(&volume);
    }
  }
}

Task<Workload::RollbackOutcome> Workload::repeat_rollback(const std::vector<VolumeModel*>& snapshots) {
  const std::string name = snapshots.front()->get_snapshot_name();
  std::vector<std::string> volume_names;
  volume_names.reserve(snapshots.size());
  for (const VolumeModel* snapshot : snapshots) volume_names.push_back(snapshot->origin->name);
  bool is_started = false;
  bool may_be_finished = false;
  for (;; co_await sleep_for(random_.draw_duration({}, 10ms))) {
    Node* const node = monitor_.get_active_node();
    if (node == nullptr) continue;
    const TimePoint start_time = get_time();
    scheduler_.trace("host {} rollback to {} of {} starts", node->host, name, fmt::join(volume_names, " "));
    const Result<uint64_t> remaining_size =
        co_await cluster_.call_node(*node, node->controller->roll_back_volumes(name, volume_names));
    const Status& status = remaining_size.status();
    scheduler_.trace("host {} rollback ends: {}", node->host, status.ToString());
    if (remaining_size.value_or(1) == 0) co_return RollbackOutcome::kFinished;
    if (!status.ok()) check_rollback_error(*node, snapshots, status, start_time, is_started);

    size_t started_count = 0;
    for (const VolumeModel* snapshot : snapshots)
      started_count += (co_await inspect_volume(*snapshot->origin)).rollback_name == name ? 1 : 0;
    if (started_count % snapshots.size() != 0 || (status.ok() && started_count == 0))
      scheduler_.fail("N14: {} of {} volumes are being rolled back to {}", started_count, snapshots.size(), name);
    is_started = started_count != 0;
    may_be_finished = may_be_finished || is_started || is_undecided(status);
    if (is_started) ++scheduler_.get_counters()[status.ok() ? "rollbacks.continued" : "rollbacks.interrupted"];
    if (!is_started && !is_undecided(status))
      co_return may_be_finished ? RollbackOutcome::kUnknown : RollbackOutcome::kRefused;
    // A damaged row may block it for good.
    if ((absl::IsDataLoss(status) || (!status.ok() && monitor_.is_data_loss_permitted())) && random_.draw_one_in(4))
      co_return RollbackOutcome::kUnknown;
  }
}

// A started rollback has its space and its snapshot (N14).
void Workload::check_rollback_error(const Node& node, const std::vector<VolumeModel*>& snapshots, const Status& status,
                                    TimePoint start_time, bool is_started) {
  const auto may_lack_blocks = [&](const VolumeModel* snapshot) {
    return is_snapshot_error_permitted(*snapshot, status);
  };
  if (absl::IsDataLoss(status) && std::ranges::any_of(snapshots, may_lack_blocks)) return;
  if (!is_started && absl::IsNotFound(status) && snapshots.size() == 1) missing_snapshots_.insert(snapshots.front());
  // The expiry of a snapshot during the preparation gives kFailedPrecondition.
  const bool is_refusal = absl::IsNotFound(status) || absl::IsResourceExhausted(status) ||
                          (absl::IsFailedPrecondition(status) && absl::StrContains(status.message(), "preparation"));
  if (is_started || !is_refusal) check_error(node, status, start_time);
}

Task<bool> Workload::try_free_log_block(Node& node, const BadBlock& block) {
  const size_t slash = block.volume_name.find('/');
  if (slash == std::string::npos) co_return false;
  co_await delete_snapshots_of(block.volume_name.substr(0, slash));
  while (node.controller->get_status().freeing_bytes != 0) co_await sleep_for(5ms);
  co_return true;
}

Task<> Workload::delete_snapshots_of(std::string volume_name) {
  const std::vector<SnapshotState> snapshots = snapshots_;
  for (const SnapshotState& snapshot : snapshots) {
    if (snapshot.model->origin->name == volume_name) co_await delete_snapshot(*snapshot.model);
  }
}

Task<> Workload::set_snapshot_reserve() {
  const VolumeModel& volume = *random_.draw_element(volumes_);
  std::optional<uint64_t> size;
  if (!random_.draw_one_in(4)) {
    size = random_.draw_one_in(2) ? 0 : random_.draw_below(2 * volume.size);
    volumes_with_reserve_.insert(&volume);
    for (SnapshotState& state : snapshots_) state.may_expire = state.may_expire || state.model->origin == &volume;
  }
  const Status status = co_await repeat_until_decided(
      fmt::format("reserve {} size={}", volume.name, size ? std::to_string(*size) : "auto"),
      [&](Controller& controller) { return controller.set_snapshot_reserve(volume.name, size); }, ErrorCode::kOk);
  if (status.ok() && !size) volumes_with_reserve_.erase(&volume);
}

void Workload::check_expiry(const SnapshotState& snapshot) {
  if (!snapshot.may_expire && !monitor_.is_data_loss_permitted())
    scheduler_.fail("N13: snapshot {} has expired without consent", snapshot.model->name);
}

void Workload::forget_snapshots(const VolumeModel& volume) {
  std::erase_if(snapshots_, [&](const SnapshotState& state) { return state.model->origin == &volume; });
}

bool Workload::is_snapshot_error_permitted(const VolumeModel& snapshot, const Status& status) {
  // verify_snapshots() requires that it is deleted or expired.
  if (absl::IsNotFound(status)) missing_snapshots_.insert(&snapshot);
  // No transient fault costs a block (N10). check_error() permits the errors while such a fault lasts.
  return absl::IsNotFound(status) || (absl::IsDataLoss(status) && monitor_.is_data_loss_permitted());
}

Task<> Workload::verify_snapshots(Node& node, const VolumeModel& volume, const VolumeInfo& info) {
  std::vector<VolumeModel*> bases;
  auto listed = info.snapshots.begin();
  const uint64_t part_size = cluster_.get_options().format.max_request_size;
  for (const SnapshotState& state : snapshots_) {
    VolumeModel& snapshot = *state.model;
    if (snapshot.origin != &volume) continue;
    if (listed == info.snapshots.end() || listed->name != snapshot.get_snapshot_name() ||
        listed->size_bytes != snapshot.size) {
      scheduler_.fail("snapshot {} with size {} is not listed in its order", snapshot.name, snapshot.size);
    }
    const bool is_expired = listed->is_expired;
    if (is_expired) check_expiry(state);
    if (listed++->is_bookmark != (state.is_bookmark && !is_expired))
      scheduler_.fail("snapshot {} with is_bookmark={} is listed otherwise", snapshot.name, state.is_bookmark);
    const bool has_content = !is_expired && !state.is_bookmark;
    ++scheduler_.get_counters()[is_expired    ? "snapshots.expired"
                                : has_content ? "snapshots.verified"
                                              : "snapshots.bookmarks"];
    if (missing_snapshots_.contains(&snapshot) && has_content)
      scheduler_.fail("a request has not found snapshot {}, which has not expired", snapshot.name);
    for (uint64_t offset = 0; offset < snapshot.size; offset += part_size) {
      Request request{RequestType::kRead, offset, std::min(part_size, snapshot.size - offset)};
      if (!bases.empty()) request.change_base = random_.draw_element(bases);
      const Status status = co_await tenant_.send_request(node, snapshot, request);
      if (absl::IsNotFound(status) == has_content || (!status.ok() && !is_snapshot_error_permitted(snapshot, status)))
        scheduler_.fail("snapshot {} with is_expired={} answers {}", snapshot.name, is_expired, status.ToString());
    }
    if (!is_expired) bases.push_back(&snapshot);
  }
  if (listed != info.snapshots.end()) scheduler_.fail("volume {} lists the snapshot {}", volume.name, listed->name);
  if (info.snapshots.empty() && info.snapshot_bytes != 0)
    scheduler_.fail("volume {} has no snapshot, and {} bytes of undo logs", volume.name, info.snapshot_bytes);
}

}  // namespace ecvol::simulator
