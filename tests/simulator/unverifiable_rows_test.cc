// Only rows that have lost their entries count as unverifiable while p members are lost (K7).
#include <gtest/gtest.h>

#include "simulator/checksum_area.h"
#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

void restart_without_a_log_row(TestSet& set) {
  set.wait_until_destaged();
  set.crash_controller();
  const Superblock superblock = *read_superblock(set.get_disk(0));
  const ChecksumRecord& record = superblock.checkpoint.checksums;
  const uint64_t row =
      record.geometry.get_array_row(superblock.layout, (record.log_head - 1) % record.geometry.log_row_count);
  for (const uint32_t member : {0, 1, 2})
    set.get_disk(member).get_media().flip_bits(superblock.layout.get_row_offset(row) / kBlockSize);
  set.restart_and_accept_checksum_loss();
  ASSERT_GT(set.get_scheduler().get_counters()["event.checksums_lost"], 0);
}

Status discard_volume_blocks(TestSet& set, const std::string& name) {
  return set.call(set.get_controller().discard_bad_blocks(name, 0, DistrustedBlockChoice::kKeep)).status();
}

TEST(UnverifiableRowsTest, DiscardOfAVolumeIgnoresRowsThatNeverHadEntries) {
  TestSet set(disable_log_replication(remove_checksums(make_cluster_options(4, 2))));
  for (const uint32_t member : {4, 5}) set.remove_member(member);
  set.get_cluster().upgrade_controllers({.block_row_count = 16, .region_row_count = 2, .step_region_count = 4});
  set.restart_controller();
  set.wait_until([](const SetStatus& status) { return status.checksums.state == ChecksumState::kComputing; });
  set.fill_volume(set.create_volume("volume", 16 * kBlockSize));
  restart_without_a_log_row(set);
  set.verify_volumes();
  EXPECT_EQ(discard_volume_blocks(set, "volume"), Status());
}

TEST(UnverifiableRowsTest, DiscardOfAVolumeIgnoresRowsOfOtherVolumes) {
  TestSet set(disable_log_replication(make_cluster_options(4, 2)));
  for (const uint32_t member : {4, 5}) set.remove_member(member);
  set.create_volume("empty", 16 * kBlockSize);
  set.fill_volume(set.create_volume("full", 16 * kBlockSize));
  restart_without_a_log_row(set);
  EXPECT_EQ(discard_volume_blocks(set, "empty"), Status());
  EXPECT_EQ(discard_volume_blocks(set, "full").code(), ErrorCode::kFailedPrecondition);
}

}  // namespace
}  // namespace ecvol::simulator
