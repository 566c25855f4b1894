// Reads that a working disk never answers, and rows whose media errors have ended.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

// The parameter is the seed, which decides whether a connection can stream.
// Rebuilds the two members after that of `home`, whose sector hangs. Returns the maximum latency of writes to the
// blocks from `first_block` on.
Duration measure_write_latency_in_rebuild(TestSet& set, VolumeModel& volume, Home home, uint64_t first_block) {
  set.get_disk(home.member_index).add_read_fault(home.disk_block, 1, {.kind = ReadFault::Kind::kTimeout});
  for (const uint32_t distance : {1, 2}) set.replace_member((home.member_index + distance) % 6);
  const TimePoint end_time =
      set.get_scheduler().get_time() + 6 * set.get_cluster().get_options().engine.absence_timeout;
  Duration max_latency{};
  for (uint64_t index = 0; set.get_scheduler().get_time() < end_time; ++index) {
    const TimePoint start_time = set.get_scheduler().get_time();
    set.require_ok(set.write_blocks(volume, first_block + index * 7 % 256, 7));
    max_latency = std::max(max_latency, set.get_scheduler().get_time() - start_time);
  }
  return max_latency;
}

TEST(HungSectorTest, DoubleRebuildDelaysWritesForOneAbsenceTimeout) {
  for (uint64_t seed = 1; seed <= 30 && !testing::Test::HasFailure(); ++seed) {
    constexpr uint64_t kBlock = 193;
    ClusterOptions options = make_cluster_options(4, 2, seed);
    TestSet set(options);
    VolumeModel& volume = set.create_full_volume();
    const Home home = set.find_home(volume, kBlock);
    for (const uint32_t distance : {1, 2}) set.remove_member((home.member_index + distance) % 6);
    EXPECT_LT(measure_write_latency_in_rebuild(set, volume, home, kBlock + 16), 3 * options.engine.absence_timeout / 2)
        << "the write was late";
  }
}

// The destage defers the row while its reads hang, and the other writes move the journal's tail.
TEST(HungSectorTest, WriteToADeferredRowSurvivesACrashAtAnyTime) {
  for (Duration crash_delay = 80ms; crash_delay < 800ms; crash_delay += 30ms) {
    TestSet set(4, 2, crash_delay / 1ms);
    VolumeModel& volume = set.create_full_volume();
    const Home home = set.find_home(volume, 0);
    for (const uint32_t distance : {0, 1, 2}) {
      set.get_disk((home.member_index + distance) % 6)
          .add_read_fault(home.disk_block, 1, {.kind = ReadFault::Kind::kTimeout});
    }
    const TimePoint crash_time = set.get_scheduler().get_time() + crash_delay;
    for (uint64_t index = 0; set.get_scheduler().get_time() < crash_time; ++index) {
      set.require_ok(set.write_blocks(volume, index % 90 == 0 ? 0 : 64 + index % 128));
      set.run_for(2ms);
    }
    set.crash_and_discard_caches();
    for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.clear_read_faults();
    set.restart_controller();
    set.run_for(3s);
    set.verify_set();
  }
}

class HungReadTest : public testing::TestWithParam<uint64_t> {
 protected:
  HungReadTest() {
    for (const uint32_t distance : {1, 2}) set.remove_member((home.member_index + distance) % 6);
  }
  uint64_t get_disconnect_count() { return set.get_status().members[home.member_index].disconnect_count; }

  static constexpr uint64_t kBlock = 201;
  TestSet set{4, 2, GetParam()};
  VolumeModel& volume = set.create_full_volume();
  const Home home = set.find_home(volume, kBlock);
  SimulatedDisk& disk = set.get_disk(home.member_index);
  const Duration absence_timeout = set.get_cluster().get_options().engine.absence_timeout;
};

TEST_P(HungReadTest, DoubleRebuildKeepsTheSessionAndServesOtherRows) {
  EXPECT_LT(measure_write_latency_in_rebuild(set, volume, home, kBlock + 16), 3 * absence_timeout / 2);
  set.wait_for_state(SetState::kHealthy);
  EXPECT_EQ(get_disconnect_count(), 0);
  EXPECT_LE(set.get_status().bad_block_count, 3);
  disk.clear_read_faults();
  set.wait_until([](const SetStatus& status) { return status.bad_block_count == 0; });
  set.run_for(2s);
  set.verify_set();
}

