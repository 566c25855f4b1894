#include "cli/snapshot_command.h"

#include <absl/strings/str_join.h>
#include <absl/time/time.h>

#include "admin/health.h"
#include "base/units.h"
#include "cli/backup_command.h"
#include "cli/text.h"

namespace ecvol {
namespace {

std::string format_snapshot_list(const Json& snapshots) {
  TableRows rows = {{"SNAPSHOT", "CREATED (UTC)", "SIZE", "LOG", "GROUP", "STATE"}};
  for (const Json& snapshot : snapshots) {
    const absl::Time time = absl::FromUnixSeconds(snapshot.at("created_unix_seconds"));
    rows.push_back({snapshot.at("volume").get<std::string>() + "/" + snapshot.at("name").get<std::string>(),
                    absl::FormatTime("%Y-%m-%d %H:%M:%S", time, absl::UTCTimeZone()),
                    format_size(snapshot.at("size_bytes")), format_size(snapshot.at("log_bytes")),
                    snapshot.at("group_id").is_null() ? "-" : snapshot.at("group_id").dump(), snapshot.at("state")});
  }
  return format_table(rows);
}

// The command takes either VOLUME/NAME or --group NAME.
void add_snapshot_selection(CLI::App& command, const std::shared_ptr<Json>& arguments) {
  CLI::Option* const snapshot = add_snapshot_argument(command, arguments);
  const auto store_group = [=](const std::string& name) { arguments->update({{"name", name}, {"group", true}}); };
  command.add_option_function<std::string>("--group", store_group, "The snapshots that one command has created")
      ->type_name("NAME")
      ->excludes(snapshot);
  command.parse_complete_callback([=] {
    if (!arguments->contains("name")) throw CLI::RequiredError("VOLUME/NAME or --group");
  });
}

void add_create_command(CLI::App& group, CommandContext& context) {
  const std::shared_ptr<Json> arguments = make_arguments();
  CLI::App& create = add_request_command(
      group, context,
      {"create", "Take a snapshot of volumes, all at one point in time", "ecvol snapshot create monday vm1-root db"},
      "snapshot/create", arguments, [=](const Json& snapshots) {
        return fmt::format("Created snapshot {} of {}.", arguments->value("name", ""),
                           format_count(snapshots.size(), "volume"));
      });
  add_request_option<std::string>(create, "NAME", arguments, "name", "1 to 128 letters, digits, '.', '_' and '-'")
      ->required();
  const auto store_volumes = [=](const std::vector<std::string>& names) {
    (*arguments)["volumes"] = absl::StrJoin(names, ",");
  };
  CLI::Option* const volumes =
      create.add_option_function<std::vector<std::string>>("VOLUME", store_volumes, "Several volumes form a group");
  create.add_flag_callback(
            "--all", [=] { (*arguments)["all"] = true; }, "Every volume that is not a template")
      ->excludes(volumes);
  create.parse_complete_callback([=] {
    if (arguments->size() < 2) throw CLI::RequiredError("VOLUME or --all");
  });
}

Status run_rollback(CommandContext& context, Json arguments) {
  // The first request reads the keys of all logs since the snapshot.
  const TimePoint deadline = std::chrono::steady_clock::now() + context.timeout.value_or(kUnlimitedTimeout);
  for (;; arguments["is_continuation"] = true) {
    context.timeout = std::max<Duration>(deadline - std::chrono::steady_clock::now(), 1ms);
    const Result<Json> progress = context.make_client().send_request("snapshot/rollback", arguments);
    ECVOL_RETURN_IF_ERROR(progress.status());
    if (progress->at("remaining_bytes") != 0) continue;
    context.print_result(*progress,
                         fmt::format("Rolled {} back to {}.", format_count(progress->at("volume_count"), "volume"),
                                     arguments.value("name", "")));
    return {};
  }
}

}  // namespace

CLI::Option* add_snapshot_argument(CLI::App& command, const std::shared_ptr<Json>& arguments) {
  const auto store_names = [=](const std::string& text) {
    (*arguments)["volumes"] = text.substr(0, text.find('/'));
    (*arguments)["name"] = text.substr(text.find('/') + 1);
  };
  return command.add_option_function<std::string>("SNAPSHOT", store_names, "As `snapshot list` names it")
      ->type_name("VOLUME/NAME")
      ->check([](const std::string& text) {
        const bool is_valid = std::ranges::count(text, '/') == 1 && text.find(',') == std::string::npos;
        return is_valid ? "" : "expected VOLUME/NAME, such as db/monday";
      });
}

void add_snapshot_commands(CLI::App& app, CommandContext& context) {
  CLI::App& group = add_command_group(app, "snapshot", "Create, list, delete, roll back and send snapshots");
  add_create_command(group, context);

  const std::shared_ptr<Json> arguments = make_arguments();
  CLI::App& list =
      add_request_command(group, context, {"list", "List snapshots, oldest first", "ecvol snapshot list db"},
                          "snapshot/list", arguments, format_snapshot_list);
  add_request_option<std::string>(list, "VOLUME", arguments, "volume", "The volume's name (default: all)");

  CLI::App& deletion = add_request_command(
      group, context, {"delete", "Delete a snapshot, or a group of them", "ecvol snapshot delete db/monday"},
      "snapshot/delete", arguments, [=](const Json& response) {
        return fmt::format("Deleted {}{}.", arguments->contains("keep_bookmark") ? "the content of " : "",
                           format_count(response.at("snapshot_count"), "snapshot"));
      });
  add_snapshot_selection(deletion, arguments);
  deletion.add_flag_callback(
      "--keep-bookmark", [=] { (*arguments)["keep_bookmark"] = true; },
      "Keep recording which blocks change, for the next incremental backup");

  CLI::App& rollback = add_admin_command(
      group, context,
      {"rollback", "Give unused volumes the content of a snapshot", "ecvol snapshot rollback db/monday"},
      [&context, arguments] { return run_rollback(context, *arguments); });
  add_snapshot_selection(rollback, arguments);
  rollback.add_flag_callback(
      "--accept-data-loss", [=] { (*arguments)["accept_data_loss"] = true; },
      "Write zeros for the snapshot's unreadable blocks");
  add_backup_commands(group, context);

  CLI::App& abandonment = add_request_command(
      group, context,
      {"abandon-send", "Open the target of an unfinished send as it is", "ecvol snapshot abandon-send restored"},
      "snapshot/abandon-send", arguments, [=](const Json&) {
        return fmt::format("Ended the send to {}, whose content may be a partial copy.",
                           arguments->value("volume", ""));
      });
  add_request_option<std::string>(abandonment, "VOLUME", arguments, "volume", "The volume's name")->required();
}

}  // namespace ecvol
