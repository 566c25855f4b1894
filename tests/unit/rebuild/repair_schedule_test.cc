#include "engine/rebuild/repair_schedule.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <vector>

namespace ecvol {
namespace {

constexpr uint64_t kRowCount = 100;

using Jobs = std::vector<RepairJob>;

// Every kind of job for `slot`.
Jobs enumerate_jobs(uint32_t slot) {
  Jobs jobs;
  for (const uint64_t next_row : {0, 3, 6, 50, 97, 100}) {
    for (const double seconds_per_row : {1.0, 1.03, 10.0}) {
      for (const auto& [restores_member, is_mirror] : {std::pair{true, false}, {true, true}, {false, true}})
        jobs.push_back({slot, next_row, next_row == kRowCount ? 20u : 0u, seconds_per_row, restores_member, is_mirror});
    }
  }
  return jobs;
}

std::string describe_jobs(const Jobs& jobs) {
  std::string text;
  for (const RepairJob& job : jobs) {
    text += fmt::format("(next_row={} seconds_per_row={} restores_member={} is_mirror={}) ", job.next_row,
                        job.seconds_per_row, job.restores_member, job.is_mirror);
  }
  return text;
}

// Calls `check` with every combination of three jobs, until it fails.
void check_all_combinations(const std::function<void(const Jobs&)>& check) {
  const Jobs second_jobs = enumerate_jobs(1);
  const Jobs third_jobs = enumerate_jobs(2);
  for (const RepairJob& first : enumerate_jobs(0)) {
    for (const RepairJob& second : second_jobs) {
      for (const RepairJob& third : third_jobs) {
        const Jobs jobs = {first, second, third};
        check(jobs);
        ASSERT_FALSE(testing::Test::HasFailure()) << describe_jobs(jobs);
      }
    }
  }
}

bool is_restoring_rebuild(const RepairJob& job) {
  return job.restores_member && job.next_row < kRowCount;
}

TEST(RepairScheduleTest, SlotsOfAGroupAgree) {
  check_all_combinations([](const Jobs& jobs) {
    for (const RepairJob& job : jobs) {
      const RepairAssignment assignment = schedule_repair(jobs, kRowCount, job.slot);
      if (assignment.group.is_empty()) continue;
      EXPECT_TRUE(assignment.group.contains(job.slot));
      EXPECT_TRUE(job.next_row < assignment.end_row && assignment.end_row <= kRowCount);
      for (const uint32_t slot : assignment.group - BitMask::make_single(job.slot)) {
        EXPECT_EQ(schedule_repair(jobs, kRowCount, slot), assignment);
        EXPECT_EQ(jobs[slot].next_row, job.next_row);
        EXPECT_FALSE(jobs[slot].is_mirror);
      }
    }
  });
}

TEST(RepairScheduleTest, RebuildWaitsOnlyForOneThatIsCloseBehind) {
  check_all_combinations([](const Jobs& jobs) {
    for (const RepairJob& job : jobs) {
      if (job.next_row == kRowCount || !schedule_repair(jobs, kRowCount, job.slot).group.is_empty()) continue;
      EXPECT_TRUE(std::ranges::any_of(jobs, [&](const RepairJob& other) {
        return !schedule_repair(jobs, kRowCount, other.slot).group.is_empty() && other.next_row < job.next_row &&
               (job.next_row - other.next_row) * kJoinDelayDivisor <= kRowCount - job.next_row;
      }));
    }
  });
}

TEST(RepairScheduleTest, CopyOfAWorkingDiskIsDeferredExactlyWhileAMemberIsLost) {
  check_all_combinations([](const Jobs& jobs) {
    for (const RepairJob& job : jobs) {
      if (job.restores_member) continue;
      EXPECT_EQ(schedule_repair(jobs, kRowCount, job.slot).is_deferred,
                std::ranges::any_of(jobs, &RepairJob::restores_member));
    }
  });
}

// Runs the preferred group to its end row, until one rebuild is complete.
TEST(RepairScheduleTest, FirstRebuildEndsWithinTheJoinDelayOfTheBestOrder) {
  check_all_combinations([](Jobs jobs) {
    std::optional<double> best_seconds;
    for (const RepairJob& job : jobs) {
      const double seconds = static_cast<double>(kRowCount - job.next_row) * job.seconds_per_row;
      if (is_restoring_rebuild(job)) best_seconds = std::min(best_seconds.value_or(seconds), seconds);
    }
    if (!best_seconds) return;
    double seconds = 0;
    for (uint64_t end_row = 0; end_row != kRowCount;) {
      std::optional<RepairAssignment> preferred;
      for (const RepairJob& job : jobs) {
        const RepairAssignment assignment = schedule_repair(jobs, kRowCount, job.slot);
        if (assignment.is_deferred || assignment.group.is_empty()) continue;
        ASSERT_EQ(preferred.value_or(assignment), assignment);
        preferred = assignment;
      }
      ASSERT_TRUE(preferred);
      end_row = preferred->end_row;
      double step_seconds = 0;
      for (const uint32_t slot : preferred->group) {
        const uint64_t row_count = end_row - std::exchange(jobs[slot].next_row, end_row);
        step_seconds = std::max(step_seconds, static_cast<double>(row_count) * jobs[slot].seconds_per_row);
      }
      seconds += step_seconds;
    }
    EXPECT_LE(seconds, *best_seconds * (1 + 1.0 / kJoinDelayDivisor));
  });
}

TEST(RepairScheduleTest, EqualRebuildsShareTheirWindows) {
  const Jobs jobs = {{.slot = 2, .next_row = 7, .seconds_per_row = 1},
                     {.slot = 5, .next_row = 7, .seconds_per_row = 1}};
  EXPECT_EQ(schedule_repair(jobs, kRowCount, 5).group, BitMask::make_single(2) | BitMask::make_single(5));
}

TEST(RepairScheduleTest, CatchUpIsDeferredOnlyForAShorterRebuildAndDefersNone) {
  for (const uint64_t dirty_row_count : {6, 7, 30}) {
    const Jobs jobs = {{.slot = 0, .next_row = 80, .seconds_per_row = 1},
                       {.slot = 1, .next_row = kRowCount, .dirty_row_count = dirty_row_count, .seconds_per_row = 1}};
    EXPECT_FALSE(schedule_repair(jobs, kRowCount, 0).is_deferred);
    EXPECT_EQ(schedule_repair(jobs, kRowCount, 1).is_deferred, kDirtyRowWeight * dirty_row_count > 20);
  }
}

}  // namespace
}  // namespace ecvol
