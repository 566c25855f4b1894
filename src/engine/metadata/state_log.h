// The state log in memory: a snapshot of the marks, followed by their changes.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "engine/metadata/dirty_row_encoder.h"

namespace ecvol {

// The unit in which a long log is read and written.
inline constexpr uint64_t kStateLogPartSize = kMiB;

// The rest of a log's `capacity` is left for the changes.
constexpr uint64_t get_max_snapshot_length(uint64_t capacity) {
  return capacity * 3 / 4;
}

struct StateLog {
  void append_bytes(Bytes added) {
    bytes.insert(bytes.end(), added.begin(), added.end());
    crc = compute_crc32c(added, crc);
  }

  std::vector<uint8_t> bytes;
  uint32_t crc = 0;
  uint64_t snapshot_length = 0;
  bool has_omitted_marks = false;  // That only the checksums find again.
};

// Encodes the marks in short steps, between which they may change. The result is exact once every change since the
// builder's construction has been appended, because a change sets its rows regardless of their previous state.
//
// The result always fits `max_length`, if that is at least 3 KiB. For that, the builder widens the dirty rows (M12),
// and records damage in whole groups of rows (M8), both in the log only. With `has_checksums` it omits a group that is
// only partly damaged, because the checksums find that damage again, and it keeps up to half of the length for the
// dirty rows. Otherwise it widens the damage marks to the group, and only if they alone exceed the length. Before
// that, it omits the redundant marks, and records every row as intact, except in the groups that have a lost block in a
// row that is not. A mark is redundant if a read finds it again without a checksum: the repair mark of an unreadable
// block, and the lost mark of a block that has a repair mark in an intact row.
class SnapshotBuilder {
 public:
  using DamageOverflowHandler = std::function<void(uint32_t slot, RowMark mark)>;

  SnapshotBuilder(const Layout& layout, const Validity& validity, uint64_t max_length, bool has_checksums,
                  DamageOverflowHandler overflow_handler);

  // Works for a few milliseconds. Returns the snapshot when it is complete.
  std::optional<StateLog> encode_next_part();
  bool has_grouped_damage() const;
  // Precedes the first part. The snapshot is then as short as it can be without a widening.
  void omit_redundant_marks();
  // Follows the last part. The number of further rows in which every block can get damage marks without a widening.
  uint64_t count_recordable_rows();
  // Is 1 if the dirty rows are exact.
  uint64_t get_dirty_group_row_count() const { return dirty_rows_.get_max_group_row_count(); }

 private:
  // The rows of one slot that have one damage mark.
  struct EncodedSet {
    uint32_t log_index = 0;
    RowMark mark = RowMark::kRepairable;
    uint64_t group_row_count = 0;  // Zero selects bitmaps, and any other value ranges.
    uint64_t next_row = 0;
    bool has_omitted_marks = false;
    bool has_redundant_marks = false;  // They are omitted too.
    RowRange open_range;               // The latest consecutive groups with a mark, which are not yet encoded.
    Encoder encoder;
  };

  // These three return the cost of their step.
  uint64_t encode_next_intact_group(EncodedSet& set);
  uint64_t encode_next_bitmap(EncodedSet& set);
  uint64_t encode_next_group(EncodedSet& set);
  bool is_mark_redundant(const EncodedSet& set, uint64_t row) const;
  // The same for a container of a bitmap.
  void remove_redundant_marks(EncodedSet& set, uint64_t first_row, PortableBitmap::Words& words) const;
  void encode_open_range(EncodedSet& set);
  uint64_t get_damage_length();
  // Returns false if every set is one change.
  bool shrink_largest_set();
  StateLog concatenate_sets();

  const Layout& layout_;
  const Validity& validity_;
  const uint64_t max_length_;
  const bool has_checksums_;
  const DamageOverflowHandler overflow_handler_;
  bool omits_redundant_marks_ = false;
  std::vector<EncodedSet> sets_;
  DirtyRowEncoder dirty_rows_;
  std::optional<StateLog> log_;  // Exists once the damage is encoded.
};

}  // namespace ecvol
