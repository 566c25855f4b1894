// Merges the undo log of a deleted snapshot into the log before it. Each appended key is one that a read would have
// found next, so every answer stays the same, also after a crash or a cancellation at any point (N17).
#include <algorithm>

#include "engine/volume/volume_state.h"

namespace ecvol {
namespace {

constexpr uint64_t kMergeWindowBlockCount = 8192;
// One batch runs at a time in the whole set, and a pause of its duration follows it.
constexpr size_t kMergeBatchKeyCount = 120;

}  // namespace

bool VolumeState::is_merge_cancelled(const UndoLogs& logs) const {
  return is_ending() || !services_.is_map_complete || logs.front()->is_dropped();
}

// Of the last log's keys in one window, those that no other of `logs` has.
Task<Result<VolumeState::NeededKeys>> VolumeState::find_needed_keys(const UndoLogs& logs, uint64_t first_block) {
  co_await yield_execution();
  const VolumeBlockRange blocks{first_block, first_block + kMergeWindowBlockCount};
  std::vector<bool> has_key(kMergeWindowBlockCount);
  NeededKeys keys;
  for (const std::shared_ptr<UndoLog>& log : logs) {
    if (is_merge_cancelled(logs)) co_return absl::CancelledError("the compaction is cancelled");
    if (log->has_uncommitted_keys()) co_await wait_for_last_save();
    if (log->has_uncommitted_keys()) co_return context_.make_wait_error("the journal");
    ECVOL_CO_RETURN_IF_ERROR(co_await log->update_index(context_.get_io_deadline()));
    log->get_index().visit_entries(blocks, [&](uint64_t block, UndoEntry entry) {
      if (log == logs.back() && !has_key[block - first_block]) keys.emplace_back(block, entry);
      has_key[block - first_block] = true;
    });
  }
  if (logs.front()->get_id() < log_ids_.first_content_id) {
    for (auto& [block, entry] : keys) entry = {UndoKind::kLost};
  }
  co_return keys;
}

Task<Status> VolumeState::move_keys(const UndoLogs& logs, std::span<const NeededKeys::value_type> keys) {
  const TimePoint start_time = get_time();
  const auto is_cancelled = [&] { return is_merge_cancelled(logs); };
  if (is_cancelled()) co_return absl::CancelledError("the compaction is cancelled");
  std::vector<OldBlock> blocks;
  std::vector<size_t> copy_indexes;
  std::vector<uint64_t> addresses;
  for (const auto& [block, entry] : keys) {
    blocks.push_back({{block, entry.kind}, {}});
    if (entry.kind != UndoKind::kCopy) continue;
    copy_indexes.push_back(blocks.size() - 1);
    addresses.push_back(entry.address);
  }
  {
    const auto read_entry = enter_read_epoch();
    const auto store_copy = [&](size_t index, const Block& content) {
      blocks[copy_indexes[index]].content = Block::copy_from(content.data());
    };
    ECVOL_CO_RETURN_IF_ERROR(co_await lane_.read_blocks(addresses, store_copy, context_.get_io_deadline()));
  }
  ECVOL_CO_RETURN_IF_ERROR(co_await logs[logs.size() - 2]->append_merged_blocks(blocks, is_cancelled));
  co_await wait_for_last_save();
  co_await context_.scope.sleep_for(std::min<Duration>(get_time() - start_time, 100ms));
  co_return Status{};
}

Task<bool> VolumeState::merge_undo_log(uint32_t log_id, uint64_t max_extent_count) {
  const auto is_hidden = [this](const auto& log) { return std::ranges::binary_search(log_ids_.hidden, log->get_id()); };
  const auto last = std::ranges::find(undo_logs_, log_id, &UndoLog::get_id);
  if (last == undo_logs_.end() || (*last)->accepts_keys() || !is_hidden(*last)) co_return false;
  auto first = last;
  while (is_hidden(*first)) --first;
  const UndoLogs logs(first, last + 1);
  // A later resize adds no block with a key in a sealed log.
  const uint64_t block_count = get_size() / kBlockSize;

  uint64_t copy_count = 0;
  uint64_t key_count = 0;
  for (uint64_t block = 0; block < block_count; block += kMergeWindowBlockCount) {
    const Result<NeededKeys> keys = co_await find_needed_keys(logs, block);
    if (!keys.ok()) co_return false;
    key_count += keys->size();
    copy_count += std::ranges::count(*keys, UndoKind::kCopy, [](const auto& key) { return key.second.kind; });
  }
  // A log of which most is needed stays. So the logs of one snapshot take at most twice the space of its copies.
  const uint64_t extent_count =
      count_undo_extents(context_.layout, copy_count + divide_rounding_up(key_count - copy_count, kUndoKeysPerBlock));
  if (extent_count > std::min(max_extent_count, std::max<uint64_t>(1, logs.back()->get_extent_count() / 2)))
    co_return false;

  for (uint64_t block = 0; block < block_count && key_count != 0; block += kMergeWindowBlockCount) {
    const Result<NeededKeys> keys = co_await find_needed_keys(logs, block);
    if (!keys.ok()) co_return false;
    for (size_t index = 0; index < keys->size(); index += kMergeBatchKeyCount) {
      const size_t count = std::min(kMergeBatchKeyCount, keys->size() - index);
      if (!(co_await move_keys(logs, std::span(*keys).subspan(index, count))).ok()) co_return false;
    }
  }
  if (is_merge_cancelled(logs) || logs[logs.size() - 2]->has_uncommitted_keys()) co_return false;
  std::erase(undo_logs_, logs.back());
  dropped_logs_.push_back(logs.back());
  // A read that has passed the earlier log before the merge still needs this one.
  co_await wait_for_earlier_reads();
  logs.back()->drop_log();
  co_return true;
}

}  // namespace ecvol
