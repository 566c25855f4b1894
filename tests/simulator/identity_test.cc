// A copied disk or a copied set is never taken for the original, and a set is found again after its disks have changed.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

using testing::HasSubstr;

// A 3+2 set that was stopped cleanly and copied.
class CopiedSetTest : public testing::Test {
 protected:
  CopiedSetTest() {
    stop_controller();
    for (const std::string& address : originals_) {
      copies_.push_back(cluster_.add_disk());
      cluster_.get_disk(copies_.back()).restore_image(cluster_.get_disk(address).get_media().copy_image());
    }
  }

  void stop_controller() {
    set_.require_ok(set_.get_scheduler().run_task(cluster_.stop_controller(set_.get_node(), StopMode::kDrain)));
  }

  // Starts a controller that fails the test if it writes to any disk but those at `allowed_addresses`.
  void start_controller(const std::vector<std::string>& addresses, const std::vector<std::string>& allowed_addresses) {
    set_.select_node(cluster_.start_controller(addresses));
    cluster_.add_observer([=, this, host = set_.get_node().host](SimulatedDisk& disk, const OperationInfo& operation) {
      if (operation.host == host && operation.is_write())
        ASSERT_THAT(allowed_addresses, testing::Contains(cluster_.get_address(disk)));
    });
  }

  void set_powered(const std::vector<std::string>& addresses, bool is_powered) {
    for (const std::string& address : addresses)
      is_powered ? cluster_.get_disk(address).power_on() : cluster_.get_disk(address).power_off();
  }

  Result<AdoptionReport> adopt_disks(const std::vector<std::string>& addresses) {
    return set_.get_scheduler().run_task(adopt_set(cluster_.get_connector(), addresses));
  }

  TestSet set_{3, 2};
  Cluster& cluster_ = set_.get_cluster();
  VolumeModel& volume_ = set_.create_full_volume();
  const std::string set_uuid_ = set_.get_status().set_uuid;
  const std::vector<std::string> originals_ = set_.get_member_addresses();
  std::vector<std::string> copies_;
};

TEST_F(CopiedSetTest, ControllerOfTheCopiesNeverWritesToTheOriginals) {
  for (const size_t listed_count : {1, 5}) {
    start_controller(originals_, originals_);
    set_.wait_for_state(SetState::kHealthy);
    Node& original_node = set_.get_node();
    start_controller({copies_.begin(), copies_.begin() + listed_count}, copies_);
    set_.run_for(500ms);
    cluster_.crash_controller(original_node);
    set_.run_for(1s);
    EXPECT_EQ(set_.get_status().outage_cause, OutageCause::kCopiedSet);
    EXPECT_THAT(set_.get_status().reason, HasSubstr(copies_[0] + " is a copy of member 0"));
    set_.crash_controller();
  }
}

TEST_F(CopiedSetTest, CopiesThatAreIdenticalToTheStoppedOriginalsAreRecognized) {
  start_controller(copies_, copies_);
  set_.run_for(1s);
  EXPECT_EQ(set_.get_status().outage_cause, OutageCause::kCopiedSet);
}

TEST_F(CopiedSetTest, MovedSetDoesNotConnectToTheOriginalOfAMissingMember) {
  set_powered(originals_, false);
  set_powered({copies_[4]}, false);
  start_controller(copies_, copies_);
  set_.wait_for_state(SetState::kDegraded);
  set_powered(originals_, true);
  set_.fill_volume(volume_);
  set_.run_for(500ms);
  set_.crash_controller();
  start_controller({copies_[0]}, copies_);
  set_.wait_for_state(SetState::kDegraded);
  set_.run_for(500ms);
  set_powered({copies_[4]}, true);
  set_.require_ok(set_.call(set_.get_controller().set_disk_online(4, copies_[4])));
  set_.wait_for_state(SetState::kHealthy);
  set_.verify_volumes();
}

TEST_F(CopiedSetTest, AdoptedCopyRunsBesideTheOriginal) {
  start_controller(originals_, originals_);
  set_.wait_for_state(SetState::kHealthy);
  Node& original_node = set_.get_node();
  const Result<AdoptionReport> report = adopt_disks(copies_);
  ASSERT_TRUE(report.ok()) << report.status();
  start_controller({copies_[2]}, copies_);
  set_.wait_for_state(SetState::kHealthy);
  EXPECT_EQ(set_.get_status().set_uuid, report->set_uuid);
  EXPECT_NE(report->set_uuid, set_uuid_);
  set_.verify_volumes();
  EXPECT_EQ(original_node.controller->get_status().state, SetState::kHealthy);
}

TEST_F(CopiedSetTest, InterruptedAdoptionCanBeRepeated) {
  const DiskImage image = cluster_.get_disk(copies_[0]).get_media().copy_image();
  ASSERT_TRUE(adopt_disks(copies_).ok());
  cluster_.get_disk(copies_[0]).restore_image(image);
  ASSERT_TRUE(adopt_disks(copies_).ok());
  start_controller(copies_, copies_);
  set_.wait_for_state(SetState::kHealthy);
  set_.verify_volumes();
}

TEST_F(CopiedSetTest, AdoptionRefusesRunningDuplicatedAndTooFewDisks) {
  EXPECT_THAT(get_message(adopt_disks({copies_[0], copies_[1]}).status()), HasSubstr("2 of 5 members"));
  EXPECT_THAT(get_message(adopt_disks({copies_[0], copies_[1], copies_[2], originals_[2]}).status()),
              HasSubstr("both member 2"));
  start_controller(originals_, originals_);
  set_.wait_for_state(SetState::kHealthy);
  EXPECT_THAT(get_message(adopt_disks(originals_).status()), HasSubstr("in use"));
}

