// Blocks that a drive cannot read for a while, or whose reads end its session.
#include <gtest/gtest.h>

#include "engine/checksum/row_verifier.h"
#include "simulator/checksum_area.h"
#include "simulator/discard_bad_blocks.h"
#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

class UnreadableBlockTest : public testing::Test {
 protected:
  explicit UnreadableBlockTest(ClusterOptions options = make_cluster_options(4, 2)) : set(options) {}
  uint64_t get_disk_block(uint64_t row) const { return layout.get_row_offset(row) / kBlockSize; }
  // In these rows each member holds every position.
  void add_read_faults(uint32_t member, const ReadFault& fault = {}) {
    set.get_disk(member).add_read_fault(get_disk_block(first_row), kRowCount, fault);
  }
  void clear_read_faults() {
    for (const uint32_t member : layout.get_all_members()) set.get_disk(member).clear_read_faults();
  }
  uint64_t count_failed_reads() {
    uint64_t count = 0;
    for (uint64_t block = 0; block < kRowCount * layout.data_count; ++block)
      count += !set.read_blocks(volume, block).ok();
    return count;
  }
  std::vector<BadBlock> list_bad_blocks() { return *set.call(set.get_controller().list_bad_blocks(1000)); }
  void expect_no_loss() {
    set.wait_until([](const SetStatus& status) { return status.bad_block_count == 0; });
    set.run_for(2s);
    set.verify_set();
  }

  static constexpr uint64_t kRowCount = 12;
  TestSet set;
  VolumeModel& volume = set.create_full_volume();
  const Layout layout = read_superblock(set.get_disk(0))->layout;
  const uint64_t first_row = set.find_home(volume, 0).disk_block - get_disk_block(0);
};

class UnreadableBlockWithoutChecksumsTest : public UnreadableBlockTest {
 protected:
  UnreadableBlockWithoutChecksumsTest() : UnreadableBlockTest(remove_checksums(make_cluster_options(4, 2))) {}
};

TEST_F(UnreadableBlockWithoutChecksumsTest, PartialWriteDoesNotWaitForASectorThatNeverAnswers) {
  const Home home = set.find_home(volume, 0);
  set.get_disk((home.member_index + 1) % layout.get_member_count())
      .add_read_fault(home.disk_block, 1, {.kind = ReadFault::Kind::kTimeout});
  const auto result = set.start_request(volume, {RequestType::kWrite, 0, 512});
  set.run_for(set.get_cluster().get_options().engine.absence_timeout / 2);
  EXPECT_EQ(*result, Status());
  clear_read_faults();
  set.run_for(1s);
  set.verify_set();
}

TEST_F(UnreadableBlockTest, BlocksOfThreeMembersReturnAfterARestart) {
  for (const uint32_t member : {0, 1, 2}) add_read_faults(member);
  EXPECT_EQ(count_failed_reads(), 2 * kRowCount);
  set.run_for(3s);
  EXPECT_EQ(set.get_status().bad_block_count, 2 * kRowCount);
  set.restart_controller();
  set.run_for(3s);
  clear_read_faults();
  expect_no_loss();
}

TEST_F(UnreadableBlockTest, FirstReadAfterTheMediaErrorsSucceeds) {
  for (const uint32_t member : {0, 1, 2}) add_read_faults(member);
  EXPECT_EQ(count_failed_reads(), 2 * kRowCount);
  set.run_for(4s);
  clear_read_faults();
  EXPECT_EQ(count_failed_reads(), 0);
}

// An overflow of the state log leaves the same marks for media errors.
TEST_F(UnreadableBlockTest, FirstReadAfterTransientWrongContentSucceeds) {
  std::vector<DiskImage> images;
  for (const uint32_t member : {0, 1, 2}) {
    images.push_back(set.get_disk(member).get_media().copy_image());
    set.get_disk(member).get_media().corrupt_block(get_disk_block(first_row));
  }
  EXPECT_GT(count_failed_reads(), 0);
  set.run_for(4s);
  for (const uint32_t member : {0, 1, 2})
    set.get_disk(member).get_media().overwrite_block(get_disk_block(first_row),
                                                     images[member][get_disk_block(first_row)]);
  EXPECT_EQ(count_failed_reads(), 0);
}

