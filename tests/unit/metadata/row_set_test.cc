#include "engine/metadata/row_set.h"

#include <bitset>
#include <set>

#include "engine/metadata/portable_bitmap.h"
#include "unit/base/generators.h"

namespace ecvol {
namespace {

constexpr RowRange kAllRows{0, uint64_t{1} << 48};
constexpr uint64_t kBitmapSize = uint64_t{1} << 24;

std::vector<uint64_t> list_all_rows(const RowSet& rows) {
  return rows.list_rows(kAllRows, SIZE_MAX);
}

std::vector<uint8_t> encode_rows(const RowSet& rows) {
  std::vector<uint8_t> bitmaps;
  uint64_t bitmap_count = 0;
  for (auto part = rows.copy_next_part(0); part; part = rows.copy_next_part(part->get_end_row()), ++bitmap_count) {
    Encoder encoder;
    encoder(part->key, encode_bitmap(part->bitmap));
    std::ranges::copy(encoder.get_bytes(), std::back_inserter(bitmaps));
  }
  std::vector<uint8_t> bytes = encode_value(bitmap_count);
  std::ranges::copy(bitmaps, std::back_inserter(bytes));
  return bytes;
}

RowSet copy_through_encoding(const RowSet& rows) {
  const std::vector<uint8_t> bytes = encode_rows(rows);
  Decoder decoder(bytes);
  RowSet copy;
  EXPECT_TRUE(copy.decode(decoder) && decoder.is_at_end());
  EXPECT_EQ(copy.get_count(), rows.get_count());
  return copy;
}

void insert_every_third_row(RowSet& rows, uint64_t row_count) {
  for (uint64_t index = 0; index < row_count; ++index) rows.insert_range({3 * index, 3 * index + 1});
}

// Near the boundaries of containers and bitmaps, and beyond 32 bits.
RowRange generate_range(uint64_t base) {
  const uint64_t begin = base + generate_below(12'000);
  return {begin, begin + generate_below(*rc::gen::element<uint64_t>(3, 30, 9000))};
}

RC_GTEST_PROP(RowSetTest, BehavesLikeStdSet, ()) {
  const uint64_t base = *rc::gen::element<uint64_t>(0, 65536 - 3000, kBitmapSize - 9000, (uint64_t{1} << 33) - 3000);
  RowSet rows;
  std::set<uint64_t> expected;
  for (uint64_t step_count = 1 + generate_below(25); step_count > 0; --step_count) {
    const RowRange range = generate_range(base);
    const size_t previous_count = expected.size();
    switch (generate_below(5)) {
      case 0:
        for (uint64_t row = range.begin; row < range.end; ++row) expected.insert(row);
        RC_ASSERT(rows.insert_range(range) == (expected.size() != previous_count));
        break;
      case 1:
        expected.erase(expected.lower_bound(range.begin), expected.lower_bound(range.end));
        RC_ASSERT(rows.erase_range(range) == (expected.size() != previous_count));
        break;
      case 2:
        for (uint64_t row = range.begin; row < range.end; row += 3) {
          RC_ASSERT(rows.insert_range({row, row + 1}) == expected.insert(row).second);
        }
        break;
      case 3:
        for (uint64_t row = range.begin; row < range.end; row += 2) {
          RC_ASSERT(rows.erase_range({row, row + 1}) == (expected.erase(row) != 0));
        }
        break;
      default:
        rows = copy_through_encoding(rows);
    }
    const RowRange query = generate_range(base);
    std::vector<uint64_t> listed(expected.lower_bound(query.begin), expected.lower_bound(query.end));
    RC_ASSERT(rows.get_count() == expected.size());
    RC_ASSERT(rows.contains(query.begin) == expected.contains(query.begin));
    RC_ASSERT(rows.count_range(query) == listed.size());
    listed.resize(std::min<size_t>(listed.size(), 100));
    RC_ASSERT(rows.list_rows(query, 100) == listed);
  }
  RC_ASSERT(std::ranges::equal(list_all_rows(copy_through_encoding(rows)), expected));
}

// Ranges that touch must merge, and a full container must split, in a way that the encoding accepts.
RC_GTEST_PROP(RowSetTest, EncodesAfterEveryChangeOfAdjacentRanges, ()) {
  constexpr uint64_t kUnitCount = 16;
  const uint64_t unit_size = *rc::gen::element<uint64_t>(1, 2, 4096, 8192);
  RowSet rows;
  std::bitset<kUnitCount> expected;
  for (int step = 0; step < 30; ++step) {
    const uint64_t begin = generate_below(kUnitCount);
    const uint64_t end = std::min(kUnitCount, begin + generate_between(1, 4));
    const bool is_insertion = generate_below(3) != 0;
    const RowRange range{begin * unit_size, end * unit_size};
    is_insertion ? rows.insert_range(range) : rows.erase_range(range);
    for (uint64_t unit = begin; unit < end; ++unit) expected[unit] = is_insertion;
    const RowSet copy = copy_through_encoding(rows);
    for (uint64_t unit = 0; unit < kUnitCount; ++unit) {
      RC_ASSERT(copy.count_range({unit * unit_size, (unit + 1) * unit_size}) == (expected[unit] ? unit_size : 0));
    }
  }
}

TEST(RowSetTest, HoldsEveryRowOfTheLargestDiskCompactly) {
  const RowRange range{0, 30'720'000'000'000 / kBlockSize};
  RowSet rows;
  ASSERT_TRUE(rows.insert_range(range));
  ASSERT_TRUE(rows.erase_range({5, range.end - 5}));
  EXPECT_EQ(copy_through_encoding(rows).count_range(range), 10);
  ASSERT_TRUE(rows.insert_range(range));
  EXPECT_LT(encode_rows(rows).size(), 2 * kMiB);
  EXPECT_EQ(copy_through_encoding(rows).count_range(range), range.end);
}

// The next three leave CRoaring with a bitset container of at most 4096 values.
TEST(RowSetTest, EncodesABitsetThatARangeRemovalLeftWith4096Rows) {
  RowSet rows;
  insert_every_third_row(rows, 4098);
  rows.erase_range({0, 4});
  const std::vector<uint64_t> expected = list_all_rows(rows);
  ASSERT_EQ(expected.size(), 4096);
  EXPECT_TRUE(list_all_rows(copy_through_encoding(rows)) == expected);
}

TEST(RowSetTest, EncodesManyRunsAfterARangeInsertion) {
  RowSet rows;
  rows.insert_range({20'000, 20'010});
  insert_every_third_row(rows, 3000);
  rows.insert_range({30'000, 30'010});
  const std::vector<uint64_t> expected = list_all_rows(rows);
  EXPECT_TRUE(list_all_rows(copy_through_encoding(rows)) == expected);
}

TEST(RowSetTest, EncodesManyRunsAfterARangeRemoval) {
  RowSet rows;
  rows.insert_range({20'000, 20'010});
  insert_every_third_row(rows, 3000);
  rows.erase_range({20'002, 20'005});
  const std::vector<uint64_t> expected = list_all_rows(rows);
  EXPECT_TRUE(list_all_rows(copy_through_encoding(rows)) == expected);
}

bool is_accepted(std::vector<uint16_t> words) {
  return decode_bitmap({reinterpret_cast<const uint8_t*>(words.data()), 2 * words.size()}).has_value();
}

TEST(PortableBitmapTest, RefusesMalformedArrays) {
  // The cookie, the container count, the key, the cardinality minus 1, the offset and the values.
  EXPECT_TRUE(is_accepted({12346, 0, 1, 0, 0, 1, 16, 0, 5, 6}));
  EXPECT_FALSE(is_accepted({12346, 0, 1, 0, 0, 1, 16, 0, 6, 5}));
  EXPECT_FALSE(is_accepted({12346, 0, 1, 0, 0, 1, 16, 0, 5, 5}));
  EXPECT_FALSE(is_accepted({12346, 0, 1, 0, 0, 1, 16, 0, 5}));
  EXPECT_FALSE(is_accepted({12346, 0, 1, 0, 0, 1, 16, 0, 5, 6, 7}));
  EXPECT_FALSE(is_accepted({12346, 0, 1, 0, 0, 1, 18, 0, 5, 6}));
  EXPECT_FALSE(is_accepted({12346, 0, 0, 0}));
  EXPECT_FALSE(is_accepted({12346, 0, 0xffff, 0xffff}));
  EXPECT_TRUE(is_accepted({12346, 0, 2, 0, 1, 0, 2, 0, 24, 0, 26, 0, 5, 5}));
  EXPECT_FALSE(is_accepted({12346, 0, 2, 0, 2, 0, 1, 0, 24, 0, 26, 0, 5, 5}));
}

TEST(PortableBitmapTest, RefusesARunBeyondItsContainer) {
  Roaring bitmap;
  bitmap.addRange(65'500, 65'536);
  std::vector<uint8_t> bytes = encode_bitmap(bitmap);
  ASSERT_TRUE(decode_bitmap(bytes) == bitmap);
  ++bytes[bytes.size() - 4];
  EXPECT_FALSE(decode_bitmap(bytes));
}

}  // namespace
}  // namespace ecvol
