// A stream of large writes is copied, encoded and sent on helper threads.
#include <gtest/gtest.h>

#include <algorithm>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

constexpr uint64_t kWriteBlockCount = 100;  // Above the size from which a helper copies the payload.

ClusterOptions make_stream_options(uint64_t seed) {
  ClusterOptions options = make_cluster_options(4, 2, seed);
  options.format.max_request_size = 512 * kKiB;
  options.format.segment_size = 128 * kKiB;
  options.stripe_area_size = kMiB;
  return options;
}

// Keeps one write in flight in each of six ranges. Their first and last blocks are partial in every combination.
void run_stream(TestSet& set, VolumeModel& volume, Duration duration, std::vector<Status>& results) {
  std::vector<std::shared_ptr<std::optional<Status>>> requests(6);
  const TimePoint end_time = set.get_scheduler().get_time() + duration;
  while (set.get_scheduler().get_time() < end_time) {
    for (uint64_t index = 0; index < requests.size(); ++index) {
      if (requests[index] && !requests[index]->has_value()) continue;
      if (requests[index]) results.push_back(**requests[index]);
      const uint64_t first_block = index * (kWriteBlockCount + 1);
      const uint64_t offset = first_block * kBlockSize + kCellBoundaries[index % 2];
      const uint64_t end = (first_block + kWriteBlockCount) * kBlockSize + kCellBoundaries[index / 2];
      requests[index] = set.start_request(volume, {RequestType::kWrite, offset, end - offset});
    }
    set.run_for(100us);
  }
}

TEST(WriteStreamTest, UnalignedWritesOnHelpersSurviveAHungDiskAndACrash) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    TestSet set(make_stream_options(seed));
    VolumeModel& volume = set.create_full_volume();
    const auto count_offloaded_records = [&] { return set.get_status().counters.at("offloaded_records"); };
    std::vector<Status> results;
    const uint64_t initial_count = count_offloaded_records();
    run_stream(set, volume, 30ms, results);
    const uint64_t healthy_count = count_offloaded_records();
    EXPECT_GT(healthy_count, initial_count);

    // The crash precedes the end of the disk's session in half of the runs.
    SimulatedDisk& disk = set.get_disk(seed % 6);
    disk.set_paused(true);
    run_stream(set, volume, 20ms + seed * 15ms, results);
    EXPECT_GT(count_offloaded_records(), healthy_count);
    EXPECT_FALSE(results.empty());
    EXPECT_TRUE(std::ranges::all_of(results, &Status::ok));

    set.crash_and_discard_caches();
    set.restart_controller();
    set.verify_volumes();
    disk.set_paused(false);
    set.verify_set();
  }
}

}  // namespace
}  // namespace ecvol::simulator
