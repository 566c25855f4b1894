// What a volume reserves for its snapshots, and which of them may expire (N13). These functions have no side effects.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "engine/catalog/catalog_format.h"

namespace ecvol {

// What the catalog knows about a volume's undo logs beside its entry.
struct UndoLogUsage {
  uint64_t count_extents() const;
  uint64_t count_extents(uint32_t log_id) const;
  uint64_t get_total_waste() const { return wasted_weight + unreserved_weight; }

  // Has each log that the lane may use. Includes the allocations in progress.
  std::map<uint32_t, std::vector<uint32_t>> extents_by_log;
  uint32_t open_log_id = 0;  // Takes the keys of writes. A later log waits for its cut.
  // Of the open log's duplicate keys and unusable blocks, as get_undo_weight() counts. Both are 0 until its survey.
  uint64_t wasted_weight = 0;
  uint64_t unreserved_weight = 0;  // In place of the former, while the set lacks the space for it.
  bool is_surveyed = true;
  // Stands in for VolumeEntry::data_extent_count, if that is unset and the set has had the space.
  std::optional<uint32_t> granted_data_extent_count{};
};

enum class LogAllocation : uint8_t {
  kWrite,     // A write waits for the extent.
  kPrefetch,  // The open log is likely to need it.
  kCut,       // The first extent of a log.
  kMerge,
};

// The extents with data for whose copies space is reserved, if any is.
std::optional<uint32_t> get_data_extent_count(const VolumeEntry& volume, const UndoLogUsage& usage);
// Whether `snapshot` must not expire for space.
bool is_protected(const VolumeEntry& volume, const SnapshotEntry& snapshot);
// Whether a protected snapshot depends on space for the writes of tenants.
bool needs_growth_reservation(const VolumeEntry& volume);
// Whether that space, or a part of it, is missing.
bool lacks_growth_reservation(const VolumeEntry& volume, const UndoLogUsage& usage);
// Whether that holds, or an explicit reserve lacks the space for its waste.
bool lacks_reservation(const VolumeEntry& volume, const UndoLogUsage& usage);
// The extents that the logs may still take whatever tenants write, if those are reserved.
uint64_t count_growth_extents(const Layout& layout, const VolumeEntry& volume, const UndoLogUsage& usage);
// What is known of the waste in the log of `snapshot`.
uint64_t count_wasted_extents(const Layout& layout, const UndoLogUsage& usage, const SnapshotEntry& snapshot);
// The extents of the logs, without those that an unfinished compaction has added.
uint64_t count_charged_extents(const VolumeEntry& volume, const UndoLogUsage& usage);
// The extents of the logs, and all that are set aside for them.
uint64_t count_reserved_extents(const Layout& layout, const VolumeEntry& volume, const UndoLogUsage& usage);
// What the survey of the open log may add to those.
uint64_t count_unsurveyed_extents(const VolumeEntry& volume, const UndoLogUsage& usage);
// Whether writes may precede that survey, and so save a block twice. `has_spare_space` says that the set has the
// unsurveyed extents of all volumes.
bool may_waste_space(const VolumeEntry& volume, const UndoLogUsage& usage, bool has_spare_space);
// StoredRollback::reserve_extent_count, if the open log takes at most `added_count` further extents for the rollback.
uint32_t count_rollback_reserve(const Layout& layout, const VolumeEntry& volume, const UndoLogUsage& usage,
                                uint64_t added_count);

// The later one is the stricter.
enum class ExtentSource : uint8_t { kReservation, kFreeSpace, kNone };
ExtentSource choose_extent_source(const Layout& layout, const VolumeEntry& volume, const UndoLogUsage& usage,
                                  LogAllocation allocation);
// Of the volumes in a full set, the one with the highest rank gives up its first log. Nothing if it must not.
// `is_requester` says that a write of this volume waits for an extent.
std::optional<uint64_t> get_expiry_rank(const Layout& layout, const VolumeEntry& volume, const UndoLogUsage& usage,
                                        bool is_requester);

}  // namespace ecvol
