#include "admission/read_scheduler.h"

#include <gmock/gmock.h>

#include "base/task_group.h"
#include "unit/admission/virtual_time_executor.h"

namespace ecvol {
namespace {

constexpr size_t kSmallReadCount = ReadScheduler::kQuantum / ReadScheduler::kMinCost;

class ReadSchedulerTest : public testing::Test {
 protected:
  // Returns the number of reads that start in each iteration.
  std::vector<size_t> run_reads(size_t read_count, uint64_t length, size_t writes_per_iteration) {
    for (size_t index = 0; index < read_count; ++index) tasks_.spawn(start_read(length));
    tasks_.spawn(count_iterations(read_count, writes_per_iteration));
    executor_.advance_time(0s);
    return counts_;
  }

 private:
  Task<> start_read(uint64_t length) {
    co_await scheduler_->wait_for_turn();
    scheduler_->record_read(length);
    ++started_count_;
  }
  Task<> count_iterations(size_t read_count, size_t writes_per_iteration) {
    while (read_count != 0) {
      read_count -= counts_.emplace_back(std::exchange(started_count_, 0));
      for (size_t index = 0; index < writes_per_iteration; ++index) scheduler_->record_write();
      co_await yield_execution();
    }
  }

  VirtualTimeExecutor executor_;
  std::shared_ptr<ReadScheduler> scheduler_ = std::make_shared<ReadScheduler>();
  TaskGroup tasks_;
  size_t started_count_ = 0;
  std::vector<size_t> counts_;
};

TEST_F(ReadSchedulerTest, StartsOneQuantumOfSmallReadsInEachIteration) {
  EXPECT_THAT(run_reads(2 * kSmallReadCount + 1, kBlockSize, 0),
              testing::ElementsAre(kSmallReadCount, kSmallReadCount, 1));
}

TEST_F(ReadSchedulerTest, LargeReadUsesTheQuantaOfSeveralIterations) {
  EXPECT_THAT(run_reads(2, 3 * ReadScheduler::kQuantum, 0), testing::ElementsAre(1, 0, 0, 1));
}

TEST_F(ReadSchedulerTest, WritesReduceTheQuantumAndEachAdmitsASmallRead) {
  constexpr size_t kReadCount = ReadScheduler::kQuantumWithWrites / ReadScheduler::kMinCost + 100;
  EXPECT_THAT(run_reads(kSmallReadCount + kReadCount + 1, kBlockSize, 100),
              testing::ElementsAre(kSmallReadCount, kReadCount, 1));
}

}  // namespace
}  // namespace ecvol
