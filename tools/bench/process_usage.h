// CPU time and memory of other processes, from /proc.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <string_view>

#include "base/executor.h"

namespace ecvol {

// The CPU time of threads at one moment.
class CpuSnapshot {
 public:
  // The process's threads count as "`group`/NAME", where NAME is the thread's name without its numeric suffix.
  void add_process(int process_id, std::string_view group);

 private:
  friend class CpuUsage;
  struct Thread {
    std::string name;
    Duration cpu_time{};
  };

  TimePoint time_ = std::chrono::steady_clock::now();
  std::map<std::string, Thread> threads_;  // By thread ID.
};

// CPU time by thread name over a sum of intervals. A thread that ends within an interval is not counted in it.
class CpuUsage {
 public:
  void add_interval(const CpuSnapshot& start, const CpuSnapshot& end);
  std::map<std::string, double> get_core_counts() const;

 private:
  Duration elapsed_{};
  std::map<std::string, Duration> cpu_times_;
};

// The CPU time that the hypervisor has withheld from this machine since its boot.
double read_steal_seconds();

}  // namespace ecvol
