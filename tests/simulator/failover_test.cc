// When a controller's term ends, and which members the next controller waits for.
#include <gtest/gtest.h>

#include "simulator/monitor.h"
#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

uint64_t get_promised_term(TestSet& set, uint32_t index) {
  return read_superblock(set.get_disk(index))->promised_term;
}

// Pauses the selected controller until a standby has promised a higher term on members 0 to `promise_count` - 1. The
// standby has then reserved every member, and crashes before it has written anything else.
void interrupt_takeover(TestSet& set, uint32_t promise_count) {
  Cluster& cluster = set.get_cluster();
  const uint64_t term = set.get_status().term;
  cluster.set_controller_paused(set.get_node(), true);
  Node& standby = cluster.start_controller();
  // These writes are still in transit when the next reservation aborts them.
  for (uint32_t index = promise_count; index < cluster.get_member_count(); ++index) {
    set.get_disk(index).set_delay_function([host = standby.host](const OperationInfo& operation) {
      return operation.host == host && operation.is_write() ? Duration(1h) : Duration();
    });
  }
  const auto has_promises = [&] {
    for (uint32_t index = 0; index < promise_count; ++index) {
      if (get_promised_term(set, index) == term) return false;
    }
    return true;
  };
  ASSERT_TRUE(set.get_scheduler().run_until(has_promises, 1s));
  cluster.crash_controller(standby);
}

// Leaves the promise of a failed takeover on members 0 to `promise_count` - 1, which the controller cannot reach yet.
void leave_promises(TestSet& set, uint32_t promise_count) {
  const uint64_t term = set.get_status().term;
  interrupt_takeover(set, promise_count);
  for (uint32_t index = 0; index < promise_count; ++index)
    set.get_disk(index).set_link_state(set.get_node().host, LinkState::kCutOff);
  set.get_cluster().set_controller_paused(set.get_node(), false);
  set.run_for(300ms);
  ASSERT_EQ(set.get_status().state, SetState::kDegraded);
  ASSERT_GT(get_promised_term(set, 0), term);
}

// Runs the checks of a random run for `duration`, and calls `action` once the monitor has settled.
void monitor_action(TestSet& set, Duration duration, const std::function<void()>& action) {
  Monitor monitor(set.get_cluster());
  TaskGroup tasks;
  tasks.spawn_on(set.get_scheduler().get_main_executor(), monitor.run());
  set.run_for(100ms);
  action();
  set.run_for(duration);
  monitor.stop();
  set.get_scheduler().run_task(tasks.join());
}

TEST(FailoverTest, PromiseOfAFailedTakeoverDeposesNoController) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    const uint32_t promise_count = 1 + seed % 2;
    TestSet set(3, 2, seed);
    set.create_full_volume();
    leave_promises(set, promise_count);
    const uint64_t term = set.get_status().term;
    set.start_load();
    monitor_action(set, 1s, [&] {
      for (uint32_t index = 0; index < promise_count; ++index)
        set.get_disk(index).set_link_state(set.get_node().host, LinkState::kOpen);
    });
    EXPECT_EQ(set.get_status().term, term);
    EXPECT_EQ(set.get_status().counters.at("depositions"), 0);
    EXPECT_EQ(set.stop_load().error_count, 0);
    set.verify_set();
  }
}

TEST(FailoverTest, ControllerThatResumesAfterAFailedTakeoverKeepsItsTerm) {
  for (const uint32_t promise_count : {1, 2}) {
    TestSet set(3, 2);
    VolumeModel& volume = set.create_full_volume();
    interrupt_takeover(set, promise_count);
    set.get_cluster().set_controller_paused(set.get_node(), false);
    set.run_for(1s);
    EXPECT_EQ(set.get_status().counters.at("depositions"), 0);
    set.fill_volume(volume);
    set.restart_controller();
    set.verify_set();
  }
}

