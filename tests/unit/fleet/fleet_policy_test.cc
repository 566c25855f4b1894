#include "cli/fleet_policy.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/buffer.h"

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
    return {.set = &set,
            .controllers = {status, SetStatus{.members = status.members}},
            .status = status,
            .response = Json()};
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
  SetReport report = make_report(first_);
  report.status->tolerated_failure_count = 1;
  report.status->members[1] = {.index = 1, .address = "nbd://s1:7001", .is_offline = true, .server = "s1"};
  const std::vector<FleetServer> servers = {server_, {.name = "s1"}, {.name = "s9"}};
  const std::set<std::string> maintenance_servers = list_servers_in_maintenance(servers, {report});
  EXPECT_THAT(maintenance_servers, testing::ElementsAre("s1"));
  EXPECT_FALSE(check_server_stop(report, server_, true, maintenance_servers).ok());

  // `disk offline` of one of the server's drives is no maintenance of the server.
  SetReport other_report = make_report(second_);
  other_report.status->members[1].server = "s1";
  EXPECT_THAT(list_servers_in_maintenance(servers, {report, other_report}), testing::IsEmpty());
}

TEST_F(FleetPolicyTest, ReturnWaitsUntilAStandbyReachesTheMembers) {
  SetReport report = make_report(first_);
  EXPECT_EQ(check_server_return(report, server_), Status());
  report.controllers[1]->members[0].is_reachable = false;
  EXPECT_THAT(get_message(check_server_return(report, server_)), testing::HasSubstr("no standby"));
  report.controllers[1] = absl::UnavailableError("no answer");
  EXPECT_EQ(check_server_return(report, server_), Status());
}

TEST_F(FleetPolicyTest, ApprovedStopLeavesAControllerThatReachesTheOtherMembers) {
  const FleetSet set{.name = "a", .controllers = {{.server = "s0"}, {.server = "s1"}, {.server = "s2"}}};
  // Four bits for the members that each standby reaches, and one bit for the maintenance of each one's server.
  for (uint32_t state = 0; state < 1U << 10; ++state) {
    SetReport report = make_report(set);
    report.controllers.push_back(report.controllers[1]);
    std::set<std::string> maintenance_servers;
    std::optional<uint32_t> expected_rank;
    for (const uint32_t rank : {2, 1}) {
      const uint32_t bits = state >> 5 * (rank - 1) & 0b11111;
      for (MemberStatus& member : report.controllers[rank]->members)
        member.is_reachable = (bits >> member.index & 1) != 0;
      if (bits >= 0b10000) maintenance_servers.insert(set.controllers[rank].server);
      if (bits >> 1 == 0b0111) expected_rank = rank;
    }
    EXPECT_EQ(find_remaining_controller(report, server_, maintenance_servers), expected_rank) << state;
    EXPECT_EQ(check_server_stop(report, server_, true, maintenance_servers).ok(), expected_rank.has_value()) << state;
  }
}

}  // namespace
}  // namespace ecvol
