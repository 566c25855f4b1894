// Every disk of a member gets its writes and serves its reads, also through a switch (M13, M15).
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

uint64_t count_events(TestSet& set, const std::string& type) {
  return set.get_scheduler().get_counters()["event." + type];
}

void wait_for_primary(TestSet& set, uint32_t member, SimulatedDisk& disk) {
  set.wait_until([&](const SetStatus& status) {
    return status.members[member].address == set.get_cluster().get_address(disk) &&
           status.members[member].state == MemberState::kInSync;
  });
}

class MirrorTest : public testing::Test {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options = limit_rebuild_rate(make_cluster_options(4, 2), 1s);
    options.engine.spare_timeout = 60s;
    return options;
  }

  void wait_for_half(uint32_t member) {
    set_.wait_until([&](const SetStatus& status) {
      const auto& rebuild = status.members[member].rebuild;
      return rebuild && rebuild->checkpoint_bytes > rebuild->total_bytes / 2;
    });
  }

  uint64_t find_block(uint32_t member) {
    uint64_t block = 0;
    while (set_.find_home(volume_, block).member_index != member) ++block;
    return block;
  }

  void connect_incomplete_former_disk() {
    // The cap keeps both disks of member 0 incomplete.
    set_.remove_member(0);
    set_.fill_volume(volume_);
    set_.wait_until_destaged();
    set_.require_ok(set_.get_controller().set_pacer_options({.max_bytes_per_second = 1}));
    set_.replace_member(0);
    original_.power_on();
    set_.wait_for_session(original_);
  }

  SimulatedDisk& copy_while_p_are_dead() {
    for (const uint32_t member : {1, 2}) set_.remove_member(member);
    return set_.replace_member(0);
  }

  TestSet set_{make_options()};
  Cluster& cluster_ = set_.get_cluster();
  VolumeModel& volume_ = set_.create_full_volume();
  SimulatedDisk& original_ = set_.get_disk(0);
  const std::string source_address_ = set_.get_status().members[0].address;
  const uint64_t block_ = find_block(0);
  const Home home_ = set_.find_home(volume_, block_);
};

TEST_F(MirrorTest, SourceGetsTheWritesDuringAndAfterItsSwitchUntilTheSetHasASpareMember) {
  SimulatedDisk& target = copy_while_p_are_dead();
  set_.start_load(8, 500us);
  set_.wait_until([](const SetStatus& status) { return status.counters.at("completed_copies") == 1; });
  target.add_read_fault(home_.disk_block, 32, {.is_cleared_by_write = false});
  set_.run_for(1s);
  EXPECT_EQ(set_.stop_load().error_count, 0);
  set_.restart_controller();
  set_.fill_volume(volume_);
  set_.wait_until_destaged();
  set_.verify_volumes();
  EXPECT_EQ(set_.get_status().members[0].former_address, cluster_.get_address(original_));
  EXPECT_EQ(count_events(set_, "copy_source_kept"), 1);
  for (const uint32_t member : {1, 2}) set_.replace_member(member);
  set_.wait_until([](const SetStatus& status) { return status.members[0].former_address.empty(); });
  original_.power_off();
  set_.verify_volumes();
  EXPECT_EQ(set_.get_status().bad_block_count, 0);
}

TEST_F(MirrorTest, CopyIsReportedAsFinishedWhenItsSourceIsReleased) {
  wait_for_primary(set_, 0, copy_while_p_are_dead());
  set_.run_for(1s);
  ASSERT_EQ(count_events(set_, "copy_finished"), 0);
  set_.get_disk(1).power_on();
  set_.wait_until([&](const SetStatus&) { return count_events(set_, "copy_finished") == 1; });
  EXPECT_EQ(set_.get_status().members[0].former_address, "");
}

