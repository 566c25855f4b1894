// Behavior that depends on a network's round trip, or on which machines reach each other.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

constexpr uint64_t kFreeAreaSize = 512 * kMiB;

struct ZeroingReport {
  uint64_t request_count = 0;
  uint64_t disconnect_count = 0;
};

// Rebuilds a member of a set without volumes onto a disk that takes `round_trip`, plus `block_duration` for each block
// that it zeroes.
ZeroingReport rebuild_free_area(Duration round_trip, Duration block_duration) {
  ClusterOptions options = make_cluster_options(2, 1);
  options.stripe_area_size = kFreeAreaSize;
  options.format.extent_stripe_count = 128;
  TestSet set(options);
  set.remove_member(0);
  ZeroingReport report;
  set.replace_member(0).set_delay_function([&](const OperationInfo& operation) {
    if (operation.operation != DiskOperation::kWriteZeroes) return round_trip;
    ++report.request_count;
    return round_trip + static_cast<int64_t>(operation.block_count) * block_duration;
  });
  set.wait_for_state(SetState::kHealthy);
  report.disconnect_count = set.get_status().members[0].disconnect_count;
  set.set_delay_function(nullptr);
  return report;
}

// A 10+2 set with the journal segments of the smallest disks.
ClusterOptions make_small_segment_options() {
  ClusterOptions options = make_cluster_options(10, 2);
  options.format.segment_size = 128 * kKiB;
  options.format.max_request_size = 4 * kMiB;
  options.stripe_area_size = kMiB;
  return options;
}

TEST(NetworkTest, LargeWriteCommitsSeveralSegmentsOfPayloadInEachRoundTrip) {
  constexpr Duration kRoundTrip = 8ms;
  const ClusterOptions options = make_small_segment_options();
  TestSet set(options);
  VolumeModel& volume = set.create_full_volume();
  set.set_delay_function([&](const OperationInfo&) { return kRoundTrip; });
  const auto result = set.start_request(volume, {RequestType::kWrite, 0, options.format.max_request_size});
  set.run_for(kRoundTrip * (options.format.max_request_size / options.format.segment_size) / 3);
  EXPECT_EQ(*result, Status());
  set.set_delay_function(nullptr);
  set.verify_set();
}

TEST(NetworkTest, LargeWriteOutlastsTheTimeoutWhileItsPartsCommit) {
  ClusterOptions options = make_cluster_options(4, 2);
  options.format = {
      .data_count = 4, .parity_count = 2, .segment_size = 2 * kMiB, .segment_count = 96, .state_log_size = kMiB};
  options.engine = {};
  options.stripe_area_size = 12 * kMiB;
  TestSet set(options);
  VolumeModel& volume = set.create_volume("volume", 32 * kMiB);
  ASSERT_EQ(set.write_blocks(volume, 0, volume.size / kBlockSize), Status());
  set.wait_until_destaged();
  set.set_delay_function([&](const OperationInfo& operation) {
    return set.is_data_record_write(operation) ? Duration(500ms) : Duration();
  });
  const TimePoint start_time = set.get_scheduler().get_time();
  // The tenant's model sees only whole writes commit, and would report this one as late.
  const std::shared_ptr<Volume> handle = *set.call(set.get_controller().open_volume("volume"));
  const std::vector<uint8_t> data(volume.size, 1);
  EXPECT_EQ(set.get_scheduler().run_task(run_on(handle->get_executor(), handle->write_bytes(0, data))), Status());
  EXPECT_GE(set.get_scheduler().get_time() - start_time, options.engine.io_timeout);
  set.set_delay_function(nullptr);
}

