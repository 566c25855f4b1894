// Divides a member's journal region into the segments that hold fragments and the segment table.
#pragma once

#include "base/byte_range.h"
#include "engine/format/metadata_layout.h"

namespace ecvol {

// The table takes the last segments, and has one block for each other segment: a copy of its first header. So no single
// damaged block hides a chain, or leaves open whether a segment is in use (J9). A set of format version 1 gets its
// table at the first start with empty journals, because its fragments may be in any segment.
class SegmentMap {
 public:
  SegmentMap(const Layout& layout, bool has_table) : layout_(&layout), has_table_(has_table) {}

  bool has_table() const { return has_table_; }
  uint32_t get_segment_count() const {
    const uint32_t count = layout_->segment_count;
    return has_table_ ? count - divide_rounding_up(count, layout_->segment_block_count + 1) : count;
  }
  uint64_t get_entry_offset(uint32_t segment) const {
    return layout_->get_segment_offset(get_segment_count()) + segment * kBlockSize;
  }
  // The segment and its table entry. The last segment also gets the unused blocks before the stripe area, so the ranges
  // of all segments cover the region, except for the metadata segments.
  std::vector<ByteRange> list_ranges(uint32_t segment) const {
    std::vector<ByteRange> ranges;
    if (!is_metadata_segment(*layout_, segment)) {
      ranges.push_back(
          {layout_->get_segment_offset(segment), static_cast<uint32_t>(layout_->segment_block_count * kBlockSize)});
    }
    const uint64_t begin = get_entry_offset(has_table_ ? segment : 0);
    const uint64_t end =
        segment + 1 == get_segment_count() ? layout_->get_row_offset(0) : begin + (has_table_ ? kBlockSize : 0);
    if (end > begin) ranges.push_back({begin, static_cast<uint32_t>(end - begin)});
    return ranges;
  }

 private:
  const Layout* layout_;
  bool has_table_;
};

}  // namespace ecvol
