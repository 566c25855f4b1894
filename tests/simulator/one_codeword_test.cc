// A row keeps one codeword and every stored block until its unknown blocks return or the operator gives them up (A7).
#include <gtest/gtest.h>

#include "engine/metadata/validity.h"
#include "simulator/discard_bad_blocks.h"

namespace ecvol::simulator {
namespace {

class OneCodewordTest : public testing::Test {
 protected:
  explicit OneCodewordTest(ClusterOptions options = make_cluster_options(4, 2)) : set(options) {}
  uint64_t get_disk_block(uint64_t row) const { return layout.get_row_offset(row) / kBlockSize; }
  // In these rows each member of a 4+2 set holds every position.
  void add_read_faults(uint32_t member) { set.get_disk(member).add_read_fault(first_disk_block, kRowCount, {}); }
  void clear_read_faults() {
    for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.clear_read_faults();
  }
  uint64_t count_failed_reads() {
    uint64_t count = 0;
    for (uint64_t block = 0; block < kRowCount * layout.data_count; ++block)
      count += !set.read_blocks(volume, block).ok();
    return count;
  }
  void replace_members(const std::vector<uint32_t>& members) {
    for (const uint32_t member : members) set.remove_member(member);
    for (const uint32_t member : members) set.replace_member(member);
  }
  // Longer than every timer of a waiting row.
  void run_past_timers() { set.run_for(6 * set.get_cluster().get_options().engine.spare_timeout); }
  void wait_for_bad_blocks(uint64_t count) {
    set.wait_until([&](const SetStatus& status) { return status.bad_block_count == count; });
  }
  void expect_no_loss() {
    wait_for_bad_blocks(0);
    set.run_for(2s);
    set.verify_set();
  }
  void overwrite_bad_blocks() {
    const std::vector<BadBlock> blocks = *set.call(set.get_controller().list_bad_blocks(1000));
    for (const BadBlock& block : blocks) {
      set.require_ok(set.write_blocks(volume, block.offset / kBlockSize));
      set.wait_until_destaged();
    }
  }

