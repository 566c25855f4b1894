// Loads the extent map, and allocates and frees extents.
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/units.h"
#include "engine/catalog/catalog.h"

namespace ecvol {
namespace {

// Bytes per member that one request zeroes, and requests per step.
constexpr uint64_t kMaxZeroSize = 32 * kMiB;
constexpr size_t kMaxZeroRangeCount = 64;

// Extends the last of `ranges` where possible, and makes none longer than kMaxZeroSize.
void append_zero_ranges(std::vector<RowRange>& ranges, RowRange rows) {
  for (uint64_t row = rows.begin; row < rows.end; row = ranges.back().end) {
    if (ranges.empty() || ranges.back().end != row || ranges.back().get_count() * kBlockSize == kMaxZeroSize)
      ranges.push_back({row, row});
    ranges.back().end = std::min(rows.end, ranges.back().begin + kMaxZeroSize / kBlockSize);
  }
}

}  // namespace

void Catalog::set_system_extents(std::vector<ExtentRun> runs) {
  system_extents_ = std::move(runs);
  for (uint32_t extent = layout_.get_first_volume_extent(); extent < layout_.extent_count; ++extent) {
    if (!is_system_extent(extent)) array_.set_extent_state(extent, ExtentState::kUnknown);
  }
}

Task<Status> Catalog::load_catalog(TimePoint deadline) {
  ECVOL_CO_RETURN_IF_ERROR(co_await store_.load_blocks(deadline));
  // An outdated block may list a deleted snapshot, or lack an extent of a log.
  if (context_.loss_consent.has_accepted_loss(LossKind::kCatalogBlock) && !co_await commit_snapshot_epoch())
    co_return context_.make_wait_error("a checkpoint");
  store_.report_wrong_blocks();
  for (const ExtentRun run : system_extents_) reserved_extent_count_ += run.count;
  totals_.is_damaged = !store_.get_damage().empty();
  services_.is_map_complete = !totals_.is_damaged;
  load_volumes();
  if (totals_.is_damaged) {
    context_.emit_event(EventSeverity::kCritical, "catalog_damaged",
                        "the catalog is damaged: {}; unmapped ranges return errors, and volumes cannot be changed",
                        store_.get_damage());
  } else {
    load_unowned_extents();
    has_outdated_rows_ = true;
    context_.scope.get_tasks().spawn(store_outdated_rows());
    request_compaction();
  }
  context_.scope.get_tasks().spawn(rewrite_undecodable_rows());
  context_.scope.get_tasks().spawn(repair_bad_blocks());
  update_totals();
  co_return Status{};
}

// Adds the volumes that have no entry yet, with their extents.
void Catalog::load_volumes() {
  absl::flat_hash_set<uint32_t> added_ids;
  for (VolumeEntry& volume : store_.list_volumes()) {
    if (entries_.contains(volume.id)) continue;
    added_ids.insert(volume.id);
    reserved_extent_count_ += count_extents(volume.size);
    add_entry(std::move(volume));
  }
  for (uint32_t extent = layout_.get_first_volume_extent(); extent < layout_.extent_count; ++extent) {
    const ExtentOwner owner = store_.get_extent_owner(extent);
    if (!added_ids.contains(owner.volume_id)) continue;
    Entry& entry = entries_.at(owner.volume_id);
    array_.set_extent_state(extent, ExtentState::kAllocated);
    entry.state->load_mapping(owner.volume_extent, extent);
    ++entry.allocated_extent_count;
  }
  load_undo_logs(added_ids);
  for (const auto& [id, entry] : entries_) {
    if (!added_ids.contains(id)) continue;
    entry.state->set_template(find_template_map(entry.volume));
    if (entry.volume.trim.blocks.get_count() != 0) entry.state->resume_trim(entry.volume.trim);
  }
}

bool Catalog::is_system_extent(uint32_t extent) const {
  return std::ranges::any_of(system_extents_, [&](ExtentRun run) { return run.contains(extent); });
}

void Catalog::load_unowned_extents() {
  const bool has_lost_record = journal_space_.get_region_state().has_lost_catalog_record;
  std::vector<uint32_t> freeing_extents;
  for (uint32_t extent = layout_.get_first_volume_extent(); extent < layout_.extent_count; ++extent) {
    const ExtentOwner owner = store_.get_extent_owner(extent);
    if (is_system_extent(extent) || entries_.contains(owner.volume_id) || volume_ids_by_log_.contains(owner.volume_id))
      continue;
    if (owner.volume_id == ExtentOwner::kFree && !has_lost_record) {
      array_.set_extent_state(extent, ExtentState::kFree);
      free_extents_.insert(free_extents_.end(), extent);
    } else {
      array_.set_extent_state(extent, ExtentState::kFreeing);
      freeing_extents.push_back(extent);
    }
  }
  if (has_lost_record) context_.scope.get_tasks().spawn(store_unknown_owners(freeing_extents));
  if (!freeing_extents.empty()) context_.scope.get_tasks().spawn(free_extents(std::move(freeing_extents), nullptr));
}

// Any free extent may have been allocated by the lost record. Afterwards the map itself says which are not zeroed yet.
Task<> Catalog::store_unknown_owners(std::vector<uint32_t> extents) {
  Task<bool> store = store_.store_extent_owners(std::move(extents), {ExtentOwner::kUnknown, 0});
  if (!co_await rewrite_rows(std::move(store)) || !co_await wait_for_catalog_destage()) co_return;
  journal_space_.set_catalog_record_lost(false);
  array_.checkpointer.request_checkpoint(Urgency::kNextInterval);
}

Task<Result<uint32_t>> Catalog::allocate_extent(uint32_t volume_id, uint32_t volume_extent) {
  // The volume's reservation guarantees an extent, which is free or being zeroed.
  const auto is_zeroed = [this] { return !free_extents_.empty() || freeing_extent_count_ == blocked_extent_count_; };
  while (!is_zeroed()) {
    if (!co_await context_.scope.wait_until(changed_, is_zeroed)) co_return context_.make_wait_error("a free extent");
  }
  if (free_extents_.empty()) co_return absl::ResourceExhaustedError("no extent is free");
  const uint32_t extent = free_extents_.extract(free_extents_.begin()).value();
  ++entries_.at(volume_id).allocated_extent_count;
  if (!co_await commit_allocation(extent, {volume_id, volume_extent}))
    co_return context_.make_wait_error("the catalog");
  co_return extent;
}

Task<bool> Catalog::commit_allocation(uint32_t extent, ExtentOwner owner) {
  array_.set_extent_state(extent, ExtentState::kAllocated);
  Task<bool> store = store_.store_extent_owners({extent}, owner);
  // The checkpoint lets a recovery notice if the record is lost, and the free extent holds data (V1).
  if (!co_await store || !(co_await array_.checkpointer.commit_checkpoint(kNoDeadline)).ok()) co_return false;
  context_.counters.allocated_extents.add();
  co_return true;
}

Task<> Catalog::release_extents(uint32_t volume_id, std::vector<uint32_t> extents) {
  std::ranges::sort(extents);
  for (const uint32_t extent : extents)
    ECVOL_CHECK(store_.get_extent_owner(extent).volume_id == volume_id, extent, volume_id);
  if (!co_await store_.store_extent_owners(extents, {ExtentOwner::kUnknown, 0})) co_return;
  Entry& entry = entries_.at(volume_id);
  entry.allocated_extent_count -= extents.size();
  trimmed_extents_.insert(extents.begin(), extents.end());
  context_.scope.get_tasks().spawn(free_extents(std::move(extents), entry.state));
}

Result<std::vector<ExtentRun>> Catalog::take_system_extents(uint64_t extent_count, size_t max_run_count) {
  const uint64_t extent_size = layout_.get_extent_size();
  std::vector<ExtentRun> free_runs;
  for (const uint32_t extent : free_extents_) {
    if (free_runs.empty() || free_runs.back().get_end() != extent) free_runs.push_back({extent, 0});
    ++free_runs.back().count;
  }
  // Extents that are being zeroed will serve the volumes' reservations, unless they wait for a member.
  const uint64_t unreserved_count = totals_.is_damaged ? 0 : count_unreserved_extents();
  const uint64_t available_count =
      std::min(extent_count, unreserved_count - std::min<uint64_t>(unreserved_count, blocked_extent_count_));
  uint64_t taken_count = 0;
  std::vector<ExtentRun> runs;
  while (taken_count < available_count && runs.size() < max_run_count && !free_runs.empty()) {
    const auto get_usable_count = [&](ExtentRun run) {
      return std::min<uint64_t>(run.count, available_count - taken_count);
    };
    const auto best = std::ranges::max_element(
        free_runs, {}, [&](ExtentRun run) { return std::pair(get_usable_count(run), run.first); });
    const auto count = static_cast<uint32_t>(get_usable_count(*best));
    runs.push_back({best->get_end() - count, count});
    taken_count += count;
    free_runs.erase(best);
  }
  if (taken_count < extent_count) {
    return make_error(ErrorCode::kResourceExhausted, "{} more must be free, for {} in at most {} contiguous ranges",
                      format_size((extent_count - taken_count) * extent_size), format_size(extent_count * extent_size),
                      max_run_count);
  }
  std::ranges::sort(runs, {}, &ExtentRun::first);
  for (const ExtentRun run : runs) {
    for (uint32_t extent = run.first; extent < run.get_end(); ++extent) {
      free_extents_.erase(extent);
      array_.set_extent_state(extent, ExtentState::kAllocated);
    }
    system_extents_.push_back(run);
  }
  reserved_extent_count_ += extent_count;
  update_totals();
  return runs;
}

Task<bool> Catalog::wait_until_trimmed(TimePoint deadline) {
  std::vector<Task<bool>> waits;
  waits.push_back(catalog_lane_.wait_until_trimmed(deadline));
  for (const VolumeLane& lane : volume_lanes_)
    waits.push_back(run_on(lane.lane->get_executor(), lane.lane->wait_until_trimmed(deadline)));
  co_return std::ranges::count(co_await run_all(std::move(waits)), false) == 0;
}

Task<bool> Catalog::wait_for_catalog_destage() {
  if (!co_await catalog_lane_.wait_until_trimmed(kNoDeadline)) co_return false;
  co_return (co_await array_.checkpointer.commit_checkpoint(kNoDeadline, Urgency::kNextInterval)).ok();
}

Task<std::vector<uint32_t>> Catalog::drain_extents(const std::vector<uint32_t>& extents, const VolumeState* volume) {
  std::vector<Task<std::vector<uint32_t>>> drains;
  for (size_t index = 0; index < volume_lanes_.size(); ++index) {
    if (volume == nullptr || &volume->get_lane() == volume_lanes_[index].lane)
      drains.push_back(run_on(drainers_[index].get_executor(), drainers_[index].drain_extents(extents)));
  }
  absl::btree_set<uint32_t> remaining_extents;
  for (const std::vector<uint32_t>& lane_extents : co_await run_all(std::move(drains)))
    remaining_extents.insert(lane_extents.begin(), lane_extents.end());
  co_return std::vector(remaining_extents.begin(), remaining_extents.end());
}

// `extents` are sorted, and it is committed that no volume has them (V2). `volume` had them, and is null if unknown.
Task<> Catalog::free_extents(std::vector<uint32_t> extents, std::shared_ptr<VolumeState> volume) {
  freeing_extent_count_ += extents.size();
  const auto reference = retired_volumes_.insert(retired_volumes_.end(), volume);
  if (volume) co_await run_on(volume->get_executor(), volume->wait_for_extent_users());
  size_t blocked_count = 0;
  while (!extents.empty()) {
    // A record that names an extent must not be replayed after the extent is zeroed.
    std::vector<uint32_t> remaining_extents = co_await drain_extents(extents, volume.get());
    std::vector<uint32_t> drained_extents;
    std::ranges::set_difference(extents, remaining_extents, std::back_inserter(drained_extents));
    extents = std::move(remaining_extents);
    // What remains waits for a member, and no allocation waits for it.
    blocked_extent_count_ += extents.size() - std::exchange(blocked_count, extents.size());
    changed_.notify_all();
    // The journal is erased for a deleted volume, and not for each trim (J10).
    const bool erases_journal = !volume || is_deleted(*volume);
    if (context_.scope.is_stopped() || !co_await start_zeroing(std::move(drained_extents), erases_journal)) co_return;
    if (blocked_count != 0) co_await context_.scope.sleep_for(context_.timeouts.min_repair_pass_interval);
  }
  retired_volumes_.erase(reference);
}

// A volume loses its name when its deletion starts, and that name is not reused while the volume has an entry.
bool Catalog::is_deleted(const VolumeState& volume) const {
  const auto entry = entries_.find(volume.get_id());
  return entry == entries_.end() || !volume_ids_.contains(entry->second.volume.name);
}

Task<bool> Catalog::start_zeroing(std::vector<uint32_t> extents, bool erases_journal) {
  if (extents.empty()) co_return true;
  if (erases_journal) journal_space_.request_erasure();
  // If the record that took the extents from their volume were lost, that volume would have them again (V2).
  if (!co_await wait_for_catalog_destage()) co_return false;
  for (const uint32_t extent : extents) array_.set_extent_state(extent, ExtentState::kFreeing);
  const bool is_zeroing = !unzeroed_extents_.empty();
  unzeroed_extents_.insert(extents.begin(), extents.end());
  if (!is_zeroing) context_.scope.get_tasks().spawn(zero_extents());
  co_return true;
}

// Zeroing shares each member's queue with the destage, and a device may need as long as for data. So one step is in
// flight for all deleted volumes, and steps grow only while they take a fraction of the lag that evicts a member.
Task<> Catalog::zero_extents() {
  const uint64_t extent_size = layout_.get_extent_row_count() * kBlockSize;
  uint64_t step_size = kMaxZeroSize;
  while (!unzeroed_extents_.empty()) {
    std::vector<uint32_t> extents;
    std::vector<RowRange> ranges;
    for (const uint32_t extent : unzeroed_extents_) {
      if (extents.size() * extent_size >= step_size || ranges.size() >= kMaxZeroRangeCount) break;
      extents.push_back(extent);
      append_zero_ranges(ranges,
                         {extent * layout_.get_extent_row_count(), (extent + 1) * layout_.get_extent_row_count()});
    }
    const TimePoint start_time = get_time();
    co_await array_.zero_rows(std::move(ranges));
    const uint64_t zeroed_size = extents.size() * extent_size;
    const bool is_fast = get_time() - start_time < context_.timeouts.max_zeroing_step_duration;
    step_size = std::max(is_fast ? std::max(step_size, 2 * zeroed_size) : zeroed_size / 2, kMaxZeroSize);
    array_.sessions.changed.notify_all();
    // This makes the dirty rows of absent members durable (J3).
    if (!(co_await array_.checkpointer.commit_checkpoint(kNoDeadline)).ok() || !co_await commit_free_extents(extents))
      co_return;
    for (const uint32_t extent : extents) {
      unzeroed_extents_.erase(extent);
      trimmed_extents_.erase(extent);
    }
    freeing_extent_count_ -= extents.size();
    update_totals();
  }
}

// `extents` are sorted and zeroed.
Task<bool> Catalog::commit_free_extents(std::vector<uint32_t> extents) {
  if (!co_await store_.store_extent_owners(extents, {})) co_return false;
  for (const uint32_t extent : extents) {
    array_.set_extent_state(extent, ExtentState::kFree);
    free_extents_.insert(extent);
  }
  context_.counters.freed_extents.add(extents.size());
  co_return true;
}

}  // namespace ecvol
