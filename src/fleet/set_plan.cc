#include "fleet/set_plan.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <deque>
#include <optional>
#include <set>

namespace ecvol {
namespace {

constexpr uint16_t kFirstControllerPort = 10809;

struct ServerUsage {
  const FleetServer* server = nullptr;
  std::deque<std::string> free_disks{};
  std::map<size_t, size_t> controller_counts{};  // By rank.
};

Result<std::vector<ServerUsage>> list_pod_servers(const Fleet& fleet, const std::string& pod) {
  std::set<std::string> used_disks;
  for (const FleetSet& set : fleet.sets) used_disks.insert(set.disks.begin(), set.disks.end());
  std::vector<ServerUsage> usages;
  for (const FleetServer& server : fleet.servers) {
    if (server.drives.empty() || (!pod.empty() && server.pod != absl::AsciiStrToLower(pod))) continue;
    if (!usages.empty() && usages[0].server->pod != server.pod)
      return make_error(ErrorCode::kInvalidArgument, "the fleet has several pods; select one with --pod");
    ServerUsage& usage = usages.emplace_back(&server);
    for (const auto& [port, device] : server.drives) {
      if (!used_disks.contains(server.format_disk_address(port)))
        usage.free_disks.push_back(server.format_disk_address(port));
    }
    for (const FleetSet& set : fleet.sets) {
      for (size_t rank = 0; rank < set.controllers.size(); ++rank)
        usage.controller_counts[rank] += set.controllers[rank].server == server.name ? 1 : 0;
    }
  }
  if (usages.empty())
    return make_error(ErrorCode::kNotFound, "no server{} has drives", pod.empty() ? "" : " of pod " + pod);
  return usages;
}

// The server with the lowest cost, and of those the first one from `first_index` on. A cost of nothing excludes it.
template <typename GetCost>
ServerUsage* select_server(std::vector<ServerUsage>& usages, size_t first_index, GetCost get_cost) {
  ServerUsage* best = nullptr;
  for (size_t distance = 0; distance < usages.size(); ++distance) {
    ServerUsage& usage = usages[(first_index + distance) % usages.size()];
    if (get_cost(usage) && (best == nullptr || get_cost(usage) < get_cost(*best))) best = &usage;
  }
  return best;
}

// Each set begins one server later. The servers that the sets omit then form a chain, so that after the loss of any
// server each set finds a blank drive on a server that has none of its members (journal/shared-drives.md).
bool assign_disks(std::vector<ServerUsage>& usages, size_t set_index, FleetSet& set) {
  std::map<std::string, uint32_t> server_counts;
  std::map<std::string, uint32_t> rack_counts;
  while (set.disks.size() < set.data_count + set.parity_count) {
    ServerUsage* const usage = select_server(usages, set_index, [&](const ServerUsage& other) {
      const uint32_t member_count = server_counts[other.server->name];
      const bool is_usable = !other.free_disks.empty() && member_count < set.parity_count;
      return is_usable ? std::optional(std::pair(member_count, rack_counts[other.server->rack])) : std::nullopt;
    });
    if (usage == nullptr) return false;
    set.disks.push_back(usage->free_disks.front());
    usage->free_disks.pop_front();
    ++server_counts[usage->server->name];
    ++rack_counts[usage->server->rack];
  }
  return true;
}

// An unequal use of the drives would otherwise put two members on one server although the pod has enough servers.
bool is_evenly_spread(const std::vector<ServerUsage>& usages, const FleetSet& set) {
  return std::ranges::all_of(usages, [&](const ServerUsage& usage) {
    const size_t count =
        std::ranges::count_if(set.disks, [&](const std::string& disk) { return usage.server->has_disk(disk); });
    return count == 0 || (count - 1) * usages.size() < set.disks.size();
  });
}

// Places lost members on blank drives, with at most p members of a set on a server. It is a maximum flow.
class ReservePlacement {
 public:
  ReservePlacement(const std::vector<ServerUsage>& usages, const std::vector<FleetSet>& sets) : sets_(sets) {
    for (const ServerUsage& usage : usages) {
      Server& server = servers_.emplace_back(usage.free_disks.size());
      for (const FleetSet& set : sets) {
        server.member_counts.push_back(
            std::ranges::count_if(set.disks, [&](const std::string& disk) { return usage.server->has_disk(disk); }));
      }
      server.added_counts.resize(sets.size());
    }
  }

  bool can_rebuild_server(size_t server_index) const {
    ReservePlacement placement = *this;
    for (size_t set_index = 0; set_index < sets_.size(); ++set_index) {
      for (size_t count = 0; count < servers_[server_index].member_counts[set_index]; ++count) {
        if (std::set visited_indexes{server_index}; !placement.try_add_member(set_index, visited_indexes)) return false;
      }
    }
    return true;
  }

