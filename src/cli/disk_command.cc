#include "cli/disk_command.h"

#include "admin/disk_arguments.h"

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

}  // namespace

void add_disk_commands(CLI::App& app, CommandContext& context) {
  CLI::App& group = add_command_group(app, "disk", "Replace disks, take them offline and manage spares");
  const std::shared_ptr<Json> arguments = make_arguments();
  // `message` may refer to {index} and {address}.
  const auto add_disk_command = [&](const CommandDescription& description, const std::string& message) -> CLI::App& {
    return add_request_command(group, context, description, "disk/" + description.name, arguments, [=](const Json&) {
      return fmt::format(fmt::runtime(message), fmt::arg("index", arguments->value("index", 0U)),
                         fmt::arg("address", arguments->value("address", "")));
    });
  };

  CLI::App& replace =
      add_disk_command({"replace", "Rebuild a member on a new disk; a working disk serves until the end",
                        "ecvol disk replace 3 /dev/disk/by-id/nvme-NEW"},
                       "Started to rebuild member {index} on {address}.");
  add_index_argument(replace, arguments);
  add_address_argument(replace, arguments)->required();
  replace.add_flag_callback(
      "--force", [=] { (*arguments)["force"] = true; }, "Overwrite a disk that holds a file system or another set");
  replace.add_flag_callback(
      "--accept-data-loss", [=] { (*arguments)["accept_data_loss"] = true; },
      "Give up an unreachable member although some blocks need it; they become bad blocks");

  add_index_argument(add_disk_command({"offline", "Stop using a member, for maintenance", "ecvol disk offline 3"},
                                      "Member {index} is offline."),
                     arguments);

  CLI::App& online =
      add_disk_command({"online", "Use a member again; it receives the rows that it missed", "ecvol disk online 3"},
                       "Member {index} is online, and catches up once it is reachable.");
  add_index_argument(online, arguments);
  add_address_argument(online, arguments, "The disk's new address, if it has moved");

  add_address_argument(add_disk_command({"add-spare", "Add a blank disk that replaces a lost member automatically",
                                         "ecvol disk add-spare /dev/disk/by-id/nvme-SPARE"},
                                        "Added the spare {address}."),
                       arguments)
      ->required();
  add_address_argument(
      add_disk_command({"remove-spare", "Remove a spare", "ecvol disk remove-spare /dev/disk/by-id/nvme-SPARE"},
                       "Removed the spare {address}."),
      arguments)
      ->required();
}

}  // namespace ecvol
