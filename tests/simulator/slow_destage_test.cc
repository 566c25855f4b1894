// Overload in which every disk is slow.
#include <gtest/gtest.h>

#include "engine/session/timeouts.h"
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

// The longest wait varies with the schedule, so only the longer delays ensure that it exceeds the I/O timeout.
TEST(SlowDestageTest, WritesWaitWhileAFullJournalDrains) {
  ClusterOptions options = make_cluster_options(4, 2);
  options.stripe_area_size = 2 * kMiB;
  Duration max_latency{};
  for (const Duration delay : {25ms, 40ms, 55ms}) {
    SCOPED_TRACE(fmt::format("delay={} s", to_seconds(delay)));
    TestSet set(options);
    set.require_ok(set.call(set.get_controller().create_volume("volume", set.get_status().free_bytes)));
    set.set_delay_function([delay](const OperationInfo& operation) {
      return operation.traffic_class == TrafficClass::kDestage ? delay : Duration();
    });
    std::vector<Task<Status>> writers;
    while (writers.size() < 8)
      writers.push_back(write_random_blocks(set.get_controller(), set.get_scheduler().get_time() + 3s, max_latency));
    EXPECT_EQ(set.get_scheduler().run_task(run_all_checked(std::move(writers))), Status());
  }
  EXPECT_GT(max_latency, options.engine.io_timeout);
}

// Queues so many writes that one round over the volumes outlasts io_timeout. No destage runs, so only the commits show
// that the set makes progress.
class SlowJournalTest : public testing::Test {
 protected:
  using WriteResult = std::shared_ptr<std::optional<Status>>;
  static constexpr uint64_t kWriteSize = 4 * kBlockSize;
  static constexpr uint64_t kWriteCount = 16;  // Of each volume.
  static constexpr uint64_t kVolumeCount = 12;

  SlowJournalTest() {
    std::vector<VolumeModel*> volumes;
    for (uint64_t index = 0; index < kVolumeCount; ++index) {
      volumes.push_back(&set_.create_volume(fmt::format("volume{}", index), kWriteCount * kWriteSize));
      set_.fill_volume(*volumes.back());
    }
    set_.get_tenant().permit_long_rounds();
    set_.set_delay_function(
        [this](const OperationInfo& operation) { return set_.is_data_record_write(operation) ? record_delay_ : 0ns; });
    for (VolumeModel* volume : volumes) {
      for (uint64_t index = 0; index < kWriteCount; ++index)
        results_.push_back(set_.start_request(*volume, {RequestType::kWrite, index * kWriteSize, kWriteSize}));
    }
  }

  static ClusterOptions make_options() {
    ClusterOptions options = make_cluster_options(3, 2);
    options.stripe_area_size = 2 * kMiB;
    options.format.segment_count = 512;
    options.engine.destage_delay = 10s;
    options.separate_destage_thread_count = 1;
    return options;
  }
  static bool is_finished(const WriteResult& result) { return result->has_value(); }
  bool wait_for_writes() {
    return set_.get_scheduler().run_until([this] { return std::ranges::all_of(results_, is_finished); }, 5s);
  }
  void expect_outage_to_end_overdue_writes(std::initializer_list<uint32_t> lost_members) {
    set_.run_for(io_timeout_);
    EXPECT_FALSE(std::ranges::all_of(results_, is_finished));
    for (const uint32_t index : lost_members) set_.get_disk(index).power_off();
    set_.wait_for_state(SetState::kUnavailable);
    set_.run_for(2ms);
    EXPECT_TRUE(std::ranges::all_of(results_, is_finished));
  }

  TestSet set_{make_options()};
  const Duration io_timeout_ = set_.get_cluster().get_options().engine.io_timeout;
  Duration record_delay_ = 25ms;
  std::vector<WriteResult> results_;
};

TEST_F(SlowJournalTest, WritesWaitBehindOtherVolumesWithoutErrors) {
  const TimePoint start_time = set_.get_scheduler().get_time();
  ASSERT_TRUE(wait_for_writes());
  EXPECT_EQ(std::ranges::count_if(results_, [](const auto& result) { return !(*result)->ok(); }), 0);
  EXPECT_GT(set_.get_scheduler().get_time() - start_time, 2 * io_timeout_);
  set_.set_delay_function(nullptr);
  set_.verify_set();
}

