#include "tools/workload/request_source.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <map>
#include <set>

namespace ecvol {
namespace {

const std::vector<uint64_t> kVolumeSizes(30, 4 * kMiB);

TEST(ZipfSamplerTest, MatchesTheExactProbabilities) {
  constexpr int kSampleCount = 300'000;
  for (const uint64_t item_count : {1, 2, 300, 30'000}) {
    double total_weight = 0;
    for (uint64_t rank = 1; rank <= item_count; ++rank) total_weight += std::pow(rank, -0.99);
    const ZipfSampler sampler(item_count);
    Random random(item_count);
    std::vector<int> counts(item_count);
    for (int index = 0; index < kSampleCount; ++index) ++counts.at(sampler.draw_rank(random));
    for (uint64_t rank = 0; rank < std::min<uint64_t>(item_count, 300); ++rank) {
      const double expected = kSampleCount * std::pow(rank + 1, -0.99) / total_weight;
      EXPECT_NEAR(counts[rank], expected, 4.5 * std::sqrt(expected)) << item_count << " " << rank;
    }
  }
}

TEST(ZipfSamplerTest, ReachesEveryItem) {
  const ZipfSampler sampler(300);
  Random random(1);
  std::set<uint64_t> items;
  for (int index = 0; index < 50'000; ++index) items.insert(sampler.draw_item(random, 12345));
  EXPECT_EQ(items.size(), 300U);
  EXPECT_EQ(*items.rbegin(), 299U);
}

TEST(RequestSourceTest, ArrivalsArePoissonAndUniform) {
  constexpr int kCount = 120'000;
  RequestSource source({.requests_per_second = 200'000}, kVolumeSizes, 1, 0);
  Duration time{};
  int long_gap_count = 0;
  int write_count = 0;
  std::vector<int> volume_counts(kVolumeSizes.size());
  for (int index = 0; index < kCount; ++index) {
    const RequestSource::Arrival arrival = source.draw_arrival(0);
    long_gap_count += arrival.time - std::exchange(time, arrival.time) > 10us ? 1 : 0;
    write_count += source.draw_request(arrival.volume_index, time).is_write ? 1 : 0;
    ++volume_counts.at(arrival.volume_index);
  }
  EXPECT_NEAR(to_seconds(time), 0.6, 0.006);
  EXPECT_NEAR(long_gap_count, kCount * std::exp(-2), 500);
  EXPECT_NEAR(write_count, kCount * 0.75, 600);
  for (const int count : volume_counts) EXPECT_NEAR(count, 4000, 300);
}

TEST(RequestSourceTest, ThreadsDrawTheSameArrivals) {
  const Workload workload{.requests_per_second = 1000, .pattern = AccessPattern::kSkewed};
  RequestSource first(workload, kVolumeSizes, 5, 0);
  RequestSource second(workload, kVolumeSizes, 5, 1);
  for (int index = 0; index < 1000; ++index) {
    const RequestSource::Arrival expected = first.draw_arrival(0);
    first.draw_request(expected.volume_index, expected.time);
    const RequestSource::Arrival actual = second.draw_arrival(0);
    ASSERT_EQ(actual.time, expected.time);
    ASSERT_EQ(actual.volume_index, expected.volume_index);
  }
}

TEST(RequestSourceTest, HotSpotsMove) {
  RequestSource source({.requests_per_second = 5000, .pattern = AccessPattern::kSkewed, .hot_spot_period = 1s},
                       kVolumeSizes, 1, 0);
  std::set<size_t> hot_volumes;
  std::set<uint64_t> hot_offsets;
  for (Duration end = 1s; end <= 8s; end += 1s) {
    std::map<std::pair<size_t, uint64_t>, int> counts;
    for (auto arrival = source.draw_arrival(0); arrival.time < end; arrival = source.draw_arrival(0)) {
      ++counts[{arrival.volume_index, source.draw_request(arrival.volume_index, arrival.time).range.offset}];
    }
    const auto [address, count] = *std::ranges::max_element(counts, {}, [](const auto& item) { return item.second; });
    // The first of 30 volumes has 24.7% of the requests, and the first of 1,024 blocks 12.9% of those.
    EXPECT_NEAR(count, 5000 * 0.247 * 0.129, 55);
    hot_volumes.insert(address.first);
    hot_offsets.insert(address.second);
  }
  EXPECT_GE(hot_volumes.size(), 5U);
  EXPECT_GE(hot_offsets.size(), 7U);
}

TEST(RequestSourceTest, BurstsKeepTheMeanRate) {
  RequestSource source({.requests_per_second = 40'000, .batch_size = 4, .duty_cycle = 0.25, .burst_period = 100ms},
                       kVolumeSizes, 1, 0);
  int arrival_count = 0;
  for (auto arrival = source.draw_arrival(0); arrival.time < 2s; arrival = source.draw_arrival(0)) {
    ASSERT_LE(arrival.time % 100ms, 25ms);
    ++arrival_count;
  }
  EXPECT_NEAR(arrival_count, 20'000, 600);
}

TEST(RequestSourceTest, SequentialRequestsAreContiguousAndWrap) {
  RequestSource source({.queue_depth = 1, .pattern = AccessPattern::kSequential, .sizes = {{kMiB}}}, kVolumeSizes, 1,
                       0);
  for (uint64_t index = 0; index < 10; ++index) EXPECT_EQ(source.draw_request(2, 0s).range.offset, index % 4 * kMiB);
}

TEST(RequestSourceTest, FocusedRequestsFollowTheFocusAcrossVolumes) {
  RequestSource source({.requests_per_second = 1, .pattern = AccessPattern::kFocused, .focus_size = 2 * kMiB},
                       kVolumeSizes, 1, 0);
  std::set<uint64_t> mebibytes;
  for (int index = 0; index < 200; ++index) {
    const size_t volume_index = source.draw_arrival(7 * kMiB).volume_index;
    mebibytes.insert(volume_index * 4 + source.draw_request(volume_index, 0s).range.offset / kMiB);
  }
  EXPECT_THAT(mebibytes, testing::ElementsAre(7, 8));
}

TEST(RequestSourceTest, MixedSizesFollowTheirWeightsAndStayInTheVolume) {
  for (const AccessPattern pattern : {AccessPattern::kUniform, AccessPattern::kSkewed, AccessPattern::kSequential}) {
    RequestSource source({.queue_depth = 1, .pattern = pattern, .sizes = {{512, 3}, {kMiB, 1}}, .alignment = 512},
                         kVolumeSizes, 1, 0);
    int small_count = 0;
    for (int index = 0; index < 10'000; ++index) {
      const ByteRange range = source.draw_request(0, 0s).range;
      ASSERT_LE(range.offset + range.length, kVolumeSizes[0]);
      small_count += range.length == 512 ? 1 : 0;
    }
    EXPECT_NEAR(small_count, 7500, 200);
  }
}

TEST(RequestSourceTest, ValidationNamesTheValue) {
  const auto get_error = [](const Workload& workload) {
    return get_message(validate_workload(workload, kVolumeSizes));
  };
  EXPECT_EQ(get_error({.queue_depth = 1}), "");
  EXPECT_THAT(get_error({}), testing::HasSubstr("queue_depth=0"));
  EXPECT_THAT(get_error({.queue_depth = 1, .sizes = {{1000}}}), testing::HasSubstr("request_size=1000"));
  EXPECT_THAT(get_error({.queue_depth = 1, .sizes = {{8 * kMiB}}}), testing::HasSubstr("up to 4194304"));
  EXPECT_THAT(get_error({.queue_depth = 1, .volume_count = 31}), testing::HasSubstr("volume_count=31"));
}

}  // namespace
}  // namespace ecvol
