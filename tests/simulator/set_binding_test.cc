// A controller serves only the set that it has seen running, and no older copy of it (M14).
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "engine/takeover/disk_usage.h"
#include "simulator/test_set.h"
#include "unit/base/known_bug.h"

namespace ecvol::simulator {
namespace {

using testing::HasSubstr;

class SetBindingTest : public testing::Test {
 protected:
  KnownSet stop_controller() {
    set_.require_ok(set_.call(set_.get_controller().stop(StopMode::kDrain)));
    KnownSet known_set = set_.get_controller().get_known_set();
    set_.crash_controller();
    return known_set;
  }

  // Returns the addresses of a new 2+1 set, to which no controller may write.
  std::vector<std::string> format_other_set() {
    std::vector addresses = {cluster_.add_disk(), cluster_.add_disk(), cluster_.add_disk()};
    FormatOptions options = cluster_.get_options().format;
    options.data_count = 2;
    options.parity_count = 1;
    set_.require_ok(
        set_.get_scheduler().run_task(format_set(cluster_.get_connector(), addresses, options, nullptr)).status());
    forbid_writes(addresses);
    return addresses;
  }

  void forbid_writes(const std::vector<std::string>& addresses) {
    cluster_.add_observer([=, this](SimulatedDisk& disk, const OperationInfo& operation) {
      if (std::ranges::count(addresses, cluster_.get_address(disk)) != 0) has_forbidden_write_ |= operation.is_write();
    });
  }

  std::vector<DiskImage> copy_images() {
    std::vector<DiskImage> images;
    images.reserve(members_.size());
    for (const std::string& address : members_) images.push_back(cluster_.get_disk(address).get_media().copy_image());
    return images;
  }

  void restore_images(const std::vector<std::string>& addresses, const std::vector<DiskImage>& images) {
    for (size_t index = 0; index < images.size(); ++index)
      cluster_.get_disk(addresses[index]).restore_image(images[index]);
  }

  std::vector<std::string> add_copies(const std::vector<DiskImage>& images) {
    std::vector<std::string> addresses(images.size());
    for (std::string& address : addresses) address = cluster_.add_disk();
    restore_images(addresses, images);
    return addresses;
  }

  void expect_refusal(OutageCause cause) {
    set_.run_for(1s);
    EXPECT_EQ(set_.get_status().outage_cause, cause) << describe_status(set_.get_status());
    EXPECT_FALSE(has_forbidden_write_);
  }

