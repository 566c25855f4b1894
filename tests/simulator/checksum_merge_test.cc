// The merge of the checksum table keeps pace with the writes (K6). The set is a scale model: like one of 7.68 TB disks,
// it has many steps in each section, and most regions are merged at each visit.
#include <gtest/gtest.h>

#include "simulator/checksum_area.h"
#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

class ChecksumMergeTest : public testing::Test {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options = make_cluster_options(4, 2);
    options.stripe_area_size = 4 * kMiB;
    options.format.checksum_table = {.block_row_count = 1, .region_row_count = 1, .step_region_count = 8};
    options.engine.checksum_cache_size = 0;
    options.engine.absence_timeout = 2s;
    options.engine.io_timeout = 9s;
    return options;
  }
  ChecksumRecord read_record() { return read_superblock(set.get_disk(0))->checkpoint.checksums; }
  uint64_t get_counter(const std::string& name) { return set.get_status().counters.at(name); }

  TestSet set{make_options()};
  VolumeModel& volume = set.create_full_volume();
  const Layout layout = read_superblock(set.get_disk(0))->layout;
  const ChecksumGeometry geometry = read_record().geometry;
};

TEST_F(ChecksumMergeTest, TailAdvancesInSmallStepsAndNoWriteWaitsDuringARebuild) {
  ASSERT_GT(geometry.get_section_step_count(layout), 1);
  set.start_load(4, 500us);
  set.remove_member(3);
  const uint64_t first_merged_count = get_counter("merged_regions");
  ChecksumRecord record = read_record();
  uint64_t max_advance = 0;
  bool is_replaced = false;
  constexpr uint64_t kLapCount = 3;
  for (const uint64_t end = record.log_head + kLapCount * geometry.log_row_count; record.log_head < end;) {
    set.run_for(10ms);
    const uint64_t previous_tail = std::exchange(record, read_record()).log_tail;

    max_advance = std::max(max_advance, record.log_tail - previous_tail);
    if (record.log_tail != 0 && !std::exchange(is_replaced, true)) set.replace_member(3);
  }
  EXPECT_EQ(set.stop_load().error_count, 0);
  EXPECT_LE(max_advance, geometry.log_row_count / 8);
  EXPECT_EQ(get_counter("checksum_log_waits"), 0);
  // A pass that began whenever the log is half full would merge each region at least twice in a lap.
  const uint64_t merged_count = get_counter("merged_regions") - first_merged_count;
  const uint64_t volume_region_count = volume.size / kBlockSize / layout.data_count / geometry.get_region_span(layout);
  EXPECT_NEAR(merged_count, (kLapCount + 1) * volume_region_count, 0.25 * volume_region_count);
  set.restart_controller();
  set.verify_set();
}

TEST_F(ChecksumMergeTest, CrashesBetweenSectionsKeepEveryEntry) {
  Random& random = set.get_scheduler().get_random();
  while (read_record().log_tail < 2 * geometry.log_row_count) {
    set.start_load(2, 2ms);
    set.run_for(random.draw_duration(100ms, 1s));
    ASSERT_EQ(set.get_status().bad_block_count, 0);
    set.crash_and_discard_caches();
    set.stop_load();
    set.restart_controller();
  }
  set.complete_scrub();
  for (const MemberStatus& member : set.get_status().members) EXPECT_EQ(member.checksum_error_count, 0);
  set.verify_set();
}

TEST_F(ChecksumMergeTest, DestageRetriesNoRowWhileTheLogIsLoading) {
  for (uint64_t block = 0; block < 8; ++block) set.require_ok(set.write_blocks(volume, 64 * block));
  set.crash_controller();
  set.set_delay_function([](const OperationInfo& operation) {
    return !operation.is_write() && operation.traffic_class == TrafficClass::kDestage ? Duration(50ms) : Duration();
  });
  set.restart_controller();
  set.wait_until_destaged();
  EXPECT_GT(get_counter("read_modify_write_rows") + get_counter("reconstruct_write_rows"), 0);
  EXPECT_EQ(get_counter("deferred_rows"), 0);
  set.set_delay_function(nullptr);
  set.verify_set();
}

TEST_F(ChecksumMergeTest, RebuildYieldsWhileTheLogIsNearlyFull) {
  const VolumeArea area(set.get_cluster());
  const auto delay_merges = [&](const OperationInfo& operation) {
    if (operation.operation != DiskOperation::kRead) return Duration();
    if (operation.traffic_class == TrafficClass::kBulk) return Duration(20ms);
    return area.is_region_block(operation.first_block) ? Duration(1s) : Duration();
  };

  set.set_delay_function(delay_merges);
  // Whole rows need no table block, so only the merge is slow.
  const uint64_t end = read_record().log_head + 2 * geometry.log_row_count;
  for (uint64_t block = 0; get_counter("checksum_log_waits") == 0; block += 64) {
    ASSERT_LT(read_record().log_head, end);
    ASSERT_TRUE(set.write_blocks(volume, block % (volume.size / kBlockSize - 64), 64).ok());
    set.run_for(10ms);
  }
  set.remove_member(3);
  set.replace_member(3);
  set.wait_until([](const SetStatus& status) { return status.pacer_limit == "checksum_log"; });
  set.set_delay_function(nullptr);
  set.verify_set();
}

}  // namespace
}  // namespace ecvol::simulator