TEST_F(CopiedSetTest, AliasesOfSomeMembersLeadToTheOthers) {
  const std::string alias = cluster_.add_alias(set_.get_disk(1));
  std::vector<std::string> allowed_addresses = originals_;
  allowed_addresses.push_back(alias);
  start_controller({alias}, allowed_addresses);
  set_.wait_for_state(SetState::kHealthy);
  set_.run_for(1s);
  EXPECT_TRUE(set_.get_status().duplicate_disks.empty());

  // A standby needs no write to recognize the alias of a running set.
  Node& active_node = set_.get_node();
  start_controller({alias}, {});
  set_.run_for(500ms);
  EXPECT_THAT(set_.get_status().reason, HasSubstr("holds the lease"));
  cluster_.remove_last_observer();
  cluster_.crash_controller(active_node);
  set_.wait_for_state(SetState::kHealthy);
  set_.verify_volumes();
}

// The duplicate holds the superblock of member 1 and none of its data, like an interrupted copy.
class DuplicateDiskTest : public CopiedSetTest {
 protected:
  DuplicateDiskTest() {
    DiskImage image = set_.get_disk(1).get_media().copy_image();
    std::fill(image.begin() + cluster_.get_layout().stripe_area_offset / kBlockSize, image.end(), Block());
    duplicate_ = cluster_.add_disk();
    cluster_.get_disk(duplicate_).restore_image(image);
    addresses_.push_back(duplicate_);
  }

  std::vector<std::string> addresses_ = originals_;
  std::string duplicate_;
};

TEST_F(DuplicateDiskTest, DiskAtTheRecordedAddressIsUsedAndTheOtherIsNamed) {
  ASSERT_LT(duplicate_, originals_[1]);
  start_controller(addresses_, originals_);
  set_.wait_for_state(SetState::kHealthy);
  set_.verify_volumes();
  set_.wait_until([](const SetStatus& status) { return !status.duplicate_disks.empty(); });
  EXPECT_EQ(set_.get_status().duplicate_disks[0].address, duplicate_);
  EXPECT_EQ(set_.get_status().duplicate_disks[0].member_index, 1);
  EXPECT_EQ(set_.get_scheduler().get_counters()["event.duplicate_disk"], 1);
  cluster_.get_disk(duplicate_).power_off();
  set_.wait_until([](const SetStatus& status) { return status.duplicate_disks.empty(); });
}

TEST_F(DuplicateDiskTest, NeitherIsUsedIfNoneIsAtTheRecordedAddress) {
  set_.get_disk(1).power_off();
  addresses_.push_back(copies_[1]);
  start_controller(addresses_, originals_);
  set_.wait_for_state(SetState::kDegraded);
  set_.run_for(1s);
  set_.verify_volumes();
  EXPECT_EQ(set_.get_status().duplicate_disks.size(), 2);
  EXPECT_FALSE(set_.get_status().members[1].is_reachable);
}

TEST(KnownSetTest, LeadsToTheMembersAfterEveryListedDiskWasReplaced) {
  TestSet set(3, 2);
  set.create_full_volume();
  const std::string listed_address = set.get_member_addresses()[0];
  set.remove_member(0);
  set.replace_member(0);
  set.wait_for_state(SetState::kHealthy);
  const KnownSet known_set{set.get_status().set_uuid, set.get_member_addresses()};
  set.crash_controller();
  set.select_node(set.get_cluster().start_controller({listed_address}, known_set));
  set.wait_for_state(SetState::kHealthy);
  set.verify_volumes();
}

TEST(KnownSetTest, IsIgnoredIfTheListedDisksHoldAnotherSet) {
  TestSet set(3, 2);
  const KnownSet known_set{set.get_status().set_uuid, set.get_member_addresses()};
  set.crash_controller();
  Cluster& cluster = set.get_cluster();
  const std::vector addresses = {cluster.add_disk(), cluster.add_disk(), cluster.add_disk()};
  FormatOptions options = cluster.get_options().format;
  options.data_count = 2;
  options.parity_count = 1;
  const Result<FormatReport> report =
      set.get_scheduler().run_task(format_set(cluster.get_connector(), addresses, options, nullptr));
  ASSERT_TRUE(report.ok()) << report.status();
  set.select_node(cluster.start_controller({addresses[0]}, known_set));
  set.wait_for_state(SetState::kHealthy);
  EXPECT_EQ(set.get_status().set_uuid, report->set_uuid);
}

TEST(ExamineTest, ShowsThatADiskWasReplaced) {
  TestSet set(3, 2);
  const std::string old_address = set.get_member_addresses()[1];
  const auto examine = [&] {
    return set.get_scheduler().run_task(examine_disk(set.get_cluster().get_connector(), old_address)).value();
  };
  EXPECT_EQ(examine().role, DiskRole::kMember);
  set.replace_member(1);
  set.wait_until([](const SetStatus& status) { return status.counters.at("completed_copies") == 1; });
  set.wait_for_state(SetState::kHealthy);
  set.run_for(50ms);
  EXPECT_EQ(examine().role, DiskRole::kRetired);
  EXPECT_EQ(examine().member_index, std::nullopt);
  EXPECT_EQ(examine().set.members[1].address, set.get_member_addresses()[1]);
  for (uint32_t index = 0; index < 5; ++index) set.get_disk(index).power_off();
  EXPECT_EQ(examine().role, DiskRole::kUnconfirmed);
}

}  // namespace
}  // namespace ecvol::simulator
