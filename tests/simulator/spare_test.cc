// Spares are recognized by other sets, exchange addresses with members, and respect the operator's cancellations.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <ranges>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

SimulatedDisk& add_spare(TestSet& set) {
  const std::string address = set.get_cluster().add_disk();
  set.require_ok(set.call(set.get_controller().add_spare(address)));
  return set.get_cluster().get_disk(address);
}

void make_member_failing(TestSet& set, uint32_t member) {
  const uint64_t first_block = set.get_cluster().get_layout().stripe_area_offset / kBlockSize;
  while (set.get_status().members[member].failure_symptom.empty()) {
    for (uint64_t row = 0; row < set.get_status().scrub.total_bytes / kBlockSize; ++row)
      set.get_disk(member).get_media().set_media_error(first_block + row);
    set.verify_volumes();
    set.run_for(200ms);
  }
}

TEST(SpareUseTest, SpareGoesToTheMemberForWhichItWasAdded) {
  TestSet set(4, 3);
  for (const uint32_t member : {1, 4}) set.remove_member(member);
  set.wait_until(
      [](const SetStatus& status) { return status.members[1].needs_spare && status.members[4].needs_spare; });
  const std::string address = set.get_cluster().add_disk();
  set.require_ok(set.call(set.get_controller().add_spare(address, /*force=*/false, /*member=*/4)));
  set.wait_until([](const SetStatus& status) { return status.spare_addresses.empty(); });
  EXPECT_EQ(set.get_status().members[4].address, address);
}

TEST(SpareUseTest, FormatRefusesTheSpareOfASetWithALongLease) {
  ClusterOptions options = make_cluster_options(2, 1);
  options.engine.lease_duration = 20s;
  TestSet set(options);
  Cluster& cluster = set.get_cluster();
  const std::vector addresses = {cluster.get_address(add_spare(set)), cluster.add_disk(), cluster.add_disk()};
  options.format.force = true;
  const Result<FormatReport> report =
      set.get_scheduler().run_task(format_set(cluster.get_connector(), addresses, options.format, nullptr));
  EXPECT_THAT(get_message(report.status()), testing::HasSubstr("in use"));
}

// The backoff after the disk's short sessions is a third of the spare timeout (S2).
TEST(SpareUseTest, DiskThatRecoversShortlyBeforeTheSpareTimeoutStays) {
  for (Duration duration = 170ms; duration <= 270ms; duration += 20ms) {
    TestSet set(3, 2);
    set.create_volume("volume", set.get_status().free_bytes);
    add_spare(set);
    set.start_load();
    set.get_disk(0).set_full(true, /*tears_writes=*/false);
    set.run_for(duration);
    set.get_disk(0).set_full(false);
    set.run_for(set.get_cluster().get_options().engine.spare_timeout);
    EXPECT_EQ(set.stop_load().error_count, 0);
    EXPECT_EQ(set.get_status().counters.at("spare_activations"), 0) << "duration=" << to_seconds(duration);
    set.verify_set();
  }
}

// The pause holds nothing in a set without redundancy (R9), so it does not excuse the disk's lack of progress.
TEST(SpareUseTest, SpareReplacesAFlappingDiskDuringAPauseWithoutRedundancy) {
  ClusterOptions options = make_cluster_options(2, 1);
  TestSet set(options);
  set.get_cluster().enable_absence_check();
  set.restart_controller();  // The check has to see the start of each session.
  set.create_volume("volume", set.get_status().free_bytes);
  const std::string address = set.get_cluster().get_address(add_spare(set));
  set.require_ok(set.call(set.get_controller().set_rebuild_paused(true)));
  set.start_load();
  SimulatedDisk& disk = set.get_disk(0);
  disk.power_off();
  set.run_for(options.engine.spare_timeout * 2 / 3);
  // This session confirms several checkpoints, and catches no row up.
  disk.set_delay_function(
      [&](const OperationInfo& operation) { return set.is_in_stripe_area(operation) ? 90ms : 0ms; });
  disk.power_on();
  set.run_for(60ms);
  disk.power_off();
  set.wait_until([&](const SetStatus& status) { return status.members[0].address == address; });
  EXPECT_EQ(set.stop_load().error_count, 0);
  set.wait_for_state(SetState::kHealthy);
  set.verify_volumes();
}

