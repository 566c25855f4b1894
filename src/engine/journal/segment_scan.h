// Reads one member's journal region.
#pragma once

#include <functional>
#include <vector>

#include "engine/journal/fragment.h"
#include "engine/session/channels.h"

namespace ecvol {

struct SegmentStart {
  uint32_t segment = 0;
  FragmentHeader header;
};

// Belongs to the executor of its channels. The methods fail only if the session ends.
class SegmentScan {
 public:
  using FragmentHandler = std::function<void(uint32_t segment, FragmentHeader header, std::vector<Block> payload)>;

  SegmentScan(const Layout& layout, Channels& channels, uint32_t member, Session session)
      : layout_(layout), channels_(channels), member_(member), session_(std::move(session)) {}

  // The segments that may hold records at or after the tails of `states`.
  Task<Result<std::vector<SegmentStart>>> find_live_segments(const std::vector<JournalState>& states);
  // Passes each intact fragment of `segments` to `handler`.
  Task<Status> read_fragments(const std::vector<SegmentStart>& segments, const FragmentHandler& handler);
  // Whether a media error may have hidden a fragment.
  bool is_damaged() const { return is_damaged_; }

 private:
  // An unreadable block is null.
  Task<Result<std::vector<Block>>> read_blocks(uint64_t offset, uint32_t block_count);
  Task<Status> read_chain(const SegmentStart& start, const FragmentHandler& handler);

  const Layout& layout_;
  Channels& channels_;
  const uint32_t member_;
  const Session session_;
  bool is_damaged_ = false;
};

}  // namespace ecvol
