#include "daemon/recent_recoveries.h"

#include <gtest/gtest.h>

namespace ecvol {
namespace {

TEST(RecentRecoveriesTest, OutageFlapsOnceItHasEndedTwiceInThePeriod) {
  RecentRecoveries recoveries;
  const TimePoint start_time;
  for (const bool is_in_outage : {false, false, true, true, false, false, true})
    recoveries.record_state(is_in_outage, start_time + 1s);
  EXPECT_FALSE(recoveries.is_flapping(start_time));
  recoveries.record_state(false, start_time + 2s);
  EXPECT_TRUE(recoveries.is_flapping(start_time + 1s));
  EXPECT_FALSE(recoveries.is_flapping(start_time + 2s));
}

}  // namespace
}  // namespace ecvol
