// Zero writes: the extents that they release, their admission, and the space of deleted volumes.
#include <gtest/gtest.h>

#include "simulator/test_set.h"
#include "unit/base/known_bug.h"

namespace ecvol::simulator {
namespace {

using Results = std::vector<std::shared_ptr<std::optional<Status>>>;

uint64_t get_allocated_bytes(TestSet& set, const VolumeModel& volume) {
  return set.call(set.get_controller().get_volume_info(volume.name))->allocated_bytes;
}

void write_zeroes(TestSet& set, VolumeModel& volume, uint64_t offset, uint64_t length) {
  set.require_ok(set.get_scheduler().run_task(
      set.get_tenant().send_request(set.get_node(), volume, {RequestType::kWriteZeroes, offset, length})));
}

void require_success(TestSet& set, const Results& results) {
  ASSERT_TRUE(set.get_scheduler().run_until(
      [&] { return std::ranges::all_of(results, [](const auto& result) { return result->has_value(); }); }, 60s));
  EXPECT_EQ(std::ranges::count_if(results, [](const auto& result) { return !(*result)->ok(); }), 0);
}

class TrimTest : public testing::Test {
 protected:
  TrimTest() {
    set.fill_volume(volume);
    set.wait_until_destaged();
  }

  TestSet set{3, 2};
  const uint64_t extent_size = set.get_status().extent_bytes;
  VolumeModel& volume = set.create_volume("volume", 4 * extent_size);
};

TEST_F(TrimTest, OnlyWholeExtentsAreReleased) {
  write_zeroes(set, volume, kBlockSize, 3 * extent_size);
  set.run_for(200ms);
  EXPECT_EQ(get_allocated_bytes(set, volume), 2 * extent_size);
  set.restart_controller();
  EXPECT_EQ(get_allocated_bytes(set, volume), 2 * extent_size);
  set.verify_volumes();
  set.fill_volume(set.create_volume("other", set.get_status().free_bytes));
  set.fill_volume(volume);
  set.verify_set();
}

TEST_F(TrimTest, SeveralRequestsReleaseAnExtentUnlessAWriteIntervenes) {
  for (const uint64_t offset : {extent_size / 2, extent_size}) write_zeroes(set, volume, offset, extent_size / 2);
  set.require_ok(set.write_blocks(volume, extent_size / kBlockSize));
  for (const uint64_t offset : {uint64_t{0}, 3 * extent_size / 2}) write_zeroes(set, volume, offset, extent_size / 2);
  set.run_for(200ms);
  EXPECT_EQ(get_allocated_bytes(set, volume), 3 * extent_size);
  set.verify_set();
}

TEST_F(TrimTest, WriteAtAnyMomentOfTheReleaseIsKept) {
  // The write is then in flight during several steps of the release.
  set.set_delay_function(
      [&](const OperationInfo& operation) { return set.is_data_record_write(operation) ? Duration(1500us) : 0ns; });
  for (Duration delay = 0us; delay < 40ms; delay += 250us) {
    for (const uint64_t length : {extent_size, extent_size / 2}) {
      Results results;
      for (uint64_t offset = 0; offset < extent_size; offset += length)
        results.push_back(set.start_request(volume, {RequestType::kWriteZeroes, offset, length}));
      set.run_for(delay);
      results.push_back(set.start_request(volume, {RequestType::kWrite, kBlockSize, kBlockSize}));
      require_success(set, results);
      set.run_for(40ms);
      set.require_ok(set.read_blocks(volume, 0, 2));
    }
  }
  EXPECT_GT(set.get_status().counters.at("freed_extents"), 0);
  set.set_delay_function(nullptr);
  set.verify_set();
}

// The second trim finds its whole extent unmapped after waiting for the first, and becomes an ordinary zero write.
TEST_F(TrimTest, WaitForAnEarlierTrimCountsTowardTheReplyBound) {
  set.set_delay_function(
      [&](const OperationInfo& operation) { return set.is_data_record_write(operation) ? Duration(80ms) : 0ns; });
  const auto first_result = set.start_request(volume, {RequestType::kWriteZeroes, 0, extent_size});
  set.run_for(1ms);
  const auto result = set.start_request(volume, {RequestType::kWriteZeroes, 0, extent_size + kBlockSize});
  while (!first_result->has_value()) set.run_for(1ms);
  set.run_for(5ms);
  for (const uint32_t index : {0, 1, 2}) set.get_disk(index).power_off();
  set.run_for(set.get_cluster().get_reply_bound());
  EXPECT_TRUE(absl::IsUnavailable(result->value_or(Status())));
  set.set_delay_function(nullptr);
  for (const uint32_t index : {0, 1, 2}) set.get_disk(index).power_on();
  set.verify_set();
}

TEST_F(TrimTest, SecondTrimWritesNothing) {
  write_zeroes(set, volume, 0, volume.size);
  set.run_for(200ms);
  uint64_t record_write_count = 0;
  set.get_cluster().add_observer([&](SimulatedDisk&, const OperationInfo& operation) {
    record_write_count += set.is_data_record_write(operation) ? 1 : 0;
  });
  write_zeroes(set, volume, 0, volume.size);
  set.run_for(200ms);
  set.get_cluster().remove_last_observer();
  EXPECT_EQ(record_write_count, 0);
}

TEST_F(TrimTest, ReleasedExtentsAreNotRebuilt) {
  write_zeroes(set, volume, 0, volume.size);
  set.run_for(200ms);
  const auto count_rebuilt_rows = [&] {
    const uint64_t previous_count = set.get_status().counters.at("rebuilt_rows");
    set.remove_member(1);
    set.replace_member(1);
    set.wait_for_state(SetState::kHealthy);
    return set.get_status().counters.at("rebuilt_rows") - previous_count;
  };
  const uint64_t trimmed_count = count_rebuilt_rows();
  set.fill_volume(volume);
  set.wait_until_destaged();
  EXPECT_EQ(count_rebuilt_rows() - trimmed_count, volume.size / 3 / kBlockSize);
  set.verify_set();
}

TEST(TrimReadTest, SlowReadNeverSeesTheExtentsNextOwner) {
  ClusterOptions options = make_cluster_options(3, 2);
  // A hedge would end the read early.
  options.engine.min_hedge_delay = 1s;
  TestSet set(options);
  const uint64_t extent_size = set.get_status().extent_bytes;
  VolumeModel& volume = set.create_volume("volume", extent_size);
  set.fill_volume(volume);
  set.wait_until_destaged();
  VolumeModel& other = set.create_volume("other", extent_size);
  set.set_delay_function([&](const OperationInfo& operation) {
    return operation.operation == DiskOperation::kRead && set.is_in_stripe_area(operation) ? Duration(80ms) : 0ns;
  });
  const Results results{set.start_request(volume, {RequestType::kRead, 0, extent_size})};
  set.run_for(1ms);
  write_zeroes(set, volume, 0, extent_size);
  set.run_for(60ms);
  ASSERT_FALSE(results.front()->has_value());
  EXPECT_EQ(set.get_status().counters.at("freed_extents"), 0);
  set.wait_until([](const SetStatus& status) { return status.counters.at("freed_extents") != 0; });
  set.fill_volume(other);
  require_success(set, results);
  set.set_delay_function(nullptr);
  set.verify_set();
}

TEST(TrimCrashTest, NextOwnerOfAReleasedExtentSurvivesACrash) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    ClusterOptions options = make_cluster_options(3, 2, seed);
    // A late fragment is not sent again.
    options.engine.min_hedge_delay = 1s;
    TestSet set(options);
    const uint64_t size = 2 * set.get_status().extent_bytes;
    VolumeModel& volume = set.create_volume("volume", size);
    VolumeModel& other = set.create_volume("other", size);
    set.fill_volume(volume);
    set.wait_until_destaged();
    // The destage of the zeros is late, and that of the other volume's lane can overtake it.
    const TimePoint end_time = set.get_scheduler().get_time() + 12ms;
    set.set_delay_function([&](const OperationInfo& operation) {
      const bool is_intent = operation.is_write() && operation.traffic_class == TrafficClass::kDestage &&
                             !set.is_in_stripe_area(operation);
      return is_intent && set.get_scheduler().get_time() < end_time ? Duration(70ms) : 0ns;
    });
    for (uint64_t offset = 0; offset < size; offset += size / 4) write_zeroes(set, volume, offset, size / 4);
    set.run_for(15ms + seed * 3ms);
    set.require_ok(set.write_blocks(other, 1, size / kBlockSize - 2));
    set.run_for(seed % 4 * 40ms);
    set.crash_and_discard_caches();
    set.set_delay_function(nullptr);
    set.restart_controller();
    set.verify_set();
  }
}

