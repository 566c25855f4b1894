// Promise P6: a disk that silently returns wrong bytes.
#include <gtest/gtest.h>

#include "simulator/checksum_area.h"
#include "simulator/discard_bad_blocks.h"
#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

constexpr uint64_t kDamagedBlock = 21;
constexpr uint32_t kMemberCount = 6;

// Many regions and steps, so that the table is merged and read during a short test.
ClusterOptions make_table_options(uint64_t cache_size, uint64_t seed = 1) {
  ClusterOptions options = make_cluster_options(4, 2, seed);
  options.format.checksum_table = {.block_row_count = 4, .region_row_count = 2, .step_region_count = 2};
  options.engine.checksum_cache_size = cache_size;
  return options;
}

uint64_t get_counter(TestSet& set, const std::string& name) {
  return set.get_status().counters.at(name);
}

// An unused row of the checksum table may keep its garbage, as a part of a valid codeword.
uint64_t count_damaged_blocks(TestSet& set) {
  uint64_t count = 0;
  const VolumeArea volume_area(set.get_cluster());
  for (uint32_t index = 0; index < kMemberCount; ++index) {
    count += std::ranges::count_if(set.get_disk(index).get_media().get_damaged_blocks(),
                                   [&](uint64_t block) { return volume_area.contains(block); });
  }
  return count;
}

void wait_for_checksums(TestSet& set) {
  set.wait_until(
      [](const SetStatus& status) { return is_serving(status) && status.checksums.state == ChecksumState::kComplete; });
}

TEST(ChecksumCacheTest, TakesEachBlockAtItsFirstMissWhileMemoryIsReserved) {
  PoolReserve reserve;
  ClusterOptions options = make_table_options(kGiB);
  options.engine.checksum_cache_reserve = &reserve;
  TestSet set(options);
  VolumeModel& volume = set.create_full_volume();
  const Superblock superblock = *read_superblock(set.get_disk(0));
  while (get_counter(set, "merged_regions") <
         superblock.checkpoint.checksums.geometry.get_region_count(superblock.layout))
    set.fill_volume(volume);
  set.wait_until_destaged();
  set.restart_controller();
  wait_for_checksums(set);
  set.run_for(1s);
  const auto count_table_reads = [&](uint64_t block) {
    const uint64_t first_count = get_counter(set, "table_block_reads");
    for (int count = 0; count < 3; ++count) EXPECT_TRUE(set.read_blocks(volume, block).ok());
    return get_counter(set, "table_block_reads") - first_count;
  };
  EXPECT_EQ(count_table_reads(kDamagedBlock), 3);
  reserve.grow_if_requested();
  EXPECT_EQ(count_table_reads(kDamagedBlock + 100), 1);
}

// The parameter is the size of the cache.
class ChecksumTest : public testing::TestWithParam<uint64_t> {
 protected:
  explicit ChecksumTest(ClusterOptions options = make_table_options(GetParam())) : set(options) {}
  DiskMedia& get_media(uint32_t distance = 0) { return set.get_disk(get_index(distance)).get_media(); }
  uint32_t get_index(uint32_t distance) const { return (home.member_index + distance) % kMemberCount; }
  uint64_t get_disk_block(uint64_t row) { return superblock.layout.get_row_offset(row) / kBlockSize; }
  uint64_t get_table_disk_block(uint64_t table_row) {
    return get_disk_block(geometry.get_array_row(superblock.layout, table_row));
  }
  void write_until_merged() {
    const uint64_t merged_count = get_counter(set, "merged_regions");
    while (get_counter(set, "merged_regions") < merged_count + geometry.get_region_count(superblock.layout))
      set.fill_volume(volume);
    set.wait_until_destaged();
  }
  void expect_no_loss() {
    set.wait_until_destaged();
    EXPECT_EQ(set.get_status().bad_block_count, 0);
    set.verify_set();
  }

