#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <deque>
#include <filesystem>
#include <fstream>

#include "drivers/block_device/block_device_connector.h"
#include "drivers/block_device/open_device.h"
#include "io/event_loop.h"
#include "unit/block_device/loop_device.h"

namespace ecvol {
namespace {

using testing::Each;
using testing::HasSubstr;
using Connection = std::unique_ptr<DiskConnection>;

constexpr uint64_t kDeviceSize = 16 * kMiB;

// A request whose every 4 KiB block is a separate buffer.
struct TestRequest final : DiskRequest {
  TestRequest(DiskOperation request_operation, uint64_t request_offset, uint64_t size, uint8_t value = 0xee)
      : buffer(std::max(size, kBlockSize)) {
    std::ranges::fill(buffer.get_bytes(), value);
    for (uint64_t start = 0; start < size; start += kBlockSize) vectors.push_back({buffer.data() + start, kBlockSize});
    operation = request_operation;
    offset = request_offset;
    length = size;
    buffers = vectors;
  }
  void complete(Status status) override { promise.set_value(std::move(status)); }

  AlignedBuffer buffer;
  std::vector<iovec> vectors;
  std::promise<Status> promise;
  std::future<Status> result = promise.get_future();
};

// The parameter is the sector size.
class BlockDeviceTest : public testing::TestWithParam<uint32_t> {
 protected:
  void SetUp() override {
    FileDescriptor file(memfd_create("loop", MFD_CLOEXEC));
    ASSERT_EQ(ftruncate(file.get(), kDeviceSize + 512), 0);
    loop_device = LoopDevice::attach_file(std::move(file), GetParam());
    if (!loop_device) GTEST_SKIP() << "loop devices are unavailable";
    path = loop_device->path;
  }

  template <typename T>
  T run_task(Task<T> task) {
    return start_with_future(thread->get_loop(), std::move(task)).get();
  }
  Result<Connection> connect_disk(DiskAccess access, uint64_t key = 1) {
    return run_task(connector.connect_disk(path, {.access = access, .reservation_key = key, .timeout = 30s}));
  }
  ErrorCode reserve_from_other_connector() {
    BlockDeviceConnector other_connector;
    const DiskConnectOptions options{.access = DiskAccess::kReserve, .reservation_key = 9, .timeout = 30s};
    return run_task(other_connector.connect_disk(path, options)).status().code();
  }
  ErrorCode execute_request(const Connection& connection, TestRequest& request) {
    thread->get_loop().post([&] { connection->submit(request); });
    return request.result.get().code();
  }
  ErrorCode write_value(const Connection& connection, uint64_t offset, uint64_t size, uint8_t value) {
    TestRequest request(DiskOperation::kWrite, offset, size, value);
    return execute_request(connection, request);
  }
  std::vector<uint8_t> read_backing_file(uint64_t offset, uint64_t size) {
    std::vector<uint8_t> bytes(size);
    EXPECT_EQ(pread(loop_device->backing_file.get(), bytes.data(), size, offset), static_cast<ssize_t>(size));
    return bytes;
  }
  // Reads the device's count of completed flushes.
  uint64_t get_flush_count() {
    std::ifstream statistics(fmt::format("/sys/block/{}/stat", std::filesystem::path(path).filename().string()));
    uint64_t value = 0;
    for (int field_index = 0; field_index < 16; ++field_index) statistics >> value;
    return value;
  }

