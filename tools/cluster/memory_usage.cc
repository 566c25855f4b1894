#include "tools/cluster/memory_usage.h"

#include <fmt/core.h>

#include <fstream>
#include <sstream>

#include "base/buffer.h"

namespace ecvol {

uint64_t read_memory_field(const std::filesystem::path& path, std::string_view name) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    std::string label;
    uint64_t kibibytes = 0;
    if (std::istringstream(line) >> label >> kibibytes && label == fmt::format("{}:", name)) return kibibytes * kKiB;
  }
  return 0;
}

uint64_t get_peak_resident_bytes(int process_id) {
  return read_memory_field(fmt::format("/proc/{}/status", process_id), "VmHWM");
}

uint64_t get_resident_bytes(int process_id) {
  return read_memory_field(fmt::format("/proc/{}/status", process_id), "VmRSS");
}

uint64_t get_resident_shared_bytes(int process_id) {
  return read_memory_field(fmt::format("/proc/{}/status", process_id), "RssShmem");
}

}  // namespace ecvol
