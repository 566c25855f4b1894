// The blocks of the checksum table and its log are bound to their set (K10), and a merge keeps those that return (K7).
#include <gtest/gtest.h>

#include "engine/checksum_store/table_writes.h"
#include "simulator/checksum_area.h"
#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

// A stopped set with a full volume, whose regions have all been merged. Without `is_merged`, it has crashed before.
class MergedSet : public TestSet {
 public:
  explicit MergedSet(uint64_t seed, bool is_merged = true)
      : TestSet(make_options(seed, is_merged)),
        volume(is_merged ? create_full_volume() : create_volume("small", kBlockSize)) {
    if (!is_merged) {
      wait_until_destaged();
      crash_controller();
      return;
    }
    while (get_status().counters.at("merged_regions") < 2 * read_record().geometry.get_region_count(layout))
      fill_volume(volume);
    stop_set();
  }
  static ClusterOptions make_options(uint64_t seed, bool is_merged = true) {
    ClusterOptions options = make_cluster_options(4, 2, seed);
    if (!is_merged) {
      options.stripe_area_size = 256 * kMiB;
      return options;
    }
    options.format.checksum_table = {.block_row_count = 4, .region_row_count = 2, .step_region_count = 2};
    options.engine.checksum_cache_size = 0;
    return options;
  }

  void stop_set() {
    wait_until_destaged();
    require_ok(get_scheduler().run_task(get_cluster().stop_controller(get_node(), StopMode::kDrain)));
  }
  ChecksumRecord read_record() { return read_superblock(get_disk(0))->checkpoint.checksums; }
  uint64_t count_events(const std::string& name) { return get_scheduler().get_counters()["event." + name]; }
  Block read_block(BlockLocation location) {
    return Block::copy_from(
        get_content(get_media(location).get_block(layout.get_row_offset(location.row) / kBlockSize)));
  }
  void write_block(BlockLocation location, Block block) {
    get_media(location).overwrite_block(layout.get_row_offset(location.row) / kBlockSize, std::move(block));
  }

  // Gives the stopped set the headers and the record of a set whose masks are `masks`.
  void store_masks(const std::vector<HeaderMask>& masks) {
    const ChecksumRecord record = read_record();
    ecvol::Counters counters;
    const Context context(layout, get_cluster().get_options().engine, 1, counters, nullptr);
    for (uint64_t table_row = 0; table_row < record.geometry.get_copy_table_row(layout, 0, 2); ++table_row) {
      const uint64_t row = record.geometry.get_array_row(layout, table_row);
      std::vector<Block> blocks;
      for (const uint32_t position : layout.get_data_positions()) blocks.push_back(read_block({row, position}));
      const std::optional<WriteVersion> version = verify_write_version({row, 0}, record.header_masks, blocks[0].data());
      if (!version) continue;
      for (const auto& [position, block] : complete_table_row(context, row, *version, masks, blocks).blocks)
        write_block({row, position}, block);
    }
    for (const uint32_t member : layout.get_all_members()) {
      Superblock superblock = *read_superblock(get_disk(member));
      superblock.checkpoint.checksums.header_masks = masks;
      const uint64_t slot_offset = ++superblock.write_count % 2 * kSuperblockSlotSize;
      const AlignedBuffer bytes = encode_superblock(superblock);
      for (size_t offset = 0; offset < bytes.size(); offset += kBlockSize) {
        get_disk(member).get_media().overwrite_block((slot_offset + offset) / kBlockSize,
                                                     Block::copy_from(bytes.data() + offset));
      }
    }
  }

  VolumeModel& volume;
  const Layout layout = read_superblock(get_disk(0))->layout;

 private:
  DiskMedia& get_media(BlockLocation location) {
    return get_disk(layout.get_member(location.row, location.position)).get_media();
  }
};

// The other set has the same write versions, and an entry of 1 for every block.
TEST(ForeignChecksumBlockTest, BlockOfAnotherSetMakesNoBlockBad) {
  std::vector<HeaderMask> other_masks;
  {
    MergedSet other(2);
    other_masks = other.read_record().header_masks;
  }
  MergedSet set(1);
  const ChecksumRecord record = set.read_record();
  for (uint64_t table_row = 0; table_row < record.geometry.get_copy_table_row(set.layout, 0, 2); ++table_row) {
    const uint64_t row = record.geometry.get_array_row(set.layout, table_row);
    const BlockLocation location{row, set.layout.get_position(row, 0)};
    if (location.position >= set.layout.data_count) continue;
    const Block block = set.read_block(location);
    const WriteVersion version = read_write_version(block.data());
    if (version.is_empty()) continue;
    std::ranges::fill(get_table_entries(block), table_row < record.geometry.log_row_count ? 0 : 1);
    write_block_header(location, version, other_masks, block.data());
    set.write_block(location, block);
  }
  set.restart_controller();
  ASSERT_EQ(set.get_scheduler().run_task(set.get_tenant().verify_volume(set.get_node(), set.volume)), Status());
  for (const MemberStatus& member : set.get_status().members)
    EXPECT_EQ(member.checksum_error_count != 0, member.index == 0) << member.index;
  EXPECT_EQ(set.count_events("checksums_lost"), 0);
}

// The parameter tells whether the set is an adopted copy, and not one of an earlier format version.
class HeaderMigrationTest : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(IsAdopted, HeaderMigrationTest, testing::Bool());

