// The contract of engine/disk/disk.h, on every implementation.
#include <gmock/gmock.h>

#include <deque>
#include <fstream>

#include "diskd/drive_server.h"
#include "drivers/system/system_connector.h"
#include "engine/disk/split_request.h"
#include "simulator/simulated_disk.h"
#include "tools/cluster/loop_disk.h"
#include "tools/disk_server/control_client.h"
#include "tools/disk_server/disk_server.h"
#include "unit/disk_contract/test_request.h"
#include "unit/io/test_support.h"

namespace ecvol {
namespace {

using enum DiskAccess;
using enum DiskOperation;
using enum ErrorCode;
using simulator::ReadFault;
using testing::AnyOf;
using Connection = std::unique_ptr<DiskConnection>;

constexpr uint64_t kDiskSize = 16 * kMiB;
// How long a request must stay outstanding to count as held.
constexpr Duration kHoldDuration = 200ms;

class Backend {
 public:
  virtual ~Backend() = default;
  virtual void run_task(Task<> task) = 0;
  virtual Task<Result<Connection>> connect_disk(DiskConnectOptions options) = 0;
  // A hung disk answers no write, and no request that follows one.
  virtual void set_hung(bool is_hung) = 0;
  // Affects block 1.
  virtual void add_read_fault(const ReadFault& /*fault*/) { ADD_FAILURE() << "the backend has no read faults"; }
};

class SimulatedBackend final : public Backend {
 public:
  void run_task(Task<> task) override { scheduler_.run_task(std::move(task)); }
  Task<Result<Connection>> connect_disk(DiskConnectOptions options) override { return disk_.connect_host(1, options); }
  void set_hung(bool is_hung) override { is_hung ? disk_.hold_requests() : disk_.release_held_requests(); }
  void add_read_fault(const ReadFault& fault) override { disk_.add_read_fault(1, 1, fault); }

 private:
  simulator::Scheduler scheduler_{1};
  simulator::SimulatedDisk disk_{scheduler_, "disk", kDiskSize, 100us};
};

class SystemBackend : public Backend {
 public:
  void run_task(Task<> task) override { loop_.run_task(std::move(task)); }
  Task<Result<Connection>> connect_disk(DiskConnectOptions options) override {
    return connector_.connect_disk(get_address(), options);
  }

 protected:
  virtual std::string get_address() const = 0;
  const TemporaryDirectory directory_{"/dev/shm"};
  SystemDiskConnector connector_;

 private:
  TestLoop loop_;
};

class NbdBackend final : public SystemBackend {
 public:
  void set_hung(bool is_hung) override { send_command(is_hung ? "cut" : "heal"); }
  void add_read_fault(const ReadFault& fault) override {
    constexpr std::array kCommands = {"media-error", "io-error", "read-timeout"};
    std::string command = fmt::format("{} 4KiB 4KiB", kCommands.at(static_cast<size_t>(fault.kind)));
    if (fault.delay > 0s) command += fmt::format(" delay={}ms", fault.delay / 1ms);
    if (fault.duration > 0s) command += fmt::format(" duration={}ms", fault.duration / 1ms);
    send_command(fault.is_cleared_by_write ? command : command + " persistent");
  }

 private:
  void send_command(std::string_view command) {
    EXPECT_EQ(DiskControlClient(directory_.get_path("control")).send_command(command).status(), Status());
  }
  std::string get_address() const override { return "nbd://" + format_address(server_->get_address()); }
  const std::unique_ptr<DiskServer> server_ = DiskServer::start({.file_path = directory_.get_path("disk"),
                                                                 .size = kDiskSize,
                                                                 .control_socket_path = directory_.get_path("control"),
                                                                 .service = {.listen_address = "127.0.0.1:0"}})
                                                  .value();
};

class BlockDeviceBackend : public SystemBackend {
 public:
  BlockDeviceBackend() { EXPECT_EQ(disk_->plug_device(), Status()); }
  void set_hung(bool is_hung) override { EXPECT_EQ(disk_->set_hung(is_hung), Status()); }

