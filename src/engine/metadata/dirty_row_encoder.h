// Encodes the dirty rows for a snapshot, in any given length.
#pragma once

#include <set>

#include "engine/metadata/validity.h"

namespace ecvol {

// The parts of all dirty sets get equal shares of the length, and a part that needs less leaves the rest to the others.
// One that needs more is widened to the smallest groups of rows that fit (M12). Like a lower cursor, that only
// invalidates more rows of a disk that is already out of sync. The marks in memory stay exact.
class DirtyRowEncoder {
 public:
  // Only the parts that have dirty rows at this call are encoded.
  DirtyRowEncoder(const Layout& layout, const Validity& validity);

  // With one change for each set.
  uint64_t get_min_length() const;
  // About what the exact rows need if they are scattered.
  uint64_t estimate_length() const { return estimated_length_; }
  bool is_finished() const { return parts_.empty(); }
  // Returns the next change, which may be empty. `remaining_length` is for this and all later ones, and starts at
  // get_min_length() or more. Adds the number of bitmap containers that it has scanned to `container_count`.
  std::vector<uint8_t> encode_next_change(uint64_t remaining_length, uint64_t& container_count);
  // Is 1 while the result is exact.
  uint64_t get_max_group_row_count() const { return max_group_row_count_; }

 private:
  struct Part {
    auto operator<=>(const Part&) const = default;

    uint64_t exact_length = 0;  // Zero until the part has exceeded its share once.
    uint8_t log_index = 0;
    uint64_t index = 0;
  };

  std::vector<uint8_t> encode_set_as_range(uint8_t log_index);
  std::vector<uint8_t> encode_range(uint8_t log_index, RowRange range);

  const uint64_t row_count_;
  const Validity& validity_;
  std::set<Part> parts_;
  uint64_t set_count_ = 0;
  uint64_t estimated_length_ = 0;
  uint64_t max_group_row_count_ = 1;
};

}  // namespace ecvol
