#include "engine/array/overlay.h"

#include <gtest/gtest.h>

#include "unit/format/example_set.h"

namespace ecvol {
namespace {

// Positions 0 and 13 of a row share a version, as do the rows of a bucket.
class OverlayTest : public testing::Test {
 protected:
  static constexpr uint64_t kRow = 5;
  static constexpr uint32_t kCollidingPosition = 13;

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

}  // namespace
}  // namespace ecvol