// With two device nodes, the claim of one does not end the spare's writes through the other.
TEST(SpareUseTest, SpareIsNotClaimedThroughAnotherAddress) {
  TestSet set(3, 2);
  SimulatedDisk& spare = add_spare(set);
  const std::string address = set.get_cluster().get_address(spare);
  const std::string alias = set.get_cluster().add_alias(spare);
  for (const bool force : {false, true}) {
    const Status status = set.call(set.get_controller().replace_disk(0, alias, {.force = force}));
    EXPECT_THAT(get_message(status), testing::HasSubstr("is the spare " + address));
  }
  ASSERT_EQ(set.call(set.get_controller().replace_disk(0, address, {})), Status());
  EXPECT_THAT(set.get_status().spare_addresses, testing::IsEmpty());
}

TEST(SpareUseTest, MembersThatExchangeAddressesWithSparesKeepTheirRows) {
  for (const uint32_t moved_count : {1, 3}) {
    TestSet set(3, 2);
    Cluster& cluster = set.get_cluster();
    set.create_full_volume();
    const std::vector<std::string> addresses = set.get_member_addresses();
    std::vector<SimulatedDisk*> spares(moved_count);
    for (SimulatedDisk*& spare : spares) spare = &add_spare(set);
    set.crash_controller();
    for (uint32_t member = 0; member < moved_count; ++member)
      cluster.swap_addresses(set.get_disk(member), *spares[member]);
    set.select_node(cluster.start_controller(addresses));
    set.run_for(2s);
    const SetStatus status = set.get_status();
    ASSERT_EQ(status.state, SetState::kHealthy) << describe_status(status);
    EXPECT_EQ(status.counters.at("replacements"), 0);
    EXPECT_THAT(status.spare_addresses, testing::UnorderedElementsAreArray(addresses.data(), moved_count));
    for (const SpareStatus& spare : status.spares) EXPECT_TRUE(spare.is_usable) << spare.reason;
    set.verify_volumes();
  }
}

TEST(SpareUseTest, SpareIsFollowedToAnotherListedAddress) {
  TestSet set(3, 2);
  Cluster& cluster = set.get_cluster();
  SimulatedDisk& spare = add_spare(set);
  set.crash_controller();
  SimulatedDisk& missing_disk = cluster.get_disk(cluster.add_disk());
  cluster.swap_addresses(spare, missing_disk);
  missing_disk.power_off();
  set.restart_controller();
  set.run_for(2s);
  EXPECT_TRUE(set.get_status().spares.at(0).is_usable) << "the renamed spare is unusable";
  EXPECT_THAT(set.get_status().spare_addresses, testing::ElementsAre(cluster.get_address(spare)));
}

// A new blank disk takes the first name, as it may at a boot, and every other disk gets the name of the next one.
TEST(SpareUseTest, SparesAreFollowedWhenEveryNameShifts) {
  TestSet set(3, 2);
  Cluster& cluster = set.get_cluster();
  SimulatedDisk& first_spare = add_spare(set);
  SimulatedDisk& second_spare = add_spare(set);
  set.crash_controller();
  SimulatedDisk& blank_disk = cluster.get_disk(cluster.add_disk());
  for (SimulatedDisk& disk : cluster.get_disks() | std::views::reverse) cluster.swap_addresses(disk, blank_disk);
  set.restart_controller();
  set.run_for(2s);
  const SetStatus status = set.get_status();
  EXPECT_THAT(status.spare_addresses,
              testing::UnorderedElementsAre(cluster.get_address(first_spare), cluster.get_address(second_spare)));
  for (const SpareStatus& spare : status.spares) EXPECT_TRUE(spare.is_usable) << spare.reason;
  EXPECT_FALSE(read_superblock(blank_disk).ok());
}

// A 3+2 set under load, in which a disk with kDelay is far slower than the others.
class SlowSpareTest : public testing::Test {
 protected:
  static constexpr Duration kDelay = 3ms;

  SlowSpareTest() {
    set_.create_full_volume();
    set_.start_load();
  }
  static void delay_disk(SimulatedDisk& disk) {
    disk.set_delay_function([](const OperationInfo&) { return kDelay; });
  }
  void wait_for_symptom(uint32_t member) {
    set_.wait_until([&](const SetStatus& status) { return !status.members[member].failure_symptom.empty(); });
    set_.run_for(1s);
  }

  TestSet set_{3, 2};
};

TEST_F(SlowSpareTest, SlowMemberIsCopiedOnlyToAFasterSpare) {
  delay_disk(set_.get_disk(1));
  SimulatedDisk& slow_spare = set_.get_cluster().get_disk(set_.get_cluster().add_disk());
  delay_disk(slow_spare);
  const std::string slow_address = set_.get_cluster().get_address(slow_spare);
  set_.require_ok(set_.call(set_.get_controller().add_spare(slow_address)));
  wait_for_symptom(1);
  ASSERT_THAT(set_.get_status().spare_addresses, testing::ElementsAre(slow_address));
  const std::string fast_address = set_.get_cluster().get_address(add_spare(set_));
  set_.wait_until([&](const SetStatus& status) { return status.members[1].address == fast_address; });
  EXPECT_EQ(set_.stop_load().error_count, 0);
}

