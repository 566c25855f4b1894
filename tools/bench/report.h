// The results of all runs, as JSON and as text.
#pragma once

#include "admin/json.h"
#include "tools/bench/measurement.h"
#include "tools/bench/setup.h"
#include "tools/workload/load_generator.h"

namespace ecvol {

struct ScenarioResult {
  std::string scenario_name;
  std::string distribution;  // Empty for a scenario without distributions.
  std::vector<Measurement> runs;

  std::string get_label() const;
  // The run with the median of the first metric that is in the summary.
  const Measurement& find_median_run() const;
};

struct BenchmarkReport {
  BenchmarkSetup setup;
  std::vector<std::string> deviations;
  std::vector<ScenarioResult> scenarios;
  LoadTotals totals;  // Of the shared set's generator.
  uint32_t read_back_count = 0;
  Status status;  // The error that ended the benchmark.

  void add_measurement(std::string_view scenario_name, std::string_view distribution, Measurement measurement);
  // The median of a scenario's kHeadlineMetricName. An empty `distribution` selects the worse one.
  std::optional<double> find_rebuild_rate(std::string_view scenario_name, std::string_view distribution = {}) const;
  size_t count_missed_targets() const;
};

Json format_report_json(const BenchmarkReport& report);
// Every metric of every run.
std::string format_report_table(const BenchmarkReport& report);
// Medians, in fewer than 2,000 characters.
std::string format_report_summary(const BenchmarkReport& report);

}  // namespace ecvol
