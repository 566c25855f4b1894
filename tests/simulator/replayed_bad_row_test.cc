// A row gets transient media errors while its intent is untrimmed or after a discard, and the next controller has no
// checksums (A7).
#include <gtest/gtest.h>

#include "engine/format/erasure_code.h"
#include "simulator/checksum_area.h"
#include "simulator/discard_bad_blocks.h"
#include "simulator/edit_checkpoint.h"
#include "simulator/journal_region.h"
#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

class ReplayedBadRowTest : public testing::Test {
 protected:
  explicit ReplayedBadRowTest(ClusterOptions options = make_cluster_options(4, 2)) : set(options) {}
  // With `changes_catalog`, the catalog has an untrimmed record too, whose commit a checkpoint proves.
  void crash_with_untrimmed_intent(bool changes_catalog) {
    set.get_disk(home.member_index).set_delay_function([this](const OperationInfo& operation) {
      return operation.is_write() && operation.first_block == home.disk_block ? 1min : 0min;
    });
    set.require_ok(set.write_blocks(volume, 0));
    set.run_for(20ms);
    if (changes_catalog) set.require_ok(set.call(set.get_controller().rename_volume(volume.name, "renamed")));
    start_read_with_media_errors({1, 2, 3});
    set.wait_until([](const SetStatus& status) { return status.bad_block_count == 3; });
    set.run_for(10ms);
    ASSERT_NE(set.get_status().destage_backlog_bytes, 0);
    crash_with_unreadable_checksums();
  }
  // The disk of `position` in the row of the volume's block 0.
  SimulatedDisk& get_row_disk(uint32_t position) {
    return set.get_disk((home.member_index + position) % layout.get_member_count());
  }
  void start_read_with_media_errors(std::initializer_list<uint32_t> positions) {
    for (const uint32_t position : positions) get_row_disk(position).add_read_fault(home.disk_block, 1, {});
    set.start_request(volume, {RequestType::kRead, layout.strip_block_count * kBlockSize, kBlockSize});
  }
  void crash_with_unreadable_checksums() {
    set.crash_controller();
    set.set_delay_function(nullptr);
    const RowRange table_rows = VolumeArea(set.get_cluster()).get_table_rows();
    for (SimulatedDisk& disk : set.get_cluster().get_disks()) {
      disk.discard_pending_writes();
      disk.add_read_fault(layout.get_row_offset(table_rows.begin) / kBlockSize, table_rows.get_count(), {});
    }
  }
  void lose_checksums_during_media_errors(std::initializer_list<uint32_t> positions) {
    start_read_with_media_errors(positions);
    set.wait_until([](const SetStatus& status) { return status.bad_block_count > 1; });
    set.run_for(2s);
    crash_with_unreadable_checksums();
    set.restart_and_accept_checksum_loss();
  }
  // The checkpoint of an earlier release is decoded with has_lost_catalog_record unless it has stopped cleanly.
  void recover_from_crash_of_earlier_release() {
    ASSERT_NO_FATAL_FAILURE(crash_with_untrimmed_intent(/*changes_catalog=*/false));
    set.run_for(10ms);
    for (SimulatedDisk& disk : set.get_cluster().get_disks())
      edit_checkpoint(set, disk,
                      [](Checkpoint& checkpoint) { checkpoint.journal_region.has_lost_catalog_record = true; });
    set.restart_and_accept_checksum_loss();
    end_media_errors();
  }
  void end_media_errors() {
    for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.clear_read_faults();
    set.run_for(5s);
  }

  TestSet set;
  VolumeModel& volume = set.create_full_volume();
  const Layout layout = read_superblock(set.get_disk(0))->layout;
  const Home home = set.find_home(volume, 0);
};

TEST_F(ReplayedBadRowTest, ParityRestoresTheBlocks) {
  ASSERT_NO_FATAL_FAILURE(crash_with_untrimmed_intent(/*changes_catalog=*/false));
  set.restart_and_accept_checksum_loss();
  end_media_errors();
  ASSERT_EQ(set.get_status().bad_block_count, 0);
  set.complete_scrub();
  set.verify_set();
}

