// A pause of the controller, or of its whole machine, costs time and fails no request.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

// Parameters: whether the disks are paused together with the controller, and the number of absent members.
class PauseTest : public testing::TestWithParam<std::tuple<bool, uint32_t>> {
 protected:
  static void pause_processes(TestSet& set, Duration duration) {
    const auto set_paused = [&](bool is_paused) {
      set.get_cluster().set_controller_paused(set.get_node(), is_paused);
      if (!std::get<0>(GetParam())) return;
      for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.set_paused(is_paused);
    };
    set_paused(true);
    set.run_for(duration);
    set_paused(false);
  }
};

TEST_P(PauseTest, FailsNoRequestAndDisconnectsNoDisk) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    TestSet set(4, 2, seed);
    set.create_full_volume();
    for (uint32_t index = 0; index < std::get<1>(GetParam()); ++index) set.remove_member(index);
    const uint64_t disconnect_count = set.get_status().counters.at("disconnects");
    // The I/O timeout is 450 ms. The second pause of a pair begins before the requests of the first have completed.
    for (const Duration duration : {200ms, 400ms, 600ms, 5000ms}) {
      SCOPED_TRACE(fmt::format("seed={} duration={} s", seed, to_seconds(duration)));
      set.start_load(16, 200us);
      set.run_for(10ms);
      pause_processes(set, duration);
      set.run_for(50us);
      pause_processes(set, duration);
      set.run_for(10ms);
      const TestSet::LoadReport report = set.stop_load();
      EXPECT_GT(report.max_latency, duration * 3 / 2) << "no request spans both pauses";
      EXPECT_EQ(report.error_count, 0);
      EXPECT_EQ(set.get_status().counters.at("disconnects"), disconnect_count);
    }
    set.verify_volumes();
  }
}

INSTANTIATE_TEST_SUITE_P(, PauseTest, testing::Combine(testing::Bool(), testing::Values(0U, 2U)));

Task<Status> pause_after_delay(TestSet& set, Duration delay) {
  co_await sleep_for(delay);
  set.get_cluster().set_controller_paused(set.get_node(), true);
  co_await sleep_for(1s);
  set.get_cluster().set_controller_paused(set.get_node(), false);
  co_return Status();
}

// The commands wait for the journal, for an earlier change of the catalog, and for a checkpoint.
TEST(PausedCommandTest, PauseFailsNoCommand) {
  TestSet set(4, 2);
  // The disks answer only after the pause.
  const TimePoint answer_time = set.get_scheduler().get_time() + 1010ms;
  set.set_delay_function([&set, answer_time](const OperationInfo&) {
    return std::max(answer_time - set.get_scheduler().get_time(), Duration());
  });
  std::vector<Task<Status>> tasks;
  for (const char* const name : {"first", "second"})
    tasks.push_back(set.get_cluster().call_node(set.get_node(), set.get_controller().create_volume(name, kBlockSize)));
  tasks.push_back(set.get_cluster().call_node(set.get_node(), set.get_controller().start_scrub(1)));
  tasks.push_back(pause_after_delay(set, 2ms));
  EXPECT_EQ(set.get_scheduler().run_task(run_all(std::move(tasks))), std::vector<Status>(4));
}

TEST(PausedCommandTest, PauseDuringARecoveryFailsNoRequest) {
  TestSet set(4, 2);
  VolumeModel& volume = set.create_full_volume();
  set.crash_controller();
  set.set_delay_function([](const OperationInfo&) { return 2ms; });
  set.start_controller();
  set.wait_for_state(SetState::kRecovering);
  const auto result = set.start_request(volume, {RequestType::kRead, 0, kBlockSize});
  set.require_ok(set.get_scheduler().run_task(pause_after_delay(set, 1ms)));
  ASSERT_FALSE(result->has_value());
  set.run_for(1s);
  EXPECT_EQ(*result, Status());
}

