// An unreadable block of the checksum table keeps its entries until it returns or the operator gives it up (K7).
#include <gtest/gtest.h>

#include "simulator/checksum_area.h"
#include "simulator/crc_entries.h"
#include "simulator/discard_bad_blocks.h"
#include "simulator/test_set.h"
#include "unit/base/known_bug.h"

namespace ecvol::simulator {
namespace {

ClusterOptions make_uncached_options() {
  ClusterOptions options = make_cluster_options(2, 1);
  options.engine.spare_timeout = 200ms;
  options.engine.checksum_cache_size = 0;
  return options;
}

// The log of the 2+1 set holds only the entries of the volume's first blocks.
class TableMediaErrorTest : public testing::Test {
 protected:
  explicit TableMediaErrorTest(const ClusterOptions& options = make_uncached_options()) : set(options) {
    turn_over_log();
    set.restart_controller();
  }
  ChecksumRecord read_record() { return read_superblock(set.get_disk(0))->checkpoint.checksums; }
  void turn_over_log() {
    for (const uint64_t head = read_record().log_head; read_record().log_tail < head + geometry.log_row_count;) {
      set.require_ok(set.write_blocks(volume, 0, 64));
      set.run_for(10ms);
    }
  }
  void add_read_faults(uint64_t row) {
    for (const uint32_t member : {0, 2})
      set.get_disk(member).add_read_fault(layout.get_row_offset(row) / kBlockSize, 1, {});
  }
  void make_regions_unreadable() {
    for (uint64_t row = geometry.log_row_count; row < geometry.get_copy_table_row(layout, 0, 2); ++row)
      add_read_faults(geometry.get_array_row(layout, row));
  }
  void clear_read_faults() {
    for (const uint32_t member : {0, 2}) set.get_disk(member).clear_read_faults();
  }
  void rebuild_after_log_turnover_and_crash() {
    turn_over_log();
    set.crash_controller();
    clear_read_faults();
    set.restart_controller();
    set.replace_member(1);
    set.wait_for_state(SetState::kHealthy);
    set.complete_scrub();
  }
  void expect_no_loss() {
    set.run_for(5s);
    EXPECT_FALSE(set.get_status().checksums.is_merge_blocked);
    ASSERT_EQ(set.get_status().bad_block_count, 0) << describe_status(set.get_status());
    set.restart_controller();
    set.verify_set();
  }