TEST_F(ReplayedBadRowTest, ParityRestoresTheBlocksAfterALostCatalogRecord) {
  ASSERT_NO_FATAL_FAILURE(crash_with_untrimmed_intent(/*changes_catalog=*/true));
  const std::vector<StoredFragment> fragments = list_data_fragments(set, /*is_catalog=*/true);
  ASSERT_FALSE(fragments.empty());
  for (const StoredFragment& fragment : fragments)
    set.get_disk(fragment.member).get_media().flip_bits(fragment.header_block + 1);
  set.start_controller();
  set.wait_for_state(SetState::kUnavailable);
  set.require_ok(set.call(set.get_controller().accept_journal_loss()));
  set.accept_checksum_loss_until_serving();
  end_media_errors();
  EXPECT_EQ(set.get_status().bad_block_count, 0);
  // The lost record had reached the catalog's rows.
  volume.name = "renamed";
  set.verify_volumes();
}

TEST_F(ReplayedBadRowTest, ParityRestoresTheBlocksAfterACrashOfAnEarlierRelease) {
  for (uint32_t intent_count = 0; intent_count < layout.segment_block_count; ++intent_count) {
    set.require_ok(set.write_blocks(volume, 0));
    set.wait_until_destaged();
  }
  ASSERT_NO_FATAL_FAILURE(recover_from_crash_of_earlier_release());
  ASSERT_EQ(set.get_status().bad_block_count, 0);
  set.complete_scrub();
  set.verify_set();
}

TEST_F(ReplayedBadRowTest, ParityRestoresTheBlocksAfterAShortTermOfAnEarlierRelease) {
  set.restart_controller();
  ASSERT_NO_FATAL_FAILURE(recover_from_crash_of_earlier_release());
  EXPECT_EQ(set.get_status().bad_block_count, 0);
}

// A write to position 3 is held while the other data blocks have media errors. The errors end, a read restores those
// blocks, and the write is destaged. Its home write is delayed, so its intent stays untrimmed.
// Checkpoint writes take kCheckpointDelay, so the intent commits before the checkpoint of the restoration.
class RestoredRowTest : public ReplayedBadRowTest {
 protected:
  void SetUp() override {
    start_read_with_media_errors({0, 1, 2});
    set.wait_until([](const SetStatus& status) { return status.bad_block_count == 3; });
    set.require_ok(set.write_blocks(volume, 3 * layout.strip_block_count));
    set.run_for(2s);
    ASSERT_NE(set.get_status().destage_backlog_bytes, 0);
    const auto get_checkpoint_delay = [this](const OperationInfo& operation) {
      const bool is_checkpoint = operation.first_block * kBlockSize < layout.get_segment_offset(0);
      return operation.is_write() && is_checkpoint ? kCheckpointDelay : Duration();
    };
    set.set_delay_function(get_checkpoint_delay);
    get_row_disk(3).set_delay_function([this, get_checkpoint_delay](const OperationInfo& operation) {
      if (!operation.is_write() || operation.first_block != home.disk_block) return get_checkpoint_delay(operation);
      has_home_write_started = true;
      return Duration(1min);
    });
    for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.clear_read_faults();
    set.start_request(volume, {RequestType::kRead, 0, kBlockSize});
    for (Duration elapsed{}; !has_home_write_started && elapsed < 5s; elapsed += 100us) set.run_for(100us);
    ASSERT_TRUE(has_home_write_started);
    ASSERT_EQ(set.get_status().bad_block_count, 0);
  }
  void crash_and_recover_without_checksums() {
    crash_with_unreadable_checksums();
    set.restart_and_accept_checksum_loss();
    end_media_errors();
    set.complete_scrub();
  }

  static constexpr Duration kCheckpointDelay = 20ms;
  bool has_home_write_started = false;
};

TEST_F(RestoredRowTest, BlocksStayReadableAfterACrashThatFollowsACheckpoint) {
  set.run_for(5 * kCheckpointDelay);
  crash_and_recover_without_checksums();
  ASSERT_EQ(set.get_status().bad_block_count, 0);
  set.verify_set();
}

TEST_F(RestoredRowTest, BlocksStayReadableAfterACrashBeforeTheNextCheckpoint) {
  crash_and_recover_without_checksums();
  EXPECT_EQ(set.get_status().bad_block_count, 0);
}

