// Reports the blocks that fail because their damaged row also lacks a member.
#include "engine/rebuild/walker.h"

namespace ecvol {
namespace {
// The control thread must keep renewing the lease.
constexpr size_t kMaxExaminedRowCount = 4096;
}  // namespace

std::vector<BlockLocation> Walker::list_unreadable_blocks(size_t max_count) const {
  const Layout& layout = context_.layout;
  std::vector<BlockLocation> blocks;
  const BitMask connected = array_.sessions.get_connected_members();
  if (connected == layout.get_all_members() || array_.sessions.has_excess_loss()) return blocks;
  size_t examined_count = 0;
  for (uint64_t next_row = 0; examined_count < kMaxExaminedRowCount;) {
    const std::vector<uint64_t> rows = list_damaged_rows(next_row, {RowMark::kRepairable});
    if (rows.empty()) break;
    examined_count += rows.size();
    next_row = rows.back() + 1;
    for (const uint64_t row : rows) {
      if (array_.get_extent_state(row / layout.get_extent_row_count()) != ExtentState::kAllocated ||
          (array_.checksums.exists() && array_.checksums.get_geometry().find_table_row(layout, row))) {
        continue;
      }
      BitMask usable = layout.get_positions(row, connected - validity_.get_invalid_members(row));
      for (const PositionBlock& content : array_.overlay.get_blocks(row)) usable.insert(content.position);
      if (usable.get_count() >= layout.data_count) continue;
      const BitMask missing = layout.get_data_positions() - usable;
      for (const uint32_t position : missing - array_.get_marked_positions(row, missing, RowMark::kLost)) {
        if (blocks.size() == max_count) return blocks;
        blocks.push_back({row, position});
      }
    }
  }
  return blocks;
}

Task<> Walker::count_unreadable_blocks() {
  const auto has_work = [this] { return unreadable_block_count_ != 0 || validity_.count_damage_marks() != 0; };
  while (co_await context_.scope.wait_until(array_.damage_marked, has_work) &&
         co_await context_.scope.sleep_for(context_.timeouts.min_repair_pass_interval)) {
    unreadable_block_count_ = list_unreadable_blocks(SIZE_MAX).size();
  }
}

}  // namespace ecvol
