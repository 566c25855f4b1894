// The text of `ecvol status`.
#pragma once

#include <string>

#include "engine/controller/set_status.h"

namespace ecvol {

// `command_prefix`, such as "ecvol --socket PATH", starts the suggested command.
std::string format_status(const SetStatus& status, const std::string& command_prefix);
std::string format_pacer_options(const PacerOptions& options);
std::string format_disk_list(const SetStatus& status);
bool was_cancelled(const ScrubStatus& scrub);
std::string format_scrub_status(const ScrubStatus& scrub);

}  // namespace ecvol
