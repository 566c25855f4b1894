// The simulator's only source of randomness. It gives the same sequence with every standard library.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <utility>
#include <vector>

#include "base/executor.h"
#include "base/mix_bits.h"

namespace ecvol::simulator {

class Random {
 public:
  explicit Random(uint64_t seed) : state_(mix_bits(seed)) {}

  uint64_t draw_bits() { return mix_bits(state_ += 0x9e3779b97f4a7c15); }
  uint64_t draw_below(uint64_t limit) { return draw_bits() % limit; }
  // Both bounds are inclusive.
  uint64_t draw_between(uint64_t minimum, uint64_t maximum) { return minimum + draw_below(maximum - minimum + 1); }
  bool draw_one_in(uint64_t count) { return draw_below(count) == 0; }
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
  template <typename T>
  void shuffle_elements(std::vector<T>& elements) {
    for (size_t count = elements.size(); count > 1; --count)
      std::swap(elements[count - 1], elements[draw_below(count)]);
  }

 private:
  uint64_t state_;
};

}  // namespace ecvol::simulator
