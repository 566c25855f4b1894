// The decisions of `ecvol fleet`.
#pragma once

#include <set>

#include "cli/fleet_client.h"

namespace ecvol {

// The set for a new volume of `size_bytes`: of those with room, a healthy one if possible, and then the one with the
// lowest sum of its used share of space and its share of the busiest set's writes.
Result<const FleetSet*> choose_set(const std::vector<SetReport>& reports, uint64_t size_bytes);

bool is_on_server(const MemberStatus& member, const FleetServer& server);
// Whether the set may have a member or a controller on `server`.
bool may_use_server(const FleetSet& set, const FleetServer& server);
// The names of the servers that may stop at any time: those that have members, all of which are offline.
std::set<std::string> list_servers_in_maintenance(const std::vector<FleetServer>& servers,
                                                  const std::vector<SetReport>& reports);
// The rank of a controller that is neither on `server` nor on one of `maintenance_servers`, and reaches every member
// that would remain. The active one is preferred.
std::optional<uint32_t> find_remaining_controller(const SetReport& report, const FleetServer& server,
                                                  const std::set<std::string>& maintenance_servers);
// Fails with the reason if the set would lose its last redundancy or its last controller without `server`.
// `may_lose_redundancy` permits the former. The report must include the standbys.
Status check_server_stop(const SetReport& report, const FleetServer& server, bool may_lose_redundancy,
                         const std::set<std::string>& maintenance_servers = {});
// Fails with the reason until the set's members on `server` are in sync, its controllers there are ready, and a
// standby reaches them.
Status check_server_return(const SetReport& report, const FleetServer& server);

}  // namespace ecvol
