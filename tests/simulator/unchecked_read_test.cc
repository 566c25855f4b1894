// Reads of rows whose checksum entries are unknown (K2). The tenant fails the run at a wrong answer.
#include <gtest/gtest.h>

#include "simulator/checksum_area.h"
#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

class UncheckedReadTest : public testing::Test {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options = make_cluster_options(4, 2);
    options.format.checksum_table = {.block_row_count = 4, .region_row_count = 2, .step_region_count = 2};
    options.engine.checksum_cache_size = 0;
    return options;
  }
  // Each region's stored copy is in use afterwards.
  UncheckedReadTest() {
    while (set.get_status().counters.at("merged_regions") < 2 * geometry.get_region_count(layout))
      set.fill_volume(volume);
    set.wait_until_destaged();
  }
  uint64_t get_disk_block(uint64_t row) const { return layout.get_row_offset(row) / kBlockSize; }
  uint32_t get_member(uint32_t position) const { return layout.get_member(first_row, position); }

  TestSet set{make_options()};
  VolumeModel& volume = set.create_full_volume();
  const Superblock superblock = *read_superblock(set.get_disk(0));
  const Layout& layout = superblock.layout;
  const ChecksumGeometry& geometry = superblock.checkpoint.checksums.geometry;
  const uint64_t first_row = set.find_home(volume, 0).disk_block - get_disk_block(0);
};

TEST_F(UncheckedReadTest, ExactlyKBlocksWithoutEntriesGiveNoAnswer) {
  for (const uint32_t position : {4, 5}) set.remove_member(get_member(position));
  const VolumeArea area(set.get_cluster());
  for (const uint32_t position : layout.get_data_positions()) {
    set.get_disk(get_member(position)).add_read_fault(area.get_first_region_block(), area.get_region_block_count(), {});
  }
  set.get_disk(get_member(0)).get_media().corrupt_block(get_disk_block(first_row));
  EXPECT_TRUE(absl::IsUnavailable(set.read_blocks(volume, 0)));

  for (const uint32_t position : layout.get_data_positions()) set.get_disk(get_member(position)).clear_read_faults();
  for (const uint32_t position : {4, 5}) set.get_disk(get_member(position)).power_on();
  set.wait_for_state(SetState::kHealthy);
  EXPECT_EQ(set.read_blocks(volume, 0), Status());
}

// The old data block and the old parity confirm each other, and only the entry in the log refutes them.
TEST_F(UncheckedReadTest, ReadWaitsForTheLogThatRevealsAStaleRow) {
  for (const uint32_t position : {0, 4})
    set.get_disk(get_member(position)).set_next_write_fault(get_disk_block(first_row), {WriteFault::Kind::kLost});
  set.require_ok(set.write_blocks(volume, 0));
  set.wait_until_destaged();
  set.require_ok(set.get_scheduler().run_task(set.get_cluster().stop_controller(set.get_node(), StopMode::kDrain)));
  set.get_disk(get_member(5)).power_off();
  const uint64_t log_block = get_disk_block(geometry.get_array_row(layout, 0));
  set.set_delay_function([&](const OperationInfo& operation) {
    return !operation.is_write() && operation.first_block - log_block < geometry.log_row_count ? 60ms : 0ms;
  });
  set.restart_controller();
  EXPECT_FALSE(set.read_blocks(volume, 0).ok());
  set.set_delay_function(nullptr);
}

// Without an entry, only the parity shows that the block of zeros is a lost write (V5).
TEST(UncheckedScanTest, LostWriteKeepsItsExtentAllocated) {
  for (const std::vector<uint32_t>& absent_distances : {std::vector<uint32_t>{}, {1, 2}, {4, 5}}) {
    TestSet set(remove_checksums(make_cluster_options(4, 2)));
    const Layout layout = read_superblock(set.get_disk(0))->layout;
    VolumeModel& volume = set.create_volume("volume", layout.get_extent_size());
    set.require_ok(set.write_blocks(volume, 0, 2));
    set.wait_until_destaged();
    const Home home = set.find_home(volume, 0);
    set.get_disk(home.member_index).get_media().overwrite_block(home.disk_block, {});
    for (const uint32_t distance : absent_distances)
      set.remove_member((home.member_index + distance) % layout.get_member_count());
    set.require_ok(set.get_scheduler().run_task(
        set.get_tenant().send_request(set.get_node(), volume, {RequestType::kWriteZeroes, kBlockSize, kBlockSize})));
    set.run_for(2s);
    EXPECT_EQ(set.call(set.get_controller().get_volume_info(volume.name))->allocated_bytes, volume.size)
        << "absent_distances=" << testing::PrintToString(absent_distances);
  }
}

}  // namespace
}  // namespace ecvol::simulator
