#include "agent/set_memory.h"

#include <absl/strings/str_join.h>

#include <set>

namespace ecvol::agent {

SetMemory::SetMemory(const std::string& socket_path, const std::vector<HostPort>& addresses) {
  std::set<std::string> texts;
  for (const HostPort& address : addresses) texts.insert(format_host_port(address));
  path_ =
      fmt::format("{}/{:016x}", get_set_directory(socket_path), std::hash<std::string>()(absl::StrJoin(texts, ",")));
}

std::string SetMemory::read_uuid() const {
  std::error_code error;
  return std::filesystem::read_symlink(path_, error);
}

void SetMemory::store_uuid(const std::string& uuid) const {
  std::error_code error;
  std::filesystem::create_symlink(uuid, path_, error);
}

void SetMemory::remove_uuid() const {
  std::error_code error;
  std::filesystem::remove(path_, error);
}

}  // namespace ecvol::agent
