// Ranked standbys, the hand-over, and the takeover from a controller that its clients cannot reach.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "engine/takeover/takeover_order.h"
#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

constexpr Duration kLeaseDuration = 75ms;
constexpr Duration kSilenceTimeout = 400ms;

ClusterOptions make_ranked_options(uint64_t seed) {
  ClusterOptions options = limit_rebuild_rate(make_cluster_options(4, 2, seed), 20s);
  options.engine.lease_duration = kLeaseDuration;
  options.engine.controller_count = 3;
  options.engine.is_light_standby = true;
  options.engine.client_silence_timeout = kSilenceTimeout;
  return options;
}

// The parameter is the seed. The controller of rank 0 is active.
class HandOverTest : public testing::TestWithParam<uint64_t> {
 protected:
  HandOverTest() {
    for (const uint32_t rank : {1, 2}) {
      cluster_.set_next_rank(rank);
      nodes_.push_back(&cluster_.start_controller());
    }
    set_.run_for(10 * kLeaseDuration);
  }

  SetStatus get_status(uint32_t rank) { return nodes_[rank]->controller->get_status(); }
  void wait_for_service(uint32_t rank) {
    set_.select_node(*nodes_[rank]);
    set_.wait_until(is_serving);
  }
  Status hand_over(HandOverCause cause = HandOverCause::kOperator) {
    return set_.call(set_.get_controller().hand_over(cause));
  }
  // Clients reach the controllers of `ranks` for `duration`.
  void contact_controllers(std::initializer_list<uint32_t> ranks, Duration duration) {
    for (Duration time{}; time < duration; time += kSilenceTimeout / 8) {
      for (const uint32_t rank : ranks) nodes_[rank]->controller->record_client_contact();
      set_.run_for(kSilenceTimeout / 8);
    }
  }

  TestSet set_{make_ranked_options(GetParam())};
  Cluster& cluster_ = set_.get_cluster();
  VolumeModel& volume_ = set_.create_full_volume();
  std::vector<Node*> nodes_ = {&set_.get_node()};
  const uint64_t first_term_ = set_.get_status().term;
};

INSTANTIATE_TEST_SUITE_P(Seeds, HandOverTest, testing::Range<uint64_t>(0, 4));

TEST_P(HandOverTest, OnlyTheStandbyOfTheLowerRankWritesAfterACrash) {
  bool has_written = false;
  cluster_.add_observer([&](SimulatedDisk&, const OperationInfo& operation) {
    has_written |= operation.host == nodes_[2]->host && operation.is_write();
  });
  set_.crash_controller();
  wait_for_service(1);
  set_.verify_volumes();
  cluster_.remove_last_observer();
  EXPECT_FALSE(has_written);
}

TEST_P(HandOverTest, LastStandbyServesWithinFourLeasesAfterTheLossOfTwoServers) {
  for (const uint32_t rank : {0, 1}) {
    cluster_.crash_controller(*nodes_[rank]);
    set_.get_disk(rank).power_off();
  }
  set_.run_for(4 * kLeaseDuration);
  ASSERT_TRUE(is_serving(get_status(2))) << describe_status(get_status(2));
  wait_for_service(2);
  set_.verify_volumes();
}

TEST_P(HandOverTest, HandOverUnderLoadKeepsEveryWrite) {
  set_.start_load();
  for (const uint32_t successor_rank : {1, 2, 0, 1}) {
    set_.run_for(2 * kLeaseDuration);
    ASSERT_EQ(hand_over(), Status());
    EXPECT_TRUE(set_.get_status().has_handed_over);
    wait_for_service(successor_rank);
    EXPECT_FALSE(set_.get_status().has_handed_over);
  }
  set_.stop_load();
  EXPECT_EQ(set_.get_status().term, first_term_ + 4);
  set_.verify_volumes();
}

TEST_P(HandOverTest, FailbackKeepsTheRankOfThePreviousController) {
  ASSERT_EQ(hand_over(HandOverCause::kFailback), Status());
  wait_for_service(1);
  ASSERT_EQ(hand_over(), Status());
  wait_for_service(0);
  EXPECT_EQ(set_.get_status().term, first_term_ + 2);
}

TEST_P(HandOverTest, ControllerServesAgainIfNoStandbyTakesOver) {
  for (const uint32_t rank : {1, 2}) cluster_.crash_controller(*nodes_[rank]);
  EXPECT_THAT(get_message(hand_over()), testing::HasSubstr("is active again"));
  wait_for_service(0);
  set_.verify_volumes();
}

TEST_P(HandOverTest, StandbyRefusesToHandOver) {
  set_.select_node(*nodes_[1]);
  EXPECT_EQ(hand_over().code(), ErrorCode::kAborted);
  EXPECT_EQ(get_status(0).term, first_term_);
  wait_for_service(0);
}

