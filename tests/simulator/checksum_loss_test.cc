// Promise P6 where the metadata that supports it is lost or overflows.
#include <gtest/gtest.h>

#include <numeric>

#include "simulator/checksum_area.h"
#include "simulator/discard_bad_blocks.h"
#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

constexpr uint32_t kMemberCount = 6;

// Every check reads the table, and each region's stored copy is in use.
class UncachedTableTest : public testing::Test {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options = make_cluster_options(4, 2);
    options.format.checksum_table = {.block_row_count = 4, .region_row_count = 2, .step_region_count = 2};
    options.engine.checksum_cache_size = 0;
    return options;
  }
  UncachedTableTest() {
    while (set.get_status().counters.at("merged_regions") < 2 * geometry.get_region_count(layout))
      set.fill_volume(volume);
    set.wait_until_destaged();
  }
  void corrupt_block(uint32_t member, uint64_t row) {
    set.get_disk(member).get_media().corrupt_block(layout.get_row_offset(row) / kBlockSize);
  }
  RowRange get_volume_rows() { return VolumeArea(set.get_cluster()).get_volume_rows(); }
  RowRange get_table_rows() { return VolumeArea(set.get_cluster()).get_table_rows(); }

  TestSet set{make_options()};
  VolumeModel& volume = set.create_full_volume();
  const Superblock superblock = *read_superblock(set.get_disk(0));
  const Layout& layout = superblock.layout;
  const ChecksumGeometry& geometry = superblock.checkpoint.checksums.geometry;
};

TEST_F(UncachedTableTest, ReplacementIsNotDistrustedForItsPredecessorsErrors) {
  for (uint64_t row = get_volume_rows().begin; row < get_volume_rows().end; ++row) corrupt_block(0, row);
  set.verify_volumes();
  set.remove_member(0);
  set.replace_member(0);
  set.wait_for_state(SetState::kHealthy);
  // The merge would otherwise restore the entries from the log.
  const auto read_record = [&] { return read_superblock(set.get_disk(0))->checkpoint.checksums; };
  for (const uint64_t head = read_record().log_head; read_record().log_tail < head; set.run_for(5ms))
    set.require_ok(set.write_blocks(volume, 0));
  set.wait_until_destaged();
  // One row of a region is lost, so that nothing can check the blocks whose entries it holds.
  for (const uint32_t member : {1, 2}) set.remove_member(member);
  const uint64_t region = get_volume_rows().begin / geometry.get_region_span(layout) + 1;
  for (const uint32_t copy : {0, 1})
    corrupt_block(3, geometry.get_array_row(layout, geometry.get_copy_table_row(layout, region, copy)));
  // The tenant fails the run at a wrong answer.
  uint64_t failed_count = 0;
  for (uint64_t block = 0; block < volume.size / kBlockSize; ++block)
    failed_count += !set.read_blocks(volume, block).ok();
  EXPECT_LE(failed_count, uint64_t{3} * geometry.block_row_count * layout.data_count);
  EXPECT_GT(failed_count, 0);
  for (const uint32_t member : {1, 2}) set.replace_member(member);
  set.wait_for_state(SetState::kHealthy);
  EXPECT_GT(set.get_status().bad_block_count, 0);
  discard_bad_blocks(set);
  set.verify_volumes();
  set.wait_until([](const SetStatus& status) { return status.checksums.state == ChecksumState::kComplete; });
  EXPECT_EQ(set.get_status().bad_block_count, 0);
}

TEST_F(UncachedTableTest, PLossesInEveryRowCostNoChecksum) {
  set.crash_controller();
  set.get_disk(0).power_off();
  for (uint64_t row = 0; row < layout.get_row_count(); ++row) corrupt_block(1 + row % (kMemberCount - 1), row);
  set.restart_controller();
  set.verify_volumes();
  set.replace_member(0);
  set.wait_for_state(SetState::kHealthy);
  set.complete_scrub();
  EXPECT_EQ(set.get_scheduler().get_counters()["event.checksums_lost"], 0);
  EXPECT_EQ(set.get_status().bad_block_count, 0);
  set.verify_set();
}

