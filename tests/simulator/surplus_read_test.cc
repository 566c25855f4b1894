// A burst of reads leaves the disk connections of the journal to the writes (C5).
#include <gtest/gtest.h>

#include "simulator/snapshot_set.h"

namespace ecvol::simulator {
namespace {

TEST(SurplusReadTest, BurstUsesTheConnectionsOfTheRebuildThreads) {
  constexpr uint64_t kReadCount = 24;
  constexpr uint64_t kReadSize = 16 * kBlockSize;
  for (const bool is_degraded : {false, true}) {
    TestSet set(4, 2);
    VolumeModel& volume = set.create_full_volume();
    if (is_degraded) set.remove_member(1);
    set.require_ok(set.write_blocks(volume, 0));
    uint64_t foreground_block_count = 0;
    set.get_cluster().add_observer([&](SimulatedDisk&, const OperationInfo& operation) {
      if (operation.traffic_class == TrafficClass::kForeground && set.is_in_volume_area(operation))
        foreground_block_count += operation.block_count;
    });
    std::vector<std::shared_ptr<std::optional<Status>>> results(kReadCount);
    for (uint64_t index = 0; index < kReadCount; ++index)
      results[index] = set.start_request(volume, {RequestType::kRead, (index + 1) * kReadSize, kReadSize});
    set.run_for(100ms);
    set.get_cluster().remove_last_observer();
    for (const auto& result : results) EXPECT_EQ(*result, Status());
    EXPECT_GT(foreground_block_count, 0);
    EXPECT_LE(foreground_block_count * kBlockSize, kReadCount * kReadSize / 8);
  }
}

TEST(SurplusReadTest, BusyLaneReadsOldBlocksOfLocalDrivesOnTheRebuildThreads) {
  for (const bool has_local_disks : {false, true}) {
    ClusterOptions options = SnapshotSet::make_options();
    options.has_local_disks = has_local_disks;
    SnapshotSet set(options);
    set.create_snapshot(set.volume, "s");
    set.require_ok(set.write_blocks(set.volume, 0));
    const uint64_t old_count = set.get_status().counters.at("surplus_reads");
    set.require_ok(set.write_blocks(set.volume, 1));
    EXPECT_EQ(set.get_status().counters.at("surplus_reads"), old_count);
    std::vector<SnapshotSet::PendingStatus> results;
    for (uint64_t block = 2; block < 50; ++block) results.push_back(set.start_write(set.volume, block));
    for (const SnapshotSet::PendingStatus& result : results) set.require_ok(set.wait_for_status(result));
    EXPECT_EQ(set.get_status().counters.at("surplus_reads") > old_count, has_local_disks);
    set.verify_volumes();
  }
}

TEST(SurplusReadTest, ReadStaysOnItsLaneIfTheRebuildThreadsGetNoCpu) {
  for (const bool is_occupied : {false, true}) {
    TestSet set(4, 2);
    VolumeModel& volume = set.create_full_volume();
    for (SimulatedExecutor* executor : set.get_node().executors) executor->set_utilization(is_occupied ? 0.95 : 0.5);
    set.require_ok(set.write_blocks(volume, 0));
    set.require_ok(set.read_blocks(volume, 1, 64));
    EXPECT_EQ(set.get_status().counters.at("surplus_reads"), is_occupied ? 0 : 1);
  }
}

}  // namespace
}  // namespace ecvol::simulator
