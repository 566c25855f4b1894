// Zero writes, and the release of the extents that they cover (V5).
#include <algorithm>
#include <set>

#include "engine/volume/volume_state.h"

namespace ecvol {
namespace {
constexpr Duration kBudgetPollInterval = 1ms;
}  // namespace

Task<Status> VolumeState::write_zeroes(uint64_t offset, uint64_t length) {
  if (const Status status = check_range(offset, length, false); !status.ok()) co_return co_await confirm_error(status);
  const uint64_t max_length = context_.layout.max_request_block_count * kBlockSize;
  if (length <= max_length) co_return co_await write_range(offset, length, {}, entries_.end());
  // Later writes wait for this entry, so that no part overwrites them. The parts are listed before it.
  const auto remainder =
      entries_.insert(entries_.end(), {.blocks = {offset / kBlockSize, divide_rounding_up(offset + length, kBlockSize)},
                                       .kind = WriteKind::kRemainder});
  ++unqueued_count_;
  const absl::Cleanup removal = [&] { remove_entry(remainder); };
  while (length != 0) {
    const uint64_t part_length = length <= max_length ? length : max_length - offset % kBlockSize;
    ECVOL_CO_RETURN_IF_ERROR(co_await write_range(offset, part_length, {}, remainder));
    offset += part_length;
    length -= part_length;
    remainder->blocks.begin = offset / kBlockSize;
    changed_.notify_all();
    co_await yield_execution();
  }
  co_return Status{};
}

Task<Status> VolumeState::wait_for_zeroing_turn(ZeroingQueue::Ticket& ticket, TimePoint& deadline) {
  while (!co_await services_.sessions.wait_for_request(ticket.changed, [&] { return ticket.has_turn(); }, deadline)) {
    if (!try_extend_deadline(deadline)) co_return context_.make_wait_error("earlier zero writes");
  }
  // Zeros count as dirty data, and leave most of that budget to the writes. If nothing has committed for a while, they
  // delay no write, and their commit extends the deadlines of the requests behind them.
  const TimePoint start_time = deadline - context_.options.io_timeout;
  const auto is_admitted = [&] {
    return services_.dirty_zero_bytes < context_.options.max_dirty_bytes / 4 || !services_.sessions.has_quorum() ||
           get_time() >= std::max(start_time, context_.commit_time.load()) + context_.timeouts.zero_admission_timeout;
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

void VolumeState::track_zeroed_extents(const WriteEntry& entry) {
  if (entry.kind == WriteKind::kRemainder) return;
  if (entry.kind == WriteKind::kZeros) --zero_write_count_;
  if (entry.kind == WriteKind::kData && zero_write_count_ != 0) {
    for (WriteEntry& other : entries_) other.is_overwritten |= other.blocks.overlaps(entry.blocks);
  }
  if (!entry.zeroed_blocks || entry.is_overwritten) {
    if (!zeroed_extents_.is_empty()) zeroed_extents_.forget_extents(extent_map_.get_extents(entry.blocks));
    return;
  }
  const RowRange extents = extent_map_.get_extents(entry.blocks);
  for (uint64_t index = extents.begin; index < extents.end; ++index) {
    if (extent_map_.get_state(index) != ExtentMap::State::kMapped) continue;
    const RowRange extent_blocks{extent_map_.get_blocks(index).begin,
                                 std::min(extent_map_.get_blocks(index).end, get_size() / kBlockSize)};
    const uint64_t begin = std::max(extent_blocks.begin, entry.zeroed_blocks->begin);
    zeroed_extents_.add_range(index, extent_blocks,
                              {begin, std::max(begin, std::min(extent_blocks.end, entry.zeroed_blocks->end))});
  }
  if (zeroed_extents_.has_whole_extent() && !std::exchange(is_releasing_, true))
    context_.scope.get_tasks().spawn(release_zeroed_extents(shared_from_this()));
}

// The zeros went through the journal like any write. Once they are at home, an extent is zero on every member, so it
// becomes free with one change of the catalog. A crash before that leaves it allocated.
Task<> VolumeState::release_zeroed_extents([[maybe_unused]] std::shared_ptr<VolumeState> self) {
  // The delay lets the destage finish by itself, and merges the releases of a sequence of trims.
  while (zeroed_extents_.has_whole_extent() && co_await context_.scope.sleep_for(2 * context_.options.destage_delay)) {
    const uint64_t change_count = zeroed_extents_.get_change_count();
    // A row that cannot be destaged stays in the journal. It keeps its own extent, and delays no other (P7).
    std::set<uint64_t> journaled_extents;
    const auto record_carried_row = [&](uint64_t row) {
      journaled_extents.insert(row / context_.layout.get_extent_row_count());
      return false;
    };
    // A record that names an extent must not be replayed after another volume has written to it.
    if (!co_await lane_.wait_until_trimmed(kNoDeadline, record_carried_row) ||
        !(co_await services_.checkpointer.commit_checkpoint(kNoDeadline)).ok() || is_retired_ || services_.is_closed ||
        !services_.is_map_complete) {
      break;
    }
    std::vector<uint64_t> volume_extents = zeroed_extents_.take_whole_extents(change_count);
    std::erase_if(volume_extents, [&](uint64_t volume_extent) {
      const RowRange blocks = extent_map_.get_blocks(volume_extent);
      const bool is_in_use = journaled_extents.contains(extent_map_.get_address(blocks.begin) /
                                                        context_.layout.get_extent_block_count()) ||
                             std::ranges::any_of(entries_, [&](const WriteEntry& entry) {
                               return entry.kind != WriteKind::kRemainder && entry.blocks.overlaps(blocks);
                             });
      // A write in progress decides, when it ends, whether the extent is still zero.
      if (is_in_use) zeroed_extents_.add_range(volume_extent, blocks, blocks);
      return is_in_use;
    });
    if (volume_extents.empty()) continue;
    std::vector<uint32_t> extents;
    extents.reserve(volume_extents.size());
    for (const uint64_t volume_extent : volume_extents) extents.push_back(extent_map_.start_release(volume_extent));
    ++map_change_count_;
    co_await services_.release_extents(id_, std::move(extents));
    for (const uint64_t volume_extent : volume_extents) extent_map_.unmap_extent(volume_extent);
    --map_change_count_;
    changed_.notify_all();
  }
  is_releasing_ = false;
}

}  // namespace ecvol