// The tenant fails the run at a wrong answer.
TEST_F(UncachedTableTest, MergeWaitsForReconnectingMembersBesideACorruptBlock) {
  const uint64_t first_row = geometry.get_array_row(layout, geometry.log_row_count);
  const VolumeArea area(set.get_cluster());
  std::optional<uint64_t> merged_row;
  // Only a merge reads both rows of a region, because the writes of full rows need no entry.
  set.get_disk(2).set_delay_function([&](const OperationInfo& operation) {
    if (merged_row || operation.operation != DiskOperation::kRead || operation.block_count != 2 ||
        !area.is_region_block(operation.first_block))
      return Duration();
    merged_row = first_row + operation.first_block - area.get_first_region_block();
    return Duration(500us);
  });
  for (uint64_t index = 0; !merged_row; ++index) {
    ASSERT_LT(index, 10'000);
    const uint64_t length = 64 * kKiB;
    set.start_request(volume, {RequestType::kWrite, index % (volume.size / length) * length, length});
    set.get_scheduler().run_until([&] { return merged_row.has_value(); }, 2ms);
  }
  corrupt_block(2, merged_row.value());
  for (const uint32_t member : {0, 1}) set.get_disk(member).power_off();
  set.run_for(3ms);
  for (const uint32_t member : {0, 1}) set.get_disk(member).power_on();
  set.set_delay_function(nullptr);
  set.run_for(1s);
  EXPECT_EQ(set.get_scheduler().get_counters()["event.checksums_complete"], 0) << "entries were recomputed";
  set.complete_scrub();
  set.verify_set();
}

TEST_F(UncachedTableTest, RowWithinPLossesGivesNoWrongAnswerAfterTheTableIsLost) {
  set.crash_controller();
  for (uint64_t row = get_table_rows().begin; row < get_table_rows().end; ++row) {
    for (const uint32_t member : layout.get_all_members()) corrupt_block(member, row);
  }
  set.get_disk(0).power_off();
  const uint64_t corrupt_row_count = kMemberCount - 1;
  for (uint32_t index = 0; index < corrupt_row_count; ++index)
    corrupt_block(1 + index, get_volume_rows().begin + index);
  set.restart_and_accept_checksum_loss();
  set.wait_until([](const SetStatus& status) { return status.checksums.state == ChecksumState::kRecomputing; });
  const auto count_failed_reads = [&] {
    uint64_t count = 0;
    for (uint64_t block = 0; block < volume.size / kBlockSize; ++block) count += !set.read_blocks(volume, block).ok();
    return count;
  };
  EXPECT_LE(count_failed_reads(), corrupt_row_count * layout.data_count);
  set.replace_member(0);
  set.wait_until([](const SetStatus& status) { return status.checksums.state == ChecksumState::kComplete; });
  EXPECT_LE(count_failed_reads(), corrupt_row_count * layout.data_count);
}

class OfflineCheckTest : public UncachedTableTest {
 protected:
  CheckReport check_stopped_set() {
    const Result<CheckReport> report =
        set.get_scheduler().run_task(check_set(set.get_cluster().get_connector(), set.get_member_addresses(), nullptr));
    set.require_ok(report.status());
    return *report;
  }
  void stop_controller() {
    set.require_ok(set.get_scheduler().run_task(set.get_cluster().stop_controller(set.get_node(), StopMode::kDrain)));
  }
};

TEST_F(OfflineCheckTest, FindsWritesThatEveryMemberHasLost) {
  // One entry is merged into the table afterwards, and the other is only in the log.
  const std::array homes = {set.find_home(volume, 0), set.find_home(volume, 100)};
  std::vector<DiskImage> images;
  for (const uint32_t member : layout.get_all_members())
    images.push_back(set.get_disk(member).get_media().copy_image());
  const uint64_t merged_count = set.get_status().counters.at("merged_regions");
  while (set.get_status().counters.at("merged_regions") < merged_count + 2 * geometry.get_region_count(layout))
    set.require_ok(set.write_blocks(volume, 0, 64));
  set.require_ok(set.write_blocks(volume, 100));
  stop_controller();
  EXPECT_EQ(check_stopped_set().mismatched_row_count, 0);
  for (const Home home : homes) {
    for (const uint32_t member : layout.get_all_members())
      set.get_disk(member).get_media().overwrite_block(home.disk_block, images[member][home.disk_block]);
  }
  const CheckReport report = check_stopped_set();
  EXPECT_EQ(report.mismatched_row_count, 2);
  EXPECT_EQ(std::reduce(report.corrupt_block_counts.begin(), report.corrupt_block_counts.end()), layout.data_count + 1);
  EXPECT_EQ(report.unverified_row_count, 0);
}

TEST_F(OfflineCheckTest, DecodesTheTableAroundCorruptMembersAndNamesThem) {
  stop_controller();
  for (uint64_t row = 0; row < layout.get_row_count(); ++row) {
    for (const uint32_t member : {1, 4}) corrupt_block(member, row);
  }
  const CheckReport report = check_stopped_set();
  for (const uint32_t member : layout.get_all_members())
    EXPECT_EQ(report.corrupt_block_counts[member] != 0, member == 1 || member == 4);
  EXPECT_EQ(report.unverified_row_count, 0);
}

TEST_F(OfflineCheckTest, CountsTheRowsOfALostTableAsUnverified) {
  stop_controller();
  for (uint64_t row = get_table_rows().begin; row < get_table_rows().end; ++row) {
    for (const uint32_t member : {0, 1, 2}) corrupt_block(member, row);
  }
  const CheckReport report = check_stopped_set();
  EXPECT_EQ(report.unverified_row_count, layout.get_row_count() - get_table_rows().get_count());
  EXPECT_EQ(report.first_mismatched_rows.at(0), get_table_rows().begin);
}

TEST_F(OfflineCheckTest, AcceptsBlocksThatAreListedAsBad) {
  for (const uint32_t member : {0, 1, 2}) corrupt_block(member, get_volume_rows().begin);
  set.complete_scrub();
  ASSERT_NE(set.get_status().bad_block_count, 0);
  stop_controller();
  EXPECT_EQ(check_stopped_set().mismatched_row_count, 0);
}

// The marks of the damage do not fit the state log, and the controller crashes while it holds them all.
class DamageOverflowTest : public testing::Test {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options = make_cluster_options(4, 2);
    options.stripe_area_size = 16 * kMiB;
    options.format.state_log_size = kBlockSize;
    return options;
  }
  void corrupt_block(uint32_t member, uint64_t row) {
    set.get_disk(member).get_media().corrupt_block(layout.get_row_offset(row) / kBlockSize);
  }
  void restart_after_overflow() {
    set.run_for(50ms);
    ASSERT_GT(set.get_scheduler().get_counters()["event.state_log_overflow"], 0);
    set.restart_controller();
  }

  TestSet set{make_options()};
  VolumeModel& volume = set.create_full_volume();
  const Layout layout = read_superblock(set.get_disk(0))->layout;
  const RowRange rows = VolumeArea(set.get_cluster()).get_volume_rows();
};

