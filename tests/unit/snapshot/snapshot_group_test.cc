#include "engine/catalog/snapshot_group.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <bit>

namespace ecvol {
namespace {

// The volumes 1 to 3 have a group with the ids 5 to 7, and volume 4 is no member.
class SnapshotGroupTest : public testing::Test {
 protected:
  void create_group(uint32_t stored_size) {
    volumes.clear();
    for (uint32_t id = 1; id <= 4; ++id) volumes.push_back({.id = id, .name = fmt::format("vm{}", id)});
    for (uint32_t index = 0; index < 3; ++index) {
      volumes[index].snapshots.entries.push_back(
          {.id = 5 + index, .state = SnapshotState::kAvailable, .name = "s", .group_id = 5, .group_size = stored_size});
    }
    snapshot = volumes.front().snapshots.entries.front();
  }
  Status check_group(uint32_t last_id) const {
    std::vector<const VolumeEntry*> pointers;
    pointers.reserve(volumes.size());
    for (const VolumeEntry& volume : volumes) pointers.push_back(&volume);
    return check_whole_group(pointers, snapshot, last_id);
  }

  std::vector<VolumeEntry> volumes;
  SnapshotEntry snapshot;
};

TEST_F(SnapshotGroupTest, EveryMissingSubsetIsRefusedAndNamed) {
  for (const uint32_t stored_size : {0, 3}) {
    for (uint32_t mask = 0; mask < 7; ++mask) {
      create_group(stored_size);
      for (uint32_t index = 0; index < 3; ++index) {
        if ((mask >> index & 1) != 0) volumes[index].snapshots.delete_snapshot(5 + index);
      }
      const Status status = check_group(/*last_id=*/7);
      EXPECT_EQ(status.ok(), mask == 0) << stored_size << " " << mask;
      if (mask != 0)
        EXPECT_THAT(status.message(), testing::HasSubstr(fmt::format("vm{}/s", std::countr_zero(mask) + 1)));
    }
  }
}

TEST_F(SnapshotGroupTest, DeletedVolumeAndLaterSnapshotOfTheSameNameAreMissing) {
  create_group(3);
  volumes[2].snapshots.entries = {{.id = 8, .state = SnapshotState::kAvailable, .name = "s"}};
  EXPECT_THAT(check_group(8).message(), testing::HasSubstr("2 of its 3"));
  volumes.resize(2);
  EXPECT_THAT(check_group(8).message(), testing::HasSubstr("2 of its 3"));
}

TEST_F(SnapshotGroupTest, GroupWithoutAStoredSizeNeedsEvidenceForItsEnd) {
  create_group(3);
  EXPECT_EQ(check_group(8), Status());
  create_group(0);
  EXPECT_THAT(check_group(8).message(), testing::HasSubstr("may have been deleted"));
  volumes[3].snapshots.entries = {{.id = 8, .state = SnapshotState::kHidden}};
  EXPECT_FALSE(check_group(8).ok());
  volumes[3].snapshots.entries = {{.id = 8, .state = SnapshotState::kAvailable, .name = "other"}};
  EXPECT_EQ(check_group(8), Status());
  create_group(0);
  volumes[0].snapshots.entries.push_back({.id = 8, .state = SnapshotState::kHidden});
  EXPECT_EQ(check_group(8), Status());
  create_group(0);
  volumes.push_back({.id = 8, .name = "later"});
  EXPECT_EQ(check_group(8), Status());
  create_group(0);
  volumes.pop_back();
  EXPECT_EQ(check_group(8), Status());
}

}  // namespace
}  // namespace ecvol