TEST_P(HandOverTest, StandbyThatClientsReachTakesOverDuringARebuild) {
  set_.remove_member(0);
  set_.replace_member(0);
  // The takeover then lasts longer than the busy controller needs to reserve the disks again.
  set_.set_delay_function([host = nodes_[2]->host](const OperationInfo& operation) {
    return operation.host == host ? Duration(2ms) : Duration();
  });
  contact_controllers({0}, kSilenceTimeout);
  contact_controllers({2}, 3 * kSilenceTimeout);
  ASSERT_TRUE(is_serving(get_status(2))) << describe_status(get_status(2));
  EXPECT_EQ(get_status(2).term, first_term_ + 1);
  EXPECT_TRUE(get_status(0).has_handed_over);
  wait_for_service(2);
  set_.verify_volumes();
}

TEST_P(HandOverTest, ControllerStaysWhileItHearsAClientOrNoneWaits) {
  contact_controllers({0, 1, 2}, 3 * kSilenceTimeout);
  contact_controllers({}, 3 * kSilenceTimeout);
  // A new client of the idle set asks every controller once, and its request to the active one may be late.
  contact_controllers({1, 2}, kSilenceTimeout / 4);
  contact_controllers({0}, kSilenceTimeout);
  EXPECT_TRUE(is_serving(get_status(0)));
  EXPECT_EQ(get_status(0).term, first_term_);
}

TEST_P(HandOverTest, LightStandbyReadsFourBlocksOfAMemberThreeTimesInALease) {
  uint64_t read_bytes = 0;
  cluster_.add_observer([&](SimulatedDisk&, const OperationInfo& operation) {
    if (operation.host == nodes_[1]->host) read_bytes += operation.block_count * kBlockSize;
  });
  set_.run_for(20 * kLeaseDuration);
  cluster_.remove_last_observer();
  EXPECT_NEAR(read_bytes, 20 * 3 * 6 * 4 * kBlockSize, 6 * 4 * kBlockSize);
}

TEST(TakeoverOrderTest, NamedSuccessorIsFirst) {
  constexpr uint32_t kCount = 4;
  for (uint32_t state = 0; state < (kCount * kCount) << kCount; ++state) {
    const uint32_t previous_rank = state % kCount;
    const uint32_t successor_rank = state / kCount % kCount;
    const BitMask handed_over_ranks{state / kCount / kCount};
    if (successor_rank == previous_rank) continue;
    std::set<uint32_t> positions;
    for (uint32_t rank = 0; rank < kCount; ++rank) {
      if (rank == previous_rank) continue;
      const uint32_t position = count_preceding_standbys({.rank = rank, .controller_count = kCount}, previous_rank,
                                                         handed_over_ranks.contains(rank), successor_rank + 1);
      EXPECT_EQ(position == 0, rank == successor_rank) << state;
      EXPECT_TRUE(positions.insert(position).second) << state;
    }
  }
}

TEST(TakeoverOrderTest, OnlyTheUncommittedAbsenceOfACompleteDiskIsIgnored) {
  const Layout layout{.data_count = 1, .parity_count = 1};
  for (uint32_t state = 0; state < 1U << 5; ++state) {
    const BitMask flags{state};
    Checkpoint committed;
    committed.slots = {{.is_out_of_sync = flags.contains(1)}, {}};
    Checkpoint next;
    next.slots = {{.disk_uuid = {.low = flags.contains(2) ? 1U : 0U},
                   .is_out_of_sync = flags.contains(0),
                   .is_rebuilding = flags.contains(3),
                   .is_offline = flags.contains(4)},
                  {}};
    next.uncommitted_absences = list_uncommitted_absences(layout, committed, next).bits;
    EXPECT_EQ(list_outdated_members(layout, next).bits, flags.contains(0) && state != 1 ? 1 : 0) << state;
  }
}

TEST(TakeoverOrderTest, NoTwoStandbysHaveTheSamePosition) {
  for (uint32_t count = 2; count <= 5; ++count) {
    for (uint32_t previous_rank = 0; previous_rank < count; ++previous_rank) {
      for (uint32_t handed_over_mask = 0; handed_over_mask < 1U << count; ++handed_over_mask) {
        std::set<uint32_t> positions;
        for (uint32_t rank = 0; rank < count; ++rank) {
          if (rank == previous_rank) continue;
          const bool has_handed_over = (handed_over_mask >> rank & 1) != 0;
          const uint32_t position =
              count_preceding_standbys({.rank = rank, .controller_count = count}, previous_rank, has_handed_over);
          EXPECT_EQ(position >= count - 1, has_handed_over);
          positions.insert(position);
        }
        EXPECT_EQ(positions.size(), count - 1);
      }
    }
  }
}

}  // namespace
}  // namespace ecvol::simulator
