// A lost record of the catalog gives no volume another's data, and none its own zeroed extents (V1, V2).
#include <gtest/gtest.h>

#include "simulator/journal_region.h"

namespace ecvol::simulator {
namespace {

class LostCatalogRecordTest : public testing::Test {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options = make_cluster_options(4, 2);
    options.engine.destage_delay = 200ms;
    return options;
  }
  // Restarts the controller with a flipped bit in every fragment of the catalog's untrimmed records.
  void lose_catalog_records() {
    set.crash_controller();
    for (const StoredFragment& fragment : list_data_fragments(set, /*is_catalog=*/true))
      set.get_disk(fragment.member).get_media().flip_bits(fragment.header_block + 1);
    set.start_controller();
    set.wait_until([](const SetStatus& status) { return status.is_active && status.state != SetState::kRecovering; });
    if (!is_serving(set.get_status())) set.require_ok(set.call(set.get_controller().accept_journal_loss()));
    set.wait_until(is_serving);
  }

  TestSet set{make_options()};
  const uint64_t extent_size = set.get_status().extent_bytes;
};

class LostAllocationTest : public LostCatalogRecordTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(CrashDelayMilliseconds, LostAllocationTest, testing::Values(0, 1, 2, 5, 10, 20, 500));

// The tenant fails the run at a wrong answer.
TEST_P(LostAllocationTest, FirstWriteReachesNoOtherVolume) {
  VolumeModel& first = set.get_tenant().add_volume("first", extent_size);
  set.require_ok(set.call(set.get_controller().create_volume(first.name, first.size)));
  VolumeModel& second = set.create_volume("second", extent_size);
  set.wait_until_destaged();
  ASSERT_EQ(set.write_blocks(first, 0, 2), Status());
  lose_catalog_records();
  set.run_for(std::chrono::milliseconds(GetParam()));
  set.restart_controller();
  ASSERT_EQ(set.write_blocks(second, 3), Status());
  EXPECT_EQ(set.read_blocks(second, 0, 2), Status());
  set.wait_until([](const SetStatus& status) { return status.freeing_bytes == 0; });
  set.verify_set();
  EXPECT_EQ(set.get_status().counters.at("freed_extents"), 0);
}

TEST_F(LostCatalogRecordTest, AllocationIsProvedBeforeItsExtentIsWritten) {
  VolumeModel& volume = set.create_volume("first", extent_size);
  set.wait_until_destaged();
  const uint64_t journal_offset = set.get_cluster().get_layout().journal_offset;
  set.set_delay_function([=](const OperationInfo& operation) {
    return operation.is_write() && operation.first_block * kBlockSize < journal_offset ? 20ms : 0ms;
  });
  const auto read_complete_sequence = [&] {
    uint64_t sequence = 0;
    for (SimulatedDisk& disk : set.get_cluster().get_disks())
      sequence = std::max(sequence, read_superblock(disk)->checkpoint.journals[0].complete_sequence);
    return sequence;
  };
  const uint64_t previous_sequence = read_complete_sequence();
  ASSERT_EQ(set.write_blocks(volume, 0), Status());
  EXPECT_GT(read_complete_sequence(), previous_sequence);
  set.crash_controller();
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.discard_pending_writes();
  set.set_delay_function(nullptr);
  const std::vector<StoredFragment> fragments = list_data_fragments(set, /*is_catalog=*/true);
  ASSERT_FALSE(fragments.empty());
  for (const StoredFragment& fragment : fragments)
    set.get_disk(fragment.member).get_media().flip_bits(fragment.header_block + 1);
  set.start_controller();
  set.run_for(1s);
  EXPECT_EQ(set.get_status().state, SetState::kUnavailable);
}

TEST_F(LostCatalogRecordTest, UnprovedIntentOfALostRecordLeavesTheCatalogIntact) {
  VolumeModel& volume = set.create_volume("first", extent_size);
  set.fill_volume(volume);
  set.wait_until_destaged();
  set.require_ok(set.call(set.get_controller().rename_volume(volume.name, "renamed")));
  set.run_for(150ms);
  const Layout layout = read_superblock(set.get_disk(0))->layout;
  std::vector<std::pair<SimulatedDisk*, uint64_t>> intent_blocks;
  bool is_home_written = false;
  // No checkpoint follows the intent.
  set.get_cluster().add_observer([&](SimulatedDisk& disk, const OperationInfo& operation) {
    if (!operation.is_write() || is_home_written || operation.first_block * kBlockSize < layout.get_segment_offset(0))
      return;
    is_home_written = set.is_in_stripe_area(operation);
    for (uint64_t index = 0; !is_home_written && index < operation.block_count; ++index)
      intent_blocks.emplace_back(&disk, operation.first_block + index);
  });
  set.set_delay_function([&](const OperationInfo& operation) {
    const bool is_checkpoint = operation.first_block * kBlockSize < layout.get_segment_offset(0);
    return operation.is_write() && is_checkpoint && !intent_blocks.empty() ? Duration(1min) : Duration();
  });
  ASSERT_TRUE(set.get_scheduler().run_until([&] { return is_home_written; }, 1s));
  set.run_for(30ms);
  set.crash_controller();
  set.set_delay_function(nullptr);
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.discard_pending_writes();
  for (const auto& [disk, block] : intent_blocks) disk->get_media().corrupt_block(block);
  lose_catalog_records();
  EXPECT_GT(set.get_scheduler().get_counters()["event.data_loss_accepted"], 0);
  EXPECT_FALSE(set.get_status().is_catalog_damaged);
  EXPECT_EQ(set.get_status().volume_count, 1);
}

TEST_F(LostCatalogRecordTest, VolumeWhoseExtentsAreZeroedDoesNotReturn) {
  VolumeModel& volume = set.get_tenant().add_volume("deleted", extent_size);
  set.require_ok(set.call(set.get_controller().create_volume(volume.name, volume.size)));
  set.fill_volume(volume);
  set.wait_until_destaged();
  set.get_node().open_volumes.clear();
  bool is_zeroed = false;
  set.get_cluster().add_observer([&](SimulatedDisk&, const OperationInfo& operation) {
    is_zeroed |= operation.operation == DiskOperation::kWriteZeroes && set.is_in_volume_area(operation);
  });
  set.require_ok(set.call(set.get_controller().delete_volume(volume.name)));
  ASSERT_TRUE(set.get_scheduler().run_until([&] { return is_zeroed; }, 10s));
  lose_catalog_records();
  EXPECT_EQ(set.get_status().volume_count, 0);
}

}  // namespace
}  // namespace ecvol::simulator
