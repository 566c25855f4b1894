// Reads a snapshot: each block is its first key from the snapshot's undo log on, or else the volume's block (N3).
#include <algorithm>
#include <cstring>

#include "engine/volume/volume_state.h"

namespace ecvol {
namespace {

constexpr uint64_t kSnapshotPartSize = 640 * kKiB;
constexpr uint64_t kMaxChangeQuerySize = 128 * kMiB;
// An NBD reply has no space for more.
constexpr size_t kMaxChangeRunCount = 2048;

}  // namespace

Status VolumeState::check_snapshot(SnapshotId snapshot, uint64_t offset, uint64_t length) const {
  ECVOL_RETURN_IF_ERROR(check_range(0, 0, false));
  if (snapshot.log_id != kPresentLogId && !std::ranges::binary_search(log_ids_.readable, snapshot.log_id))
    return absl::NotFoundError("the snapshot is deleted or has expired");
  if (!services_.is_map_complete) return absl::DataLossError("the catalog is damaged, so snapshots cannot be read");
  if (offset <= snapshot.size && length <= snapshot.size - offset) return {};
  return make_error(ErrorCode::kOutOfRange, "offset={} length={} exceeds snapshot_size={}", offset, length,
                    snapshot.size);
}

// A snapshot that has lost its log meanwhile may have been answered from blocks that were written without a key (N6).
Task<Status> VolumeState::confirm_snapshot(SnapshotId snapshot, Status status, RequestDeadline deadline) {
  if (absl::IsUnavailable(status)) co_return status;
  ECVOL_CO_RETURN_IF_ERROR(co_await confirm_authority(deadline));
  ECVOL_CO_RETURN_IF_ERROR(check_snapshot(snapshot, 0, 0));
  co_return status;
}

// `visitor` gets each log's index of `blocks` in order, and returns whether it needs further keys.
Task<Status> VolumeState::visit_undo_indexes(SnapshotId snapshot, VolumeBlockRange blocks,
                                             absl::FunctionRef<bool(const UndoIndex&)> visitor,
                                             RequestDeadline deadline) {
  // A compaction may remove one of the logs meanwhile (N17).
  const auto read_entry = enter_read_epoch();
  ECVOL_CO_RETURN_IF_ERROR(check_snapshot(snapshot, 0, 0));
  const std::vector logs(std::ranges::find(undo_logs_, snapshot.log_id, &UndoLog::get_id), undo_logs_.end());
  for (const std::shared_ptr<UndoLog>& log : logs) {
    // The next log's keys count only if this log will get no further one.
    if (log != logs.back() && log->has_uncommitted_keys())
      ECVOL_CO_RETURN_IF_ERROR(co_await wait_for_save(last_save_, deadline));
    bool needs_keys = true;
    const auto visit_window = [&](const IndexWindow& window) { needs_keys = visitor(window.get_index()); };
    const Status status = co_await log->visit_keys(blocks, /*needs_entries=*/true, visit_window, deadline);
    if (!needs_keys) break;
    ECVOL_CO_RETURN_IF_ERROR(status);
  }
  co_return Status{};
}

Task<Status> VolumeState::find_undo_entries(SnapshotId snapshot, uint64_t first_block,
                                            std::span<std::optional<UndoEntry>> entries, RequestDeadline deadline) {
  const auto add_entries = [&](const UndoIndex& index) {
    for (uint64_t block = first_block; std::optional<UndoEntry> & entry : entries) {
      if (!entry) entry = index.find_entry(block);
      ++block;
    }
    return !std::ranges::all_of(entries, &std::optional<UndoEntry>::has_value);
  };
  co_return co_await visit_undo_indexes(snapshot, {first_block, first_block + entries.size()}, add_entries, deadline);
}

Task<Status> VolumeState::read_snapshot(SnapshotId snapshot, uint64_t offset, MutableBytes buffer,
                                        Duration queue_duration) {
  BlockageRecord blockage;
  const RequestDeadline deadline{get_deadline(get_time(), queue_duration), &blockage};
  const uint64_t max_length = context_.layout.max_request_block_count * kBlockSize;
  if (buffer.size() > max_length)
    co_return make_error(ErrorCode::kInvalidArgument, "length={} exceeds max_request_size={}", buffer.size(),
                         max_length);
  Status status = check_snapshot(snapshot, offset, buffer.size());
  if (!status.ok()) co_return co_await confirm_snapshot(snapshot, status, deadline);
  const std::shared_ptr<UndoLog> log = *std::ranges::find(undo_logs_, snapshot.log_id, &UndoLog::get_id);
  {
    const auto pin = log->pin_extents();
    for (uint64_t done = 0; status.ok() && done < buffer.size();) {
      if (done != 0) co_await yield_execution();
      const uint64_t length = std::min(buffer.size() - done, kSnapshotPartSize - (offset + done) % kBlockSize);
      status = co_await read_snapshot_part(snapshot, offset + done, buffer.subspan(done, length), deadline);
      done += length;
    }
  }
  co_return co_await confirm_snapshot(snapshot, status, deadline);
}

// A trim that precedes the snapshot may still have to zero one of its partial blocks (N7).
Task<Status> VolumeState::read_shared_part(uint64_t offset, MutableBytes buffer, RequestDeadline deadline) {
  const VolumeBlockRange blocks{offset / kBlockSize, divide_rounding_up(offset + buffer.size(), kBlockSize)};
  const auto is_zeroed = [&] { return !awaits_resumed_trim(blocks); };
  if (!is_zeroed() && !co_await wait_for_writes(changed_, is_zeroed, deadline, blocks))
    co_return context_.make_wait_error("the end of an interrupted trim");
  co_return co_await read_part(offset, buffer, deadline);
}

Task<Status> VolumeState::read_snapshot_part(SnapshotId snapshot, uint64_t offset, MutableBytes buffer,
                                             RequestDeadline deadline) {
  const uint64_t first_block = offset / kBlockSize;
  const uint64_t end = offset + buffer.size();
  const auto read_entry = enter_read_epoch();
  // The offset and the bytes of `buffer` that belong to the entries from `begin_index` to `end_index`.
  const auto get_part = [&](size_t begin_index, size_t end_index) {
    const uint64_t begin = std::max(offset, (first_block + begin_index) * kBlockSize);
    return std::pair(begin,
                     buffer.subspan(begin - offset, std::min(end, (first_block + end_index) * kBlockSize) - begin));
  };
  std::vector<std::optional<UndoEntry>> entries(divide_rounding_up(end, kBlockSize) - first_block);
  const auto count_entries = [&] { return std::ranges::count_if(entries, &std::optional<UndoEntry>::has_value); };
  ECVOL_CO_RETURN_IF_ERROR(co_await find_undo_entries(snapshot, first_block, entries, deadline));
  while (count_entries() != std::ssize(entries)) {
    std::vector<Task<Status>> reads;
    for (size_t begin_index = 0, index = 0; index <= entries.size(); ++index) {
      if (index < entries.size() && !entries[index]) continue;
      if (begin_index != index) {
        const auto [part_offset, part] = get_part(begin_index, index);
        reads.push_back(read_shared_part(part_offset, part, deadline));
      }
      begin_index = index + 1;
    }
    const Status status = co_await run_all_checked(std::move(reads));
    if (!status.ok() && !absl::IsDataLoss(status)) co_return status;
    // A write that has changed one of these blocks meanwhile has committed its key before (N6).
    const auto old_count = count_entries();
    ECVOL_CO_RETURN_IF_ERROR(co_await find_undo_entries(snapshot, first_block, entries, deadline));
    if (status.ok()) break;
    if (count_entries() == old_count) co_return status;
  }

  const auto copy_block = [&](size_t index, const Block& content) {
    const auto [part_offset, part] = get_part(index, index + 1);
    std::memcpy(part.data(), content.data() + part_offset % kBlockSize, part.size());
  };
  std::vector<size_t> copy_indexes;
  std::vector<uint64_t> addresses;
  for (size_t index = 0; index < entries.size(); ++index) {
    if (!entries[index]) continue;
    if (entries[index]->kind == UndoKind::kLost) {
      co_return make_error(ErrorCode::kDataLoss, "the block at offset {} was unreadable when the volume overwrote it",
                           (first_block + index) * kBlockSize);
    }
    if (entries[index]->kind == UndoKind::kZero) {
      copy_block(index, Block::get_zero_block());
    } else {
      copy_indexes.push_back(index);
      addresses.push_back(entries[index]->address);
    }
  }
  const auto consume_copy = [&](size_t index, const Block& content) { copy_block(copy_indexes[index], content); };
  co_return co_await lane_.read_blocks(addresses, consume_copy, deadline);
}

// An extent is a hole if it is one in the volume, and no key has data for it.
Task<Result<std::vector<AllocationRun>>> VolumeState::get_snapshot_allocation(SnapshotId snapshot, uint64_t offset,
                                                                              uint64_t length) {
  BlockageRecord blockage;
  const RequestDeadline deadline{context_.get_io_deadline(), &blockage};
  Status status = check_snapshot(snapshot, offset, length);
  if (!status.ok()) co_return co_await confirm_snapshot(snapshot, status, deadline);
  const VolumeExtentRange extents =
      extent_map_.get_extents({offset / kBlockSize, divide_rounding_up(offset + length, kBlockSize)});
  std::set<uint64_t> holes;
  for (uint64_t index = extents.begin; index < extents.end; ++index) {
    if (!extent_map_.find_block(extent_map_.get_blocks(index).begin).may_hold_data()) holes.insert(index);
  }
  const auto erase_holes = [&](const UndoIndex& index) {
    std::erase_if(holes, [&](uint64_t hole) { return index.may_hold_data(extent_map_.get_blocks(hole)); });
    return !holes.empty();
  };
  if (!holes.empty()) {
    const VolumeBlockRange blocks{extent_map_.get_blocks(*holes.begin()).begin,
                                  extent_map_.get_blocks(*holes.rbegin()).end};
    status = co_await visit_undo_indexes(snapshot, blocks, erase_holes, deadline);
  }
  ECVOL_CO_RETURN_IF_ERROR(co_await confirm_snapshot(snapshot, status, deadline));
  co_return list_allocation_runs(offset, length, [&](uint64_t block) {
    return !holes.contains(block / context_.layout.get_extent_block_count());
  });
}

// A block has changed if a log between the two has its key. Without a part of those keys, any block may have (N16).
Task<Result<std::vector<ChangeRun>>> VolumeState::get_snapshot_changes(SnapshotId snapshot, uint32_t earlier_log_id,
                                                                       uint64_t offset, uint64_t length) {
  BlockageRecord blockage;
  const RequestDeadline deadline{context_.get_io_deadline(), &blockage};
  Status status = check_snapshot(snapshot, offset, length);
  // A compaction drops the keys that only a deleted snapshot would need.
  const auto check_earlier_snapshot = [&] {
    const bool exists = std::ranges::binary_search(log_ids_.listed, earlier_log_id) &&
                        !std::ranges::binary_search(log_ids_.hidden, earlier_log_id);
    return exists ? Status() : absl::NotFoundError("the earlier snapshot is deleted or has expired");
  };
  status.Update(check_earlier_snapshot());
  if (!status.ok()) co_return co_await confirm_snapshot(snapshot, status, deadline);
  const uint64_t end = offset + std::min(length, kMaxChangeQuerySize - offset % kBlockSize);
  const VolumeBlockRange blocks{offset / kBlockSize, divide_rounding_up(end, kBlockSize)};
  // One byte for each block, because std::string::find() skips a run far faster than a loop over bits.
  std::string changes(blocks.get_count(), 0);
  const auto read_entry = enter_read_epoch();
  const std::vector logs(std::ranges::find(undo_logs_, earlier_log_id, &UndoLog::get_id),
                         std::ranges::find(undo_logs_, snapshot.log_id, &UndoLog::get_id));
  const auto add_changes = [&](const IndexWindow& window) {
    window.get_changed_blocks().visit_blocks(blocks, [&](uint64_t block) { changes[block - blocks.begin] = 1; });
  };
  for (auto log = logs.begin(); log != logs.end() && status.ok(); ++log) {
    if ((*log)->has_uncommitted_keys()) status = co_await wait_for_save(last_save_, deadline);
    if (status.ok()) status = co_await (*log)->visit_keys(blocks, /*needs_entries=*/false, add_changes, deadline);
  }
  const bool has_all_keys = !absl::IsDataLoss(status);
  ECVOL_CO_RETURN_IF_ERROR(co_await confirm_snapshot(snapshot, has_all_keys ? status : Status(), deadline));
  ECVOL_CO_RETURN_IF_ERROR(check_earlier_snapshot());
  std::vector<ChangeRun> runs;
  if (!has_all_keys) std::ranges::fill(changes, 1);
  for (size_t index = 0; index < changes.size() && runs.size() < kMaxChangeRunCount;) {
    const bool is_changed = changes[index] != 0;
    index = std::min(changes.find(is_changed ? '\0' : '\1', index), changes.size());
    const uint64_t run_end = std::min(end, (blocks.begin + index) * kBlockSize);
    runs.push_back({run_end - std::exchange(offset, run_end), is_changed});
  }
  co_return runs;
}

}  // namespace ecvol
