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

}  // namespace
}  // namespace ecvol::simulator
