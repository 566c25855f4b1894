// A block that has missed a write confirms no block that has lost its checksum (K11).
#include <gtest/gtest.h>

#include "simulator/checksum_area.h"
#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

enum class ParityReturn : uint8_t { kAsMember, kAsFormerDisk };

class StaleEvidenceTest : public testing::TestWithParam<std::tuple<uint32_t, ParityReturn>> {
 protected:
  void restart_without_checksums() {
    set.crash_controller();
    const Superblock superblock = *read_superblock(set.get_disk(home.member_index));
    const uint64_t disk_block = layout.get_row_offset(list_log_rows(superblock).front()) / kBlockSize;
    for (const uint32_t member : layout.get_all_members()) set.get_disk(member).get_media().flip_bits(disk_block);
    set.restart_and_accept_checksum_loss();
    ASSERT_GT(set.get_scheduler().get_counters()["event.checksums_lost"], 0);
  }

  TestSet set{disable_log_replication(make_cluster_options(3, std::get<uint32_t>(GetParam())))};
  VolumeModel& volume = set.create_full_volume();
  const Layout layout = read_superblock(set.get_disk(0))->layout;
  const Home home = set.find_home(volume, 0);
};

TEST_P(StaleEvidenceTest, OmittedParitiesDoNotConfirmABlockWhoseWriteWasLost) {
  const uint64_t row = home.disk_block - layout.get_row_offset(0) / kBlockSize;
  std::map<uint32_t, SimulatedDisk*> parity_disks;  // By member.
  for (const uint32_t position : layout.get_parity_positions()) {
    const uint32_t member = layout.get_member(row, position);
    parity_disks[member] = &set.get_disk(member);
    set.remove_member(member);
  }
  set.get_disk(home.member_index).set_write_fault_function([&](const OperationInfo&, uint64_t disk_block) {
    return disk_block == home.disk_block ? WriteFault{WriteFault::Kind::kLost} : WriteFault{};
  });
  ASSERT_EQ(set.write_blocks(volume, 0), Status());
  set.wait_until_destaged();
  set.get_disk(home.member_index).set_write_fault_function(nullptr);
  restart_without_checksums();
  for (const auto& [member, disk] : parity_disks) {
    if (std::get<ParityReturn>(GetParam()) == ParityReturn::kAsMember) {
      disk->power_on();
      continue;
    }
    set.set_repairs_held(true);
    SimulatedDisk& replacement = set.replace_member(member);
    set.switch_to_former_disk(member, *disk);
    replacement.power_off();
    set.set_repairs_held(false);
  }
  set.run_for(10s);
  EXPECT_EQ(set.read_blocks(volume, 0).code(), ErrorCode::kDataLoss);
  EXPECT_EQ(set.read_blocks(volume, 1), Status());
}

INSTANTIATE_TEST_SUITE_P(Cases, StaleEvidenceTest,
                         testing::Combine(testing::Values(1U, 2U),
                                          testing::Values(ParityReturn::kAsMember, ParityReturn::kAsFormerDisk)));

}  // namespace
}  // namespace ecvol::simulator