TEST_P(HungReadTest, TenantReadFailsInTimeAndKeepsTheSession) {
  disk.add_read_fault(home.disk_block, 1, {.kind = ReadFault::Kind::kTimeout});
  EXPECT_FALSE(set.read_blocks(volume, kBlock - 16, 32).ok());
  set.run_for(10 * absence_timeout);
  EXPECT_EQ(set.read_blocks(volume, kBlock - 1), Status());
  EXPECT_EQ(get_disconnect_count(), 0);
}

TEST_P(HungReadTest, OverdueReadFailsBeforeItsSectorIsAMediaError) {
  disk.add_read_fault(home.disk_block, 1, {.kind = ReadFault::Kind::kTimeout});
  const std::shared_ptr<Volume> handle = set.get_node().open_volumes.at(volume.name).handle;
  const Duration queue_duration = set.get_cluster().get_options().engine.io_timeout;
  std::vector<uint8_t> buffer(kBlockSize);
  EXPECT_FALSE(set.call(handle->read_bytes(kBlock * kBlockSize, buffer, queue_duration)).ok());
  EXPECT_EQ(set.get_status().members[home.member_index].media_error_count, 0);
}

TEST_P(HungReadTest, SlowSectorStaysReadable) {
  disk.set_delay_function([&](const OperationInfo& operation) {
    const bool is_affected = !operation.is_write() && home.disk_block - operation.first_block < operation.block_count;
    return is_affected ? 5 * absence_timeout / 2 : Duration();
  });
  set.get_cluster().suspend_reply_bound_until(set.get_scheduler().get_time() + 10 * absence_timeout);
  set.read_blocks(volume, kBlock).IgnoreError();
  set.run_for(20 * absence_timeout);
  EXPECT_EQ(set.read_blocks(volume, kBlock), Status());
  EXPECT_EQ(set.get_status().bad_block_count, 0);
  disk.set_delay_function(nullptr);
}

TEST_P(HungReadTest, OneHeldReadCausesNoMediaError) {
  bool has_held_read = false;
  disk.set_delay_function([&](const OperationInfo& operation) {
    const bool is_affected = !operation.is_write() && operation.first_block == home.disk_block;
    return is_affected && !std::exchange(has_held_read, true) ? 10 * absence_timeout : Duration();
  });
  EXPECT_EQ(set.read_blocks(volume, kBlock), Status());
  EXPECT_TRUE(has_held_read);
  EXPECT_EQ(set.get_status().members[home.member_index].media_error_count, 0);
  EXPECT_EQ(get_disconnect_count(), 0);
  disk.set_delay_function(nullptr);
}

TEST_P(HungReadTest, StalledConnectionCausesNoMediaError) {
  disk.set_delay_function([&](const OperationInfo& operation) {
    return operation.traffic_class == TrafficClass::kBulk ? 20 * absence_timeout : Duration();
  });
  set.replace_member((home.member_index + 1) % 6);
  set.run_for(7 * absence_timeout);
  EXPECT_EQ(get_disconnect_count(), 1);
  EXPECT_EQ(set.get_status().members[home.member_index].media_error_count, 0);
  disk.set_delay_function(nullptr);
}

INSTANTIATE_TEST_SUITE_P(Seeds, HungReadTest, testing::Values(1, 2, 3, 4));

TEST(ReturnedBlockTest, ReadDoesNotWaitForASlowRepair) {
  TestSet set(4, 2);
  VolumeModel& volume = set.create_full_volume();
  constexpr uint64_t kRowCount = 96;
  const uint64_t disk_block = set.find_home(volume, 0).disk_block;
  const auto start_reads = [&] {
    std::vector<std::shared_ptr<std::optional<Status>>> results;
    for (uint64_t block = 0; block < 4 * kRowCount; block += 64)
      results.push_back(set.start_request(volume, {RequestType::kRead, block * kBlockSize, 64 * kBlockSize}));
    return results;
  };
  set.set_delay_function([&](const OperationInfo& operation) {
    return operation.is_write() && set.is_in_stripe_area(operation) ? Duration(20ms) : Duration();
  });
  for (const uint32_t member : {0, 1, 2}) set.get_disk(member).add_read_fault(disk_block, kRowCount, {.duration = 5ms});
  start_reads();
  set.run_for(100ms);
  ASSERT_GE(set.get_status().members[2].media_error_count, kRowCount);
  const auto results = start_reads();
  set.run_for(set.get_cluster().get_options().engine.io_timeout);
  for (const auto& result : results) EXPECT_EQ(*result, Status());
  set.set_delay_function(nullptr);
  set.verify_set();
}

}  // namespace
}  // namespace ecvol::simulator
