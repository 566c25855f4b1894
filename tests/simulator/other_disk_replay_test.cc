// Neither the switch back to a former disk nor a replay after it makes a block invalid on both disks (M13).
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

// Member 0 is being rebuilt. The row of `block_` is behind its cursor, with parity on it and on member 1, and with
// unchanged data on members 3 and 4. The parameter says whether the former disk is the primary in the outage.
class OtherDiskReplayTest : public testing::TestWithParam<bool> {
 protected:
  OtherDiskReplayTest() {
    set_.remove_member(0);
    set_.replace_member(0);
    set_.wait_until([](const SetStatus& status) {
      const auto& rebuild = status.members[0].rebuild;
      return rebuild && rebuild->checkpoint_bytes > rebuild->total_bytes * 3 / 4;
    });
    set_.set_repairs_held(true);
    set_.require_ok(set_.write_blocks(volume_, block_));
    set_.wait_until_destaged();
  }

  // The first block that is on `home_member`, in a row whose first parity is on `parity_member`.
  uint64_t find_block(uint32_t home_member, uint32_t parity_member) {
    const Layout layout = read_superblock(set_.get_disk(1))->layout;
    for (uint64_t block = 0;; ++block) {
      const Home home = set_.find_home(volume_, block);
      const uint64_t row = home.disk_block - layout.get_row_offset(0) / kBlockSize;
      if (home.member_index == home_member && layout.get_position(row, parity_member) == layout.data_count)
        return block;
    }
  }

  void delay_home_writes(SimulatedDisk& disk) {
    disk.set_delay_function([this](const OperationInfo& operation) {
      return operation.is_write() && set_.is_in_stripe_area(operation) ? Duration(500ms) : 0ns;
    });
  }

  // Members 3 and 4 die `delay` after the destage of `block_` begins, and the former disk of member 0 returns. If it
  // `is_primary`, the replacement is absent until the switch, and misses a write that it has not settled by then.
  void restore_disk_in_outage(bool is_primary, Duration delay) {
    set_.get_disk(1).set_delay_function([this](const OperationInfo& operation) {
      has_written_parity_ |= operation.is_write() && set_.is_in_volume_area(operation);
      return Duration::zero();
    });
    // Member 4 holds the tails, and gives the switch its quorum.
    delay_home_writes(set_.get_disk(4));
    set_.require_ok(set_.write_blocks(volume_, block_));
    ASSERT_TRUE(set_.get_scheduler().run_until([this] { return has_written_parity_; }, 5s));
    set_.run_for(delay);
    set_.get_disk(3).power_off();
    if (is_primary) set_.switch_to_former_disk(0, original_);
    set_.get_disk(4).power_off();
    if (is_primary) return;
    original_.power_on();
    set_.wait_for_session(original_);
  }

  void replay_journal() {
    set_.crash_controller();
    set_.start_controller();
    set_.wait_until([](const SetStatus& status) { return status.counters.at("recovered_witnessed_rows") != 0; });
    set_.run_for(30ms);
  }

  void verify_catch_up() {
    set_.set_repairs_held(false);
    set_.run_for(5s);
    ASSERT_TRUE(is_serving(set_.get_status())) << describe_status(set_.get_status());
    set_.verify_volumes();
  }

  TestSet set_{limit_rebuild_rate(make_cluster_options(3, 2), 4s)};
  VolumeModel& volume_ = set_.create_full_volume();
  SimulatedDisk& original_ = set_.get_disk(0);
  const uint64_t block_ = find_block(2, 0);
  const uint64_t member_block_ = find_block(0, 3);  // Its row has parity on members 3 and 4.
  bool has_written_parity_ = false;
};

INSTANTIATE_TEST_SUITE_P(IsFormerDiskThePrimary, OtherDiskReplayTest, testing::Bool());

using FormerDiskCatchUpTest = OtherDiskReplayTest;

TEST_P(OtherDiskReplayTest, ReplacementSuppliesAWitnessedParity) {
  restore_disk_in_outage(GetParam(), GetParam() ? 25ms : 0ms);
  replay_journal();
  verify_catch_up();
}

TEST_P(OtherDiskReplayTest, SecondReplayFindsTheParityThatTheFirstMadeDirty) {
  restore_disk_in_outage(GetParam(), GetParam() ? 25ms : 0ms);
  replay_journal();
  replay_journal();
  verify_catch_up();
}

TEST_P(OtherDiskReplayTest, FormerDiskGetsAWriteThatTheReplacementHadNotSettled) {
  delay_home_writes(set_.get_disk(0));
  restore_disk_in_outage(GetParam(), 25ms);
  set_.run_for(200ms);
  verify_catch_up();
}

TEST_F(FormerDiskCatchUpTest, ReplayUpdatesTheOldParityOfTheReplacement) {
  SimulatedDisk& replacement = set_.get_disk(0);
  delay_home_writes(replacement);
  restore_disk_in_outage(/*is_primary=*/false, 25ms);
  replacement.discard_pending_writes();
  original_.discard_pending_writes();
  replay_journal();
  verify_catch_up();
}

// The data waits for a parity whose member can be left out only after the catch-up (M3, W1).
TEST_F(FormerDiskCatchUpTest, CatchUpEndsWhileABlockOfTheFormerDiskIsHeld) {
  set_.require_ok(set_.write_blocks(volume_, member_block_));
  set_.wait_until_destaged();
  for (const uint32_t member : {3, 4}) delay_home_writes(set_.get_disk(member));
  set_.require_ok(set_.write_blocks(volume_, member_block_));
  set_.run_for(25ms);
  for (const uint32_t member : {3, 4}) set_.get_disk(member).power_off();
  original_.power_on();
  set_.wait_for_session(original_);
  set_.set_repairs_held(false);
  set_.wait_until(is_serving);
  // The end of the copy would end the outage too.
  EXPECT_EQ(set_.get_status().members[0].address, set_.get_cluster().get_address(original_));
  verify_catch_up();
}

TEST_F(FormerDiskCatchUpTest, WriteDuringTheSwitchReachesOneOfTheDisks) {
  original_.power_on();
  set_.set_repairs_held(false);
  for (int count = 0; set_.get_status().members[0].incoming_address.empty(); ++count) {
    ASSERT_LT(count, 10'000);
    set_.require_ok(set_.write_blocks(volume_, count % 16));
  }
  set_.set_repairs_held(true);
  set_.wait_until_destaged();
  for (const uint32_t member : {3, 4}) set_.get_disk(member).power_off();
  verify_catch_up();
}

}  // namespace
}  // namespace ecvol::simulator
