// The group commit that busy lanes share.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

ClusterOptions make_options(uint32_t commit_thread_count, uint64_t seed = 1) {
  ClusterOptions options = make_cluster_options(10, 2, seed);
  options.format.segment_size = 256 * kKiB;
  options.format.segment_count = 160;
  options.commit_thread_count = commit_thread_count;
  return options;
}

// One for each lane.
void create_volumes(TestSet& set) {
  for (int index = 0; index < 4; ++index) set.fill_volume(set.create_volume(std::to_string(index), 192 * kBlockSize));
  set.wait_until_destaged();
}

uint64_t count_shared_records(TestSet& set) {
  return set.get_status().counters.at("shared_records");
}

TEST(SharedCommitTest, WritesFewerJournalBlocksForEachRequest) {
  std::vector<double> block_counts;
  for (const uint32_t commit_thread_count : {0, 2}) {
    TestSet set(make_options(commit_thread_count));
    create_volumes(set);
    uint64_t block_count = 0;
    set.get_cluster().add_observer([&](SimulatedDisk&, const OperationInfo& operation) {
      if (set.is_data_record_write(operation)) block_count += operation.block_count;
    });
    set.start_load(48, 20us);
    set.run_for(30ms);
    block_counts.push_back(static_cast<double>(block_count) / static_cast<double>(set.stop_load().success_count));
    set.get_cluster().remove_last_observer();
  }
  EXPECT_LT(block_counts[1], 0.8 * block_counts[0]);
}

TEST(SharedCommitTest, LoneWritesStayOnTheirThread) {
  TestSet set(make_options(2));
  create_volumes(set);
  set.start_load(1, 1us);
  set.run_for(50ms);
  EXPECT_GT(set.stop_load().success_count, 100);
  EXPECT_EQ(count_shared_records(set), 0);
}

TEST(SharedCommitTest, AcknowledgedWritesSurviveACrashWithTwoLostDisks) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    TestSet set(make_options(1 + seed % 2, seed));
    create_volumes(set);
    Random& random = set.get_scheduler().get_random();
    set.start_load(32, 20us);
    set.run_for(random.draw_duration(10ms, 50ms));
    ASSERT_GT(count_shared_records(set), 50);
    set.crash_and_discard_caches();
    set.stop_load();
    for (const uint64_t index : {seed, seed + 2}) set.get_disk(index).power_off();
    set.restart_controller();
    set.verify_volumes();
  }
}

TEST(SharedCommitTest, LateFragmentsGoToOtherMembers) {
  const ClusterOptions options = make_options(2);
  TestSet set(options);
  create_volumes(set);
  set.start_load(32, 20us);
  set.run_for(10ms);
  const uint64_t shared_count = count_shared_records(set);
  for (const uint32_t index : {0, 2}) set.get_disk(index).set_paused(true);
  set.run_for(options.engine.absence_timeout / 2);
  const TestSet::LoadReport report = set.stop_load();
  EXPECT_EQ(report.error_count, 0);
  EXPECT_LT(report.max_latency, options.engine.absence_timeout / 4);
  EXPECT_GT(count_shared_records(set), shared_count + 100);
  for (const uint32_t index : {0, 2}) set.get_disk(index).set_paused(false);
  set.verify_set();
}

}  // namespace
}  // namespace ecvol::simulator
