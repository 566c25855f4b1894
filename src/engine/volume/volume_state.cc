// Reads, and the allocation of extents. volume_write.cc and volume_trim.cc have the writes.
#include "engine/volume/volume_state.h"

#include <algorithm>
#include <cstring>

#include "engine/format/marker_block.h"

namespace ecvol {
namespace {

// A large read is done in parts, so that it neither holds much memory nor occupies the thread for long.
constexpr uint64_t kReadPartSize = 640 * kKiB;
constexpr size_t kConcurrentReadPartCount = 2;
// After a tenth of the timeout: with a slow network or disk, the round trips would otherwise exceed it.
constexpr size_t kLateConcurrentReadPartCount = 12;

struct BlockRead {
  uint64_t block = 0;
  std::optional<uint64_t> fallback_address;  // The template's block, which is read if the first one is zero (V12).
};

}  // namespace

VolumeState::VolumeState(VolumeServices& services, Lane& lane, LatencyRecorders& latencies, ZeroingQueue& zeroing_queue,
                         uint32_t id, uint64_t size)
    : services_(services),
      context_(services.context),
      lane_(lane),
      latencies_(latencies),
      zeroing_queue_(zeroing_queue),
      id_(id),
      extent_map_(context_.layout) {
  set_size(size);
}

void VolumeState::set_size(uint64_t size) {
  extent_map_.resize(size / kBlockSize);
  size_ = size;
}

Status VolumeState::check_range(uint64_t offset, uint64_t length, bool has_payload) const {
  if (context_.scope.is_stopped() || services_.is_closed)
    return absl::AbortedError("the controller is no longer active");
  const uint64_t size = get_size();
  if (offset > size || length > size - offset) {
    return make_error(ErrorCode::kOutOfRange, "offset={} length={} exceeds volume_size={}", offset, length, size);
  }
  const uint64_t max_length = context_.layout.max_request_block_count * kBlockSize;
  if (has_payload && length > max_length) {
    return make_error(ErrorCode::kInvalidArgument, "length={} exceeds max_request_size={}", length, max_length);
  }
  if (services_.is_map_complete) return {};
  const VolumeBlockRange blocks{offset / kBlockSize, divide_rounding_up(offset + length, kBlockSize)};
  // The template's unmapped extents may hold data too.
  const auto is_known = [this](BlockMapping mapping) {
    return mapping.own_address && (mapping.template_address || extent_map_.get_template() == nullptr);
  };
  if (extent_map_.count_blocks(blocks, is_known) == blocks.get_count() && !trimmed_blocks_.overlaps(blocks) &&
      !awaits_resumed_trim(blocks))
    return {};
  return make_error(ErrorCode::kDataLoss,
                    "the catalog is damaged, so the unmapped range at offset={} length={} may hold data", offset,
                    length);
}

Task<Status> VolumeState::confirm_authority(RequestDeadline deadline) {
  if (!services_.checkpointer.has_lease())
    ECVOL_CO_RETURN_IF_ERROR(co_await services_.checkpointer.wait_for_lease(deadline));
  co_return check_range(0, 0, false);
}

Task<Status> VolumeState::confirm_error(Status error, RequestDeadline deadline) {
  ECVOL_CO_RETURN_IF_ERROR(co_await confirm_authority(deadline.limit_to(context_.get_io_deadline())));
  co_return error;
}

Task<Status> VolumeState::wait_for_failed_writes(VolumeBlockRange blocks, RequestDeadline deadline) {
  // The write will commit when the disks return, so the old data is no answer (J8).
  const auto is_resolved = [&] {
    return std::ranges::none_of(
        entries_, [&](const WriteEntry& entry) { return entry.is_failed && entry.blocks.overlaps(blocks); });
  };
  if (co_await wait_for_writes(changed_, is_resolved, deadline, blocks)) co_return Status{};
  co_return context_.make_wait_error("the outcome of a failed write to the same range");
}

Task<Status> VolumeState::read_bytes(uint64_t offset, MutableBytes buffer, Duration queue_duration) {
  if (const Status status = check_range(offset, buffer.size(), true); !status.ok())
    co_return co_await confirm_error(status);
  const TimePoint start_time = get_time();
  BlockageRecord blockage;
  const RequestDeadline deadline{get_deadline(start_time, queue_duration), &blockage};
  if (failed_count_ != 0) {
    ECVOL_CO_RETURN_IF_ERROR(co_await wait_for_failed_writes(
        {offset / kBlockSize, divide_rounding_up(offset + buffer.size(), kBlockSize)}, deadline));
  }
  if (buffer.size() <= kReadPartSize) {
    ECVOL_CO_RETURN_IF_ERROR(co_await read_part(offset, buffer, deadline));
  } else {
    for (uint64_t done = 0; done < buffer.size();) {
      std::vector<Task<Status>> parts;
      const bool is_late = get_time() > start_time + context_.timeouts.late_request_duration;
      while (done < buffer.size() &&
             parts.size() < (is_late ? kLateConcurrentReadPartCount : kConcurrentReadPartCount)) {
        const uint64_t length = std::min(buffer.size() - done, kReadPartSize - (offset + done) % kBlockSize);
        parts.push_back(read_part(offset + done, buffer.subspan(done, length), deadline));
        done += length;
      }
      ECVOL_CO_RETURN_IF_ERROR(co_await run_all_checked(std::move(parts)));
      co_await yield_execution();
    }
  }
  ECVOL_CO_RETURN_IF_ERROR(co_await confirm_authority(deadline));
  latencies_.reads.record_latency(get_time() - start_time);
  co_return Status{};
}

Task<Status> VolumeState::read_part(uint64_t offset, MutableBytes buffer, RequestDeadline deadline, ReadMode mode) {
  const uint64_t end = offset + buffer.size();
  const auto copy_block = [&](uint64_t block, const Block& content) {
    const uint64_t begin = std::max(offset, block * kBlockSize);
    std::memcpy(buffer.data() + (begin - offset), content.data() + begin % kBlockSize,
                std::min(end, (block + 1) * kBlockSize) - begin);
  };
  const auto read_entry = enter_read_epoch();
  absl::InlinedVector<BlockRead, 4> reads;
  absl::InlinedVector<uint64_t, 4> addresses;
  for (uint64_t block = offset / kBlockSize; !buffer.empty() && block * kBlockSize < end; ++block) {
    auto [address, fallback_address] = extent_map_.find_block(block);
    if (mode == ReadMode::kStored || block < copied_block_count_) fallback_address.reset();
    if (fallback_address && (!address || lane_.is_block_known_zero(*address)))
      address = std::exchange(fallback_address, std::nullopt);
    if (address && !trimmed_blocks_.overlaps({block, block + 1})) {
      reads.push_back({block, fallback_address});
      addresses.push_back(*address);
    } else {
      copy_block(block, Block::get_zero_block());
    }
  }
  const auto consume_block = [&](size_t index, const Block& content) {
    if (reads[index].fallback_address && is_all_zero(content.get_bytes())) return;
    reads[index].fallback_address.reset();
    const bool is_marker = mode != ReadMode::kStored && is_zero_marker(context_.hash, addresses[index], content.data());
    copy_block(reads[index].block, is_marker ? Block::get_zero_block() : content);
  };
  // A second pass reads the template.
  while (!addresses.empty()) {
    Status status = co_await lane_.read_blocks(addresses, consume_block, deadline, mode != ReadMode::kTenant);
    if (absl::IsDataLoss(status)) co_return co_await confirm_error(status, deadline);
    if (!status.ok()) co_return status;
    addresses.clear();
    for (const BlockRead read : reads) {
      if (!read.fallback_address) continue;
      reads[addresses.size()] = {read.block, std::nullopt};
      addresses.push_back(*read.fallback_address);
    }
    reads.resize(addresses.size());
  }
  co_return Status{};
}

Task<> VolumeState::wait_for_earlier_reads() {
  const uint64_t epoch = first_read_epoch_ + read_counts_.size();
  read_counts_.push_back(0);
  co_await changed_.wait_until([&] {
    for (; first_read_epoch_ < epoch && read_counts_.front() == 0; ++first_read_epoch_) read_counts_.pop_front();
    return first_read_epoch_ >= epoch;
  });
}

Task<Result<std::vector<AllocationRun>>> VolumeState::get_allocation(uint64_t offset, uint64_t length) {
  if (const Status status = check_range(offset, length, false); !status.ok()) co_return co_await confirm_error(status);
  std::vector<AllocationRun> runs = list_allocation_runs(
      offset, length, [this](uint64_t block) { return extent_map_.find_block(block).may_hold_data(); });
  ECVOL_CO_RETURN_IF_ERROR(co_await confirm_authority(context_.get_io_deadline()));
  co_return runs;
}

std::vector<AllocationRun> VolumeState::list_allocation_runs(
    uint64_t offset, uint64_t length, absl::FunctionRef<bool(uint64_t block)> is_allocated) const {
  const uint64_t extent_size = context_.layout.get_extent_size();
  std::vector<AllocationRun> runs;
  for (const uint64_t end = offset + length; offset < end;) {
    const bool is_run_allocated = is_allocated(offset / kBlockSize);
    if (runs.empty() || runs.back().is_allocated != is_run_allocated) runs.push_back({0, is_run_allocated});
    const uint64_t run_end = std::min(end, (offset / extent_size + 1) * extent_size);
    runs.back().length += run_end - std::exchange(offset, run_end);
  }
  return runs;
}

// The only free extents may be released ones, whose zeroing waits for earlier reads, for their held rows (A12)
// and for the catalog's destage.
bool VolumeState::is_allocation_blocked(RequestDeadline deadline) const {
  const bool has_held_row = services_.sessions.held_write_time.load() >= get_time() - context_.options.absence_timeout;
  return are_writes_blocked() || (get_time() >= deadline.time && (lane_.has_blocked_row() || has_held_row));
}

Task<Status> VolumeState::map_extents(VolumeBlockRange blocks, RequestDeadline deadline, bool is_shared_only) {
  using State = ExtentMap::State;
  const VolumeExtentRange extents = extent_map_.get_extents(blocks);
  const auto find_missing_extent = [&](uint64_t index) {
    while (index < extents.end &&
           (extent_map_.get_state(index) != State::kUnmapped || (is_shared_only && !extent_map_.is_shared(index)))) {
      ++index;
    }
    return index;
  };
  const auto is_blocked = [&] { return is_allocation_blocked(deadline); };
  do {
    // The caller's entry keeps further releases off these extents.
    for (const State pending_state : {State::kReleasing, State::kAllocating}) {
      for (uint64_t index = find_missing_extent(extents.begin);
           pending_state == State::kAllocating && index < extents.end; index = find_missing_extent(index + 1)) {
        context_.scope.get_tasks().spawn(allocate_extent(index));
      }
      const auto is_finished = [&] { return !extent_map_.has_state(blocks, pending_state); };
      if (!co_await services_.sessions.wait_for_request(changed_, is_finished, deadline, is_blocked))
        co_return context_.make_wait_error("the allocation of an extent");
    }
    if (find_missing_extent(extents.begin) == extents.end) co_return Status{};
    // An allocation fails while every released extent waits for an undetermined row (W4).
  } while (!services_.sessions.try_expire_request(deadline, get_time(), /*is_blocked=*/true) &&
           co_await context_.scope.sleep_for(context_.timeouts.expiry_check_interval));
  co_return context_.make_wait_error("the allocation of an extent");
}

Task<> VolumeState::allocate_extent(uint32_t volume_extent) {
  extent_map_.start_allocation(volume_extent);
  ++map_change_count_;
  const Result<uint32_t> extent = co_await services_.allocate_extent(id_, volume_extent);
  extent.ok() ? extent_map_.map_extent(volume_extent, *extent) : extent_map_.unmap_extent(volume_extent);
  --map_change_count_;
  changed_.notify_all();
}

Task<> VolumeState::retire_volume() {
  is_retired_ = true;
  co_await changed_.wait_until([this] { return entries_.empty() && map_change_count_ == 0; });
  co_await wait_for_last_save();
}

}  // namespace ecvol
