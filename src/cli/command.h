// What every ecvol command shares: options, registration, output and exit codes.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <optional>
#include <span>
#include <string>

#include "admin/client.h"

namespace ecvol {

inline constexpr int kExitSuccess = 0;
inline constexpr int kExitError = 1;
inline constexpr int kExitUsage = 2;
// Before it overwrites a disk, the controller watches it and then its peers, each for a lease of up to a minute.
inline constexpr Duration kForcedClaimTimeout = kDefaultAdminTimeout + std::chrono::minutes(2);
// The timeout of a command that waits for a long operation, unless --timeout is given.
inline constexpr Duration kUnlimitedTimeout = std::chrono::hours(24 * 365 * 10);

// The common options. They are accepted before and after the command's name.
struct CommandContext {
  AdminClient make_client() const {
    return AdminClient(socket_path, timeout.value_or(kDefaultAdminTimeout), credentials_directory);
  }
  // Prints `document` under --json, and otherwise `text`, unless it is empty, with a newline.
  void print_result(const Json& document, const std::string& text) const;
  // Prints to standard error, and under --json also as a document to standard output.
  void print_error(const Status& error) const;

  std::string socket_path = kDefaultAdminSocketPath;
  std::string credentials_directory{};
  std::string fleet_path{};
  std::string set_name{};  // If set, an admin command goes to this set of the fleet, and not to `socket_path`.
  std::function<Status()> locate_set{};       // Optional. It precedes an admin command, and sets `set_name`.
  std::function<Status()> confirm_request{};  // Optional. It follows the request of add_request_command().
  bool is_json = false;
  std::optional<Duration> timeout;
  int exit_code = kExitSuccess;  // A command sets it only if its result has exit codes of its own.
};

struct CommandDescription {
  std::string name;
  std::string summary;
  std::string example;  // A whole command line.
};

// An error is printed, and makes the exit code kExitError.
using CommandAction = std::function<Status()>;

// Adds a command that only has subcommands, such as `volume`.
CLI::App& add_command_group(CLI::App& parent, const std::string& name, const std::string& summary);
// Adds a command with --json and --timeout. The caller adds further options to the result, and binds them to a
// std::shared_ptr that `action` captures.
CLI::App& add_command(CLI::App& parent, CommandContext& context, const CommandDescription& description,
                      CommandAction action);
// Also adds --socket, --credentials, --fleet and --set.
CLI::App& add_admin_command(CLI::App& parent, CommandContext& context, const CommandDescription& description,
                            CommandAction action);
// Adds a command that sends one admin request. Its options fill `arguments`.
CLI::App& add_request_command(CLI::App& parent, CommandContext& context, const CommandDescription& description,
                              const std::string& operation, std::shared_ptr<Json> arguments,
                              std::function<std::string(const Json&)> format_response);
std::shared_ptr<Json> make_arguments();

// Adds an option or a positional argument that sets (*arguments)[key].
template <typename T>
CLI::Option* add_request_option(CLI::App& command, const std::string& name, std::shared_ptr<Json> arguments,
                                const std::string& key, const std::string& description) {
  return command.add_option_function<T>(name, [=](const T& value) { (*arguments)[key] = value; }, description);
}

// Prints what CLI11 reports, also as a document if `words` has --json, and returns the exit code.
int report_parse_error(const CLI::App& app, const CLI::ParseError& error, std::span<char* const> words);
void add_common_options(CLI::App& command, CommandContext& context);
CLI::Option* add_socket_option(CLI::App& command, CommandContext& context);
CLI::Option* add_credentials_option(CLI::App& command, CommandContext& context);
CLI::Option* add_fleet_option(CLI::App& command, CommandContext& context);
void add_set_option(CLI::App& command, CommandContext& context);
// Options in the syntax of base/units.h. A malformed value is a usage error.
CLI::Option* add_size_option(CLI::App& command, const std::string& name, std::function<void(uint64_t)> store_value,
                             const std::string& description);
CLI::Option* add_rate_option(CLI::App& command, const std::string& name, std::function<void(uint64_t)> store_value,
                             const std::string& description);
CLI::Option* add_duration_option(CLI::App& command, const std::string& name, std::function<void(Duration)> store_value,
                                 const std::string& description);

}  // namespace ecvol
