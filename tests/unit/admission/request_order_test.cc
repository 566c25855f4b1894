#include "admission/request_order.h"

#include <gtest/gtest.h>

#include "base/task_group.h"
#include "unit/admission/virtual_time_executor.h"

namespace ecvol {
namespace {

constexpr RequestRange kWrite = {0, 4096, true};
constexpr RequestRange kRead = {4095, 8192, false};
constexpr RequestRange kOtherWrite = {8192, 12288, true};
constexpr size_t kProbeCapacity = 3;  // Between two replies.

class TestClient final : public PeerTransport {
 public:
  explicit TestClient(std::shared_ptr<RequestOrder> order) : connection(std::move(order), *this) {}

  uint64_t get_sent_position() const override { return sent_count_; }
  uint64_t query_acknowledged_position() override { return std::min(sent_count_, max_acknowledged_count_); }
  bool send_probe() override {
    if (probe_count == kProbeCapacity) return false;
    ++probe_count;
    ++sent_count_;
    return true;
  }

  void close_socket() { acknowledge_sent_bytes(); }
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

TEST_F(RequestOrderTest, LateWriteOfADirectClientNeverFollowsTheReadOfAnotherClient) {
  TestClient writer(order);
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

TEST_F(RequestOrderTest, WriteDoesNotWaitWithoutProbes) {
  run_request(older, kRead);
  newer.acknowledge_sent_bytes();
  tasks.spawn(newer.run_request(kWrite));
  // Each acknowledgement arrives after the reservation has expired and another read has started.
  for (size_t index = 0; index < kProbeCapacity; ++index) {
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
  TestClient small_reader(order);
  TestClient large_reader(order);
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
