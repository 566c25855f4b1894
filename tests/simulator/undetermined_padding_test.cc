// A row that a crash has left undetermined needs no operator if its only unknown blocks are past its volume's end (W4).
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

TEST(UndeterminedPaddingTest, WriteIsDestagedWithoutADiscard) {
  TestSet set(2, 1);
  VolumeModel& volume = set.create_volume("volume", kBlockSize);
  set.fill_volume(volume);
  set.wait_until_destaged();
  const uint64_t disk_block = set.find_home(volume, 0).disk_block;
  bool has_home_write = false;
  set.set_delay_function([&](const OperationInfo& operation) -> Duration {
    if (!operation.is_write() || operation.first_block != disk_block) return {};
    has_home_write = true;
    return 1min;
  });
  set.require_ok(set.write_blocks(volume, 0));
  ASSERT_TRUE(set.get_scheduler().run_until([&] { return has_home_write; }, 1s));
  set.crash_controller();
  set.set_delay_function(nullptr);
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) {
    disk.power_off();
    disk.power_on();
    disk.get_media().set_media_error(disk_block);
  }
  set.restart_controller();
  ASSERT_EQ(set.get_status().counters.at("undetermined_rows"), 1);
  set.run_for(5s);
  ASSERT_EQ(set.get_status().destage_backlog_bytes, 0);
  set.verify_set();
}

}  // namespace
}  // namespace ecvol::simulator