  static constexpr uint64_t kRowCount = 12;
  TestSet set;
  VolumeModel& volume = set.create_full_volume();
  const Layout layout = read_superblock(set.get_disk(0))->layout;
  const uint64_t first_disk_block = set.find_home(volume, 0).disk_block;
  const uint64_t first_row = first_disk_block - get_disk_block(0);
};

// The parameter says whether the set has checksums.
class WaitingRowTest : public OneCodewordTest, public testing::WithParamInterface<bool> {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options = make_cluster_options(4, 2);
    options.engine.spare_timeout = 1s;
    return GetParam() ? options : remove_checksums(options);
  }
  WaitingRowTest() : OneCodewordTest(make_options()) {}
};
INSTANTIATE_TEST_SUITE_P(Checksums, WaitingRowTest, testing::Bool());

TEST_P(WaitingRowTest, CopyKeepsItsSourceUntilTheUnreadableBlocksReturn) {
  for (const uint32_t member : {0, 1, 2}) add_read_faults(member);
  const std::string source_address = set.get_status().members[0].address;
  const std::string target_address = set.get_cluster().get_address(set.replace_member(0));
  run_past_timers();
  EXPECT_EQ(set.get_status().members[0].address, source_address);
  EXPECT_EQ(count_failed_reads(), 2 * kRowCount);
  clear_read_faults();
  set.wait_until([&](const SetStatus& status) { return status.members[0].address == target_address; });
  expect_no_loss();
}

TEST_P(WaitingRowTest, RebuiltDisksGetTheirBlocksAfterAnyTime) {
  add_read_faults(0);
  replace_members({1, 2});
  set.wait_for_state(SetState::kHealthy);
  run_past_timers();
  set.restart_controller();
  run_past_timers();
  EXPECT_EQ(count_failed_reads(), 2 * kRowCount);
  clear_read_faults();
  expect_no_loss();
}

TEST_P(WaitingRowTest, RebuiltDiskThatIsAbsentWhenTheBlocksReturnGetsThemLater) {
  for (const uint32_t member : {0, 1}) add_read_faults(member);
  replace_members({3});
  set.wait_for_state(SetState::kHealthy);
  run_past_timers();
  set.remove_member(3);
  clear_read_faults();
  wait_for_bad_blocks(0);
  set.get_disk(3).power_on();
  set.run_for(2s);
  for (const uint32_t member : {4, 5}) set.remove_member(member);
  EXPECT_EQ(count_failed_reads(), 0);
}

TEST_P(WaitingRowTest, DiscardMakesTheRowsRedundantAndWritable) {
  add_read_faults(0);
  replace_members({1, 2});
  set.wait_for_state(SetState::kHealthy);
  wait_for_bad_blocks(2 * kRowCount);
  EXPECT_EQ(discard_bad_blocks(set).discarded_row_count, kRowCount);
  EXPECT_EQ(discard_bad_blocks(set).discarded_row_count, 0);
  set.restart_controller();
  for (const uint32_t member : {3, 4}) set.remove_member(member);
  EXPECT_EQ(count_failed_reads(), 2 * kRowCount);
  for (const uint32_t member : {3, 4}) set.replace_member(member);
  set.wait_for_state(SetState::kHealthy);
  set.complete_scrub();
  EXPECT_EQ(count_failed_reads(), 2 * kRowCount);
  overwrite_bad_blocks();
  expect_no_loss();
}

TEST_P(WaitingRowTest, DiscardReleasesAHeldWrite) {
  for (const uint32_t member : {0, 1, 2}) add_read_faults(member);
  set.complete_scrub();
  wait_for_bad_blocks(2 * kRowCount);
  set.require_ok(set.write_blocks(volume, 0));
  set.wait_until([](const SetStatus& status) { return status.undestageable_bytes != 0; });
  discard_bad_blocks(set);
  set.wait_until_destaged();
  // A later media error in a discarded row is repaired.
  set.get_disk(layout.get_member(first_row, 4)).get_media().set_media_error(first_disk_block);
  set.complete_scrub();
  overwrite_bad_blocks();
  expect_no_loss();
}

TEST_P(WaitingRowTest, DiscardEndsACopy) {
  for (const uint32_t member : {0, 1, 2}) add_read_faults(member);
  const std::string target_address = set.get_cluster().get_address(set.replace_member(0));
  wait_for_bad_blocks(2 * kRowCount);
  discard_bad_blocks(set);
  set.wait_until([&](const SetStatus& status) { return status.members[0].address == target_address; });
  EXPECT_EQ(count_failed_reads(), 2 * kRowCount);
  overwrite_bad_blocks();
  expect_no_loss();
}

// The media errors of three members outlast the discard, so its placeholders become invalid.
class UnreadablePlaceholderTest : public OneCodewordTest {
 protected:
  explicit UnreadablePlaceholderTest(ClusterOptions options = make_cluster_options(4, 2)) : OneCodewordTest(options) {
    for (const uint32_t member : {0, 1, 2})
      set.get_disk(member).add_read_fault(first_disk_block, kRowCount, {.is_cleared_by_write = false});
    set.complete_scrub();
    wait_for_bad_blocks(2 * kRowCount);
    EXPECT_EQ(discard_bad_blocks(set).discarded_row_count, kRowCount);
    set.complete_scrub();
    run_past_timers();
  }
  void expect_no_loss_after_replacing(const std::vector<uint32_t>& members) {
    replace_members(members);
    set.wait_for_state(SetState::kHealthy);
    run_past_timers();
    ASSERT_EQ(count_failed_reads(), 2 * kRowCount);
    overwrite_bad_blocks();
    expect_no_loss();
  }
};

TEST_F(UnreadablePlaceholderTest, RowsRegainTheirRedundancyWhenTheErrorsEnd) {
  clear_read_faults();
  run_past_timers();
  set.complete_scrub();
  expect_no_loss_after_replacing({3, 4});
}

TEST_F(UnreadablePlaceholderTest, ReturnedPlaceholdersDecodeABlockBeforeTheirRepair) {
  set.get_disk(3).power_off();
  clear_read_faults();
  expect_no_loss_after_replacing({3});
}

class UncheckedPlaceholderTest : public UnreadablePlaceholderTest {
 protected:
  UncheckedPlaceholderTest() : UnreadablePlaceholderTest(remove_checksums(make_cluster_options(4, 2))) {}
};

TEST_F(UncheckedPlaceholderTest, RowsRegainTheirRedundancyWithoutASecondDiscard) {
  set.restart_controller();
  clear_read_faults();
  run_past_timers();
  set.complete_scrub();
  expect_no_loss_after_replacing({3, 4});
}

TEST_F(UncheckedPlaceholderTest, ConsentDoesNotCoverALaterLossInTheSameRow) {
  clear_read_faults();
  run_past_timers();
  set.complete_scrub();
  for (const uint32_t member : {3, 4, 5}) add_read_faults(member);
  set.complete_scrub();
  run_past_timers();
  clear_read_faults();
  run_past_timers();
  EXPECT_EQ(count_failed_reads(), 2 * kRowCount);
}

TEST_F(OneCodewordTest, DiscardOfAnUnknownVolumeChangesNothing) {
  for (const uint32_t member : {0, 1, 2}) add_read_faults(member);
  EXPECT_EQ(count_failed_reads(), 2 * kRowCount);
  EXPECT_EQ(set.call(set.get_controller().discard_bad_blocks("other", 0)).status().code(), ErrorCode::kNotFound);
  clear_read_faults();
  expect_no_loss();
}

TEST_F(OneCodewordTest, DiscardLeavesARowThatAnAbsentMemberMayComplete) {
  for (const uint32_t member : {0, 1, 2}) add_read_faults(member);
  EXPECT_EQ(count_failed_reads(), 2 * kRowCount);
  set.remove_member(3);
  set.get_disk(0).clear_read_faults();
  const DiscardProgress progress = discard_bad_blocks(set);
  EXPECT_EQ(progress.discarded_row_count, 0);
  EXPECT_EQ(progress.blocked_row_count, kRowCount);
  set.get_disk(3).power_on();
  expect_no_loss();
}

// Fills the log, and makes its rows unreadable on members 0, 1 and 2.
void add_log_read_faults(TestSet& set, bool is_cleared_by_write) {
  VolumeModel& volume = set.create_full_volume();
  while (read_superblock(set.get_disk(0))->checkpoint.checksums.log_tail < 16) set.fill_volume(volume);
  set.wait_until_destaged();
  const Superblock superblock = *read_superblock(set.get_disk(0));
  const ChecksumGeometry& geometry = superblock.checkpoint.checksums.geometry;
  const uint64_t log_block =
      superblock.layout.get_row_offset(geometry.get_array_row(superblock.layout, 0)) / kBlockSize;
  for (const uint32_t member : {0, 1, 2}) {
    set.get_disk(member).add_read_fault(log_block, geometry.log_row_count,
                                        {.is_cleared_by_write = is_cleared_by_write});
  }
}

// The copy stores placeholders in unused rows of the log, whose unreadable blocks return before their own repair. With
// the table first, the member switches to its copy while a window reads the returned blocks.
TEST(TableCopyTest, CopyKeepsNoPlaceholderOfARowWhoseBlocksReturn) {
  for (const bool is_table_last : {false, true}) {
    for (const Duration fault_duration : {2ms, 5ms, 10ms, 20ms, 40ms}) {
      ClusterOptions options = make_cluster_options(4, 2);
      options.format.is_checksum_table_last = is_table_last;
      TestSet set(options);
      add_log_read_faults(set, /*is_cleared_by_write=*/false);
      const std::string target_address = set.get_cluster().get_address(set.replace_member(0));
      Scheduler& scheduler = set.get_scheduler();
      ASSERT_TRUE(scheduler.run_until([&] { return scheduler.get_counters()["event.media_error"] != 0; }, 10s));
      set.run_for(fault_duration);
      for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.clear_read_faults();
      set.wait_until([&](const SetStatus& status) { return status.members[0].address == target_address; });
      set.run_for(2s);
      set.verify_set();
    }
  }
}

// Members 3 to 5 store parities of placeholders. One of them is absent when the unreadable blocks return.
TEST(UnusedTableRowTest, AbsentMemberKeepsNoPlaceholderOfARowWhoseBlocksReturn) {
  for (const uint32_t member : {3, 4, 5}) {
    for (const Duration fault_duration : {8ms, 24ms}) {
      ClusterOptions options = make_cluster_options(4, 2);
      TestSet set(options);
      add_log_read_faults(set, /*is_cleared_by_write=*/true);
      set.require_ok(set.call(set.get_controller().start_scrub(1)));
      Scheduler& scheduler = set.get_scheduler();
      ASSERT_TRUE(scheduler.run_until([&] { return scheduler.get_counters()["event.media_error"] != 0; }, 10s));
      set.run_for(fault_duration);
      for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.clear_read_faults();
      set.remove_member(member);
      set.run_for(100ms);
      set.get_disk(member).power_on();
      set.run_for(2s);
      set.verify_set();
    }
  }
}

TEST(TableCopyTest, CopyDuringAnOutageWritesNoWrongParity) {
  for (uint32_t member = 0; member < 6; ++member) {
    ClusterOptions options = make_cluster_options(4, 2);
    options.format.checksum_table = {.block_row_count = 4, .region_row_count = 2, .step_region_count = 2};
    TestSet set(options);
    VolumeModel& volume = set.create_full_volume();
    while (set.get_status().counters.at("merged_regions") < 8) set.fill_volume(volume);
    set.wait_until_destaged();
    set.set_repairs_held(true);
    const std::string target_address = set.get_cluster().get_address(set.replace_member(member));
    set.run_for(100ms);
    // The unreadable rows stand for an outage in which checkpoints still commit.
    const Layout layout = read_superblock(set.get_disk((member + 1) % 6))->layout;
    set.get_disk((member + 1) % 6)
        .add_read_fault(layout.get_row_offset(0) / kBlockSize, layout.get_row_count(), {.is_cleared_by_write = false});
    for (const uint32_t distance : {2, 3}) set.remove_member((member + distance) % 6);
    set.set_repairs_held(false);
    set.run_for(1s);
    set.get_disk((member + 1) % 6).clear_read_faults();
    for (const uint32_t distance : {2, 3}) set.get_disk((member + distance) % 6).power_on();
    set.wait_until([&](const SetStatus& status) { return status.members[member].address == target_address; });
    set.run_for(2s);
    set.verify_set();
  }
}

TEST_F(OneCodewordTest, WriteIsNotOmittedFromARowWhoseDamageUsesUpTheParity) {
  Validity validity(layout);
  for (const uint32_t member : layout.get_all_members()) {
    validity.reset_slot(member, layout.get_row_count());
    validity.set_connected(member, member != 0);
  }
  validity.set_omittable(0, true);
  validity.set_invalidatable(0);
  for (const uint32_t member : {1, 2}) validity.add_mark(member, RowMark::kUnreadable, first_row);
  EXPECT_FALSE(validity.try_omit({0, validity.get_generation(0)}, {first_row, first_row + 1}));
  EXPECT_TRUE(validity.try_omit({0, validity.get_generation(0)}, {first_row + 1, first_row + 2}));
  validity.complete_repair(1, validity.get_generation(1), RowRange{first_row, first_row + 1});
  EXPECT_FALSE(validity.try_omit({0, validity.get_generation(0)}, {first_row, first_row + 1}));
  validity.record_read_back({1, validity.get_generation(1)}, first_row, /*is_readable=*/false);
  EXPECT_FALSE(validity.try_omit({0, validity.get_generation(0)}, {first_row, first_row + 1}));
  validity.record_read_back({1, validity.get_generation(1)}, first_row, /*is_readable=*/true);
  EXPECT_TRUE(validity.try_omit({0, validity.get_generation(0)}, {first_row, first_row + 1}));
}

class OtherDiskTest : public OneCodewordTest {
 protected:
  OtherDiskTest() : OneCodewordTest(limit_rebuild_rate(make_cluster_options(4, 2), 4s)) {}
};

TEST_F(OtherDiskTest, FormerDisksRestoreARowThatTheRebuildCouldNotDecode) {
  set.get_disk(layout.get_member(first_row, 0)).get_media().set_media_error(first_disk_block);
  const std::vector<uint32_t> members = {layout.get_member(first_row, 1), layout.get_member(first_row, 4)};
  const std::vector<SimulatedDisk*> former_disks = {&set.get_disk(members[0]), &set.get_disk(members[1])};
  replace_members(members);
  wait_for_bad_blocks(2);
  for (SimulatedDisk* disk : former_disks) disk->power_on();
  wait_for_bad_blocks(0);
  set.wait_for_state(SetState::kHealthy);
  set.verify_volumes();
}

TEST_F(OtherDiskTest, TargetOfACopyRestoresTheRowsThatItHolds) {
  SimulatedDisk& source = set.get_disk(0);
  set.replace_member(0);
  set.wait_until([&](const SetStatus& status) {
    return status.members[0].rebuild->checkpoint_bytes >= (first_row + kRowCount) * kBlockSize;
  });
  source.add_read_fault(first_disk_block, kRowCount, {});
  for (const uint32_t member : {1, 2}) add_read_faults(member);
  EXPECT_EQ(count_failed_reads(), 0);
  EXPECT_EQ(set.get_scheduler().get_counters()["event.data_lost"], 0);
  clear_read_faults();
  expect_no_loss();
}

// The conversion of a set without checksums finds a block that contradicts its parity.
class CandidateTest : public OneCodewordTest {
 protected:
  explicit CandidateTest(uint32_t parity_count = 2)
      : OneCodewordTest(remove_checksums(make_cluster_options(4, parity_count))) {}
  void corrupt_block(uint32_t position) {
    set.get_disk(layout.get_member(first_row, position)).get_media().corrupt_block(first_disk_block);
  }
  Status resolve_block(uint32_t position, BadBlockChoice choice) {
    const uint64_t offset = position * layout.strip_block_count * kBlockSize;
    return set.call(set.get_controller().resolve_bad_block(volume.name, offset, choice));
  }
};

TEST_F(CandidateTest, ContradictedBlockCountsAsDamageOfItsRow) {
  corrupt_block(0);
  set.complete_scrub();
  ASSERT_EQ(set.get_status().bad_block_count, 1);
  EXPECT_EQ(set.get_status().tolerated_failure_count, 1);

  for (const uint32_t position : {1, 2}) set.remove_member(layout.get_member(first_row, position));
  ASSERT_FALSE(set.read_blocks(volume, layout.strip_block_count).ok());
  ASSERT_EQ(set.write_blocks(volume, 3 * layout.strip_block_count), Status());
  set.run_for(10s);
  EXPECT_EQ(set.call(set.get_controller().list_bad_blocks(100))->size(), 3);
  EXPECT_EQ(set.get_status().unreadable_block_count, 2);
  EXPECT_EQ(set.get_status().undestageable_bytes, kBlockSize);

  for (const uint32_t position : {1, 2}) set.get_disk(layout.get_member(first_row, position)).power_on();
  set.wait_until_destaged();
  set.wait_for_state(SetState::kHealthy);
  EXPECT_EQ(resolve_block(0, BadBlockChoice::kDecoded), Status());
  expect_no_loss();
}

TEST_F(CandidateTest, RebuildKeepsTheDecodedValue) {
  corrupt_block(0);
  set.complete_scrub();
  ASSERT_EQ(set.get_status().bad_block_count, 1);
  replace_members({layout.get_member(first_row, 0)});
  set.wait_for_state(SetState::kHealthy);
  EXPECT_EQ(resolve_block(0, BadBlockChoice::kDecoded), Status());
  expect_no_loss();
}

TEST_F(CandidateTest, WriteWithoutTheParityMembersKeepsTheDecodedValue) {
  corrupt_block(0);
  set.complete_scrub();
  for (const uint32_t position : {4, 5}) set.remove_member(layout.get_member(first_row, position));
  set.require_ok(set.write_blocks(volume, layout.strip_block_count));
  set.run_for(1s);
  for (const uint32_t position : {4, 5}) set.get_disk(layout.get_member(first_row, position)).power_on();
  set.wait_for_state(SetState::kHealthy);
  set.wait_until_destaged();
  EXPECT_EQ(resolve_block(0, BadBlockChoice::kDecoded), Status());
  expect_no_loss();
}

// Both parities miss a write, so the stored value is the right one.
TEST_F(CandidateTest, CopyKeepsTheStoredValue) {
  for (const uint32_t position : {4, 5}) {
    set.get_disk(layout.get_member(first_row, position))
        .set_next_write_fault(first_disk_block, {WriteFault::Kind::kLost});
  }
  set.require_ok(set.write_blocks(volume, 0));
  set.wait_until_destaged();
  set.complete_scrub();
  ASSERT_EQ(set.get_status().bad_block_count, 1);
  set.replace_member(layout.get_member(first_row, 0));
  set.wait_for_state(SetState::kHealthy);
  set.run_for(200ms);
  EXPECT_EQ(resolve_block(0, BadBlockChoice::kStored), Status());
  expect_no_loss();
}

class SingleParityCandidateTest : public CandidateTest {
 protected:
  SingleParityCandidateTest() : CandidateTest(/*parity_count=*/1) {}
};

TEST_F(SingleParityCandidateTest, StoredValuesOfARowWithAWrongParityCanBeChosen) {
  corrupt_block(4);
  set.complete_scrub();
  ASSERT_EQ(set.get_status().bad_block_count, 4);
  for (const uint32_t position : layout.get_data_positions())
    EXPECT_EQ(resolve_block(position, BadBlockChoice::kStored), Status());
  expect_no_loss();
}

}  // namespace
}  // namespace ecvol::simulator
