#include <gtest/gtest.h>

#include "base/status.h"

namespace ecvol {
namespace {

TEST(CheckDeathTest, PrintsTheConditionAndItsOperands) {
  const uint32_t slot = 14;
  const std::string address = "/dev/sdb";
  EXPECT_DEATH(ECVOL_CHECK(slot < 13, slot, address), "check failed: slot < 13; slot, address = 14, /dev/sdb");
}

TEST(CheckDeathTest, EvaluatesNoOperandOnSuccess) {
  int evaluation_count = 0;
  ECVOL_CHECK(true, ++evaluation_count);
  EXPECT_EQ(evaluation_count, 0);
}

}  // namespace
}  // namespace ecvol
