#include "engine/format/layout.h"

#include <algorithm>
#include <bit>

#include "base/units.h"
#include "engine/format/metadata_layout.h"

namespace ecvol {
namespace {

// Bounds the extent map at 8 MiB.
constexpr uint64_t kMaxDefaultExtentCount = uint64_t{1} << 20;

bool is_in_range(uint64_t value, uint64_t minimum, uint64_t maximum) {
  return value >= minimum && value <= maximum;
}

// The reserves of JournalFloors, a margin, and the largest request. Existing sets fix this formula.
uint64_t get_required_segment_count(const Layout& layout, uint32_t lane_count) {
  const uint64_t part_count =
      divide_rounding_up(layout.max_request_block_count + 1, layout.get_request_part_block_count());
  return 14 * lane_count + 4 +
         divide_rounding_up(part_count * layout.get_request_part_journal_block_count(), layout.segment_block_count);
}

bool are_unit_sizes_valid(const Layout& layout) {
  return is_in_range(layout.strip_block_count, 1, 256) && is_in_range(layout.segment_block_count, 8, 1024) &&
         is_in_range(layout.state_log_block_count, 1, 65536) && is_in_range(layout.max_request_block_count, 1, 8192) &&
         is_in_range(layout.max_volume_count, 1, 65536);
}

}  // namespace

uint64_t Layout::get_request_part_journal_block_count() const {
  const uint64_t fragment_block_count = get_wide_fragment_block_count(get_request_part_block_count());
  return divide_rounding_up(segment_block_count, segment_block_count / fragment_block_count);
}

uint32_t Layout::get_max_lane_count() const {
  uint32_t lane_count = kMaxLaneCount;
  while (lane_count > 0 && get_required_segment_count(*this, lane_count) > segment_count) --lane_count;
  return lane_count;
}

bool Layout::is_valid() const {
  return validate_geometry(data_count, parity_count).ok() && are_unit_sizes_valid(*this) &&
         is_in_range(extent_stripe_count, 1, 1 << 16) && is_in_range(extent_count, 1, 1 << 24) &&
         segment_count <= 65536 && get_max_lane_count() >= 2 && extent_count > get_first_volume_extent();
}

Status validate_geometry(uint32_t data_count, uint32_t parity_count) {
  if (!is_in_range(parity_count, 1, kMaxParityCount)) {
    return make_error(ErrorCode::kInvalidArgument, "parity count {} is not between 1 and {}", parity_count,
                      kMaxParityCount);
  }
  if (data_count <= parity_count) {
    return make_error(ErrorCode::kInvalidArgument, "data count {} is not greater than parity count {}", data_count,
                      parity_count);
  }
  if (data_count > kMaxMemberCount - parity_count) {
    return make_error(ErrorCode::kInvalidArgument, "data count {} plus parity count {} exceeds {} members", data_count,
                      parity_count, kMaxMemberCount);
  }
  return {};
}

Result<Layout> compute_layout(const FormatOptions& options, uint64_t disk_size) {
  ECVOL_RETURN_IF_ERROR(validate_geometry(options.data_count, options.parity_count));
  const auto choose = [](uint64_t requested, uint64_t automatic) { return requested != 0 ? requested : automatic; };
  // A size that is not a whole number of blocks becomes 0, which no field allows.
  const auto to_block_count = [](uint64_t size) {
    return static_cast<uint32_t>(size % kBlockSize == 0 && size <= kGiB ? size / kBlockSize : 0);
  };
  const uint64_t journal_size = std::clamp(disk_size / 5, 16 * kMiB, 2 * kGiB);
  const uint64_t segment_size =
      choose(options.segment_size, std::clamp(std::bit_floor(journal_size / 128), 128 * kKiB, 4 * kMiB));
  Layout layout{
      .data_count = options.data_count,
      .parity_count = options.parity_count,
      .strip_block_count = to_block_count(options.strip_size),
      .segment_block_count = to_block_count(segment_size),
      .state_log_block_count =
          to_block_count(kDiskEdgeSize + choose(options.state_log_size,
                                                std::clamp(std::bit_floor(disk_size / 256), 256 * kKiB, 64 * kMiB))),
      .max_request_block_count = to_block_count(options.max_request_size),
      .max_volume_count = options.max_volume_count,
  };
  const auto make_range_error = [&] {
    return make_error(ErrorCode::kInvalidArgument,
                      "a format option is out of range: strip_size={} extent_stripe_count={} segment_size={} "
                      "segment_count={} state_log_size={} max_request_size={} max_volume_count={}",
                      options.strip_size, options.extent_stripe_count, options.segment_size, options.segment_count,
                      options.state_log_size, options.max_request_size, options.max_volume_count);
  };
  if (!are_unit_sizes_valid(layout)) return make_range_error();
  layout.segment_count =
      std::max(choose(options.segment_count, journal_size / segment_size), get_required_segment_count(layout, 2));
  const uint64_t stripe_count =
      (disk_size - std::min(disk_size, layout.get_row_offset(0) + kDiskEdgeSize)) / options.strip_size;
  layout.extent_stripe_count =
      choose(options.extent_stripe_count,
             std::max<uint64_t>(4, std::bit_ceil(divide_rounding_up(stripe_count, kMaxDefaultExtentCount))));
  layout.extent_count = std::min<uint64_t>(stripe_count / layout.extent_stripe_count, UINT32_MAX);
  if (layout.extent_count <= layout.get_first_volume_extent()) {
    layout.extent_count = layout.get_first_volume_extent() + 1;
    return make_error(ErrorCode::kInvalidArgument, "disk size {} is too small: a {}+{} set needs at least {}",
                      format_size(disk_size), options.data_count, options.parity_count,
                      format_size_with_bytes(layout.get_required_disk_size() + kDiskEdgeSize));
  }
  if (!layout.is_valid()) return make_range_error();
  return layout;
}

}  // namespace ecvol
