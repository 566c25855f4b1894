// Rows whose sectors time out or fail slowly on more than p members (P4).
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

class HungRowTest : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, HungRowTest, testing::Range<uint64_t>(1, 5));

// The tenant fails the run at a reply that misses the bound.
TEST_P(HungRowTest, EachReadGetsItsErrorInTime) {
  TestSet set(10, 2, GetParam());
  VolumeModel& volume = set.create_full_volume();
  const Home home = set.find_home(volume, 0);
  const uint64_t block_count = volume.size / kBlockSize;
  // The stride of the reads reaches only some of the members.
  for (const uint32_t distance : {8, 9, 10}) {
    set.get_disk((home.member_index + distance) % 12)
        .add_read_fault(home.disk_block, block_count / 10, {.kind = ReadFault::Kind::kTimeout});
  }
  std::vector<std::shared_ptr<std::optional<Status>>> results;
  for (uint64_t index = 0; index < 32; ++index) {
    results.push_back(
        set.start_request(volume, {RequestType::kRead, index * 37 % block_count * kBlockSize, kBlockSize}));
    set.run_for(10ms);
  }
  set.run_for(set.get_cluster().get_reply_bound());
  EXPECT_TRUE(std::ranges::all_of(results, [](const auto& result) { return result->has_value(); }));
  EXPECT_TRUE(std::ranges::any_of(results, [](const auto& result) { return !result->value_or(Status()).ok(); }));
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.clear_read_faults();
  set.run_for(5s);
}

Task<Status> write_first_bytes(Volume& volume, Bytes data, Duration queue_duration) {
  co_return co_await volume.write_bytes(0, data, queue_duration);
}

TEST(UnreadableRowTest, TimeoutIncludesTheWaitBeforeTheEngine) {
  TestSet set(4, 2);
  VolumeModel& volume = set.create_full_volume();
  const uint64_t disk_block = set.find_home(volume, 0).disk_block;
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.add_read_fault(disk_block, 1, {});
  const std::shared_ptr<Volume> handle = set.get_node().open_volumes.at(volume.name).handle;
  const Duration timeout = set.get_cluster().get_options().engine.io_timeout;
  std::vector<uint8_t> buffer(kBlockSize / 2);
  const TimePoint start_time = set.get_scheduler().get_time();
  EXPECT_FALSE(set.call(handle->read_bytes(0, buffer, timeout)).ok());
  EXPECT_FALSE(set.call(write_first_bytes(*handle, buffer, timeout)).ok());
  EXPECT_FALSE(set.call(handle->write_zeroes(0, buffer.size(), timeout)).ok());
  EXPECT_LT(set.get_scheduler().get_time() - start_time, timeout / 4);
  EXPECT_EQ(set.call(handle->read_bytes(volume.size - buffer.size(), buffer, timeout)), Status());
}

// Starts a write or a read of 64 KiB every 3 ms, with `fault` in the volume's rows on members 0 to `fault_count` - 1.
void run_load_with_read_fault(uint32_t data_count, uint32_t fault_count, const ReadFault& fault) {
  constexpr uint32_t kRequestSize = 64 * kKiB;
  TestSet set(data_count, 2);
  VolumeModel& volume = set.create_full_volume();
  const uint64_t first_block = set.find_home(volume, 0).disk_block;
  for (uint32_t member = 0; member < fault_count; ++member)
    set.get_disk(member).add_read_fault(first_block, volume.size / kBlockSize / data_count, fault);
  for (uint64_t index = 0; index < 400; ++index) {
    const RequestType type = index % 2 == 0 ? RequestType::kWrite : RequestType::kRead;
    set.start_request(volume, {type, index * 37 * kBlockSize % (volume.size - kRequestSize), kRequestSize});
    set.run_for(3ms);
  }
  set.run_for(2 * set.get_cluster().get_reply_bound());
  for (uint32_t member = 0; member < fault_count; ++member) set.get_disk(member).clear_read_faults();
  set.run_for(5s);
}

