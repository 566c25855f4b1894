// The scrub: its walk over the rows, and the operator's commands.
#include <algorithm>

#include "engine/rebuild/walker.h"

namespace ecvol {
namespace {

constexpr uint64_t kSectionCount = 64;  // The bits of ScrubRecord::unverified_sections.

uint64_t get_section_row_count(const Layout& layout) {
  return divide_rounding_up(layout.get_row_count(), kSectionCount);
}

RowRange get_section_rows(const Layout& layout, uint32_t section) {
  const uint64_t row_count = get_section_row_count(layout);
  return {std::min(layout.get_row_count(), section * row_count),
          std::min(layout.get_row_count(), (section + 1) * row_count)};
}

// The sections that overlap `rows`, which is not empty.
BitMask find_sections(const Layout& layout, RowRange rows) {
  BitMask sections;
  for (uint64_t section = rows.begin / get_section_row_count(layout);
       section <= (rows.end - 1) / get_section_row_count(layout); ++section) {
    sections.insert(section);
  }
  return sections;
}

// Any allocated row of a section may have the repair of an earlier term.
void add_unverified_rows(const Array& array, const ScrubRecord& scrub, RowSet& repaired_rows) {
  const Layout& layout = array.context.layout;
  for (const uint32_t section : BitMask{scrub.unverified_sections}) {
    const RowRange rows = get_section_rows(layout, section);
    for (uint64_t row = rows.begin; row < rows.end;) {
      const RowRange part{row, std::min(rows.end, round_up(row + 1, layout.get_extent_row_count()))};
      if (array.get_extent_state(row / layout.get_extent_row_count()) == ExtentState::kAllocated)
        repaired_rows.insert_range(part);
      row = part.end;
    }
  }
}

}  // namespace

bool Walker::can_scrub() const {
  const ScrubRecord& scrub = membership_.get_scrub_record();
  return scrub.is_started && !scrub.is_paused && membership_.get_lost_members().is_empty();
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
      writes.push_back(run_on(worker.get_executor(), worker.zero_range(fence, std::vector(1, *target))));
    } else if (slot < context_.layout.get_member_count()) {
      co_return std::nullopt;
    }
  }
  const TimePoint start_time = get_time();
  if (!std::ranges::all_of(co_await run_all(std::move(writes)), &WindowResult::is_successful)) co_return std::nullopt;
  sizer.add_sample(end - first_row, get_time() - start_time);
  co_return end;
}

Task<bool> Walker::verify_suspected_rows() {
  const std::vector<uint64_t> rows = validity_.list_suspected_rows();
  size_t verified_count = 0;
  WindowPipeline pipeline(array_, pacer_, workers_, {.is_scrub = true}, [&](const WindowPipeline::Window& window) {
    handle_findings(window.result);
    verified_count += window.result.is_successful && !window.result.has_unreachable_member ? 1 : 0;
    return true;
  });
  for (const uint64_t row : rows) {
    if (!co_await add_reading_window(pipeline, {row, row + 1})) break;
  }
  co_await pipeline.finish_windows();
  co_return verified_count == rows.size() && membership_.get_lost_members().is_empty();
}

Task<bool> Walker::wait_for_earlier_batches() {
  const uint64_t last_batch_id = array_.get_last_batch_id();
  // No window passes an undetermined row as verified.
  const auto is_awaited = [this](uint64_t row) {
    return row >= membership_.get_scrub_record().cursor && !array_.undetermined_rows.contains(row);
  };
  while (can_scrub() && std::ranges::any_of(array_.overlay.list_rows(last_batch_id), is_awaited)) {
    if (!co_await context_.scope.sleep_for(context_.options.checkpoint_interval)) co_return false;
  }
  co_return can_scrub();
}

