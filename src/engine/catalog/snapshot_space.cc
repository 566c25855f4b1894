#include "engine/catalog/snapshot_space.h"

#include <algorithm>
#include <ranges>

#include "engine/volume/received_volume.h"
#include "engine/volume/undo_format.h"

namespace ecvol {
namespace {

// Release 5.0.0 has stored no mark with the targets of its sends. Their last snapshot is a copy, and only an unfinished
// send has written them since.
bool is_unmarked_send_target(const VolumeEntry& volume, const UndoLogUsage& usage) {
  const auto entries = volume.snapshots.entries | std::views::reverse;
  const auto last = std::ranges::find(entries, SnapshotState::kAvailable, &SnapshotEntry::state);
  if (last == entries.end() || std::ranges::any_of(volume.attachments, &Attachment::is_active_writer)) return false;
  return volume.attributes.contains(kSendProgressAttribute) ||
         (last->origin != 0 && usage.count_extents(usage.open_log_id) <= 1);
}

uint64_t count_merged_extents(const VolumeEntry& volume, const UndoLogUsage& usage) {
  const std::vector<SnapshotEntry>& entries = volume.snapshots.entries;
  uint64_t count = 0;
  for (size_t index = 1; index < entries.size(); ++index) {
    if (const uint64_t start = entries[index].merge_start_extent_count; start != 0)
      count += std::max(start, usage.count_extents(entries[index - 1].id)) - start;
  }
  return count;
}

uint64_t count_missing_extents(const UndoLogUsage& usage, uint32_t log_id, uint64_t extent_count) {
  return extent_count - std::min(extent_count, usage.count_extents(log_id));
}

// A log gets one key for each block, and a copy only for a block that has had data at its cut.
uint64_t count_log_growth(const Layout& layout, const VolumeEntry& volume, const UndoLogUsage& usage, uint32_t log_id) {
  const std::optional<uint32_t> data_extent_count = get_data_extent_count(volume, usage);
  if (!data_extent_count || !needs_growth_reservation(volume)) return 0;
  const uint64_t block_count = volume.size / kBlockSize;
  const uint64_t weight =
      get_undo_weight(block_count, std::min(block_count, *data_extent_count * layout.get_extent_block_count()));
  const uint64_t wasted_weight = log_id == usage.open_log_id ? usage.wasted_weight : 0;
  return count_missing_extents(usage, log_id, count_extents_for_weight(layout, weight + wasted_weight));
}

bool has_positive_reserve(const VolumeEntry& volume) {
  return volume.snapshot_reserve_extent_count.value_or(0) != 0;
}

uint64_t count_wasted_extents(const Layout& layout, const UndoLogUsage& usage, const SnapshotEntry& snapshot,
                              uint64_t open_log_weight) {
  const uint64_t weight = snapshot.id == usage.open_log_id ? open_log_weight : 0;
  return std::max<uint64_t>(snapshot.wasted_extent_count, count_extents_for_weight(layout, weight));
}

// The operator's reserve, and what takeovers have wasted of it. `wasted_weight` is that of the open log.
uint64_t count_explicit_reserve(const Layout& layout, const VolumeEntry& volume, const UndoLogUsage& usage,
                                uint64_t wasted_weight) {
  if (!has_positive_reserve(volume)) return 0;
  uint64_t count = volume.snapshot_reserve_extent_count.value_or(0);
  for (const SnapshotEntry& entry : volume.snapshots.entries) {
    if (entry.state != SnapshotState::kExpired) count += count_wasted_extents(layout, usage, entry, wasted_weight);
  }
  return count;
}

}  // namespace

uint64_t UndoLogUsage::count_extents() const {
  uint64_t count = 0;
  for (const auto& [log_id, extents] : extents_by_log) count += extents.size();
  return count;
}

uint64_t UndoLogUsage::count_extents(uint32_t log_id) const {
  const auto log = extents_by_log.find(log_id);
  return log != extents_by_log.end() ? log->second.size() : 0;
}

std::optional<uint32_t> get_data_extent_count(const VolumeEntry& volume, const UndoLogUsage& usage) {
  return volume.data_extent_count ? volume.data_extent_count : usage.granted_data_extent_count;
}

bool is_protected(const VolumeEntry& volume, const SnapshotEntry& snapshot) {
  if (!snapshot.has_content() || is_job_snapshot(snapshot)) return false;
  return snapshot.origin != 0 || !volume.snapshot_reserve_extent_count ||
         volume.attributes.contains(kReceivedAttribute);
}

bool needs_growth_reservation(const VolumeEntry& volume) {
  return std::ranges::any_of(volume.snapshots.entries,
                             [&](const SnapshotEntry& snapshot) { return is_protected(volume, snapshot); }) &&
         !volume.is_template() && !volume.attributes.contains(kReceivedAttribute);
}

bool lacks_growth_reservation(const VolumeEntry& volume, const UndoLogUsage& usage) {
  if (!needs_growth_reservation(volume)) return false;
  return get_data_extent_count(volume, usage) ? usage.unreserved_weight != 0 : !is_unmarked_send_target(volume, usage);
}

bool lacks_reservation(const VolumeEntry& volume, const UndoLogUsage& usage) {
  return lacks_growth_reservation(volume, usage) || (has_positive_reserve(volume) && usage.unreserved_weight != 0);
}

// Until its cut, a new log may be abandoned, and the open one then continues.
uint64_t count_growth_extents(const Layout& layout, const VolumeEntry& volume, const UndoLogUsage& usage) {
  if (volume.snapshots.entries.empty()) return 0;
  const SnapshotEntry& last = volume.snapshots.entries.back();
  const uint64_t first_count = last.state == SnapshotState::kPending ? count_missing_extents(usage, last.id, 1) : 0;
  const uint64_t open_count = usage.open_log_id != 0 ? count_log_growth(layout, volume, usage, usage.open_log_id) : 0;
  return std::max(first_count + open_count, count_log_growth(layout, volume, usage, last.id));
}

uint64_t count_wasted_extents(const Layout& layout, const UndoLogUsage& usage, const SnapshotEntry& snapshot) {
  return count_wasted_extents(layout, usage, snapshot, usage.get_total_waste());
}

uint64_t count_charged_extents(const VolumeEntry& volume, const UndoLogUsage& usage) {
  return usage.count_extents() - count_merged_extents(volume, usage);
}

uint64_t count_reserved_extents(const Layout& layout, const VolumeEntry& volume, const UndoLogUsage& usage) {
  const uint64_t merged_count = count_merged_extents(volume, usage);
  const uint64_t fixed_count =
      std::max<uint64_t>(count_explicit_reserve(layout, volume, usage, usage.wasted_weight),
                         std::max(volume.rollback.reserve_extent_count, volume.send_reserve_extent_count));
  return std::max(usage.count_extents() + count_growth_extents(layout, volume, usage), merged_count + fixed_count);
}

uint64_t count_unsurveyed_extents(const VolumeEntry& volume, const UndoLogUsage& usage) {
  const bool has_growth = get_data_extent_count(volume, usage) && needs_growth_reservation(volume);
  return (has_growth || has_positive_reserve(volume)) && !usage.is_surveyed ? usage.count_extents(usage.open_log_id)
                                                                            : 0;
}

// The reserve of a send does not grow by the duplicates.
bool may_waste_space(const VolumeEntry& volume, const UndoLogUsage& usage, bool has_spare_space) {
  return volume.send_reserve_extent_count == 0 && (has_spare_space || count_unsurveyed_extents(volume, usage) == 0);
}

uint32_t count_rollback_reserve(const Layout& layout, const VolumeEntry& volume, const UndoLogUsage& usage,
                                uint64_t added_count) {
  if (get_data_extent_count(volume, usage) && needs_growth_reservation(volume))
    added_count = std::min(added_count, count_growth_extents(layout, volume, usage));
  return count_charged_extents(volume, usage) + added_count;
}

ExtentSource choose_extent_source(const Layout& layout, const VolumeEntry& volume, const UndoLogUsage& usage,
                                  LogAllocation allocation) {
  if (allocation == LogAllocation::kCut) return ExtentSource::kReservation;
  if (allocation == LogAllocation::kMerge)
    return volume.is_rolling_back() ? ExtentSource::kNone : ExtentSource::kFreeSpace;
  const bool is_prefetch = allocation == LogAllocation::kPrefetch;
  const bool may_expire = get_expiry_rank(layout, volume, usage, /*is_requester=*/false).has_value();
  // An extent that may stay empty neither makes a snapshot expirable, nor takes space that cannot be taken back.
  const bool may_take_space = !is_prefetch || may_expire || lacks_growth_reservation(volume, usage);
  if (is_prefetch && !may_expire && get_expiry_rank(layout, volume, usage, /*is_requester=*/true).value_or(0) != 0)
    return ExtentSource::kNone;
  UndoLogUsage next_usage = usage;
  std::vector<uint32_t>& extents = next_usage.extents_by_log.at(usage.open_log_id);
  // The last extent of a send's reserve is for its snapshot.
  extents.resize(extents.size() + (is_prefetch && volume.send_reserve_extent_count != 0 ? 2 : 1));
  const bool is_reserved =
      count_reserved_extents(layout, volume, next_usage) == count_reserved_extents(layout, volume, usage);
  if (is_reserved)
    return count_unsurveyed_extents(volume, usage) == 0 ? ExtentSource::kReservation : ExtentSource::kFreeSpace;
  return may_take_space ? ExtentSource::kFreeSpace : ExtentSource::kNone;
}

std::optional<uint64_t> get_expiry_rank(const Layout& layout, const VolumeEntry& volume, const UndoLogUsage& usage,
                                        bool is_requester) {
  const SnapshotEntry* const first = volume.snapshots.find_first_log();
  if (first == nullptr || volume.is_rolling_back()) return std::nullopt;
  if (is_protected(volume, *first)) {
    // Without the space for both, a live write precedes a snapshot, and a backup precedes the write.
    const bool may_expire = is_requester && first->origin == 0 && !get_data_extent_count(volume, usage) &&
                            lacks_growth_reservation(volume, usage);
    return may_expire ? std::optional<uint64_t>(0) : std::nullopt;
  }
  const uint64_t extent_count = count_charged_extents(volume, usage) + (is_requester ? 1 : 0);
  // Waste for which the set has no space fails a write rather than ending an operator's snapshot within its reserve.
  const bool is_replaceable = !first->has_content() || is_job_snapshot(*first);
  const uint64_t reserve_count =
      count_explicit_reserve(layout, volume, usage, is_replaceable ? usage.wasted_weight : usage.get_total_waste());
  return extent_count > reserve_count ? std::optional(extent_count - reserve_count) : std::nullopt;
}

}  // namespace ecvol