// The absence of the primary can be recorded only after member 1 has caught up (M3).
TEST_F(MirrorTest, KeptSourceTakesOverFromAPrimaryThatDiedWhileTheSetHadNoSpareMember) {
  SimulatedDisk& target = copy_while_p_are_dead();
  wait_for_primary(set_, 0, target);
  set_.fill_volume(volume_);
  set_.wait_until_destaged();
  target.power_off();
  set_.run_for(200ms);
  set_.get_disk(1).power_on();
  set_.wait_for_member_state(1, MemberState::kInSync);
  set_.run_for(1s);
  ASSERT_EQ(count_events(set_, "copy_finished"), 0);
  wait_for_primary(set_, 0, original_);
  set_.remove_member(3);
  set_.verify_volumes();
}

TEST_F(MirrorTest, ForcedReplacementErasesTheKeptSourceOnlyIfTheSetHasRedundancy) {
  SimulatedDisk& target = copy_while_p_are_dead();
  wait_for_primary(set_, 0, target);
  const auto reuse_source = [&] {
    return set_.call(set_.get_controller().replace_disk(1, source_address_, {.force = true}));
  };
  target.add_read_fault(home_.disk_block, 32, {.is_cleared_by_write = false});
  ASSERT_EQ(set_.get_status().members[0].media_error_count, 0);
  EXPECT_THAT(std::string(reuse_source().message()), testing::HasSubstr("no redundancy is left"));
  set_.verify_volumes();
  set_.wait_until([](const SetStatus& status) { return status.members[0].repairable_bytes == 0; });
  EXPECT_THAT(std::string(reuse_source().message()), testing::HasSubstr("no redundancy is left"));
  set_.verify_volumes();

  target.clear_read_faults();
  set_.replace_member(2);
  set_.wait_for_member_state(2, MemberState::kInSync);
  set_.require_ok(reuse_source());
  set_.wait_for_member_state(1, MemberState::kInSync);
  set_.verify_volumes();
}

TEST_F(MirrorTest, ForcedReplacementKeepsTheSourceOfADisconnectedPrimary) {
  SimulatedDisk& target = copy_while_p_are_dead();
  wait_for_primary(set_, 0, target);
  // Member 1 completes the quorum of the command, and stays out of sync.
  set_.fill_volume(volume_);
  set_.wait_until_destaged();
  set_.set_repairs_held(true);
  set_.get_disk(1).power_on();
  set_.wait_for_member_state(1, MemberState::kCatchingUp);
  target.power_off();
  set_.run_for(200ms);
  const Status status = set_.call(set_.get_controller().add_spare(source_address_, /*force=*/true));
  EXPECT_THAT(std::string(status.message()), testing::HasSubstr("no redundancy is left"));
  set_.set_repairs_held(false);
  wait_for_primary(set_, 0, original_);
  set_.verify_volumes();
}

TEST_F(MirrorTest, AdoptionAcceptsTheKeptSourceForADeadPrimary) {
  SimulatedDisk& target = copy_while_p_are_dead();
  wait_for_primary(set_, 0, target);
  set_.fill_volume(volume_);
  set_.wait_until_destaged();
  set_.crash_controller();
  target.power_off();
  set_.run_for(10ms);
  std::vector addresses = {cluster_.get_address(original_)};
  for (const uint32_t member : {3, 4, 5}) addresses.push_back(cluster_.get_address(set_.get_disk(member)));
  set_.require_ok(set_.get_scheduler().run_task(adopt_set(cluster_.get_connector(), addresses)).status());
  set_.select_node(cluster_.start_controller(addresses));
  set_.run_for(1s);
  // The dead primary may have held fragments of a record.
  set_.require_ok(set_.call(set_.get_controller().accept_journal_loss()));
  set_.wait_for_state(SetState::kDegraded);
  set_.verify_volumes();
}

