// The state log in memory: a snapshot of the marks, followed by their changes.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "engine/metadata/validity.h"

namespace ecvol {

// The unit in which a long log is read and written.
inline constexpr uint64_t kStateLogPartSize = kMiB;

struct StateLog {
  void append_bytes(Bytes added) {
    bytes.insert(bytes.end(), added.begin(), added.end());
    crc = compute_crc32c(added, crc);
  }

  std::vector<uint8_t> bytes;
  uint32_t crc = 0;
  uint64_t snapshot_length = 0;
  bool has_omitted_marks = false;
};

// Encodes the marks in short steps, between which they may change. The result is exact once every change since the
// builder's construction has been appended, because a change sets its rows regardless of their previous state.
//
// The result always fits `max_length`, if that is at least 3 KiB. For that, the builder first gives up dirty rows,
// whose slot is then rebuilt in full. Then it records damage in whole groups of rows, in the log only (M8). With
// `has_checksums` it omits a group that is only partly damaged, because the checksums find that damage again. Otherwise
// it widens the marks to the group.
class SnapshotBuilder {
 public:
  using OverflowHandler = std::function<void(uint32_t slot, RowMark mark)>;

  SnapshotBuilder(const Layout& layout, Validity& validity, uint64_t max_length, bool has_checksums,
                  OverflowHandler overflow_handler);

  // Works for about a millisecond. Returns the snapshot when it is complete.
  std::optional<StateLog> encode_next_part();
  bool has_grouped_marks() const;

 private:
  // The rows of one slot that have one mark.
  struct EncodedSet {
    uint32_t slot = 0;
    RowMark mark = RowMark::kDirty;
    uint64_t group_row_count = 0;  // Zero selects bitmaps. Otherwise `encoder` holds changes.
    uint64_t next_row = 0;
    uint64_t bitmap_count = 0;
    bool has_omitted_marks = false;
    RowRange open_range;  // The latest consecutive groups with a mark, which are not yet encoded.
    Encoder encoder;
  };

  // These two return the cost of their step, in bytes of bitmap that take the same time.
  uint64_t encode_next_bitmap(EncodedSet& set);
  uint64_t encode_next_group(EncodedSet& set);
  void encode_open_range(EncodedSet& set);
  uint64_t get_max_length();
  void shrink_largest_set();
  StateLog concatenate_sets();

  const Layout& layout_;
  Validity& validity_;
  const uint64_t max_length_;
  const bool has_checksums_;
  const OverflowHandler overflow_handler_;
  std::vector<EncodedSet> sets_;
};

}  // namespace ecvol
