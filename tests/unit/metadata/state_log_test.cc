#include "engine/metadata/state_log.h"

#include <gtest/gtest.h>

#include <random>

#include "unit/format/example_set.h"
#include "unit/metadata/snapshot.h"

namespace ecvol {
namespace {

class SnapshotBuilderTest : public testing::Test {
 protected:
  SnapshotBuilderTest() { ECVOL_CHECK(validity_.decode_state(checkpoint_, {})); }

  void add_random_marks(uint32_t slot, RowMark mark, uint64_t count, uint64_t end_row) {
    for (uint64_t index = 0; index < count; ++index) {
      const uint64_t row = generator_() % end_row;
      if ((mark != RowMark::kLost && mark != RowMark::kUnproven) ||
          layout_.get_position(row, slot) < layout_.data_count)
        validity_.add_mark(slot, mark, row);
    }
  }

  std::vector<uint64_t> list_marks(const Validity& validity, uint32_t slot, RowMark mark) const {
    return validity.list_marks(slot, mark, {0, layout_.get_row_count()}, SIZE_MAX);
  }

  void restore_log(StateLog log) {
    log.append_bytes(validity_.take_changes(checkpoint_));
    ASSERT_TRUE(restored_.decode_state(checkpoint_, log.bytes));
  }

  void expect_dirty_rows_restored(uint32_t slot) const {
    for (const uint64_t row : list_marks(validity_, slot, RowMark::kDirty))
      ASSERT_TRUE(restored_.has_mark(slot, RowMark::kDirty, row)) << row;
  }

