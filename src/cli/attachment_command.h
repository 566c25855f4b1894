// `ecvol volume attach`, `evict` and `detach`.
#pragma once

#include "cli/command.h"

namespace ecvol {

void add_attachment_commands(CLI::App& group, CommandContext& context);
// For an attachment in a response of the admin API.
std::string format_attachment(const Json& attachment);

}  // namespace ecvol
