#include "engine/rebuild/walker.h"

#include <algorithm>
#include <numeric>

#include "engine/rebuild/rebuild_estimate.h"

namespace ecvol {
namespace {

constexpr Duration kRetryDelay = 50ms;
constexpr Duration kRateInterval = 200ms;
// Bounds how much one catch-up window fences when the marked rows are sparse.
constexpr uint64_t kMaxMarkedWindowSpan = 65536;

std::vector<uint64_t> list_rows(RowRange range) {
  std::vector<uint64_t> rows(range.get_count());
  std::iota(rows.begin(), rows.end(), range.begin);
  return rows;
}

}  // namespace

Walker::Walker(Array& array, Membership& membership, Pacer& pacer, std::vector<std::unique_ptr<WindowWorker>> workers,
               RegionScrub scrub_regions)
    : array_(array),
      context_(array.context),
      validity_(array.validity),
      membership_(membership),
      pacer_(pacer),
      scrub_regions_(std::move(scrub_regions)),
      progress_(context_.layout.get_slot_count()),
      progress_generations_(progress_.size()) {
  workers_ = std::move(workers);
}

void Walker::start() {
  TaskGroup& tasks = context_.scope.get_tasks();
  for (uint32_t slot = 0; slot < progress_.size(); ++slot) {
    tasks.spawn(
        run_passes([this, slot] { return can_advance_cursor(slot); }, [this, slot] { return advance_cursor(slot); }));
    tasks.spawn(run_passes([this, slot] { return get_target(slot) && has_marked_rows(slot); },
                           [this, slot] { return repair_marked_rows(slot); }));
  }
  tasks.spawn(run_passes([this] { return can_scrub(); }, [this] { return advance_scrub(); }));
  tasks.spawn(run_passes([this] { return can_compute_checksums(); }, [this] { return compute_checksums(); }));
}

bool Walker::can_advance_cursor(uint32_t slot) const {
  return get_target(slot) && !membership_.is_rebuild_paused() &&
         validity_.get_cursor(slot) < context_.layout.get_row_count();
}

std::optional<WindowTarget> Walker::get_target(uint32_t slot) const {
  const SessionId session_id = array_.sessions.get_session_id(slot);
  if (session_id == kNoSession) return std::nullopt;
  const bool is_incoming = slot == context_.layout.get_incoming_slot();
  return WindowTarget{slot, is_incoming ? array_.sessions.incoming_copy.load().member : slot, session_id};
}

Task<> Walker::run_passes(std::function<bool()> has_work, std::function<Task<bool>()> run_pass) {
  while (!context_.scope.is_stopped()) {
    // An omitted write marks a row without a notification.
    const TimePoint deadline = get_time() + context_.options.absence_timeout;
    if (!co_await context_.scope.wait_until(array_.sessions.changed, has_work, deadline)) continue;
    if (co_await run_pass()) {
      array_.sessions.changed.notify_all();
    } else {
      co_await context_.scope.sleep_for(kRetryDelay);
    }
  }
}

uint64_t Walker::find_allocated_row(uint64_t first_row, uint64_t max_count) const {
  const uint64_t extent_row_count = context_.layout.get_extent_row_count();
  const uint64_t limit = std::min(context_.layout.get_row_count(), first_row + max_count);
  uint64_t row = first_row;
  while (row < limit && array_.get_extent_state(row / extent_row_count) != ExtentState::kAllocated) {
    row = std::min(limit, (row / extent_row_count + 1) * extent_row_count);
  }
  return row;
}

RowRange Walker::get_window_range(uint64_t first_row) const {
  const uint64_t row_count = pacer_.get_window_row_count();
  return {first_row, std::min(context_.layout.get_row_count(), (first_row / row_count + 1) * row_count)};
}

Task<bool> Walker::advance_cursor(uint32_t slot) {
  const uint64_t row_count = context_.layout.get_row_count();
  const uint64_t generation = validity_.get_generation(slot);
  const uint64_t first_row = validity_.get_cursor(slot);
  RebuildProgress& progress = progress_[slot];
  if (std::exchange(progress_generations_[slot], generation) != generation) progress.decoded_bytes = 0;
  ZeroRangeSizer zero_sizer(context_.options, ZeroRangeSizer::Mode::kPipelined);
  TimePoint rate_time = get_time();
  uint64_t rate_row = first_row;
  RebuildEstimate estimate(array_);
  WindowPipeline pipeline(array_, pacer_, workers_, get_target(slot), [&](const WindowPipeline::Window& window) {
    const RowRange range = window.fence->get_range();
    const WindowResult& result = window.result;
    if (!result.is_successful || !validity_.complete_rebuild_window(slot, generation, range, result.skipped_rows))
      return false;
    array_.checkpointer.request_checkpoint(Urgency::kNextInterval);
    progress.decoded_bytes += result.decoded_row_count * kBlockSize;
    context_.counters.rebuilt_rows.add(result.decoded_row_count);
    context_.counters.zeroed_rows.add(range.get_count() - result.decoded_row_count - result.skipped_rows.size());
    if (window.rows.empty()) zero_sizer.add_sample(range.get_count(), window.duration);
    const Duration elapsed = get_time() - rate_time;
    if (elapsed > Duration{} && (elapsed >= kRateInterval || rate_row == first_row)) {
      progress.bytes_per_second =
          static_cast<uint64_t>(static_cast<double>((range.end - rate_row) * kBlockSize) / to_seconds(elapsed));
    }
    progress.eta_seconds = estimate.add_window(range, result.decoded_row_count);
    if (elapsed >= kRateInterval) std::tie(rate_time, rate_row) = std::pair(get_time(), range.end);
    return true;
  });

  for (uint64_t row = first_row; row < row_count && !membership_.is_rebuild_paused();) {
    const uint64_t free_end = find_allocated_row(row, zero_sizer.get_row_count());
    const RowRange range = free_end >= get_window_range(row).end ? RowRange{row, free_end} : get_window_range(row);
    if (!co_await pipeline.wait_for_turn(range.end == free_end ? 0 : range.get_count() * kBlockSize)) break;
    auto fence = std::make_unique<RowLocks::Fence>(array_.locks, range);
    // An extent that is still free now has no destage until the fence is lifted.
    const bool is_free = find_allocated_row(row, range.get_count()) == range.end;
    if (!is_free && range.end > get_window_range(row).end)
      fence = std::make_unique<RowLocks::Fence>(array_.locks, get_window_range(row));
    row = fence->get_range().end;
    std::vector<uint64_t> rows = is_free ? std::vector<uint64_t>() : list_rows(fence->get_range());
    pipeline.add_window(std::move(fence), std::move(rows), row == row_count);
  }
  co_await pipeline.finish();
  if (validity_.get_cursor(slot) < row_count) progress.bytes_per_second = 0;
  co_return validity_.get_cursor(slot) != first_row;
}

bool Walker::has_marked_rows(uint32_t slot) const {
  return validity_.count_marks(slot, RowMark::kRepairable) != 0 ||
         (validity_.count_marks(slot, RowMark::kDirty) != 0 && !membership_.is_rebuild_paused());
}

std::vector<uint64_t> Walker::list_marked_rows(uint32_t slot, uint64_t first_row) const {
  const RowRange range{first_row, validity_.get_cursor(slot)};
  if (range.begin >= range.end) return {};
  const size_t max_count = divide_rounding_up(pacer_.get_window_row_count(), 2);
  std::vector<uint64_t> rows = validity_.list_marks(slot, RowMark::kRepairable, range, max_count);
  if (!membership_.is_rebuild_paused()) {
    std::ranges::copy(validity_.list_marks(slot, RowMark::kDirty, range, max_count), std::back_inserter(rows));
  }
  std::ranges::sort(rows);
  rows.erase(std::unique(rows.begin(), rows.end()), rows.end());
  while (rows.size() > max_count || (!rows.empty() && rows.back() >= rows.front() + kMaxMarkedWindowSpan))
    rows.pop_back();
  return rows;
}

RowRange Walker::find_dirty_free_rows(uint32_t slot, uint64_t first_row, uint64_t max_count) const {
  const uint64_t extent_row_count = context_.layout.get_extent_row_count();
  const uint64_t cursor = validity_.get_cursor(slot);
  const auto is_dirty_and_free = [&](uint64_t row) {
    return row + extent_row_count <= cursor &&
           array_.get_extent_state(row / extent_row_count) != ExtentState::kAllocated &&
           validity_.count_marks(slot, RowMark::kDirty, {row, row + extent_row_count}) == extent_row_count;
  };
  RowRange range{first_row, first_row};
  while (range.begin < cursor && !is_dirty_and_free(range.begin)) range.begin += extent_row_count;
  range.end = range.begin;
  while (range.get_count() < max_count && is_dirty_and_free(range.end)) range.end += extent_row_count;
  return range;
}

// A member that was absent while extents were freed has all of their rows dirty. They need no read and no payload.
Task<bool> Walker::zero_dirty_free_rows(uint32_t slot) {
  const uint64_t generation = validity_.get_generation(slot);
  const uint64_t extent_row_count = context_.layout.get_extent_row_count();
  if (validity_.count_marks(slot, RowMark::kDirty) < extent_row_count) co_return false;
  ZeroRangeSizer zero_sizer(context_.options, ZeroRangeSizer::Mode::kPipelined);
  bool has_progressed = false;
  WindowPipeline pipeline(array_, pacer_, workers_, get_target(slot), [&](const WindowPipeline::Window& window) {
    if (!window.result.is_successful) return false;
    const RowRange range = window.fence->get_range();
    validity_.complete_repair(slot, generation, range);
    array_.checkpointer.request_checkpoint(Urgency::kNextInterval);
    context_.counters.zeroed_rows.add(range.get_count());
    zero_sizer.add_sample(range.get_count(), window.duration);
    return has_progressed = true;
  });
  for (RowRange run; !membership_.is_rebuild_paused();) {
    if (run.get_count() == 0) run = find_dirty_free_rows(slot, run.end, zero_sizer.get_row_count());
    if (run.get_count() == 0 || !co_await pipeline.wait_for_turn(0)) break;
    const RowRange range{run.begin, std::min(run.end, run.begin + zero_sizer.get_row_count())};
    auto fence = std::make_unique<RowLocks::Fence>(array_.locks, range);
    // The test follows the fence, because the checksum table's merger allocates and writes extents on another thread.
    const bool is_free = find_allocated_row(range.begin, range.get_count()) == range.end;
    if (is_free) pipeline.add_window(std::move(fence), {}, false);
    run.begin = is_free ? range.end : run.end;
  }
  co_await pipeline.finish();
  co_return has_progressed;
}

Task<bool> Walker::repair_marked_rows(uint32_t slot) {
  bool has_progressed = co_await zero_dirty_free_rows(slot);
  if (!get_target(slot)) co_return has_progressed;
  const uint64_t generation = validity_.get_generation(slot);
  const std::optional<WindowTarget> target = get_target(slot);
  WindowPipeline pipeline(array_, pacer_, workers_, target, [&](const WindowPipeline::Window& window) {
    if (window.result.is_successful) {
      std::vector<uint64_t> rows;
      std::ranges::set_difference(window.rows, window.result.skipped_rows, std::back_inserter(rows));
      validity_.complete_repair(slot, generation, rows);
      array_.checkpointer.request_checkpoint(Urgency::kNextInterval);
      context_.counters.caught_up_rows.add(rows.size());
      has_progressed = true;
    }
    // Catch-up goes on with the rows that it can decode (A5).
    return array_.sessions.get_session_id(slot) == target->session_id;
  });
  for (std::vector<uint64_t> rows = list_marked_rows(slot, 0); !rows.empty();) {
    if (!co_await pipeline.wait_for_turn(rows.size() * kBlockSize)) break;
    const RowRange range{rows.front(), rows.back() + 1};
    std::vector<uint64_t> next_rows = list_marked_rows(slot, range.end);
    pipeline.add_window(std::make_unique<RowLocks::Fence>(array_.locks, range), std::move(rows), next_rows.empty());
    rows = std::move(next_rows);
  }
  co_await pipeline.finish();
  co_return has_progressed;
}

bool Walker::can_scrub() const {
  const ScrubRecord& scrub = membership_.get_scrub_record();
  return scrub.is_started && !scrub.is_paused && membership_.get_lost_members().is_empty();
}

Task<bool> Walker::add_reading_window(WindowPipeline& pipeline, RowRange range) {
  if (!co_await pipeline.wait_for_turn(range.get_count() * kBlockSize)) co_return false;
  pipeline.add_window(std::make_unique<RowLocks::Fence>(array_.locks, range), list_rows(range), false);
  co_return true;
}

Task<std::optional<uint64_t>> Walker::zero_free_rows(uint64_t first_row, ZeroRangeSizer& sizer) {
  const uint64_t extent_row_count = context_.layout.get_extent_row_count();
  const auto find_end = [&](uint64_t limit) {
    uint64_t row = first_row;
    while (row < limit && array_.get_extent_state(row / extent_row_count) == ExtentState::kFree)
      row = std::min(limit, round_up(row + 1, extent_row_count));
    return row;
  };
  const uint64_t end = find_end(std::min(context_.layout.get_row_count(), first_row + sizer.get_row_count()));
  if (end == first_row) co_return end;
  RowLocks::Fence fence(array_.locks, {first_row, end});
  // Nothing writes to an extent that is still free now until the fence is lifted.
  if (find_end(end) != end) co_return std::nullopt;
  co_await fence.wait_until_exclusive();
  WindowWorker& worker = *workers_.front();
  std::vector<Task<WindowResult>> writes;
  for (uint32_t slot = 0; slot < context_.layout.get_slot_count(); ++slot) {
    if (const std::optional<WindowTarget> target = get_target(slot)) {
      writes.push_back(run_on(worker.get_executor(), worker.zero_range(fence, *target)));
    } else if (slot != context_.layout.get_incoming_slot()) {
      co_return std::nullopt;
    }
  }
  const TimePoint start_time = get_time();
  if (!std::ranges::all_of(co_await run_all(std::move(writes)), &WindowResult::is_successful)) co_return std::nullopt;
  sizer.add_sample(end - first_row, get_time() - start_time);
  co_return end;
}

Task<bool> Walker::advance_scrub() {
  const uint64_t row_count = context_.layout.get_row_count();
  ScrubRecord& scrub = membership_.get_scrub_record();
  const uint64_t first_row = scrub.cursor;
  const auto is_cancelled = [this, count = cancelled_scrub_count_] { return cancelled_scrub_count_ != count; };
  WindowPipeline pipeline(array_, pacer_, workers_, std::nullopt, [&](const WindowPipeline::Window& window) {
    if (is_cancelled()) return false;
    scrub.repaired_block_count += window.result.repaired_block_count;
    scrub.corrupt_row_count += window.result.corrupt_row_count;
    // A member that was missing has not been verified.
    if (window.result.has_unreachable_member || !membership_.get_lost_members().is_empty() ||
        context_.scope.is_stopped()) {
      return false;
    }
    scrub.cursor = window.fence->get_range().end;
    context_.counters.scrubbed_rows.add(window.result.decoded_row_count);
    array_.checkpointer.request_checkpoint(Urgency::kNextInterval);
    return true;
  });
  ZeroRangeSizer zero_sizer(context_.options, ZeroRangeSizer::Mode::kSequential);
  const uint64_t extent_row_count = context_.layout.get_extent_row_count();
  for (uint64_t row = first_row; row < row_count && can_scrub() && !is_cancelled();) {
    const std::optional<uint64_t> free_end = co_await zero_free_rows(row, zero_sizer);
    if (!free_end) break;
    // A window ends at the next free extent. One of a single zeroed row only moves the cursor.
    RowRange range = get_window_range(row);
    uint64_t end = round_up(row + 1, extent_row_count);
    while (end < range.end && array_.get_extent_state(end / extent_row_count) != ExtentState::kFree)
      end += extent_row_count;
    range.end = std::min(range.end, end);
    if (*free_end != row) range = {*free_end - 1, *free_end};
    if (!co_await add_reading_window(pipeline, range)) break;
    row = range.end;
  }
  co_await pipeline.finish();
  if (is_cancelled()) co_return true;
  if (scrub.cursor < row_count) co_return scrub.cursor != first_row;
  const std::optional<uint64_t> repaired_count = co_await scrub_regions_([this] { return can_scrub(); });
  if (!repaired_count) co_return false;
  scrub.repaired_block_count += *repaired_count;

  const uint64_t repaired_metadata_count = co_await array_.checkpointer.scrub_metadata();
  scrub.repaired_block_count += repaired_metadata_count;
  // The scrub ends when its repairs have, unless they cannot be done.
  const auto is_repaired = [this] {
    for (const uint32_t member : context_.layout.get_all_members()) {
      if (validity_.count_marks(member, RowMark::kRepairable) != 0) return false;
    }
    return true;
  };
  co_await context_.scope.wait_until(array_.sessions.changed, is_repaired, context_.get_io_deadline());
  if (is_cancelled()) co_return true;
  scrub.is_started = false;
  scrub.is_paused = false;
  ++scrub.completed_count;
  array_.checkpointer.request_checkpoint(Urgency::kNow);
  context_.emit_event(scrub.corrupt_row_count != 0 ? EventSeverity::kCritical : EventSeverity::kInfo, "scrub_finished",
                      "the scrub repaired {} blocks and found {} corrupt rows", scrub.repaired_block_count,
                      scrub.corrupt_row_count);
  co_return true;
}

Task<Status> Walker::start_scrub(uint64_t unix_seconds) {
  ScrubRecord& scrub = membership_.get_scrub_record();
  if (const BitMask lost = membership_.get_lost_members(); !lost.is_empty()) {
    co_return make_error(ErrorCode::kFailedPrecondition, "member {} is not in sync; a scrub needs every member",
                         *lost.begin());
  }
  if (!scrub.is_started)
    scrub = {.is_started = true, .completed_count = scrub.completed_count, .start_unix_seconds = unix_seconds};
  co_return co_await set_scrub_paused(false);
}

Task<Status> Walker::cancel_scrub() {
  ScrubRecord& scrub = membership_.get_scrub_record();
  if (!scrub.is_started) co_return make_error(ErrorCode::kFailedPrecondition, "no scrub is running or paused");
  // An idle scrub whose cursor is short of the end was cancelled.
  scrub.cursor = std::min(scrub.cursor, context_.layout.get_row_count() - 1);
  scrub.is_started = scrub.is_paused = false;
  ++cancelled_scrub_count_;
  context_.emit_event(EventSeverity::kInfo, "scrub_cancelled", "the scrub is cancelled at row {} of {}", scrub.cursor,
                      context_.layout.get_row_count());
  co_return co_await array_.checkpointer.commit_checkpoint(context_.get_io_deadline());
}

Task<Status> Walker::set_scrub_paused(bool is_paused) {
  ScrubRecord& scrub = membership_.get_scrub_record();
  if (!scrub.is_started) co_return make_error(ErrorCode::kFailedPrecondition, "no scrub is running or paused");
  scrub.is_paused = is_paused;
  array_.sessions.changed.notify_all();
  co_return co_await array_.checkpointer.commit_checkpoint(context_.get_io_deadline());
}

}  // namespace ecvol
