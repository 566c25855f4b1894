#include "tools/workload/zipf_sampler.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

namespace ecvol {
namespace {

constexpr double kAreaExponent = 1 - ZipfSampler::kExponent;

// An antiderivative of x^-kExponent.
double compute_area(double position) {
  return std::pow(position, kAreaExponent) / kAreaExponent;
}

double invert_area(double area) {
  return std::pow(area * kAreaExponent, 1 / kAreaExponent);
}

uint64_t find_coprime_stride(uint64_t item_count) {
  auto stride = static_cast<uint64_t>(static_cast<double>(item_count) / std::numbers::phi);
  while (std::gcd(stride, item_count) != 1) ++stride;
  return stride;
}

}  // namespace

ZipfSampler::ZipfSampler(uint64_t item_count)
    : item_count_(item_count),
      stride_(find_coprime_stride(item_count)),
      min_area_(compute_area(1.5) - 1),
      max_area_(compute_area(static_cast<double>(item_count) + 0.5)) {}

uint64_t ZipfSampler::draw_rank(Random& random) const {
  while (true) {
    // The area over [k - 0.5, k + 0.5] is at least k^-kExponent, and exactly that much of it is accepted.
    const double area = min_area_ + random.draw_fraction() * (max_area_ - min_area_);
    const double position = invert_area(area);
    const double nearest = std::clamp(std::round(position), 1.0, static_cast<double>(item_count_));
    if (position >= nearest || area >= compute_area(nearest + 0.5) - std::pow(nearest, -kExponent)) {
      return static_cast<uint64_t>(nearest) - 1;
    }
  }
}

uint64_t ZipfSampler::draw_item(Random& random, uint64_t rotation) const {
  return static_cast<uint64_t>((static_cast<__uint128_t>(draw_rank(random)) * stride_ + rotation) % item_count_);
}

}  // namespace ecvol
