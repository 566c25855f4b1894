// Computes the checksum entries of the rows that have none, or that have CRCs of format version 2.
#include <algorithm>

#include "engine/rebuild/walker.h"

namespace ecvol {
namespace {
// 12 MB. The walk waits for the log beyond this.
constexpr uint64_t kMaxQueuedRecordCount = uint64_t{1} << 20;
// Clearing visits each table block on the control thread, which must keep renewing the lease.
constexpr uint64_t kMaxClearedRowCount = uint64_t{1} << 22;

// The uncovered rows come first, because their reads cost more or are not verified.
RowRange get_next_rows(const ChecksumTable& table, const ChecksumTable::Coverage& coverage) {
  if (const RowRange damaged = coverage.get_damaged_part(coverage.uncovered_rows); damaged.get_count() != 0)
    return damaged;
  return coverage.uncovered_rows.get_count() != 0 ? coverage.uncovered_rows : table.get_unconverted_rows();
}

// In a set of an earlier format version, a lost member may hold the only evidence of a stale block (K9).
bool needs_every_member(const ChecksumTable::Coverage& coverage) {
  return coverage.get_damaged_part(coverage.uncovered_rows).get_count() == 0;
}
}  // namespace

bool Walker::can_compute_checksums() const {
  const ChecksumTable& table = array_.checksums;
  if (!table.exists() || table.is_loading()) return false;
  const ChecksumTable::Coverage coverage = table.get_coverage();
  if (get_next_rows(table, coverage).get_count() == 0) return false;
  if (needs_every_member(coverage)) return membership_.get_lost_members().is_empty();
  // Redundancy comes first.
  for (const uint32_t member : context_.layout.get_all_members()) {
    if (can_advance_cursor(member)) return false;
  }
  return true;
}

Task<bool> Walker::compute_checksums() {
  ChecksumTable& table = array_.checksums;
  ChecksumQueue& queue = array_.checksum_queue;
  const ChecksumTable::Coverage coverage = table.get_coverage();
  const RowRange pending = get_next_rows(table, coverage);
  uint64_t computed_end = pending.begin;
  const auto unlogged_count = std::make_shared<std::atomic<uint64_t>>(0);
  WindowPipeline pipeline(array_, pacer_, workers_, {}, [&](const WindowPipeline::Window& window) {
    if (!window.result.are_entries_complete || context_.scope.is_stopped()) return false;
    if (window.result.has_unreachable_member && needs_every_member(coverage)) return false;
    // Rows count as covered and converted once their entries are in the log, so any checkpoint may say so (K4).
    const RowRange rows{std::exchange(computed_end, window.fence->get_range().end), window.fence->get_range().end};
    ++*unlogged_count;
    queue.append_records({}, [&table, rows, coverage, unlogged_count] {
      table.try_cover_rows(rows, coverage);
      table.mark_rows_converted(rows);
      --*unlogged_count;
    });
    return true;
  });
  for (uint64_t row = pending.begin;
       row < pending.end && can_compute_checksums() && table.get_coverage().damage_count == coverage.damage_count;) {
    if (!co_await context_.scope.wait_until(queue.changed, [&] {
          return queue.get_record_count() < kMaxQueuedRecordCount && !queue.is_log_nearly_full;
        }))
      break;
    // The last row is always in a window, whose completion covers the free rows before it.
    const uint64_t max_free_count = std::min(kMaxClearedRowCount, pending.end - 1 - row);
    if (const RowRange free_rows{row, find_allocated_row(row, max_free_count)}; free_rows.get_count() != 0) {
      RowLocks::Fence fence(array_.locks, free_rows);
      co_await fence.wait_until_exclusive();
      std::vector<LogRecord> records;
      table.clear_rows({free_rows.begin, row = find_allocated_row(row, free_rows.get_count())}, records);
      queue.append_records(std::move(records), nullptr);
    }
    const RowRange range{row, std::min(pending.end, get_window_range(row).end)};
    if (!co_await add_reading_window(pipeline, range)) break;
    row = range.end;
  }
  co_await pipeline.finish_windows();
  if (!co_await context_.scope.wait_until(queue.changed, [&] { return *unlogged_count == 0; })) co_return false;
  if (get_next_rows(table, table.get_coverage()).get_count() == 0)
    context_.emit_event(EventSeverity::kInfo, "checksums_complete", "every block has a checksum");
  // A row can wait for its unreadable blocks until the operator discards them.
  if (computed_end == pending.begin && needs_every_member(coverage) && validity_.count_bad_blocks() != 0)
    co_await context_.scope.sleep_for(context_.options.absence_timeout);
  co_return computed_end != pending.begin;
}

}  // namespace ecvol
