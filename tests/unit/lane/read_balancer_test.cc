#include "engine/lane/read_balancer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

namespace ecvol {
namespace {

using testing::ElementsAre;

// Returns the threads that read for `thread_index` while each thread has its entry of `request_counts` in progress.
std::set<size_t> collect_chosen_threads(const std::vector<size_t>& request_counts, size_t thread_index) {
  ReadBalancer balancer(request_counts.size());
  std::set<size_t> chosen_indexes;
  for (int sample = 0; sample < 200; ++sample) {
    for (size_t index = 0; index < request_counts.size(); ++index) balancer.record_load(index, request_counts[index]);
    chosen_indexes.insert(balancer.choose_thread(thread_index, request_counts[thread_index]));
  }
  return chosen_indexes;
}

TEST(ReadBalancerTest, ThreadThatIsNotBehindKeepsItsReads) {
  EXPECT_THAT(collect_chosen_threads({0, 10, 0}, 1), ElementsAre(1));
}

TEST(ReadBalancerTest, BusyThreadUsesEveryLessBusyThread) {
  EXPECT_THAT(collect_chosen_threads({5, 200, 40, 0}, 1), ElementsAre(0, 1, 2, 3));
}

TEST(ReadBalancerTest, BusierOrEquallyBusyThreadGetsNoReads) {
  EXPECT_THAT(collect_chosen_threads({5, 200, 40, 40}, 2), ElementsAre(0, 2));
}

}  // namespace
}  // namespace ecvol