TEST_F(UnreadableBlockTest, WriteBesidePlaceholdersWaitsInTheJournalForAnUnreadableParity) {
  set.get_disk(layout.get_member(first_row, 4)).add_read_fault(get_disk_block(first_row), 1, {});
  for (const uint32_t position : {1, 2}) set.remove_member(layout.get_member(first_row, position));
  for (const uint32_t position : {1, 2}) set.replace_member(layout.get_member(first_row, position));
  set.wait_for_state(SetState::kHealthy);
  ASSERT_EQ(set.get_status().bad_block_count, 2);
  set.require_ok(set.write_blocks(volume, 0));
  set.run_for(1s);
  set.restart_controller();
  set.run_for(1s);
  set.require_ok(set.read_blocks(volume, 0));
  clear_read_faults();
  count_failed_reads();
  expect_no_loss();
}

TEST_F(UnreadableBlockTest, RebuiltDiskGetsItsBlocksWhenTheSurvivorsReturn) {
  for (const uint32_t member : {0, 1}) add_read_faults(member);
  set.remove_member(2);
  set.replace_member(2);
  set.wait_for_member_state(2, MemberState::kInSync);
  EXPECT_EQ(count_failed_reads(), 2 * kRowCount);
  clear_read_faults();
  expect_no_loss();
}

TEST_F(UnreadableBlockTest, TwoRebuiltDisksGetTheirBlocksWhenTheSurvivorReturns) {
  add_read_faults(0);
  for (const uint32_t member : {1, 2}) set.remove_member(member);
  for (const uint32_t member : {1, 2}) set.replace_member(member);
  set.wait_for_state(SetState::kHealthy);
  EXPECT_EQ(count_failed_reads(), 2 * kRowCount);
  clear_read_faults();
  expect_no_loss();
}

// A destage that used a placeholder would replace the unreadable parities, which the rebuilt blocks need.
TEST_F(UnreadableBlockTest, WritesDuringAShortFaultCostNoOtherBlock) {
  for (const uint32_t member : {0, 1}) add_read_faults(member, {.duration = 300ms});
  set.remove_member(2);
  set.replace_member(2);
  set.wait_until([](const SetStatus& status) { return status.bad_block_count == 2 * kRowCount; });
  for (uint64_t block = 3; block < kRowCount * layout.data_count; block += 4)
    set.start_request(volume, {RequestType::kWrite, block * kBlockSize, kBlockSize});
  expect_no_loss();
}

TEST_F(UnreadableBlockTest, OverwriteOfOneBadBlockKeepsTheOthersOfItsRow) {
  for (const uint32_t member : {0, 1, 2}) add_read_faults(member);
  set.complete_scrub();
  const std::vector<BadBlock> blocks = list_bad_blocks();
  ASSERT_EQ(blocks.size(), 2 * kRowCount);
  for (size_t index = 0; index < blocks.size(); index += 3) {
    set.require_ok(set.write_blocks(volume, blocks[index].offset / kBlockSize));
    set.run_for(100ms);
  }
  set.restart_controller();
  EXPECT_EQ(count_failed_reads(), blocks.size() * 2 / 3);
  clear_read_faults();
  expect_no_loss();
}

TEST_F(UnreadableBlockTest, BlockWithoutACandidateValueCannotBeResolved) {
  add_read_faults(0);
  for (const uint32_t member : {1, 2}) set.remove_member(member);
  for (const uint32_t member : {1, 2}) set.replace_member(member);
  set.wait_for_state(SetState::kHealthy);
  for (const BadBlock& block : list_bad_blocks()) {
    for (const BadBlockChoice choice : {BadBlockChoice::kStored, BadBlockChoice::kDecoded}) {
      EXPECT_EQ(set.call(set.get_controller().resolve_bad_block(block.volume_name, block.offset, choice)).code(),
                ErrorCode::kFailedPrecondition);
    }
  }
  EXPECT_EQ(count_failed_reads(), 2 * kRowCount);
}

TEST_F(UnreadableBlockWithoutChecksumsTest, ShortFaultOfThreeMembersCostsNoBlock) {
  for (const uint32_t member : {0, 1, 2}) add_read_faults(member, {.duration = 200ms});
  EXPECT_EQ(count_failed_reads(), 0);
  expect_no_loss();
}

TEST_F(UnreadableBlockWithoutChecksumsTest, ShortFaultDuringARebuildCostsNoBlock) {
  set.remove_member(2);
  for (const uint32_t member : {0, 1}) add_read_faults(member, {.duration = 200ms});
  set.replace_member(2);
  set.wait_for_state(SetState::kHealthy);
  expect_no_loss();
}

