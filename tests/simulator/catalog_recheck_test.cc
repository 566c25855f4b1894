// A takeover meets transient media errors in the catalog of more than p members.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

TEST(CatalogRecheckTest, VolumesReturnWhenTheCatalogIsReadableAgain) {
  for (const Duration duration : {300ms, 3000ms}) {
    TestSet set(3, 2);
    VolumeModel& volume = set.create_full_volume();
    const Layout layout = read_superblock(set.get_disk(0))->layout;
    for (const uint32_t index : {0, 1, 2, 3}) {
      set.get_disk(index).add_read_fault(layout.get_row_offset(0) / kBlockSize,
                                         layout.get_first_volume_extent() * layout.get_extent_row_count(), {});
    }
    set.restart_controller();
    EXPECT_TRUE(set.get_status().is_catalog_damaged);
    EXPECT_EQ(set.read_blocks(volume, 0).code(), ErrorCode::kDataLoss);
    set.run_for(duration);
    for (const uint32_t index : {0, 1, 2, 3}) set.get_disk(index).clear_read_faults();
    set.run_for(set.get_cluster().get_reply_bound());
    EXPECT_EQ(set.read_blocks(volume, 0), Status());
    set.wait_until([](const SetStatus& status) {
      return status.state == SetState::kHealthy && !status.is_catalog_damaged && status.bad_block_count == 0;
    });
    set.verify_set();
  }
}

TEST(CatalogRecheckTest, TakeoverLoadsACatalogWhoseMediaErrorsHaveEnded) {
  TestSet set(3, 2);
  set.create_full_volume();
  const Layout layout = read_superblock(set.get_disk(0))->layout;
  for (const uint32_t index : {0, 1, 2, 3}) {
    set.get_disk(index).add_read_fault(layout.get_row_offset(0) / kBlockSize,
                                       layout.get_first_volume_extent() * layout.get_extent_row_count(), {});
  }
  set.restart_controller();
  set.run_for(200ms);
  ASSERT_TRUE(set.get_status().is_catalog_damaged);
  set.crash_controller();
  for (const uint32_t index : {0, 1, 2, 3}) set.get_disk(index).clear_read_faults();
  set.restart_controller();
  EXPECT_FALSE(set.get_status().is_catalog_damaged);
  set.wait_until([](const SetStatus& status) { return status.bad_block_count == 0; });
  set.verify_set();
}

TEST(CatalogRecheckTest, RestoreGivesUpNoMarkedBlockOfAnAbsentMember) {
  TestSet set(3, 2);
  VolumeModel& volume = set.create_full_volume();
  const Layout layout = read_superblock(set.get_disk(0))->layout;
  for (const uint32_t index : {0, 1, 2, 3}) {
    set.get_disk(index).add_read_fault(layout.get_row_offset(0) / kBlockSize,
                                       layout.get_first_volume_extent() * layout.get_extent_row_count(), {});
  }
  set.restart_controller();
  set.run_for(1s);
  ASSERT_TRUE(set.get_status().is_catalog_damaged);
  for (const uint32_t index : {0, 1}) set.remove_member(index);
  for (const uint32_t index : {0, 1}) set.get_disk(index).clear_read_faults();
  EXPECT_EQ(set.call(set.get_controller().restore_catalog()).code(), ErrorCode::kFailedPrecondition);
  for (const uint32_t index : {0, 1}) set.get_disk(index).power_on();
  set.run_for(2 * set.get_cluster().get_reply_bound());
  EXPECT_EQ(set.read_blocks(volume, 0), Status());
}

}  // namespace
}  // namespace ecvol::simulator