TEST_F(SlowSpareTest, SpareThatIsSlowOnlyInServiceIsNotReplacedInTurn) {
  const std::array spares = {&add_spare(set_), &add_spare(set_)};
  set_.remove_member(1);
  set_.wait_until([](const SetStatus& status) { return status.spare_addresses.size() == 1; });
  for (SimulatedDisk* spare : spares) {
    if (set_.get_cluster().get_address(*spare) == set_.get_status().members[1].address) delay_disk(*spare);
  }
  wait_for_symptom(1);
  EXPECT_EQ(set_.get_status().spare_addresses.size(), 1);
  EXPECT_EQ(set_.stop_load().error_count, 0);
}

// A blank disk has the name of member 0, whose own disk is not attached yet at a listed name.
class BlankDiskTest : public testing::Test {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options = make_cluster_options(3, 2);
    options.engine.spare_timeout = 30 * options.engine.absence_timeout;
    return options;
  }

  BlankDiskTest() {
    set_.create_full_volume();
    set_.crash_controller();
    set_.get_cluster().swap_addresses(set_.get_disk(0), blank_disk_);
    set_.get_disk(0).power_off();
    set_.restart_controller();
    set_.run_for(make_options().engine.spare_timeout / 2);
  }

  TestSet set_{make_options()};
  SimulatedDisk& blank_disk_ = set_.get_cluster().get_disk(set_.get_cluster().add_disk());
};

TEST_F(BlankDiskTest, LateMemberIsNotDisplaced) {
  set_.get_disk(0).power_on();
  set_.wait_for_state(SetState::kHealthy);
  EXPECT_EQ(set_.get_status().members[0].address, set_.get_cluster().get_address(set_.get_disk(0)));
  EXPECT_FALSE(read_superblock(blank_disk_).ok());
}

TEST_F(BlankDiskTest, DeadMemberIsReplacedAfterTheSpareTimeout) {
  set_.wait_for_state(SetState::kHealthy);
  EXPECT_EQ(set_.get_status().counters.at("empty_disks"), 1);
  set_.verify_volumes();
}

TEST(SpareUseTest, RemovedSpareIsNotTakenForAMissingOne) {
  TestSet set(3, 2);
  SimulatedDisk& removed_spare = add_spare(set);
  removed_spare.power_off();
  set.require_ok(set.call(set.get_controller().remove_spare(set.get_cluster().get_address(removed_spare))));
  add_spare(set).power_off();
  removed_spare.power_on();
  const uint64_t write_count = read_superblock(removed_spare)->write_count;
  set.restart_controller();
  set.run_for(2s);
  EXPECT_FALSE(set.get_status().spares.at(0).is_usable);
  EXPECT_EQ(read_superblock(removed_spare)->write_count, write_count);
}

TEST(SpareUseTest, RepeatedReadsOfOneUnreadableRowMakeNoMemberFailing) {
  TestSet set(3, 2);
  VolumeModel& volume = set.create_full_volume();
  const uint64_t disk_block = set.find_home(volume, 1).disk_block;
  for (const uint32_t member : {0, 1, 2}) set.get_disk(member).get_media().set_media_error(disk_block);
  set.complete_scrub();
  const uint64_t error_count = set.get_status().members[0].media_error_count;
  ASSERT_GT(error_count, 0);
  for (int count = 0; count < 3; ++count) set.complete_scrub();
  EXPECT_EQ(set.get_status().members[0].media_error_count, error_count);
}

TEST(SpareUseTest, OnlyTheCancelledCopyOfAFailingMemberStaysCancelled) {
  TestSet set(limit_rebuild_rate(make_cluster_options(3, 2), 5s));
  set.create_full_volume();
  set.require_ok(set.call(set.get_controller().replace_disk(1, set.get_cluster().add_disk(), {})));
  set.require_ok(set.call(set.get_controller().cancel_replacement(1)));
  make_member_failing(set, 1);
  for (int count = 0; count < 2; ++count) add_spare(set);
  set.run_for(1s);
  ASSERT_NE(set.get_status().members[1].incoming_address, "");

  set.require_ok(set.call(set.get_controller().cancel_replacement(1)));
  set.restart_controller();
  set.run_for(2s);
  EXPECT_NE(set.get_status().members[1].failure_symptom, "");
  EXPECT_EQ(set.get_status().spare_addresses.size(), 1);
}

}  // namespace
}  // namespace ecvol::simulator
