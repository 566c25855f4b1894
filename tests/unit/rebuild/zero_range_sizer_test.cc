#include "engine/rebuild/zero_range_sizer.h"

#include <gtest/gtest.h>

namespace ecvol {
namespace {

constexpr int kRequestCount = 2000;

// Returns the mean length of the requests. `get_duration` takes a request's index and length.
uint64_t measure_mean_length(const auto& get_duration) {
  ZeroRangeSizer sizer({}, ZeroRangeSizer::Mode::kSequential);
  uint64_t total_length = 0;
  for (int index = 0; index < kRequestCount; ++index) {
    const uint64_t row_count = sizer.get_row_count();
    total_length += row_count * kBlockSize;
    sizer.add_sample(row_count, get_duration(index, row_count * kBlockSize));
  }
  return total_length / kRequestCount;
}

TEST(ZeroRangeSizerTest, OneFastRequestDoesNotKeepTheLengthSmall) {
  const auto get_duration = [](int index, uint64_t) { return index == 0 ? Duration(500us) : Duration(5ms); };
  EXPECT_GT(measure_mean_length(get_duration), kMaxDiskZeroSize * 3 / 4);
}

TEST(ZeroRangeSizerTest, DeviceThatZeroesAtTheSpeedOfDataGetsShortRequestsDespiteStalls) {
  // 1 GB/s, and a stall in one of 49 requests.
  const auto get_duration = [](int index, uint64_t length) {
    return 100us + Duration(length) + (index % 49 == 15 ? 100ms : 0ms);
  };
  EXPECT_LT(measure_mean_length(get_duration), 8 * kMiB);
}

}  // namespace
}  // namespace ecvol
