// Creates, opens, lists and deletes snapshots. catalog_undo_logs.cc manages their space.
#include <algorithm>
#include <set>

#include "engine/catalog/catalog.h"
#include "engine/catalog/handle_request.h"
#include "engine/catalog/packed_snapshots.h"
#include "engine/catalog/volume_name.h"
#include "engine/volume/received_volume.h"
#include "engine/volume/request_record.h"

namespace ecvol {
namespace {

class SnapshotHandle final : public Volume {
 public:
  SnapshotHandle(std::shared_ptr<void> owner, Scope& scope, std::string identity, std::shared_ptr<VolumeState> state,
                 SnapshotId snapshot, std::map<std::string, uint32_t> earlier_log_ids)
      : owner_(std::move(owner)),
        scope_(scope),
        identity_(std::move(identity)),
        state_(std::move(state)),
        snapshot_(snapshot),
        earlier_log_ids_(std::move(earlier_log_ids)) {}

  const std::string& get_identity() const override { return identity_; }
  uint64_t get_size() const override { return snapshot_.size; }
  Executor& get_executor() const override { return state_->get_executor(); }
  Task<Status> read_bytes(uint64_t offset, MutableBytes buffer, Duration queue_duration) override {
    return run_handle_request(scope_, *state_, state_->read_snapshot(snapshot_, offset, buffer, queue_duration));
  }
  Task<Status> write_bytes(uint64_t, Bytes, Duration) override { return refuse_write(); }
  Task<Status> write_zeroes(uint64_t, uint64_t, Duration) override { return refuse_write(); }
  Task<Result<std::vector<AllocationRun>>> get_allocation(uint64_t offset, uint64_t length) override {
    return run_handle_request(scope_, *state_, state_->get_snapshot_allocation(snapshot_, offset, length));
  }
  Task<Result<std::vector<ChangeRun>>> get_changes(std::string earlier_name, uint64_t offset,
                                                   uint64_t length) override {
    const auto log_id = earlier_log_ids_.find(earlier_name);
    return run_handle_request(
        scope_, *state_,
        state_->get_snapshot_changes(snapshot_, log_id != earlier_log_ids_.end() ? log_id->second : 0, offset, length));
  }

 private:
  static Task<Status> refuse_write() { co_return absl::PermissionDeniedError("a snapshot is read-only"); }