  std::optional<LoopDevice> loop_device;
  std::string path;
  BlockDeviceConnector connector;
  std::unique_ptr<EventLoopThread> thread = *EventLoopThread::start();
};

INSTANTIATE_TEST_SUITE_P(SectorSize, BlockDeviceTest, testing::Values(512, 4096), testing::PrintToStringParamName());

TEST_P(BlockDeviceTest, TransfersTheLargestRequestAtTheEndOfTheDevice) {
  const Connection connection = *connect_disk(DiskAccess::kReserve);
  EXPECT_EQ(connection->get_size(), kDeviceSize);
  const uint64_t offset = kDeviceSize - kMaxDiskTransferSize;
  TestRequest write(DiskOperation::kWrite, offset, kMaxDiskTransferSize);
  for (size_t index = 0; index < write.length; ++index) write.buffer.data()[index] = index % 251;
  ASSERT_EQ(execute_request(connection, write), ErrorCode::kOk);
  EXPECT_TRUE(std::ranges::equal(read_backing_file(offset, write.length), write.buffer.get_bytes()));
  TestRequest read(DiskOperation::kRead, offset, kMaxDiskTransferSize);
  ASSERT_EQ(execute_request(connection, read), ErrorCode::kOk);
  EXPECT_TRUE(std::ranges::equal(read.buffer.get_bytes(), write.buffer.get_bytes()));
  EXPECT_EQ(write_value(connection, kDeviceSize, kBlockSize, 1), ErrorCode::kOutOfRange);
}

// A loop device has no FUA bit, so the kernel follows a FUA write with a flush.
TEST_P(BlockDeviceTest, FlushAndForceUnitAccessReachTheDevice) {
  const Connection connection = *connect_disk(DiskAccess::kReserve);
  for (const DiskOperation operation : {DiskOperation::kWrite, DiskOperation::kWriteZeroes, DiskOperation::kFlush}) {
    const uint64_t initial_count = get_flush_count();
    TestRequest request(operation, 0, operation == DiskOperation::kFlush ? 0 : kBlockSize);
    request.force_unit_access = operation != DiskOperation::kFlush;
    ASSERT_EQ(execute_request(connection, request), ErrorCode::kOk);
    EXPECT_GT(get_flush_count(), initial_count);
  }
}

TEST_P(BlockDeviceTest, WriteZeroesClearsAndDeallocatesExactlyItsRange) {
  const Connection connection = *connect_disk(DiskAccess::kReserve);
  ASSERT_EQ(write_value(connection, 0, kMiB + 2 * kBlockSize, 7), ErrorCode::kOk);
  TestRequest request(DiskOperation::kWriteZeroes, kBlockSize, kMiB);
  ASSERT_EQ(execute_request(connection, request), ErrorCode::kOk);
  EXPECT_THAT(read_backing_file(0, kBlockSize), Each(7));
  EXPECT_TRUE(is_all_zero(read_backing_file(kBlockSize, kMiB)));
  EXPECT_THAT(read_backing_file(kBlockSize + kMiB, kBlockSize), Each(7));
  struct stat attributes{};
  ASSERT_EQ(fstat(loop_device->backing_file.get(), &attributes), 0);
  EXPECT_LT(attributes.st_blocks * 512U, kMiB);
}

TEST_P(BlockDeviceTest, ReservationIsSharedByKeyAndReplacedByReserving) {
  EXPECT_EQ(connect_disk(DiskAccess::kJoin, 1).status().code(), ErrorCode::kPermissionDenied);
  const Connection first = *connect_disk(DiskAccess::kReserve, 1);
  const Connection joined = *connect_disk(DiskAccess::kJoin, 1);
  const Connection reader = *connect_disk(DiskAccess::kReadOnly);
  EXPECT_EQ(connect_disk(DiskAccess::kJoin, 2).status().code(), ErrorCode::kPermissionDenied);
  EXPECT_EQ(write_value(joined, 0, kBlockSize, 1), ErrorCode::kOk);
  EXPECT_EQ(write_value(reader, 0, kBlockSize, 2), ErrorCode::kPermissionDenied);

  const Connection second = *connect_disk(DiskAccess::kReserve, 1);
  EXPECT_EQ(write_value(second, 0, kBlockSize, 3), ErrorCode::kOk);
  EXPECT_EQ(write_value(first, 0, kBlockSize, 4), ErrorCode::kPermissionDenied);
  EXPECT_EQ(write_value(joined, 0, kBlockSize, 5), ErrorCode::kPermissionDenied);
  TestRequest read(DiskOperation::kRead, 0, kBlockSize);
  ASSERT_EQ(execute_request(reader, read), ErrorCode::kOk);
  EXPECT_THAT(read.buffer.get_bytes(), Each(3));
}

TEST_P(BlockDeviceTest, DeviceIsExclusiveUntilTheLastConnectionCloses) {
  Connection first = *connect_disk(DiskAccess::kReserve);
  const Connection joined = *connect_disk(DiskAccess::kJoin);
  const Connection reader = *connect_disk(DiskAccess::kReadOnly);
  first.reset();
  EXPECT_EQ(reserve_from_other_connector(), ErrorCode::kPermissionDenied);
  joined->close();
  EXPECT_EQ(reserve_from_other_connector(), ErrorCode::kOk);
  EXPECT_EQ(write_value(joined, 0, kBlockSize, 1), ErrorCode::kUnavailable);
}

TEST_P(BlockDeviceTest, SecondNameOfADeviceSharesItsReservation) {
  const Connection first = *connect_disk(DiskAccess::kReserve);
  path = fmt::format("/proc/self/fd/{}", loop_device->device.get());
  EXPECT_TRUE(connect_disk(DiskAccess::kJoin).ok());
  EXPECT_TRUE(connect_disk(DiskAccess::kReserve, 2).ok());
  EXPECT_EQ(write_value(first, 0, kBlockSize, 1), ErrorCode::kPermissionDenied);
}

TEST_P(BlockDeviceTest, WritesOfADestroyedConnectionEndBeforeTheNextReservation) {
  Connection connection = *connect_disk(DiskAccess::kReserve);
  std::deque<TestRequest> requests;
  for (uint64_t index = 0; index < 600; ++index) requests.emplace_back(DiskOperation::kWrite, 0, 64 * kKiB, 1);
  std::future<Result<Connection>> next_connection;
  run_task(call_on(thread->get_loop(), [&] {
    for (TestRequest& request : requests) connection->submit(request);
    connection.reset();
    EXPECT_EQ(requests.front().result.wait_for(0s), std::future_status::timeout);
    const DiskConnectOptions options{.access = DiskAccess::kReserve, .reservation_key = 2, .timeout = 30s};
    next_connection = start_with_future(thread->get_loop(), connector.connect_disk(path, options));
  }));
  EXPECT_TRUE(next_connection.get().ok());
  for (TestRequest& request : requests) {
    EXPECT_EQ(request.result.wait_for(0s), std::future_status::ready);
    EXPECT_EQ(request.result.get().code(), ErrorCode::kUnavailable);
  }
}

TEST_P(BlockDeviceTest, ReservationFailsWhileAnOlderRequestIsOutstanding) {
  const std::shared_ptr<OpenDevice> device = *OpenDevice::open_device(path, *get_device_number(path), true);
  const uint64_t generation = *run_task(device->replace_reservation(1, kNoDeadline));
  ASSERT_TRUE(device->begin_request(generation));
  const TimePoint deadline = std::chrono::steady_clock::now() + 20ms;
  EXPECT_EQ(run_task(device->replace_reservation(2, deadline)).status().code(), ErrorCode::kUnavailable);
  EXPECT_FALSE(device->join_reservation(2).ok());
  auto reservation = start_with_future(thread->get_loop(), device->replace_reservation(3, kNoDeadline));
  EXPECT_EQ(reservation.wait_for(20ms), std::future_status::timeout);
  device->end_request(generation);
  EXPECT_TRUE(reservation.get().ok());
}

TEST_P(BlockDeviceTest, LostDeviceIsUnavailableAndNotAMediaError) {
  const Connection connection = *connect_disk(DiskAccess::kReserve);
  ASSERT_EQ(ftruncate(loop_device->backing_file.get(), 0), 0);
  ASSERT_EQ(ioctl(loop_device->device.get(), LOOP_SET_CAPACITY), 0);
  TestRequest read(DiskOperation::kRead, kMiB, kBlockSize);
  EXPECT_EQ(execute_request(connection, read), ErrorCode::kUnavailable);
  EXPECT_EQ(connect_disk(DiskAccess::kReadOnly).status().code(), ErrorCode::kUnavailable);
}

TEST_P(BlockDeviceTest, RequestsBeyondTheEndOfAShrunkDeviceAreUnavailable) {
  const Connection reservation = *connect_disk(DiskAccess::kReserve);
  ASSERT_EQ(ftruncate(loop_device->backing_file.get(), kMiB), 0);
  ASSERT_EQ(ioctl(loop_device->device.get(), LOOP_SET_CAPACITY), 0);
  for (const DiskOperation operation : {DiskOperation::kRead, DiskOperation::kWrite, DiskOperation::kWriteZeroes}) {
    for (const uint64_t offset : {kMiB - kBlockSize, kMiB}) {
      const Connection connection = *connect_disk(DiskAccess::kJoin);
      TestRequest request(operation, offset, 2 * kBlockSize);
      EXPECT_EQ(execute_request(connection, request), ErrorCode::kUnavailable)
          << "operation=" << static_cast<int>(operation) << " offset=" << offset;
    }
  }
}

TEST(BlockDeviceAddressTest, RejectsPathsThatAreNotBlockDevices) {
  BlockDeviceConnector connector;
  const std::unique_ptr<EventLoopThread> thread = *EventLoopThread::start();
  const auto get_error = [&](const std::string& path) {
    return start_with_future(thread->get_loop(), connector.connect_disk(path, {})).get().status();
  };
  EXPECT_EQ(get_error("/dev/null").code(), ErrorCode::kInvalidArgument);
  EXPECT_THAT(get_message(get_error("/dev/null")), HasSubstr("/dev/null: not a block device"));
  EXPECT_EQ(get_error("/nonexistent/disk").code(), ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace ecvol
