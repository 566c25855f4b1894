// The conversion of the CRC entries of format version 2, in a set of self-checking blocks.
#include <gtest/gtest.h>

#include "simulator/crc_entries.h"

namespace ecvol::simulator {
namespace {

constexpr uint32_t kDataCount = 3;
constexpr uint32_t kMemberCount = 5;
// Position 0 of a row that the conversion reaches late. The row's other blocks follow at intervals of one strip.
constexpr uint64_t kStaleBlock = 300;
constexpr uint64_t kStripBlockCount = 2;

class ConversionTest : public testing::Test {
 protected:
  VolumeModel& create_volume() {
    set.get_tenant().set_self_checking_layout(SelfCheckingLayout::kEverySector);
    return set.create_full_volume();
  }
  void upgrade_set() {
    stop_and_store_crc_entries(set);
    set.start_controller();
    set.wait_until([](const SetStatus& status) {
      return is_serving(status) && status.checksums.state == ChecksumState::kConverting;
    });
  }
  uint32_t get_member(uint32_t position) const { return (home.member_index + position) % kMemberCount; }
  DiskMedia& get_media(uint32_t position) { return set.get_disk(get_member(position)).get_media(); }
  void lose_write() {
    set.get_disk(home.member_index).set_next_write_fault(home.disk_block, {WriteFault::Kind::kLost});
    set.require_ok(set.write_blocks(volume, kStaleBlock));
    set.wait_until_destaged();
  }
  void wait_until_converted() {
    set.wait_until([](const SetStatus& status) {
      return status.state == SetState::kHealthy && status.checksums.state == ChecksumState::kComplete;
    });
  }
  // Both versions match the CRC, so only the operator can choose. The tenant checks that the decoded one is right.
  void expect_both_values_of_stale_block() {
    wait_until_converted();
    EXPECT_EQ(set.get_status().bad_block_count, 1);
    EXPECT_EQ(set.read_blocks(volume, kStaleBlock).code(), ErrorCode::kDataLoss);
    set.require_ok(set.call(
        set.get_controller().resolve_bad_block(volume.name, kStaleBlock * kBlockSize, BadBlockChoice::kDecoded)));
    set.wait_until_destaged();
    set.verify_set();
  }
  void expect_no_loss() {
    wait_until_converted();
    set.stop_load();
    set.wait_until_destaged();
    EXPECT_EQ(set.get_status().bad_block_count, 0);
    set.verify_set();
  }

