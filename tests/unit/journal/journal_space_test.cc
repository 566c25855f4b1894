// A disk that leaves its member and returns in the same term keeps its untrimmed fragments (J7).
#include "engine/journal/journal_space.h"

#include <gtest/gtest.h>

#include <set>

#include "unit/admission/virtual_time_executor.h"

namespace ecvol {
namespace {

class ReturnedDiskSegmentTest : public testing::Test {
 protected:
  // The scan of a joining disk reports only the fragments of earlier terms, and this disk has none.
  void connect_disk(uint64_t disk_index) {
    sessions.end_session(0, sessions.get_session_id(0), "the member's disk changes");
    sessions.start_session(0, {.disk_uuid = {.low = disk_index}});
    space.load_member(0, sessions.get_session(0), {});
  }

  // Writes a fragment of record `sequence` of journal 0 that fills a segment. Returns nothing if none is free.
  std::optional<uint32_t> write_segment(uint64_t sequence) {
    FragmentHeader header{
        .width = 1, .records = {{.sequence = sequence, .block_count = context.layout.get_max_record_block_count()}}};
    const std::optional<FragmentPlacement> placement = space.place_fragment(0, header, /*floor=*/0);
    if (!placement) return std::nullopt;
    space.finish_write(*placement, /*is_successful=*/true);
    return placement->segment;
  }

  std::set<uint32_t> fill_journal_region() {
    std::set<uint32_t> segments;
    while (const std::optional<uint32_t> segment = write_segment(/*sequence=*/2)) segments.insert(*segment);
    return segments;
  }

  VirtualTimeExecutor executor;
  Counters counters;
  Context context{*compute_layout({}, kGiB), {}, 1, counters, [](const Event&) {}};
  Validity validity{context.layout};
  Sessions sessions{context, validity};
  JournalSpace space{context, sessions, Checkpoint{}};
};

TEST_F(ReturnedDiskSegmentTest, SegmentIsReusedOnlyAfterItsTrim) {
  connect_disk(1);
  const uint32_t trimmed_segment = write_segment(/*sequence=*/0).value();
  const uint32_t live_segment = write_segment(/*sequence=*/1).value();
  connect_disk(2);
  space.trim_journals({{.tail = 1}});
  connect_disk(1);
  space.trim_journals({{.tail = 1}});
  const std::set<uint32_t> overwritten_segments = fill_journal_region();
  EXPECT_TRUE(overwritten_segments.contains(trimmed_segment));
  EXPECT_FALSE(overwritten_segments.contains(live_segment));
  space.trim_journals({{.tail = 2}});
  EXPECT_EQ(fill_journal_region(), std::set{live_segment});
}

}  // namespace
}  // namespace ecvol
