// Where the checksum table and its log are, and how far both are written. docs/format.md specifies the bytes.
//
// The table has an entry for each data block of the array. It is divided into regions, and each region has two copies,
// of which one is current. Changes are appended to a circular log. The merge visits the regions in a cycle, a step at a
// time. A pass begins at each section of that cycle, and one cycle later frees the log up to where it began.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "engine/format/layout.h"

namespace ecvol {

inline constexpr uint64_t kChecksumHeaderSize = 16;
inline constexpr uint64_t kMaxTableBlockEntryCount = (kBlockSize - kChecksumHeaderSize) / sizeof(uint32_t);
inline constexpr uint64_t kLogRecordSize = 12;
inline constexpr uint64_t kLogBlockRecordCount = (kBlockSize - kChecksumHeaderSize) / kLogRecordSize;
// A block of a replicated row ends with a mark.
inline constexpr uint64_t kReplicaRecordCount = kLogBlockRecordCount - 1;
// These keep their lists within the superblock.
inline constexpr size_t kMaxChecksumRunCount = 256;  // With those of the replica extents.
inline constexpr size_t kMaxLogTermCount = 32;

// The replica rows of a log row with `record_count` records. The last one has padding.
inline uint32_t count_replica_rows(uint64_t record_count) {
  return record_count / kReplicaRecordCount + 1;
}
inline uint32_t get_max_replica_count(const Layout& layout) {
  return count_replica_rows(layout.data_count * kLogBlockRecordCount);
}

// Also keeps the list within the superblock. Beyond it, the nearest ranges are joined.
inline constexpr size_t kMaxUncoveredRangeCount = 16;
// The tail advances by about this fraction of the log at a time.
inline constexpr uint64_t kMaxSectionCount = 16;

// Fixed when the table is created, except that a set of an earlier release gains `replica_extents`. A *table row* is an
// index in the concatenated rows of `extents` and `replica_extents`: the log comes first, then the first copy of every
// region, then the second, and in the replica extents the replica rows of each log row.
struct ChecksumGeometry {
  std::vector<ExtentRun> extents;  // In ascending order. Empty if the set has no table.
  uint32_t block_row_count = 0;    // The array rows whose entries one table block holds.
  uint32_t region_row_count = 0;
  uint32_t step_region_count = 0;
  uint32_t log_row_count = 0;
  std::vector<ExtentRun> replica_extents{};  // In ascending order.
  uint64_t first_replicated_sequence = 0;    // Earlier log rows have no replica rows.

  static void visit_tagged_fields(auto& self, auto& archive) {
    archive.visit_required(1, self.extents);
    archive.visit_required(2, self.block_row_count, self.region_row_count, self.step_region_count);
    archive.visit_required(3, self.log_row_count);
    archive.visit_required(4, self.replica_extents, self.first_replicated_sequence);
  }
  bool exists() const { return !extents.empty(); }
  uint64_t count_extents() const;  // Without the replica extents.
  std::vector<ExtentRun> list_all_extents() const;
  // What is left for volumes.
  uint64_t get_remaining_capacity(const Layout& layout) const;
  uint64_t get_region_block_count(const Layout& layout) const { return uint64_t{region_row_count} * layout.data_count; }
  // The array rows whose entries one region holds.
  uint64_t get_region_span(const Layout& layout) const { return get_region_block_count(layout) * block_row_count; }
  uint64_t get_region_count(const Layout& layout) const {
    return divide_rounding_up(layout.get_row_count(), get_region_span(layout));
  }
  uint64_t get_step_count(const Layout& layout) const {
    return divide_rounding_up(get_region_count(layout), step_region_count);
  }
  uint64_t get_section_step_count(const Layout& layout) const {
    return divide_rounding_up(get_step_count(layout), kMaxSectionCount);
  }
  uint64_t get_section_region_count(const Layout& layout) const {
    return get_section_step_count(layout) * step_region_count;
  }
  uint64_t get_section_count(const Layout& layout) const {
    return divide_rounding_up(get_step_count(layout), get_section_step_count(layout));
  }
  // The steps whose regions may be written before a checkpoint records the first of them.
  uint64_t get_concurrent_step_count(const Layout& layout) const {
    return std::min<uint64_t>(get_step_count(layout), 2);
  }
  uint64_t get_copy_table_row(const Layout& layout, uint64_t region, uint32_t copy) const {
    return log_row_count + (copy * get_region_count(layout) + region) * region_row_count;
  }
  uint64_t get_required_extent_count(const Layout& layout) const {
    return divide_rounding_up(get_copy_table_row(layout, 0, 2), layout.get_extent_row_count());
  }
  uint64_t get_required_replica_extent_count(const Layout& layout) const {
    return divide_rounding_up(uint64_t{log_row_count} * get_max_replica_count(layout), layout.get_extent_row_count());
  }
  // The most log rows that are written beyond the committed head.
  uint64_t get_log_window() const { return std::min(log_row_count / 8, 256U); }
  // The most log rows that one step of a pass appends. A whole pass takes at most a quarter of the log.
  uint64_t get_step_log_row_count(const Layout& layout) const {
    return std::min(log_row_count / 4 / get_step_count(layout), get_log_window());
  }
  // The log rows that tenants leave free for the changes of a region that cannot be merged. This is less than the rows
  // beyond the target length, so a step is due before tenants wait.
  uint64_t get_reserved_log_row_count() const {
    return std::min(region_row_count * kLogRecordSize / sizeof(uint32_t), get_log_window() / 2);
  }

