// Loads the undo logs of volumes, and commits the changes of their lists.
#include <algorithm>
#include <ranges>

#include "engine/catalog/catalog.h"
#include "engine/catalog/volume_name.h"

namespace ecvol {

void Catalog::list_undo_logs(Entry& entry) {
  for (const uint32_t log_id : entry.volume.snapshots.list_log_ids().listed) {
    entry.logs.extents_by_log.try_emplace(log_id);
    volume_ids_by_log_[log_id] = entry.volume.id;
  }
}

void Catalog::load_undo_logs(const absl::flat_hash_set<uint32_t>& volume_ids) {
  const JournalRegionState region = journal_space_.get_region_state();
  for (auto& [id, entry] : entries_) {
    if (!volume_ids.contains(id)) continue;
    recover_snapshots(entry, region.get_snapshot_epoch(id));
    list_undo_logs(entry);
    entry.logs.is_surveyed = entry.logs.extents_by_log.empty();
    if (!entry.logs.is_surveyed) entry.logs.open_log_id = entry.logs.extents_by_log.rbegin()->first;
  }
  // The logs of a damaged catalog are neither read nor written.
  for (uint32_t extent = layout_.get_first_volume_extent(); extent < layout_.extent_count && !totals_.is_damaged;
       ++extent) {
    const ExtentOwner owner = store_.get_extent_owner(extent);
    Entry* const entry = find_log_entry(owner.volume_id);
    if (entry == nullptr) continue;
    std::vector<uint32_t>& extents = entry->logs.extents_by_log.at(owner.volume_id);
    extents.resize(std::max<size_t>(extents.size(), owner.volume_extent + 1), kMissingLogExtent);
    extents[owner.volume_extent] = extent;
    array_.set_extent_state(extent, ExtentState::kAllocated);
  }
  for (auto& [id, entry] : entries_) {
    if (!volume_ids.contains(id)) continue;
    entry.state->load_undo_logs(entry.volume.snapshots.list_log_ids(), entry.logs.extents_by_log);
    update_snapshot_reservation(entry);
  }
  for (auto& [id, entry] : entries_ | std::views::reverse) {
    if (count_growth_extents(layout_, entry.volume, entry.logs) != 0) revoke_excess_reservation(entry);
  }
  start_surveys(volume_ids);
}

// Every later load decides the same, so the store may keep the old list until the entry changes.
void Catalog::recover_snapshots(Entry& entry, uint64_t epoch) {
  SnapshotList& snapshots = entry.volume.snapshots;
  const size_t old_count = snapshots.count_entries(SnapshotState::kAvailable);
  snapshots.recover_entries(epoch);
  if (entry.volume.is_rolling_back() && snapshots.find_available_name(entry.volume.rollback.snapshot_id).empty()) {
    entry.volume.rollback = {};
    context_.emit_event(EventSeverity::kCritical, "rollback_abandoned",
                        "the snapshot of the rollback of volume {} has expired, so only a part of it is rolled back",
                        quote_name(entry.volume.name));
  }
  if (epoch == context_.term && old_count != snapshots.count_entries(SnapshotState::kAvailable)) {
    context_.emit_event(EventSeverity::kWarning, "snapshot_expired",
                        "the {} snapshots of volume {} have expired, because the accepted loss may include their keys",
                        old_count, quote_name(entry.volume.name));
  }
}

Task<bool> Catalog::commit_snapshot_epoch() {
  journal_space_.start_snapshot_epoch();
  co_return (co_await array_.checkpointer.commit_checkpoint(kNoDeadline)).ok();
}

Task<> Catalog::expire_all_snapshots() {
  for (auto& [id, entry] : entries_) {
    recover_snapshots(entry, context_.term);
    co_await update_undo_logs(entry);
  }
}

Catalog::Entry* Catalog::find_log_entry(uint32_t log_id) {
  const auto volume_id = volume_ids_by_log_.find(log_id);
  return volume_id != volume_ids_by_log_.end() ? &entries_.at(volume_id->second) : nullptr;
}

std::optional<VolumeLocation> Catalog::locate_log_block(ExtentOwner owner, uint64_t offset) const {
  const auto volume_id = volume_ids_by_log_.find(owner.volume_id);
  if (volume_id == volume_ids_by_log_.end()) return std::nullopt;
  const VolumeEntry& volume = entries_.at(volume_id->second).volume;
  std::string name;
  for (const SnapshotEntry& snapshot : volume.snapshots.entries) {
    if (snapshot.id <= owner.volume_id && !snapshot.name.empty()) name = snapshot.name;
  }
  return VolumeLocation{volume.name + "/" + name, offset};
}

// The entry's list is committed and proved (N9), and this is a part of an exclusive change.
Task<> Catalog::update_undo_logs(Entry& entry) {
  const UndoLogIds ids = entry.volume.snapshots.list_log_ids();
  list_undo_logs(entry);
  co_await call_on(entry.state->get_executor(), [&] { entry.state->set_undo_logs(ids); });
  std::vector<uint32_t> freed_extents;
  const size_t dropped_count = std::erase_if(entry.logs.extents_by_log, [&](const auto& log) {
    if (std::ranges::binary_search(ids.listed, log.first)) return false;
    volume_ids_by_log_.erase(log.first);
    std::ranges::remove_copy(log.second, std::back_inserter(freed_extents), kMissingLogExtent);
    return true;
  });
  if (!entry.logs.extents_by_log.contains(entry.logs.open_log_id))
    entry.logs = {.extents_by_log = std::move(entry.logs.extents_by_log)};
  update_snapshot_reservation(entry);
  std::ranges::sort(freed_extents);
  if (dropped_count != 0) context_.scope.get_tasks().spawn(free_extents(std::move(freed_extents), entry.state));
}

Task<bool> Catalog::commit_snapshot_lists(std::vector<VolumeEntry> volumes) {
  for (const VolumeEntry& volume : volumes) start_entry_change(volume);
  update_free_bytes();
  std::vector<Task<bool>> stores;
  if (store_.can_store_volumes(volumes)) {
    stores.push_back(store_.store_volumes(volumes));
  } else {
    // Only a creation has to be atomic, and its caller has checked that it can be.
    for (const VolumeEntry& volume : volumes) stores.push_back(store_.store_volume(volume));
  }
  if (std::ranges::count(co_await run_all(std::move(stores)), false) != 0) co_return false;
  if (!(co_await array_.checkpointer.commit_checkpoint(kNoDeadline)).ok()) co_return false;
  TaskGroup updates;
  for (const VolumeEntry& volume : volumes) {
    Entry& entry = entries_.at(volume.id);
    finish_entry_change(entry);
    updates.spawn(update_undo_logs(entry));
  }
  co_await updates.join();
  co_return true;
}

Task<Status> Catalog::change_snapshot_lists(std::vector<VolumeEntry> volumes) {
  ECVOL_CO_RETURN_IF_ERROR(co_await commit_snapshot_change(std::move(volumes)));
  request_compaction();
  co_return Status{};
}

Task<Status> Catalog::commit_snapshot_change(std::vector<VolumeEntry> volumes) {
  ECVOL_CHECK(!is_changing_);
  is_changing_ = true;
  const bool is_committed = co_await commit_snapshot_lists(std::move(volumes));
  is_changing_ = false;
  update_totals();
  co_return is_committed ? Status() : absl::AbortedError("the controller is no longer active");
}

}  // namespace ecvol
