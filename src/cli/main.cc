// ecvol: the operator's command line. It links no test tool, and executes ecvol-local for the commands that need one.
#include <unistd.h>

#include <filesystem>

#include "cli/application.h"
#include "io/file_descriptor.h"

namespace ecvol {
namespace {

[[noreturn]] void execute_local_program(char** arguments, const CommandContext& context) {
  const std::filesystem::path path = std::filesystem::read_symlink("/proc/self/exe").parent_path() / "ecvol-local";
  execv(path.c_str(), arguments);
  context.print_error(make_system_error(ErrorCode::kNotFound, errno, "cannot execute " + path.string()));
  std::exit(kExitError);
}

}  // namespace
}  // namespace ecvol

int main(int argument_count, char** arguments) {
  using namespace ecvol;
  return run_application(argument_count, arguments, ECVOL_VERSION, [arguments](CLI::App& app, CommandContext& context) {
    // The completion script lists the subcommands and options of the other two.
    for (const auto& [name, summary] :
         {std::pair{"cluster", kClusterSummary}, {"demo", kDemoSummary}, {"completion", kCompletionSummary}}) {
      app.add_subcommand(name, summary)->preparse_callback([arguments, &context](size_t) {
        execute_local_program(arguments, context);
      });
    }
  });
}
