// Reed-Solomon coding over GF(2^8) with a Cauchy matrix, from ISA-L, whose kernels it uses unless the processor has
// GFNI.
#pragma once

#include <array>
#include <vector>

#include "engine/format/layout.h"

namespace ecvol {

// Buffers by position.
using CodewordBuffers = std::array<uint8_t*, kMaxMemberCount>;

// Thread-safe. Positions 0 to data_count - 1 are data, and the following ones parity.
class ErasureCode {
 public:
  ErasureCode(uint32_t data_count, uint32_t parity_count) : data_count_(data_count), parity_count_(parity_count) {}

  // Computes the `targets` positions into `outputs` from the data_count `sources` positions of `inputs`.
  void compute_positions(size_t length, BitMask sources, const CodewordBuffers& inputs, BitMask targets,
                         const CodewordBuffers& outputs) const;
  // Adds the contribution of one data block to the `parities` positions. Adding it again removes it.
  void add_to_parity(uint32_t data_position, const uint8_t* data, BitMask parities,
                     const CodewordBuffers& buffers) const;
  // Adds the contribution of `position`, one of the data_count `sources`, to the `targets` positions of `sums`. Sums
  // that start as zeros are the content of those positions once every source is added.
  void add_to_sums(size_t length, BitMask sources, uint32_t position, const uint8_t* data, BitMask targets,
                   const CodewordBuffers& sums) const;
  // The matrix of compute_positions(): for each of `targets`, the factors of the `sources`.
  std::vector<uint8_t> compute_coefficients(BitMask sources, BitMask targets) const;

 private:
  // One matrix, in the forms of both kernels.
  struct Tables {
    std::vector<uint8_t> isal;
    std::vector<uint64_t> gfni;
  };

  Tables& get_tables(BitMask sources, BitMask targets) const;

  uint32_t data_count_;
  uint32_t parity_count_;
};

}  // namespace ecvol
