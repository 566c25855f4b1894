// Where everything is on a member, and how array blocks map to members. docs/format.md describes the result.
//
// Terms: a `member` is a disk's index in the set; a `position` is an index in a row's codeword, with the data at 0 to
// k - 1; a `row` is a block index in a member's stripe area; an `address` is a block index in the array.
#pragma once

#include "base/bit_mask.h"
#include "base/status.h"
#include "engine/format/options.h"

namespace ecvol {

inline constexpr uint32_t kMaxMemberCount = 32;
inline constexpr uint32_t kMaxParityCount = 4;
inline constexpr uint32_t kMaxMirrorCount = 8;
inline constexpr uint32_t kMaxSlotCount = kMaxMemberCount + kMaxMirrorCount;
inline constexpr uint32_t kMaxLaneCount = 17;
inline constexpr uint64_t kSuperblockSlotSize = 16 * kKiB;
inline constexpr uint64_t kStateLogOffset = 2 * kSuperblockSlotSize;
inline constexpr uint64_t kVolumeEntrySize = 256;
inline constexpr uint64_t kExtentEntriesPerBlock = kBlockSize / sizeof(uint64_t);

// `Unit` only keeps ranges of different things from converting to each other.
template <typename Unit>
struct UnitRange {
  uint64_t begin = 0;
  uint64_t end = 0;
  uint64_t get_count() const { return end - begin; }
  bool overlaps(UnitRange other) const { return begin < other.end && other.begin < end; }
  static void visit_fields(auto& self, auto& archive) { archive(self.begin, self.end); }
};
using RowRange = UnitRange<struct RowUnit>;
using VolumeBlockRange = UnitRange<struct VolumeBlockUnit>;
using VolumeExtentRange = UnitRange<struct VolumeExtentUnit>;

struct ExtentRun {
  uint32_t first = 0;
  uint32_t count = 0;
  uint32_t get_end() const { return first + count; }
  bool contains(uint32_t extent) const { return extent >= first && extent < get_end(); }
  bool operator==(const ExtentRun&) const = default;
  static void visit_fields(auto& self, auto& archive) { archive(self.first, self.count); }
};

struct BlockLocation {
  uint64_t row = 0;
  uint32_t position = 0;
};

struct Layout {
  uint32_t data_count = 0;
  uint32_t parity_count = 0;
  uint32_t strip_block_count = 0;
  uint32_t extent_stripe_count = 0;
  uint32_t extent_count = 0;
  uint32_t segment_block_count = 0;
  uint32_t segment_count = 0;
  uint32_t state_log_block_count = 0;  // Of each half.
  uint32_t max_request_block_count = 0;
  uint32_t max_volume_count = 0;

  static void visit_fields(auto& self, auto& archive) {
    archive(self.data_count, self.parity_count, self.strip_block_count, self.extent_stripe_count, self.extent_count,
            self.segment_block_count, self.segment_count, self.state_log_block_count, self.max_request_block_count,
            self.max_volume_count);
  }
  bool operator==(const Layout&) const = default;
  bool is_valid() const;

  uint32_t get_member_count() const { return data_count + parity_count; }
  // A slot holds one disk. The first n hold the members' primaries, and each further one a mirror of any member.
  uint32_t get_slot_count() const { return std::min(get_log_index_count(), get_member_count() + kMaxMirrorCount); }
  // The number of disks whose marks the state log can name.
  uint32_t get_log_index_count() const { return 2 * get_member_count() + 1; }
  BitMask get_all_members() const { return BitMask::make_prefix(get_member_count()); }
  BitMask get_data_positions() const { return BitMask::make_prefix(data_count); }
  BitMask get_parity_positions() const { return get_all_members() - get_data_positions(); }

  uint64_t get_state_log_size() const { return state_log_block_count * kBlockSize; }
  uint64_t get_state_log_offset(uint32_t half) const { return kStateLogOffset + half * get_state_log_size(); }
  uint64_t get_segment_offset(uint64_t segment) const {
    return get_state_log_offset(2) + segment * segment_block_count * kBlockSize;
  }
  uint64_t get_row_offset(uint64_t row) const {
    return round_up(get_segment_offset(segment_count), strip_block_count * kBlockSize) + row * kBlockSize;
  }
  uint64_t get_required_disk_size() const { return get_row_offset(get_row_count()); }

  uint64_t get_extent_row_count() const { return uint64_t{extent_stripe_count} * strip_block_count; }
  uint64_t get_extent_block_count() const { return get_extent_row_count() * data_count; }
  uint64_t get_extent_size() const { return get_extent_block_count() * kBlockSize; }
  uint64_t get_row_count() const { return extent_count * get_extent_row_count(); }
  uint64_t get_block_count() const { return get_row_count() * data_count; }

  // One copy of the catalog: a header block, the volume table and the extent map.
  uint64_t get_extent_map_block() const {
    return 1 + divide_rounding_up(max_volume_count * kVolumeEntrySize, kBlockSize);
  }
  uint64_t get_catalog_block_count() const {
    return get_extent_map_block() + divide_rounding_up(extent_count, kExtentEntriesPerBlock);
  }
  uint64_t get_catalog_extent_count() const {
    return divide_rounding_up(get_catalog_block_count(), get_extent_block_count());
  }
  uint64_t get_first_volume_extent() const { return 2 * get_catalog_extent_count(); }
  uint64_t get_capacity() const { return (extent_count - get_first_volume_extent()) * get_extent_size(); }

  BlockLocation locate_block(uint64_t address) const {
    const uint64_t strip = address / strip_block_count;
    return {strip / data_count * strip_block_count + address % strip_block_count,
            static_cast<uint32_t>(strip % data_count)};
  }
  uint64_t get_address(BlockLocation location) const {
    return (location.row / strip_block_count * data_count + location.position) * strip_block_count +
           location.row % strip_block_count;
  }
  uint32_t get_rotation(uint64_t row) const { return row / strip_block_count % get_member_count(); }
  uint32_t get_member(uint64_t row, uint32_t position) const {
    return (position + get_rotation(row)) % get_member_count();
  }
  uint32_t get_position(uint64_t row, uint32_t member) const {
    return (member + get_member_count() - get_rotation(row)) % get_member_count();
  }
  // The positions that `members` have in `row`.
  BitMask get_positions(uint64_t row, BitMask members) const {
    const uint64_t bits = (members & get_all_members()).bits;
    const uint32_t rotation = get_rotation(row);
    return BitMask{(bits >> rotation) | (bits << (get_member_count() - rotation))} & get_all_members();
  }

  // A record and its header fit one segment even when it is mirrored.
  uint32_t get_max_record_block_count() const { return segment_block_count - 1; }
  uint32_t get_request_part_block_count() const { return std::min(64U, get_max_record_block_count()); }
  // A record never needs more than k members, so it can complete after any p failures.
  uint32_t get_max_record_width() const { return data_count - parity_count; }
  uint32_t get_min_wide_record_width() const { return std::max(1U, get_max_record_width() - 1); }
  // The most blocks that a fragment of a wide record takes, with its header.
  uint32_t get_wide_fragment_block_count(uint32_t record_block_count) const {
    return 1 + divide_rounding_up(record_block_count, get_min_wide_record_width());
  }
  // The most journal blocks that one part of a large request takes on one member, with its share of a segment's unused
  // end.
  uint64_t get_request_part_journal_block_count() const;
  // Includes the catalog's lane.
  uint32_t get_max_lane_count() const;
};

Status validate_geometry(uint32_t data_count, uint32_t parity_count);
Result<Layout> compute_layout(const FormatOptions& options, uint64_t disk_size);

}  // namespace ecvol