// The block at position 0 is discarded, and its poison is stored.
class DiscardedNeighborTest : public ReplayedBadRowTest {
 protected:
  void SetUp() override {
    for (const uint32_t position : {0, 4, 5}) get_row_disk(position).get_media().set_media_error(home.disk_block);
    set.complete_scrub();
    ASSERT_EQ(discard_bad_blocks(set).discarded_row_count, 1);
    set.complete_scrub();
    ASSERT_EQ(set.get_status().bad_block_count, 1);
  }
  void expect_only_discarded_block_lost() {
    EXPECT_EQ(set.get_status().bad_block_count, 1);
    for (const uint32_t position : layout.get_data_positions())
      EXPECT_EQ(set.read_blocks(volume, position * layout.strip_block_count).ok(), position != 0) << position;
  }
  void overwrite_discarded_block_and_verify_set() {
    set.require_ok(set.write_blocks(volume, 0));
    set.wait_until_destaged();
    set.complete_scrub();
    set.verify_set();
  }
};

TEST_F(DiscardedNeighborTest, ParityRestoresTheOtherBlocks) {
  lose_checksums_during_media_errors({1, 2, 3});
  end_media_errors();
  expect_only_discarded_block_lost();
  overwrite_discarded_block_and_verify_set();
}

TEST_F(DiscardedNeighborTest, ParityRestoresTheOtherBlocksAfterTheRecomputationAndARestart) {
  lose_checksums_during_media_errors({1, 2, 3});
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.clear_read_faults();
  start_read_with_media_errors({1, 2, 3});
  set.wait_until([](const SetStatus& status) { return status.checksums.uncovered_bytes == 0; });
  set.restart_controller();
  end_media_errors();
  set.complete_scrub();
  expect_only_discarded_block_lost();
  overwrite_discarded_block_and_verify_set();
}

TEST_F(DiscardedNeighborTest, ParityRestoresTheOtherBlocksBesideUnreadablePoison) {
  lose_checksums_during_media_errors({0, 1, 4});
  end_media_errors();
  set.complete_scrub();
  expect_only_discarded_block_lost();
  overwrite_discarded_block_and_verify_set();
}

TEST_F(DiscardedNeighborTest, ParityDecodesABlockThatStaysUnreadable) {
  get_row_disk(1).get_media().set_media_error(home.disk_block);
  lose_checksums_during_media_errors({4, 5});
  end_media_errors();
  set.complete_scrub();
  expect_only_discarded_block_lost();
  overwrite_discarded_block_and_verify_set();
}

TEST_F(DiscardedNeighborTest, ParityConfirmsNoBlockOfASecondDiscard) {
  start_read_with_media_errors({1, 2, 3});
  set.wait_until([](const SetStatus& status) { return status.bad_block_count == 4; });
  ASSERT_EQ(discard_bad_blocks(set).discarded_row_count, 1);
  crash_with_unreadable_checksums();
  set.restart_and_accept_checksum_loss();
  end_media_errors();
  set.complete_scrub();
  EXPECT_EQ(set.get_status().bad_block_count, 4);
}

TEST_F(DiscardedNeighborTest, ParityRestoresABlockBesideThreeReturnedPoisonBlocks) {
  start_read_with_media_errors({1, 2, 4, 5});
  set.wait_until([](const SetStatus& status) { return status.bad_block_count == 3; });
  ASSERT_EQ(discard_bad_blocks(set).discarded_row_count, 1);
  end_media_errors();
  set.complete_scrub();
  start_read_with_media_errors({0, 1, 2, 3});
  set.complete_scrub();
  ASSERT_EQ(set.get_status().bad_block_count, 4);
  lose_checksums_during_media_errors({});
  end_media_errors();
  set.complete_scrub();
  EXPECT_EQ(set.get_status().bad_block_count, 3);
}

// Nothing tells which of the three blocks is wrong, and the recomputation gives each of them kLostEntry.
TEST_F(DiscardedNeighborTest, RepairOverwritesNoBlockWithoutConsent) {
  lose_checksums_during_media_errors({1, 2, 3});
  for (const uint32_t position : {2, 3}) get_row_disk(position).get_media().flip_bits(home.disk_block);
  const auto read_stored_block = [this] {
    const uint8_t* const content = get_content(get_row_disk(1).get_media().get_block(home.disk_block));
    return std::vector(content, content + kBlockSize);
  };
  const std::vector<uint8_t> expected_block = read_stored_block();
  end_media_errors();
  set.complete_scrub();
  set.run_for(40s);
  EXPECT_EQ(set.get_status().bad_block_count, 4);
  EXPECT_TRUE(read_stored_block() == expected_block);
}

