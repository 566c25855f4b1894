#include "daemon/recent_hosts.h"

#include <gtest/gtest.h>

namespace ecvol {
namespace {

TEST(RecentHostsTest, CountsEachHostOnceUntilItsLastConnectionExpires) {
  RecentHosts hosts(10s);
  const TimePoint start_time;
  for (const char* const address : {"10.0.0.1:1", "10.0.0.1:2", "[fd00::1]:1", "[fd00::2]:1"})
    hosts.record_peer(address, start_time);
  hosts.record_peer("10.0.0.1:3", start_time + 5s);
  EXPECT_EQ(hosts.count_hosts(start_time + 9s), 3);
  EXPECT_EQ(hosts.count_hosts(start_time + 10s), 1);
  EXPECT_EQ(hosts.count_hosts(start_time + 15s), 0);
}

}  // namespace
}  // namespace ecvol