TEST_F(MirrorTest, WrongBlockOfAMirrorIsNotHeldAgainstItsPrimary) {
  SimulatedDisk& target = set_.replace_member(0);
  wait_for_half(0);
  set_.set_repairs_held(true);
  target.get_media().corrupt_block(home_.disk_block);
  for (const uint32_t member : {1, 2}) set_.get_disk(member).add_read_fault(home_.disk_block, 1, {});
  original_.power_off();
  set_.run_for(50ms);
  ASSERT_NE(set_.read_blocks(volume_, block_), Status());
  EXPECT_EQ(set_.get_status().members[0].repairable_bytes, 0);
  original_.power_on();
  set_.run_for(100ms);
  EXPECT_EQ(set_.read_blocks(volume_, block_), Status());
  EXPECT_EQ(set_.get_status().members[0].checksum_error_count, 0);
  set_.set_repairs_held(false);
  wait_for_primary(set_, 0, target);
  set_.verify_set();
}

TEST_F(MirrorTest, ScrubTakesACorruptBlockFromTheMirror) {
  set_.replace_member(0);
  wait_for_half(0);
  set_.require_ok(set_.call(set_.get_controller().set_rebuild_paused(true)));
  for (SimulatedDisk* disk : {&original_, &set_.get_disk(1), &set_.get_disk(2)})
    disk->get_media().corrupt_block(home_.disk_block);
  set_.complete_scrub();
  EXPECT_EQ(count_events(set_, "data_lost"), 0);
  set_.require_ok(set_.call(set_.get_controller().cancel_replacement(0)));
  set_.set_repairs_held(false);
  set_.verify_set();
}

TEST_F(MirrorTest, AllMembersAreCopiedAtOnceUnderLoad) {
  set_.set_repairs_held(true);
  for (uint32_t member = 0; member < 6; ++member) set_.replace_member(member);
  set_.start_load();
  set_.set_repairs_held(false);
  wait_for_half(5);
  EXPECT_EQ(set_.stop_load().error_count, 0);
  set_.restart_controller();
  set_.start_load();
  for (uint32_t member = 0; member < 6; ++member) wait_for_primary(set_, member, set_.get_disk(member));
  EXPECT_EQ(set_.stop_load().error_count, 0);
  set_.verify_set();
}

TEST_F(MirrorTest, FormerDiskCatchesUpBeforeItIsThePrimary) {
  set_.remove_member(0);
  SimulatedDisk& replacement = set_.replace_member(0);
  set_.set_repairs_held(true);
  set_.require_ok(set_.write_blocks(volume_, block_));
  set_.wait_until_destaged();
  original_.power_on();
  set_.run_for(1s);
  ASSERT_EQ(set_.get_status().members[0].address, cluster_.get_address(replacement));
  set_.set_repairs_held(false);
  wait_for_primary(set_, 0, original_);
  EXPECT_EQ(set_.get_status().members[0].incoming_address, cluster_.get_address(replacement));
  wait_for_primary(set_, 0, replacement);
  set_.verify_set();
}

TEST_F(MirrorTest, SlowFormerDiskHoldsNoTail) {
  set_.remove_member(0);
  set_.replace_member(0);
  set_.set_repairs_held(true);
  set_.fill_volume(volume_);
  original_.power_on();
  set_.wait_for_session(original_);
  set_.set_repairs_held(false);
  original_.set_delay_function(
      [this](const OperationInfo& operation) { return set_.is_in_stripe_area(operation) ? 80ms : 0ms; });
  set_.start_load(8, 500us);
  set_.run_for(2s);
  const TestSet::LoadReport report = set_.stop_load();
  EXPECT_EQ(report.error_count, 0);
  EXPECT_LT(report.max_latency, cluster_.get_options().engine.absence_timeout);
  set_.verify_set();
}

TEST_F(MirrorTest, ForceReusesAConnectedFormerDisk) {
  connect_incomplete_former_disk();
  const std::string address = cluster_.get_address(original_);
  EXPECT_NE(set_.call(set_.get_controller().replace_disk(1, address, {})), Status());
  ASSERT_EQ(set_.get_status().members[0].former_address, address);
  set_.require_ok(set_.call(set_.get_controller().replace_disk(1, address, {.force = true})));
  set_.require_ok(set_.get_controller().set_pacer_options({}));
  wait_for_primary(set_, 1, original_);
  set_.verify_volumes();
}