TEST_F(UnreadableBlockWithoutChecksumsTest, ShortFaultDuringADoubleRebuildCostsNoBlock) {
  for (const uint32_t member : {1, 2}) set.remove_member(member);
  add_read_faults(0, {.duration = 500ms});
  for (const uint32_t member : {1, 2}) set.replace_member(member);
  set.run_for(100ms);
  set.restart_controller();
  set.wait_for_state(SetState::kHealthy);
  expect_no_loss();
}

TEST_F(UnreadableBlockWithoutChecksumsTest, BadBlocksReturnAfterALongFault) {
  for (const uint32_t member : {0, 1, 2}) add_read_faults(member);
  set.complete_scrub();
  ASSERT_EQ(set.get_status().bad_block_count, 2 * kRowCount);
  clear_read_faults();
  expect_no_loss();
}

// The replay computes the unreadable parity from the other one, and no entry could verify it later.
TEST_F(UnreadableBlockWithoutChecksumsTest, UnreadableParityIsValidAfterTheReplayHasWrittenIt) {
  const auto get_disk = [&](uint32_t position) { return &set.get_disk(layout.get_member(first_row, position)); };
  bool is_data_released = false;
  get_disk(0)->set_delay_function([&](const OperationInfo& operation) {
    is_data_released |= operation.is_write() && operation.first_block == get_disk_block(first_row);
    return Duration();
  });
  set.require_ok(set.write_blocks(volume, 0));
  ASSERT_TRUE(set.get_scheduler().run_until([&] { return is_data_released; }, 1s));
  set.crash_controller();
  set.set_delay_function(nullptr);
  for (const uint32_t position : {0, 1}) get_disk(position)->power_off();
  get_disk(5)->add_read_fault(get_disk_block(first_row), 1, {.is_cleared_by_write = false});
  set.restart_controller();
  ASSERT_EQ(set.get_status().counters.at("recovered_witnessed_rows"), 1);
  set.run_for(100ms);
  clear_read_faults();
  for (const uint32_t position : {0, 1}) set.replace_member(layout.get_member(first_row, position));
  set.wait_for_state(SetState::kHealthy);
  expect_no_loss();
}

// Every check reads the table, and the load causes merges.
class UnreadableTableTest : public UnreadableBlockTest {
 protected:
  static ClusterOptions make_options(Duration spare_timeout) {
    ClusterOptions options = make_cluster_options(4, 2);
    options.format.checksum_table = {.block_row_count = 4, .region_row_count = 2, .step_region_count = 2};
    options.engine.checksum_cache_size = 0;
    options.engine.spare_timeout = spare_timeout;
    return options;
  }
  explicit UnreadableTableTest(ClusterOptions options = make_options(/*spare_timeout=*/6s))
      : UnreadableBlockTest(options) {
    while (set.get_status().counters.at("merged_regions") < 2 * geometry.get_region_count(layout))
      set.fill_volume(volume);
    set.wait_until_destaged();
  }

  uint64_t count_events(const std::string& name) { return set.get_scheduler().get_counters()["event." + name]; }
  void add_table_faults() {
    for (const uint32_t member : layout.get_all_members())
      set.get_disk(member).add_read_fault(get_disk_block(table_rows.begin), table_rows.get_count(), {});
  }
  void restart_without_entries() {
    set.run_for(50ms);
    set.crash_controller();
    clear_read_faults();
    add_table_faults();
    set.restart_and_accept_checksum_loss();
  }

  const ChecksumGeometry geometry = read_superblock(set.get_disk(0))->checkpoint.checksums.geometry;
  const VolumeArea area{set.get_cluster()};
  const RowRange table_rows = area.get_table_rows();
};

TEST_F(UnreadableTableTest, SurvivorsThatFailEveryReadDuringARebuildCostNoBlock) {
  set.remove_member(2);
  for (const uint32_t member : {0, 1})
    set.get_disk(member).add_read_fault(get_disk_block(0), layout.get_row_count(), {.duration = 3s});
  set.replace_member(2);
  set.run_for(3s);
  expect_no_loss();
}

TEST_F(UnreadableTableTest, BadBlocksReturnAlthoughTheirEntriesAreLostMeanwhile) {
  for (const uint32_t member : {0, 1, 2}) add_read_faults(member);
  EXPECT_EQ(count_failed_reads(), 2 * kRowCount);
  for (uint64_t row = table_rows.begin; row < table_rows.end; ++row) {
    for (const uint32_t member : layout.get_all_members())
      set.get_disk(member).get_media().corrupt_block(get_disk_block(row));
  }
  set.require_ok(set.call(set.get_controller().start_scrub(1)));
  set.run_for(3s);
  EXPECT_GT(count_events("checksums_lost"), 0);
  set.run_for(30s);
  set.wait_until([](const SetStatus& status) { return status.checksums.state == ChecksumState::kComplete; });
  clear_read_faults();
  expect_no_loss();
}