 private:
  std::string get_address() const override { return directory_.get_path("device"); }
  const std::unique_ptr<LoopDisk> disk_ =
      LoopDisk::create({directory_.get_path("device"), directory_.get_path("image"), kDiskSize}).value();
};

class DriveServerBackend final : public BlockDeviceBackend {
 public:
  DriveServerBackend() {
    const std::string psk_file = directory_.get_path("disks.psk");
    std::ofstream(psk_file) << "pod:00112233445566778899aabbccddeeff\n";
    EXPECT_EQ(connector_.load_key(psk_file), Status());
    server_ = DriveServer::start(directory_.get_path("device"), {.listen_address = "127.0.0.1:0", .psk_file = psk_file})
                  .value();
  }

 private:
  std::string get_address() const override { return "nbd://" + format_address(server_->get_address()); }
  std::unique_ptr<DriveServer> server_;
};

class DiskContractTest : public testing::TestWithParam<std::string> {
 public:
  Task<Connection> connect_disk(DiskAccess access, uint64_t key = 1) {
    co_return (co_await backend->connect_disk({access, key, TrafficClass::kForeground, kTestTimeout})).value();
  }
  Task<ErrorCode> try_connect(DiskAccess access, uint64_t key, Duration timeout = kTestTimeout) {
    co_return (co_await backend->connect_disk({access, key, TrafficClass::kForeground, timeout})).status().code();
  }

  std::unique_ptr<Backend> backend;