TEST_P(HeaderMigrationTest, RewritesEveryBlockInUseAcrossCrashes) {
  MergedSet set(1);
  // Afterwards only one region has changes, which would cause its merge anyway.
  set.restart_controller();
  for (const uint64_t head = set.read_record().log_head; set.read_record().log_tail < head; set.run_for(5ms))
    set.require_ok(set.write_blocks(set.volume, 0));
  set.stop_set();
  set.store_masks(GetParam() ? std::vector<HeaderMask>{{1, 77}} : std::vector<HeaderMask>{});
  const uint64_t earlier_head = set.read_record().log_head;
  int crash_count = 0;
  for (Duration delay = 0ms; crash_count == 0 || set.read_record().has_earlier_headers; delay += 3ms, ++crash_count) {
    ASSERT_LT(delay, 1s);
    set.restart_controller();
    set.run_for(delay);
    set.crash_and_discard_caches();
  }
  EXPECT_GT(crash_count, 3);
  const ChecksumRecord record = set.read_record();
  EXPECT_GE(record.log_tail, earlier_head);
  // The regions that describe the volume have been written.
  const RowRange volume_rows = VolumeArea(set.get_cluster()).get_volume_rows();
  const uint64_t region_span = record.geometry.get_region_span(set.layout);
  for (uint64_t region = volume_rows.begin / region_span; region < volume_rows.end / region_span; ++region) {
    WriteVersion version;
    for (const uint32_t copy : {0, 1}) {
      const uint64_t row =
          record.geometry.get_array_row(set.layout, record.geometry.get_copy_table_row(set.layout, region, copy));
      version = std::max(version, read_write_version(set.read_block({row, 0}).data()));
    }
    EXPECT_GE(version.term, record.header_masks.back().first_term) << region;
  }
  set.restart_controller();
  for (const MemberStatus& member : set.get_status().members) EXPECT_EQ(member.checksum_error_count, 0);
  set.verify_set();
  EXPECT_EQ(set.count_events("checksums_lost"), 0);
}

// Each round gives the last mask to another set, so the start is that of an adopted copy.
TEST(ForeignChecksumBlockTest, CopyGetsItsOwnMaskAfterAnyNumberOfAdoptions) {
  MergedSet set(1);
  const uint32_t own_mask = set.read_record().header_masks.back().mask;
  for (uint32_t round = 1; round <= kMaxHeaderMaskCount + 4; ++round) {
    std::vector<HeaderMask> masks = set.read_record().header_masks;
    masks.back().mask = round;
    set.store_masks(masks);
    set.restart_controller();
    ASSERT_TRUE(set.get_scheduler().run_until([&] { return !set.read_record().has_earlier_headers; }, 5s));
    ASSERT_EQ(set.read_record().header_masks.back().mask, own_mask) << "round=" << round;
    set.stop_set();
  }
  set.restart_controller();
  set.complete_scrub();
  for (const MemberStatus& member : set.get_status().members) EXPECT_EQ(member.checksum_error_count, 0);
  set.verify_set();
  EXPECT_EQ(set.count_events("checksums_lost"), 0);
}

// Release 2.0.0 merged at other lengths of the log, so the length does not show whether its crash interrupted a step.
TEST(UpgradeAfterCrashTest, RepairsTheRowsOfAnInterruptedMergeBesideAShortLog) {
  MergedSet set(1, /*is_merged=*/false);
  set.store_masks({});
  const ChecksumRecord record = set.read_record();
  const ChecksumGeometry& geometry = record.geometry;
  ASSERT_LE(record.predict_log_length(set.layout, geometry.get_step_interval(set.layout)) + geometry.get_log_window(),
            geometry.get_target_log_length());
  const uint64_t row =
      geometry.get_array_row(set.layout, geometry.get_copy_table_row(set.layout, record.next_region, 0));
  set.write_block({row, 0}, set.read_block({geometry.get_array_row(set.layout, 0), 0}));
  ASSERT_FALSE(is_all_zero(set.read_block({row, 0}).get_bytes()));
  // The pass for the headers, which might write that row, waits for this member.
  set.get_disk(set.layout.get_member(row, 1)).power_off();
  set.restart_controller();
  set.run_for(1s);
  EXPECT_TRUE(is_all_zero(set.read_block({row, 0}).get_bytes()));
}

// Three members fail the first read of each region, which is that of the merge.
TEST(MarkedTableRowTest, MergeKeepsTheEntriesOfBlocksWhoseMediaErrorsEnd) {
  MergedSet set(1);
  set.restart_controller();
  const ChecksumGeometry geometry = set.read_record().geometry;
  const VolumeArea area(set.get_cluster());
  bool has_failed = false;
  set.set_delay_function([&](const OperationInfo& operation) {
    if (operation.operation == DiskOperation::kRead && area.is_region_block(operation.first_block) &&
        operation.block_count == geometry.region_row_count && !std::exchange(has_failed, true)) {
      for (const uint32_t member : {0, 1, 2})
        set.get_disk(member).add_read_fault(operation.first_block, operation.block_count, {.duration = 20ms});
    }
    return Duration();
  });
  while (!has_failed) set.fill_volume(set.volume);
  set.run_for(1s);
  set.set_delay_function(nullptr);
  EXPECT_GT(set.get_status().counters.at("media_errors"), 0);
  EXPECT_FALSE(set.read_record().was_damaged);
  set.verify_set();
}

}  // namespace
}  // namespace ecvol::simulator
