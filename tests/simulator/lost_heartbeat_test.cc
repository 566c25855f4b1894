// A disk that loses heartbeats does not shorten the successor's wait for the old lease (M4).
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

TEST(LostHeartbeatTest, OnlySharedDiskCausesNoStaleRead) {
  TestSet set(2, 1);
  VolumeModel& volume = set.create_volume("unmapped", 256 * kKiB);
  Node& old_node = set.get_node();
  Node& standby = set.get_cluster().start_controller();
  set.get_disk(0).set_link_state(standby.host, LinkState::kCutOff);
  set.run_for(300ms);
  set.get_disk(2).set_link_state(old_node.host, LinkState::kCutOff);
  SimulatedDisk& shared_disk = set.get_disk(1);
  shared_disk.set_write_fault_function([host = old_node.host](const OperationInfo& operation, uint64_t) {
    return WriteFault{operation.host == host ? WriteFault::Kind::kLost : WriteFault::Kind::kNone};
  });
  ASSERT_TRUE(set.get_scheduler().run_until([&] { return shared_disk.is_reserved_by(standby.host); }, 1s));
  for (const uint32_t member : {0, 1}) set.get_disk(member).set_link_state(old_node.host, LinkState::kCutOff);

  set.select_node(standby);
  set.wait_until(is_serving);
  set.require_ok(set.write_blocks(volume, 0));
  set.select_node(old_node);
  EXPECT_NE(set.read_blocks(volume, 0), Status());
}

}  // namespace
}  // namespace ecvol::simulator