 protected:
  void SetUp() override {
    if (GetParam() == "Simulated") {
      backend = std::make_unique<SimulatedBackend>();
    } else if (GetParam() == "Nbd") {
      backend = std::make_unique<NbdBackend>();
    } else if (!LoopDisk::is_supported()) {
      GTEST_SKIP() << "loop devices and mounts are unavailable";
    } else if (GetParam() == "BlockDevice") {
      backend = std::make_unique<BlockDeviceBackend>();
    } else {
      backend = std::make_unique<DriveServerBackend>();
    }
  }
  void run_body(Task<> body) const { backend->run_task(std::move(body)); }
};

INSTANTIATE_TEST_SUITE_P(Disk, DiskContractTest, testing::Values("Simulated", "Nbd", "BlockDevice", "DriveServer"),
                         [](const auto& parameter) { return parameter.param; });

ECVOL_COROUTINE_TEST_P(DiskContractTest, TransfersTheLargestRequestAtTheEndOfTheDisk) {
  const Connection connection = co_await test.connect_disk(kReserve);
  EXPECT_EQ(connection->get_size(), kDiskSize);
  TestRequest write(kWrite, kDiskSize - kMaxDiskTransferSize, kMaxDiskTransferSize);
  std::ranges::copy(make_random_bytes(write.length, 1), write.buffer.data());
  EXPECT_EQ(co_await write.execute_on(*connection), kOk);
  TestRequest read(kRead, write.offset, write.length);
  EXPECT_EQ(co_await read.execute_on(*connection), kOk);
  EXPECT_TRUE(std::ranges::equal(read.buffer.get_bytes(), write.buffer.get_bytes()));
}

ECVOL_COROUTINE_TEST_P(DiskContractTest, StreamsAReadInOrder) {
  Connection connection = co_await test.connect_disk(kReserve);
  // The simulated disk refuses at random.
  while (!connection->can_stream_reads()) connection = co_await test.connect_disk(kJoin);
  TestRequest write(kWrite, kBlockSize, kMaxDiskTransferSize - kBlockSize);
  std::ranges::copy(make_random_bytes(write.length, 2), write.buffer.data());
  EXPECT_EQ(co_await write.execute_on(*connection), kOk);
  std::vector<uint8_t> content;
  ReadConsumer consumer = [&](uint64_t offset, MutableBytes part) {
    EXPECT_EQ(offset, content.size());
    content.insert(content.end(), part.begin(), part.end());
  };
  TestRequest read(kRead, write.offset, write.length);
  read.buffers = {};
  read.consumer = &consumer;
  EXPECT_EQ(co_await read.execute_on(*connection), kOk);
  EXPECT_TRUE(std::ranges::equal(content, write.buffer.get_bytes()));
}

ECVOL_COROUTINE_TEST_P(DiskContractTest, ScattersMoreRangesThanAnyQueueHolds) {
  const Connection connection = co_await test.connect_disk(kReserve);
  std::vector<ByteRange> ranges = {{kDiskSize - kMiB, 40 * kBlockSize}};
  for (uint64_t index = 0; index < 900; ++index) ranges.push_back({3 * index * kBlockSize, kBlockSize});
  TestRequest write(kWrite, 0, 940 * kBlockSize);
  TestRequest read(kRead, 0, write.length);
  std::ranges::copy(make_random_bytes(write.length, 3), write.buffer.data());
  for (TestRequest* const request : {&write, &read}) {
    request->ranges = ranges;
    connection->can_scatter() ? connection->submit(*request) : submit_ranges(*connection, *request);
    EXPECT_EQ(co_await request->wait_for_code(), kOk);
  }
  EXPECT_TRUE(std::ranges::equal(read.buffer.get_bytes(), write.buffer.get_bytes()));
  TestRequest last_block(kRead, ranges.back().offset, kBlockSize);
  EXPECT_EQ(co_await last_block.execute_on(*connection), kOk);
  EXPECT_TRUE(std::ranges::equal(last_block.buffer.get_bytes(), write.buffer.get_bytes().last(kBlockSize)));
  EXPECT_EQ(co_await read_value(*connection, kBlockSize, 2 * kBlockSize), 0);
}

ECVOL_COROUTINE_TEST_P(DiskContractTest, WriteZeroesClearsExactlyItsRange) {
  const Connection connection = co_await test.connect_disk(kReserve);
  for (const uint64_t length : {kBlockSize, 128 * kKiB, 132 * kKiB, 3 * kMiB + kBlockSize}) {
    EXPECT_EQ(co_await write_value(*connection, 0, length + 2 * kBlockSize, 7), kOk);
    TestRequest request(kWriteZeroes, kBlockSize, length);
    request.force_unit_access = true;
    EXPECT_EQ(co_await request.execute_on(*connection), kOk);
    EXPECT_EQ(co_await read_value(*connection, 0), 7);
    EXPECT_EQ(co_await read_value(*connection, kBlockSize, length), 0);
    EXPECT_EQ(co_await read_value(*connection, kBlockSize + length), 7);
  }
}

ECVOL_COROUTINE_TEST_P(DiskContractTest, ReservationIsSharedByKeyAndReplacedByReserving) {
  EXPECT_EQ(co_await test.try_connect(kJoin, 1), kPermissionDenied);
  const Connection first = co_await test.connect_disk(kReserve, 1);
  const Connection joined = co_await test.connect_disk(kJoin, 1);
  const Connection reader = co_await test.connect_disk(kReadOnly);
  EXPECT_EQ(co_await test.try_connect(kJoin, 2), kPermissionDenied);
  EXPECT_EQ(co_await write_value(*joined, 0, kBlockSize, 1), kOk);

  const Connection second = co_await test.connect_disk(kReserve, 1);
  EXPECT_EQ(co_await write_value(*second, 0, kBlockSize, 3), kOk);
  EXPECT_THAT(co_await write_value(*first, 0, kBlockSize, 4), AnyOf(kPermissionDenied, kUnavailable));
  EXPECT_THAT(co_await write_value(*joined, 0, kBlockSize, 5), AnyOf(kPermissionDenied, kUnavailable));
  EXPECT_EQ(co_await read_value(*reader, 0), 3);
}

ECVOL_COROUTINE_TEST_P(DiskContractTest, ClosedConnectionFailsRequestsOutsideSubmit) {
  const Connection connection = co_await test.connect_disk(kReserve);
  connection->close();
  EXPECT_TRUE(connection->is_lost());
  TestRequest request(kWrite, 0, kBlockSize);
  connection->submit(request);
  EXPECT_FALSE(request.result.has_value());
  EXPECT_EQ(co_await request.wait_for_code(), kUnavailable);
}

ECVOL_COROUTINE_TEST_P(DiskContractTest, CompletionMayDestroyTheConnection) {
  struct DestroyingFlush final : DiskRequest {
    void complete(Status) override {
      connection->submit(last_request);
      connection.reset();
    }
    Connection connection;
    TestRequest last_request{kRead, 0, kBlockSize};
  } flush;
  flush.operation = kFlush;
  flush.connection = co_await test.connect_disk(kReserve);
  flush.connection->submit(flush);
  EXPECT_EQ(co_await flush.last_request.wait_for_code(), kUnavailable);
  EXPECT_EQ(co_await test.try_connect(kReserve, 2), kOk);
}

ECVOL_COROUTINE_TEST_P(DiskContractTest, HungDiskCompletesItsRequestsWhenItReturns) {
  const Connection connection = co_await test.connect_disk(kReserve);
  test.backend->set_hung(true);
  std::deque<TestRequest> writes;
  for (uint64_t index = 0; index < 1000; ++index) {
    connection->submit(writes.emplace_back(kWrite, index * kBlockSize, kBlockSize, 1));
  }
  EXPECT_EQ(co_await writes.front().wait_for_code(kHoldDuration), kDeadlineExceeded);
  test.backend->set_hung(false);
  for (TestRequest& write : writes) EXPECT_EQ(co_await write.wait_for_code(), kOk);
  EXPECT_EQ(co_await read_value(*connection, 0, writes.size() * kBlockSize), 1);
}

// More requests than a connection passes to a drive at once, of every kind. The caller then reuses their buffers.
ECVOL_COROUTINE_TEST_P(DiskContractTest, CloseCompletesTheRequestsOfAHungDiskAndReleasesTheirBuffers) {
  constexpr uint8_t kOldValue = 1;
  constexpr uint8_t kNewValue = 2;
  constexpr uint8_t kReusedValue = 3;
  constexpr uint64_t kWriteCount = 300;
  Connection connection = co_await test.connect_disk(kReserve);
  EXPECT_EQ(co_await write_value(*connection, 0, 4 * kMiB, kOldValue), kOk);
  test.backend->set_hung(true);
  std::deque<TestRequest> requests;
  for (uint64_t index = 0; index < kWriteCount; ++index) {
    connection->submit(requests.emplace_back(kWrite, index * kBlockSize, kBlockSize, kNewValue));
    connection->submit(requests.emplace_back(kRead, 3 * kMiB + index * kBlockSize, kBlockSize));
  }
  connection->submit(requests.emplace_back(kWrite, 4 * kMiB, 4 * kMiB, kNewValue));
  connection->submit(requests.emplace_back(kWriteZeroes, 8 * kMiB, 4 * kMiB));
  connection->submit(requests.emplace_back(kFlush, 0, 0));
  EXPECT_EQ(co_await requests.front().wait_for_code(kHoldDuration), kDeadlineExceeded);

  connection->close();
  EXPECT_FALSE(requests.front().result.has_value());
  const TimePoint deadline = get_time() + 10s;
  for (TestRequest& request : requests) {
    const ErrorCode code = co_await request.wait_for_code(deadline - get_time());
    EXPECT_TRUE(code == kUnavailable || (code == kOk && request.operation != kWrite)) << code;
    request.fill_buffer(kReusedValue);
  }
  connection.reset();
  EXPECT_EQ(co_await test.try_connect(kReserve, 2, kHoldDuration), kUnavailable);

  test.backend->set_hung(false);
  connection = co_await test.connect_disk(kReserve, 3);
  for (const TestRequest& request : requests) EXPECT_TRUE(request.is_filled_with(kReusedValue));
  TestRequest read(kRead, 0, kWriteCount * kBlockSize);
  EXPECT_EQ(co_await read.execute_on(*connection), kOk);
  EXPECT_EQ(std::ranges::count(read.buffer.get_bytes(), kReusedValue), 0);
}

ECVOL_COROUTINE_TEST_P(DiskContractTest, LentBlocksAreTransferredInOrder) {
  const Connection connection = co_await test.connect_disk(kReserve);
  // A request that prevents merging goes to the helper of a block device.
  for (const bool prevents_merging : {false, true}) {
    for (const uint64_t block_count : {1, 2, 33, 100}) {
      const std::string content = make_random_bytes(block_count * kBlockSize, 2 * block_count + prevents_merging);
      TestRequest write(kWrite, kMiB, content.size());
      TestRequest read(kRead, kMiB, content.size());
      write.prevents_merging = read.prevents_merging = prevents_merging;
      std::ranges::copy(content, write.buffer.data());
      EXPECT_EQ(co_await write.lend_blocks().execute_on(*connection), kOk);
      EXPECT_EQ(co_await read.lend_blocks().execute_on(*connection), kOk);
      read.copy_blocks_to_buffer();
      EXPECT_TRUE(std::ranges::equal(read.buffer.get_bytes(), write.buffer.get_bytes())) << block_count;
      EXPECT_TRUE(std::ranges::all_of(read.blocks, &Block::is_unique));
    }
  }
}

ECVOL_COROUTINE_TEST_P(DiskContractTest, LentBlocksOfAHungDiskAreNotReused) {
  constexpr uint8_t kOldValue = 1;
  constexpr uint8_t kNewValue = 2;
  constexpr uint8_t kReusedValue = 3;
  Connection connection = co_await test.connect_disk(kReserve);
  EXPECT_EQ(co_await write_value(*connection, 0, 4 * kMiB, kOldValue), kOk);
  test.backend->set_hung(true);
  std::deque<TestRequest> requests;
  for (uint64_t index = 0; index < 40; ++index) {
    const uint64_t offset = 3 * index * kBlockSize;
    const uint64_t size = (index % 10 == 0 ? 3 : 1) * kBlockSize;
    connection->submit(requests.emplace_back(kWrite, offset, size, kNewValue).lend_blocks());
    connection->submit(requests.emplace_back(kRead, 2 * kMiB + offset, size).lend_blocks());
  }
  EXPECT_EQ(co_await requests.front().wait_for_code(kHoldDuration), kDeadlineExceeded);
  connection.reset();
  for (TestRequest& request : requests) EXPECT_NE(co_await request.wait_for_code(), kDeadlineExceeded);
  requests.clear();
  // The pool hands out the most recently released blocks first.
  TestRequest reused(kWrite, 0, kMiB, kReusedValue);
  reused.lend_blocks();

  test.backend->set_hung(false);
  connection = co_await test.connect_disk(kReserve, 2);
  reused.copy_blocks_to_buffer();
  EXPECT_TRUE(reused.is_filled_with(kReusedValue));
  TestRequest read(kRead, 0, kMiB);
  EXPECT_EQ(co_await read.execute_on(*connection), kOk);
  EXPECT_EQ(std::ranges::count(read.buffer.get_bytes(), kReusedValue), 0);
}

ECVOL_COROUTINE_TEST_P(DiskContractTest, OwnedBufferIsWrittenInOrderAndReleased) {
  const Connection connection = co_await test.connect_disk(kReserve);
  for (const bool prevents_merging : {false, true}) {
    const std::string content = make_random_bytes(100 * kBlockSize, prevents_merging);
    TestRequest write(kWrite, kMiB, content.size());
    std::ranges::copy(content, write.buffer.data());
    write.vectors = {{write.buffer.data(), 3 * kBlockSize}, {write.buffer.data() + 3 * kBlockSize, 97 * kBlockSize}};
    write.buffers = write.vectors;
    write.prevents_merging = prevents_merging;
    std::shared_ptr<const void> owner = std::make_shared<int>();
    write.lend_buffers([&owner](std::span<const iovec>) { return owner; });
    EXPECT_EQ(co_await write.execute_on(*connection), kOk);
    EXPECT_EQ(owner.use_count(), 1);
    TestRequest read(kRead, kMiB, content.size());
    EXPECT_EQ(co_await read.execute_on(*connection), kOk);
    EXPECT_TRUE(std::ranges::equal(read.buffer.get_bytes(), write.buffer.get_bytes()));
  }
}

ECVOL_COROUTINE_TEST_P(DiskContractTest, OwnedBufferOfAHungDiskIsNotReused) {
  constexpr uint8_t kReusedValue = 3;
  Connection connection = co_await test.connect_disk(kReserve);
  test.backend->set_hung(true);
  const auto write = std::make_shared<TestRequest>(kWrite, 0, kMiB, 2);
  std::shared_ptr<const void> owner(write.get(), [write](const void*) { write->fill_buffer(kReusedValue); });
  write->lend_buffers([&owner](std::span<const iovec>) { return owner; });
  connection->submit(*write);
  EXPECT_EQ(co_await write->wait_for_code(kHoldDuration), kDeadlineExceeded);
  connection.reset();
  EXPECT_NE(co_await write->wait_for_code(), kDeadlineExceeded);
  owner.reset();

  test.backend->set_hung(false);
  connection = co_await test.connect_disk(kReserve, 2);
  TestRequest read(kRead, 0, kMiB);
  EXPECT_EQ(co_await read.execute_on(*connection), kOk);
  EXPECT_EQ(std::ranges::count(read.buffer.get_bytes(), kReusedValue), 0);
}

ECVOL_COROUTINE_TEST_P(DiskContractTest, HeldWriteNeverFollowsTheNextReservation) {
  Connection connection = co_await test.connect_disk(kReserve);
  test.backend->set_hung(true);
  TestRequest write(kWrite, 0, kMiB, 1);
  connection->submit(write);
  EXPECT_EQ(co_await write.wait_for_code(kHoldDuration), kDeadlineExceeded);
  // The old connection stays open.
  EXPECT_EQ(co_await test.try_connect(kReserve, 2, kHoldDuration), kUnavailable);
  test.backend->set_hung(false);
  const Connection successor = co_await test.connect_disk(kReserve, 3);
  EXPECT_EQ(co_await write_value(*successor, 0, kMiB, 2), kOk);
  EXPECT_NE(co_await write.wait_for_code(), kDeadlineExceeded);
  EXPECT_EQ(co_await read_value(*successor, 0, kMiB), 2);
}

// A loop device cannot fail single sectors. tests/e2e/test_nvme_guest.py covers the errors of local drives.
class ReadFaultContractTest : public DiskContractTest {};

INSTANTIATE_TEST_SUITE_P(Disk, ReadFaultContractTest, testing::Values("Simulated", "Nbd"),
                         [](const auto& parameter) { return parameter.param; });

ECVOL_COROUTINE_TEST_P(ReadFaultContractTest, SlowMediaErrorKeepsTheConnectionAndEndsWithAWriteUnlessPersistent) {
  const Connection connection = co_await test.connect_disk(kReserve);
  for (const bool is_cleared_by_write : {true, false}) {
    test.backend->add_read_fault({.delay = kHoldDuration, .is_cleared_by_write = is_cleared_by_write});
    const TimePoint start_time = get_time();
    TestRequest read(kRead, 0, kMiB);
    EXPECT_EQ(co_await read.execute_on(*connection), kDataLoss);
    EXPECT_GE(get_time() - start_time, kHoldDuration / 2);
    EXPECT_EQ(co_await read_value(*connection, 0), 0);
    EXPECT_EQ(co_await write_value(*connection, kBlockSize, kBlockSize, 7), kOk);
    EXPECT_EQ(co_await read_value(*connection, kBlockSize), is_cleared_by_write ? 7 : -1);
  }
}

ECVOL_COROUTINE_TEST_P(ReadFaultContractTest, TransientMediaErrorKeepsTheContent) {
  const Connection connection = co_await test.connect_disk(kReserve);
  EXPECT_EQ(co_await write_value(*connection, kBlockSize, kBlockSize, 7), kOk);
  const TimePoint start_time = get_time();
  test.backend->add_read_fault({.duration = kHoldDuration});
  const int early_value = co_await read_value(*connection, kBlockSize);
  EXPECT_TRUE(early_value == -1 || get_time() >= start_time + kHoldDuration);
  co_await sleep_for(2 * kHoldDuration);
  EXPECT_EQ(co_await read_value(*connection, kBlockSize), 7);
}

ECVOL_COROUTINE_TEST_P(ReadFaultContractTest, IoErrorEndsEveryConnectionThatReadsTheBlock) {
  test.backend->add_read_fault({.kind = ReadFault::Kind::kIoError});
  for (const uint64_t length : {kBlockSize, kMiB}) {
    const Connection connection = co_await test.connect_disk(kReserve);
    EXPECT_EQ(co_await read_value(*connection, 0), 0);
    TestRequest read(kRead, kBlockSize, length);
    EXPECT_EQ(co_await read.execute_on(*connection), kUnavailable);
    EXPECT_TRUE(connection->is_lost());
  }
}

ECVOL_COROUTINE_TEST_P(ReadFaultContractTest, TimeoutHoldsOnlyTheReadsOfTheBlock) {
  test.backend->add_read_fault({.kind = ReadFault::Kind::kTimeout});
  for (const uint64_t length : {kBlockSize, kMiB}) {
    const Connection connection = co_await test.connect_disk(kReserve);
    TestRequest read(kRead, kBlockSize, length);
    connection->submit(read);
    EXPECT_EQ(co_await read_value(*connection, 0), 0);
    EXPECT_EQ(co_await read.wait_for_code(kHoldDuration), kDeadlineExceeded);
    connection->close();
    EXPECT_EQ(co_await read.wait_for_code(), kUnavailable);
  }
}

}  // namespace
}  // namespace ecvol
