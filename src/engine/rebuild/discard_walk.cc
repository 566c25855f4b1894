// The operator's discard of bad blocks: the only walk that gives up unknown blocks of a volume's rows (A7).
#include <algorithm>

#include "engine/array/refused_reads.h"
#include "engine/rebuild/walker.h"

namespace ecvol {
namespace {

// `is_selected` has the same result for all rows of an extent.
bool has_selected_unverifiable_row(const Array& array, const Walker::RowPredicate& is_selected) {
  const Layout& layout = array.context.layout;
  const ChecksumTable& table = array.checksums;
  if (!table.exists() || array.sessions.get_lost_members().get_count() < layout.parity_count) return false;
  const ChecksumTable::Coverage coverage = table.get_coverage();
  if (!coverage.was_damaged || table.are_unverified_reads_allowed(coverage.uncovered_rows.begin)) return false;
  const auto has_selected_row = [&](RowRange uncovered_rows) {
    const RowRange rows = coverage.get_damaged_part(uncovered_rows);
    for (uint64_t row = rows.begin; row < rows.end; row = round_up(row + 1, layout.get_extent_row_count())) {
      if (is_selected(row)) return true;
    }
    return false;
  };
  return has_selected_row(coverage.uncovered_rows) ||
         std::ranges::any_of(coverage.later_uncovered_rows, has_selected_row);
}

bool may_absent_member_supply_row(const Array& array, uint64_t row) {
  for (const uint32_t member : array.context.layout.get_all_members() - array.sessions.get_connected_members()) {
    if (array.validity.is_block_current(member, row)) return true;
  }
  return false;
}

// A member whose reads fail may lose its session at any time, which would fail the window. Its own repair writes it.
BitMask select_target_members(const Array& array) {
  const BitMask connected_members = array.sessions.get_connected_members();
  BitMask members;
  for (const uint32_t member : connected_members) {
    if (array.sessions.get_activity(member).failed_reads.is_empty()) members.insert(member);
  }
  return members.is_empty() ? connected_members : members;
}

// The rewrite of a volume's rows may wait for the checksum log, so its window must fence no row of the table.
void keep_rows_of_first_kind(const Array& array, std::vector<uint64_t>& rows) {
  if (rows.empty() || !array.checksums.exists()) return;
  const auto is_table_row = [&](uint64_t row) {
    return array.checksums.get_geometry().find_table_row(array.context.layout, row).has_value();
  };
  rows.erase(std::ranges::find(rows, !is_table_row(rows.front()), is_table_row), rows.end());
}

// A block that only the operator's consent has restored needs its entry after a crash.
Task<bool> wait_for_logged_entries(Array& array) {
  ChecksumQueue& queue = array.checksum_queue;
  if (!array.checksums.exists()) co_return true;
  const auto is_logged = std::make_shared<std::atomic<bool>>(false);
  queue.append_records({}, [is_logged, &queue] {
    *is_logged = true;
    queue.changed.notify_all();
  });
  co_return co_await array.context.scope.wait_until(
      queue.changed, [&] { return is_logged->load(); }, array.context.get_io_deadline());
}

}  // namespace

Task<uint64_t> Walker::release_undetermined_rows(const RowPredicate& is_selected) {
  std::vector<uint64_t> rows = array_.undetermined_rows.list_rows();
  std::erase_if(rows, std::not_fn(is_selected));
  for (const uint64_t row : rows) array_.undetermined_rows.accept_loss(row);
  const TimePoint deadline = get_time() + 2 * context_.options.absence_timeout;
  while (!rows.empty() && get_time() < deadline) {
    if (!co_await context_.scope.sleep_for(context_.options.checkpoint_interval)) break;
    std::erase_if(rows, [&](uint64_t row) { return !array_.undetermined_rows.contains(row); });
  }
  co_return rows.size();
}

bool Walker::has_unverifiable_rows() const {
  return has_selected_unverifiable_row(array_, [](uint64_t) { return true; });
}

Task<Result<DiscardProgress>> Walker::discard_bad_blocks(uint64_t first_row, RowPredicate selection,
                                                         DistrustedBlockChoice distrusted_choice,
                                                         RowRewriter rewrite_rows) {
  if (array_.checksums.exists() && array_.checksums.is_loading())
    co_return make_error(ErrorCode::kUnavailable, "the checksums are still loading, and may restore bad blocks");
  const TimePoint deadline = get_time() + context_.options.io_timeout / 2;
  DiscardProgress progress;
  const RowPredicate is_selected = selection ? selection : [](uint64_t) { return true; };
  // A row that has been given up needs no retry, although its sectors may stay unreadable.
  const RowPredicate needs_retry = [&](uint64_t row) {
    return is_selected(row) &&
           (array_.undetermined_rows.contains(row) || !validity_.get_invalid_members(row).is_empty());
  };
  const RetriedRows retried =
      co_await retry_refused_reads(array_, workers_.front()->get_channels(), first_row, needs_retry, deadline);
  const uint64_t end_row = retried.end_row;
  if (first_row == 0) progress.blocked_row_count = co_await release_undetermined_rows(is_selected);
  // The windows may need space in the checksum log.
  for (const uint64_t row : selection ? std::vector<uint64_t>() : array_.checksums.get_blocking_rows()) {
    // An unreachable member may complete the row (A5), which its window then counts as blocked.
    if (!may_absent_member_supply_row(array_, row)) array_.checksums.discard_table_row(row);
  }
  // Without a spare block, the rebuild would give every row without entries lost marks.
  if (!selection && array_.checksums.exists() &&
      membership_.get_lost_members().get_count() >= context_.layout.parity_count) {
    array_.checksums.accept_unchecked_rows();
    std::ranges::for_each(waiting_rows_, &WaitingRows::request_retry);
  }
  WindowJob job{.is_repair = true,
                .is_discard = true,
                .distrusted_choice = distrusted_choice,
                .rewrite_rows = std::move(rewrite_rows),
                .failed_retries = &retried.failed_slots};
  std::vector<uint64_t> generations;
  for (const uint32_t member : select_target_members(array_)) {
    if (const std::optional<WindowTarget> target = get_target(member)) {
      job.targets.push_back(*target);
      generations.push_back(validity_.get_generation(member));
    }
  }
  if (job.targets.empty()) co_return make_error(ErrorCode::kUnavailable, "no member is reachable");
  bool is_successful = true;
  WindowPipeline pipeline(array_, pacer_, workers_, job, [&](const WindowPipeline::Window& window) {
    const WindowResult& result = window.result;
    handle_findings(result);
    progress.discarded_row_count += result.discarded_row_count;
    progress.blocked_row_count += result.blocked_row_count;
    progress.distrusted_row_count += result.distrusted_row_count;
    for (size_t index = 0; index < job.targets.size() && result.is_successful; ++index)
      validity_.complete_repair(job.targets[index].slot, generations[index], result.written_rows[index]);
    is_successful &= result.is_successful;
    return is_successful;
  });
  for (progress.next_row = first_row; is_successful;) {
    std::vector<uint64_t> rows = list_damaged_rows(progress.next_row, {RowMark::kLost, RowMark::kRepairable});
    keep_rows_of_first_kind(array_, rows);
    std::erase_if(rows, [&](uint64_t row) { return row >= end_row; });
    const bool is_finished = rows.empty();
    progress.next_row = is_finished ? end_row % context_.layout.get_row_count() : rows.back() + 1;
    std::erase_if(rows, [&](uint64_t row) { return !is_selected(row) || array_.undetermined_rows.contains(row); });
    if (rows.empty()) {
      co_await yield_execution();
    } else if (co_await pipeline.wait_for_turn(rows.size() * kBlockSize)) {
      auto fence = std::make_unique<RowLocks::Fence>(array_.locks, RowRange{rows.front(), rows.back() + 1}, rows);
      pipeline.add_window(std::move(fence), std::move(rows), false);
    } else {
      is_successful = false;
    }
    if (is_finished || get_time() >= deadline) break;
  }
  co_await pipeline.finish_windows();
  if (progress.discarded_row_count != 0) {
    context_.emit_event(EventSeverity::kWarning, "bad_blocks_discarded",
                        "the bad blocks of {} rows are given up, and read as errors until they are overwritten",
                        progress.discarded_row_count);
  }
  if (!is_successful || !co_await wait_for_logged_entries(array_))
    co_return context_.make_wait_error("the members that store the discarded rows");
  ECVOL_CO_RETURN_IF_ERROR(co_await array_.checkpointer.commit_checkpoint(context_.get_io_deadline()));
  if (selection && progress.next_row == 0 && has_selected_unverifiable_row(array_, selection)) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "blocks that have lost their checksums still read as errors; bring a member back, or repeat "
                         "this command without a volume name to accept them unverified");
  }
  co_return progress;
}

}  // namespace ecvol
