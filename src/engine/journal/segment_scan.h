// Finds the fragments in one member's journal region.
#pragma once

#include <functional>
#include <vector>

#include "engine/journal/block_reader.h"
#include "engine/journal/fragment.h"
#include "engine/journal/segment_map.h"

namespace ecvol {

struct SegmentStart {
  uint32_t segment = 0;
  FragmentHeader header;
  bool has_corrupt_copy = false;  // The segment's first block or its table entry is readable and is not `header`.
};

struct ScannedFragment {
  uint32_t segment = 0;
  FragmentHeader header;
  std::optional<std::vector<Block>> payload;  // Nothing if it is unreadable or fails its checksum.
  // Headers and payloads with wrong bytes in the chain, up to this fragment. A crash leaves such damage too, but not
  // before a fragment that was durable.
  uint32_t corruption_count = 0;
};

// The journals of which a stream can hold records.
std::vector<uint32_t> list_stream_journals(uint32_t stream, size_t journal_count);

// Belongs to the executor of its reader. The tasks fail only if the session ends.
class SegmentScan {
 public:
  using FragmentHandler = std::function<void(ScannedFragment)>;

  SegmentScan(const Context& context, SegmentMap map, const BlockReader& reader, const Uuid& disk_uuid,
              const std::vector<JournalState>& states)
      : layout_(context.layout),
        hash_(context.hash),
        map_(map),
        reader_(reader),
        disk_uuid_(disk_uuid),
        states_(states) {}

  // Finds the segments that may hold records at or after the tails.
  Task<Status> find_live_segments();
  const std::vector<SegmentStart>& get_live_segments() const { return live_segments_; }
  // Passes each fragment of those segments to `handler`.
  Task<Status> read_fragments(const FragmentHandler& handler);

  bool has_media_errors() const { return has_unknown_segment_ || !gaps_.empty() || !unreadable_records_.empty(); }
  // Whether a media error may hide a fragment of this record of the journal's current term.
  bool may_hide_record(uint32_t journal, uint64_t sequence) const;

 private:
  // An unreadable block where a chain has a header or ends.
  struct Gap {
    uint32_t stream = 0;
    std::optional<JournalEnds> ends;  // Nothing if no later fragment bounds what it hides.
  };

  std::optional<FragmentHeader> decode_header(const Block& block, uint64_t offset) const;
  bool is_in_live_term(const FragmentHeader& header) const;
  void add_segment_start(uint32_t segment, const Block& first_block, const Block& entry);
  const SegmentStart* find_next_segment(const SegmentStart& start) const;
  Task<Status> read_chain(const SegmentStart& start, const FragmentHandler& handler);
  // Extends `blocks`, the start of the segment, to `block_count` or to the segment's end.
  Task<Status> extend_blocks(uint32_t segment, std::vector<Block>& blocks, uint32_t block_count);

  const Layout& layout_;
  const KeyedHash& hash_;
  const SegmentMap map_;
  BlockReader reader_;
  const Uuid disk_uuid_;
  const std::vector<JournalState>& states_;
  std::vector<SegmentStart> live_segments_;
  bool has_unknown_segment_ = false;
  std::vector<Gap> gaps_;
  std::vector<std::pair<uint32_t, uint64_t>> unreadable_records_;  // Journal and sequence.
};

}  // namespace ecvol
