#include "base/pool_reserve.h"

#include <gtest/gtest.h>

#include "base/buffer.h"

namespace ecvol {
namespace {

TEST(PoolReserveTest, GrowsOnlyAsFarAsTheCacheRequests) {
  PoolReserve reserve;
  EXPECT_FALSE(reserve.request_block(0));
  for (int count = 0; count < 10; ++count) reserve.grow_if_requested();
  EXPECT_TRUE(reserve.request_block(kMiB));
  EXPECT_FALSE(reserve.request_block(16 * kMiB));
  reserve.grow_if_requested();
  EXPECT_TRUE(reserve.request_block(16 * kMiB));
}

}  // namespace
}  // namespace ecvol