  TestSet set_{3, 2};
  Cluster& cluster_ = set_.get_cluster();
  VolumeModel& volume_ = set_.create_full_volume();
  const std::string set_uuid_ = set_.get_status().set_uuid;
  const std::vector<std::string> members_ = set_.get_member_addresses();
  bool has_forbidden_write_ = false;
};

TEST_F(SetBindingTest, ListedDiskOfAnotherSetLeadsNowhere) {
  const KnownSet known_set = stop_controller();
  set_.select_node(cluster_.start_controller({format_other_set()[0]}, known_set));
  set_.wait_for_state(SetState::kHealthy);
  ASSERT_EQ(set_.get_status().set_uuid, set_uuid_);
  set_.verify_volumes();
  EXPECT_FALSE(has_forbidden_write_);
}

TEST_F(SetBindingTest, AnotherSetIsNotServedWhileTheKnownOneIsAway) {
  const KnownSet known_set = stop_controller();
  for (const std::string& address : members_) cluster_.get_disk(address).power_off();
  set_.select_node(cluster_.start_controller(format_other_set(), known_set));
  expect_refusal(OutageCause::kOtherSet);
  EXPECT_THAT(set_.get_status().reason, HasSubstr(set_uuid_));
}

TEST_F(SetBindingTest, FirstStartWithDisksOfTwoSetsServesNeither) {
  stop_controller();
  forbid_writes(members_);
  std::vector<std::string> addresses = format_other_set();
  addresses.push_back(members_[0]);
  // The other set's disks answer first, and in the end alone.
  set_.get_disk(0).set_delay_function([](const OperationInfo&) { return Duration(20ms); });
  set_.select_node(cluster_.start_controller(addresses));
  expect_refusal(OutageCause::kOtherSet);
  set_.get_disk(0).power_off();
  expect_refusal(OutageCause::kOtherSet);
}

TEST_F(SetBindingTest, FirstStartDoesNotFollowAReusedDiskWhileTheOtherDisksAreUnreachable) {
  stop_controller();
  std::vector<std::string> addresses = members_;
  addresses[0] = format_other_set()[0];
  for (const std::string& address : members_) cluster_.get_disk(address).power_off();
  set_.select_node(cluster_.start_controller(addresses));
  expect_refusal(OutageCause::kOtherSet);
  EXPECT_THAT(set_.get_status().reason, HasSubstr("unknown to that set"));
  EXPECT_EQ(set_.get_controller().get_known_set().set_uuid, "");
}

// The reused disk has two addresses, and a standby proves that by a write.
TEST_F(SetBindingTest, FirstStartDoesNotWriteToAReusedDiskWhileTheOtherDisksAreSlow) {
  stop_controller();
  std::vector<std::string> addresses = members_;
  addresses[0] = cluster_.add_alias(cluster_.get_disk(format_other_set()[0]));
  // Each step of a probe stays below the timeout, and the probe outlasts a lease.
  const Duration delay = cluster_.get_options().engine.absence_timeout * 9 / 10;
  for (const std::string& address : members_) {
    cluster_.get_disk(address).get_media().set_media_error(kSuperblockSlotSize / kBlockSize - 1);
    cluster_.get_disk(address).set_delay_function([=](const OperationInfo&) { return delay; });
  }
  set_.select_node(cluster_.start_controller(addresses));
  for (int count = 0; count < 100; ++count) {
    set_.run_for(10ms);
    EXPECT_THAT(set_.get_status().set_uuid, testing::AnyOf("", set_uuid_));
    if (HasFailure()) break;
  }
  expect_refusal(OutageCause::kOtherSet);
}

TEST_F(SetBindingTest, FirstStartDoesNotFollowOneOfTwoListedDisks) {
  stop_controller();
  set_.get_disk(0).set_paused(true);
  set_.select_node(cluster_.start_controller({members_[0], format_other_set()[0]}));
  expect_refusal(OutageCause::kOtherSet);
}

// journal/bugs/upgrade-waits-for-replaced-listed-disks.md
TEST_F(SetBindingTest, FirstStartServesAlthoughOneOfTwoListedDisksWasReplaced) {
  set_.remove_member(0);
  set_.replace_member(0);
  set_.wait_for_state(SetState::kHealthy);
  stop_controller();
  set_.select_node(cluster_.start_controller({members_[0], members_[1]}));
  set_.run_for(1s);
  expect_known_bug("unknown to that set",
                   [this] { EXPECT_TRUE(is_serving(set_.get_status())) << set_.get_status().reason; });
}

TEST_F(SetBindingTest, SpareOfTheIntendedSetDoesNotCountForAReusedDisk) {
  const std::string spare = cluster_.add_disk();
  set_.require_ok(set_.call(set_.get_controller().add_spare(spare)));
  stop_controller();
  set_.get_disk(0).set_paused(true);
  set_.select_node(cluster_.start_controller({members_[0], spare, format_other_set()[0]}));
  expect_refusal(OutageCause::kOtherSet);
}

TEST_F(SetBindingTest, FirstStartFollowsOneDiskIfItsSetRecordsTheUnreachableOnes) {
  stop_controller();
  for (const uint32_t member : {0, 1}) set_.get_disk(member).power_off();
  set_.select_node(cluster_.start_controller({members_[0], members_[1], members_[2]}));
  set_.wait_for_state(SetState::kDegraded);
  set_.verify_volumes();
}

TEST_F(SetBindingTest, SnapshotFromTheLastTermIsNotServed) {
  const std::vector<DiskImage> images = copy_images();
  set_.fill_volume(volume_);
  const KnownSet known_set = stop_controller();
  restore_images(members_, images);
  forbid_writes(members_);
  set_.select_node(cluster_.start_controller(members_, known_set));
  expect_refusal(OutageCause::kCopiedSet);
}

TEST_F(SetBindingTest, RestoredSetNamesTheLaterDiskThatOutdatesIt) {
  stop_controller();
  const std::vector<DiskImage> images = copy_images();
  set_.restart_controller();
  std::vector<std::string> addresses = members_;
  addresses.push_back(cluster_.get_address(set_.replace_member(0)));
  set_.wait_until([&](const SetStatus& status) { return status.members[0].address == addresses.back(); });
  set_.run_for(1s);
  stop_controller();
  restore_images(members_, images);
  set_.select_node(cluster_.start_controller(addresses));
  expect_refusal(OutageCause::kMembersLost);
  EXPECT_THAT(set_.get_status().reason, HasSubstr("members 1, 2, 3, 4 answer, but are older copies"));
  EXPECT_THAT(set_.get_status().reason, testing::EndsWith("detach " + addresses.back()));

  cluster_.get_disk(addresses.back()).power_off();
  set_.crash_controller();
  set_.select_node(cluster_.start_controller(addresses));
  set_.wait_for_state(SetState::kHealthy);
  set_.verify_volumes();
}

TEST_F(SetBindingTest, StandbyKeepsItsCheckpointWhileAnotherControllerRunsAnOlderCopy) {
  const std::vector<DiskImage> images = copy_images();
  set_.fill_volume(volume_);
  const KnownSet known_set = stop_controller();
  restore_images(members_, images);
  set_.restart_controller();
  Node& standby = cluster_.start_controller(members_, known_set);
  set_.run_for(1s);
  set_.crash_controller();
  set_.select_node(standby);
  expect_refusal(OutageCause::kCopiedSet);
}

TEST_F(SetBindingTest, ForceOverwritesACopyOfAMemberThatHasNotConfirmedTheStartYet) {
  stop_controller();
  const std::vector<std::string> copies = add_copies(copy_images());
  SimulatedDisk& original = cluster_.get_disk(members_[0]);
  original.power_off();
  set_.select_node(cluster_.start_controller(members_));
  set_.run_for(1s);
  original.power_on();
  set_.wait_until([](const SetStatus& status) { return status.members[0].is_reachable; });
  FormatOptions options = cluster_.get_options().format;
  options.force = true;
  EXPECT_EQ(set_.get_scheduler().run_task(format_set(cluster_.get_connector(), copies, options, nullptr)).status(),
            Status());
  set_.verify_volumes();
}

TEST_F(SetBindingTest, MemberThatJoinsDuringTheCheckIsInUse) {
  stop_controller();
  SimulatedDisk& original = cluster_.get_disk(members_[0]);
  original.power_off();
  set_.restart_controller();
  set_.run_for(1s);
  original.power_on();
  const uint64_t term = set_.get_status().term;
  ASSERT_TRUE(set_.get_scheduler().run_until([&] { return read_superblock(original)->promised_term == term; }, 5s));
  original.set_delay_function(
      [](const OperationInfo& operation) { return operation.is_write() ? Duration(5ms) : 0ns; });
  ASSERT_TRUE(read_superblock(original)->checkpoint.is_stopped);
  const auto check_member = [](DiskConnector& connector, std::string address) -> Task<Status> {
    Result<DiskHandle> disk = co_await DiskHandle::open_read_only(connector, address, 1s);
    if (!disk.ok()) co_return disk.status();
    co_return co_await check_disk_unused(connector, *disk, 1s);
  };
  EXPECT_THAT(get_message(set_.get_scheduler().run_task(check_member(cluster_.get_connector(), members_[0]))),
              HasSubstr("is in use"));
}

TEST_F(SetBindingTest, CopiesThatAreRefreshedDoNotLeadToTheOriginals) {
  stop_controller();
  const std::vector<std::string> copies = add_copies(copy_images());
  Node& copy_node = cluster_.start_controller(copies);
  set_.run_for(1s);
  set_.select_node(cluster_.start_controller(members_));
  set_.wait_for_state(SetState::kHealthy);
  stop_controller();
  // The copies stay connected while they are overwritten.
  const std::vector<DiskImage> images = copy_images();
  for (size_t index = 0; index < images.size(); ++index)
    cluster_.get_disk(copies[index]).get_media().restore_image(images[index]);
  forbid_writes(members_);
  set_.select_node(copy_node);
  expect_refusal(OutageCause::kCopiedSet);
}

TEST_F(SetBindingTest, CopyThatRefusesWritesDoesNotLeadToTheOriginals) {
  stop_controller();
  const std::vector<std::string> copies = add_copies(copy_images());
  SimulatedDisk& copy = cluster_.get_disk(copies[0]);
  copy.set_delay_function([](const OperationInfo& operation) { return operation.is_write() ? Duration(1h) : 0ns; });
  forbid_writes(members_);
  set_.select_node(cluster_.start_controller(copies));
  expect_refusal(OutageCause::kCopiedSet);
}

TEST_F(SetBindingTest, CheckOfAnIncompleteCopyDoesNotReadTheOriginals) {
  stop_controller();
  std::vector<std::string> copies = add_copies(copy_images());
  cluster_.get_disk(copies[4]).restore_image({});
  const Result<CheckReport> report =
      set_.get_scheduler().run_task(check_set(cluster_.get_connector(), copies, nullptr));
  EXPECT_THAT(get_message(report.status()), HasSubstr(copies[4]));
}

TEST_F(SetBindingTest, TwoUnrecordedNamesOfEachDiskStartTheSet) {
  stop_controller();
  std::vector<std::string> names;
  for (const std::string& address : members_) {
    for (const uint32_t port : {2, 3}) names.push_back(cluster_.add_alias(cluster_.get_disk(address), port));
  }
  set_.select_node(cluster_.start_controller(names));
  set_.run_for(1s);
  ASSERT_EQ(set_.get_status().state, SetState::kHealthy) << describe_status(set_.get_status());
  set_.verify_volumes();
}

TEST_F(SetBindingTest, TwoNamesOfEachDriveStartASetThatHasMoved) {
  stop_controller();
  std::vector<std::string> names = add_copies(copy_images());
  for (size_t index = 0; index < members_.size(); ++index) {
    set_.get_disk(index).power_off();
    cluster_.get_disk(names[index]).set_serial_number(std::to_string(index));
    names.push_back(cluster_.add_alias(cluster_.get_disk(names[index])));
  }
  set_.select_node(cluster_.start_controller(names));
  set_.run_for(1s);
  ASSERT_EQ(set_.get_status().state, SetState::kHealthy) << describe_status(set_.get_status());
  set_.verify_volumes();
}

}  // namespace
}  // namespace ecvol::simulator
