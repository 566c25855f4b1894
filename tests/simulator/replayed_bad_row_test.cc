// A row gets transient media errors while its intent is untrimmed, and the next controller has no checksums (A7).
#include <gtest/gtest.h>

#include "simulator/checksum_area.h"
#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

TEST(ReplayedBadRowTest, ParityRestoresTheBlocks) {
  TestSet set(4, 2);
  VolumeModel& volume = set.create_full_volume();
  const Layout layout = read_superblock(set.get_disk(0))->layout;
  const Home home = set.find_home(volume, 0);
  set.get_disk(home.member_index).set_delay_function([home](const OperationInfo& operation) {
    return operation.is_write() && operation.first_block == home.disk_block ? 1min : 0min;
  });
  set.require_ok(set.write_blocks(volume, 0));
  set.run_for(20ms);
  for (const uint32_t position : {1, 2, 3})
    set.get_disk((home.member_index + position) % layout.get_member_count()).add_read_fault(home.disk_block, 1, {});
  set.start_request(volume, {RequestType::kRead, layout.strip_block_count * kBlockSize, kBlockSize});
  set.wait_until([](const SetStatus& status) { return status.bad_block_count == 3; });
  set.run_for(10ms);
  ASSERT_NE(set.get_status().destage_backlog_bytes, 0);
  set.crash_controller();
  set.set_delay_function(nullptr);
  const RowRange table_rows = VolumeArea(set.get_cluster()).get_table_rows();
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) {
    disk.discard_pending_writes();
    disk.add_read_fault(layout.get_row_offset(table_rows.begin) / kBlockSize, table_rows.get_count(), {});
  }
  set.restart_and_accept_checksum_loss();
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.clear_read_faults();
  set.run_for(5s);
  ASSERT_EQ(set.get_status().bad_block_count, 0);
  set.complete_scrub();
  set.verify_set();
}

}  // namespace
}  // namespace ecvol::simulator
