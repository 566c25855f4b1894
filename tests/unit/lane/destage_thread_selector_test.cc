#include "engine/lane/destage_thread_selector.h"

#include <gtest/gtest.h>

namespace ecvol {
namespace {

// Positive if a rebuild thread comes after a destage thread with as many batches.
int compare_helper_penalty(bool are_members_local, bool are_home_writers_behind) {
  return static_cast<int>(get_batch_penalty(/*is_helper=*/true, are_members_local, are_home_writers_behind)) -
         static_cast<int>(get_batch_penalty(/*is_helper=*/false, are_members_local, are_home_writers_behind));
}

TEST(DestageThreadSelectorTest, RebuildThreadsComeLastOnlyWithDisksOnANetwork) {
  EXPECT_GT(compare_helper_penalty(/*are_members_local=*/false, /*are_home_writers_behind=*/false), 0);
  EXPECT_EQ(compare_helper_penalty(/*are_members_local=*/true, /*are_home_writers_behind=*/false), 0);
}

TEST(DestageThreadSelectorTest, RebuildThreadsComeFirstWhileTheHomeWritersAreBehind) {
  for (const bool are_members_local : {false, true})
    EXPECT_LT(compare_helper_penalty(are_members_local, /*are_home_writers_behind=*/true), 0);
}

}  // namespace
}  // namespace ecvol