// The parameters are the number of stripes in an extent, and the seed. With 8 stripes, each trim releases extents and
// journals the zeros at its ends. With 22 no trim covers an extent, as on large disks.
class TrimOverloadTest : public testing::TestWithParam<std::tuple<uint32_t, uint64_t>> {};

INSTANTIATE_TEST_SUITE_P(ExtentSizes, TrimOverloadTest,
                         testing::Combine(testing::Values(8, 22), testing::Range<uint64_t>(1, 9)));

TEST_P(TrimOverloadTest, ManyVolumesTrimAtOnceWithoutErrorsAndWritesPassThem) {
  constexpr uint64_t kTrimSize = 256 * kKiB;
  const auto [extent_stripe_count, seed] = GetParam();
  ClusterOptions options = make_cluster_options(3, 2, seed);
  options.stripe_area_size = 8 * kMiB;
  options.format.max_volume_count = 64;
  options.format.extent_stripe_count = extent_stripe_count;
  options.engine.max_dirty_bytes = 4 * kTrimSize;
  TestSet set(options);
  std::vector<VolumeModel*> volumes;
  for (int index = 0; index < 32; ++index) {
    volumes.push_back(&set.create_volume(fmt::format("volume{}", index), 2 * kTrimSize));
    set.fill_volume(*volumes.back());
  }
  VolumeModel& light = set.create_volume("light", kBlockSize);
  set.fill_volume(light);
  set.wait_until_destaged();
  // The destage takes several I/O timeouts.
  set.get_tenant().permit_long_rounds();
  set.set_delay_function([&](const OperationInfo& operation) {
    return operation.is_write() && operation.traffic_class == TrafficClass::kDestage &&
                   !set.is_in_stripe_area(operation)
               ? Duration(25ms)
               : 0ns;
  });
  Results results;
  for (VolumeModel* volume : volumes) {
    for (const uint64_t offset : {uint64_t{0}, kTrimSize})
      results.push_back(set.start_request(*volume, {RequestType::kWriteZeroes, offset, kTrimSize}));
  }
  const TimePoint start_time = set.get_scheduler().get_time();
  Duration max_latency{};
  while (!std::ranges::all_of(results, [](const auto& result) { return result->has_value(); })) {
    const TimePoint write_time = set.get_scheduler().get_time();
    ASSERT_EQ(set.write_blocks(light, 0), Status());
    max_latency = std::max(max_latency, set.get_scheduler().get_time() - write_time);
    set.run_for(20ms);
  }
  require_success(set, results);
  EXPECT_GT(set.get_scheduler().get_time() - start_time, 2 * options.engine.io_timeout);
  EXPECT_LT(max_latency, options.engine.io_timeout / 2);
  set.set_delay_function(nullptr);
  set.verify_set();
}

