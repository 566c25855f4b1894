// A member that is replaced while p others are out of sync is recorded as absent only later (A4).
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

// The simulated disk fails the run if a window writes a block that has an outstanding home write.
TEST(LateAbsenceRecordTest, RebuildOverlapsNoHomeWriteFromBeforeTheRecord) {
  ClusterOptions options = make_cluster_options(3, 1);
  options.engine.absence_timeout = 200ms;
  options.engine.spare_timeout = 1min;
  TestSet set(options);
  VolumeModel& volume = set.create_volume("volume", 64 * kBlockSize);
  set.fill_volume(volume);
  set.wait_until_destaged();
  set.remove_member(3);
  set.run_for(100ms);
  // Member 0 dies while it holds home writes, which then wait for its successor.
  uint64_t held_write_count = 0;
  set.get_disk(0).set_delay_function([&](const OperationInfo& operation) {
    held_write_count += operation.is_write() && set.is_in_volume_area(operation) ? 1 : 0;
    return operation.is_write() && set.is_in_stripe_area(operation) ? Duration(1min) : Duration();
  });
  set.fill_volume(volume);
  set.run_for(50ms);
  ASSERT_GT(held_write_count, 0);
  const uint64_t backlog_bytes = set.get_status().destage_backlog_bytes;
  ASSERT_GT(backlog_bytes, 0);
  set.get_disk(0).power_off();
  set.get_disk(3).power_on();
  set.set_repairs_held(true);
  SimulatedDisk& disk = set.replace_member(0, {.accept_data_loss = true});
  disk.set_delay_function([&](const OperationInfo& operation) {
    const bool is_home_write = operation.traffic_class == TrafficClass::kDestage && set.is_in_stripe_area(operation);
    return is_home_write ? Duration(150ms) : Duration();
  });
  for (const uint32_t member : {1, 2, 3}) {
    set.get_disk(member).set_delay_function([](const OperationInfo& operation) {
      return operation.is_write() && operation.first_block * kBlockSize < kStateLogOffset ? Duration(20ms) : Duration();
    });
  }
  ASSERT_EQ(set.get_status().destage_backlog_bytes, backlog_bytes) << "the home writes are no longer held";
  set.set_repairs_held(false);
  set.wait_until([](const SetStatus& status) {
    return status.members[0].is_reachable &&
           (!status.members[0].rebuild || status.members[0].rebuild->cursor_bytes > 0);
  });
  set.run_for(500ms);
}

}  // namespace
}  // namespace ecvol::simulator
