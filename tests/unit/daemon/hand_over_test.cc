// The choice of a successor, in every partition of three controllers and four members.
#include "daemon/hand_over.h"

#include <gtest/gtest.h>

namespace ecvol {
namespace {

constexpr uint32_t kControllerCount = 3;
constexpr uint32_t kMemberCount = 4;
constexpr uint32_t kPartitionCount = 1U << kControllerCount * kMemberCount;

struct Pod {
  BitMask get_reachable_members(uint32_t rank) const {
    return BitMask{partition >> rank * kMemberCount & ((1U << kMemberCount) - 1)};
  }
  SetStatus get_status(uint32_t rank) const {
    SetStatus status{.state = rank == active_rank ? SetState::kDegraded : SetState::kStandby,
                     .is_active = rank == active_rank,
                     .rank = rank,
                     .has_handed_over = handed_over_ranks.contains(rank)};
    for (uint32_t index = 0; index < kMemberCount; ++index)
      status.members.push_back({.index = index, .is_reachable = get_reachable_members(rank).contains(index)});
    return status;
  }
  std::vector<SetStatus> list_standbys() const {
    return {get_status((active_rank + 1) % kControllerCount), get_status((active_rank + 2) % kControllerCount)};
  }
  // Whether the controller of `rank` reaches the members of that of `other_rank`, and a further one.
  bool reaches_more_members(uint32_t rank, uint32_t other_rank) const {
    return get_reachable_members(rank) != get_reachable_members(other_rank) &&
           get_reachable_members(rank).contains_all(get_reachable_members(other_rank));
  }

  uint32_t partition = 0;  // A bit for each link that works.
  uint32_t active_rank = 0;
  BitMask handed_over_ranks{};
};

TEST(SuccessorChoiceTest, SuccessorLacksNoMemberAndNoOtherStandbyReachesMore) {
  for (uint32_t partition = 0; partition < kPartitionCount; ++partition) {
    const Pod pod{.partition = partition};
    const auto is_acceptable = [&](uint32_t rank) {
      return pod.get_reachable_members(rank).contains_all(pod.get_reachable_members(0));
    };
    const std::optional<uint32_t> rank = choose_successor(pod.get_status(0), pod.list_standbys());
    ASSERT_EQ(rank.has_value(), is_acceptable(1) || is_acceptable(2)) << partition;
    if (!rank) continue;
    ASSERT_TRUE(is_acceptable(*rank) && !pod.reaches_more_members(3 - *rank, *rank)) << partition;
    if (pod.get_reachable_members(1) == pod.get_reachable_members(2)) {
      ASSERT_EQ(rank, 1) << partition;
    }
  }
}

TEST(SuccessorChoiceTest, OneHandOverLeavesNoStandbyWithMoreMembers) {
  for (uint32_t state = 0; state < kPartitionCount * kControllerCount; ++state) {
    Pod pod{.partition = state % kPartitionCount, .active_rank = state / kPartitionCount};
    if (const auto gain = find_redundancy_gain(pod.get_status(pod.active_rank), pod.list_standbys())) {
      ASSERT_TRUE(pod.reaches_more_members(gain->successor_rank, pod.active_rank)) << state;
      ASSERT_EQ(gain->members,
                pod.get_reachable_members(gain->successor_rank) - pod.get_reachable_members(pod.active_rank));
      pod.handed_over_ranks.insert(std::exchange(pod.active_rank, gain->successor_rank));
    }
    for (uint32_t rank = 0; rank < kControllerCount; ++rank)
      ASSERT_FALSE(pod.reaches_more_members(rank, pod.active_rank)) << state;
    ASSERT_EQ(find_redundancy_gain(pod.get_status(pod.active_rank), pod.list_standbys()), std::nullopt) << state;
  }
}

// As with a disk server that fails whichever controller is active.
TEST(SuccessorChoiceTest, HandOversEndIfEachSuccessorLosesTheMember) {
  Pod pod;
  std::vector<uint32_t> ranks;
  while (ranks.size() < 10) {
    pod.partition = kPartitionCount - 1 - (1U << pod.active_rank * kMemberCount);
    const auto gain = find_redundancy_gain(pod.get_status(pod.active_rank), pod.list_standbys());
    if (!gain) break;
    ranks.push_back(gain->successor_rank);
    pod.handed_over_ranks.insert(std::exchange(pod.active_rank, gain->successor_rank));
  }
  EXPECT_EQ(ranks, std::vector<uint32_t>({1, 2}));
}

TEST(SuccessorChoiceTest, SetStaysForItsHostsAnOfflineMemberOrAnOutage) {
  const Pod pod{.partition = kPartitionCount - 2};
  std::vector<SetStatus> statuses(5, pod.get_status(0));
  statuses[1].recent_host_count = 1;
  statuses[2].members[0].is_offline = true;
  statuses[3].members[0].disk_uuid = "replacement";
  statuses[4].state = SetState::kUnavailable;
  for (size_t index = 0; index < statuses.size(); ++index)
    EXPECT_EQ(find_redundancy_gain(statuses[index], pod.list_standbys()).has_value(), index == 0) << index;
}

}  // namespace
}  // namespace ecvol