TEST_F(SlowJournalTest, OnlyOneOverdueWriteOfAVolumePolls) {
  set_.run_for(io_timeout_);
  const auto& executor =
      static_cast<SimulatedExecutor&>(set_.call(set_.get_controller().open_volume("volume0")).value()->get_executor());
  const uint64_t callback_count = executor.get_callback_count();
  constexpr uint64_t kPollCount = 100;
  set_.run_for(kPollCount * Timeouts(set_.get_cluster().get_options().engine).expiry_check_interval);
  ASSERT_GT(results_.size() - std::ranges::count_if(results_, is_finished), 5 * kVolumeCount);
  EXPECT_LT(executor.get_callback_count() - callback_count, 3 * kPollCount * kVolumeCount);
  set_.set_delay_function(nullptr);
  ASSERT_TRUE(wait_for_writes());
}

TEST_F(SlowJournalTest, OutageThatHasEndedFailsNoWrite) {
  // The first round then outlasts the I/O timeout.
  record_delay_ = 60ms;
  set_.run_for(10ms);
  for (const uint32_t index : {0, 1, 2}) set_.get_disk(index).power_off();
  set_.wait_for_state(SetState::kUnavailable);
  for (const uint32_t index : {0, 1, 2}) set_.get_disk(index).power_on();
  set_.run_for(io_timeout_ * 10 / 9);
  EXPECT_FALSE(std::ranges::all_of(results_, is_finished));
  set_.set_delay_function(nullptr);
  ASSERT_TRUE(wait_for_writes());
  EXPECT_EQ(std::ranges::count_if(results_, [](const auto& result) { return !(*result)->ok(); }), 0);
  set_.verify_set();
}

TEST_F(SlowJournalTest, OutageWithAQuorumEndsOverdueWrites) {
  set_.set_repairs_held(true);
  set_.remove_member(0);
  set_.replace_member(0);
  expect_outage_to_end_overdue_writes({1, 2});
  set_.set_delay_function(nullptr);
}

TEST_F(SlowJournalTest, OutageBetweenTwoExpiryChecksEndsOverdueWrites) {
  set_.run_for(io_timeout_);
  EXPECT_FALSE(std::ranges::all_of(results_, is_finished));
  for (const uint32_t index : {0, 1, 2}) set_.get_disk(index).reset_connections();
  set_.run_for(record_delay_);
  EXPECT_TRUE(std::ranges::all_of(results_, is_finished));
  set_.set_delay_function(nullptr);
}

// The resumed controller loses its sessions before it reads the new term.
TEST_F(SlowJournalTest, TakeoverDuringAPauseAbortsOverdueWritesAndFailsNone) {
  set_.run_for(io_timeout_);
  Node& old_node = set_.get_node();
  set_.get_cluster().set_controller_paused(old_node, true);
  set_.set_delay_function(nullptr);
  set_.start_controller();
  set_.wait_for_state(SetState::kHealthy);
  for (SimulatedDisk& disk : set_.get_cluster().get_disks()) disk.reset_connections();
  set_.set_delay_function([](const OperationInfo&) { return Duration(5ms); });
  set_.get_cluster().set_controller_paused(old_node, false);
  ASSERT_TRUE(wait_for_writes());
  EXPECT_GT(std::ranges::count_if(results_, [](const auto& result) { return absl::IsAborted(**result); }), 0);
  for (const WriteResult& result : results_) ASSERT_TRUE((*result)->ok() || absl::IsAborted(**result)) << **result;
  set_.set_delay_function(nullptr);
  set_.verify_set();
}

TEST_F(SlowJournalTest, OutageEndsOverdueWritesAsSoonAsItIsNoticed) {
  expect_outage_to_end_overdue_writes({0, 1, 2});
  for (const uint32_t index : {0, 1, 2}) set_.get_disk(index).power_on();
  set_.set_delay_function(nullptr);
  set_.verify_set();
}

}  // namespace
}  // namespace ecvol::simulator
