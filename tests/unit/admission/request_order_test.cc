#include "admission/request_order.h"

#include <gtest/gtest.h>

#include <random>

#include "base/task_group.h"
#include "unit/admission/virtual_time_executor.h"

namespace ecvol {
namespace {

constexpr RequestRange kWrite = {0, 4096, true};
constexpr RequestRange kRead = {4095, 8192, false};
constexpr RequestRange kOtherWrite = {8192, 12288, true};

class TestClient final : public PeerTransport {
 public:
  explicit TestClient(std::shared_ptr<RequestOrder> order, OrderedClient client = {})
      : connection(std::move(order), *this, std::move(client)) {}

  uint64_t get_sent_position() const override { return sent_count_; }
  uint64_t query_acknowledged_position() override { return std::min(sent_count_, max_acknowledged_count_); }
  bool is_input_complete(bool /*may_buffer*/) override { return !has_backlog; }
  bool has_unstarted_write() const override { return has_backlog; }
  Duration query_silence() const override { return silence; }
  bool send_probe() override {
    if (probe_count == kProbeCapacity) return false;
    ++probe_count;
    ++sent_count_;
    return true;
  }

  // A proxy acknowledges `proxy_byte_count` further bytes.
  void close_socket(uint64_t proxy_byte_count = 0) { max_acknowledged_count_ = sent_count_ + proxy_byte_count; }
  void acknowledge_sent_bytes() { max_acknowledged_count_ = sent_count_; }

  Task<> run_request(RequestRange range, Duration latency = 0s) {
    if (!co_await connection.wait_until_startable(range, get_time() + 60s)) co_return;
    OrderedRequest request;
    connection.start_request(request, range);
    co_await connection.wait_for_earlier_writes(request);
    ++executed_count;
    if (latency != 0s) co_await sleep_for(latency);
    connection.finish_request(request);
    connection.record_transmission();
    total_probe_count += std::exchange(probe_count, 0);
    ++sent_count_;
  }

  OrderedConnection connection;
  bool has_backlog = false;
  Duration silence{};
  size_t executed_count = 0;
  size_t probe_count = 0;
  size_t total_probe_count = 0;

 private:
  uint64_t sent_count_ = 0;
  uint64_t max_acknowledged_count_ = UINT64_MAX;
};

class RequestOrderTest : public testing::Test {
 protected:
  void TearDown() override {
    executor.advance_time(1h);
    EXPECT_EQ(tasks.get_task_count(), 0U);
  }

  void run_request(TestClient& client, RequestRange range) {
    tasks.spawn(client.run_request(range));
    executor.advance_time(100s);
  }

