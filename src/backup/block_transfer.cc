#include "backup/block_transfer.h"

#include <algorithm>
#include <cstring>

#include "base/buffer.h"
#include "base/task_group.h"

namespace ecvol {
namespace {

constexpr uint64_t kMaxTransferSize = 256 * kKiB;

class WindowTransfer {
 public:
  WindowTransfer(const ExportClient* source, const ExportClient& target, ByteRange window, bool writes)
      : source_(source), target_(target), window_(window), writes_(writes) {}

  Result<BlockComparison> run(const BlockMask& selected, const AvailabilityCheck& check_availability) {
    if (selected.none()) return result_;
    const Result<BlockMask> source_mask = source_ ? source_->read_mask(window_, check_availability) : BlockMask();
    ECVOL_RETURN_IF_ERROR(source_mask.status());
    const Result<BlockMask> target_mask = target_.read_mask(window_, check_availability);
    ECVOL_RETURN_IF_ERROR(target_mask.status());
    source_allocation_ = *source_mask;
    target_allocation_ = *target_mask;
    BlockMask compared = selected & (source_allocation_ | target_allocation_);
    if (writes_) {
      // Whole holes free the target's extents, and a snapshot keeps no copy of a block that is zero already.
      result_.different = compared & ~source_allocation_;
      ECVOL_RETURN_IF_ERROR(zero_blocks(target_, window_, result_.different));
      compared &= source_allocation_;
    }
    ECVOL_RETURN_IF_ERROR(process_blocks(compared, kMaxTransferSize));
    if (failed_.none()) return result_;
    ECVOL_RETURN_IF_ERROR(check_availability());
    is_repetition_ = true;
    ECVOL_RETURN_IF_ERROR(process_blocks(failed_, kBlockSize));
    ECVOL_RETURN_IF_ERROR(check_availability());
    return result_;
  }

 private:
  size_t get_index(uint64_t offset) const { return (offset - window_.offset) / kBlockSize; }

  void add_range(BlockMask& mask, ByteRange range) const {
    for (size_t index = get_index(range.offset); index < get_index(range.offset + range.length); ++index)
      mask.set(index);
  }

  // Each side is allocated in all blocks of a range, or in none.
  Status process_blocks(const BlockMask& blocks, uint64_t max_length) {
    std::vector<ByteRange> ranges;
    const BlockMask both = source_allocation_ & target_allocation_;
    for (const BlockMask& part : {both, source_allocation_ & ~both, target_allocation_ & ~both})
      std::ranges::move(list_ranges(window_, max_length, blocks & part), std::back_inserter(ranges));
    std::span<const ByteRange> remaining_ranges = ranges;
    std::vector<Task<Status>> workers;
    for (size_t count = std::min(target_.get_queue_depth(), ranges.size()); count > 0; --count)
      workers.push_back(run_worker(remaining_ranges));
    return target_.wait_for_task(run_all_checked(std::move(workers)));
  }

  // An error ends the other workers too.
  Task<Status> run_worker(std::span<const ByteRange>& ranges) {
    while (!ranges.empty()) {
      const Status status = co_await process_range(std::exchange(ranges, ranges.subspan(1)).front());
      if (status.ok()) continue;
      ranges = {};
      co_return status;
    }
    co_return Status();
  }

  Task<Status> process_range(ByteRange range) {
    const size_t first_index = get_index(range.offset);
    std::vector<uint8_t> content(range.length);
    std::vector<uint8_t> old_content(range.length);
    Status status;
    if (source_allocation_[first_index])
      status = co_await source_->run_request(NbdCommand::kRead, range, content.data());
    if (absl::IsDataLoss(status)) {
      add_range(is_repetition_ ? result_.unreadable : failed_, range);
      co_return Status();
    }
    ECVOL_CO_RETURN_IF_ERROR(status);
    if (target_allocation_[first_index])
      status = co_await target_.run_request(NbdCommand::kRead, range, old_content.data());
    const bool is_target_unreadable = absl::IsDataLoss(status);
    if (!is_target_unreadable) ECVOL_CO_RETURN_IF_ERROR(status);
    if (is_target_unreadable && !is_repetition_) {
      add_range(failed_, range);
      co_return Status();
    }
    for (uint32_t begin = 0, end = 0; end <= range.length; end += kBlockSize) {
      if (end < range.length &&
          (is_target_unreadable || std::memcmp(&content[end], &old_content[end], kBlockSize) != 0))
        continue;
      const ByteRange run{range.offset + begin, end - begin};
      add_range(result_.different, run);
      if (writes_ && run.length != 0) ECVOL_CO_RETURN_IF_ERROR(co_await write_run(run, &content[begin]));
      begin = end + kBlockSize;
    }
    co_return Status();
  }

  Task<Status> write_run(ByteRange run, const uint8_t* content) {
    if (is_all_zero({content, run.length})) return target_.run_request(NbdCommand::kWriteZeroes, run);
    result_.written_size += run.length;
    return target_.run_request(NbdCommand::kWrite, run, content);
  }

  const ExportClient* const source_;
  const ExportClient& target_;
  const ByteRange window_;
  const bool writes_;
  BlockMask source_allocation_;
  BlockMask target_allocation_;
  BlockMask failed_;  // The blocks of the ranges that one side could not read, which are repeated one by one.
  bool is_repetition_ = false;
  BlockComparison result_;
};

}  // namespace

std::vector<ByteRange> list_ranges(ByteRange window, uint64_t max_length, const BlockMask& selected) {
  std::vector<ByteRange> ranges;
  if (selected.none()) return ranges;
  for (size_t index = 0; index < window.length / kBlockSize; ++index) {
    if (!selected[index]) continue;
    const uint64_t offset = window.offset + index * kBlockSize;
    if (ranges.empty() || ranges.back().offset + ranges.back().length != offset || ranges.back().length == max_length)
      ranges.push_back({.offset = offset});
    ranges.back().length += kBlockSize;
  }
  return ranges;
}

// One at a time, because a volume runs its long trims one after another.
Status zero_blocks(const ExportClient& target, ByteRange window, const BlockMask& selected) {
  for (const ByteRange range : list_ranges(window, window.length, selected))
    ECVOL_RETURN_IF_ERROR(target.wait_for_task(target.run_request(NbdCommand::kWriteZeroes, range)));
  return {};
}

Result<BlockComparison> compare_blocks(const ExportClient* source, const ExportClient& target, ByteRange window,
                                       const BlockMask& selected, const AvailabilityCheck& check_availability) {
  return WindowTransfer(source, target, window, /*writes=*/false).run(selected, check_availability);
}

Result<BlockComparison> copy_blocks(const ExportClient& source, const ExportClient& target, ByteRange window,
                                    const BlockMask& selected, const AvailabilityCheck& check_availability) {
  return WindowTransfer(&source, target, window, /*writes=*/true).run(selected, check_availability);
}

}  // namespace ecvol
