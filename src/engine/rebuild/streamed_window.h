// The fast path for a window of consecutive, allocated rows in which every row has the same valid members.
//
// It adds each part of a member's answer to the target's blocks and to the syndromes while that part is in the
// processor's cache. Storing k + 1 answers first, and decoding them afterwards, is bound by memory bandwidth.
#pragma once

#include <vector>

#include "engine/rebuild/window_worker.h"

namespace ecvol {

class StreamedWindow {
 public:
  // `buffer` grows as needed.
  StreamedWindow(Array& array, Channels& channels, RowRange rows, std::optional<WindowTarget> target,
                 AlignedBuffer& buffer)
      : array_(array),
        layout_(array.context.layout),
        channels_(channels),
        rows_(rows),
        target_(target),
        buffer_(buffer) {}

  // Returns nothing if the window needs the general path: rows differ, a read failed, or a syndrome is not zero.
  Task<std::optional<WindowResult>> process();

 private:
  struct Patch {
    uint64_t offset = 0;  // In the window.
    uint32_t member = 0;
    Block block;
  };

  bool prepare_sources();
  void add_part(uint32_t member, uint64_t offset, MutableBytes part);
  uint64_t get_size() const { return rows_.get_count() * kBlockSize; }

  Array& array_;
  const Layout& layout_;
  Channels& channels_;
  const RowRange rows_;
  const std::optional<WindowTarget> target_;
  AlignedBuffer& buffer_;     // The syndromes, then the target's blocks.
  uint64_t zeroed_size_ = 0;  // Of each sum.
  BitMask sources_;           // Members.
  std::array<SessionId, kMaxMemberCount> session_ids_{};
  std::vector<Patch> patches_;  // Overlay blocks that replace what the disks return, in offset order.
};

}  // namespace ecvol
