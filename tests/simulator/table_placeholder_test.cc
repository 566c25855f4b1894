// The placeholders that an earlier term has stored in the checksum table are no member's fault (K5).
#include <gtest/gtest.h>

#include "engine/format/erasure_code.h"
#include "simulator/checksum_area.h"
#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

// Replaces the first data block of `row` by zeros, and encodes the parities again.
void store_placeholder(TestSet& set, const Layout& layout, uint64_t row) {
  const uint64_t disk_block = layout.get_row_offset(row) / kBlockSize;
  const auto get_media = [&](uint32_t position) -> DiskMedia& {
    return set.get_disk(layout.get_member(row, position)).get_media();
  };
  std::vector<Block> blocks;
  CodewordBuffers buffers;
  for (const uint32_t position : layout.get_all_members())
    buffers[position] =
        blocks.emplace_back(Block::copy_from(get_content(get_media(position).get_block(disk_block)))).data();
  std::ranges::fill(blocks[0].get_bytes(), 0);
  ErasureCode(layout.data_count, layout.parity_count)
      .compute_positions(kBlockSize, layout.get_data_positions(), buffers, layout.get_parity_positions(), buffers);
  for (const uint32_t position : layout.get_all_members())
    get_media(position).overwrite_block(disk_block, blocks[position]);
}

TEST(TablePlaceholderTest, MergeInALaterTermDistrustsNoMember) {
  ClusterOptions options = make_cluster_options(4, 2);
  options.format.checksum_table = {.block_row_count = 4, .region_row_count = 2, .step_region_count = 2};
  options.engine.checksum_cache_size = 0;
  TestSet set(limit_rebuild_rate(options, 600s));
  VolumeModel& volume = set.create_full_volume();
  const auto read_record = [&] { return read_superblock(set.get_disk(0))->checkpoint.checksums; };
  const Layout layout = read_superblock(set.get_disk(0))->layout;
  const ChecksumGeometry geometry = read_record().geometry;
  const auto wait_for_merges = [&] {
    for (int count = 0; set.get_status().counters.at("merged_regions") < geometry.get_region_count(layout); ++count) {
      ASSERT_LT(count, 100) << "the regions were not merged";
      set.fill_volume(volume);
      set.wait_until_destaged();
    }
  };
  // The log is lost, and its recomputation outlasts the test.
  set.crash_controller();
  for (uint64_t table_row = 0; table_row < geometry.log_row_count; ++table_row) {
    for (const uint32_t member : layout.get_all_members())
      set.get_disk(member).get_media().set_media_error(
          layout.get_row_offset(geometry.get_array_row(layout, table_row)) / kBlockSize);
  }
  set.restart_and_accept_checksum_loss();
  wait_for_merges();
  set.crash_controller();
  set.run_for(10ms);
  ASSERT_TRUE(read_record().was_damaged && read_record().count_uncovered_rows() != 0);
  for (uint64_t table_row = geometry.log_row_count; table_row < geometry.get_copy_table_row(layout, 0, 2); ++table_row)
    store_placeholder(set, layout, geometry.get_array_row(layout, table_row));

  set.restart_controller();
  wait_for_merges();
  EXPECT_EQ(read_record().distrusted_members.bits, 0);
}

// The rebuild decodes a row of a region that no merge has written from a wrong block.
TEST(TablePlaceholderTest, RebuildInALaterTermKeepsTheCodewordOfAnUnusedRow) {
  ClusterOptions options = make_cluster_options(4, 2);
  options.format.checksum_table = {.block_row_count = 4, .region_row_count = 2, .step_region_count = 2};
  TestSet set(options);
  const Layout layout = read_superblock(set.get_disk(0))->layout;
  const VolumeArea area(set.get_cluster());
  // Once the log is long enough for a merge, a takeover zeroes the rows of the next steps. Their extents then count as
  // allocated in that term.
  VolumeModel& volume = set.create_volume("volume", kBlockSize);
  for (int count = 0; count < 100; ++count) {
    set.require_ok(set.write_blocks(volume, 0));
    set.wait_until_destaged();
  }
  uint64_t disk_block = 0;
  set.get_disk(0).set_delay_function([&](const OperationInfo& operation) {
    if (operation.is_write() && area.is_region_block(operation.first_block))
      disk_block = std::max(disk_block, operation.first_block);
    return Duration();
  });
  set.restart_controller();
  set.run_for(1s);
  set.get_disk(0).set_delay_function(nullptr);
  ASSERT_NE(disk_block, 0);
  const uint64_t row = disk_block - layout.get_row_offset(0) / kBlockSize;
  set.get_disk(layout.get_member(row, 0)).get_media().flip_bits(disk_block);
  for (const uint32_t position : layout.get_parity_positions()) set.remove_member(layout.get_member(row, position));
  for (const uint32_t position : layout.get_parity_positions()) set.replace_member(layout.get_member(row, position));
  set.wait_for_state(SetState::kHealthy);
  set.require_ok(set.get_scheduler().run_task(set.get_cluster().stop_controller(set.get_node(), StopMode::kDrain)));
  set.restart_controller();
  set.wait_for_state(SetState::kHealthy);
  set.remove_member(layout.get_member(row, 0));
  set.replace_member(layout.get_member(row, 0));
  set.verify_set();
}

}  // namespace
}  // namespace ecvol::simulator
