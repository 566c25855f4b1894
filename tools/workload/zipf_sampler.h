// Skewed choices of volumes and blocks.
#pragma once

#include "tools/test_data/random.h"

namespace ecvol {

// Zipf with exponent 0.99 in constant time and memory, by rejection-inversion (Hormann and Derflinger, 1996).
// absl::zipf_distribution needs an exponent above 1.
class ZipfSampler {
 public:
  static constexpr double kExponent = 0.99;

  explicit ZipfSampler(uint64_t item_count);
  // Rank 0 is the most frequent.
  uint64_t draw_rank(Random& random) const;
  // Maps the rank to an item by a permutation that scatters neighbours and that `rotation` selects.
  uint64_t draw_item(Random& random, uint64_t rotation) const;

 private:
  uint64_t item_count_;
  uint64_t stride_;  // Coprime with item_count_.
  double min_area_;
  double max_area_;
};

}  // namespace ecvol
