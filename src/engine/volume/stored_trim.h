// A volume's trim in progress, as the catalog stores it (V8).
#pragma once

#include <optional>

#include "engine/format/layout.h"

namespace ecvol {

// Of a trim with partial blocks.
enum class TrimStage : uint8_t {
  kPrepared,      // It commits with the journal record that zeroes those blocks.
  kCommitted,     // A takeover could not read them, so they are zeroed when they return.
  kPartialBlocks  // Only that is left to do, and the whole blocks may have been written again.
};

// Without partial blocks it is committed: `blocks` read as zeros whatever their extents hold.
struct StoredTrim {
  bool has_partial_blocks() const { return head_size != 0 || tail_size != 0; }
  bool is_prepared() const { return has_partial_blocks() && stage == TrimStage::kPrepared; }
  uint64_t get_offset() const { return blocks.begin * kBlockSize - head_size; }
  uint64_t get_length() const { return head_size + blocks.get_count() * kBlockSize + tail_size; }
  VolumeBlockRange get_touched_blocks() const {
    return {blocks.begin - (head_size != 0 ? 1 : 0), blocks.end + (tail_size != 0 ? 1 : 0)};
  }

  VolumeBlockRange blocks{};  // The whole ones.
  uint64_t head_size = 0;     // The bytes before them, fewer than a block.
  uint64_t tail_size = 0;     // The bytes after them.
  // The XOR of the checksum entries that the partial blocks had before the trim.
  std::optional<uint32_t> old_entries{};
  TrimStage stage = TrimStage::kPrepared;
};

struct TrimStoreResult {
  bool is_stored = false;
  size_t other_trim_count = 0;  // If the volume table is full: the trims whose end will free space in it.
};

}  // namespace ecvol
