// The benchmark's scenarios. docs/benchmark.md describes each one.
#pragma once

#include <functional>
#include <string_view>
#include <vector>

#include "tools/bench/benchmark_set.h"
#include "tools/bench/measurement.h"

namespace ecvol {

inline constexpr std::string_view kHeadlineScenarioName = "rebuild";
inline constexpr std::string_view kHeadlineMetricName = "gb_per_second";

struct ScenarioContext {
  const BenchmarkSetup& setup;
  // Healthy and idle; a scenario leaves all its members running. Only for SetUsage::kShared.
  BenchmarkSet* set = nullptr;
  AccessPattern pattern = AccessPattern::kUniform;
  std::filesystem::path unused_directory;  // For SetUsage::kOwn.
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

// In the order in which they run.
const std::vector<Scenario>& list_scenarios();

// rebuild_scenarios.cc
Result<Measurement> measure_loaded_rebuild(const ScenarioContext& context);
Result<Measurement> measure_idle_rebuild(const ScenarioContext& context);
Result<Measurement> measure_cursor_writer(const ScenarioContext& context);
// `workloads` have the rates of the reference set-up.
Result<Measurement> measure_traffic_shape(std::vector<Workload> workloads, const ScenarioContext& context);

// fault_scenarios.cc
Result<Measurement> measure_disk_outage(const ScenarioContext& context);
Result<Measurement> measure_catch_up(const ScenarioContext& context);
Result<Measurement> measure_controller_loss(const ScenarioContext& context);
Result<Measurement> measure_rebuild_crash(const ScenarioContext& context);

// throughput_scenarios.cc
Result<Measurement> measure_latency_floor(const ScenarioContext& context);
Result<Measurement> measure_sustained_writes(const ScenarioContext& context);
Result<Measurement> measure_degraded_writes(const ScenarioContext& context);
Result<Measurement> measure_queue_depth_one(const ScenarioContext& context);
Result<Measurement> measure_sequential_writes(const ScenarioContext& context);
Result<Measurement> measure_sequential_reads(const ScenarioContext& context);
Result<Measurement> measure_hot_volume(const ScenarioContext& context);
Result<Measurement> measure_bulk_writer(const ScenarioContext& context);
Result<Measurement> measure_overload(const ScenarioContext& context);
Result<Measurement> measure_large_set(const ScenarioContext& context);

// Fails if a block was wrong or a request failed.
Status check_load_totals(const LoadTotals& totals);
// For scenarios that report failed requests as a missed target.
Status check_no_wrong_blocks(const LoadTotals& totals);

}  // namespace ecvol