// 32 volumes have one trim each, which covers no extent and takes the whole dirty budget of zeros.
class TrimRateTest : public testing::Test {
 protected:
  static constexpr uint64_t kTrimSize = 256 * kKiB;
  static constexpr int kTrimCount = 32;

  static ClusterOptions make_options() {
    ClusterOptions options = make_cluster_options(3, 2, /*seed=*/1);
    options.stripe_area_size = 8 * kMiB;
    options.format.max_volume_count = 64;
    options.format.extent_stripe_count = 22;
    options.engine.max_dirty_bytes = 4 * kTrimSize;
    options.engine.max_journal_bytes = 8 * kTrimSize;
    options.engine.destage_delay = 100ms;
    return options;
  }

  Duration measure_trims() {
    const TimePoint start_time = set.get_scheduler().get_time();
    Results results;
    for (VolumeModel* volume : volumes)
      results.push_back(set.start_request(*volume, {RequestType::kWriteZeroes, 0, kTrimSize}));
    require_success(set, results);
    return set.get_scheduler().get_time() - start_time;
  }

  TrimRateTest() {
    for (int index = 0; index < kTrimCount; ++index) {
      volumes.push_back(&set.create_volume(fmt::format("volume{}", index), 2 * kTrimSize));
      set.fill_volume(*volumes.back());
    }
    set.wait_until_destaged();
    set.get_tenant().permit_long_rounds();
  }

  TestSet set{make_options()};
  std::vector<VolumeModel*> volumes;
};

TEST_F(TrimRateTest, DestageDelayDoesNotLimitTheRate) {
  EXPECT_LT(measure_trims(), kTrimCount * make_options().engine.destage_delay / 4);
  set.verify_set();
}

