#include "cli/completion_command.h"

#include <fmt/format.h>

#include "cli/application.h"

namespace ecvol {
namespace {

// The function finds the current command by matching the typed words against the command paths, and offers that
// command's subcommands or options. `-o default` falls back to file names, for sockets and devices.
constexpr const char* kBashScript = R"script(_ecvol_get_words() {{
  case "$1" in
{}    *) return 1 ;;
  esac
}}
_ecvol() {{
  local command_path=ecvol index words current_word="${{COMP_WORDS[COMP_CWORD]}}"
  for ((index = 1; index < COMP_CWORD; index++)); do
    _ecvol_get_words "$command_path ${{COMP_WORDS[index]}}" && command_path+=" ${{COMP_WORDS[index]}}"
  done
  _ecvol_get_words "$command_path"
  COMPREPLY=()
  [[ "${{COMP_WORDS[COMP_CWORD - 1]}}" == --socket ]] && return
  if [[ "$current_word" == -* ]]; then words="${{words#*|}}"; else words="${{words%|*}}"; fi
  COMPREPLY=($(compgen -W "$words" -- "$current_word"))
}}
complete -o default -F _ecvol ecvol)script";

// CLI11 hides an option or a command by giving it an empty group.
void append_cases(std::string& cases, const CLI::App& command, const std::string& command_path) {
  const auto is_visible = [](const auto* item) { return !item->get_group().empty(); };
  std::vector<std::string> subcommand_names;
  std::vector<std::string> option_names;
  for (const CLI::App* subcommand : command.get_subcommands(is_visible)) {
    subcommand_names.push_back(subcommand->get_name());
    append_cases(cases, *subcommand, command_path + " " + subcommand->get_name());
  }
  for (const CLI::Option* option : command.get_options(is_visible)) {
    for (const std::string& name : option->get_lnames()) option_names.push_back("--" + name);
  }
  cases += fmt::format("    '{}') words='{}|{}' ;;\n", command_path, fmt::join(subcommand_names, " "),
                       fmt::join(option_names, " "));
}

std::string make_completion_script(const CLI::App& app, const std::string& shell) {
  std::string cases;
  append_cases(cases, app, app.get_name());
  return (shell == "zsh" ? "autoload -U +X bashcompinit && bashcompinit\n" : "") + fmt::format(kBashScript, cases);
}

}  // namespace

void add_completion_commands(CLI::App& app, CommandContext& context) {
  const auto shell = std::make_shared<std::string>("bash");
  const auto print_script = [&app, &context, shell] {
    const std::string script = make_completion_script(app, *shell);
    context.print_result({{"shell", *shell}, {"script", script}}, script);
    return Status();
  };
  add_command(app, context, {"completion", kCompletionSummary, "source <(ecvol completion bash)"}, print_script)
      .add_option("SHELL", *shell, "The shell (default: bash)")
      ->check(CLI::IsMember({"bash", "zsh"}));
}

}  // namespace ecvol