// The row as a write of 3.0.0 leaves it during media errors: the block at position 2 is lost and unreadable, and has
// its original bytes, but the parities encode a placeholder of zeros for it.
class EncodedPlaceholderTest : public ReplayedBadRowTest {
 protected:
  using ReplayedBadRowTest::ReplayedBadRowTest;
  void SetUp() override {
    start_read_with_media_errors({2, 4, 5});
    set.complete_scrub();
    ASSERT_EQ(set.get_status().bad_block_count, 1);
    set.run_for(2s);
    set.crash_controller();
    set.run_for(10ms);
    const uint8_t* const original = get_content(get_row_disk(2).get_media().get_block(home.disk_block));
    for (const uint32_t position : layout.get_parity_positions()) {
      DiskMedia& media = get_row_disk(position).get_media();
      const Block parity = Block::copy_from(get_content(media.get_block(home.disk_block)));
      CodewordBuffers buffers{};
      buffers[position] = parity.data();
      ErasureCode(layout.data_count, layout.parity_count)
          .add_to_parity(2, original, BitMask{uint64_t{1} << position}, buffers);
      media.overwrite_block(home.disk_block, parity);
      get_row_disk(position).clear_read_faults();
    }
    const uint64_t row = home.disk_block - layout.get_row_offset(0) / kBlockSize;
    for (SimulatedDisk& disk : set.get_cluster().get_disks()) {
      edit_marks(set, disk, [&](Validity& validity) {
        validity.add_mark(layout.get_member(row, 2), RowMark::kUnproven, row);
        for (const uint32_t position : layout.get_parity_positions())
          validity.remove_mark(layout.get_member(row, position), RowMark::kRepairable, row);
      });
    }
    set.restart_controller();
  }
  // The model fails the test if a successful read has wrong content.
  bool is_readable(uint32_t position) { return set.read_blocks(volume, position * layout.strip_block_count).ok(); }
};

TEST_F(EncodedPlaceholderTest, DiscardDecodesNoRestorableBlockFromTheOriginalBytes) {
  for (const uint32_t position : {4, 5}) get_row_disk(position).add_read_fault(home.disk_block, 1, {});
  crash_with_unreadable_checksums();
  set.restart_and_accept_checksum_loss();
  set.complete_scrub();
  set.wait_until([](const SetStatus& status) { return status.bad_block_count == 4; });
  start_read_with_media_errors({0, 1});
  set.complete_scrub();
  end_media_errors();
  discard_bad_blocks(set);
  for (const uint32_t position : layout.get_data_positions())
    EXPECT_EQ(is_readable(position), position >= 2) << "position=" << position;
}

TEST_F(EncodedPlaceholderTest, DiscardDecodesNoRestorableBlockFromABlockThatItsEntryHasRestored) {
  for (const uint32_t position : {1, 5}) get_row_disk(position).get_media().set_media_error(home.disk_block);
  set.complete_scrub();
  ASSERT_EQ(set.get_status().bad_block_count, 2);
  end_media_errors();
  ASSERT_TRUE(is_readable(2));
  crash_with_unreadable_checksums();
  set.restart_and_accept_checksum_loss();
  end_media_errors();
  discard_bad_blocks(set);
  for (const uint32_t position : layout.get_data_positions())
    EXPECT_EQ(is_readable(position), position != 1) << "position=" << position;
}

class UncheckedEncodedPlaceholderTest : public EncodedPlaceholderTest {
 protected:
  UncheckedEncodedPlaceholderTest() : EncodedPlaceholderTest(remove_checksums(make_cluster_options(4, 2))) {}
};

TEST_F(UncheckedEncodedPlaceholderTest, ReturnedBlockLeavesOneCodewordBesideARestorableBlock) {
  start_read_with_media_errors({0, 1});
  set.complete_scrub();
  set.wait_until([](const SetStatus& status) { return status.bad_block_count == 3; });
  for (const uint32_t position : {1, 2}) get_row_disk(position).clear_read_faults();
  set.wait_until([](const SetStatus& status) { return status.bad_block_count == 1; });
  set.run_for(5s);
  set.remove_member((home.member_index + 3) % layout.get_member_count());
  for (const uint32_t position : {1, 2, 3}) EXPECT_TRUE(is_readable(position)) << "position=" << position;
}

}  // namespace
}  // namespace ecvol::simulator