// A trim that writes a block for each trimmed block is limited to the write rate of the set.
TEST(CloneTrimTest, TrimWritesFewerBlocksThanItCovers) {
  ClusterOptions options = make_cluster_options(3, 2);
  options.stripe_area_size = 4 * kMiB;
  TestSet set(options);
  const uint64_t size = 32 * set.get_status().extent_bytes;
  const auto count_blocks_written_by_trim = [&](VolumeModel& volume) {
    set.wait_until_destaged();
    uint64_t block_count = 0;
    set.get_cluster().add_observer([&](SimulatedDisk&, const OperationInfo& operation) {
      if (operation.operation == DiskOperation::kWrite && set.is_in_volume_area(operation))
        block_count += operation.block_count;
    });
    write_zeroes(set, volume, 0, size);
    set.wait_until_destaged();
    set.get_cluster().remove_last_observer();
    return block_count;
  };
  VolumeModel& volume = set.create_volume("template", size);
  set.fill_volume(volume);
  ASSERT_LT(count_blocks_written_by_trim(volume), size / kBlockSize / 2);
  set.fill_volume(volume);
  set.require_ok(set.freeze_volume(volume));
  const uint64_t block_count = count_blocks_written_by_trim(set.clone_volume(volume, "clone"));
  expect_known_bug("the trim costs as much as a write",
                   [&] { EXPECT_LT(block_count, size / kBlockSize / 2) << "the trim costs as much as a write"; });
}

TEST(FreeingTest, VolumeIsCreatedAndWrittenDuringALongZeroing) {
  ClusterOptions options = make_cluster_options(3, 2);
  TestSet set(options);
  const uint64_t size = set.get_status().free_bytes;
  set.require_ok(set.call(set.get_controller().create_volume("old", size)));
  set.fill_volume(set.get_tenant().add_volume("old", size));
  set.get_node().open_volumes.clear();
  // The zeroing waits for a destage, which this makes longer than the I/O timeout.
  set.set_delay_function([&](const OperationInfo& operation) {
    return operation.operation == DiskOperation::kWriteZeroes && set.is_in_stripe_area(operation) ? Duration(60ms)
                                                                                                  : 0ns;
  });
  set.require_ok(set.call(set.get_controller().delete_volume("old")));
  VolumeModel& volume = set.create_volume("new", size);
  set.verify_volumes();
  set.fill_volume(volume);
  set.set_delay_function(nullptr);
  set.verify_set();
}

TEST(FreeingTest, CatchUpZeroesTheRowsOfADeletedVolumeWithoutData) {
  TestSet set(3, 2);
  const uint64_t size = set.get_status().free_bytes;
  set.require_ok(set.call(set.get_controller().create_volume("old", size)));
  set.fill_volume(set.get_tenant().add_volume("old", size));
  set.get_node().open_volumes.clear();
  set.wait_until_destaged();
  set.remove_member(2);
  set.require_ok(set.call(set.get_controller().delete_volume("old")));
  set.wait_until([&](const SetStatus& status) { return status.free_bytes == size; });
  uint64_t data_block_count = 0;
  uint64_t zero_request_count = 0;
  set.get_cluster().add_observer([&](SimulatedDisk& disk, const OperationInfo& operation) {
    if (&disk != &set.get_disk(2) || !set.is_in_stripe_area(operation)) return;
    if (operation.operation == DiskOperation::kWrite) data_block_count += operation.block_count;
    if (operation.operation == DiskOperation::kWriteZeroes) ++zero_request_count;
  });
  set.get_disk(2).power_on();
  set.wait_for_state(SetState::kHealthy);
  set.get_cluster().remove_last_observer();
  // Only the catalog's two extents have data.
  EXPECT_LE(data_block_count, 8);
  EXPECT_GT(zero_request_count, 0);
  set.verify_set();
}

TEST(RebuildEstimateTest, CountsOnlyAllocatedRows) {
  ClusterOptions options = make_cluster_options(3, 2);
  options.stripe_area_size = 8 * kMiB;
  TestSet set(limit_rebuild_rate(options, 100s));
  set.fill_volume(set.create_volume("volume", set.get_status().free_bytes / 16 / kBlockSize * kBlockSize));
  set.wait_until_destaged();
  set.remove_member(0);
  set.replace_member(0);
  set.run_for(2s);
  const uint64_t eta_seconds = set.get_status().members[0].rebuild->eta_seconds;
  const TimePoint start_time = set.get_scheduler().get_time();
  set.wait_for_state(SetState::kHealthy);
  EXPECT_NEAR(eta_seconds, to_seconds(set.get_scheduler().get_time() - start_time), 2);
}

}  // namespace
}  // namespace ecvol::simulator
