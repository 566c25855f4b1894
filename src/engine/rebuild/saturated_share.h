// Chooses the rebuild's share of a saturated set from what a larger one costs the tenants (journal/pacer.md).
#pragma once

#include <optional>

#include "base/executor.h"

namespace ecvol {

// The ratios are bytes of the windows for each byte of the tenants. If a byte of a window displaces `cost` bytes of the
// tenants, then kMinRatio / cost gives the rebuild a third of the scarce resource. The cost is 1 on a link, and far
// lower where small requests saturate a drive or a CPU. It is measured by raising the ratio, so that no measurement
// suspends the share (R5).
class SaturatedShare {
 public:
  static constexpr double kMinRatio = 0.5;
  // This leaves the rebuild over a quarter of its idle rate where small requests saturate a drive or a CPU.
  static constexpr double kMaxRatio = 1.25;
  static constexpr Duration kMeasurementDuration = 1s;
  // The time until the next measurement. A change of the load falsifies one, so its result has to be confirmed.
  static constexpr Duration kUnconfirmedHoldDuration = 2s;
  static constexpr Duration kConfirmedHoldDuration = 16s;

  // Bytes of all disks, in total or per second.
  struct Traffic {
    double tenant_bytes = 0;
    double window_bytes = 0;
  };

  // `is_in_force` means that the set was saturated and had windows.
  void add_interval(Duration duration, Traffic traffic, bool is_in_force);
  double get_ratio() const;

 private:
  void finish_measurement();

  Traffic rates_;  // Smoothed.
  // The rates before the measurement in progress, or nothing while `measured_ratio_` is held.
  std::optional<Traffic> reference_rates_ = Traffic();
  std::optional<double> measured_ratio_;
  Duration remaining_duration_ = kMeasurementDuration;  // Of the measurement or the hold.
};

}  // namespace ecvol
