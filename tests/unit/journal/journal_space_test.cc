// No placement overwrites an untrimmed fragment, even on a disk that leaves its member and returns in the term (J7).
#include "engine/journal/journal_space.h"

#include <gtest/gtest.h>

#include <set>
#include <thread>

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

using ConcurrentPlacementTest = ReturnedDiskSegmentTest;

TEST_F(ConcurrentPlacementTest, StreamsGetDisjointBlocksDuringTrims) {
  constexpr uint32_t kStreamCount = 4;
  connect_disk(1);
  std::array<std::vector<uint64_t>, kStreamCount> offsets;
  std::atomic<uint32_t> finished_count = 0;
  const auto fill_segments = [&](uint32_t stream) {
    const VirtualTimeExecutor thread_executor;
    FragmentHeader header{.stream = stream, .width = 1, .records = {{.journal = stream}}};
    while (const std::optional<FragmentPlacement> placement = space.place_fragment(0, header, /*floor=*/0)) {
      offsets[stream].push_back(placement->offset);
      space.finish_write(*placement, /*is_successful=*/true);
    }
    ++finished_count;
  };
  std::array<std::jthread, kStreamCount> threads;
  for (uint32_t stream = 0; stream < kStreamCount; ++stream) threads[stream] = std::jthread(fill_segments, stream);
  // These tails free no segment.
  for (; finished_count != kStreamCount; std::this_thread::sleep_for(50us))
    space.trim_journals(std::vector<JournalState>(kStreamCount));

  std::set<uint64_t> distinct_offsets;
  for (const std::vector<uint64_t>& stream_offsets : offsets) {
    for (const uint64_t offset : stream_offsets) ASSERT_TRUE(distinct_offsets.insert(offset).second) << offset;
  }
  space.trim_journals(std::vector<JournalState>(kStreamCount, {.tail = 1}));
  EXPECT_EQ(distinct_offsets.size(), fill_journal_region().size() * context.layout.segment_block_count);
}

}  // namespace
}  // namespace ecvol
