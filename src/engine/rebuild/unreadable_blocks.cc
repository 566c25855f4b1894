// Reports the blocks that fail although they have no lost marks.
#include <algorithm>
#include <map>

#include "engine/rebuild/walker.h"

namespace ecvol {
namespace {
// The control thread must keep renewing the lease.
constexpr size_t kMaxExaminedRowCount = 4096;
constexpr uint64_t kMaxSkippedRowCount = uint64_t{1} << 20;

// The rows whose entries are in the uncached blocks of the damaged `row` that `slots` cannot supply. Empty unless
// `row` is in a region's current copy.
std::vector<RowRange> list_rows_with_unreadable_entries(Array& array, uint64_t row, BitMask slots) {
  const Layout& layout = array.context.layout;
  ChecksumTable& table = array.checksums;
  if (!table.exists()) return {};
  const BitMask valid = layout.get_positions(row, array.validity.get_readable_members(row, slots));
  if (valid.get_count() >= layout.data_count) return {};
  std::vector<RowRange> ranges;
  const uint64_t block_row_count = table.get_geometry().block_row_count;
  for (const uint32_t position : layout.get_data_positions() - valid) {
    const std::optional<uint64_t> index = table.find_block_index({row, position});
    if (!index || *index * block_row_count >= layout.get_row_count() || table.copy_cached_block(*index)) continue;
    ranges.push_back({*index * block_row_count, std::min(layout.get_row_count(), (*index + 1) * block_row_count)});
  }
  return ranges;
}
}  // namespace

BitMask Walker::find_unreadable_positions(uint64_t row, BitMask slots, bool needs_spare_block) const {
  const Layout& layout = context_.layout;
  if (array_.get_extent_state(row / layout.get_extent_row_count()) != ExtentState::kAllocated ||
      (array_.checksums.exists() && array_.checksums.get_geometry().find_table_row(layout, row))) {
    return {};
  }
  BitMask published;
  for (const PositionBlock& content : array_.overlay.get_blocks(row)) published.insert(content.position);
  const BitMask valid = layout.get_positions(row, validity_.get_readable_members(row, slots));
  const BitMask unknown = array_.undetermined_rows.get_unknown_positions(row);
  const BitMask usable = (valid - unknown) | published;
  const bool has_enough_blocks = usable.get_count() >= layout.data_count + (needs_spare_block ? 1 : 0);
  // The journal holds the changed blocks of an undetermined row.
  const BitMask missing = has_enough_blocks
                              ? array_.undecodable_rows.get_unknown_positions(row, valid) - usable
                              : layout.get_data_positions() - unknown - (needs_spare_block ? published : usable);
  return missing - array_.get_marked_positions(row, missing, RowMark::kLost);
}

std::vector<uint64_t> Walker::list_failing_rows(uint64_t first_row) const {
  const size_t max_count = pacer_.get_window_row_count();
  std::vector<uint64_t> rows;
  std::ranges::set_union(list_damaged_rows(first_row, kDefectMarks),
                         array_.undecodable_rows.list_rows(first_row, max_count), std::back_inserter(rows));
  rows.resize(std::min(rows.size(), max_count));
  return rows;
}

bool Walker::has_spare_member(RowRange rows, BitMask members) const {
  uint32_t valid_count = 0;
  for (const uint32_t member : members& context_.layout.get_all_members()) {
    const bool is_valid =
        validity_.get_cursor(member) >= rows.end && validity_.count_marks(member, RowMark::kDirty, rows) == 0 &&
        std::ranges::all_of(kDefectMarks, [&](RowMark mark) { return validity_.count_marks(member, mark, rows) == 0; });
    valid_count += is_valid ? 1 : 0;
  }
  return valid_count > context_.layout.data_count;
}

Task<> Walker::visit_unreadable_blocks(std::function<bool(BlockLocation)> visit) const {
  const Layout& layout = context_.layout;
  const BitMask members = array_.sessions.get_connected_slots() |
                          (array_.sessions.has_excess_loss() ? layout.get_all_members() : BitMask{});
  const auto visit_row = [&](uint64_t row, bool needs_spare_block) {
    for (const uint32_t position : find_unreadable_positions(row, members, needs_spare_block)) {
      if (!visit({row, position})) return false;
    }
    return true;
  };
  // Only a spare block verifies the rows that have lost their entries (K11).
  std::vector<RowRange> unchecked_ranges;
  if (array_.checksums.exists()) {
    if (const ChecksumTable::Coverage coverage = array_.checksums.get_coverage(); coverage.was_damaged) {
      unchecked_ranges = coverage.later_uncovered_rows;
      unchecked_ranges.push_back(coverage.uncovered_rows);
      for (RowRange& rows : unchecked_ranges) rows = coverage.get_damaged_part(rows);
    }
  }
  // The same holds while a row's entries are unreadable. The caller removes the blocks that are visited twice.
  std::vector<RowRange> unreadable_entry_ranges;
  for (uint64_t next_row = 0; !context_.scope.is_stopped(); co_await yield_execution()) {
    const std::vector<uint64_t> rows = list_failing_rows(next_row);
    if (rows.empty()) break;
    next_row = rows.back() + 1;
    for (const uint64_t row : rows) {
      const auto contains_row = [row](RowRange range) { return range.overlaps({row, row + 1}); };
      if (std::ranges::none_of(unchecked_ranges, contains_row) && !visit_row(row, false)) co_return;
      std::ranges::copy(list_rows_with_unreadable_entries(array_, row, members),
                        std::back_inserter(unreadable_entry_ranges));
    }
  }
  std::ranges::copy(unreadable_entry_ranges, std::back_inserter(unchecked_ranges));
  for (const RowRange range : unchecked_ranges) {
    for (RowRange rows{range.begin, range.begin}; rows.end < range.end && !context_.scope.is_stopped();) {
      const uint64_t first_row = find_allocated_row(rows.end, kMaxSkippedRowCount);
      rows = {first_row, std::min(range.end, first_row + kMaxSkippedRowCount)};
      if (rows.begin >= rows.end) break;
      if (!has_spare_member(rows, members)) {
        rows.end = std::min(rows.end, rows.begin + kMaxExaminedRowCount);
        for (uint64_t row = has_spare_member(rows, members) ? rows.end : rows.begin; row < rows.end; ++row) {
          if (!visit_row(row, true)) co_return;
        }
      }
      co_await yield_execution();
    }
  }
}

std::vector<BlockLocation> Walker::list_unreadable_blocks(size_t max_count) const {
  const BitMask connected = array_.sessions.get_connected_slots();
  if (connected.contains_all(context_.layout.get_all_members()) || array_.sessions.has_excess_loss()) return {};
  std::map<uint64_t, bool> needs_spare_block;  // By examined row.
  for (uint64_t next_row = 0; needs_spare_block.size() < kMaxExaminedRowCount;) {
    const std::vector<uint64_t> rows = list_failing_rows(next_row);
    if (rows.empty()) break;
    next_row = rows.back() + 1;
    for (const uint64_t row : rows) {
      needs_spare_block.try_emplace(row, false);
      for (const RowRange range : list_rows_with_unreadable_entries(array_, row, connected)) {
        // Free rows must not use up the limit.
        if (needs_spare_block.size() >= kMaxExaminedRowCount ||
            find_allocated_row(range.begin, range.get_count()) >= range.end) {
          continue;
        }
        for (uint64_t data_row = range.begin; data_row < range.end; ++data_row) needs_spare_block[data_row] = true;
      }
    }
  }
  std::vector<BlockLocation> blocks;
  for (const auto& [row, is_unchecked] : needs_spare_block) {
    for (const uint32_t position : find_unreadable_positions(row, connected, is_unchecked)) {
      if (blocks.size() == max_count) return blocks;
      blocks.push_back({row, position});
    }
  }
  return blocks;
}

Task<> Walker::count_unreadable_blocks() {
  const auto has_work = [this] {
    return unreadable_block_count_ != 0 || validity_.count_damage_marks() != 0 || !array_.undecodable_rows.is_empty();
  };
  while (co_await context_.scope.wait_until(array_.damage_marked, has_work) &&
         co_await context_.scope.sleep_for(context_.timeouts.min_repair_pass_interval)) {
    unreadable_block_count_ = list_unreadable_blocks(SIZE_MAX).size();
  }
}

}  // namespace ecvol
