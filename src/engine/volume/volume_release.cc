// Releases a volume's extents, and finds those that smaller zero writes have left without data (V5).
#include <algorithm>
#include <cstring>

#include "engine/volume/volume_state.h"

namespace ecvol {
namespace {

// All volumes together read at most this many blocks in each interval, which is 262 MB/s.
constexpr uint64_t kScanBlockCount = 64;
constexpr Duration kScanInterval = 1ms;

uint64_t count_leading_zero_blocks(Bytes bytes) {
  size_t offset = 0;
  while (offset < bytes.size() && std::memcmp(&bytes[offset], Block::get_zero_block().data(), kBlockSize) == 0)
    offset += kBlockSize;
  return offset / kBlockSize;
}

}  // namespace

// No write to the extents is in progress, and they read as zeros.
Task<> VolumeState::release_extents(std::vector<uint64_t> volume_extents) {
  if (volume_extents.empty()) co_return;
  std::vector<uint32_t> extents;
  for (const uint64_t volume_extent : volume_extents) {
    extents.push_back(extent_map_.start_release(volume_extent));
    zeroed_extents_.erase_extent(volume_extent);
  }
  ++map_change_count_;
  // The release must not survive a crash without the keys of the zero writes (N7).
  if (undo_logs_.empty() || (co_await services_.checkpointer.commit_checkpoint(kNoDeadline)).ok())
    co_await services_.release_extents(id_, std::move(extents));
  for (const uint64_t volume_extent : volume_extents) extent_map_.unmap_extent(volume_extent);
  --map_change_count_;
  changed_.notify_all();
}

Task<> VolumeState::wait_for_scan_turn(std::atomic<TimePoint>& next_time) {
  const TimePoint now = get_time();
  TimePoint scan_time = next_time;
  while (!next_time.compare_exchange_weak(scan_time, std::max(scan_time, now) + kScanInterval)) {
  }
  if (scan_time > now) co_await context_.scope.sleep_for(scan_time - now);
}

void VolumeState::track_zeroed_extents(const WriteEntry& entry) {
  if (entry.kind == WriteKind::kTrim) return;
  if (entry.kind == WriteKind::kZeros) zero_write_index_.erase_entry(entry.blocks, entry.order);
  if (entry.kind == WriteKind::kData) {
    std::vector<WriteEntry*> zero_writes;
    zero_write_index_.visit_overlaps(entry.blocks, [&](WriteEntry* other) { zero_writes.push_back(other); });
    for (WriteEntry* other : zero_writes) {
      other->is_overwritten = true;
      zero_write_index_.erase_entry(other->blocks, other->order);
    }
  }
  if (entry.kind == WriteKind::kData && !zeroed_extents_.is_empty())
    zeroed_extents_.forget_zero_blocks(extent_map_.get_extents(entry.blocks));
  if (!entry.zeroed_blocks) return;
  const VolumeExtentRange extents = extent_map_.get_extents(entry.blocks);
  for (uint64_t index = extents.begin; index < extents.end; ++index) {
    if (extent_map_.get_state(index) != ExtentMap::State::kMapped || extent_map_.is_shared(index)) continue;
    const VolumeBlockRange extent_blocks = get_extent_blocks(index);
    const uint64_t begin = std::clamp(entry.zeroed_blocks->begin, extent_blocks.begin, extent_blocks.end);
    const uint64_t end = entry.is_overwritten ? begin : std::clamp(entry.zeroed_blocks->end, begin, extent_blocks.end);
    zeroed_extents_.add_zero_blocks(index, {begin, end});
    if (!std::exchange(is_releasing_, true))
      context_.scope.get_tasks().spawn(release_zeroed_extents(shared_from_this()));
  }
}

Task<> VolumeState::release_zeroed_extents([[maybe_unused]] std::shared_ptr<VolumeState> self) {
  // The delay lets a sequence of trims cover its extents, which then need no scan.
  const Duration delay = 2 * std::max(context_.options.destage_delay, kScanInterval);
  while (co_await context_.scope.sleep_for(delay)) {
    std::vector<uint64_t> candidates = zeroed_extents_.collect_candidates();
    const TimePoint end_time = get_time() + delay;
    for (const uint64_t volume_extent : candidates) {
      if (get_time() >= end_time) break;
      co_await scan_extent(volume_extent, end_time);
    }
    if (candidates.empty() || is_ending() || !services_.is_map_complete) break;
    std::erase_if(candidates, [&](uint64_t volume_extent) {
      // A write in progress decides, when it ends, whether the extent is still zero.
      const auto is_writing = [&](const WriteEntry& entry) {
        return entry.blocks.overlaps(extent_map_.get_blocks(volume_extent));
      };
      return zeroed_extents_.get_version(volume_extent) == 0 ||
             zeroed_extents_.find_unknown_blocks(volume_extent, get_extent_blocks(volume_extent)).get_count() != 0 ||
             std::ranges::any_of(entries_, is_writing);
    });
    co_await release_extents(std::move(candidates));
  }
  is_releasing_ = false;
}

Task<> VolumeState::scan_extent(uint64_t volume_extent, TimePoint end_time) {
  const uint64_t version = zeroed_extents_.get_version(volume_extent);
  const auto is_unchanged = [&] { return version != 0 && zeroed_extents_.get_version(volume_extent) == version; };
  std::vector<uint8_t> buffer;
  // Most extents have data in the first block that is read.
  for (uint64_t max_block_count = 1; is_unchanged() && get_time() < end_time; max_block_count = kScanBlockCount) {
    VolumeBlockRange blocks = zeroed_extents_.find_unknown_blocks(volume_extent, get_extent_blocks(volume_extent));
    if (blocks.get_count() == 0) co_return;
    blocks.end = std::min(blocks.end, blocks.begin + max_block_count);
    const uint64_t change_count = zeroed_extents_.get_change_count(volume_extent);
    co_await wait_for_scan_turn(services_.next_scan_time);
    if (is_ending() || services_.sessions.has_excess_loss() || !lane_.can_verify_blocks()) co_return;
    buffer.resize(blocks.get_count() * kBlockSize);
    // A lost write reads as zeros, and the release would zero the parity that holds it (K9).
    const Status status =
        co_await read_part(blocks.begin * kBlockSize, buffer, context_.get_io_deadline(), ReadMode::kRewrite);
    if (!is_unchanged() || !lane_.can_verify_blocks()) co_return;
    const uint64_t zero_count = status.ok() ? count_leading_zero_blocks(buffer) : 0;
    if (zero_count == blocks.get_count()) {
      zeroed_extents_.add_zero_blocks(volume_extent, blocks);
    } else {
      zeroed_extents_.add_data_block(volume_extent, blocks.begin + zero_count, change_count);
    }
  }
}

}  // namespace ecvol
