// Starts a program that inherits only what its caller selects.
#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"

namespace ecvol {

using Environment = std::map<std::string, std::string>;

// The number that ChildProcessOptions::passed_descriptor has in the child.
constexpr int kPassedDescriptor = 3;

struct ChildProcessOptions {
  std::string path;
  std::string name;  // argv[0].
  std::vector<std::string> arguments;
  Environment variables;  // Added to the caller's environment.
  std::optional<int> passed_descriptor;
  bool discards_output = false;  // Standard output and standard error are /dev/null, as standard input always is.
  bool blocks_signals = false;   // The child blocks every signal, and otherwise none.
  bool leads_process_group = false;
};

// The child has no other descriptor above standard error, and does not ignore SIGPIPE. The caller must reap it.
Result<pid_t> start_child_process(ChildProcessOptions options);

}  // namespace ecvol