  TestSet set;
  VolumeModel& volume = set.create_full_volume();
  const Home home = set.find_home(volume, kDamagedBlock);
  const Superblock superblock = *read_superblock(set.get_disk(0));
  const ChecksumGeometry& geometry = superblock.checkpoint.checksums.geometry;
};

INSTANTIATE_TEST_SUITE_P(Cache, ChecksumTest, testing::Values(0, kGiB));

TEST_P(ChecksumTest, ReadRepairsAndCountsAFlippedBit) {
  get_media().flip_bits(home.disk_block);
  EXPECT_TRUE(set.read_blocks(volume, kDamagedBlock).ok());
  set.run_for(200ms);
  EXPECT_EQ(count_damaged_blocks(set), 0);
  for (uint32_t distance = 0; distance < kMemberCount; ++distance)
    EXPECT_EQ(set.get_status().members[get_index(distance)].checksum_error_count, distance == 0 ? 1 : 0);
  expect_no_loss();
}

TEST_P(ChecksumTest, WritesToARowDoNotSpreadItsCorruptBlock) {
  // Blocks of one row are a strip of two blocks apart.
  for (const uint64_t block : {kDamagedBlock, kDamagedBlock - 2, kDamagedBlock + 2, kDamagedBlock - 4}) {
    get_media().flip_bits(home.disk_block);
    ASSERT_TRUE(set.write_blocks(volume, block).ok());
    set.wait_until_destaged();
    set.complete_scrub();
    for (uint32_t distance = 1; distance < kMemberCount; ++distance)
      EXPECT_EQ(set.get_status().members[get_index(distance)].checksum_error_count, 0);
  }
  expect_no_loss();
}

TEST_P(ChecksumTest, LostWriteIsFoundAfterACrash) {
  set.get_disk(home.member_index).set_next_write_fault(home.disk_block, {WriteFault::Kind::kLost});
  ASSERT_TRUE(set.write_blocks(volume, kDamagedBlock).ok());
  set.wait_until_destaged();
  set.restart_controller();
  ASSERT_EQ(count_damaged_blocks(set), 1);
  EXPECT_TRUE(set.read_blocks(volume, kDamagedBlock).ok());
  set.run_for(200ms);
  EXPECT_EQ(count_damaged_blocks(set), 0);
  expect_no_loss();
}

TEST_P(ChecksumTest, WriteLostByADataAndAParityMemberIsRecovered) {
  for (uint32_t distance = 1; distance < kMemberCount; ++distance) {
    for (const uint32_t index : {home.member_index, get_index(distance)})
      set.get_disk(index).set_next_write_fault(home.disk_block, {WriteFault::Kind::kLost});
    ASSERT_TRUE(set.write_blocks(volume, kDamagedBlock).ok());
    set.wait_until_destaged();
    set.get_disk(get_index(distance)).set_next_write_fault(home.disk_block, {});
    EXPECT_TRUE(set.read_blocks(volume, kDamagedBlock).ok());
    set.complete_scrub();
  }
  expect_no_loss();
}

TEST_P(ChecksumTest, RebuildDecodesAroundEveryCorruptSurvivor) {
  for (uint32_t distance = 1; distance < kMemberCount; ++distance) {
    for (uint64_t row = 0; row < superblock.layout.get_row_count(); ++row) get_media().flip_bits(get_disk_block(row));
    set.remove_member(get_index(distance));
    set.replace_member(get_index(distance));
    set.wait_for_state(SetState::kHealthy);
    set.complete_scrub();
    EXPECT_EQ(set.get_status().members[get_index(distance)].checksum_error_count, 0);
    EXPECT_EQ(count_damaged_blocks(set), 0);
  }
  expect_no_loss();
}

