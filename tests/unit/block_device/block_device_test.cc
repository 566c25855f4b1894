// What block devices promise beyond tests/unit/disk_contract.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/loop.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>
#include <deque>
#include <fstream>

#include "drivers/block_device/block_device_connector.h"
#include "drivers/block_device/buffer_pool.h"
#include "drivers/block_device/sysfs.h"
#include "drivers/block_device/zero_sizer.h"
#include "tools/cluster/loop_disk.h"
#include "unit/disk_contract/test_request.h"
#include "unit/io/test_support.h"

namespace ecvol {
namespace {

using enum DiskAccess;
using enum DiskOperation;
using enum ErrorCode;
using testing::HasSubstr;
using Connection = std::unique_ptr<DiskConnection>;

constexpr uint64_t kDeviceSize = 16 * kMiB;
constexpr Duration kHoldDuration = 200ms;
// Of /sys/block/DEVICE/stat.
constexpr int kInFlightField = 9;
constexpr int kFlushCountField = 16;

// Submits more writes than a connection has slots, and zeroings and flushes, which block a thread.
std::deque<TestRequest> submit_mixed_requests(DiskConnection& connection) {
  std::deque<TestRequest> requests;
  for (uint64_t index = 0; index < 300; ++index) {
    connection.submit(requests.emplace_back(kWrite, index * kBlockSize, kBlockSize, 1));
    connection.submit(requests.emplace_back(kWriteZeroes, 2 * kMiB + index * kBlockSize, kBlockSize));
    connection.submit(requests.emplace_back(kFlush, 0, 0));
  }
  for (uint64_t offset = 4 * kMiB; offset < kDeviceSize; offset += 256 * kKiB) {
    connection.submit(requests.emplace_back(kWriteZeroes, offset, 256 * kKiB));
  }
  return requests;
}

std::vector<pid_t> list_children(const std::filesystem::path& process_directory) {
  std::vector<pid_t> children;
  for (const auto& task : std::filesystem::directory_iterator(process_directory / "task")) {
    std::ifstream list(task.path() / "children");
    for (pid_t child = 0; list >> child;) children.push_back(child);
  }
  return children;
}

// The parameter is the sector size.
class BlockDeviceTest : public testing::TestWithParam<uint32_t> {
 public:
  std::unique_ptr<LoopDisk> create_disk(const std::string& name) const {
    auto new_disk =
        LoopDisk::create({directory.get_path(name), directory.get_path(name + ".img"), kDeviceSize + 512, GetParam()})
            .value();
    EXPECT_EQ(new_disk->plug_device(), Status());
    return new_disk;
  }
  Task<Connection> connect_disk(DiskAccess access, uint64_t key = 1) {
    co_return (co_await connector.connect_disk(path, {access, key, {}, kTestTimeout})).value();
  }
  // Repeats the attempt until it has the expected result, because the kernel releases a device asynchronously.
  Task<ErrorCode> reserve_from_other_connector(ErrorCode expected_code) const {
    BlockDeviceConnector other_connector;
    const TimePoint deadline = get_time() + (expected_code == kOk ? kTestTimeout : 0s);
    while (true) {
      const ErrorCode code =
          (co_await other_connector.connect_disk(path, {kReserve, 9, {}, kTestTimeout})).status().code();
      if (code == expected_code || get_time() >= deadline) co_return code;
    }
  }
  uint64_t read_statistic(int field_number) const {
    std::ifstream statistics("/sys/block" / std::filesystem::read_symlink(path).filename() / "stat");
    uint64_t value = 0;
    for (int field_index = 0; field_index < field_number; ++field_index) statistics >> value;
    return value;
  }

  TemporaryDirectory directory{"/dev/shm"};
  std::string path = directory.get_path("device");
  std::unique_ptr<LoopDisk> disk;
  BlockDeviceConnector connector;

