#include "engine/rebuild/saturated_share.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace ecvol {
namespace {

constexpr Duration kSmoothingDuration = SaturatedShare::kMeasurementDuration / 2;
// If the windows' traffic has risen by less than this fraction of the tenants', the quotient would be noise.
constexpr double kMinRiseFraction = 0.15;
constexpr double kMaxConfirmingDifference = 0.25;

}  // namespace

void SaturatedShare::add_interval(Duration duration, Traffic traffic, bool is_in_force) {
  if (duration <= 0ns) return;
  const double seconds = to_seconds(duration);
  const double weight = 1 - std::exp(-seconds / to_seconds(kSmoothingDuration));
  rates_.tenant_bytes += weight * (traffic.tenant_bytes / seconds - rates_.tenant_bytes);
  rates_.window_bytes += weight * (traffic.window_bytes / seconds - rates_.window_bytes);
  remaining_duration_ -= duration;
  if (is_in_force && remaining_duration_ > 0ns) return;
  if (is_in_force && reference_rates_) return finish_measurement();
  if (!is_in_force) measured_ratio_.reset();
  reference_rates_ = rates_;
  remaining_duration_ = kMeasurementDuration;
}

double SaturatedShare::get_ratio() const {
  return measured_ratio_.value_or(kMinRatio) + (reference_rates_ ? kMaxRatio - kMinRatio : 0);
}

void SaturatedShare::finish_measurement() {
  const Traffic reference = *std::exchange(reference_rates_, std::nullopt);
  const double rise = rates_.window_bytes - reference.window_bytes;
  const double loss = reference.tenant_bytes - rates_.tenant_bytes;
  const bool has_cost = loss > 0 && rise > kMinRiseFraction * rates_.tenant_bytes;
  const double ratio = has_cost ? std::clamp(kMinRatio * rise / loss, kMinRatio, kMaxRatio) : kMaxRatio;
  const bool is_confirmed = measured_ratio_ && std::abs(ratio - *measured_ratio_) < kMaxConfirmingDifference;
  measured_ratio_ = ratio;
  remaining_duration_ = is_confirmed ? kConfirmedHoldDuration : kUnconfirmedHoldDuration;
}

}  // namespace ecvol
