#include "engine/checksum/region_changes.h"

#include <gtest/gtest.h>

#include <random>

namespace ecvol {
namespace {

constexpr uint32_t kBlockEntryCount = 1020;
constexpr uint32_t kRegionEntryCount = 160 * kBlockEntryCount;
constexpr uint32_t kStoredEntry = UINT32_MAX;

// The parameter is the number of changes. A table block's entries are scanned for in a small map, and looked up in a
// large one.
class RegionChangesTest : public testing::TestWithParam<uint32_t> {
 protected:
  RegionChangesTest() {
    std::mt19937 random(GetParam());
    for (uint32_t entry = 1; entry <= GetParam(); ++entry) {
      const uint32_t index = random() % kRegionEntryCount;
      changes.set_entry(index, expected_entries[index] = entry);
      if (entry % (GetParam() / 4) != 1) continue;
      const uint32_t end = std::min(index + 5000, kRegionEntryCount);
      changes.clear_range(index, end);
      std::fill(expected_entries.begin() + index, expected_entries.begin() + end, 0);
    }
  }

  RegionChanges changes;
  std::vector<uint32_t> expected_entries = std::vector(kRegionEntryCount, kStoredEntry);
};

INSTANTIATE_TEST_SUITE_P(ChangeCount, RegionChangesTest, testing::Values(800, 100'000));

TEST_P(RegionChangesTest, AppliesToEachBlockAndToTheWholeRegion) {
  for (const uint32_t part_size : {kBlockEntryCount, kRegionEntryCount}) {
    std::vector entries(kRegionEntryCount, kStoredEntry);
    for (uint32_t first_index = 0; first_index < kRegionEntryCount; first_index += part_size)
      changes.apply_to(first_index, std::array{std::span(entries).subspan(first_index, part_size)});
    EXPECT_TRUE(entries == expected_entries) << "part_size=" << part_size;
  }
}

TEST_P(RegionChangesTest, CopyFindsAndListsEveryChange) {
  RegionChanges copy;
  copy.add_older_changes(changes);
  std::vector<uint32_t> expected_indexes;
  for (uint32_t index = 0; index < kRegionEntryCount; ++index) {
    ASSERT_EQ(copy.find_entry(index).value_or(kStoredEntry), expected_entries[index]) << "index=" << index;
    if (expected_entries[index] != kStoredEntry) expected_indexes.push_back(index);
  }
  EXPECT_TRUE(copy.list_indexes(kRegionEntryCount) == expected_indexes);
  EXPECT_EQ(copy.list_indexes(expected_indexes.size() - 1), std::nullopt);
}

}  // namespace
}  // namespace ecvol
