// A loss in the checksum table costs only the entries that it holds (K7).
#include <gtest/gtest.h>

#include "engine/checksum/checksum_block.h"
#include "simulator/checksum_area.h"
#include "simulator/discard_bad_blocks.h"
#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

// Two members are dead, and member 0 is about to have wrong blocks in the table or the log.
class ChecksumSalvageTest : public testing::Test {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options = make_cluster_options(4, 2);
    options.stripe_area_size = 2 * kMiB;
    options.format.checksum_table = {.block_row_count = 2, .region_row_count = 8, .step_region_count = 4};
    options.engine.checksum_cache_size = 0;
    return options;
  }
  explicit ChecksumSalvageTest(ClusterOptions options = make_options()) : set(options) {
    // Afterwards the log holds only the regions' write versions and the entry of one block.
    for (const uint64_t head = read_record().log_head; read_record().log_tail < head;) {
      set.require_ok(set.write_blocks(volume, 0));
      set.run_for(5ms);
    }
    set.wait_until_destaged();
    set.run_for(500ms);
  }
  ChecksumRecord read_record() { return read_superblock(set.get_disk(0))->checkpoint.checksums; }
  void flip_bit(uint32_t member, uint64_t table_row) {
    const uint64_t row = geometry.get_array_row(layout, table_row);
    set.get_disk(member).get_media().flip_bits(layout.get_row_offset(row) / kBlockSize);
  }
  void damage_distant_regions(uint32_t member) {
    const uint64_t first_region =
        VolumeArea(set.get_cluster()).get_volume_rows().begin / geometry.get_region_span(layout);
    for (const uint64_t region : {first_region + 1, first_region + 6}) {
      for (const uint32_t copy : {0, 1}) flip_bit(member, geometry.get_copy_table_row(layout, region, copy) + 3);
    }
  }
  void rebuild_members() {
    for (const uint32_t member : {1, 2}) set.replace_member(member);
    set.wait_until([](const SetStatus& status) {
      return status.state == SetState::kHealthy && status.checksums.state == ChecksumState::kComplete;
    });
    EXPECT_GT(set.get_scheduler().get_counters()["event.checksums_lost"], 0);
  }
  uint64_t count_failed_reads() {
    uint64_t count = 0;
    for (uint64_t block = 0; block < volume.size / kBlockSize; ++block) count += !set.read_blocks(volume, block).ok();
    return count;
  }

  TestSet set;
  VolumeModel& volume = set.create_full_volume();
  const Layout layout = read_superblock(set.get_disk(0))->layout;
  const ChecksumGeometry geometry = read_record().geometry;
};

TEST_F(ChecksumSalvageTest, LostTableRowsCostOnlyTheBlocksWhoseEntriesAreLost) {
  for (const uint32_t member : {1, 2}) set.remove_member(member);
  damage_distant_regions(0);
  // Each of two table rows loses at most 3 blocks. A row without entries then has 3 blocks that nothing can confirm.
  const uint64_t max_lost_count = uint64_t{2} * 3 * geometry.block_row_count * 3;
  EXPECT_LE(count_failed_reads(), max_lost_count);
  for (const uint32_t member : {1, 2}) set.replace_member(member);
  set.wait_for_state(SetState::kHealthy);
  set.restart_controller();
  EXPECT_LE(set.get_status().bad_block_count, max_lost_count);
  EXPECT_LE(count_failed_reads(), max_lost_count);
  // The replaced disks may return with the table's blocks, so only the operator gives those up.
  EXPECT_EQ(set.get_scheduler().get_counters()["event.checksums_lost"], 0);
  EXPECT_EQ(discard_bad_blocks(set, "", DistrustedBlockChoice::kBelieve).discarded_row_count, 0);
  set.wait_until([](const SetStatus& status) { return status.checksums.state == ChecksumState::kComplete; });
  set.restart_controller();
  EXPECT_EQ(count_failed_reads(), 0);
  set.complete_scrub();
  set.verify_set();
}

TEST_F(ChecksumSalvageTest, RowsBetweenLostTableRowsKeepTheirEntries) {
  for (const uint32_t member : {0, 1, 2}) damage_distant_regions(member);
  set.require_ok(set.call(set.get_controller().start_scrub(1)));
  uint64_t max_uncovered_bytes = 0;
  set.wait_until([&](const SetStatus& status) {
    max_uncovered_bytes = std::max(max_uncovered_bytes, status.checksums.uncovered_bytes);
    return status.scrub.completed_count == 1 && status.checksums.state == ChecksumState::kComplete;
  });
  EXPECT_GT(max_uncovered_bytes, 0);
  EXPECT_LE(max_uncovered_bytes / kBlockSize, 2 * 3 * geometry.block_row_count);
  set.restart_controller();
  set.verify_set();
}

class LostLogSalvageTest : public ChecksumSalvageTest {
 protected:
  LostLogSalvageTest() : ChecksumSalvageTest(disable_log_replication(make_options())) {}
};

TEST_F(LostLogSalvageTest, LostWriteVersionsCostNoBlock) {
  set.crash_controller();
  const ChecksumRecord record = read_record();
  for (uint64_t sequence = record.log_tail; sequence < record.log_head; ++sequence)
    flip_bit(0, sequence % geometry.log_row_count);
  for (const uint32_t member : {1, 2}) set.get_disk(member).power_off();
  set.restart_and_accept_checksum_loss();
  rebuild_members();
  set.complete_scrub();
  // No row has an entry or a spare block, so none is believed without the operator's consent (K11).
  EXPECT_EQ(count_failed_reads(), volume.size / kBlockSize);
  EXPECT_EQ(discard_bad_blocks(set, "", DistrustedBlockChoice::kBelieve).discarded_row_count, 0);
  EXPECT_EQ(count_failed_reads(), 0);
  set.complete_scrub();
  set.verify_set();
}

TEST_F(LostLogSalvageTest, MergeAfterTheLossOfAWriteVersionKeepsTheNewerCopy) {
  const auto read_write_versions = [&](uint64_t region) {
    std::array<WriteVersion, 2> write_versions;
    for (const uint32_t copy : {0, 1}) {
      const uint64_t row = geometry.get_array_row(layout, geometry.get_copy_table_row(layout, region, copy));
      DiskMedia& media = set.get_disk(layout.get_member(row, 0)).get_media();
      write_versions[copy] = read_write_version(get_content(media.get_block(layout.get_row_offset(row) / kBlockSize)));
    }
    std::ranges::sort(write_versions);
    return write_versions;
  };
  const uint64_t region = geometry.get_region_count(layout) - 2;
  // Each round merges the region, so that both copies become the newer one.
  for (int round = 0; round < 2; ++round) {
    set.crash_controller();
    const WriteVersion newer_version = read_write_versions(region)[1];
    ASSERT_FALSE(newer_version.is_empty());
    const ChecksumRecord record = read_record();
    for (uint64_t sequence = record.log_tail; sequence < record.log_head; ++sequence) {
      for (const uint32_t member : {0, 1, 2}) flip_bit(member, sequence % geometry.log_row_count);
    }
    set.restart_controller();
    set.start_load();
    ASSERT_TRUE(set.get_scheduler().run_until([&] { return read_write_versions(region)[1] > newer_version; }, 10s));
    EXPECT_EQ(read_write_versions(region)[0], newer_version) << "round=" << round;
    set.stop_load();
    set.wait_until([](const SetStatus& status) { return status.checksums.state == ChecksumState::kComplete; });
    set.run_for(500ms);
  }
  set.verify_volumes();
}

}  // namespace
}  // namespace ecvol::simulator