  TestSet set{limit_rebuild_rate(make_cluster_options(kDataCount, 2), 2s)};
  VolumeModel& volume = create_volume();
  const Home home = set.find_home(volume, kStaleBlock);
};

TEST_F(ConversionTest, ContinuesAcrossCrashesUnderLoad) {
  upgrade_set();
  set.start_load(4, 20ms);
  uint64_t crash_count = 0;
  for (; set.get_status().checksums.state != ChecksumState::kComplete; ++crash_count) {
    ASSERT_LT(crash_count, 200);
    set.run_for(set.get_scheduler().get_random().draw_duration({}, 200ms));
    set.crash_and_discard_caches();
    set.restart_controller();
  }
  EXPECT_GT(crash_count, 3);
  set.complete_scrub();
  for (const MemberStatus& member : set.get_status().members) EXPECT_EQ(member.checksum_error_count, 0);
  expect_no_loss();
}

TEST_F(ConversionTest, ConvertedRowRejectsAStaleBlockThatMatchedItsCrc) {
  const Block stale_block = get_media(0).get_block(home.disk_block);
  set.require_ok(set.write_blocks(volume, kStaleBlock));
  upgrade_set();
  wait_until_converted();
  get_media(0).overwrite_block(home.disk_block, stale_block);
  EXPECT_TRUE(set.read_blocks(volume, kStaleBlock).ok());
  expect_no_loss();
}

// Four members cannot read an unconverted row that has a block of zeros.
class UnreadableConversionTest : public ConversionTest {
 protected:
  UnreadableConversionTest() {
    set.start_request(volume, {RequestType::kWriteZeroes, (kStaleBlock + kStripBlockCount) * kBlockSize, kBlockSize});
    set.run_for(100ms);
    upgrade_set();
    set.require_ok(set.get_controller().set_pacer_options({.max_bytes_per_second = 20'000}));
    for (const uint32_t position : {0, 1, 2, 3})
      set.get_disk(get_member(position)).add_read_fault(home.disk_block, 1, {});
    while (set.get_status().bad_block_count == 0) set.read_blocks(volume, kStaleBlock).IgnoreError();
  }
  void clear_read_fault(uint32_t position) { set.get_disk(get_member(position)).clear_read_faults(); }
  void finish_conversion() {
    set.require_ok(set.get_controller().set_pacer_options({}));
    wait_until_converted();
  }
};

TEST_F(UnreadableConversionTest, BlocksReturnBeforeTheirConversion) {
  for (const uint32_t position : {0, 1, 2, 3}) clear_read_fault(position);
  EXPECT_EQ(set.read_blocks(volume, kStaleBlock), Status());
  ASSERT_EQ(set.get_status().checksums.state, ChecksumState::kConverting);
  finish_conversion();
  expect_no_loss();
}

TEST_F(UnreadableConversionTest, BlockThatReturnsAloneKeepsItsCrc) {
  clear_read_fault(1);
  set.read_blocks(volume, kStaleBlock).IgnoreError();
  finish_conversion();
  for (const uint32_t position : {0, 2, 3}) clear_read_fault(position);
  EXPECT_EQ(set.read_blocks(volume, kStaleBlock, kDataCount * kStripBlockCount), Status());
  expect_no_loss();
}

// The conversion of a set without checksums gives the lost entry to unreadable blocks.
TEST(RestoredEntryTest, CrashAfterTheRestorationLosesNoBlock) {
  TestSet set(remove_checksums(make_cluster_options(kDataCount, 2)));
  VolumeModel& volume = set.create_volume("volume", 64 * kKiB);
  set.fill_volume(volume);
  set.wait_until_destaged();
  const Home home = set.find_home(volume, 0);
  for (uint32_t position = 0; position < kDataCount; ++position)
    set.get_disk((home.member_index + position) % kMemberCount).add_read_fault(home.disk_block, 1, {});
  set.get_cluster().upgrade_controllers({.block_row_count = 16, .region_row_count = 2, .step_region_count = 4});
  set.restart_controller();
  set.wait_until([](const SetStatus& status) { return status.checksums.state == ChecksumState::kComplete; });
  ASSERT_EQ(set.get_status().bad_block_count, kDataCount);
  // Checkpoints overtake the writes of the checksum log.
  set.set_delay_function([&](const OperationInfo& operation) {
    return operation.is_write() && operation.traffic_class == TrafficClass::kDestage ? 30ms : 0ms;
  });
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.clear_read_faults();
  ASSERT_EQ(set.read_blocks(volume, 0), Status());
  set.run_for(20ms);
  set.crash_and_discard_caches();
  set.set_delay_function(nullptr);
  set.restart_controller();
  set.verify_volumes();
}

TEST_F(ConversionTest, OfflineCheckAcceptsAPartlyConvertedSet) {
  upgrade_set();
  set.start_load(4, 20ms);
  set.run_for(500ms);
  const SetStatus status = set.get_status();
  EXPECT_GT(status.checksums.unconverted_bytes, 0);
  EXPECT_LT(status.checksums.unconverted_bytes, status.scrub.total_bytes);
  set.verify_set();
}

TEST_F(ConversionTest, WalkDoesNotGiveAStaleBlockAnEntry) {
  lose_write();
  upgrade_set();
  expect_both_values_of_stale_block();
}

TEST_F(ConversionTest, WalkWaitsForTheMembersThatRevealAStaleBlock) {
  lose_write();
  upgrade_set();
  for (const uint32_t position : {3, 4}) set.remove_member(get_member(position));
  set.run_for(4s);
  EXPECT_EQ(set.get_status().checksums.state, ChecksumState::kConverting);
  for (const uint32_t position : {3, 4}) set.get_disk(get_member(position)).power_on();
  expect_both_values_of_stale_block();
}

TEST_F(ConversionTest, ReconstructWriteDoesNotEncodeAStaleBlock) {
  lose_write();
  upgrade_set();
  set.require_ok(set.write_blocks(volume, kStaleBlock + kStripBlockCount, kStripBlockCount + 1));
  set.wait_until_destaged();
  expect_both_values_of_stale_block();
}

TEST_F(ConversionTest, PartialWriteDoesNotBuildOnAStaleBlock) {
  lose_write();
  upgrade_set();
  const auto result = set.start_request(volume, {RequestType::kWrite, kStaleBlock * kBlockSize, 512});
  ASSERT_TRUE(set.get_scheduler().run_until([&] { return result->has_value(); }, 1s));
  EXPECT_EQ(result->value().code(), ErrorCode::kDataLoss);
  expect_both_values_of_stale_block();
}

TEST_F(ConversionTest, RebuildOfAParityDoesNotEncodeAStaleBlock) {
  lose_write();
  upgrade_set();
  set.remove_member(get_member(3));
  set.replace_member(get_member(3));
  wait_until_converted();
  EXPECT_EQ(set.read_blocks(volume, kStaleBlock).code(), ErrorCode::kDataLoss);
}

TEST_F(ConversionTest, DegradedReadDecodesAroundAStaleBlockAndKeepsTheParities) {
  lose_write();
  upgrade_set();
  set.remove_member(get_member(1));
  EXPECT_TRUE(set.read_blocks(volume, kStaleBlock + kStripBlockCount).ok());
  set.get_disk(get_member(1)).power_on();
  expect_both_values_of_stale_block();
}

TEST_F(ConversionTest, DegradedRowWithAWrongParityServesEveryRequest) {
  upgrade_set();
  set.remove_member(get_member(0));
  get_media(3).flip_bits(home.disk_block);
  const auto result = set.start_request(volume, {RequestType::kWrite, kStaleBlock * kBlockSize, 512});
  set.wait_until_destaged();
  EXPECT_TRUE(result->value().ok());
  set.verify_volumes();
  set.get_disk(get_member(0)).power_on();
  expect_no_loss();
}

TEST_F(ConversionTest, CrcsStillRepairPCorruptBlocks) {
  upgrade_set();
  for (const uint32_t position : {0, 1}) get_media(position).flip_bits(home.disk_block);
  expect_no_loss();
}

TEST_F(ConversionTest, RowThatThreeMembersCannotReadReturnsAfterTheWalk) {
  upgrade_set();
  for (const uint32_t position : {0, 1, 3}) set.get_disk(get_member(position)).add_read_fault(home.disk_block, 1, {});
  set.wait_until([&](const SetStatus& status) { return status.members[home.member_index].media_error_count != 0; });
  set.run_for(6 * set.get_cluster().get_options().engine.spare_timeout);
  wait_until_converted();
  for (const uint32_t position : {0, 1, 3}) set.get_disk(get_member(position)).clear_read_faults();
  set.wait_until([](const SetStatus& status) { return status.bad_block_count == 0; });
  expect_no_loss();
}

TEST_F(ConversionTest, BlocksThatWereUnreadableDuringTheConversionReturn) {
  upgrade_set();
  for (const uint32_t position : {0, 1, 3}) set.get_disk(get_member(position)).add_read_fault(home.disk_block, 1, {});
  wait_until_converted();
  set.restart_controller();
  for (const uint32_t position : {0, 1, 3}) set.get_disk(get_member(position)).clear_read_faults();
  set.run_for(3s);
  expect_no_loss();
}

TEST_F(ConversionTest, EndsDespiteARowThatStaysUnreadable) {
  upgrade_set();
  for (const uint32_t position : {0, 1, 3}) set.get_disk(get_member(position)).add_read_fault(home.disk_block, 1, {});
  wait_until_converted();
  EXPECT_EQ(set.get_status().bad_block_count, 2);
  EXPECT_TRUE(set.read_blocks(volume, kStaleBlock + 2 * kStripBlockCount).ok());
}

TEST_F(ConversionTest, ReadComparesItsRowAndReadModifyWriteReadsNoFurtherBlock) {
  upgrade_set();
  uint64_t read_count = 0;
  set.get_cluster().add_observer([&](SimulatedDisk&, const OperationInfo& operation) {
    if (operation.operation == DiskOperation::kRead && operation.first_block == home.disk_block) ++read_count;
  });
  set.require_ok(set.read_blocks(volume, kStaleBlock));
  EXPECT_EQ(std::exchange(read_count, 0), kMemberCount);
  set.require_ok(set.write_blocks(volume, kStaleBlock));
  set.wait_until_destaged();
  EXPECT_EQ(read_count, 3);
  set.get_cluster().remove_last_observer();
}

}  // namespace
}  // namespace ecvol::simulator