TEST_F(UnreadableTableTest, BlocksReturnWithoutEntriesAlthoughTheirRowsAreWritten) {
  for (const uint32_t member : {0, 1, 2}) add_read_faults(member);
  EXPECT_EQ(count_failed_reads(), 2 * kRowCount);
  uint64_t written_count = 0;
  for (uint64_t block = 0; block < kRowCount * layout.data_count; ++block) {
    if (set.read_blocks(volume, block).ok()) written_count += set.write_blocks(volume, block).ok();
  }
  EXPECT_GE(written_count, layout.get_max_record_block_count());
  restart_without_entries();
  expect_no_loss();
}

TEST_F(UnreadableTableTest, RebuiltDiskGetsItsBlocksAfterARestartWithoutEntries) {
  for (const uint32_t member : {0, 1}) add_read_faults(member);
  set.remove_member(2);
  set.replace_member(2);
  set.wait_until([](const SetStatus& status) { return status.bad_block_count == 2 * kRowCount; });
  restart_without_entries();
  expect_no_loss();
}

TEST_F(UnreadableTableTest, CopyOfAParityIsNoPlaceholder) {
  for (const uint32_t member : {0, 1}) add_read_faults(member);
  set.remove_member(2);
  set.replace_member(2);
  set.replace_member(4);
  set.wait_until([](const SetStatus& status) { return status.bad_block_count == 2 * kRowCount; });
  restart_without_entries();
  expect_no_loss();
}

TEST_F(UnreadableTableTest, BlockThatReturnedWithWrongBytesStaysBadWithoutItsEntry) {
  for (const uint32_t position : {0, 1, 2}) {
    SimulatedDisk& disk = set.get_disk(layout.get_member(first_row, position));
    disk.add_read_fault(get_disk_block(first_row), 1, {});
    disk.get_media().corrupt_block(get_disk_block(first_row));
  }
  EXPECT_EQ(count_failed_reads(), 3);
  clear_read_faults();
  set.run_for(3s);
  restart_without_entries();
  set.run_for(3s);
  // Nothing checks the fourth block until the operator accepts it.
  EXPECT_EQ(count_failed_reads(), 4);
  discard_bad_blocks(set);
  EXPECT_EQ(count_failed_reads(), 3);
}

TEST_F(UnreadableTableTest, TakeoverLoadsALogWhoseMediaErrorsHaveEnded) {
  for (const uint32_t member : {0, 1, 2})
    set.get_disk(member).add_read_fault(get_disk_block(geometry.get_array_row(layout, 0)), geometry.log_row_count, {});
  set.require_ok(set.call(set.get_controller().start_scrub(1)));
  set.run_for(1s);
  set.crash_controller();
  clear_read_faults();
  set.restart_controller();
  set.run_for(1s);
  EXPECT_EQ(set.get_scheduler().get_counters()["event.checksums_lost"], 0);
  expect_no_loss();
}

TEST_F(UnreadableTableTest, TakeoverLoadsALogWhoseMediaErrorsEndDuringTheLoad) {
  set.crash_controller();
  for (const uint32_t member : {0, 1, 2})
    set.get_disk(member).add_read_fault(get_disk_block(geometry.get_array_row(layout, 0)), geometry.log_row_count, {});
  set.start_controller();
  ASSERT_TRUE(set.get_scheduler().run_until([&] { return count_events("media_error") == 3; }, 1s));
  set.run_for(20ms);
  clear_read_faults();
  set.run_for(1s);
  EXPECT_EQ(count_events("checksums_lost"), 0);
  expect_no_loss();
}