  const Layout layout_ = make_layout(10, 2, 512 * kGiB);
  Checkpoint checkpoint_ = make_superblock(layout_).checkpoint;
  Validity validity_{layout_};
  Validity restored_{layout_};
  std::mt19937_64 generator_{1};
};

TEST_F(SnapshotBuilderTest, MarksMayChangeBetweenTheParts) {
  add_random_marks(3, RowMark::kRepairable, 600'000, layout_.get_row_count());
  validity_.take_changes(checkpoint_);
  SnapshotBuilder builder(layout_, validity_, UINT64_MAX, /*has_checksums=*/false, nullptr);
  std::optional<StateLog> log;
  int part_count = 0;
  for (; !(log = builder.encode_next_part()); ++part_count) {
    add_random_marks(3, RowMark::kRepairable, 1000, layout_.get_row_count());
    const uint64_t row = generator_() % (layout_.get_row_count() - 100'000);
    validity_.clear_damage(3, {row, row + 100'000});
  }
  EXPECT_GE(part_count, 3);
  restore_log(*log);
  EXPECT_EQ(list_marks(restored_, 3, RowMark::kRepairable), list_marks(validity_, 3, RowMark::kRepairable));
}

TEST_F(SnapshotBuilderTest, WidensDirtyRowsBeforeItWidensDamage) {
  add_random_marks(0, RowMark::kDirty, 1000, 60'000);
  add_random_marks(1, RowMark::kLost, 2000, 60'000);
  restore_log(make_snapshot(layout_, validity_, 5 * kKiB));
  EXPECT_EQ(restored_.get_cursor(0), layout_.get_row_count());
  expect_dirty_rows_restored(0);
  EXPECT_EQ(list_marks(restored_, 1, RowMark::kLost), list_marks(validity_, 1, RowMark::kLost));
}

// An hour at 150,000 writes/s makes 7% of a 7.68 TB member's rows dirty, and a snapshot has one byte for 37 rows.
TEST_F(SnapshotBuilderTest, AbsenceOfAnHourLeavesMostRowsValidAfterARestart) {
  constexpr uint64_t kRowCount = 4'000'000;
  add_random_marks(0, RowMark::kDirty, kRowCount * 72 / 1000, kRowCount);
  const uint64_t dirty_count = validity_.count_marks(0, RowMark::kDirty);
  restore_log(make_snapshot(layout_, validity_, kRowCount / 37));
  EXPECT_EQ(validity_.count_marks(0, RowMark::kDirty), dirty_count);
  EXPECT_EQ(restored_.get_cursor(0), layout_.get_row_count());
  EXPECT_LT(restored_.count_marks(0, RowMark::kDirty), kRowCount * 45 / 100);
  expect_dirty_rows_restored(0);
}

TEST_F(SnapshotBuilderTest, DirtyRowsOfEveryMemberFitAnyLength) {
  for (const uint32_t member : layout_.get_all_members())
    add_random_marks(member, RowMark::kDirty, 100, layout_.get_row_count());
  for (const uint64_t max_length : {3 * kKiB, 8 * kKiB, 16 * kKiB, 20 * kKiB}) {
    const StateLog log = make_snapshot(layout_, validity_, max_length);
    EXPECT_LE(log.bytes.size(), max_length);
    Validity restored(layout_);
    ASSERT_TRUE(restored.decode_state(checkpoint_, log.bytes));
    for (const uint32_t member : layout_.get_all_members()) {
      ASSERT_EQ(validity_.count_marks(member, RowMark::kDirty), 100);
      for (const uint64_t row : list_marks(validity_, member, RowMark::kDirty))
        ASSERT_TRUE(restored.has_mark(member, RowMark::kDirty, row));
    }
  }
}

TEST_F(SnapshotBuilderTest, ShortAbsenceStaysExactBesideALongOne) {
  add_random_marks(0, RowMark::kDirty, 100'000, 1'000'000);
  add_random_marks(1, RowMark::kDirty, 5000, 1'000'000);
  restore_log(make_snapshot(layout_, validity_, 48 * kKiB));
  EXPECT_EQ(list_marks(restored_, 1, RowMark::kDirty), list_marks(validity_, 1, RowMark::kDirty));
  // Groups of four rows need more than half of the length.
  EXPECT_LT(restored_.count_marks(0, RowMark::kDirty), 400'000);
  expect_dirty_rows_restored(0);
}

TEST_F(SnapshotBuilderTest, WidenedRowsEndWithTheCatchUp) {
  add_random_marks(0, RowMark::kDirty, 10'000, 1'000'000);
  const StateLog log = make_snapshot(layout_, validity_, 3 * kKiB);
  validity_.complete_repair(0, validity_.get_generation(0), list_marks(validity_, 0, RowMark::kDirty));
  restore_log(log);
  EXPECT_TRUE(restored_.try_finish_sync(0));
}

TEST_F(SnapshotBuilderTest, DamageOfAnySizeFitsAndNoMarkIsDroppedWithoutChecksums) {
  for (const uint32_t member : layout_.get_all_members()) {
    for (const RowMark mark : {RowMark::kRepairable, RowMark::kUnproven})
      add_random_marks(member, mark, 2000, 2'000'000);
  }
  const StateLog log = make_snapshot(layout_, validity_, 3 * kKiB);
  EXPECT_LE(log.bytes.size(), 3 * kKiB);
  restore_log(log);
  for (const uint32_t member : layout_.get_all_members()) {
    for (const RowMark mark : {RowMark::kRepairable, RowMark::kUnproven}) {
      for (const uint64_t row : list_marks(validity_, member, mark)) ASSERT_TRUE(restored_.has_mark(member, mark, row));
    }
  }
}

TEST_F(SnapshotBuilderTest, DamageOfAnySizeFitsAndNoCheckedBlockGainsAMark) {
  const uint64_t catalog_row_count = layout_.get_first_volume_extent() * layout_.get_extent_row_count();
  for (const uint32_t member : layout_.get_all_members()) {
    for (const RowMark mark : {RowMark::kRepairable, RowMark::kLost}) add_random_marks(member, mark, 2000, 2'000'000);
    validity_.add_mark(member, RowMark::kRepairable, member);
  }
  const StateLog log = make_snapshot(layout_, validity_, 3 * kKiB, /*has_checksums=*/true);
  EXPECT_LE(log.bytes.size(), 3 * kKiB);
  restore_log(log);
  EXPECT_TRUE(restored_.has_omitted_marks());
  for (const uint32_t member : layout_.get_all_members()) {
    EXPECT_TRUE(restored_.has_mark(member, RowMark::kRepairable, member));
    for (const RowMark mark : {RowMark::kRepairable, RowMark::kLost}) {
      for (const uint64_t row : list_marks(restored_, member, mark))
        ASSERT_TRUE(row < catalog_row_count || validity_.has_mark(member, mark, row));
    }
  }
}

TEST_F(SnapshotBuilderTest, LossOfWholeExtentsIsRecordedExactlyInLittleSpace) {
  const uint64_t extent_row_count = layout_.get_extent_row_count();
  for (uint64_t row = 0; row < 4000 * extent_row_count; ++row) {
    if (row / extent_row_count % 100 != 7 && layout_.get_position(row, 5) < layout_.data_count)
      validity_.add_mark(5, RowMark::kUnproven, row);
  }
  ASSERT_GT(make_snapshot(layout_, validity_).bytes.size(), 3 * kKiB);
  const StateLog log = make_snapshot(layout_, validity_, 3 * kKiB);
  EXPECT_EQ(make_snapshot(layout_, validity_, 3 * kKiB, /*has_checksums=*/true).bytes, log.bytes);
  restore_log(log);
  EXPECT_EQ(list_marks(restored_, 5, RowMark::kUnproven), list_marks(validity_, 5, RowMark::kUnproven));
}

TEST_F(SnapshotBuilderTest, OverflowWidensNoLostMarkAndDropsNoUnprovenOne) {
  constexpr uint64_t kUnprovenRow = 3'000'000;
  const uint32_t unproven_member = layout_.get_member(kUnprovenRow, 0);
  for (const uint32_t member : layout_.get_all_members()) add_random_marks(member, RowMark::kLost, 2000, 2'000'000);
  validity_.add_mark(unproven_member, RowMark::kUnproven, kUnprovenRow);
  validity_.take_changes(checkpoint_);
  restore_log(make_snapshot(layout_, validity_, 3 * kKiB));
  EXPECT_TRUE(restored_.has_omitted_marks());
  EXPECT_EQ(restored_.count_bad_blocks(), 1);
  EXPECT_EQ(list_marks(restored_, unproven_member, RowMark::kUnproven), std::vector({kUnprovenRow}));
}

TEST_F(SnapshotBuilderTest, LostMarkOfAnEarlierReleaseStaysUnprovenUnlessItWasExemptAndNotReplayed) {
  for (const uint64_t row : {0, 1, 2, 3, 4}) validity_.add_mark(1, RowMark::kUnproven, row);
  for (const uint64_t row : {1, 3}) validity_.add_mark(0, RowMark::kLegacyIntact, row);
  for (const uint64_t row : {2, 4}) validity_.add_mark(1, RowMark::kLegacyRestorable, row);
  const StateLog log = make_snapshot(layout_, validity_);
  for (const uint64_t row : {3, 4}) validity_.remove_legacy_marks(row);
  validity_.convert_legacy_marks();
  restore_log(log);
  EXPECT_EQ(list_marks(restored_, 1, RowMark::kUnproven), std::vector<uint64_t>({0, 3, 4}));
  EXPECT_EQ(restored_.count_bad_blocks(), 5);
  EXPECT_EQ(restored_.count_marks(0, RowMark::kLegacyIntact), 0);
}

TEST_F(SnapshotBuilderTest, OmissionOfAnEarlierReleaseOutlastsSnapshots) {
  checkpoint_.checksums.geometry.extents = {{1, 1}};
  StateLog log = make_snapshot(layout_, validity_);
  log.append_bytes(encode_value(MarkChange{.kind = MarkChange::Kind::kOmission}));
  Validity upgraded(layout_);
  ASSERT_TRUE(upgraded.decode_state(checkpoint_, log.bytes));
  ASSERT_TRUE(restored_.decode_state(checkpoint_, make_snapshot(layout_, upgraded).bytes));
  EXPECT_TRUE(restored_.has_unmarked_placeholders());
  EXPECT_FALSE(restored_.has_omitted_marks());
}

TEST_F(SnapshotBuilderTest, OverflowOmitsTheMarksOfMediaErrorsOnlyWhileTheyAreRedundant) {
  // Member 0 holds data in the first stripe of every twelve.
  const uint64_t period = layout_.get_member_count() * layout_.strip_block_count;
  for (uint64_t index = 0; index < 5000; ++index) {
    validity_.add_mark(0, RowMark::kUnreadable, index * period);
    validity_.add_mark(0, RowMark::kLost, index * period);
  }
  validity_.add_mark(0, RowMark::kRepairable, period);
  validity_.take_changes(checkpoint_);
  const StateLog log = make_snapshot(layout_, validity_, 3 * kKiB);
  validity_.remove_mark(0, RowMark::kUnreadable, 2 * period);
  validity_.add_mark(0, RowMark::kRepairable, 3 * period);
  restore_log(log);
  EXPECT_TRUE(restored_.has_omitted_marks());
  EXPECT_EQ(list_marks(restored_, 0, RowMark::kRepairable), std::vector({period, 2 * period, 3 * period}));
  EXPECT_EQ(restored_.count_bad_blocks(), 0);
}

TEST_F(SnapshotBuilderTest, OverflowDropsPoisonedThenLostThenUnreadableMarksBeforeDamage) {
  constexpr std::array kDropOrder = {RowMark::kPoisoned, RowMark::kLost, RowMark::kUnreadable, RowMark::kRepairable};
  const uint64_t period = layout_.get_member_count() * layout_.strip_block_count;
  for (uint64_t row = 0; row < 2000 * period; row += period) {
    validity_.add_mark(0, RowMark::kUnreadable, row);
    validity_.add_mark(0, RowMark::kLost, row);
    validity_.add_mark(1, RowMark::kPoisoned, row);
  }
  uint64_t max_length = UINT64_MAX;
  for (size_t dropped_count = 0; dropped_count < kDropOrder.size(); ++dropped_count) {
    const StateLog log = make_snapshot(layout_, validity_, max_length, /*has_checksums=*/true);
    Validity restored(layout_);
    ASSERT_TRUE(restored.decode_state(checkpoint_, log.bytes));
    for (size_t index = 0; index < kDropOrder.size(); ++index) {
      const RowMark mark = kDropOrder[index];
      EXPECT_EQ(restored.count_marks(mark == RowMark::kPoisoned ? 1 : 0, mark), index < dropped_count ? 0 : 2000)
          << "dropped_count=" << dropped_count << " index=" << index;
    }
    max_length = log.bytes.size() - 1;
  }
}

TEST_F(SnapshotBuilderTest, ChangesOfConsecutiveRowsAreMerged) {
  for (uint64_t row = 0; row < 10'000; ++row) {
    for (const RowMark mark : {RowMark::kRepairable, RowMark::kLost}) validity_.add_mark(2, mark, row);
  }
  EXPECT_LT(validity_.take_changes(checkpoint_).size(), 20);
}

}  // namespace
}  // namespace ecvol
