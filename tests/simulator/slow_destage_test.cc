// Overload in which every disk is slow.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

// The tenant's bound on a write's duration knows only commits, so this writes to the volume itself.
Task<Status> write_random_blocks(Controller& controller, TimePoint end_time, Duration& max_latency) {
  const Result<std::shared_ptr<Volume>> volume = co_await controller.open_volume("volume");
  ECVOL_CO_RETURN_IF_ERROR(volume.status());
  const std::vector<uint8_t> data(kBlockSize, 1);
  while (get_time() < end_time) {
    const uint64_t block = Executor::get_current().get_random() % ((*volume)->get_size() / kBlockSize);
    const TimePoint start_time = get_time();
    ECVOL_CO_RETURN_IF_ERROR(co_await (*volume)->write_bytes(block * kBlockSize, data));
    max_latency = std::max(max_latency, get_time() - start_time);
  }
  co_return Status{};
}

TEST(SlowDestageTest, WritesWaitWhileAFullJournalDrains) {
  ClusterOptions options = make_cluster_options(4, 2);
  options.stripe_area_size = 2 * kMiB;
  TestSet set(options);
  set.require_ok(set.call(set.get_controller().create_volume("volume", set.get_status().free_bytes)));
  set.set_delay_function([](const OperationInfo& operation) {
    return operation.traffic_class == TrafficClass::kDestage ? Duration(25ms) : Duration();
  });
  Duration max_latency{};
  std::vector<Task<Status>> writers;
  while (writers.size() < 8)
    writers.push_back(write_random_blocks(set.get_controller(), set.get_scheduler().get_time() + 3s, max_latency));
  EXPECT_EQ(set.get_scheduler().run_task(run_all_checked(std::move(writers))), Status());
  EXPECT_GT(max_latency, options.engine.io_timeout);
}

// No destage runs, so only the commits show that the set makes progress.
TEST(SlowJournalTest, WritesWaitBehindOtherVolumesWithoutErrors) {
  constexpr uint64_t kWriteSize = 4 * kBlockSize;
  constexpr uint64_t kWriteCount = 16;
  ClusterOptions options = make_cluster_options(3, 2);
  options.stripe_area_size = 2 * kMiB;
  options.format.segment_count = 512;
  options.engine.destage_delay = 10s;
  options.separate_destage_thread_count = 1;
  TestSet set(options);
  std::vector<VolumeModel*> volumes;
  for (int index = 0; index < 12; ++index) {
    volumes.push_back(&set.create_volume(fmt::format("volume{}", index), kWriteCount * kWriteSize));
    set.fill_volume(*volumes.back());
  }
  set.get_tenant().permit_long_rounds();
  set.set_delay_function(
      [&](const OperationInfo& operation) { return set.is_data_record_write(operation) ? Duration(25ms) : 0ns; });
  std::vector<std::shared_ptr<std::optional<Status>>> results;
  for (VolumeModel* volume : volumes) {
    for (uint64_t index = 0; index < kWriteCount; ++index)
      results.push_back(set.start_request(*volume, {RequestType::kWrite, index * kWriteSize, kWriteSize}));
  }
  const TimePoint start_time = set.get_scheduler().get_time();
  ASSERT_TRUE(set.get_scheduler().run_until(
      [&] { return std::ranges::all_of(results, [](const auto& result) { return result->has_value(); }); }, 5s));
  EXPECT_EQ(std::ranges::count_if(results, [](const auto& result) { return !(*result)->ok(); }), 0);
  EXPECT_GT(set.get_scheduler().get_time() - start_time, 2 * options.engine.io_timeout);
  set.set_delay_function(nullptr);
  set.verify_set();
}

}  // namespace
}  // namespace ecvol::simulator
