// A further fault of a disk in a set that has lost members.
#include <gtest/gtest.h>

#include "simulator/test_set.h"
#include "unit/base/known_bug.h"

namespace ecvol::simulator {
namespace {

// The target has the block whose read the source holds, so every row has k readable blocks (P7).
TEST(DegradedSetTest, HungReadOfALocalSourceFailsNoRequestAtTheEndOfItsCopy) {
  expect_known_bug("the switch has stopped the set", [] {
    ClusterOptions options = make_cluster_options(4, 2);
    options.has_local_disks = true;
    TestSet set(limit_rebuild_rate(options, 2s));
    VolumeModel& volume = set.create_full_volume();
    const Home home = set.find_home(volume, 0);
    SimulatedDisk& source = set.get_disk(home.member_index);
    set.restart_controller();
    set.wait_for_state(SetState::kHealthy);
    set.replace_member(home.member_index);
    set.wait_until([&](const SetStatus& status) {
      const std::optional<RebuildStatus>& copy = status.members[home.member_index].rebuild;
      return copy && copy->cursor_bytes > copy->total_bytes / 2;
    });
    source.add_read_fault(home.disk_block, 1, {.kind = ReadFault::Kind::kTimeout, .delay = 3s});
    for (const uint32_t distance : {4, 5}) set.remove_member((home.member_index + distance) % 6);
    ASSERT_EQ(set.read_blocks(volume, 0), Status());
    set.wait_until([&](const SetStatus& status) {
      const std::optional<RebuildStatus>& copy = status.members[home.member_index].rebuild;
      return !copy || copy->cursor_bytes == copy->total_bytes;
    });
    set.run_for(500ms);
    EXPECT_EQ(set.write_blocks(volume, 64), Status()) << "the switch has stopped the set";
  });
}

// Block 0 is on an absent member, and both parities of its row are corrupt.
class CorruptParitiesTest : public testing::Test {
 protected:
  CorruptParitiesTest() {
    const Layout layout = read_superblock(set_.get_disk(0))->layout;
    const uint64_t row = home_.disk_block - layout.get_row_offset(0) / kBlockSize;
    set_.restart_controller();
    set_.wait_for_state(SetState::kHealthy);
    set_.remove_member(home_.member_index);
    for (const uint32_t position : {4, 5})
      set_.get_disk(layout.get_member(row, position)).get_media().corrupt_block(home_.disk_block);
    EXPECT_FALSE(set_.read_blocks(volume_, 0).ok());
  }

  void expect_failing_offsets(const std::vector<uint64_t>& expected_offsets) {
    set_.run_for(1s);
    const SetStatus status = set_.get_status();
    EXPECT_EQ(status.bad_block_count + status.unreadable_block_count, expected_offsets.size());
    const Result<std::vector<BadBlock>> blocks = set_.call(set_.get_controller().list_bad_blocks(100));
    std::vector<uint64_t> offsets;
    std::ranges::transform(blocks.value(), std::back_inserter(offsets), &BadBlock::offset);
    EXPECT_EQ(offsets, expected_offsets);
  }

  TestSet set_{4, 2};
  VolumeModel& volume_ = set_.create_full_volume();
  const Home home_ = set_.find_home(volume_, 0);
};

TEST_F(CorruptParitiesTest, BlockIsReportedUntilItsMemberReturns) {
  expect_failing_offsets({0});
  set_.get_disk(home_.member_index).power_on();
  expect_failing_offsets({});
  EXPECT_EQ(set_.read_blocks(volume_, 0), Status());
}

TEST_F(CorruptParitiesTest, BlockIsReportedUntilItIsWritten) {
  set_.require_ok(set_.write_blocks(volume_, 1));
  expect_failing_offsets({0});
  set_.require_ok(set_.write_blocks(volume_, 0));
  expect_failing_offsets({});
  EXPECT_EQ(set_.read_blocks(volume_, 0), Status());
}

TEST_F(CorruptParitiesTest, NextOwnerOfTheExtentHasNoFailingBlock) {
  expect_failing_offsets({0});
  set_.require_ok(set_.delete_volume(volume_));
  set_.run_for(1s);
  set_.create_volume("next", set_.get_status().free_bytes);
  expect_failing_offsets({});
}

// Only the written blocks are intact in their rows, which have three losses for the moment (P7).
TEST(DegradedSetTest, WritesToIntactBlocksOfManyDamagedRowsSucceed) {
  expect_known_bug("a write to an intact block has failed", [] {
    ClusterOptions options = make_cluster_options(4, 2);
    options.stripe_area_size = 4 * kMiB;
    TestSet set(options);
    VolumeModel& volume = set.create_full_volume();
    std::vector<std::pair<uint64_t, Home>> intact_blocks;
    for (uint64_t block = 0; intact_blocks.size() < 480; ++block) {
      if (const Home home = set.find_home(volume, block); home.member_index == 3)
        intact_blocks.emplace_back(block, home);
    }
    set.remove_member(0);
    for (const auto& [block, home] : intact_blocks) {
      for (const uint32_t member : {1, 2}) set.get_disk(member).add_read_fault(home.disk_block, 1, {});
    }
    for (const auto& [block, home] : intact_blocks)
      ASSERT_EQ(set.write_blocks(volume, block), Status()) << "a write to an intact block has failed";
  });
}

}  // namespace
}  // namespace ecvol::simulator
