// What a controller keeps in memory about the keys of an undo log. The log itself can restore each structure.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <memory>

#include "engine/volume/undo_format.h"

namespace ecvol {

inline constexpr uint64_t kIndexChunkBlockCount = 1024;
// Gets the first block of a chunk, divided by the blocks of a chunk.
using ChunkPredicate = absl::FunctionRef<bool(uint64_t chunk)>;

// A bitmap of a volume's blocks, whose chunks are allocated at their first insertion.
template <uint64_t kChunkBlockCount>
class BlockSet {
 public:
  // Returns whether `block` was missing.
  bool insert_block(uint64_t block);
  // The first of `blocks` that is not in the set, or their end.
  uint64_t find_missing_block(VolumeBlockRange blocks) const;
  bool contains(uint64_t block) const { return find_missing_block({block, block + 1}) != block; }
  // Those of `blocks` that are in the set, in ascending order.
  void visit_blocks(VolumeBlockRange blocks, absl::FunctionRef<void(uint64_t block)> visitor) const;
  void erase_chunks(ChunkPredicate is_erased);
  uint64_t get_memory_size() const;

 private:
  using Chunk = std::array<uint64_t, kChunkBlockCount / 64>;

  absl::flat_hash_map<uint64_t, std::unique_ptr<Chunk>> chunks_;
};

// The blocks that are known to have a key. A missing one only causes a duplicate key.
using SavedBlocks = BlockSet<32768>;
// The blocks that have a committed key. A reader loads one for each log, so a single key must take little memory.
using ChangedBlocks = BlockSet<kIndexChunkBlockCount>;

struct UndoEntry {
  UndoKind kind = UndoKind::kCopy;
  uint64_t address = 0;  // Of the slot, for kCopy.
};

// The first key of each block (N3).
class UndoIndex {
 public:
  // Does nothing if `block` has an entry.
  void insert_entry(uint64_t block, UndoEntry entry);
  std::optional<UndoEntry> find_entry(uint64_t block) const;
  // Whether one of `blocks` has an entry other than kZero.
  bool may_hold_data(VolumeBlockRange blocks) const;
  void erase_chunks(ChunkPredicate is_erased);
  uint64_t get_memory_size() const { return memory_size_; }

 private:
  struct Chunk {
    // Sorts the appended words into the others, and drops those whose block has an earlier one.
    const std::vector<uint64_t>& sort_words();

    // Each has the block's offset in its chunk, the kind and the address, from the highest bit down.
    std::vector<uint64_t> words;
    size_t sorted_count = 0;
  };

  // A load only appends, and the first lookup in a chunk sorts it, while it is in the processor's cache.
  mutable absl::flat_hash_map<uint64_t, Chunk> chunks_;
  uint64_t memory_size_ = 0;
};

}  // namespace ecvol
