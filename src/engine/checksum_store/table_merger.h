// Frees the checksum log by visiting the table's regions in a cycle, at the pace at which the log grows.
#pragma once

#include <algorithm>
#include <list>
#include <map>

#include "engine/checksum_store/checksum_log.h"
#include "engine/checksum_store/table_writes.h"

namespace ecvol {

// Belongs to the executor of its log. A region with many changes is merged into its other copy. One with few has them
// logged again, so that a light load does not rewrite the table. The same applies to an undecodable row, which
// keeps its copy while the rest of its region is merged (K7).
class TableMerger {
 public:
  // Regions are merged on the executors of `channels`.
  TableMerger(Array& array, std::vector<Channels*> channels, ChecksumLog& log);
  // The table is loaded.
  Task<> run();
  // The rows that a controller that crashed may have left half written.
  std::vector<uint64_t> list_step_rows() const;
  // Lets the rebuild skip the extents of regions that have never been written.
  void mark_unwritten_extents_free();
  // Lets run() return after the steps that are in flight.
  void close();

 private:
  struct RegionMerge {
    RegionMerge(Array& array, uint64_t region_index) : region(region_index), writes(array) {}
    bool skips_row(size_t index) const { return std::ranges::count(skipped_row_indexes, index) != 0; }
    const uint64_t region;
    WriteVersion write_version;                    // Of the new copy.
    std::vector<WriteVersion> row_write_versions;  // After the merge.
    std::vector<uint32_t> skipped_row_indexes;     // Their changes are logged again.
    TableWrites writes;
    bool may_read_rows = false;           // To recompute the entries of an unreadable block.
    std::vector<uint64_t> blocking_rows;  // Of the old copy. If there are any, nothing is written.
  };
  struct Step {
    uint64_t next_region = 0;
    uint64_t end_region = 0;
    MergeStep records;
    std::list<RegionMerge> merges;
    size_t max_location_count = 0;    // What the write versions leave of the step's records.
    bool needs_further_pass = false;  // A region that must be rewritten has kept its copy.
  };

  uint64_t get_step_end(uint64_t first_region) const;
  uint64_t get_copy_row(uint64_t region, uint32_t copy, size_t row_index) const;
  size_t compute_max_location_count(const Step& step) const;
  void mark_region_allocated(uint64_t region);
  // Takes the step's regions one by one. Several of these run together while the merge is behind.
  Task<> visit_regions(Step& step);
  bool has_earlier_headers(uint64_t region) const;
  // Logs the changes of the regions with blocking rows again, or repeats their merges until none is left.
  Task<> resolve_blocked_merges(Step& step);
  // The log rows that one more region may take beyond the share of its step.
  uint64_t count_available_extra_rows() const;
  Task<bool> try_relog_changes(Step& step, uint64_t region, uint64_t max_extra_row_count);
  // Logs the changes of the blocking rows again, so that the merge no longer needs those rows.
  Task<bool> try_skip_blocking_rows(Step& step, RegionMerge& merge);
  size_t count_available_records(const Step& step, uint64_t extra_row_count) const;
  // Adds `locations` to the step, and logs those that exceed it in extra rows.
  Task<> relog_locations(Step& step, uint64_t region, std::vector<BlockLocation> locations);
  // Returns the blocks of the current copy, unshared. One of a discarded row may be null. Returns none if the scope
  // stops or `merge` has blocking rows.
  Task<std::vector<Block>> read_old_blocks(Channels& channels, RegionMerge& merge);
  Task<> try_merge_region(Step& step, RegionMerge& merge);
  Task<> merge_region(Channels& channels, RegionMerge& merge);
  // `discard_count` is set if the step replaces the last of that many discarded rows.
  Task<> commit_step(std::unique_ptr<Step> step, std::optional<uint64_t> discard_count);

  Array& array_;
  const Layout& layout_;
  ChecksumTable& table_;
  const ChecksumGeometry& geometry_;
  const std::vector<Channels*> channels_;
  ChecksumLog& log_;
  std::map<uint64_t, uint64_t> extra_row_counts_;  // By region, from its last visit.
  uint32_t merge_count_ = 0;
  bool is_closed_ = false;
};

}  // namespace ecvol
