// A disk, and the progress of a rebuild onto it, is given up only for a cause.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

class DisplacementTest : public testing::Test {
 protected:
  DisplacementTest() { set_.create_full_volume(); }

  std::string get_address(const SimulatedDisk& disk) { return set_.get_cluster().get_address(disk); }
  uint64_t get_counter(const std::string& name) { return set_.get_status().counters.at(name); }

  SimulatedDisk& add_spare() {
    const std::string address = set_.get_cluster().add_disk();
    set_.require_ok(set_.call(set_.get_controller().add_spare(address)));
    return set_.get_cluster().get_disk(address);
  }

  // Returns at the first operation that the controller sends to `spare`. Each operation on it takes 15 ms.
  void wait_for_claim(SimulatedDisk& spare) {
    const auto is_claiming = std::make_shared<bool>();
    spare.set_delay_function([is_claiming](const OperationInfo&) {
      *is_claiming = true;
      return Duration(15ms);
    });
    set_.wait_until([&](const SetStatus&) { return *is_claiming; });
  }

  // Expects that the set becomes healthy with `disk` as member `index`, and that no spare was used.
  void verify_member(uint32_t index, const SimulatedDisk& disk) {
    set_.wait_for_state(SetState::kHealthy);
    set_.run_for(2 * options_.spare_timeout);
    set_.wait_for_state(SetState::kHealthy);
    ASSERT_EQ(set_.get_status().members[index].address, get_address(disk));
    ASSERT_EQ(get_counter("spare_activations"), 0);
    set_.verify_set();
  }

  // Rolls member 1 back, and returns its current image during the last search for its disk.
  DiskImage wait_for_last_search() {
    SimulatedDisk& former_disk = set_.get_disk(0);
    set_.replace_member(0);
    set_.wait_for_state(SetState::kHealthy);
    SimulatedDisk& disk = set_.get_disk(1);
    const DiskImage old_image = disk.get_media().copy_image();
    set_.restart_controller();
    set_.run_for(100ms);
    set_.remove_member(1);
    DiskImage current_image = disk.get_media().copy_image();
    // Each search waits an absence timeout for the former member.
    former_disk.set_paused(true);
    disk.restore_image(old_image);
    disk.power_on();
    uint32_t probe_count = 0;
    set_.get_cluster().add_observer(
        [&](SimulatedDisk& source, const OperationInfo&) { probe_count += &source == &disk; });
    set_.wait_until([&](const SetStatus&) { return probe_count == 2; });
    set_.get_cluster().remove_last_observer();
    set_.run_for(options_.absence_timeout / 2);
    return current_image;
  }

  TestSet set_{limit_rebuild_rate(make_cluster_options(3, 2), 2s)};
  const EngineOptions& options_ = set_.get_cluster().get_options().engine;
};

TEST_F(DisplacementTest, CopyWhoseSourceDiesIsNotDisplacedByASpare) {
  add_spare();
  SimulatedDisk& source = set_.get_disk(2);
  const SimulatedDisk& target = set_.replace_member(2);
  set_.start_load();
  set_.run_for(500ms);
  source.power_off();
  verify_member(2, target);
}

TEST_F(DisplacementTest, SpareReplacesAMemberWhoseSourceAndTargetHaveDied) {
  const SimulatedDisk& spare = add_spare();
  SimulatedDisk& source = set_.get_disk(2);
  SimulatedDisk& target = set_.replace_member(2);
  set_.run_for(500ms);
  for (SimulatedDisk* disk : {&source, &target}) disk->power_off();
  set_.wait_for_state(SetState::kHealthy);
  EXPECT_EQ(set_.get_status().members[2].address, get_address(spare));
  set_.verify_volumes();
}

TEST_F(DisplacementTest, CopyResumesAfterALongOutageOfAllDisks) {
  const SimulatedDisk& target = set_.replace_member(2);
  set_.run_for(500ms);
  for (SimulatedDisk& disk : set_.get_cluster().get_disks()) disk.power_off();
  set_.run_for(3 * options_.spare_timeout);
  for (SimulatedDisk& disk : set_.get_cluster().get_disks()) disk.power_on();
  verify_member(2, target);
}

