#include "io/migration_policy.h"

#include <gtest/gtest.h>

#include <set>

namespace ecvol {
namespace {

constexpr Duration kStep = 50us;
constexpr size_t kCriticalCount = 4;
constexpr size_t kThreadCount = 7;
constexpr Duration kMaxCriticalWait = MigrationPolicy::get_max_wait(ThreadPriority::kLatencyCritical);
// The longest time until a latency-critical thread of a loaded process has migrated.
constexpr Duration kDetectionTime = MigrationPolicy::kMinCheckInterval + kMaxCriticalWait + 2 * kStep;

// Thread i has the home CPU i. Each thread runs unless it is blocked or its CPU is taken.
class MigrationPolicyTest : public testing::Test, private ThreadController {
 protected:
  struct Thread {
    int cpu = 0;
    bool is_blocked = false;
    Duration cpu_time{};
  };

  MigrationPolicyTest() { start_policy(/*cooperative_count=*/0); }

  // The last `cooperative_count` threads are cooperative.
  void start_policy(size_t cooperative_count) {
    threads.clear();
    std::vector<PinnedThread> pinned_threads;
    for (size_t index = 0; index < kThreadCount; ++index) {
      threads.push_back({.cpu = static_cast<int>(index)});
      pinned_threads.push_back({threads.back().cpu});
      if (index < kCriticalCount) pinned_threads.back().priority = ThreadPriority::kLatencyCritical;
      if (index >= kThreadCount - cooperative_count) pinned_threads.back().priority = ThreadPriority::kCooperative;
    }
    policy_ = std::make_unique<MigrationPolicy>(pinned_threads, static_cast<ThreadController&>(*this));
    advance_time(100ms);
  }

  void advance_time(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ += kStep;
      for (Thread& thread : threads) thread.cpu_time += get_state(thread) == ThreadState::kRunning ? kStep : 0us;
      if (now_ < check_time_) continue;
      check_time_ = policy_->check_threads(now_);
      ++check_count;
      ASSERT_GT(check_time_, now_);
    }
  }

  // Returns the fraction of `duration` in which the thread runs.
  double measure_cpu_share(size_t thread_index, Duration duration) {
    const Duration first_time = threads[thread_index].cpu_time;
    advance_time(duration);
    return to_seconds(threads[thread_index].cpu_time - first_time) / to_seconds(duration);
  }

  std::vector<Thread> threads;
  std::set<int> taken_cpus;
  std::set<int> forbidden_cpus;
  size_t check_count = 0;
  size_t move_count = 0;

 private:
  ThreadState get_state(const Thread& thread) const {
    if (thread.is_blocked) return ThreadState::kBlocked;
    return taken_cpus.contains(thread.cpu) ? ThreadState::kWaitingForCpu : ThreadState::kRunning;
  }

  ThreadSample sample_thread(size_t thread_index) override {
    return {get_state(threads[thread_index]), threads[thread_index].cpu_time};
  }

  bool pin_thread(size_t thread_index, int cpu) override {
    if (forbidden_cpus.contains(cpu)) return false;
    EXPECT_TRUE(std::cmp_equal(cpu, thread_index) || std::cmp_greater_equal(cpu, kCriticalCount));
    threads[thread_index].cpu = cpu;
    ++move_count;
    return true;
  }