// Returns the depositions after the controller has read one promise while two other members are dead.
uint64_t count_depositions_beside_dead_members(uint32_t data_count) {
  TestSet set(data_count, 2);
  set.create_full_volume();
  leave_promises(set, /*promise_count=*/1);
  const uint64_t promised_term = get_promised_term(set, 0);
  for (const uint32_t index : {1, 2}) set.get_disk(index).power_off();
  set.get_disk(0).set_link_state(set.get_node().host, LinkState::kOpen);
  set.run_for(set.get_cluster().get_reply_bound());
  EXPECT_TRUE(is_serving(set.get_status()));
  const uint64_t deposition_count = set.get_status().counters.at("depositions");
  EXPECT_EQ(set.get_status().term > promised_term, deposition_count != 0);
  set.verify_volumes();
  return deposition_count;
}

// The takeover may have its other promises on the two unreachable members.
TEST(FailoverTest, PromiseEndsTheTermIfFewerThanKMembersCanRefuteIt) {
  EXPECT_EQ(count_depositions_beside_dead_members(/*data_count=*/3), 1);
}

TEST(FailoverTest, PromiseDeposesNoControllerOfAWideSetWithPDeadMembers) {
  for (const uint32_t data_count : {5, 10}) EXPECT_EQ(count_depositions_beside_dead_members(data_count), 0);
}

TEST(FailoverTest, PromiseDeposesNoControllerOfANarrowSetWithPDeadMembers) {
  EXPECT_EQ(count_depositions_beside_dead_members(/*data_count=*/4), 0);
}

// The standby has its promises on members 0 to 3 of a 4+2 set, but member 3 has lost that write. So the controller,
// which does not reach members 1 and 2, takes the takeover for a failed one.
TEST(FailoverTest, RefutedTakeoverStopsAlthoughItHadKPromises) {
  TestSet set(4, 2);
  Cluster& cluster = set.get_cluster();
  VolumeModel& volume = set.create_full_volume();
  Node& controller = set.get_node();
  const uint64_t term = set.get_status().term;
  cluster.set_controller_paused(controller, true);
  Node& standby = cluster.start_controller();
  for (const uint32_t index : {4, 5}) set.get_disk(index).set_link_state(standby.host, LinkState::kCutOff);
  for (const uint32_t index : {1, 2}) set.get_disk(index).set_link_state(controller.host, LinkState::kCutOff);
  set.get_disk(3).set_write_fault_function(
      [](const OperationInfo&, uint64_t) { return WriteFault{.kind = WriteFault::Kind::kLost}; });
  ASSERT_TRUE(set.get_scheduler().run_until([&] { return standby.controller->get_status().is_active; }, 1s));
  cluster.set_controller_paused(standby, true);
  set.run_for(1ms);
  set.get_disk(3).set_write_fault_function(nullptr);
  ASSERT_EQ(get_promised_term(set, 0), term + 1);
  ASSERT_EQ(get_promised_term(set, 3), term);

  cluster.set_controller_paused(controller, false);
  const auto is_refuted = [&] { return read_superblock(set.get_disk(0))->checkpoint.refuted_term == term + 1; };
  ASSERT_TRUE(set.get_scheduler().run_until(is_refuted, 1s));
  cluster.set_controller_paused(controller, true);
  cluster.set_controller_paused(standby, false);
  set.select_node(standby);
  set.wait_until(is_serving);
  EXPECT_GT(set.get_status().term, term + 1);
  set.fill_volume(volume);
  set.verify_volumes();
}

TEST(FailoverDeathTest, MonitorDoesNotExcuseThePromisesOfASuccessfulTakeover) {
  TestSet set(3, 2);
  // The monitor is not told of this fault. The old controller reads the new promise on the members that it reaches.
  const auto take_over = [&] {
    for (const uint32_t index : {0, 1, 2}) set.get_disk(index).set_link_state(set.get_node().host, LinkState::kCutOff);
    set.get_cluster().start_controller();
  };
  EXPECT_DEATH(monitor_action(set, 1s, take_over), "has ended without");
}

