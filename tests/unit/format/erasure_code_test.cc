// The use of ISA-L against a scalar implementation of the code that the on-disk format specifies.
#include "engine/format/erasure_code.h"

#include <gtest/gtest.h>

#include <random>

#include "unit/format/galois_field.h"

namespace ecvol {
namespace {

using Codeword = std::vector<std::vector<uint8_t>>;

CodewordBuffers get_buffers(Codeword& codeword) {
  CodewordBuffers buffers{};
  for (size_t position = 0; position < codeword.size(); ++position) buffers[position] = codeword[position].data();
  return buffers;
}

// The parameter is the data count and the parity count.
class ErasureCodeTest : public testing::TestWithParam<std::pair<uint32_t, uint32_t>> {
 protected:
  ErasureCodeTest() {
    std::mt19937 generator(data_count);
    for (uint32_t position = 0; position < data_count; ++position) {
      for (uint8_t& byte : expected[position]) byte = generator();
      for (const uint32_t parity : parities) {
        const uint8_t coefficient = invert_element(parity ^ position);
        for (size_t index = 0; index < kBlockSize; ++index) {
          expected[parity][index] ^= multiply_elements(coefficient, expected[position][index]);
        }
      }
    }
  }

  Codeword make_zero_codeword() const { return Codeword(positions.get_count(), std::vector<uint8_t>(kBlockSize)); }

  const uint32_t data_count = GetParam().first;
  const uint32_t parity_count = GetParam().second;
  const BitMask positions = BitMask::make_prefix(data_count + parity_count);
  const BitMask parities = positions - BitMask::make_prefix(data_count);
  const ErasureCode code{data_count, parity_count};
  Codeword expected = make_zero_codeword();
};
INSTANTIATE_TEST_SUITE_P(Geometries, ErasureCodeTest,
                         testing::Values(std::pair(2, 1), std::pair(4, 2), std::pair(5, 3), std::pair(8, 4)));

TEST_P(ErasureCodeTest, RecoversEveryErasurePattern) {
  for (BitMask erased; erased.bits <= positions.bits; ++erased.bits) {
    if (erased.get_count() > parity_count) continue;
    Codeword actual = expected;
    for (const uint32_t position : erased) actual[position].assign(kBlockSize, 0xff);
    const CodewordBuffers buffers = get_buffers(actual);
    code.compute_positions(kBlockSize, (positions - erased).take_lowest(data_count), buffers, erased, buffers);
    ASSERT_TRUE(actual == expected) << "erased=" << erased.bits;
  }
}

TEST_P(ErasureCodeTest, AccumulatesParityOneBlockAtATime) {
  Codeword actual = expected;
  for (const uint32_t parity : parities) actual[parity].assign(kBlockSize, 0);
  for (const uint32_t position : positions - parities) {
    code.add_to_parity(position, actual[position].data(), parities, get_buffers(actual));
  }
  EXPECT_TRUE(actual == expected);
}

// A length that is no multiple of 64 bytes goes to ISA-L on every processor.
TEST_P(ErasureCodeTest, BothKernelsAgree) {
  for (const size_t length : {kBlockSize - 1, kBlockSize - 64}) {
    Codeword actual = expected;
    for (const uint32_t parity : parities) std::fill_n(actual[parity].begin(), length, 0);
    code.compute_positions(length, positions - parities, get_buffers(actual), parities, get_buffers(actual));
    EXPECT_TRUE(actual == expected) << "length=" << length;
    for (const uint32_t parity : parities) std::fill_n(actual[parity].begin(), length, 0);
    for (const uint32_t source : positions - parities)
      code.add_to_sums(length, positions - parities, source, actual[source].data(), parities, get_buffers(actual));
    EXPECT_TRUE(actual == expected) << "length=" << length;
  }
}

TEST_P(ErasureCodeTest, SumsAreTheTarget) {
  for (const uint32_t target : positions) {
    const BitMask targets = BitMask::make_single(target);
    const BitMask sources = (positions - targets).take_lowest(data_count);
    Codeword sums = make_zero_codeword();
    for (const uint32_t source : sources)
      code.add_to_sums(kBlockSize, sources, source, expected[source].data(), targets, get_buffers(sums));
    Codeword expected_sums = make_zero_codeword();
    expected_sums[target] = expected[target];
    EXPECT_TRUE(sums == expected_sums) << "target=" << target;
  }
}

}  // namespace
}  // namespace ecvol
