#include "tools/bench/process_usage.h"

#include <fmt/core.h>
#include <unistd.h>

#include <fstream>

#include "tools/nvme_emulator/drive_state.h"

namespace ecvol {

void CpuSnapshot::add_process(int process_id, std::string_view group) {
  std::error_code error;
  std::filesystem::directory_iterator entry(fmt::format("/proc/{}/task", process_id), error);
  for (; !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    std::string name;
    int64_t nanoseconds = 0;
    std::getline(std::ifstream(entry->path() / "comm"), name);
    if (!(std::ifstream(entry->path() / "schedstat") >> nanoseconds)) continue;
    name.erase(name.find_last_not_of("0123456789-_") + 1);
    threads_[entry->path().filename()] = {fmt::format("{}/{}", name == kEmulatorThreadName ? "disks" : group, name),
                                          Duration(nanoseconds)};
    // A controller's descendants are the helpers of its drives.
    std::ifstream children(entry->path() / "children");
    for (int child_id = 0; children >> child_id;) add_process(child_id, group);
  }
}

void CpuUsage::add_interval(const CpuSnapshot& start, const CpuSnapshot& end) {
  elapsed_ += end.time_ - start.time_;
  for (const auto& [thread_id, thread] : end.threads_) {
    const auto earlier = start.threads_.find(thread_id);
    cpu_times_[thread.name] += thread.cpu_time - (earlier == start.threads_.end() ? 0s : earlier->second.cpu_time);
  }
}

std::map<std::string, double> CpuUsage::get_core_counts() const {
  std::map<std::string, double> core_counts;
  for (const auto& [name, cpu_time] : cpu_times_) core_counts[name] = to_seconds(cpu_time) / to_seconds(elapsed_);
  return core_counts;
}

double read_steal_seconds() {
  constexpr int kStealColumn = 8;
  std::ifstream file("/proc/stat");
  std::string label;
  file >> label;
  double tick_count = 0;
  for (int column = 1; column <= kStealColumn; ++column) file >> tick_count;
  return tick_count / sysconf(_SC_CLK_TCK);
}

}  // namespace ecvol
