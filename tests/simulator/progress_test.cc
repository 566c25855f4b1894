// Writes and takeovers make progress despite late callbacks, a slow disk or an overload. All times are virtual.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

ClusterOptions use_default_timeouts(ClusterOptions options) {
  options.engine = {.rebuild_window_size = options.engine.rebuild_window_size};
  return options;
}

void set_post_delay(Node& node, Duration delay) {
  for (SimulatedExecutor* executor : node.executors) executor->set_post_delay(delay);
}

// Runs until a controller serves, selects it, and returns the elapsed time in seconds.
double measure_takeover_seconds(TestSet& set) {
  const TimePoint start_time = set.get_scheduler().get_time();
  set.wait_until([&](const SetStatus&) {
    for (Node* node : set.get_cluster().get_running_nodes()) {
      if (!is_serving(node->controller->get_status())) continue;
      set.select_node(*node);
      return true;
    }
    return false;
  });
  return to_seconds(set.get_scheduler().get_time() - start_time);
}

TEST(ProgressTest, LateFragmentIsResentAfterACommitPrecededTheRetryLoop) {
  constexpr Duration kFragmentDelay = 80ms;
  for (uint64_t seed = 0; seed < 4; ++seed) {
    TestSet set(3, 2, seed);
    VolumeModel& volume = set.create_volume("volume", kBlockSize);
    ASSERT_TRUE(set.write_blocks(volume, 0).ok());
    set.wait_until_destaged();
    // The record commits before the retry loop receives the notification of its append.
    set_post_delay(set.get_node(), 2ms);
    ASSERT_TRUE(set.write_blocks(volume, 0).ok());
    set_post_delay(set.get_node(), 0ns);
    set.wait_until_destaged();

    uint32_t fragment_count = 0;
    set.set_delay_function([&](const OperationInfo& operation) {
      return set.is_data_record_write(operation) && ++fragment_count == 1 ? kFragmentDelay : 0ns;
    });
    const auto result = set.start_request(volume, {RequestType::kWrite, 0, kBlockSize});
    set.run_for(kFragmentDelay / 2);
    EXPECT_GT(fragment_count, 3) << "seed " << seed;
    EXPECT_EQ(*result, Status()) << "seed " << seed;
    set.set_delay_function(nullptr);
    set.verify_set();
  }
}

TEST(ProgressTest, TwoStandbysTakeOverDespiteASlowDisk) {
  for (const bool is_offline : {true, false}) {
    for (uint64_t seed = 0; seed < 6; ++seed) {
      TestSet set(use_default_timeouts(make_cluster_options(2, 1, seed)));
      ASSERT_TRUE(set.write_blocks(set.create_volume("volume", kBlockSize), 0).ok());
      if (is_offline) set.require_ok(set.call(set.get_controller().set_disk_offline(0)));
      set.get_disk(0).set_delay_function([](const OperationInfo&) { return Duration(600ms); });
      set.get_cluster().start_controller();
      set.run_for(2s);
      set.crash_controller();
      set.start_controller();
      EXPECT_LT(measure_takeover_seconds(set), 10) << "seed " << seed << ", is_offline " << is_offline;
      set.verify_volumes();
    }
  }
}

struct SlowDiskCase {
  uint32_t data_count = 0;
  uint32_t parity_count = 0;
  bool is_other_disk_cut_off = false;
};

// Returns a set whose member 1 is slow and in sync, and its standby. In some runs the writes get that member left out.
std::pair<std::unique_ptr<TestSet>, Node*> make_set_with_slow_member(const SlowDiskCase& parameters, Duration latency,
                                                                     uint64_t first_seed) {
  for (uint64_t seed = first_seed;; seed += 100) {
    ECVOL_CHECK(seed < 2000, seed);
    auto set = std::make_unique<TestSet>(
        use_default_timeouts(make_cluster_options(parameters.data_count, parameters.parity_count, seed)));
    VolumeModel& volume = set->create_full_volume();
    if (parameters.is_other_disk_cut_off) set->remove_member(2);
    Node& standby = set->get_cluster().start_controller();
    set->run_for(1s);
    set->get_disk(1).set_delay_function([=](const OperationInfo&) { return latency; });
    // Otherwise the controller crashes before the standby has completed a slow read.
    if (seed % 2 == 0) set->fill_volume(volume);
    if (set->get_status().members[1].state == MemberState::kInSync) return {std::move(set), &standby};
  }
}

TEST(ProgressTest, SlowDiskInSyncDoesNotDelayATakeover) {
  uint64_t seed = 0;
  for (const SlowDiskCase& parameters : {SlowDiskCase{2, 1, false}, {4, 2, false}, {3, 2, true}}) {
    for (const Duration latency : {40ms, 100ms, 300ms, 600ms, 850ms}) {
      SCOPED_TRACE(fmt::format("data_count={} latency={} s", parameters.data_count, to_seconds(latency)));
      const auto [owned_set, standby] = make_set_with_slow_member(parameters, latency, ++seed);
      TestSet& set = *owned_set;
      set.crash_controller();
      set.select_node(*standby);
      EXPECT_LT(measure_takeover_seconds(set), 2);
      set.start_load();
      set.run_for(5s);
      const TestSet::LoadReport report = set.stop_load();
      EXPECT_EQ(report.error_count, 0);
      EXPECT_LT(to_seconds(report.max_latency), 2);
      set.get_disk(1).set_delay_function(nullptr);
      set.get_disk(2).power_on();
      set.verify_set();
    }
  }
}

