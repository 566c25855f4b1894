#include "tools/bench/command.h"

#include "base/units.h"
#include "command_line/parsed_option.h"

namespace ecvol {
namespace {

constexpr int kErrorExitCode = 2;

}  // namespace

void set_command_handler(CLI::App& command, CommandHandler handler) {
  command.callback([handler = std::move(handler)] {
    const Result<int> exit_code = handler();
    if (!exit_code.ok()) fmt::print(stderr, "ecvol-bench: {}\n", get_message(exit_code.status()));
    if (const int code = exit_code.value_or(kErrorExitCode); code != 0) throw CLI::RuntimeError(code);
  });
}

CLI::Option* add_size_option(CLI::App& command, const std::string& name, uint64_t& value,
                             const std::string& description) {
  CLI::Option* option = bind_parsed_option(command, name, parse_size, value, description)->type_name("SIZE");
  return value == 0 ? option : option->default_str(format_size(value));
}

CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& value,
                                 const std::string& description) {
  CLI::Option* option = bind_parsed_option(command, name, parse_duration, value, description)->type_name("DURATION");
  return value == Duration::zero() ? option : option->default_str(fmt::format("{}s", to_seconds(value)));
}

}  // namespace ecvol