// Two parities that encode a placeholder confirm each other. The tenant fails the run at a wrong answer.
TEST_F(UnreadableTableTest, DestageWithPlaceholdersWaitsUntilTheLostMarksAreDurable) {
  const auto add_media_error = [&](uint32_t position) {
    set.get_disk(layout.get_member(first_row, position)).add_read_fault(get_disk_block(first_row), 1, {});
  };
  for (const uint32_t position : {0, 4, 5}) add_media_error(position);
  const uint64_t journal_block = set.get_cluster().get_layout().journal_offset / kBlockSize;
  set.set_delay_function([&](const OperationInfo& operation) {
    return operation.is_write() && operation.first_block < journal_block ? Duration(1min) : Duration();
  });
  set.start_request(volume, {RequestType::kRead, 0, kBlockSize});
  ASSERT_TRUE(set.get_scheduler().run_until([&] { return count_events("data_lost") != 0; }, 20ms));
  set.require_ok(set.write_blocks(volume, layout.strip_block_count));
  set.run_for(30ms);
  set.crash_controller();
  set.set_delay_function(nullptr);
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) {
    disk.power_off();
    disk.power_on();
  }
  clear_read_faults();
  add_media_error(0);
  add_table_faults();
  set.restart_and_accept_checksum_loss();
  set.require_ok(set.read_blocks(volume, 0));
  clear_read_faults();
  expect_no_loss();
}

TEST_F(UnreadableTableTest, PlaceholderInAnUnusedRowIsNoChecksumError) {
  for (const uint32_t member : {0, 1, 2, 3})
    set.get_disk(member).add_read_fault(area.get_first_region_block(), area.get_region_block_count(), {});
  bool has_placeholder = false;
  set.set_delay_function([&](const OperationInfo& operation) {
    has_placeholder |= operation.operation == DiskOperation::kWrite && area.is_region_block(operation.first_block);
    return Duration();
  });
  set.require_ok(set.call(set.get_controller().start_scrub(1)));
  ASSERT_TRUE(set.get_scheduler().run_until([&] { return has_placeholder; }, 2s));
  set.set_delay_function(nullptr);
  clear_read_faults();
  expect_no_loss();
  EXPECT_EQ(count_events("checksum_error"), 0);
}

// The parameter is the first of three members with media errors.
class DiscardedTableRowTest : public UnreadableTableTest, public testing::WithParamInterface<uint32_t> {
 protected:
  DiscardedTableRowTest() : UnreadableTableTest(disable_log_replication(make_options(/*spare_timeout=*/300ms))) {}
};
INSTANTIATE_TEST_SUITE_P(Members, DiscardedTableRowTest, testing::Range<uint32_t>(0, 4));

// The next term loses the log, and adopts the write versions of the copies whose rows have got placeholders.
TEST_P(DiscardedTableRowTest, LaterTermDistrustsNoMember) {
  const uint64_t log_block = get_disk_block(geometry.get_array_row(layout, 0));
  for (const uint32_t distance : {0, 1, 2})
    set.get_disk(GetParam() + distance)
        .add_read_fault(area.get_first_region_block(), area.get_region_block_count(),
                        {.is_cleared_by_write = GetParam() % 2 == 1});
  for (int count = 0; count < 2; ++count) {
    set.require_ok(set.call(set.get_controller().start_scrub(1)));
    set.run_for(200ms);
    discard_bad_blocks(set);
    set.run_for(1800ms);
  }
  ASSERT_GT(count_events("checksums_lost"), 0);
  set.crash_controller();
  clear_read_faults();
  // The newer copy of each region hides its write version, so the older one is adopted.
  for (uint64_t region = 0; region < geometry.get_region_count(layout); ++region) {
    std::map<WriteVersion, uint64_t> last_rows;
    for (const uint32_t copy : {0, 1}) {
      const uint64_t row = geometry.get_array_row(layout, geometry.get_copy_table_row(layout, region, copy) + 1);
      for (const uint32_t position : layout.get_data_positions()) {
        DiskMedia& media = set.get_disk(layout.get_member(row, position)).get_media();
        last_rows[verify_write_version({row, position},
                                       read_superblock(set.get_disk(0))->checkpoint.checksums.header_masks,
                                       get_content(media.get_block(get_disk_block(row))))
                      .value_or(WriteVersion{})] = row;
      }
    }
    for (const uint32_t member : layout.get_all_members())
      set.get_disk(member).add_read_fault(get_disk_block(last_rows.rbegin()->second), 1, {});
  }
  for (const uint32_t member : {0, 1, 2}) set.get_disk(member).add_read_fault(log_block, geometry.log_row_count, {});
  set.restart_and_accept_checksum_loss();
  set.start_load();
  BitMask distrusted_members;
  for (int count = 0; count < 500; ++count) {
    set.run_for(2ms);
    distrusted_members = distrusted_members | read_superblock(set.get_disk(5))->checkpoint.checksums.distrusted_members;
  }
  set.stop_load();
  EXPECT_EQ(distrusted_members.bits, 0);
  clear_read_faults();
  set.complete_scrub();
  expect_no_loss();
}

