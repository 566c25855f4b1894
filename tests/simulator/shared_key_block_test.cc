// First writes that wait for the journal together share one version of their key block.
#include "simulator/snapshot_set.h"

namespace ecvol::simulator {
namespace {

constexpr uint64_t kBurstWriteCount = 48;

std::vector<SnapshotSet::PendingStatus> start_burst(SnapshotSet& set) {
  std::vector<SnapshotSet::PendingStatus> results;
  results.reserve(kBurstWriteCount);
  for (uint64_t index = 0; index < kBurstWriteCount; ++index) results.push_back(set.start_write(set.volume, 2 * index));
  return results;
}

// The blocks that the disks get for the data records of one burst, which queues behind slow records.
uint64_t count_journal_blocks(bool has_bookmark) {
  SnapshotSet set;
  if (has_bookmark) {
    set.forget_snapshot(set.create_snapshot(set.volume, "s"));
    set.require_ok(set.call(set.get_controller().delete_snapshots("s", {"volume"}, /*keeps_bookmarks=*/true)));
    set.wait_until_destaged();
  }
  uint64_t block_count = 0;
  set.set_delay_function([&](const OperationInfo& info) {
    if (!set.is_data_record_write(info)) return Duration();
    block_count += info.block_count;
    return Duration(1ms);
  });
  for (const SnapshotSet::PendingStatus& result : start_burst(set)) set.require_ok(set.wait_for_status(result));
  set.set_delay_function({});
  set.verify_volumes();
  return block_count;
}

// A key block for each write would double the count.
TEST(SharedKeyBlockTest, BurstJournalsFewKeyBlocks) {
  EXPECT_LT(count_journal_blocks(/*has_bookmark=*/true), count_journal_blocks(/*has_bookmark=*/false) * 5 / 4);
}

TEST(SharedKeyBlockTest, CrashOrCutDuringABurstLeavesTheSnapshotsWhole) {
  for (int step = 0; step < 40; ++step) {
    SnapshotSet set(SnapshotSet::make_options(/*seed=*/step + 1));
    set.create_snapshot(set.volume, "first");
    set.set_delay_function([&](const OperationInfo& info) { return set.is_data_record_write(info) ? 1ms : 0ms; });
    start_burst(set);
    set.run_for(step * 250us);
    if (step % 2 == 1) {
      set.create_snapshot(set.volume, "second");
      start_burst(set);
      set.run_for(step * 250us);
    }
    set.crash_and_discard_caches();
    set.restart_controller();
    set.verify_volumes();
    set.fill_volume(set.volume);
    set.verify_volumes();
  }
}

}  // namespace
}  // namespace ecvol::simulator
