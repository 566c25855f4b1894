#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "base/status.h"

namespace ecvol {

// The files NAME.sock in the directory of `path`.
std::set<std::string> list_sibling_sockets(const std::filesystem::path& path);

// Returns `default_path` if it exists or its directory has no admin socket, and otherwise the only socket there, such
// as that of the unit ecvold@NAME. Fails if there are several.
Result<std::string> find_default_socket(const std::filesystem::path& default_path);

}  // namespace ecvol
