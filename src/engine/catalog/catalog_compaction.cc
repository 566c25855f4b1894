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
  const Entry* const entry = find_log_entry(log_id);
  if (entry == nullptr || entry->volume.is_rolling_back() || !can_change_in_background()) co_return;
  const std::shared_ptr<VolumeState> state = entry->state;
  const std::optional<uint64_t> extent_count = co_await run_on(state->get_executor(), state->plan_merge(log_id));
  // The other half is for the logs that take writes, whose snapshots may otherwise expire.
  if (!extent_count || *extent_count > count_extents_for_logs() / 2) co_return;
  const auto record_start = [](const UndoLogUsage& logs, std::vector<SnapshotEntry>& entries, size_t index) {
    uint32_t& start_count = entries[index].merge_start_extent_count;
    if (start_count == 0) start_count = std::max<uint64_t>(logs.count_extents(entries[index - 1].id), 1);
  };
  if (*extent_count != 0 && !co_await change_hidden_entry(log_id, record_start)) co_return;
  if (!co_await run_on(state->get_executor(), state->merge_undo_log(log_id))) co_return;
  // The removal must not survive a crash without the merged keys (J13).
  if (!(co_await array_.checkpointer.commit_checkpoint(kNoDeadline)).ok()) co_return;
  const auto erase_entry = [](const UndoLogUsage&, std::vector<SnapshotEntry>& entries, size_t index) {
    entries.erase(entries.begin() + static_cast<ptrdiff_t>(index));
    if (index < entries.size()) entries[index].merge_start_extent_count = 0;
  };
  co_await change_hidden_entry(log_id, erase_entry);
}

Task<bool> Catalog::change_hidden_entry(uint32_t log_id, HiddenEntryEditor editor) {
  if (!co_await context_.scope.wait_until(changed_, [this] { return !is_changing_; }) || !can_change_in_background())
    co_return false;
  const Entry* const entry = find_log_entry(log_id);
  if (entry == nullptr || !find_entry(get_identity(entry->volume)).ok()) co_return false;
  std::vector<VolumeEntry> volumes = {entry->volume};
  std::vector<SnapshotEntry>& entries = volumes.front().snapshots.entries;
  editor(entry->logs, entries, std::ranges::find(entries, log_id, &SnapshotEntry::id) - entries.begin());
  if (entries == entry->volume.snapshots.entries) co_return true;
  co_return store_.can_store_volume(volumes.front()) && (co_await commit_snapshot_change(std::move(volumes))).ok();
}

}  // namespace ecvol
