// Writes that wait for space: no volume is passed over, and a slow member fails no write. The
// tenant fails the run if a write outlasts the I/O timeout while its volume commits nothing.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

constexpr uint64_t kLargeBlockCount = 64;

SimulatedDisk::DelayFunction delay_destage(Duration delay) {
  return [delay](const OperationInfo& operation) {
    return operation.traffic_class == TrafficClass::kDestage ? delay : Duration();
  };
}

// A volume that TestSet::start_load() does not use.
VolumeModel& create_unloaded_volume(TestSet& set, const std::string& name, uint64_t size) {
  set.require_ok(set.call(set.get_controller().create_volume(name, size)));
  VolumeModel& volume = set.get_tenant().add_volume(name, size);
  set.fill_volume(volume);
  return volume;
}

class StarvationTest : public testing::TestWithParam<uint64_t> {
 protected:
  // Writes one large request after the other, while small writes to many other volumes saturate the set.
  static void write_beside_small_writes(ClusterOptions options, Duration destage_latency, const std::string& counter) {
    options.stripe_area_size = 2 * kMiB;
    TestSet set(options);
    VolumeModel& large = create_unloaded_volume(set, "large", 4 * kLargeBlockCount * kBlockSize);
    for (int index = 0; index < 14; ++index)
      set.fill_volume(set.create_volume(fmt::format("small{}", index), kMiB / 4));
    set.wait_until_destaged();
    set.set_delay_function(delay_destage(destage_latency));
    const uint64_t wait_count = set.get_status().counters[counter];
    set.start_load(16, 200us);
    set.run_for(500ms);
    for (uint64_t index = 0; index < 8; ++index)
      EXPECT_EQ(set.write_blocks(large, index % 4 * kLargeBlockCount, kLargeBlockCount), Status());
    EXPECT_EQ(set.stop_load().error_count, 0);
    EXPECT_GT(set.get_status().counters[counter], wait_count + 100);
    set.set_delay_function(nullptr);
    set.verify_set();
  }
};

TEST_P(StarvationTest, LargeWriteGetsJournalSpaceBesideSmallWrites) {
  write_beside_small_writes(make_cluster_options(4, 2, GetParam()), 2ms, "journal_space_waits");
}

TEST_P(StarvationTest, VolumeWithDirtyDataGetsCacheSpaceBesideOthers) {
  ClusterOptions options = make_cluster_options(4, 2, GetParam());
  // The destage reaches a block more than one I/O timeout after its write.
  options.format.segment_count = 1024;
  options.engine.max_dirty_bytes = 6 * kLargeBlockCount * kBlockSize;
  options.engine.destage_batch_row_count = 1;
  write_beside_small_writes(options, 15ms, "throttled_writes");
}

// The journal still drains, but a segment takes many round trips to the slow member, which the set cannot leave out.
TEST_P(StarvationTest, NoWriteFailsWhileOneMemberIsDeadAndAnotherIsSlow) {
  ClusterOptions options = make_cluster_options(2, 1, GetParam());
  options.format.segment_size = 256 * kKiB;
  options.engine.min_hedge_delay = 200us;
  options.engine.destage_batch_row_count = 1;
  options.stripe_area_size = 2 * kMiB;
  TestSet set(options);
  for (int index = 0; index < 4; ++index) set.fill_volume(set.create_volume(fmt::format("volume{}", index), kMiB / 2));
  set.remove_member(0);
  set.get_disk(1).set_delay_function([](const OperationInfo& operation) {
    return operation.traffic_class == TrafficClass::kDestage ? Duration(75ms) : Duration(3ms);
  });
  set.get_cluster().suspend_reply_bound_until(kNoDeadline);
  set.start_load(32, 200us);
  set.run_for(5s);
  const TestSet::LoadReport report = set.stop_load();
  EXPECT_GT(report.success_count, 0);
  EXPECT_EQ(report.error_count, 0);
  EXPECT_GT(set.get_status().counters["journal_space_waits"], 100);
  set.get_disk(1).set_delay_function(nullptr);
  // Otherwise the delayed writes that are still in flight get member 1 left out as soon as member 0 is in sync.
  set.wait_until_destaged();
  set.get_cluster().suspend_reply_bound_until(set.get_scheduler().get_time());
  set.get_disk(0).power_on();
  set.verify_set();
}

// The request takes all journal space above the intents' floor, and frees none of it before its last row is destaged.
TEST_P(StarvationTest, LargestWriteToTheSmallestDegradedJournalStallsNoOtherVolume) {
  ClusterOptions options = make_cluster_options(3, 2, GetParam());
  options.format = {.data_count = 3, .parity_count = 2, .segment_size = 128 * kKiB, .segment_count = 1};
  options.engine = {};
  options.stripe_area_size = 16 * kMiB;
  TestSet set(options);
  VolumeModel& large = create_unloaded_volume(set, "large", options.format.max_request_size);
  VolumeModel& other = create_unloaded_volume(set, "other", kBlockSize);
  for (const uint32_t member : {0, 1}) set.remove_member(member);
  set.wait_until_destaged();
  set.require_ok(set.write_blocks(large, 0, large.size / kBlockSize));
  const TimePoint start_time = set.get_scheduler().get_time();
  EXPECT_EQ(set.write_blocks(other, 0), Status());
  EXPECT_LT(set.get_scheduler().get_time() - start_time, options.engine.io_timeout / 2);
  set.restart_controller();
  EXPECT_EQ(set.read_blocks(large, 0, large.size / kBlockSize), Status());
}

INSTANTIATE_TEST_SUITE_P(Seeds, StarvationTest, testing::Values(1, 2, 3));

}  // namespace
}  // namespace ecvol::simulator
