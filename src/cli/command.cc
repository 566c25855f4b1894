#include "cli/command.h"

#include "admin/default_socket.h"
#include "base/units.h"
#include "cli/fleet_client.h"
#include "command_line/parsed_option.h"

namespace ecvol {

void CommandContext::print_result(const Json& document, const std::string& text) const {
  const std::string output = is_json ? format_json(document, 2) + "\n" : text + (text.empty() ? "" : "\n");
  // SIGPIPE is ignored, so a command that prints repeatedly has to notice a closed pipe here.
  if (std::fwrite(output.data(), 1, output.size(), stdout) != output.size() || std::fflush(stdout) != 0)
    std::_Exit(kExitError);
}

void CommandContext::print_error(const Status& error) const {
  print_result(encode_error(error), "");
  fmt::print(stderr, "ecvol: {}\n", escape_control_characters(get_message(error)));
}

CLI::App& add_command_group(CLI::App& parent, const std::string& name, const std::string& summary) {
  return *parent.add_subcommand(name, summary)->require_subcommand(1)->footer("");
}

CLI::App& add_command(CLI::App& parent, CommandContext& context, const CommandDescription& description,
                      CommandAction action) {
  CLI::App& command = *parent.add_subcommand(description.name, description.summary);
  command.footer("Example:\n  " + description.example);
  add_common_options(command, context);
  command.callback([&context, run_action = std::move(action)] {
    Status status;
    try {
      status = run_action();
    } catch (const Json::exception& exception) {
      status = make_decode_error(exception);
    }
    if (status.ok()) return;
    context.print_error(status);
    if (context.exit_code == kExitSuccess) context.exit_code = kExitError;
  });
  return command;
}

CLI::App& add_admin_command(CLI::App& parent, CommandContext& context, const CommandDescription& description,
                            CommandAction action) {
  CLI::App& command = add_command(parent, context, description, [&context, action = std::move(action)]() -> Status {
    if (context.locate_set) ECVOL_RETURN_IF_ERROR(context.locate_set());
    if (!context.set_name.empty()) ECVOL_RETURN_IF_ERROR(select_set_controller(context));
    if (context.socket_path == kDefaultAdminSocketPath) {
      Result<std::string> path = find_default_socket(context.socket_path);
      ECVOL_RETURN_IF_ERROR(path.status());
      context.socket_path = *std::move(path);
    }
    return action();
  });
  add_socket_option(command, context);
  add_credentials_option(command, context);
  add_fleet_option(command, context);
  add_set_option(command, context);
  return command;
}

CLI::App& add_request_command(CLI::App& parent, CommandContext& context, const CommandDescription& description,
                              const std::string& operation, std::shared_ptr<Json> arguments,
                              std::function<std::string(const Json&)> format_response) {
  return add_admin_command(parent, context, description, [=, &context]() -> Status {
    if (arguments->value("force", false) && !context.timeout) context.timeout = kForcedClaimTimeout;
    const Result<Json> response = context.make_client().send_request(operation, *arguments);
    ECVOL_RETURN_IF_ERROR(response.status());
    if (context.confirm_request) ECVOL_RETURN_IF_ERROR(context.confirm_request());
    context.print_result(*response, format_response(*response));
    return {};
  });
}

std::shared_ptr<Json> make_arguments() {
  return std::make_shared<Json>(Json::object());
}

int report_parse_error(const CLI::App& app, const CLI::ParseError& error, std::span<char* const> words) {
  // A misspelled command or option is the cause, where CLI11 would only report what is missing.
  const std::vector<std::string> unknown_words = app.remaining(/*recurse=*/true);
  const CLI::ExtrasError extras_error(unknown_words);
  const bool is_misspelled = dynamic_cast<const CLI::RequiredError*>(&error) != nullptr && !unknown_words.empty();
  const CLI::ParseError& cause = is_misspelled ? extras_error : error;
  if (app.exit(cause) == 0) return kExitSuccess;
  // The callback of --json may not have run.
  const CommandContext context{.is_json = std::ranges::count(words, std::string_view("--json")) != 0};
  context.print_result(encode_error(absl::InvalidArgumentError(cause.what())), "");
  return kExitUsage;
}

void add_common_options(CLI::App& command, CommandContext& context) {
  command.add_flag_callback("--json", [&context] { context.is_json = true; }, "Print the result as JSON");
  const auto store_timeout = [&context](Duration timeout) { context.timeout = std::max<Duration>(timeout, 1ms); };
  add_duration_option(command, "--timeout", store_timeout,
                      "Fail after this time (default: 30s for a request, unlimited for a long operation)");
}

CLI::Option* add_socket_option(CLI::App& command, CommandContext& context) {
  return command
      .add_option(
          "--socket", context.socket_path,
          fmt::format("The controller's admin socket or https://HOST:PORT (default: {}, or the only one beside it)",
                      kDefaultAdminSocketPath))
      ->type_name("PATH");
}

CLI::Option* add_credentials_option(CLI::App& command, CommandContext& context) {
  return command.add_option("--credentials", context.credentials_directory, "The output of `ecvol certificate issue`")
      ->type_name("DIRECTORY");
}

CLI::Option* add_fleet_option(CLI::App& command, CommandContext& context) {
  return command
      .add_option("--fleet", context.fleet_path, fmt::format("The fleet's file (default: {})", kDefaultFleetPath))
      ->type_name("FILE");
}

// An empty name, as from a failed `fleet volume find`, must not select the local socket.
void add_set_option(CLI::App& command, CommandContext& context) {
  command.add_option("--set", context.set_name, "Use the active controller of this set of the fleet")
      ->type_name("NAME")
      ->check([](const std::string& name) { return name.empty() ? "the set's name is empty" : ""; });
}

CLI::Option* add_size_option(CLI::App& command, const std::string& name, std::function<void(uint64_t)> store_value,
                             const std::string& description) {
  return add_parsed_option(command, name, parse_size, std::move(store_value), description)->type_name("SIZE");
}

CLI::Option* add_rate_option(CLI::App& command, const std::string& name, std::function<void(uint64_t)> store_value,
                             const std::string& description) {
  return add_parsed_option(command, name, parse_rate_limit, std::move(store_value), description)->type_name("RATE");
}

CLI::Option* add_duration_option(CLI::App& command, const std::string& name, std::function<void(Duration)> store_value,
                                 const std::string& description) {
  return add_parsed_option(command, name, parse_duration, std::move(store_value), description)->type_name("SECONDS");
}

}  // namespace ecvol
