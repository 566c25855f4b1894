#include "base/latency_histogram.h"

#include <algorithm>

#include "unit/base/generators.h"

namespace ecvol {
namespace {

using Histogram = LatencyHistogram;

TEST(LatencyHistogramTest, BucketsAreContiguousAndNarrow) {
  for (size_t index = 1; index < Histogram::kBucketCount; ++index) {
    const Duration first = Histogram::get_bucket_limit(index - 1) + 1ns;
    const Duration last = Histogram::get_bucket_limit(index);
    ASSERT_EQ(Histogram::get_bucket_index(first), index);
    ASSERT_EQ(Histogram::get_bucket_index(last), index);
    ASSERT_LE(last - first, first / 32);
  }
  EXPECT_EQ(Histogram::get_bucket_index(-1s), 0);
  EXPECT_EQ(Histogram::get_bucket_index(Duration::max()), Histogram::kBucketCount - 1);
}

RC_GTEST_PROP(LatencyHistogramTest, QuantileIsAtMostOneBucketAboveTheSample, ()) {
  Histogram histogram;
  std::vector<Duration> samples(64);
  for (Duration& sample : samples) histogram.record_latency(sample = Duration(generate_integer() % 100'000'000'000));
  std::ranges::sort(samples);
  const uint32_t rank = generate_between(1, 64);
  const Duration quantile = histogram.get_quantile(rank / 64.0);
  RC_ASSERT(quantile >= samples[rank - 1] && quantile <= samples[rank - 1] * 33 / 32);
  RC_ASSERT(histogram.count_at_most(quantile) >= rank);
  RC_ASSERT(histogram.count_at_most(quantile - 1ns) < rank);
}

TEST(LatencyHistogramTest, SubtractionLeavesTheLaterSamples) {
  LatencyRecorder recorder;
  Histogram earlier;
  Histogram later;
  EXPECT_EQ(earlier.get_quantile(0.99), 0s);
  recorder.record_latency(1s);
  recorder.add_to(earlier);
  recorder.record_latency(20ns);
  recorder.add_to(later);
  later -= earlier;
  EXPECT_EQ(later.get_count(), 1);
  EXPECT_EQ(later.get_quantile(1), 20ns);
  EXPECT_EQ((later += earlier).get_sum(), 1s + 20ns);
}

TEST(LatencyHistogramTest, SumDoesNotOverflowAfterMonthsOfLoad) {
  constexpr Duration kYear = std::chrono::hours(24 * 365);
  LatencyRecorder recorder;
  for (int index = 0; index < 1000; ++index) recorder.record_latency(kYear);
  LatencyHistogram histogram;
  recorder.add_to(histogram);
  EXPECT_NEAR(histogram.get_sum() / kYear, 1000, 1e-6);
}

}  // namespace
}  // namespace ecvol