  const std::shared_ptr<void> owner_;
  Scope& scope_;
  const std::string identity_;
  const std::shared_ptr<VolumeState> state_;
  const SnapshotId snapshot_;
  const std::map<std::string, uint32_t> earlier_log_ids_;  // By the names of their snapshots and bookmarks.
};

// A pending snapshot counts too.
Status check_snapshot_list(const VolumeEntry& volume) {
  const SnapshotList& list = volume.snapshots;
  if (get_encoded_size(list) <= kMaxSnapshotListSize &&
      list.entries.size() - list.count_entries(SnapshotState::kHidden) <= kMaxSnapshotCount) {
    return {};
  }
  return make_error(ErrorCode::kResourceExhausted,
                    "volume {} has reached the limit of {} snapshots, or of {} bytes for their entries; delete its "
                    "oldest snapshot",
                    quote_name(volume.name), kMaxSnapshotCount, kMaxSnapshotListSize);
}

Task<> store_result(Task<Status> task, std::shared_ptr<Status> result) {
  *result = co_await task;
}

// Calls `function` for all `cuts` at once, each on the executor of its volume.
template <typename Cuts, typename Function>
Task<> call_for_volumes(const Cuts& cuts, Function function) {
  TaskGroup calls;
  for (const auto& cut : cuts) calls.spawn(call_on(cut.state->get_executor(), [&] { function(cut); }));
  co_await calls.join();
}

}  // namespace

Status Catalog::make_missing_snapshot_error(const VolumeEntry& volume, const std::string& name) {
  return make_error(ErrorCode::kNotFound, "volume {} has no snapshot {}", quote_name(volume.name), quote_name(name));
}

Status Catalog::check_snapshot_available(const VolumeEntry& volume, const std::string& name) {
  const SnapshotEntry* const snapshot = volume.snapshots.find_snapshot(name);
  if (snapshot == nullptr) return make_missing_snapshot_error(volume, name);
  if (snapshot->state == SnapshotState::kAvailable) return {};
  return make_error(ErrorCode::kNotFound, "snapshot {} {}", quote_name(volume.name + "/" + name),
                    snapshot->state == SnapshotState::kExpired ? "has expired" : "is a bookmark, and has no content");
}

std::vector<SnapshotInfo> Catalog::describe_snapshots(const Entry& entry) const {
  std::vector<SnapshotInfo> snapshots;
  for (const SnapshotEntry& snapshot : entry.volume.snapshots.entries) {
    if (snapshot.is_listed()) {
      snapshots.push_back({.name = snapshot.name,
                           .nonce = snapshot.get_nonce(),
                           .group_id = snapshot.group_id,
                           .created_unix_seconds = snapshot.unix_seconds,
                           .size_bytes = snapshot.block_count * kBlockSize,
                           .is_expired = snapshot.state == SnapshotState::kExpired,
                           .is_bookmark = snapshot.state == SnapshotState::kBookmark,
                           .origin = snapshot.origin,
                           .creator = snapshot.creator,
                           .group_size = snapshot.group_size});
    }
    const auto log = entry.logs.extents_by_log.find(snapshot.id);
    if (log != entry.logs.extents_by_log.end() && !snapshots.empty() && !snapshots.back().is_expired)
      snapshots.back().log_bytes += log->second.size() * layout_.get_extent_size();
  }
  return snapshots;
}

Result<std::shared_ptr<Volume>> Catalog::open_snapshot(const std::string& volume_name, const std::string& name,
                                                       uint64_t nonce, std::shared_ptr<void> owner) {
  const Result<Entry*> entry = find_entry(volume_name);
  if (!entry.ok()) return entry.status();
  const VolumeEntry& volume = (*entry)->volume;
  ECVOL_RETURN_IF_ERROR(check_snapshot_available(volume, name));
  const SnapshotEntry* const snapshot = volume.snapshots.find_snapshot(name);
  if (nonce != 0 && nonce != snapshot->get_nonce()) return make_missing_snapshot_error(volume, name);
  return std::make_shared<SnapshotHandle>(std::move(owner), context_.scope,
                                          fmt::format("{}/{}@{}", get_identity(volume), name, snapshot->get_nonce()),
                                          (*entry)->state, SnapshotId{snapshot->id, snapshot->block_count * kBlockSize},
                                          volume.snapshots.list_log_ids_by_name(snapshot->id));
}

Result<std::vector<VolumeEntry>> Catalog::copy_volume_entries(const std::vector<std::string>& names) {
  if (names.empty()) return absl::InvalidArgumentError("no volume is given");
  std::vector<VolumeEntry> volumes;
  std::set<uint32_t> ids;
  for (const std::string& name : names) {
    const Result<Entry*> entry = find_entry(name);
    if (!entry.ok()) return entry.status();
    if (!ids.insert((*entry)->volume.id).second)
      return make_error(ErrorCode::kInvalidArgument, "volume {} is given twice", quote_name(name));
    volumes.push_back((*entry)->volume);
  }
  return volumes;
}

Task<Status> Catalog::commit_feature_flags(uint32_t flags, TimePoint deadline) {
  array_.checkpointer.add_feature_flag(flags);
  ECVOL_CO_RETURN_IF_ERROR(co_await array_.checkpointer.commit_checkpoint(deadline));
  committed_feature_flags_ |= flags;
  co_return Status{};
}

Task<Status> Catalog::apply_checked_change(Task<Status> change, TimePoint deadline) {
  const auto result = std::make_shared<Status>();
  ECVOL_CO_RETURN_IF_ERROR(co_await apply_change(store_result(std::move(change), result), deadline));
  co_return *result;
}

void Catalog::record_request(std::vector<VolumeEntry>& volumes, const std::string& request_hash) const {
  if (request_hash.empty()) return;
  std::vector<VolumeEntry> recording_volumes = volumes;
  for (VolumeEntry& volume : recording_volumes) {
    add_request(volume.attributes, request_hash);
    if (get_encoded_size(volume.attributes) > kMaxVolumeAttributesSize) return;
  }
  if (store_.can_store_volumes(recording_volumes)) volumes = std::move(recording_volumes);
}

Task<Status> Catalog::delete_snapshots(std::string name, std::vector<std::string> volume_names, bool keeps_bookmarks,
                                       std::string request_hash) {
  const TimePoint deadline = context_.get_io_deadline();
  ECVOL_CO_RETURN_IF_ERROR(co_await wait_for_change("", 0, deadline));
  Result<std::vector<VolumeEntry>> volumes = copy_volume_entries(volume_names);
  if (!volumes.ok()) co_return volumes.status();
  for (VolumeEntry& volume : *volumes) {
    SnapshotEntry* const snapshot = volume.snapshots.find_snapshot(name);
    if (snapshot == nullptr) co_return make_missing_snapshot_error(volume, name);
    if (snapshot->id == volume.rollback.snapshot_id) co_return check_no_rollback(volume);
    if (!keeps_bookmarks) {
      volume.snapshots.delete_snapshot(snapshot->id);
    } else if (snapshot->state == SnapshotState::kAvailable) {
      snapshot->state = SnapshotState::kBookmark;
    }
  }
  record_request(*volumes, request_hash);
  co_return co_await apply_checked_change(change_snapshot_lists(*std::move(volumes)), deadline);
}

Task<Status> Catalog::name_received_snapshot(std::string volume_name, uint64_t nonce, ReceivedSnapshot received) {
  ECVOL_CO_RETURN_IF_ERROR(check_name(received.name, "snapshot"));
  const TimePoint deadline = context_.get_io_deadline();
  ECVOL_CO_RETURN_IF_ERROR(co_await wait_for_change("", 0, deadline));
  Result<std::vector<VolumeEntry>> volumes = copy_volume_entries({volume_name});
  if (!volumes.ok()) co_return volumes.status();
  VolumeEntry& volume = volumes->front();
  const auto entry = std::ranges::find(volume.snapshots.entries, nonce, &SnapshotEntry::get_nonce);
  if (entry == volume.snapshots.entries.end() || entry->state != SnapshotState::kAvailable) {
    co_return make_error(ErrorCode::kFailedPrecondition, "the received snapshot of volume {} is deleted or has expired",
                         quote_name(volume.name));
  }
  if (received.size == 0 || received.size % kBlockSize != 0 || received.size / kBlockSize > entry->block_count)
    co_return make_error(ErrorCode::kInvalidArgument, "the received snapshot cannot have size={}", received.size);
  if (volume.snapshots.find_snapshot(received.name) != nullptr) {
    co_return make_error(ErrorCode::kAlreadyExists, "snapshot {} already exists",
                         quote_name(volume.name + "/" + received.name));
  }
  entry->name = std::move(received.name);
  entry->origin = received.origin;
  entry->creator = received.creator;
  entry->block_count = received.size / kBlockSize;
  volume.send_reserve_extent_count = 0;
  ECVOL_CO_RETURN_IF_ERROR(check_snapshot_list(volume));
  ECVOL_CO_RETURN_IF_ERROR(check_entry_change(volume));
  co_return co_await apply_checked_change(change_snapshot_lists(*std::move(volumes)), deadline);
}

Task<Result<std::vector<VolumeEntry>>> Catalog::wait_for_volumes(const std::vector<std::string>& names,
                                                                 const absl::btree_set<uint32_t>& busy_ids,
                                                                 TimePoint deadline) {
  const auto is_busy = [&](const VolumeEntry& volume) { return busy_ids.contains(volume.id); };
  while (true) {
    ECVOL_CO_RETURN_IF_ERROR(co_await wait_for_change("", 0, deadline));
    Result<std::vector<VolumeEntry>> volumes = copy_volume_entries(names);
    if (!volumes.ok() || std::ranges::none_of(*volumes, is_busy)) co_return volumes;
    const auto has_changed = [&, ticket = changed_.get_ticket()] { return changed_.get_ticket() != ticket; };
    if (get_time() >= deadline || !co_await array_.sessions.wait_for_command(changed_, has_changed, deadline))
      co_return context_.make_wait_error("an earlier snapshot or rollback of a volume");
  }
}

Status Catalog::check_snapshot_creation(const std::string& name, const std::vector<std::string>& volume_names) {
  ECVOL_RETURN_IF_ERROR(check_name(name, "snapshot"));
  Result<std::vector<VolumeEntry>> volumes = copy_volume_entries(volume_names);
  return volumes.ok() ? add_pending_snapshots(*volumes, name, UINT32_MAX, UINT32_MAX) : volumes.status();
}

Task<Status> Catalog::create_snapshots(std::string name, std::vector<std::string> volume_names, uint64_t unix_seconds,
                                       uint32_t creator, std::string request_hash) {
  ECVOL_CO_RETURN_IF_ERROR(check_name(name, "snapshot"));
  const TimePoint deadline = context_.get_io_deadline();
  while (true) {
    Result<std::vector<VolumeEntry>> volumes = co_await wait_for_volumes(volume_names, creating_volume_ids_, deadline);
    if (!volumes.ok()) co_return volumes.status();
    ECVOL_CO_RETURN_IF_ERROR(add_pending_snapshots(*volumes, name, unix_seconds, creator));
    const auto is_packed = [](const VolumeEntry& volume) { return volume.snapshots.is_packed; };
    const uint32_t flags =
        kSnapshotsFeatureFlag | (std::ranges::any_of(*volumes, is_packed) ? kPackedSnapshotsFeatureFlag : 0);
    if (has_feature_flags(flags))
      co_return co_await apply_checked_change(run_creation(*std::move(volumes), request_hash, deadline), deadline);
    ECVOL_CO_RETURN_IF_ERROR(co_await commit_feature_flags(flags, deadline));
  }
}

Status Catalog::add_pending_snapshots(std::vector<VolumeEntry>& volumes, const std::string& name, uint64_t unix_seconds,
                                      uint32_t creator) const {
  SnapshotEntry snapshot{
      .id = store_.get_last_volume_id(), .name = name, .unix_seconds = unix_seconds, .creator = creator};
  if (volumes.size() >= ExtentOwner::kUnknown - snapshot.id)
    return absl::ResourceExhaustedError("the set has used up its ids for volumes and snapshots");
  snapshot.group_size = volumes.size() > 1 ? volumes.size() : 0;
  snapshot.group_id = volumes.size() > 1 ? snapshot.id + 1 : 0;
  size_t table_size = 0;
  for (const auto& [id, entry] : entries_) table_size += get_encoded_size(entry.volume.snapshots);
  const size_t table_capacity = (layout_.get_extent_map_block() - 1) * kCatalogBodySize;
  for (VolumeEntry& volume : volumes) {
    ECVOL_RETURN_IF_ERROR(check_no_rollback(volume));
    if (is_partial_copy(volume.attributes, volume.attachments)) return make_unfinished_send_error(volume.name);
    if (is_job_snapshot(snapshot)) ECVOL_RETURN_IF_ERROR(check_not_abandoned(volume.name, volume.attributes));
    SnapshotList& list = volume.snapshots;
    if (list.find_snapshot(name) != nullptr)
      return make_error(ErrorCode::kAlreadyExists, "snapshot {} already exists", quote_name(volume.name + "/" + name));
    ++snapshot.id;
    snapshot.block_count = volume.size / kBlockSize;
    Executor::get_current().fill_secret({reinterpret_cast<uint8_t*>(&snapshot.random_value), sizeof(uint32_t)});
    const size_t old_size = get_encoded_size(list);
    list.epoch = journal_space_.get_region_state().get_snapshot_epoch(volume.id);
    // A snapshot that may expire is not refused for the space that older ones lack.
    const Entry& entry = entries_.at(volume.id);
    const std::optional<uint32_t> old_count = get_data_extent_count(volume, entry.logs);
    const auto protects = [&](const SnapshotEntry& other) { return is_protected(volume, other); };
    if (old_count || protects(snapshot) || std::ranges::none_of(list.entries, protects)) {
      volume.data_extent_count =
          std::max(count_data_extents(entry), list.find_first_log() != nullptr ? old_count.value_or(0) : 0);
    }
    // No later term surveys a sealed log. Before its survey, all of it may be waste.
    if (list.find_first_log() != nullptr && volume.snapshot_reserve_extent_count.value_or(0) != 0) {
      list.entries.back().wasted_extent_count =
          std::max(count_wasted_extents(layout_, entry.logs, list.entries.back()), entry.unsurveyed_extent_count);
    }
    list.entries.push_back(snapshot);
    // A set with few snapshots stays readable for release 5.0.0.
    list.is_packed = list.is_packed || old_size > kMaxSnapshotListSize / 2 || table_size > table_capacity / 8;
    ECVOL_RETURN_IF_ERROR(check_snapshot_list(volume));
    table_size += get_encoded_size(list) - old_size;
  }
  ECVOL_RETURN_IF_ERROR(check_snapshot_space(count_added_extents(volumes), "snapshot " + quote_name(name)));
  // The rest is for the volumes and their attachments, without which no guest starts.
  const size_t volumes_size =
      std::clamp<size_t>(entries_.size() * kVolumeEntrySize, table_capacity / 4, table_capacity / 2);
  if (table_size + volumes_size > table_capacity || !store_.can_store_volumes(volumes)) {
    return make_error(ErrorCode::kResourceExhausted,
                      "the volume table cannot take snapshot {} of {} volumes in one change; delete older snapshots, "
                      "or name fewer volumes",
                      quote_name(name), volumes.size());
  }
  return {};
}

// The catalog lists a log before it gets a key, because the older snapshots need that key even if this one fails (N5).
Task<Status> Catalog::run_creation(std::vector<VolumeEntry> volumes, std::string request_hash, TimePoint deadline) {
  std::vector<Cut> cuts;
  for (const VolumeEntry& volume : volumes) {
    cuts.push_back({volume.id, volume.snapshots.entries.back().id, entries_.at(volume.id).state,
                    entries_.at(volume.id).volume.data_extent_count});
    creating_volume_ids_.insert(volume.id);
  }
  const absl::Cleanup creation_end = [&] {
    for (const Cut& cut : cuts) creating_volume_ids_.erase(cut.volume_id);
  };
  ECVOL_CO_RETURN_IF_ERROR(co_await change_snapshot_lists(std::move(volumes)));
  const Status status = co_await cut_volumes(cuts, deadline);
  if (status.ok()) {
    TaskGroup waits;
    for (const Cut& cut : cuts) waits.spawn(run_on(cut.state->get_executor(), cut.state->wait_for_writes_before_cut()));
    co_await waits.join();
    // The snapshot must not survive a crash without these writes (J13).
    ECVOL_CO_RETURN_IF_ERROR(co_await array_.checkpointer.commit_checkpoint(kNoDeadline));
  }
  co_return co_await finish_creation(cuts, status, std::move(request_hash));
}

// No volume takes a write from its cut until all are cut, so the group has a prefix of any dependent writes (N12).
Task<Status> Catalog::cut_volumes(std::vector<Cut>& cuts, TimePoint deadline) {
  std::vector<Task<Result<std::vector<uint32_t>>>> allocations;
  allocations.reserve(cuts.size());
  for (const Cut& cut : cuts) allocations.push_back(allocate_log_extents(cut.log_id, 1, /*may_expire=*/false));
  const auto extents = co_await run_all(std::move(allocations));
  for (size_t index = 0; index < cuts.size(); ++index) {
    if (!extents[index].ok()) co_return extents[index].status();
    cuts[index].first_extent = extents[index]->front();
  }
  // The caller has got an error, and the volumes may have changed since.
  if (get_time() >= array_.sessions.postpone_deadline(deadline)) co_return context_.make_wait_error("the catalog");
  const TimePoint trim_deadline = get_time() + context_.timeouts.commit_allowance;
  std::vector<Task<Status>> preparations;
  preparations.reserve(cuts.size());
  for (const Cut& cut : cuts)
    preparations.push_back(run_on(cut.state->get_executor(), cut.state->prepare_cut(trim_deadline)));
  Status status = co_await run_all_checked(std::move(preparations));
  if (status.ok()) status = open_new_logs(cuts);
  if (status.ok())
    co_await call_for_volumes(cuts, [](const Cut& cut) { cut.state->cut_volume(cut.log_id, cut.first_extent); });
  co_await call_for_volumes(cuts, [](const Cut& cut) { cut.state->end_cut(); });
  co_return status;
}

Task<Status> Catalog::finish_creation(const std::vector<Cut>& cuts, Status cut_status, std::string request_hash) {
  if (!co_await context_.scope.wait_until(changed_, [this] { return !is_changing_; }) || services_.is_closed)
    co_return absl::AbortedError("the controller is stopping");
  Status status = cut_status;
  std::vector<VolumeEntry> volumes;
  for (const Cut& cut : cuts) {
    const auto entry = entries_.find(cut.volume_id);
    if (entry == entries_.end() || !find_entry(get_identity(entry->second.volume)).ok())
      status.Update(absl::NotFoundError("a volume was deleted during the creation of its snapshot"));
    if (entry != entries_.end() && entry->second.volume.snapshots.is_pending(cut.log_id)) {
      volumes.push_back(entry->second.volume);
      if (!cut_status.ok()) volumes.back().data_extent_count = cut.old_data_extent_count;
    } else {
      status.Update(absl::ResourceExhaustedError("the set became full during the creation of the snapshot"));
    }
  }
  if (status.ok() && !store_.can_store_volumes(volumes))
    status = absl::ResourceExhaustedError("the volume table cannot take the snapshots in one change");
  for (VolumeEntry& volume : volumes) {
    SnapshotList& list = volume.snapshots;
    if (status.ok()) {
      list.entries.back().state = SnapshotState::kAvailable;
    } else if (cut_status.ok()) {
      list.delete_snapshot(list.entries.back().id);
    } else {
      list.erase_pending_entry();
    }
  }
  if (status.ok()) record_request(volumes, request_hash);
  if (!volumes.empty()) ECVOL_CO_RETURN_IF_ERROR(co_await change_snapshot_lists(std::move(volumes)));
  co_return status;
}

}  // namespace ecvol
