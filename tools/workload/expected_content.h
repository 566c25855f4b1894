// The versions that each sector of a volume may legally hold.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <string>
#include <vector>

#include "base/byte_range.h"
#include "tools/test_data/sector_content.h"
#include "tools/workload/load_generator.h"

namespace ecvol {

enum class ContentFormat : uint8_t {
  kLabelledSectors,  // See sector_content.h.
  kPeriodicBlocks,   // See periodic_block.h. Ranges are whole blocks, and the initial content is zeros.
};

// A write is a candidate for a sector from its start. It stops being one when a write that started after its end is
// acknowledged, or when a read that started after its end returns another version. A read must return, for each sector,
// a candidate from the time of its start or a later write, and must not mix two writes that overlap within a block.
//
// A logical clock orders the events, and a write's version is the clock at its start. Ranges are multiples of
// kLabelledSectorSize. Not thread-safe.
class ExpectedContent {
 public:
  struct Candidate {
    uint64_t block_index = 0;
    uint64_t version = 0;
    uint64_t end_clock = 0;
    uint8_t sector_mask = 0;
  };
  using Candidates = absl::InlinedVector<Candidate, 2>;

  struct PendingRead {
    ByteRange range;
    uint64_t start_clock = 0;
    Candidates candidates;  // In block order.
  };

  struct ReadVerdict {
    uint64_t checked_block_count = 0;
    uint64_t wrong_block_count = 0;
    std::string first_problem;
  };

  // `first_version` must be positive, and higher than every version that an earlier model wrote to the volume.
  ExpectedContent(std::string name, uint64_t size, InitialContent initial_content, uint64_t first_version,
                  ContentFormat format = ContentFormat::kLabelledSectors);

  // Switches to an array of versions, which is smaller and faster once most blocks are written.
  void use_dense_versions();

  // Fills `data` and returns the version.
  uint64_t begin_write(ByteRange range, MutableBytes data);
  void end_write(ByteRange range, uint64_t version, bool is_acknowledged);
  PendingRead begin_read(ByteRange range);
  // For a successful read. A failed read needs no call.
  ReadVerdict end_read(const PendingRead& read, Bytes data);

  // The first consecutive written blocks at or after `offset`, up to `max_length` bytes. Empty if there is none.
  ByteRange find_written_range(uint64_t offset, uint32_t max_length) const;

 private:
  using Versions = std::array<uint64_t, kSectorsPerBlock>;
  struct BlockRead {
    uint64_t block_index = 0;
    uint8_t sector_mask = 0;
    const uint8_t* data = nullptr;  // Of the first sector in `sector_mask`.
    std::span<const Candidate> candidates;
    uint64_t start_clock = 0;
  };

  uint64_t find_written_block(uint64_t first_block_index, uint64_t end_block_index) const;
  Candidate get_settled_candidate(uint64_t block_index) const;
  Result<SectorLabel> identify_sector(uint64_t sector_index, const uint8_t* sector) const;
  Result<Versions> identify_versions(const BlockRead& read) const;
  Result<Versions> check_block(const BlockRead& read) const;
  void apply_observation(const BlockRead& read, const Versions& versions);
  void remove_dead_candidates(absl::flat_hash_map<uint64_t, Candidates>::iterator entry);

  std::string name_;
  uint64_t key_;
  uint64_t size_;
  InitialContent initial_content_;
  ContentFormat format_;
  uint64_t first_version_;
  uint64_t clock_;
  // A block with one finished candidate is settled, and its version is in one of these two. Version 0 is the initial
  // content. The B-tree, unlike a hash table, never stalls the thread to grow.
  std::vector<uint64_t> dense_versions_;
  absl::btree_map<uint64_t, uint64_t> sparse_versions_;
  absl::flat_hash_map<uint64_t, Candidates> unsettled_blocks_;
};

}  // namespace ecvol
