#include "simulator/random_run.h"

#include <gtest/gtest.h>

namespace ecvol::simulator {
namespace {

constexpr uint64_t kSeedsPerTest = 8;

// The parameter is the first seed.
class RandomRunTest : public testing::TestWithParam<uint64_t> {};

// A violation aborts the run. The expectation guards against runs in which the faults meet no load.
TEST_P(RandomRunTest, KeepsEveryPromise) {
  uint64_t request_count = 0;
  for (uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest; ++seed) {
    request_count += run_seed(seed).counters["requests.successful_during_faults"];
  }
  EXPECT_GE(request_count, kSeedsPerTest * kMinRequestCount / 2);
}

INSTANTIATE_TEST_SUITE_P(FixedSeeds, RandomRunTest, testing::Range<uint64_t>(0, 4 * kSeedsPerTest, kSeedsPerTest));

TEST(DeterminismTest, SeedReproducesItsRun) {
  for (uint64_t seed = 100; seed < 103; ++seed) {
    const RunReport first_report = run_seed(seed);
    const RunReport second_report = run_seed(seed);
    EXPECT_EQ(first_report.event_hash, second_report.event_hash) << "seed " << seed;
    EXPECT_EQ(first_report.counters, second_report.counters) << "seed " << seed;
  }
}

}  // namespace
}  // namespace ecvol::simulator
