// A member is evicted for its disk's slowness only, and never for a backlog in the controller.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

constexpr uint64_t kTrimSize = 256 * kKiB;

class EvictionTest : public testing::Test {
 protected:
  explicit EvictionTest(uint64_t seed = 1) : set_(make_options(seed)) {
    for (uint64_t offset = 0; offset < volume_.size; offset += set_.get_status().extent_bytes)
      set_.require_ok(set_.write_blocks(volume_, offset / kBlockSize));
    set_.wait_until_destaged();
  }

  static ClusterOptions make_options(uint64_t seed) {
    ClusterOptions options = make_cluster_options(4, 2, seed);
    options.separate_destage_thread_count = 7;
    options.stripe_area_size = 16 * kMiB;
    options.format.extent_stripe_count = 128;
    options.format.segment_count = 512;
    return options;
  }

  // The disk serves its home writes in order, and each block takes `block_duration`. Only the first 2,048 blocks of a
  // request count, because a longer zeroing would end the session of the slowest disk as a stuck request (S1).
  void limit_home_write_rate(uint32_t member, Duration block_duration) {
    set_.get_disk(member).set_delay_function(
        [this, block_duration, idle_time = TimePoint()](const OperationInfo& operation) mutable {
          if (!operation.is_write() || !set_.is_in_stripe_area(operation)) return Duration();
          const TimePoint now = set_.get_scheduler().get_time();
          idle_time = std::max(idle_time, now) +
                      block_duration * std::min<int64_t>(static_cast<int64_t>(operation.block_count), 2048);
          return idle_time - now;
        });
  }

  // Returns the time until the zeros are at home.
  Duration trim_volume() {
    const TimePoint start_time = set_.get_scheduler().get_time();
    std::vector<std::shared_ptr<std::optional<Status>>> results;
    for (uint64_t offset = 0; offset < volume_.size; offset += kTrimSize)
      results.push_back(set_.start_request(volume_, {RequestType::kWriteZeroes, offset, kTrimSize}));
    for (const auto& result : results) {
      EXPECT_TRUE(set_.get_scheduler().run_until([&] { return result->has_value(); }, 10s));
      EXPECT_EQ(*result, Status());
    }
    set_.wait_until_destaged();
    return set_.get_scheduler().get_time() - start_time;
  }

  uint64_t get_eviction_count() { return set_.get_status().counters.at("evictions"); }

  const Duration absence_timeout_ = make_options(1).engine.absence_timeout;
  TestSet set_;
  VolumeModel& volume_ = set_.create_volume("volume", 48 * kMiB);
};

TEST_F(EvictionTest, BacklogOfAThreadWithLittleCpuTimeEvictsNoMember) {
  // This destage thread has a home writer and no lane.
  SimulatedExecutor& executor = *set_.get_node().executors[4];
  // Each gap is too short to count as a pause of the thread.
  std::function<void(uint32_t)> alternate_pauses = [&](uint32_t count) {
    executor.set_paused(count % 2 == 1);
    if (count == 0) return;
    set_.get_scheduler().schedule_event(count % 2 == 1 ? 4970us : 30us, [&, count] { alternate_pauses(count - 1); });
  };
  alternate_pauses(400);
  EXPECT_GT(trim_volume(), 2 * absence_timeout_);
  set_.run_for(1s);
  EXPECT_EQ(get_eviction_count(), 0);
}

class SeededEvictionTest : public testing::WithParamInterface<uint64_t>, public EvictionTest {
 protected:
  SeededEvictionTest() : EvictionTest(GetParam()) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, SeededEvictionTest, testing::Range<uint64_t>(1, 13));

TEST_P(SeededEvictionTest, BacklogAtTheSlowestOfSimilarDisksEvictsNoMember) {
  for (uint32_t member = 0; member < 6; ++member) limit_home_write_rate(member, member == 2 ? 120us : 60us);
  EXPECT_GT(trim_volume(), 2 * absence_timeout_);
  EXPECT_EQ(get_eviction_count(), 0);
}

TEST_P(SeededEvictionTest, DiskThatIsLessThanFourTimesSlowerIsKept) {
  for (uint32_t member = 0; member < 6; ++member) limit_home_write_rate(member, member == 2 ? 180us : 60us);
  EXPECT_GT(trim_volume(), 2 * absence_timeout_);
  EXPECT_EQ(get_eviction_count(), 0);
}

TEST_F(EvictionTest, FarSlowerDiskIsEvicted) {
  for (uint32_t member = 0; member < 6; ++member) limit_home_write_rate(member, member == 2 ? 600us : 60us);
  trim_volume();
  EXPECT_GT(get_eviction_count(), 0);
  EXPECT_EQ(set_.get_status().members[2].disconnect_count, set_.get_status().counters.at("disconnects"));
}

// After an outage the member is not recorded as absent, so it holds the tails until its attempt to connect has ended.
TEST(LateReconnectionTest, LagFromBeforeTheSessionEvictsNoMember) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    ClusterOptions options = make_cluster_options(4, 2, seed);
    options.engine.max_journal_bytes = 2 * options.format.max_request_size;
    TestSet set(options);
    set.create_full_volume();
    set.start_load(/*client_count=*/8);
    set.run_for(20ms);
    for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.reset_connections();
    set.run_for(500us);
    set.get_disk(4).set_link_state(set.get_node().host, LinkState::kCutOff);
    set.run_for(90ms);
    set.get_disk(4).set_link_state(set.get_node().host, LinkState::kOpen);
    set.run_for(50ms);
    EXPECT_EQ(set.stop_load().error_count, 0);
    EXPECT_EQ(set.get_status().counters.at("evictions"), 0) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace ecvol::simulator