TEST(UnreadableRowLoadTest, SlowMediaErrorsInDifferentRowsFailNoWriteOfAnOverload) {
  TestSet set(4, 2);
  VolumeModel& volume = set.create_full_volume();
  const Layout layout = read_superblock(set.get_disk(0))->layout;
  constexpr uint64_t kLength = 30 * kBlockSize;
  set.get_cluster().suspend_reply_bound_until(set.get_scheduler().get_time() + 30s);
  // The errors of the odd members arrive before a decoding, which needs the even ones.
  for (const uint32_t member : layout.get_all_members()) {
    set.get_disk(member).set_delay_function([&set, member](const OperationInfo& operation) {
      if (set.is_data_record_write(operation)) return 20ms;
      return member % 2 == 0 && !operation.is_write() ? 40ms : 0ms;
    });
  }
  std::vector<std::shared_ptr<std::optional<Status>>> results(100);
  for (auto& result : results)
    result = set.start_request(volume, {RequestType::kWrite, volume.size - kLength, kLength});
  for (const uint64_t stripe : {0, 1, 2}) {
    uint64_t block = stripe * layout.data_count * layout.strip_block_count;
    while (set.find_home(volume, block).member_index != 2 * stripe + 1) block += layout.strip_block_count;
    const Home home = set.find_home(volume, block);
    set.get_disk(home.member_index).add_read_fault(home.disk_block, 1, {.delay = 15ms});
    results.push_back(set.start_request(volume, {RequestType::kRead, block * kBlockSize, kBlockSize}));
  }
  set.run_for(20s);
  for (const auto& result : results) ASSERT_EQ(result->value_or(absl::UnknownError("no reply")), Status());
}

TEST(UnreadableRowLoadTest, RepliesMeetTheBoundWhileSectorsHang) {
  run_load_with_read_fault(/*data_count=*/4, /*fault_count=*/3,
                           {.kind = ReadFault::Kind::kTimeout, .is_cleared_by_write = false});
}

TEST(UnreadableRowLoadTest, RepliesMeetTheBoundDuringSlowMediaErrors) {
  run_load_with_read_fault(/*data_count=*/10, /*fault_count=*/5, {.delay = 100ms, .is_cleared_by_write = false});
}

// A disk that also holds a write gets no media error, and keeps its session for four absence timeouts (S1).
TEST(HeldComparisonTest, ReadOutlastsOneDiskThatHoldsItsSpareBlock) {
  TestSet set(remove_checksums(make_cluster_options(2, 1)));
  VolumeModel& volume = set.create_full_volume();
  const Home home = set.find_home(volume, 0);
  SimulatedDisk& parity_disk = set.get_disk((home.member_index + 2) % 3);
  parity_disk.add_read_fault(home.disk_block, 1, {.kind = ReadFault::Kind::kTimeout});
  parity_disk.set_delay_function(
      [&set](const OperationInfo& operation) { return set.is_data_record_write(operation) ? 1s : 0s; });
  for (const uint64_t block : {1, 2, 3}) set.require_ok(set.write_blocks(volume, block));
  EXPECT_EQ(set.read_blocks(volume, 0), Status());
}

TEST(LateAnswerTest, HungRowGetsItsErrorInTime) {
  TestSet set(2, 1);
  VolumeModel& volume = set.create_full_volume();
  const Home home = set.find_home(volume, 0);
  for (const uint32_t distance : {0, 2}) {
    set.get_disk((home.member_index + distance) % 3)
        .add_read_fault(home.disk_block, 1, {.kind = ReadFault::Kind::kTimeout});
  }
  // Each disk answers an earlier read late, while the read of the hung row is pending.
  set.set_delay_function([](const OperationInfo&) { return 20ms; });
  set.start_request(volume, {RequestType::kRead, 8 * kBlockSize, 16 * kBlockSize});
  set.run_for(15ms);
  set.set_delay_function(nullptr);
  EXPECT_TRUE(absl::IsUnavailable(set.read_blocks(volume, 0)));
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.clear_read_faults();
  set.run_for(1s);
}

TEST(HeldRecordTest, WriteThatADiskHoldsAfterAnOutageMeetsTheBound) {
  TestSet set(2, 1);
  VolumeModel& volume = set.create_full_volume();
  const uint32_t member = set.find_home(volume, 0).member_index;
  set.remove_member(member);
  set.get_disk((member + 1) % 3).power_off();
  set.get_disk((member + 2) % 3).set_delay_function([&set](const OperationInfo& operation) {
    return set.is_data_record_write(operation) ? 300ms : 0ms;
  });
  set.start_request(volume, {RequestType::kWrite, 0, kBlockSize / 2});
  set.run_for(250ms);
  set.get_disk((member + 1) % 3).power_on();
  set.run_for(1s);
}