TEST(NetworkTest, RecoveryCopiesAFullWindowIntoOneSegment) {
  const ClusterOptions options = make_small_segment_options();
  TestSet set(options);
  VolumeModel& volume = set.create_full_volume();
  set.set_delay_function([](const OperationInfo&) { return Duration(1ms); });
  set.start_request(volume, {RequestType::kWrite, 0, options.format.max_request_size});
  // All fragments of the first window reach the disks, and the controller gets no reply.
  for (uint32_t index = 0; index < set.get_cluster().get_member_count(); ++index)
    set.get_disk(index).set_link_state(set.get_node().host, LinkState::kRepliesBlocked);
  bool has_written_fragment = false;
  set.get_cluster().add_observer([&](SimulatedDisk&, const OperationInfo& operation) {
    has_written_fragment |= set.is_data_record_write(operation);
  });
  ASSERT_TRUE(set.get_scheduler().run_until([&] { return has_written_fragment; }, 1s));
  set.run_for(Scheduler::kMaxStall);
  set.crash_controller();
  set.set_delay_function(nullptr);
  std::map<std::string, uint64_t> copied_block_counts;
  set.get_cluster().add_observer([&](SimulatedDisk& disk, const OperationInfo& operation) {
    if (set.is_data_record_write(operation)) copied_block_counts[disk.get_name()] += operation.block_count;
  });
  set.restart_controller();
  EXPECT_GE(set.get_status().counters.at("copied_records"), 4);
  for (const auto& [name, block_count] : copied_block_counts)
    EXPECT_LE(block_count * kBlockSize, options.format.segment_size) << name;
  set.verify_set();
}

TEST(NetworkTest, RebuildZeroesFreeExtentsInLongRangesDespiteTheRoundTrip) {
  const uint64_t window_count = kFreeAreaSize / make_cluster_options(2, 1).engine.rebuild_window_size;
  EXPECT_LT(rebuild_free_area(3ms, {}).request_count, window_count / 8);
}

TEST(NetworkTest, DiskThatZeroesAtTheSpeedOfDataKeepsItsSession) {
  EXPECT_EQ(rebuild_free_area(1ms, 20us).disconnect_count, 0);
}

TEST(NetworkTest, StandbyTakesOverFromAControllerThatSeesTooFewMembersInSync) {
  TestSet set(limit_rebuild_rate(make_cluster_options(3, 2), 20s));
  set.create_full_volume();
  set.remove_member(0);
  set.replace_member(0);
  const HostId old_host = set.get_node().host;
  set.start_controller();
  set.run_for(300ms);
  for (const uint32_t index : {1, 2}) set.get_disk(index).set_link_state(old_host, LinkState::kCutOff);
  set.run_for(1s);
  ASSERT_EQ(set.get_status().state, SetState::kRebuilding) << describe_status(set.get_status());
  set.verify_volumes();
}

TEST(NetworkTest, StandbyLeavesTheSetToAControllerThatSeesEnoughMembers) {
  TestSet set(3, 2);
  set.create_full_volume();
  Node& standby = set.get_cluster().start_controller();
  for (const uint32_t index : {1, 2}) set.get_disk(index).set_link_state(set.get_node().host, LinkState::kCutOff);
  set.run_for(2s);
  EXPECT_EQ(standby.controller->get_status().counters.at("takeovers"), 0);
  set.verify_volumes();
}

// The engine sees a request only after its payload, and those ahead of it on the connection, have been transferred.
TEST(NetworkTest, ErrorsOfAnOutageLeaveTimeForThePayloadTransfer) {
  // The times are a tenth of the defaults: P4's 5 s, and 32 MiB at 22 MB/s.
  constexpr Duration kReplyBound = 500ms;
  constexpr Duration kTransferDuration = 150ms;
  // With five unreachable members, the lease ends too. A rebuilding member leaves a quorum for the checkpoints.
  for (const auto& [paused_count, is_rebuilding] : {std::pair{3U, false}, {5U, false}, {2U, true}}) {
    SCOPED_TRACE(fmt::format("paused_count={}", paused_count));
    TestSet set(limit_rebuild_rate(make_cluster_options(4, 2), 5s));
    const uint64_t size = set.get_cluster().get_options().format.max_request_size;
    VolumeModel& unallocated = set.create_volume("unallocated", kBlockSize);
    VolumeModel& volume = set.create_volume("volume", 3 * size);
    set.fill_volume(volume);
    set.wait_until_destaged();
    if (is_rebuilding) {
      set.remove_member(5);
      set.replace_member(5);
    }
    std::vector<std::shared_ptr<std::optional<Status>>> results;
    for (uint32_t index = 0; index < paused_count; ++index) set.get_disk(index).set_paused(true);
    // Before the controller has noticed the outage, after that, and after the first writes have failed.
    for (const Duration delay : {0ms, 100ms, 200ms}) {
      set.run_for(delay);
      for (const Request& request : {Request{RequestType::kWrite, 0, size},
                                     {RequestType::kWrite, 0, 512},
                                     {RequestType::kWrite, size, 512},
                                     {RequestType::kRead, 0, kBlockSize},
                                     {RequestType::kRead, 2 * size, size},
                                     {RequestType::kGetAllocation, 0, size}}) {
        results.push_back(set.start_request(volume, request));
      }
      results.push_back(set.start_request(unallocated, {RequestType::kWrite, 0, kBlockSize}));
      set.run_for(kReplyBound - kTransferDuration);
      for (size_t index = 0; index < results.size(); ++index) ASSERT_TRUE(results[index]->has_value()) << index;
    }
    EXPECT_TRUE(std::ranges::any_of(results, [](const auto& result) { return !(*result)->ok(); }));
    for (uint32_t index = 0; index < paused_count; ++index) set.get_disk(index).set_paused(false);
    set.verify_set();
  }
}

