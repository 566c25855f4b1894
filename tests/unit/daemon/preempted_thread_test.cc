#include <gtest/gtest.h>

#include "daemon/resources.h"
#include "io/thread_affinity.h"

namespace ecvol {
namespace {

// Spins until the current thread is, or is not, pinned to `cpu`.
Task<bool> wait_for_affinity(int cpu, bool is_expected) {
  const TimePoint deadline = get_time() + 120s;
  while ((get_allowed_cpus() == std::vector{cpu}) != is_expected && get_time() < deadline) continue;
  co_return get_time() < deadline;
}

TEST(PreemptedThreadTest, ForegroundThreadLeavesATakenCpuAndReturns) {
  const ResourceOptions options{.pins_threads = true};
  const std::optional<ThreadPlacement> placement = place_threads(options, group_by_core(get_allowed_cpus()));
  if (!placement) GTEST_SKIP() << "needs 3 CPUs";
  const int home_cpu = placement->foreground_cpus.front();
  DaemonThreads threads;
  // start_threads() changes its caller's affinity mask.
  ASSERT_TRUE(std::async(std::launch::async, [&] { return threads.start_threads(options); }).get().ok());
  Executor& foreground = *threads.get_executors().foreground.front();
  {
    std::jthread competitor([](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) continue;
    });
    ASSERT_TRUE(set_thread_affinity(competitor.native_handle(), {home_cpu}).ok());
    ASSERT_TRUE(start_with_future(foreground, wait_for_affinity(home_cpu, /*is_expected=*/false)).get());
  }
  EXPECT_TRUE(start_with_future(foreground, wait_for_affinity(home_cpu, /*is_expected=*/true)).get());
}

}  // namespace
}  // namespace ecvol
