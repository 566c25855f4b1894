// Media errors that the controller infers from reads that hang or end the session.
#include <gtest/gtest.h>

#include "simulator/discard_bad_blocks.h"
#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

// The volume's first block is on a disk that its row cannot do without.
class InferredMediaErrorTest : public testing::TestWithParam<ReadFault::Kind> {
 protected:
  InferredMediaErrorTest() {
    for (const uint32_t distance : {1, 2}) set.remove_member((home.member_index + distance) % 6);
  }
  void read_repeatedly(uint64_t block_count, Duration duration) {
    for (const TimePoint end_time = set.get_scheduler().get_time() + duration;
         set.get_scheduler().get_time() < end_time;) {
      for (uint64_t block = 0; block < block_count; ++block) set.read_blocks(volume, block).IgnoreError();
      set.run_for(absence_timeout);
    }
  }

  TestSet set{4, 2};
  VolumeModel& volume = set.create_full_volume();
  const Home home = set.find_home(volume, 0);
  SimulatedDisk& disk = set.get_disk(home.member_index);
  const Duration absence_timeout = set.get_cluster().get_options().engine.absence_timeout;
};

TEST_P(InferredMediaErrorTest, BlocksReturnSoonAfterALongFault) {
  constexpr uint64_t kBlockCount = 4;
  disk.add_read_fault(home.disk_block, kBlockCount, {.kind = GetParam()});
  read_repeatedly(kBlockCount, 600 * absence_timeout);
  ASSERT_FALSE(set.read_blocks(volume, 0).ok());
  disk.clear_read_faults();
  read_repeatedly(kBlockCount, 70 * absence_timeout);
  EXPECT_EQ(set.read_blocks(volume, 0, kBlockCount), Status());
}

TEST_P(InferredMediaErrorTest, SingleBlockReturnsWithinTheRetryInterval) {
  disk.add_read_fault(home.disk_block, 1, {.kind = GetParam()});
  read_repeatedly(1, 20 * absence_timeout);
  ASSERT_FALSE(set.read_blocks(volume, 0).ok());
  disk.clear_read_faults();
  set.run_for(17 * absence_timeout);
  EXPECT_EQ(set.read_blocks(volume, 0), Status());
}

// Several blocks of the disk have become unreadable one after another, so each has a later turn than the one before.
class RefusedBlocksTest : public InferredMediaErrorTest {
 protected:
  void add_faults() {
    for (uint64_t block = 0; block < 48; ++block) {
      const Home block_home = homes.emplace_back(set.find_home(volume, block));
      if (block_home.member_index != home.member_index) continue;
      blocks.push_back(block);
    }
    for (const uint64_t block : blocks) disk.add_read_fault(homes[block].disk_block, 1, {.kind = GetParam()});
  }
  void read_faulty_blocks() {
    for (int round = 0; round < 40; ++round) {
      for (const uint64_t block : blocks) ASSERT_FALSE(set.read_blocks(volume, block).ok());
      set.run_for(absence_timeout);
    }
  }

  std::vector<Home> homes;  // By block.
  std::vector<uint64_t> blocks;
};

TEST_P(RefusedBlocksTest, AnyBlockReturnsWithinTheRetryInterval) {
  add_faults();
  read_faulty_blocks();
  disk.clear_read_faults();
  for (const uint64_t block : std::span(blocks).first(blocks.size() - 1)) {
    // The whole row is written, so that its destage reads nothing.
    for (uint64_t other = 0; other < homes.size(); ++other) {
      if (homes[other].disk_block == homes[block].disk_block) ASSERT_EQ(set.write_blocks(volume, other), Status());
    }
  }
  set.run_for(17 * absence_timeout);
  EXPECT_EQ(set.read_blocks(volume, blocks.back()), Status());
}

TEST_P(RefusedBlocksTest, DiscardReadsEachBlockAgain) {
  add_faults();
  for (const uint32_t distance : {1, 2}) set.replace_member((home.member_index + distance) % 6);
  read_faulty_blocks();
  // The first block stays unreadable, so no retry of it shows that the others have returned.
  disk.clear_read_faults();
  disk.add_read_fault(home.disk_block, 1, {.kind = GetParam()});
  uint64_t next_row = 0;
  do {
    const Result<DiscardProgress> progress =
        set.call(set.get_controller().discard_bad_blocks("", next_row, DistrustedBlockChoice::kKeep));
    ASSERT_EQ(progress.status(), Status());
    next_row = progress->next_row;
  } while (next_row != 0);
  for (const uint64_t block : blocks) EXPECT_EQ(set.read_blocks(volume, block).ok(), block != 0) << block;
}

