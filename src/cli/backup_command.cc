#include "cli/backup_command.h"

#include <map>
#include <mutex>

#include "backup/backup_rotation.h"
#include "base/units.h"
#include "cli/fleet_client.h"
#include "cli/fleet_volume_command.h"
#include "cli/snapshot_command.h"
#include "command_line/choice_option.h"
#include "command_line/parsed_option.h"

namespace ecvol {
namespace {

struct TransferOptions {
  std::string target_socket;  // Empty for the source's set.
  std::string target_set;     // Of the fleet. It replaces `target_socket`.
  std::vector<std::string> source_standbys;
  std::vector<std::string> target_standbys;
  std::optional<HostPort> source_address;
  std::optional<HostPort> target_address;
  bool ignores_down_sets = false;
  BackupOptions backup;
};

void add_transfer_options(CLI::App& command, TransferOptions& options) {
  // An empty value, as from an unset variable, must not select the source's set.
  const auto check_not_empty = [](const std::string& value) { return value.empty() ? "the value is empty" : ""; };
  CLI::Option* const socket = command
                                  .add_option("--to", options.target_socket,
                                              "The target's admin socket or https://HOST:PORT (default: this set)")
                                  ->type_name("SOCKET")
                                  ->check(check_not_empty);
  command.add_option("--to-set", options.target_set, "The target's set in the fleet")
      ->type_name("NAME")
      ->check(check_not_empty)
      ->excludes(socket);
  command.add_option("--standby", options.source_standbys, "Another controller of the source's set, for a failover")
      ->type_name("SOCKET")
      ->allow_extra_args(false)
      ->check(check_not_empty);
  command.add_option("--to-standby", options.target_standbys, "The same for the target's set")
      ->type_name("SOCKET")
      ->allow_extra_args(false)
      ->check(check_not_empty);
  const auto add_address_option = [&](const char* name, std::optional<HostPort>& address, const char* side) {
    add_parsed_option(
        command, name, parse_endpoint, [&address](HostPort value) { address = std::move(value); },
        fmt::format("The {}'s NBD address, or an agent's socket (default: its controller's listener)", side))
        ->type_name("HOST:PORT|PATH");
  };
  add_address_option("--address", options.source_address, "source");
  add_address_option("--to-address", options.target_address, "target");
  add_choice_option(command, "--verify", options.backup.send.verifies_all, {{"changed", false}, {"all", true}},
                    "The blocks that are read back and compared (default: changed)");
}

// The controllers of the fleet's set `set_name`, or else the one at `socket`, and then the `standbys`.
Result<std::vector<AdminClient>> list_controllers(const CommandContext& context, const std::string& set_name,
                                                  const std::string& socket, const std::vector<std::string>& standbys) {
  std::vector<AdminClient> controllers;
  if (set_name.empty()) {
    controllers.emplace_back(socket, kDefaultAdminTimeout, context.credentials_directory);
  } else {
    const Result<FleetClient> client = FleetClient::create(context, kFleetChangeTimeout);
    ECVOL_RETURN_IF_ERROR(client.status());
    const Result<const FleetSet*> set = client->get_fleet().find_set(set_name);
    ECVOL_RETURN_IF_ERROR(set.status());
    for (const FleetController& controller : (*set)->controllers)
      controllers.push_back(client->make_client(controller, kDefaultAdminTimeout));
  }
  for (const std::string& standby : standbys)
    controllers.emplace_back(standby, kDefaultAdminTimeout, context.credentials_directory);
  return controllers;
}

// --timeout limits the whole command, and not each request.
Status run_transfer(CommandContext& context, TransferOptions& options,
                    const std::function<Status(SetConnection& source, SetConnection& target)>& transfer) {
  SendOptions& send = options.backup.send;
  if (context.timeout) send.deadline = std::chrono::steady_clock::now() + *std::exchange(context.timeout, std::nullopt);
  const auto source_controllers =
      list_controllers(context, context.set_name, context.socket_path, options.source_standbys);
  ECVOL_RETURN_IF_ERROR(source_controllers.status());
  const bool is_one_set = options.target_set.empty() && options.target_socket.empty();
  const auto target_controllers =
      is_one_set ? source_controllers
                 : list_controllers(context, options.target_set, options.target_socket, options.target_standbys);
  ECVOL_RETURN_IF_ERROR(target_controllers.status());
  if (is_one_set && !options.target_address) options.target_address = options.source_address;
  SetConnection source(*source_controllers, options.source_address, send.deadline);
  SetConnection target(*target_controllers, options.target_address, send.deadline);
  return transfer(source, target);
}

std::string format_send_report(const std::string& name, const SendReport& report) {
  if (report.was_present) return fmt::format("The target already has {}.", name);
  if (report.lost_bytes != 0) {
    return fmt::format("Sent {} with zeros for its {} of bad blocks at {}. The target has got no snapshot.", name,
                       format_size(report.lost_bytes), report.lost_ranges);
  }
  return fmt::format("Sent {} {}{}: copied {} and verified {}.{}", name,
                     report.base_name.empty() ? "in full" : "as the changes since " + report.base_name,
                     report.is_resumed ? ", after an interruption" : "", format_size(report.copied_bytes),
                     format_size(report.verified_bytes),
                     report.is_snapshot_omitted ? " The target had no space for the snapshot, and has got none." : "");
}

Status run_send_command(CommandContext& context, TransferOptions& options, const Json& arguments) {
  SendOptions& send = options.backup.send;
  send.source_volume = arguments.at("volumes");
  send.snapshot_name = arguments.at("name");
  send.target_volume = arguments.value("target", send.source_volume);
  return run_transfer(context, options, [&](SetConnection& source, SetConnection& target) -> Status {
    // While the source's set is down, an agent would open a copy with the same name instead.
    send.check_new_name = [&](const std::string& name) {
      Status status = check_fleet_name(context, target.get_endpoint().admin, name, options.ignores_down_sets);
      if (!absl::IsAlreadyExists(status)) return status;
      return make_error(status.code(), "{}; give the copy another name with --volume", get_message(status));
    };
    const auto send_once = [&]() -> Status {
      const Result<SendReport> report = send_snapshot(source.get_endpoint(), target.get_endpoint(), send);
      ECVOL_RETURN_IF_ERROR(report.status());
      context.print_result(*report, format_send_report(send.source_volume + "/" + send.snapshot_name, *report));
      return {};
    };
    ECVOL_RETURN_IF_ERROR(source.connect());
    ECVOL_RETURN_IF_ERROR(target.connect());
    const bool has_alternative = source.has_alternative() || target.has_alternative();
    return has_alternative ? run_with_failover(source, target, send_once) : send_once();
  });
}

Status run_backup_command(CommandContext& context, TransferOptions& options) {
  std::mutex mutex;
  std::multimap<std::string, Json> documents_by_volume;
  const auto print_note = [](const std::string& name, const std::string& text) {
    fmt::print(stderr, "ecvol: {}\n", escape_control_characters(name + ": " + text));
  };
  const auto handle_result = [&](const std::string& name, const Result<SendReport>& report) {
    const std::lock_guard lock(mutex);
    Json document = report.ok() ? Json(*report) : encode_error(report.status());
    document["name"] = name;
    documents_by_volume.emplace(name.substr(0, name.find('/')), std::move(document));
    if (!report.ok()) {
      print_note(name, get_message(report.status()));
      context.exit_code = kExitError;
    } else if (!context.is_json) {
      context.print_result({}, format_send_report(name, *report));
    }
  };
  ECVOL_RETURN_IF_ERROR(run_transfer(context, options, [&](SetConnection& source, SetConnection& target) {
    return run_backup(source, target, options.backup, {handle_result, print_note});
  }));
  Json documents = Json::array();
  for (auto& [volume_name, document] : documents_by_volume) documents.push_back(std::move(document));
  context.print_result(documents, "");
  return {};
}

}  // namespace

void add_backup_commands(CLI::App& group, CommandContext& context) {
  const auto options = std::make_shared<TransferOptions>();
  const std::shared_ptr<Json> arguments = make_arguments();
  CLI::App& send =
      add_admin_command(group, context,
                        {"send", "Copy a snapshot, or its changes, to another volume",
                         "ecvol snapshot send db/monday --to /run/ecvol/vault.sock"},
                        [&context, options, arguments] { return run_send_command(context, *options, *arguments); });
  add_snapshot_argument(send, arguments)->required();
  add_request_option<std::string>(send, "--volume", arguments, "target",
                                  "The target volume (default: the source's name)")
      ->type_name("NAME");
  add_transfer_options(send, *options);
  send.add_flag("--ignore-down-sets", options->ignores_down_sets,
                "Assert that no set of the fleet that is down has the name of a new target");
  send.add_flag("--force", options->backup.send.force, "Overwrite a target that has other data; its snapshots stay");
  send.add_flag("--accept-data-loss", options->backup.send.accepts_data_loss,
                "Write zeros for the snapshot's bad blocks");

  CLI::App& backup = add_admin_command(group, context,
                                       {"backup", "Take a snapshot, send it, and delete the oldest backups",
                                        "ecvol snapshot backup --all --to /run/ecvol/vault.sock --keep 14"},
                                       [&context, options] { return run_backup_command(context, *options); });
  CLI::Option* const volumes = backup.add_option("VOLUME", options->backup.volumes, "They form one group");
  CLI::Option* const all = backup.add_flag("--all")
                               ->description("Every volume but templates and the backups that came from the target")
                               ->excludes(volumes);
  backup.parse_complete_callback([=] {
    if (volumes->empty() && all->empty()) throw CLI::RequiredError("VOLUME or --all");
    if (options->target_socket.empty() && options->target_set.empty()) throw CLI::RequiredError("--to or --to-set");
  });
  add_transfer_options(backup, *options);
  backup.get_option("--to")->description("The target's admin socket or https://HOST:PORT");
  backup.add_option("--keep", options->backup.keep_count, "The number of backups of each volume")
      ->check(CLI::Range(uint32_t{1}, kMaxBackupCount))
      ->capture_default_str();
  backup.add_option("--prefix", options->backup.target_prefix, "Precedes each volume's name in the target's set");
  backup.add_option("--label", options->backup.label, "Begins the snapshots' names; each has its own --keep")
      ->capture_default_str();
}

}  // namespace ecvol
