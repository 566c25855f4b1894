// Clients' and operators' operations run on the thread that renews the lease, and arrive in bursts.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

// The parameters are the CPU time of one operation in microseconds, and whether the burst first waits for the lease.
class OperationBurstTest : public testing::TestWithParam<std::tuple<int, bool>> {};

INSTANTIATE_TEST_SUITE_P(Costs, OperationBurstTest, testing::Combine(testing::Values(100, 15'000), testing::Bool()));

TEST_P(OperationBurstTest, DoesNotDelayTheLease) {
  const Duration cost = std::chrono::microseconds(std::get<0>(GetParam()));
  TestSet set(3, 2);
  set.create_volume("volume", kBlockSize);
  const Duration lease_duration = set.get_cluster().get_options().engine.lease_duration;
  Scheduler& scheduler = set.get_scheduler();
  if (std::get<1>(GetParam())) {
    set.set_delay_function([end_time = scheduler.get_time() + lease_duration * 5 / 4, &scheduler](
                               const OperationInfo&) { return std::max(end_time - scheduler.get_time(), 0ns); });
    set.run_for(lease_duration);
  }

  std::optional<TimePoint> checkpoint_time;
  uint64_t checkpoint_count = 0;
  Duration max_interval{};
  size_t started_count = 0;
  const auto run_operation = [&](size_t index) -> Task<Result<std::vector<VolumeInfo>>> {
    return set.get_controller().list_volumes([&, index](const VolumeView&) {
      EXPECT_EQ(index, started_count++);
      const uint64_t count = set.get_status().counters.at("checkpoints");
      if (std::exchange(checkpoint_count, count) != count || !checkpoint_time) checkpoint_time = get_time();
      scheduler.spend_time(cost);
      max_interval = std::max(max_interval, get_time() - *checkpoint_time);
      return true;
    });
  };
  std::vector<Task<Result<std::vector<VolumeInfo>>>> operations;
  while (operations.size() * cost < 4 * lease_duration) operations.push_back(run_operation(operations.size()));
  for (const Result<std::vector<VolumeInfo>>& volumes : scheduler.run_task(run_all(std::move(operations))))
    ASSERT_EQ(volumes.status(), Status());
  EXPECT_LT(max_interval, lease_duration * 2 / 3);
}

Task<Status> list_names(Controller& controller, VolumeFilter filter) {
  co_return (co_await controller.list_volume_names(std::move(filter))).status();
}

Task<Status> find_volume(Controller& controller, const size_t* started_list_count) {
  const Result<VolumeInfo> volume = co_await controller.get_volume_info("volume");
  EXPECT_LT(*started_list_count, 10U);
  co_return volume.status();
}

TEST(ListBurstTest, OperationOnOneVolumeDoesNotWaitForTheQueuedLists) {
  TestSet set(3, 2);
  set.create_volume("volume", kBlockSize);
  size_t started_count = 0;
  const VolumeFilter spend_time = [&](const VolumeView&) {
    ++started_count;
    set.get_scheduler().spend_time(2ms);
    return true;
  };
  std::vector<Task<Status>> operations;
  while (operations.size() < 100) operations.push_back(list_names(set.get_controller(), spend_time));
  operations.push_back(find_volume(set.get_controller(), &started_count));
  EXPECT_EQ(set.get_scheduler().run_task(run_all_checked(std::move(operations))), Status());
}

TEST(AttributeUpdateBurstTest, EveryUpdateOfSeveralBatchesIsCommittedOnce) {
  constexpr int kUpdateCount = 1000;
  TestSet set(3, 2);
  set.create_volume("volume", kBlockSize);
  const auto increment_count = [](VolumeInfo& volume) {
    std::string& count = volume.attributes.try_emplace("count", "0").first->second;
    count = std::to_string(std::stoi(count) + 1);
    return Status();
  };
  std::vector<Task<Status>> updates;
  updates.reserve(kUpdateCount);
  for (int index = 0; index < kUpdateCount; ++index)
    updates.push_back(set.get_controller().update_volume_attributes("volume", increment_count));
  ASSERT_EQ(set.get_scheduler().run_task(run_all_checked(std::move(updates))), Status());
  set.restart_controller();
  EXPECT_EQ(set.call(set.get_controller().get_volume_info("volume"))->attributes.at("count"),
            std::to_string(kUpdateCount));
}

}  // namespace
}  // namespace ecvol::simulator
