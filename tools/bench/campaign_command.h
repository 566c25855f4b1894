// `ecvol-bench campaign`.
#pragma once

#include "tools/bench/command.h"

namespace ecvol {

void add_campaign_command(CLI::App& app);

}  // namespace ecvol
