// Rows whose sectors time out on more than p members (P4).
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

class HungRowTest : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, HungRowTest, testing::Range<uint64_t>(1, 5));

// The tenant fails the run at a reply that misses the bound.
TEST_P(HungRowTest, EachReadGetsItsErrorInTime) {
  TestSet set(10, 2, GetParam());
  VolumeModel& volume = set.create_full_volume();
  const uint64_t first_block = set.find_home(volume, 0).disk_block;
  const uint64_t block_count = volume.size / kBlockSize;
  for (const uint32_t member : {0, 1, 2})
    set.get_disk(member).add_read_fault(first_block, block_count / 10, {.kind = ReadFault::Kind::kTimeout});
  std::vector<std::shared_ptr<std::optional<Status>>> results;
  for (uint64_t index = 0; index < 32; ++index) {
    results.push_back(
        set.start_request(volume, {RequestType::kRead, index * 37 % block_count * kBlockSize, kBlockSize}));
    set.run_for(10ms);
  }
  set.run_for(set.get_cluster().get_reply_bound());
  EXPECT_TRUE(std::ranges::all_of(results, [](const auto& result) { return result->has_value(); }));
  EXPECT_TRUE(std::ranges::any_of(results, [](const auto& result) { return !result->value_or(Status()).ok(); }));
  for (const uint32_t member : {0, 1, 2}) set.get_disk(member).clear_read_faults();
  set.run_for(5s);
}

}  // namespace
}  // namespace ecvol::simulator
