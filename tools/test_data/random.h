// Seeded random numbers (SplitMix64) for the simulator and the test tools. The sequence is the same with every standard
// library.
#pragma once

#include <cmath>
#include <cstdint>
#include <initializer_list>
#include <numeric>
#include <utility>
#include <vector>

#include "base/executor.h"
#include "base/mix_bits.h"

namespace ecvol {

class Random {
 public:
  explicit Random(uint64_t seed) : state_(mix_bits(seed)) {}

  uint64_t draw_bits() { return mix_bits(state_ += 0x9e3779b97f4a7c15); }
  uint64_t draw_below(uint64_t limit) { return draw_bits() % limit; }
  // Both bounds are inclusive.
  uint64_t draw_between(uint64_t minimum, uint64_t maximum) { return minimum + draw_below(maximum - minimum + 1); }
  bool draw_one_in(uint64_t count) { return draw_below(count) == 0; }
  bool draw_chance(uint32_t percent) { return draw_below(100) < percent; }
  // In [0, 1).
  double draw_fraction() { return static_cast<double>(draw_bits() >> 11) * 0x1p-53; }
  double draw_exponential(double mean) { return -mean * std::log(1 - draw_fraction()); }
  Duration draw_duration(Duration minimum, Duration maximum) {
    return Duration(draw_between(minimum.count(), maximum.count()));
  }

  template <typename T>
  T draw_choice(std::initializer_list<T> choices) {
    return choices.begin()[draw_below(choices.size())];
  }
  template <typename T>
  const T& draw_element(const std::vector<T>& elements) {
    return elements[draw_below(elements.size())];
  }
  // Returns an index of `weights`, with a probability in proportion to its weight.
  size_t draw_weighted_index(const std::vector<uint32_t>& weights) {
    uint64_t remainder = draw_below(std::reduce(weights.begin(), weights.end(), uint64_t{0}));
    size_t index = 0;
    while (remainder >= weights[index]) remainder -= weights[index++];
    return index;
  }
  template <typename T>
  void shuffle_elements(std::vector<T>& elements) {
    for (size_t count = elements.size(); count > 1; --count)
      std::swap(elements[count - 1], elements[draw_below(count)]);
  }

 private:
  uint64_t state_;
};

}  // namespace ecvol
