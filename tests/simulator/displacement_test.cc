// A disk, and the progress of a rebuild onto it, is given up only for a cause.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

class DisplacementTest : public testing::Test {
 protected:
  std::string get_address(const SimulatedDisk& disk) { return set_.get_cluster().get_address(disk); }
  uint64_t get_counter(const std::string& name) { return set_.get_status().counters.at(name); }

  SimulatedDisk& add_spare() {
    const std::string address = set_.get_cluster().add_disk();
    set_.require_ok(set_.call(set_.get_controller().add_spare(address)));
    return set_.get_cluster().get_disk(address);
  }

  // Returns at the first read of `spare`, whose probes only write. Each operation on it takes 15 ms.
  void wait_for_claim(SimulatedDisk& spare) {
    const auto is_claiming = std::make_shared<bool>();
    spare.set_delay_function([is_claiming](const OperationInfo& operation) {
      *is_claiming |= operation.operation == DiskOperation::kRead;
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
  VolumeModel& volume_ = set_.create_full_volume();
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

TEST_F(DisplacementTest, CopyWhoseTargetReconnectsAtTheTimeoutOfItsSourceIsNotDisplacedByASpare) {
  add_spare();
  SimulatedDisk& source = set_.get_disk(2);
  SimulatedDisk& target = set_.replace_member(2);
  set_.run_for(500ms);
  source.power_off();
  set_.run_for(options_.spare_timeout * 5 / 6);
  target.power_off();
  set_.run_for(options_.spare_timeout / 2);
  target.power_on();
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
  SimulatedDisk& target = set_.replace_member(2);
  set_.run_for(500ms);
  for (SimulatedDisk& disk : set_.get_cluster().get_disks()) disk.power_off();
  set_.run_for(3 * options_.spare_timeout);
  // The members have a quorum before the target returns.
  for (SimulatedDisk& disk : set_.get_cluster().get_disks()) {
    if (&disk != &target) disk.power_on();
  }
  set_.run_for(options_.spare_timeout / 2);
  target.power_on();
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

TEST_F(DisplacementTest, MovedDisksAreConnectedWhileAFormerMemberHangs) {
  SimulatedDisk& former_disk = set_.get_disk(0);
  set_.replace_member(0);
  set_.wait_for_state(SetState::kHealthy);
  former_disk.set_paused(true);
  for (const uint32_t index : {1, 2}) set_.get_disk(index).power_off();
  set_.get_cluster().swap_addresses(set_.get_disk(1), set_.get_disk(2));
  for (const uint32_t index : {1, 2}) set_.get_disk(index).power_on();
  set_.run_for(options_.absence_timeout / 2);
  for (const uint32_t index : {1, 2}) {
    const MemberStatus member = set_.get_status().members[index];
    EXPECT_TRUE(member.is_reachable) << index;
    EXPECT_EQ(member.address, get_address(set_.get_disk(index)));
  }
  former_disk.set_paused(false);
  verify_member(1, set_.get_disk(1));
}

TEST_F(DisplacementTest, AbsenceOfANewTargetCountsFromItsFirstFailedAttempt) {
  const std::string address = set_.get_cluster().add_disk();
  SimulatedDisk& target = set_.get_cluster().get_disk(address);
  // The target hangs from the start of the copy, so its first attempt fails after an absence timeout.
  std::optional<TimePoint> hang_time;
  target.set_delay_function([&](const OperationInfo&) {
    if (get_counter("replacements") == 0) return Duration();
    hang_time = hang_time.value_or(set_.get_scheduler().get_time());
    return 2 * options_.spare_timeout;
  });
  set_.require_ok(set_.call(set_.get_controller().replace_disk(2, address, {})));
  set_.wait_until([](const SetStatus& status) { return status.members[2].incoming_address.empty(); });
  target.set_delay_function(nullptr);
  const Duration hang_duration = set_.get_scheduler().get_time() - hang_time.value_or(kNoDeadline);
  EXPECT_GE(hang_duration, options_.spare_timeout + options_.absence_timeout);
  EXPECT_LT(hang_duration, options_.spare_timeout + 2 * options_.absence_timeout);
  set_.verify_volumes();
}

// Disks that reconnect, but lose each session.
class FailingDiskTest : public DisplacementTest {
 protected:
  FailingDiskTest() {
    set_.get_cluster().enable_absence_check();
    // The check must observe the start of every session.
    set_.restart_controller();
    set_.wait_for_state(SetState::kHealthy);
    spare_address_ = get_address(add_spare());
  }

  // Like flap_disks(), but each session ends with a timeout.
  void hang_disk_repeatedly(SimulatedDisk& disk) {
    const uint64_t initial_disconnect_count = get_counter("disconnects");
    for (int count = 0; count < 8; ++count) {
      const uint64_t disconnect_count = get_counter("disconnects");
      disk.set_paused(true);
      set_.wait_until([&](const SetStatus& status) { return status.counters.at("disconnects") > disconnect_count; });
      disk.set_paused(false);
      set_.run_for(options_.spare_timeout / 2);
    }
    ASSERT_GE(get_counter("disconnects"), initial_disconnect_count + 8);
  }

  // Interrupts `disks` often enough for a spare timeout to expire, if their sessions did not restart it.
  void flap_disks(const std::vector<SimulatedDisk*>& disks) {
    const uint64_t initial_disconnect_count = get_counter("disconnects");
    for (int count = 0; count < 8; ++count) {
      for (SimulatedDisk* disk : disks) disk->power_off();
      set_.run_for(20ms);
      for (SimulatedDisk* disk : disks) disk->power_on();
      set_.run_for(options_.spare_timeout / 2);
    }
    ASSERT_GE(get_counter("disconnects"), initial_disconnect_count + 6 * disks.size());
  }

  void delay_stripe_writes(SimulatedDisk& disk) {
    disk.set_delay_function([this](const OperationInfo& operation) {
      return operation.is_write() && set_.is_in_stripe_area(operation) ? 2 * options_.absence_timeout : Duration();
    });
  }

  // Expects that the spare becomes member `index` after several sessions of the member's disk.
  void verify_spare_activation(uint32_t index) {
    const TimePoint start_time = set_.get_scheduler().get_time();
    const uint64_t initial_disconnect_count = get_counter("disconnects");
    set_.wait_until([&](const SetStatus& status) { return status.members[index].address == spare_address_; });
    EXPECT_LT(set_.get_scheduler().get_time() - start_time, 10 * options_.spare_timeout);
    EXPECT_GE(get_counter("disconnects"), initial_disconnect_count + 3);
    EXPECT_EQ(set_.stop_load().error_count, 0);
    set_.wait_for_state(SetState::kHealthy);
    set_.verify_volumes();
  }

  // Copies member 2 onto a flapping target while member 0 is empty and `absent_disks` are powered off.
  void verify_flapping_copy_in_outage(const std::vector<SimulatedDisk*>& absent_disks) {
    set_.require_ok(set_.call(set_.get_controller().remove_spare(spare_address_)));
    set_.set_repairs_held(true);
    set_.remove_member(0);
    set_.replace_member(0);
    SimulatedDisk& target = set_.replace_member(2);
    // Three members stay connected, and only two of them hold data.
    for (SimulatedDisk* disk : absent_disks) disk->power_off();
    set_.run_for(options_.absence_timeout);
    set_.set_repairs_held(false);
    // In an outage the controller reconnects at once, so the absences are short.
    for (int count = 0; count < 3; ++count) flap_disks({&target});
    for (SimulatedDisk* disk : absent_disks) disk->power_on();
    verify_member(2, target);
  }

  std::string spare_address_;
};

TEST_F(FailingDiskTest, SpareReplacesAFullDisk) {
  set_.remove_member(1);
  SimulatedDisk& disk = set_.replace_member(1);
  set_.start_load();
  set_.run_for(500ms);
  disk.set_full(true, /*tears_writes=*/false);
  verify_spare_activation(1);
}

// The disk has space for one window of the rebuild in each session.
TEST_F(FailingDiskTest, SpareReplacesAFullDiskThatMakesProgressInEachSession) {
  set_.remove_member(1);
  SimulatedDisk& disk = set_.replace_member(1);
  const TimePoint deadline = set_.get_scheduler().get_time() + 10 * options_.spare_timeout;
  uint64_t disconnect_count = get_counter("disconnects");
  uint64_t cursor_bytes = 0;
  uint32_t progress_count = 0;
  while (get_counter("spare_activations") == 0) {
    ASSERT_LT(set_.get_scheduler().get_time(), deadline) << describe_status(set_.get_status());
    const std::optional<RebuildStatus> rebuild = set_.get_status().members[1].rebuild;
    if (rebuild && rebuild->cursor_bytes > cursor_bytes) {
      cursor_bytes = rebuild->cursor_bytes;
      ++progress_count;
      disk.set_full(true, /*tears_writes=*/false);
    }
    if (std::exchange(disconnect_count, get_counter("disconnects")) != get_counter("disconnects")) disk.set_full(false);
    set_.run_for(100us);
  }
  EXPECT_GE(progress_count, 3);
  set_.verify_set();
}

// AbsenceCheck ignores a full disk's progress for 6 absence timeouts, and the controller may do so for only 4.
TEST(RefusedWriteTest, ProgressWithinFiveAbsenceTimeoutsKeepsTheDisk) {
  ClusterOptions cluster_options = limit_rebuild_rate(make_cluster_options(3, 2), 2s);
  EngineOptions& options = cluster_options.engine;
  options.spare_timeout = 6 * options.absence_timeout;
  TestSet set(cluster_options);
  set.create_full_volume();
  set.require_ok(set.call(set.get_controller().add_spare(set.get_cluster().add_disk())));
  set.remove_member(1);
  SimulatedDisk& disk = set.replace_member(1);
  for (Duration absence{}; absence < 2 * options.spare_timeout; absence += 4 * options.absence_timeout) {
    disk.set_full(true, /*tears_writes=*/false);
    set.wait_until([](const SetStatus& status) { return !status.members[1].is_reachable; });
    const uint64_t cursor_bytes = set.get_status().members[1].rebuild.value().cursor_bytes;
    disk.power_off();
    disk.set_full(false);
    set.run_for(4 * options.absence_timeout);
    disk.power_on();
    set.run_for(options.absence_timeout);
    ASSERT_EQ(set.get_status().counters.at("spare_activations"), 0);
    ASSERT_GT(set.get_status().members[1].rebuild.value().cursor_bytes, cursor_bytes);
  }
}

TEST_F(FailingDiskTest, SpareReplacesAFullDiskThatTearsWrites) {
  set_.remove_member(1);
  SimulatedDisk& disk = set_.replace_member(1);
  set_.start_load();
  set_.run_for(5ms);
  disk.set_full(true, /*tears_writes=*/true);
  verify_spare_activation(1);
}

TEST_F(FailingDiskTest, SpareReplacesADiskWhoseWritesTimeOut) {
  set_.start_load();
  delay_stripe_writes(set_.get_disk(1));
  verify_spare_activation(1);
}

TEST_F(FailingDiskTest, CopyOntoAFullDiskIsCancelledAndItsMemberGetsTheSpare) {
  SimulatedDisk& source = set_.get_disk(2);
  SimulatedDisk& target = set_.replace_member(2);
  set_.start_load();
  set_.run_for(500ms);
  target.set_full(true, /*tears_writes=*/false);
  source.power_off();
  verify_spare_activation(2);
}

// Each refused write stores some of its blocks, so the target either makes progress or is given up.
TEST_F(FailingDiskTest, CopyOntoAFullDiskThatTearsWritesEndsOnItOrOnTheSpare) {
  SimulatedDisk& source = set_.get_disk(2);
  SimulatedDisk& target = set_.replace_member(2);
  set_.start_load();
  set_.run_for(500ms);
  target.set_full(true);
  source.power_off();
  set_.wait_for_state(SetState::kHealthy);
  const std::string address = set_.get_status().members[2].address;
  EXPECT_TRUE(address == spare_address_ || address == get_address(target)) << address;
  EXPECT_EQ(set_.stop_load().error_count, 0);
  set_.verify_volumes();
}

TEST_F(FailingDiskTest, SpareReplacesADiskThatLosesEveryConnectionBeforeItMakesProgress) {
  set_.remove_member(1);
  SimulatedDisk& disk = set_.replace_member(1);
  disk.set_delay_function([&](const OperationInfo& operation) {
    if (set_.is_in_stripe_area(operation)) set_.get_scheduler().schedule_event({}, [&] { disk.reset_connections(); });
    return set_.is_in_stripe_area(operation) ? Duration(1ms) : Duration();
  });
  set_.start_load();
  verify_spare_activation(1);
}

TEST_F(FailingDiskTest, TimeInASessionWithoutProgressIsNoAbsence) {
  const PacerOptions pacer = set_.get_status().pacer;
  set_.require_ok(set_.get_controller().set_pacer_options({.max_bytes_per_second = kKiB}));
  set_.remove_member(1);
  SimulatedDisk& disk = set_.replace_member(1);
  set_.run_for(3 * options_.spare_timeout);
  disk.power_off();
  set_.run_for(options_.spare_timeout / 2);
  disk.power_on();
  set_.require_ok(set_.get_controller().set_pacer_options(pacer));
  verify_member(1, disk);
}

TEST_F(FailingDiskTest, MemberThatReturnsToSyncAfterEachAbsenceIsKept) {
  SimulatedDisk& disk = set_.get_disk(1);
  for (int count = 0; count < 4; ++count) {
    disk.power_off();
    set_.run_for(options_.spare_timeout / 2);
    disk.power_on();
    set_.wait_for_state(SetState::kHealthy);
  }
  verify_member(1, disk);
}

TEST_F(FailingDiskTest, FlappingReplacementKeepsItsRebuild) {
  set_.remove_member(1);
  SimulatedDisk& disk = set_.replace_member(1);
  set_.start_load();
  flap_disks({&disk});
  EXPECT_EQ(set_.stop_load().error_count, 0);
  verify_member(1, disk);
}

TEST_F(FailingDiskTest, FlappingDiskThatCatchesUpIsKept) {
  SimulatedDisk& disk = set_.get_disk(1);
  set_.require_ok(set_.call(set_.get_controller().set_disk_offline(1)));
  set_.fill_volume(volume_);
  set_.wait_until_destaged();
  set_.require_ok(set_.call(set_.get_controller().set_disk_online(1, "")));
  flap_disks({&disk});
  EXPECT_EQ(set_.get_status().members[1].state, MemberState::kCatchingUp);
  verify_member(1, disk);
}

TEST_F(FailingDiskTest, FlappingDisksAreKeptWhileTheRebuildIsPaused) {
  set_.set_repairs_held(true);
  set_.remove_member(1);
  SimulatedDisk& replacement = set_.replace_member(1);
  SimulatedDisk& target = set_.replace_member(2);
  flap_disks({&replacement, &target});
  set_.set_repairs_held(false);
  set_.wait_until([&](const SetStatus& status) { return status.members[2].address == get_address(target); });
  verify_member(1, replacement);
}

TEST_F(FailingDiskTest, HangingDiskIsKeptWhileTheRebuildIsPaused) {
  set_.set_repairs_held(true);
  set_.remove_member(1);
  SimulatedDisk& replacement = set_.replace_member(1);
  set_.run_for(50ms);
  hang_disk_repeatedly(replacement);
  set_.set_repairs_held(false);
  verify_member(1, replacement);
}

TEST_F(FailingDiskTest, FlappingReplacementIsKeptWhileItWaitsForSurvivors) {
  for (const uint32_t member : {0, 1}) set_.remove_member(member);
  for (const uint32_t member : {0, 1}) set_.replace_member(member);
  set_.get_disk(2).power_off();
  for (int count = 0; count < 3; ++count) flap_disks({&set_.get_disk(0)});
  // A spare can be used only after the outage.
  set_.remove_member(0);
  set_.get_disk(2).power_on();
  set_.run_for(options_.spare_timeout / 2);
  set_.get_disk(0).power_on();
  verify_member(0, set_.get_disk(0));
}

TEST_F(FailingDiskTest, FlappingCopyTargetIsKeptWhileItWaitsForSurvivors) {
  verify_flapping_copy_in_outage({&set_.get_disk(2), &set_.get_disk(4)});
}

TEST_F(FailingDiskTest, FlappingCopyTargetIsKeptWhileOnlyItsSourceIsReadable) {
  verify_flapping_copy_in_outage({&set_.get_disk(3), &set_.get_disk(4)});
}

TEST_F(FailingDiskTest, FlappingCopyTargetIsKeptWhileItWaitsForTheSwitch) {
  set_.require_ok(set_.call(set_.get_controller().remove_spare(spare_address_)));
  SimulatedDisk& target = set_.replace_member(2);
  // The copy completes from three members, and its switch needs three besides member 2.
  for (const uint32_t index : {3, 4}) set_.get_disk(index).power_off();
  set_.run_for(4s);
  flap_disks({&target});
  for (const uint32_t index : {3, 4}) set_.get_disk(index).power_on();
  verify_member(2, target);
}

TEST_F(FailingDiskTest, AbsentReplacementThatBecomesACopyTargetGetsAWholeTimeout) {
  set_.require_ok(set_.call(set_.get_controller().remove_spare(spare_address_)));
  SimulatedDisk& former_disk = set_.get_disk(1);
  set_.remove_member(1);
  SimulatedDisk& replacement = set_.replace_member(1);
  replacement.power_off();
  set_.run_for(2 * options_.spare_timeout);
  former_disk.power_on();
  set_.wait_until([&](const SetStatus& status) { return status.members[1].address == get_address(former_disk); });
  set_.run_for(options_.spare_timeout / 2);
  EXPECT_EQ(set_.get_status().members[1].incoming_address, get_address(replacement));
  replacement.power_on();
  verify_member(1, replacement);
}

TEST_F(FailingDiskTest, FlappingReplacementKeepsItsRebuildBesideAnEarlierOne) {
  set_.remove_member(0);
  set_.replace_member(0);
  set_.remove_member(1);
  SimulatedDisk& disk = set_.replace_member(1);
  set_.run_for(300ms);
  flap_disks({&disk});
  verify_member(1, disk);
}

TEST_F(FailingDiskTest, FlappingReplacementKeepsItsRebuildBesideALaterOne) {
  set_.remove_member(1);
  SimulatedDisk& disk = set_.replace_member(1);
  set_.run_for(1s);
  set_.remove_member(0);
  set_.replace_member(0);
  flap_disks({&disk});
  verify_member(1, disk);
}

TEST_F(FailingDiskTest, FlappingCopyTargetIsKeptBesideAScrub) {
  set_.require_ok(set_.call(set_.get_controller().start_scrub(1)));
  SimulatedDisk& disk = set_.replace_member(1);
  set_.run_for(300ms);
  flap_disks({&disk});
  set_.run_for(10s);
  verify_member(1, disk);
}

// The parameter shifts the time at which the disk fills against the pacer's turns.
class FullDiskTest : public FailingDiskTest, public testing::WithParamInterface<int> {
 protected:
  void fill_under_load(SimulatedDisk& disk) {
    set_.start_load();
    set_.run_for(500ms - GetParam() * 37ms);
    disk.set_full(true, /*tears_writes=*/false);
  }
};

TEST_P(FullDiskTest, CopyIsCancelledAndItsMemberGetsTheSpare) {
  SimulatedDisk& source = set_.get_disk(1);
  fill_under_load(set_.replace_member(1));
  source.power_off();
  verify_spare_activation(1);
}

TEST_P(FullDiskTest, SpareDoesNotWaitForAnotherRebuild) {
  set_.remove_member(0);
  set_.replace_member(0);
  set_.remove_member(1);
  fill_under_load(set_.replace_member(1));
  set_.wait_until([&](const SetStatus& status) { return status.members[1].address == spare_address_; });
  EXPECT_EQ(set_.get_status().members[0].state, MemberState::kRebuilding);
  EXPECT_EQ(set_.stop_load().error_count, 0);
  set_.verify_set();
}

TEST_P(FullDiskTest, IoErrorsCancelTheCopyToo) {
  SimulatedDisk& source = set_.get_disk(1);
  SimulatedDisk& target = set_.replace_member(1);
  target.set_write_error_code(ErrorCode::kUnavailable);
  fill_under_load(target);
  source.power_off();
  verify_spare_activation(1);
}

TEST_P(FullDiskTest, CheckpointTimeoutsActivateTheSpareToo) {
  set_.remove_member(1);
  SimulatedDisk& disk = set_.replace_member(1);
  fill_under_load(disk);
  disk.set_delay_function([this](const OperationInfo& operation) {
    const bool is_superblock = is_superblock_offset(operation.first_block * kBlockSize);
    return operation.is_write() && !is_superblock ? 2 * options_.absence_timeout : Duration();
  });
  disk.set_full(false);
  verify_spare_activation(1);
}

INSTANTIATE_TEST_SUITE_P(FillTimes, FullDiskTest, testing::Range(0, 12));

TEST(CopySourceTest, RowThatNeedsTheDeadSourceDoesNotStallTheCopy) {
  TestSet set(limit_rebuild_rate(make_cluster_options(3, 2), 500ms));
  VolumeModel& volume = set.create_full_volume();
  const uint64_t last_block = volume.size / kBlockSize - 1;
  const Home home = set.find_home(volume, last_block);
  const uint32_t index = home.member_index;
  SimulatedDisk& source = set.get_disk(index);
  const std::string target_address = set.get_cluster().get_address(set.replace_member(index));
  for (const uint32_t distance : {1, 2})
    set.get_disk((index + distance) % 5).get_media().set_media_error(home.disk_block);
  source.power_off();
  set.wait_until([&](const SetStatus& status) {
    return status.members[index].address == target_address && status.members[index].state == MemberState::kInSync;
  });
  EXPECT_GT(set.get_status().bad_block_count, 0);
  EXPECT_TRUE(set.read_blocks(volume, 0, 16).ok());
}

TEST(CopySourceTest, TargetKeepsItsProgressAndItsMissedRowsWhenTheSourceIsGivenUp) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    TestSet set(limit_rebuild_rate(make_cluster_options(3, 2, seed), 3s));
    VolumeModel& volume = set.create_full_volume();
    SimulatedDisk& source = set.get_disk(2);
    SimulatedDisk& target = set.replace_member(2);
    set.run_for(1500ms);
    set.set_repairs_held(true);
    target.power_off();
    set.fill_volume(volume);
    set.wait_until_destaged();
    target.power_on();
    const uint64_t checkpoint_bytes = set.get_status().members[2].rebuild->checkpoint_bytes;
    ASSERT_GT(checkpoint_bytes, 0);
    source.power_off();
    const auto is_source_replaced = [](const SetStatus& status) { return status.members[2].incoming_address.empty(); };
    set.wait_until(is_source_replaced);
    if (seed % 2 == 0) set.restart_controller();
    // The crash may have preceded the checkpoint of that decision.
    set.wait_until(is_source_replaced);
    set.run_for(100ms);
    EXPECT_EQ(set.get_status().members[2].address, set.get_cluster().get_address(target));
    EXPECT_GE(set.get_status().members[2].rebuild->checkpoint_bytes, checkpoint_bytes);
    set.set_repairs_held(false);
    set.verify_set();
  }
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
