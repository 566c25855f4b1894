// Small journal records are erasure-coded on local drives.
#include <gtest/gtest.h>

#include <map>

#include "engine/journal/fragment.h"
#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

ClusterOptions make_options(bool has_local_disks, uint64_t seed = 1) {
  ClusterOptions options = make_cluster_options(10, 2, seed);
  options.format.segment_size = 256 * kKiB;
  options.format.segment_count = 160;
  options.has_local_disks = has_local_disks;
  options.has_four_foreground_threads = true;
  return options;
}

// One for each lane.
void create_volumes(TestSet& set) {
  for (int index = 0; index < 4; ++index) set.fill_volume(set.create_volume(std::to_string(index), 192 * kBlockSize));
  set.wait_until_destaged();
}

uint64_t count_wide_records(TestSet& set) {
  return set.get_status().counters.at("wide_records");
}

TEST(RecordWidthTest, WritesFewerJournalBlocksForEachRequest) {
  std::vector<double> block_counts;
  for (const bool has_local_disks : {false, true}) {
    TestSet set(make_options(has_local_disks));
    create_volumes(set);
    uint64_t block_count = 0;
    set.get_cluster().add_observer([&](SimulatedDisk&, const OperationInfo& operation) {
      if (set.is_data_record_write(operation)) block_count += operation.block_count;
    });
    set.start_load(32, 20us);
    set.run_for(30ms);
    block_counts.push_back(static_cast<double>(block_count) / static_cast<double>(set.stop_load().success_count));
    set.get_cluster().remove_last_observer();
  }
  EXPECT_LT(block_counts[1], 0.8 * block_counts[0]);
}

// Within one destage_delay the load causes no home write, so only one drive has an outstanding one.
TEST(FragmentPlacementTest, AvoidsADriveWithOutstandingHomeWritesUntilTheOtherJournalsAreHalfFull) {
  ClusterOptions options = make_options(true);
  options.engine.io_timeout = 30s;
  options.engine.absence_timeout = 10s;
  options.engine.destage_delay = 1s;
  TestSet set(options);
  VolumeModel& volume = set.create_volume("volume", 192 * kBlockSize);
  set.fill_volume(volume);
  set.wait_until_destaged();
  set.run_for(1s);
  SimulatedDisk& busy_disk = set.get_disk(set.find_home(volume, 0).member_index);
  bool is_home_write_outstanding = false;
  busy_disk.set_delay_function([&](const OperationInfo& operation) -> Duration {
    const bool is_home_write = operation.is_write() && set.is_in_volume_area(operation);
    return is_home_write && !std::exchange(is_home_write_outstanding, true) ? 1s : 0s;
  });
  set.require_ok(set.write_blocks(volume, 0));
  while (!is_home_write_outstanding) set.run_for(1ms);

  std::map<const SimulatedDisk*, uint64_t> block_counts;
  set.get_cluster().add_observer([&](SimulatedDisk& disk, const OperationInfo& operation) {
    if (set.is_data_record_write(operation)) block_counts[&disk] += operation.block_count;
  });
  set.start_load(32, 20us);
  for (int step = 0; step < 900 && !block_counts.contains(&busy_disk); ++step) set.run_for(1ms);
  set.get_cluster().remove_last_observer();
  EXPECT_EQ(set.stop_load().error_count, 0);
  EXPECT_EQ(block_counts.erase(&busy_disk), 1);
  EXPECT_EQ(block_counts.size(), 11);
  const uint64_t journal_block_count = options.format.segment_count * options.format.segment_size / kBlockSize;
  for (const auto& [disk, block_count] : block_counts) {
    EXPECT_GT(block_count, journal_block_count / 4) << disk->get_name();
    EXPECT_LT(block_count, journal_block_count * 5 / 8) << disk->get_name();
  }
  set.verify_set();
}

// Version 2.0.0 wrote such segments.
TEST(SharedSegmentTest, IsTrimmedOnlyWithAllOfItsJournals) {
  JournalEnds ends;
  for (const uint32_t journal : {0, 1}) ends.raise_end(journal, 5);
  EXPECT_FALSE(ends.is_trimmed(std::array{JournalState{.tail = 5}, JournalState{.tail = 4}}));
  EXPECT_TRUE(ends.is_trimmed(std::array{JournalState{.tail = 5}, JournalState{.tail = 5}}));
}

TEST(RecordWidthTest, AcknowledgedWritesSurviveACrashWithTwoLostDisks) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    TestSet set(make_options(true, seed));
    create_volumes(set);
    Random& random = set.get_scheduler().get_random();
    const uint64_t wide_count = count_wide_records(set);
    set.start_load(32, 20us);
    set.run_for(random.draw_duration(10ms, 50ms));
    ASSERT_GT(count_wide_records(set), wide_count + 50);
    set.crash_and_discard_caches();
    set.stop_load();
    for (const uint64_t index : {seed, seed + 2}) set.get_disk(index).power_off();
    set.restart_controller();
    set.verify_volumes();
  }
}

TEST(RecordWidthTest, LateFragmentsGoToOtherMembers) {
  const ClusterOptions options = make_options(true);
  TestSet set(options);
  create_volumes(set);
  set.start_load(32, 20us);
  set.run_for(10ms);
  const uint64_t wide_count = count_wide_records(set);
  for (const uint32_t index : {0, 2}) set.get_disk(index).set_paused(true);
  set.run_for(options.engine.absence_timeout / 2);
  const TestSet::LoadReport report = set.stop_load();
  EXPECT_EQ(report.error_count, 0);
  EXPECT_LT(report.max_latency, options.engine.absence_timeout / 4);
  EXPECT_GT(count_wide_records(set), wide_count + 100);
  for (const uint32_t index : {0, 2}) set.get_disk(index).set_paused(false);
  set.verify_set();
}

}  // namespace
}  // namespace ecvol::simulator
