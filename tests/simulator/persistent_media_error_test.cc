// Media errors that survive a write, in unused rows of the checksum table.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

TEST(PersistentMediaErrorTest, RepairsOfUnusedTableRowsPause) {
  TestSet set(4, 2);
  set.create_full_volume();
  const Superblock superblock = *read_superblock(set.get_disk(0));
  const ChecksumRecord& record = superblock.checkpoint.checksums;
  for (uint64_t sequence = record.log_head; sequence < record.log_tail + record.geometry.log_row_count; ++sequence) {
    const uint64_t row = record.geometry.get_array_row(superblock.layout, sequence % record.geometry.log_row_count);
    for (const uint32_t member : {0, 1, 2})
      set.get_disk(member).add_read_fault(superblock.layout.get_row_offset(row) / kBlockSize, 1,
                                          {.is_cleared_by_write = false});
  }
  set.complete_scrub();
  ASSERT_GT(set.get_status().members[0].media_error_count, 0);
  int healthy_count = 0;
  for (int step = 0; step < 400; ++step) {
    set.run_for(10ms);
    healthy_count += set.get_status().state == SetState::kHealthy ? 1 : 0;
  }
  EXPECT_GT(healthy_count, 200);
  for (const uint32_t member : {0, 1, 2}) set.get_disk(member).clear_read_faults();
  set.wait_until(
      [](const SetStatus& status) { return std::ranges::none_of(status.members, &MemberStatus::repairable_bytes); });
  set.verify_set();
}

// Each read of a bad block marks the parities again, whose repairs then fence the row until a checkpoint (R2).
TEST(PersistentMediaErrorTest, RepeatedRepairsOfARowDoNotStarveItsDestage) {
  TestSet set(4, 3);
  VolumeModel& volume = set.create_full_volume();
  const Home home = set.find_home(volume, 0);
  for (const uint32_t distance : {0, 1, 2}) {
    set.get_disk((home.member_index + distance) % 7).add_read_fault(home.disk_block, 1, {.is_cleared_by_write = false});
  }
  Duration max_delay{};
  for (int round = 0; round < 20; ++round) {
    ASSERT_EQ(set.write_blocks(volume, 6), Status());
    const TimePoint start_time = set.get_scheduler().get_time();
    do {
      for (const uint64_t block : {0, 2, 4})
        set.start_request(volume, {RequestType::kRead, block * kBlockSize, kBlockSize});
      set.run_for(200us);
    } while (set.get_status().destage_backlog_bytes != 0 && set.get_scheduler().get_time() < start_time + 1s);
    max_delay = std::max(max_delay, set.get_scheduler().get_time() - start_time);
  }
  EXPECT_GT(set.get_status().counters.at("fenced_rows"), 0);
  EXPECT_LT(to_seconds(max_delay), 0.05);
}

}  // namespace
}  // namespace ecvol::simulator
