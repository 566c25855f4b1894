// Gives each block that has a key since a snapshot its content in that snapshot. These are ordinary writes, so the
// later snapshots keep their content, and a repetition after a crash changes nothing (N14). The keys are streamed from
// the logs, so a rollback needs no index, and no limit of memory can stop it.
#include <algorithm>
#include <cstring>
#include <deque>

#include "engine/volume/first_key_reader.h"
#include "engine/volume/volume_state.h"

namespace ecvol {
namespace {

constexpr uint64_t kMaxRestoreRangeBlockCount = 64;
// The blocks that are read and written at once. The volume's lane also serves other tenants.
constexpr size_t kRestoreBatchBlockCount = 512;

Status make_unreadable_block_error(uint64_t block) {
  return make_error(ErrorCode::kDataLoss,
                    "the snapshot's block at offset={} is unreadable; --accept-data-loss writes zeros for such blocks",
                    block * kBlockSize);
}

}  // namespace

struct VolumeState::Rollback {
  bool has_unread_keys() const { return !saved_keys.is_finished() || !first_keys.is_finished(); }

  uint32_t log_id = 0;
  // The blocks of these keys need no further one. They come first, because the reserve has no space for duplicates.
  FirstKeyReader saved_keys{};
  FirstKeyReader first_keys{};
  std::deque<std::pair<uint64_t, UndoEntry>> pending_keys{};  // Those of `first_keys` whose block is not restored yet.
  uint64_t restored_count = 0;
};

// A write that has failed may still commit, and so may the keys of a write that was given up.
Task<Status> VolumeState::wait_for_all_keys() {
  const TimePoint deadline = context_.get_io_deadline();
  if (!co_await services_.sessions.wait_for_command(changed_, [this] { return entries_.empty(); }, deadline))
    co_return context_.make_wait_error("the volume's last writes");
  co_return co_await wait_for_save(last_save_, deadline);
}

VolumeState::UndoLogs VolumeState::list_logs_from(uint32_t log_id) const {
  return {std::ranges::find(undo_logs_, log_id, &UndoLog::get_id), undo_logs_.end()};
}

// A compaction moves keys into a log that the rollback may have passed, and frees the slots of pending keys (N17).
Status VolumeState::update_rollback(Rollback& rollback, uint32_t log_id) const {
  ECVOL_RETURN_IF_ERROR(check_snapshot({log_id}, 0, 0));
  UndoLogs logs = list_logs_from(log_id);
  if (logs == rollback.first_keys.get_logs()) return {};
  auto last_listed = logs.end() - 1;
  while (std::ranges::binary_search(log_ids_.hidden, (*last_listed)->get_id())) --last_listed;
  FirstKeyReader saved_keys({last_listed, logs.end()});
  rollback = {.log_id = log_id, .saved_keys = std::move(saved_keys), .first_keys = FirstKeyReader(std::move(logs))};
  return {};
}

Task<Status> VolumeState::read_rollback_keys(Rollback& rollback, bool skips_lost_keys) {
  FirstKeyReader& reader = rollback.saved_keys.is_finished() ? rollback.first_keys : rollback.saved_keys;
  const bool is_restored = &reader == &rollback.first_keys;
  const auto add_key = [&](uint64_t block, UndoEntry entry) {
    is_restored ? rollback.pending_keys.push_back({block, entry})
                : reader.get_logs().back()->restore_saved_block(block);
  };
  const Status status = (co_await reader.read_keys(add_key, context_.get_io_deadline())).status();
  if (rollback.saved_keys.is_finished()) rollback.saved_keys = {};
  // update_rollback() tells whether the snapshot is gone, or only a merged log.
  if (absl::IsNotFound(status)) co_return Status{};
  if (!absl::IsDataLoss(status) || !skips_lost_keys) co_return status;
  if (!co_await reader.try_skip_lost_keys(context_.get_io_deadline())) co_return status;
  if (is_restored) {
    context_.emit_event(EventSeverity::kCritical, "rollback_incomplete",
                        "the rollback of volume_id={} skips discarded keys, so their blocks keep a later content: {}",
                        id_, get_message(status));
  }
  co_return Status{};
}

Task<Result<uint64_t>> VolumeState::prepare_rollback(uint32_t log_id, bool accepts_data_loss) {
  rollback_ = nullptr;
  ECVOL_CO_RETURN_IF_ERROR(co_await wait_for_all_keys());
  Rollback rollback;
  uint64_t unsaved_count = 0;
  while (true) {
    ECVOL_CO_RETURN_IF_ERROR(update_rollback(rollback, log_id));
    if (rollback.restored_count == 0) unsaved_count = 0;
    for (const auto& [block, entry] : rollback.pending_keys) {
      if (entry.kind == UndoKind::kLost && !accepts_data_loss) co_return make_unreadable_block_error(block);
      if (!undo_logs_.back()->get_saved_blocks().contains(block)) ++unsaved_count;
    }
    rollback.restored_count += std::exchange(rollback.pending_keys, {}).size();
    if (!rollback.has_unread_keys()) co_return count_undo_extents(context_.layout, unsaved_count);
    ECVOL_CO_RETURN_IF_ERROR(co_await read_rollback_keys(rollback, /*skips_lost_keys=*/false));
  }
}

Task<Result<std::vector<OldBlock>>> VolumeState::read_restored_blocks(const Rollback& rollback,
                                                                      bool accepts_data_loss) {
  const auto read_entry = enter_read_epoch();
  const auto pin = rollback.first_keys.get_logs().front()->pin_extents();
  std::vector<OldBlock> blocks(std::min(rollback.pending_keys.size(), kRestoreBatchBlockCount));
  std::vector<size_t> copy_indexes;
  std::vector<uint64_t> addresses;
  for (size_t index = 0; index < blocks.size(); ++index) {
    const auto& [block, entry] = rollback.pending_keys[index];
    blocks[index].key = {block, entry.kind};
    if (entry.kind != UndoKind::kCopy) continue;
    copy_indexes.push_back(index);
    addresses.push_back(entry.address);
  }
  const auto store_copy = [&](size_t index, const Block& content) { blocks[copy_indexes[index]].content = content; };
  const Status status = co_await lane_.read_blocks(addresses, store_copy, context_.get_io_deadline());
  if (!status.ok() && !absl::IsDataLoss(status)) co_return status;
  std::ranges::sort(blocks, {}, [](const OldBlock& block) { return block.key.block; });
  for (const OldBlock& block : blocks) {
    if (block.key.kind != UndoKind::kZero && !block.content && !accepts_data_loss)
      co_return co_await confirm_error(make_unreadable_block_error(block.key.block));
  }
  co_return blocks;
}

Task<Status> VolumeState::restore_range(std::span<const OldBlock> blocks) {
  const uint64_t offset = blocks.front().key.block * kBlockSize;
  if (!blocks.front().content) co_return co_await write_zeroes(offset, blocks.size() * kBlockSize, {});
  std::vector<uint8_t> content(blocks.size() * kBlockSize);
  for (size_t index = 0; index < blocks.size(); ++index)
    std::memcpy(&content[index * kBlockSize], blocks[index].content.data(), kBlockSize);
  co_return co_await write_bytes(offset, content, {});
}

Task<Result<uint64_t>> VolumeState::restore_blocks(uint32_t log_id, bool accepts_data_loss, TimePoint end_time) {
  ECVOL_CO_RETURN_IF_ERROR(co_await wait_for_all_keys());
  if (!rollback_) rollback_ = std::make_shared<Rollback>();
  Rollback& rollback = *rollback_;
  if (rollback.log_id == log_id && rollback.first_keys.get_logs().empty()) co_return 0;
  for (bool has_advanced = false;; has_advanced = true) {
    ECVOL_CO_RETURN_IF_ERROR(update_rollback(rollback, log_id));
    if (rollback.pending_keys.empty() && !rollback.has_unread_keys()) break;
    if (has_advanced && get_time() >= end_time)
      co_return std::max<uint64_t>(get_size() - rollback.restored_count * kBlockSize, kBlockSize);
    if (rollback.pending_keys.size() < kRestoreBatchBlockCount && rollback.has_unread_keys()) {
      const Status status = co_await read_rollback_keys(rollback, accepts_data_loss);
      if (!absl::IsDataLoss(status)) ECVOL_CO_RETURN_IF_ERROR(status);
      if (status.ok()) continue;
      co_return co_await confirm_error(make_error(
          ErrorCode::kDataLoss,
          "{}; repeat the rollback when its disks have returned. Otherwise, after `ecvol bad-block discard`, "
          "--accept-data-loss leaves a later content in the blocks of these keys",
          get_message(status)));
    }
    Result<std::vector<OldBlock>> blocks = co_await read_restored_blocks(rollback, accepts_data_loss);
    if (!blocks.ok()) co_return blocks.status();
    const size_t key_count = blocks->size();
    // A trim leaves keys for the blocks that were zero already.
    std::erase_if(*blocks,
                  [this](const OldBlock& block) { return !block.content && is_block_known_zero(block.key.block); });
    std::vector<Task<Status>> ranges;
    for (size_t begin = 0, end = 1; end <= blocks->size(); ++end) {
      const OldBlock& last = (*blocks)[end - 1];
      // Large zero writes run one at a time.
      const uint64_t max_count = std::min<uint64_t>(last.content ? kMaxRestoreRangeBlockCount : kRestoreBatchBlockCount,
                                                    context_.layout.max_request_block_count);
      if (end < blocks->size() && end - begin < max_count && (*blocks)[end].key.block == last.key.block + 1 &&
          !(*blocks)[end].content == !last.content) {
        continue;
      }
      ranges.push_back(restore_range(std::span(*blocks).subspan(begin, end - begin)));
      begin = end;
    }
    ECVOL_CO_RETURN_IF_ERROR(co_await run_all_checked(std::move(ranges)));
    rollback.pending_keys.erase(rollback.pending_keys.begin(),
                                rollback.pending_keys.begin() + static_cast<ptrdiff_t>(key_count));
    rollback.restored_count += key_count;
  }
  // A journal record that is lost after the end would leave mixed content (J13). A damaged row is not awaited.
  const auto is_row_awaited = [](uint64_t) { return false; };
  if (rollback.restored_count != 0 && !co_await lane_.wait_until_trimmed(context_.get_io_deadline(), is_row_awaited)) {
    if (context_.scope.is_stopped() || are_writes_blocked()) co_return context_.make_wait_error("the destage");
    co_return kBlockSize;
  }
  // The other volumes of the group may need further calls.
  rollback = {.log_id = log_id};
  co_return 0;
}

}  // namespace ecvol
