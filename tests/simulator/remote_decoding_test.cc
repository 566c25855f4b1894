// A rebuild whose data blocks come from the disk servers' decoders.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

class RemoteDecodingTest : public testing::Test {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options = make_cluster_options(4, 2);
    options.stripe_area_size = kRowCount * kBlockSize;
    options.engine.rebuild_window_size = 256 * kKiB;
    return limit_rebuild_rate(options, kRebuildDuration);
  }
  RemoteDecodingTest() {
    set.get_disk(0).enable_decoding();
    set.restart_controller();
    set.wait_for_state(SetState::kHealthy);
  }

  uint64_t count_remote_rows() { return set.get_status().counters.at("remotely_decoded_rows"); }
  uint64_t get_disk_block(uint64_t row) const { return layout.get_row_offset(row) / kBlockSize; }
  void start_rebuild() {
    set.remove_member(1);
    set.replace_member(1);
    set.wait_until([](const SetStatus& status) { return status.counters.at("remotely_decoded_rows") != 0; });
  }
  void finish_rebuild() { set.wait_for_member_state(1, MemberState::kInSync); }

  static constexpr uint64_t kRowCount = 2048;
  static constexpr Duration kRebuildDuration = 2s;
  TestSet set{make_options()};
  VolumeModel& volume = set.create_full_volume();
  const Layout layout = read_superblock(set.get_disk(0))->layout;
};

TEST_F(RemoteDecodingTest, DecodersSupplyTheDataBlocksAndMissNoWrite) {
  set.start_load();
  start_rebuild();
  finish_rebuild();
  EXPECT_EQ(set.stop_load().error_count, 0);
  EXPECT_GT(count_remote_rows(), kRowCount * 4 / 6 * 9 / 10);
  EXPECT_LT(count_remote_rows(), kRowCount * 4 / 6 + layout.strip_block_count);
  set.verify_set();
  for (const MemberStatus& member : set.get_status().members) EXPECT_EQ(member.checksum_error_count, 0);
}

TEST_F(RemoteDecodingTest, BlockThatIsDecodedFromACorruptSourceIsNotWritten) {
  start_rebuild();
  // Single rows, and then whole windows.
  for (uint64_t row = kRowCount / 4; row < kRowCount * 3 / 4; row += row < kRowCount / 2 ? 7 : 1)
    set.get_disk(2).get_media().corrupt_block(get_disk_block(row));
  finish_rebuild();
  for (const MemberStatus& member : set.get_status().members)
    EXPECT_EQ(member.checksum_error_count != 0, member.index == 2) << member.index;
  set.complete_scrub();
  EXPECT_EQ(set.get_status().members[1].checksum_error_count, 0);
  set.verify_set();
}

TEST_F(RemoteDecodingTest, DecodersResumeAfterASourceHasHung) {
  set.start_load();
  const TimePoint start_time = set.get_scheduler().get_time();
  start_rebuild();
  set.get_disk(2).set_paused(true);
  set.run_for(300ms);
  set.get_disk(2).set_paused(false);
  const uint64_t remote_row_count = count_remote_rows();
  finish_rebuild();
  EXPECT_LT(set.get_scheduler().get_time() - start_time, kRebuildDuration * 3 / 2);
  EXPECT_GT(count_remote_rows(), remote_row_count + kRowCount / 8);
  EXPECT_EQ(set.stop_load().error_count, 0);
  set.verify_set();
}

TEST_F(RemoteDecodingTest, RebuildKeepsItsRateBesideASlowSource) {
  set.start_load();
  const TimePoint start_time = set.get_scheduler().get_time();
  start_rebuild();
  set.get_disk(2).set_delay_function(
      [](const OperationInfo& operation) { return operation.operation == DiskOperation::kRead ? 20ms : 0ms; });
  finish_rebuild();
  EXPECT_LT(set.get_scheduler().get_time() - start_time, kRebuildDuration * 3 / 2);
  EXPECT_EQ(set.stop_load().error_count, 0);
  set.set_delay_function(nullptr);
  set.verify_set();
}

TEST_F(RemoteDecodingTest, UnreadableSourceAndACrashLeaveNoWrongBlock) {
  start_rebuild();
  set.get_disk(2).add_read_fault(get_disk_block(kRowCount / 4), kRowCount / 8, {});
  set.run_for(kRebuildDuration / 2);
  set.restart_controller();
  finish_rebuild();
  set.get_disk(2).clear_read_faults();
  set.verify_set();
}

}  // namespace
}  // namespace ecvol::simulator
