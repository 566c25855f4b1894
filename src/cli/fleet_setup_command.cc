#include "cli/fleet_setup_command.h"

#include <absl/strings/str_join.h>

#include "base/units.h"
#include "cli/fleet_client.h"
#include "cli/offline_command.h"
#include "cli/text.h"
#include "engine/format/layout.h"
#include "fleet/server_configuration.h"
#include "fleet/set_plan.h"
#include "process/text_file.h"

namespace ecvol {
namespace {

struct SetupOptions {
  PlanOptions plan;
  std::string server_name;
  std::string output_directory = "/etc/ecvol";
  std::vector<std::string> set_names;
};

// Adds the drives that the sets have borrowed since their creation to their `disks`.
void add_borrowed_drives(const CommandContext& context, Fleet& fleet) {
  if (fleet.sets.empty()) return;
  const auto print_warning = [](const std::string& cause) {
    fmt::print(stderr, "ecvol: the plan may list borrowed drives, which `fleet format` refuses: {}\n",
               escape_control_characters(cause));
  };
  const Result<FleetClient> client = FleetClient::create(context, context.timeout.value_or(kFleetQueryTimeout));
  if (!client.ok()) return print_warning(get_message(client.status()));
  const std::vector<SetReport> reports = client->query_sets();
  for (size_t index = 0; index < std::min(reports.size(), fleet.sets.size()); ++index) {
    const Result<SetStatus>& status = reports[index].status;
    if (!status.ok()) {
      print_warning(describe_set_error(reports[index], status.status()));
      continue;
    }
    std::vector<std::string>& disks = fleet.sets[index].disks;
    for (const MemberStatus& member : status->members)
      disks.insert(disks.end(), {member.address, member.incoming_address, member.former_address});
    std::ranges::copy(status->spare_addresses, std::back_inserter(disks));
  }
}

Status run_fleet_plan(const CommandContext& context, const PlanOptions& options) {
  ECVOL_RETURN_IF_ERROR(validate_geometry(options.data_count, options.parity_count));
  Result<Fleet> fleet = load_fleet(context);
  ECVOL_RETURN_IF_ERROR(fleet.status());
  add_borrowed_drives(context, *fleet);
  const Result<std::vector<FleetSet>> sets = plan_sets(*fleet, options);
  ECVOL_RETURN_IF_ERROR(sets.status());
  std::string text;
  for (const FleetSet& set : *sets) text += format_set_table(*fleet, set);
  context.print_result({{"set_count", sets->size()}, {"toml", text}}, text.substr(0, text.size() - 1));
  return {};
}

Status run_fleet_configuration(const CommandContext& context, const SetupOptions& options) {
  const Result<Fleet> fleet = load_fleet(context);
  const Result<const FleetServer*> server = fleet.ok() ? fleet->find_server(options.server_name) : fleet.status();
  ECVOL_RETURN_IF_ERROR(server.status());
  const ServerConfiguration configuration = configure_server(*fleet, **server);
  if (configuration.files.empty())
    return make_error(ErrorCode::kNotFound, "server {} has no drive, and no controller of a set with `disks`",
                      (*server)->name);
  const std::filesystem::path directory = options.output_directory;
  std::vector<std::string> paths;
  for (const auto& [name, text] : configuration.files) {
    const std::string& path = paths.emplace_back(directory / name);
    if (access(path.c_str(), F_OK) != 0 || read_text_file(path).starts_with(kGeneratedFileHeader)) continue;
    return make_error(ErrorCode::kAlreadyExists, "'{}' was not written by this command; move it away first", path);
  }
  for (const auto& [name, text] : configuration.files)
    ECVOL_RETURN_IF_ERROR(store_text_file(directory / name, text, 0644));
  context.print_result({{"files", paths}, {"units", configuration.units}},
                       fmt::format("Wrote {}. Start the units, and reload those that run:\nsystemctl enable --now {}",
                                   absl::StrJoin(paths, ", "), absl::StrJoin(configuration.units, " ")));
  return {};
}

Result<std::vector<const FleetSet*>> select_sets(const Fleet& fleet, const std::vector<std::string>& names) {
  std::vector<const FleetSet*> sets;
  for (const std::string& name : names) {
    const Result<const FleetSet*> set = fleet.find_set(name);
    ECVOL_RETURN_IF_ERROR(set.status());
    sets.push_back(*set);
  }
  for (const FleetSet& set : fleet.sets) {
    if (names.empty() && !set.pod.empty()) sets.push_back(&set);
  }
  if (sets.empty()) return absl::NotFoundError("the fleet has no spread set; name a local one on its own server");
  return sets;
}

// A set is formatted only if all its disks are blank, so a repetition harms no set.
Status run_fleet_format(CommandContext& context, const std::vector<std::string>& names) {
  const Result<Fleet> fleet = load_fleet(context);
  const Result<std::vector<const FleetSet*>> sets = fleet.ok() ? select_sets(*fleet, names) : fleet.status();
  ECVOL_RETURN_IF_ERROR(sets.status());
  Json document = Json::array();
  TableRows rows = {{"SET", "RESULT"}};
  for (const FleetSet* const set : *sets) {
    const Result<NewSet> result =
        format_blank_disks(context, set->disks, set->pod.empty() ? "" : fleet->disk_psk_file,
                           {.data_count = set->data_count, .parity_count = set->parity_count});
    document.push_back(result.ok() ? Json{{"set_uuid", result->set_uuid}, {"is_created", result->is_created}}
                                   : encode_error(result.status()));
    document.back()["name"] = set->name;
    rows.push_back({set->name, result.ok() ? (result->is_created ? "created as " : "exists as ") + result->set_uuid
                                           : get_message(result.status())});
    if (!result.ok()) context.exit_code = kExitError;
  }
  context.print_result(document, format_table(rows));
  return {};
}

}  // namespace

void add_fleet_setup_commands(CLI::App& fleet_group, CommandContext& context) {
  const auto options = std::make_shared<SetupOptions>();
  const auto add_setup_command = [&](const CommandDescription& description, CommandAction action) -> CLI::App& {
    CLI::App& command = add_command(fleet_group, context, description, std::move(action));
    add_fleet_option(command, context);
    return command;
  };
  CLI::App& plan = add_setup_command({"plan", "Print the tables of new sets on a pod's unused drives",
                                      "ecvol fleet plan --data 10 --parity 2 >>/etc/ecvol/fleet.toml"},
                                     [&context, options] { return run_fleet_plan(context, options->plan); });
  plan.add_option("--pod", options->plan.pod, "Needed if the fleet has several")->type_name("NAME");
  plan.add_option("--data", options->plan.data_count, "Data disks")->capture_default_str();
  plan.add_option("--parity", options->plan.parity_count, "Parity disks")

      ->capture_default_str();
  plan.add_option("--sets", options->plan.set_count, "New sets (default: as many as leave a reserve for a dead server)")
      ->check(CLI::Range(1, 999));

  CLI::App& configure = add_setup_command(
      {"configure", "Write the configuration of a server's disk servers and controllers", "ecvol fleet configure s7"},
      [&context, options] { return run_fleet_configuration(context, *options); });
  configure.add_option("SERVER", options->server_name, "Its name in the fleet's file")->required();
  configure.add_option("--output", options->output_directory, "Gets the files")
      ->type_name("DIRECTORY")
      ->capture_default_str();

  add_setup_command({"format", "Create the sets whose disks are all blank", "ecvol fleet format"}, [&context, options] {
    return run_fleet_format(context, options->set_names);
  }).add_option("SET", options->set_names, "The default is every spread set");
}

}  // namespace ecvol