  TestSet set;
  VolumeModel& volume = set.create_full_volume();
  const Layout layout = read_superblock(set.get_disk(0))->layout;
  const ChecksumGeometry geometry = read_record().geometry;
};

// No write causes a merge.
TEST_F(TableMediaErrorTest, RepairKeepsTheEntriesOfADegradedSet) {
  set.remove_member(1);
  make_regions_unreadable();
  set.replace_member(1);
  set.run_for(10s);
  clear_read_faults();
  expect_no_loss();
}

// The block's row never gets a spare block, so the read needs the entries that it has found unreadable at first.
TEST_F(TableMediaErrorTest, WaitingReadSucceedsWhenTheEntriesAreReadableAgain) {
  const uint64_t block = volume.size / kBlockSize - 1;
  const Home home = set.find_home(volume, block);
  set.restart_controller();
  set.remove_member(home.member_index);
  const uint64_t first_block = VolumeArea(set.get_cluster()).get_first_region_block();
  for (const uint32_t member : layout.get_all_members())
    set.get_disk(member).add_read_fault(first_block, VolumeArea(set.get_cluster()).get_region_block_count(), {});
  const auto read = set.start_request(volume, {RequestType::kRead, block * kBlockSize, kBlockSize});
  set.run_for(20ms);
  ASSERT_FALSE(read->has_value());
  for (const uint32_t member : layout.get_all_members()) set.get_disk(member).clear_read_faults();
  ASSERT_TRUE(set.get_scheduler().run_until([&] { return read->has_value(); }, 1s));
  EXPECT_EQ(*read, Status());
}

TEST_F(TableMediaErrorTest, RepairKeepsTheEntriesOfAMirrorWithMediaErrors) {
  SimulatedDisk& former_disk = set.get_disk(1);
  set.remove_member(1);
  for (uint64_t row = geometry.log_row_count; row < geometry.get_copy_table_row(layout, 0, 2); ++row) {
    const uint64_t disk_block = layout.get_row_offset(geometry.get_array_row(layout, row)) / kBlockSize;
    set.get_disk(0).get_media().corrupt_block(disk_block);
    former_disk.add_read_fault(disk_block, 1, {});
  }
  set.set_repairs_held(true);
  set.replace_member(1);
  set.require_ok(set.write_blocks(volume, 0));
  set.wait_until_destaged();
  former_disk.power_on();
  set.wait_for_session(former_disk);
  set.set_repairs_held(false);
  set.run_for(10s);
  EXPECT_EQ(set.get_scheduler().get_counters()["event.checksums_lost"], 0);
  former_disk.clear_read_faults();
  expect_no_loss();
}

TEST_F(TableMediaErrorTest, RepairKeepsTheEntriesOfAnAbsentFormerDisk) {
  SimulatedDisk& former_disk = set.get_disk(1);
  set.remove_member(1);
  for (uint64_t row = geometry.log_row_count; row < geometry.get_copy_table_row(layout, 0, 2); ++row)
    set.get_disk(0).get_media().corrupt_block(layout.get_row_offset(geometry.get_array_row(layout, row)) / kBlockSize);
  set.replace_member(1);
  set.run_for(10s);
  EXPECT_EQ(set.get_scheduler().get_counters()["event.checksums_lost"], 0);
  former_disk.power_on();
  expect_no_loss();
}

// The set has no bad block while the repair of the table rows waits.
TEST_F(TableMediaErrorTest, DegradedReadSucceedsWhenItsEntryReturns) {
  set.remove_member(1);
  make_regions_unreadable();
  EXPECT_FALSE(set.read_blocks(volume, 128).ok());
  set.run_for(10s);
  clear_read_faults();
  set.run_for(3s);
  EXPECT_EQ(set.read_blocks(volume, 128), Status());
  set.replace_member(1);
  expect_no_loss();
}

// The read precedes the next repair of the table rows (A10).
TEST_F(TableMediaErrorTest, FirstReadOfABadBlockSucceedsWhenItsEntryReturns) {
  set.remove_member(1);
  make_regions_unreadable();
  set.replace_member(1);
  set.run_for(10s);
  ASSERT_EQ(set.read_blocks(volume, 128).code(), ErrorCode::kDataLoss);
  clear_read_faults();
  EXPECT_EQ(set.read_blocks(volume, 128), Status());
  expect_no_loss();
}

class LastTableMediaErrorTest : public TableMediaErrorTest {
 protected:
  LastTableMediaErrorTest() : TableMediaErrorTest(make_options()) {}
  static ClusterOptions make_options() {
    ClusterOptions options = make_uncached_options();
    options.format.is_checksum_table_last = true;
    options.engine.pacer.min_bytes_per_second = options.engine.pacer.max_bytes_per_second = 100'000;
    return options;
  }
  void make_rows_unreadable(uint64_t row_count) {
    for (uint64_t row = 0; row < row_count; ++row)
      set.get_disk(2).add_read_fault(layout.get_row_offset(row) / kBlockSize, 1, {});
  }
};

// The paced repair takes about 9 s to pass the volume's marked rows and reach the table (V9).
TEST_F(LastTableMediaErrorTest, TakeoverLoadsTheCatalogWhenItsEntriesReturn) {
  set.remove_member(1);
  make_rows_unreadable(layout.get_row_count());
  for (uint64_t block = 64; block < volume.size / kBlockSize; ++block) set.read_blocks(volume, block).IgnoreError();
  set.crash_controller();
  set.start_controller();
  set.run_for(300ms);
  set.replace_member(1);
  set.run_for(2s);
  ASSERT_FALSE(is_serving(set.get_status()));
  // One member is left for the catalog, so its blocks need their entries.
  clear_read_faults();
  make_rows_unreadable(layout.get_first_volume_extent() * layout.get_extent_row_count());
  set.run_for(400ms);
  ASSERT_TRUE(is_serving(set.get_status())) << describe_status(set.get_status());
  EXPECT_FALSE(set.get_status().is_catalog_damaged);
  clear_read_faults();
  set.wait_for_state(SetState::kHealthy);
  expect_no_loss();
}

// The catch-up cannot verify the row's unchanged block, and a crash follows before the row's intent is trimmed (A7).
TEST_F(TableMediaErrorTest, ReplayMakesNoLossFinal) {
  uint64_t written_block = 128;
  // Member 1 has the row's parity.
  const auto is_on_member_1 = [&](uint64_t block) { return set.find_home(volume, block).member_index == 1; };
  while (is_on_member_1(written_block) || is_on_member_1(written_block ^ layout.strip_block_count)) ++written_block;
  const uint64_t unchanged_block = written_block ^ layout.strip_block_count;
  const uint64_t disk_block = set.find_home(volume, unchanged_block).disk_block;
  set.wait_until_destaged();
  set.remove_member(1);
  set.run_for(100ms);  // Then the intent omits the parity.
  set.set_delay_function([&](const OperationInfo& operation) {
    return operation.is_write() && operation.first_block == disk_block ? 1min : 0min;
  });
  set.get_disk(1).set_delay_function(nullptr);
  set.require_ok(set.write_blocks(volume, written_block));
  set.run_for(30ms);
  for (uint64_t row = geometry.log_row_count; row < geometry.get_copy_table_row(layout, 0, 2); ++row) {
    for (SimulatedDisk& disk : set.get_cluster().get_disks())
      disk.add_read_fault(layout.get_row_offset(geometry.get_array_row(layout, row)) / kBlockSize, 1, {});
  }
  set.get_disk(1).power_on();
  set.wait_for_member_state(1, MemberState::kInSync);
  set.run_for(20ms);
  ASSERT_NE(set.get_status().destage_backlog_bytes, 0);
  set.crash_controller();
  set.set_delay_function(nullptr);
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.discard_pending_writes();
  set.restart_controller();
  set.run_for(1s);
  // The operator accepts the k blocks of an intact row unverified.
  discard_bad_blocks(set);
  set.run_for(1s);
  EXPECT_EQ(set.read_blocks(volume, unchanged_block), Status());
}

TEST_F(TableMediaErrorTest, UnconvertedRowsAreRebuiltWhenTheirCrcsReturn) {
  stop_and_store_crc_entries(set);
  // The conversion waits for this member.
  set.get_disk(1).power_off();
  set.restart_controller();
  turn_over_log();
  make_regions_unreadable();
  set.replace_member(1);
  set.run_for(10s);
  ASSERT_FALSE(set.read_blocks(volume, 128).ok());
  clear_read_faults();
  expect_no_loss();
}

TEST_F(TableMediaErrorTest, BlocksThatFailWithoutTheirEntriesAreListed) {
  set.wait_until_destaged();
  set.remove_member(1);
  make_regions_unreadable();
  std::vector<uint64_t> failed_offsets;
  for (uint64_t block = 0; block < volume.size / kBlockSize; ++block) {
    if (!set.read_blocks(volume, block).ok()) failed_offsets.push_back(block * kBlockSize);
  }
  ASSERT_FALSE(failed_offsets.empty());
  set.run_for(2s);
  const Result<std::vector<BadBlock>> blocks = set.call(set.get_controller().list_bad_blocks(SIZE_MAX));
  std::vector<uint64_t> listed_offsets;
  std::ranges::transform(*blocks, std::back_inserter(listed_offsets), &BadBlock::offset);
  EXPECT_EQ(listed_offsets, failed_offsets);
  EXPECT_GE(set.get_status().unreadable_block_count, failed_offsets.size());
  set.get_disk(1).power_on();
  set.wait_for_member_state(1, MemberState::kInSync);
  set.wait_until([](const SetStatus& status) { return status.unreadable_block_count == 0; });
  EXPECT_EQ(set.call(set.get_controller().list_bad_blocks(SIZE_MAX))->size(), 0);
  set.verify_volumes();
}

TEST_F(TableMediaErrorTest, ClearedEntriesSurviveTheirLogRow) {
  set.remove_member(1);
  // Only a freed extent has its entries cleared.
  const uint64_t extent_size = set.get_status().extent_bytes;
  set.start_request(volume, {RequestType::kWriteZeroes, 128 * kBlockSize, 4 * extent_size});
  set.wait_until([](const SetStatus& status) { return status.counters.at("freed_extents") != 0; });
  make_regions_unreadable();
  rebuild_after_log_turnover_and_crash();
  expect_no_loss();
}

TEST_F(TableMediaErrorTest, TrimWhileTheTableIsUnreadableSurvivesItsLogRow) {
  set.remove_member(1);
  make_regions_unreadable();
  const auto trim = set.start_request(volume, {RequestType::kWriteZeroes, 128 * kBlockSize, 64 * kBlockSize});
  ASSERT_TRUE(set.get_scheduler().run_until([&] { return trim->has_value(); }, 10s));
  EXPECT_EQ(*trim, Status());
  rebuild_after_log_turnover_and_crash();
  expect_no_loss();
}

TEST_F(TableMediaErrorTest, EntriesOfRowsWithASpareBlockAreRecomputed) {
  make_regions_unreadable();
  EXPECT_EQ(set.read_blocks(volume, 128), Status());
  const uint64_t merged_count = set.get_status().counters.at("merged_regions");
  set.wait_until([&](const SetStatus& status) { return status.counters.at("merged_regions") > merged_count; });
  EXPECT_EQ(set.get_scheduler().get_counters()["event.checksums_lost"], 0);
  clear_read_faults();
  expect_no_loss();
}

// The merge publishes all blocks of a row, which ends its damage, so the write to member 1 may be omitted (A12).
TEST_F(TableMediaErrorTest, DiskFailureDuringAWriteToAnUnreadableRowFailsNoWrite) {
  const VolumeArea area(set.get_cluster());
  for (const uint32_t member : {0, 2}) {
    set.get_disk(member).add_read_fault(area.get_first_region_block(), area.get_region_block_count(),
                                        {.is_cleared_by_write = false});
  }
  bool is_merge_writing = false;
  set.get_disk(1).set_delay_function([&](const OperationInfo& operation) {
    const bool is_merge_write = operation.is_write() && operation.traffic_class == TrafficClass::kDestage &&
                                area.is_region_block(operation.first_block);
    is_merge_writing |= is_merge_write;
    return is_merge_write ? 1min : 0min;
  });
  set.require_ok(set.call(set.get_controller().start_scrub(1)));
  set.wait_until([](const SetStatus& status) { return status.members[0].repairable_bytes != 0; });
  ASSERT_TRUE(set.get_scheduler().run_until([&] { return is_merge_writing; }, 30s));
  set.start_request(volume, {RequestType::kRead, 128 * kBlockSize, kBlockSize});
  set.run_for(20ms);
  set.get_disk(1).discard_pending_writes();
  set.get_disk(1).set_delay_function(nullptr);
  set.remove_member(1);
  turn_over_log();
  turn_over_log();
  EXPECT_EQ(set.get_scheduler().get_counters()["event.journal_held"], 0);
  clear_read_faults();
  set.replace_member(1);
  expect_no_loss();
}

// One step can log fewer changes again than the volume has blocks, and the merge gets no further rows of the log.
class BlockedMergeTest : public TableMediaErrorTest {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options = make_uncached_options();
    options.stripe_area_size = 16 * kMiB;
    options.format.checksum_table = {.block_row_count = 128, .region_row_count = 16, .step_region_count = 1};
    options.engine.max_unmerged_log_fraction = 0;
    return options;
  }
  explicit BlockedMergeTest(const ClusterOptions& options = make_options()) : TableMediaErrorTest(options) {}
  // Leaves unchanged entries in every table block. Returns false as soon as the merge is blocked.
  bool try_turn_over_log_with_many_changes() {
    const uint64_t head = read_record().log_head;
    for (uint64_t block = 0; read_record().log_tail < head + 2 * uint64_t{geometry.log_row_count}; block += 64) {
      if (set.get_status().checksums.is_merge_blocked) return false;
      set.require_ok(set.write_blocks(volume, block % (volume.size / kBlockSize / 64 * 64), 60));
      set.run_for(1ms);
    }
    return true;
  }
  void expect_writes_and_rebuild_to_continue() {
    ASSERT_TRUE(try_turn_over_log_with_many_changes());
    set.replace_member(1);
    ASSERT_TRUE(try_turn_over_log_with_many_changes());
    set.wait_for_member_state(1, MemberState::kInSync);
    clear_read_faults();
    expect_no_loss();
  }
  void block_merge() {
    set.remove_member(1);
    make_regions_unreadable();
    ASSERT_FALSE(try_turn_over_log_with_many_changes());
    set.run_for(5s);
    ASSERT_TRUE(set.get_status().checksums.is_merge_blocked);
  }
  void write_until_failure() {
    for (uint64_t count = 0;; ++count) {
      ASSERT_LT(count, 100'000);
      const auto result = set.start_request(volume, {RequestType::kWrite, 0, 64 * kBlockSize});
      ASSERT_TRUE(set.get_scheduler().run_until([&] { return result->has_value(); }, 5s)) << "the write has no reply";
      if (*result != Status()) break;
    }
  }
};

TEST_F(BlockedMergeTest, ContinuesWhenTheBlocksReturnAfterARestart) {
  block_merge();
  set.restart_controller();
  set.run_for(1s);
  clear_read_faults();
  set.wait_until([](const SetStatus& status) { return !status.checksums.is_merge_blocked; });
  EXPECT_TRUE(try_turn_over_log_with_many_changes());
  set.replace_member(1);
  expect_no_loss();
}

TEST_F(BlockedMergeTest, WriteFailsOnceTheJournalIsFull) {
  block_merge();
  ASSERT_NO_FATAL_FAILURE(write_until_failure());
  clear_read_faults();
  set.run_for(5s);
  EXPECT_EQ(set.write_blocks(volume, 0, 64), Status());
}

TEST_F(BlockedMergeTest, DrainEndsBeforeItsDeadline) {
  block_merge();
  ASSERT_NO_FATAL_FAILURE(write_until_failure());
  const TimePoint start_time = set.get_scheduler().get_time();
  EXPECT_FALSE(set.get_scheduler().run_task(set.get_cluster().stop_controller(set.get_node(), StopMode::kDrain)).ok());
  EXPECT_LT(set.get_scheduler().get_time() - start_time, set.get_cluster().get_options().engine.io_timeout);
  clear_read_faults();
  set.start_controller();
  set.wait_until(is_serving);
  set.replace_member(1);
  expect_no_loss();
}

TEST_F(BlockedMergeTest, DiscardKeepsARowThatAnAbsentMemberMayComplete) {
  block_merge();
  EXPECT_GT(discard_bad_blocks(set).blocked_row_count, 0);
  set.run_for(1s);
  EXPECT_TRUE(set.get_status().checksums.is_merge_blocked);
  set.get_disk(1).power_on();
  set.get_disk(0).clear_read_faults();
  set.wait_until([](const SetStatus& status) { return !status.checksums.is_merge_blocked; });
  clear_read_faults();
  expect_no_loss();
}

// journal/bugs/blocked-merge-keeps-a-replacement-rebuilding.md
TEST_F(BlockedMergeTest, RebuildEndsWithAFullJournal) {
  expect_known_bug("the replacement is not in sync", [this] {
    block_merge();
    ASSERT_NO_FATAL_FAILURE(write_until_failure());
    set.replace_member(1);
    set.run_for(20s);
    EXPECT_EQ(set.get_status().members[1].state, MemberState::kInSync) << "the replacement is not in sync";
  });
}

TEST_F(BlockedMergeTest, DiscardAfterAReplacementEndsTheFailureOfWrites) {
  block_merge();
  ASSERT_NO_FATAL_FAILURE(write_until_failure());
  set.replace_member(1);
  set.run_for(5s);
  discard_bad_blocks(set);
  set.wait_for_member_state(1, MemberState::kInSync);
  set.wait_until([](const SetStatus& status) { return !status.checksums.is_merge_blocked; });
  EXPECT_EQ(set.write_blocks(volume, 0, 64), Status());
}

TEST_F(BlockedMergeTest, ContinuesAfterTheOperatorsDiscard) {
  block_merge();
  set.replace_member(1);
  discard_bad_blocks(set);
  set.wait_until([](const SetStatus& status) { return !status.checksums.is_merge_blocked; });
  clear_read_faults();
  EXPECT_TRUE(try_turn_over_log_with_many_changes());
  // The rows that lost their entries have no spare block, so they need the operator's consent too (K11).
  set.wait_for_member_state(1, MemberState::kInSync);
  EXPECT_EQ(discard_bad_blocks(set).discarded_row_count, 0);
  expect_no_loss();
}

TEST_F(BlockedMergeTest, FreeingExtentsDoNotBlockItOnceTheRowsHaveASpareBlock) {
  block_merge();
  for (uint64_t count = set.get_status().counters.at("checksum_log_waits");
       set.get_status().counters.at("checksum_log_waits") == count; set.run_for(15ms)) {
    set.require_ok(set.write_blocks(volume, 0, 4));
  }
  set.get_node().open_volumes.clear();
  set.require_ok(set.call(set.get_controller().delete_volume(volume.name)));
  set.restart_controller();
  set.get_disk(1).power_on();
  set.wait_for_member_state(1, MemberState::kInSync);
  set.wait_until(
      [](const SetStatus& status) { return status.freeing_bytes == 0 && !status.checksums.is_merge_blocked; });
  VolumeModel& new_volume = set.create_volume("new", kMiB);
  set.fill_volume(new_volume);
  set.wait_until_destaged();
  EXPECT_EQ(set.get_scheduler().run_task(set.get_tenant().verify_volume(set.get_node(), new_volume)), Status());
}

class UnmergedRegionTest : public BlockedMergeTest {
 protected:
  static ClusterOptions make_default_options() {
    ClusterOptions options = make_options();
    options.engine.max_unmerged_log_fraction = EngineOptions{}.max_unmerged_log_fraction;
    return options;
  }
  UnmergedRegionTest() : BlockedMergeTest(make_default_options()) {
    set.remove_member(1);
    make_regions_unreadable();
  }
};

TEST_F(UnmergedRegionTest, WritesAndTheRebuildContinue) {
  expect_writes_and_rebuild_to_continue();
}

TEST_F(UnmergedRegionTest, CrashKeepsEveryChange) {
  ASSERT_TRUE(try_turn_over_log_with_many_changes());
  turn_over_log();
  set.crash_and_discard_caches();
  clear_read_faults();
  set.restart_controller();
  set.wait_until([](const SetStatus& status) {
    return status.members[0].repairable_bytes + status.members[2].repairable_bytes == 0;
  });
  set.verify_volumes();
  set.replace_member(1);
  expect_no_loss();
}

// Member 1 is absent, and rows of the only region are unreadable. The parameter is their number. The changes
// of one row fit a step, and those of 15 need extra rows of the log.
class SkippedTableRowTest : public BlockedMergeTest, public testing::WithParamInterface<uint32_t> {
 protected:
  static ClusterOptions make_skip_options() {
    ClusterOptions options = make_options();
    if (GetParam() > 1) options.engine.max_unmerged_log_fraction = EngineOptions{}.max_unmerged_log_fraction;
    return options;
  }
  SkippedTableRowTest() : BlockedMergeTest(make_skip_options()) { set.remove_member(1); }
  void make_rows_unreadable() {
    for (const uint32_t copy : {0, 1}) {
      for (uint32_t index = 1; index <= GetParam(); ++index)
        add_read_faults(geometry.get_array_row(layout, geometry.get_copy_table_row(layout, 0, copy) + index));
    }
  }
  void write_until_merged() {
    const uint64_t merged_count = set.get_status().counters.at("merged_regions");
    const uint64_t end_sequence = read_record().log_head + 2 * uint64_t{geometry.log_row_count};
    for (uint64_t block = 0; set.get_status().counters.at("merged_regions") == merged_count; block += 64) {
      ASSERT_FALSE(set.get_status().checksums.is_merge_blocked);
      ASSERT_LT(read_record().log_head, end_sequence);
      set.require_ok(set.write_blocks(volume, block % (volume.size / kBlockSize / 64 * 64), 60));
      set.run_for(1ms);
    }
  }
  // Without member 1, a block is readable only with its entry.
  void restore_rows_and_verify_entries() {
    clear_read_faults();
    set.wait_until([](const SetStatus& status) {
      return status.members[0].repairable_bytes + status.members[2].repairable_bytes == 0;
    });
    set.verify_volumes();
  }
};

TEST_P(SkippedTableRowTest, WritesAndTheRebuildContinue) {
  make_rows_unreadable();
  expect_writes_and_rebuild_to_continue();
}

// After an odd number of skips, the rows and the rest of their region are in different copies.
TEST_P(SkippedTableRowTest, CrashesKeepEveryEntry) {
  for (int skip_count = 0; skip_count < 3; ++skip_count) {
    make_rows_unreadable();
    for (int merge_count = 0; merge_count < 3; ++merge_count) {
      ASSERT_NO_FATAL_FAILURE(write_until_merged());
      set.crash_and_discard_caches();
      set.restart_controller();
      restore_rows_and_verify_entries();
    }
  }
  EXPECT_EQ(set.get_scheduler().get_counters()["event.checksums_lost"], 0);
  set.replace_member(1);
  expect_no_loss();
}

INSTANTIATE_TEST_SUITE_P(RowCounts, SkippedTableRowTest, testing::Values(1, 15));

class CachedBlockedMergeTest : public BlockedMergeTest {
 protected:
  static ClusterOptions make_cached_options() {
    ClusterOptions options = make_options();
    options.engine.checksum_cache_size = 16 * kMiB;
    return options;
  }
  CachedBlockedMergeTest() : BlockedMergeTest(make_cached_options()) {}
};

TEST_F(CachedBlockedMergeTest, CachedBlocksDoNotBlockIt) {
  set.verify_volumes();
  set.remove_member(1);
  make_regions_unreadable();
  EXPECT_TRUE(try_turn_over_log_with_many_changes());
  clear_read_faults();
  set.replace_member(1);
  expect_no_loss();
}

TEST_F(BlockedMergeTest, RowsWithASpareBlockDoNotBlockIt) {
  make_regions_unreadable();
  EXPECT_TRUE(try_turn_over_log_with_many_changes());
  clear_read_faults();
  expect_no_loss();
}

}  // namespace
}  // namespace ecvol::simulator
