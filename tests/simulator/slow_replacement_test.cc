// A slow replacement does not hold up the rebuild of another member (R8).
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

// The parameter says whether the slow rebuild starts just behind the other one, and not together with it.
class SlowReplacementTest : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Starts, SlowReplacementTest, testing::Bool());

TEST_P(SlowReplacementTest, OtherMemberIsRebuiltFirst) {
  ClusterOptions options = make_cluster_options(4, 2);
  options.stripe_area_size = 8 * kMiB;
  TestSet set(limit_rebuild_rate(options, 500ms));
  set.create_full_volume();
  for (const uint32_t member : {0, 1}) set.remove_member(member);
  set.set_repairs_held(!GetParam());
  set.replace_member(0);
  if (GetParam()) {
    set.wait_until([](const SetStatus& status) { return status.members[0].rebuild->cursor_bytes > 256 * kKiB; });
    set.set_repairs_held(true);
  }
  set.replace_member(1).set_delay_function([&](const OperationInfo& operation) {
    return set.is_in_stripe_area(operation) ? Duration(operation.block_count * 4ms) : Duration();
  });
  set.run_for(100ms);
  set.set_repairs_held(false);
  set.wait_for_member_state(0, MemberState::kInSync);
  const std::optional<RebuildStatus> slow_rebuild = set.get_status().members[1].rebuild;
  ASSERT_TRUE(slow_rebuild);
  EXPECT_LT(slow_rebuild->cursor_bytes, slow_rebuild->total_bytes / 2);
  set.verify_set();
}

}  // namespace
}  // namespace ecvol::simulator