TEST(FailoverTest, OnePromiseOfATakeoverWithKPromisesEndsTheTerm) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    ClusterOptions options = make_cluster_options(3, 2, seed);
    // The sessions of the members that are cut off still look alive when the controller reads member 0.
    options.engine.absence_timeout = 1s;
    TestSet set(options);
    const HostId host = set.get_node().host;
    for (const uint32_t index : {1, 2, 3, 4}) set.get_disk(index).set_link_state(host, LinkState::kCutOff);
    interrupt_takeover(set, /*promise_count=*/3);
    const uint64_t promised_term = get_promised_term(set, 0);
    set.get_cluster().set_controller_paused(set.get_node(), false);
    set.wait_until([](const SetStatus& status) { return !status.is_active; });
    EXPECT_EQ(get_promised_term(set, 0), promised_term);
  }
}

TEST(FailoverTest, ReconnectBackoffDoesNotProlongAnOutage) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    TestSet set(2, 1, seed);
    set.create_full_volume();
    Node& standby = set.get_cluster().start_controller();
    const auto reset_session = [&] {
      const uint64_t disconnect_count = set.get_status().members[2].disconnect_count;
      set.get_disk(2).reset_connections();
      set.wait_until([&](const SetStatus& status) { return status.members[2].disconnect_count > disconnect_count; });
    };
    // Short sessions raise the backoff of member 2 above the lease duration.
    for (int count = 0; count < 8; ++count) {
      reset_session();
      set.wait_for_state(SetState::kHealthy);
    }
    set.require_ok(set.call(set.get_controller().set_disk_offline(0)));
    reset_session();
    set.run_for(set.get_cluster().get_options().engine.lease_duration / 2);
    EXPECT_EQ(set.get_status().state, SetState::kDegraded);
    set.run_for(300ms);
    ASSERT_EQ(standby.controller->get_status().counters.at("takeovers"), 0);
    set.require_ok(set.call(set.get_controller().set_disk_online(0, "")));
    set.verify_set();
  }
}

TEST(FailoverTest, HungFormerMemberDoesNotDelayAReconnection) {
  for (Duration duration = 200ms; duration < 400ms; duration += 25ms) {
    TestSet set(2, 1);
    SimulatedDisk& former_disk = set.get_disk(0);
    set.remove_member(0);
    set.replace_member(0);
    set.wait_for_state(SetState::kHealthy);
    // The search for an unreachable member probes every address that the set has used.
    former_disk.set_paused(true);
    for (const uint32_t index : {1, 2}) set.get_disk(index).power_off();
    set.run_for(duration);
    for (const uint32_t index : {1, 2}) set.get_disk(index).power_on();
    set.run_for(set.get_cluster().get_options().engine.lease_duration / 2);
    EXPECT_TRUE(is_serving(set.get_status())) << "duration " << to_seconds(duration);
  }
}

TEST(FailoverTest, DiskThatHangsDuringTheSwitchToACopyEndsNoTerm) {
  TestSet set(limit_rebuild_rate(make_cluster_options(2, 1), 200ms));
  set.create_full_volume();
  Node& standby = set.get_cluster().start_controller();
  set.replace_member(0);
  // Member 1 hangs before the checkpoint of the switch reaches it, and keeps its session for longer than a lease.
  set.get_disk(1).set_delay_function([host = set.get_node().host](const OperationInfo& operation) {
    return operation.host == host ? Duration(5ms) : Duration();
  });
  set.wait_until([](const SetStatus& status) { return status.counters.at("completed_copies") == 1; });
  set.get_disk(1).set_link_state(set.get_node().host, LinkState::kCutOff);
  set.run_for(300ms);
  ASSERT_EQ(standby.controller->get_status().counters.at("takeovers"), 0);
  set.get_disk(1).set_link_state(set.get_node().host, LinkState::kOpen);
  set.verify_set();
}