TEST_P(ChecksumTest, RebuildDoesNotCopyASingleCorruptBlock) {
  for (uint32_t distance = 1; distance < kMemberCount; ++distance) {
    get_media().flip_bits(home.disk_block);
    const Block expected = get_media(distance).get_block(home.disk_block);
    set.remove_member(get_index(distance));
    set.replace_member(get_index(distance));
    set.wait_for_state(SetState::kHealthy);
    EXPECT_TRUE(std::ranges::equal(get_media(distance).get_block(home.disk_block).get_bytes(), expected.get_bytes()));
    set.complete_scrub();
  }
  expect_no_loss();
}

TEST_P(ChecksumTest, ScrubRepairsTwoWhollyCorruptMembers) {
  write_until_merged();
  for (uint64_t row = 0; row < superblock.layout.get_row_count(); ++row) {
    for (const uint32_t distance : {0, 1}) get_media(distance).corrupt_block(get_disk_block(row));
  }
  set.restart_controller();
  set.complete_scrub();
  set.run_for(200ms);
  EXPECT_EQ(count_damaged_blocks(set), 0);
  EXPECT_EQ(set.get_status().checksums.state, ChecksumState::kComplete);
  expect_no_loss();
}

TEST_P(ChecksumTest, ScrubRepairsAWrongParityOfARowThatIsWrittenAllTheTime) {
  const uint64_t row = home.disk_block - get_disk_block(0);
  set.get_disk(superblock.layout.get_member(row, 5)).get_media().flip_bits(home.disk_block);
  ASSERT_TRUE(set.write_blocks(volume, kDamagedBlock).ok());
  set.run_for(10ms);
  ASSERT_TRUE(set.write_blocks(volume, kDamagedBlock).ok());
  ASSERT_TRUE(set.call(set.get_controller().start_scrub(1)).ok());
  while (set.get_status().scrub.completed_count == 0) ASSERT_TRUE(set.write_blocks(volume, kDamagedBlock).ok());
  expect_no_loss();
}

TEST_P(ChecksumTest, WriteDoesNotBuildOnAParityThatIsKnownToBeWrong) {
  const uint32_t index = superblock.layout.get_member(home.disk_block - get_disk_block(0), 5);
  set.get_disk(index).get_media().flip_bits(home.disk_block);
  // The first write carries the error into the new parity, which stays in the overlay while its data is not at home.
  bool is_writing = false;
  set.get_disk(home.member_index).set_delay_function([&](const OperationInfo& operation) {
    const bool is_hit = operation.is_write() && operation.first_block == home.disk_block;
    return is_hit && !std::exchange(is_writing, true) ? Duration(60ms) : 0ns;
  });
  ASSERT_TRUE(set.write_blocks(volume, kDamagedBlock).ok());
  ASSERT_TRUE(set.get_scheduler().run_until([&] { return is_writing; }, 1s));
  ASSERT_TRUE(set.call(set.get_controller().start_scrub(1)).ok());
  set.wait_until([&](const SetStatus& status) { return status.members[index].checksum_error_count == 1; });
  ASSERT_TRUE(set.write_blocks(volume, kDamagedBlock).ok());
  expect_no_loss();
}

TEST_P(ChecksumTest, CopyOfAMemberDoesNotInheritItsWrongParity) {
  const uint32_t index = superblock.layout.get_member(home.disk_block - get_disk_block(0), 5);
  DiskMedia& old_media = set.get_disk(index).get_media();
  set.require_ok(set.get_controller().set_pacer_options({.max_bytes_per_second = 1'000'000}));
  const std::string address = set.get_cluster().get_address(set.replace_member(index));
  set.wait_until([&](const SetStatus& status) {
    return status.members[index].rebuild &&
           status.members[index].rebuild->checkpoint_bytes > (home.disk_block - get_disk_block(0)) * kBlockSize;
  });
  old_media.flip_bits(home.disk_block);
  ASSERT_TRUE(set.write_blocks(volume, kDamagedBlock).ok());
  set.wait_until([&](const SetStatus& status) { return status.members[index].address == address; });
  expect_no_loss();
}