TEST_F(MirrorTest, ForceKeepsAFormerDiskIfAMemberHasJustFallenSilent) {
  connect_incomplete_former_disk();
  set_.remove_member(1);
  set_.get_disk(2).set_paused(true);
  EXPECT_THAT(get_message(set_.call(set_.get_controller().replace_disk(1, source_address_, {.force = true}))),
              testing::HasSubstr("no redundancy is left"));
  EXPECT_EQ(set_.get_status().members[0].former_address, source_address_);
}

enum class Victim : uint8_t { kSource, kTarget, kController };

// The parameters are the victim and the number of dead members.
class SwitchCrashTest : public testing::TestWithParam<std::tuple<Victim, uint32_t>> {
 protected:
  // Returns false if the switch had ended before the fault.
  static bool run_switch(uint64_t operation_count) {
    const auto [victim, dead_count] = GetParam();
    ClusterOptions options = make_cluster_options(4, 2, operation_count + 1);
    options.stripe_area_size = 128 * kKiB;
    TestSet set(options);
    set.create_full_volume();
    for (uint32_t member = 1; member <= dead_count; ++member) set.remove_member(member);
    SimulatedDisk& source = set.get_disk(0);
    set.start_load(4, 300us);
    SimulatedDisk& target = set.replace_member(0);
    Scheduler& scheduler = set.get_scheduler();
    // The status is slow to compute, and only the control thread changes this counter.
    const auto is_copied = [&, callback_count = uint64_t{0}]() mutable {
      const uint64_t count = set.get_node().executors.front()->get_callback_count();
      return std::exchange(callback_count, count) != count && set.get_status().counters.at("completed_copies") == 1;
    };
    EXPECT_TRUE(scheduler.run_until(is_copied, 5s));
    uint64_t executed_count = 0;
    set.get_cluster().add_observer([&](SimulatedDisk&, const OperationInfo&) { ++executed_count; });
    scheduler.run_until([&] { return executed_count >= operation_count; }, 1s);
    set.get_cluster().remove_last_observer();
    const bool is_switching = !set.get_status().members[0].incoming_address.empty();

    SimulatedDisk& disk = victim == Victim::kSource ? source : target;
    if (victim == Victim::kController) {
      set.crash_and_discard_caches();
      set.stop_load();
    } else {
      disk.power_off();
      set.run_for(3 * options.engine.absence_timeout);
      // With p members dead, either disk may be the k-th of the switch or of the set.
      if (dead_count != 0) disk.power_on();
      const uint64_t error_count = set.stop_load().error_count;
      EXPECT_TRUE(dead_count != 0 || error_count == 0) << "operation_count=" << operation_count;
    }
    set.restart_controller();
    set.verify_volumes();
    disk.power_on();
    for (uint32_t member = 1; member <= dead_count; ++member) set.get_disk(member).power_on();
    set.wait_for_state(SetState::kHealthy);
    // Each disk of the member must be right wherever it counts as valid.
    for (const uint32_t member : {3, 4}) set.remove_member(member);
    set.verify_volumes();
    EXPECT_EQ(count_events(set, "checksum_error"), 0) << "operation_count=" << operation_count;
    return is_switching;
  }
};

INSTANTIATE_TEST_SUITE_P(Victims, SwitchCrashTest,
                         testing::Combine(testing::Values(Victim::kSource, Victim::kTarget, Victim::kController),
                                          testing::Values(0U, 2U)));

TEST_P(SwitchCrashTest, FaultAtEachOperationLosesNothing) {
  // The disks connect and repeat their writes after the switch's last checkpoint.
  constexpr uint64_t kLaterRunCount = 40;
  for (uint64_t operation_count = 0, later_count = 0; later_count < kLaterRunCount && !HasFailure(); ++operation_count)
    later_count += run_switch(operation_count) ? 0 : 1;
}

}  // namespace
}  // namespace ecvol::simulator
