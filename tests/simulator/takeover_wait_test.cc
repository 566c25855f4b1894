// How long a takeover waits for members before it serves clients.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

// Without checksums, a degraded 2+1 set may be unable to confirm its catalog, so the load waits for the absent member.
TEST(TakeoverWaitTest, MemberThatFallsSilentJustBeforeFailsNoRequest) {
  for (const uint32_t member : {0, 1, 2}) {
    ClusterOptions options = remove_checksums(make_cluster_options(2, 1));
    options.format.extent_stripe_count = 3;  // Both copies of a block are then on one member.
    options.format.strip_size = 4 * kKiB;
    TestSet set(options);
    VolumeModel& volume = set.create_volume("volume", 256 * kKiB);
    set.wait_until_destaged();
    set.crash_controller();
    set.start_controller();
    set.run_for(10ms);
    set.get_disk(member).set_link_state(set.get_node().host, LinkState::kCutOff);
    set.wait_for_state(SetState::kRecovering);
    EXPECT_EQ(set.call(set.get_controller().list_volumes()).status(), Status()) << "member=" << member;
    EXPECT_EQ(set.read_blocks(volume, 0), Status());
  }
}

// Half of member 1 of a 4+2 set is rebuilt.
class RebuildingSet : public TestSet {
 public:
  RebuildingSet() : TestSet(make_options()) {
    remove_member(1);
    replace_member(1);
    wait_until([](const SetStatus& status) {
      const auto& rebuild = status.members[1].rebuild;
      return rebuild && rebuild->checkpoint_bytes > rebuild->total_bytes / 2;
    });
    set_repairs_held(true);
  }

  // Everything loses power, and all but `late_members` start again.
  void reboot_server(const std::vector<uint32_t>& late_members) {
    crash_controller();
    for (uint32_t member = 0; member < 6; ++member) {
      get_disk(member).power_off();
      if (std::ranges::count(late_members, member) == 0) get_disk(member).power_on();
    }
    start_controller();
  }

  bool try_open_volume() { return call(get_controller().open_volume(volume.name)).ok(); }

  VolumeModel& volume = create_full_volume();

 private:
  static ClusterOptions make_options() {
    ClusterOptions options = limit_rebuild_rate(make_cluster_options(4, 2), 200ms);
    options.engine.spare_timeout = 3s;
    return options;
  }
};

TEST(BootTest, AdmittedClientGetsNoErrorWhicheverDrivesAreLate) {
  for (const std::vector<uint32_t>& late_members : enumerate_subsets(6, 3)) {
    SCOPED_TRACE(testing::PrintToString(late_members));
    RebuildingSet set;
    set.reboot_server(late_members);
    const auto send_requests = [&set] {
      EXPECT_EQ(set.read_blocks(set.volume, set.volume.size / kBlockSize - 64, 64), Status());
      EXPECT_EQ(set.write_blocks(set.volume, 0), Status());
    };
    for (const uint32_t member : late_members) {
      if (set.try_open_volume()) send_requests();
      set.get_disk(member).power_on();
    }
    ASSERT_TRUE(set.try_open_volume());
    send_requests();
  }
}

// The controller records the beginning of an outage on the disks that stop last.
TEST(BootTest, AdmittedClientGetsNoErrorIfTheDisksStoppedBeforeTheController) {
  for (const bool is_killed : {false, true}) {
    SCOPED_TRACE(fmt::format("is_killed={}", is_killed));
    RebuildingSet set;
    for (const uint32_t member : {5, 4, 3, 2, 1, 0}) {
      set.get_disk(member).power_off();
      set.run_for(200ms);
    }
    if (!is_killed) {
      ASSERT_FALSE(
          set.get_scheduler().run_task(set.get_cluster().stop_controller(set.get_node(), StopMode::kDrain)).ok());
    }
    set.reboot_server({4, 5});
    set.run_for(1s);
    EXPECT_FALSE(set.try_open_volume());
    for (const uint32_t member : {4, 5}) set.get_disk(member).power_on();
    ASSERT_TRUE(set.try_open_volume());
    EXPECT_EQ(set.read_blocks(set.volume, set.volume.size / kBlockSize - 64, 64), Status());
    EXPECT_EQ(set.write_blocks(set.volume, 0), Status());
  }
}

TEST(BootTest, RestartInALongOutageDoesNotWait) {
  RebuildingSet set;
  for (const uint32_t member : {4, 5}) set.get_disk(member).power_off();
  set.run_for(4s);
  set.reboot_server({4, 5});
  EXPECT_EQ(set.read_blocks(set.volume, 0), Status());
}

TEST(BootTest, RemainingBlocksAreServedIfTheDrivesStayAway) {
  RebuildingSet set;
  set.reboot_server({4, 5});
  set.run_for(1s);
  EXPECT_FALSE(set.try_open_volume());
  set.crash_controller();
  set.start_controller();
  set.run_for(1s);
  EXPECT_FALSE(set.try_open_volume());
  set.run_for(2s);
  EXPECT_EQ(set.read_blocks(set.volume, 0), Status());
  // The outage is known now, so the next controller does not wait.
  set.crash_controller();
  set.start_controller();
  EXPECT_EQ(set.read_blocks(set.volume, 0), Status());
}

}  // namespace
}  // namespace ecvol::simulator