TEST_P(ChecksumTest, ThreeCorruptBlocksOfARowFailOnlyThemselves) {
  const uint64_t row = home.disk_block - get_disk_block(0);
  for (const uint32_t position : {0, 1, 2})
    set.get_disk(superblock.layout.get_member(row, position)).get_media().flip_bits(home.disk_block);
  set.complete_scrub();
  const std::vector<BadBlock> bad_blocks = *set.call(set.get_controller().list_bad_blocks(100));
  ASSERT_EQ(bad_blocks.size(), 3);
  for (uint64_t block = 0; block < volume.size / kBlockSize; ++block) {
    const bool is_bad = std::ranges::count(bad_blocks, block * kBlockSize, &BadBlock::offset) != 0;
    EXPECT_EQ(set.read_blocks(volume, block).ok(), !is_bad);
  }
  for (const BadBlock& block : bad_blocks) ASSERT_TRUE(set.write_blocks(volume, block.offset / kBlockSize).ok());
  expect_no_loss();
}

TEST_P(ChecksumTest, StaleTableAndLogBlocksAreNotBelieved) {
  write_until_merged();
  write_until_merged();
  // The member keeps blocks that are valid and two or more generations old.
  SimulatedDisk& disk = set.get_disk(home.member_index);
  disk.set_write_fault_function([&](const OperationInfo&, uint64_t block) {
    return block >= get_table_disk_block(0) && block < get_disk_block(superblock.layout.get_row_count())
               ? WriteFault{WriteFault::Kind::kLost}
               : WriteFault{};
  });
  write_until_merged();
  disk.set_write_fault_function(nullptr);
  set.restart_controller();
  set.verify_volumes();
  set.complete_scrub();
  EXPECT_EQ(set.get_status().checksums.state, ChecksumState::kComplete);
  for (uint32_t distance = 0; distance < kMemberCount; ++distance)
    EXPECT_EQ(set.get_status().members[get_index(distance)].checksum_error_count > 0, distance == 0);
  expect_no_loss();
}

TEST_P(ChecksumTest, DestroyedTableOrLogLeavesTheDataReadableAndIsRecomputed) {
  const uint64_t table_end = geometry.get_copy_table_row(superblock.layout, 0, 2);
  for (const RowRange rows : {RowRange{0, geometry.log_row_count}, RowRange{geometry.log_row_count, table_end}}) {
    write_until_merged();
    set.crash_controller();
    for (uint64_t table_row = rows.begin; table_row < rows.end; ++table_row) {
      for (uint32_t distance = 0; distance < kMemberCount; ++distance)
        get_media(distance).corrupt_block(get_table_disk_block(table_row));
    }
    set.restart_controller();
    set.verify_volumes();
    set.complete_scrub();
    set.run_for(200ms);
    wait_for_checksums(set);
    get_media().flip_bits(home.disk_block);
    EXPECT_TRUE(set.read_blocks(volume, kDamagedBlock).ok());
  }
  EXPECT_GT(set.get_scheduler().get_counters()["event.checksums_lost"], 1);
  expect_no_loss();
}

class FullLogRowTest : public ChecksumTest {
 protected:
  FullLogRowTest() : ChecksumTest(disable_log_replication(make_table_options(GetParam()))) {}
};
INSTANTIATE_TEST_SUITE_P(Cache, FullLogRowTest, testing::Values(0, kGiB));

