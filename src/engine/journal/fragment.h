// A journal record, and the self-describing fragments in which it is stored. docs/format.md specifies the bytes.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "engine/format/superblock.h"

namespace ecvol {

inline constexpr size_t kMaxDescriptorSize = 3900;

// The journal does not interpret either part. Every fragment holds the whole descriptor.
struct RecordContent {
  std::vector<uint8_t> descriptor;
  std::vector<Block> payload;
};

struct FragmentHeader {
  uint64_t segment_nonce = 0;  // Random for each use of a segment. Tenant data cannot hold it (J6).
  uint64_t segment_head = 0;   // The journal's earlier segments on this disk hold only lower sequences.
  uint32_t journal = 0;
  uint64_t term = 0;
  uint64_t sequence = 0;
  uint64_t previous_term = 0;      // Of the record before this one.
  uint64_t complete_sequence = 0;  // All fragments of earlier records were durable when this one was sent.
  uint32_t width = 0;              // The number of data fragments; 1 is a mirror.
  uint32_t index = 0;
  uint32_t record_block_count = 0;
  uint32_t payload_crc = 0;
  std::vector<uint8_t> descriptor;

  static void visit_fields(auto& self, auto& archive) {
    archive(self.segment_nonce, self.segment_head, self.journal, self.term, self.sequence, self.previous_term,
            self.complete_sequence, self.width, self.index, self.record_block_count, self.payload_crc, self.descriptor);
  }
  uint32_t get_payload_block_count() const { return divide_rounding_up(record_block_count, width); }
};

// The checksum covers the disk and the offset, so a header is valid only where it was written.
Block encode_fragment_header(const FragmentHeader& header, const Uuid& disk_uuid, uint64_t offset);
std::optional<FragmentHeader> decode_fragment_header(const Block& block, const Uuid& disk_uuid, uint64_t offset,
                                                     const Layout& layout);
uint32_t compute_payload_crc(std::span<const Block> blocks);

// Returns the blocks of the `width` data fragments and the `parity_count` parity fragments, one fragment after the
// other. For a mirror it returns the payload once.
std::vector<Block> encode_fragments(std::vector<Block> payload, uint32_t width, uint32_t parity_count);
// `fragments` holds `header.width` fragments by index.
std::vector<Block> decode_fragments(const FragmentHeader& header,
                                    const std::map<uint32_t, std::vector<Block>>& fragments, uint32_t parity_count);

}  // namespace ecvol
