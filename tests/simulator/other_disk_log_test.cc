// A takeover loads the rows of the checksum log that need a member's mirror (K7, M13).
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

// The parameter is the member that has two disks, which determines their positions in the rows of the log.
class OtherDiskLogTest : public testing::TestWithParam<uint32_t> {
 protected:
  static constexpr uint32_t kMemberCount = 6;

  static ClusterOptions make_options() {
    ClusterOptions options = make_cluster_options(4, 2, 1);
    // Like the full rows of a busy set, which need k blocks.
    options.engine.replicates_log_rows = false;
    return limit_rebuild_rate(options, 4s);
  }

  // Leaves the original powered off, and the rebuild paused beyond the log. Only the new disk gets the last writes.
  SimulatedDisk& write_without_original() {
    set_.remove_member(member_);
    SimulatedDisk& new_disk = set_.replace_member(member_);
    set_.wait_until([&](const SetStatus& status) {
      const auto& rebuild = status.members[member_].rebuild;
      return rebuild && rebuild->checkpoint_bytes > rebuild->total_bytes / 2;
    });
    set_.set_repairs_held(true);
    write_first_blocks();
    return new_disk;
  }

  void write_first_blocks() {
    for (uint64_t block = 0; block < 8; ++block) {
      set_.require_ok(set_.write_blocks(volume_, block));
      set_.wait_until_destaged();
    }
  }

  void power_off_other_members() {
    for (const uint32_t member : other_members_) set_.get_disk(member).power_off();
  }

  void verify_takeover() {
    set_.wait_until([](const SetStatus& status) { return status.is_active; });
    set_.set_repairs_held(false);
    set_.wait_for_member_state(member_, MemberState::kInSync);
    set_.wait_until(is_serving);
    set_.verify_volumes();
    for (const uint32_t member : other_members_) set_.get_disk(member).power_on();
    set_.wait_until([&](const SetStatus& status) { return status.members[member_].incoming_address.empty(); });
    set_.verify_set();
    EXPECT_EQ(set_.get_scheduler().get_counters()["event.checksums_lost"], 0);
  }

  const uint32_t member_ = GetParam();
  const std::array<uint32_t, 2> other_members_ = {(member_ + 1) % kMemberCount, (member_ + 2) % kMemberCount};
  TestSet set_{make_options()};
  VolumeModel& volume_ = set_.create_full_volume();
  SimulatedDisk& original_ = set_.get_disk(member_);
};

INSTANTIATE_TEST_SUITE_P(Members, OtherDiskLogTest, testing::Values(0, 3));

TEST_P(OtherDiskLogTest, ReplacementSuppliesTheRowsThatTheReturnedOriginalMissed) {
  write_without_original();
  set_.switch_to_former_disk(member_, original_);
  power_off_other_members();
  set_.run_for(200ms);
  set_.crash_controller();
  set_.start_controller();
  verify_takeover();
}

TEST_P(OtherDiskLogTest, RowsOfTheReplacementDoNotWaitForTheDeadMembers) {
  write_without_original();
  set_.switch_to_former_disk(member_, original_);
  power_off_other_members();
  set_.run_for(200ms);
  set_.crash_controller();
  set_.start_controller();
  set_.wait_until([](const SetStatus& status) { return status.is_active; });
  set_.run_for(set_.get_cluster().get_options().engine.io_timeout / 2);
  EXPECT_EQ(set_.get_status().checksums.state, ChecksumState::kComplete);
  verify_takeover();
}

TEST_P(OtherDiskLogTest, TakeoverWaitsForAnAbsentReplacement) {
  SimulatedDisk& replacement = write_without_original();
  set_.remove_member(other_members_[0]);
  write_first_blocks();
  set_.get_disk(other_members_[0]).power_on();
  set_.switch_to_former_disk(member_, original_);
  set_.run_for(200ms);
  set_.crash_controller();
  // Two members have missed the log's last row, and a third has a wrong block in it.
  const Superblock superblock = read_superblock(original_).value();
  const Layout& layout = superblock.layout;
  const ChecksumRecord& record = superblock.checkpoint.checksums;
  const uint64_t row = record.geometry.get_array_row(layout, (record.log_head - 1) % record.geometry.log_row_count);
  set_.get_disk(other_members_[1]).get_media().flip_bits(layout.get_row_offset(row) / kBlockSize);
  replacement.power_off();
  set_.start_controller();
  set_.run_for(500ms);
  ASSERT_EQ(set_.get_scheduler().get_counters()["event.checksums_lost"], 0);
  replacement.power_on();
  set_.wait_until(is_serving);
  set_.set_repairs_held(false);
  set_.wait_for_member_state(member_, MemberState::kInSync);
  set_.verify_volumes();
  EXPECT_EQ(set_.get_scheduler().get_counters()["event.checksums_lost"], 0);
}

}  // namespace
}  // namespace ecvol::simulator
