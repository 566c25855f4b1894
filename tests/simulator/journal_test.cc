// The journals at their limits: gaps, a full region and an overflowing dirty-row log.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

// Delays the tenants' journal records on every member.
void delay_data_records(TestSet& set, Duration delay) {
  const DiskDescription& layout = set.get_cluster().get_layout();
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) {
    disk.set_delay_function([&layout, delay](const OperationInfo& operation) {
      const bool is_in_journal = operation.first_block * kBlockSize - layout.journal_offset < layout.journal_size;
      return operation.is_write() && is_in_journal && operation.traffic_class == TrafficClass::kForeground ? delay
                                                                                                           : 0ns;
    });
  }
}

TEST(JournalTest, RecordAfterGapIsNeverReplayed) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    ClusterOptions options = make_cluster_options(3, 2, seed);
    options.engine.min_hedge_delay = 50ms;
    options.engine.destage_delay = 200ms;
    TestSet set(options);
    VolumeModel& volume = seed % 2 == 0 ? set.create_full_volume() : set.create_volume("new", 8 * kBlockSize);
    ASSERT_TRUE(set.write_blocks(volume, 1).ok());
    delay_data_records(set, 60s);
    set.start_request(volume, {RequestType::kWrite, 2 * kBlockSize, kBlockSize});
    set.run_for(3ms);
    delay_data_records(set, {});
    const auto third_result = set.start_request(volume, {RequestType::kWrite, 3 * kBlockSize, kBlockSize});
    set.run_for(5ms);
    EXPECT_FALSE(third_result->has_value());
    set.restart_controller();
    set.verify_volumes();
    ASSERT_TRUE(set.write_blocks(volume, 4).ok());
    set.restart_controller();
    set.verify_set();
  }
}

TEST(JournalTest, FullJournalSlowsWritesWithoutErrors) {
  ClusterOptions options = make_cluster_options(2, 1);
  options.format.segment_count = 64;
  options.stripe_area_size = 2 * kMiB;
  options.engine.io_timeout = 4500ms;
  TestSet set(options);
  VolumeModel& volume = set.create_full_volume();
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) {
    disk.set_delay_function([](const OperationInfo& operation) {
      return operation.traffic_class == TrafficClass::kDestage ? Duration(3ms) : Duration();
    });
  }
  // Several times the journal's size is submitted at once.
  const uint64_t length = options.format.max_request_size;
  std::vector<std::shared_ptr<std::optional<Status>>> results;
  for (uint64_t index = 0; index < 4 * set.get_cluster().get_layout().journal_size / length; ++index) {
    results.push_back(
        set.start_request(volume, {RequestType::kWrite, index % (volume.size / length) * length, length}));
  }
  set.start_load();
  set.run_for(200ms);
  EXPECT_EQ(set.stop_load().error_count, 0);
  for (const auto& result : results) EXPECT_EQ(result->value(), Status());
  set.restart_controller();
  set.verify_set();
}

TEST(JournalTest, JournalThatCannotBeTrimmedFailsWritesAndRecovers) {
  for (const bool is_restarted : {false, true}) {
    TestSet set(3, 2);
    VolumeModel& volume = set.create_full_volume();
    ASSERT_TRUE(set.call(set.get_controller().set_rebuild_paused(true)).ok());
    for (const uint32_t index : {0, 1}) {
      set.remove_member(index);
      set.replace_member(index);
    }
    // A third member cannot be recorded as absent, so the destage waits for it.
    set.get_disk(2).power_off();
    ASSERT_TRUE(set.write_blocks(volume, 256, 30).ok());
    Status status;
    for (uint64_t count = 0; count < 2000 && status.ok(); ++count)
      status = set.write_blocks(volume, count % 8 * 32, 32);
    EXPECT_EQ(status.code(), ErrorCode::kUnavailable);
    if (is_restarted) set.crash_controller();
    set.get_disk(2).power_on();
    if (is_restarted) set.restart_controller();
    set.wait_until_destaged();
    ASSERT_TRUE(set.call(set.get_controller().set_rebuild_paused(false)).ok());
    set.verify_set();
  }
}

TEST(JournalTest, DirtyRowLogOverflowLosesNoRow) {
  for (const bool is_restarted : {false, true}) {
    ClusterOptions options = make_cluster_options(2, 1);
    options.format.state_log_size = kBlockSize;
    options.stripe_area_size = 32 * kMiB;
    TestSet set(options);
    set.create_volume("volume", set.get_status().free_bytes);
    set.remove_member(1);
    set.start_load(8, 500us);
    set.wait_until([](const SetStatus& status) { return status.counters.at("state_log_overflows") > 0; });
    EXPECT_EQ(set.stop_load().error_count, 0);
    if (is_restarted) set.restart_controller();
    set.get_disk(1).power_on();
    set.verify_set();
  }
}

TEST(JournalTest, LongZeroingKeepsItsOrderWithLaterWrites) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    TestSet set(2, 1, seed);
    VolumeModel& volume = set.create_full_volume();
    set.start_request(volume, {RequestType::kWriteZeroes, 0, volume.size});
    set.run_for(30us);
    ASSERT_TRUE(set.write_blocks(volume, volume.size / kBlockSize - 1).ok());
    set.verify_set();
  }
}

TEST(JournalTest, SlowDiskDoesNotHoldTheTailsUntilWritesFail) {
  ClusterOptions options = make_cluster_options(3, 2);
  options.engine.max_journal_bytes = 512 * kKiB;
  TestSet set(options);
  set.create_full_volume();
  set.get_disk(1).set_delay_function([&](const OperationInfo&) { return options.engine.absence_timeout * 9 / 10; });
  set.start_load(8);
  set.run_for(2s);
  EXPECT_EQ(set.stop_load().error_count, 0);
  set.get_disk(1).set_delay_function(nullptr);
  set.verify_set();
}

}  // namespace
}  // namespace ecvol::simulator
