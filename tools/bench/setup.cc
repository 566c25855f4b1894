#include "tools/bench/setup.h"

#include <algorithm>
#include <cmath>
#include <fstream>

#include "base/units.h"
#include "io/cpu_topology.h"
#include "io/event_loop.h"
#include "tools/cluster/memory_usage.h"

namespace ecvol {
namespace {

constexpr size_t kReferenceCpuCount = 32;
constexpr size_t kReferenceLoadCpuCount = 6;
constexpr size_t kReferenceSetCpuCount = kReferenceCpuCount - kReferenceLoadCpuCount;
constexpr size_t kDestageCpuCount = 6;
constexpr size_t kReferenceEmulatorThreadCount = 8;
constexpr double kReferenceWritesPerSecond = 150'000;
constexpr uint64_t kReferenceDiskSize = 4 * kGiB;
constexpr uint64_t kDiskSizeStep = 256 * kMiB;
constexpr double kMemoryFractionForDisks = 0.7;

// The index and the blocks of the checksum table; the used blocks with their parities and table entries; and
// the checksum log with its replica rows, the state log and the journal's headers.
uint64_t estimate_store_size(uint64_t disk_size, uint32_t block_stride) {
  constexpr uint64_t kBytesPerUsedBlock = 64;
  return round_up(disk_size / 12'000 + disk_size / kBlockSize / block_stride * kBytesPerUsedBlock +
                      std::min(disk_size / 4, 1792 * kMiB),
                  kHugePageSize);
}

}  // namespace

Workload BenchmarkSetup::make_main_load(AccessPattern pattern) const {
  return {.requests_per_second = get_requests_per_second(), .write_fraction = 0.75, .pattern = pattern};
}

double BenchmarkSetup::get_rate_scale() const {
  return writes_per_second / kReferenceWritesPerSecond;
}

MachineResources measure_resources(const std::filesystem::path& directory) {
  uint64_t memory_bytes = read_memory_field("/proc/meminfo", "MemAvailable");
  if (uint64_t limit = 0; std::ifstream("/sys/fs/cgroup/memory.max") >> limit) {
    memory_bytes = std::min(memory_bytes, limit);
  }
  // An error reports the maximum, and creating the set then names the problem.
  std::error_code error;
  const uint64_t free_bytes = std::filesystem::space(directory, error).available;
  // In the order in which the controller assigns them, so that the generator and the disks get whole cores.
  std::vector<int> cpus;
  for (const CoreCpus& core : group_by_core(get_allowed_cpus())) cpus.insert(cpus.end(), core.begin(), core.end());
  return {std::move(cpus), std::min<uint64_t>(free_bytes, memory_bytes * kMemoryFractionForDisks)};
}

BenchmarkSetup fit_to_machine(BenchmarkSetup setup, const MachineResources& resources) {
  const size_t cpu_count = std::min(resources.cpus.size(), kReferenceCpuCount);
  if (setup.load_thread_count == 0) {
    setup.load_thread_count = std::max<size_t>(1, cpu_count * kReferenceLoadCpuCount / kReferenceCpuCount);
  }
  // With a single CPU, both lists hold it.
  const size_t set_cpu_count = cpu_count - std::min<size_t>(setup.load_thread_count, cpu_count - 1);
  const auto first_cpu = resources.cpus.begin();
  setup.set_cpus.assign(first_cpu, first_cpu + set_cpu_count);
  setup.load_cpus.assign(first_cpu + std::min(set_cpu_count, cpu_count - 1), first_cpu + cpu_count);
  if (set_cpu_count >= kReferenceSetCpuCount) {
    const auto first_disk_cpu = setup.set_cpus.end() - kMemberCount;
    setup.disk_cpus.assign(first_disk_cpu, setup.set_cpus.end());
    setup.destage_cpus.assign(first_disk_cpu - kDestageCpuCount, first_disk_cpu);
  }
  if (setup.emulator_thread_count == 0)
    setup.emulator_thread_count =
        std::max<size_t>(1, set_cpu_count * kReferenceEmulatorThreadCount / kReferenceSetCpuCount);
  if (setup.writes_per_second == 0) {
    setup.writes_per_second =
        std::round(kReferenceWritesPerSecond * std::min(set_cpu_count, kReferenceSetCpuCount) / kReferenceSetCpuCount);
  }
  if (setup.disk_size == 0) {
    const uint64_t affordable_size = resources.available_bytes / (kMemberCount + 1) / kDiskSizeStep * kDiskSizeStep;
    setup.disk_size = std::clamp(affordable_size, kDiskSizeStep, kReferenceDiskSize);
  }
  if (setup.compact && setup.compact->store_size == 0)
    setup.compact->store_size = estimate_store_size(setup.disk_size, setup.compact->block_stride);
  return setup;
}

std::vector<std::string> list_deviations(const BenchmarkSetup& setup) {
  const BenchmarkSetup reference;
  std::vector<std::string> deviations;
  const auto compare_values = [&](std::string_view name, const auto& value, const auto& reference_value) {
    if (value != reference_value) deviations.push_back(fmt::format("{}={}", name, value));
  };
  const auto compare_durations = [&](std::string_view name, Duration BenchmarkSetup::* field) {
    if (setup.*field < reference.*field) deviations.push_back(fmt::format("{}={}s", name, to_seconds(setup.*field)));
  };
  compare_values("set_cpus", setup.set_cpus.size(), kReferenceSetCpuCount);
  compare_values("load_cpus", setup.load_cpus.size(), kReferenceLoadCpuCount);
  compare_values("writes_per_second", setup.writes_per_second, kReferenceWritesPerSecond);
  compare_values("disk_size", format_size(setup.disk_size),
                 format_size(setup.compact ? kRealDiskSize : kReferenceDiskSize));
  if (setup.compact) compare_values("block_stride", setup.compact->block_stride, CompactSetup().block_stride);
  if (setup.has_emulated_drives())
    deviations.push_back(fmt::format("local_drives emulator_threads={}", setup.emulator_thread_count));
  compare_values("profile", setup.disk_profile, reference.disk_profile);
  compare_values("volumes", setup.volume_count, reference.volume_count);
  compare_values("skip_read_back", setup.skips_read_back, false);
  compare_durations("healthy", &BenchmarkSetup::healthy_duration);
  compare_durations("cycles", &BenchmarkSetup::cycle_duration);
  compare_durations("duration", &BenchmarkSetup::scenario_duration);
  compare_durations("absence", &BenchmarkSetup::absence_duration);
  if (setup.run_count < reference.run_count) deviations.push_back(fmt::format("runs={}", setup.run_count));
  deviations.insert(deviations.end(), setup.disk_options.begin(), setup.disk_options.end());
  deviations.insert(deviations.end(), setup.controller_settings.begin(), setup.controller_settings.end());
  return deviations;
}

}  // namespace ecvol
