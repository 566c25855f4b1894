#include "engine/array/overlay.h"

#include <gtest/gtest.h>

#include "unit/format/example_set.h"

namespace ecvol {
namespace {

// Positions 0 and 12 of a row share a version, as do the rows of a bucket.
class OverlayTest : public testing::Test {
 protected:
  static constexpr uint64_t kRow = 5;
  static constexpr uint32_t kCollidingPosition = 12;

  void publish_block(uint32_t position, uint64_t batch_id) {
    overlay.publish_row({kRow, {{position, Block::allocate()}}}, batch_id);
  }
  bool has_bad_mark() const { return validity.has_mark(layout.get_member(kRow, 0), RowMark::kRepairable, kRow); }

  const Layout layout = make_layout(12, 2);
  Validity validity{layout};
  Overlay overlay{layout, validity};
};

TEST_F(OverlayTest, VersionCollisionDropsOnlyAMarkThatNamesAVersion) {
  const uint32_t version = overlay.get_version(kRow, 0);
  publish_block(kCollidingPosition, 1);
  EXPECT_FALSE(overlay.try_mark_invalid(kRow, 0, version, RowMark::kRepairable));
  EXPECT_FALSE(has_bad_mark());
  EXPECT_TRUE(overlay.try_mark_invalid(kRow, 0, std::nullopt, RowMark::kRepairable));
  EXPECT_TRUE(has_bad_mark());
}

TEST_F(OverlayTest, DoesNotMarkABlockThatIsAboutToBeOverwritten) {
  publish_block(0, 1);
  EXPECT_FALSE(overlay.try_mark_invalid(kRow, 0, std::nullopt, RowMark::kRepairable));
  EXPECT_FALSE(has_bad_mark());
}

TEST_F(OverlayTest, RemovingABatchKeepsTheBlocksOfALaterOne) {
  const RowUpdate first{kRow, {{0, Block::allocate()}, {kCollidingPosition, Block::allocate()}}};
  overlay.publish_row(first, 1);
  publish_block(0, 2);
  EXPECT_FALSE(overlay.is_current(kRow, 0, 1));
  EXPECT_TRUE(overlay.is_current(kRow, kCollidingPosition, 1));
  overlay.remove_rows({&first, 1}, 1);
  EXPECT_TRUE(overlay.is_current(kRow, 0, 2));
  EXPECT_EQ(overlay.get_blocks(kRow).size(), 1U);
}

TEST(OverlayBucketTest, RowsOfOneBucketAreFoundAndRemovedSeparately) {
  const Layout layout = make_layout(4, 2, 64 * kGiB);
  Validity validity(layout);
  Overlay overlay(layout, validity);
  // The last two also share their bit in the bucket's filter.
  std::vector<RowUpdate> updates;
  for (const uint64_t index : {0, 1, 2, 34}) {
    updates.push_back({5 + (index << 17), {{0, Block::allocate()}}});
    EXPECT_TRUE(overlay.get_blocks(updates.back().row).empty());
    overlay.publish_row(updates.back(), 1);
  }
  for (const ptrdiff_t index : {2, 0, 1, 0}) {
    overlay.remove_rows({&updates[index], 1}, 1);
    EXPECT_TRUE(overlay.get_blocks(updates[index].row).empty());
    updates.erase(updates.begin() + index);
    for (const RowUpdate& update : updates)
      EXPECT_EQ(overlay.get_blocks(update.row).at(0).block.data(), update.blocks[0].block.data());
  }
}

}  // namespace
}  // namespace ecvol
