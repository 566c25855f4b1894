#include "tools/bench/report.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <cmath>

#include "tools/bench/scenario.h"

namespace ecvol {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LatencySample, seconds, writes_per_second, write_p50_ms, write_p99_ms, read_p99_ms,
                                   max_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LoadTotals, checked_block_count, wrong_block_count, failed_request_count,
                                   dropped_request_count, reconnect_count, first_problems)

namespace {

constexpr size_t kMaxSummaryLength = 1990;
constexpr size_t kMaxNoteLength = 200;
constexpr double kNoisyFloorMs = 0.5;
constexpr double kMinListedCoreCount = 0.05;

struct MetricSeries {
  Metric median;
  std::vector<double> values;

  bool is_missed() const { return median.target && !median.target->is_met_by(median.value); }
};

struct Headline {
  double gb_per_second = 0;  // Of the worse distribution.
  bool is_valid = true;
};

// With an even number of runs, the median is the worse of the two middle values.
std::vector<MetricSeries> collect_series(const ScenarioResult& result) {
  std::vector<MetricSeries> all_series;
  for (const Metric& metric : result.runs.front().metrics) {
    MetricSeries& series = all_series.emplace_back(MetricSeries{.median = metric});
    for (const Measurement& run : result.runs) {
      const auto match = std::ranges::find(run.metrics, metric.name, &Metric::name);
      if (match != run.metrics.end()) series.values.push_back(match->value);
    }
    std::vector<double> sorted = series.values;
    std::ranges::sort(sorted);
    const bool is_higher_better = metric.target ? metric.target->is_minimum : metric.name.ends_with("_per_second");
    series.median.value = sorted[(sorted.size() - (is_higher_better ? 1 : 0)) / 2];
  }
  return all_series;
}

std::optional<Headline> find_headline(const BenchmarkReport& report) {
  const std::optional<double> rate = report.find_rebuild_rate(kHeadlineScenarioName);
  if (!rate) return std::nullopt;
  Headline headline{*rate, report.status.ok() && report.read_back_count > 0 && report.totals.failed_request_count == 0};
  for (const ScenarioResult& result : report.scenarios) {
    if (result.scenario_name != kHeadlineScenarioName) continue;
    for (const MetricSeries& series : collect_series(result)) {
      // The rate and the bytes written have targets, but are no limit of the tenants.
      const bool is_tenant_limit =
          series.median.name != kHeadlineMetricName && series.median.name != "write_amplification";
      if (is_tenant_limit && series.is_missed()) headline.is_valid = false;
    }
  }
  return headline;
}

bool has_noisy_floor(const BenchmarkReport& report) {
  return std::ranges::any_of(report.scenarios, [](const ScenarioResult& result) {
    return result.scenario_name == "floor" && std::ranges::any_of(collect_series(result), [](const auto& series) {
             return series.median.name == "write_p99_ms" && series.median.value > kNoisyFloorMs;
           });
  });
}

std::string format_number(double value) {
  return std::abs(value) >= 100 ? fmt::format("{:.0f}", value) : fmt::format("{:.3g}", value);
}

Json format_scenario_json(const ScenarioResult& result) {
  Json document = {{"name", result.scenario_name}, {"distribution", result.distribution}};
  for (const MetricSeries& series : collect_series(result)) {
    Json& metric = document["metrics"][series.median.name] = {{"runs", series.values}, {"median", series.median.value}};
    if (const std::optional<Target>& target = series.median.target) {
      metric["target"] = {{target->is_minimum ? "minimum" : "maximum", target->limit}};
      metric["verdict"] = series.is_missed() ? "miss" : "pass";
    }
  }
  for (const Measurement& run : result.runs) {
    document["runs"].push_back({{"core_counts", run.core_counts},
                                {"counters", run.counters},
                                {"cycle_gb_per_second", run.cycle_gb_per_second},
                                {"latency_timeline", run.timeline.latencies}});
  }
  return document;
}

Json format_setup_json(const BenchmarkSetup& setup) {
  return {{"disk_size_bytes", setup.disk_size},
          {"disk_profile", setup.disk_profile},
          {"volume_count", setup.volume_count},
          {"writes_per_second", setup.writes_per_second},
          {"controller_settings", setup.controller_settings},
          {"load_cpus", setup.load_cpus},
          {"set_cpus", setup.set_cpus},
          {"healthy_seconds", to_seconds(setup.healthy_duration)},
          {"cycle_seconds", to_seconds(setup.cycle_duration)},
          {"scenario_seconds", to_seconds(setup.scenario_duration)},
          {"absence_seconds", to_seconds(setup.absence_duration)},
          {"run_count", setup.run_count},
          {"seed", setup.seed}};
}

// For example "controller=9.1 (destage=4.0 front=5.1) disks=8.2 (bulk=8.2)".
std::string format_core_counts(const std::map<std::string, double>& core_counts) {
  std::map<std::string, std::pair<double, std::vector<std::string>>> groups;
  for (const auto& [name, core_count] : core_counts) {
    const size_t separator = name.find('/');
    auto& [total, threads] = groups[name.substr(0, separator)];
    total += core_count;
    if (core_count < kMinListedCoreCount) continue;
    threads.push_back(fmt::format("{}={:.1f}", name.substr(separator + 1), core_count));
  }
  std::string text;
  for (const auto& [group, usage] : groups) {
    text += fmt::format(" {}={:.1f} ({})", group, usage.first, absl::StrJoin(usage.second, " "));
  }
  return text;
}

enum class SummaryDetail : uint8_t { kAllCores, kFirstCores, kTargets, kMisses };

bool is_listed(const MetricSeries& series, SummaryDetail detail) {
  if (series.is_missed()) return true;
  if (detail == SummaryDetail::kMisses || !series.median.is_in_summary) return false;
  return detail != SummaryDetail::kTargets || series.median.target.has_value();
}

std::string format_summary_body(const BenchmarkReport& report, SummaryDetail detail) {
  std::string text;
  bool has_cores = false;
  for (const ScenarioResult& result : report.scenarios) {
    std::string line;
    for (const MetricSeries& series : collect_series(result)) {
      if (!is_listed(series, detail)) continue;
      line += fmt::format(" {}={}{}", series.median.name, format_number(series.median.value),
                          series.is_missed() ? "!" : "");
    }
    if (!line.empty()) text += fmt::format("{}:{}\n", result.get_label(), line);
    const std::map<std::string, double>& core_counts = result.find_median_run().core_counts;
    if (core_counts.empty() || (std::exchange(has_cores, true) && detail != SummaryDetail::kAllCores)) continue;
    text += fmt::format("{} cores:{}\n", result.get_label(), format_core_counts(core_counts));
  }
  return text;
}

std::string format_summary_verdict(const BenchmarkReport& report) {
  std::string text;
  if (!report.deviations.empty()) {
    text += fmt::format("not the reference set-up: {:.{}}\n", absl::StrJoin(report.deviations, " "), kMaxNoteLength);
  }
  if (has_noisy_floor(report)) text += "the latency floor is above 0.5 ms: measure on a quieter machine too\n";
  if (!report.status.ok()) text += fmt::format("error: {:.{}}\n", get_message(report.status), kMaxNoteLength);
  text += fmt::format("missed_targets={} checked_blocks={} wrong_blocks={} failed_requests={} read_backs={} seed={}\n",
                      report.count_missed_targets(), report.totals.checked_block_count, report.totals.wrong_block_count,
                      report.totals.failed_request_count, report.read_back_count, report.setup.seed);
  if (const std::optional<double> rate = report.find_rebuild_rate(kUncachedScenarioName)) {
    text += fmt::format("without the checksum cache: {:.2f} GB/s\n", *rate);
  }
  if (const std::optional<Headline> headline = find_headline(report)) {
    text += fmt::format("rebuild_gb_per_second={:.2f} is_valid={}\n", headline->gb_per_second, headline->is_valid);
  }
  return text;
}

}  // namespace

