#include "engine/rebuild/saturated_share.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace ecvol {
namespace {

// The tenants take all of `capacity_` that the windows leave, and a byte of a window displaces `cost_` of their bytes.
class SaturatedShareTest : public testing::Test {
 protected:
  static constexpr Duration kInterval = 10ms;

  // Returns the mean ratio. Outside saturation the windows have `usual_ratio`.
  double run_intervals(Duration duration, bool is_in_force = true, double usual_ratio = SaturatedShare::kMinRatio) {
    double ratio_sum = 0;
    const int64_t interval_count = duration / kInterval;
    for (int64_t index = 0; index < interval_count; ++index) {
      const double ratio = is_in_force ? share_.get_ratio() : usual_ratio;
      const double tenant_bytes = capacity_ * to_seconds(kInterval) / (1 + cost_ * ratio);
      share_.add_interval(kInterval, {tenant_bytes, ratio * tenant_bytes}, is_in_force);
      ratio_sum += ratio;
    }
    return ratio_sum / static_cast<double>(interval_count);
  }

  SaturatedShare share_;
  double capacity_ = 1e9;
  double cost_ = 1;
};

TEST_F(SaturatedShareTest, RatioGivesAThirdOfTheResourceWithinItsBounds) {
  for (const double usual_ratio : {0.0, SaturatedShare::kMinRatio}) {
    for (const double cost : {0.0, 0.1, 0.35, 0.6, 0.8, 1.0, 1.5}) {
      cost_ = cost;
      run_intervals(5s, /*is_in_force=*/false, usual_ratio);
      const double expected_ratio =
          std::clamp(SaturatedShare::kMinRatio / std::max(cost, 0.01), 0.5, SaturatedShare::kMaxRatio);
      const double ratio = run_intervals(100s);
      EXPECT_GT(ratio, expected_ratio - 0.01) << "cost=" << cost << " usual_ratio=" << usual_ratio;
      EXPECT_LT(ratio, expected_ratio + 0.1) << "cost=" << cost << " usual_ratio=" << usual_ratio;
    }
  }
}

TEST_F(SaturatedShareTest, BurstBeforeTheSaturationLowersTheRatioOnlyBriefly) {
  cost_ = 0.1;
  run_intervals(5s, /*is_in_force=*/false, /*usual_ratio=*/0);
  capacity_ /= 2;
  run_intervals(SaturatedShare::kMeasurementDuration);
  ASSERT_LT(share_.get_ratio(), 0.8);
  run_intervals(SaturatedShare::kUnconfirmedHoldDuration);
  EXPECT_GE(run_intervals(16s), SaturatedShare::kMaxRatio);
}

TEST_F(SaturatedShareTest, RatioRisesAfterTheLoadHasBecomeCheapToDisplace) {
  run_intervals(5s, /*is_in_force=*/false);
  run_intervals(5s);
  ASSERT_LT(share_.get_ratio(), 0.55);
  cost_ = 0.1;
  run_intervals(SaturatedShare::kConfirmedHoldDuration);
  EXPECT_GE(run_intervals(16s), SaturatedShare::kMaxRatio);
}

TEST_F(SaturatedShareTest, RatioFallsAfterTheLoadHasBecomeCostlyToDisplace) {
  cost_ = 0.1;
  run_intervals(5s, /*is_in_force=*/false);
  ASSERT_GE(run_intervals(5s), SaturatedShare::kMaxRatio);
  cost_ = 1;
  run_intervals(SaturatedShare::kConfirmedHoldDuration + SaturatedShare::kMeasurementDuration);
  EXPECT_LT(run_intervals(60s), 0.6);
}

}  // namespace
}  // namespace ecvol