// Member 0 has returned wrong bytes in several rows.
class DistrustTest : public UnreadableTableTest {
 protected:
  DistrustTest() : UnreadableTableTest(make_options(/*spare_timeout=*/300ms)) {
    for (uint64_t row = first_row; row < first_row + kRowCount; ++row)
      set.get_disk(0).get_media().corrupt_block(get_disk_block(row));
  }

  // The rebuild has no spare parity either.
  void rebuild_without_entries() {
    for (const uint32_t member : {1, 2}) set.remove_member(member);
    add_table_faults();
    for (const uint32_t member : {1, 2}) set.replace_member(member);
    set.run_for(500ms);
    discard_bad_blocks(set);
    set.wait_for_state(SetState::kHealthy);
    discard_bad_blocks(set);
    clear_read_faults();
  }
};

TEST_F(DistrustTest, EndsWhenAScrubHasRepairedTheMember) {
  set.complete_scrub();
  rebuild_without_entries();
  EXPECT_EQ(set.get_status().bad_block_count, 0);
  expect_no_loss();
}

TEST_F(DistrustTest, StatusNamesTheMemberWhoseBlocksADiscardLeaves) {
  EXPECT_TRUE(set.get_status().checksums.distrusted_members.empty());
  set.verify_volumes();
  rebuild_without_entries();
  EXPECT_GT(set.get_status().bad_block_count, 0);
  EXPECT_EQ(set.get_status().checksums.distrusted_members, std::vector<uint32_t>{0});
}

TEST_F(DistrustTest, OutlastsARestartBeforeTheLossOfChecksums) {
  set.verify_volumes();
  set.run_for(500ms);
  set.restart_controller();
  rebuild_without_entries();
  EXPECT_GT(set.get_status().bad_block_count, 0);
}

TEST_F(DistrustTest, OutlastsAScrubWhoseRepairsTheDiskLoses) {
  set.get_disk(0).set_write_fault_function([&](const OperationInfo& operation, uint64_t) {
    return set.is_in_volume_area(operation) ? WriteFault{WriteFault::Kind::kLost} : WriteFault{};
  });
  set.complete_scrub();
  // The rebuild then finds no wrong block that would renew the distrust.
  set.get_disk(0).set_write_fault_function(nullptr);
  set.require_ok(set.write_blocks(volume, 0, kRowCount * layout.data_count));
  set.wait_until_destaged();
  rebuild_without_entries();
  set.run_for(3s);
  EXPECT_GT(set.get_status().bad_block_count, 0);
  EXPECT_EQ(discard_bad_blocks(set, "", DistrustedBlockChoice::kDiscard).distrusted_row_count, 0);
}

TEST_F(DistrustTest, ReturnedBlocksConfirmThoseOfADistrustedMember) {
  set.verify_volumes();
  set.run_for(200ms);
  set.require_ok(set.write_blocks(volume, 0, kRowCount * layout.data_count));
  set.wait_until_destaged();
  add_table_faults();
  for (const uint32_t member : {1, 2}) {
    for (const RowRange rows : {RowRange{0, table_rows.begin}, area.get_volume_rows()})
      set.get_disk(member).add_read_fault(get_disk_block(rows.begin), rows.get_count(), {});
  }
  set.require_ok(set.call(set.get_controller().start_scrub(1)));
  set.run_for(300ms);
  for (const uint32_t member : {1, 2}) set.get_disk(member).clear_read_faults();
  set.run_for(1s);
  EXPECT_EQ(count_events("data_lost"), 0);
  clear_read_faults();
  expect_no_loss();
}

TEST_F(DistrustTest, TakeoverDoesNotCountMediaErrorsAsWrongBlocks) {
  set.complete_scrub();
  add_read_faults(0);
  for (const uint32_t member : {1, 2}) set.remove_member(member);
  for (const uint32_t member : {1, 2}) set.replace_member(member);
  set.wait_until([](const SetStatus& status) { return status.bad_block_count == 2 * kRowCount; });
  restart_without_entries();
  set.run_for(5s);
  discard_bad_blocks(set);
  expect_no_loss();
}

enum class Replacement : uint8_t { kCopy, kRebuild, kRebuildWithRestart };
class ReplacedDistrustedMemberTest : public testing::TestWithParam<Replacement> {};
INSTANTIATE_TEST_SUITE_P(Replacements, ReplacedDistrustedMemberTest,
                         testing::Values(Replacement::kCopy, Replacement::kRebuild, Replacement::kRebuildWithRestart));

