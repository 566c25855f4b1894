// A blocking client of the control socket of ecvol-disk.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/status.h"

namespace ecvol {

// Sends `line` to the Unix socket and returns the line that answers it.
Result<std::string> exchange_line(const std::filesystem::path& socket_path, std::string_view line);

}  // namespace ecvol
