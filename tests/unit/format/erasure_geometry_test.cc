// The erasure code over all allowed geometries.
#include "engine/format/erasure_code.h"
#include "unit/base/generators.h"
#include "unit/format/example_set.h"
#include "unit/format/galois_field.h"

namespace ecvol {
namespace {

// Buffers of `length` bytes for every position.
struct GeometryCodeword {
  explicit GeometryCodeword(size_t length) : contents(kMaxMemberCount, std::vector<uint8_t>(length)) {
    for (uint32_t position = 0; position < kMaxMemberCount; ++position) buffers[position] = contents[position].data();
  }
  std::vector<std::vector<uint8_t>> contents;
  CodewordBuffers buffers;
};

struct EncodedRow : GeometryCodeword {
  EncodedRow(uint32_t data_count, uint32_t parity_count, size_t length)
      : GeometryCodeword(length),
        code(data_count, parity_count),
        data(BitMask::make_prefix(data_count)),
        all(BitMask::make_prefix(data_count + parity_count)) {
    for (const uint32_t position : data) fill_random_bytes(contents[position], position);
    code.compute_positions(length, data, buffers, all - data, buffers);
  }
  ErasureCode code;
  BitMask data;
  BitMask all;
};

// Calls `function` with every subset of `candidates` that has `count` elements.
template <typename Function>
void for_each_subset(BitMask candidates, uint32_t count, const Function& function, BitMask chosen = {}) {
  if (count == 0) return function(chosen);
  for (const uint32_t index : BitMask(candidates)) {
    candidates.erase(index);
    for_each_subset(candidates, count - 1, function, chosen | BitMask::make_single(index));
  }
}

void check_every_erasure_pattern(uint32_t data_count, uint32_t parity_count) {
  constexpr size_t kLength = 64;
  const EncodedRow row(data_count, parity_count, kLength);
  const GeometryCodeword decoded(kLength);
  for_each_subset(row.all, parity_count, [&](BitMask erased) {
    CodewordBuffers inputs = row.buffers;
    for (const uint32_t position : erased) std::memset(inputs[position] = decoded.buffers[position], 0, kLength);
    row.code.compute_positions(kLength, row.all - erased, inputs, erased, decoded.buffers);
    for (const uint32_t position : erased) {
      ASSERT_EQ(decoded.contents[position], row.contents[position])
          << data_count << "+" << parity_count << " erased=" << erased.bits;
    }
  });
}

// Whether Gaussian elimination finds the square `matrix` regular. Scaling a row avoids division.
bool is_invertible(std::vector<std::vector<uint8_t>> matrix) {
  for (size_t column = 0; column < matrix.size(); ++column) {
    const auto pivot = std::find_if(matrix.begin() + column, matrix.end(), [&](auto& row) { return row[column] != 0; });
    if (pivot == matrix.end()) return false;
    std::swap(*pivot, matrix[column]);
    for (std::vector<uint8_t>& row : std::span(matrix).subspan(column + 1)) {
      for (size_t index = matrix.size(); index-- > column;) {
        row[index] = multiply_elements(row[index], matrix[column][column]) ^
                     multiply_elements(matrix[column][index], row[column]);
      }
    }
  }
  return true;
}

// The parity rows of the generator matrix, found by encoding unit vectors.
std::vector<std::vector<uint8_t>> get_parity_rows(uint32_t data_count, uint32_t parity_count) {
  GeometryCodeword row(kMaxMemberCount);
  const BitMask data = BitMask::make_prefix(data_count);
  for (const uint32_t position : data) row.contents[position][position] = 1;
  ErasureCode(data_count, parity_count)
      .compute_positions(kMaxMemberCount, data, row.buffers, BitMask::make_prefix(data_count + parity_count) - data,
                         row.buffers);
  return {row.contents.begin() + data_count, row.contents.begin() + data_count + parity_count};
}

TEST(ErasureGeometryTest, UsesTheDocumentedCoefficients) {
  for (uint32_t data_count = 2; data_count < kMaxMemberCount; ++data_count) {
    const auto rows = get_parity_rows(data_count, std::min(kMaxParityCount, kMaxMemberCount - data_count));
    for (uint32_t parity = 0; parity < rows.size(); ++parity) {
      for (uint32_t position = 0; position < data_count; ++position) {
        ASSERT_EQ(rows[parity][position], invert_element((data_count + parity) ^ position));
      }
    }
  }
}

// A systematic code is MDS if and only if every square submatrix of its parity rows is invertible. Fewer parities use a
// prefix of the rows, and journal records use the same code with a smaller data count.
TEST(ErasureGeometryTest, IsMaximumDistanceSeparableForEveryGeometry) {
  for (uint32_t data_count = 2; data_count < kMaxMemberCount; ++data_count) {
    const auto rows = get_parity_rows(data_count, std::min(kMaxParityCount, kMaxMemberCount - data_count));
    for (uint32_t size = 1; size <= rows.size(); ++size) {
      for_each_subset(BitMask::make_prefix(rows.size()), size, [&](BitMask parities) {
        for_each_subset(BitMask::make_prefix(data_count), size, [&](BitMask positions) {
          std::vector<std::vector<uint8_t>> matrix;
          for (const uint32_t parity : parities) {
            matrix.emplace_back().reserve(size);
            for (const uint32_t position : positions) matrix.back().push_back(rows[parity][position]);
          }
          ASSERT_TRUE(is_invertible(std::move(matrix))) << "data_count=" << data_count << " " << positions.bits;
        });
      });
    }
  }
  EXPECT_FALSE(is_invertible({{1, 2}, {2, 4}}));
}

TEST(ErasureGeometryTest, DecodesEveryErasurePattern) {
  for (uint32_t parity_count = 1; parity_count <= kMaxParityCount; ++parity_count) {
    for (uint32_t data_count = 2; data_count <= 12; ++data_count) check_every_erasure_pattern(data_count, parity_count);
  }
  check_every_erasure_pattern(31, 1);
  check_every_erasure_pattern(30, 2);
}

EncodedRow generate_row() {
  const uint32_t parity_count = generate_between(1, kMaxParityCount);
  return {generate_between(parity_count + 1, kMaxMemberCount - parity_count), parity_count, kBlockSize};
}

uint32_t generate_position(BitMask positions) {
  return *(positions - positions.take_lowest(generate_below(positions.get_count()))).begin();
}

RC_GTEST_PROP(ErasureGeometryTest, ReadModifyWriteEqualsEncoding, ()) {
  EncodedRow row = generate_row();
  const uint32_t position = generate_position(row.data);
  const BitMask parities = (row.all - row.data) - BitMask::make_single(generate_position(row.all));
  row.code.add_to_parity(position, row.buffers[position], parities, row.buffers);
  fill_random_bytes(row.contents[position], 100);
  row.code.add_to_parity(position, row.buffers[position], parities, row.buffers);
  const GeometryCodeword expected(kBlockSize);
  row.code.compute_positions(kBlockSize, row.data, row.buffers, parities, expected.buffers);
  for (const uint32_t parity : parities) RC_ASSERT(row.contents[parity] == expected.contents[parity]);
}

// The rebuild relies on this to check k survivors through one decoded block.
RC_GTEST_PROP(ErasureGeometryTest, EverySumIsWrongIfAndOnlyIfASourceIs, (bool is_corrupt)) {
  EncodedRow row = generate_row();
  BitMask sources = row.all;
  while (sources.get_count() > row.data.get_count()) sources.erase(generate_position(sources));
  if (is_corrupt) row.contents[generate_position(sources)][generate_below(kBlockSize)] ^= generate_between(1, 255);

  GeometryCodeword sums(kBlockSize);
  for (BitMask remaining = sources; !remaining.is_empty();) {
    const uint32_t position = generate_position(remaining);
    remaining.erase(position);
    row.code.add_to_sums(kBlockSize, sources, position, row.buffers[position], row.all - sources, sums.buffers);
  }
  for (const uint32_t target : row.all - sources)
    RC_ASSERT((sums.contents[target] != row.contents[target]) == is_corrupt);
}

}  // namespace
}  // namespace ecvol
