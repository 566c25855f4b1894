// No server gets more than p members, and the status counts the servers and racks that may fail.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

using testing::HasSubstr;

// A 4+2 set whose member i is on server `servers[i]`. The servers a and b share a rack.
class ServerLimitTest : public testing::Test {
 protected:
  void spread_members(std::string_view servers) {
    for (uint32_t member = 0; member < servers.size(); ++member) set_server(set_.get_disk(member), servers[member]);
    set_.restart_controller();
    set_.wait_for_state(SetState::kHealthy);
  }
  static void set_server(SimulatedDisk& disk, char server) { disk.set_location({server}, {std::max(server, 'b')}); }
  std::string add_disk(char server) {
    const std::string address = cluster_.add_disk();
    set_server(cluster_.get_disk(address), server);
    return address;
  }
  std::string add_spare(char server) {
    const std::string address = add_disk(server);
    set_.require_ok(set_.call(set_.get_controller().add_spare(address)));
    return address;
  }
  Status replace_disk(uint32_t member, const std::string& address, bool force = false) {
    return set_.call(set_.get_controller().replace_disk(member, address, {.force = force}));
  }
  void wait_for_spares() { set_.run_for(3 * cluster_.get_options().engine.spare_timeout); }

  TestSet set_{4, 2};
  Cluster& cluster_ = set_.get_cluster();
};

TEST_F(ServerLimitTest, StatusCountsTheLargestServersAndRacksFirst) {
  for (const auto& [servers, server_count, rack_count] :
       {std::tuple{"bcdefg", 2, 2}, {"abcdef", 2, 1}, {"aabcde", 1, 0}, {"aaabcd", 0, 0}}) {
    spread_members(servers);
    const SetStatus status = set_.get_status();
    EXPECT_EQ(status.tolerated_failure_count, 2);
    EXPECT_EQ(status.tolerated_server_failure_count, server_count) << servers;
    EXPECT_EQ(status.tolerated_rack_failure_count, rack_count) << servers;
  }
}

TEST_F(ServerLimitTest, MembersWithoutAServerMayFailWithAnyServer) {
  EXPECT_EQ(set_.get_status().tolerated_server_failure_count, 0);
  spread_members("abcde");
  EXPECT_EQ(set_.get_status().tolerated_server_failure_count, 1);
}

TEST_F(ServerLimitTest, ServerOfADeadMemberSurvivesATakeover) {
  spread_members("abcdef");
  set_.remove_member(3);
  set_.restart_controller();
  EXPECT_EQ(set_.get_status().members[3].server, "d");
  EXPECT_EQ(set_.get_status().tolerated_server_failure_count, 1);
}

TEST_F(ServerLimitTest, FormatNeedsForceForMoreThanPDisksOfAServer) {
  FormatOptions options = cluster_.get_options().format;
  const auto format_disks = [&](std::string_view servers) {
    std::vector<std::string> addresses;
    for (const char server : servers) addresses.push_back(add_disk(server));
    return set_.get_scheduler().run_task(format_set(cluster_.get_connector(), addresses, options, nullptr)).status();
  };
  EXPECT_EQ(format_disks("abcabc"), Status());
  EXPECT_THAT(get_message(format_disks("abacad")), HasSubstr("server a would hold 3 members"));
  options.force = true;
  EXPECT_EQ(format_disks("abacad"), Status());
}

TEST_F(ServerLimitTest, ReplacementOnAFullServerNeedsForceUnlessTheMemberIsThere) {
  spread_members("aabcde");
  const std::string address = add_disk('a');
  EXPECT_THAT(get_message(replace_disk(2, address)), HasSubstr("server a would hold 3 members"));
  EXPECT_EQ(replace_disk(2, address, /*force=*/true), Status());
  set_.wait_for_state(SetState::kHealthy);
  EXPECT_EQ(replace_disk(0, add_disk('a')), Status());
}

TEST_F(ServerLimitTest, CopyTargetCountsTowardItsServer) {
  spread_members("abcdef");
  set_.set_repairs_held(true);
  ASSERT_EQ(replace_disk(1, add_disk('a')), Status());
  EXPECT_THAT(get_message(replace_disk(2, add_disk('a'))), HasSubstr("server a would hold 3 members"));
}

TEST_F(ServerLimitTest, SpareOnTheServerWithTheFewestMembersIsChosen) {
  spread_members("abcdef");
  add_spare('a');
  const std::string unshared_spare = add_spare('g');
  add_spare('b');
  set_.remove_member(5);
  wait_for_spares();
  EXPECT_EQ(set_.get_status().members[5].address, unshared_spare);
}

TEST_F(ServerLimitTest, TwoDeadMembersGetOnlyOneSpareOfAMembersServer) {
  spread_members("abcdef");
  add_spare('a');
  add_spare('a');
  for (const uint32_t member : {4, 5}) set_.get_disk(member).power_off();
  wait_for_spares();
  const SetStatus status = set_.get_status();
  EXPECT_EQ(std::ranges::count(status.members, "a", &MemberStatus::server), 2);
  EXPECT_EQ(status.spare_addresses.size(), 1);
  EXPECT_EQ(std::ranges::count(cluster_.get_events(), std::string_view("spare_refused"), &Event::type), 1);
  add_spare('g');
  set_.wait_for_state(SetState::kHealthy);
}

TEST_F(ServerLimitTest, EqualSerialNumbersOnTwoServersAreTwoDrives) {
  for (const uint32_t member : {0, 1}) set_.get_disk(member).set_serial_number("QM00001");
  spread_members("abcdef");
  EXPECT_EQ(set_.get_status().tolerated_failure_count, 2);
}

}  // namespace
}  // namespace ecvol::simulator