TEST_P(ReplacedDistrustedMemberTest, DiscardBelievesNoneOfItsBytes) {
  TestSet set(disable_log_replication(make_cluster_options(4, 2)));
  VolumeModel& volume = set.create_full_volume();
  set.crash_controller();
  const Layout layout = read_superblock(set.get_disk(0))->layout;
  SimulatedDisk& original = set.get_disk(0);
  for (uint64_t row = layout.get_first_volume_extent() * layout.get_extent_row_count(); row < layout.get_row_count();
       ++row) {
    original.get_media().corrupt_block(layout.get_row_offset(row) / kBlockSize);
  }
  for (const uint32_t member : {1, 2}) set.get_disk(member).power_off();
  set.restart_and_accept_checksum_loss();
  for (const uint32_t member : {1, 2}) set.replace_member(member);
  set.wait_until([](const SetStatus& status) {
    return status.state == SetState::kHealthy && status.checksums.state == ChecksumState::kComplete;
  });
  ASSERT_GT(discard_bad_blocks(set).distrusted_row_count, 0);

  if (GetParam() != Replacement::kCopy) set.require_ok(set.call(set.get_controller().set_disk_offline(0)));
  const std::string address = set.get_cluster().get_address(set.replace_member(0));
  set.wait_until([&](const SetStatus& status) {
    return status.state == SetState::kHealthy && status.members[0].address == address;
  });
  set.require_ok(set.call(set.get_controller().set_disk_online(0, "")));
  if (GetParam() == Replacement::kRebuildWithRestart) set.restart_controller();
  set.run_for(1s);
  EXPECT_GT(discard_bad_blocks(set).distrusted_row_count, 0);
  // The tenant fails the run at a wrong answer.
  for (uint64_t block = 0; block < volume.size / kBlockSize; ++block) set.read_blocks(volume, block).IgnoreError();
  EXPECT_EQ(discard_bad_blocks(set, "", DistrustedBlockChoice::kDiscard).distrusted_row_count, 0);
}

// Member 5 was rebuilt without some rows. They are decodable again, and their repair is slow.
class PendingRepairTest : public UnreadableBlockTest {
 protected:
  PendingRepairTest() {
    set.remove_member(5);
    for (const uint32_t member : {0, 3, 4}) add_read_faults(member);
    set.replace_member(5);
    set.wait_for_state(SetState::kHealthy);
    set.crash_controller();
    clear_read_faults();
    set.get_disk(5).set_delay_function([this](const OperationInfo& operation) {
      return operation.is_write() && set.is_in_volume_area(operation) ? Duration(100ms) : Duration();
    });
    set.restart_controller();
    count_failed_reads();
    set.wait_until([](const SetStatus& status) { return status.bad_block_count == 0; });
  }
};

TEST_F(PendingRepairTest, SetSurvivesTheFailuresThatItReportsAsTolerated) {
  EXPECT_LT(set.get_status().tolerated_failure_count, 2);
  set.wait_until([](const SetStatus& status) { return status.tolerated_failure_count == 2; });
  for (const uint32_t member : {1, 2}) set.get_disk(member).power_off();
  set.verify_volumes();
}

// `rebuild wait` and the health code follow the state.
TEST_F(PendingRepairTest, SetIsNotHealthyBeforeTheRepair) {
  EXPECT_EQ(set.get_status().state, SetState::kRebuilding);
  set.wait_for_state(SetState::kHealthy);
  EXPECT_EQ(set.get_status().tolerated_failure_count, 2);
  set.verify_set();
}

TEST_F(UnreadableBlockTest, RetriesOfUndecodableRowsKeepTheState) {
  for (const uint32_t member : {0, 3, 4}) add_read_faults(member);
  set.complete_scrub();
  ASSERT_GT(set.get_status().bad_block_count, 0);
  set.wait_for_state(SetState::kHealthy);
  for (int step = 0; step < 4000; ++step) {
    set.run_for(1ms);
    ASSERT_EQ(set.get_status().state, SetState::kHealthy) << "step " << step;
  }
  clear_read_faults();
  set.wait_until([](const SetStatus& status) { return status.bad_block_count == 0; });
  set.wait_for_state(SetState::kHealthy);
  EXPECT_EQ(set.get_status().tolerated_failure_count, 2);
}

