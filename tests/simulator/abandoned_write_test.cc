// Writes whose connection the client has closed. The tenant's history checks every read.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

class AbandonedWriteTest : public testing::Test {
 protected:
  void SetUp() override { set.require_ok(set.write_blocks(volume, 0, 2)); }

  void abandon_write(Duration arrival_delay) {
    set.start_request(volume, {RequestType::kWrite, 0, 2 * kBlockSize, arrival_delay});
    set.run_for(1ms);
  }
  uint64_t get_counter(const std::string& name) { return set.get_scheduler().get_counters()[name]; }

  TestSet set{3, 2};
  VolumeModel& volume = set.create_volume("volume", 16 * kBlockSize);
};

TEST_F(AbandonedWriteTest, LateWriteNeverOverwritesALaterOne) {
  abandon_write(100ms);
  set.require_ok(set.write_blocks(volume, 0));
  set.run_for(200ms);
  set.verify_volumes();
  EXPECT_EQ(get_counter("late_writes.discarded"), 1U);
}

TEST_F(AbandonedWriteTest, LateWriteNeverFollowsARead) {
  abandon_write(100ms);
  set.require_ok(set.read_blocks(volume, 1));
  set.run_for(200ms);
  set.verify_volumes();
  EXPECT_EQ(get_counter("late_writes.discarded"), 1U);
}

TEST_F(AbandonedWriteTest, ReadWaitsForAWriteThatHasStarted) {
  set.set_delay_function(
      [this](const OperationInfo& operation) { return set.is_data_record_write(operation) ? 50ms : 0ms; });
  abandon_write(0ms);
  set.require_ok(set.read_blocks(volume, 0));
  set.run_for(200ms);
  set.verify_volumes();
  EXPECT_EQ(get_counter("late_writes.started"), 1U);
}

}  // namespace
}  // namespace ecvol::simulator
