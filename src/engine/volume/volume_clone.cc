// Prepares a volume for its use as a template, and copies a template's blocks into a clone.
#include <algorithm>

#include "engine/volume/volume_state.h"

namespace ecvol {
namespace {

// The tenant's writes to these blocks wait for their copy.
constexpr uint64_t kTemplateCopyBlockCount = 512;

}  // namespace

Task<Status> VolumeState::wait_until_destaged(TimePoint deadline) {
  const auto is_idle = [this] { return entries_.empty() && map_change_count_ == 0; };
  if (!co_await services_.sessions.wait_for_command(changed_, is_idle, deadline))
    co_return context_.make_wait_error("the volume's last writes");
  zeroed_extents_.erase_all_extents();
  const RowPredicate is_own_row = [this, extents = extent_map_.list_own_extents()](uint64_t row) {
    return std::ranges::binary_search(extents, row / context_.layout.get_extent_row_count());
  };
  lane_.verify_undestageable_rows(is_own_row);
  if (co_await lane_.wait_until_trimmed(deadline, is_own_row)) co_return Status{};
  co_return context_.make_wait_error("the destage of the volume's last writes");
}

Task<Result<uint64_t>> VolumeState::copy_template_blocks(TimePoint end_time) {
  const uint64_t end = extent_map_.get_template() != nullptr ? extent_map_.get_template()->get_block_count() : 0;
  const uint64_t max_count = std::min<uint64_t>(kTemplateCopyBlockCount, context_.layout.max_request_block_count);
  for (bool is_expired = false; copied_block_count_ < std::min(end, get_size() / kBlockSize);) {
    if (is_expired) co_return (end - copied_block_count_) * kBlockSize;
    const uint64_t volume_extent = extent_map_.get_extents({copied_block_count_, end}).begin;
    VolumeBlockRange blocks{copied_block_count_, std::min(end, get_extent_blocks(volume_extent).end)};
    if (extent_map_.is_shared(volume_extent)) {
      blocks.end = std::min(blocks.end, blocks.begin + max_count);
      const Status status = co_await write_range(blocks.begin * kBlockSize, blocks.get_count() * kBlockSize,
                                                 {.is_template_copy = true}, entries_.end());
      if (absl::IsDataLoss(status)) {
        co_return make_error(ErrorCode::kDataLoss,
                             "the clone or its template has a bad block in the range at offset={} length={}; overwrite "
                             "the clone's blocks that `ecvol bad-block list` shows for either volume",
                             blocks.begin * kBlockSize, blocks.get_count() * kBlockSize);
      }
      ECVOL_CO_RETURN_IF_ERROR(status);
      is_expired = get_time() >= end_time;
    }
    // Another call may be ahead.
    copied_block_count_ = std::max(copied_block_count_, blocks.end);
  }
  // Such a read would take the template's block for zeros that are written without a marker, or after its deletion.
  co_await wait_for_earlier_reads();
  // An accepted loss of a record undoes its copies, whose blocks would read as zeros without the template.
  if (co_await lane_.wait_until_trimmed(context_.get_io_deadline(), [](uint64_t) { return false; })) co_return 0;
  co_return context_.make_wait_error("the destage of the copies");
}

// The caller's entry excludes all other writes to `blocks`.
Task<Result<std::vector<BlockWrite>>> VolumeState::build_template_copies(VolumeBlockRange blocks,
                                                                         RequestDeadline deadline) {
  std::vector<uint8_t> stored(blocks.get_count() * kBlockSize);
  std::vector<uint8_t> content(stored.size());
  ECVOL_CO_RETURN_IF_ERROR(co_await read_part(blocks.begin * kBlockSize, stored, deadline, ReadMode::kStored));
  ECVOL_CO_RETURN_IF_ERROR(co_await read_part(blocks.begin * kBlockSize, content, deadline, ReadMode::kRewrite));
  std::vector<BlockWrite> writes;
  for (uint64_t block = blocks.begin; block < blocks.end; ++block) {
    const uint64_t offset = (block - blocks.begin) * kBlockSize;
    if (is_all_zero({&stored[offset], kBlockSize}) && !is_all_zero({&content[offset], kBlockSize}))
      writes.push_back({extent_map_.find_block(block).own_address.value(), Block::copy_from(&content[offset])});
  }
  co_return writes;
}

}  // namespace ecvol
