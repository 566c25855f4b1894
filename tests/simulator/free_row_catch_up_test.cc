// The catch-up of dirty rows in an extent that is being freed.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

// The member has a second disk, so the destage writes to its dirty row and makes it valid. The disk fails the run if
// the catch-up's Write Zeroes overlaps that write (A4).
TEST(FreeRowCatchUpTest, ZeroingSkipsARowThatADestageHasMadeValid) {
  TestSet set(limit_rebuild_rate(make_cluster_options(4, 1), 2s));
  const Layout layout = read_superblock(set.get_disk(0))->layout;
  set.require_ok(set.call(set.get_controller().create_volume("deleted", layout.get_extent_size())));
  VolumeModel& volume = set.get_tenant().add_volume("deleted", layout.get_extent_size());
  set.fill_volume(volume);
  set.create_full_volume();
  const Home home = set.find_home(volume, 0);
  const uint64_t end_bytes = (home.disk_block + layout.get_extent_row_count()) * kBlockSize - layout.get_row_offset(0);

  set.remove_member(home.member_index);
  SimulatedDisk& replacement = set.replace_member(home.member_index);
  set.wait_until([&](const SetStatus& status) {
    return status.members[home.member_index].rebuild->checkpoint_bytes >= end_bytes;
  });
  set.remove_member(home.member_index);
  set.fill_volume(volume);
  set.wait_until_destaged();

  // The next controller frees the extent while it destages the replayed write, and the replacement returns meanwhile.
  bool is_destage_reading = false;
  set.set_delay_function([&](const OperationInfo& operation) -> Duration {
    if (operation.first_block != home.disk_block) return 0ms;
    if (operation.is_write()) return 10ms;
    is_destage_reading = true;
    return 80ms;
  });
  set.require_ok(set.write_blocks(volume, 0));
  set.get_node().open_volumes.clear();
  set.require_ok(set.call(set.get_controller().delete_volume("deleted")));
  set.crash_controller();
  is_destage_reading = false;
  set.restart_controller();
  ASSERT_TRUE(set.get_scheduler().run_until([&] { return is_destage_reading; }, 1s));
  replacement.power_on();
  set.run_for(1s);
  set.set_delay_function(nullptr);
  set.verify_set();
}

}  // namespace
}  // namespace ecvol::simulator
