#include "cli/backup_command.h"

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
  std::optional<HostPort> source_address;
  std::optional<HostPort> target_address;
  bool ignores_down_sets = false;
  BackupOptions backup;
};

void add_transfer_options(CLI::App& command, TransferOptions& options) {
  CLI::Option* const socket = command
                                  .add_option("--to", options.target_socket,
                                              "The target's admin socket or https://HOST:PORT (default: this set)")
                                  ->type_name("SOCKET");
  command.add_option("--to-set", options.target_set, "The target's set in the fleet")
      ->type_name("NAME")
      ->excludes(socket);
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
  command.add_flag("--ignore-down-sets", options.ignores_down_sets,
                   "Assert that no set of the fleet that is down has the name of a new target");
}

// A set with an https:// address has a certificate authority, so its NBD listener refuses a client without TLS by
// default. Its `listen_address` may also be a wildcard, which names no machine.
Status check_nbd_address(const std::string& socket, const std::optional<HostPort>& address, const char* option) {
  if (address || !socket.starts_with("https://")) return {};
  return make_error(ErrorCode::kInvalidArgument, "the set at {} needs {}, the socket of an agent that reaches it",
                    socket, option);
}

// --timeout limits the whole command, and not each request.
Result<std::pair<SendEndpoint, SendEndpoint>> prepare_transfer(CommandContext& context, TransferOptions& options) {
  if (context.timeout)
    options.backup.send.deadline = std::chrono::steady_clock::now() + *std::exchange(context.timeout, std::nullopt);
  CommandContext target_context = context;
  target_context.socket_path = options.target_socket;
  target_context.set_name = options.target_set;
  if (!options.target_set.empty()) ECVOL_RETURN_IF_ERROR(select_set_controller(target_context));
  ECVOL_RETURN_IF_ERROR(check_nbd_address(context.socket_path, options.source_address, "--address"));
  ECVOL_RETURN_IF_ERROR(check_nbd_address(target_context.socket_path, options.target_address, "--to-address"));
  const SendEndpoint source{context.make_client(), options.source_address};
  const SendEndpoint target =
      target_context.socket_path.empty()
          ? SendEndpoint{source.admin, options.target_address ? options.target_address : options.source_address}
          : SendEndpoint{target_context.make_client(), options.target_address};
  // While the source's set is down, an agent would open a copy with the same name instead.
  options.backup.send.check_new_name = [&context, &options, admin = target.admin](const std::string& name) {
    Status status = check_fleet_name(context, admin, name, options.ignores_down_sets);
    if (!absl::IsAlreadyExists(status)) return status;
    return make_error(status.code(),
                      "{}; give the copy another name, with --volume for a send or --prefix for a backup",
                      get_message(status));
  };
  return std::pair(source, target);
}

std::string format_send_report(const std::string& name, const SendReport& report) {
  if (report.was_present) return fmt::format("The target already has {}.", name);
  return fmt::format("Sent {} {}{}: copied {} and verified {}.", name,
                     report.base_name.empty() ? "in full" : "as the changes since " + report.base_name,
                     report.is_resumed ? ", after an interruption" : "", format_size(report.copied_bytes),
                     format_size(report.verified_bytes));
}

Status run_send_command(CommandContext& context, TransferOptions& options, const Json& arguments) {
  const auto endpoints = prepare_transfer(context, options);
  ECVOL_RETURN_IF_ERROR(endpoints.status());
  const auto& [source, target] = *endpoints;
  SendOptions& send = options.backup.send;
  send.source_volume = arguments.at("volumes");
  send.snapshot_name = arguments.at("name");
  send.target_volume = arguments.value("target", send.source_volume);
  const Result<SendReport> report = send_snapshot(source, target, send);
  ECVOL_RETURN_IF_ERROR(report.status());
  context.print_result(*report, format_send_report(send.source_volume + "/" + send.snapshot_name, *report));
  return {};
}

Status run_backup_command(CommandContext& context, TransferOptions& options) {
  const auto endpoints = prepare_transfer(context, options);
  ECVOL_RETURN_IF_ERROR(endpoints.status());
  const auto& [source, target] = *endpoints;
  Json documents = Json::array();
  const auto handle_result = [&](const std::string& name, const Result<SendReport>& report) {
    documents.emplace_back(report.ok() ? Json(*report) : encode_error(report.status()))["name"] = name;
    if (!report.ok()) {
      fmt::print(stderr, "ecvol: {}\n", escape_control_characters(name + ": " + get_message(report.status())));
      context.exit_code = kExitError;
    } else if (!context.is_json) {
      context.print_result({}, format_send_report(name, *report));
    }
  };
  ECVOL_RETURN_IF_ERROR(run_backup(source, target, options.backup, handle_result));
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
  send.add_flag("--force", options->backup.send.force, "Overwrite a target that has other data; its snapshots stay");

  CLI::App& backup = add_admin_command(group, context,
                                       {"backup", "Take a snapshot, send it, and delete the oldest backups",
                                        "ecvol snapshot backup --all --to /run/ecvol/vault.sock --keep 14"},
                                       [&context, options] { return run_backup_command(context, *options); });
  CLI::Option* const volumes = backup.add_option("VOLUME", options->backup.volumes, "They form one group");
  CLI::Option* const all =
      backup.add_flag("--all")->description("Every volume that is not a template")->excludes(volumes);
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
  backup.add_option("--label", options->backup.label, "Begins the snapshots' names; each target needs its own")
      ->capture_default_str();
}

}  // namespace ecvol
