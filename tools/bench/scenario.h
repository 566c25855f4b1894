// The benchmark's scenarios. docs/benchmark.md describes each one.
#pragma once

#include <functional>
#include <string_view>
#include <vector>

#include "tools/bench/benchmark_set.h"
#include "tools/bench/measurement.h"

namespace ecvol {

inline constexpr std::string_view kHeadlineScenarioName = "rebuild";
inline constexpr std::string_view kUncachedScenarioName = "rebuild_uncached";
inline constexpr std::string_view kHeadlineMetricName = "gb_per_second";

struct ScenarioContext {
  const BenchmarkSetup& setup;
  // Healthy and idle; a scenario leaves all its members running. Only for SetUsage::kShared.
  BenchmarkSet* set = nullptr;
  AccessPattern pattern = AccessPattern::kUniform;
  std::filesystem::path unused_directory{};        // For SetUsage::kOwn.
  std::optional<double> headline_gb_per_second{};  // The median of this distribution, if it has been measured.
};

enum class SetUsage : uint8_t {
  kShared,
  kNone,  // Runs among the scenarios of the shared set, so that it sees the machine in the same state.
  kOwn,   // Runs after the shared set has released its memory.
};

struct Scenario {
  std::string_view name;
  std::function<Result<Measurement>(const ScenarioContext&)> measure;
  bool has_distributions = false;  // Runs once for each selected distribution.
  bool is_in_target_table = true;
  SetUsage set_usage = SetUsage::kShared;
};

struct SteadyResult {
  uint64_t count_requests() const {
    const RequestStatistics total = sum_statistics(volumes);
    return total.reads.get_count() + total.writes.get_count();
  }

  Measurement measurement;
  std::vector<RequestStatistics> volumes;
  Duration duration{};
  // Tenant bytes, without the growth of the destage backlog: the cache may not hide the work.
  double sustained_write_bytes_per_second = 0;
  double read_bytes_per_second = 0;
};

// In the order in which they run.
const std::vector<Scenario>& list_scenarios();

// rebuild_scenarios.cc
Result<Measurement> measure_rebuild(BenchmarkSet& set, std::vector<Workload> workloads, Duration healthy_duration,
                                    Duration cycle_duration);
Result<Measurement> measure_saturated_rebuild(const ScenarioContext& context);
Result<Measurement> measure_cpu_gaps(const ScenarioContext& context);
Result<Measurement> measure_loaded_rebuild(const ScenarioContext& context);
Result<Measurement> measure_idle_rebuild(const ScenarioContext& context);
Result<Measurement> measure_cursor_writer(const ScenarioContext& context);
Result<Measurement> measure_dominant_volume(const ScenarioContext& context);
Result<Measurement> measure_boot_storm(const ScenarioContext& context);
// `workloads` have the rates of the reference set-up.
Result<Measurement> measure_traffic_shape(std::vector<Workload> workloads, const ScenarioContext& context);

// fault_scenarios.cc
enum class FaultLoad : uint8_t { kMain, kOnlyReads };
Result<Measurement> measure_disk_outage(FaultLoad load, const ScenarioContext& context);
Result<Measurement> measure_slow_disk(FaultLoad load, const ScenarioContext& context);
Result<Measurement> measure_catch_up(const ScenarioContext& context);
Result<Measurement> measure_controller_loss(const ScenarioContext& context);
Result<Measurement> measure_rebuild_crash(const ScenarioContext& context);

// throughput_scenarios.cc
Result<SteadyResult> run_steady_load(BenchmarkSet& set, std::vector<Workload> workloads, Duration duration);
// A closed loop of writes that saturates the set.
Workload make_sustained_load(const BenchmarkSet& set);
Result<Measurement> measure_low_rate(const ScenarioContext& context);
Result<Measurement> measure_latency_floor(const ScenarioContext& context);
Result<Measurement> measure_sustained_writes(const ScenarioContext& context);
Result<Measurement> measure_degraded_writes(const ScenarioContext& context);
Result<Measurement> measure_queue_depth_one(const ScenarioContext& context);
Result<Measurement> measure_sequential_writes(const ScenarioContext& context);
Result<Measurement> measure_sequential_reads(const ScenarioContext& context);
Result<Measurement> measure_hot_volume(const ScenarioContext& context);
Result<Measurement> measure_bulk_writer(const ScenarioContext& context);
Result<Measurement> measure_overload(const ScenarioContext& context);

// variant_scenarios.cc
Result<Measurement> measure_uncached_rebuild(const ScenarioContext& context);
Result<Measurement> measure_snapshots(const ScenarioContext& context);
Result<Measurement> measure_small_machine(const ScenarioContext& context);
Result<Measurement> measure_sata_disks(const ScenarioContext& context);
Result<Measurement> measure_slow_link(const ScenarioContext& context);
Result<Measurement> measure_local_disk_hang(const ScenarioContext& context);
Result<Measurement> measure_tls(const ScenarioContext& context);

// backup_scenario.cc
Result<Measurement> measure_backup(const ScenarioContext& context);

// Fails if a block was wrong or a request failed.
Status check_load_totals(const LoadTotals& totals);
// For scenarios that report failed requests as a missed target.
Status check_no_wrong_blocks(const LoadTotals& totals);

}  // namespace ecvol
