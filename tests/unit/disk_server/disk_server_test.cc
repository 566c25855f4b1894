// The disk server through SystemDiskConnector. tests/e2e/test_disk_server.py covers the process and its death.
#include "tools/disk_server/disk_server.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>

#include "base/task_group.h"
#include "drivers/system/system_connector.h"
#include "tools/disk_server/control_client.h"
#include "unit/io/test_support.h"
#include "unit/nbd/memory_export.h"

namespace ecvol {
namespace {

using testing::HasSubstr;
using enum DiskAccess;
using enum DiskOperation;

Task<ErrorCode> execute_request(DiskConnection& connection, DiskOperation operation, uint64_t offset, uint64_t length,
                                void* data = nullptr, bool force_unit_access = false) {
  struct AwaitedRequest final : DiskRequest, std::suspend_always {
    void await_suspend(std::coroutine_handle<> handle) { continuation = handle; }
    void complete(Status status) override {
      code = status.code();
      continuation.resume();
    }
    std::coroutine_handle<> continuation;
    ErrorCode code = ErrorCode::kUnknown;
  } request;
  const iovec buffer{data, length};
  request.operation = operation;
  request.force_unit_access = force_unit_access;
  request.offset = offset;
  request.length = length;
  if (data != nullptr) request.buffers = {&buffer, 1};
  connection.submit(request);
  co_await request;
  co_return request.code;
}

class DiskServerTest : public testing::Test {
 protected:
  ~DiskServerTest() override {
    loop.run_function([this] { connections_.clear(); });
  }

  void start_server() {
    server.reset();
    server = DiskServer::start(options).value();
  }

  Result<DiskConnection*> try_connect(DiskAccess access, uint64_t key,
                                      TrafficClass traffic_class = TrafficClass::kForeground,
                                      Duration timeout = kTestTimeout) {
    auto connection = loop.run_task(connector.connect_disk("nbd://" + format_address(server->get_address()),
                                                           {access, key, traffic_class, timeout}));
    if (!connection.ok()) return connection.status();
    return connections_.emplace_back(std::move(*connection)).get();
  }
  DiskConnection& connect_disk(DiskAccess access, uint64_t key = 1,
                               TrafficClass traffic_class = TrafficClass::kForeground) {
    return *try_connect(access, key, traffic_class).value();
  }

  ErrorCode write_bytes(DiskConnection& connection, uint64_t offset, std::string data, bool force_unit_access = false) {
    return loop.run_task(execute_request(connection, kWrite, offset, data.size(), data.data(), force_unit_access));
  }
  // Returns the name of the error code if the read fails.
  std::string read_bytes(DiskConnection& connection, uint64_t offset, size_t length = kBlockSize) {
    std::string data(length, '?');
    const ErrorCode code = loop.run_task(execute_request(connection, kRead, offset, length, data.data()));
    return code == ErrorCode::kOk ? data : absl::StatusCodeToString(code);
  }
  ErrorCode write_zeroes(DiskConnection& connection, uint64_t offset, uint64_t length, bool force_unit_access = false) {
    return loop.run_task(execute_request(connection, kWriteZeroes, offset, length, nullptr, force_unit_access));
  }
  ErrorCode flush_writes(DiskConnection& connection) {
    return loop.run_task(execute_request(connection, kFlush, 0, 0));
  }

  // What a power cut would leave.
  std::string read_file(uint64_t offset, size_t length) const {
    std::string data(length, '?');
    std::ifstream(options.file_path).seekg(offset).read(data.data(), length);
    return data;
  }
  uint64_t get_allocated_bytes() const {
    struct stat file_status{};
    stat(options.file_path.c_str(), &file_status);
    return file_status.st_blocks * 512;
  }

  const std::string block = std::string(kBlockSize, 'b');
  const std::string zero_block = std::string(kBlockSize, '\0');
  TemporaryDirectory directory{"/dev/shm"};
  DiskServerOptions options{.file_path = directory.get_path("disk"),
                            .size = 8 * kMiB,
                            .control_socket_path = directory.get_path("control"),
                            .service = {.listen_address = "127.0.0.1:0"}};
  DiskControlClient control{options.control_socket_path};
  std::unique_ptr<DiskServer> server;
  SystemDiskConnector connector;
  TestLoop loop;

