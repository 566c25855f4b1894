// Deep queues of large reads are answered within the bound of P4. The times are virtual, and a tenth of the defaults.
#include <gtest/gtest.h>

#include <algorithm>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

constexpr Duration kReplyBound = 500ms;
constexpr uint64_t kReadSize = 1536 * kKiB;  // The engine reads it in three parts.
constexpr size_t kQueueDepth = 32;

using RequestResult = std::shared_ptr<std::optional<Status>>;

ClusterOptions make_large_request_options() {
  ClusterOptions options = make_cluster_options(4, 2);
  options.format.max_request_size = kReadSize;
  options.format.segment_size = 256 * kKiB;
  options.stripe_area_size = kMiB;
  return options;
}

// Each disk serves its reads of the stripe area one after the other, and takes `block_duration` for each block.
void limit_read_rate(TestSet& set, Duration block_duration) {
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) {
    disk.set_delay_function([&set, block_duration, idle_time = TimePoint()](const OperationInfo& operation) mutable {
      if (operation.is_write() || !set.is_in_stripe_area(operation)) return Duration();
      const TimePoint now = set.get_scheduler().get_time();
      idle_time = std::max(idle_time, now) + static_cast<int64_t>(operation.block_count) * block_duration;
      return idle_time - now;
    });
  }
}

// Queues kQueueDepth requests at once. Like the NBD server at a connection's memory limit, it starts a request only
// while fewer than `window_size` are in progress. Returns the results of those that end within `timeout`.
std::vector<Status> run_queue(TestSet& set, VolumeModel& volume, Request request, size_t window_size,
                              Duration timeout = kReplyBound) {
  const TimePoint deadline = set.get_scheduler().get_time() + timeout;
  std::vector<RequestResult> running;
  std::vector<Status> results;
  while (results.size() < kQueueDepth && set.get_scheduler().get_time() < deadline) {
    while (running.size() < std::min(window_size, kQueueDepth - results.size()))
      running.push_back(set.start_request(volume, request));
    set.run_for(100us);
    std::erase_if(running, [&](const RequestResult& result) {
      if (result->has_value()) results.push_back(**result);
      return result->has_value();
    });
  }
  return results;
}

// The parameters are the duration of a block's read and the absence timeout. With the longer timeout, the backlog ends
// no session.
class SlowDiskQueueTest : public testing::TestWithParam<std::pair<Duration, Duration>> {};
INSTANTIATE_TEST_SUITE_P(Durations, SlowDiskQueueTest,
                         testing::Values(std::pair{20us, 100ms}, std::pair{200us, 100ms}, std::pair{500us, 100ms},
                                         std::pair{5000us, 100ms}, std::pair{500us, 400ms}, std::pair{1000us, 400ms}));

TEST_P(SlowDiskQueueTest, SlowDisksThatAnswerFailNoRead) {
  const auto [block_duration, absence_timeout] = GetParam();
  ClusterOptions options = make_large_request_options();
  options.engine.absence_timeout = absence_timeout;
  TestSet set(options);
  VolumeModel& volume = set.create_full_volume();
  limit_read_rate(set, block_duration);
  const bool is_overloaded = block_duration > 20us;
  if (is_overloaded) set.get_cluster().suspend_reply_bound_until(kNoDeadline);
  // The hedge delay adapts to the latency.
  for (int count = 0; count < 40; ++count) set.read_blocks(volume, 0, kReadSize / kBlockSize).IgnoreError();
  // The second queue meets the backlog of the first.
  for (int count = 0; count < 2; ++count) {
    const std::vector<Status> results =
        run_queue(set, volume, {RequestType::kRead, 0, kReadSize}, kQueueDepth, is_overloaded ? 1min : kReplyBound);
    ASSERT_EQ(results.size(), kQueueDepth);
    const bool had_outage = set.get_status().counters.at("disconnects") > 2;
    for (const Status& result : results)
      EXPECT_TRUE(result.ok() || (block_duration == 5000us && had_outage && absl::IsUnavailable(result))) << result;
  }
  set.set_delay_function(nullptr);
  set.get_cluster().suspend_reply_bound_until(set.get_scheduler().get_time());
  set.run_for(1s);
  set.verify_volumes();
}

