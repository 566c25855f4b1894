// RapidCheck generators that use their whole range from the first test case on.
#pragma once

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace ecvol {

inline uint64_t generate_below(uint64_t limit) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<uint64_t>(0, limit));
}

// `minimum` and `maximum` are inclusive.
inline uint32_t generate_between(uint32_t minimum, uint32_t maximum) {
  return minimum + generate_below(uint64_t{maximum} - minimum + 1);
}

// Every bit width is equally likely.
inline uint64_t generate_integer() {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::arbitrary<uint64_t>()) >> generate_below(64);
}

}  // namespace ecvol