 private:
  struct Server {
    size_t free_count = 0;
    // Both are by set.
    std::vector<size_t> member_counts{};
    std::vector<size_t> added_counts{};
  };

  bool try_add_member(size_t set_index, std::set<size_t>& visited_indexes) {
    for (size_t index = 0; index < servers_.size(); ++index) {
      Server& server = servers_[index];
      if (server.member_counts[set_index] + server.added_counts[set_index] >= sets_[set_index].parity_count ||
          !visited_indexes.insert(index).second) {
        continue;
      }
      for (size_t other_index = 0; server.free_count == 0 && other_index < sets_.size(); ++other_index) {
        if (server.added_counts[other_index] == 0 || !try_add_member(other_index, visited_indexes)) continue;
        --server.added_counts[other_index];
        ++server.free_count;
      }
      if (server.free_count == 0) continue;
      --server.free_count;
      ++server.added_counts[set_index];
      return true;
    }
    return false;
  }

  const std::vector<FleetSet>& sets_;
  std::vector<Server> servers_;
};

bool can_rebuild_any_server(const std::vector<ServerUsage>& usages, const std::vector<FleetSet>& sets) {
  const ReservePlacement placement(usages, sets);
  for (size_t index = 0; index < usages.size(); ++index) {
    if (!placement.can_rebuild_server(index)) return false;
  }
  return true;
}

// The first standby goes where no controller is active, and the others where the fewest are.
void assign_controllers(std::vector<ServerUsage>& usages, size_t first_index, uint16_t first_port,
                        std::vector<FleetSet>& sets) {
  for (size_t rank = 0; rank <= sets.front().parity_count; ++rank) {
    for (size_t index = 0; index < sets.size(); ++index) {
      std::vector<FleetController>& controllers = sets[index].controllers;
      ServerUsage* const usage = select_server(usages, first_index + index, [&](ServerUsage& other) {
        const bool is_used = std::ranges::count(controllers, other.server->name, &FleetController::server) != 0;
        const std::pair cost(rank == 1 ? other.controller_counts[0] : 0, other.controller_counts[rank]);
        return is_used ? std::nullopt : std::optional(cost);
      });
      if (usage == nullptr) continue;
      ++usage->controller_counts[rank];
      controllers.push_back({usage->server->name, {usage->server->address, static_cast<uint16_t>(first_port + index)}});
    }
  }
}

}  // namespace

Result<std::vector<FleetSet>> plan_sets(const Fleet& fleet, const PlanOptions& options) {
  Result<std::vector<ServerUsage>> usages = list_pod_servers(fleet, options.pod);
  ECVOL_RETURN_IF_ERROR(usages.status());
  const std::string pod = usages->front().server->pod;
  const size_t first_index = std::ranges::count(fleet.sets, pod, &FleetSet::pod);
  std::vector<FleetSet> sets;
  std::vector<FleetSet> all_sets = fleet.sets;
  size_t name_number = 0;
  while (options.set_count == 0 ? first_index + sets.size() + 1 < usages->size() : sets.size() < options.set_count) {
    FleetSet set{.pod = pod, .data_count = options.data_count, .parity_count = options.parity_count};
    if (!assign_disks(*usages, first_index + sets.size(), set)) break;
    all_sets.push_back(set);
    if (options.set_count == 0 && (!is_evenly_spread(*usages, set) || !can_rebuild_any_server(*usages, all_sets)))
      break;
    do {
      set.name = fmt::format("set{}", name_number++);
    } while (fleet.find_set(set.name).ok());
    sets.push_back(std::move(set));
  }
  if (sets.empty() || sets.size() < options.set_count) {
    return make_error(
        ErrorCode::kResourceExhausted,
        "the unused drives of the {} servers of pod {} hold {} sets of {}+{} with at most {} members on a "
        "server{}",
        usages->size(), pod, sets.size(), options.data_count, options.parity_count, options.parity_count,
        options.set_count == 0 ? " and a reserve for a dead server; --sets COUNT keeps no reserve" : "");
  }
  size_t first_port = kFirstControllerPort;
  for (const FleetSet& set : fleet.sets) {
    for (const FleetController& controller : set.controllers)
      first_port = std::max<size_t>(first_port, controller.address.port + 1);
  }
  if (first_port + sets.size() > UINT16_MAX)
    return make_error(ErrorCode::kResourceExhausted, "no ports remain after the controller port {}", first_port - 1);
  assign_controllers(*usages, first_index, first_port, sets);
  return sets;
}

}  // namespace ecvol
