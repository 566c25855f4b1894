#include "daemon/drive_assignment.h"

#include <gtest/gtest.h>

#include <set>

namespace ecvol {
namespace {

class DriveAssignmentTest : public testing::Test {
 protected:
  PodDrive add_drive(size_t server) {
    return drives_.emplace_back(fmt::format("s{}", server), fmt::format("nbd://s{}:{}", server, drives_.size()));
  }

  SetStatus make_set(const std::string& uuid, const std::vector<size_t>& servers,
                     const std::set<size_t>& dead_servers) {
    SetStatus set{.state = SetState::kDegraded, .set_uuid = uuid, .parity_count = 2, .tolerated_failure_count = 2};
    for (const size_t server : servers) {
      const bool is_dead = dead_servers.contains(server);
      set.tolerated_failure_count -= is_dead ? 1 : 0;
      set.members.push_back({.index = static_cast<uint32_t>(set.members.size()),
                             .address = add_drive(server).address,
                             .state = is_dead ? MemberState::kAbsent : MemberState::kInSync,
                             .is_reachable = !is_dead,
                             .needs_spare = is_dead});
    }
    return set;
  }

  std::string assign_server(const std::vector<PodDrive>& blank_drives, const std::vector<SetStatus>& sets,
                            uint32_t member) {
    return assign_blank_drive(drives_, blank_drives, sets, member).value_or(PodDrive{.server = "none"}).server;
  }

  std::vector<PodDrive> drives_;
};

TEST_F(DriveAssignmentTest, SetWithTheLeastRedundancyGetsTheLastDrive) {
  const SetStatus degraded = make_set("a", {0, 2, 3, 4, 5}, {0, 1});
  SetStatus critical = make_set("b", {0, 1, 2, 3, 4}, {0, 1});
  const std::vector blank_drives = {add_drive(6)};
  EXPECT_EQ(assign_server(blank_drives, {degraded, critical}, 0), "none");
  EXPECT_EQ(assign_server(blank_drives, {critical, degraded}, 0), "s6");
  critical.members[0].needs_spare = critical.members[1].needs_spare = false;
  EXPECT_EQ(assign_server(blank_drives, {degraded, critical}, 0), "none");
  critical.members[0].is_offline = critical.members[1].is_offline = true;
  EXPECT_EQ(assign_server(blank_drives, {degraded, critical}, 0), "s6");
}

TEST_F(DriveAssignmentTest, DeadDrivePrecedesTheMemberOfASilentServer) {
  const SetStatus rebooting = make_set("a", {1, 2, 3, 4, 5}, {5});
  const SetStatus with_dead_drive = make_set("b", {0, 1, 2, 3, 4}, {1});
  const std::vector blank_drives = {add_drive(6)};
  EXPECT_EQ(assign_server(blank_drives, {with_dead_drive, rebooting}, 1), "s6");
  EXPECT_EQ(assign_server(blank_drives, {rebooting, with_dead_drive}, 4), "none");
}

TEST_F(DriveAssignmentTest, MemberAtAnUnlistedAddressCountsTowardItsServer) {
  SetStatus set = make_set("a", {0, 1, 2, 3, 4}, {1});
  set.members[0].address = "nbd://alias:7001";
  set.members[0].server = "S0";
  EXPECT_EQ(assign_server({add_drive(0), add_drive(5)}, {set}, 1), "s5");
}

TEST_F(DriveAssignmentTest, ServerWithFewerMembersIsPreferredAndOneWithPIsRefused) {
  const SetStatus set = make_set("a", {0, 1, 1, 2, 3}, {0});
  EXPECT_EQ(assign_server({add_drive(1), add_drive(2), add_drive(4)}, {set}, 0), "s4");
  EXPECT_EQ(assign_server({add_drive(1), add_drive(2)}, {set}, 0), "s2");
  EXPECT_EQ(assign_server({add_drive(1)}, {set}, 0), "none");
}

// The layout of `ecvol fleet plan`. The sets take their drives one after another, in either order.
TEST_F(DriveAssignmentTest, AnyOf14ServersIsRebuiltWithoutTwoMembersOnAServer) {
  for (size_t run = 0; run < 28; ++run) {
    const size_t dead_server = run / 2;
    drives_.clear();
    std::vector<SetStatus> sets;
    std::vector<PodDrive> blank_drives;
    std::vector<size_t> member_counts(14);
    for (size_t index = 0; index < 13; ++index) {
      std::vector<size_t> servers;
      while (servers.size() < 12) ++member_counts[servers.emplace_back((index + servers.size()) % 14)];
      sets.push_back(make_set(std::to_string(index * 5 % 13), servers, {dead_server}));
    }
    for (size_t server = 0; server < 14; ++server) {
      if (member_counts[server] < 12 && server != dead_server) blank_drives.push_back(add_drive(server));
    }
    for (size_t turn = 0; turn < sets.size(); ++turn) {
      std::ranges::rotate(sets, run % 2 == 0 ? sets.begin() + 1 : sets.end() - 1);
      const auto member = std::ranges::find(sets[0].members, true, &MemberStatus::needs_spare);
      if (member == sets[0].members.end()) continue;
      const PodDrive drive = assign_blank_drive(drives_, blank_drives, sets, member->index).value_or(PodDrive());
      ASSERT_EQ(std::erase_if(blank_drives, [&](const PodDrive& other) { return other.address == drive.address; }), 1);
      for (const MemberStatus& other : sets[0].members)
        EXPECT_NE(find_drive_server(drives_, other.address), drive.server) << run;
      *member = {
          .index = member->index, .address = drive.address, .state = MemberState::kRebuilding, .is_reachable = true};
    }
  }
}

TEST(ServerSilenceTimerTest, RebootExpiresNeitherTimeout) {
  ServerSilenceTimer timer(60s, 15min);
  const auto probe_for = [&](bool is_answering, std::chrono::seconds duration) {
    for (; duration > 0s; --duration) timer.record_probe(is_answering, 1s);
    return timer.is_expired();
  };
  EXPECT_FALSE(probe_for(false, 14min));
  EXPECT_FALSE(probe_for(true, 59s)) << "the disk servers start one after another";
  EXPECT_TRUE(probe_for(true, 2s)) << "the drive has not returned with its server";
  EXPECT_FALSE(probe_for(false, 14min)) << "a second reboot";
  EXPECT_FALSE(probe_for(true, 10s));
  EXPECT_TRUE(probe_for(false, 1min)) << "a server that keeps rebooting is dead";
}

}  // namespace
}  // namespace ecvol