uint64_t Walker::count_pending_repairs() const {
  uint64_t pending_count = 0;
  for (const uint32_t member : context_.layout.get_all_members()) {
    const WaitingRows& waiting = waiting_rows_[member];
    uint64_t settled_count = waiting.has_pending_step() ? 0 : waiting.get_count();
    for (const uint64_t row : array_.undetermined_rows.list_rows())
      settled_count += validity_.has_mark(member, RowMark::kRepairable, row) ? 1 : 0;
    // The repair of a media error ends with its read-back.
    const uint64_t marked_count = std::max(validity_.count_marks(member, RowMark::kRepairable),
                                           validity_.get_defects(member).unconfirmed_rows.get_count());
    pending_count += marked_count - std::min(marked_count, settled_count);
  }
  return pending_count;
}

// Tenants' reads can mark a drive's blocks as fast as they are repaired, so the wait also ends without progress.
Task<bool> Walker::wait_for_repairs(std::function<bool()> is_cancelled) {
  uint64_t min_pending_count = UINT64_MAX;
  TimePoint deadline;
  while (!is_cancelled()) {
    if (const uint64_t pending_count = count_pending_repairs(); pending_count < min_pending_count || !can_scrub()) {
      min_pending_count = pending_count;
      deadline = context_.get_io_deadline() + context_.timeouts.irreversible_loss_delay;
    }
    if (can_scrub() && (min_pending_count == 0 || get_time() >= deadline)) co_return true;
    if (!co_await context_.scope.sleep_for(context_.options.checkpoint_interval)) break;
  }
  co_return false;
}

Task<std::optional<uint64_t>> Walker::count_lost_repairs() {
  ScrubRecord& scrub = membership_.get_scrub_record();
  const uint64_t cancelled_count = cancelled_scrub_count_;
  uint64_t total_count = 0;
  for (const uint32_t section : BitMask{scrub.unverified_sections}) {
    uint64_t wrong_count = 0;
    bool is_complete = true;
    WindowPipeline pipeline(array_, pacer_, workers_, {.is_scrub = true}, [&](const WindowPipeline::Window& window) {
      handle_findings(window.result);
      wrong_count += window.result.wrong_rows.size();
      return is_complete &= !window.result.has_unreachable_member;
    });
    for (RowRange range = get_section_rows(context_.layout, section); is_complete;) {
      std::vector<uint64_t> rows = repaired_rows_.list_rows(range, pacer_.get_window_row_count());
      if (rows.empty()) break;
      range.begin = rows.back() + 1;
      if (!can_scrub() || !co_await pipeline.wait_for_turn(rows.size() * kBlockSize)) is_complete = false;
      if (!is_complete) break;
      auto fence = std::make_unique<RowLocks::Fence>(array_.locks, RowRange{rows.front(), rows.back() + 1}, rows);
      pipeline.add_window(std::move(fence), std::move(rows), false);
    }
    co_await pipeline.finish_windows();
    if (!is_complete || context_.scope.is_stopped() || cancelled_scrub_count_ != cancelled_count)
      co_return std::nullopt;
    scrub.repaired_block_count -= std::min(scrub.repaired_block_count, wrong_count);
    scrub.corrupt_row_count += wrong_count;
    scrub.unverified_sections &= ~BitMask::make_single(section).bits;
    total_count += wrong_count;
  }
  repaired_rows_.erase_range({0, context_.layout.get_row_count()});
  co_return total_count;
}

