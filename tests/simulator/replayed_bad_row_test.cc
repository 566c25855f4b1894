// A row gets transient media errors while its intent is untrimmed or after a discard, and the next controller has no
// checksums (A7).
#include <gtest/gtest.h>

#include "simulator/checksum_area.h"
#include "simulator/discard_bad_blocks.h"
#include "simulator/journal_region.h"
#include "simulator/test_set.h"
#include "unit/base/known_bug.h"

namespace ecvol::simulator {
namespace {

class ReplayedBadRowTest : public testing::Test {
 protected:
  // With `changes_catalog`, the catalog has an untrimmed record too, whose commit a checkpoint proves.
  void crash_with_untrimmed_intent(bool changes_catalog) {
    set.get_disk(home.member_index).set_delay_function([this](const OperationInfo& operation) {
      return operation.is_write() && operation.first_block == home.disk_block ? 1min : 0min;
    });
    set.require_ok(set.write_blocks(volume, 0));
    set.run_for(20ms);
    if (changes_catalog) set.require_ok(set.call(set.get_controller().rename_volume(volume.name, "renamed")));
    start_read_with_media_errors();
    set.wait_until([](const SetStatus& status) { return status.bad_block_count == 3; });
    set.run_for(10ms);
    ASSERT_NE(set.get_status().destage_backlog_bytes, 0);
    crash_with_unreadable_checksums();
  }
  // The disk of `position` in the row of the volume's block 0.
  SimulatedDisk& get_row_disk(uint32_t position) {
    return set.get_disk((home.member_index + position) % layout.get_member_count());
  }
  void start_read_with_media_errors() {
    for (const uint32_t position : {1, 2, 3}) get_row_disk(position).add_read_fault(home.disk_block, 1, {});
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
  void end_media_errors() {
    for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.clear_read_faults();
    set.run_for(5s);
  }

  TestSet set{4, 2};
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

// journal/bugs/replay-made-a-loss-final.md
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
  expect_known_bug("the blocks stay bad",
                   [this] { EXPECT_EQ(set.get_status().bad_block_count, 0) << "the blocks stay bad"; });
}

// journal/bugs/earlier-discard-makes-a-loss-final.md
TEST_F(ReplayedBadRowTest, ParityRestoresTheBlocksBesideADiscardedBlock) {
  for (const uint32_t position : {0, 4, 5}) get_row_disk(position).get_media().set_media_error(home.disk_block);
  set.complete_scrub();
  ASSERT_EQ(discard_bad_blocks(set).discarded_row_count, 1);
  set.complete_scrub();
  ASSERT_EQ(set.get_status().bad_block_count, 1);
  start_read_with_media_errors();
  set.wait_until([](const SetStatus& status) { return status.bad_block_count == 4; });
  set.run_for(2s);
  crash_with_unreadable_checksums();
  set.restart_and_accept_checksum_loss();
  end_media_errors();
  set.complete_scrub();
  expect_known_bug("the blocks stay bad",
                   [this] { EXPECT_EQ(set.get_status().bad_block_count, 1) << "the blocks stay bad"; });
}

}  // namespace
}  // namespace ecvol::simulator