TEST(NetworkTest, RequestKeepsItsWholeTimeoutWithoutAnOutage) {
  ClusterOptions options = make_cluster_options(2, 1);
  options.engine.absence_timeout = options.engine.io_timeout;
  TestSet set(options);
  VolumeModel& volume = set.create_full_volume();
  set.run_for(options.engine.io_timeout);
  const Duration latency = options.engine.io_timeout * 17 / 20;
  set.set_delay_function([&](const OperationInfo& operation) {
    return set.is_data_record_write(operation) || set.is_in_stripe_area(operation) ? latency : 0ns;
  });
  EXPECT_EQ(set.read_blocks(volume, 1), Status());
  EXPECT_EQ(set.write_blocks(volume, 0), Status());
  set.set_delay_function(nullptr);
}

TEST(NetworkTest, LargestRequestsFinishInTimeDespiteTheRoundTrip) {
  ClusterOptions options = make_cluster_options(4, 2);
  options.format = {
      .data_count = 4, .parity_count = 2, .segment_size = 2 * kMiB, .segment_count = 96, .state_log_size = kMiB};
  options.engine = {};
  options.stripe_area_size = 12 * kMiB;
  TestSet set(options);
  VolumeModel& volume = set.create_volume("volume", 32 * kMiB);
  // Small writes limit the parts that a large write of their lane has in flight. A controller has at most six lanes
  // here, and two rounds of ids put two volumes in each.
  std::vector<VolumeModel*> small_volumes(11);
  for (size_t index = 0; index < small_volumes.size(); ++index)
    small_volumes[index] = &set.create_volume(fmt::format("small{}", index), kBlockSize);
  const auto measure_seconds = [&](RequestType type, Duration round_trip) {
    set.set_delay_function([=](const OperationInfo&) { return round_trip; });
    const TimePoint start_time = set.get_scheduler().get_time();
    const auto result = set.start_request(volume, {type, 0, volume.size});
    while (!set.get_scheduler().run_until([&] { return result->has_value(); }, 9ms)) {
      for (VolumeModel* other : small_volumes) set.start_request(*other, {RequestType::kWrite, 0, kBlockSize});
    }
    EXPECT_EQ(*result, Status());
    set.set_delay_function(nullptr);
    return to_seconds(set.get_scheduler().get_time() - start_time);
  };
  // Half of P4's 5 s remains for the client's transfer.
  EXPECT_LT(measure_seconds(RequestType::kWrite, 30ms), 2.5);
  set.wait_until_destaged();
  set.restart_controller();
  EXPECT_LT(measure_seconds(RequestType::kRead, 200ms), 2.5);
}

TEST(NetworkTest, NewStandbyOfAHealthySetUnderLoadReportsNoOutage) {
  TestSet set(3, 2);
  set.create_full_volume();
  set.start_load();
  Random& random = set.get_scheduler().get_random();
  // Only a standby reads superblocks, so its reads of the disks end several checkpoints apart.
  set.set_delay_function([&](const OperationInfo& operation) {
    return !operation.is_write() && operation.first_block == 0 ? random.draw_duration(0ms, 15ms) : Duration();
  });
  for (int attempt = 0; attempt < 20; ++attempt) {
    Node& standby = set.get_cluster().start_controller();
    const auto is_unavailable = [&] { return standby.controller->get_status().state == SetState::kUnavailable; };
    EXPECT_FALSE(set.get_scheduler().run_until(is_unavailable, 100ms)) << standby.controller->get_status().reason;
    set.get_cluster().crash_controller(standby);
  }
  set.stop_load();
}

}  // namespace
}  // namespace ecvol::simulator
