// Keeps a volume's newest undo log from saving a block twice, and measures what it needs of the reserved space.
#include <algorithm>

#include "engine/volume/first_key_reader.h"
#include "engine/volume/volume_state.h"

namespace ecvol {

// What a finished extent lacks of its weight in first keys is wasted, whether on duplicates, on unreadable keys or on
// nothing. The second pass covers the keys that were queued during the first.
Task<LogSurvey> VolumeState::survey_open_log(uint32_t log_id) {
  if (undo_logs_.empty() || undo_logs_.back()->get_id() != log_id) co_return LogSurvey{};
  const std::shared_ptr<UndoLog> log = undo_logs_.back();
  const uint64_t extent_weight = get_extent_weight(context_.layout);
  if (!co_await log->wait_for_load_attempt()) co_return LogSurvey{log->get_extent_count() * extent_weight, true};
  SavedBlocks found_blocks;
  LogSurvey survey;
  uint64_t first_weight = 0;  // Both are of the cursor's extent.
  uint64_t duplicate_weight = 0;
  const auto add_key = [&](uint64_t block, UndoEntry entry) {
    log->restore_saved_block(block);
    (found_blocks.insert_block(block) ? first_weight : duplicate_weight) +=
        get_undo_weight(1, entry.kind == UndoKind::kCopy ? 1 : 0);
  };
  UndoPosition cursor;
  for (int pass_count = 0; pass_count < 2 && log->accepts_keys() && !context_.scope.is_stopped();) {
    const uint32_t extent_index = cursor.extent_index;
    BlockageRecord blockage;
    const Result<bool> is_finished = co_await log->read_keys(cursor, add_key, {context_.get_io_deadline(), &blockage});
    const bool is_awaited = absl::IsUnavailable(is_finished.status()) && services_.sessions.has_excess_loss();
    if (!is_finished.ok() && !is_awaited) {
      // Damage has held this read up for its timeout, so the waiting writes have no time for another one (P4).
      const bool is_timed_out = absl::IsUnavailable(is_finished.status()) && !blockage.is_empty();
      if (is_timed_out) log->set_keys_blocked();
      if (is_timed_out || !co_await log->is_key_block_lost(cursor, context_.get_io_deadline()))
        survey.may_improve = true;
      cursor = {cursor.extent_index + 1};
    }
    if (cursor.extent_index != extent_index) {
      survey.wasted_weight += extent_weight - std::min(extent_weight, std::exchange(first_weight, 0));
      duplicate_weight = 0;
    }
    if (is_finished.value_or(false) && ++pass_count == 1) {
      co_await restore_inherited_blocks(shared_from_this());
      co_await wait_for_last_save();
    }
    co_await context_.scope.sleep_for(is_awaited ? context_.timeouts.expiry_check_interval : Duration());
  }
  survey.wasted_weight += std::min(extent_weight, duplicate_weight);
  if (survey.may_improve) log->set_keys_blocked();
  co_return survey;
}

// No snapshot reads a hidden log without the logs from the last listed one on, so their keys count as its own. One that
// is unreadable or merged meanwhile only costs copies.
Task<> VolumeState::restore_inherited_blocks([[maybe_unused]] std::shared_ptr<VolumeState> self) {
  const auto is_listed = [this](const auto& log) {
    return !std::ranges::binary_search(log_ids_.hidden, log->get_id());
  };
  const auto last_listed = std::find_if(undo_logs_.rbegin(), undo_logs_.rend(), is_listed);
  if (last_listed == undo_logs_.rbegin() || last_listed == undo_logs_.rend()) co_return;
  const std::shared_ptr<UndoLog> open_log = undo_logs_.back();
  const std::pair ids((*last_listed)->get_id(), open_log->get_id());
  if (std::exchange(inherited_log_ids_, ids) == ids) co_return;
  const UndoLogs logs(last_listed.base() - 1, undo_logs_.end() - 1);
  const auto restore_block = [&](uint64_t block, UndoEntry) { open_log->restore_saved_block(block); };
  co_await wait_for_last_save();
  for (const std::shared_ptr<UndoLog>& log : logs) {
    UndoPosition cursor;
    while (open_log->accepts_keys() && !is_ending() &&
           !(co_await log->read_keys(cursor, restore_block, context_.get_io_deadline())).value_or(true))
      co_await yield_execution();
  }
}

Task<Result<uint64_t>> VolumeState::count_log_extents(uint64_t block_count, TimePoint deadline) {
  if (undo_logs_.empty()) co_return 0;
  const std::shared_ptr<UndoLog> log = undo_logs_.back();
  ECVOL_CO_RETURN_IF_ERROR(co_await log->wait_until_loaded(deadline));
  co_return count_extents_after(context_.layout, log->get_head(), block_count,
                                log->get_id() >= log_ids_.first_content_id);
}

}  // namespace ecvol
