// Zero writes. Whole extents are released in the catalog, and other blocks pass through the journal.
#include <algorithm>

#include "engine/volume/volume_state.h"

namespace ecvol {
namespace {
constexpr Duration kBudgetPollInterval = 1ms;
constexpr Duration kTrimRetryDelay = 10ms;
}  // namespace

Task<Status> VolumeState::write_zeroes(uint64_t offset, uint64_t length) {
  if (const Status status = check_range(offset, length, false); !status.ok()) co_return co_await confirm_error(status);
  const uint64_t max_length = context_.layout.max_request_block_count * kBlockSize;
  if (length <= max_length) co_return co_await zero_part(offset, length, entries_.end());
  // Later writes wait for this entry, so that no part overwrites them. The parts are listed before it.
  const uint64_t end = offset + length;
  const auto remainder = entries_.insert(
      entries_.end(),
      {.blocks = {offset / kBlockSize, divide_rounding_up(end, kBlockSize)}, .kind = WriteKind::kRemainder});
  ++unqueued_count_;
  const absl::Cleanup removal = [&] { remove_entry(remainder); };
  // The whole blocks are one part, and a partial block at either end is another.
  for (const uint64_t part_end : {round_up(offset, kBlockSize), end - end % kBlockSize, end}) {
    if (part_end == offset) continue;
    ECVOL_CO_RETURN_IF_ERROR(co_await zero_part(offset, part_end - offset, remainder));
    offset = part_end;
    remainder->blocks.begin = offset / kBlockSize;
    changed_.notify_all();
  }
  co_return Status{};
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

Task<Status> VolumeState::zero_part(uint64_t offset, uint64_t length, WriteEntries::iterator position) {
  const VolumeBlockRange blocks{offset / kBlockSize, (offset + length) / kBlockSize};
  // A partial block has to be read, which may fail after the trim has committed.
  const bool is_aligned = offset % kBlockSize == 0 && length % kBlockSize == 0;
  if (is_aligned && (get_whole_extent_blocks(blocks).get_count() != 0 || !fits_one_request(blocks)))
    return trim_blocks(blocks, position);
  return write_range(offset, length, {}, position);
}

Task<Status> VolumeState::journal_zeros(VolumeBlockRange blocks, WriteEntries::iterator position, TimePoint deadline) {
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
Task<Status> VolumeState::trim_blocks(VolumeBlockRange blocks, WriteEntries::iterator position) {
  const TimePoint deadline = context_.get_io_deadline();
  const auto entry = entries_.insert(position, {.blocks = blocks, .kind = WriteKind::kTrim});
  ++unqueued_count_;
  absl::Cleanup removal = [&] { remove_entry(entry); };
  ECVOL_CO_RETURN_IF_ERROR(co_await wait_for_earlier_writes(entry, /*reads_old_data=*/true, deadline));
  // The journal alone is atomic for one request.
  const VolumeBlockRange committed_blocks = fits_one_request(blocks) ? get_whole_extent_blocks(blocks) : blocks;
  if (!services_.is_map_complete || extent_map_.count_mapped_blocks(committed_blocks) == 0)
    co_return co_await journal_zeros(blocks, entry, deadline);
  if (!co_await wait_for_writes(changed_, [this] { return !is_trimming_; }, deadline))
    co_return context_.make_wait_error("an earlier trim");
  ECVOL_CO_RETURN_IF_ERROR(check_range(0, 0, false));
  if (services_.sessions.is_refusing_waits()) co_return context_.make_wait_error("the journal");

  const auto state = std::make_shared<TrimState>(TrimState::kSubmitted);
  is_trimming_ = true;
  // The trim may outlast this request, so it gets an entry of its own.
  const auto trim_entry = entries_.insert(entry, *entry);
  ++unqueued_count_;
  context_.scope.get_tasks().spawn(run_trim(shared_from_this(), trim_entry, state));
  const auto has_ended = [&] { return *state == TrimState::kRefused || *state == TrimState::kFinished; };
  co_await wait_for_writes(changed_, has_ended, deadline);
  if (*state == TrimState::kRefused) co_return co_await journal_zeros(blocks, entry, deadline);
  if (*state != TrimState::kSubmitted) co_return Status{};
  trim_entry->is_failed = true;
  ++failed_count_;
  co_return context_.make_wait_error("the journal");
}

void VolumeState::resume_trim(VolumeBlockRange blocks) {
  trimmed_blocks_ = blocks;
  is_trimming_ = true;
  const auto entry = entries_.insert(entries_.end(), {.blocks = blocks, .kind = WriteKind::kTrim});
  ++unqueued_count_;
  context_.scope.get_tasks().spawn_on(
      get_executor(), run_trim(shared_from_this(), entry, std::make_shared<TrimState>(TrimState::kCommitted)));
}

Task<> VolumeState::run_trim([[maybe_unused]] std::shared_ptr<VolumeState> self, WriteEntries::iterator entry,
                             std::shared_ptr<TrimState> state) {
  if (*state == TrimState::kSubmitted) {
    *state = co_await services_.store_trim(id_, entry->blocks) ? TrimState::kCommitted : TrimState::kRefused;
    if (std::exchange(entry->is_failed, false)) --failed_count_;
  }
  if (*state == TrimState::kCommitted) {
    trimmed_blocks_ = entry->blocks;
    changed_.notify_all();
    if (co_await apply_trim(entry)) trimmed_blocks_ = {};
    *state = TrimState::kFinished;
  }
  is_trimming_ = false;
  remove_entry(entry);
}

Task<bool> VolumeState::apply_trim(WriteEntries::iterator entry) {
  // Such a write overlaps no trim, and has the address of a block in the last extent.
  const auto is_padding = [&](const WriteEntry& other) { return other.blocks.end * kBlockSize > get_size(); };
  for (; !is_ending(); co_await context_.scope.sleep_for(kTrimRetryDelay)) {
    if (!services_.is_map_complete || std::ranges::any_of(entries_, is_padding)) continue;
    const VolumeExtentRange whole_extents = extent_map_.get_extents(get_whole_extent_blocks(entry->blocks));
    std::vector<uint64_t> mapped_extents;
    for (uint64_t index = whole_extents.begin; index < whole_extents.end; ++index) {
      if (extent_map_.get_state(index) == ExtentMap::State::kMapped) mapped_extents.push_back(index);
    }
    co_await release_extents(std::move(mapped_extents));
    if ((co_await journal_zeros(entry->blocks, entry, kNoDeadline)).ok())
      co_return co_await services_.store_trim(id_, {});
  }
  co_return false;
}

Task<Status> VolumeState::wait_for_zeroing_turn(ZeroingQueue::Ticket& ticket, TimePoint deadline) {
  if (!co_await wait_for_writes(ticket.changed, [&] { return ticket.has_turn(); }, deadline))
    co_return context_.make_wait_error("earlier zero writes");
  // Zeros count as dirty data, and leave most of that budget to the writes.
  const TimePoint admission_time = get_time() + context_.timeouts.zero_admission_timeout;
  const auto is_admitted = [&] {
    return services_.dirty_zero_bytes < context_.options.max_dirty_bytes / 4 || are_writes_blocked() ||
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
  services_.dirty_zero_bytes += byte_count;
  const auto is_dirty = [&] {
    const Block* const block = lane_.find_cached_block(last_address);
    return !request->is_finished() || (block != nullptr && block->is_zero_block());
  };
  // A cancelled request never finishes, and a row may wait for an absent disk.
  const TimePoint deadline = context_.get_io_deadline();
  while (is_dirty() && get_time() < deadline && co_await context_.scope.sleep_for(kBudgetPollInterval)) {
  }
  services_.dirty_zero_bytes -= byte_count;
}

}  // namespace ecvol
