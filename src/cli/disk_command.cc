#include "cli/disk_command.h"

#include "admin/disk_arguments.h"
#include "cli/status_text.h"

namespace ecvol {
namespace {

void add_index_argument(CLI::App& command, const std::shared_ptr<Json>& arguments) {
  add_request_option<uint32_t>(command, "INDEX", arguments, "index", "The member's index, as status shows it")
      ->required();
}

CLI::Option* add_address_argument(CLI::App& command, const std::shared_ptr<Json>& arguments,
                                  const std::string& description = "nbd://HOST:PORT, or the path of a block device") {
  const auto store_address = [=](const std::string& address) {
    (*arguments)["address"] = resolve_disk_address(address);
  };
  return command.add_option_function<std::string>("DISK", store_address, description);
}

void add_request_flag(CLI::App& command, const std::string& name, const std::shared_ptr<Json>& arguments,
                      const std::string& key, const std::string& description) {
  command.add_flag_callback(name, [=] { (*arguments)[key] = true; }, description);
}

Status run_disk_list(const CommandContext& context) {
  const Result<SetStatus> status = context.make_client().get_status();
  ECVOL_RETURN_IF_ERROR(status.status());
  if (!status->is_active)
    return make_error(ErrorCode::kAborted, "the controller is {}: {}", get_name(status->state), status->reason);
  context.print_result(
      {{"members", status->members}, {"former_drives", status->former_drives}, {"spares", status->spares}},
      format_disk_list(*status));
  return {};
}

}  // namespace

void add_disk_commands(CLI::App& app, CommandContext& context) {
  CLI::App& group = add_command_group(app, "disk", "List and replace disks, take them offline and manage spares");
  const std::shared_ptr<Json> arguments = make_arguments();
  // `message` may refer to {index} and {address}.
  const auto add_disk_command = [&](const CommandDescription& description, const std::string& message) -> CLI::App& {
    return add_request_command(group, context, description, "disk/" + description.name, arguments, [=](const Json&) {
      return fmt::format(fmt::runtime(message), fmt::arg("index", arguments->value("index", 0U)),
                         fmt::arg("address", arguments->value("address", "")));
    });
  };

  add_admin_command(group, context,
                    {"list", "List the drives with their location, latency and errors", "ecvol disk list"},
                    [&context] { return run_disk_list(context); });

  CLI::App& replace =
      add_disk_command({"replace", "Rebuild a member on a new disk; a working disk serves until the end",
                        "ecvol disk replace 3 /dev/disk/by-id/nvme-NEW"},
                       "Started to rebuild member {index} on {address}.");
  add_index_argument(replace, arguments);
  add_address_argument(replace, arguments)->required();
  const std::string force_description =
      "Overwrite a disk that holds a file system or a set that is not running, or use one on the drive of a member or "
      "spare, or on a server with p members";
  add_request_flag(replace, "--force", arguments, "force", force_description);
  add_request_flag(replace, "--accept-data-loss", arguments, "accept_data_loss",
                   "Give up an unreachable member although some blocks need it; they become bad blocks");
  add_request_flag(replace, "--yes", arguments, "is_confirmed",
                   "Replace a working or offline member although another one is lost");

  CLI::App& cancel =
      add_disk_command({"cancel", "Cancel a member's copy or rebuild, and release the new disk", "ecvol disk cancel 3"},
                       "Cancelled the replacement of member {index}.");
  add_index_argument(cancel, arguments);
  add_request_flag(cancel, "--yes", arguments, "is_confirmed",
                   "End a rebuild although the set has no redundancy, or release a disk that a damaged row needs");

  CLI::App& offline = add_disk_command({"offline", "Stop using a member, for maintenance", "ecvol disk offline 3"},
                                       "Member {index} is offline.");
  add_index_argument(offline, arguments);
  add_request_flag(offline, "--yes", arguments, "is_confirmed", "Give up the last redundancy");

  CLI::App& online =
      add_disk_command({"online", "Use a member again; it receives the rows that it missed", "ecvol disk online 3"},
                       "Member {index} is online, and catches up once it is reachable.");
  add_index_argument(online, arguments);
  add_address_argument(online, arguments, "The disk's new address, if it has moved");

  add_index_argument(
      add_disk_command({"clear-errors", "Reset a member's error counts after their cause has been removed",
                        "ecvol disk clear-errors 3"},
                       "Reset the error counts of member {index}."),
      arguments);

  CLI::App& add_spare = add_disk_command({"add-spare", "Reserve a disk that replaces a lost member automatically",
                                          "ecvol disk add-spare /dev/disk/by-id/nvme-SPARE"},
                                         "Added the spare {address}.");
  add_address_argument(add_spare, arguments)->required();
  add_request_flag(add_spare, "--force", arguments, "force", force_description);
  add_address_argument(
      add_disk_command({"remove-spare", "Remove a spare", "ecvol disk remove-spare /dev/disk/by-id/nvme-SPARE"},
                       "Removed the spare {address}."),
      arguments)
      ->required();
}

}  // namespace ecvol