TEST(FailoverTest, HigherTermOnAnotherMembersAddressEndsTheTermBeforeASearch) {
  for (Duration duration = 200ms; duration < 300ms; duration += 25ms) {
    TestSet set(2, 1);
    set.get_cluster().swap_addresses(set.get_disk(1), set.get_disk(2));
    Node& old_node = set.depose_controller();
    set.run_for(duration);
    // A search waits for member 0, which stays cut off.
    for (const uint32_t index : {1, 2}) set.get_disk(index).set_link_state(old_node.host, LinkState::kOpen);
    set.run_for(set.get_cluster().get_options().engine.lease_duration / 2);
    EXPECT_FALSE(old_node.controller->get_status().is_active) << "duration " << to_seconds(duration);
  }
}

// Writes a block to a 2+1 set, crashes the controller, and rolls one of the record's two disks back unnoticeably.
// Returns the other disk.
SimulatedDisk& crash_with_one_copy_of_a_record(TestSet& set) {
  VolumeModel& volume = set.create_full_volume();
  std::map<SimulatedDisk*, DiskImage> images;
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) images[&disk] = disk.get_media().copy_image();
  std::vector<SimulatedDisk*> holders;
  set.get_cluster().add_observer([&](SimulatedDisk& disk, const OperationInfo& operation) {
    if (set.is_data_record_write(operation)) holders.push_back(&disk);
  });
  set.require_ok(set.write_blocks(volume, 0));
  set.get_cluster().remove_last_observer();
  set.crash_controller();
  for (SimulatedDisk* holder : holders) {
    if (holder != holders.at(1)) holder->restore_image(images[holder]);
  }
  return *holders.at(1);
}

Task<Status> reserve_disk(SimulatedDisk& disk) {
  co_return (co_await disk.connect_host(/*host=*/0, {.access = DiskAccess::kReserve, .reservation_key = 1})).status();
}

// Starts a controller, and returns when `disk` has executed the first read of its journal scan.
void run_until_scan(TestSet& set, const SimulatedDisk& disk) {
  bool is_scanning = false;
  set.get_cluster().add_observer([&](SimulatedDisk& source, const OperationInfo& operation) {
    is_scanning |= &source == &disk && operation.traffic_class == TrafficClass::kBulk;
  });
  set.start_controller();
  ASSERT_TRUE(set.get_scheduler().run_until([&] { return is_scanning; }, 1s));
  set.get_cluster().remove_last_observer();
}

TEST(FailoverTest, RecoveryWaitsForAMemberWhoseFirstConnectionFails) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    TestSet set(2, 1, seed);
    SimulatedDisk& disk = crash_with_one_copy_of_a_record(set);
    set.start_controller();
    ASSERT_TRUE(set.get_scheduler().run_until([&] { return set.get_status().is_active; }, 1s));
    // The disk fails for a moment, as when a standby preempts it.
    disk.power_off();
    set.run_for(5ms);
    disk.power_on();
    set.wait_until(is_serving);
    set.verify_volumes();
  }
}

TEST(FailoverTest, RecoveryRescansAMemberThatIsPreemptedDuringTheScan) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    TestSet set(2, 1, seed);
    SimulatedDisk& disk = crash_with_one_copy_of_a_record(set);
    run_until_scan(set, disk);
    set.require_ok(set.get_scheduler().run_task(reserve_disk(disk)));
    set.wait_until(is_serving);
    set.verify_set();
  }
}

TEST(FailoverTest, RecoveryRescansAMemberThatRestartsDuringTheScan) {
  for (const Duration duration : {0ms, 5ms, 30ms, 70ms}) {
    TestSet set(2, 1);
    SimulatedDisk& disk = crash_with_one_copy_of_a_record(set);
    run_until_scan(set, disk);
    disk.power_off();
    set.run_for(duration);
    disk.power_on();
    set.wait_until(is_serving);
    set.verify_set();
  }
}

