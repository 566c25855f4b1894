// Members that still answer but are failing, and members that share a drive.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Each drive reports a serial number.
class DriveTest : public testing::Test {
 protected:
  DriveTest() {
    for (uint32_t member = 0; member < 5; ++member)
      set_.get_disk(member).set_serial_number(fmt::format("serial{}", member));
    set_.restart_controller();
    set_.wait_for_state(SetState::kHealthy);
  }

  std::string add_disk(std::string serial_number) {
    std::string address = cluster_.add_disk();
    cluster_.get_disk(address).set_serial_number(std::move(serial_number));
    return address;
  }
  Status add_spare(const std::string& address, bool force = false) {
    return set_.call(set_.get_controller().add_spare(address, force));
  }
  void wait_for_address(uint32_t member, const std::string& address) {
    set_.wait_until([&](const SetStatus& status) {
      return status.state == SetState::kHealthy && status.members[member].address == address;
    });
  }
  void reset_connections(const std::vector<uint32_t>& members, int count) {
    for (int index = 0; index < count; ++index) {
      for (const uint32_t member : members) set_.get_disk(member).reset_connections();
      set_.run_for(400ms);
    }
  }

  TestSet set_{3, 2};
  Cluster& cluster_ = set_.get_cluster();
  VolumeModel& volume_ = set_.create_full_volume();
};

TEST_F(DriveTest, ReplacedDriveAndDeadSpareAreNamedAcrossARestart) {
  const std::string dead_address = set_.get_member_addresses()[2];
  const std::string spare = add_disk("first spare");
  set_.require_ok(add_spare(spare));
  set_.get_disk(2).power_off();
  wait_for_address(2, spare);
  const std::string dead_spare = add_disk("second spare");
  set_.require_ok(add_spare(dead_spare));
  set_.run_for(50ms);
  cluster_.get_disk(dead_spare).power_off();
  set_.restart_controller();
  const SetStatus status = set_.get_status();
  EXPECT_EQ(status.spares.at(0).serial_number, "second spare");
  ASSERT_EQ(status.former_drives.size(), 1);
  EXPECT_EQ(status.former_drives[0].member_index, 2);
  EXPECT_EQ(status.former_drives[0].address, dead_address);
  EXPECT_EQ(status.former_drives[0].serial_number, "serial2");

  // The operator must not pull a drive that is in use again.
  set_.get_disk(2).power_on();
  set_.require_ok(add_spare(dead_address, /*force=*/true));
  set_.run_for(50ms);
  EXPECT_TRUE(set_.get_status().former_drives.empty());
}

using SharedDriveTest = DriveTest;

TEST_F(SharedDriveTest, FormatNeedsForceAndTheSetThenToleratesFewerFailures) {
  const std::vector addresses = {add_disk("a"), add_disk("b"), add_disk("a"), add_disk(""), add_disk("")};
  FormatOptions options = cluster_.get_options().format;
  const auto format_disks = [&] {
    return set_.get_scheduler().run_task(format_set(cluster_.get_connector(), addresses, options, nullptr)).status();
  };
  EXPECT_THAT(get_message(format_disks()), HasSubstr(addresses[2] + " and " + addresses[0] + " are on one drive"));
  set_.crash_controller();
  options.force = true;
  set_.require_ok(format_disks());
  set_.select_node(cluster_.start_controller(addresses));
  set_.wait_for_state(SetState::kHealthy);
  EXPECT_EQ(set_.get_status().tolerated_failure_count, 1);
  EXPECT_THAT(set_.get_status().members[0].same_drive_members, ElementsAre(2));
  EXPECT_THAT(set_.get_status().members[3].same_drive_members, ElementsAre());
}

TEST_F(SharedDriveTest, ReplacementOnAnotherMembersDriveNeedsForce) {
  for (const auto& [member, expected_count] : {std::pair(1U, 1U), std::pair(2U, 0U)}) {
    const std::string address = add_disk("serial0");
    EXPECT_THAT(get_message(set_.call(set_.get_controller().replace_disk(member, address, {}))),
                HasSubstr("member 0 are on one drive"));
    set_.require_ok(set_.call(set_.get_controller().replace_disk(member, address, {.force = true})));
    wait_for_address(member, address);
    EXPECT_EQ(set_.get_status().tolerated_failure_count, expected_count);
  }
  EXPECT_EQ(set_.call(set_.get_controller().replace_disk(4, add_disk("serial4"), {})), Status());
}

