// Catch-up and repair: the walk over the dirty and the repairable rows behind a slot's cursor.
#include <algorithm>
#include <set>

#include "engine/rebuild/walker.h"

namespace ecvol {
namespace {
// The control thread must keep renewing the lease, so a search yields after this many extents.
constexpr uint64_t kMaxSearchedExtentCount = 256;
constexpr size_t kMaxVerifiedRowCount = 32;  // In one window of verify_queued_rows().

// The row of the checksum table that has the entries of `row`, if they are not cached and it has too few valid blocks.
std::optional<uint64_t> find_damaged_table_row(Array& array, uint64_t row) {
  const Layout& layout = array.context.layout;
  RowChecksums checksums;
  const std::optional<TableBlockId> id = array.checksums.find_checksums(row, layout.get_all_members(), {}, checksums);
  if (!id) return std::nullopt;
  const BitMask valid = array.sessions.get_readable_members(id->location.row);
  return valid.get_count() < layout.data_count ? std::optional(id->location.row) : std::nullopt;
}
}  // namespace

uint64_t Walker::count_marked_rows(uint32_t slot) const {
  return validity_.count_marks(slot, RowMark::kRepairable) + validity_.count_marks(slot, RowMark::kDirty);
}

bool Walker::has_marked_rows(uint32_t slot) const {
  return count_marked_rows(slot) != waiting_rows_[slot].get_count() || waiting_rows_[slot].is_retry_due();
}

bool Walker::has_decodable_damage() const {
  const Layout& layout = context_.layout;
  for (const uint32_t member : layout.get_all_members()) {
    const std::vector<uint64_t> first_rows =
        validity_.list_marks(member, RowMark::kRepairable, {0, layout.get_row_count()}, 1);
    if (first_rows.empty()) continue;
    // A window removes the lost marks long before it reports its rows. Rows of the checksum table get none.
    const bool has_unknown_blocks =
        validity_.count_bad_blocks() != 0 ||
        (array_.checksums.exists() && array_.checksums.get_geometry().find_table_row(layout, first_rows.front()));
    uint64_t undecodable_count = has_unknown_blocks ? waiting_rows_[member].get_undecodable_count() : 0;
    for (const uint64_t row : array_.undetermined_rows.list_rows())
      undecodable_count += validity_.has_mark(member, RowMark::kRepairable, row) ? 1 : 0;
    if (validity_.count_marks(member, RowMark::kRepairable) > undecodable_count) return true;
  }
  return false;
}

std::vector<uint64_t> Walker::list_marked_rows(uint32_t slot, uint64_t first_row) const {
  const RowRange range{first_row, validity_.get_cursor(slot)};
  if (range.begin >= range.end) return {};
  const size_t max_count = divide_rounding_up(pacer_.get_window_row_count(slot, get_assignment(slot).is_deferred), 2);
  std::vector<uint64_t> rows = validity_.list_marks(slot, RowMark::kRepairable, range, max_count);
  std::ranges::copy(validity_.list_marks(slot, RowMark::kDirty, range, max_count), std::back_inserter(rows));
  std::ranges::sort(rows);
  rows.erase(std::unique(rows.begin(), rows.end()), rows.end());
  rows.resize(std::min(rows.size(), max_count));
  return rows;
}

std::vector<uint64_t> Walker::list_damaged_rows(uint64_t first_row, std::initializer_list<RowMark> marks) const {
  const size_t max_count = pacer_.get_window_row_count();
  std::vector<uint64_t> rows;
  for (const uint32_t member : context_.layout.get_all_members()) {
    for (const RowMark mark : marks) {
      std::ranges::copy(validity_.list_marks(member, mark, {first_row, context_.layout.get_row_count()}, max_count),
                        std::back_inserter(rows));
    }
  }
  std::ranges::sort(rows);
  rows.erase(std::unique(rows.begin(), rows.end()), rows.end());
  rows.resize(std::min(rows.size(), max_count));
  return rows;
}

Task<RowRange> Walker::find_dirty_free_rows(uint32_t slot, uint64_t first_row, uint64_t max_count) const {
  const uint64_t extent_row_count = context_.layout.get_extent_row_count();
  const uint64_t cursor = validity_.get_cursor(slot);
  const auto is_dirty_and_free = [&](uint64_t row) {
    return row + extent_row_count <= cursor &&
           array_.get_extent_state(row / extent_row_count) != ExtentState::kAllocated &&
           validity_.count_marks(slot, RowMark::kDirty, {row, row + extent_row_count}) == extent_row_count;
  };
  RowRange range{first_row, first_row};
  for (uint64_t count = 1; range.begin < cursor && !is_dirty_and_free(range.begin); ++count) {
    range.begin += extent_row_count;
    if (count % kMaxSearchedExtentCount == 0) co_await yield_execution();
  }
  range.end = range.begin;
  while (range.get_count() < max_count && is_dirty_and_free(range.end)) range.end += extent_row_count;
  co_return range;
}

// A member that was absent while extents were freed has all of their rows dirty. They need no read and no payload.
Task<bool> Walker::zero_dirty_free_rows(WindowTarget target) {
  const uint32_t slot = target.slot;
  const uint64_t generation = validity_.get_generation(slot);
  const uint64_t extent_row_count = context_.layout.get_extent_row_count();
  if (validity_.count_marks(slot, RowMark::kDirty) < extent_row_count) co_return false;
  ZeroRangeSizer zero_sizer(context_.options, ZeroRangeSizer::Mode::kPipelined);
  bool has_progressed = false;
  const WindowJob job{.targets = std::vector(1, target)};
  WindowPipeline pipeline(array_, pacer_, workers_, job, [&](const WindowPipeline::Window& window) {
    if (!window.result.is_successful) return false;
    const RowRange range = window.fence->get_range();
    validity_.complete_repair(slot, generation, range);
    array_.checkpointer.request_checkpoint(Urgency::kNextInterval);
    context_.counters.zeroed_rows.add(range.get_count());
    zero_sizer.add_sample(range.get_count(), window.duration);
    return has_progressed = true;
  });
  pipeline.set_deferral_check(make_deferral_check(slot));
  for (RowRange run;;) {
    if (run.get_count() == 0) run = co_await find_dirty_free_rows(slot, run.end, zero_sizer.get_row_count());
    if (run.get_count() == 0 || !co_await pipeline.wait_for_turn(0)) break;
    const RowRange range{run.begin, std::min(run.end, run.begin + zero_sizer.get_row_count())};
    auto fence = std::make_unique<RowLocks::Fence>(array_.locks, range);
    // The tests follow the fence. The checksum table's merger allocates and writes extents on another thread, and the
    // destage of a replayed record makes a dirty row valid, whose home write would overlap the zeroing (A4).
    co_await fence->wait_until_exclusive();
    const bool is_free = find_allocated_row(range.begin, range.get_count()) == range.end &&
                         validity_.count_marks(slot, RowMark::kDirty, range) == range.get_count();
    if (is_free) pipeline.add_window(std::move(fence), {}, false);
    run.begin = is_free ? range.end : run.end;
  }
  co_await pipeline.finish_windows();
  co_return has_progressed;
}

Task<bool> Walker::repair_marked_rows(uint32_t slot) {
  const std::optional<WindowTarget> target = get_target(slot);
  if (!target) co_return false;
  const uint64_t generation = validity_.get_generation(slot);
  bool has_progressed = co_await zero_dirty_free_rows(*target);
  uint64_t postponed_count = 0;  // Rows that are neither written nor waiting.
  WaitingRows& waiting = waiting_rows_[slot];
  // Tenants have overwritten some of the waiting rows.
  if (count_marked_rows(slot) < waiting.get_count()) waiting.request_retry();
  const WindowJob job{.targets = std::vector(1, *target), .is_repair = true, .allowed_step = waiting.start_pass()};
  WindowPipeline pipeline(array_, pacer_, workers_, job, [&](const WindowPipeline::Window& window) {
    const WindowResult& result = window.result;
    handle_findings(result);
    if (!result.restored_rows.empty()) pacer_.record_restored_rows();
    postponed_count -= result.waiting_rows.size();
    waiting.add_rows(result.waiting_rows, result.awaited_steps);
    if (const std::vector<uint64_t>& rows = result.undecodable_rows.front(); !rows.empty()) {
      validity_.defer_repair(slot, generation, rows);
      array_.checkpointer.request_checkpoint(Urgency::kNextInterval);
    }
    if (const std::vector<uint64_t>& rows = result.written_rows.front(); result.is_successful && !rows.empty()) {
      validity_.complete_repair(slot, generation, rows);
      for (WaitingRows& other : waiting_rows_) other.remove_rows(rows);
      array_.checkpointer.request_checkpoint(Urgency::kNextInterval);
      context_.counters.caught_up_rows.add(rows.size());
      postponed_count -= rows.size();
      has_progressed = true;
    }
    // Catch-up goes on with the rows that it can decode (A5).
    return array_.sessions.get_session_id(slot) == target->session_id;
  });
  pipeline.set_deferral_check(make_deferral_check(slot));
  for (std::vector<uint64_t> next_rows = list_marked_rows(slot, 0); !next_rows.empty();) {
    std::vector<uint64_t> rows;
    if (const std::optional<uint64_t> urgent_row = waiting.take_urgent_row()) {
      rows = list_marked_rows(slot, *urgent_row);
    } else {
      rows = std::exchange(next_rows, list_marked_rows(slot, next_rows.back() + 1));
    }
    std::erase_if(rows, [&](uint64_t row) { return waiting.contains(row); });
    postponed_count += rows.size();
    // The next pass takes these. A window that waited for another fence would use up the pacer's limit meanwhile.
    array_.locks.erase_fenced_rows(rows);
    if (rows.empty()) {
      co_await yield_execution();
      if (context_.scope.is_stopped()) break;
      continue;
    }
    // A drive with media errors is often slow too, and its repairs must not set the pace of a rebuild (R6).
    const bool is_serial = !advancing_slots_.is_empty() && validity_.count_marks(slot, RowMark::kDirty) == 0;
    const uint64_t byte_count = rows.size() * kBlockSize;
    Task<bool> turn = is_serial ? pipeline.wait_for_serial_turn(byte_count) : pipeline.wait_for_turn(byte_count);
    if (!co_await turn) break;
    // Other slots have fenced rows meanwhile. Overlapping windows would form a chain, and each would take a checkpoint.
    array_.locks.erase_fenced_rows(rows);
    if (rows.empty()) continue;
    auto fence = std::make_unique<RowLocks::Fence>(array_.locks, RowRange{rows.front(), rows.back() + 1}, rows);
    const bool ends_catch_up =
        next_rows.empty() && validity_.count_marks(slot, RowMark::kDirty) != 0 && !advancing_slots_.contains(slot);
    pipeline.add_window(std::move(fence), std::move(rows), ends_catch_up);
  }
  co_await pipeline.finish_windows();
  waiting.finish_pass(postponed_count == 0);
  co_return has_progressed;
}

Task<std::vector<uint64_t>> Walker::verify_unfenced_rows(std::vector<uint64_t> rows) {
  const auto handle_window = [this](const WindowPipeline::Window& window) {
    handle_findings(window.result);
    for (const uint64_t row : window.result.restored_rows) {
      for (const uint32_t member : validity_.get_invalid_members(row)) waiting_rows_[member].add_urgent_row(row);
    }
    return true;
  };
  // The wait for another fence would delay all further rows.
  array_.locks.erase_fenced_rows(rows);
  WindowPipeline pipeline(array_, pacer_, workers_, {.is_scrub = true}, handle_window);
  if (!rows.empty()) {
    auto fence = std::make_unique<RowLocks::Fence>(array_.locks, RowRange{rows.front(), rows.back() + 1}, rows);
    pipeline.add_window(std::move(fence), rows, false);
  }
  co_await pipeline.finish_windows();
  co_return rows;
}

// Tenants wait for these windows, so they bypass the pacer, and run one at a time instead.
Task<bool> Walker::verify_queued_rows() {
  const VerificationQueue::Tickets tickets = array_.verification_queue.take_rows();
  bool has_waiting_reader = false;
  for (auto next = tickets.begin(); next != tickets.end() && !context_.scope.is_stopped();) {
    std::vector<uint64_t> queued_rows;
    for (; next != tickets.end() && queued_rows.size() < kMaxVerifiedRowCount; ++next) {
      queued_rows.push_back(next->first);
      has_waiting_reader |= next->second.use_count() > 1;
    }
    std::vector<uint64_t> rows = queued_rows;
    // The entries of these rows may have returned too (A10).
    std::set<uint64_t> table_rows;
    for (const uint64_t row : rows) {
      if (const std::optional<uint64_t> table_row = find_damaged_table_row(array_, row)) table_rows.insert(*table_row);
    }
    if (!table_rows.empty()) {
      const std::vector<uint64_t> verified_rows =
          co_await verify_unfenced_rows(std::vector(table_rows.begin(), table_rows.end()));
      std::erase_if(rows, [&](uint64_t row) {
        const std::optional<uint64_t> table_row = find_damaged_table_row(array_, row);
        return table_row && !std::ranges::binary_search(verified_rows, *table_row);
      });
    }
    rows = co_await verify_unfenced_rows(std::move(rows));
    for (const uint64_t row : queued_rows)
      *tickets.at(row) =
          std::ranges::binary_search(rows, row) ? VerificationState::kFinished : VerificationState::kSkipped;
  }
  // A reader that keeps no ticket queues an undecided row again at once, so a delay follows a pass for such readers.
  co_return has_waiting_reader;
}

Task<bool> Walker::verify_lost_rows() {
  has_unverified_losses_ = false;
  WindowPipeline pipeline(array_, pacer_, workers_, {.is_scrub = true}, [this](const WindowPipeline::Window& window) {
    handle_findings(window.result);
    return true;
  });
  for (uint64_t next_row = 0; !context_.scope.is_stopped();) {
    std::vector<uint64_t> rows = list_damaged_rows(next_row, {RowMark::kLost});
    if (rows.empty()) break;
    next_row = rows.back() + 1;
    std::erase_if(rows, [this](uint64_t row) {
      return !array_.get_marked_positions(row, context_.layout.get_all_members(), RowMark::kRepairable).is_empty();
    });
    if (rows.empty()) {
      co_await yield_execution();
      continue;
    }
    if (!co_await pipeline.wait_for_turn(rows.size() * kBlockSize)) break;
    auto fence = std::make_unique<RowLocks::Fence>(array_.locks, RowRange{rows.front(), rows.back() + 1}, rows);
    pipeline.add_window(std::move(fence), std::move(rows), false);
  }
  co_await pipeline.finish_windows();
  co_return false;
}

}  // namespace ecvol