TEST(FailoverTest, RecoveryEndsWithoutAMemberThatDiesDuringTheScan) {
  TestSet set(2, 1);
  set.require_ok(set.write_blocks(set.create_full_volume(), 0));
  set.crash_controller();
  run_until_scan(set, set.get_disk(0));
  set.get_disk(0).power_off();
  set.run_for(2 * set.get_cluster().get_options().engine.absence_timeout);
  EXPECT_EQ(set.get_status().state, SetState::kDegraded);
  set.verify_volumes();
}

TEST(FailoverTest, HungSourceDoesNotDelayTheConnectionToItsCopy) {
  for (int variant = 0; variant < 10; ++variant) {
    const Duration delay = variant / 2 * 20ms;
    // The copy becomes the member when it is complete, or earlier if its source is given up.
    ClusterOptions options = limit_rebuild_rate(make_cluster_options(2, 1), 500ms);
    if (variant % 2 == 0) options.engine.spare_timeout = 10s;
    TestSet set(options);
    set.create_full_volume();
    SimulatedDisk& source = set.get_disk(0);
    const std::string target_address = set.get_cluster().get_address(set.replace_member(0));
    set.run_for(delay);
    source.set_paused(true);
    set.wait_until([&](const SetStatus& status) { return status.members[0].address == target_address; });
    set.run_for(set.get_cluster().get_options().engine.lease_duration / 4);
    EXPECT_TRUE(set.get_status().members[0].is_reachable) << "delay " << to_seconds(delay);
    source.set_paused(false);
    set.verify_set();
  }
}

// Each lease has expired before it is confirmed.
void delay_every_disk(TestSet& set, Duration latency) {
  set.get_cluster().suspend_reply_bound_until(kNoDeadline);
  set.set_delay_function([latency, host = set.get_node().host](const OperationInfo& operation) {
    return operation.host == host ? latency : Duration();
  });
  set.run_for(1s);
}

TEST(FailoverTest, ReadEndsWhileEveryDiskIsSlowerThanTheLease) {
  for (const Duration excess : {0ms, 20ms}) {
    TestSet set(4, 2);
    VolumeModel& volume = set.create_full_volume();
    const Duration latency = set.get_cluster().get_options().engine.lease_duration + excess;
    delay_every_disk(set, latency);
    ASSERT_EQ(set.write_blocks(volume, 0), Status());
    const auto cached_read = set.start_request(volume, {RequestType::kRead, 0, kBlockSize});
    const auto disk_read = set.start_request(volume, {RequestType::kRead, 100 * kBlockSize, kBlockSize});
    set.run_for(4 * latency);
    ASSERT_EQ(*cached_read, Status());
    ASSERT_EQ(*disk_read, Status());
    EXPECT_EQ(set.call(set.get_controller().list_volumes()).status(), Status());
  }
}

TEST(FailoverTest, LateConfirmationOfAnEarlierLeaseAnswersNoRead) {
  TestSet set(4, 2);
  VolumeModel& volume = set.create_volume("unmapped", 256 * kKiB);
  delay_every_disk(set, set.get_cluster().get_options().engine.lease_duration);
  // The checkpoints in flight succeed, and the controller gets their answers after the takeover.
  Node& old_node = set.get_node();
  set.get_cluster().set_controller_paused(old_node, true);
  set.run_for(200ms);
  set.start_controller();
  set.wait_until(is_serving);
  set.require_ok(set.write_blocks(volume, 0));
  set.select_node(old_node);
  const auto read = set.start_request(volume, {RequestType::kRead, 0, kBlockSize});
  set.run_for(1ms);
  set.get_cluster().set_controller_paused(old_node, false);
  set.run_for(2s);
  ASSERT_TRUE(read->has_value());
  EXPECT_NE(*read, Status());
}

}  // namespace
}  // namespace ecvol::simulator
