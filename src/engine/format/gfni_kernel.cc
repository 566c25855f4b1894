#include "engine/format/gfni_kernel.h"

#include <immintrin.h>
#include <isa-l/erasure_code.h>

namespace ecvol {
namespace {

constexpr size_t kPageSize = 4096;

// Four vectors for each input hide the latency of the instructions, and fetch four cache lines at once.
template <size_t kOutputCount, size_t kVectorCount>
__attribute__((target("avx512f,avx512bw,gfni"))) void multiply_range(size_t begin, size_t end, const uint64_t* matrices,
                                                                     size_t matrix_width,
                                                                     std::span<const uint8_t* const> inputs,
                                                                     uint8_t* const* outputs, bool accumulates) {
  // Inputs that a drive has written are in no cache, and the processor's own prefetch stops at each page.
  const size_t prefetch_distance = inputs.size() == 1 ? kPageSize : 1024;
  for (size_t offset = begin; offset < end; offset += kVectorCount * kGfniVectorSize) {
    const bool prefetches = offset + prefetch_distance < end;
    // The second-level cache has more misses in flight than the first.
    const bool prefetches_next_page = inputs.size() != 1 && offset + kPageSize < end;
    __m512i sums[kOutputCount][kVectorCount];
    for (size_t output = 0; output < kOutputCount; ++output) {
      for (size_t index = 0; index < kVectorCount; ++index) {
        sums[output][index] = accumulates ? _mm512_loadu_si512(outputs[output] + offset + index * kGfniVectorSize)
                                          : _mm512_setzero_si512();
      }
    }
    for (size_t input = 0; input < inputs.size(); ++input) {
      for (size_t index = 0; index < kVectorCount; ++index) {
        const uint8_t* const source = inputs[input] + offset + index * kGfniVectorSize;
        if (prefetches) _mm_prefetch(source + prefetch_distance, _MM_HINT_T0);
        if (prefetches_next_page) _mm_prefetch(source + kPageSize, _MM_HINT_T1);
        const __m512i data = _mm512_loadu_si512(source);
        for (size_t output = 0; output < kOutputCount; ++output) {
          __m512i matrix = _mm512_set1_epi64(static_cast<int64_t>(matrices[output * matrix_width + input]));
          // Keeps the matrix in a register. Clang 19 encodes a wrong displacement if it folds the broadcast.
          asm("" : "+v"(matrix));
          sums[output][index] = _mm512_xor_si512(sums[output][index], _mm512_gf2p8affine_epi64_epi8(data, matrix, 0));
        }
      }
    }
    for (size_t output = 0; output < kOutputCount; ++output) {
      for (size_t index = 0; index < kVectorCount; ++index)
        _mm512_storeu_si512(outputs[output] + offset + index * kGfniVectorSize, sums[output][index]);
    }
  }
}

template <size_t kOutputCount>
void multiply_outputs(size_t length, const uint64_t* matrices, size_t matrix_width,
                      std::span<const uint8_t* const> inputs, uint8_t* const* outputs, bool accumulates) {
  const size_t split = length - length % (4 * kGfniVectorSize);
  multiply_range<kOutputCount, 4>(0, split, matrices, matrix_width, inputs, outputs, accumulates);
  multiply_range<kOutputCount, 1>(split, length, matrices, matrix_width, inputs, outputs, accumulates);
}

}  // namespace

bool is_gfni_supported() {
  return __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("gfni");
}

uint64_t make_gfni_matrix(uint8_t coefficient) {
  // Byte 7 - i of the matrix selects the input bits whose sum is bit i of the product.
  uint64_t matrix = 0;
  for (unsigned input_bit = 0; input_bit < 8; ++input_bit) {
    const uint64_t product = gf_mul(coefficient, 1U << input_bit);
    for (unsigned output_bit = 0; output_bit < 8; ++output_bit)
      matrix |= (product >> output_bit & 1) << (8 * (7 - output_bit) + input_bit);
  }
  return matrix;
}

void multiply_with_gfni(size_t length, const uint64_t* matrices, size_t matrix_width,
                        std::span<const uint8_t* const> inputs, std::span<uint8_t* const> outputs, bool accumulates) {
  for (size_t first = 0; first < outputs.size(); first += 2) {
    const auto multiply = first + 1 < outputs.size() ? multiply_outputs<2> : multiply_outputs<1>;
    multiply(length, matrices + first * matrix_width, matrix_width, inputs, &outputs[first], accumulates);
  }
}

}  // namespace ecvol