// The controller resumes before the request's deadline, finds itself deposed, and is in its next recovery at that
// deadline.
TEST(PausedCommandTest, PauseInAnEarlierTermFailsNoRequest) {
  TestSet set(4, 2);
  VolumeModel& volume = set.create_full_volume();
  set.crash_controller();
  set.set_delay_function([](const OperationInfo&) { return 2ms; });
  set.start_controller();
  set.wait_for_state(SetState::kRecovering);
  Node& paused_node = set.get_node();
  const TimePoint deadline = set.get_scheduler().get_time() + set.get_cluster().get_options().engine.io_timeout;
  const auto result = set.start_request(volume, {RequestType::kRead, 0, kBlockSize});
  set.run_for(1ms);
  set.get_cluster().set_controller_paused(paused_node, true);
  set.start_controller();
  set.wait_for_state(SetState::kRecovering);
  const uint64_t successor_term = set.get_status().term;
  set.crash_controller();
  set.select_node(paused_node);
  set.run_for(deadline - 135ms - set.get_scheduler().get_time());
  set.get_cluster().set_controller_paused(paused_node, false);
  set.run_for(134ms);
  ASSERT_EQ(set.get_status().state, SetState::kRecovering);
  ASSERT_GT(set.get_status().term, successor_term);
  ASSERT_FALSE(result->has_value());
  set.run_for(1s);
  EXPECT_EQ(*result, Status());
}

// Member 0 of a 2+1 set is absent, and member 1 has the fault.
class PausedOutageTest : public testing::Test {
 protected:
  PausedOutageTest() { set.remove_member(0); }

  // Returns with a paused controller that has already failed a request in the outage.
  void pause_during_outage() {
    set.get_disk(1).power_off();
    set.run_for(200ms);
    ASSERT_FALSE(set.read_blocks(volume, 0).ok());
    set_paused(true);
  }
  void set_paused(bool is_paused) { set.get_cluster().set_controller_paused(set.get_node(), is_paused); }
  void start_requests() {
    for (const RequestType type : {RequestType::kRead, RequestType::kWrite, RequestType::kWriteZeroes})
      results.push_back(set.start_request(volume, {type, results.size() * kBlockSize, kBlockSize}));
  }
  void resume_and_expect_success() {
    set_paused(false);
    set.run_for(1s);
    for (const auto& result : results) EXPECT_EQ(*result, Status());
  }

  TestSet set{2, 1};
  VolumeModel& volume = set.create_full_volume();
  std::vector<std::shared_ptr<std::optional<Status>>> results;
};

TEST_F(PausedOutageTest, RequestsSucceedIfTheOutageHasEndedDuringThePause) {
  pause_during_outage();
  set.get_disk(1).power_on();
  set.run_for(1s);
  start_requests();
  resume_and_expect_success();
}

// The NBD server dates a request in a stalled socket from the start of that stall.
TEST_F(PausedOutageTest, QueuedReadSucceedsIfTheOutageHasEndedDuringThePause) {
  pause_during_outage();
  set.get_disk(1).power_on();
  set.run_for(1s);
  set_paused(false);
  std::vector<uint8_t> buffer(kBlockSize);
  Volume& handle = *set.get_node().open_volumes.at(volume.name).handle;
  EXPECT_EQ(set.call(handle.read_bytes(0, buffer, /*queue_duration=*/1s)), Status());
}

TEST_F(PausedOutageTest, PauseDuringAReconnectionFailsNoRequest) {
  set.get_disk(1).power_off();
  set.run_for(5ms);
  start_requests();
  set.run_for(5ms);
  set_paused(true);
  set.get_disk(1).power_on();
  set.run_for(1s);
  resume_and_expect_success();
}

TEST_F(PausedOutageTest, RequestsFailAtOnceAgainIfTheOutageContinues) {
  pause_during_outage();
  set.run_for(1s);
  set_paused(false);
  set.run_for(set.get_cluster().get_options().engine.absence_timeout + 1ms);
  start_requests();
  set.run_for(5ms);
  for (const auto& result : results) EXPECT_TRUE(absl::IsUnavailable(result->value_or(Status())));
}

