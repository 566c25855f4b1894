#include "engine/catalog/snapshot_list.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/archive.h"
#include "engine/format/superblock.h"

namespace ecvol {
namespace {

constexpr uint64_t kListEpoch = 7;

// Every valid list of up to five entries.
std::vector<SnapshotList> enumerate_lists() {
  std::vector<SnapshotList> lists = {{.epoch = kListEpoch, .entries = {}}};
  for (size_t index = 0; index < lists.size(); ++index) {
    for (const SnapshotState state :
         {SnapshotState::kPending, SnapshotState::kAvailable, SnapshotState::kHidden, SnapshotState::kExpired}) {
      SnapshotList list = lists[index];
      const auto id = static_cast<uint32_t>(list.entries.size() + 1);
      list.entries.push_back({id, state, state == SnapshotState::kHidden ? "" : std::to_string(id)});
      if (id <= 5 && list.is_valid()) lists.push_back(list);
    }
  }
  return lists;
}

// `after` has every log that its available snapshots had, and no log that none of them needs.
void expect_needed_logs(const SnapshotList& before, const SnapshotList& after) {
  EXPECT_TRUE(after.is_valid());
  EXPECT_LE(encode_value(after).size(), encode_value(before).size());
  const UndoLogIds ids = after.list_log_ids();
  std::vector<uint32_t> expected = before.list_log_ids().listed;
  std::erase_if(expected, [&](uint32_t id) {
    return (ids.readable.empty() || id < ids.readable.front()) && !after.is_pending(id);
  });
  EXPECT_EQ(ids.listed, expected);
}

TEST(SnapshotListTest, DeletionRemovesOnlyItsSnapshot) {
  for (const SnapshotList& before : enumerate_lists()) {
    for (const SnapshotEntry& deleted : before.entries) {
      SnapshotList after = before;
      after.delete_snapshot(deleted.id);
      expect_needed_logs(before, after);
      for (const SnapshotEntry& entry : before.entries)
        EXPECT_EQ(after.find_snapshot(entry.name) != nullptr, entry.is_listed() && entry.id != deleted.id);
    }
  }
}

TEST(SnapshotListTest, ExpiryGivesUpTheOldestLogAndKeepsItsName) {
  for (const SnapshotList& before : enumerate_lists()) {
    const UndoLogIds ids = before.list_log_ids();
    if (ids.listed.empty()) continue;
    SnapshotList after = before;
    const SnapshotEntry expired = after.expire_first_log();
    expect_needed_logs(before, after);
    EXPECT_EQ(expired.id, ids.listed.front());
    EXPECT_EQ(after.find_snapshot(expired.name) != nullptr, !ids.readable.empty());
    EXPECT_EQ(after.count_entries(SnapshotState::kAvailable), std::max<size_t>(ids.readable.size(), 1) - 1);
  }
}

TEST(SnapshotListTest, RecoveryIsIdempotentAndKeepsOnlyTheCurrentEpoch) {
  for (const SnapshotList& before : enumerate_lists()) {
    for (const uint64_t epoch : {kListEpoch, kListEpoch + 1}) {
      SnapshotList after = before;
      after.recover_entries(epoch);
      expect_needed_logs(before, after);
      EXPECT_EQ(after.count_entries(SnapshotState::kPending), 0);
      EXPECT_EQ(after.list_log_ids().readable,
                epoch == kListEpoch ? before.list_log_ids().readable : std::vector<uint32_t>());
      SnapshotList again = after;
      again.recover_entries(epoch);
      EXPECT_EQ(again, after);
    }
  }
}

TEST(SnapshotEpochTest, IsTheLatestLossOfTheLaneThatTheVolumeHadThen) {
  JournalRegionState region;
  region.snapshot_epoch = 3;
  region.lane_losses = {{.term = 2, .volume_lane_count = 1, .lane_mask = 1},
                        {.term = 5, .volume_lane_count = 2, .lane_mask = 0b10},
                        {.term = 8, .volume_lane_count = 3, .rotates_lanes = true, .lane_mask = 0b100}};
  std::vector<uint64_t> epochs;
  for (uint32_t volume_id = 1; volume_id <= 6; ++volume_id) epochs.push_back(region.get_snapshot_epoch(volume_id));
  EXPECT_EQ(epochs, (std::vector<uint64_t>{5, 8, 5, 8, 5, 3}));
}

}  // namespace
}  // namespace ecvol
