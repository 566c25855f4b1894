// Finds the active controllers of a fleet's sets, and sends them requests.
#pragma once

#include "cli/command.h"
#include "fleet/fleet.h"

namespace ecvol {

// A set is reported as down after this time. A failover may take longer, so a change waits for kFleetChangeTimeout.
inline constexpr Duration kFleetQueryTimeout = 1200ms;
inline constexpr Duration kFleetChangeTimeout = 10s;

// What the controllers of one set have answered.
struct SetReport {
  const FleetSet* set = nullptr;
  std::vector<Result<SetStatus>> controllers{};  // By rank.
  size_t active_rank = 0;
  Result<SetStatus> status{};  // Of the active controller, or why there is none.
  Result<Json> response{};     // To the query's operation.
};

struct FleetQuery {
  std::string operation{};  // Optional. It has no arguments.
  bool awaits_standbys = false;
  std::function<bool(const FleetSet&)> is_selected = [](const FleetSet&) { return true; };
};

// Thread-safe.
class FleetClient {
 public:
  // `timeout` limits the search for a set's active controller.
  static Result<FleetClient> create(const CommandContext& context, Duration timeout);

  const Fleet& get_fleet() const { return fleet_; }
  const std::string& get_credentials_directory() const { return credentials_directory_; }

  SetReport query_set(const FleetSet& set, const FleetQuery& query = {}) const;
  // Asks the selected sets at once. The reports are in the order of the file.
  std::vector<SetReport> query_sets(const FleetQuery& query = {}) const;
  // Gives the request an id, and repeats it while its outcome is unknown, also after a failover.
  Result<Json> send_change(const FleetSet& set, const std::string& operation, Json arguments) const;
  AdminClient make_client(const FleetController& controller, Duration timeout) const;

 private:
  FleetClient(Fleet fleet, std::string credentials_directory, Duration timeout)
      : fleet_(std::move(fleet)), credentials_directory_(std::move(credentials_directory)), timeout_(timeout) {}

  Fleet fleet_;
  std::string credentials_directory_;
  Duration timeout_;
};

// The file of --fleet or $ECVOL_FLEET, or else the default one.
Result<Fleet> load_fleet(const CommandContext& context);
// Points `context` at the active controller of the set that --set names.
Status select_set_controller(CommandContext& context);
// Adds a command with --fleet and --credentials.
CLI::App& add_fleet_command(CLI::App& parent, CommandContext& context, const CommandDescription& description,
                            CommandAction action);
// For example "set set3 is down: ...".
std::string describe_set_error(const SetReport& report, const Status& error);

}  // namespace ecvol
