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

  TestSet set_{make_options()};
  Cluster& cluster_ = set_.get_cluster();
  VolumeModel& volume_ = set_.create_full_volume();
  std::vector<Node*> nodes_ = {&set_.get_node()};
};

// The checkpoint that records member 1 as absent reaches only three disks, so no write has omitted that member.
TEST_F(PartialPartitionTest, StandbyTakesOverDespiteAnUncommittedAbsence) {
  expect_known_bug("no controller serves", [this] {
    set_.remove_member(5);
    set_.start_load();
    set_.run_for(100ms);
    // The controller of rank i shares a server with member i.
    cut_link(0, 1);
    cut_link(1, 0);
    set_.run_for(cluster_.get_options().engine.absence_timeout * 4 / 10);
    cut_link(0, 2);
    cut_link(2, 0);
    set_.run_for(3s);
    EXPECT_TRUE(find_serving_status().has_value()) << "no controller serves";
    set_.stop_load();
  });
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
  expect_known_bug("the successor lacks a member", [this] {
    cut_link(1, 4);
    set_.run_for(1s);
    set_.require_ok(set_.call(set_.get_controller().hand_over(HandOverCause::kOperator)));
    set_.run_for(1s);
    const std::optional<SetStatus> status = find_serving_status();
    ASSERT_TRUE(status.has_value());
    EXPECT_EQ(status->tolerated_failure_count, 2) << "the successor lacks a member";
  });
}

}  // namespace
}  // namespace ecvol::simulator
