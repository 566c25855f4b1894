#include "tools/bench/measurement.h"

#include <algorithm>

#include "base/status.h"

namespace ecvol {

void Measurement::add_latencies(const std::string& prefix, const RequestStatistics& statistics) {
  if (statistics.writes.get_count() > 0) {
    add_detail(prefix + "write_p50_ms", to_milliseconds(statistics.writes.get_quantile(0.5)));
    add_detail(prefix + "write_p99_ms", to_milliseconds(statistics.writes.get_quantile(0.99)));
  }
  if (statistics.reads.get_count() > 0) {
    add_detail(prefix + "read_p99_ms", to_milliseconds(statistics.reads.get_quantile(0.99)));
  }
  add_detail(prefix + "p999_ms", get_worse_quantile_ms(statistics, 0.999));
  add_detail(prefix + "max_ms", get_worse_quantile_ms(statistics, 1));
}

void Measurement::add_request_errors(const LoadTotals& first_totals, const LoadTotals& last_totals) {
  for (const auto& [name, count] : {std::pair("failed_request_count", &LoadTotals::failed_request_count),
                                    std::pair("dropped_request_count", &LoadTotals::dropped_request_count)}) {
    const auto increase = static_cast<double>(last_totals.*count - first_totals.*count);
    metrics.push_back({.name = name, .value = increase, .target = require_at_most(0)});
  }
}

double Measurement::get_value(std::string_view name) const {
  const auto metric = std::ranges::find(metrics, name, &Metric::name);
  ECVOL_CHECK(metric != metrics.end());
  return metric->value;
}

double Measurement::count_cores(std::string_view group) const {
  double core_count = 0;
  for (const auto& [name, count] : core_counts) core_count += name.substr(0, name.find('/')) == group ? count : 0;
  return core_count;
}

void Measurement::promote_metric(std::string_view name, std::optional<Target> target) {
  auto metric = std::ranges::find(metrics, name, &Metric::name);
  // A latency without any completed request misses every target.
  if (metric == metrics.end()) {
    metric = metrics.insert(metric, {.name = std::string(name), .value = std::numeric_limits<double>::infinity()});
  }
  metric->target = target;
  metric->is_in_summary = true;
}

double to_milliseconds(Duration duration) {
  return to_seconds(duration) * 1000;
}

double get_worse_quantile_ms(const RequestStatistics& statistics, double quantile) {
  return to_milliseconds(std::max(statistics.writes.get_quantile(quantile), statistics.reads.get_quantile(quantile)));
}

}  // namespace ecvol