INSTANTIATE_TEST_SUITE_P(Kinds, RefusedBlocksTest,
                         testing::Values(ReadFault::Kind::kIoError, ReadFault::Kind::kTimeout));

// The retries of the blocks that stay unreadable end the first member's session repeatedly.
TEST(RefusedBlockTest, DiscardKeepsTheReadableRowsOfAFlappingDisk) {
  TestSet set(4, 2);
  VolumeModel& volume = set.create_full_volume();
  const Duration absence_timeout = set.get_cluster().get_options().engine.absence_timeout;
  std::vector<std::pair<uint64_t, uint64_t>> blocks;  // Of the volume and of the disk.
  for (uint64_t block = 0; blocks.size() < 24; ++block) {
    if (const Home home = set.find_home(volume, block); home.member_index == 0)
      blocks.emplace_back(block, home.disk_block);
  }
  const ReadFault io_error{.kind = ReadFault::Kind::kIoError, .is_cleared_by_write = false};
  for (const auto& [block, disk_block] : blocks) {
    set.get_disk(0).add_read_fault(disk_block, 1, io_error);
    for (const uint32_t member : {1, 2})
      set.get_disk(member).add_read_fault(disk_block, 1, {.is_cleared_by_write = false});
  }
  for (int round = 0; round < 40; ++round) {
    for (const auto& [block, disk_block] : blocks) set.read_blocks(volume, block).IgnoreError();
    set.run_for(absence_timeout);
  }
  set.wait_for_member_state(0, MemberState::kInSync);
  set.get_disk(0).clear_read_faults();
  for (size_t index = 0; index < blocks.size(); index += 2)
    set.get_disk(0).add_read_fault(blocks[index].second, 1, io_error);
  const DiscardProgress progress = discard_bad_blocks(set);
  EXPECT_EQ(progress.discarded_row_count, blocks.size() / 2);
  for (const uint32_t member : {0, 1, 2}) set.get_disk(member).clear_read_faults();
  set.restart_controller();
  set.run_for(40 * absence_timeout);
  for (size_t index = 0; index < blocks.size(); ++index)
    EXPECT_EQ(set.read_blocks(volume, blocks[index].first).ok(), index % 2 == 1) << "index=" << index;
}

TEST(RefusedBlockTest, DiscardKeepsARowWhoseMarkedBlockIsOnAnAbsentMember) {
  TestSet set(4, 2);
  VolumeModel& volume = set.create_full_volume();
  const Home home = set.find_home(volume, 0);
  for (const uint32_t distance : {0, 1, 2})
    set.get_disk((home.member_index + distance) % 6).add_read_fault(home.disk_block, 1, {.is_cleared_by_write = false});
  ASSERT_FALSE(set.read_blocks(volume, 0).ok());
  set.wait_until([](const SetStatus& status) { return status.bad_block_count != 0; });
  set.remove_member(home.member_index);
  set.get_disk(home.member_index).clear_read_faults();
  const DiscardProgress progress = discard_bad_blocks(set);
  EXPECT_EQ(progress.discarded_row_count, 0);
  EXPECT_EQ(progress.blocked_row_count, 1);
  set.get_disk(home.member_index).power_on();
  set.run_for(1s);
  EXPECT_EQ(set.read_blocks(volume, 0), Status());
}

TEST(RefusedBlockTest, IsRepairedAlthoughNoReadHasBeenRefused) {
  for (uint32_t failure_count = 1; failure_count <= 6; ++failure_count) {
    SCOPED_TRACE(failure_count);
    TestSet set(4, 2);
    VolumeModel& volume = set.create_full_volume();
    const Duration absence_timeout = set.get_cluster().get_options().engine.absence_timeout;
    const Home home = set.find_home(volume, 0);
    set.get_disk(home.member_index).add_read_fault(home.disk_block, 1, {.kind = ReadFault::Kind::kIoError});
    for (uint32_t count = 0; count < failure_count; ++count) {
      ASSERT_EQ(set.read_blocks(volume, 0), Status());
      set.run_for(2 * absence_timeout);
    }
    set.get_disk(home.member_index).clear_read_faults();
    for (const uint32_t distance : {1, 2}) set.remove_member((home.member_index + distance) % 6);
    EXPECT_EQ(set.read_blocks(volume, 0), Status());
  }
}

