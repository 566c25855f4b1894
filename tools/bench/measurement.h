// The results of one run of one scenario.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "tools/workload/load_generator.h"

namespace ecvol {

struct Target {
  double limit = 0;
  bool is_minimum = false;

  bool is_met_by(double value) const { return is_minimum ? value >= limit : value <= limit; }
};

inline Target require_at_least(double limit) {
  return {limit, true};
}

inline Target require_at_most(double limit) {
  return {limit, false};
}

struct Metric {
  std::string name;  // Ends with the unit.
  double value = 0;
  std::optional<Target> target;
  bool is_in_summary = false;  // A missed target is in the summary anyway.
};

// Times count from the start of the load. Latencies are those of the requests that completed in the interval.
struct LatencySample {
  double seconds = 0;
  double writes_per_second = 0;
  double write_p50_ms = 0;
  double write_p99_ms = 0;
  double read_p99_ms = 0;
  double max_ms = 0;
};

struct ProgressSample {
  double seconds = 0;
  double backlog_mib = 0;
  bool is_healthy = false;
  // Fractions of the stripe area of the member that is rebuilding, or zero.
  double cursor_fraction = 0;
  double checkpoint_fraction = 0;
};

// One printed line of `ecvol-bench real-size`. docs/benchmark.md defines the fields.
struct IntervalSample {
  double seconds = 0;  // Of the interval's end.
  std::string phase;
  double writes_per_second = 0;
  double reads_per_second = 0;
  double write_p50_ms = 0;
  double write_p99_ms = 0;
  double read_p99_ms = 0;
  double max_ms = 0;
  double gb_per_second = 0;
  double cursor_percent = 0;
  double log_percent = 0;
  double backlog_mib = 0;
  double memory_gib = 0;
  double cache_gib = 0;
  double write_amplification = 0;
  double controller_core_count = 0;
  double steal_core_count = 0;
};

struct Timeline {
  std::vector<LatencySample> latencies;
  std::vector<ProgressSample> progress;
};

struct Measurement {
  std::vector<Metric> metrics;
  std::map<std::string, double> core_counts;  // By process group and thread name, in the scenario's main phase.
  std::map<std::string, uint64_t> counters;   // The increase of the controller's counters.
  std::vector<double> cycle_gb_per_second;
  Timeline timeline;

  void add_detail(std::string name, double value) { metrics.push_back({.name = std::move(name), .value = value}); }
  void add_result(std::string name, double value, std::optional<Target> target = std::nullopt) {
    metrics.push_back({std::move(name), value, target, true});
  }
  // Adds `prefix` + write_p50_ms, write_p99_ms, read_p99_ms, p999_ms and max_ms as details.
  void add_latencies(const std::string& prefix, const RequestStatistics& statistics);
  // Adds the increases of failed_request_count and dropped_request_count, each with a target of 0.
  void add_request_errors(const LoadTotals& first_totals, const LoadTotals& last_totals);
  // The metric must exist.
  double get_value(std::string_view name) const;
  // The sum of core_counts over the threads of one process group.
  double count_cores(std::string_view group) const;
  // Turns the existing metric `name` into a result.
  void promote_metric(std::string_view name, std::optional<Target> target = std::nullopt);
};

double to_milliseconds(Duration duration);
// The larger of the reads' and the writes' quantile.
double get_worse_quantile_ms(const RequestStatistics& statistics, double quantile);

}  // namespace ecvol
