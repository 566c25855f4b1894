// Unflushed writes of an earlier session, which reads return and which a power loss would undo (invariant A6).
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

constexpr uint64_t kDamagedBlock = 21;

class VolatileWriteTest : public testing::Test {
 protected:
  // Leaves a corrupt block under a repair that is not flushed, as a controller does that stops during the repair.
  void write_unflushed_repair() {
    DiskMedia& media = set.get_disk(home.member_index).get_media();
    const Block content = media.get_block(home.disk_block);
    media.corrupt_block(home.disk_block);
    media.write_block(home.disk_block, content, /*write_serial=*/0, /*is_torn=*/false);
  }

  TestSet set{4, 1};
  VolumeModel& volume = set.create_full_volume();
  const Home home = set.find_home(volume, kDamagedBlock);
};

// verify_set() discards the volatile writes before it checks the parity.
TEST_F(VolatileWriteTest, BlockThatAScrubAcceptsAfterATakeoverIsDurable) {
  set.crash_controller();
  write_unflushed_repair();
  set.restart_controller();
  set.wait_for_state(SetState::kHealthy);
  set.complete_scrub();
  set.verify_set();
}

TEST_F(VolatileWriteTest, BlockThatAScrubAcceptsAfterAReconnectIsDurable) {
  write_unflushed_repair();
  set.get_disk(home.member_index).reset_connections();
  set.run_for(50ms);
  set.wait_for_state(SetState::kHealthy);
  set.complete_scrub();
  set.verify_set();
}

TEST_F(VolatileWriteTest, UnflushedHomeWriteOfALostSessionIsRepeated) {
  SimulatedDisk& disk = set.get_disk(home.member_index);
  bool is_written = false;
  set.get_cluster().add_observer([&](SimulatedDisk& source, const OperationInfo& operation) {
    is_written |= &source == &disk && operation.is_write() && operation.first_block == home.disk_block;
  });
  disk.set_delay_function([&](const OperationInfo& operation) {
    return is_written && operation.operation == DiskOperation::kFlush ? 50ms : 0ms;
  });
  set.require_ok(set.write_blocks(volume, kDamagedBlock));
  ASSERT_TRUE(set.get_scheduler().run_until([&] { return is_written; }, 1s));
  // The controller receives the write's reply meanwhile.
  set.run_for(1ms);
  disk.set_delay_function(nullptr);
  disk.get_media().discard_volatile_writes();
  disk.reset_connections();
  set.wait_until_destaged();
  EXPECT_EQ(set.find_home(volume, kDamagedBlock).disk_block, home.disk_block);
  set.complete_scrub();
  EXPECT_EQ(set.get_status().members[home.member_index].checksum_error_count, 0);
  set.verify_set();
}

}  // namespace
}  // namespace ecvol::simulator
