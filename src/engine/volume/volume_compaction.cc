// Merges the undo log of a deleted snapshot into the log before it. Each appended key is one that a read would have
// found next, so every answer stays the same, also after a crash or a cancellation at any point (N17).
// The keys are streamed, so a compaction takes none of the memory for the indexes of readers.
#include <algorithm>

#include "engine/volume/volume_state.h"

namespace ecvol {
namespace {

// Each takes a few bytes of the snapshot list, so further ones are merged even if that frees no space.
constexpr size_t kMaxKeptHiddenLogCount = 8;
// One batch runs at a time in the whole set, and a pause of its duration follows it.
constexpr size_t kMergeBatchKeyCount = 120;

Task<Status> return_success() {
  co_return Status{};
}

}  // namespace

bool VolumeState::is_merge_cancelled(const UndoLogs& logs) const {
  return is_ending() || !services_.is_map_complete || logs.front()->is_dropped();
}

VolumeState::UndoLogs VolumeState::list_merge_logs(uint32_t log_id) const {
  const auto is_hidden = [this](const auto& log) { return std::ranges::binary_search(log_ids_.hidden, log->get_id()); };
  const auto last = std::ranges::find(undo_logs_, log_id, &UndoLog::get_id);
  if (last == undo_logs_.end() || (*last)->accepts_keys() || !is_hidden(*last)) return {};
  auto first = last;
  while (is_hidden(*first)) --first;
  return {first, last + 1};
}

Task<Status> VolumeState::read_needed_keys(const UndoLogs& logs,
                                           absl::FunctionRef<Task<Status>(const NeededKeys&)> consumer) {
  SavedBlocks found_blocks;
  for (const std::shared_ptr<UndoLog>& log : logs) {
    if (log->has_uncommitted_keys()) co_await wait_for_last_save();
    if (log->has_uncommitted_keys()) co_return context_.make_wait_error("the journal");
    UndoPosition cursor;
    for (Result<bool> is_finished = false; !*is_finished;) {
      co_await yield_execution();
      if (is_merge_cancelled(logs)) co_return absl::CancelledError("the compaction is cancelled");
      NeededKeys keys;
      const auto add_key = [&](uint64_t block, UndoEntry entry) {
        if (!found_blocks.insert_block(block) || log != logs.back()) return;
        keys.emplace_back(block,
                          logs.front()->get_id() < log_ids_.first_content_id ? UndoEntry{UndoKind::kLost} : entry);
      };
      is_finished = co_await log->read_keys(cursor, add_key, context_.get_io_deadline());
      if (!is_finished.ok()) co_return is_finished.status();
      ECVOL_CO_RETURN_IF_ERROR(co_await consumer(keys));
    }
  }
  co_return Status{};
}

Task<Status> VolumeState::move_keys(const UndoLogs& logs, std::span<const NeededKeys::value_type> keys) {
  for (; keys.size() > kMergeBatchKeyCount; keys = keys.subspan(kMergeBatchKeyCount))
    ECVOL_CO_RETURN_IF_ERROR(co_await move_keys(logs, keys.first(kMergeBatchKeyCount)));
  if (keys.empty()) co_return Status{};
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

Task<std::optional<uint64_t>> VolumeState::plan_merge(uint32_t log_id) {
  std::erase_if(merge_estimates_,
                [this](const auto& item) { return !std::ranges::binary_search(log_ids_.hidden, item.first); });
  const UndoLogs logs = list_merge_logs(log_id);
  if (logs.empty()) co_return std::nullopt;
  MergeEstimate estimate = merge_estimates_[log_id];
  const bool has_content = logs.front()->get_id() >= log_ids_.first_content_id;
  if (estimate.first_log_id != logs.front()->get_id() || estimate.has_content != has_content) {
    uint64_t copy_count = 0;
    uint64_t key_count = 0;
    const auto count_keys = [&](const NeededKeys& keys) {
      key_count += keys.size();
      copy_count += std::ranges::count(keys, UndoKind::kCopy, [](const auto& key) { return key.second.kind; });
      return return_success();
    };
    if (!(co_await read_needed_keys(logs, count_keys)).ok()) co_return std::nullopt;
    const uint64_t block_count = copy_count + divide_rounding_up(key_count - copy_count, kUndoKeysPerBlock);
    estimate = merge_estimates_[log_id] = {logs.front()->get_id(), has_content,
                                           count_undo_extents(context_.layout, block_count)};
  }
  // A log of which most is needed stays. So the logs of one snapshot take at most twice the space of its copies.
  const bool frees_space = estimate.extent_count <= std::max<uint64_t>(1, logs.back()->get_extent_count() / 2);
  if (!frees_space && log_ids_.hidden.size() <= kMaxKeptHiddenLogCount) co_return std::nullopt;
  co_return estimate.extent_count;
}

Task<bool> VolumeState::merge_undo_log(uint32_t log_id) {
  const UndoLogs logs = list_merge_logs(log_id);
  if (logs.empty()) co_return false;
  const auto move_batches = [&](const NeededKeys& keys) { return move_keys(logs, keys); };
  if (!(co_await read_needed_keys(logs, move_batches)).ok()) co_return false;
  if (is_merge_cancelled(logs) || logs[logs.size() - 2]->has_uncommitted_keys()) co_return false;
  std::erase(undo_logs_, logs.back());
  dropped_logs_.push_back(logs.back());
  // A read that has passed the earlier log before the merge still needs this one.
  co_await wait_for_earlier_reads();
  logs.back()->drop_log();
  co_return true;
}

}  // namespace ecvol
