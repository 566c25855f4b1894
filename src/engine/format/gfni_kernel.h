// Multiplication in GF(2^8) with AVX-512 and GFNI, which Debian 12's ISA-L does not use (journal/rebuild-kernels.md).
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace ecvol {

inline constexpr size_t kGfniVectorSize = 64;

bool is_gfni_supported();
// The bit matrix that multiplies a byte by `coefficient`.
uint64_t make_gfni_matrix(uint8_t coefficient);
// Sets each output to, or with `accumulates` adds to it, the sum of the inputs' products. The matrix for an output and
// an input is at `matrices[output * matrix_width + input]`. `length` is a multiple of kGfniVectorSize.
void multiply_with_gfni(size_t length, const uint64_t* matrices, size_t matrix_width,
                        std::span<const uint8_t* const> inputs, std::span<uint8_t* const> outputs, bool accumulates);

}  // namespace ecvol
