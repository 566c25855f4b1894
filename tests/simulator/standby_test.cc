// A standby never lowers availability, and takes over when the controller cannot serve and it can.
#include <gtest/gtest.h>

#include "simulator/test_set.h"
#include "unit/base/known_bug.h"

namespace ecvol::simulator {
namespace {

// The parameter is the seed.
class StandbyTest : public testing::TestWithParam<uint64_t> {
 protected:
  // Between the lease duration and the absence timeout.
  void slow_down(uint32_t member) {
    set_.get_disk(member).set_delay_function([](const OperationInfo&) { return Duration(85ms); });
  }

  void start_rebuild(uint32_t member) {
    set_.remove_member(member);
    set_.replace_member(member);
  }

  void verify_standby_stays_passive() { verify_node_stays_passive(standby_); }

  void verify_node_stays_passive(const Node& node) {
    bool has_written = false;
    set_.get_cluster().add_observer([&](SimulatedDisk&, const OperationInfo& operation) {
      has_written |= operation.host == node.host && operation.is_write();
    });
    const uint64_t term = set_.get_status().term;
    set_.start_load(1, 50ms);
    set_.run_for(2s);
    set_.get_cluster().remove_last_observer();
    ASSERT_FALSE(has_written);
    EXPECT_EQ(set_.stop_load().error_count, 0);
    EXPECT_EQ(set_.get_status().term, term);
  }

