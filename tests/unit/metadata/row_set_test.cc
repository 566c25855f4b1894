#include "engine/metadata/row_set.h"

#include <bitset>
#include <roaring/roaring.hh>
#include <set>
#include <thread>

#include "engine/metadata/portable_bitmap.h"
#include "unit/base/generators.h"

namespace ecvol {
namespace {

constexpr RowRange kRowRangeLimit{0, uint64_t{1} << 48};
constexpr uint64_t kSetRowCount = uint64_t{9} << 30;

std::vector<uint64_t> list_all_rows(const RowSet& rows) {
  return rows.list_rows(kRowRangeLimit, SIZE_MAX);
}

// Also checks that CRoaring reads each bitmap, and that its own encoding is accepted.
std::unique_ptr<RowSet> copy_through_encoding(const RowSet& rows) {
  auto copy = std::make_unique<RowSet>(kSetRowCount);
  for (const uint64_t part_index : rows.list_parts()) {
    std::vector<uint8_t> bytes = rows.copy_part(part_index).encode_bytes();
    const RowRange range{part_index * RowSet::kPartRowCount, (part_index + 1) * RowSet::kPartRowCount};
    EXPECT_TRUE(copy->insert_groups(range.begin, 1, bytes));
    const Roaring reference = Roaring::readSafe(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    EXPECT_EQ(reference.cardinality(), rows.count_range(range));
    bytes.resize(reference.getSizeInBytes());
    reference.write(reinterpret_cast<char*>(bytes.data()));
    EXPECT_TRUE(copy->insert_groups(range.begin, 1, bytes));
  }
  EXPECT_EQ(copy->get_count(), rows.get_count());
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
  const uint64_t base =
      *rc::gen::element<uint64_t>(0, 65536 - 3000, RowSet::kPartRowCount - 9000, (uint64_t{1} << 33) - 3000);
  auto current = std::make_unique<RowSet>(kSetRowCount);
  std::set<uint64_t> expected;
  for (uint64_t step_count = 1 + generate_below(25); step_count > 0; --step_count) {
    RowSet& rows = *current;
    std::unique_ptr<RowSet> copy;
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
        copy = copy_through_encoding(rows);
    }
    const RowRange query = generate_range(base);
    std::vector<uint64_t> listed(expected.lower_bound(query.begin), expected.lower_bound(query.end));
    RC_ASSERT(rows.get_count() == expected.size());
    RC_ASSERT(rows.contains(query.begin) == expected.contains(query.begin));
    RC_ASSERT(rows.count_range(query) == listed.size());
    listed.resize(std::min<size_t>(listed.size(), 100));
    RC_ASSERT(rows.list_rows(query, 100) == listed);
    if (copy) current = std::move(copy);
  }
  RC_ASSERT(std::ranges::equal(list_all_rows(*copy_through_encoding(*current)), expected));
}

// Ranges that touch must merge, and a full container must split, in a way that the encoding accepts.
RC_GTEST_PROP(RowSetTest, EncodesAfterEveryChangeOfAdjacentRanges, ()) {
  constexpr uint64_t kUnitCount = 16;
  const uint64_t unit_size = *rc::gen::element<uint64_t>(1, 2, 4096, 8192);
  RowSet rows(kSetRowCount);
  std::bitset<kUnitCount> expected;
  for (int step = 0; step < 30; ++step) {
    const uint64_t begin = generate_below(kUnitCount);
    const uint64_t end = std::min(kUnitCount, begin + generate_between(1, 4));
    const bool is_insertion = generate_below(3) != 0;
    const RowRange range{begin * unit_size, end * unit_size};
    is_insertion ? rows.insert_range(range) : rows.erase_range(range);
    for (uint64_t unit = begin; unit < end; ++unit) expected[unit] = is_insertion;
    const std::unique_ptr<RowSet> copy = copy_through_encoding(rows);
    for (uint64_t unit = 0; unit < kUnitCount; ++unit) {
      RC_ASSERT(copy->count_range({unit * unit_size, (unit + 1) * unit_size}) == (expected[unit] ? unit_size : 0));
    }
  }
}

RC_GTEST_PROP(RowSetTest, GroupsCoverExactlyTheAlignedRangesOfTheirRows, ()) {
  const uint64_t row_count = generate_between(1, 400'000);
  const uint64_t shift = generate_below(20);
  RowSet rows(row_count);
  RowSet expected(row_count);
  for (uint64_t count = generate_between(1, 200); count > 0; --count) {
    const uint64_t row = generate_below(row_count);
    rows.insert_range({row, row + 1});
    expected.insert_range({row >> shift << shift, std::min(row_count, ((row >> shift) + 1) << shift)});
  }
  PortableBitmap bitmap = rows.copy_part(0);
  for (uint64_t step = 0; step < shift; ++step) bitmap.halve_values();
  RowSet widened(row_count);
  RC_ASSERT(widened.insert_groups(0, uint64_t{1} << shift, bitmap.encode_bytes()));
  RC_ASSERT(widened.get_count() == expected.get_count());
  RC_ASSERT(widened.copy_part(0).encode_bytes() == expected.copy_part(0).encode_bytes());
}

TEST(RowSetTest, HoldsEveryRowOfTheLargestDiskCompactly) {
  const RowRange range{0, 30'720'000'000'000 / kBlockSize};
  RowSet rows(kSetRowCount);
  ASSERT_TRUE(rows.insert_range(range));
  ASSERT_TRUE(rows.erase_range({5, range.end - 5}));
  EXPECT_EQ(copy_through_encoding(rows)->count_range(range), 10);
  ASSERT_TRUE(rows.insert_range(range));
  EXPECT_EQ(rows.count_range(range), range.end);
  EXPECT_LT(rows.list_parts().size() * rows.copy_part(0).get_encoded_size(), 2 * kMiB);
  ASSERT_TRUE(rows.erase_range({2 * RowSet::kPartRowCount, range.end - RowSet::kPartRowCount}));
  EXPECT_EQ(copy_through_encoding(rows)->count_range(range), 3 * RowSet::kPartRowCount);
}

// The page passes through every representation, and the memory of the second part is released in each round.
TEST(RowSetTest, ConcurrentReaderSeesTheRowsThatDoNotChange) {
  constexpr uint64_t kPresentRow = 100;
  constexpr uint64_t kAbsentRow = RowSet::kPartRowCount + 100;
  RowSet rows(2 * RowSet::kPartRowCount);
  rows.insert_range({kPresentRow, kPresentRow + 1});
  const std::jthread reader([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      ASSERT_TRUE(rows.contains(kPresentRow));
      ASSERT_FALSE(rows.contains(kAbsentRow));
    }
  });
  for (int round = 0; round < 500; ++round) {
    for (const uint64_t row_count : {2, 50, 40'000}) rows.insert_range({0, row_count});
    rows.erase_range({0, kPresentRow});
    rows.insert_range({kAbsentRow + 1, kAbsentRow + 50});
    rows.erase_range({kPresentRow + 1, kRowRangeLimit.end});
  }
}

// The next three have containers near the cardinality of 4096, which separates arrays from bitsets.
TEST(RowSetTest, EncodesABitsetThatARangeRemovalLeftWith4096Rows) {
  RowSet rows(kSetRowCount);
  insert_every_third_row(rows, 4098);
  rows.erase_range({0, 4});
  const std::vector<uint64_t> expected = list_all_rows(rows);
  ASSERT_EQ(expected.size(), 4096);
  EXPECT_TRUE(list_all_rows(*copy_through_encoding(rows)) == expected);
}

TEST(RowSetTest, EncodesManyRunsAfterARangeInsertion) {
  RowSet rows(kSetRowCount);
  rows.insert_range({20'000, 20'010});
  insert_every_third_row(rows, 3000);
  rows.insert_range({30'000, 30'010});
  const std::vector<uint64_t> expected = list_all_rows(rows);
  EXPECT_TRUE(list_all_rows(*copy_through_encoding(rows)) == expected);
}

TEST(RowSetTest, EncodesManyRunsAfterARangeRemoval) {
  RowSet rows(kSetRowCount);
  rows.insert_range({20'000, 20'010});
  insert_every_third_row(rows, 3000);
  rows.erase_range({20'002, 20'005});
  const std::vector<uint64_t> expected = list_all_rows(rows);
  EXPECT_TRUE(list_all_rows(*copy_through_encoding(rows)) == expected);
}

bool is_accepted(std::vector<uint16_t> words) {
  return decode_bitmap({reinterpret_cast<const uint8_t*>(words.data()), 2 * words.size()},
                       [](auto&&...) { return true; });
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
  RowSet rows(kSetRowCount);
  rows.insert_range({65'500, 65'536});
  std::vector<uint8_t> bytes = rows.copy_part(0).encode_bytes();
  ASSERT_TRUE(rows.insert_groups(0, 1, bytes));
  ASSERT_EQ(rows.get_count(), 36);
  ++bytes[bytes.size() - 4];
  EXPECT_FALSE(rows.insert_groups(0, 1, bytes));
}

}  // namespace
}  // namespace ecvol
