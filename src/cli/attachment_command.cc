#include "cli/attachment_command.h"

#include "admin/health.h"
#include "cli/client_settings.h"
#include "cli/text.h"

namespace ecvol {
namespace {

std::string format_ended_attachments(const Json& response, const std::string& verb) {
  TableRows rows;
  for (const Json& attachment : response.at("attachments"))
    rows.push_back({verb, attachment.at("volume").get<std::string>() + ":", format_attachment(attachment)});
  std::string text = rows.empty() ? "No attachment matches." : format_table(rows);
  if (const uint64_t count = response.at("closed_connection_count"); count != 0)
    text += fmt::format("\nClosed {}.", format_count(count, "direct connection"));
  return text;
}

void add_end_command(CLI::App& group, CommandContext& context, const CommandDescription& description,
                     const std::string& verb) {
  const std::shared_ptr<Json> arguments = make_arguments();
  CLI::App& command =
      add_request_command(group, context, description, "volume/" + description.name, arguments,
                          [verb](const Json& response) { return format_ended_attachments(response, verb); });
  CLI::Option* const name = add_request_option<std::string>(command, "NAME", arguments, "name", "The volume's name");
  add_request_option<std::string>(command, "--attachment", arguments, "attachment", "As `volume show` lists it")
      ->type_name("ID")
      ->needs(name);
  CLI::Option* const host = add_request_option<std::string>(command, "--host", arguments, "host",
                                                            "All attachments of a host, as `volume list` names it")
                                ->type_name("HOST")
                                ->excludes(name);
  add_request_option<std::string>(command, "--machine-id", arguments, "machine_id",
                                  "Selects one of several hosts with that name")
      ->type_name("ID")
      ->needs(host);
}

Status run_volume_attach(const CommandContext& context, const Json& arguments) {
  Result<Json> attachment = context.make_client().send_request("volume/attach", arguments);
  ECVOL_RETURN_IF_ERROR(attachment.status());
  const Result<Json> volume = context.make_client().send_request("volume/show", {{"name", arguments.at("name")}});
  ECVOL_RETURN_IF_ERROR(volume.status());
  const Result<ExportLocation> location = locate_export(*volume, /*address=*/"", arguments.at("label"));
  ECVOL_RETURN_IF_ERROR(location.status());
  (*attachment)["uri"] = format_export_uri(*location);
  context.print_result(*attachment, fmt::format("Attached {}. Its client opens {}", format_attachment(*attachment),
                                                format_export_uri(*location)));
  return {};
}

}  // namespace

std::string format_attachment(const Json& attachment) {
  const auto get_text = [&](const char* key) { return attachment.at(key).get<std::string>(); };
  if (attachment.at("is_manual")) return fmt::format("{} (manual, from {})", get_text("id"), get_text("host"));
  if (attachment.at("pid").is_null()) return get_text("id");
  return fmt::format("{} (process {} on host {}{})", get_text("id"), attachment.at("pid").dump(), get_text("host"),
                     attachment.at("guest").is_null() ? "" : ", guest " + get_text("guest"));
}

void add_attachment_commands(CLI::App& group, CommandContext& context) {
  add_end_command(group, context,
                  {"evict", "Revoke the attachments of a volume or of an unreachable host", "ecvol volume evict db"},
                  "Revoked on");
  add_end_command(group, context,
                  {"detach", "Remove attachments whose processes have ended", "ecvol volume detach --host vm-host-3"},
                  "Detached from");
  const std::shared_ptr<Json> arguments = make_arguments();
  CLI::App& attach = add_admin_command(group, context,
                                       {"attach", "Reserve a volume for a client that reconnects without ecvol-agent",
                                        "ecvol volume attach db --label vm1 --address 10.0.0.7"},
                                       [&context, arguments] { return run_volume_attach(context, *arguments); });
  add_request_option<std::string>(attach, "NAME", arguments, "name", "The volume's name")->required();
  add_request_option<std::string>(attach, "--label", arguments, "label", "The id, which ends the client's export name")
      ->type_name("ID")
      ->required();
  add_request_option<std::string>(attach, "--address", arguments, "address",
                                  "The client's IP addresses, separated by commas")
      ->type_name("IP")
      ->required();
}

}  // namespace ecvol