Task<bool> Walker::advance_scrub() {
  const auto is_cancelled = [this, count = cancelled_scrub_count_] { return cancelled_scrub_count_ != count; };
  if (!co_await wait_for_earlier_batches()) co_return false;
  if (is_cancelled()) co_return true;
  const uint64_t row_count = context_.layout.get_row_count();
  ScrubRecord& scrub = membership_.get_scrub_record();
  const uint64_t first_row = scrub.cursor;
  validity_.set_scrub_cursor(first_row);
  if (repaired_rows_.is_empty()) add_unverified_rows(array_, scrub, repaired_rows_);
  WindowPipeline pipeline(array_, pacer_, workers_, {.is_scrub = true}, [&](const WindowPipeline::Window& window) {
    handle_findings(window.result);
    if (is_cancelled()) return false;
    scrub.repaired_block_count += window.result.repaired_block_count;
    scrub.corrupt_row_count += window.result.corrupt_row_count;
    for (const uint64_t row : window.result.wrong_rows) repaired_rows_.insert_range({row, row + 1});
    if (window.result.repaired_block_count != 0) {
      const RowRange range = window.fence->get_range();
      scrub.unverified_sections |= find_sections(context_.layout, range).bits;
      // This term reads the repairs of media errors back by itself. One row tells a later pass that it has set the bit.
      repaired_rows_.insert_range({range.begin, range.begin + 1});
    }
    // A member that was missing has not been verified.
    if (window.result.has_unreachable_member || !membership_.get_lost_members().is_empty() ||
        context_.scope.is_stopped()) {
      return false;
    }
    scrub.cursor = window.fence->get_range().end;
    validity_.set_scrub_cursor(scrub.cursor);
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
  co_await pipeline.finish_windows();
  if (is_cancelled()) co_return true;
  if (scrub.cursor < row_count) co_return scrub.cursor != first_row;
  // The journals and the metadata are scrubbed twice if they have damage. What the second pass finds is not repaired.
  std::array<uint64_t, 2> damaged_counts{};
  for (uint64_t& damaged_count : damaged_counts) {
    const std::optional<uint64_t> journal_count = co_await scrub_regions_([this] { return can_scrub(); });
    if (!journal_count) co_return false;
    const uint64_t metadata_count = co_await array_.checkpointer.scrub_metadata();
    damaged_count = *journal_count + metadata_count;
    if (damaged_count == 0) break;
  }
  if (is_cancelled()) co_return true;
  scrub.repaired_block_count += damaged_counts[0] - std::min(damaged_counts[0], damaged_counts[1]);

  if (!co_await wait_for_repairs(is_cancelled)) co_return is_cancelled();
  const bool has_unverified_repairs = scrub.unverified_sections != 0;
  const std::optional<uint64_t> lost_repair_count = co_await count_lost_repairs();
  if (!lost_repair_count) co_return is_cancelled();
  // Those reads find the media errors again that an earlier term has failed to repair.
  if (has_unverified_repairs && !co_await wait_for_repairs(is_cancelled)) co_return is_cancelled();
  uint64_t unrepaired_count = count_pending_repairs();
  for (const uint32_t member : context_.layout.get_all_members())
    unrepaired_count += validity_.get_defects(member).defective_rows.get_count();
  scrub.repaired_block_count -= std::min(scrub.repaired_block_count, unrepaired_count);
  scrub.corrupt_row_count =
      std::max(scrub.corrupt_row_count, unrepaired_count + *lost_repair_count) + damaged_counts[1];
  // The scrub has not verified the bad blocks, for which alone the distrust matters.
  if (scrub.corrupt_row_count == 0 && validity_.count_bad_blocks() == 0 && co_await verify_suspected_rows())
    validity_.trust_scrubbed_members();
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
  // The status shows a member as in sync while it switches to its finished copy. The scrub waits for its session.
  const std::shared_ptr<const MembershipView> view = membership_.get_view();
  BitMask lost = array_.sessions.out_of_sync_members.load();
  for (const uint32_t member : membership_.get_lost_members()) {
    if (!view->slots[member].member.is_in_state(ConnectionState::kSwitching)) lost.insert(member);
  }
  if (!lost.is_empty()) {
    co_return make_error(ErrorCode::kFailedPrecondition, "member {} is not in sync; a scrub needs every member",
                         *lost.begin());
  }
  // An unfinished scrub starts again, because the rows behind its cursor may have been damaged since.
  if (scrub.is_started) ++cancelled_scrub_count_;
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
