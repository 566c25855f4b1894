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

TEST_P(HungRowTest, StalledConnectionsBesideAHungSectorDelayNoError) {
  TestSet set(4, 2, GetParam());
  VolumeModel& volume = set.create_full_volume();
  const Home home = set.find_home(volume, 0);
  set.get_disk(home.member_index).add_read_fault(home.disk_block, 1, {.kind = ReadFault::Kind::kTimeout});
  for (const uint32_t distance : {1, 2}) {
    set.get_disk((home.member_index + distance) % 6).set_delay_function([](const OperationInfo& operation) {
      return operation.traffic_class == TrafficClass::kForeground ? 1s : 0s;
    });
  }
  const TimePoint start_time = set.get_scheduler().get_time();
  EXPECT_NE(set.read_blocks(volume, 0), Status());
  // The rest of the bound is for the payload's transfer.
  EXPECT_LT(set.get_scheduler().get_time() - start_time, set.get_cluster().get_options().engine.io_timeout * 4 / 5);
  set.set_delay_function(nullptr);
  set.get_disk(home.member_index).clear_read_faults();
  set.run_for(5s);
}

}  // namespace
}  // namespace ecvol::simulator
