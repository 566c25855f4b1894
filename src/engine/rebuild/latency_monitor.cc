#include "engine/rebuild/latency_monitor.h"

#include <algorithm>

namespace ecvol {
namespace {

// A measurement is too short to contain more than a few preemptions.
constexpr double kTailSampleWeight = 0.25;

}  // namespace

void LatencyMonitor::end_interval(const TenantLatencies& totals) {
  interval_ = totals;
  for (size_t kind = 0; kind < totals.size(); ++kind) interval_[kind] -= totals_[kind];
  totals_ = totals;
}

uint64_t LatencyMonitor::get_request_count() const {
  uint64_t count = 0;
  for (const LatencyHistogram& histogram : interval_) count += histogram.get_count();
  return count;
}

template <typename GetLimit>
double LatencyMonitor::get_share_above_limits(GetLimit get_limit) const {
  const uint64_t request_count = get_request_count();
  uint64_t slow_count = request_count;
  for (size_t kind = 0; kind < interval_.size(); ++kind) slow_count -= interval_[kind].count_at_most(get_limit(kind));
  return static_cast<double>(slow_count) / static_cast<double>(std::max<uint64_t>(request_count, 1));
}

double LatencyMonitor::get_share_above(Duration latency) const {
  return get_share_above_limits([&](size_t) { return latency; });
}

double LatencyMonitor::get_share_above_baseline(double factor) const {
  return get_share_above_limits(
      [&](size_t kind) { return std::chrono::duration_cast<Duration>(baselines_[kind].latency * factor); });
}

std::optional<MeanLatencies> LatencyMonitor::get_means() const {
  MeanLatencies sums;
  int64_t request_count = 0;
  for (size_t kind = 0; kind < interval_.size(); ++kind) {
    if (!baselines_[kind].quantiles) continue;
    const auto kind_request_count = static_cast<int64_t>(interval_[kind].get_count());
    request_count += kind_request_count;
    sums.measured += std::chrono::duration_cast<Duration>(interval_[kind].get_sum());
    sums.baseline += kind_request_count * baselines_[kind].mean;
  }
  if (request_count == 0) return std::nullopt;
  return MeanLatencies{sums.measured / request_count, sums.baseline / request_count};
}

double LatencyMonitor::get_baseline_tail_share() const {
  double tail_count = 0;
  for (size_t kind = 0; kind < interval_.size(); ++kind)
    tail_count += baselines_[kind].tail_share * static_cast<double>(interval_[kind].get_count());
  return tail_count / static_cast<double>(std::max<uint64_t>(get_request_count(), 1));
}

void LatencyMonitor::add_to_baseline(double tail_factor) {
  for (size_t kind = 0; kind < interval_.size(); ++kind) {
    Baseline& baseline = baselines_[kind];
    baseline.pending += interval_[kind];
    if (baseline.pending.get_count() < kMinBaselineSampleCount) continue;
    const auto mean = std::chrono::duration_cast<Duration>(baseline.pending.get_sum() / baseline.pending.get_count());
    baseline.mean = baseline.quantiles ? (baseline.mean + mean) / 2 : mean;
    const LatencyHistogram samples = std::exchange(baseline.pending, {});
    const Duration latency = samples.get_quantile(kBaselineQuantile);
    const std::array<Duration, 3> previous = baseline.quantiles.value_or(std::array{latency, latency, latency});
    baseline.quantiles = {previous[1], previous[2], latency};
    baseline.latency = std::clamp(latency, std::min(previous[1], previous[2]), std::max(previous[1], previous[2]));
    const uint64_t tail_count =
        samples.get_count() -
        samples.count_at_most(std::chrono::duration_cast<Duration>(baseline.latency * tail_factor));
    // A larger share moves the quantile if it lasts, and is one stall otherwise.
    const double tail_share =
        std::min(static_cast<double>(tail_count) / static_cast<double>(samples.get_count()), 1 - kBaselineQuantile);
    baseline.tail_share += kTailSampleWeight * (tail_share - baseline.tail_share);
    // The load has become much lighter.
    if (latency < baseline.latency / 4)
      baseline = {.quantiles = std::array{latency, latency, latency}, .latency = latency, .mean = mean};
  }
}

}  // namespace ecvol
