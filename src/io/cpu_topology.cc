#include "io/cpu_topology.h"

#include <fmt/core.h>

#include <fstream>
#include <map>

namespace ecvol {

std::vector<CoreCpus> group_by_core(const std::vector<int>& cpus, const std::filesystem::path& sysfs_directory) {
  std::vector<CoreCpus> cores;
  std::map<int, size_t> indexes_by_lowest_cpu;
  for (const int cpu : cpus) {
    // The list ascends, as in "2,18" or "2-3".
    int lowest_cpu = 0;
    if (!(std::ifstream(sysfs_directory / fmt::format("cpu{}/topology/thread_siblings_list", cpu)) >> lowest_cpu))
      lowest_cpu = cpu;
    const auto [entry, is_new] = indexes_by_lowest_cpu.try_emplace(lowest_cpu, cores.size());
    if (is_new) cores.emplace_back();
    cores[entry->second].push_back(cpu);
  }
  return cores;
}

}  // namespace ecvol