TEST_F(DisplacementTest, PauseOfTheControllerDoesNotCountAsAbsence) {
  add_spare();
  SimulatedDisk& target = set_.replace_member(2);
  set_.run_for(500ms);
  target.power_off();
  set_.remove_member(0);
  set_.run_for(20ms);
  set_.get_cluster().set_controller_paused(set_.get_node(), true);
  set_.run_for(3 * options_.spare_timeout);
  set_.get_cluster().set_controller_paused(set_.get_node(), false);
  set_.run_for(20ms);
  for (SimulatedDisk* disk : {&target, &set_.get_disk(0)}) disk->power_on();
  verify_member(2, target);
}

TEST_F(DisplacementTest, AbsenceOfAnOfflineDiskCountsFromWhenItIsBroughtOnline) {
  add_spare();
  SimulatedDisk& disk = set_.get_disk(1);
  set_.require_ok(set_.call(set_.get_controller().set_disk_offline(1)));
  disk.power_off();
  set_.run_for(3 * options_.spare_timeout);
  // The command waits an absence timeout for the disk.
  set_.require_ok(set_.call(set_.get_controller().set_disk_online(1, "")));
  disk.power_on();
  verify_member(1, disk);
}

TEST_F(DisplacementTest, DiskThatReturnsWhileASpareIsClaimedIsKept) {
  SimulatedDisk& spare = add_spare();
  set_.remove_member(1);
  wait_for_claim(spare);
  set_.get_disk(1).power_on();
  set_.run_for(options_.spare_timeout);
  EXPECT_EQ(set_.get_status().spare_addresses, std::vector{get_address(spare)});
  verify_member(1, set_.get_disk(1));
}

TEST_F(DisplacementTest, SpareThatWaitedForTheOperatorsReplacementIsNotUsed) {
  add_spare();
  set_.remove_member(1);
  set_.run_for(options_.spare_timeout - 50ms);
  // The spare timeout expires while the command claims this disk.
  const std::string address = set_.get_cluster().add_disk();
  SimulatedDisk& replacement = set_.get_cluster().get_disk(address);
  replacement.set_delay_function([](const OperationInfo&) { return Duration(15ms); });
  set_.require_ok(set_.call(set_.get_controller().replace_disk(1, address, {})));
  replacement.set_delay_function(nullptr);
  set_.wait_for_state(SetState::kHealthy);
  EXPECT_EQ(set_.get_status().members[1].address, address);
  EXPECT_EQ(get_counter("spare_activations"), 0);
  set_.verify_volumes();
}

TEST_F(DisplacementTest, CurrentDiskThatTakesTheAddressOfItsOlderCopyIsNotOverwritten) {
  set_.get_disk(1).restore_image(wait_for_last_search());
  set_.wait_for_state(SetState::kHealthy);
  EXPECT_EQ(get_counter("stale_disks"), 0);
  set_.verify_set();
}

TEST_F(DisplacementTest, DiskThatIsTakenOfflineDuringTheSearchIsNotClaimed) {
  wait_for_last_search();
  set_.require_ok(set_.call(set_.get_controller().set_disk_offline(1)));
  set_.run_for(options_.spare_timeout);
  EXPECT_TRUE(set_.get_status().members[1].is_offline);
  EXPECT_EQ(get_counter("stale_disks"), 0);
  set_.require_ok(set_.call(set_.get_controller().set_disk_online(1, "")));
  set_.verify_set();
}

TEST(ZeroSpareTimeoutTest, CopyCompletesAcrossARestartOfTheController) {
  ClusterOptions options = limit_rebuild_rate(make_cluster_options(3, 2), 1s);
  options.engine.spare_timeout = {};
  TestSet set(options);
  set.create_full_volume();
  SimulatedDisk& target = set.replace_member(2);
  set.run_for(300ms);
  // The target connects later than the members.
  target.set_delay_function([](const OperationInfo&) { return Duration(2ms); });
  set.restart_controller();
  set.wait_for_state(SetState::kHealthy);
  ASSERT_EQ(set.get_status().members[2].address, set.get_cluster().get_address(target));
  set.verify_set();
}

}  // namespace
}  // namespace ecvol::simulator