std::string ScenarioResult::get_label() const {
  return distribution.empty() ? scenario_name : fmt::format("{}/{}", scenario_name, distribution);
}

const Measurement& ScenarioResult::find_median_run() const {
  for (const MetricSeries& series : collect_series(*this)) {
    if (!series.median.is_in_summary) continue;
    const size_t index = std::ranges::find(series.values, series.median.value) - series.values.begin();
    if (index < series.values.size()) return runs[index];
  }
  return runs.front();
}

void BenchmarkReport::add_measurement(std::string_view scenario_name, std::string_view distribution,
                                      Measurement measurement) {
  auto result = std::ranges::find_if(scenarios, [&](const ScenarioResult& candidate) {
    return candidate.scenario_name == scenario_name && candidate.distribution == distribution;
  });
  if (result == scenarios.end()) {
    result = scenarios.insert(result, {std::string(scenario_name), std::string(distribution), {}});
  }
  result->runs.push_back(std::move(measurement));
}

std::optional<double> BenchmarkReport::find_rebuild_rate(std::string_view scenario_name,
                                                         std::string_view distribution) const {
  std::optional<double> rate;
  for (const ScenarioResult& result : scenarios) {
    if (result.scenario_name != scenario_name || (!distribution.empty() && result.distribution != distribution))
      continue;
    for (const MetricSeries& series : collect_series(result)) {
      if (series.median.name == kHeadlineMetricName) rate = std::min(rate.value_or(HUGE_VAL), series.median.value);
    }
  }
  return rate;
}

