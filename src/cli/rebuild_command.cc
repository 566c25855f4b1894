#include "cli/rebuild_command.h"

#include <thread>
#include <utility>

#include "admin/health.h"
#include "base/units.h"
#include "cli/status_text.h"
#include "command_line/parsed_option.h"

namespace ecvol {
namespace {

using Clock = std::chrono::steady_clock;

// --timeout limits the whole wait, so each request of a wait has the default timeout.
AdminClient make_poll_client(const CommandContext& context) {
  return AdminClient(context.socket_path,
                     std::clamp<Duration>(context.timeout.value_or(kDefaultAdminTimeout), 1s, kDefaultAdminTimeout),
                     context.credentials_directory);
}

Status run_rebuild_wait(const CommandContext& context) {
  ECVOL_RETURN_IF_ERROR(make_poll_client(context).wait_for_rebuild(context.timeout.value_or(kUnlimitedTimeout)));
  context.print_result({{"is_complete", true}}, "No member is rebuilding or catching up.");
  return {};
}

// `was_active` is set if the controller has already answered as the active one.
Status wait_for_scrub(CommandContext& context, bool was_active = false) {
  const Duration timeout = context.timeout.value_or(kUnlimitedTimeout);
  const TimePoint deadline = Clock::now() + timeout;
  const AdminClient client = make_poll_client(context);
  while (true) {
    const Result<SetStatus> status = client.get_status();
    ECVOL_RETURN_IF_ERROR(status.status());
    if (std::exchange(was_active, status->is_active) && !status->is_active) {
      return make_error(ErrorCode::kUnavailable,
                        "the controller is no longer active; run `ecvol scrub wait` on its successor");
    }
    if (is_serving(*status) && status->scrub.state == ScrubState::kIdle) {
      if (status->scrub.completed_count == 0 && !was_cancelled(status->scrub))
        return make_error(ErrorCode::kFailedPrecondition, "no scrub has run; start one with `ecvol scrub start`");
      std::string text = "Scrub " + format_scrub_status(status->scrub) + ".";
      if (status->bad_block_count > 0)
        text += fmt::format("\nThe set has {}. Run `ecvol bad-block list`.",
                            format_count(status->bad_block_count, "bad block"));
      context.print_result(status->scrub, text);
      if (status->scrub.corrupt_row_count > 0 || status->bad_block_count > 0 || was_cancelled(status->scrub))
        context.exit_code = kExitError;
      return {};
    }
    if (Clock::now() >= deadline) {
      return make_error(ErrorCode::kDeadlineExceeded, "timeout after {} s: the set is {} and the scrub is {}",
                        to_seconds(timeout), get_name(status->state), get_name(status->scrub.state));
    }
    std::this_thread::sleep_for(20ms);
  }
}

Status run_scrub_start(CommandContext& context, bool is_waiting) {
  const Result<Json> response = context.make_client().send_request("scrub/start");
  ECVOL_RETURN_IF_ERROR(response.status());
  if (is_waiting) return wait_for_scrub(context, /*was_active=*/true);
  context.print_result(*response, "Started a scrub.");
  return {};
}

void add_pause_commands(CLI::App& group, CommandContext& context) {
  const std::string& topic = group.get_name();
  add_request_command(group, context, {"pause", "Pause the " + topic, fmt::format("ecvol {} pause", topic)},
                      topic + "/pause", make_arguments(),
                      [=](const Json&) { return fmt::format("Paused the {}.", topic); });
  add_request_command(group, context, {"resume", "Resume a paused " + topic, fmt::format("ecvol {} resume", topic)},
                      topic + "/resume", make_arguments(),
                      [=](const Json&) { return fmt::format("Resumed the {}.", topic); });
}

void add_rebuild_set_command(CLI::App& group, CommandContext& context) {
  const std::shared_ptr<Json> arguments = make_arguments();
  CLI::App& command =
      add_request_command(group, context,
                          {"set", "Change the pacing until the controller restarts; without options, show it",
                           "ecvol rebuild set --floor 500MB/s --cap 2GB/s --latency-goal 2ms"},
                          "rebuild/set", arguments,
                          [](const Json& response) { return format_pacer_options(response.get<PacerOptions>()); });
  add_rate_option(
      command, "--floor", [=](uint64_t rate) { (*arguments)["min_bytes_per_second"] = rate; },
      "Bytes per second that the rebuild keeps under any load, if the hardware delivers them");
  add_rate_option(
      command, "--cap", [=](uint64_t rate) { (*arguments)["max_bytes_per_second"] = rate; },
      "Maximum bytes per second, which overrides the floor; 0 is unlimited");
  add_parsed_option(
      command, "--latency-goal", parse_short_duration,
      [=](Duration goal) { (*arguments)["latency_goal_seconds"] = to_seconds(goal); },
      "The rebuild does not slow down for tenants whose p99 is below this, such as 2ms")
      ->type_name("TIME");
}

}  // namespace

void add_rebuild_commands(CLI::App& app, CommandContext& context) {
  CLI::App& rebuild = add_command_group(app, "rebuild", "Wait for, pause and pace the rebuild");
  add_admin_command(rebuild, context,
                    {"wait", "Wait until no member is rebuilding or catching up", "ecvol rebuild wait --timeout 2h"},
                    [&context] { return run_rebuild_wait(context); });
  add_pause_commands(rebuild, context);
  add_rebuild_set_command(rebuild, context);

  CLI::App& scrub = add_command_group(app, "scrub", "Check and repair data, parity and metadata online");
  const auto is_waiting = std::make_shared<bool>(false);
  add_admin_command(scrub, context, {"start", "Start a scrub", "ecvol scrub start --wait"}, [&context, is_waiting] {
    return run_scrub_start(context, *is_waiting);
  }).add_flag("--wait", *is_waiting, "Continue as `scrub wait`");
  add_admin_command(scrub, context,
                    {"wait", "Wait for the scrub's end, and exit with 1 if it was cancelled or leaves bad blocks",
                     "ecvol scrub wait"},
                    [&context] { return wait_for_scrub(context); });
  add_pause_commands(scrub, context);
  add_request_command(scrub, context, {"cancel", "End a running or paused scrub", "ecvol scrub cancel"}, "scrub/cancel",
                      make_arguments(), [](const Json&) { return std::string("Cancelled the scrub."); });

  const std::shared_ptr<Json> arguments = make_arguments();
  add_request_command(
      app, context,
      {"recover", "Start a set whose recovery waits for lost journal records, metadata or checksums",
       "ecvol recover --accept-data-loss"},
      "recover", arguments,
      [](const Json&) { return "The recovery continues without what was lost. Run a scrub afterwards."; })
      .add_flag_callback(
          "--accept-data-loss", [=] { (*arguments)["accept_data_loss"] = true; },
          "Give up the losses that `ecvol status` names, which may undo writes and expire all snapshots")
      ->required();
}

}  // namespace ecvol
