// The snapshot operations of a random run.
#include <fmt/ranges.h>

#include <algorithm>

#include "simulator/workload.h"

namespace ecvol::simulator {
namespace {

constexpr size_t kMaxModelSnapshotCount = 6;

}  // namespace

Task<> Workload::run_snapshot_operation() {
  if (random_.draw_one_in(8)) {
    co_await set_snapshot_reserve();
  } else if (snapshots_.size() >= kMaxModelSnapshotCount || (!snapshots_.empty() && random_.draw_one_in(4))) {
    co_await delete_snapshot(*random_.draw_element(snapshots_).model);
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
  const TimePoint start_time = get_time();
  const Status status = co_await repeat_until_decided(
      fmt::format("snapshot {} of {}", name, fmt::join(volume_names, " ")),
      [&](Controller& controller) { return controller.create_snapshots(name, volume_names, /*unix_seconds=*/1); },
      ErrorCode::kAlreadyExists);
  if (!status.ok()) co_return;
  for (VolumeModel* snapshot : tenant_.add_snapshots(name, starts)) snapshots_.push_back({snapshot, start_time});
}

Task<> Workload::delete_snapshot(const VolumeModel& snapshot) {
  std::erase_if(snapshots_, [&](const SnapshotState& state) { return state.model == &snapshot; });
  const std::vector<std::string> volume_names = {snapshot.origin->name};
  const Status status = co_await repeat_until_decided(
      "delete_snapshot " + snapshot.name,
      [&](Controller& controller) { return controller.delete_snapshots(snapshot.get_snapshot_name(), volume_names); },
      ErrorCode::kNotFound);
  if (!status.ok()) scheduler_.fail("delete_snapshots failed: {}", status.ToString());
}

Task<bool> Workload::try_free_log_block(Node& node, const BadBlock& block) {
  const size_t slash = block.volume_name.find('/');
  if (slash == std::string::npos) co_return false;
  const std::vector<SnapshotState> snapshots = snapshots_;
  for (const SnapshotState& snapshot : snapshots) {
    if (snapshot.model->origin->name == block.volume_name.substr(0, slash)) co_await delete_snapshot(*snapshot.model);
  }
  while (node.controller->get_status().freeing_bytes != 0) co_await sleep_for(5ms);
  co_return true;
}

Task<> Workload::set_snapshot_reserve() {
  const VolumeModel& volume = *random_.draw_element(volumes_);
  const uint64_t size = random_.draw_below(2 * volume.size);
  std::ignore = co_await repeat_until_decided(
      fmt::format("reserve {} size={}", volume.name, size),
      [&](Controller& controller) { return controller.set_snapshot_reserve(volume.name, size); }, ErrorCode::kOk);
}

void Workload::forget_snapshots(const VolumeModel& volume) {
  std::erase_if(snapshots_, [&](const SnapshotState& state) { return state.model->origin == &volume; });
}

bool Workload::is_snapshot_error_permitted(const VolumeModel& snapshot, const Status& status) {
  const auto state = std::ranges::find(snapshots_, &snapshot, &SnapshotState::model);
  // verify_snapshots() requires that it is deleted or expired.
  if (absl::IsNotFound(status)) missing_snapshots_.insert(&snapshot);
  // A write may have replaced a block while its row was unreadable (N10).
  const bool may_lack_blocks = state == snapshots_.end() || monitor_.were_rows_unreadable_since(state->start_time);
  return absl::IsNotFound(status) ||
         (absl::IsDataLoss(status) && (may_lack_blocks || monitor_.is_data_loss_permitted()));
}

Task<> Workload::verify_snapshots(Node& node, const VolumeModel& volume, const VolumeInfo& info) {
  auto listed = info.snapshots.begin();
  const uint64_t part_size = cluster_.get_options().format.max_request_size;
  for (const SnapshotState& state : snapshots_) {
    VolumeModel& snapshot = *state.model;
    if (snapshot.origin != &volume) continue;
    if (listed == info.snapshots.end() || listed->name != snapshot.get_snapshot_name() ||
        listed->size_bytes != snapshot.size) {
      scheduler_.fail("snapshot {} with size {} is not listed in its order", snapshot.name, snapshot.size);
    }
    const bool is_expired = listed++->is_expired;
    ++scheduler_.get_counters()[is_expired ? "snapshots.expired" : "snapshots.verified"];
    if (missing_snapshots_.contains(&snapshot) && !is_expired)
      scheduler_.fail("a request has not found snapshot {}, which has not expired", snapshot.name);
    for (uint64_t offset = 0; offset < snapshot.size; offset += part_size) {
      const Request request{RequestType::kRead, offset, std::min(part_size, snapshot.size - offset)};
      const Status status = co_await tenant_.send_request(node, snapshot, request);
      if (absl::IsNotFound(status) != is_expired || (!status.ok() && !is_snapshot_error_permitted(snapshot, status)))
        scheduler_.fail("snapshot {} with is_expired={} answers {}", snapshot.name, is_expired, status.ToString());
    }
  }
  if (listed != info.snapshots.end()) scheduler_.fail("volume {} lists the snapshot {}", volume.name, listed->name);
  if (info.snapshots.empty() && info.snapshot_bytes != 0)
    scheduler_.fail("volume {} has no snapshot, and {} bytes of undo logs", volume.name, info.snapshot_bytes);
}

}  // namespace ecvol::simulator
