// Journal records, and the self-describing fragments in which they are stored. docs/format.md specifies the bytes.
//
// Terms: a `group` is one or more records that are erasure-coded together; a `stream` is the groups of one writer. A
// stream whose index is below the journal count holds only the journal of that index, and any other is shared by lanes.
// Only version 2.0.0 wrote shared streams and groups of several records, and recovery still reads them (J11).
#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <optional>
#include <vector>

#include "engine/format/superblock.h"

namespace ecvol {

inline constexpr size_t kMaxDescriptorSize = 3900;
// Bounds the header of a fragment of any stream, without its records and its slice.
inline constexpr size_t kMaxSharedHeaderSize = 97 + 11 * kMaxLaneCount;

// The journal does not interpret either part. Every fragment holds the whole descriptor.
struct RecordContent {
  std::vector<uint8_t> descriptor;
  std::vector<Block> payload;
};

// For each journal of some fragments, a sequence above all their records.
struct JournalEnds {
  struct Entry {
    uint32_t journal = 0;
    uint64_t end_sequence = 0;
    static void visit_fields(auto& self, auto& archive) { archive(self.journal, self.end_sequence); }
  };

  uint64_t get_end(uint32_t journal) const;
  void raise_end(uint32_t journal, uint64_t end_sequence);
  bool is_trimmed(std::span<const JournalState> states) const;
  static void visit_fields(auto& self, auto& archive) { archive(self.entries); }

  absl::InlinedVector<Entry, 1> entries;
};

// A fragment's position among the fragments of its stream and term on one disk.
struct ChainPosition {
  uint64_t segment_nonce = 0;   // Random for each use of a segment. Tenant data cannot hold it (J6).
  uint64_t segment_serial = 0;  // Higher in later segments.
  JournalEnds earlier_ends;     // Of all earlier fragments, so that recovery can skip them or do without them.

  static void visit_fields(auto& self, auto& archive) {
    archive(self.segment_nonce, self.segment_serial, self.earlier_ends);
  }
};

struct RecordHeader {
  uint32_t journal = 0;
  uint64_t sequence = 0;
  uint64_t previous_term = 0;      // Of the record before this one.
  uint64_t complete_sequence = 0;  // All fragments of earlier records were durable when this one was sent.
  uint32_t block_count = 0;
  std::vector<uint8_t> descriptor;

  static void visit_fields(auto& self, auto& archive) {
    archive(self.journal, self.sequence, self.previous_term, self.complete_sequence, self.block_count, self.descriptor);
  }
  size_t get_max_encoded_size() const { return 36 + descriptor.size(); }
};

struct FragmentHeader {
  ChainPosition position;
  uint64_t term = 0;
  uint32_t stream = 0;
  uint64_t group = 0;  // Unique in the stream and the term.
  uint32_t width = 0;  // The number of data fragments; 1 is a mirror.
  uint32_t index = 0;
  uint64_t payload_checksum = 0;
  absl::InlinedVector<RecordHeader, 1> records;  // Their payloads follow each other in the group's.
  // Empty, or this fragment's share of the blocks that remain after `width` equal parts. It saves a block of padding.
  std::vector<uint8_t> slice;
  // The magic is that of format version 1 or 2, whose CRCs stale bytes can pass. Such a header is never encoded.
  bool has_crcs = false;

  static void visit_fields_before_slice(auto& self, auto& archive) {
    archive(self.position, self.term, self.stream, self.group, self.width, self.index, self.payload_checksum,
            self.records);
  }
  static void visit_fields(auto& self, auto& archive) {
    visit_fields_before_slice(self, archive);
    archive(self.slice);
  }
  uint64_t get_group_block_count() const;
  uint32_t get_payload_block_count() const {
    return slice.empty() ? divide_rounding_up(get_group_block_count(), width) : get_group_block_count() / width;
  }
};

// The checksum covers the disk and the offset, so a header is valid only where it was written.
Block encode_fragment_header(const KeyedHash& hash, const FragmentHeader& header, const Uuid& disk_uuid,
                             uint64_t offset);
// Accepts every format version. A header of version 1 is a group of one record, and its `earlier_ends` omit its own
// segment.
std::optional<FragmentHeader> decode_fragment_header(const KeyedHash& hash, const Block& block, const Uuid& disk_uuid,
                                                     uint64_t offset, const Layout& layout);
uint64_t compute_payload_checksum(const KeyedHash& hash, std::span<const Block> blocks);
bool verify_payload(const KeyedHash& hash, const FragmentHeader& header, std::span<const Block> blocks);

// Returns the blocks of the `width` data fragments and the `parity_count` parity fragments, one fragment after the
// other. For a mirror it returns the payload once.
std::vector<Block> encode_fragments(std::vector<Block> payload, uint32_t width, uint32_t parity_count);
// `fragments` holds `header.width` fragments by index. The result omits the blocks that slices hold.
std::vector<Block> decode_fragments(const FragmentHeader& header,
                                    const std::map<uint32_t, std::vector<Block>>& fragments, uint32_t parity_count);

// The bytes that each of `width` slices takes for the remainder of `block_count` blocks.
inline size_t get_slice_size(uint64_t block_count, uint32_t width) {
  return round_up(divide_rounding_up(block_count % width * kBlockSize, width), 64);
}
// Returns the `width` + `parity_count` slices of `remainder`, one after the other, in the memory of `buffer`.
std::vector<uint8_t> encode_slices(std::span<const Block> remainder, uint32_t width, uint32_t parity_count,
                                   std::vector<uint8_t> buffer = {});
// `slices` holds `header.width` slices by index.
std::vector<Block> decode_slices(const FragmentHeader& header, const std::map<uint32_t, std::vector<uint8_t>>& slices,
                                 uint32_t parity_count);

// Whether the fragment with `header` and `payload` differs from what other fragments of its group determine. They are
// at most `header.width`, and `fragments` and `slices` hold them by index.
bool contradicts_fragments(const FragmentHeader& header, std::span<const Block> payload,
                           const std::map<uint32_t, std::vector<Block>>& fragments,
                           const std::map<uint32_t, std::vector<uint8_t>>& slices, uint32_t parity_count);

}  // namespace ecvol
