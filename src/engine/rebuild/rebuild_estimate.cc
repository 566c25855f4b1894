#include "engine/rebuild/rebuild_estimate.h"

#include <algorithm>
#include <cmath>

namespace ecvol {
namespace {

// A count reads the state of up to a million extents.
constexpr Duration kCountInterval = 1s;
constexpr double kDecaySeconds = 10;

}  // namespace

uint64_t RebuildEstimate::count_allocated_rows(uint64_t first_row) const {
  const Layout& layout = array_.context.layout;
  const uint64_t extent_row_count = layout.get_extent_row_count();
  uint64_t row_count = 0;
  for (uint64_t extent = first_row / extent_row_count; extent < layout.extent_count; ++extent) {
    if (array_.get_extent_state(extent) == ExtentState::kAllocated)
      row_count += std::min(extent_row_count, (extent + 1) * extent_row_count - first_row);
  }
  return row_count;
}

uint64_t RebuildEstimate::add_window(RowRange range, uint64_t decoded_row_count) {
  const TimePoint now = get_time();
  const double seconds = to_seconds(now - std::exchange(window_time_, now));
  if (decoded_row_count != 0) {
    const double weight = std::exp(-seconds / kDecaySeconds);
    decoded_row_count_ = weight * decoded_row_count_ + static_cast<double>(decoded_row_count);
    decoding_seconds_ = weight * decoding_seconds_ + seconds;
  }
  remaining_row_count_ -= std::min(remaining_row_count_, decoded_row_count);
  if (now >= count_time_ + kCountInterval) {
    remaining_row_count_ = count_allocated_rows(range.end);
    count_time_ = now;
  }
  if (decoded_row_count_ == 0) return 0;
  const double remaining_seconds = static_cast<double>(remaining_row_count_) * decoding_seconds_ / decoded_row_count_;
  return static_cast<uint64_t>(std::max(1.0, std::ceil(remaining_seconds)));
}

}  // namespace ecvol