TEST_P(FullLogRowTest, CorruptLogBlockBesideTwoDeadDisksLosesNoData) {
  set.crash_controller();
  const uint64_t table_row =
      (read_superblock(set.get_disk(0))->checkpoint.checksums.log_head - 1) % geometry.log_row_count;
  const uint64_t row = geometry.get_array_row(superblock.layout, table_row);
  set.get_disk(superblock.layout.get_member(row, 0)).get_media().flip_bits(get_disk_block(row));
  for (const uint32_t position : {1, 2}) set.get_disk(superblock.layout.get_member(row, position)).power_off();
  set.restart_and_accept_checksum_loss();
  EXPECT_FALSE(set.read_blocks(volume, 0).ok());
  EXPECT_TRUE(set.get_status().checksums.has_unverifiable_rows);
  EXPECT_EQ(set.call(set.get_controller().discard_bad_blocks(volume.name, 0)).status().code(),
            ErrorCode::kFailedPrecondition);
  for (const uint32_t position : {1, 2}) set.replace_member(superblock.layout.get_member(row, position));
  set.wait_for_state(SetState::kHealthy);
  wait_for_checksums(set);
  EXPECT_GT(set.get_scheduler().get_counters()["event.checksums_lost"], 0);
  EXPECT_FALSE(set.read_blocks(volume, 0).ok());
  // A destage would encode placeholders for the other blocks of the row.
  set.require_ok(set.write_blocks(volume, kDamagedBlock));
  set.run_for(1s);
  EXPECT_EQ(set.get_status().undestageable_bytes, kBlockSize);
  discard_bad_blocks(set);
  expect_no_loss();
}

TEST(LargeDamageTest, MemberOfGarbageBesideTwoDeadDisksGivesNoWrongAnswer) {
  for (uint32_t index = 0; index < 2 * kMemberCount; ++index) {
    TestSet set(make_table_options(0, index));
    VolumeModel& volume = set.create_full_volume();
    while (get_counter(set, "merged_regions") < 8) set.fill_volume(volume);
    set.wait_until_destaged();
    const Layout layout = read_superblock(set.get_disk(0))->layout;
    for (uint64_t row = layout.get_first_volume_extent() * layout.get_extent_row_count(); row < layout.get_row_count();
         ++row)
      set.get_disk(index % kMemberCount).get_media().corrupt_block(layout.get_row_offset(row) / kBlockSize);
    for (const uint32_t distance : {1, 3}) set.remove_member((index + distance) % kMemberCount);
    if (index >= kMemberCount) set.restart_and_accept_checksum_loss();
    for (const uint32_t distance : {1, 3})
      set.replace_member((index + distance) % kMemberCount, {.accept_data_loss = true});
    set.run_for(50ms);
    set.restart_and_accept_checksum_loss();
    set.wait_for_state(SetState::kHealthy);
    wait_for_checksums(set);
    discard_bad_blocks(set);
    // A scrub cannot verify the remaining rows, so it must not end the distrust.
    set.complete_scrub();
    discard_bad_blocks(set);
    EXPECT_EQ(discard_bad_blocks(set, "", DistrustedBlockChoice::kDiscard).distrusted_row_count, 0);
    // The tenant fails the run at a wrong answer.
    uint64_t read_count = 0;
    for (uint64_t block = 0; block < volume.size / kBlockSize; ++block)
      read_count += set.read_blocks(volume, block).ok() ? 1 : 0;
    EXPECT_GT(read_count, 0);
  }
}

class SlowLogChecksumTest : public ChecksumTest {
 protected:
  void restart_with_slow_log() {
    set.set_delay_function([this](const OperationInfo& operation) {
      const bool is_log_read = operation.operation == DiskOperation::kRead &&
                               operation.first_block - get_table_disk_block(0) < geometry.log_row_count;
      if (!is_log_read) return Duration();
      first_log_reply_time = std::min(first_log_reply_time, set.get_scheduler().get_time() + kLogReadDelay);
      return kLogReadDelay;
    });
    set.restart_controller();
  }

  static constexpr Duration kLogReadDelay = 60ms;
  TimePoint first_log_reply_time = kNoDeadline;
};

INSTANTIATE_TEST_SUITE_P(Cache, SlowLogChecksumTest, testing::Values(0, kGiB));