  VirtualTimeExecutor executor;
  TaskGroup tasks;
  std::shared_ptr<RequestOrder> order = std::make_shared<RequestOrder>();
  TestClient older{order};
  TestClient newer{order};
  const OrderedClient labelled_client{.name = "host+vm1", .label = "vm1", .has_one_connection = true};
  const OrderedClient proxied_client{.name = "proxy", .has_one_connection = true, .is_proxied = true};
  const OrderedClient proxied_guest{.name = "host+vm1", .label = "vm1", .has_one_connection = true, .is_proxied = true};
};

TEST_F(RequestOrderTest, LateWriteNeverFollowsAnOverlappingRequestOfAConnectionThatHasEnded) {
  older.close_socket();
  {
    TestClient replacement(order);
    run_request(replacement, kRead);
  }
  run_request(older, kWrite);
  EXPECT_EQ(older.executed_count, 0U);
}

TEST_F(RequestOrderTest, LateWriteNeverFollowsItsRepetitionOnAnOlderConnection) {
  newer.close_socket();
  run_request(older, kWrite);
  run_request(newer, kWrite);
  EXPECT_EQ(newer.executed_count, 0U);
}

TEST_F(RequestOrderTest, AcknowledgementsOfAProxyDoNotConfirmAReplacedConnection) {
  older.close_socket(/*proxy_byte_count=*/2);
  run_request(newer, kWrite);
  run_request(older, kOtherWrite);
  run_request(older, kWrite);
  EXPECT_EQ(older.executed_count, 1U);
}

TEST_F(RequestOrderTest, ReplacedConnectionStartsNoWriteWhateverItsPeerAcknowledges) {
  TestClient replaced(order, labelled_client);
  run_request(replaced, kWrite);
  {
    TestClient replacement(order, labelled_client);
    tasks.spawn(replacement.run_request(kWrite));
    EXPECT_EQ(replacement.executed_count, 1U);
  }
  tasks.spawn(replaced.run_request(kOtherWrite));
  EXPECT_EQ(tasks.get_task_count(), 0U);
  EXPECT_EQ(replaced.executed_count, 1U);
  EXPECT_EQ(replaced.probe_count, 0U);
}

TEST_F(RequestOrderTest, LateWriteOfADirectClientNeverFollowsTheReadOfAnotherClient) {
  TestClient writer(order, labelled_client);
  for (const size_t read_count : {size_t{1}, 2 * RequestOrder::kHistoryLength}) {
    for (size_t index = 0; index < read_count; ++index) run_request(newer, kRead);
    run_request(writer, kWrite);
  }
  ASSERT_EQ(writer.executed_count, 2U);
  writer.close_socket();
  run_request(newer, kRead);
  run_request(writer, kWrite);
  EXPECT_EQ(writer.executed_count, 2U);
}

TEST_F(RequestOrderTest, ReadsNeverDelayTheWritesOfAProxiedClient) {
  TestClient writer(order, proxied_guest);
  for (const size_t read_count : {size_t{1}, 2 * RequestOrder::kHistoryLength}) {
    for (size_t index = 0; index < read_count; ++index) run_request(newer, kRead);
    tasks.spawn(writer.run_request(kWrite));
    EXPECT_EQ(tasks.get_task_count(), 0U);
  }
  EXPECT_EQ(writer.executed_count, 2U);
  EXPECT_EQ(writer.total_probe_count, 0U);
}

TEST_F(RequestOrderTest, LateWriteOfALabelledClientNeverFollowsTheWriteOfAnotherClient) {
  TestClient writer(order, labelled_client);
  writer.close_socket();
  run_request(older, kWrite);
  run_request(writer, kWrite);
  EXPECT_EQ(writer.executed_count, 0U);
}

TEST_F(RequestOrderTest, LateWriteOfASuspectConnectionNeverFollowsARead) {
  for (const std::string_view cause : {"silence", "backlog", "label"}) {
    TestClient writer(order, proxied_guest);
    TestClient reader(order, {.name = "other host", .label = cause == "label" ? "vm1" : "backup"});
    writer.close_socket();
    writer.silence = cause == "silence" ? 2s : 0s;
    writer.has_backlog = cause == "backlog";
    run_request(reader, kRead);
    writer.silence = 0s;
    writer.has_backlog = false;
    run_request(writer, kWrite);
    EXPECT_EQ(writer.executed_count, 0U) << cause;
  }
}

TEST_F(RequestOrderTest, OneConfirmationEndsTheSuspectState) {
  TestClient writer(order, proxied_guest);
  TestClient reader(order, {.name = "other host", .label = "vm1"});
  for (int index = 0; index < 5; ++index) {
    run_request(reader, kRead);
    run_request(writer, kWrite);
  }
  EXPECT_EQ(writer.executed_count, 5U);
  EXPECT_EQ(writer.total_probe_count, size_t{OrderedConnection::kProxyStepCount});
}

TEST_F(RequestOrderTest, AcknowledgementsOfADeclaredProxyNeverConfirmAConnection) {
  TestClient proxied(order, proxied_client);
  run_request(proxied, kWrite);
  run_request(older, kWrite);
  run_request(proxied, kOtherWrite);
  run_request(proxied, kWrite);
  EXPECT_EQ(proxied.executed_count, 2U);
  TestClient reconnected(order, proxied_client);
  tasks.spawn(reconnected.run_request(kWrite));
  EXPECT_EQ(reconnected.executed_count, 1U);
}

TEST_F(RequestOrderTest, AcknowledgementsNeverConfirmAWriteToASingleWriterVolume) {
  order->set_single_writer(true);
  run_request(newer, kWrite);
  // These make the history merge its entries.
  for (uint64_t index = 0; index < 4 * WriteHistory::kCapacity; ++index)
    run_request(newer, {(10 + 2 * index) * 4096, (11 + 2 * index) * 4096, true});
  run_request(older, kWrite);
  EXPECT_EQ(older.executed_count, 0U);
  EXPECT_EQ(newer.executed_count, 1 + 4 * WriteHistory::kCapacity);
}

TEST_F(RequestOrderTest, WritesOfEndedConnectionsNeverCloseTheOnlyWriter) {
  order->set_single_writer(true);
  constexpr size_t kWriteCount = 4 * WriteHistory::kCapacity;
  std::mt19937_64 random(kWriteCount);
  for (const std::string label : {"first", "second", "third"}) {
    TestClient writer(order, {.name = "host+" + label, .label = label, .has_one_connection = true});
    for (size_t index = 0; index < kWriteCount; ++index) {
      const uint64_t begin = random() % (2 * kWriteCount) * 4096;
      run_request(writer, {begin, begin + 4096, true});
    }
    EXPECT_EQ(writer.executed_count, kWriteCount) << label;
  }
}

TEST_F(RequestOrderTest, ContinuousWritesDoNotStarveAWriteThatIsRepeatedOnANewConnection) {
  size_t executed_count = 0;
  for (int attempt = 0; attempt < 4 && executed_count == 0; ++attempt) {
    TestClient client(order, proxied_client);
    tasks.spawn(newer.run_request(kWrite));
    executor.advance_time(700ms);  // The transfer of the payload.
    tasks.spawn(client.run_request(kWrite));
    executor.advance_time(1s);
    executed_count = client.executed_count;
  }
  EXPECT_EQ(executed_count, 1U);
  EXPECT_EQ(newer.executed_count, 4U);
}

TEST_F(RequestOrderTest, WriteThatIsNotRepeatedDelaysOthersOnlyBrieflyAndNeverFollowsThem) {
  {
    TestClient client(order, proxied_client);
    run_request(newer, kWrite);
    tasks.spawn(client.run_request(kWrite));
    executor.advance_time(1s);
  }
  TestClient client(order, proxied_client);
  tasks.spawn(newer.run_request(kWrite));
  executor.advance_time(100ms);
  EXPECT_EQ(newer.executed_count, 1U);
  executor.advance_time(200ms);
  EXPECT_EQ(newer.executed_count, 2U);
  run_request(client, kWrite);
  EXPECT_EQ(client.executed_count, 0U);
}

// journal/bugs/repeated-write-starves.md
TEST_F(RequestOrderTest, WriteWaitsAtMostFiveSecondsAfterConsecutiveRefusalsOfAnotherClient) {
  constexpr size_t kRefusalCount = 7;
  for (size_t index = 0; index < kRefusalCount; ++index) {
    TestClient client(order, proxied_client);
    tasks.spawn(newer.run_request(kWrite));
    executor.advance_time(10s);  // The reservation expires, so the next one is twice as long.
    tasks.spawn(client.run_request(kWrite));
    executor.advance_time(1s);
    ASSERT_EQ(client.executed_count, 0U);
  }
  ASSERT_EQ(newer.executed_count, kRefusalCount);
  const TestClient idle_client(order, proxied_client);
  tasks.spawn(newer.run_request(kWrite));
  executor.advance_time(5s);
  EXPECT_EQ(newer.executed_count, kRefusalCount + 1);
}

TEST_F(RequestOrderTest, ContinuousWritesDoNotStarveAWriteWhoseTransferTakesTenSeconds) {
  size_t executed_count = 0;
  for (int attempt = 0; attempt < 8 && executed_count == 0; ++attempt) {
    TestClient client(order, proxied_client);
    client.has_backlog = true;
    tasks.spawn(newer.run_request(kWrite));
    executor.advance_time(10s);
    tasks.spawn(client.run_request(kWrite));
    executor.advance_time(1s);
    executed_count = client.executed_count;
  }
  EXPECT_EQ(executed_count, 1U);
}

TEST_F(RequestOrderTest, ReadDoesNotWaitForTheRepetitionOfARefusedWrite) {
  {
    TestClient client(order, proxied_client);
    run_request(newer, kWrite);
    tasks.spawn(client.run_request(kWrite));
    executor.advance_time(1s);
  }
  const TestClient client(order, proxied_client);
  tasks.spawn(newer.run_request(kRead));
  EXPECT_EQ(newer.executed_count, 2U);
}

TEST_F(RequestOrderTest, DestinationOfAMigrationKeepsItsConnection) {
  order->set_single_writer(true);
  TestClient source(order, labelled_client);
  TestClient destination(order, {.name = "other host+vm1", .label = "vm1", .has_one_connection = true});
  run_request(source, kWrite);
  run_request(destination, kWrite);
  EXPECT_EQ(destination.executed_count, 1U);
}

TEST_F(RequestOrderTest, ConnectionOfAnotherClientIsNoReconnection) {
  TestClient reader(order, {.name = "other host"});
  older.has_backlog = true;
  run_request(reader, kRead);
  tasks.spawn(older.run_request(kWrite));
  EXPECT_EQ(older.executed_count, 1U);
}

TEST_F(RequestOrderTest, WriteDoesNotWaitWithoutProbes) {
  run_request(older, kRead);
  newer.acknowledge_sent_bytes();
  tasks.spawn(newer.run_request(kWrite));
  // Each acknowledgement arrives after the reservation has expired and another read has started.
  for (size_t index = 0; index < PeerTransport::kProbeCapacity / 2; ++index) {
    executor.advance_time(3s);
    tasks.spawn(older.run_request(kRead));
    newer.acknowledge_sent_bytes();
    executor.advance_time(100ms);
  }
  EXPECT_EQ(tasks.get_task_count(), 0U);
  EXPECT_EQ(newer.executed_count, 0U);
}

TEST_F(RequestOrderTest, RequestsThatOverflowTheHistoryDoNotStarveAWrite) {
  run_request(newer, kRead);
  tasks.spawn(older.run_request(kWrite));
  for (int index = 0; index < 500'000 && older.executed_count == 0; ++index) {
    if (tasks.get_task_count() == 1) tasks.spawn(newer.run_request(kOtherWrite));
    executor.advance_time(2us);
  }
  EXPECT_EQ(older.executed_count, 1U);
}

TEST_F(RequestOrderTest, ProxyWithABacklogConfirmsNothing) {
  older.has_backlog = true;
  run_request(newer, kWrite);
  tasks.spawn(older.run_request(kWrite));
  executor.advance_time(10s);
  EXPECT_EQ(older.executed_count, 0U);
  older.has_backlog = false;
  executor.advance_time(1s);
  EXPECT_EQ(older.executed_count, 1U);
}

TEST_F(RequestOrderTest, RequestThatHasLeftTheHistoryStillStopsALateWrite) {
  older.close_socket();
  run_request(newer, kWrite);
  for (size_t index = 0; index < RequestOrder::kHistoryLength; ++index) run_request(newer, kOtherWrite);
  run_request(older, kWrite);
  EXPECT_EQ(older.executed_count, 0U);
}

TEST_F(RequestOrderTest, ReadWaitsForTheRunningWriteOfAnotherConnection) {
  tasks.spawn(older.run_request(kWrite, 1s));
  tasks.spawn(newer.run_request(kRead));
  executor.advance_time(999ms);
  EXPECT_EQ(newer.executed_count, 0U);
  executor.advance_time(1ms);
  EXPECT_EQ(newer.executed_count, 1U);
}

TEST_F(RequestOrderTest, WaitingReadIsResumedOnlyByAWriteThatItWaitsFor) {
  tasks.spawn(older.run_request(kWrite, 1s));
  tasks.spawn(newer.run_request(kRead));
  OrderedRequest write;
  older.connection.start_request(write, kOtherWrite);
  const size_t post_count = executor.get_post_count();
  older.connection.finish_request(write);
  EXPECT_EQ(executor.get_post_count(), post_count);
}

TEST_F(RequestOrderTest, ConnectionsOnDisjointRangesNeedNoProbe) {
  for (int index = 0; index < 10'000; ++index) {
    tasks.spawn(older.run_request(kWrite));
    tasks.spawn(newer.run_request(kOtherWrite));
    executor.advance_time(100us);
  }
  EXPECT_EQ(older.executed_count + newer.executed_count, 20'000U);
  EXPECT_EQ(older.total_probe_count + newer.total_probe_count, 0U);
}

TEST_F(RequestOrderTest, ContinuousOverlappingReadsDoNotStarveAWrite) {
  run_request(newer, kRead);
  tasks.spawn(older.run_request(kWrite));
  for (int index = 0; index < 10'000 && older.executed_count == 0; ++index) {
    if (tasks.get_task_count() == 1) tasks.spawn(newer.run_request(kRead));
    executor.advance_time(10us);
  }
  EXPECT_EQ(older.executed_count, 1U);
}

TEST_F(RequestOrderTest, ContinuousConfirmationsDoNotStarveALargerRead) {
  // One of the two writers is always waiting for an acknowledgement.
  const std::array<std::pair<TestClient*, RequestRange>, 2> writers = {{{&older, kWrite}, {&newer, kOtherWrite}}};
  TestClient small_reader(order, {.name = "small reader"});
  TestClient large_reader(order, {.name = "large reader"});
  std::array<size_t, 2> started_counts{};
  for (size_t round = 0; round < 100 && large_reader.executed_count == 0; ++round) {
    const auto& [writer, range] = writers[round % 2];
    writer->acknowledge_sent_bytes();
    executor.advance_time(50ms);
    if (writer->executed_count == started_counts[round % 2]) {
      ++started_counts[round % 2];
      writer->acknowledge_sent_bytes();
      tasks.spawn(small_reader.run_request({range.begin, range.end, false}));
      tasks.spawn(writer->run_request(range));
    }
    if (round == 1) tasks.spawn(large_reader.run_request({kWrite.begin, kOtherWrite.end, false}));
  }
  EXPECT_GT(older.executed_count, 0U);
  EXPECT_EQ(large_reader.executed_count, 1U);
  executor.advance_time(1h);
}

TEST_F(RequestOrderTest, UnreachableClientDelaysOthersOnlyBriefly) {
  older.close_socket();
  run_request(newer, kWrite);
  tasks.spawn(older.run_request(kWrite));
  tasks.spawn(newer.run_request(kWrite));
  executor.advance_time(250ms);
  EXPECT_EQ(newer.executed_count, 2U);
}

}  // namespace
}  // namespace ecvol
