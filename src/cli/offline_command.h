// Commands: format, check and examine, which work on disks without a controller.
#pragma once

#include "cli/command.h"
#include "engine/format/options.h"

namespace ecvol {

void add_offline_commands(CLI::App& app, CommandContext& context);

struct NewSet {
  std::string set_uuid;
  bool is_created = false;
};

// Formats the disks if all are blank. It also succeeds if a majority of them already belong to one set.
Result<NewSet> format_blank_disks(const CommandContext& context, const std::vector<std::string>& addresses,
                                  const std::string& psk_file, const FormatOptions& format_options);

}  // namespace ecvol