TEST(StarvedThreadTest, FailsNoRequest) {
  constexpr uint64_t kLength = 128 * kKiB;
  ClusterOptions options = make_cluster_options(4, 2);
  options.separate_destage_thread_count = 3;
  TestSet set(options);
  VolumeModel& volume = set.create_full_volume();
  for (size_t index = 0; index < set.get_node().executors.size(); ++index) {
    SCOPED_TRACE(fmt::format("executor_index={}", index));
    // The bound on a request's duration omits the time in which the controller counts as paused.
    set.get_cluster().set_controller_paused(set.get_node(), true);
    for (SimulatedExecutor* executor : set.get_node().executors)
      executor->set_paused(executor == set.get_node().executors[index]);
    // The writes overfill the journal, and the reads begin after the lease has ended.
    std::vector<std::shared_ptr<std::optional<Status>>> results;
    for (const RequestType type : {RequestType::kWrite, RequestType::kRead}) {
      for (uint64_t count = 0; count < 200; ++count)
        results.push_back(set.start_request(volume, {type, count * kLength % (volume.size - kLength), kLength}));
      set.run_for(3 * options.engine.io_timeout / 2);
    }
    set.get_cluster().set_controller_paused(set.get_node(), false);
    set.run_for(options.engine.io_timeout);
    EXPECT_EQ(std::ranges::count_if(results, [](const auto& result) { return *result != Status(); }), 0);
    set.wait_until_destaged();
  }
  EXPECT_EQ(set.get_status().counters.at("disconnects"), 0);
  set.verify_set();
}

TEST(PauseDuringOutageTest, DoesNotPostponeTheError) {
  TestSet set(4, 2);
  VolumeModel& volume = set.create_full_volume();
  for (const uint32_t index : {0, 1, 2}) set.get_disk(index).set_paused(true);
  set.run_for(200ms);
  const auto result = set.start_request(volume, {RequestType::kWrite, 0, kBlockSize});
  set.run_for(100ms);
  EXPECT_FALSE(result->has_value());
  set.get_cluster().set_controller_paused(set.get_node(), true);
  set.run_for(2s);
  set.get_cluster().set_controller_paused(set.get_node(), false);
  set.run_for(5ms);
  ASSERT_TRUE(result->has_value());
  EXPECT_TRUE(absl::IsUnavailable(**result));
  for (const uint32_t index : {0, 1, 2}) set.get_disk(index).set_paused(false);
  set.verify_set();
}

// The resumed controller loses its sessions before it reads the new term. An error would reach the guest, whereas
// kAborted makes the client reconnect to the successor.
TEST(PauseWithTakeoverTest, AbortsRequestsAndFailsNone) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    TestSet set(4, 2, seed);
    VolumeModel& volume = set.create_full_volume();
    Node& old_node = set.get_node();
    std::vector<std::shared_ptr<std::optional<Status>>> results;
    for (uint64_t index = 0; index < 32; ++index) {
      const RequestType type = index % 2 == 0 ? RequestType::kRead : RequestType::kWrite;
      results.push_back(set.start_request(volume, {type, index * kBlockSize, kBlockSize}));
      set.run_for(10us);
    }
    set.get_cluster().set_controller_paused(old_node, true);
    set.start_controller();
    set.wait_for_state(SetState::kHealthy);
    for (SimulatedDisk& disk : set.get_cluster().get_disks()) {
      disk.reset_connections();
      disk.set_delay_function([](const OperationInfo&) { return Duration(5ms); });
    }
    set.run_for(1s);
    set.get_cluster().set_controller_paused(old_node, false);
    set.run_for(1s);
    size_t aborted_count = 0;
    for (const auto& result : results) {
      ASSERT_TRUE(result->has_value());
      aborted_count += absl::IsAborted(**result) ? 1 : 0;
      EXPECT_TRUE((*result)->ok() || absl::IsAborted(**result)) << **result;
    }
    EXPECT_GT(aborted_count, 0);
    set.verify_set();
  }
}

}  // namespace
}  // namespace ecvol::simulator
