// A repair that has had no effect fails the scrub, and its member stays reported as failing.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

class FailedRepairTest : public testing::Test {
 protected:
  // Restarts the controller after the scrub has passed `home`, and returns when that scrub has ended.
  void complete_scrub_across_restart() {
    set.require_ok(set.call(set.get_controller().start_scrub(1)));
    ECVOL_CHECK(set.get_scheduler().run_until([&] { return set.get_status().scrub.repaired_block_count != 0; }, 10s));
    set.require_ok(set.call(set.get_controller().set_scrub_paused(true)));
    set.run_for(1s);
    ECVOL_CHECK(set.get_status().scrub.completed_count == 0);
    set.restart_controller();
    set.wait_for_state(SetState::kHealthy);
    set.require_ok(set.call(set.get_controller().set_scrub_paused(false)));
    set.wait_until([](const SetStatus& status) { return status.scrub.completed_count == 1; });
  }

  TestSet set{limit_rebuild_rate(make_cluster_options(4, 2), 1s)};
  VolumeModel& volume = set.create_full_volume();
  const Home home = set.find_home(volume, 0);
  SimulatedDisk& disk = set.get_disk(home.member_index);
};

TEST_F(FailedRepairTest, ScrubReportsALostRepairAfterARestart) {
  disk.get_media().flip_bits(home.disk_block);
  disk.set_write_fault_function([&](const OperationInfo&, uint64_t disk_block) {
    return disk_block == home.disk_block ? WriteFault{WriteFault::Kind::kLost} : WriteFault{};
  });
  complete_scrub_across_restart();
  EXPECT_EQ(set.get_status().scrub.corrupt_row_count, 1) << "the scrub has succeeded";
}

TEST_F(FailedRepairTest, MemberIsStillFailingAfterARestart) {
  disk.add_read_fault(home.disk_block, 1, {.is_cleared_by_write = false});
  set.complete_scrub();
  ECVOL_CHECK(!set.get_status().members[home.member_index].failure_symptom.empty());
  set.restart_controller();
  set.run_for(1s);
  EXPECT_NE(set.get_status().members[home.member_index].failure_symptom, "") << "the defect is not reported";
}

TEST_F(FailedRepairTest, ScrubCountsNoUnreadableJournalBlockAsRepaired) {
  const uint64_t disk_block = set.get_cluster().get_layout().journal_offset / kBlockSize;
  disk.add_read_fault(disk_block, 1, {.is_cleared_by_write = false});
  set.complete_scrub();
  EXPECT_EQ(set.get_status().scrub.repaired_block_count, 0) << "the unreadable block counts as repaired";
  EXPECT_EQ(set.get_status().scrub.corrupt_row_count, 1);
}

TEST_F(FailedRepairTest, ScrubReportsAnUnreadableBlockAfterARestart) {
  disk.add_read_fault(home.disk_block, 1, {.is_cleared_by_write = false});
  complete_scrub_across_restart();
  EXPECT_EQ(set.get_status().scrub.corrupt_row_count, 1);
  EXPECT_EQ(set.get_status().scrub.repaired_block_count, 0);
}

TEST_F(FailedRepairTest, ScrubCountsASuccessfulRepairAfterARestart) {
  disk.get_media().flip_bits(home.disk_block);
  complete_scrub_across_restart();
  EXPECT_EQ(set.get_status().scrub.corrupt_row_count, 0);
  EXPECT_EQ(set.get_status().scrub.repaired_block_count, 1);
}

TEST_F(FailedRepairTest, MemberStopsFailingWhenItsStoredDefectEnds) {
  disk.add_read_fault(home.disk_block, 1, {.is_cleared_by_write = false});
  set.complete_scrub();
  set.restart_controller();
  disk.clear_read_faults();
  set.wait_until([&](const SetStatus& status) { return status.tolerated_failure_count == 2; });
}

TEST_F(FailedRepairTest, ScrubReportsAnUnreadableSuperblock) {
  disk.add_read_fault(0, 1, {.is_cleared_by_write = false});
  set.complete_scrub();
  EXPECT_EQ(set.get_status().scrub.repaired_block_count, 0);
  EXPECT_NE(set.get_status().scrub.corrupt_row_count, 0);
}

}  // namespace
}  // namespace ecvol::simulator
