#include "cli/volume_command.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include <climits>

#include "admin/health.h"
#include "base/units.h"
#include "cli/attachment_command.h"
#include "cli/client_settings.h"
#include "cli/text.h"
#include "cli/volume_top_command.h"
#include "command_line/parsed_option.h"
#include "engine/rebuild/discard_progress.h"
#include "nbd/export_name.h"

namespace ecvol {
namespace {

struct ShowOptions {
  std::string name;
  std::string address;
  std::string attachment_id;
  std::string agent_socket_path = kDefaultAgentSocketPath;
  std::string node_name = kDefaultNodeName;
  std::optional<int> boot_index;
};

// A size in decimal units, such as 1GB, is rarely whole blocks. A plain byte count stays exact, so that a forgotten
// unit is refused.
Result<uint64_t> parse_volume_size(std::string_view text) {
  Result<uint64_t> size = parse_size(text);
  if (!size.ok() || std::ranges::none_of(text, absl::ascii_isalpha)) return size;
  return round_up(*size, kBlockSize);
}

}  // namespace

std::string format_volume_list(const Json& response) {
  TableRows rows = {{"NAME", "SIZE", "ALLOCATED", "CONNECTIONS", "MODE", "MAX IOPS", "MAX BANDWIDTH", "PROTECTED",
                     "HOST", "TEMPLATE"}};
  for (const Json& volume : response) {
    const uint64_t max_iops = volume.at("max_iops");
    const uint64_t max_rate = volume.at("max_bytes_per_second");
    const char* const write_mode = volume.at("is_single_writer") ? "single-writer" : "shared";
    const char* const access_mode = volume.at("is_read_only") ? "read-only" : write_mode;
    const auto hosts = volume.at("hosts").get<std::vector<std::string>>();
    rows.push_back({volume.at("name"), format_size(volume.at("size_bytes")), format_size(volume.at("allocated_bytes")),
                    volume.at("open_count").dump(), volume.at("is_template") ? "template" : access_mode,
                    max_iops == 0 ? "-" : std::to_string(max_iops), max_rate == 0 ? "-" : format_rate(max_rate),
                    volume.at("is_protected") ? "yes" : "no", hosts.empty() ? "-" : absl::StrJoin(hosts, ","),
                    volume.at("template").is_null() ? Json("-") : volume.at("template")});
  }
  if (std::ranges::all_of(response, [](const Json& volume) { return volume.at("template").is_null(); })) {
    for (auto& row : rows) row.pop_back();
  }
  add_set_column(response, rows);
  return format_table(rows);
}

namespace {

Result<Json> parse_snapshot_reserve(std::string_view text) {
  if (absl::EqualsIgnoreCase(std::string(text), "auto")) return Json();
  const Result<uint64_t> size = parse_size(text);
  ECVOL_RETURN_IF_ERROR(size.status());
  return Json(*size);
}

std::string format_volume(const Json& volume) {
  const uint64_t max_iops = volume.at("max_iops");
  const uint64_t max_rate = volume.at("max_bytes_per_second");
  TableRows rows = {{"name:", volume.at("name")},
                    {"size:", fmt::format("{}, {} allocated", format_size(volume.at("size_bytes")),
                                          format_size(volume.at("allocated_bytes")))},
                    {"mode:", fmt::format("{}{}{}", volume.at("is_read_only") ? "read-only" : "read-write",
                                          volume.at("is_single_writer") ? ", single writer" : "",
                                          volume.at("is_protected") ? ", protected from deletion" : "")},
                    {"limits:", fmt::format("{} IOPS, {}", max_iops == 0 ? "unlimited" : std::to_string(max_iops),
                                            max_rate == 0 ? "unlimited bandwidth" : format_rate(max_rate))},
                    {"uri:", volume.at("uri")},
                    {"agent uri:", volume.at("agent_uri")}};
  if (volume.at("is_template"))
    rows.push_back({"template:", "frozen, with " + format_count(volume.at("clone_count"), "clone")});
  if (!volume.at("template").is_null()) rows.push_back({"clone of:", volume.at("template")});
  if (volume.at("snapshot_count") != 0 || volume.at("snapshot_reserve_bytes") != 0 ||
      volume.value("has_snapshot_reserve", false)) {
    std::string expiry = volume.value("has_unprotected_snapshots", false) ? ", which is too little" : "";
    if (volume.value("has_snapshot_reserve", false))
      expiry = "; they may expire beyond " + format_size(volume.at("snapshot_reserve_bytes"));
    rows.push_back(
        {"snapshots:",
         fmt::format("{} in {}, {} reserved{}", volume.at("snapshot_count").dump(),
                     format_size(volume.at("snapshot_bytes")),
                     format_size(volume.value("snapshot_space_bytes", volume.at("snapshot_reserve_bytes"))), expiry)});
  }
  if (!volume.at("rollback").is_null())
    rows.push_back({"rollback:", "unfinished, to " + volume.at("rollback").get<std::string>()});
  if (volume.value("is_backup", false)) rows.push_back({"content:", "the backups of another volume"});
  if (const std::string stage = volume.value("send_stage", "none"); stage != "none") {
    rows.push_back({"send:", volume.at("is_partial") ? "unfinished, so the content is a partial copy" : stage});
  } else if (volume.value("is_partial", false)) {
    rows.push_back({"send:", "abandoned, so the content may be a partial copy"});
  }
  for (const Json& identity : volume.at("identities")) {
    rows.push_back(
        {"identity:", identity.at("name").get<std::string>() + (identity.at("is_read_only") ? " (read-only)" : "")});
  }
  for (const Json& attachment : volume.at("attachments")) {
    const char* activity = ", read-only";
    if (!attachment.at("is_read_only")) activity = attachment.at("is_connected") ? ", connected" : ", not connected";
    rows.push_back(
        {"attachment:", format_attachment(attachment) + (attachment.at("state") == "active" ? activity : ", revoked")});
  }
  for (const Json& connection : volume.at("connections")) {
    rows.push_back({"client:", fmt::format("{} from {} ({})", connection.at("client").get<std::string>(),
                                           connection.at("peer_address").get<std::string>(),
                                           connection.at("role").get<std::string>())});
  }
  const auto indent_lines = [](const std::string& text) { return "  " + absl::StrReplaceAll(text, {{"\n", "\n  "}}); };
  return fmt::format("{}\n\nlibvirt, inside <devices>:\n{}\n\nQEMU:\n{}", format_table(rows),
                     indent_lines(volume.at("libvirt_xml")), indent_lines(volume.at("qemu_arguments")));
}

Status run_volume_show(const CommandContext& context, const ShowOptions& options) {
  Result<Json> volume = context.make_client().send_request("volume/show", {{"name", options.name}});
  ECVOL_RETURN_IF_ERROR(volume.status());
  const Result<ExportLocation> direct_location = locate_export(*volume, options.address, options.attachment_id);
  ECVOL_RETURN_IF_ERROR(direct_location.status());
  ExportLocation agent_location = *direct_location;
  agent_location.agent_socket_path = options.agent_socket_path;
  agent_location.export_name = format_export_name({.name = volume->at("name"), .identity = volume->at("identity")});
  ExportLocation guest_location = options.attachment_id.empty() ? agent_location : *direct_location;
  guest_location.node_name = options.node_name;
  guest_location.boot_index = options.boot_index;
  volume->update({{"uri", format_export_uri(*direct_location)},
                  {"agent_uri", format_export_uri(agent_location)},
                  {"qemu_arguments", format_qemu_arguments(guest_location)},
                  {"qemu_blockdev", describe_qemu_blockdev(guest_location)},
                  {"libvirt_xml", format_libvirt_disk(guest_location)}});
  context.print_result(*volume, format_volume(*volume));
  return {};
}

}  // namespace

void add_volume_size_option(CLI::App& command, const std::shared_ptr<Json>& arguments) {
  const auto store_size = [=](uint64_t size) { (*arguments)["size_bytes"] = size; };
  add_parsed_option(command, "--size", parse_volume_size, store_size,
                    "Such as 20GiB or 20GB, which is rounded up to 4 KiB")
      ->type_name("SIZE")
      ->required();
}

void add_setting_options(CLI::App& command, const std::shared_ptr<Json>& arguments) {
  const auto add_switch = [&](const std::string& names, const std::string& key, const std::string& description) {
    command.add_flag_function(names, [=](int64_t count) { (*arguments)[key] = count > 0; }, description);
  };
  add_switch("--read-only,!--no-read-only", "read_only", "Refuse every client's writes");
  add_switch("--single-writer,!--shared,!--no-single-writer", "single_writer",
             "Let one client write (the default for a new volume), or all");
  add_parsed_option(
      command, "--max-iops", parse_count, [=](uint64_t iops) { (*arguments)["max_iops"] = iops; },
      "Requests per second; 0 is unlimited")
      ->type_name("COUNT");
  add_rate_option(
      command, "--max-bandwidth", [=](uint64_t rate) { (*arguments)["max_bytes_per_second"] = rate; },
      "Bytes per second, such as 400MB; 0 is unlimited");
  add_request_option<std::string>(command, "--identities", arguments, "identities",
                                  "TLS identities that may write, separated by commas");
  add_request_option<std::string>(command, "--read-only-identities", arguments, "read_only_identities",
                                  "TLS identities that may read, separated by commas");
  add_parsed_option(
      command, "--snapshot-reserve", parse_snapshot_reserve,
      [=](const Json& size) { (*arguments)["snapshot_reserve_bytes"] = size; },
      "Reserve only this much for snapshots, and let them expire beyond it in a full set; auto (the default) reserves "
      "all that they may need")
      ->type_name("SIZE|auto");
}

namespace {

Status run_volume_flatten(const CommandContext& context, const std::string& name) {
  // The name may pass to another volume between the requests.
  Result<Json> response = context.make_client().send_request("volume/show", {{"name", name}});
  ECVOL_RETURN_IF_ERROR(response.status());
  const Json volume = *response;
  do {
    response = context.make_client().send_request("volume/flatten", {{"name", volume.at("identity")}});
    ECVOL_RETURN_IF_ERROR(response.status());
  } while (response->at("remaining_bytes") != 0);
  context.print_result({{"is_successful", true}}, volume.at("template").is_null()
                                                      ? fmt::format("Volume {} has no template.", name)
                                                      : fmt::format("Flattened volume {}. It no longer depends on {}.",
                                                                    name, volume.at("template").get<std::string>()));
  return {};
}

void add_clone_commands(CLI::App& group, CommandContext& context) {
  const std::shared_ptr<Json> arguments = make_arguments();
  CLI::App& freeze = add_request_command(
      group, context, {"freeze", "Make an unused volume a template, which never changes", "ecvol volume freeze debian"},
      "volume/freeze", arguments,
      [=](const Json&) { return fmt::format("Volume {} is a template.", arguments->value("name", "")); });
  add_request_option<std::string>(freeze, "NAME", arguments, "name", "The volume's name")->required();

  const auto names = std::make_shared<std::vector<std::string>>();
  CLI::App& clone = add_request_command(
      group, context, {"clone", "Create volumes with a template's content", "ecvol volume clone debian vm1 vm2"},
      "volume/clone", arguments, [=](const Json&) {
        return fmt::format("Created {} of {}.", format_count(names->size(), "clone"), arguments->value("template", ""));
      });
  add_request_option<std::string>(clone, "TEMPLATE", arguments, "template", "A frozen volume")->required();
  const auto store_names = [=](const std::vector<std::string>& values) {
    *names = values;
    (*arguments)["names"] = absl::StrJoin(values, ",");
  };
  clone.add_option_function<std::vector<std::string>>("NAME", store_names, "The clones; all are created or none")
      ->required()
      ->check([](const std::string& name) {
        return name.find(',') == std::string::npos ? "" : "separate the names by spaces, not commas";
      });
  add_setting_options(clone, arguments);

  const auto name = std::make_shared<std::string>();
  add_admin_command(
      group, context,
      {"flatten", "Copy the template's data into a clone, also while it is in use", "ecvol volume flatten vm1"},
      [&context, name] { return run_volume_flatten(context, *name); })
      .add_option("NAME", *name, "The clone's name")
      ->required();
}

std::string format_bad_blocks(const Json& response, size_t max_count) {
  if (response.empty()) return "No block is bad.";
  TableRows rows = {{"VOLUME", "OFFSET", "MEMBER"}};
  for (const BadBlock& block : response.get<std::vector<BadBlock>>()) {
    rows.push_back({block.volume_name, std::to_string(block.offset),
                    block.member_index ? std::to_string(*block.member_index) : "-"});
  }
  if (response.size() < max_count) return format_table(rows);
  return fmt::format("{}\nThe list ends at --count {}, and further blocks may be bad.", format_table(rows), max_count);
}

Status run_bad_block_discard(const CommandContext& context, Json arguments) {
  DiscardProgress total;
  do {
    arguments["first_row"] = total.next_row;
    const Result<Json> response = context.make_client().send_request("bad-block/discard", arguments);
    ECVOL_RETURN_IF_ERROR(response.status());
    Result<std::map<std::string, uint64_t>> part = decode_json<std::map<std::string, uint64_t>>(*response);
    ECVOL_RETURN_IF_ERROR(part.status());
    total.discarded_row_count += (*part)["discarded_row_count"];
    total.blocked_row_count += (*part)["blocked_row_count"];
    total.distrusted_row_count += (*part)["distrusted_row_count"];
    total.next_row = (*part)["next_row"];
  } while (total.next_row != 0);
  if (total.blocked_row_count != 0) {
    return make_error(ErrorCode::kUnavailable,
                      "discarded {} rows; {} others need an unreachable member, so reconnect or replace it, and "
                      "repeat this command",
                      total.discarded_row_count, total.blocked_row_count);
  }
  if (total.distrusted_row_count != 0) {
    return make_error(ErrorCode::kUnavailable,
                      "discarded {} rows; {} others depend on a member that has returned wrong bytes, and nothing "
                      "can verify them; repeat this command with `--distrusted discard` to give them up, or with "
                      "`--distrusted believe` to serve their stored bytes, which may be wrong",
                      total.discarded_row_count, total.distrusted_row_count);
  }
  const std::string text =
      total.discarded_row_count == 0
          ? "No further block had to be given up."
          : fmt::format("Gave up the bad blocks of {}. They read as errors until they are overwritten.",
                        format_count(total.discarded_row_count, "row"));
  context.print_result({{"discarded_row_count", total.discarded_row_count}}, text);
  return {};
}

void add_bad_block_commands(CLI::App& app, CommandContext& context) {
  CLI::App& group = add_command_group(app, "bad-block", "List, resolve and discard blocks that read as an error");
  const std::shared_ptr<Json> arguments = make_arguments();
  CLI::App& list = add_request_command(
      group, context, {"list", "List bad 4 KiB blocks by volume and offset", "ecvol bad-block list"}, "bad-block/list",
      arguments,
      [arguments](const Json& response) { return format_bad_blocks(response, arguments->value("max_count", 1000U)); });
  add_request_option<uint32_t>(list, "-n,--count", arguments, "max_count", "Maximum number of blocks (default: 1000)");

  CLI::App& resolve = add_request_command(
      group, context,
      {"resolve", "Choose a bad block's content and make it readable", "ecvol bad-block resolve db 4096 --use decoded"},
      "bad-block/resolve", arguments, [](const Json&) { return "Resolved the block."; });
  add_request_option<std::string>(resolve, "VOLUME", arguments, "volume_name", "The volume's name")->required();
  add_size_option(
      resolve, "OFFSET", [=](uint64_t offset) { (*arguments)["offset"] = offset; }, "The block's offset in the volume")
      ->required();
  add_request_option<std::string>(resolve, "--use", arguments, "use",
                                  "stored: what the disk holds; decoded: what the other disks imply")
      ->required()
      ->check(CLI::IsMember({"stored", "decoded"}));

  CLI::App& discard = add_admin_command(group, context,
                                        {"discard", "Give bad blocks up, so that their rows are redundant and writable",
                                         "ecvol bad-block discard db --accept-data-loss"},
                                        [&context, arguments] { return run_bad_block_discard(context, *arguments); });
  // An empty name, as from an unset shell variable, must not select every volume.
  add_request_option<std::string>(discard, "VOLUME", arguments, "volume_name", "The volume's name (default: all)")
      ->check([](const std::string& name) { return name.empty() ? "the volume's name is empty" : ""; });
  add_request_option<std::string>(discard, "--distrusted", arguments, "distrusted",
                                  "For unverifiable blocks of a member that has returned wrong bytes (default: keep)")
      ->check(CLI::IsMember({"keep", "believe", "discard"}));
  discard
      .add_flag_callback(
          "--accept-data-loss", [=] { (*arguments)["accept_data_loss"] = true; },
          "The blocks never return, even if their disks recover; blocks that nothing can check are believed")
      ->required();
}

void add_catalog_commands(CLI::App& app, CommandContext& context) {
  const std::shared_ptr<Json> arguments = make_arguments();
  add_request_command(
      add_command_group(app, "catalog", "Restore a damaged list of volumes and their extents"), context,
      {"restore", "Give up the damaged parts of the catalog", "ecvol catalog restore --accept-data-loss"},
      "catalog/restore", arguments,
      [](const Json&) {
        return "Restored the catalog. Look for volumes named recovered-ID, and check the file systems.";
      })
      .add_flag_callback(
          "--accept-data-loss", [=] { (*arguments)["accept_data_loss"] = true; },
          "Ranges whose extent is unknown read as zeros afterwards, and all snapshots expire")
      ->required();
}

}  // namespace

void add_volume_commands(CLI::App& app, CommandContext& context) {
  CLI::App& group = add_command_group(app, "volume", "Create, clone, list, show, grow and delete volumes");
  const std::shared_ptr<Json> arguments = make_arguments();
  // `message` may refer to {name}, {new_name} and {size}.
  const auto add_change_command = [&](const CommandDescription& description, const std::string& message) -> CLI::App& {
    CLI::App& command =
        add_request_command(group, context, description, "volume/" + description.name, arguments, [=](const Json&) {
          return fmt::format(fmt::runtime(message), fmt::arg("name", arguments->value("name", "")),
                             fmt::arg("new_name", arguments->value("new_name", "")),
                             fmt::arg("size", format_size(arguments->value("size_bytes", uint64_t{0}))));
        });
    add_request_option<std::string>(command, "NAME", arguments, "name", "1 to 128 letters, digits, '.', '_' and '-'")
        ->required();
    return command;
  };
  const auto add_size = [&](CLI::App& command) { add_volume_size_option(command, arguments); };

  CLI::App& create =
      add_change_command({"create", "Create a volume that reads as zeros", "ecvol volume create db --size 20GiB"},
                         "Created volume {name} with {size}.");
  add_size(create);
  add_setting_options(create, arguments);
  CLI::App& set =
      add_change_command({"set", "Store limits and access rules with a volume", "ecvol volume set db --max-iops 5000"},
                         "Changed the settings of volume {name}.");
  add_setting_options(set, arguments);
  set.add_flag_callback(
      "--reset", [=] { (*arguments)["reset"] = true; },
      "First remove the stored settings, so that the configuration's rules apply");
  add_request_command(group, context, {"list", "List the volumes", "ecvol volume list --json"}, "volume/list",
                      make_arguments(), format_volume_list);

  const auto show_options = std::make_shared<ShowOptions>();
  CLI::App& show = add_admin_command(
      group, context, {"show", "Show a volume's clients, URIs, and libvirt and QEMU settings", "ecvol volume show db"},
      [&context, show_options] { return run_volume_show(context, *show_options); });
  show.add_option("NAME", show_options->name, "The volume's name")->required();
  show.add_option("--agent-socket", show_options->agent_socket_path, "The socket of ecvol-agent on the VM host")
      ->type_name("PATH")
      ->capture_default_str();
  show.add_option("--label", show_options->attachment_id, "Print the settings of this manual attachment instead")
      ->type_name("ID");
  show.add_option("--node-name", show_options->node_name, "Names the disk in the QEMU settings")->capture_default_str();
  show.add_option("--boot-index", show_options->boot_index, "The disk's index in QEMU's boot order")
      ->check(CLI::Range(0, INT_MAX));
  show.add_option("--address", show_options->address, "The controller's address as direct clients reach it")
      ->type_name("HOST:PORT");

  add_size(add_change_command({"resize", "Grow a volume", "ecvol volume resize db --size 40GiB"},
                              "Resized volume {name} to {size}. Clients see the new size on a new connection; "
                              "vm-hosts.md has the steps for a running guest."));
  add_change_command(
      {"delete", "Delete a volume that no client has open or attached, and its data", "ecvol volume delete db"},
      "Deleted volume {name}.")
      .add_flag_callback(
          "--with-snapshots", [=] { (*arguments)["with_snapshots"] = true; }, "Delete its snapshots too");
  add_request_option<std::string>(
      add_change_command({"rename", "Rename a volume, also while it is open", "ecvol volume rename db db-old"},
                         "Renamed volume {name} to {new_name}."),
      "NEW_NAME", arguments, "new_name", "The configuration's rules for this name apply at once")
      ->required();
  add_change_command({"protect", "Make `volume delete` refuse a volume", "ecvol volume protect db"},
                     "Volume {name} is protected from deletion.");
  add_change_command({"unprotect", "Allow the deletion of a volume", "ecvol volume unprotect db"},
                     "Volume {name} can be deleted.");
  add_clone_commands(group, context);
  add_attachment_commands(group, context);
  add_request_option<std::string>(
      add_change_command({"readmit", "Let a client of an earlier volume open this one by its name",
                          "ecvol volume readmit db --client 10.0.0.7"},
                         "Readmitted to volume {name}."),
      "--client", arguments, "client", "As `volume show --json` names it (default: all former holders of the name)");
  add_volume_top_command(group, context);
  add_bad_block_commands(app, context);
  add_catalog_commands(app, context);
}

}  // namespace ecvol
