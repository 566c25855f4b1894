// Expected failures for the open bugs in the space of snapshots. See docs/known-issues.md.
#include "engine/volume/received_volume.h"
#include "simulator/snapshot_set.h"
#include "unit/base/known_bug.h"

namespace ecvol::simulator {
namespace {

void create_filler_volume(SnapshotSet& set) {
  set.wait_until_freed();
  set.fill_volume(set.create_volume("filler", set.get_status().free_bytes));
}

// Fills the set, and rewrites saved blocks after a takeover. With `has_media_errors`, the first key block is unreadable
// until that write has ended. Returns the result of a later overwrite of the whole volume.
Status rewrite_saved_blocks(SnapshotSet& set, bool has_media_errors) {
  constexpr uint64_t kSavedBlockCount = 31;
  set.create_snapshot(set.volume, "s");
  create_filler_volume(set);
  set.require_ok(set.write_blocks(set.volume, 0, kSavedBlockCount));
  set.wait_until_destaged();
  set.crash_controller();
  if (has_media_errors) set.damage_row(set.find_key_blocks().at(0));
  set.restart_controller();
  set.require_ok(set.write_blocks(set.volume, 0, kSavedBlockCount));
  set.run_for(2s);
  set.clear_read_faults();
  set.complete_scrub();
  set.run_for(2s);
  set.get_cluster().suspend_reply_bound_until(kNoDeadline);
  for (uint64_t block = 0; block < SnapshotSet::kVolumeSize / kBlockSize; block += SnapshotSet::kExtentBlockCount)
    ECVOL_RETURN_IF_ERROR(set.write_blocks(set.volume, block, SnapshotSet::kExtentBlockCount));
  return {};
}

Status rewrite_with_reserve(std::optional<uint64_t> reserve_size, bool has_media_errors) {
  SnapshotSet set;
  set.require_ok(set.call(set.get_controller().set_snapshot_reserve(set.volume.name, reserve_size)));
  return rewrite_saved_blocks(set, has_media_errors);
}

TEST(SnapshotKnownBugTest, UnreadableKeysFailNoLaterWrite) {
  for (const std::optional<uint64_t> reserve_size : {std::optional<uint64_t>(), {7 * SnapshotSet::kExtentSize}}) {
    ASSERT_EQ(rewrite_with_reserve(reserve_size, /*has_media_errors=*/false), Status());
    expect_known_bug("the overwrite has failed", [&] {
      EXPECT_EQ(rewrite_with_reserve(reserve_size, /*has_media_errors=*/true), Status()) << "the overwrite has failed";
    });
  }
}

constexpr Duration kKeyReadDelay = 200ms;

// Reads of the first key block of the log take kKeyReadDelay. The written block has no key yet.
Duration measure_first_write(bool is_set_full) {
  SnapshotSet set;
  set.create_snapshot(set.volume, "s");
  if (is_set_full) create_filler_volume(set);
  set.require_ok(set.write_blocks(set.volume, 0, 64));
  set.wait_until_destaged();
  const uint64_t key_block = set.find_key_blocks().at(0).disk_block;
  set.set_delay_function([key_block](const OperationInfo& info) {
    const bool has_key_block = info.first_block <= key_block && key_block < info.first_block + info.block_count;
    return !info.is_write() && has_key_block ? kKeyReadDelay : Duration();
  });
  set.restart_controller();
  const TimePoint start_time = set.get_scheduler().get_time();
  set.require_ok(set.write_blocks(set.volume, 80));
  return set.get_scheduler().get_time() - start_time;
}

TEST(SnapshotKnownBugTest, FirstWriteInAFullSetDoesNotWaitForTheLogScan) {
  ASSERT_LT(measure_first_write(/*is_set_full=*/false), kKeyReadDelay / 4);
  expect_known_bug("the write has waited for the scan", [] {
    EXPECT_LT(measure_first_write(/*is_set_full=*/true), kKeyReadDelay / 4) << "the write has waited for the scan";
  });
}

// The daemon erases kReceivedAttribute before a guest's first write, and fails that write if the update fails.
TEST(SnapshotKnownBugTest, VolumeWithReceivedSnapshotsBecomesWritableInAFullSet) {
  expect_known_bug("no space.*the volume stays unwritable", [] {
    SnapshotSet set;
    set.require_ok(set.call(set.get_controller().update_volume_attributes(set.volume.name, [](VolumeInfo& info) {
      info.attributes[kReceivedAttribute] = kReceivedCopyValue;
      return Status();
    })));
    for (const char* name : {"first", "second"}) set.create_snapshot(set.volume, name);
    create_filler_volume(set);
    const Status status = set.call(set.get_controller().update_volume_attributes(set.volume.name, [](VolumeInfo& info) {
      erase_send_attributes(info.attributes);
      return Status();
    }));
    EXPECT_TRUE(status.ok()) << status << ", so the volume stays unwritable";
  });
}

}  // namespace
}  // namespace ecvol::simulator
