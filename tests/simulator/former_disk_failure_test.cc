// A former disk that fails again after its return must not make the member's other disks unusable (M13).
#include <gtest/gtest.h>

#include "simulator/test_set.h"
#include "unit/base/known_bug.h"

namespace ecvol::simulator {
namespace {

class FormerDiskFailureTest : public testing::Test {
 protected:
  // Replaces member 0, and pauses its rebuild beyond `percentage` of the rows.
  SimulatedDisk& start_partial_rebuild(uint64_t percentage) {
    set_.remove_member(0);
    SimulatedDisk& replacement = set_.replace_member(0);
    set_.wait_until([&](const SetStatus& status) {
      const auto& rebuild = status.members[0].rebuild;
      return rebuild && rebuild->checkpoint_bytes > rebuild->total_bytes * percentage / 100;
    });
    set_.set_repairs_held(true);
    return replacement;
  }

  // Waits until `disk` is member 0, and the copy to the member's previous disk has timed out.
  void restore_disk(SimulatedDisk& disk) {
    disk.power_on();
    set_.wait_until([&](const SetStatus& status) { return status.members[0].address == cluster_.get_address(disk); });
    set_.run_for(2 * cluster_.get_options().engine.spare_timeout + 1s);
  }

  // Members 1 and 2 are dead, so the switch needs the confirmation of both disks of member 0.
  void fail_original_during_switch() {
    start_partial_rebuild(75);
    for (const uint32_t member : {1, 2}) set_.get_disk(member).power_off();
    set_.run_for(1s);
    ASSERT_EQ(set_.read_blocks(volume_, 0, 32), Status());
    original_.power_on();
    ASSERT_TRUE(set_.get_scheduler().run_until(
        [this] { return set_.get_scheduler().get_counters()["event.disk_restored"] == 1; }, 3s));
    original_.power_off();
  }

  void restart_after_crash() {
    set_.crash_controller();
    set_.start_controller();
    set_.run_for(3s);
  }

  TestSet set_{limit_rebuild_rate(make_cluster_options(3, 2), 2s)};
  Cluster& cluster_ = set_.get_cluster();
  VolumeModel& volume_ = set_.create_full_volume();
  SimulatedDisk& original_ = set_.get_disk(0);
};

TEST_F(FormerDiskFailureTest, CopyTimeoutKeepsATargetWithMoreRowsThanItsSource) {
  SimulatedDisk& first_replacement = start_partial_rebuild(0);
  set_.remove_member(0);
  set_.replace_member(0);
  set_.remove_member(0);
  set_.require_ok(set_.write_blocks(volume_, 0, 32));
  set_.wait_until_destaged();
  restore_disk(original_);
  original_.power_off();
  restore_disk(first_replacement);
  for (const uint32_t member : {1, 2}) set_.get_disk(member).power_off();
  original_.power_on();
  set_.run_for(3s);
  EXPECT_EQ(set_.read_blocks(volume_, volume_.size / kBlockSize - 32, 32), Status());
}

TEST_F(FormerDiskFailureTest, WriteAfterAFailedSwitchReachesTheReplacement) {
  start_partial_rebuild(75);
  original_.power_on();
  ASSERT_TRUE(set_.get_scheduler().run_until(
      [this] { return set_.get_scheduler().get_counters()["event.disk_restored"] == 1; }, 3s));
  original_.power_off();
  set_.require_ok(set_.write_blocks(volume_, 0, 32));
  set_.wait_until_destaged();
  set_.run_for(50ms);
  for (const uint32_t member : {1, 2}) set_.get_disk(member).power_off();
  original_.power_on();
  set_.run_for(3s);
  EXPECT_EQ(set_.read_blocks(volume_, 0, 32), Status());
}

TEST_F(FormerDiskFailureTest, RebuiltRowsStayReadableAfterAFailureDuringTheSwitch) {
  ASSERT_NO_FATAL_FAILURE(fail_original_during_switch());
  set_.run_for(3s);
  EXPECT_EQ(set_.get_scheduler().get_counters()["event.switch_reverted"], 1);
  EXPECT_EQ(set_.read_blocks(volume_, 0, 32), Status());
  restart_after_crash();
  EXPECT_EQ(set_.read_blocks(volume_, 0, 32), Status());
  original_.power_on();
  set_.set_repairs_held(false);
  set_.wait_until(is_serving);
  set_.verify_volumes();
}

TEST_F(FormerDiskFailureTest, SetStartsAfterACrashBeforeTheSwitchIsReverted) {
  ASSERT_NO_FATAL_FAILURE(fail_original_during_switch());
  ASSERT_TRUE(set_.get_scheduler().run_until(
      [&] { return !read_superblock(set_.get_disk(4))->checkpoint.pending_switches.empty(); }, 3s));
  restart_after_crash();
  const Status status = set_.read_blocks(volume_, 0, 32);
  // journal/bugs/former-disk-fails-after-its-trial-checkpoint.md
  expect_known_bug("the replacement is unused", [&] { EXPECT_EQ(status, Status()) << "the replacement is unused"; });
}

}  // namespace
}  // namespace ecvol::simulator
