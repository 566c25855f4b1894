// Saves the old content of a volume's blocks in its newest undo log, and starts and drops those logs.
#include <algorithm>
#include <cstring>

#include "engine/volume/volume_state.h"

namespace ecvol {
namespace {

// A large write holds at most two such parts of old content in memory.
constexpr uint64_t kSavePartBlockCount = 256;
// The NBD server's memory budget covers the old content of a write by its payload, and this much of a zero write.
constexpr uint64_t kMaxUnqueuedSaveBlockCount = 4;

OldBlock make_old_block(uint64_t block, const uint8_t* content) {
  if (is_all_zero({content, kBlockSize})) return {{block, UndoKind::kZero}, {}};
  return {{block, UndoKind::kCopy}, Block::copy_from(content)};
}

Result<std::vector<OldBlock>> make_keys_without_content(const std::vector<uint64_t>& blocks) {
  std::vector<OldBlock> old_blocks;
  old_blocks.reserve(blocks.size());
  for (const uint64_t block : blocks) old_blocks.push_back({{block, UndoKind::kLost}, {}});
  return old_blocks;
}

Task<> prove_records(Checkpointer& checkpointer, std::shared_ptr<std::optional<Status>> result,
                     std::shared_ptr<Notifier> finished) {
  *result = co_await checkpointer.commit_checkpoint(kNoDeadline);
  finished->notify_all();
}

Task<> end_turn_after_commit(std::unique_ptr<TurnQueue::Ticket> ticket, std::shared_ptr<WriteRequest> request) {
  co_await request->finished.wait_until([&] { return request->is_finished(); });
  ticket.reset();
}

}  // namespace

void VolumeState::add_undo_log(uint32_t log_id, std::vector<uint32_t> extents) {
  const auto enqueue_request = [this](std::shared_ptr<WriteRequest> request) {
    last_save_ = request;
    lane_.get_write_queue().enqueue_request(stream_, std::move(request));
  };
  const auto allocate_log_extents = [this, log_id](size_t count, bool may_expire) {
    return services_.allocate_log_extents(log_id, count, may_expire);
  };
  UndoLogServices services{context_, services_.sessions, lane_, index_account_, enqueue_request, allocate_log_extents};
  undo_logs_.push_back(std::make_shared<UndoLog>(std::move(services), log_id, std::move(extents)));
}

void VolumeState::load_undo_logs(UndoLogIds ids, const std::map<uint32_t, std::vector<uint32_t>>& extents_by_log) {
  log_ids_ = std::move(ids);
  for (const auto& [log_id, extents] : extents_by_log) {
    if (!undo_logs_.empty()) undo_logs_.back()->seal_log(/*is_stored=*/true);
    add_undo_log(log_id, extents);
  }
  if (!undo_logs_.empty()) undo_logs_.back()->start_loading();
  if (!log_ids_.readable.empty()) request_lost_block_scan();
}

void VolumeState::set_undo_logs(UndoLogIds ids) {
  for (const uint32_t log_id : log_ids_.readable) {
    if (!std::ranges::binary_search(ids.readable, log_id)) services_.lost_snapshot_blocks.set_blocks(log_id, {});
  }
  // The log of a new snapshot has had keys since its cut.
  const bool needs_scan = has_lost_keys_ && !std::ranges::includes(log_ids_.readable, ids.readable);
  log_ids_ = std::move(ids);
  std::erase_if(undo_logs_, [this](const std::shared_ptr<UndoLog>& log) {
    if (std::ranges::binary_search(log_ids_.listed, log->get_id())) return false;
    log->drop_log();
    dropped_logs_.push_back(log);
    return true;
  });
  ECVOL_CHECK(undo_logs_.empty() || undo_logs_.back()->accepts_keys(), id_);
  if (!log_ids_.hidden.empty()) context_.scope.get_tasks().spawn(restore_inherited_blocks(shared_from_this()));
  if (needs_scan) request_lost_block_scan();
}

Task<> VolumeState::wait_for_extent_users() {
  co_await wait_for_earlier_reads();
  const std::vector<std::shared_ptr<UndoLog>> logs = dropped_logs_;
  if (logs.empty()) co_return;
  co_await wait_for_last_save();
  for (const std::shared_ptr<UndoLog>& log : logs) co_await log->wait_until_unpinned();
  for (const std::shared_ptr<UndoLog>& log : logs) std::erase(dropped_logs_, log);
}

Task<> VolumeState::wait_for_last_save() {
  if (const std::shared_ptr<WriteRequest> request = last_save_)
    co_await request->finished.wait_until([&] { return request->is_finished(); });
}

Task<Status> VolumeState::wait_for_save(std::shared_ptr<WriteRequest> request, RequestDeadline deadline) {
  if (!request || request->state == WriteRequest::State::kCommitted) co_return Status{};
  co_await wait_for_writes(request->finished, [&] { return request->is_finished(); }, deadline);
  co_return request->state == WriteRequest::State::kCommitted ? Status() : context_.make_wait_error("the journal");
}

// A trim takes effect in the catalog's journal, at a time that the lane cannot order with a cut (N7).
Task<Status> VolumeState::prepare_cut(TimePoint deadline) {
  is_cut_prepared_ = true;
  const auto is_decided = [this] {
    if (prepared_blocks_.get_count() != 0) return false;
    if (!trim_ends_.empty()) return true;
    return !is_trimming_ || trimmed_blocks_.get_count() != 0;
  };
  if (co_await changed_.wait_until(is_decided, deadline)) co_return Status{};
  co_return context_.make_wait_error("the outcome of a trim");
}

void VolumeState::cut_volume(uint32_t log_id, uint32_t first_extent) {
  // The log may have expired since the catalog's call.
  if (!std::ranges::binary_search(log_ids_.listed, log_id)) return;
  if (!undo_logs_.empty()) undo_logs_.back()->seal_log();
  add_undo_log(log_id, {first_extent});
  ++cut_count_;
  is_held_ = true;
  for (WriteEntry& entry : entries_) entry.precedes_cut = entry.is_queued;
}

void VolumeState::end_cut() {
  is_cut_prepared_ = false;
  is_held_ = false;
  changed_.notify_all();
}

Task<> VolumeState::wait_for_writes_before_cut() {
  co_await changed_.wait_until([this] { return std::ranges::none_of(entries_, &WriteEntry::precedes_cut); });
}

// A write of zeros changes no block that reads as zeros without an extent, or in a committed trim.
uint64_t VolumeState::find_unsaved_block(const UndoLog& log, VolumeBlockRange blocks,
                                         VolumeBlockRange skipped_blocks) const {
  uint64_t block = blocks.begin;
  while ((block = log.get_saved_blocks().find_missing_block({block, blocks.end})) < blocks.end) {
    if (skipped_blocks.overlaps({block, block + 1})) {
      block = skipped_blocks.end;
    } else if (trimmed_blocks_.overlaps({block, block + 1})) {
      block = trimmed_blocks_.end;
    } else if (!extent_map_.find_block(block).may_hold_data()) {
      block = round_up(block + 1, context_.layout.get_extent_block_count());
    } else {
      break;
    }
  }
  return block;
}

Task<Status> VolumeState::save_old_blocks(WriteEntries::iterator entry, VolumeBlockRange skipped_blocks,
                                          RequestDeadline deadline) {
  std::shared_ptr<UndoLog> log;
  std::shared_ptr<WriteRequest> previous_part;
  VolumeBlockRange blocks;
  // Each suspension may bring a cut, an expiry or a hold, so the last pass has none.
  while (!undo_logs_.empty()) {
    ECVOL_CO_RETURN_IF_ERROR(check_range(0, 0, false));
    if (!services_.is_map_complete) {
      co_return co_await confirm_error(
          absl::DataLossError("the catalog is damaged, so a volume with snapshots cannot be written"), deadline);
    }
    if (is_held_) {
      co_await changed_.wait_until([this] { return !is_held_; });
      continue;
    }
    if (std::exchange(log, undo_logs_.back()) != undo_logs_.back()) blocks = entry->blocks;
    if (!log->is_loaded()) {
      ECVOL_CO_RETURN_IF_ERROR(co_await log->wait_until_writable(deadline));
      continue;
    }
    blocks.begin = find_unsaved_block(*log, blocks, skipped_blocks);
    if (blocks.begin == blocks.end) break;
    if (!log->may_waste_space()) {
      ECVOL_CO_RETURN_IF_ERROR(co_await log->wait_until_writable(deadline));
      continue;
    }
    // Afterwards no other write changes the blocks until this one is queued (N4).
    if (find_blocking_write(*entry, /*reads_old_data=*/true) != nullptr) {
      ECVOL_CO_RETURN_IF_ERROR(co_await wait_for_earlier_writes(entry, /*reads_old_data=*/true, deadline));
      continue;
    }
    std::vector<uint64_t> unsaved_blocks;
    const uint64_t part_end = std::min(blocks.end, blocks.begin + kSavePartBlockCount);
    for (uint64_t block = blocks.begin;
         (block = find_unsaved_block(*log, {block, part_end}, skipped_blocks)) < part_end;)
      unsaved_blocks.push_back(block++);
    ECVOL_CO_RETURN_IF_ERROR(co_await save_part(*entry, *log, std::move(unsaved_blocks), previous_part, deadline));
    previous_part = last_save_;
  }
  co_return Status{};
}

Task<Status> VolumeState::save_part(const WriteEntry& entry, UndoLog& log, std::vector<uint64_t> blocks,
                                    std::shared_ptr<WriteRequest> previous_part, RequestDeadline deadline) {
  const bool needs_content = log.get_id() >= log_ids_.first_content_id;
  std::unique_ptr<TurnQueue::Ticket> ticket;
  if (needs_content && entry.kind != WriteKind::kData && blocks.size() > kMaxUnqueuedSaveBlockCount) {
    ticket = std::make_unique<TurnQueue::Ticket>(zeroing_queue_.saves, saving_round_);
    if (!co_await wait_for_writes(ticket->changed, [&] { return ticket->has_turn(); }, deadline))
      co_return context_.make_wait_error("the copies of earlier zero writes");
  }
  if (entry.is_cancelled != nullptr && *entry.is_cancelled) co_return absl::AbortedError("the trim is cancelled");
  Result<std::vector<OldBlock>> old_blocks =
      needs_content ? co_await read_old_blocks(std::move(blocks), deadline) : make_keys_without_content(blocks);
  if (!old_blocks.ok()) co_return old_blocks.status();
  if (previous_part) ECVOL_CO_RETURN_IF_ERROR(co_await wait_for_save(previous_part, deadline));
  const Status status = co_await append_old_blocks(log, *old_blocks, deadline);
  if (needs_content) report_lost_blocks(*old_blocks);
  if (ticket && last_save_) context_.scope.get_tasks().spawn(end_turn_after_commit(std::move(ticket), last_save_));
  co_return status;
}

Task<Status> VolumeState::append_old_blocks(UndoLog& log, std::span<OldBlock> blocks, RequestDeadline deadline) {
  while (log.accepts_keys()) {
    ECVOL_CO_RETURN_IF_ERROR(check_range(0, 0, false));
    if (services_.sessions.is_refusing_waits()) co_return context_.make_wait_error("the journal");
    blocks = blocks.subspan(log.append_blocks(blocks));
    if (blocks.empty()) break;
    const std::function<bool()> is_blocked = [&] { return is_allocation_blocked(deadline); };
    ECVOL_CO_RETURN_IF_ERROR(co_await log.wait_for_extents(blocks, deadline, is_blocked));
  }
  co_return Status{};
}

bool VolumeState::is_block_known_zero(uint64_t block) const {
  const auto [address, template_address] = extent_map_.find_block(block);
  return !template_address && (!address || lane_.is_block_known_zero(*address));
}

Task<Result<std::vector<OldBlock>>> VolumeState::read_old_blocks(std::vector<uint64_t> blocks,
                                                                 RequestDeadline deadline) {
  std::vector<OldBlock> old_blocks;
  if (std::ranges::all_of(blocks, [this](uint64_t block) { return is_block_known_zero(block); })) {
    for (const uint64_t block : blocks) old_blocks.push_back({{block, UndoKind::kZero}, {}});
    // A trim of a large range must not occupy the thread.
    if (blocks.size() == kSavePartBlockCount) co_await yield_execution();
    co_return old_blocks;
  }
  if (blocks.size() == 1) {
    Result<OldBlock> block = co_await read_old_block(blocks.front(), deadline);
    if (!block.ok()) co_return block.status();
    old_blocks.push_back(*std::move(block));
    co_return old_blocks;
  }
  const auto buffer = std::make_unique_for_overwrite<uint8_t[]>(blocks.size() * kBlockSize);
  // A block that has a key already must not fail the write, so each run of `blocks` has its own read.
  std::vector<Task<Status>> run_reads;
  for (size_t begin = 0, end = 1; end <= blocks.size(); ++end) {
    if (end < blocks.size() && blocks[end] == blocks[end - 1] + 1) continue;
    const MutableBytes run{&buffer[begin * kBlockSize], (end - begin) * kBlockSize};
    run_reads.push_back(read_part(blocks[std::exchange(begin, end)] * kBlockSize, run, deadline, ReadMode::kRewrite));
  }
  const Status status =
      co_await (run_reads.size() == 1 ? std::move(run_reads.front()) : run_all_checked(std::move(run_reads)));
  if (status.ok()) {
    for (size_t index = 0; index < blocks.size(); ++index)
      old_blocks.push_back(make_old_block(blocks[index], &buffer[index * kBlockSize]));
    co_return old_blocks;
  }
  if (!absl::IsDataLoss(status)) co_return status;
  std::vector<Task<Result<OldBlock>>> reads;
  reads.reserve(blocks.size());
  for (const uint64_t block : blocks) reads.push_back(read_old_block(block, deadline));
  for (Result<OldBlock>& block : co_await run_all(std::move(reads))) {
    if (!block.ok()) co_return block.status();
    old_blocks.push_back(*std::move(block));
  }
  co_return old_blocks;
}

void VolumeState::report_lost_blocks(std::span<const OldBlock> blocks) {
  const auto is_lost = [](const OldBlock& block) { return block.key.kind == UndoKind::kLost; };
  const auto first = std::ranges::find_if(blocks, is_lost);
  if (first == blocks.end()) return;
  context_.emit_event(EventSeverity::kWarning, "snapshot_block_lost",
                      "{} discarded blocks of volume_id={} from offset={} on are overwritten, so they stay unreadable "
                      "in its snapshots",
                      std::ranges::count_if(blocks, is_lost), id_, first->key.block * kBlockSize);
  has_lost_keys_ = true;
  request_lost_block_scan();
}

// A bad block may return until the operator discards it, so it blocks the write like any damage beyond p (N10).
Task<Result<OldBlock>> VolumeState::read_old_block(uint64_t block, RequestDeadline deadline) {
  Sessions& sessions = services_.sessions;
  Block content = Block::allocate();
  while (true) {
    const Status status = co_await read_part(block * kBlockSize, content.get_bytes(), deadline, ReadMode::kRewrite);
    if (status.ok() && is_all_zero(content.get_bytes())) co_return OldBlock{{block, UndoKind::kZero}, {}};
    if (status.ok()) co_return OldBlock{{block, UndoKind::kCopy}, std::move(content)};
    if (!absl::IsDataLoss(status)) co_return status;
    if (co_await is_old_block_discarded(block, deadline)) co_return OldBlock{{block, UndoKind::kLost}, {}};
    const TimePoint now = get_time();
    deadline.add_blockage(now);
    const Duration delay =
        std::min(get_rejournal_interval(context_.options), sessions.get_wake_time(deadline, now) - now);
    if (sessions.is_failing_fast() || sessions.try_expire_request(deadline, now, /*is_blocked=*/true) ||
        !co_await context_.scope.sleep_for(delay)) {
      co_return context_.make_wait_error(
          fmt::format("the bad block at offset={}, which a snapshot needs; its disks have to return unless `ecvol "
                      "bad-block discard` gives it up, or `bad-block resolve` chooses one of two values",
                      block * kBlockSize));
    }
  }
}

// A clone reads its template's block only if its own one is zero (V12).
Task<bool> VolumeState::is_old_block_discarded(uint64_t block, RequestDeadline deadline) {
  const auto read_entry = enter_read_epoch();
  const auto [address, template_address] = extent_map_.find_block(block);
  if (address && template_address) {
    const Block content = Block::allocate();
    const Status status = co_await read_part(block * kBlockSize, content.get_bytes(), deadline, ReadMode::kStored);
    if (status.ok() && is_all_zero(content.get_bytes())) co_return co_await lane_.is_block_discarded(*template_address);
    if (!absl::IsDataLoss(status)) co_return false;
  }
  const std::optional<uint64_t> bad_address = address ? address : template_address;
  if (!bad_address) co_return false;
  co_return co_await lane_.is_block_discarded(*bad_address);
}

Task<Status> VolumeState::save_trimmed_blocks(WriteEntries::iterator entry, RequestDeadline deadline) {
  ECVOL_CO_RETURN_IF_ERROR(co_await save_old_blocks(entry, {}, deadline));
  ECVOL_CO_RETURN_IF_ERROR(co_await wait_for_save(last_save_, deadline));
  // The catalog's record must not survive a crash without the keys (J13).
  const auto result = std::make_shared<std::optional<Status>>();
  const auto finished = std::make_shared<Notifier>();
  context_.scope.get_tasks().spawn(prove_records(services_.checkpointer, result, finished));
  co_await wait_for_writes(*finished, [&] { return result->has_value(); }, deadline);
  co_return result->value_or(context_.make_wait_error("a checkpoint"));
}

}  // namespace ecvol
