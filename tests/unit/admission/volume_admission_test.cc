#include "admission/volume_admission.h"

#include <gmock/gmock.h>

#include "base/task_group.h"
#include "unit/admission/virtual_time_executor.h"

namespace ecvol {
namespace {

struct TestVolume {
  std::shared_ptr<VolumeStatistics> statistics = std::make_shared<VolumeStatistics>();
  std::shared_ptr<VolumeAdmission> admission;
  std::vector<size_t> started_indexes;
  size_t submitted_count = 0;
  size_t running_count = 0;
};

class VolumeAdmissionTest : public testing::Test {
 protected:
  void TearDown() override {
    for (TestVolume& entry : volumes) entry.admission->set_limits({});
    executor.advance_time(1h);
    EXPECT_EQ(requests.get_task_count(), 0U);
  }

  TestVolume& add_volume() {
    TestVolume& added = volumes.emplace_back();
    added.admission = std::make_shared<VolumeAdmission>(pools, added.statistics);
    return added;
  }

  void submit_requests(TestVolume& target, size_t count, RequestDemand demand = {RequestKind::kWrite, kBlockSize}) {
    for (size_t index = 0; index < count; ++index)
      requests.spawn(run_request(target, target.submitted_count++, demand));
  }

  Task<> run_request(TestVolume& target, size_t index, RequestDemand demand) {
    co_await target.admission->wait_for_admission(demand, &target);
    target.admission->start_request(demand);
    target.started_indexes.push_back(index);
    ++target.running_count;
    if (latency != 0s) co_await sleep_for(latency);
    --target.running_count;
    target.admission->finish_request(demand, latency, true);
  }

