// Zero writes. Whole extents are released in the catalog, and other blocks pass through the journal.
#include <algorithm>

#include "engine/format/marker_block.h"
#include "engine/volume/volume_state.h"

namespace ecvol {
namespace {
constexpr Duration kBudgetPollInterval = 1ms;
constexpr Duration kTrimRetryDelay = 10ms;

// Zeros count as dirty data, and leave most of that budget to the writes.
uint64_t get_max_dirty_zero_bytes(const EngineOptions& options) {
  return options.max_dirty_bytes / 4;
}

std::vector<uint64_t> list_partial_blocks(const StoredTrim& trim) {
  std::vector<uint64_t> blocks;
  if (trim.head_size != 0) blocks.push_back(trim.blocks.begin - 1);
  if (trim.tail_size != 0) blocks.push_back(trim.blocks.end);
  return blocks;
}

// The offsets of the trim's bytes in its partial blocks, with the fields that have their sizes.
std::array<std::pair<uint64_t, uint64_t StoredTrim::*>, 2> list_trim_ends(const StoredTrim& trim) {
  return {{{trim.get_offset(), &StoredTrim::head_size}, {trim.blocks.end * kBlockSize, &StoredTrim::tail_size}}};
}
}  // namespace

Task<Status> VolumeState::write_zeroes(uint64_t offset, uint64_t length, Duration queue_duration,
                                       const std::atomic<bool>* is_cancelled) {
  if (is_template_) co_return co_await refuse_template_write();
  if (const Status status = check_range(offset, length, false); !status.ok()) co_return co_await confirm_error(status);
  const uint64_t end = offset + length;
  const StoredTrim trim{.blocks = {divide_rounding_up(offset, kBlockSize), end / kBlockSize},
                        .head_size = round_up(offset, kBlockSize) - offset,
                        .tail_size = end % kBlockSize};
  const TimePoint deadline = get_deadline(get_time(), queue_duration);
  if (length > context_.layout.max_request_block_count * kBlockSize ||
      (!trim.has_partial_blocks() && get_whole_extent_blocks(trim.blocks).get_count() != 0)) {
    co_return co_await trim_range(trim, deadline, is_cancelled);
  }
  co_return co_await write_range(offset, length, {.deadline = deadline, .is_cancelled = is_cancelled}, entries_.end());
}

VolumeBlockRange VolumeState::get_extent_blocks(uint64_t volume_extent) const {
  const VolumeBlockRange blocks = extent_map_.get_blocks(volume_extent);
  return {blocks.begin, std::min(blocks.end, get_size() / kBlockSize)};
}

VolumeBlockRange VolumeState::get_whole_extent_blocks(VolumeBlockRange blocks) const {
  const uint64_t extent_block_count = context_.layout.get_extent_block_count();
  const uint64_t begin = round_up(blocks.begin, extent_block_count);
  const uint64_t end =
      blocks.end * kBlockSize == get_size() ? blocks.end : blocks.end - blocks.end % extent_block_count;
  return begin < end ? VolumeBlockRange{begin, end} : VolumeBlockRange{};
}

// Only the stripes at the trim's ends have rows that it covers in part, and a released extent needs no destage.
Task<Status> VolumeState::check_trim_destage(StoredTrim trim, RequestDeadline deadline) {
  const uint64_t stripe_block_count = uint64_t{context_.layout.data_count} * context_.layout.strip_block_count;
  const VolumeBlockRange touched = trim.get_touched_blocks();
  const VolumeBlockRange released = get_whole_extent_blocks(trim.blocks);
  const uint64_t head_end = std::min(touched.end, round_up(trim.blocks.begin, stripe_block_count));
  const uint64_t tail_begin = std::max(head_end, trim.blocks.end - trim.blocks.end % stripe_block_count);
  std::vector<BlockWrite> writes;
  for (const VolumeBlockRange blocks : {VolumeBlockRange{touched.begin, head_end}, {tail_begin, touched.end}}) {
    for (uint64_t block = blocks.begin; block < blocks.end; ++block) {
      const auto [address, template_address] = extent_map_.find_block(block);
      if (address && (template_address || !released.overlaps({block, block + 1})))
        writes.push_back({*address, Block::get_zero_block()});
    }
  }
  co_return co_await lane_.check_destage(writes, deadline);
}

Task<Status> VolumeState::zero_partial_blocks(StoredTrim trim, WriteEntries::iterator position,
                                              RequestDeadline deadline) {
  return write_range(trim.get_offset(), trim.get_length(), {.skipped_blocks = trim.blocks, .deadline = deadline},
                     position);
}

Task<Status> VolumeState::journal_trim(StoredTrim trim, WriteEntries::iterator position, RequestDeadline deadline) {
  if (trim.has_partial_blocks())
    ECVOL_CO_RETURN_IF_ERROR(co_await zero_partial_blocks(trim, position, std::exchange(deadline, kNoDeadline)));
  co_return co_await journal_zeros(trim.blocks, position, deadline);
}

Task<Status> VolumeState::journal_zeros(VolumeBlockRange blocks, WriteEntries::iterator position,
                                        RequestDeadline deadline) {
  while (blocks.get_count() != 0) {
    const uint64_t block_count = std::min<uint64_t>(blocks.get_count(), context_.layout.max_request_block_count);
    const WriteSource source{.deadline = std::exchange(deadline, kNoDeadline)};
    ECVOL_CO_RETURN_IF_ERROR(
        co_await write_range(blocks.begin * kBlockSize, block_count * kBlockSize, source, position));
    blocks.begin += block_count;
  }
  co_return Status{};
}

// The extents and the blocks at the ends change in different journals. So one change of the catalog commits the trim,
// and its blocks read as zeros until both are done. The entry is never queued, so later writes wait until then (V8).
Task<Status> VolumeState::trim_range(StoredTrim range, TimePoint deadline_time, const std::atomic<bool>* is_cancelled) {
  const auto entry = insert_entry(entries_.end(), range.get_touched_blocks(), WriteKind::kTrim);
  entry->is_cancelled = is_cancelled;
  const RequestDeadline deadline{deadline_time, &entry->blockage};
  absl::Cleanup removal = [&] { remove_entry(entry); };
  ECVOL_CO_RETURN_IF_ERROR(co_await wait_for_earlier_writes(entry, /*reads_old_data=*/true, deadline));
  if (lane_.needs_destage_check(stream_.account))
    ECVOL_CO_RETURN_IF_ERROR(co_await check_trim_destage(range, deadline));
  // The journal alone is atomic for one request.
  const VolumeBlockRange committed_blocks =
      fits_one_request(entry->blocks) ? get_whole_extent_blocks(range.blocks) : range.blocks;
  if (!services_.is_map_complete && !fits_one_request(entry->blocks)) {
    co_return co_await confirm_error(make_error(
        ErrorCode::kDataLoss, "the catalog is damaged, and a trim of length={} has to change it", range.get_length()));
  }
  if (!services_.is_map_complete || extent_map_.count_blocks(committed_blocks, &BlockMapping::may_hold_data) == 0)
    co_return co_await journal_trim(range, entry, deadline);
  if (range.has_partial_blocks()) {
    const Result<uint32_t> old_entries = co_await compute_partial_block_entries(range, deadline);
    if (!old_entries.ok()) co_return old_entries.status();
    if (context_.options.stores_trim_entries) range.old_entries = *old_entries;
  }
  for (std::optional<uint64_t> cut_count; std::exchange(cut_count, cut_count_) != cut_count_;) {
    if (!undo_logs_.empty()) ECVOL_CO_RETURN_IF_ERROR(co_await save_trimmed_blocks(entry, deadline));
    // The catalog stores one trim for each volume, so an undecided one blocks this one at any offset.
    const auto has_turn = [&] { return (!is_trimming_ && !is_cut_prepared_) || !entry->check_cancellation().ok(); };
    if (!co_await wait_for_writes(changed_, has_turn, deadline, {0, UINT64_MAX}))
      co_return context_.make_wait_error("an earlier trim");
    ECVOL_CO_RETURN_IF_ERROR(entry->check_cancellation());
  }
  ECVOL_CO_RETURN_IF_ERROR(check_range(0, 0, false));
  if (services_.sessions.is_refusing_waits()) co_return context_.make_wait_error("the journal");

  const auto trim = std::make_shared<Trim>(Trim{.stored = range, .deadline = deadline_time});
  is_trimming_ = true;
  // The trim may outlast this request, so it gets an entry of its own.
  const auto trim_entry = insert_entry(entry, entry->blocks, WriteKind::kTrim);
  context_.scope.get_tasks().spawn(run_trim(shared_from_this(), trim_entry, trim));
  const auto has_ended = [&] {
    return trim->state == TrimState::kRefused || trim->state == TrimState::kAborted ||
           trim->state == TrimState::kFinished ||
           (trim->state == TrimState::kCommitted && !entry->check_cancellation().ok());
  };
  co_await wait_for_writes(changed_, has_ended, deadline);
  if (trim->state == TrimState::kRefused) {
    if (fits_one_request(entry->blocks)) co_return co_await journal_trim(range, entry, deadline);
    ECVOL_CO_RETURN_IF_ERROR(co_await confirm_authority(deadline));
    co_return make_error(ErrorCode::kResourceExhausted,
                         "the volume table has no space for a trim of length={}; shorten the settings of a volume",
                         range.get_length());
  }
  if (trim->state == TrimState::kAborted) co_return trim->error;
  if (trim->state == TrimState::kCommitted || trim->state == TrimState::kFinished) co_return Status{};
  set_failed(*trim_entry, true);
  co_return context_.make_wait_error("the journal");
}

void VolumeState::resume_trim(StoredTrim trim) {
  if (trim.is_prepared()) {
    prepared_blocks_ = trim.get_touched_blocks();
  } else if (trim.stage != TrimStage::kPartialBlocks) {
    trimmed_blocks_ = trim.blocks;
  }
  is_trimming_ = true;
  is_trim_undecided_ = trim.stage != TrimStage::kPrepared;
  for (const uint64_t block : list_partial_blocks(trim))
    set_failed(*(trim_ends_[block] = insert_entry(entries_.end(), {block, block + 1}, WriteKind::kTrim)), true);
  const auto entry = insert_entry(entries_.end(), trim.blocks, WriteKind::kTrim);
  set_failed(*entry, trim.is_prepared());
  const TrimState state = trim.is_prepared() ? TrimState::kPrepared : TrimState::kCommitted;
  context_.scope.get_tasks().spawn_on(
      get_executor(),
      run_trim(shared_from_this(), entry, std::make_shared<Trim>(Trim{.stored = trim, .state = state})));
}

bool VolumeState::awaits_resumed_trim(VolumeBlockRange blocks) const {
  return prepared_blocks_.overlaps(blocks) ||
         std::ranges::any_of(trim_ends_, [&](const auto& end) { return end.second->blocks.overlaps(blocks); });
}

void VolumeState::release_trim_ends(const StoredTrim& trim) {
  const std::vector<uint64_t> blocks = list_partial_blocks(trim);
  std::erase_if(trim_ends_, [&](const auto& end) {
    const bool is_released = std::ranges::count(blocks, end.first) == 0;
    if (is_released) remove_entry(end.second);
    return is_released;
  });
}

Task<Result<bool>> VolumeState::are_bytes_zero(uint64_t offset, uint64_t length, RequestDeadline deadline) {
  if (length == 0) co_return true;
  const uint64_t block = offset / kBlockSize;
  const Block content = Block::allocate();
  ECVOL_CO_RETURN_IF_ERROR(
      co_await read_part(block * kBlockSize, {content.data(), kBlockSize}, deadline, ReadMode::kStored));
  const auto [address, template_address] = extent_map_.find_block(block);
  // No write leaves a shared block zero, so the decision never needs the template.
  if (is_all_zero(content.get_bytes())) co_return !template_address;
  co_return is_all_zero(content.get_bytes().subspan(offset % kBlockSize, length)) ||
      (address && is_zero_marker(context_.hash, *address, content.data()));
}

Task<Result<uint32_t>> VolumeState::compute_partial_block_entries(StoredTrim trim, RequestDeadline deadline) {
  uint32_t entries = 0;
  const Block content = Block::allocate();
  for (const uint64_t block : list_partial_blocks(trim)) {
    ECVOL_CO_RETURN_IF_ERROR(
        co_await read_part(block * kBlockSize, {content.data(), kBlockSize}, deadline, ReadMode::kStored));
    // The entry of a zero block is 0.
    if (const std::optional<uint64_t> address = extent_map_.find_block(block).own_address)
      entries ^= compute_entry(context_.hash, *address, content.data());
  }
  co_return entries;
}

Task<std::optional<uint32_t>> VolumeState::find_partial_block_entries(StoredTrim trim) {
  uint32_t entries = 0;
  for (const uint64_t block : list_partial_blocks(trim)) {
    const std::optional<uint64_t> address = extent_map_.find_block(block).own_address;
    if (!address) continue;
    const std::optional<uint32_t> entry = co_await lane_.find_block_entry(*address);
    if (!entry) co_return std::nullopt;
    entries ^= *entry;
  }
  co_return entries;
}

// In a full volume table, a long trim waits for the trims of other volumes to leave the reserved space.
Task<VolumeState::TrimState> VolumeState::store_new_trim(Trim& trim) {
  while (true) {
    const TrimStoreResult result = co_await services_.store_trim(id_, trim.stored);
    if (result.is_stored) co_return trim.stored.has_partial_blocks() ? TrimState::kPrepared : TrimState::kCommitted;
    if (fits_one_request(trim.stored.get_touched_blocks()) || is_ending()) co_return TrimState::kRefused;
    const bool is_blocked = are_writes_blocked() || result.other_trim_count <= services_.blocked_trim_count;
    if (services_.sessions.try_expire_request(trim.deadline, get_time(), is_blocked)) {
      if (result.other_trim_count == 0) co_return TrimState::kRefused;
      trim.error = context_.make_wait_error("the trims of other volumes");
      co_return TrimState::kAborted;
    }
    co_await context_.scope.sleep_for(kTrimRetryDelay);
  }
}

void VolumeState::set_trim_blocked(bool is_blocked) {
  if (std::exchange(is_trim_blocked_, is_blocked) != is_blocked)
    is_blocked ? ++services_.blocked_trim_count : --services_.blocked_trim_count;
}

// A partial block has to be read, which may fail, so the record that zeroes the partial blocks is the commit.
Task<> VolumeState::run_trim([[maybe_unused]] std::shared_ptr<VolumeState> self, WriteEntries::iterator entry,
                             std::shared_ptr<Trim> trim) {
  const bool is_resumed = trim->state != TrimState::kSubmitted;
  if (!is_resumed) trim->state = co_await store_new_trim(*trim);
  if (trim->state == TrimState::kPrepared) {
    set_failed(*entry, true);
    const StoredTrim outcome =
        co_await (is_resumed ? decide_prepared_trim(trim->stored) : commit_partial_blocks(entry, *trim));
    const bool is_stored = co_await replace_stored_trim(outcome);
    if (!is_stored) trim->error = absl::AbortedError("the controller is no longer active");
    trim->stored = outcome;
    trim->state = is_stored && outcome.blocks.get_count() != 0 ? TrimState::kCommitted : TrimState::kAborted;
    prepared_blocks_ = {};
    release_trim_ends(outcome);
  }
  StoredTrim next_trim;
  if (trim->state == TrimState::kCommitted) {
    if (trim->stored.has_partial_blocks()) {
      next_trim = trim->stored;
      next_trim.stage = TrimStage::kPartialBlocks;
    }
    if (trim->stored.stage != TrimStage::kPartialBlocks) {
      trimmed_blocks_ = trim->stored.blocks;
      shrink_entry(*entry, trimmed_blocks_);
      set_failed(*entry, false);
      changed_.notify_all();
      if (co_await apply_trim(entry, next_trim)) trimmed_blocks_ = {};
    }
    trim->state = TrimState::kFinished;
  }
  remove_entry(entry);
  co_await finish_trim_ends(next_trim);
  release_trim_ends({});
  is_trimming_ = is_trim_undecided_ = false;
  set_trim_blocked(false);
  changed_.notify_all();
}

Task<StoredTrim> VolumeState::commit_partial_blocks(WriteEntries::iterator entry, Trim& trim) {
  trim.error = co_await zero_partial_blocks(trim.stored, entry, trim.deadline);
  // A write that has failed after its submission keeps its entry, and commits unless the term ends (J8).
  const auto is_resolved = [&] { return find_blocking_write(*entry, /*reads_old_data=*/true) == nullptr; };
  if (is_resolved() && !trim.error.ok()) co_return StoredTrim{};
  co_await changed_.wait_until(is_resolved);
  co_return StoredTrim{.blocks = trim.stored.blocks};
}

Task<bool> VolumeState::is_block_given_up(uint64_t block) {
  const std::optional<uint64_t> address = extent_map_.find_block(block).own_address;
  if (!address) co_return false;
  co_return co_await lane_.is_block_given_up(*address);
}

// An unreadable block may return zeroed or old. The other block or the checksum entries usually show which. Otherwise
// the trim commits with that block left to do, which is permitted because no request has seen its range (P2).
Task<StoredTrim> VolumeState::decide_prepared_trim(StoredTrim trim) {
  for (; !is_ending(); co_await context_.scope.sleep_for(get_rejournal_interval(context_.options))) {
    if (!services_.is_map_complete) continue;
    StoredTrim committed{.blocks = trim.blocks};
    for (const auto& [offset, size_field] : list_trim_ends(trim)) {
      const Result<bool> is_zero =
          co_await are_bytes_zero(offset, trim.*size_field, get_time() + context_.timeouts.commit_allowance);
      if (is_zero.ok() && !*is_zero) co_return StoredTrim{};
      if (is_zero.ok()) continue;
      if (!co_await is_block_given_up(offset / kBlockSize)) committed.*size_field = trim.*size_field;
    }
    if (!committed.has_partial_blocks()) co_return committed;
    if (trim.old_entries) {
      const std::optional<uint32_t> entries = co_await find_partial_block_entries(trim);
      if (entries) co_return entries != trim.old_entries ? StoredTrim{.blocks = trim.blocks} : StoredTrim{};
    }
    if (is_ending() || services_.sessions.has_excess_loss()) continue;
    is_trim_undecided_ = true;
    committed.stage = TrimStage::kCommitted;
    co_return committed;
  }
  co_return StoredTrim{};
}

// A longer entry may have to wait for the trims of other volumes to leave a full volume table.
Task<bool> VolumeState::replace_stored_trim(StoredTrim next_trim) {
  // Every later stage follows this one.
  if (next_trim.stage == TrimStage::kCommitted) {
    services_.checkpointer.add_feature_flag(kDeferredRecoveryFeatureFlag);
    if (!(co_await services_.checkpointer.commit_checkpoint(kNoDeadline)).ok()) co_return false;
  }
  for (; !is_ending(); co_await context_.scope.sleep_for(kTrimRetryDelay)) {
    if ((co_await services_.store_trim(id_, next_trim)).is_stored) co_return true;
  }
  co_return false;
}

Task<> VolumeState::finish_trim_ends(StoredTrim trim) {
  while (trim.has_partial_blocks() && !is_ending()) {
    for (const auto& [offset, size_field] : list_trim_ends(trim)) {
      if (!services_.is_map_complete || trim.*size_field == 0) continue;
      if (co_await try_zero_trim_end(offset, trim.*size_field)) {
        trim.*size_field = 0;
        if (!co_await replace_stored_trim(trim.has_partial_blocks() ? trim : StoredTrim{})) co_return;
        release_trim_ends(trim);
      } else if (!is_trim_blocked_ && !is_ending()) {
        set_trim_blocked(true);
        context_.emit_event(EventSeverity::kWarning, "trim_undecided",
                            "an interrupted trim of volume_id={} waits for the unreadable block at offset={}; that "
                            "block and long trims of the volume fail until it returns or `ecvol "
                            "bad-block discard` gives it up",
                            id_, offset / kBlockSize * kBlockSize);
      }
    }
    if (trim.has_partial_blocks()) co_await context_.scope.sleep_for(get_rejournal_interval(context_.options));
  }
}

Task<bool> VolumeState::try_zero_trim_end(uint64_t offset, uint64_t length) {
  const uint64_t block = offset / kBlockSize;
  const Result<bool> is_zero = co_await are_bytes_zero(offset, length, get_time() + context_.timeouts.commit_allowance);
  if (!is_zero.ok()) co_return co_await is_block_given_up(block);
  if (*is_zero) co_return true;
  co_return (co_await write_range(offset, length, {.is_trim_end = true}, trim_ends_.at(block))).ok();
}

Task<bool> VolumeState::apply_trim(WriteEntries::iterator entry, StoredTrim next_trim) {
  // Such a write overlaps no trim, and has the address of a block in the last extent.
  const auto is_padding = [&](const WriteEntry& other) { return other.blocks.end * kBlockSize > get_size(); };
  for (; !is_ending(); co_await context_.scope.sleep_for(kTrimRetryDelay)) {
    if (!services_.is_map_complete || std::ranges::any_of(entries_, is_padding)) continue;
    const VolumeExtentRange whole_extents = extent_map_.get_extents(get_whole_extent_blocks(entry->blocks));
    std::vector<uint64_t> mapped_extents;
    for (uint64_t index = whole_extents.begin; index < whole_extents.end; ++index) {
      if (extent_map_.get_state(index) == ExtentMap::State::kMapped && !extent_map_.is_shared(index))
        mapped_extents.push_back(index);
    }
    co_await release_extents(std::move(mapped_extents));
    if ((co_await journal_zeros(entry->blocks, entry, kNoDeadline)).ok()) {
      set_trim_blocked(false);
      co_return co_await replace_stored_trim(next_trim);
    }
    set_trim_blocked(true);
  }
  co_return false;
}

Task<Status> VolumeState::wait_for_zeroing_turn(TurnQueue::Ticket& ticket, RequestDeadline deadline) {
  if (!co_await wait_for_writes(ticket.changed, [&] { return ticket.has_turn(); }, deadline))
    co_return context_.make_wait_error("earlier zero writes");
  const TimePoint admission_time = get_time() + context_.timeouts.zero_admission_timeout;
  const auto is_admitted = [&] {
    return services_.dirty_zero_bytes < get_max_dirty_zero_bytes(context_.options) || are_writes_blocked() ||
           get_time() >= admission_time;
  };
  while (!is_admitted() && co_await context_.scope.sleep_for(kBudgetPollInterval)) {
  }
  co_return Status{};
}

Task<> VolumeState::charge_dirty_zeros([[maybe_unused]] std::shared_ptr<VolumeState> self,
                                       std::shared_ptr<WriteRequest> request) {
  const uint64_t byte_count = request->writes.size() * kBlockSize;
  const uint64_t last_address = request->writes.back().address;
  const Block last_block = request->writes.back().block;  // Zeros or a marker.
  services_.dirty_zero_bytes += byte_count;
  const auto is_dirty = [&] {
    const Block* const block = lane_.find_cached_block(last_address);
    return !request->is_finished() ||
           (block != nullptr && block->data() == last_block.data() && !lane_.is_block_undestageable(last_address));
  };
  // A cancelled request never finishes, and a row may wait for an absent disk.
  const TimePoint deadline = context_.get_io_deadline();
  bool is_expedited = false;
  while (is_dirty() && get_time() < deadline && co_await context_.scope.sleep_for(kBudgetPollInterval)) {
    // Otherwise all zero writes together would get their budget once in each `destage_delay`.
    if (request->is_finished() && services_.dirty_zero_bytes >= get_max_dirty_zero_bytes(context_.options) / 2 &&
        !std::exchange(is_expedited, true))
      lane_.expedite_destage();
  }
  services_.dirty_zero_bytes -= byte_count;
}

}  // namespace ecvol
