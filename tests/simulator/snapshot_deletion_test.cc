// The deletion of many snapshots at once stalls no other volume.
#include "simulator/snapshot_set.h"

namespace ecvol::simulator {
namespace {

// The parameter says whether the volume is deleted too. Otherwise the oldest snapshot goes last, and frees all logs.
class MassDeletionTest : public testing::TestWithParam<bool> {};

TEST_P(MassDeletionTest, KeepsTheLatencyOfAnotherVolumeBounded) {
  constexpr int kSnapshotCount = 60;
  constexpr Duration kBlockDuration = 2us;
  ClusterOptions options = SnapshotSet::make_options();
  // Each log takes 8 MiB of each disk.
  options.format.extent_stripe_count = 1024;
  options.stripe_area_size = 640 * kMiB;
  SnapshotSet set(options);
  Controller& controller = set.get_controller();
  const uint64_t free_bytes = set.get_status().free_bytes;
  set.require_ok(set.call(controller.create_volume("db", kBlockSize)));
  VolumeModel& database = set.get_tenant().add_volume("db", kBlockSize);
  set.fill_volume(database);
  for (int index = 0; index < kSnapshotCount; ++index) {
    set.require_ok(set.call(controller.create_snapshots(fmt::format("s{}", index), {"db"}, 1)));
    set.fill_volume(database);
  }
  set.wait_until_destaged();
  set.get_node().open_volumes.erase("db");
  const Duration zeroing_duration = set.get_status().snapshot_bytes / kBlockSize / 4 * kBlockDuration;

  // Each disk serves its requests in turn, and needs as long for zeros as for data.
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) {
    disk.set_delay_function([&, idle_time = TimePoint()](const OperationInfo& info) mutable -> Duration {
      const TimePoint now = set.get_scheduler().get_time();
      if (!set.is_in_stripe_area(info)) return std::max(idle_time, now) - now;
      idle_time = std::max(idle_time, now) + info.block_count * kBlockDuration;
      return idle_time - now;
    });
  }
  set.start_load();
  const TimePoint start_time = set.get_scheduler().get_time();
  if (GetParam()) {
    set.require_ok(set.call(controller.delete_volume("db", /*deletes_snapshots=*/true)));
  } else {
    for (int index = kSnapshotCount - 1; index >= 0; --index)
      set.require_ok(set.call(controller.delete_snapshots(fmt::format("s{}", index), {"db"})));
  }
  set.wait_until_freed();
  const TestSet::LoadReport report = set.stop_load();
  EXPECT_GT(set.get_scheduler().get_time() - start_time, zeroing_duration);
  EXPECT_EQ(report.error_count, 0);
  EXPECT_LT(report.max_latency, zeroing_duration / 10);
  EXPECT_EQ(set.get_status().free_bytes, free_bytes - (GetParam() ? 0 : set.get_status().extent_bytes));
  set.verify_volumes();
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutTheVolume, MassDeletionTest, testing::Bool());

}  // namespace
}  // namespace ecvol::simulator