  uint64_t get_max_log_length() const { return log_row_count - get_log_window(); }
  // The merge keeps the log at this length. The rest lasts a minute at 150,000 writes/s if the log has 1 GiB.
  uint64_t get_target_log_length() const { return get_max_log_length() * 7 / 8; }
  // The log rows from the start of one step to that of the next. A step itself appends fewer.
  double get_step_interval(const Layout& layout) const {
    return static_cast<double>(get_target_log_length()) /
           static_cast<double>(get_step_count(layout) + get_section_step_count(layout));
  }

  uint64_t get_array_row(const Layout& layout, uint64_t table_row) const;
  std::optional<uint64_t> find_table_row(const Layout& layout, uint64_t array_row) const;
  // These two return array rows.
  uint64_t get_log_row(const Layout& layout, uint64_t sequence) const {
    return get_array_row(layout, sequence % log_row_count);
  }
  uint64_t get_replica_row(const Layout& layout, uint64_t sequence, uint32_t index) const {
    return get_array_row(
        layout, get_first_replica_table_row(layout) + sequence % log_row_count * get_max_replica_count(layout) + index);
  }
  uint64_t get_first_replica_table_row(const Layout& layout) const {
    return count_extents() * layout.get_extent_row_count();
  }
  // Whether it is in the log or in the replica extents.
  bool is_log_table_row(const Layout& layout, uint64_t table_row) const {
    return table_row < log_row_count || table_row >= get_first_replica_table_row(layout);
  }
  // Whether the log row has them, unless it is replicated itself.
  bool has_replica_rows(uint64_t sequence) const {
    return !replica_extents.empty() && sequence >= first_replicated_sequence;
  }
};

// The log rows from `first_sequence` on, up to the next such record, were written in `term`.
struct LogTerm {
  uint64_t first_sequence = 0;
  uint32_t term = 0;
  static void visit_fields(auto& self, auto& archive) { archive(self.first_sequence, self.term); }
};

// Binds the blocks of the table and the log that are written from `first_term` on to one set (K10).
struct HeaderMask {
  uint32_t first_term = 0;
  uint32_t mask = 0;
  static void visit_fields(auto& self, auto& archive) { archive(self.first_term, self.mask); }
};
// Keeps the list within the superblock. A set gains one each time that it is adopted.
inline constexpr size_t kMaxHeaderMaskCount = 32;
// 0 before the first of `masks`.
uint32_t find_header_mask(std::span<const HeaderMask> masks, uint32_t term);

// A part of the checkpoint.
struct ChecksumRecord {
  ChecksumGeometry geometry;
  uint64_t log_tail = 0;  // A log row's sequence. Its table row is the sequence modulo log_row_count.
  uint64_t log_head = 0;
  // By section: log_head when the merge last began that section. It is 0 or missing if that is unknown.
  std::vector<uint64_t> pass_heads = {0};
  uint64_t next_region = 0;                    // Of the merge.
  RowRange uncovered_rows;                     // Their entries are still to be computed.
  std::vector<RowRange> later_uncovered_rows;  // Further such ranges, in ascending order.
  bool was_damaged = false;                    // Uncovered rows before the uncomputed ones have lost their entries.
  BitMask distrusted_members;                  // They have returned wrong bytes in several rows.
  uint64_t unconverted_row_count = 0;          // The array's last rows, which may have CRC entries of format version 2.
  std::vector<HeaderMask> header_masks{};      // In ascending order of their terms.
  // The table or the log may still have blocks from before the last mask, or from before the replica extents.
  bool has_earlier_headers = false;
  uint64_t uncomputed_row_count = 0;  // With `was_damaged`: the array's last rows, which have never had entries.
  std::vector<LogTerm> log_terms{};   // In ascending order. The terms of the rows before the first are unknown.

  static void visit_tagged_fields(auto& self, auto& archive) {
    archive.visit_required(1, self.geometry);
    archive.visit_required(2, self.log_tail, self.log_head);
    archive.visit_required(3, self.pass_heads);
    archive.visit_required(4, self.next_region);
    archive.visit_required(5, self.uncovered_rows);
    archive.visit_required(6, self.later_uncovered_rows);
    archive.visit_required(7, self.was_damaged);
    archive.visit_required(8, self.distrusted_members);
    archive.visit_required(9, self.unconverted_row_count);
    archive.visit_required(10, self.header_masks);
    archive.visit_required(11, self.has_earlier_headers);
    archive.visit_required(12, self.uncomputed_row_count);
    archive.visit_required(13, self.log_terms);
  }
  bool is_valid(const Layout& layout) const;
  uint64_t count_uncovered_rows() const;
  // Makes `mask` that of the blocks of `term` and later ones. No block has such a term yet.
  void set_header_mask(uint32_t term, uint32_t mask);
  // Moves log_head over a row of `term`.
  void append_log_row(uint32_t term);
  // 0 if it is unknown.
  uint32_t find_log_term(uint64_t sequence) const;
  // Records the next step, which began when log_head was `start_sequence`.
  void advance_merge(const Layout& layout, uint64_t start_sequence);
  // By section: the first log row whose records its regions need. The merge has stored or repeated the earlier ones.
  std::vector<uint64_t> list_section_tails(const Layout& layout) const;
  // The greatest length that the log reaches until the running passes have ended, if it grows by `step_row_count`
  // rows with each step.
  uint64_t predict_log_length(const Layout& layout, double step_row_count) const;
};

// The result has no extents yet.
ChecksumGeometry compute_checksum_geometry(const Layout& layout, const ChecksumTableOptions& options);
// The same for a new set, with the first extents after the catalog. A rebuild restores those first, so table blocks
// need no decoding during the rest of it. The replica extents are last.
Result<ChecksumGeometry> place_checksum_table(const Layout& layout, const FormatOptions& options);

}  // namespace ecvol
