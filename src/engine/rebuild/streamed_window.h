// The fast path of a rebuild: a window of consecutive, allocated rows with checksums and the same valid members.
//
// It reads k survivors, and passes over their bytes once, in pieces that stay in the processor's cache. A wrong
// survivor makes a decoded data block wrong, so the check of that block covers them all (K2). Parity has no checksum,
// so for a parity block every data block of the row is checked.
#pragma once

#include <vector>

#include "engine/rebuild/window_worker.h"

namespace ecvol {

class StreamedWindow {
 public:
  // `buffer` grows as needed.
  StreamedWindow(Array& array, Channels& channels, RowRange rows, WindowTarget target, AlignedBuffer& buffer)
      : array_(array),
        layout_(array.context.layout),
        channels_(channels),
        rows_(rows),
        target_(target),
        buffer_(buffer) {}

  // Returns nothing if the window needs the general path: rows differ, a read failed, or a block is wrong.
  Task<std::optional<WindowResult>> process();

 private:
  struct Patch {
    uint64_t offset = 0;  // In the window.
    uint32_t member = 0;
    Block block;
  };
  // Rows of one strip, in which the members keep their positions. The masks hold positions.
  struct Piece {
    RowRange rows;
    BitMask sources;
    BitMask sums;
    BitMask checked;
    CodewordBuffers buffers;  // Of the sums.
  };

  bool prepare_sources();
  Task<bool> load_checksums();
  Task<bool> read_sources(bool is_streamed);
  Piece get_piece(uint64_t first_row, uint64_t end_row) const;
  void apply_patches(uint32_t member, uint64_t offset, MutableBytes part) const;
  void add_part(uint32_t member, uint64_t offset, MutableBytes part);
  void check_blocks(RowRange rows, uint32_t position, const uint8_t* blocks);
  void finish_pieces(bool is_streamed);
  uint64_t get_size() const { return rows_.get_count() * kBlockSize; }
  uint8_t* get_source_area(uint32_t member) const {
    return buffer_.data() + (layout_.parity_count + (sources_ & BitMask::make_prefix(member)).get_count()) * get_size();
  }

  Array& array_;
  const Layout& layout_;
  Channels& channels_;
  const RowRange rows_;
  const WindowTarget target_;
  AlignedBuffer& buffer_;  // The target's blocks, p - 1 other sums, and the sources if they cannot be streamed.
  uint64_t zeroed_end_row_ = rows_.begin;  // Of the sums.
  BitMask sources_;                        // Members.
  std::array<SessionId, kMaxMemberCount> session_ids_{};
  std::vector<Patch> patches_;  // Overlay blocks that replace what the disks return, in offset order.
  std::vector<std::optional<RowChecksums>> checksums_;
  bool has_wrong_block_ = false;
};

}  // namespace ecvol