  TestSet set_{limit_rebuild_rate(make_cluster_options(4, 2, GetParam()), 20s)};
  VolumeModel& volume_ = set_.create_full_volume();
  Node& standby_ = set_.get_cluster().start_controller();
};

INSTANTIATE_TEST_SUITE_P(Seeds, StandbyTest, testing::Range<uint64_t>(0, 3));

TEST_P(StandbyTest, LeavesAControllerWithTwoDeadDisksAndASlowOneAlone) {
  for (const uint32_t member : {0, 1}) set_.remove_member(member);
  slow_down(2);
  verify_standby_stays_passive();
}

// After a silence of the controller, the standby's last read of the slow member lacks a checkpoint that the others
// name.
TEST_P(StandbyTest, ReportsNoOutageBesideAControllerWithTwoDeadDisks) {
  const Duration lease_duration = make_cluster_options(4, 2).engine.lease_duration;
  Node& active = set_.get_node();
  for (const uint32_t member : {0, 1}) set_.remove_member(member);
  set_.get_disk(2).set_delay_function([&](const OperationInfo& operation) {
    return operation.host == standby_.host ? lease_duration / 5 : Duration();
  });
  set_.start_load();
  for (int pause_index = 0; pause_index < 40; ++pause_index) {
    for (const bool is_paused : {true, false}) {
      set_.get_cluster().set_controller_paused(active, is_paused);
      for (int step = 0; step < (is_paused ? 35 : 20); ++step) {
        set_.run_for(lease_duration / 50);
        const SetStatus status = standby_.controller->get_status();
        ASSERT_EQ(status.state, SetState::kStandby) << status.reason;
      }
    }
  }
  set_.stop_load();
}

TEST_P(StandbyTest, LeavesAControllerWithThreeSlowDisksAlone) {
  for (const uint32_t member : {0, 1, 2}) slow_down(member);
  verify_standby_stays_passive();
}

TEST_P(StandbyTest, LeavesAControllerWithOnlySlowDisksAlone) {
  set_.run_for(200ms);
  for (uint32_t member = 0; member < 6; ++member) slow_down(member);
  verify_standby_stays_passive();
}

// The standby's reads are fast, so only its failed takeovers show that the controller runs.
TEST_P(StandbyTest, StopsPreemptingAControllerWhoseWritesOutlastTheLease) {
  set_.get_cluster().suspend_reply_bound_until(kNoDeadline);
  set_.set_delay_function(
      [](const OperationInfo& operation) { return operation.is_write() ? Duration(85ms) : Duration(); });
  set_.run_for(10s);
  Node* other_node = &standby_;
  if (!set_.get_status().is_active) {
    other_node = &set_.get_node();
    set_.select_node(standby_);
  }
  ASSERT_TRUE(is_serving(set_.get_status()));
  ASSERT_NO_FATAL_FAILURE(verify_node_stays_passive(*other_node));

  set_.set_delay_function([](const OperationInfo&) { return Duration(); });
  set_.run_for(1s);
  set_.crash_controller();
  set_.select_node(*other_node);
  set_.run_for(2 * set_.get_cluster().get_options().engine.lease_duration);
  EXPECT_TRUE(is_serving(set_.get_status()));
}

TEST_P(StandbyTest, LeavesAControllerAloneThatIsCutOffFromAnotherDiskDuringARebuild) {
  start_rebuild(0);
  set_.run_for(100ms);
  set_.get_disk(1).set_link_state(set_.get_node().host, LinkState::kCutOff);
  set_.get_disk(2).set_link_state(standby_.host, LinkState::kCutOff);
  verify_standby_stays_passive();
}

TEST_P(StandbyTest, TakesOverFromAControllerThatHasLostMoreThanItself) {
  start_rebuild(0);
  for (const uint32_t member : {1, 2}) set_.get_disk(member).set_link_state(set_.get_node().host, LinkState::kCutOff);
  set_.select_node(standby_);
  set_.run_for(set_.get_cluster().get_options().engine.io_timeout);
  ASSERT_TRUE(is_serving(set_.get_status()));
  set_.verify_volumes();
}

TEST_P(StandbyTest, LeavesAControllerAloneWhoseOutageItCouldNotEnd) {
  const uint64_t term = set_.get_status().term;
  // With one seed all three disks fail their writes, and with the others some are dead.
  for (const uint32_t member : {0, 1, 2}) {
    if (member < GetParam()) {
      set_.remove_member(member);
    } else {
      set_.get_disk(member).set_write_error_code(member == 1 ? ErrorCode::kDataLoss : ErrorCode::kResourceExhausted);
      set_.get_disk(member).set_read_only(true);
    }
  }
  set_.wait_for_state(SetState::kUnavailable);
  set_.run_for(2s);
  EXPECT_TRUE(set_.get_status().is_active);
  set_.get_disk(2).set_read_only(false);
  set_.wait_until([](const SetStatus& status) { return is_serving(status) && status.state != SetState::kUnavailable; });
  EXPECT_EQ(set_.get_status().term, term);
  set_.verify_volumes();
}

TEST_P(StandbyTest, TwoStandbysTakeOverWithTwoDeadDisksAndASlowOne) {
  for (const uint32_t member : {0, 1}) set_.remove_member(member);
  set_.get_disk(2).set_delay_function(
      [](const OperationInfo& operation) { return operation.is_write() ? Duration(85ms) : Duration(); });
  Node& other_standby = set_.get_cluster().start_controller();
  set_.run_for(30ms);
  set_.crash_controller();
  const auto is_served = [&] {
    return is_serving(standby_.controller->get_status()) || is_serving(other_standby.controller->get_status());
  };
  for (int step = 0; step < 100 && !is_served(); ++step) set_.run_for(50ms);
  EXPECT_TRUE(is_served());
}

TEST_P(StandbyTest, TakesOverWithTwoUnwritableDisksAndOneThatReadsSlowly) {
  set_.get_disk(2).set_delay_function(
      [](const OperationInfo& operation) { return operation.is_write() ? Duration() : Duration(20ms); });
  for (const uint32_t member : {0, 1}) set_.get_disk(member).set_read_only(true);
  set_.run_for(200ms);
  set_.crash_controller();
  set_.select_node(standby_);
  set_.wait_until(is_serving);
  set_.verify_volumes();
}

TEST_P(StandbyTest, ReportsNoOtherControllerBetweenItsFailedAttempts) {
  set_.crash_controller();
  for (const uint32_t member : {0, 1, 2}) set_.get_disk(member).set_read_only(true);
  set_.select_node(standby_);
  set_.wait_for_state(SetState::kUnavailable);
  for (int step = 0; step < 100; ++step) {
    set_.run_for(5ms);
    ASSERT_TRUE(set_.get_status().reason.starts_with("takeover failed")) << set_.get_status().reason;
  }
  set_.get_disk(0).set_read_only(false);
  set_.wait_until(is_serving);
}

using Nodes = std::array<Node*, 2>;

// Expects that one of two standbys comes to serve, and that the other one sees that.
void expect_one_serving_rival(TestSet& set, const Nodes& nodes) {
  set.run_for(1500ms);
  uint64_t serving_count = 0;
  for (const Node* const node : nodes) {
    const SetStatus status = node->controller->get_status();
    EXPECT_TRUE(is_serving(status) || status.reason.ends_with("holds the lease")) << describe_status(status);
    serving_count += is_serving(status) ? 1 : 0;
  }
  EXPECT_EQ(serving_count, 1);
}

TEST(RivalStandbyTest, LateReservationDeposesNoControllerThatHasJustBegunToServe) {
  TestSet set(4, 2);
  const auto set_links = [&](const Node& node, LinkState state) {
    for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.set_link_state(node.host, state);
  };
  set.crash_controller();
  const Nodes nodes = {&set.get_cluster().start_controller(), &set.get_cluster().start_controller()};
  set.run_for(70ms);
  set.get_cluster().set_controller_paused(*nodes[0], true);
  // The second one decides first, but most of its reservations arrive after the first one's takeover.
  const auto is_reserved = [&](const SimulatedDisk& disk) { return disk.is_reserved_by(nodes[1]->host); };
  while (std::ranges::none_of(set.get_cluster().get_disks(), is_reserved)) set.run_for(1us);
  set_links(*nodes[1], LinkState::kCutOff);
  set.get_cluster().set_controller_paused(*nodes[0], false);
  set.select_node(*nodes[0]);
  set.wait_until(is_serving);
  set.run_for(10ms);
  set_links(*nodes[1], LinkState::kOpen);
  expect_one_serving_rival(set, nodes);
  EXPECT_GT(set.get_status().counters.at("disconnects"), 0);
  EXPECT_EQ(set.get_status().counters.at("depositions"), 0);
}

// Both standbys store their promises on the disks 1 and 2, and are preempted on disk 0.
TEST(RivalStandbyTest, OneServesAlthoughTheDiskInBothQuorumsLosesItsWrites) {
  TestSet set(2, 1);
  Cluster& cluster = set.get_cluster();
  set.crash_controller();
  set.get_disk(1).set_write_fault_function(
      [](const OperationInfo&, uint64_t) { return WriteFault{.kind = WriteFault::Kind::kLost}; });
  set.get_disk(0).set_delay_function([](const OperationInfo& operation) { return operation.is_write() ? 20ms : 0ms; });
  const Nodes nodes = {&cluster.start_controller(), &cluster.start_controller()};
  // The second one has last read the disks before the first one's takeover.
  set.run_for(70ms);
  cluster.set_controller_paused(*nodes[1], true);
  for (Node* const node : nodes) {
    cluster.set_controller_paused(*node, false);
    while (!set.get_disk(2).is_reserved_by(node->host)) set.run_for(1ms);
    set.run_for(3ms);
    cluster.set_controller_paused(*node, true);
  }
  set.get_disk(0).set_delay_function(nullptr);
  for (Node* const node : nodes) {
    cluster.set_controller_paused(*node, false);
    set.run_for(30ms);
    cluster.set_controller_paused(*node, true);
  }
  for (Node* const node : nodes) cluster.set_controller_paused(*node, false);
  expect_one_serving_rival(set, nodes);
}

// The disk answers reads, and refuses reservations while it holds a write of the crashed controller (L2).
TEST(RivalStandbyTest, DiskThatHoldsAWriteIsNotTakenForAPreemption) {
  TestSet set(2, 1);
  set.create_full_volume();
  set.get_disk(0).hold_requests();
  set.run_for(20ms);
  set.crash_controller();
  set.get_disk(0).hold_requests(/*one_in=*/0);
  set.start_controller();
  set.run_for(set.get_cluster().get_reply_bound());
  ASSERT_EQ(set.get_status().state, SetState::kDegraded) << describe_status(set.get_status());
  set.verify_volumes();
  set.get_disk(0).release_held_requests();
  set.verify_set();
}

TEST(SlowWriteStandbyTest, NeverPreemptsTheController) {
  expect_known_bug("the standby has ended sessions", [] {
    TestSet set(4, 2);
    set.get_cluster().start_controller();
    set.run_for(200ms);
    set.set_delay_function(
        [](const OperationInfo& operation) { return operation.is_write() ? Duration(85ms) : Duration(); });
    set.run_for(1s);
    EXPECT_EQ(set.get_status().counters.at("disconnects"), 0) << "the standby has ended sessions";
  });
}

}  // namespace
}  // namespace ecvol::simulator
