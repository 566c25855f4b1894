#include "cli/fleet_policy.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/buffer.h"
#include "unit/base/known_bug.h"

namespace ecvol {
namespace {

// A 2+2 set with member i on server si, and controllers on s0 and s1.
class FleetPolicyTest : public testing::Test {
 protected:
  static SetReport make_report(const FleetSet& set) {
    SetStatus status{.state = SetState::kHealthy,
                     .is_active = true,
                     .data_count = 2,
                     .parity_count = 2,
                     .tolerated_failure_count = 2,
                     .capacity_bytes = 100 * kGiB,
                     .free_bytes = 50 * kGiB};
    for (uint32_t index = 0; index < 4; ++index) {
      status.members.push_back({.index = index,
                                .address = fmt::format("nbd://s{}:7001", index),
                                .state = MemberState::kInSync,
                                .is_reachable = true});
    }
    return {.set = &set, .controllers = {status, SetStatus()}, .status = status, .response = Json()};
  }

  const FleetSet first_{.name = "a", .controllers = {{.server = "s0"}, {.server = "s1"}}};
  const FleetSet second_{.name = "b"};
  const FleetServer server_{.name = "s0", .address = "s0", .drives = {{7001, "/dev/a"}, {7002, "/dev/b"}}};
};

TEST_F(FleetPolicyTest, PlacementPrefersRoomThenLowLoadAndRedundancy) {
  std::vector<SetReport> reports = {make_report(first_), make_report(second_)};
  SetStatus& second = *reports[1].status;
  second.free_bytes = 60 * kGiB;
  second.recent_writes_per_second = 10;
  EXPECT_EQ(*choose_set(reports, kGiB), &second_);
  second.recent_writes_per_second = 50'000;
  EXPECT_EQ(*choose_set(reports, kGiB), &first_);
  EXPECT_EQ(*choose_set(reports, 55 * kGiB), &second_);
  reports[0].status->tolerated_failure_count = 1;
  EXPECT_EQ(*choose_set(reports, kGiB), &second_);
  EXPECT_TRUE(absl::IsResourceExhausted(choose_set(reports, 61 * kGiB).status()));
}

TEST_F(FleetPolicyTest, StopNeedsRedundancyBeyondTheServersMembers) {
  for (const uint32_t member_count : {0, 1, 2}) {
    for (const uint32_t tolerated_count : {0, 1, 2}) {
      SetReport report = make_report(first_);
      report.status->tolerated_failure_count = tolerated_count;
      if (member_count == 0) report.status->members[0].address = "nbd://s4:7001";
      if (member_count == 2) report.status->members[1].address = "nbd://s0:7002";
      EXPECT_EQ(check_server_stop(report, server_, false).ok(), member_count == 0 || tolerated_count > member_count);
      EXPECT_EQ(check_server_stop(report, server_, true).ok(), tolerated_count >= member_count);
    }
  }
}

TEST_F(FleetPolicyTest, StopNeedsAnotherControllerAndNoCopyToTheServer) {
  std::vector<SetReport> reports(3, make_report(first_));
  reports[0].controllers[1] = absl::UnavailableError("no answer");
  reports[1].status->members[2].incoming_address = "nbd://s0:7002";
  reports[2].status = absl::UnavailableError("no answer");
  for (const SetReport& report : reports) EXPECT_FALSE(check_server_stop(report, server_, true).ok());
}

TEST_F(FleetPolicyTest, StopOfAFailingMemberNeedsKOtherMembers) {
  SetReport report = make_report(first_);
  report.status->tolerated_failure_count = 0;
  report.status->members[0].is_unreliable = true;
  report.status->members[2].state = MemberState::kAbsent;
  EXPECT_EQ(check_server_stop(report, server_, true), Status());
  report.status->members[3].state = MemberState::kAbsent;
  for (const bool may_lose_redundancy : {false, true})
    EXPECT_THAT(get_message(check_server_stop(report, server_, may_lose_redundancy)), testing::HasSubstr("would stop"));
}

// The offline member is all that `maintenance s1` leaves in the set's status.
TEST_F(FleetPolicyTest, ControllerOnAServerInMaintenanceDoesNotCountAsRemaining) {
  expect_known_bug("the last controller may stop", [this] {
    SetReport report = make_report(first_);
    report.status->tolerated_failure_count = 1;
    report.status->members[1] = {.index = 1, .address = "nbd://s1:7001", .is_offline = true, .server = "s1"};
    EXPECT_FALSE(check_server_stop(report, server_, true).ok()) << "the last controller may stop";
  });
}

}  // namespace
}  // namespace ecvol
