// Compares the tenants' latencies with those that the same load has without a rebuild.
#pragma once

#include <array>
#include <optional>

#include "base/latency_histogram.h"

namespace ecvol {

// Of reads, small writes and large writes. Each kind has a baseline of its own, so a change of the mix changes no
// target.
using TenantLatencies = std::array<LatencyHistogram, 3>;

struct MeanLatencies {
  Duration measured{};
  Duration baseline{};  // Of the same mix of requests.
};

class LatencyMonitor {
 public:
  // The baseline is this quantile. A p99 of a short interval mostly shows stalls that the rebuild did not cause, and
  // windows that are always in flight raise all quantiles by about the same factor (journal/pacer.md).
  static constexpr double kBaselineQuantile = 0.9;
  static constexpr uint64_t kMinBaselineSampleCount = 16;

  // `totals` count from any fixed time. The other methods describe the requests between the last two calls.
  void end_interval(const TenantLatencies& totals);
  uint64_t get_request_count() const;
  // Both return a share of the requests, which is zero without requests.
  double get_share_above(Duration latency) const;
  // A kind of request that has no baseline yet counts as above it.
  double get_share_above_baseline(double factor) const;
  // Of the requests whose kind has a baseline, or nothing if there is none.
  std::optional<MeanLatencies> get_means() const;
  // The share of the requests that would be in the tail without a rebuild too, as when threads are preempted.
  double get_baseline_tail_share() const;
  // The rebuild did not disturb the interval. The tail is above `tail_factor` times the baseline.
  void add_to_baseline(double tail_factor);

 private:
  template <typename GetLimit>
  double get_share_above_limits(GetLimit get_limit) const;

  struct Baseline {
    LatencyHistogram pending;  // Too few samples for a measurement.
    // The median of the last three counts, so that one stall or outage does not raise the target.
    std::optional<std::array<Duration, 3>> quantiles;
    Duration latency{};
    // Both are smoothed over the measurements.
    Duration mean{};
    double tail_share = 0;
  };

  TenantLatencies totals_;
  TenantLatencies interval_;
  std::array<Baseline, std::tuple_size_v<TenantLatencies>> baselines_;
};

}  // namespace ecvol