 protected:
  void SetUp() override {
    if (!LoopDisk::is_supported()) GTEST_SKIP() << "loop devices and mounts are unavailable";
    disk = create_disk("device");
  }
  static void run_body(Task<> body) { TestLoop().run_task(std::move(body)); }
};

INSTANTIATE_TEST_SUITE_P(SectorSize, BlockDeviceTest, testing::Values(512, 4096), testing::PrintToStringParamName());

ECVOL_COROUTINE_TEST_P(BlockDeviceTest, WritesAtTheEndOfTheDeviceReachItsFile) {
  const Connection connection = co_await test.connect_disk(kReserve);
  EXPECT_EQ(connection->get_size(), kDeviceSize);
  const std::string content = make_random_bytes(kMaxDiskTransferSize, 1);
  TestRequest write(kWrite, kDeviceSize - content.size(), content.size());
  std::ranges::copy(content, write.buffer.data());
  EXPECT_EQ(co_await write.execute_on(*connection), kOk);
  std::string stored_content(content.size(), '?');
  std::ifstream(test.disk->get_file_path()).seekg(write.offset).read(stored_content.data(), stored_content.size());
  EXPECT_TRUE(stored_content == content);
  EXPECT_EQ(co_await write_value(*connection, kDeviceSize, kBlockSize, 1), kOutOfRange);
}

// udev reads every drive through the page cache. A write with RWF_NOWAIT then fails for as long as the pages stay.
ECVOL_COROUTINE_TEST_P(BlockDeviceTest, WritesBlocksThatAreInThePageCache) {
  const Connection connection = co_await test.connect_disk(kReserve);
  std::string cached_content(kMiB, '?');
  std::ifstream(test.path).read(cached_content.data(), cached_content.size());
  EXPECT_EQ(co_await write_value(*connection, 0, kMiB, 5), kOk);
  EXPECT_EQ(co_await read_value(*connection, 0, kMiB), 5);
}

// A loop device has no FUA bit, so the kernel follows a FUA write with a flush.
ECVOL_COROUTINE_TEST_P(BlockDeviceTest, FlushAndForceUnitAccessReachTheDevice) {
  const Connection connection = co_await test.connect_disk(kReserve);
  for (const auto& [operation, length] :
       {std::pair{kWrite, kBlockSize}, {kWriteZeroes, kBlockSize}, {kWriteZeroes, 8 * kMiB}, {kFlush, 0}}) {
    const uint64_t initial_count = test.read_statistic(kFlushCountField);
    TestRequest request(operation, 0, length);
    request.force_unit_access = operation != kFlush;
    EXPECT_EQ(co_await request.execute_on(*connection), kOk);
    EXPECT_GT(test.read_statistic(kFlushCountField), initial_count) << "length=" << length;
  }
}

ECVOL_COROUTINE_TEST_P(BlockDeviceTest, LongZeroingDeallocatesAndReportsProgress) {
  const Connection connection = co_await test.connect_disk(kReserve);
  EXPECT_EQ(co_await write_value(*connection, 0, 4 * kMiB, 7), kOk);
  TestRequest request(kWriteZeroes, 0, kDeviceSize);
  EXPECT_EQ(co_await request.execute_on(*connection), kOk);
  EXPECT_GT(request.progress_count, 0);
  struct stat attributes{};
  EXPECT_EQ(stat(test.disk->get_file_path().c_str(), &attributes), 0);
  EXPECT_LT(attributes.st_blocks * 512U, kMiB);
}

ECVOL_COROUTINE_TEST_P(BlockDeviceTest, DeviceIsExclusiveUntilTheLastConnectionCloses) {
  Connection first = co_await test.connect_disk(kReserve);
  const Connection joined = co_await test.connect_disk(kJoin);
  const Connection reader = co_await test.connect_disk(kReadOnly);
  EXPECT_EQ(co_await write_value(*reader, 0, kBlockSize, 2), kPermissionDenied);
  first.reset();
  EXPECT_EQ(co_await test.reserve_from_other_connector(kPermissionDenied), kPermissionDenied);
  joined->close();
  EXPECT_EQ(co_await test.reserve_from_other_connector(kOk), kOk);
}

ECVOL_COROUTINE_TEST_P(BlockDeviceTest, SecondNameOfADeviceSharesItsReservation) {
  const Connection first = co_await test.connect_disk(kReserve);
  test.path = std::filesystem::read_symlink(test.path);
  const Connection joined = co_await test.connect_disk(kJoin);
  const Connection second = co_await test.connect_disk(kReserve, 2);
  EXPECT_EQ(co_await write_value(*first, 0, kBlockSize, 1), kPermissionDenied);
}

ECVOL_COROUTINE_TEST_P(BlockDeviceTest, RemovedDeviceIsUnavailableAndNotAMediaError) {
  std::vector<Connection> connections;
  for (const DiskAccess access : {kReserve, kJoin, kJoin}) connections.push_back(co_await test.connect_disk(access));
  EXPECT_EQ(test.disk->unplug_device(), Status());
  for (const DiskOperation operation : {kRead, kWrite, kWriteZeroes}) {
    TestRequest request(operation, kMiB, kMiB);
    EXPECT_EQ(co_await request.execute_on(*connections[static_cast<size_t>(operation)]), kUnavailable);
  }
  EXPECT_EQ((co_await test.connector.connect_disk(test.path, {})).status().code(), kUnavailable);
}

ECVOL_COROUTINE_TEST_P(BlockDeviceTest, InputOutputErrorEndsTheConnection) {
  const Connection connection = co_await test.connect_disk(kReserve);
  EXPECT_EQ(test.disk->set_failing(true), Status());
  EXPECT_EQ(co_await write_value(*connection, 0, kBlockSize, 1), kUnavailable);
  EXPECT_EQ(test.disk->set_failing(false), Status());
  EXPECT_EQ(co_await write_value(*connection, 0, kBlockSize, 1), kUnavailable);
  EXPECT_EQ(co_await write_value(*co_await test.connect_disk(kReserve), 0, kBlockSize, 1), kOk);
}

ECVOL_COROUTINE_TEST_P(BlockDeviceTest, RequestsBeyondTheEndOfAShrunkDeviceAreUnavailable) {
  const Connection reservation = co_await test.connect_disk(kReserve);
  std::filesystem::resize_file(test.disk->get_file_path(), kMiB);
  EXPECT_EQ(ioctl(FileDescriptor(open(test.path.c_str(), O_RDWR | O_CLOEXEC)).get(), LOOP_SET_CAPACITY), 0);
  for (const DiskOperation operation : {kRead, kWrite, kWriteZeroes}) {
    for (const auto& [offset, length] :
         {std::pair{kMiB - kBlockSize, 2 * kBlockSize}, {kMiB - kBlockSize, kMiB}, {kMiB, kBlockSize}}) {
      TestRequest request(operation, offset, length);
      EXPECT_EQ(co_await request.execute_on(*co_await test.connect_disk(kJoin)), kUnavailable)
          << "operation=" << static_cast<int>(operation) << " offset=" << offset << " length=" << length;
    }
  }
}

ECVOL_COROUTINE_TEST_P(BlockDeviceTest, HungDriveDelaysNoRequestOfAnotherDrive) {
  const Connection hung_connection = co_await test.connect_disk(kReserve);
  const std::unique_ptr<LoopDisk> other_disk = test.create_disk("other");
  test.path = test.directory.get_path("other");
  const Connection other_connection = co_await test.connect_disk(kReserve);
  EXPECT_EQ(test.disk->set_hung(true), Status());
  std::deque<TestRequest> held_requests = submit_mixed_requests(*hung_connection);
  EXPECT_EQ(co_await held_requests.front().wait_for_code(kHoldDuration), kDeadlineExceeded);

  std::deque<TestRequest> requests = submit_mixed_requests(*other_connection);
  const TimePoint deadline = get_time() + kTestTimeout;
  size_t success_count = 0;
  for (TestRequest& request : requests)
    success_count += co_await request.wait_for_code(deadline - get_time()) == kOk ? 1 : 0;
  EXPECT_EQ(success_count, requests.size());
  EXPECT_EQ(test.disk->set_hung(false), Status());
  for (TestRequest& request : held_requests) EXPECT_EQ(co_await request.wait_for_code(), kOk);
  for (TestRequest& request : requests) co_await request.wait_for_code();
}

// The connections of a thread share their buffers, and the closed one's late writes still read theirs.
ECVOL_COROUTINE_TEST_P(BlockDeviceTest, AnotherDriveReusesNoBufferOfAHungWrite) {
  const Connection hung_connection = co_await test.connect_disk(kReserve);
  const std::unique_ptr<LoopDisk> other_disk = test.create_disk("other");
  const std::string hung_path = std::exchange(test.path, test.directory.get_path("other"));
  const Connection other_connection = co_await test.connect_disk(kReserve);
  for (int count = 0; count < 300; ++count) EXPECT_EQ(co_await write_value(*other_connection, 0, kBlockSize, 2), kOk);
  EXPECT_EQ(test.disk->set_hung(true), Status());
  TestRequest block_write(kWrite, 0, kBlockSize, 1);
  TestRequest large_write(kWrite, kMiB, 512 * kKiB, 1);
  hung_connection->submit(block_write);
  hung_connection->submit(large_write);
  EXPECT_EQ(co_await large_write.wait_for_code(kHoldDuration), kDeadlineExceeded);
  hung_connection->close();
  EXPECT_EQ(co_await large_write.wait_for_code(), kUnavailable);

  EXPECT_EQ(co_await write_value(*other_connection, 0, kBlockSize, 2), kOk);
  EXPECT_EQ(co_await write_value(*other_connection, kMiB, 4 * kMiB, 2), kOk);
  EXPECT_EQ(test.disk->set_hung(false), Status());
  test.path = hung_path;
  const Connection new_connection = co_await test.connect_disk(kReserve, 2);
  // A command that the helper had not started is dropped.
  for (const auto& [offset, length] : {std::pair{uint64_t{0}, kBlockSize}, {kMiB, BufferPool::kTransferSize}})
    EXPECT_THAT(co_await read_value(*new_connection, offset, length), testing::AnyOf(0, 1));
}

ECVOL_COROUTINE_TEST_P(BlockDeviceTest, LeasedPartsOutliveTheirConnectionAndTheRestIsStreamed) {
  constexpr uint64_t kReadSize = kMaxDiskTransferSize;
  constexpr uint64_t kReadCount = BufferPool::kLeaseQuota * BufferPool::kTransferSize / kReadSize + 1;
  Connection connection = co_await test.connect_disk(kReserve);
  EXPECT_EQ(co_await write_value(*connection, 0, kReadSize, 3), kOk);
  std::vector<LeasedPart> parts;
  uint64_t streamed_size = 0;
  ReadConsumer consumer = [&](uint64_t, MutableBytes part) { streamed_size += std::ranges::count(part, 3); };
  for (uint64_t count = 0; count < kReadCount; ++count) {
    TestRequest read(kRead, 0, kReadSize);
    read.buffers = {};
    read.consumer = &consumer;
    read.leased_parts = &parts;
    EXPECT_EQ(co_await read.execute_on(*connection), kOk);
  }
  EXPECT_EQ(parts.size(), BufferPool::kLeaseQuota);
  EXPECT_EQ(streamed_size, kReadSize);
  EXPECT_EQ(co_await write_value(*connection, 0, kReadSize, 4), kOk);
  connection.reset();
  const std::vector<uint8_t> expected_bytes(BufferPool::kTransferSize, 3);
  for (const LeasedPart& part : parts) EXPECT_TRUE(std::ranges::equal(part.bytes, expected_bytes));
}

ECVOL_COROUTINE_TEST_P(BlockDeviceTest, ConnectionsBeyondTheCapacityOfAPoolGetAnother) {
  std::vector<Connection> connections;
  connections.push_back(co_await test.connect_disk(kReserve));
  while (connections.size() <= BufferPool::kMaxQueueCount) connections.push_back(co_await test.connect_disk(kJoin));
  EXPECT_EQ(co_await write_value(*connections.back(), 0, kMiB, 5), kOk);
  EXPECT_EQ(co_await read_value(*connections.front(), 0, kMiB), 5);
}

// Each read of a sector that times out holds a slot for 30 s.
ECVOL_COROUTINE_TEST_P(BlockDeviceTest, StalledCommandsKeepNoRequestFromTheDevice) {
  constexpr uint64_t kQueueDepth = 8;
  const Connection connection = co_await test.connect_disk(kReserve);
  EXPECT_EQ(test.disk->set_hung(true), Status());
  std::deque<TestRequest> writes;
  for (uint64_t index = 0; index <= kQueueDepth; ++index) {
    connection->submit(writes.emplace_back(kWrite, index * kMiB, 2 * kBlockSize, 1));
    if (index + 1 >= kQueueDepth) EXPECT_EQ(co_await writes.back().wait_for_code(kHoldDuration), kDeadlineExceeded);
  }
  EXPECT_TRUE(wait_until([&] { return test.read_statistic(kInFlightField) == writes.size(); }));
  EXPECT_EQ(test.disk->set_hung(false), Status());
  for (TestRequest& write : writes) EXPECT_EQ(co_await write.wait_for_code(), kOk);
}

ECVOL_COROUTINE_TEST_P(BlockDeviceTest, TransfersBeyondTheTagsOfTheDeviceCarryTheirData) {
  constexpr uint64_t kBlockCount = 256;
  std::vector<Connection> connections;
  for (const DiskAccess access : {kReserve, kJoin, kJoin, kJoin})
    connections.push_back(co_await test.connect_disk(access));
  EXPECT_EQ(test.disk->set_hung(true), Status());
  std::deque<TestRequest> writes;
  std::deque<TestRequest> reads;
  for (uint64_t index = 0; index < kBlockCount; ++index) {
    connections[index % connections.size()]->submit(writes.emplace_back(kWrite, index * kBlockSize, kBlockSize, index));
  }
  EXPECT_EQ(co_await writes.front().wait_for_code(kHoldDuration), kDeadlineExceeded);
  EXPECT_EQ(test.disk->set_hung(false), Status());
  for (TestRequest& write : writes) EXPECT_EQ(co_await write.wait_for_code(), kOk);
  for (uint64_t index = 0; index < kBlockCount; ++index) {
    connections[index % connections.size()]->submit(reads.emplace_back(kRead, index * kBlockSize, kBlockSize));
  }
  for (TestRequest& read : reads) {
    EXPECT_EQ(co_await read.wait_for_code(), kOk);
    EXPECT_TRUE(read.is_filled_with(read.offset / kBlockSize)) << "offset=" << read.offset;
  }
}

ECVOL_COROUTINE_TEST_P(BlockDeviceTest, ReconnectsAfterItsHelperProcessesAreKilled) {
  const Connection connection = co_await test.connect_disk(kReserve);
  for (const pid_t launcher : list_children("/proc/self")) {
    if (read_attribute(fmt::format("/proc/{}/comm", launcher)) != "ecvol-drive") continue;
    for (const pid_t helper : list_children(fmt::format("/proc/{}", launcher))) kill(helper, SIGKILL);
    kill(launcher, SIGKILL);
    waitid(P_PID, launcher, nullptr, WEXITED | WNOWAIT);
  }
  TestRequest flush(kFlush, 0, 0);
  EXPECT_EQ(co_await flush.execute_on(*connection), kUnavailable);
  EXPECT_TRUE(connection->is_lost());
  TestRequest second_flush(kFlush, 0, 0);
  EXPECT_EQ(co_await second_flush.execute_on(*co_await test.connect_disk(kReserve)), kOk);
}

Task<> exit_with_held_requests(BlockDeviceTest& test) {
  const Connection connection = co_await test.connect_disk(kReserve);
  std::deque<TestRequest> requests = submit_mixed_requests(*connection);
  // Together they exceed the device's tags.
  const std::array other_connections{co_await test.connect_disk(kJoin), co_await test.connect_disk(kJoin)};
  const std::array other_requests{submit_mixed_requests(*other_connections[0]),
                                  submit_mixed_requests(*other_connections[1])};
  _exit(co_await requests.front().wait_for_code(kHoldDuration) == kDeadlineExceeded ? EXIT_SUCCESS : EXIT_FAILURE);
}

ECVOL_COROUTINE_TEST_P(BlockDeviceTest, ProbesDoNotPileUpOnAHungDrive) {
  const Connection connection = co_await test.connect_disk(kReserve);
  EXPECT_EQ(test.disk->set_hung(true), Status());
  TestRequest write(kWrite, 0, kBlockSize);
  connection->submit(write);
  EXPECT_EQ(co_await write.wait_for_code(kHoldDuration), kDeadlineExceeded);
  connection->close();
  const Status status = (co_await test.connector.connect_disk(test.path, {.timeout = kHoldDuration})).status();
  EXPECT_THAT(get_message(status), HasSubstr("the drive hangs"));
  EXPECT_EQ(test.disk->set_hung(false), Status());
  EXPECT_EQ(co_await read_value(*co_await test.connect_disk(kReadOnly), kMiB), 0);
}

TEST_P(BlockDeviceTest, ProcessExitsWhileADriveHangsAndTheDriveStaysReserved) {
  ASSERT_EQ(disk->set_hung(true), Status());
  const pid_t child = fork();
  if (child == 0) {
    const std::unique_ptr<EventLoop> loop = EventLoop::create().value();
    start_with_future(*loop, exit_with_held_requests(*this));
    loop->run();
  }
  int wait_status = -1;
  EXPECT_TRUE(wait_until([&] { return waitpid(child, &wait_status, WNOHANG) == child; }));
  EXPECT_EQ(wait_status, 0);
  TestLoop loop;
  EXPECT_EQ(loop.run_task(reserve_from_other_connector(kPermissionDenied)), kPermissionDenied);
  ASSERT_EQ(disk->set_hung(false), Status());
  EXPECT_EQ(loop.run_task(reserve_from_other_connector(kOk)), kOk);
}

TEST(ZeroSizerTest, FollowsTheSpeedOfTheDrive) {
  ZeroSizer sizer(1s);
  const auto run_commands = [&](uint64_t bytes_per_second) {
    Duration duration{};
    for (int count = 0; count < 20; ++count) {
      duration = Duration(1s) * sizer.get_length() / bytes_per_second;
      sizer.add_sample(sizer.get_length(), duration);
    }
    return duration;
  };
  run_commands(1000 * kGiB);
  EXPECT_EQ(sizer.get_length(), 64 * kMiB);
  EXPECT_LE(run_commands(20 * kMiB), 100ms);
}

TEST(BlockDeviceAddressTest, RejectsPathsThatAreNotBlockDevices) {
  BlockDeviceConnector connector;
  TestLoop loop;
  const auto get_error = [&](const std::string& path) {
    return loop.run_task(connector.connect_disk(path, {})).status();
  };
  EXPECT_EQ(get_error("/dev/null").code(), kInvalidArgument);
  EXPECT_THAT(get_message(get_error("/dev/null")), HasSubstr("/dev/null: not a block device"));
  EXPECT_EQ(get_error("/nonexistent/disk").code(), kUnavailable);
}

}  // namespace
}  // namespace ecvol
