// The operator's discard of bad blocks: the only walk that gives up unknown blocks of a volume's rows (A7).
#include <algorithm>

#include "engine/format/metadata_layout.h"
#include "engine/metadata/state_log.h"
#include "engine/rebuild/walker.h"

namespace ecvol {
namespace {

// Without a checksum, only its lost mark tells a placeholder from data. A full state log would widen those marks to
// intact blocks, which the operator has not given up (M8).
Task<int64_t> count_recordable_rows(Array& array) {
  if (array.checksums.exists() && array.checksums.get_coverage().uncovered_rows.get_count() == 0) co_return INT64_MAX;
  const Layout& layout = array.context.layout;
  SnapshotBuilder builder(layout, array.validity, get_max_snapshot_length(get_state_log_capacity(layout)),
                          /*has_checksums=*/false, [](uint32_t, RowMark) {});
  builder.omit_redundant_marks();
  while (!builder.encode_next_part()) co_await yield_execution();
  co_return static_cast<int64_t>(builder.count_recordable_rows());
}

// `is_selected` has the same result for all rows of an extent.
bool has_selected_unverifiable_row(const Array& array, const Walker::RowPredicate& is_selected) {
  const Layout& layout = array.context.layout;
  const ChecksumTable& table = array.checksums;
  if (!table.exists() || array.sessions.get_lost_members().get_count() < layout.parity_count) return false;
  const ChecksumTable::Coverage coverage = table.get_coverage();
  if (!coverage.was_damaged || table.is_belief_accepted(coverage.uncovered_rows.begin)) return false;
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
                                                         DistrustedBlockChoice distrusted_choice) {
  if (array_.checksums.exists() && array_.checksums.is_loading())
    co_return make_error(ErrorCode::kUnavailable, "the checksums are still loading, and may restore bad blocks");
  const TimePoint deadline = get_time() + context_.options.io_timeout / 2;
  DiscardProgress progress;
  const RowPredicate is_selected = selection ? selection : [](uint64_t) { return true; };
  if (first_row == 0) progress.blocked_row_count = co_await release_undetermined_rows(is_selected);
  // The windows may need space in the checksum log.
  for (const uint64_t row : selection ? std::vector<uint64_t>() : array_.checksums.get_blocking_rows()) {
    const BitMask valid_members = context_.layout.get_all_members() - validity_.get_invalid_members(row);
    // An unreachable member may complete the row (A5), which its window then counts as blocked.
    if (array_.sessions.get_connected_members().contains_all(valid_members)) array_.checksums.discard_table_row(row);
  }
  // Without a spare block, the rebuild would give every row without entries lost marks.
  if (!selection && array_.checksums.exists() &&
      membership_.get_lost_members().get_count() >= context_.layout.parity_count) {
    array_.checksums.accept_unchecked_rows();
    std::ranges::for_each(waiting_rows_, &WaitingRows::request_retry);
  }
  std::atomic<int64_t> recordable_row_count = co_await count_recordable_rows(array_);
  const bool is_state_log_full = recordable_row_count == 0;
  const uint64_t first_bad_block_count = validity_.count_bad_blocks();
  uint64_t resumption_row = UINT64_MAX;  // No earlier row is left out for the state log.
  WindowJob job{.is_repair = true,
                .is_discard = true,
                .distrusted_choice = distrusted_choice,
                .recordable_row_count = &recordable_row_count};
  std::vector<uint64_t> generations;
  for (const uint32_t member : context_.layout.get_all_members()) {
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
    if (recordable_row_count < 0) resumption_row = std::min(resumption_row, window.rows.front());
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
    progress.next_row = rows.empty() ? 0 : rows.back() + 1;
    std::erase_if(rows, [&](uint64_t row) { return !is_selected(row) || array_.undetermined_rows.contains(row); });
    if (rows.empty()) {
      co_await yield_execution();
    } else if (co_await pipeline.wait_for_turn(rows.size() * kBlockSize)) {
      auto fence = std::make_unique<RowLocks::Fence>(array_.locks, RowRange{rows.front(), rows.back() + 1}, rows);
      pipeline.add_window(std::move(fence), std::move(rows), false);
    } else {
      is_successful = false;
    }
    // With a full state log, the walk goes on to the rows that the consent restores, which frees space in that log.
    if (progress.next_row == 0 || (recordable_row_count < 0 && !is_state_log_full) || get_time() >= deadline) break;
  }
  co_await pipeline.finish_windows();
  if (progress.discarded_row_count != 0) {
    context_.emit_event(EventSeverity::kWarning, "bad_blocks_discarded",
                        "the bad blocks of {} rows are given up, and read as errors until they are overwritten",
                        progress.discarded_row_count);
  }
  if (!is_successful) co_return context_.make_wait_error("the members that store the discarded rows");
  ECVOL_CO_RETURN_IF_ERROR(co_await array_.checkpointer.commit_checkpoint(context_.get_io_deadline()));
  if (recordable_row_count < 0 && is_state_log_full && validity_.count_bad_blocks() >= first_bad_block_count) {
    co_return make_error(
        ErrorCode::kResourceExhausted,
        "some rows have no checksums, and the state log cannot record further discarded blocks; overwrite "
        "or trim the first blocks of `ecvol bad-block list`, and repeat this command");
  }
  // The limit assumes the longest encoding, so the next part examines these rows again. Row 0 would end the command.
  if (recordable_row_count < 0) progress.next_row = std::max<uint64_t>(resumption_row, 1);
  if (selection && progress.next_row == 0 && has_selected_unverifiable_row(array_, selection)) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "blocks that have lost their checksums still read as errors; bring a member back, or repeat "
                         "this command without a volume name to accept them unverified");
  }
  co_return progress;
}

}  // namespace ecvol