// The lanes start before the load, and the new parity depends on old blocks that only their entries verify (K2).
TEST_P(SlowLogChecksumTest, DestageWaitsForTheLog) {
  ASSERT_TRUE(set.write_blocks(volume, kDamagedBlock).ok());
  set.crash_controller();
  std::optional<TimePoint> access_time;
  set.get_cluster().add_observer([&](SimulatedDisk&, const OperationInfo& operation) {
    if (!access_time && operation.first_block == home.disk_block) access_time = set.get_scheduler().get_time();
  });
  restart_with_slow_log();
  set.wait_until_destaged();
  set.get_cluster().remove_last_observer();
  EXPECT_GT(access_time.value_or(TimePoint()), first_log_reply_time);
  set.set_delay_function(nullptr);
  expect_no_loss();
}

TEST_P(SlowLogChecksumTest, ReadIsVerifiedWhileTheLogLoads) {
  set.get_disk(home.member_index).set_next_write_fault(home.disk_block, {WriteFault::Kind::kLost});
  ASSERT_TRUE(set.write_blocks(volume, kDamagedBlock).ok());
  set.wait_until_destaged();
  restart_with_slow_log();
  EXPECT_TRUE(set.read_blocks(volume, kDamagedBlock).ok());
  EXPECT_EQ(set.get_status().checksums.state, ChecksumState::kComplete);
  set.set_delay_function(nullptr);
  expect_no_loss();
}

TEST_P(ChecksumTest, EntriesAreLoggedBeforeTheirIntentIsTrimmed) {
  // A log row is written only every few checkpoints, so home writes settle before their entries.
  for (Duration delay = 0ms; delay < 40ms; delay += 2ms) {
    set.start_load(16, 100us);
    set.run_for(delay);
    set.crash_and_discard_caches();
    set.stop_load();
    set.restart_controller();
    set.verify_volumes();
  }
  for (const MemberStatus& member : set.get_status().members) EXPECT_EQ(member.checksum_error_count, 0);
  expect_no_loss();
}

TEST_P(ChecksumTest, CrashesDuringMergesKeepEveryEntry) {
  Random& random = set.get_scheduler().get_random();
  uint64_t merged_count = 0;
  for (int count = 0; count < 40; ++count) {
    set.start_load(8, 200us);
    set.run_for(random.draw_duration(10ms, 120ms));
    merged_count += get_counter(set, "merged_regions");
    set.crash_and_discard_caches();
    set.stop_load();
    set.restart_controller();
  }
  EXPECT_GT(merged_count, 40);
  set.wait_until_destaged();
  set.complete_scrub();
  for (const MemberStatus& member : set.get_status().members) EXPECT_EQ(member.checksum_error_count, 0);
  expect_no_loss();
}

TEST_P(ChecksumTest, EntryOfARegionWithFewChangesSurvivesItsLogRow) {
  const auto get_record = [&] { return read_superblock(set.get_disk(0))->checkpoint.checksums; };
  const auto write_other_region_until_log_is_freed = [&] {
    set.wait_until_destaged();
    for (const uint64_t head = get_record().log_head; get_record().log_tail < head;)
      set.require_ok(set.write_blocks(volume, volume.size / kBlockSize - 1));
  };
  write_other_region_until_log_is_freed();
  ASSERT_TRUE(set.write_blocks(volume, kDamagedBlock).ok());
  write_other_region_until_log_is_freed();
  set.restart_controller();
  EXPECT_TRUE(set.read_blocks(volume, kDamagedBlock).ok());
  expect_no_loss();
}

TEST_P(ChecksumTest, OnlyAnUncachedCheckReadsTheTable) {
  write_until_merged();
  set.restart_controller();
  set.verify_volumes();
  const uint64_t read_count = get_counter(set, "table_block_reads");
  EXPECT_GT(read_count, 0);
  set.verify_volumes();
  EXPECT_EQ(get_counter(set, "table_block_reads") == read_count, GetParam() != 0);
}