TEST_F(SharedDriveTest, SpareOnTheDriveOfAMemberOrSpareNeedsForce) {
  EXPECT_THAT(get_message(add_spare(add_disk("serial3"))), HasSubstr("member 3 are on one drive"));
  const std::string spare = add_disk("spare");
  set_.require_ok(add_spare(spare));
  EXPECT_THAT(get_message(add_spare(add_disk("spare"))), HasSubstr(spare + " are on one drive"));
  EXPECT_EQ(add_spare(add_disk("serial3"), /*force=*/true), Status());
}

class FailingMemberTest : public DriveTest {
 protected:
  // Member 1 is reported as failing. It is then copied to a spare, and is in sync until the copy is complete.
  void expect_warning_and_copy(const std::string& symptom) {
    EXPECT_THAT(set_.get_status().members[1].failure_symptom, HasSubstr(symptom));
    EXPECT_EQ(set_.get_scheduler().get_counters()["event.member_failing"], 1);
    ASSERT_EQ(set_.get_status().tolerated_failure_count, 1);
    set_.require_ok(add_spare(spare_));
    wait_for_address(1, spare_);
    EXPECT_EQ(set_.get_status().counters.at("completed_copies"), 1);
    EXPECT_EQ(set_.get_status().members[1].failure_symptom, "");
    EXPECT_EQ(set_.get_status().tolerated_failure_count, 2);
  }

  void fail_reads() {
    const uint64_t first_block = cluster_.get_layout().stripe_area_offset / kBlockSize;
    const uint64_t row_count = set_.get_status().scrub.total_bytes / kBlockSize;
    while (set_.get_status().members[1].media_error_count < 100) {
      for (uint64_t row = 0; row < row_count; ++row) set_.get_disk(1).get_media().set_media_error(first_block + row);
      set_.verify_volumes();
      set_.run_for(200ms);
    }
  }

  const std::string spare_ = add_disk("spare");
};

TEST_F(FailingMemberTest, MemberThatFailsItsReadsIsCopied) {
  fail_reads();
  expect_warning_and_copy("media errors");
  set_.verify_volumes();
}

TEST_F(FailingMemberTest, MemberThatKeepsDisconnectingIsCopied) {
  reset_connections({1}, 6);
  expect_warning_and_copy("has disconnected 6 times");
  set_.verify_volumes();
}

TEST_F(FailingMemberTest, SlowMemberIsCopied) {
  set_.start_load();
  set_.run_for(300ms);
  const Duration delay(std::llround(25e9 * set_.get_status().members[1].latency_seconds));
  set_.get_disk(1).set_delay_function([=](const OperationInfo&) { return delay; });
  set_.run_for(2s);
  expect_warning_and_copy("slower");
  EXPECT_EQ(set_.stop_load().error_count, 0);
}

TEST_F(FailingMemberTest, OldErrorsKeepTheWarningAcrossARestartAndCostNoRedundancy) {
  fail_reads();
  set_.complete_scrub();
  set_.run_for(7s);
  EXPECT_EQ(set_.get_status().tolerated_failure_count, 2);
  set_.restart_controller();
  set_.run_for(200ms);
  EXPECT_THAT(set_.get_status().members[1].failure_symptom, HasSubstr("media errors"));
  set_.require_ok(set_.call(set_.get_controller().clear_disk_errors(1)));
  set_.run_for(200ms);
  EXPECT_EQ(set_.get_status().members[1].failure_symptom, "");
}

TEST_F(FailingMemberTest, NetworkThatDisconnectsEveryMemberCostsNoSpare) {
  set_.require_ok(add_spare(spare_));
  reset_connections({0, 1, 2, 3, 4}, 8);
  EXPECT_EQ(set_.get_status().tolerated_failure_count, 2);
  EXPECT_THAT(set_.get_status().spare_addresses, ElementsAre(spare_));
}

TEST_F(FailingMemberTest, DeadMemberGetsTheLastSpare) {
  reset_connections({1}, 6);
  set_.remove_member(3);
  set_.require_ok(add_spare(spare_));
  wait_for_address(3, spare_);
}

TEST_F(FailingMemberTest, CancelledCopyIsNotRepeatedOnTheNextSpare) {
  set_.set_repairs_held(true);
  for (const std::string& address : {spare_, add_disk("second spare")}) set_.require_ok(add_spare(address));
  reset_connections({1}, 6);
  set_.require_ok(set_.call(set_.get_controller().cancel_replacement(1)));
  set_.run_for(1s);
  EXPECT_EQ(set_.get_status().spare_addresses.size(), 1);
}

}  // namespace
}  // namespace ecvol::simulator
