// Damage to superblocks and state logs is found, repaired and counted, and loses nothing.
#include <gtest/gtest.h>

#include <cstring>

#include "engine/checkpoint/disk_handle.h"
#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

uint64_t get_state_log_block(SimulatedDisk& disk) {
  return read_superblock(disk)->get_state_log_offset() / kBlockSize;
}

void corrupt_range(SimulatedDisk& disk, uint64_t offset, uint64_t length) {
  for (uint64_t block = offset / kBlockSize; block < (offset + length) / kBlockSize; ++block)
    disk.get_media().corrupt_block(block);
}

// Replaces the whole block, because a state log may end before the byte that corrupt_block() changes.
void overwrite_block(SimulatedDisk& disk, uint64_t block) {
  DiskImage image = disk.get_media().copy_image();
  const std::vector<uint8_t> content(kBlockSize, 0x5a);
  image[block] = Block::copy_from(content.data());
  disk.get_media().restore_image(image);
}

bool has_intact_state_log(SimulatedDisk& disk) {
  const Checkpoint checkpoint = read_superblock(disk)->checkpoint;
  const uint8_t* const content = get_content(disk.get_media().get_block(get_state_log_block(disk)));
  return compute_crc32c({content, checkpoint.state_log_length}) == checkpoint.state_log_crc;
}

class MetadataDamageTest : public testing::Test {
 protected:
  void stop_controller() {
    set_.require_ok(
        set_.get_scheduler().run_task(set_.get_cluster().stop_controller(set_.get_node(), StopMode::kDrain)));
  }

  // Leaves member 4 absent, with a few dirty rows.
  void add_dirty_rows() {
    set_.remove_member(4);
    set_.require_ok(set_.write_blocks(volume_, 0, 32));
    set_.wait_until_destaged();
    ASSERT_GT(set_.get_status().members[4].dirty_bytes, 0);
  }

  std::vector<uint32_t> list_members_with_checksum_errors() {
    std::vector<uint32_t> members;
    for (const MemberStatus& member : set_.get_status().members) {
      if (member.checksum_error_count != 0) members.push_back(member.index);
    }
    return members;
  }

  TestSet set_{3, 2};
  VolumeModel& volume_ = set_.create_full_volume();
};

TEST_F(MetadataDamageTest, SetSurvivesTheLossOfTheFirstAndLastMiBOfEveryDisk) {
  add_dirty_rows();
  // A new session moves the log to the other half, so both are tried.
  for (int round = 0; round < 2; ++round) {
    const uint64_t dirty_bytes = set_.get_status().members[4].dirty_bytes;
    set_.require_ok(set_.write_blocks(volume_, 3));
    set_.crash_controller();
    set_.run_for(400ms);
    for (SimulatedDisk& disk : set_.get_cluster().get_disks()) {
      corrupt_range(disk, 0, kMiB);
      corrupt_range(disk, set_.get_cluster().get_disk_size() - kMiB, kMiB);
      for (const uint64_t offset : {uint64_t{0}, kSuperblockSlotSize}) overwrite_block(disk, offset / kBlockSize);
    }
    set_.restart_controller();
    EXPECT_FALSE(set_.get_status().members[4].rebuild);
    EXPECT_GE(set_.get_status().members[4].dirty_bytes, dirty_bytes);
    EXPECT_EQ(list_members_with_checksum_errors(), (std::vector<uint32_t>{0, 1, 2, 3}));
  }
  set_.get_disk(4).power_on();
  set_.verify_set();
}

TEST_F(MetadataDamageTest, CorruptSlotOfAStoppedSetIsCountedAndCostsNoRebuild) {
  for (uint32_t member = 0; member < 4; ++member) {
    stop_controller();
    overwrite_block(set_.get_disk(member),
                    (member / 2 * kBackupSuperblockOffset + member % 2 * kSuperblockSlotSize) / kBlockSize);
    set_.start_controller();
    set_.wait_for_state(SetState::kHealthy);
    EXPECT_EQ(set_.get_status().members[member].checksum_error_count, 1);
    EXPECT_EQ(list_members_with_checksum_errors().size(), member + 1);
    EXPECT_EQ(set_.get_status().counters.at("replacements"), 0);
  }
  set_.verify_set();
}

TEST_F(MetadataDamageTest, TakeoverUsesTheOnlyIntactStateLog) {
  add_dirty_rows();
  stop_controller();
  for (const uint32_t member : {0, 1, 3})
    overwrite_block(set_.get_disk(member), get_state_log_block(set_.get_disk(member)));
  set_.restart_controller();
  EXPECT_FALSE(set_.get_status().members[4].rebuild);
  set_.run_for(50ms);
  EXPECT_EQ(list_members_with_checksum_errors(), (std::vector<uint32_t>{0, 1, 3}));
  for (uint32_t member = 0; member < 4; ++member) EXPECT_TRUE(has_intact_state_log(set_.get_disk(member)));
  set_.get_disk(4).power_on();
  set_.verify_set();
}

TEST_F(MetadataDamageTest, ScrubRepairsTheStateLog) {
  overwrite_block(set_.get_disk(1), get_state_log_block(set_.get_disk(1)));
  set_.get_disk(2).get_media().set_media_error(get_state_log_block(set_.get_disk(2)));
  set_.complete_scrub();
  EXPECT_EQ(list_members_with_checksum_errors(), std::vector<uint32_t>{1});
  EXPECT_EQ(set_.get_status().members[2].media_error_count, 1);
  EXPECT_EQ(set_.get_status().scrub.repaired_block_count, 2);
  EXPECT_TRUE(has_intact_state_log(set_.get_disk(1)));
  EXPECT_EQ(set_.get_disk(2).get_media().count_media_errors(), 0);
}