TEST_F(DamageOverflowTest, CorruptBlocksWithinPLossesCostNoBlock) {
  // The repairs fall behind the reads that find the damage.
  set.require_ok(set.get_controller().set_pacer_options({.max_bytes_per_second = 1}));
  for (uint64_t row = rows.begin; row < rows.end; ++row) {
    for (const uint32_t distance : {0, 3}) corrupt_block((row + distance) % kMemberCount, row);
  }
  set.verify_volumes();
  restart_after_overflow();
  set.verify_volumes();
  set.wait_until([](const SetStatus& status) { return status.scrub.completed_count == 1; });
  EXPECT_EQ(set.get_status().bad_block_count, 0);
  set.verify_set();
}

TEST_F(DamageOverflowTest, LostBlocksFailOnlyThemselvesAndAreListedAgain) {
  for (uint64_t row = rows.begin; row < rows.end; row += 2) {
    for (const uint32_t position : {0, 1, 2}) corrupt_block(layout.get_member(row, position), row);
  }
  set.complete_scrub();
  const uint64_t lost_count = 3 * rows.get_count() / 2;
  ASSERT_EQ(set.get_status().bad_block_count, lost_count);
  restart_after_overflow();
  uint64_t failed_count = 0;
  for (uint64_t block = 0; block < volume.size / kBlockSize; ++block)
    failed_count += !set.read_blocks(volume, block).ok();
  EXPECT_EQ(failed_count, lost_count);
  set.wait_until([](const SetStatus& status) { return status.scrub.completed_count == 2; });
  EXPECT_EQ(set.get_status().bad_block_count, lost_count);
}

}  // namespace
}  // namespace ecvol::simulator
