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
  cluster_.add_observer(
      [&](SimulatedDisk& disk, const OperationInfo&) { EXPECT_NE(cluster_.get_address(disk), originals_[4]); });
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

TEST_F(CopiedSetTest, MovedSetLeavesListedOriginalsAloneWhenTheyReturn) {
  std::vector<std::string> addresses = copies_;
  addresses.insert(addresses.end(), originals_.begin(), originals_.end());
  set_powered(originals_, false);
  set_powered({copies_[4]}, false);
  start_controller(addresses, copies_);
  set_.wait_for_state(SetState::kDegraded);
  set_powered(originals_, true);
  set_.fill_volume(volume_);
  set_.run_for(1s);
  EXPECT_THAT(set_.get_status().members[4].reason, HasSubstr("another copy of the set"));
  set_.crash_controller();
  start_controller(addresses, copies_);
  set_.wait_for_state(SetState::kDegraded);
  EXPECT_THAT(get_message(set_.call(set_.get_controller().set_disk_online(4, originals_[4]))),
              HasSubstr("another copy of the set"));
  set_.verify_volumes();
  set_.crash_controller();

  // The originals' configuration with one disk of the copy.
  addresses.erase(addresses.begin() + 1, addresses.begin() + 5);
  start_controller(addresses, {});
  set_.run_for(1s);
  EXPECT_EQ(set_.get_status().outage_cause, OutageCause::kCopiedSet);
}

TEST_F(CopiedSetTest, SetThatMovesBackFindsTheMemberThatMissedTheMove) {
  for (const uint32_t member : {0, 1, 2, 3})
    cluster_.swap_addresses(set_.get_disk(member), cluster_.get_disk(copies_[member]));
  set_powered(originals_, false);
  start_controller({copies_.begin(), copies_.begin() + 4}, copies_);
  set_.wait_for_state(SetState::kDegraded);
  set_.fill_volume(volume_);
  stop_controller();
  for (const uint32_t member : {0, 1, 2, 3})
    cluster_.swap_addresses(set_.get_disk(member), cluster_.get_disk(originals_[member]));
  set_powered({originals_[4]}, true);
  start_controller(originals_, originals_);
  set_.wait_for_state(SetState::kHealthy);
  set_.verify_volumes();
}

// The copy has run and was written to while the originals were off. No drive has a serial number.
class ReturningOriginalTest : public CopiedSetTest {
 protected:
  ReturningOriginalTest() {
    set_powered(originals_, false);
    set_.select_node(cluster_.start_controller(copies_));
    set_.wait_for_state(SetState::kHealthy);
    set_.fill_volume(volume_);
    known_set_ = set_.get_controller().get_known_set();
  }

  void attach_original_at_its_copy(uint32_t member) {
    cluster_.get_disk(copies_[member]).power_off();
    cluster_.swap_addresses(set_.get_disk(member), cluster_.get_disk(copies_[member]));
    set_.get_disk(member).power_on();
  }

  void expect_refusal_of_all_originals() {
    for (uint32_t member = 0; member < copies_.size(); ++member) attach_original_at_its_copy(member);
    const uint64_t write_count = read_superblock(set_.get_disk(0))->write_count;
    set_.select_node(cluster_.start_controller(copies_, known_set_));
    set_.run_for(1s);
    EXPECT_EQ(set_.get_status().outage_cause, OutageCause::kCopiedSet);
    EXPECT_THAT(set_.get_status().reason, HasSubstr(copies_[0] + " and 4 more belong to another copy"));
    EXPECT_EQ(read_superblock(set_.get_disk(0))->write_count, write_count);
  }

  KnownSet known_set_;
};

TEST_F(ReturningOriginalTest, OneAtTheAddressOfItsCopyIsNamedAndNotWritten) {
  const uint64_t write_count = read_superblock(set_.get_disk(2))->write_count;
  attach_original_at_its_copy(2);
  for (const bool is_restarted : {false, true}) {
    if (is_restarted) {
      set_.crash_controller();
      set_.select_node(cluster_.start_controller(copies_));
    }
    set_.run_for(1s);
    EXPECT_THAT(set_.get_status().members[2].reason, HasSubstr(copies_[2] + " belongs to another copy"));
    ASSERT_EQ(read_superblock(set_.get_disk(2))->write_count, write_count);
  }
  set_.require_ok(set_.call(set_.get_controller().replace_disk(2, copies_[2], {.force = true})));
  set_.wait_for_state(SetState::kHealthy);
  set_.verify_volumes();
}

TEST_F(ReturningOriginalTest, AllAtTheAddressesOfTheirCopiesAreNotServed) {
  stop_controller();
  expect_refusal_of_all_originals();
}

TEST_F(ReturningOriginalTest, AllThatHaveRunForMoreTermsThanTheirCopiesAreNotServed) {
  stop_controller();
  set_powered(originals_, true);
  for (int count = 0; count < 3; ++count) {
    start_controller(originals_, originals_);
    set_.wait_for_state(SetState::kHealthy);
    stop_controller();
  }
  expect_refusal_of_all_originals();
}