TEST_P(ChecksumTest, UnreadableBlockBesideTwoDeadDisksStopsNoOtherWrite) {
  get_media().set_media_error(home.disk_block);
  for (const uint32_t distance : {1, 2}) set.remove_member(get_index(distance));
  ASSERT_TRUE(set.write_blocks(volume, kDamagedBlock).ok());
  // Many times the journal's size.
  for (uint64_t count = 0; count < 400; ++count) ASSERT_TRUE(set.write_blocks(volume, 64 + count % 8 * 32, 32).ok());
  set.restart_controller();
  EXPECT_TRUE(set.read_blocks(volume, kDamagedBlock).ok());
  for (const uint32_t distance : {1, 2}) set.get_disk(get_index(distance)).power_on();
  expect_no_loss();
}

TEST(RebuildReadTest, ReadsKSurvivors) {
  ClusterOptions options = make_cluster_options(4, 2);
  options.stripe_area_size = 4 * kMiB;
  TestSet set(options);
  set.create_full_volume();
  set.remove_member(0);
  uint64_t read_count = 0;
  set.get_cluster().add_observer([&](SimulatedDisk&, const OperationInfo& operation) {
    if (operation.operation == DiskOperation::kRead && operation.traffic_class == TrafficClass::kBulk &&
        set.is_in_volume_area(operation))
      read_count += operation.block_count;
  });
  set.replace_member(0);
  set.wait_for_state(SetState::kHealthy);
  set.get_cluster().remove_last_observer();
  EXPECT_LT(static_cast<double>(read_count) / static_cast<double>(get_counter(set, "rebuilt_rows")), 4.1);
}

TEST(LargeDamageTest, LossOfAnySizeIsRecordedAndTheRebuildEnds) {
  ClusterOptions options = make_cluster_options(3, 1);
  options.stripe_area_size = 4 * kMiB;
  options.format.state_log_size = 16 * kKiB;
  TestSet set(options);
  VolumeModel& volume = set.create_full_volume();
  const uint64_t first_block = set.find_home(volume, 0).disk_block;
  for (uint64_t row = 100; row < 900; ++row) set.get_disk(0).get_media().corrupt_block(first_block + row);
  set.remove_member(1);
  set.replace_member(1);
  set.wait_for_state(SetState::kHealthy);
  set.complete_scrub();
  set.restart_controller();
  uint64_t failed_count = 0;
  for (uint64_t block = 0; block < volume.size / kBlockSize; ++block)
    failed_count += set.read_blocks(volume, block).ok() ? 0 : 1;
  // Each of the two members holds a data block in three of four rows.
  EXPECT_EQ(failed_count, 1200);
  EXPECT_EQ(set.get_status().bad_block_count, failed_count);
}

class MigrationTest : public testing::Test {
 protected:
  static ClusterOptions make_options() { return limit_rebuild_rate(remove_checksums(make_table_options(0)), 300ms); }
  void upgrade_controller() {
    set.get_cluster().upgrade_controllers(*make_table_options(0).format.checksum_table);
    set.crash_and_discard_caches();
    set.restart_controller();
  }
  // Corrupts the whole stripe area of a member, which only checksums can survive.
  void expect_checksums(uint32_t index) {
    wait_for_checksums(set);
    set.stop_load();
    set.wait_for_state(SetState::kHealthy);
    set.wait_until_destaged();
    const DiskDescription& layout = set.get_cluster().get_layout();
    for (uint64_t offset = 0; offset < layout.stripe_area_size; offset += kBlockSize)
      set.get_disk(index).get_media().flip_bits((layout.stripe_area_offset + offset) / kBlockSize);
    set.verify_volumes();
    set.complete_scrub();
    EXPECT_EQ(set.get_status().bad_block_count, 0);
    for (const MemberStatus& member : set.get_status().members)
      EXPECT_EQ(member.checksum_error_count > 0, member.index == index);
    set.verify_set();
  }

  TestSet set{make_options()};
  VolumeModel& volume = set.create_volume("db", set.get_status().free_bytes / kBlockSize / 2 * kBlockSize);
};

