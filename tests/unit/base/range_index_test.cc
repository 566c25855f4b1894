#include "base/range_index.h"

#include <gmock/gmock.h>

#include <map>
#include <random>

namespace ecvol {
namespace {

struct TestRange {
  bool overlaps(TestRange other) const {
    ++comparison_count;
    return begin < other.end && other.begin < end;
  }

  static inline uint64_t comparison_count = 0;
  uint64_t begin = 0;
  uint64_t end = 0;
};

TEST(RangeIndexTest, SearchesAgreeWithAScan) {
  std::mt19937_64 random(1);
  const auto draw_range = [&] {
    const uint64_t begin = random() % 40;
    return TestRange{begin, begin + random() % (uint64_t{1} << random() % 7)};
  };
  RangeIndex<TestRange, uint64_t, uint64_t> index;
  std::map<uint64_t, TestRange> ranges;
  for (uint64_t order = 0; order < 2000; ++order) {
    index.insert_entry(ranges[order] = draw_range(), order, order);
    if (ranges.size() > 60) {
      const auto erased = std::next(ranges.begin(), static_cast<ptrdiff_t>(random() % ranges.size()));
      index.erase_entry(erased->second, erased->first);
      ranges.erase(erased);
    }
    const TestRange query = draw_range();
    const uint64_t end_order = order - random() % std::min<uint64_t>(order + 1, 60);
    const TestRange bounds = index.get_bounds();
    std::vector<uint64_t> expected_overlaps;
    std::map<std::pair<uint64_t, uint64_t>, uint64_t> last_orders;
    for (const auto& [entry_order, range] : ranges) {
      ASSERT_TRUE(bounds.begin <= range.begin && range.end <= bounds.end);
      if (!range.overlaps(query)) continue;
      expected_overlaps.push_back(entry_order);
      if (entry_order < end_order) last_orders[{range.begin, range.end}] = entry_order;
    }
    std::vector<uint64_t> overlaps;
    index.visit_overlaps(query, [&](uint64_t value) { overlaps.push_back(value); });
    std::ranges::sort(overlaps);
    ASSERT_EQ(overlaps, expected_overlaps);
    index.visit_predecessors(query, end_order, [&](uint64_t value) {
      EXPECT_EQ(last_orders.extract({ranges.at(value).begin, ranges.at(value).end}).mapped(), value);
    });
    ASSERT_THAT(last_orders, testing::IsEmpty());
  }
}

TEST(RangeIndexTest, SearchSkipsDistantAndRepeatedRanges) {
  RangeIndex<TestRange, uint64_t, uint64_t> index;
  index.insert_entry({0, uint64_t{1} << 62}, 0, 0);
  for (uint64_t order = 1; order <= 10000; ++order) {
    const uint64_t begin = order % 2 == 0 ? order : 5000 + order / 2 % 2;
    index.insert_entry({begin, begin + 1}, order, order);
  }
  TestRange::comparison_count = 0;
  std::vector<uint64_t> values;
  index.visit_predecessors({5001, 5002}, 9000, [&](uint64_t value) { values.push_back(value); });
  EXPECT_THAT(values, testing::UnorderedElementsAre(0, 8999));
  EXPECT_LE(TestRange::comparison_count, 3);
}

}  // namespace
}  // namespace ecvol
