// What a controller keeps in memory about the keys of an undo log. The log itself can restore both structures.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <memory>

#include "engine/volume/undo_format.h"

namespace ecvol {

// The blocks that are known to have a key. A missing one only causes a duplicate key.
class SavedBlocks {
 public:
  // Returns whether `block` was missing.
  bool insert_block(uint64_t block);
  // The first of `blocks` that is not in the set, or their end.
  uint64_t find_missing_block(VolumeBlockRange blocks) const;
  bool contains(uint64_t block) const { return find_missing_block({block, block + 1}) != block; }

 private:
  static constexpr uint64_t kChunkBlockCount = 32768;
  using Chunk = std::array<uint64_t, kChunkBlockCount / 64>;

  absl::flat_hash_map<uint64_t, std::unique_ptr<Chunk>> chunks_;
};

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
  // In ascending order of the blocks.
  void visit_entries(VolumeBlockRange blocks, absl::FunctionRef<void(uint64_t block, UndoEntry)> visitor) const;
  // Whether one of `blocks` has an entry other than kZero.
  bool may_hold_data(VolumeBlockRange blocks) const;
  uint64_t get_memory_size() const { return memory_size_; }

 private:
  // Each word has the block's offset in its chunk, the kind and the address, from the highest bit down.
  absl::flat_hash_map<uint64_t, std::vector<uint64_t>> sorted_chunks_;
  uint64_t memory_size_ = 0;
};

}  // namespace ecvol
