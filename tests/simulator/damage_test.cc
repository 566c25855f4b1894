// Media errors, silent corruption and blocks that are really lost.
#include <gtest/gtest.h>

#include "simulator/discard_bad_blocks.h"
#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

constexpr uint64_t kDamagedBlock = 21;

std::vector<uint64_t> list_bad_blocks(TestSet& set) {
  const Result<std::vector<BadBlock>> bad_blocks = set.call(set.get_controller().list_bad_blocks(100'000));
  set.require_ok(bad_blocks.status());
  std::vector<uint64_t> blocks;
  for (const BadBlock& block : *bad_blocks) {
    EXPECT_EQ(block.volume_name, "full");
    blocks.push_back(block.offset / kBlockSize);
  }
  return blocks;
}

// Expects that exactly the listed blocks read as errors, and returns them.
std::vector<uint64_t> verify_bad_blocks(TestSet& set, VolumeModel& volume) {
  std::vector<uint64_t> failed_blocks;
  for (uint64_t block = 0; block < volume.size / kBlockSize; ++block) {
    const Status status = set.read_blocks(volume, block);
    if (status.ok()) continue;
    EXPECT_EQ(status.code(), ErrorCode::kDataLoss) << "block " << block;
    failed_blocks.push_back(block);
  }
  std::vector<uint64_t> listed_blocks = list_bad_blocks(set);
  std::ranges::sort(listed_blocks);
  EXPECT_EQ(listed_blocks, failed_blocks);
  return failed_blocks;
}

// A member that holds a parity block in the row of kDamagedBlock.
uint32_t find_parity_member(TestSet& set, VolumeModel& volume, Home home) {
  std::vector<bool> holds_data(set.get_cluster().get_member_count());
  for (uint64_t block = 0; block < 3 * kDamagedBlock; ++block) {
    const Home other = set.find_home(volume, block);
    if (other.disk_block == home.disk_block) holds_data[other.member_index] = true;
  }
  return std::ranges::find(holds_data, false) - holds_data.begin();
}

class DamageTest : public testing::Test {
 protected:
  explicit DamageTest(ClusterOptions options = make_cluster_options(4, 2)) : set(options) {}
  DiskMedia& get_media(uint32_t distance = 0) { return set.get_disk(get_index(distance)).get_media(); }
  uint32_t get_index(uint32_t distance) const { return (home.member_index + distance) % 6; }
  // Resets the member's connections at its first operation on the damaged row.
  void reset_connections_at_home(uint32_t distance) {
    SimulatedDisk& disk = set.get_disk(get_index(distance));
    disk.set_delay_function([this, &disk, is_reset = false](const OperationInfo& operation) mutable {
      const bool is_hit = home.disk_block - operation.first_block < operation.block_count;
      if (!is_hit || std::exchange(is_reset, true)) return Duration();
      disk.reset_connections();
      return Duration(10ms);
    });
  }

  TestSet set;
  VolumeModel& volume = set.create_full_volume();
  const Home home = set.find_home(volume, kDamagedBlock);
};

// A set of format version 1 that has no space for a checksum table.
class DamageWithoutChecksumsTest : public DamageTest {
 protected:
  DamageWithoutChecksumsTest() : DamageTest(remove_checksums(make_cluster_options(4, 2))) {}
};

TEST_F(DamageTest, ReadRepairsMediaError) {
  get_media().set_media_error(home.disk_block);
  EXPECT_TRUE(set.read_blocks(volume, kDamagedBlock).ok());
  set.run_for(1s);
  EXPECT_EQ(get_media().count_media_errors(), 0);
  EXPECT_GT(set.get_status().members[home.member_index].media_error_count, 0);
  set.verify_set();
}

TEST_F(DamageTest, MediaErrorCountSurvivesARestartButNotAReplacement) {
  get_media().set_media_error(home.disk_block);
  EXPECT_TRUE(set.read_blocks(volume, kDamagedBlock).ok());
  set.run_for(1s);
  const uint64_t error_count = set.get_status().members[home.member_index].media_error_count;
  ASSERT_GT(error_count, 0);
  set.restart_controller();
  EXPECT_EQ(set.get_status().members[home.member_index].media_error_count, error_count);
  set.remove_member(home.member_index);
  set.replace_member(home.member_index);
  set.restart_controller();
  EXPECT_EQ(set.get_status().members[home.member_index].media_error_count, 0);
}

TEST_F(DamageTest, WriteSurvivesMediaErrorsInItsRow) {
  for (uint32_t distance = 1; distance < 6; ++distance) {
    get_media().set_media_error(home.disk_block);
    get_media(distance).set_media_error(home.disk_block);
    ASSERT_TRUE(set.write_blocks(volume, kDamagedBlock).ok());
    set.wait_until_destaged();
    set.complete_scrub();
  }
  set.verify_set();
}

TEST_F(DamageTest, ErrorCountsAreClearedOnlyAfterTheRepair) {
  const uint32_t member = get_index(0);
  set.set_repairs_held(true);
  get_media().set_media_error(home.disk_block);
  set.restart_controller();
  set.require_ok(set.read_blocks(volume, kDamagedBlock));
  EXPECT_EQ(set.call(set.get_controller().clear_disk_errors(member)).code(), ErrorCode::kFailedPrecondition);
  EXPECT_GT(set.get_status().members[member].media_error_count, 0);

  set.set_repairs_held(false);
  set.run_for(1s);
  EXPECT_EQ(set.call(set.get_controller().clear_disk_errors(member)), Status());
  set.restart_controller();
  EXPECT_EQ(set.get_status().members[member].media_error_count, 0);
}

TEST_F(DamageTest, RebuildRepairsUnreadableSurvivor) {
  get_media().set_media_error(home.disk_block);
  set.remove_member(get_index(1));
  set.replace_member(get_index(1));
  set.wait_for_state(SetState::kHealthy);
  set.run_for(1s);
  EXPECT_EQ(get_media().count_media_errors(), 0);
  set.verify_set();
}

TEST_F(DamageTest, RebuildContinuesPastUndecodableRow) {
  get_media().set_media_error(home.disk_block);
  for (const uint32_t distance : {1, 2}) set.remove_member(get_index(distance));
  for (const uint32_t distance : {1, 2}) set.replace_member(get_index(distance));
  for (const uint32_t distance : {1, 2}) set.wait_for_member_state(get_index(distance), MemberState::kInSync);
  const std::vector<uint64_t> bad_blocks = verify_bad_blocks(set, volume);
  EXPECT_EQ(std::ranges::count(bad_blocks, kDamagedBlock), 1);
  EXPECT_LE(bad_blocks.size(), 3);
  set.restart_controller();
  EXPECT_EQ(verify_bad_blocks(set, volume), bad_blocks);
  for (const uint64_t block : bad_blocks) {
    ASSERT_TRUE(set.write_blocks(volume, block).ok());
    set.run_for(100ms);
    set.restart_controller();
    EXPECT_TRUE(set.read_blocks(volume, block).ok());
  }
  set.wait_until_destaged();
  EXPECT_TRUE(verify_bad_blocks(set, volume).empty());
  set.verify_set();
}

TEST_F(DamageWithoutChecksumsTest, RebuildDoesNotCopyCorruptSurvivor) {
  get_media().corrupt_block(home.disk_block);
  set.remove_member(get_index(1));
  set.replace_member(get_index(1));
  for (uint64_t block = 64; block < 128; ++block) ASSERT_TRUE(set.write_blocks(volume, block).ok());
  set.wait_for_member_state(get_index(1), MemberState::kInSync);
  // One spare parity detects the corruption but cannot locate it, so no block of the row may be believed.
  const std::vector<uint64_t> bad_blocks = verify_bad_blocks(set, volume);
  EXPECT_EQ(std::ranges::count(bad_blocks, kDamagedBlock), 1);
  EXPECT_LE(bad_blocks.size(), 4);
  for (const uint64_t block : bad_blocks) ASSERT_TRUE(set.write_blocks(volume, block).ok());
  set.wait_until_destaged();
  set.verify_set();
}

TEST_F(DamageTest, ScrubRepairsParityAndMediaErrors) {
  set.get_disk(find_parity_member(set, volume, home)).get_media().corrupt_block(home.disk_block);
  get_media().set_media_error(home.disk_block + 5);
  set.complete_scrub();
  set.run_for(100ms);
  EXPECT_EQ(set.get_status().scrub.repaired_block_count, 2);
  EXPECT_EQ(get_media().count_media_errors(), 0);
  EXPECT_TRUE(verify_bad_blocks(set, volume).empty());
  set.verify_set();
}

TEST_F(DamageTest, ScrubBlamesNoMemberIfEveryParityContradictsVerifiedData) {
  const Layout layout = read_superblock(set.get_disk(0))->layout;
  const uint64_t row = home.disk_block - layout.get_row_offset(0) / kBlockSize;
  for (const uint32_t position : layout.get_parity_positions())
    set.get_disk(layout.get_member(row, position)).get_media().corrupt_block(home.disk_block);
  set.complete_scrub();
  EXPECT_EQ(set.get_scheduler().get_counters()["event.parity_mismatch"], 1);
  for (const MemberStatus& member : set.get_status().members) EXPECT_EQ(member.checksum_error_count, 0);
  set.verify_set();
}

TEST_F(DamageWithoutChecksumsTest, ScrubReportsCorruptDataAndOperatorPicksTheDecodedValue) {
  get_media().corrupt_block(home.disk_block);
  set.complete_scrub();
  EXPECT_EQ(set.get_status().scrub.corrupt_row_count, 1);
  set.restart_controller();
  EXPECT_EQ(verify_bad_blocks(set, volume), std::vector{kDamagedBlock});
  Controller& controller = set.get_controller();
  EXPECT_FALSE(set.call(controller.resolve_bad_block("full", 0, BadBlockChoice::kDecoded)).ok());
  ASSERT_TRUE(
      set.call(controller.resolve_bad_block("full", kDamagedBlock * kBlockSize, BadBlockChoice::kDecoded)).ok());
  set.wait_until_destaged();
  EXPECT_TRUE(verify_bad_blocks(set, volume).empty());
  set.verify_set();
}

TEST_F(DamageWithoutChecksumsTest, OperatorPicksTheStoredValueWhenTheParityIsStale) {
  // Both parities miss a write, so the syndrome blames the correct data block.
  std::vector<DiskImage> images;
  images.reserve(6);
  for (uint32_t distance = 0; distance < 6; ++distance) images.push_back(get_media(distance).copy_image());
  ASSERT_TRUE(set.write_blocks(volume, kDamagedBlock).ok());
  set.wait_until_destaged();
  for (uint32_t distance = 1; distance < 6; ++distance) {
    get_media(distance).write_block(home.disk_block, images[distance][home.disk_block], 0, /*is_torn=*/false);
    get_media(distance).flush_block(home.disk_block, 0);
  }
  set.complete_scrub();
  EXPECT_EQ(verify_bad_blocks(set, volume), std::vector{kDamagedBlock});
  ASSERT_TRUE(
      set.call(set.get_controller().resolve_bad_block("full", kDamagedBlock * kBlockSize, BadBlockChoice::kStored))
          .ok());
  set.wait_until_destaged();
  set.verify_set();
}

TEST_F(DamageWithoutChecksumsTest, OverwriteClearsCorruptBlock) {
  get_media().corrupt_block(home.disk_block);
  set.complete_scrub();
  const Request partial_write{RequestType::kWrite, kDamagedBlock * kBlockSize, 512};
  EXPECT_EQ(set.get_scheduler().run_task(set.get_tenant().send_request(set.get_node(), volume, partial_write)).code(),
            ErrorCode::kDataLoss);
  ASSERT_TRUE(set.write_blocks(volume, kDamagedBlock).ok());
  set.wait_until_destaged();
  EXPECT_TRUE(verify_bad_blocks(set, volume).empty());
  set.verify_set();
}

TEST(ScrubTest, PausesAndResumesAcrossRestart) {
  TestSet set(limit_rebuild_rate(make_cluster_options(3, 2), 1s));
  set.create_full_volume();
  set.start_load();
  ASSERT_TRUE(set.call(set.get_controller().start_scrub(1234)).ok());
  set.wait_until([](const SetStatus& status) { return status.scrub.cursor_bytes > status.scrub.total_bytes / 3; });
  ASSERT_TRUE(set.call(set.get_controller().set_scrub_paused(true)).ok());
  set.run_for(200ms);
  const ScrubStatus paused_scrub = set.get_status().scrub;
  set.restart_controller();
  set.run_for(200ms);
  EXPECT_EQ(set.get_status().scrub.state, ScrubState::kPaused);
  EXPECT_EQ(set.get_status().scrub.cursor_bytes, paused_scrub.cursor_bytes);
  ASSERT_TRUE(set.call(set.get_controller().set_scrub_paused(false)).ok());
  set.wait_until([](const SetStatus& status) { return status.scrub.completed_count == 1; });
  EXPECT_EQ(set.get_status().scrub.start_unix_seconds, 1234);
  EXPECT_EQ(set.get_status().scrub.corrupt_row_count, 0);
  EXPECT_EQ(set.get_status().scrub.repaired_block_count, 0);
  set.verify_set();
}

TEST(DataLossTest, AcceptingTheLossKeepsEveryDecodableBlock) {
  TestSet set(3, 2);
  VolumeModel& volume = set.create_full_volume();
  set.set_repairs_held(true);
  for (const uint32_t index : {0, 1}) set.remove_member(index);
  ASSERT_TRUE(set.write_blocks(volume, 0, 30).ok());
  set.wait_until_destaged();
  for (const uint32_t index : {0, 1}) {
    set.get_disk(index).power_on();
    set.wait_for_member_state(index, MemberState::kCatchingUp);
  }
  set.get_disk(2).power_off();
  set.run_for(200ms);
  set.set_repairs_held(false);
  EXPECT_EQ(set.call(set.get_controller().replace_disk(2, set.get_cluster().add_disk(), {})).code(),
            ErrorCode::kFailedPrecondition);
  EXPECT_EQ(set.get_status().bad_block_count, 0);

  set.replace_member(2, {.accept_data_loss = true});
  for (const uint32_t index : {0, 1, 2}) set.wait_for_member_state(index, MemberState::kInSync);
  set.restart_controller();
  const std::vector<uint64_t> bad_blocks = verify_bad_blocks(set, volume);
  ASSERT_FALSE(bad_blocks.empty());
  EXPECT_LT(bad_blocks.back(), 30);
  ASSERT_TRUE(set.write_blocks(volume, 0, 30).ok());
  set.wait_until_destaged();
  set.verify_set();
}

TEST(ScrubTest, CorruptCatalogBlockIsWrittenAgain) {
  TestSet set(remove_checksums(make_cluster_options(3, 2)));
  set.create_full_volume();
  // The first row holds the catalog's header on member 0.
  set.get_disk(0).get_media().corrupt_block(set.get_cluster().get_layout().stripe_area_offset / kBlockSize);
  set.complete_scrub();
  EXPECT_EQ(set.get_status().scrub.corrupt_row_count, 1);
  set.wait_until([](const SetStatus& status) { return status.bad_block_count == 0; });
  set.verify_set();
}

TEST(ScrubTest, CorruptCatalogBlockWithAChecksumIsRepaired) {
  TestSet set(3, 2);
  set.create_full_volume();
  set.get_disk(0).get_media().corrupt_block(set.get_cluster().get_layout().stripe_area_offset / kBlockSize);
  set.complete_scrub();
  EXPECT_EQ(set.get_status().scrub.corrupt_row_count, 0);
  EXPECT_EQ(set.get_status().members[0].checksum_error_count, 1);
  EXPECT_EQ(set.get_status().bad_block_count, 0);
  set.verify_set();
}

// The row has k right blocks only with that member.
TEST_F(DamageTest, ScrubWaitsForAMemberWhoseConnectionIsLost) {
  for (const uint32_t distance : {0, 2}) get_media(distance).corrupt_block(home.disk_block);
  reset_connections_at_home(1);
  set.complete_scrub();
  EXPECT_EQ(set.get_status().bad_block_count, 0);
  set.verify_set();
}

TEST_F(DamageWithoutChecksumsTest, ScrubWaitsForAMemberWhoseConnectionIsLost) {
  get_media().corrupt_block(home.disk_block);
  reset_connections_at_home(1);
  set.complete_scrub();
  EXPECT_EQ(verify_bad_blocks(set, volume), std::vector{kDamagedBlock});
}

TEST(DataLossTest, AcceptingTheLossUnderLoadAndCrashesGivesNoWrongAnswer) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    const uint32_t parity_count = 1 + seed % 2;
    TestSet set(limit_rebuild_rate(make_cluster_options(3, parity_count, seed), 100ms));
    Random& random = set.get_scheduler().get_random();
    VolumeModel& volume = set.create_full_volume();
    set.set_repairs_held(true);
    set.start_load();
    for (uint32_t index = 0; index < parity_count; ++index) set.remove_member(index);
    set.run_for(50ms);
    for (uint32_t index = 0; index < parity_count; ++index) set.get_disk(index).power_on();
    set.run_for(50ms);
    set.get_disk(parity_count).power_off();
    set.run_for(random.draw_duration(10ms, 50ms));
    set.set_repairs_held(false);
    set.replace_member(parity_count, {.accept_data_loss = true});
    for (int count = 0; count < 3; ++count) {
      set.run_for(random.draw_duration({}, 30ms));
      set.crash_and_discard_caches();
      set.start_controller();
      set.wait_until([](const SetStatus& status) { return status.is_active; });
    }
    set.accept_checksum_loss_until_serving();
    set.wait_until([&](const SetStatus& status) {
      return is_serving(status) && status.checksums.state != ChecksumState::kLoading &&
             std::ranges::all_of(status.members, [](const MemberStatus& member) {
               return member.dirty_bytes == 0 &&
                      (!member.rebuild || member.rebuild->checkpoint_bytes == member.rebuild->total_bytes);
             });
    });
    discard_bad_blocks(set, "", DistrustedBlockChoice::kDiscard);
    set.wait_for_state(SetState::kHealthy);
    set.stop_load();
    set.wait_until_destaged();
    for (const uint64_t block : verify_bad_blocks(set, volume)) ASSERT_TRUE(set.write_blocks(volume, block).ok());
    set.wait_until_destaged();
    set.verify_set();
  }
}

}  // namespace
}  // namespace ecvol::simulator
