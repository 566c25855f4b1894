#include "cli/fleet_volume_command.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include "admin/health.h"
#include "base/units.h"
#include "cli/fleet_policy.h"
#include "cli/text.h"
#include "cli/volume_command.h"
#include "cli/volume_top_command.h"

namespace ecvol {
namespace {

struct FleetVolumeOptions {
  std::string name;
  std::string sort_key = "name";
  bool ignores_down_sets = false;
};

// The volumes of all sets, each with the field "set".
struct Inventory {
  std::vector<SetReport> reports;
  Json volumes = Json::array();
  Json down_sets = Json::array();

  std::vector<Json> find_volumes(const std::string& name) const {
    std::vector<Json> matches;
    std::ranges::copy_if(volumes, std::back_inserter(matches), [&](const Json& volume) {
      return volume.at("name") == name || volume.at("identity") == name;
    });
    return matches;
  }

  std::string describe_down_sets() const {
    return absl::StrJoin(down_sets, "; ",
                         [](std::string* text, const Json& set) { *text += set.value("message", ""); });
  }

  void print_down_sets() const {
    for (const Json& set : down_sets)
      fmt::print(stderr, "ecvol: {}\n", escape_control_characters(set.value("message", "")));
  }
};

Inventory take_inventory(const FleetClient& client, const std::string& operation = "volume/list") {
  Inventory inventory{.reports = client.query_sets({.operation = operation})};
  for (SetReport& report : inventory.reports) {
    if (!report.response.ok()) {
      inventory.down_sets.push_back(
          {{"name", report.set->name}, {"message", describe_set_error(report, report.response.status())}});
      continue;
    }
    for (Json& volume : *report.response) {
      volume["set"] = report.set->name;
      inventory.volumes.push_back(std::move(volume));
    }
  }
  return inventory;
}

std::string join_set_names(const std::vector<Json>& volumes) {
  return absl::StrJoin(volumes, " and ",
                       [](std::string* text, const Json& volume) { *text += volume.value("set", ""); });
}

// For a decision about a name. A damaged catalog may hide it, so such a set counts as down.
Inventory take_name_inventory(const FleetClient& client) {
  Inventory inventory = take_inventory(client);
  for (const SetReport& report : inventory.reports) {
    if (!report.response.ok() || !report.status->is_catalog_damaged) continue;
    inventory.down_sets.push_back(
        {{"name", report.set->name}, {"message", fmt::format("set {} has a damaged catalog", report.set->name)}});
  }
  return inventory;
}

Result<Json> locate_volume(const Inventory& inventory, const std::string& name) {
  std::vector<Json> matches;
  std::vector<Json> backups;  // They have the name of their source.
  for (Json& volume : inventory.find_volumes(name)) {
    if (volume.at("identity") == name) return volume;
    (volume.value("is_backup", false) ? backups : matches).push_back(std::move(volume));
  }
  if (matches.size() == 1) {
    const auto is_own_set = [&](const Json& set) { return set.at("name") == matches[0].at("set"); };
    if (std::ranges::all_of(inventory.down_sets, is_own_set)) return matches[0];
    return make_error(ErrorCode::kUnavailable,
                      "set {} has a volume '{}', but a set that is down may have another; select one with --set; {}",
                      join_set_names(matches), name, inventory.describe_down_sets());
  }
  if (!matches.empty()) {
    return make_error(ErrorCode::kFailedPrecondition, "the sets {} each have a volume '{}'; select one with --set",
                      join_set_names(matches), name);
  }
  const std::string hint =
      backups.empty() ? "" : fmt::format("; its backup in set {} needs --set", join_set_names(backups));
  if (inventory.down_sets.empty()) return make_error(ErrorCode::kNotFound, "no set has a volume '{}'{}", name, hint);
  return make_error(ErrorCode::kUnavailable, "no set that answers has a volume '{}'{}; {}", name, hint,
                    inventory.describe_down_sets());
}

Status check_name_unused(const Inventory& inventory, const std::string& name, bool ignores_down_sets) {
  if (const std::vector<Json> matches = inventory.find_volumes(name); !matches.empty())
    return make_error(ErrorCode::kAlreadyExists, "volume '{}' already exists in set {}", name, join_set_names(matches));
  if (inventory.down_sets.empty() || ignores_down_sets) return {};
  return make_error(ErrorCode::kUnavailable,
                    "{}; pass --ignore-down-sets if you know that no such set has a volume '{}'",
                    inventory.describe_down_sets(), name);
}

// A change that has given names to volumes of one set.
struct NameChange {
  std::string set_name;
  std::vector<std::string> names;
  std::string former_name;  // Of a renamed volume. Empty for new volumes.
  bool ignores_down_sets = false;
};

Status undo_name_change(const FleetClient& client, const NameChange& change, const std::vector<Json>& volumes) {
  const Result<const FleetSet*> set = client.get_fleet().find_set(change.set_name);
  ECVOL_RETURN_IF_ERROR(set.status());
  Status status;
  for (const Json& volume : volumes) {
    Json arguments = {{"name", volume.at("identity")}};
    if (!change.former_name.empty()) arguments["new_name"] = change.former_name;
    status.Update(
        client.send_change(**set, change.former_name.empty() ? "volume/delete" : "volume/rename", arguments).status());
  }
  return status;
}

// Of two concurrent changes that give one name, at least the later one sees the other's volume, and is undone. Returns
// the named volumes.
Result<std::vector<Json>> confirm_name_change(const FleetClient& client, const NameChange& change) {
  const Inventory inventory = take_name_inventory(client);
  std::vector<Json> volumes;
  std::string conflict = change.ignores_down_sets ? "" : inventory.describe_down_sets();
  for (const std::string& name : change.names) {
    std::vector<Json> others = inventory.find_volumes(name);
    const auto own =
        std::ranges::find(others, change.set_name, [](const Json& volume) { return volume.value("set", ""); });
    if (own == others.end()) {
      return make_error(ErrorCode::kUnavailable, "set {} got the volume '{}', but does not list it now; {}",
                        change.set_name, name, inventory.describe_down_sets());
    }
    volumes.push_back(std::move(*own));
    others.erase(own);
    if (!others.empty())
      conflict = fmt::format("set {} got a volume '{}' at the same time", join_set_names(others), name);
  }
  if (conflict.empty()) return volumes;
  const Status status = undo_name_change(client, change, volumes);
  return make_error(ErrorCode::kAborted, "{}; {}", conflict,
                    status.ok() ? "this change is undone" : "this change could not be undone: " + get_message(status));
}

Result<FleetClient> create_naming_client(const CommandContext& context, bool ignores_down_sets) {
  return FleetClient::create(context,
                             context.timeout.value_or(ignores_down_sets ? kFleetQueryTimeout : kFleetChangeTimeout));
}

Status run_fleet_volume_creation(const CommandContext& context, const FleetVolumeOptions& options, Json arguments) {
  const Result<FleetClient> client = create_naming_client(context, options.ignores_down_sets);
  ECVOL_RETURN_IF_ERROR(client.status());
  arguments["name"] = options.name;
  const uint64_t size = arguments.at("size_bytes");
  Inventory inventory = take_name_inventory(*client);
  ECVOL_RETURN_IF_ERROR(check_name_unused(inventory, options.name, options.ignores_down_sets));
  Result<const FleetSet*> set =
      context.set_name.empty() ? choose_set(inventory.reports, size) : client->get_fleet().find_set(context.set_name);
  ECVOL_RETURN_IF_ERROR(set.status());
  while (true) {
    const Status status = client->send_change(**set, "volume/create", arguments).status();
    if (status.ok()) break;
    if (!absl::IsResourceExhausted(status) || !context.set_name.empty()) return status;
    // Its volume table is full, or another creation has taken the room.
    std::erase_if(inventory.reports, [&](const SetReport& report) { return report.set == *set; });
    set = choose_set(inventory.reports, size);
    if (!set.ok()) return status;
  }
  const Result<std::vector<Json>> volumes =
      confirm_name_change(*client, {(*set)->name, {options.name}, "", options.ignores_down_sets});
  ECVOL_RETURN_IF_ERROR(volumes.status());
  const Result<SetStatus>& set_status = std::ranges::find(inventory.reports, *set, &SetReport::set)->status;
  if (set_status.ok() && set_status->tolerated_failure_count == 0)
    fmt::print(stderr, "ecvol: set {} has no redundancy left\n", (*set)->name);
  context.print_result(volumes->front(), fmt::format("Created volume {} with {} in set {}.", options.name,
                                                     format_size(size), (*set)->name));
  return {};
}

Status run_fleet_volume_list(CommandContext& context, const std::string& sort_key) {
  const Result<FleetClient> client = FleetClient::create(context, context.timeout.value_or(kFleetQueryTimeout));
  ECVOL_RETURN_IF_ERROR(client.status());
  Inventory inventory = take_inventory(*client);
  // A comparison of JSON fields would take longer than the sets' answers.
  std::vector<std::tuple<uint64_t, std::string, std::string, Json*>> keys;
  keys.reserve(inventory.volumes.size());
  for (Json& volume : inventory.volumes) {
    keys.emplace_back(UINT64_MAX - volume.value(sort_key + "_bytes", uint64_t{0}),
                      sort_key == "set" ? volume.value("set", "") : "", volume.at("name"), &volume);
  }
  std::ranges::sort(keys);
  Json document = {{"volumes", Json::array()}, {"down_sets", inventory.down_sets}};
  for (const auto& key : keys) document["volumes"].push_back(std::move(*std::get<Json*>(key)));
  context.print_result(document, context.is_json ? "" : format_volume_list(document["volumes"]));
  inventory.print_down_sets();
  if (!inventory.down_sets.empty()) context.exit_code = kExitError;
  return {};
}

Status run_fleet_volume_search(const CommandContext& context, const std::string& name) {
  const Result<FleetClient> client = FleetClient::create(context, context.timeout.value_or(kFleetQueryTimeout));
  ECVOL_RETURN_IF_ERROR(client.status());
  const Result<Json> volume = locate_volume(take_name_inventory(*client), name);
  if (volume.ok()) context.print_result(*volume, volume->at("set"));
  return volume.status();
}

Result<Json> read_fleet_statistics(const CommandContext& context) {
  const Result<FleetClient> client = FleetClient::create(context, context.timeout.value_or(kFleetQueryTimeout));
  ECVOL_RETURN_IF_ERROR(client.status());
  Inventory inventory = take_inventory(*client, "volume/statistics");
  if (inventory.down_sets.size() == inventory.reports.size())
    return absl::UnavailableError(inventory.describe_down_sets());
  inventory.print_down_sets();
  return std::move(inventory.volumes);
}

// Sets context.set_name for a command of `ecvol volume`, and checks the names that it adds, before and after.
Status locate_command_volume(CommandContext& context, const CLI::App& command, bool ignores_down_sets) {
  const auto get_values = [&](const char* name) {
    const CLI::Option* const option = command.get_option_no_throw(name);
    return option == nullptr ? std::vector<std::string>() : option->results();
  };
  const bool is_clone = !get_values("TEMPLATE").empty();
  const std::vector<std::string> names = get_values(is_clone ? "TEMPLATE" : "NAME");
  const std::vector<std::string> new_names = get_values(is_clone ? "NAME" : "NEW_NAME");
  if (!context.set_name.empty() && new_names.empty()) return {};
  if (names.empty()) return absl::InvalidArgumentError("name a volume, or use `ecvol fleet host` for all of a host's");
  const Result<FleetClient> client = new_names.empty()
                                         ? FleetClient::create(context, context.timeout.value_or(kFleetQueryTimeout))
                                         : create_naming_client(context, ignores_down_sets);
  ECVOL_RETURN_IF_ERROR(client.status());
  const Inventory inventory = take_name_inventory(*client);
  for (const std::string& name : new_names)
    ECVOL_RETURN_IF_ERROR(check_name_unused(inventory, name, ignores_down_sets));
  if (context.set_name.empty()) {
    const Result<Json> volume = locate_volume(inventory, names[0]);
    ECVOL_RETURN_IF_ERROR(volume.status());
    context.set_name = volume->at("set");
  }
  if (new_names.empty()) return {};
  NameChange change{context.set_name, new_names, is_clone ? "" : names[0], ignores_down_sets};
  // The volume may be given by its identity.
  if (const std::vector<Json> volumes = inventory.find_volumes(names[0]); !is_clone && !volumes.empty())
    change.former_name = volumes[0].at("name");
  context.confirm_request = [client = *client, change] { return confirm_name_change(client, change).status(); };
  return {};
}

Status run_host_command(CommandContext& context, const std::string& verb, const Json& arguments) {
  const Result<FleetClient> client = FleetClient::create(context, context.timeout.value_or(kFleetChangeTimeout));
  ECVOL_RETURN_IF_ERROR(client.status());
  Json attachments = Json::array();
  std::vector<std::string> errors;
  for (const SetReport& report : client->query_sets()) {
    const Result<Json> response = report.status.ok()
                                      ? client->send_change(*report.set, "volume/" + verb, arguments)
                                      : absl::UnavailableError(describe_set_error(report, report.status.status()));
    if (!response.ok()) errors.push_back(get_message(response.status()));
    if (response.ok()) std::ranges::copy(response->at("attachments"), std::back_inserter(attachments));
  }
  const std::string text =
      fmt::format("{} {}", verb == "evict" ? "Revoked" : "Removed", format_count(attachments.size(), "attachment"));
  if (!errors.empty())
    return make_error(ErrorCode::kUnavailable, "{}. {}, and others may remain", absl::StrJoin(errors, "; "), text);
  context.print_result({{"attachments", attachments}}, text + ".");
  return {};
}

void add_host_commands(CLI::App& fleet_group, CommandContext& context) {
  CLI::App& group = add_command_group(fleet_group, "host", "End the attachments of a VM host in every set");
  const std::shared_ptr<Json> arguments = make_arguments();
  for (const auto& [verb, summary] : {std::pair{"evict", "Revoke the attachments of an unreachable host"},
                                      {"detach", "Remove the attachments of a host that is powered off"}}) {
    CLI::App& command =
        add_fleet_command(group, context, {verb, summary, fmt::format("ecvol fleet host {} h7", verb)},
                          [&context, arguments, verb] { return run_host_command(context, verb, *arguments); });
    add_request_option<std::string>(command, "HOST", arguments, "host", "As `fleet volume list` shows it")->required();
    add_request_option<std::string>(command, "--machine-id", arguments, "machine_id",
                                    "Selects one of several hosts with that name");
  }
}

void add_down_sets_flag(CLI::App& command, FleetVolumeOptions& options) {
  command.add_flag("--ignore-down-sets", options.ignores_down_sets, "Assert that no set that is down has the new name");
}

// These are the commands of `ecvol volume`, which here find the volume's set first.
void add_located_commands(CLI::App& group, CommandContext& context,
                          const std::shared_ptr<FleetVolumeOptions>& options) {
  CLI::App source;
  add_volume_commands(source, context);
  for (const std::string name : {"show", "set", "resize", "delete", "rename", "freeze", "clone", "evict"}) {
    CLI::App* const command = group.add_subcommand(source.get_subcommand("volume")->get_subcommand_ptr(name));
    command->footer(absl::StrReplaceAll(command->get_footer(), {{"ecvol volume", "ecvol fleet volume"}}));
    command->remove_option(command->get_option("--socket"));
    if (name == "rename" || name == "clone") add_down_sets_flag(*command, *options);
    command->preparse_callback([&context, command, options](size_t) {
      context.locate_set = [&context, command, options] {
        return locate_command_volume(context, *command, options->ignores_down_sets);
      };
    });
  }
}

}  // namespace

Status check_fleet_name(const CommandContext& context, const AdminClient& target, const std::string& name,
                        bool ignores_down_sets) {
  if (context.fleet_path.empty() && access(kDefaultFleetPath, F_OK) != 0) return {};
  const Result<FleetClient> client =
      FleetClient::create(context, ignores_down_sets ? kFleetQueryTimeout : kFleetChangeTimeout);
  ECVOL_RETURN_IF_ERROR(client.status());
  const Result<SetStatus> status = target.get_status();
  ECVOL_RETURN_IF_ERROR(status.status());
  const Inventory inventory = take_inventory(*client);
  const bool is_listed = std::ranges::any_of(inventory.reports, [&](const SetReport& report) {
    return report.status.ok() && report.status->set_uuid == status->set_uuid;
  });
  if (is_listed) return check_name_unused(inventory, name, ignores_down_sets);
  // The target may be one of the sets that have not answered.
  if (inventory.down_sets.empty() || ignores_down_sets) return {};
  return check_name_unused(inventory, name, /*ignores_down_sets=*/true);
}

void add_fleet_volume_commands(CLI::App& fleet_group, CommandContext& context) {
  CLI::App& group = add_command_group(fleet_group, "volume", "Create, list, find and change volumes in any set");
  const auto options = std::make_shared<FleetVolumeOptions>();
  const std::shared_ptr<Json> arguments = make_arguments();
  CLI::App& create = add_fleet_command(
      group, context,
      {"create", "Create a volume in the set with the most room and the least load",
       "ecvol fleet volume create db --size 20GiB"},
      [&context, options, arguments] { return run_fleet_volume_creation(context, *options, *arguments); });
  create.add_option("NAME", options->name, "No other set may have a volume of this name")->required();
  add_volume_size_option(create, arguments);
  add_setting_options(create, arguments);
  create.add_option("--set", context.set_name, "Use this set")->type_name("NAME");
  add_down_sets_flag(create, *options);

  add_fleet_command(
      group, context,
      {"list", "List the volumes of all sets; exit with 1 if a set is down", "ecvol fleet volume list --sort size"},
      [&context, options] { return run_fleet_volume_list(context, options->sort_key); })
      .add_option("--sort", options->sort_key, "The order of the volumes (default: name)")
      ->check(CLI::IsMember({"name", "set", "size", "allocated"}));
  add_fleet_command(group, context, {"find", "Print the set of a volume", "ecvol fleet volume find db"},
                    [&context, options] { return run_fleet_volume_search(context, options->name); })
      .add_option("NAME", options->name, "The volume's name or identity")
      ->required();
  add_volume_top_command(group, context, add_fleet_command, read_fleet_statistics)
      .footer("Example:\n  ecvol fleet volume top");
  add_located_commands(group, context, options);
  add_host_commands(fleet_group, context);
}

}  // namespace ecvol
