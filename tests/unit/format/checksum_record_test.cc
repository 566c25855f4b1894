#include <gtest/gtest.h>

#include <random>

#include "engine/format/checksum_geometry.h"

namespace ecvol {
namespace {

// The parameter is the disk size.
class ChecksumRecordTest : public testing::TestWithParam<uint64_t> {
 protected:
  const Layout layout = *compute_layout({}, GetParam());
  ChecksumRecord record{.geometry = *place_checksum_table(layout, {})};
  const ChecksumGeometry& geometry = record.geometry;
  const uint64_t step_count = geometry.get_step_count(layout);
  const uint64_t step_row_count = geometry.get_step_log_row_count(layout);
};

INSTANTIATE_TEST_SUITE_P(DiskSizes, ChecksumRecordTest,
                         testing::Values(256 * kMiB, 20 * kGiB, 150 * kGiB, 7'680'000'000'000, 30'720'000'000'000));

TEST_P(ChecksumRecordTest, TableOfANewSetPrecedesTheVolumes) {
  EXPECT_EQ(geometry.get_array_row(layout, 0), layout.get_first_volume_extent() * layout.get_extent_row_count());
}

TEST_P(ChecksumRecordTest, FullLogLeavesEveryStepItsRowsAndFreesNoUnmergedChange) {
  std::mt19937_64 random(GetParam());
  std::vector<uint64_t> visit_sequences(step_count);
  for (uint64_t step = 0; step < 4 * step_count; ++step) {
    const uint64_t length = record.predict_log_length(layout, step_row_count);
    ASSERT_LE(length, geometry.get_max_log_length());
    if (random() % 2 == 0) record.log_head += geometry.get_max_log_length() - length;
    visit_sequences[step % step_count] = std::exchange(record.log_head, record.log_head + step_row_count);
    record.advance_merge(layout, visit_sequences[step % step_count]);
    ASSERT_TRUE(record.is_valid(layout));
    ASSERT_LE(record.log_tail, visit_sequences[(step + 1) % step_count]);
    const std::vector<uint64_t> tails = record.list_section_tails(layout);
    for (uint64_t index = 0; index < step_count; ++index)
      ASSERT_LE(tails[index / geometry.get_section_step_count(layout)], visit_sequences[index]);
  }
}

TEST_P(ChecksumRecordTest, SectionNeedsNoRowFromBeforeItsLastCompleteVisit) {
  for (uint64_t step = 0; step < 2 * step_count; ++step) record.advance_merge(layout, record.log_head++);
  const std::vector<uint64_t> tails = record.list_section_tails(layout);
  for (size_t section = 0; section < tails.size(); ++section)
    EXPECT_EQ(tails[section], step_count + section * geometry.get_section_step_count(layout));
}

TEST_P(ChecksumRecordTest, MergeAloneMakesNoFurtherStepDue) {
  EXPECT_LT(step_row_count, geometry.get_step_interval(layout));
}

}  // namespace
}  // namespace ecvol
