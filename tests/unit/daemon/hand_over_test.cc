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

}  // namespace
}  // namespace ecvol
