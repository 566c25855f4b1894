#include "engine/journal/found_records.h"

#include <gtest/gtest.h>

namespace ecvol {
namespace {

// Returns the segments that member 0 keeps. It has a fragment of one mirrored record in each of segments 1 to 3.
std::vector<uint32_t> find_live_segments(bool is_newest_intact) {
  Counters counters;
  Context context(*compute_layout({.data_count = 2, .parity_count = 1}, kGiB), {}, 2, counters, [](const Event&) {});
  const std::vector<JournalState> states(4, {.term = 1, .oldest_term = 1});
  FoundRecords records(context, states);
  for (const uint32_t segment : {2, 3, 1}) {
    ScannedFragment fragment{.segment = segment,
                             .header = {.position = {.segment_serial = segment}, .term = 1, .width = 1}};
    fragment.header.records.push_back({.block_count = 1});
    if (segment != 3 || is_newest_intact) fragment.payload = std::vector{Block::get_zero_block()};
    records.add_fragment(0, std::move(fragment));
  }
  std::vector<LiveSegments> live_segments(3);
  EXPECT_EQ(records.take_records(records.find_prefix(0), live_segments).records.size(), 1);
  std::vector<uint32_t> segments;
  for (const auto& [segment, ends] : live_segments[0]) segments.push_back(segment);
  return segments;
}

TEST(FoundRecordsTest, MemberKeepsOnlyItsNewestIntactFragmentOfAGroup) {
  EXPECT_EQ(find_live_segments(/*is_newest_intact=*/true), std::vector<uint32_t>{3});
  EXPECT_EQ(find_live_segments(/*is_newest_intact=*/false), std::vector<uint32_t>{2});
}

}  // namespace
}  // namespace ecvol
