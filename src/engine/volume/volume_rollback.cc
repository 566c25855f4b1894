// Gives each block that has a key since a snapshot its content in that snapshot. These are ordinary writes, so the
// later snapshots keep their content, and a repetition after a crash changes nothing (N14).
#include <algorithm>

#include "engine/volume/volume_state.h"

namespace ecvol {
namespace {

constexpr uint64_t kRollbackWindowBlockCount = 8192;
constexpr uint64_t kMaxRestoreRangeBlockCount = 64;
// The blocks that are read and written at once. The volume's lane also serves other tenants.
constexpr uint64_t kRestoreBatchBlockCount = 512;

Status make_unreadable_block_error(uint64_t block) {
  return make_error(ErrorCode::kDataLoss,
                    "the snapshot's block at offset={} is unreadable; --accept-data-loss writes zeros for such blocks",
                    block * kBlockSize);
}

}  // namespace

// A write that has failed may still commit, and so may the keys of a write that was given up.
Task<Status> VolumeState::wait_for_all_keys() {
  const TimePoint deadline = context_.get_io_deadline();
  if (!co_await services_.sessions.wait_for_command(changed_, [this] { return entries_.empty(); }, deadline))
    co_return context_.make_wait_error("the volume's last writes");
  co_return co_await wait_for_save(last_save_, deadline);
}

Task<Result<VolumeState::RollbackWindow>> VolumeState::find_rollback_blocks(uint32_t log_id, uint64_t first_block,
                                                                            bool accepts_data_loss) {
  co_await yield_execution();
  RollbackWindow window{{first_block, std::min(get_size() / kBlockSize, first_block + kRollbackWindowBlockCount)}};
  window.first_keys.resize(window.blocks.get_count());
  const auto add_keys = [&](const UndoIndex& index) {
    const bool is_newest = !undo_logs_.empty() && &index == &undo_logs_.back()->get_index();
    if (is_newest) undo_logs_.back()->restore_saved_blocks(window.blocks);
    index.visit_entries(window.blocks, [&](uint64_t block, UndoEntry entry) {
      std::optional<UndoKind>& first_key = window.first_keys[block - first_block];
      if (is_newest && first_key) --window.unsaved_count;
      if (!is_newest && !first_key) ++window.unsaved_count;
      first_key = first_key.value_or(entry.kind);
    });
    return true;
  };
  const Status status = co_await visit_undo_indexes({log_id}, add_keys, context_.get_io_deadline());
  if (!status.ok() && !(absl::IsDataLoss(status) && accepts_data_loss)) co_return status;
  // An unreadable key may belong to any block.
  if (!status.ok()) std::ranges::fill(window.first_keys, UndoKind::kLost);
  co_return window;
}

Task<Result<uint64_t>> VolumeState::prepare_rollback(uint32_t log_id, bool accepts_data_loss) {
  restored_block_count_ = 0;
  ECVOL_CO_RETURN_IF_ERROR(co_await wait_for_all_keys());
  uint64_t unsaved_count = 0;
  for (uint64_t block = 0; block < get_size() / kBlockSize; block += kRollbackWindowBlockCount) {
    const Result<RollbackWindow> window = co_await find_rollback_blocks(log_id, block, /*accepts_data_loss=*/false);
    if (!window.ok()) co_return window.status();
    const auto lost_key = std::ranges::find(window->first_keys, UndoKind::kLost);
    if (lost_key != window->first_keys.end() && !accepts_data_loss)
      co_return make_unreadable_block_error(block + (lost_key - window->first_keys.begin()));
    unsaved_count += window->unsaved_count;
  }
  co_return count_undo_extents(context_.layout, unsaved_count);
}

Task<Status> VolumeState::restore_range(uint32_t log_id, VolumeBlockRange blocks, bool accepts_data_loss) {
  const uint64_t offset = blocks.begin * kBlockSize;
  std::vector<uint8_t> content(blocks.get_count() * kBlockSize);
  // The first key of a block that a resize has added is kZero.
  const Status status = co_await read_snapshot({log_id, get_size()}, offset, content, {});
  if (absl::IsDataLoss(status) && services_.is_map_complete) {
    if (blocks.get_count() == 1) {
      co_return accepts_data_loss ? co_await write_zeroes(offset, kBlockSize, {})
                                  : make_unreadable_block_error(blocks.begin);
    }
    for (uint64_t block = blocks.begin; block < blocks.end; ++block)
      ECVOL_CO_RETURN_IF_ERROR(co_await restore_range(log_id, {block, block + 1}, accepts_data_loss));
    co_return Status{};
  }
  ECVOL_CO_RETURN_IF_ERROR(status);
  if (is_all_zero(content)) co_return co_await write_zeroes(offset, content.size(), {});
  co_return co_await write_bytes(offset, content, {});
}

Task<Result<uint64_t>> VolumeState::restore_blocks(uint32_t log_id, bool accepts_data_loss, TimePoint end_time) {
  const uint64_t max_count = std::min<uint64_t>(kMaxRestoreRangeBlockCount, context_.layout.max_request_block_count);
  ECVOL_CO_RETURN_IF_ERROR(co_await wait_for_all_keys());
  while (restored_block_count_ < get_size() / kBlockSize) {
    const Result<RollbackWindow> window =
        co_await find_rollback_blocks(log_id, restored_block_count_, accepts_data_loss);
    if (!window.ok()) co_return window.status();
    const auto has_key = [&](uint64_t block) {
      return block < window->blocks.end && window->first_keys[block - window->blocks.begin].has_value();
    };
    for (uint64_t block = window->blocks.begin; block < window->blocks.end;) {
      std::vector<Task<Status>> ranges;
      for (uint64_t count = 0; count < kRestoreBatchBlockCount && block < window->blocks.end;) {
        const uint64_t begin = block++;
        if (!has_key(begin)) continue;
        while (block - begin < max_count && has_key(block)) ++block;
        ranges.push_back(restore_range(log_id, {begin, block}, accepts_data_loss));
        count += block - begin;
      }
      ECVOL_CO_RETURN_IF_ERROR(co_await run_all_checked(std::move(ranges)));
      restored_block_count_ = block;
      if (get_time() >= end_time) co_return get_size() - block* kBlockSize;
    }
  }
  co_return 0;
}

}  // namespace ecvol
