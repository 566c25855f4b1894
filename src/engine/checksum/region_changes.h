// The changes of one region of the checksum table that its current copy does not have.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "engine/checksum/entry_map.h"

namespace ecvol {

// An index counts entries from the start of the region.
class RegionChanges {
 public:
  bool has_cleared_ranges() const { return !cleared_ranges_.empty(); }
  size_t count_entries() const;
  // These two need no lock. The second reads what the first loads.
  void prefetch_map(uint32_t index, PrefetchList& prefetches) const { prefetches.add_address(&get_map(index)); }
  void prefetch_entry(uint32_t index, PrefetchList& prefetches) const {
    get_map(index).prefetch_index(index, prefetches);
  }
  std::optional<uint32_t> find_entry(uint32_t index) const;
  // The changed indexes in ascending order, including the cleared ones, if there are at most `max_count`.
  std::optional<std::vector<uint32_t>> list_indexes(size_t max_count) const;
  // The changes of the indexes from `begin` to before `end`.
  RegionChanges copy_range(uint32_t begin, uint32_t end) const;
  // Applies the changes to the entries from `first_index` on, which are divided into `parts` of equal size.
  void apply_to(uint32_t first_index, std::span<const std::span<uint32_t>> parts) const;

  void set_entry(uint32_t index, uint32_t entry) { get_map(index).set_entry(index, entry); }
  void clear_range(uint32_t begin, uint32_t end);
  // These three add changes that are older than all others.
  void add_older_entry(uint32_t index, uint32_t entry);
  void add_older_cleared_range(uint32_t begin, uint32_t end);
  void add_older_changes(const RegionChanges& older);
  // For a region whose stored entries are all zero.
  void forget_cleared_ranges() { cleared_ranges_ = {}; }

 private:
  struct IndexRange {
    uint32_t begin = 0;
    uint32_t end = 0;
  };

  // Groups of consecutive indexes take the maps in turn, so the changes of one table block are in at most two.
  static constexpr uint32_t kGroupSize = 4096;
  static constexpr uint32_t kMapCount = 8;

  EntryMap& get_map(uint32_t index) { return maps_[index / kGroupSize % kMapCount]; }
  const EntryMap& get_map(uint32_t index) const { return maps_[index / kGroupSize % kMapCount]; }
  bool is_cleared(uint32_t index) const;

  std::vector<IndexRange> cleared_ranges_;  // Disjoint, in ascending order.
  std::array<EntryMap, kMapCount> maps_;    // Their entries are newer than the cleared ranges that hold them.
};

}  // namespace ecvol