TEST(ProgressTest, RecoveryWaitsForASlowDiskThatItNeeds) {
  TestSet set(use_default_timeouts(make_cluster_options(2, 1)));
  VolumeModel& volume = set.create_full_volume();
  ASSERT_TRUE(set.write_blocks(volume, 0).ok());
  set.crash_controller();
  const Layout layout = read_superblock(set.get_disk(0))->layout;
  // Member 0 cannot prove that it has shown all its fragments, so member 1 is one of the k witnesses (J7).
  set.get_disk(0).get_media().set_media_error(layout.get_segment_offset(layout.segment_count - 1) / kBlockSize);
  set.get_disk(1).set_delay_function([](const OperationInfo&) { return Duration(600ms); });
  set.start_controller();
  set.run_for(1500ms);
  Node& standby = set.get_cluster().start_controller();
  EXPECT_LT(measure_takeover_seconds(set), 10);
  EXPECT_EQ(standby.controller->get_status().counters.at("takeovers"), 0);
  set.verify_volumes();
}

TEST(ProgressTest, RecoveryWaitsForASlowDiskWhileAnotherCatchesUp) {
  TestSet set(use_default_timeouts(make_cluster_options(2, 1)));
  VolumeModel& volume = set.create_full_volume();
  set.remove_member(0);
  set.fill_volume(volume);
  set.wait_until_destaged();
  set.crash_controller();
  set.get_disk(0).power_on();
  // Members 0 and 2 suffice for the journal scan, but the dirty rows of member 0 cannot be decoded without member 1.
  set.get_disk(1).set_delay_function([](const OperationInfo&) { return Duration(300ms); });
  set.start_controller();
  EXPECT_FALSE(set.get_scheduler().run_until([&] { return set.get_status().state == SetState::kUnavailable; }, 5s));
  set.verify_volumes();
}

TEST(ProgressTest, PreemptedStandbyLeavesNoPromiseOnAnOfflineDisk) {
  uint64_t strict_seed_count = 0;
  for (uint64_t seed = 0; seed < 16; ++seed) {
    TestSet set(3, 2, seed);
    set.require_ok(set.call(set.get_controller().set_disk_offline(3)));
    set.run_for(20ms);
    const uint64_t old_term = read_superblock(set.get_disk(3))->promised_term;
    set.crash_controller();
    Node& other_node = set.get_cluster().start_controller();
    set.start_controller();
    // A disk may answer a preempted standby by closing the connection. That looks like a failure of the disk, so the
    // standby's next attempt includes every member.
    const auto has_failed_attempt = [&] {
      return other_node.controller->get_status().outage_cause == OutageCause::kTakeoverFailed ||
             set.get_status().outage_cause == OutageCause::kTakeoverFailed;
    };
    const bool may_include_offline_disk = set.get_scheduler().run_until(has_failed_attempt, 500ms);
    strict_seed_count += may_include_offline_disk ? 0 : 1;
    if (may_include_offline_disk) set.run_for(500ms);
    measure_takeover_seconds(set);
    // No controller reads an offline disk, so a higher promise there would stay unnoticed until it is online.
    const uint64_t promised_term = read_superblock(set.get_disk(3))->promised_term;
    const uint64_t term = set.get_status().term;
    EXPECT_TRUE(promised_term == old_term || (may_include_offline_disk && promised_term == term)) << "seed " << seed;
    set.require_ok(set.call(set.get_controller().set_disk_online(3, "")));
    set.wait_for_state(SetState::kHealthy);
    EXPECT_EQ(set.get_status().term, term) << "seed " << seed;
  }
  EXPECT_GT(strict_seed_count, 0);
}

TEST(ProgressTest, RecoveryStopsWaitingForASlowJournalScan) {
  ClusterOptions options = use_default_timeouts(make_cluster_options(3, 2));
  options.format.segment_count = 512;
  options.stripe_area_size = 2 * kMiB;
  options.engine.destage_delay = 60s;
  TestSet set(options);
  // The records stay in the journal, so the scan of one member takes many round trips.
  set.fill_volume(set.create_volume("volume", set.get_status().free_bytes));
  set.crash_controller();
  set.get_disk(1).set_delay_function([](const OperationInfo&) { return Duration(850ms); });
  set.start_controller();
  EXPECT_LT(measure_takeover_seconds(set), 10);
  set.verify_volumes();
  set.get_disk(1).set_delay_function(nullptr);
  set.verify_volumes();
}

TEST(ProgressTest, OverloadedWritesOutlastTheIoTimeoutWithoutErrors) {
  // Whole blocks wait in the lane's queue. Partial writes of one block wait for each other.
  for (const uint64_t length : {32 * kKiB, uint64_t{512}}) {
    TestSet set(2, 1);
    VolumeModel& volume = set.create_volume("volume", 32 * kKiB);
    set.fill_volume(volume);
    set.set_delay_function(
        [&](const OperationInfo& operation) { return set.is_data_record_write(operation) ? Duration(20ms) : 0ns; });
    std::vector<std::shared_ptr<std::optional<Status>>> results(64);
    for (auto& result : results) result = set.start_request(volume, {RequestType::kWrite, 0, length});
    const auto is_finished = [&] {
      return std::ranges::all_of(results, [](const auto& result) { return result->has_value(); });
    };
    EXPECT_FALSE(set.get_scheduler().run_until(is_finished, 2 * set.get_cluster().get_options().engine.io_timeout));
    ASSERT_TRUE(set.get_scheduler().run_until(is_finished, 30s));
    for (const auto& result : results) ASSERT_EQ(*result, Status()) << "length " << length;
    set.set_delay_function(nullptr);
    set.verify_set();
  }
}

}  // namespace
}  // namespace ecvol::simulator