TEST(DeepQueueTest, OutageEndsRequestsThatWaitForAdmissionWithinTheBound) {
  // Three members leave a lease and no quorum. Five leave neither. Two leave a quorum that includes a rebuilding
  // member.
  for (const uint32_t lost_count : {3, 5, 2}) {
    for (const size_t window_size : {size_t{2}, kQueueDepth}) {
      SCOPED_TRACE(fmt::format("lost_count={} window_size={}", lost_count, window_size));
      TestSet set(make_large_request_options());
      VolumeModel& volume = set.create_full_volume();
      if (lost_count == 2) {
        set.set_repairs_held(true);
        set.remove_member(5);
        set.replace_member(5);
      }
      const auto set_link_states = [&](LinkState state) {
        for (uint32_t index = 0; index < lost_count; ++index)
          set.get_disk(index).set_link_state(set.get_node().host, state);
      };
      set_link_states(LinkState::kCutOff);
      // The first queue starts before the controller has noticed the outage.
      for (int count = 0; count < 2; ++count) {
        const std::vector<Status> results = run_queue(set, volume, {RequestType::kRead, 0, kReadSize}, window_size);
        EXPECT_EQ(std::ranges::count(results, ErrorCode::kUnavailable, &Status::code), kQueueDepth);
      }
      set_link_states(LinkState::kOpen);
      set.wait_until(is_serving);
      set.set_repairs_held(false);
      set.verify_set();
    }
  }
}

TEST(DeepQueueTest, OutageEndsQueuedWritesAndUnallocatedReadsWithinTheBound) {
  for (const RequestType type : {RequestType::kWrite, RequestType::kRead}) {
    TestSet set(4, 2);
    VolumeModel& volume = set.create_volume("volume", 64 * kKiB);
    if (type == RequestType::kWrite) set.fill_volume(volume);
    for (uint32_t index = 0; index < 5; ++index) set.get_disk(index).set_paused(true);
    // A read of an unallocated range waits only for the lease, which has then ended.
    set.run_for(set.get_cluster().get_options().engine.lease_duration);
    const std::vector<Status> results = run_queue(set, volume, {type, 0, volume.size}, 2);
    EXPECT_EQ(std::ranges::count(results, ErrorCode::kUnavailable, &Status::code), kQueueDepth);
    for (uint32_t index = 0; index < 5; ++index) set.get_disk(index).set_paused(false);
    set.verify_set();
  }
}

// Four members accept records, but the third lost one cannot be recorded as absent, and so holds the tails.
TEST(DeepQueueTest, OutageEndsWritesToAFullJournalWithinTheBound) {
  TestSet set(4, 2);
  VolumeModel& volume = set.create_full_volume();
  set.set_repairs_held(true);
  for (const uint32_t index : {4, 5}) {
    set.remove_member(index);
    set.replace_member(index);
  }
  set.get_disk(0).power_off();
  const Request request{RequestType::kWrite, 0, 256 * kKiB};
  for (int count = 0; count < 1000 && set.get_status().counters["journal_space_waits"] == 0; ++count) {
    set.start_request(volume, request);
    set.run_for(10ms);
  }
  const std::vector<Status> results = run_queue(set, volume, request, 2);
  EXPECT_EQ(std::ranges::count(results, ErrorCode::kUnavailable, &Status::code), kQueueDepth);
  set.get_disk(0).power_on();
  set.wait_until(is_serving);
  set.run_for(100ms);
  EXPECT_EQ(set.write_blocks(volume, 0, 64), Status());
  set.set_repairs_held(false);
  set.verify_set();
}

}  // namespace
}  // namespace ecvol::simulator
