// Which set a list of addresses stands for. The configuration names no UUID, and a listed address may later serve
// another set, so the agent remembers the UUID on which all addresses of a list have once agreed.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "io/socket.h"

namespace ecvol::agent {

// The listener creates it.
inline std::string get_set_directory(const std::string& socket_path) {
  return socket_path + ".sets";
}

// Shared by the listener and the workers of one socket. A failed change only leaves the set to be identified again.
class SetMemory {
 public:
  SetMemory(const std::string& socket_path, const std::vector<HostPort>& addresses);

  // Empty if none is stored.
  std::string read_uuid() const;
  // Keeps a UUID that is stored already.
  void store_uuid(const std::string& uuid) const;
  void remove_uuid() const;

 private:
  std::filesystem::path path_;  // A symbolic link, whose target is the UUID.
};

}  // namespace ecvol::agent
