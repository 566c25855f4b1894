// The status of a controller that has taken over and does not serve yet.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

TEST(RecoveryStatusTest, OutageAtAnyMomentOfTheRecoveryIsReported) {
  for (Duration delay = 0ms; delay < 40ms; delay += 1ms) {
    SCOPED_TRACE(to_seconds(delay));
    TestSet set(4, 2);
    VolumeModel& volume = set.create_full_volume();
    set.require_ok(set.write_blocks(volume, 0));
    set.crash_controller();
    set.set_delay_function([](const OperationInfo&) { return 1ms; });
    set.start_controller();
    set.wait_until([](const SetStatus& status) { return status.is_active; });
    ASSERT_EQ(set.get_status().state, SetState::kRecovering);
    set.run_for(delay);
    for (const uint32_t member : {0, 1, 2}) set.get_disk(member).power_off();
    set.run_for(set.get_cluster().get_reply_bound());
    ASSERT_EQ(set.get_status().state, SetState::kUnavailable);
    EXPECT_EQ(set.get_status().outage_cause, OutageCause::kMembersLost);
  }
}

}  // namespace
}  // namespace ecvol::simulator
