// The choice of a volume's lane.
#include <gtest/gtest.h>

#include "simulator/journal_region.h"

namespace ecvol::simulator {
namespace {

// Eight volumes on four lanes. Records stay in the journals.
class LaneAssignmentTest : public testing::Test {
 protected:
  LaneAssignmentTest() {
    for (int id = 1; id <= 8; ++id) volumes_.push_back(&set_.create_volume(fmt::format("volume{}", id), kBlockSize));
  }
  static ClusterOptions make_options() {
    ClusterOptions options = make_cluster_options(4, 2);
    options.format.segment_count = 160;
    options.engine.destage_delay = 10s;
    options.has_four_foreground_threads = true;
    return options;
  }
  // Returns the lanes that have records after a write to each of the volumes.
  std::set<uint32_t> write_volumes(const std::vector<uint32_t>& volume_ids) {
    for (const uint32_t id : volume_ids) set_.require_ok(set_.write_blocks(*volumes_[id - 1], 0));
    std::set<uint32_t> lanes;
    for (const StoredFragment& fragment : list_data_fragments(set_))
      lanes.insert(fragment.header.records.front().journal / 2);
    return lanes;
  }

  TestSet set_{make_options()};
  std::vector<VolumeModel*> volumes_;
};

TEST_F(LaneAssignmentTest, EverySecondVolumeUsesAllLanes) {
  EXPECT_EQ(write_volumes({2, 4, 6, 8}).size(), 4);
}

// The catalog's journal is not empty, and the checkpoint is like one of format version 2.
TEST_F(LaneAssignmentTest, RecoveredRecordsKeepTheEarlierAssignment) {
  set_.crash_and_discard_caches();
  for (SimulatedDisk& disk : set_.get_cluster().get_disks()) {
    disk.power_off();
    disk.power_on();
    Superblock superblock = *read_superblock(disk);
    superblock.checkpoint.journal_region.rotates_lanes = false;
    for (const uint64_t start : {uint64_t{0}, kBackupSuperblockOffset}) {
      const AlignedBuffer bytes = start == 0 ? encode_superblock(superblock) : encode_backup_superblock(superblock);
      for (uint64_t offset = 0; offset < bytes.size(); offset += kBlockSize) {
        disk.get_media().overwrite_block((start + superblock.get_slot_offset() + offset) / kBlockSize,
                                         Block::copy_from(bytes.data() + offset));
      }
    }
  }
  set_.restart_controller();
  EXPECT_EQ(write_volumes({2, 4, 6, 8}), (std::set<uint32_t>{1, 3}));
  set_.restart_controller();
  set_.verify_set();
}

}  // namespace
}  // namespace ecvol::simulator
