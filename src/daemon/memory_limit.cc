#include "daemon/memory_limit.h"

#include <systemd/sd-login.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <fstream>

namespace ecvol {

uint64_t read_memory_limit() {
  uint64_t limit = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  char* control_group = nullptr;
  if (sd_pid_get_cgroup(0, &control_group) < 0) return limit;
  std::filesystem::path directory = "/sys/fs/cgroup";
  // The first component is the root, which has a limit in a container.
  for (const std::filesystem::path& component : std::filesystem::path(control_group)) {
    directory /= component.relative_path();
    for (const char* name : {"memory.max", "memory.high"}) {
      // A group without a limit has the word "max".
      if (uint64_t value = 0; std::ifstream(directory / name) >> value) limit = std::min(limit, value);
    }
  }
  std::free(control_group);
  return limit;
}

}  // namespace ecvol
