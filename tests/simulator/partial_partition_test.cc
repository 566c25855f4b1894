// The server of one controller loses its links to some members, which another controller still reaches.
#include <gtest/gtest.h>

#include "simulator/test_set.h"
#include "unit/base/known_bug.h"

namespace ecvol::simulator {
namespace {

// A 4+2 set whose controller of rank 0 is active, with the standbys of ranks 1 and 2.
class PartialPartitionTest : public testing::Test {
 protected:
  PartialPartitionTest() {
    for (const uint32_t rank : {1, 2}) {
      cluster_.set_next_rank(rank);
      nodes_.push_back(&cluster_.start_controller());
    }
    set_.run_for(1s);
  }

  static ClusterOptions make_options() {
    ClusterOptions options = make_cluster_options(4, 2);
    options.engine.controller_count = 3;
    options.engine.is_light_standby = true;
    return options;
  }

  void cut_link(uint32_t rank, uint32_t member) {
    set_.get_disk(member).set_link_state(nodes_[rank]->host, LinkState::kCutOff);
  }
  std::optional<SetStatus> find_serving_status() {
    for (const Node* const node : cluster_.get_running_nodes()) {
      if (SetStatus status = node->controller->get_status(); is_serving(status)) return status;
    }
    return std::nullopt;
  }
  // Also checks that the set stays with the controller of `rank`.
  void verify_service(uint32_t rank) {
    set_.select_node(*nodes_[rank]);
    const SetStatus status = set_.get_status();
    ASSERT_TRUE(is_serving(status) && status.state != SetState::kUnavailable) << describe_status(status);
    set_.verify_volumes();
    set_.run_for(1s);
    EXPECT_TRUE(is_serving(set_.get_status()));
    EXPECT_EQ(set_.get_status().term, status.term);
  }

  TestSet set_{make_options()};
  Cluster& cluster_ = set_.get_cluster();
  VolumeModel& volume_ = set_.create_full_volume();
  std::vector<Node*> nodes_ = {&set_.get_node()};
};

// The checkpoint that records member 1 as absent reaches only three disks, so no write has omitted that member.
TEST_F(PartialPartitionTest, StandbyTakesOverDespiteAnUncommittedAbsence) {
  set_.remove_member(5);
  set_.start_load();
  set_.run_for(100ms);
  // The controller of rank i shares a server with member i.
  cut_link(0, 1);
  cut_link(1, 0);
  // The load makes the controller evict member 1 after a fifth of the timeout, which must follow the second cut.
  set_.run_for(cluster_.get_options().engine.absence_timeout / 10);
  cut_link(0, 2);
  cut_link(2, 0);
  set_.run_for(3s);
  EXPECT_TRUE(find_serving_status().has_value()) << "no controller serves";
  set_.stop_load();
  verify_service(1);
}

// An agent holds the errors of the active controller only while a standby reports k members in sync.
TEST_F(PartialPartitionTest, StandbyReportsAnUncommittedAbsenceAsInSync) {
  for (const uint32_t member : {1, 2}) cut_link(0, member);
  set_.run_for(cluster_.get_options().engine.absence_timeout * 4 / 10);
  cut_link(0, 3);
  for (int step = 0; step < 1000 && !nodes_[1]->controller->get_status().is_active; ++step) {
    const std::vector<MemberStatus> members = nodes_[1]->controller->get_status().members;
    ASSERT_EQ(std::ranges::count(members, MemberState::kInSync, &MemberStatus::state), 6) << step;
    set_.run_for(1ms);
  }
  EXPECT_TRUE(nodes_[1]->controller->get_status().is_active);
}

TEST_F(PartialPartitionTest, SetSurvivesTheDeathOfAServerThatHasLostTwoLinks) {
  expect_known_bug("no controller serves", [this] {
    for (const uint32_t member : {3, 4}) cut_link(0, member);
    for (const uint32_t member : {3, 4}) set_.wait_for_member_state(member, MemberState::kAbsent);
    set_.require_ok(set_.write_blocks(volume_, 0, 64));
    set_.run_for(1s);
    cluster_.crash_controller(*nodes_[0]);
    set_.get_disk(0).power_off();
    set_.run_for(3s);
    EXPECT_TRUE(find_serving_status().has_value()) << "no controller serves";
  });
}

TEST_F(PartialPartitionTest, HandOverSelectsTheStandbyThatReachesEveryMember) {
  cut_link(1, 4);
  set_.run_for(1s);
  set_.require_ok(set_.call(set_.get_controller().hand_over(HandOverCause::kOperator, /*successor_rank=*/2)));
  set_.run_for(1s);
  const std::optional<SetStatus> status = find_serving_status();
  ASSERT_TRUE(status.has_value());
  EXPECT_EQ(status->tolerated_failure_count, 2) << "the successor lacks a member";
}

TEST_F(PartialPartitionTest, OtherStandbyTakesOverIfTheNamedSuccessorIsDead) {
  cluster_.crash_controller(*nodes_[2]);
  set_.require_ok(set_.call(set_.get_controller().hand_over(HandOverCause::kOperator, /*successor_rank=*/2)));
  set_.run_for(1s);
  verify_service(1);
}

TEST_F(PartialPartitionTest, NamedSuccessorPrecedesOnlyOnce) {
  set_.require_ok(set_.call(set_.get_controller().hand_over(HandOverCause::kFailback, /*successor_rank=*/2)));
  set_.run_for(1s);
  cluster_.crash_controller(*nodes_[2]);
  set_.run_for(1s);
  verify_service(0);
}

// The parameters are the first and the second member to which the active controller loses its link, and the time
// between the two in tenths of the absence timeout. Member 5 is dead, and the standbys reach the others but member 3.
class LinkLossOrderTest : public PartialPartitionTest,
                          public testing::WithParamInterface<std::tuple<uint32_t, uint32_t, int>> {};

INSTANTIATE_TEST_SUITE_P(Links, LinkLossOrderTest,
                         testing::Combine(testing::Values(0, 1), testing::Values(2, 4), testing::Values(0, 4, 8, 30)));

TEST_P(LinkLossOrderTest, StandbyTakesOverUnlessTheFirstMemberHasMissedWrites) {
  const auto [first_member, second_member, delay_tenths] = GetParam();
  const uint64_t term = set_.get_status().term;
  set_.remove_member(5);
  for (const uint32_t rank : {1, 2}) cut_link(rank, 3);
  set_.run_for(100ms);
  cut_link(0, first_member);
  set_.run_for(cluster_.get_options().engine.absence_timeout * delay_tenths / 10);
  if (delay_tenths >= 10) set_.require_ok(set_.write_blocks(volume_, 0, 64));
  cut_link(0, second_member);
  set_.start_load();
  set_.run_for(1s);
  set_.stop_load();
  if (delay_tenths < 10) return verify_service(1);
  set_.get_disk(second_member).set_link_state(nodes_[0]->host, LinkState::kOpen);
  set_.run_for(1s);
  verify_service(0);
  EXPECT_EQ(set_.get_status().term, term);
}

}  // namespace
}  // namespace ecvol::simulator
