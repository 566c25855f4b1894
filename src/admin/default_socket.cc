#include "admin/default_socket.h"

#include <fmt/format.h>

namespace ecvol {

std::set<std::string> list_sibling_sockets(const std::filesystem::path& path) {
  std::error_code ignored_error;  // The attempt to connect reports a missing or unreadable directory.
  std::set<std::string> paths;
  for (const auto& entry : std::filesystem::directory_iterator(path.parent_path(), ignored_error)) {
    if (entry.path().extension() == ".sock") paths.insert(entry.path());
  }
  return paths;
}

Result<std::string> find_default_socket(const std::filesystem::path& default_path) {
  const std::set<std::string> paths = list_sibling_sockets(default_path);
  if (paths.empty() || paths.contains(default_path)) return default_path.string();
  if (paths.size() == 1) return *paths.begin();
  return make_error(ErrorCode::kInvalidArgument, "this machine has several sets; select one of {} with --socket",
                    fmt::join(paths, ", "));
}

}  // namespace ecvol