  std::unique_ptr<MigrationPolicy> policy_;
  TimePoint now_ = TimePoint() + 1h;
  TimePoint check_time_;
};

TEST_F(MigrationPolicyTest, RunningAndBlockedThreadsStay) {
  threads[1].is_blocked = threads[5].is_blocked = true;
  taken_cpus = {1, 5};
  advance_time(1s);
  EXPECT_EQ(move_count, 0U);
}

TEST_F(MigrationPolicyTest, ThreadThatGetsSomeCpuTimeStays) {
  for (int index = 0; index < 1000; ++index) {
    taken_cpus = {0};
    advance_time(kMaxCriticalWait - kStep);
    taken_cpus = {};
    advance_time(kStep);
  }
  EXPECT_EQ(move_count, 0U);
}

TEST_F(MigrationPolicyTest, PreemptedThreadMovesToASleepingThreadsCpuAndReturns) {
  threads[5].is_blocked = true;
  taken_cpus = {2};
  advance_time(kDetectionTime);
  EXPECT_EQ(threads[2].cpu, 5);
  taken_cpus = {};
  advance_time(5ms);
  EXPECT_EQ(threads[2].cpu, 2);
  EXPECT_EQ(move_count, 2U);
}

TEST_F(MigrationPolicyTest, LongPreemptionCostsLittleAndDoesNotProlongTheNextAbsence) {
  taken_cpus = {0};
  EXPECT_GT(measure_cpu_share(0, 10s), 0.999);
  taken_cpus = {};
  advance_time(MigrationPolicy::kMaxAbsence + 10ms);
  ASSERT_EQ(threads[0].cpu, 0);
  taken_cpus = {0};
  advance_time(kDetectionTime);
  taken_cpus = {};
  advance_time(5ms);
  EXPECT_EQ(threads[0].cpu, 0);
}

TEST_F(MigrationPolicyTest, EveryThreadRunsWithAnyThreeCpusTakenWhileAHostIsLeft) {
  for (uint32_t mask = 0; mask < 1U << kThreadCount; ++mask) {
    if (std::popcount(mask) > 3) continue;
    const bool has_host = mask >> kCriticalCount != (1U << (kThreadCount - kCriticalCount)) - 1;
    for (size_t cpu = 0; cpu < kThreadCount; ++cpu) {
      if ((mask >> cpu & 1) != 0) taken_cpus.insert(static_cast<int>(cpu));
    }
    const std::vector<Thread> first_threads = threads;
    advance_time(200ms);
    for (size_t index = 0; has_host && index < kThreadCount; ++index)
      EXPECT_GT(threads[index].cpu_time - first_threads[index].cpu_time, 140ms) << mask << " " << index;
    taken_cpus = {};
    advance_time(MigrationPolicy::kMaxAbsence / 2);
    for (size_t index = 0; index < kThreadCount; ++index) ASSERT_EQ(threads[index].cpu, index) << mask;
  }
}

TEST_F(MigrationPolicyTest, ThreadLeavesASleepingThreadsCpuThatIsTakenToo) {
  threads[4].is_blocked = true;
  taken_cpus = {0, 4};
  EXPECT_GT(measure_cpu_share(0, 1s), 0.99);
}

TEST_F(MigrationPolicyTest, ThreadsMostlyStayAtHomeWhileAllCpusAreContended) {
  size_t absence_count = 0;
  for (int phase = 0; phase < 1000; ++phase) {
    taken_cpus.clear();
    for (int cpu = phase % 2; std::cmp_less(cpu, kThreadCount); cpu += 2) taken_cpus.insert(cpu);
    advance_time(3ms);
    for (size_t index = 0; index < kThreadCount; ++index)
      absence_count += std::cmp_not_equal(threads[index].cpu, index);
  }
  EXPECT_GT(move_count, 0U);
  EXPECT_LT(absence_count, 1000 * kCriticalCount / 10);
}

TEST_F(MigrationPolicyTest, CooperativeThreadToleratesABusyNeighbourAndDisplacesNoHigherPriority) {
  start_policy(/*cooperative_count=*/2);
  threads[4].is_blocked = true;
  taken_cpus = {6};
  advance_time(40ms);
  EXPECT_EQ(move_count, 0U);
  advance_time(40ms);
  EXPECT_EQ(threads[6].cpu, 5);
}

TEST_F(MigrationPolicyTest, ForbiddenCpusAreSkipped) {
  forbidden_cpus = {0, 4};
  taken_cpus = {0};
  EXPECT_GT(measure_cpu_share(0, 3s), 0.99);
  EXPECT_EQ(threads[0].cpu, 5);
}

TEST_F(MigrationPolicyTest, IdleProcessIsCheckedRarely) {
  for (Thread& thread : threads) thread.is_blocked = true;
  advance_time(100ms);
  check_count = 0;
  advance_time(100 * MigrationPolicy::kMaxCheckInterval);
  EXPECT_EQ(check_count, 100U);
}

}  // namespace
}  // namespace ecvol
