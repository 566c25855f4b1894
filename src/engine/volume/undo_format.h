// The content of an undo log's extents. docs/format.md specifies the bytes.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "engine/format/layout.h"

namespace ecvol {

inline constexpr uint64_t kUndoKeysPerBlock = 509;

enum class UndoKind : uint8_t {
  kCopy = 1,  // The extent's next slot has the old content.
  kZero = 2,
  kLost = 3,  // The old content was unreadable, or no snapshot needs it.
};

struct UndoKey {
  bool operator==(const UndoKey&) const = default;

  uint64_t block = 0;  // Of the volume.
  UndoKind kind = UndoKind::kCopy;
};

// The place of the next key. Slots fill an extent from its start, and key blocks from its end.
struct UndoPosition {
  auto operator<=>(const UndoPosition&) const = default;
  uint64_t get_key_block_index() const { return key_count / kUndoKeysPerBlock; }
  uint64_t count_used_blocks() const { return slot_count + divide_rounding_up(key_count, kUndoKeysPerBlock); }
  UndoPosition add_key(UndoKind kind) const {
    return {extent_index, key_count + 1, slot_count + (kind == UndoKind::kCopy ? 1 : 0)};
  }

  uint32_t extent_index = 0;  // Within the log.
  uint64_t key_count = 0;     // Both count within that extent.
  uint64_t slot_count = 0;
};

// The extents that suffice for `count` keys with copies.
inline uint64_t count_undo_extents(const Layout& layout, uint64_t count) {
  const uint64_t block_count = layout.get_extent_block_count();
  return divide_rounding_up(count, block_count - divide_rounding_up(block_count, kUndoKeysPerBlock + 1));
}

// The position after one more key, which starts the next extent if it does not fit.
inline UndoPosition append_undo_key(const Layout& layout, UndoPosition position, UndoKind kind) {
  const bool fits = position.add_key(kind).count_used_blocks() <= layout.get_extent_block_count();
  return (fits ? position : UndoPosition{position.extent_index + 1}).add_key(kind);
}

// The space of `key_count` keys of which `copy_count` have a copy, in units of a key.
inline uint64_t get_undo_weight(uint64_t key_count, uint64_t copy_count) {
  return key_count + copy_count * kUndoKeysPerBlock;
}

// A log starts its next extent only after keys of this weight, unless it cannot find its end at a takeover.
inline uint64_t get_extent_weight(const Layout& layout) {
  return (layout.get_extent_block_count() - 1) * kUndoKeysPerBlock;
}

// The extents that suffice for keys of that weight in any order.
inline uint64_t count_extents_for_weight(const Layout& layout, uint64_t weight) {
  return divide_rounding_up(weight, get_extent_weight(layout));
}

// The extents of a log that is at `head` and gets `key_count` further keys, which may have copies.
inline uint64_t count_extents_after(const Layout& layout, UndoPosition head, uint64_t key_count, bool may_copy) {
  const uint64_t copy_count = head.slot_count + (may_copy ? key_count : 0);
  const UndoPosition end{head.extent_index, head.key_count + key_count, copy_count};
  if (end.key_count == 0) return head.extent_index;
  if (end.count_used_blocks() <= layout.get_extent_block_count()) return head.extent_index + 1;
  return head.extent_index + count_extents_for_weight(layout, get_undo_weight(end.key_count, copy_count));
}

// Slots fill one row after another, so that their destage reads nothing.
inline uint64_t get_slot_address(const Layout& layout, uint32_t extent, uint64_t slot) {
  return layout.get_address({extent * layout.get_extent_row_count() + slot / layout.data_count,
                             static_cast<uint32_t>(slot % layout.data_count)});
}
inline uint64_t get_key_block_address(const Layout& layout, uint32_t extent, uint64_t key_block_index) {
  return get_slot_address(layout, extent, layout.get_extent_block_count() - 1 - key_block_index);
}

struct KeyBlockId {
  bool operator==(const KeyBlockId&) const = default;

  uint32_t log_id = 0;
  uint32_t extent_index = 0;
  uint32_t key_block_index = 0;
};

// A key block in memory, to which keys are appended.
class KeyBlock {
 public:
  // A block of zeros has no keys. Nothing if `block` is malformed or has another id.
  static std::optional<KeyBlock> decode_block(KeyBlockId id, const Block& block);
  Block encode_block(KeyBlockId id) const;

  size_t get_key_count() const { return words_.size(); }
  bool is_full() const { return words_.size() == kUndoKeysPerBlock; }
  UndoKey get_key(size_t index) const { return {words_[index] >> 2, static_cast<UndoKind>(words_[index] & 3)}; }
  void append_key(UndoKey key) { words_.push_back(key.block << 2 | static_cast<uint64_t>(key.kind)); }

 private:
  std::vector<uint64_t> words_;
};

}  // namespace ecvol
