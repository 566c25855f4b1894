#include "engine/checksum/entry_map.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <thread>

namespace ecvol {
namespace {

std::map<uint32_t, uint32_t> copy_entries(const EntryMap& map) {
  std::map<uint32_t, uint32_t> entries;
  for (const auto& [index, entry] : map.list_slots()) EXPECT_TRUE(entries.emplace(index, entry).second) << index;
  return entries;
}

// Few indexes make the runs of slots wrap around the table's end, and many make the table grow.
TEST(EntryMapTest, MatchesAnOrderedMapAfterEachChange) {
  for (const uint32_t index_count : {3, 8, 13, 40, 300}) {
    std::mt19937 random(index_count);
    EntryMap map;
    std::map<uint32_t, uint32_t> expected_entries;
    for (uint32_t entry = 0; entry < 2000; ++entry) {
      const uint32_t changed_index = random() % index_count;
      if (random() % 3 == 0) {
        map.erase_entry(changed_index);
        expected_entries.erase(changed_index);
      } else {
        map.set_entry(changed_index, expected_entries[changed_index] = entry);
      }
      ASSERT_EQ(map.get_size(), expected_entries.size());
      for (uint32_t index = 0; index < index_count; ++index) {
        ASSERT_EQ(map.find_entry(index),
                  expected_entries.contains(index) ? std::optional(expected_entries[index]) : std::nullopt);
      }
    }
    EXPECT_EQ(copy_entries(map), expected_entries);
  }
}

TEST(EntryMapTest, AnotherThreadMayPrefetchDuringGrowthAndMoves) {
  EntryMap map;
  const std::jthread prefetcher([&](const std::stop_token& stop_token) {
    PrefetchList prefetches;
    for (uint32_t index = 0; !stop_token.stop_requested(); ++index) map.prefetch_index(index, prefetches);
  });
  for (uint32_t round = 0; round < 20; ++round) {
    for (uint32_t index = 0; index < 1000; ++index) map.set_entry(index, round);
    const EntryMap moved_map = std::exchange(map, {});
    EXPECT_EQ(moved_map.get_size(), 1000);
    EXPECT_EQ(moved_map.find_entry(999), round);
    EXPECT_EQ(map.find_entry(999), std::nullopt);
  }
}

}  // namespace
}  // namespace ecvol
