// A compressed set of rows.
#pragma once

#include <map>
#include <optional>
#include <roaring/roaring.hh>
#include <vector>

#include "base/archive.h"
#include "engine/format/layout.h"

namespace ecvol {

class RowSet {
 public:
  // One bitmap of the set.
  struct Part {
    uint64_t get_end_row() const { return (key + 1) * kBitmapSize; }
    uint64_t key = 0;
    Roaring bitmap;
  };

  bool contains(uint64_t row) const;
  bool is_empty() const { return count_ == 0; }
  uint64_t get_count() const { return count_; }
  uint64_t count_range(RowRange range) const;
  // Both return whether the set changed.
  bool insert_range(RowRange range);
  bool erase_range(RowRange range);
  // The first `max_count` rows in `range`.
  std::vector<uint64_t> list_rows(RowRange range, size_t max_count) const;

  // Returns the first bitmap that starts at or after `row`.
  std::optional<Part> copy_next_part(uint64_t row) const;
  [[nodiscard]] bool decode(Decoder& decoder);

 private:
  // Bitmaps of a row's low bits, by its high bits. CRoaring's 64-bit map has no range operations in this version, and
  // its 32-bit ones take time in proportion to the container count, which this split bounds at 256.
  static constexpr unsigned kLowBitCount = 24;
  static constexpr uint64_t kBitmapSize = uint64_t{1} << kLowBitCount;
  static RowRange clip_range(RowRange range, uint64_t key);

  std::map<uint64_t, Roaring> bitmaps_;
  uint64_t count_ = 0;
};

}  // namespace ecvol
