// Frees the undo logs of deleted snapshots, one at a time, while older snapshots remain.
#include <algorithm>

#include "engine/catalog/catalog.h"

namespace ecvol {

void Catalog::request_compaction() {
  is_compaction_requested_ = true;
  if (!std::exchange(is_compacting_, true)) context_.scope.get_tasks().spawn(compact_undo_logs());
}

// A log that cannot be merged now is tried again after the next change of any snapshot, or the next takeover.
Task<> Catalog::compact_undo_logs() {
  while (std::exchange(is_compaction_requested_, false)) {
    std::vector<uint32_t> log_ids;
    for (const auto& [id, entry] : entries_)
      std::ranges::copy(entry.volume.snapshots.list_log_ids().hidden, std::back_inserter(log_ids));
    for (const uint32_t log_id : log_ids) co_await merge_undo_log(log_id);
  }
  is_compacting_ = false;
}

Task<> Catalog::merge_undo_log(uint32_t log_id) {
  const auto can_change = [this] {
    return !services_.is_closed && !totals_.is_damaged && !context_.scope.is_stopped();
  };
  const Entry* entry = find_log_entry(log_id);
  if (entry == nullptr || entry->volume.is_rolling_back() || !can_change()) co_return;
  const std::shared_ptr<VolumeState> state = entry->state;
  // The other half is for the logs that take writes, whose snapshots would otherwise expire.
  if (!co_await run_on(state->get_executor(), state->merge_undo_log(log_id, count_extents_for_logs() / 2))) co_return;
  // The removal must not survive a crash without the merged keys (J13).
  if (!(co_await array_.checkpointer.commit_checkpoint(kNoDeadline)).ok()) co_return;
  if (!co_await context_.scope.wait_until(changed_, [this] { return !is_changing_; }) || !can_change()) co_return;
  entry = find_log_entry(log_id);
  if (entry == nullptr || !find_entry(get_identity(entry->volume)).ok()) co_return;
  std::vector<VolumeEntry> volumes = {entry->volume};
  std::erase_if(volumes.front().snapshots.entries, [&](const SnapshotEntry& other) { return other.id == log_id; });
  (co_await commit_snapshot_change(std::move(volumes))).IgnoreError();
}

}  // namespace ecvol
