// A set of small indexes.
#pragma once

#include <bit>
#include <cstdint>

namespace ecvol {

// Holds indexes below 64 and iterates over them in ascending order.
struct BitMask {
  struct Iterator {
    uint32_t operator*() const { return std::countr_zero(remaining); }
    void operator++() { remaining &= remaining - 1; }
    bool operator==(const Iterator&) const = default;
    uint64_t remaining;
  };

  static constexpr BitMask make_single(uint32_t index) { return {uint64_t{1} << index}; }
  // The indexes 0 to count - 1. `count` is below 64.
  static constexpr BitMask make_prefix(uint32_t count) { return {(uint64_t{1} << count) - 1}; }

  Iterator begin() const { return {bits}; }
  Iterator end() const { return {0}; }
  bool is_empty() const { return bits == 0; }
  uint32_t get_count() const { return std::popcount(bits); }
  bool contains(uint32_t index) const { return ((bits >> index) & 1) != 0; }
  bool contains_all(BitMask other) const { return (other.bits & ~bits) == 0; }
  void insert(uint32_t index) { bits |= uint64_t{1} << index; }
  void erase(uint32_t index) { bits &= ~(uint64_t{1} << index); }
  // The `count` lowest indexes.
  BitMask take_lowest(uint32_t count) const {
    uint64_t rest = bits;
    for (; count > 0 && rest != 0; --count) rest &= rest - 1;
    return {bits & ~rest};
  }

  BitMask operator|(BitMask other) const { return {bits | other.bits}; }
  BitMask operator&(BitMask other) const { return {bits & other.bits}; }
  BitMask operator-(BitMask other) const { return {bits & ~other.bits}; }
  bool operator==(const BitMask&) const = default;
  static void visit_fields(auto& self, auto& archive) { archive(self.bits); }

  uint64_t bits = 0;
};

}  // namespace ecvol
