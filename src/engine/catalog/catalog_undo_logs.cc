// The space of undo logs: their extents, the reserves, and the expiry of snapshots.
#include <algorithm>

#include "base/units.h"
#include "engine/catalog/catalog.h"
#include "engine/catalog/volume_name.h"

namespace ecvol {

uint64_t Catalog::Entry::count_log_extents() const {
  uint64_t count = 0;
  for (const auto& [log_id, extents] : extents_by_log) count += extents.size();
  return count;
}

// A volume reserves its logs' extents, and at least its snapshot reserve.
void Catalog::update_snapshot_reservation(Entry& entry) {
  const uint64_t count = std::max<uint64_t>(entry.count_log_extents(), entry.volume.count_reserve_extents());
  reserved_extent_count_ += count - std::exchange(entry.snapshot_reservation, count);
}

void Catalog::list_undo_logs(Entry& entry) {
  for (const uint32_t log_id : entry.volume.snapshots.list_log_ids().listed) {
    entry.extents_by_log.try_emplace(log_id);
    volume_ids_by_log_[log_id] = entry.volume.id;
  }
}

void Catalog::load_undo_logs(const absl::flat_hash_set<uint32_t>& volume_ids) {
  const JournalRegionState region = journal_space_.get_region_state();
  for (auto& [id, entry] : entries_) {
    if (!volume_ids.contains(id)) continue;
    recover_snapshots(entry, region.get_snapshot_epoch(id));
    list_undo_logs(entry);
  }
  // The logs of a damaged catalog are neither read nor written.
  for (uint32_t extent = layout_.get_first_volume_extent(); extent < layout_.extent_count && !totals_.is_damaged;
       ++extent) {
    const ExtentOwner owner = store_.get_extent_owner(extent);
    Entry* const entry = find_log_entry(owner.volume_id);
    if (entry == nullptr) continue;
    std::vector<uint32_t>& extents = entry->extents_by_log.at(owner.volume_id);
    extents.resize(std::max<size_t>(extents.size(), owner.volume_extent + 1), kMissingLogExtent);
    extents[owner.volume_extent] = extent;
    array_.set_extent_state(extent, ExtentState::kAllocated);
  }
  for (auto& [id, entry] : entries_) {
    if (!volume_ids.contains(id)) continue;
    entry.state->load_undo_logs(entry.volume.snapshots.list_log_ids(), entry.extents_by_log);
    update_snapshot_reservation(entry);
  }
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
  const size_t dropped_count = std::erase_if(entry.extents_by_log, [&](const auto& log) {
    if (std::ranges::binary_search(ids.listed, log.first)) return false;
    volume_ids_by_log_.erase(log.first);
    std::ranges::remove_copy(log.second, std::back_inserter(freed_extents), kMissingLogExtent);
    return true;
  });
  update_snapshot_reservation(entry);
  std::ranges::sort(freed_extents);
  if (dropped_count != 0) context_.scope.get_tasks().spawn(free_extents(std::move(freed_extents), entry.state));
}

Task<bool> Catalog::commit_snapshot_lists(std::vector<VolumeEntry> volumes) {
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
  for (VolumeEntry& volume : volumes) {
    Entry& entry = entries_.at(volume.id);
    entry.volume = std::move(volume);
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

// Extents that wait for a member are left out, because the volumes' reservations may need all the others.
uint64_t Catalog::count_extents_for_logs() const {
  return count_unreserved_extents() - std::min(count_unreserved_extents(), blocked_extent_count_);
}

Task<Result<uint32_t>> Catalog::allocate_log_extent(uint32_t log_id, bool may_expire) {
  Entry* entry = nullptr;
  while (true) {
    const uint64_t ticket = changed_.get_ticket();
    if (context_.scope.is_stopped() || services_.is_closed) co_return absl::AbortedError("the controller is stopping");
    entry = find_log_entry(log_id);
    if (entry == nullptr) co_return absl::ResourceExhaustedError("the snapshot has expired, because the set is full");
    if (entry->volume.is_rolling_back() && log_id != entry->extents_by_log.rbegin()->first)
      co_return absl::ResourceExhaustedError("a compaction must not take the space of a rollback");
    const bool has_space = entry->has_unused_reserve() || count_extents_for_logs() != 0;
    if (has_space && !free_extents_.empty()) break;
    // Its reserve suffices, unless a damaged log has made it start another extent early.
    may_expire = may_expire && !entry->volume.is_rolling_back();
    if (has_space ? freeing_extent_count_ == blocked_extent_count_ : !may_expire)
      co_return absl::ResourceExhaustedError("no extent is free for the snapshot's undo log");
    if (has_space || is_changing_) {
      co_await changed_.wait(ticket);
    } else {
      co_await expire_snapshot(*entry);
    }
  }
  const uint32_t extent = free_extents_.extract(free_extents_.begin()).value();
  std::vector<uint32_t>& extents = entry->extents_by_log.at(log_id);
  const ExtentOwner owner{log_id, static_cast<uint32_t>(extents.size())};
  extents.push_back(extent);
  update_snapshot_reservation(*entry);
  update_totals();
  if (!co_await rewrite_rows(commit_allocation(extent, owner))) co_return context_.make_wait_error("the catalog");
  co_return extent;
}

// The volume that exceeds its reserve most loses its oldest snapshot (N13). `requester` counts with one more extent.
Task<> Catalog::expire_snapshot(const Entry& requester) {
  const auto get_excess = [&](const auto& item) {
    const Entry& entry = item.second;
    if (entry.volume.is_rolling_back()) return INT64_MIN;
    return static_cast<int64_t>(entry.count_log_extents() + (&entry == &requester ? 1 : 0)) -
           entry.volume.snapshot_reserve_extent_count;
  };
  const Entry& entry = std::ranges::max_element(entries_, {}, get_excess)->second;
  const std::string cause =
      fmt::format("the set is full, and the volume's snapshots take {} with a reserve of {}",
                  format_size(entry.count_log_extents() * layout_.get_extent_size()),
                  format_size(entry.volume.snapshot_reserve_extent_count * layout_.get_extent_size()));
  std::vector<VolumeEntry> volumes = {entry.volume};
  const std::string name = entry.volume.name + "/";
  const SnapshotEntry snapshot = volumes.front().snapshots.expire_first_log();
  if (!(co_await change_snapshot_lists(std::move(volumes))).ok() || !snapshot.is_listed()) co_return;
  context_.emit_event(EventSeverity::kWarning, "snapshot_expired", "snapshot {} has expired, because {}",
                      quote_name(name + snapshot.name), cause);
}

Task<Status> Catalog::set_snapshot_reserve(std::string name, uint64_t size) {
  const TimePoint deadline = context_.get_io_deadline();
  const uint64_t extent_count = size / layout_.get_extent_size() + (size % layout_.get_extent_size() != 0 ? 1 : 0);
  do {
    ECVOL_CO_RETURN_IF_ERROR(co_await wait_for_change(name, 0, deadline));
    const Result<Entry*> entry = find_entry(name);
    if (!entry.ok()) co_return entry.status();
    VolumeEntry volume = (*entry)->volume;
    if (volume.snapshot_reserve_extent_count == extent_count) co_return Status{};
    const uint64_t added_count = extent_count - std::min(extent_count, (*entry)->snapshot_reservation);
    if (added_count > count_unreserved_extents()) {
      co_return make_error(ErrorCode::kResourceExhausted, "no space for a snapshot reserve of {}: {} are free",
                           format_size_with_bytes(size),
                           format_size(count_unreserved_extents() * layout_.get_extent_size()));
    }
    volume.snapshot_reserve_extent_count = extent_count;
    ECVOL_CO_RETURN_IF_ERROR(check_entry_size(volume));
    if (!has_snapshots_flag_) continue;
    // No log takes the extents during the commit.
    (*entry)->volume.snapshot_reserve_extent_count =
        std::max((*entry)->volume.snapshot_reserve_extent_count, volume.snapshot_reserve_extent_count);
    update_snapshot_reservation(**entry);
    std::vector<VolumeEntry> volumes = {std::move(volume)};
    co_return co_await apply_checked_change(change_snapshot_lists(std::move(volumes)), deadline);
  } while ((co_await commit_snapshots_flag(deadline)).ok());
  co_return context_.make_wait_error("a checkpoint");
}

void Catalog::count_snapshots() {
  uint64_t available_count = 0;
  uint64_t expired_count = 0;
  uint64_t extent_count = 0;
  for (const auto& [id, entry] : entries_) {
    available_count += entry.volume.snapshots.count_entries(SnapshotState::kAvailable);
    expired_count += entry.volume.snapshots.count_entries(SnapshotState::kExpired);
    extent_count += entry.count_log_extents();
  }
  totals_.snapshot_count = available_count;
  totals_.expired_snapshot_count = expired_count;
  totals_.snapshot_bytes = extent_count * layout_.get_extent_size();
}

}  // namespace ecvol