size_t BenchmarkReport::count_missed_targets() const {
  size_t count = 0;
  for (const ScenarioResult& result : scenarios) {
    count += std::ranges::count_if(collect_series(result), &MetricSeries::is_missed);
  }
  return count;
}

Json format_report_json(const BenchmarkReport& report) {
  Json document = {{"setup", format_setup_json(report.setup)},
                   {"deviations", report.deviations},
                   {"scenarios", Json::array()},
                   {"totals", report.totals},
                   {"read_back_count", report.read_back_count},
                   {"missed_target_count", report.count_missed_targets()},
                   {"has_noisy_floor", has_noisy_floor(report)}};
  for (const ScenarioResult& result : report.scenarios) document["scenarios"].push_back(format_scenario_json(result));
  if (const std::optional<Headline> headline = find_headline(report)) {
    document["headline"] = {{"rebuild_gb_per_second", headline->gb_per_second}, {"is_valid", headline->is_valid}};
  }
  if (!report.status.ok()) document["error"] = get_message(report.status);
  return document;
}

std::string format_report_table(const BenchmarkReport& report) {
  std::string text;
  for (const ScenarioResult& result : report.scenarios) {
    text += fmt::format("{:<34}{:>9}{:>18}  runs\n", result.get_label(), "median", "target");
    for (const MetricSeries& series : collect_series(result)) {
      std::string verdict;
      if (const std::optional<Target>& target = series.median.target) {
        verdict = fmt::format("{} {} {}", target->is_minimum ? ">=" : "<=", format_number(target->limit),
                              series.is_missed() ? "MISS" : "pass");
      }
      text += fmt::format("  {:<32}{:>9}{:>18} ", series.median.name, format_number(series.median.value), verdict);
      for (const double value : series.values) text += " " + format_number(value);
      text += "\n";
    }
    const std::map<std::string, double>& core_counts = result.find_median_run().core_counts;
    if (!core_counts.empty()) text += fmt::format("  cores:{}\n", format_core_counts(core_counts));
  }
  return text;
}

std::string format_report_summary(const BenchmarkReport& report) {
  const std::string heading = "summary (medians; ! marks a missed target)\n";
  const std::string verdict = format_summary_verdict(report);
  const size_t max_body_length = kMaxSummaryLength - heading.size() - verdict.size();
  std::string body;
  for (const SummaryDetail detail :
       {SummaryDetail::kAllCores, SummaryDetail::kFirstCores, SummaryDetail::kTargets, SummaryDetail::kMisses}) {
    body = format_summary_body(report, detail);
    if (body.size() <= max_body_length) return absl::StrCat(heading, body, verdict);
  }
  body.erase(body.rfind('\n', max_body_length - 1) + 1);
  return absl::StrCat(heading, body, verdict);
}

}  // namespace ecvol