INSTANTIATE_TEST_SUITE_P(Kinds, InferredMediaErrorTest,
                         testing::Values(ReadFault::Kind::kIoError, ReadFault::Kind::kTimeout));

// A disk that misbehaves for arbitrary requests, and has no faulty block.
class IntactBlockTest : public InferredMediaErrorTest {
 protected:
  bool is_read_of_block(const OperationInfo& operation) const {
    return operation.operation == DiskOperation::kRead && operation.first_block == home.disk_block;
  }
};

TEST_F(IntactBlockTest, RefusedWriteBlamesNoOutstandingRead) {
  // The disk refuses a record while it holds a read of the block, so each session ends with that read outstanding.
  constexpr uint32_t kRefusalCount = 6;
  uint32_t refusal_count = 0;
  bool is_read_held = false;
  disk.set_delay_function([&](const OperationInfo& operation) -> Duration {
    if (set.is_data_record_write(operation) && std::exchange(is_read_held, false)) {
      ++refusal_count;
      disk.get_media().overwrite_block(operation.first_block, Block());
      disk.set_full(true, /*tears_writes=*/false);
    }
    if (!is_read_of_block(operation) || refusal_count == kRefusalCount) return {};
    is_read_held = true;
    return absence_timeout / 2;
  });
  uint64_t disconnect_count = 0;
  for (uint64_t index = 0; index < 1000; ++index) {
    if (index % 100 == 0) set.start_request(volume, {RequestType::kRead, 0, kBlockSize});
    if (is_read_held) set.start_request(volume, {RequestType::kWrite, (64 + index % 32 * 8) * kBlockSize, kBlockSize});
    set.run_for(1ms);
    const uint64_t count = set.get_status().members[home.member_index].disconnect_count;
    if (std::exchange(disconnect_count, count) != count) disk.set_full(false);
  }
  EXPECT_GE(disconnect_count, kRefusalCount);
  EXPECT_EQ(set.get_status().members[home.member_index].media_error_count, 0);
  disk.set_delay_function(nullptr);
  EXPECT_EQ(set.read_blocks(volume, 0), Status());
}

TEST_F(IntactBlockTest, DiskThatHoldsWritesTooHasNoMediaError) {
  disk.set_delay_function([&](const OperationInfo& operation) {
    return is_read_of_block(operation) || set.is_data_record_write(operation) ? 7 * absence_timeout / 2 : Duration();
  });
  set.start_request(volume, {RequestType::kWrite, 64 * kBlockSize, 64 * kBlockSize});
  set.start_request(volume, {RequestType::kRead, 0, kBlockSize});
  set.run_for(4 * absence_timeout);
  disk.set_delay_function(nullptr);
  EXPECT_EQ(set.get_status().members[home.member_index].media_error_count, 0);
  set.run_for(4 * absence_timeout);
}

TEST_F(IntactBlockTest, BlockIsReadableAfterThreeHeldReads) {
  uint32_t held_count = 0;
  disk.set_delay_function([&](const OperationInfo& operation) {
    return is_read_of_block(operation) && held_count++ < 3 ? 100 * absence_timeout : Duration();
  });
  set.read_blocks(volume, 0).IgnoreError();
  set.run_for(5 * absence_timeout);
  EXPECT_EQ(set.read_blocks(volume, 0), Status());
}

// The absent members' blocks of the row are dirty, so the inferred media error makes the block bad until its retry.
TEST_F(IntactBlockTest, ReadOfABadBlockWaitsForTheRetry) {
  set.fill_volume(volume);
  set.wait_until_destaged();
  uint32_t read_count = 0;
  disk.set_delay_function([&](const OperationInfo& operation) {
    return is_read_of_block(operation) && read_count++ < 3 ? 100 * absence_timeout : Duration();
  });
  ASSERT_FALSE(set.read_blocks(volume, 0).ok());
  set.wait_until([](const SetStatus& status) { return status.bad_block_count != 0; });
  ASSERT_EQ(read_count, 3);
  EXPECT_EQ(set.read_blocks(volume, 0), Status());
}

}  // namespace
}  // namespace ecvol::simulator
