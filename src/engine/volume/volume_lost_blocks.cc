// Finds the lost blocks of a volume's snapshots. Only their keys record them, so each term reads the key blocks of the
// logs once, in the background.
#include <algorithm>

#include "engine/volume/first_key_reader.h"
#include "engine/volume/volume_state.h"

namespace ecvol {

void VolumeState::request_lost_block_scan() {
  is_lost_block_scan_requested_ = true;
  if (!std::exchange(is_scanning_lost_blocks_, true))
    context_.scope.get_tasks().spawn_on(get_executor(), find_lost_blocks(shared_from_this()));
}

// An unreadable key block is a bad block itself, and the scan continues when it has returned.
Task<> VolumeState::scan_log(const UndoLog& log, absl::FunctionRef<Task<Result<bool>>()> read_some_keys) {
  while (true) {
    co_await wait_for_scan_turn(services_.next_key_scan_time);
    if (is_ending() || log.is_dropped()) co_return;
    if (!services_.is_map_complete || services_.sessions.has_excess_loss()) {
      co_await context_.scope.sleep_for(context_.options.absence_timeout);
      continue;
    }
    const Result<bool> is_finished = co_await read_some_keys();
    if (is_finished.value_or(false)) co_return;
    if (is_finished.ok() || log.is_dropped()) continue;
    // A newer snapshot may have a new lost block, and its report must not wait for this log.
    if (is_lost_block_scan_requested_) co_return;
    co_await context_.scope.sleep_for(context_.timeouts.max_repair_retry_interval);
  }
}

// A block is lost from a log on if its first key there is kLost, or if it has none and is lost from the next log on.
Task<> VolumeState::update_lost_blocks(std::shared_ptr<UndoLog> log, absl::btree_set<uint64_t>& blocks) {
  bool has_candidates = !blocks.empty();
  UndoPosition cursor;
  const auto find_candidate = [&](uint64_t, UndoEntry entry) { has_candidates |= entry.kind == UndoKind::kLost; };
  // This pass needs no memory, and is usually the only one.
  const auto read_some_keys = [&] { return log->read_keys(cursor, find_candidate, context_.get_io_deadline()); };
  if (!has_candidates) co_await scan_log(*log, read_some_keys);
  if (!has_candidates) co_return;
  has_lost_keys_ = true;
  FirstKeyReader reader({log});
  const auto apply_key = [&](uint64_t block, UndoEntry entry) {
    if (entry.kind == UndoKind::kLost) {
      blocks.insert(block);
    } else {
      blocks.erase(block);
    }
  };
  const auto read_first_keys = [&] { return reader.read_keys(apply_key, context_.get_io_deadline()); };
  co_await scan_log(*log, read_first_keys);
}

// A log that a compaction drops meanwhile has moved its needed keys to an earlier one, which is read afterwards (N17).
Task<> VolumeState::find_lost_blocks([[maybe_unused]] std::shared_ptr<VolumeState> self) {
  while (std::exchange(is_lost_block_scan_requested_, false) && !log_ids_.readable.empty()) {
    const UndoLogs logs = list_logs_from(log_ids_.readable.front());
    co_await wait_for_last_save();
    absl::btree_set<uint64_t> blocks;
    for (auto log = logs.rbegin(); log != logs.rend(); ++log) {
      co_await update_lost_blocks(*log, blocks);
      if (is_ending() || is_lost_block_scan_requested_) break;
      if (std::ranges::binary_search(log_ids_.readable, (*log)->get_id()))
        services_.lost_snapshot_blocks.set_blocks((*log)->get_id(), {blocks.begin(), blocks.end()});
    }
  }
  is_scanning_lost_blocks_ = false;
}

}  // namespace ecvol