TEST_F(MigrationTest, ContinuesAcrossCrashesUnderLoad) {
  set.fill_volume(volume);
  set.start_load();
  set.run_for(20ms);
  upgrade_controller();
  uint64_t crash_count = 0;
  for (; set.get_status().checksums.state != ChecksumState::kComplete; ++crash_count) {
    set.run_for(set.get_scheduler().get_random().draw_duration({}, 50ms));
    set.crash_and_discard_caches();
    set.restart_controller();
  }
  EXPECT_GT(crash_count, 3);
  expect_checksums(0);
}

TEST_F(MigrationTest, ServesWhileDegradedAndCompletesAfterTheRebuild) {
  set.fill_volume(volume);
  for (const uint32_t index : {1, 2}) set.remove_member(index);
  set.start_load();
  upgrade_controller();
  set.run_for(1s);
  EXPECT_EQ(set.get_status().checksums.uncovered_bytes, set.get_status().scrub.total_bytes);
  set.verify_volumes();
  for (const uint32_t index : {1, 2}) set.replace_member(index);
  expect_checksums(1);
}

TEST_F(MigrationTest, CompletesAfterARebuildThatItFindsRunning) {
  set.fill_volume(volume);
  set.remove_member(1);
  set.replace_member(1);
  set.start_load();
  set.run_for(50ms);
  ASSERT_EQ(set.get_status().state, SetState::kRebuilding);
  upgrade_controller();
  expect_checksums(2);
}

TEST_F(MigrationTest, DoesNotGiveACorruptBlockAChecksum) {
  set.fill_volume(volume);
  set.wait_until_destaged();
  const Home home = set.find_home(volume, kDamagedBlock);
  set.get_disk(home.member_index).get_media().flip_bits(home.disk_block);
  upgrade_controller();
  wait_for_checksums(set);
  EXPECT_EQ(set.read_blocks(volume, kDamagedBlock).code(), ErrorCode::kDataLoss);
  ASSERT_TRUE(set.write_blocks(volume, kDamagedBlock).ok());
  expect_checksums(0);
}

TEST_F(MigrationTest, ExtentsThatAreBeingZeroedAreNotReportedAsMissing) {
  VolumeModel& rest = set.get_tenant().add_volume("rest", set.get_status().free_bytes);
  set.require_ok(set.call(set.get_controller().create_volume(rest.name, rest.size)));
  set.fill_volume(rest);
  set.fill_volume(volume);
  set.wait_until_destaged();
  upgrade_controller();
  ASSERT_GT(set.get_status().checksums.missing_bytes, 0);
  set.set_delay_function([](const OperationInfo& operation) { return operation.is_write() ? 20ms : 0ms; });
  set.require_ok(set.call(set.get_controller().delete_volume(rest.name)));
  set.run_for(set.get_cluster().get_options().engine.absence_timeout);
  ASSERT_GT(set.get_status().freeing_bytes, 0);
  EXPECT_EQ(set.get_status().checksums.missing_bytes, 0);
  set.set_delay_function(nullptr);
  expect_checksums(3);
}

TEST_F(MigrationTest, FullSetServesAndSaysWhatItNeeds) {
  set.fill_volume(volume);
  ASSERT_TRUE(set.call(set.get_controller().create_volume("rest", set.get_status().free_bytes)).ok());
  upgrade_controller();
  set.verify_volumes();
  const SetStatus full_status = set.get_status();
  EXPECT_EQ(full_status.checksums.state, ChecksumState::kNoTable);
  ASSERT_TRUE(set.call(set.get_controller().delete_volume("rest")).ok());
  wait_for_checksums(set);
  EXPECT_EQ(full_status.checksums.missing_bytes, full_status.capacity_bytes - set.get_status().capacity_bytes);
  expect_checksums(3);
}

}  // namespace
}  // namespace ecvol::simulator