 private:
  std::vector<std::unique_ptr<DiskConnection>> connections_;
};

TEST_F(DiskServerTest, MatchesAModelUnderRandomRequestsInEveryMode) {
  const TemporaryDirectory other_file_system;
  for (const int mode : {0, 1, 2, 3}) {
    options.file_path = (mode < 2 ? directory : other_file_system).get_path(fmt::format("disk{}", mode));
    options.has_volatile_cache = mode % 2 == 1;
    start_server();
    const std::array connections = {&connect_disk(kReserve), &connect_disk(kJoin, 1, TrafficClass::kDestage),
                                    &connect_disk(kJoin, 1, TrafficClass::kBulk)};
    std::string model(*options.size, '\0');
    std::mt19937_64 generator(mode);
    for (int step = 0; step < 300; ++step) {
      DiskConnection& connection = *connections[generator() % 3];
      const uint64_t length = (1 + generator() % (step % 10 == 0 ? 1024 : 20)) * kBlockSize;
      const uint64_t offset = generator() % ((model.size() - length) / kBlockSize) * kBlockSize;
      const uint64_t choice = generator() % 7;
      if (choice < 2) {
        model.replace(offset, length, make_random_bytes(length, step));
        ASSERT_EQ(write_bytes(connection, offset, model.substr(offset, length), choice == 0), ErrorCode::kOk);
      } else if (choice == 2) {
        model.replace(offset, length, length, '\0');
        ASSERT_EQ(write_zeroes(connection, offset, length), ErrorCode::kOk);
      } else if (choice == 3) {
        ASSERT_EQ(flush_writes(connection), ErrorCode::kOk);
      } else {
        ASSERT_TRUE(read_bytes(connection, offset, length) == model.substr(offset, length)) << mode << " " << step;
      }
    }
    EXPECT_TRUE(server->stop().ok());
    EXPECT_TRUE(read_file(0, model.size()) == model) << "mode=" << mode;
  }
}

TEST_F(DiskServerTest, ReservationPreemptsOlderConnectionsEvenWithTheSameKey) {
  start_server();
  EXPECT_EQ(try_connect(kJoin, 1).status().code(), ErrorCode::kPermissionDenied);
  DiskConnection& reader = connect_disk(kReadOnly);
  EXPECT_EQ(write_bytes(reader, 0, block), ErrorCode::kPermissionDenied);
  for (const uint64_t next_key : {1, 2}) {
    DiskConnection& holder = connect_disk(kReserve, 1);
    DiskConnection& member = connect_disk(kJoin, 1, TrafficClass::kBulk);
    connect_disk(kReserve, next_key);
    for (DiskConnection* connection : {&holder, &member}) {
      EXPECT_EQ(write_bytes(*connection, 0, block), ErrorCode::kPermissionDenied);
      EXPECT_EQ(write_zeroes(*connection, 0, kBlockSize), ErrorCode::kPermissionDenied);
      EXPECT_EQ(flush_writes(*connection), ErrorCode::kPermissionDenied);
      EXPECT_EQ(read_bytes(*connection, 0, kMiB), "PERMISSION_DENIED");
    }
  }
  EXPECT_EQ(try_connect(kJoin, 1).status().code(), ErrorCode::kPermissionDenied);
  EXPECT_EQ(read_bytes(reader, 0), zero_block);
}

Task<> write_until_rejected(DiskConnection& connection, std::atomic<int>& write_count) {
  std::string data(4 * kMiB, '\0');
  do {
    std::ranges::fill(data, static_cast<char>(++write_count));
  } while (co_await execute_request(connection, kWrite, 0, data.size(), data.data()) == ErrorCode::kOk);
}

TEST_F(DiskServerTest, NoOldWriteExecutesAfterAReservationReturns) {
  start_server();
  std::atomic<int> write_count = 0;
  for (uint64_t key = 1; key <= 10; ++key) {
    connect_disk(kReserve, key);
    const int initial_count = write_count;
    std::vector<std::future<void>> writers;
    while (writers.size() < 3) {
      writers.push_back(
          loop.start_task(write_until_rejected(connect_disk(kJoin, key, TrafficClass::kBulk), write_count)));
    }
    ASSERT_TRUE(wait_until([&] { return write_count > initial_count + 4; }));
    connect_disk(kReserve, key + 1);
    const std::string last_block = read_file(4 * kMiB - kBlockSize, kBlockSize);
    const std::string content = read_file(0, 4 * kMiB);
    for (std::future<void>& writer : writers) writer.get();
    EXPECT_TRUE(content.ends_with(last_block) && read_file(0, 4 * kMiB) == content);
  }
}

TEST_F(DiskServerTest, ReservationSurvivesARestartButNotANewFile) {
  start_server();
  connect_disk(kReserve, UINT64_MAX);
  start_server();
  EXPECT_EQ(try_connect(kJoin, 1).status().code(), ErrorCode::kPermissionDenied);
  EXPECT_EQ(write_bytes(connect_disk(kJoin, UINT64_MAX), 0, block), ErrorCode::kOk);
  std::filesystem::remove(options.file_path);
  start_server();
  EXPECT_EQ(try_connect(kJoin, UINT64_MAX).status().code(), ErrorCode::kPermissionDenied);
}

TEST_F(DiskServerTest, AbandonedReservationAttemptHasNoEffectAfterACut) {
  start_server();
  DiskConnection& holder = connect_disk(kReserve, 1);
  ASSERT_TRUE(control.set_cut(true).ok());
  EXPECT_EQ(try_connect(kReserve, 2, TrafficClass::kForeground, 50ms).status().code(), ErrorCode::kUnavailable);
  std::future<ErrorCode> flush = loop.start_task(execute_request(holder, kFlush, 0, 0));
  EXPECT_EQ(flush.wait_for(50ms), std::future_status::timeout);
  ASSERT_TRUE(control.set_cut(false).ok());
  EXPECT_EQ(flush.get(), ErrorCode::kOk);
  EXPECT_TRUE(try_connect(kJoin, 1).ok());
}

TEST_F(DiskServerTest, FlushCoversOnlyItsOwnConnection) {
  options.has_volatile_cache = true;
  start_server();
  DiskConnection& first = connect_disk(kReserve);
  DiskConnection& second = connect_disk(kJoin);
  const std::string data = make_random_bytes(kMiB, 1);
  ASSERT_EQ(write_bytes(first, 0, data), ErrorCode::kOk);
  ASSERT_EQ(flush_writes(second), ErrorCode::kOk);
  EXPECT_TRUE(read_file(0, kMiB) != data);
  EXPECT_TRUE(read_bytes(second, 0, kMiB) == data);
  ASSERT_EQ(flush_writes(first), ErrorCode::kOk);
  EXPECT_TRUE(read_file(0, kMiB) == data);
}

TEST_F(DiskServerTest, FlushCoversTheWritesOfEarlierReservations) {
  options.has_volatile_cache = true;
  start_server();
  const std::string data = make_random_bytes(kMiB, 1);
  ASSERT_EQ(write_bytes(connect_disk(kReserve), 0, data), ErrorCode::kOk);
  ASSERT_EQ(flush_writes(connect_disk(kReserve)), ErrorCode::kOk);
  EXPECT_TRUE(read_file(0, kMiB) == data);
}

TEST_F(DiskServerTest, ForcedZeroesAreDurableOverAnotherConnectionsCachedZeroes) {
  options.has_volatile_cache = true;
  start_server();
  DiskConnection& first = connect_disk(kReserve);
  ASSERT_EQ(write_bytes(first, 0, std::string(kMiB, 'x'), /*force_unit_access=*/true), ErrorCode::kOk);
  ASSERT_EQ(write_zeroes(first, 0, kMiB), ErrorCode::kOk);
  EXPECT_NE(read_file(0, kMiB).find('x'), std::string::npos);
  ASSERT_EQ(write_zeroes(connect_disk(kJoin), 0, kMiB, /*force_unit_access=*/true), ErrorCode::kOk);
  EXPECT_EQ(read_file(0, kMiB).find('x'), std::string::npos);
}

TEST_F(DiskServerTest, ZeroingNeitherAllocatesNorFreesPages) {
  options.size = 30'720'000'000'000;
  start_server();
  DiskConnection& connection = connect_disk(kReserve);
  const uint64_t offset = connection.get_size() - 5 * kBlockSize;
  ASSERT_EQ(write_bytes(connection, offset, block), ErrorCode::kOk);
  ASSERT_EQ(write_zeroes(connection, connection.get_size() - kGiB, kGiB), ErrorCode::kOk);
  EXPECT_EQ(read_bytes(connection, offset), zero_block);
  EXPECT_EQ(get_allocated_bytes(), kBlockSize);
}

TEST_F(DiskServerTest, PreallocationKeepsTheContent) {
  start_server();
  ASSERT_EQ(write_bytes(connect_disk(kReserve), kMiB, block), ErrorCode::kOk);
  options.preallocate = true;
  start_server();
  EXPECT_EQ(get_allocated_bytes(), *options.size);
  EXPECT_TRUE(read_file(kMiB - kBlockSize, 3 * kBlockSize) == zero_block + block + zero_block);
}

TEST_F(DiskServerTest, WriteHealsOnlyTheMediaErrorsThatItCovers) {
  start_server();
  DiskConnection& connection = connect_disk(kReserve);
  ASSERT_TRUE(control.send_command(fmt::format("media-error {} {}", kBlockSize, 3 * kBlockSize)).ok());
  EXPECT_EQ(read_bytes(connection, 0), zero_block);
  EXPECT_EQ(read_bytes(connection, 0, kMiB), "DATA_LOSS");
  ASSERT_EQ(write_bytes(connection, 2 * kBlockSize, block), ErrorCode::kOk);
  EXPECT_EQ(read_bytes(connection, 1 * kBlockSize), "DATA_LOSS");
  EXPECT_EQ(read_bytes(connection, 2 * kBlockSize), block);
  EXPECT_EQ(read_bytes(connection, 3 * kBlockSize), "DATA_LOSS");
  ASSERT_EQ(write_zeroes(connection, 0, kMiB), ErrorCode::kOk);
  EXPECT_EQ(read_bytes(connection, 3 * kBlockSize), zero_block);
}

TEST_F(DiskServerTest, CorruptsOnlyTheGivenRangeAndReportsNoError) {
  options.has_volatile_cache = true;
  start_server();
  DiskConnection& connection = connect_disk(kReserve);
  ASSERT_EQ(write_bytes(connection, 0, block + block + block + block), ErrorCode::kOk);
  ASSERT_TRUE(control.send_command("flip-bits 4KiB 4KiB").ok() && control.send_command("garbage 8KiB 4KiB").ok());
  const auto count_changed_bits = [&](uint64_t offset) {
    int bit_count = 0;
    for (const char byte : read_bytes(connection, offset)) bit_count += std::popcount(static_cast<uint8_t>(byte ^ 'b'));
    return bit_count;
  };
  EXPECT_EQ(count_changed_bits(0), 0);
  EXPECT_EQ(count_changed_bits(kBlockSize), 1);
  EXPECT_GT(count_changed_bits(2 * kBlockSize), 10'000);
  EXPECT_EQ(count_changed_bits(3 * kBlockSize), 0);
}

TEST_F(DiskServerTest, LosesTheNextWritesToARange) {
  start_server();
  DiskConnection& connection = connect_disk(kReserve);
  ASSERT_TRUE(control.send_command("lose-writes 4KiB 4KiB 1").ok());
  ASSERT_EQ(write_bytes(connection, 0, block), ErrorCode::kOk);
  ASSERT_EQ(write_bytes(connection, kBlockSize, block), ErrorCode::kOk);
  EXPECT_EQ(read_bytes(connection, 0, 2 * kBlockSize), block + zero_block);
  ASSERT_EQ(write_bytes(connection, kBlockSize, block), ErrorCode::kOk);
  ASSERT_TRUE(control.send_command("lose-writes 0 8KiB 9").ok());
  ASSERT_EQ(write_zeroes(connection, 0, 2 * kBlockSize), ErrorCode::kOk);
  ASSERT_TRUE(control.send_command("clear").ok());
  ASSERT_EQ(write_zeroes(connection, 0, kBlockSize), ErrorCode::kOk);
  EXPECT_EQ(read_bytes(connection, 0, 2 * kBlockSize), zero_block + block);
  EXPECT_THAT(control.send_command("status").value(), HasSubstr("lost_writes=2 misdirected_writes=0"));
  EXPECT_THAT(get_message(control.send_command("lose-writes 0 4KiB 0").status()), HasSubstr("write count '0'"));
}

TEST_F(DiskServerTest, MisdirectsAWriteWithinTheRange) {
  start_server();
  DiskConnection& connection = connect_disk(kReserve);
  ASSERT_TRUE(control.send_command("misdirect-writes 4KiB 4KiB 1").ok());
  ASSERT_EQ(write_bytes(connection, 0, block + block), ErrorCode::kOk);
  EXPECT_EQ(read_bytes(connection, 0, 4 * kBlockSize), zero_block + block + block + zero_block);
}

TEST_F(DiskServerTest, InjectsAndClearsLatencyAndLackOfSpace) {
  start_server();
  DiskConnection& connection = connect_disk(kReserve);
  ASSERT_TRUE(control.send_command("no-space on").ok() && control.send_command("latency 30ms").ok());
  EXPECT_THAT(control.send_command("status").value(), HasSubstr("latency_us=30000 no_space=true"));
  EXPECT_EQ(write_bytes(connection, 0, block), ErrorCode::kResourceExhausted);
  const TimePoint start = std::chrono::steady_clock::now();
  EXPECT_EQ(read_bytes(connection, 0), zero_block);
  EXPECT_GE(std::chrono::steady_clock::now() - start, 30ms);
  ASSERT_TRUE(control.send_command("clear").ok());
  EXPECT_EQ(write_bytes(connection, 0, block), ErrorCode::kOk);
  for (const char* command : {"unknown", "latency soon", "media-error 8MiB 1", "no-space maybe"}) {
    EXPECT_EQ(control.send_command(command).status().code(), ErrorCode::kInvalidArgument) << command;
  }
}

TEST_F(DiskServerTest, ThrottleDelaysRequestsUntilItIsRemoved) {
  start_server();
  DiskConnection& connection = connect_disk(kReserve);
  ASSERT_TRUE(control.send_command("throttle 400KiB/s").ok());
  const TimePoint start = std::chrono::steady_clock::now();
  EXPECT_EQ(write_bytes(connection, 0, block), ErrorCode::kOk);
  EXPECT_GE(std::chrono::steady_clock::now() - start, 10ms);
  // At this rate the read would take over an hour.
  ASSERT_TRUE(control.send_command("throttle 1").ok());
  const std::jthread remover([&] {
    std::this_thread::sleep_for(50ms);
    EXPECT_TRUE(control.send_command("throttle 0").ok());
  });
  EXPECT_EQ(read_bytes(connection, 0), block);
  EXPECT_GE(std::chrono::steady_clock::now() - start, 60ms);
}

TEST(SharedLinkTest, DisksShareEachDirection) {
  const TemporaryDirectory directory;
  const auto first = SharedLink::open_file(directory.get_path("link"), 1'000'000).value();
  const auto second = SharedLink::open_file(directory.get_path("link"), 1'000'000).value();
  const TimePoint start(1s);
  EXPECT_EQ(first->add_transfer(SharedLink::Direction::kToDisk, 1'000, start), start + 1ms);
  EXPECT_EQ(second->add_transfer(SharedLink::Direction::kToDisk, 2'000, start), start + 3ms);
  EXPECT_EQ(second->add_transfer(SharedLink::Direction::kFromDisk, 1'000, start), start + 1ms);
}

TEST(DeviceTimelineTest, FollowsTheDataSheet) {
  DeviceTimeline timeline(DiskProfile::kNvme);
  const TimePoint start{1s};
  EXPECT_EQ(timeline.add_request(kRead, kBlockSize, start), start + 1112ns + 80us);
  EXPECT_EQ(timeline.add_request(kWrite, kBlockSize, start), start + 6112ns + 20us);
  EXPECT_EQ(timeline.add_request(kFlush, 0, start), start + 11'112ns + 20us);
  EXPECT_EQ(timeline.add_request(kWriteZeroes, kGiB, start), start + 16'112ns + 20us);
  EXPECT_EQ(timeline.add_request(kWrite, 3'500'000, start + 1s), start + 1s + 1ms + 20us);
  EXPECT_EQ(timeline.add_request(kRead, 6'500'000, start + 1s), start + 1s + 2ms + 80us);
}

// Returns the time until `request_count` requests on each connection have completed.
Task<Duration> time_requests(std::vector<DiskConnection*> connections, DiskOperation operation, uint64_t length,
                             int request_count) {
  std::string data(length, '\0');
  std::vector<Task<ErrorCode>> requests;
  for (DiskConnection* connection : connections) {
    for (int index = 0; index < request_count; ++index) {
      requests.push_back(execute_request(*connection, operation, 0, length, length > 0 ? data.data() : nullptr));
    }
  }
  const TimePoint start = get_time();
  EXPECT_THAT(co_await run_all(std::move(requests)), testing::Each(ErrorCode::kOk));
  co_return get_time() - start;
}

TEST_F(DiskServerTest, NvmeProfileIsNeverEarlyAndSharedByAllConnections) {
  options.profile = DiskProfile::kNvme;
  start_server();
  const std::vector connections = {&connect_disk(kReserve), &connect_disk(kJoin, 1, TrafficClass::kDestage),
                                   &connect_disk(kJoin, 1, TrafficClass::kBulk)};
  for (int round = 0; round < 500; ++round) {
    ASSERT_GE(loop.run_task(time_requests({connections[0]}, kRead, kBlockSize, 1)), 81us);
    ASSERT_GE(loop.run_task(time_requests({connections[0]}, kWrite, kBlockSize, 1)), 25us);
  }
  EXPECT_GE(loop.run_task(time_requests(connections, kFlush, 0, 2000)), 6000 * 5us + 20us);
  EXPECT_GE(loop.run_task(time_requests(connections, kWrite, kMiB, 30)), 90 * 299us);
}

TEST_F(DiskServerTest, RefusesUnusableSettingsAndCreatesNothing) {
  start_server();
  const auto get_error = [](const std::string& file_path, std::optional<uint64_t> size, const std::string& address) {
    return get_message(
        DiskServer::start({.file_path = file_path, .size = size, .service = {.listen_address = address}}).status());
  };
  const std::string path = directory.get_path("other");
  EXPECT_THAT(get_error(options.file_path, options.size, "127.0.0.1:0"), HasSubstr("in use by another ecvol-disk"));
  EXPECT_THAT(get_error(path, 4097, "127.0.0.1:0"), HasSubstr("4097"));
  EXPECT_THAT(get_error(path, std::nullopt, "127.0.0.1:0"), HasSubstr("needs a size"));
  EXPECT_THAT(get_error(path, kMiB, "0.0.0.0:0"), HasSubstr("--allow-remote"));
  EXPECT_THAT(get_error(path, kMiB, format_address(server->get_address())), HasSubstr("cannot listen"));
  EXPECT_FALSE(std::filesystem::exists(path) || std::filesystem::exists(path + ".reservation"));
  server.reset();
  EXPECT_THAT(get_error(options.file_path, kMiB, "127.0.0.1:0"), HasSubstr("has 8388608 bytes"));
}

TEST_F(DiskServerTest, ConnectorRejectsMalformedAddresses) {
  for (const char* address : {"nbd://", "nbd://127.0.0.1", "nbd://127.0.0.1:99999"}) {
    EXPECT_EQ(loop.run_task(connector.connect_disk(address, {})).status().code(), ErrorCode::kInvalidArgument)
        << address;
  }
}

// Accepts every export name, as nbdkit does.
struct PlainExportProvider final : NbdExportProvider {
  Task<Result<std::shared_ptr<NbdExport>>> open_export(NbdOpenRequest /*request*/) override {
    co_return std::make_shared<MemoryExport>(Executor::get_current(), kMiB, NbdExportProperties{});
  }
  Task<Result<std::vector<std::string>>> list_exports(NbdClientInfo /*client*/) override {
    co_return std::vector<std::string>();
  }
};

TEST_F(DiskServerTest, ConnectorRefusesAnNbdServerWithoutReservations) {
  PlainExportProvider provider;
  const std::unique_ptr<NbdServer> plain_server = NbdServer::create(loop.get_loop(), provider, {}).value();
  Listener listener = listen_on("127.0.0.1:0", /*allow_remote=*/false).value();
  const std::string address = "nbd://" + format_address(listener.address);
  plain_server->add_listener(std::move(listener));
  const auto connection =
      loop.run_task(connector.connect_disk(address, {kReserve, 1, TrafficClass::kForeground, kTestTimeout}));
  EXPECT_THAT(get_message(connection.status()), HasSubstr("does not support reservations"));
  loop.run_task(plain_server->drain(0s));
}

}  // namespace
}  // namespace ecvol