// The copy has run without the originals, and has lost the volume. The parameter is its number of terms.
class DivergedSetTest : public CopiedSetTest, public testing::WithParamInterface<uint32_t> {
 protected:
  DivergedSetTest() {
    set_powered(originals_, false);
    for (uint32_t count = 0; count < GetParam(); ++count) {
      start_controller(copies_, copies_);
      set_.wait_for_state(SetState::kHealthy);
      if (count == 0) set_.require_ok(set_.call(set_.get_controller().delete_volume(volume_.name)));
      set_.run_for(1s);
      stop_controller();
    }
    // Member 4 is absent from the original, so the copy of it is newer than what it has confirmed.
    set_powered({originals_.begin(), originals_.begin() + 4}, true);
    for (int count = 0; count < 2; ++count) {
      if (count != 0) stop_controller();
      start_controller(originals_, originals_);
      set_.wait_for_state(SetState::kDegraded);
    }
  }
};
INSTANTIATE_TEST_SUITE_P(FewerEqualAndMoreTerms, DivergedSetTest, testing::Values(1, 2, 3));

TEST_P(DivergedSetTest, DiskOfTheCopyAtAMembersAddressIsNeitherUsedNorWritten) {
  SimulatedDisk& copy = cluster_.get_disk(copies_[4]);
  const uint64_t write_count = read_superblock(copy)->write_count;
  const uint64_t term = set_.get_status().term;
  cluster_.swap_addresses(copy, set_.get_disk(4));
  for (const bool is_restarted : {false, true}) {
    if (is_restarted) {
      set_.crash_controller();
      start_controller(originals_, originals_);
    }
    set_.run_for(1s);
    ASSERT_EQ(set_.get_status().state, SetState::kDegraded);
    EXPECT_EQ(set_.get_status().term, term + (is_restarted ? 1 : 0));
    EXPECT_THAT(set_.get_status().members[4].reason, HasSubstr("another copy of the set"));
    EXPECT_EQ(read_superblock(copy)->write_count, write_count);
    set_.verify_volumes();
  }
  set_.require_ok(set_.call(set_.get_controller().replace_disk(4, originals_[4], {.force = true})));
  set_.wait_for_state(SetState::kHealthy);
  set_.verify_volumes();
}

TEST_P(DivergedSetTest, DiskOfTheOriginalAtAnAddressOfTheCopyIsNotWritten) {
  stop_controller();
  const uint64_t write_count = read_superblock(set_.get_disk(0))->write_count;
  cluster_.swap_addresses(set_.get_disk(0), cluster_.get_disk(copies_[0]));
  start_controller(copies_, copies_);
  set_.run_for(1s);
  EXPECT_EQ(set_.get_status().state, SetState::kDegraded);
  EXPECT_EQ(set_.get_status().volume_count, 0);
  EXPECT_EQ(read_superblock(set_.get_disk(0))->write_count, write_count);
}

TEST_P(DivergedSetTest, ControllerThatIsGivenBothUsesNeither) {
  stop_controller();
  start_controller(cluster_.get_all_addresses(), {});
  set_.run_for(1s);
  EXPECT_EQ(set_.get_status().outage_cause, OutageCause::kCopiedSet);
  EXPECT_THAT(get_message(adopt_disks({copies_[0], copies_[1], copies_[2], originals_[3]}).status()),
              HasSubstr("another copy of the set"));
}

// Each drive reports a serial number, and the set has recorded those of the originals.
class RecordedDriveTest : public CopiedSetTest {
 protected:
  RecordedDriveTest() {
    for (const std::string& address : cluster_.get_all_addresses())
      cluster_.get_disk(address).set_serial_number("serial of " + address);
    start_controller(originals_, originals_);
    set_.wait_for_state(SetState::kHealthy);
    stop_controller();
    for (uint32_t member = 0; member < copies_.size(); ++member)
      cluster_.get_disk(copies_[member]).restore_image(set_.get_disk(member).get_media().copy_image());
  }
};

TEST_F(RecordedDriveTest, DeadDriveIsNamedAfterARestart) {
  set_.get_disk(1).power_off();
  start_controller(originals_, originals_);
  set_.wait_for_state(SetState::kDegraded);
  EXPECT_EQ(set_.get_status().members[1].serial_number, "serial of " + originals_[1]);
}

TEST_F(RecordedDriveTest, PartialCopyAtTheRecordedAddressIsNotTheMemberAfterARestart) {
  SimulatedDisk& copy = cluster_.get_disk(copies_[1]);
  DiskImage image = copy.get_media().copy_image();
  std::fill(image.begin() + cluster_.get_layout().stripe_area_offset / kBlockSize, image.end(), Block());
  copy.restore_image(image);
  cluster_.swap_addresses(copy, set_.get_disk(1));
  start_controller(originals_, {originals_[0], originals_[2], originals_[3], originals_[4]});
  set_.wait_for_state(SetState::kDegraded);
  set_.run_for(1s);
  EXPECT_THAT(set_.get_status().members[1].reason, HasSubstr("holds a copy of drive serial of " + originals_[1]));
  set_.verify_volumes();
}

TEST_F(RecordedDriveTest, CopyOfTheWholeSetAtTheSameAddressesStartsAndRefusesAnOriginal) {
  for (const uint32_t member : {0, 1, 2, 3})
    cluster_.swap_addresses(set_.get_disk(member), cluster_.get_disk(copies_[member]));
  set_.get_disk(4).power_off();
  start_controller(originals_, {originals_.begin(), originals_.begin() + 4});
  set_.wait_for_state(SetState::kDegraded);
  EXPECT_EQ(set_.get_status().members[0].serial_number, "serial of " + copies_[0]);
  set_.get_disk(4).power_on();
  set_.run_for(1s);
  EXPECT_THAT(set_.get_status().members[4].reason, HasSubstr("another copy of the set"));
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