// The rebuilt disks hold placeholders that agree with every parity. The tenant fails the run at a wrong answer.
TEST(OmittedMarkTest, ReadDuringTheLoadOfTheLogReturnsNoPlaceholder) {
  ClusterOptions options = make_cluster_options(4, 2);
  options.stripe_area_size = 16 * kMiB;
  options.format.state_log_size = kBlockSize;
  TestSet set(options);
  VolumeModel& volume = set.create_full_volume();
  const Layout layout = read_superblock(set.get_disk(0))->layout;
  const uint64_t first_block = set.find_home(volume, 0).disk_block;
  const uint64_t block_count = volume.size / kBlockSize;
  for (uint64_t row = 0; row < block_count / layout.data_count; row += 2)
    set.get_disk(0).get_media().set_media_error(first_block + row);
  for (const uint32_t member : {1, 2}) set.remove_member(member);
  for (const uint32_t member : {1, 2}) set.replace_member(member);
  set.wait_for_state(SetState::kHealthy);
  ASSERT_EQ(discard_bad_blocks(set).discarded_row_count, block_count / layout.data_count / 2);
  ASSERT_GT(set.get_scheduler().get_counters()["event.state_log_overflow"], 0);
  set.crash_controller();
  set.set_delay_function([&](const OperationInfo& operation) {
    return !operation.is_write() && set.is_in_stripe_area(operation) && !set.is_in_volume_area(operation) ? 80ms : 0ms;
  });
  set.restart_controller();
  ASSERT_LT(set.get_status().bad_block_count, block_count / 4) << "the state log has omitted no lost mark";
  uint64_t failed_count = 0;
  for (uint64_t block = block_count - 48; block < block_count; ++block)
    failed_count += !set.read_blocks(volume, block).ok();
  EXPECT_EQ(failed_count, 12);
}

TEST(RowVerifierTest, StaleParitiesDoNotOutvoteADataBlock) {
  const Layout layout = *compute_layout({.data_count = 4, .parity_count = 2}, kGiB);
  RowEvidence evidence{.available = layout.get_all_members(),
                       .suspect = layout.get_parity_positions() | BitMask::make_single(0),
                       .doubtful = layout.get_parity_positions()};
  for (const uint32_t position : evidence.available) evidence.blocks[position] = Block::get_zero_block().data();
  const Block block = Block::copy_from(std::vector<uint8_t>(kBlockSize, 1).data());
  evidence.blocks[0] = block.data();
  EXPECT_EQ(verify_row(layout, ErasureCode(4, 2), {.check = RowCheck::kParity}, evidence).known, BitMask{0b1110});
}

TEST(RowVerifierTest, StalePlaceholdersDoNotConfirmEachOther) {
  const Layout layout = *compute_layout({.data_count = 4, .parity_count = 2}, kGiB);
  RowEvidence evidence{.available = {0b11111}, .suspect = {0b11}, .doubtful = {0b11}};
  for (const uint32_t position : evidence.available) evidence.blocks[position] = Block::get_zero_block().data();
  EXPECT_EQ(verify_row(layout, ErasureCode(4, 2), {.check = RowCheck::kParity}, evidence).known, BitMask{0b1100});
}

class FailedReadTest : public UnreadableBlockTest, public testing::WithParamInterface<ReadFault::Kind> {
 protected:
  FailedReadTest() { set.get_disk(home.member_index).add_read_fault(home.disk_block, 1, {.kind = GetParam()}); }
  MemberStatus get_member_status() { return set.get_status().members[home.member_index]; }

  const Home home = set.find_home(volume, 201);
};

TEST_P(FailedReadTest, ScrubRepairsTheBlock) {
  set.complete_scrub();
  EXPECT_FALSE(set.get_disk(home.member_index).has_read_fault(home.disk_block));
  EXPECT_EQ(get_member_status().media_error_count, 1);
  EXPECT_LE(get_member_status().disconnect_count, 4);
  set.verify_set();
}

TEST_P(FailedReadTest, DoubleRebuildLosesOnlyItsRow) {
  for (const uint32_t distance : {1, 2}) set.remove_member((home.member_index + distance) % 6);
  for (const uint32_t distance : {1, 2}) set.replace_member((home.member_index + distance) % 6);
  set.wait_for_state(SetState::kHealthy);
  EXPECT_LE(get_member_status().disconnect_count, 4);
  EXPECT_GE(set.get_status().bad_block_count, 1);
  EXPECT_LE(set.get_status().bad_block_count, 3);
  clear_read_faults();
  expect_no_loss();
}

INSTANTIATE_TEST_SUITE_P(Kinds, FailedReadTest, testing::Values(ReadFault::Kind::kIoError, ReadFault::Kind::kTimeout));

}  // namespace
}  // namespace ecvol::simulator
