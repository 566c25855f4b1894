// The benchmark's parameters, and their adjustment to the machine.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "tools/cluster/local_cluster.h"
#include "tools/workload/workload.h"

namespace ecvol {

inline constexpr uint32_t kDataDiskCount = 10;
inline constexpr uint32_t kParityDiskCount = 2;
inline constexpr uint32_t kMemberCount = kDataDiskCount + kParityDiskCount;
inline constexpr uint64_t kRealDiskSize = 7'680'000'000'000;

// A set on compact stores, with fully allocated volumes and an aged checksum table, and without a prefill.
struct CompactSetup {
  uint32_t block_stride = 64;  // See LoadOptions.
  uint64_t store_size = 0;
  double log_fraction = 0.82;  // The steady state of the merge.
};

// The defaults are the reference set-up of docs/benchmark.md. A zero or empty value is chosen by fit_to_machine().
struct BenchmarkSetup {
  std::filesystem::path parent_directory = "/dev/shm";
  uint64_t disk_size = 0;
  std::optional<CompactSetup> compact;
  DiskBackend disk_backend = DiskBackend::kNbd;
  std::string disk_profile = "nvme";
  uint32_t volume_count = 300;
  double volume_coverage = 0.9;                  // The volumes' fraction of the capacity, unless the set is compact.
  double writes_per_second = 0;                  // The main load adds one read for three writes.
  std::vector<std::string> disk_options;         // NAME=VALUE, for ecvol-disk.
  std::vector<std::string> controller_settings;  // KEY=VALUE, for `ecvold --set`.
  uint32_t load_thread_count = 0;
  std::vector<int> load_cpus;
  std::vector<int> set_cpus;
  // Both are among set_cpus, and empty with fewer than the reference count. On the disks' CPUs the controller has only
  // rebuild threads, which yield to them. On the six before them it has its destage threads.
  std::vector<int> disk_cpus;
  std::vector<int> destage_cpus;
  uint32_t emulator_thread_count =
      0;  // For DiskBackend::kEmulatedNvme. They take the last of set_cpus from the controller.

  Duration healthy_duration = 20s;
  Duration cycle_duration = 60s;
  Duration scenario_duration = 10s;
  Duration absence_duration = 10s;
  uint32_t run_count = 3;
  uint64_t seed = 1;  // Of the first run. Each further run adds one.
  bool skips_read_back = false;

  double get_requests_per_second() const { return writes_per_second * 4 / 3; }
  bool has_emulated_drives() const { return disk_backend == DiskBackend::kEmulatedNvme; }
  Workload make_main_load(AccessPattern pattern) const;
  // The rate as a fraction of the reference rate.
  double get_rate_scale() const;
};

struct MachineResources {
  std::vector<int> cpus;
  uint64_t available_bytes = 0;  // For the disks' files.
};

// Considers the affinity mask, the free space in `directory`, the available memory and the cgroup's memory limit.
MachineResources measure_resources(const std::filesystem::path& directory);
BenchmarkSetup fit_to_machine(BenchmarkSetup setup, const MachineResources& resources);
// How a fitted set-up differs from the reference. Empty if it does not.
std::vector<std::string> list_deviations(const BenchmarkSetup& setup);

}  // namespace ecvol