  static constexpr RequestDemand kSmallRead = {RequestKind::kRead, kBlockSize};
  VirtualTimeExecutor executor;
  std::shared_ptr<ExecutorAdmission> pools = std::make_shared<ExecutorAdmission>();
  std::deque<TestVolume> volumes;
  TestVolume& volume = add_volume();
  Duration latency{};
  TaskGroup requests;
};

TEST_F(VolumeAdmissionTest, RequestsWithoutLimitStartAtOnce) {
  submit_requests(volume, 1000);
  EXPECT_EQ(volume.started_indexes.size(), 1000U);
}

TEST_F(VolumeAdmissionTest, WaitCountsIfItBeganSoonAfterAFailure) {
  volume.admission->start_request(kSmallRead);
  volume.admission->finish_request(kSmallRead, 3s, /*is_successful=*/false);
  for (const auto& [delay, expected_duration] : {std::pair(1s, 2s), {5s, 0s}}) {
    executor.advance_time(delay);
    const TimePoint arrival_time = get_time();
    executor.advance_time(2s);
    EXPECT_EQ(volume.admission->get_queue_duration(arrival_time), expected_duration);
  }
}

TEST_F(VolumeAdmissionTest, IopsLimitAllowsOneBurstAndThenTheRate) {
  volume.admission->set_limits({.max_iops = 1000});
  submit_requests(volume, 5000);
  EXPECT_NEAR(volume.started_indexes.size(), 100, 1);
  executor.advance_time(2s);
  EXPECT_NEAR(volume.started_indexes.size(), 2100, 2);
  EXPECT_NEAR(volume.statistics->limited_nanoseconds.get_value(), 2e9, 1e7);
  EXPECT_EQ(volume.statistics->overloaded_nanoseconds.get_value(), 0U);
}

// Sends one request at a time, like a connection, and counts the bytes that are admitted within 10 s.
Task<> read_continuously(VolumeAdmission& admission, bool is_snapshot, uint64_t& byte_count) {
  const RequestDemand demand{RequestKind::kRead, is_snapshot ? 256 * kKiB : kBlockSize};
  for (const TimePoint end_time = get_time() + 10s; get_time() < end_time; byte_count += demand.length) {
    if (is_snapshot) co_await admission.wait_for_snapshot_share(demand, [] { return false; });
    co_await admission.wait_for_admission(demand, &byte_count);
    if (!is_snapshot) admission.record_volume_use();
  }
}

TEST_F(VolumeAdmissionTest, SnapshotGetsHalfOfTheLimitBesideAGuestAndAllOfItAlone) {
  volume.admission->set_limits({.max_bytes_per_second = 10 * kMiB});
  uint64_t guest_size = 0;
  uint64_t snapshot_size = 0;
  requests.spawn(read_continuously(*volume.admission, /*is_snapshot=*/false, guest_size));
  requests.spawn(read_continuously(*volume.admission, /*is_snapshot=*/true, snapshot_size));
  executor.advance_time(12s);
  EXPECT_NEAR(guest_size, 50 * kMiB, 2 * kMiB);
  EXPECT_NEAR(std::exchange(snapshot_size, 0), 50 * kMiB, 2 * kMiB);
  requests.spawn(read_continuously(*volume.admission, /*is_snapshot=*/true, snapshot_size));
  executor.advance_time(12s);
  EXPECT_NEAR(snapshot_size, 100 * kMiB, 2 * kMiB);
}

TEST_F(VolumeAdmissionTest, RequestsLargerThanTheBurstPassAtTheRate) {
  volume.admission->set_limits({.max_bytes_per_second = kMiB});
  submit_requests(volume, 20, {RequestKind::kWrite, kMiB});
  executor.advance_time(10s);
  EXPECT_EQ(volume.started_indexes.size(), 11U);
}

TEST_F(VolumeAdmissionTest, BandwidthLimitCountsUpToOneMiBOfEachTrim) {
  for (const auto& [length, expected_count] : {std::pair{256 * kKiB, 41U}, {kGiB, 11U}}) {
    TestVolume& trimmed_volume = add_volume();
    trimmed_volume.admission->set_limits({.max_bytes_per_second = kMiB});
    submit_requests(trimmed_volume, 100, {RequestKind::kZero, length});
    executor.advance_time(10s);
    EXPECT_EQ(trimmed_volume.started_indexes.size(), expected_count);
  }
}

TEST_F(VolumeAdmissionTest, NewRequestDoesNotOvertakeWaitingOnesAfterTheLimitIsRemoved) {
  volume.admission->set_limits({.max_iops = 1});
  submit_requests(volume, 3);
  volume.admission->set_limits({});
  submit_requests(volume, 1);
  executor.advance_time(RateLimiter::kBurstDuration);
  EXPECT_THAT(volume.started_indexes, testing::ElementsAre(0, 1, 2, 3));
}

TEST_F(VolumeAdmissionTest, NewLimitDoesNotChargeForEarlierRequests) {
  volume.admission->set_limits({.max_iops = 1000});
  submit_requests(volume, 1, {RequestKind::kWrite, kMiB});
  volume.admission->set_limits({.max_bytes_per_second = 1});
  submit_requests(volume, 1);
  EXPECT_EQ(volume.started_indexes.size(), 2U);
}

TEST_F(VolumeAdmissionTest, WriteDoesNotWaitBehindTheReadsOfItsVolume) {
  latency = 1s;
  submit_requests(volume, 1000, kSmallRead);
  submit_requests(volume, 1);
  EXPECT_EQ(volume.started_indexes.size(), 257U);
  EXPECT_EQ(volume.started_indexes.back(), 1000U);
}

TEST_F(VolumeAdmissionTest, ReadsAndWritesTakeTokensInArrivalOrder) {
  volume.admission->set_limits({.max_iops = 1});
  for (int round = 0; round < 2; ++round) {
    submit_requests(volume, 2, kSmallRead);
    submit_requests(volume, 2);
  }
  executor.advance_time(10s);
  EXPECT_THAT(volume.started_indexes, testing::ElementsAre(0, 1, 2, 3, 4, 5, 6, 7));
}

TEST_F(VolumeAdmissionTest, LightVolumeDoesNotWaitForAHeavyOne) {
  latency = 1s;
  submit_requests(volume, 10'000, kSmallRead);
  EXPECT_EQ(volume.running_count, 256U);
  TestVolume& light_volume = add_volume();
  submit_requests(light_volume, 16, kSmallRead);
  EXPECT_EQ(light_volume.running_count, 16U);
}

TEST_F(VolumeAdmissionTest, HeavyVolumesConvergeToEqualShares) {
  latency = 1s;
  submit_requests(volume, 10'000, kSmallRead);
  for (int index = 0; index < 3; ++index) submit_requests(add_volume(), 10'000, kSmallRead);
  executor.advance_time(3500ms);
  for (const TestVolume& entry : volumes) EXPECT_NEAR(entry.running_count, 64, 1);
  EXPECT_EQ(volume.statistics->overloaded_nanoseconds.get_value(), 3'000'000'000U);
}

TEST_F(VolumeAdmissionTest, ReadCapacityFollowsTheLatency) {
  latency = 1ms;
  submit_requests(volume, 50'000, kSmallRead);
  executor.advance_time(10ms);
  EXPECT_EQ(volume.running_count, 2048U);
  latency = 1s;
  executor.advance_time(10s);
  EXPECT_EQ(volume.running_count, 256U);
}

TEST_F(VolumeAdmissionTest, RecentWriteShortensTheQueueOfReads) {
  latency = 5ms;
  pools->read_scheduler->record_write();
  submit_requests(volume, 50'000, kSmallRead);
  executor.advance_time(ReadScheduler::kRecentWriteDuration / 2);
  EXPECT_EQ(volume.running_count, 64U);
  executor.advance_time(ReadScheduler::kRecentWriteDuration);
  EXPECT_EQ(volume.running_count, 2048U);
}

TEST_F(VolumeAdmissionTest, GuestsReadsDoNotWaitBehindABackupOfTheirVolume) {
  latency = 5ms;
  submit_requests(volume, 128, {RequestKind::kRead, 256 * kKiB, /*is_background=*/true});
  const size_t background_count = volume.running_count;
  EXPECT_LT(background_count, 128U);
  submit_requests(volume, 64, kSmallRead);
  EXPECT_EQ(volume.running_count, background_count + 64);
}

TEST_F(VolumeAdmissionTest, BackgroundReadsYieldOnlyToRecentWrites) {
  executor.set_utilization(0.8);
  latency = 5ms;
  pools->read_scheduler->record_write();
  submit_requests(volume, 50'000, {RequestKind::kRead, kBlockSize, /*is_background=*/true});
  executor.advance_time(ReadScheduler::kRecentWriteDuration / 2);
  EXPECT_EQ(volume.running_count, 8U);
  executor.advance_time(ReadScheduler::kRecentWriteDuration);
  EXPECT_EQ(volume.running_count, 2048U);
}

TEST_F(VolumeAdmissionTest, BackgroundReadsBesideWritesFollowTheThreadsUtilization) {
  latency = 5ms;
  submit_requests(volume, 50'000, {RequestKind::kRead, kBlockSize, /*is_background=*/true});
  for (const auto& [utilization, expected_count] : {std::pair(0.1, 64U), {0.8, 8U}, {0.6, 64U}}) {
    executor.set_utilization(utilization);
    for (int count = 0; count < 20; ++count) {
      pools->read_scheduler->record_write();
      executor.advance_time(10ms);
    }
    EXPECT_EQ(volume.running_count, expected_count) << utilization;
  }
}

TEST_F(VolumeAdmissionTest, TrimsAreBoundedAndDoNotDelayReads) {
  latency = 1s;
  submit_requests(volume, 10'000, {RequestKind::kZero, 32 * kMiB});
  EXPECT_EQ(volume.running_count, 8192U);
  TestVolume& reader = add_volume();
  submit_requests(reader, 256, kSmallRead);
  EXPECT_EQ(reader.running_count, 256U);
}

}  // namespace
}  // namespace ecvol
