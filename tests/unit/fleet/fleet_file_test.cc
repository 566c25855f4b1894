#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "fleet/server_configuration.h"
#include "fleet/set_plan.h"
#include "process/text_file.h"

namespace ecvol {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Result<Fleet> load_fleet_text(const std::string& text) {
  const std::string path = fmt::format("{}fleet-{}.toml", testing::TempDir(), getpid());
  ECVOL_RETURN_IF_ERROR(replace_text_file(path, text));
  Result<Fleet> fleet = load_fleet(path);
  ECVOL_RETURN_IF_ERROR(remove_file(path));
  return fleet;
}

std::string format_pod(size_t server_count, uint16_t drive_count) {
  std::string text;
  for (size_t index = 0; index < server_count; ++index) {
    FleetServer server{.name = fmt::format("s{}", index), .address = fmt::format("10.0.0.{}", index + 1)};
    for (uint16_t drive = 0; drive < drive_count; ++drive) server.drives[7001 + drive] = fmt::format("/dev/d{}", drive);
    text += format_server_table(server);
  }
  return text;
}

TEST(FleetFileTest, ErrorNamesItsLineAndCause) {
  const std::string pod = format_pod(2, 1);
  const std::string set = pod + "[sets.a]\ndata = 1\nparity = 1\n";
  const std::pair<std::string, const char*> cases[] = {
      {"", "has no table [servers.NAME]"},
      {"credential = 'x'", ":1: credential: unknown key"},
      {"[server.s1]", ":1: server: unknown table"},
      {"[servers.s1.example.com]", "quotes around"},
      {"[servers.s1]\n[servers.S1]", "only in case"},
      {"[servers.s1]\naddress = 's1:7001'", ":2: address: 's1:7001' is not a host name"},
      {"[servers.s1]\ndrives = ['/dev/a']", "PORT = \"DEVICE\""},
      {"[servers.s1]\ndrives.bay1 = '/dev/a'", "'bay1' is not a port"},
      {"[servers.s1]\ndrives = {1 = '/dev/a', 2 = '/dev/a'}", "/dev/a of server s1 is used by"},
      {pod + "[sets.diskd]", "diskd.toml"},
      {pod + "[sets.'../a']", "is not a name"},
      {set, "needs controllers"},
      {set + "controllers = ['s9:10809']", "no server 's9'; its servers are: s0, s1"},
      {set + "controllers = ['s0']", "is not SERVER:PORT"},
      {set + "controllers = ['s0:809']", "not a port from 2001"},
      {set + "controllers = ['s0:10809', 's0:11809']", "10.0.0.1:10809 is used by"},
      {set + "controllers = ['s0:9001']", "10.0.0.1:7001 is used by"},
      {set + "controllers = 's0:10809'\ndisks = ['s0:7001']", "it has 1 disks, but data=1 and parity=1"},
      {set + "disks = ['s0:7001', 's0:7001']", "is used by set a and by set a"},
      {set + "disks = ['s0:7002']", "has no drive 7002"},
      {set + "disks = ['s0:7001', '/dev/x']", "only one of them is local"},
      {set + "disks = ['/dev/x', '/dev/y']\ncontrollers = ['s0:10809', 's1:10809']", "must be on one server"},
      {set + "disks = ['/dev/x', '/dev/d0']\ncontrollers = ['s0:10809']", "/dev/d0 of server s0 is used by"},
  };
  for (const auto& [text, expected_message] : cases)
    EXPECT_THAT(get_message(load_fleet_text(text).status()), HasSubstr(expected_message)) << text;
}

TEST(FleetFileTest, LocalSetGetsOneFileForEachController) {
  const Result<Fleet> fleet = load_fleet_text(
      "\xEF\xBB\xBF[sets.a]\r\ndata = '1'\r\nparity = 1\r\ndisks = ['/dev/x', '/dev/y']\r\n"
      "controllers = [' S1:10809', 's1:10810']\r\ncontroller.engine.spare_timeout = '5m'\r\n\r\n[servers.s1]\r\n");
  ASSERT_TRUE(fleet.ok()) << fleet.status();
  const ServerConfiguration configuration = configure_server(*fleet, fleet->servers[0]);
  EXPECT_THAT(configuration.units, ElementsAre("ecvold@a", "ecvold@a:1"));
  for (const char* line : {"admin_listen = \"0.0.0.0:8810\"\n", "rank = \"1\"\n", "engine.spare_timeout = \"5m\"\n"})
    EXPECT_THAT(configuration.files.at("a:1.toml"), HasSubstr(line));
}

TEST(SetPlanTest, PodOf14ServersGets13SetsAndAReserve) {
  std::string text = format_pod(14, 12);
  Result<Fleet> fleet = load_fleet_text(text);
  const Result<std::vector<FleetSet>> sets = plan_sets(*fleet, {});
  ASSERT_TRUE(sets.ok()) << sets.status();
  for (const FleetSet& set : *sets) text += format_set_table(*fleet, set);
  fleet = load_fleet_text(text);
  ASSERT_TRUE(fleet.ok()) << fleet.status();
  ASSERT_EQ(fleet->sets.size(), 13);
  std::set<std::string> active_servers;
  for (const FleetSet& set : fleet->sets) {
    std::set<std::string> hosts;
    for (const std::string& disk : set.disks) hosts.insert(disk.substr(0, disk.rfind(':')));
    EXPECT_EQ(hosts.size(), 12);
    ASSERT_EQ(set.controllers.size(), 3);
    active_servers.insert(set.controllers[0].server);
    EXPECT_EQ(set.controllers[1].server, "s13");
  }
  EXPECT_EQ(active_servers.size(), 13);
  EXPECT_TRUE(absl::IsResourceExhausted(plan_sets(*fleet, {}).status()));
}

TEST(SetPlanTest, NoServerGetsMoreMembersThanTheParity) {
  EXPECT_TRUE(plan_sets(*load_fleet_text(format_pod(3, 4)), {.data_count = 4, .set_count = 2}).ok());
  EXPECT_FALSE(plan_sets(*load_fleet_text(format_pod(2, 12)), {.data_count = 4, .set_count = 1}).ok());
}

// Tries every placement of the members of `lost_sets` on `free_counts`, with at most p members of a set on a server.
bool can_place_members(std::span<const size_t> lost_sets, std::vector<size_t>& free_counts,
                       std::vector<std::vector<size_t>>& member_counts, size_t parity_count) {
  if (lost_sets.empty()) return true;
  std::vector<size_t>& counts = member_counts[lost_sets.front()];
  for (size_t server = 0; server < free_counts.size(); ++server) {
    if (free_counts[server] == 0 || counts[server] == parity_count) continue;
    --free_counts[server];
    ++counts[server];
    if (can_place_members(lost_sets.subspan(1), free_counts, member_counts, parity_count)) return true;
    ++free_counts[server];
    --counts[server];
  }
  return false;
}

bool can_rebuild_server(const Fleet& fleet, const std::vector<FleetSet>& sets, size_t dead_index) {
  std::vector<size_t> lost_sets;
  std::vector<size_t> free_counts(fleet.servers.size(), fleet.servers[0].drives.size());
  std::vector<std::vector<size_t>> member_counts(sets.size());
  for (size_t set = 0; set < sets.size(); ++set) {
    for (size_t server = 0; server < free_counts.size(); ++server) {
      member_counts[set].push_back(std::ranges::count_if(
          sets[set].disks, [&](const std::string& disk) { return fleet.servers[server].has_disk(disk); }));
      free_counts[server] -= member_counts[set].back();
    }
    lost_sets.insert(lost_sets.end(), member_counts[set][dead_index], set);
  }
  free_counts[dead_index] = 0;
  return can_place_members(lost_sets, free_counts, member_counts, sets[0].parity_count);
}

TEST(SetPlanTest, ReserveHoldsTheMembersOfAnyServer) {
  for (size_t server_count = 3; server_count <= 10; ++server_count) {
    for (uint16_t drive_count = 1; drive_count <= 4; ++drive_count) {
      const Fleet fleet = *load_fleet_text(format_pod(server_count, drive_count));
      for (const auto& [data_count, parity_count] : {std::pair(2U, 1U), {4, 1}, {3, 2}, {4, 2}}) {
        SCOPED_TRACE(fmt::format("{} x {} drives, {}+{}", server_count, drive_count, data_count, parity_count));
        const Result<std::vector<FleetSet>> sets =
            plan_sets(fleet, {.data_count = data_count, .parity_count = parity_count});
        EXPECT_TRUE(sets.ok() || server_count <= data_count + parity_count);
        for (size_t index = 0; sets.ok() && index < server_count; ++index)
          EXPECT_TRUE(can_rebuild_server(fleet, *sets, index)) << "dead_index=" << index;
      }
    }
  }
}

// With p = 1, a set can use a blank drive only on a server that has none of its members.
TEST(SetPlanTest, EverySetCanUseTheReserveWithOneParity) {
  const Fleet fleet = *load_fleet_text(format_pod(9, 2));
  const std::vector<FleetSet> sets = *plan_sets(fleet, {.data_count = 4, .parity_count = 1});
  const auto count_members = [](const FleetSet& set, const FleetServer& server) {
    return std::ranges::count_if(set.disks, [&](const std::string& disk) { return server.has_disk(disk); });
  };
  const auto has_blank_drive = [&](const FleetServer& server) {
    size_t member_count = 0;
    for (const FleetSet& set : sets) member_count += count_members(set, server);
    return member_count < server.drives.size();
  };
  for (const FleetSet& set : sets) {
    const auto is_usable = [&](const FleetServer& server) {
      return has_blank_drive(server) && count_members(set, server) == 0;
    };
    EXPECT_TRUE(std::ranges::any_of(fleet.servers, is_usable)) << set.name << " can use no blank drive";
  }
}

}  // namespace
}  // namespace ecvol
