#include "nbd/memory_budget.h"

#include <gtest/gtest.h>

#include "nbd/export.h"

namespace ecvol::nbd {
namespace {

class MemoryBudgetTest : public testing::Test {
 protected:
  MemoryBudget::Waiter& add_waiter(std::string export_name, uint64_t byte_count) {
    return waiters.emplace_back(MemoryBudget::Waiter{std::move(export_name), byte_count, [] {}});
  }

  std::deque<MemoryBudget::Waiter> waiters;
  MemoryBudget budget{kGiB, 128 * kMiB, 2 * kMiB};
};

TEST_F(MemoryBudgetTest, GuaranteesOfManyExportsAreBounded) {
  size_t granted_count = 0;
  for (int index = 0; index < 2048; ++index)
    granted_count += budget.acquire_or_wait(add_waiter(std::to_string(index), 2 * kMiB)) ? 1 : 0;
  ASSERT_EQ(granted_count * 2 * kMiB, 1280 * kMiB);
  budget.release("0", 2 * kMiB);
  EXPECT_TRUE(budget.acquire_or_wait(waiters[granted_count]));
}

TEST_F(MemoryBudgetTest, IdleExportStartsARequestWhileOthersHoldTheTotal) {
  for (int index = 0; index < 40; ++index)
    EXPECT_EQ(budget.acquire_or_wait(add_waiter(std::to_string(index % 8), kNbdMaxPayloadSize)), index < 32);
  EXPECT_TRUE(budget.acquire_or_wait(add_waiter("idle", kNbdMaxPayloadSize)));
  EXPECT_FALSE(budget.acquire_or_wait(add_waiter("idle", kNbdMaxPayloadSize)));
}

}  // namespace
}  // namespace ecvol::nbd