TEST_F(MetadataDamageTest, ScrubFindsSuperblockWritesThatTheDiskLoses) {
  SimulatedDisk& disk = set_.get_disk(3);
  const DiskImage image = disk.get_media().copy_image();
  set_.get_cluster().add_observer([&](SimulatedDisk& source, const OperationInfo& operation) {
    if (&source != &disk || !operation.is_write() || operation.first_block != 0) return;
    DiskImage current = disk.get_media().copy_image();
    current[0] = image[0];
    disk.get_media().restore_image(current);
  });
  set_.run_for(100ms);
  set_.complete_scrub();
  set_.get_cluster().remove_last_observer();
  EXPECT_EQ(list_members_with_checksum_errors(), std::vector<uint32_t>{3});
}

TEST(UncommittedCheckpointTest, TakeoverFallsBackIfItsStateLogIsUnreadable) {
  TestSet set(limit_rebuild_rate(make_cluster_options(3, 2), 2s));
  VolumeModel& volume = set.create_full_volume();
  set.remove_member(4);
  set.replace_member(4);
  set.run_for(500ms);
  const uint64_t checkpoint_bytes = set.get_status().members[4].rebuild->checkpoint_bytes;
  ASSERT_GT(checkpoint_bytes, 0);
  // Only member 0 gets the next checkpoints, whose log records a bad block that a read finds.
  const Home home = set.find_home(volume, 1);
  for (uint32_t member = 1; member < 5; ++member) {
    set.get_disk(member).set_delay_function([host = set.get_node().host](const OperationInfo& operation) {
      return operation.host == host && operation.is_write() ? Duration(1h) : Duration();
    });
  }
  set.run_for(20ms);
  const uint64_t length = read_superblock(set.get_disk(0))->checkpoint.state_log_length;
  set.get_disk(home.member_index).get_media().set_media_error(home.disk_block);
  set.require_ok(set.read_blocks(volume, 1));
  ASSERT_TRUE(set.get_scheduler().run_until(
      [&] { return read_superblock(set.get_disk(0))->checkpoint.state_log_length > length; }, 50ms));
  set.crash_controller();
  // Otherwise the next reservation might complete their writes.
  for (uint32_t member = 1; member < 5; ++member)
    set.get_disk(member).restore_image(set.get_disk(member).get_media().copy_image());
  set.get_disk(0).get_media().set_media_error(get_state_log_block(set.get_disk(0)));

  set.restart_controller();
  EXPECT_GE(set.get_status().members[4].rebuild->checkpoint_bytes, checkpoint_bytes);
  set.run_for(20ms);
  EXPECT_GE(set.get_status().members[0].media_error_count, 1);
  set.verify_volumes();
}

// Makes the stopped disk look as format version 1 left it: without a backup, and with its log at the start of a half.
Task<Status> remove_backup(Cluster& cluster, SimulatedDisk& disk, bool uses_second_half) {
  Superblock superblock = *read_superblock(disk);
  const AlignedBuffer log(kBlockSize);
  std::memcpy(log.data(), get_content(disk.get_media().get_block(get_state_log_block(disk))), kBlockSize);
  superblock.has_backup = false;
  superblock.uses_second_log_half = uses_second_half;
  Result<DiskHandle> handle = co_await DiskHandle::reserve(cluster.get_connector(), cluster.get_address(disk), 1s);
  ECVOL_CO_RETURN_IF_ERROR(handle.status());
  ECVOL_CO_RETURN_IF_ERROR(co_await handle->write_zeroes(0, superblock.layout.get_segment_offset(0)));
  ECVOL_CO_RETURN_IF_ERROR(co_await handle->write_bytes(superblock.get_state_log_offset(), log.get_bytes()));
  for (int slot = 0; slot < 2; ++slot) ECVOL_CO_RETURN_IF_ERROR(co_await handle->write_superblock(superblock));
  co_return Status{};
}

TEST_F(MetadataDamageTest, DiskWithoutABackupGainsOneAfterItsLogHasLeftTheFirstHalf) {
  stop_controller();
  for (uint32_t member = 0; member < 5; ++member)
    set_.require_ok(
        set_.get_scheduler().run_task(remove_backup(set_.get_cluster(), set_.get_disk(member), member % 2)));
  std::map<SimulatedDisk*, bool> has_left_first_half;
  set_.get_cluster().add_observer([&](SimulatedDisk& disk, const OperationInfo& operation) {
    const uint64_t offset = operation.first_block * kBlockSize;
    if (operation.is_write() && is_superblock_offset(offset) && offset != offset % kSuperblockPairSize)
      EXPECT_TRUE(has_left_first_half[&disk]);
    has_left_first_half[&disk] |= read_superblock(disk)->uses_second_log_half;
  });
  set_.restart_controller();
  set_.run_for(100ms);
  set_.get_cluster().remove_last_observer();
  EXPECT_TRUE(list_members_with_checksum_errors().empty());
  stop_controller();
  for (SimulatedDisk& disk : set_.get_cluster().get_disks()) {
    for (const uint64_t offset : {uint64_t{0}, kSuperblockSlotSize}) overwrite_block(disk, offset / kBlockSize);
  }
  set_.restart_controller();
  set_.verify_set();
}

}  // namespace
}  // namespace ecvol::simulator
