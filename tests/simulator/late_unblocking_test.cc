// A request whose outage ends shortly before the request would fail.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

// The write needs several commits, each on slow disks. The tenant fails the run at a late reply.
void write_unmapped_extent_after_outage(Duration outage_duration) {
  TestSet set(2, 1);
  VolumeModel& volume = set.create_volume("volume", 256 * kKiB);
  set.wait_until_destaged();
  set.set_delay_function([](const OperationInfo& operation) { return operation.is_write() ? 45ms : 0ms; });
  for (const uint32_t member : {0, 1}) set.get_disk(member).power_off();
  const auto result = set.start_request(volume, {RequestType::kWrite, 0, kBlockSize});
  set.run_for(outage_duration);
  for (const uint32_t member : {0, 1}) set.get_disk(member).power_on();
  set.run_for(1s);
  EXPECT_TRUE(result->has_value());
}

TEST(LateUnblockingTest, WriteMeetsTheBoundAfterAShortOrALongOutage) {
  for (const Duration duration : {50ms, 400ms}) write_unmapped_extent_after_outage(duration);
}

TEST(LateUnblockingTest, WriteMeetsTheBoundAfterAnOutageOfAnyDuration) {
  for (Duration duration = 50ms; duration < 400ms; duration += 10ms) write_unmapped_extent_after_outage(duration);
}

}  // namespace
}  // namespace ecvol::simulator
