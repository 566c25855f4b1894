// A controller keeps its term unless another one has, or may still get, the promises of k members.
#include <gtest/gtest.h>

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

TEST(FailoverTest, PromisesOfAFailedTakeoverEndNoTerm) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    const uint32_t promise_count = 1 + seed % 2;
    TestSet set(3, 2, seed);
    set.create_full_volume();
    const uint64_t term = set.get_status().term;
    const HostId host = set.get_node().host;
    interrupt_takeover(set, promise_count);
    for (uint32_t index = 0; index < promise_count; ++index)
      set.get_disk(index).set_link_state(host, LinkState::kCutOff);
    set.get_cluster().set_controller_paused(set.get_node(), false);
    set.run_for(300ms);
    ASSERT_EQ(set.get_status().state, SetState::kDegraded);
    ASSERT_GT(get_promised_term(set, 0), term);

    set.start_load();
    for (uint32_t index = 0; index < promise_count; ++index) set.get_disk(index).set_link_state(host, LinkState::kOpen);
    set.wait_for_state(SetState::kHealthy);
    EXPECT_EQ(set.stop_load().error_count, 0);
    EXPECT_EQ(set.get_status().term, term);
    EXPECT_EQ(get_promised_term(set, 0), term);
    set.verify_set();
  }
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

TEST(FailoverTest, RecoveryWaitsForAMemberWhoseFirstConnectionFails) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    TestSet set(2, 1, seed);
    VolumeModel& volume = set.create_full_volume();
    std::map<SimulatedDisk*, DiskImage> images;
    for (SimulatedDisk& disk : set.get_cluster().get_disks()) images[&disk] = disk.get_media().copy_image();
    const auto holders = std::make_shared<std::vector<SimulatedDisk*>>();
    set.get_cluster().add_observer([&set, holders](SimulatedDisk& disk, const OperationInfo& operation) {
      if (set.is_data_record_write(operation)) holders->push_back(&disk);
    });
    set.require_ok(set.write_blocks(volume, 0));
    set.crash_controller();
    // One copy of the record is lost unnoticeably. The other disk fails for a moment, as when a standby preempts it.
    holders->at(0)->restore_image(images[holders->at(0)]);
    set.start_controller();
    ASSERT_TRUE(set.get_scheduler().run_until([&] { return set.get_status().is_active; }, 1s));
    holders->at(1)->power_off();
    set.run_for(5ms);
    holders->at(1)->power_on();
    set.wait_until(is_serving);
    set.verify_volumes();
  }
}

}  // namespace
}  // namespace ecvol::simulator
