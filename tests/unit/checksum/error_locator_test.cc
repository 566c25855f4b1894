#include "engine/checksum/error_locator.h"

#include <gtest/gtest.h>

#include <cstring>
#include <random>
#include <set>

#include "engine/checksum/row_solver.h"

namespace ecvol {
namespace {

struct BlockRow {
  BlockRow() {
    for (size_t position = 0; position < blocks.size(); ++position) buffers[position] = blocks[position].data();
  }

  std::vector<std::array<uint8_t, kBlockSize>> blocks{kMaxMemberCount};
  CodewordBuffers buffers;
};

BitMask draw_positions(std::mt19937_64& random, BitMask positions, uint32_t count) {
  std::vector<uint32_t> values;
  for (const uint32_t position : positions) values.push_back(position);
  std::ranges::shuffle(values, random);
  BitMask result;
  for (const uint32_t position : std::span(values).first(count)) result.insert(position);
  return result;
}

std::set<uint64_t> decode_all_subsets(const ErasureCode& code, uint32_t data_count, const BlockRow& row,
                                      BitMask positions) {
  std::set<uint64_t> patterns;
  BlockRow decoded;
  visit_subsets(positions, data_count, [&](BitMask sources) {
    code.compute_positions(kBlockSize, sources, row.buffers, positions - sources, decoded.buffers);
    BitMask errors;
    for (const uint32_t position : positions - sources) {
      if (row.blocks[position] != decoded.blocks[position]) errors.insert(position);
    }
    if ((positions - errors).get_count() > data_count) patterns.insert(errors.bits);
    return true;
  });
  return patterns;
}

// The zero codeword stands for any, because the code is linear. Errors in one byte, and blocks of a second codeword,
// are linearly dependent and leave several patterns.
void add_random_errors(std::mt19937_64& random, const ErasureCode& code, uint32_t data_count, BitMask positions,
                       BlockRow& row) {
  const uint32_t max_error_count = std::min(positions.get_count(), kMaxParityCount + 1);
  const BitMask errors = draw_positions(random, positions, random() % (max_error_count + 1));
  if (random() % 3 == 0) {
    const BitMask sources = draw_positions(random, positions, data_count);
    BlockRow other;
    for (uint8_t& byte : other.blocks[*draw_positions(random, sources, 1).begin()]) byte = random();
    code.compute_positions(kBlockSize, sources, other.buffers, positions - sources, other.buffers);
    for (const uint32_t position : errors) row.blocks[position] = other.blocks[position];
    return;
  }
  const std::array<size_t, 4> offsets = {kBlockSize - 1, 0, 2048, 77};
  const size_t offset_count = 1 + random() % offsets.size();
  for (const uint32_t position : errors) {
    for (const size_t offset : std::span(offsets).first(offset_count)) row.blocks[position][offset] = random() % 4;
  }
}

TEST(ErrorLocatorTest, FindsThePatternsThatDecodingEverySubsetFinds) {
  std::mt19937_64 random(1);
  size_t ambiguous_count = 0;
  for (const auto& [data_count, parity_count] : {std::pair{1U, 1U}, {1U, 4U}, {3U, 2U}, {4U, 3U}, {2U, 4U}, {5U, 4U}}) {
    const ErasureCode code(data_count, parity_count);
    for (int round = 0; round < 400; ++round) {
      SCOPED_TRACE(testing::Message() << data_count << "+" << parity_count << " round=" << round);
      const uint32_t absent_count = random() % 2 == 0 ? 0 : random() % (parity_count + 1);
      const BitMask all = BitMask::make_prefix(data_count + parity_count);
      const BitMask positions = all - draw_positions(random, all, absent_count);
      BlockRow row;
      add_random_errors(random, code, data_count, positions, row);
      const BitMask sources = draw_positions(random, positions, data_count);
      const BlockRow decoded;
      code.compute_positions(kBlockSize, sources, row.buffers, positions - sources, decoded.buffers);
      std::multiset<uint64_t> patterns;
      for (const BitMask errors : list_error_patterns(code, row.buffers, sources, positions - sources, decoded.buffers))
        patterns.insert(errors.bits);
      const std::set<uint64_t> expected = decode_all_subsets(code, data_count, row, positions);
      ASSERT_EQ(patterns, std::multiset(expected.begin(), expected.end()));
      ambiguous_count += expected.size() > 1 ? 1 : 0;
    }
  }
  EXPECT_GT(ambiguous_count, 20);
}

}  // namespace
}  // namespace ecvol
