#include "engine/rebuild/walker.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <ranges>

#include "engine/array/refused_reads.h"
#include "engine/rebuild/read_back.h"
#include "engine/rebuild/rebuild_estimate.h"

namespace ecvol {
namespace {

constexpr Duration kRateInterval = 200ms;
constexpr uint64_t kMaxReportedMismatchCount = 64;  // Beyond this, only each power of two gets an event.

std::vector<uint64_t> list_rows(RowRange range) {
  std::vector<uint64_t> rows(range.get_count());
  std::iota(rows.begin(), rows.end(), range.begin);
  return rows;
}

// A repair may hold a row until a hung read ends. The cursor passes that row, which becomes dirty (R7).
void omit_fenced_rows(RowLocks& locks, std::unique_ptr<RowLocks::Fence>& fence, std::vector<uint64_t>& rows) {
  const RowRange range = fence->get_range();
  fence.reset();
  locks.erase_fenced_rows(rows);
  if (rows.empty()) rows = list_rows(range);
  fence = std::make_unique<RowLocks::Fence>(locks, range, rows);
}

}  // namespace

Walker::Walker(Array& array, Membership& membership, Pacer& pacer, std::vector<std::unique_ptr<WindowWorker>> workers,
               RowDescriber describe_row, RegionScrub scrub_regions)
    : array_(array),
      context_(array.context),
      validity_(array.validity),
      membership_(membership),
      pacer_(pacer),
      describe_row_(std::move(describe_row)),
      scrub_regions_(std::move(scrub_regions)),
      progress_(context_.layout.get_slot_count()),
      progress_generations_(progress_.size(), UINT64_MAX),
      next_rows_(progress_.size()),
      speeds_(progress_.size(), context_.options.absence_timeout / 2) {
  workers_ = std::move(workers);
  for (size_t slot = 0; slot < progress_.size(); ++slot) waiting_rows_.emplace_back(context_);
}

void Walker::start() {
  TaskGroup& tasks = context_.scope.get_tasks();
  Notifier& changed = array_.sessions.changed;
  for (uint32_t slot = 0; slot < progress_.size(); ++slot) {
    const auto can_start_rebuild = [this, slot] {
      if (!can_advance_cursor(slot)) return false;
      const BitMask group = get_assignment(slot).group;
      return !group.is_empty() && (group & advancing_slots_).is_empty();
    };
    tasks.spawn(
        run_passes(changed, can_start_rebuild, [this, slot] { return advance_cursors(get_assignment(slot).group); }));
    const auto can_repair = [this, slot] {
      return get_target(slot) && (has_marked_rows(slot) || needs_read_backs(slot));
    };
    tasks.spawn(run_passes(array_.damage_marked, can_repair, [this, slot] {
      if (needs_read_backs(slot)) start_read_backs(slot);
      return repair_marked_rows(slot);
    }));
  }
  tasks.spawn(run_passes(changed, [this] { return can_scrub(); }, [this] { return advance_scrub(); }));
  tasks.spawn(run_passes(changed, [this] { return can_compute_checksums(); }, [this] { return compute_checksums(); }));
  tasks.spawn(run_passes(
      array_.damage_marked, [this] { return array_.verification_queue.has_rows(); },
      [this] { return verify_queued_rows(); }));
  const auto can_verify_losses = [this] {
    return has_unverified_losses_ && validity_.count_bad_blocks() != 0 &&
           !(array_.checksums.exists() && array_.checksums.is_loading());
  };
  tasks.spawn(run_passes(changed, can_verify_losses, [this] { return verify_lost_rows(); }));
  tasks.spawn(follow_membership());
  tasks.spawn(count_unreadable_blocks());
}

Task<> Walker::follow_membership() {
  uint64_t session_ticket = 0;
  while (true) {
    const uint64_t ticket = array_.sessions.changed.get_ticket();
    if (context_.scope.is_stopped()) co_return;
    const uint64_t previous_ticket = std::exchange(session_ticket, array_.sessions.session_changed.get_ticket());
    if (previous_ticket != session_ticket) {
      std::ranges::for_each(waiting_rows_, &WaitingRows::request_retry);
      has_unverified_losses_ = true;
      queue_unmarked_refused_rows(array_);
    }
    array_.damage_marked.notify_all();
    co_await array_.sessions.changed.wait(ticket);
  }
}

void Walker::start_read_backs(uint32_t slot) {
  read_back_slots_.insert(slot);
  context_.scope.get_tasks().spawn(run_read_backs(slot));
}

Task<> Walker::run_read_backs(uint32_t slot) {
  WindowWorker& worker = *workers_.front();
  co_await run_on(worker.get_executor(), read_back_repaired_blocks(array_, worker.get_channels(), slot));
  read_back_slots_.erase(slot);
}

bool Walker::can_advance_cursor(uint32_t slot) const {
  return get_target(slot) && !membership_.is_rebuild_held() &&
         validity_.get_cursor(slot) < context_.layout.get_row_count();
}

std::optional<WindowTarget> Walker::get_target(uint32_t slot) const {
  const SessionId session_id = array_.sessions.get_session_id(slot);
  if (session_id == kNoSession) return std::nullopt;
  return WindowTarget{slot, validity_.get_member(slot), session_id};
}

Task<> Walker::run_passes(Notifier& notifier, std::function<bool()> has_work, std::function<Task<bool>()> run_pass) {
  while (!context_.scope.is_stopped()) {
    // An omitted write marks a row without a notification, and a retry becomes due without one.
    const TimePoint deadline = get_time() + context_.timeouts.min_repair_pass_interval;
    if (!co_await context_.scope.wait_until(notifier, has_work, deadline)) continue;
    if (co_await run_pass()) {
      array_.sessions.changed.notify_all();
    } else {
      // The pass may have met the fence of another window, which ends with the checkpoint after its write.
      co_await context_.scope.sleep_for(5 * context_.options.checkpoint_interval / 2);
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

RowRange Walker::get_window_range(uint64_t first_row, std::optional<uint32_t> slot, bool is_deferred) const {
  const uint64_t row_count = pacer_.get_window_row_count(slot, is_deferred);
  return {first_row, std::min(context_.layout.get_row_count(), (first_row / row_count + 1) * row_count)};
}

RepairAssignment Walker::get_assignment(uint32_t slot) const {
  const uint64_t row_count = context_.layout.get_row_count();
  const BitMask lost_members = membership_.get_lost_members();
  const TimePoint now = get_time();
  absl::InlinedVector<RepairJob, 4> jobs;
  for (const uint32_t job_slot : array_.sessions.get_connected_slots()) {
    const uint64_t dirty_row_count = validity_.count_marks(job_slot, RowMark::kDirty);
    const bool has_rebuild = can_advance_cursor(job_slot);
    if (!has_rebuild && (dirty_row_count == 0 || !has_marked_rows(job_slot))) continue;
    const bool has_current_pass = progress_generations_[job_slot] == validity_.get_generation(job_slot);
    const uint64_t next_row =
        has_current_pass && advancing_slots_.contains(job_slot) ? next_rows_[job_slot] : validity_.get_cursor(job_slot);
    const uint32_t member = validity_.get_member(job_slot);
    jobs.push_back(
        {.slot = job_slot,
         .next_row = has_rebuild ? next_row : row_count,
         .dirty_row_count = dirty_row_count,
         .seconds_per_row = speeds_.get_seconds_per_row(has_current_pass ? std::optional(job_slot) : std::nullopt, now),
         .restores_member = lost_members.contains(member),
         .is_mirror = job_slot != member});
  }
  return schedule_repair(jobs, row_count, slot);
}

std::function<bool()> Walker::make_deferral_check(uint32_t slot) const {
  return [this, slot] { return get_assignment(slot).is_deferred; };
}

void Walker::record_speeds(const WindowPipeline::Window& window) {
  for (const WindowTarget& target : window.job.targets) {
    speeds_.add_window(target.slot, {.start_time = window.end_time - window.duration,
                                     .end_time = window.end_time,
                                     .row_count = window.rows.size(),
                                     .write_time = Duration(*target.write_time),
                                     .max_write_time = window.get_max_write_time(),
                                     .is_deferred = window.is_deferred});
  }
}

Task<bool> Walker::advance_cursors(BitMask group) {
  const uint64_t row_count = context_.layout.get_row_count();
  const uint32_t first_slot = *group.begin();
  const uint64_t first_row = validity_.get_cursor(first_slot);
  WindowJob job;
  for (const uint32_t slot : group) {
    const std::optional<WindowTarget> target = get_target(slot);
    if (!target) co_return false;
    job.targets.push_back(*target);
    next_rows_[slot] = first_row;
    speeds_.discard_sample(slot);
    const uint64_t generation = validity_.get_generation(slot);
    if (std::exchange(progress_generations_[slot], generation) == generation) continue;
    progress_[slot].decoded_bytes = 0;
    speeds_.reset_slot(slot);
  }
  advancing_slots_ = advancing_slots_ | group;
  ZeroRangeSizer zero_sizer(context_.options, ZeroRangeSizer::Mode::kPipelined);
  TimePoint rate_time = get_time();
  uint64_t rate_row = first_row;
  uint64_t bytes_per_second = 0;
  RebuildEstimate estimate(array_);
  WindowPipeline pipeline(array_, pacer_, workers_, job, [&](const WindowPipeline::Window& window) {
    if (!complete_rebuild_window(job, window)) return false;
    record_speeds(window);
    const RowRange range = window.fence->get_range();
    if (window.rows.empty()) zero_sizer.add_sample(range.get_count(), window.duration);
    const Duration elapsed = get_time() - rate_time;
    if (elapsed > Duration{} && (elapsed >= kRateInterval || rate_row == first_row)) {
      bytes_per_second =
          static_cast<uint64_t>(static_cast<double>((range.end - rate_row) * kBlockSize) / to_seconds(elapsed));
    }
    const uint64_t eta_seconds = estimate.add_window(range, window.result.decoded_row_count);
    for (const uint32_t slot : group) {
      progress_[slot].decoded_bytes += window.result.decoded_row_count * kBlockSize;
      progress_[slot].bytes_per_second = bytes_per_second;
      progress_[slot].eta_seconds = eta_seconds;
    }
    if (elapsed >= kRateInterval) std::tie(rate_time, rate_row) = std::pair(get_time(), range.end);
    return true;
  });
  pipeline.set_deferral_check(make_deferral_check(first_slot));

  for (uint64_t row = first_row; row < row_count;) {
    const RepairAssignment assignment = get_assignment(first_slot);
    if (assignment.group != group) break;
    const uint64_t end_row = assignment.end_row;
    const auto get_range = [&] {
      return RowRange{row, std::min(end_row, get_window_range(row, first_slot, assignment.is_deferred).end)};
    };
    const uint64_t free_end = std::min(end_row, find_allocated_row(row, zero_sizer.get_row_count()));
    const RowRange range = free_end >= get_range().end ? RowRange{row, free_end} : get_range();
    if (!co_await pipeline.wait_for_turn(range.end == free_end ? 0 : range.get_count() * kBlockSize)) break;
    auto fence = std::make_unique<RowLocks::Fence>(array_.locks, range);
    // An extent that is still free now has no destage until the fence is lifted.
    const bool is_free = find_allocated_row(row, range.get_count()) == range.end;
    if (!is_free && range.end > get_range().end) fence = std::make_unique<RowLocks::Fence>(array_.locks, get_range());
    row = fence->get_range().end;
    for (const uint32_t slot : group) next_rows_[slot] = row;
    std::vector<uint64_t> rows = is_free ? std::vector<uint64_t>() : list_rows(fence->get_range());
    if (!is_free && fence->is_behind_fence()) omit_fenced_rows(array_.locks, fence, rows);
    pipeline.add_window(std::move(fence), std::move(rows), row == end_row);
  }
  co_await pipeline.finish_windows();
  advancing_slots_ = advancing_slots_ - group;
  for (const uint32_t slot : group) {
    if (validity_.get_cursor(slot) < row_count) progress_[slot].bytes_per_second = 0;
  }
  co_return validity_.get_cursor(first_slot) != first_row;
}

// The rows that the window has not written become dirty, so that only they wait.
bool Walker::complete_rebuild_window(const WindowJob& job, const WindowPipeline::Window& window) {
  const RowRange range = window.fence->get_range();
  const WindowResult& result = window.result;
  handle_findings(result);
  // In an outage every row would become dirty. A copy loses nothing by skipping the rows that its source lacks.
  const WindowTarget& first_target = job.targets.front();
  const bool are_source_rows_dirty =
      first_target.slot != first_target.member &&
      validity_.count_marks(first_target.member, RowMark::kDirty, range) == range.get_count();
  const bool is_blocked = result.has_unreachable_member && result.decoded_row_count == 0 && !are_source_rows_dirty &&
                          array_.sessions.has_excess_loss();
  if (!result.is_successful || is_blocked) return false;
  for (size_t index = 0; index < job.targets.size(); ++index) {
    const uint32_t slot = job.targets[index].slot;
    std::vector<uint64_t> skipped_rows;
    if (!window.rows.empty())
      std::ranges::set_difference(std::views::iota(range.begin, range.end), result.written_rows[index],
                                  std::back_inserter(skipped_rows));
    if (!validity_.complete_rebuild_window(slot, progress_generations_[slot], range, skipped_rows)) return false;
    if (!window.rows.empty()) validity_.defer_repair(slot, progress_generations_[slot], result.undecodable_rows[index]);
    const uint64_t written_count = range.get_count() - skipped_rows.size();
    context_.counters.rebuilt_rows.add(std::min(written_count, result.decoded_row_count));
    context_.counters.zeroed_rows.add(written_count - std::min(written_count, result.decoded_row_count));
    if (!skipped_rows.empty()) array_.damage_marked.notify_all();
  }
  array_.checkpointer.request_checkpoint(Urgency::kNextInterval);
  return true;
}

void Walker::handle_findings(const WindowResult& result) {
  for (WaitingRows& rows : waiting_rows_) rows.remove_rows(result.restored_rows);
  if (!result.restored_rows.empty()) array_.damage_marked.notify_all();
  for (const uint64_t row : result.parity_mismatch_rows) {
    ++parity_mismatch_count_;
    if (parity_mismatch_count_ > kMaxReportedMismatchCount && !std::has_single_bit(parity_mismatch_count_)) continue;
    context_.emit_event(EventSeverity::kWarning, "parity_mismatch",
                        "every parity of the row at offset {} contradicts data that matches its checksums, and is "
                        "written again; the row holds {}; {} such rows in all",
                        context_.layout.get_row_offset(row), describe_row_(row), parity_mismatch_count_);
  }
}

Task<bool> Walker::add_reading_window(WindowPipeline& pipeline, RowRange range) {
  if (!co_await pipeline.wait_for_turn(range.get_count() * kBlockSize)) co_return false;
  pipeline.add_window(std::make_unique<RowLocks::Fence>(array_.locks, range), list_rows(range), false);
  co_return true;
}

}  // namespace ecvol
