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
// The result always fits `max_length`, if that is at least 3 KiB. For that, the builder widens the dirty rows (M12), in
// the log only. With `has_checksums` it keeps up to half of the length for them. If the damage exceeds the rest, it
// drops the marks that a read finds again, and then records the others in whole groups of rows (M8). With
// `has_checksums` it omits the repair marks of a group that is only partly damaged, and otherwise it widens them.
class SnapshotBuilder {
 public:
  using DamageOverflowHandler = std::function<void(uint32_t slot, RowMark mark)>;

  SnapshotBuilder(const Layout& layout, const Validity& validity, uint64_t max_length, bool has_checksums,
                  DamageOverflowHandler overflow_handler);

  // Works for a few milliseconds. Returns the snapshot when it is complete.
  std::optional<StateLog> encode_next_part();
  bool has_grouped_damage() const { return has_reduced_damage_; }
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
    RowRange open_range;  // The latest consecutive groups with a mark, which are not yet encoded.
    Encoder encoder;
  };

  // These two return the cost of their step.
  uint64_t encode_next_bitmap(EncodedSet& set);
  uint64_t encode_next_group(EncodedSet& set);
  void encode_open_range(EncodedSet& set);
  uint64_t get_damage_length();
  // Returns false if no set had `mark`.
  bool drop_marks(RowMark mark);
  // Returns false if every set is one change.
  bool shrink_largest_set();
  void report_overflow(const EncodedSet& set);
  StateLog concatenate_sets();

  const Layout& layout_;
  const Validity& validity_;
  const uint64_t max_length_;
  const bool has_checksums_;
  const DamageOverflowHandler overflow_handler_;
  bool has_reduced_damage_ = false;
  bool omits_unreadable_blocks_ = false;
  std::vector<EncodedSet> sets_;
  DirtyRowEncoder dirty_rows_;
  std::optional<StateLog> log_;  // Exists once the damage is encoded.
};

}  // namespace ecvol