// The second member answers no read, so it cannot show that its sector hangs too.
TEST(StalledRowTest, PendingReadBesideAHungSectorDoesNotDelayTheError) {
  TestSet set(2, 1);
  VolumeModel& volume = set.create_full_volume();
  const Home home = set.find_home(volume, 0);
  set.get_disk(home.member_index).add_read_fault(home.disk_block, 1, {.kind = ReadFault::Kind::kTimeout});
  set.get_disk((home.member_index + 1) % 3).set_delay_function([](const OperationInfo& operation) {
    return operation.operation == DiskOperation::kRead ? 1s : 0s;
  });
  // The read expires after half of the timeout, before the hung sector has become a media error.
  const Duration timeout = set.get_cluster().get_options().engine.io_timeout;
  const TimePoint start_time = set.get_scheduler().get_time();
  std::vector<uint8_t> buffer(kBlockSize);
  Volume& handle = *set.get_node().open_volumes.at(volume.name).handle;
  EXPECT_TRUE(absl::IsUnavailable(set.call(handle.read_bytes(0, buffer, /*queue_duration=*/timeout / 4))));
  EXPECT_LT(set.get_scheduler().get_time() - start_time, timeout * 3 / 4);
}

// Writes reach rows with a read fault on p + 1 members, while four clients fill the journal with writes to intact rows.
class FaultyRowWriteTest : public testing::Test {
 protected:
  // Writes `row_count` faulty rows, one in each `interval`. Returns the number of failed writes to intact rows.
  uint64_t count_failed_intact_writes(const ReadFault& fault, uint64_t row_count, Duration interval) {
    constexpr uint64_t kLength = 4 * kBlockSize;
    for (uint64_t row = 0; row < row_count; ++row) {
      const uint64_t disk_block = set.find_home(volume, get_first_block(row)).disk_block;
      for (const uint32_t member : {0, 1, 2}) set.get_disk(member).add_read_fault(disk_block, 1, fault);
    }
    std::vector<std::shared_ptr<std::optional<Status>>> results(4);
    uint64_t failed_count = 0;
    uint64_t write_count = 0;
    uint64_t row = 0;
    for (Duration time{}; time < 2500ms; time += 1ms) {
      while (row < row_count && time >= static_cast<int64_t>(row) * interval)
        set.start_request(volume, {RequestType::kWrite, get_first_block(row++) * kBlockSize, kBlockSize});
      for (auto& result : results) {
        if (result && !result->has_value()) continue;
        failed_count += result && *result != Status() ? 1 : 0;
        result =
            set.start_request(volume, {RequestType::kWrite, volume.size - (1 + write_count++ % 32) * kLength, kLength});
      }
      set.run_for(1ms);
    }
    for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.clear_read_faults();
    set.run_for(5s);
    set.restart_controller();  // It forgets the retry times of the hung blocks.
    set.wait_until_destaged();
    set.verify_volumes();
    return failed_count;
  }

  uint64_t get_first_block(uint64_t row) const {
    return row / layout.strip_block_count * layout.strip_block_count * layout.data_count +
           row % layout.strip_block_count;
  }

  TestSet set{4, 2};
  VolumeModel& volume = set.create_full_volume();
  const Layout layout = read_superblock(set.get_disk(0))->layout;
};

TEST_F(FaultyRowWriteTest, HungSectorsFailNoWriteToAnIntactRow) {
  EXPECT_EQ(count_failed_intact_writes({.kind = ReadFault::Kind::kTimeout}, /*row_count=*/8, /*interval=*/100ms), 0);
}

TEST_F(FaultyRowWriteTest, SlowMediaErrorsFailNoWriteToAnIntactRow) {
  EXPECT_EQ(count_failed_intact_writes({.delay = 250ms}, /*row_count=*/8, /*interval=*/100ms), 0);
}

TEST_F(FaultyRowWriteTest, BurstToManyHungRowsFailsNoWriteToAnIntactRow) {
  EXPECT_EQ(count_failed_intact_writes({.kind = ReadFault::Kind::kTimeout}, /*row_count=*/40, /*interval=*/0ms), 0)
      << "writes to intact rows have failed";
}

}  // namespace
}  // namespace ecvol::simulator
