#include "engine/lane/record_filler.h"

#include <gtest/gtest.h>

namespace ecvol {
namespace {

class RecordFillerTest : public testing::Test {
 protected:
  static constexpr Duration kInterval = 300us;

  // Each write is of another volume, and leaves the queue before the next.
  void add_independent_writes(int count, Duration gap) {
    for (int index = 0; index < count; ++index) {
      ClientPattern client;
      filler.record_empty_queue();
      filler.record_arrival(client, 1, now += gap);
    }
  }
  void add_response(ClientPattern& client, Duration response_time) {
    client.commit_time = now;
    add_independent_writes(static_cast<int>(response_time / 50us), 50us);
    filler.record_arrival(client, 1, now);
  }

  TimePoint now{1s};
  RecordFiller filler{kInterval};
};

TEST_F(RecordFillerTest, WaitsOnlyWhileTheLaneIsLoaded) {
  EXPECT_FALSE(filler.should_wait(/*prefers_latency=*/false));
  add_independent_writes(200, kInterval / 2);
  EXPECT_FALSE(filler.should_wait(/*prefers_latency=*/false));
  add_independent_writes(200, kInterval / 6);
  EXPECT_TRUE(filler.should_wait(/*prefers_latency=*/false));
  add_independent_writes(10, 1s);
  EXPECT_FALSE(filler.should_wait(/*prefers_latency=*/false));
}

TEST_F(RecordFillerTest, FilledRecordDoesNotWait) {
  add_independent_writes(200, 50us);
  ClientPattern client;
  filler.record_arrival(client, 32, now);
  EXPECT_FALSE(filler.should_wait(/*prefers_latency=*/false));
  add_independent_writes(1, 50us);
  EXPECT_TRUE(filler.should_wait(/*prefers_latency=*/false));
}

TEST_F(RecordFillerTest, PreferenceForLatencyEndsTheWaitAtFiveBlocks) {
  add_independent_writes(200, 50us);
  filler.record_empty_queue();
  for (int block_count = 1; block_count <= 6; ++block_count) {
    ClientPattern client;
    filler.record_arrival(client, 1, now += 50us);
    EXPECT_EQ(filler.should_wait(/*prefers_latency=*/true), block_count < 5) << block_count;
    EXPECT_TRUE(filler.should_wait(/*prefers_latency=*/false)) << block_count;
  }
}

TEST_F(RecordFillerTest, ClosedLoopClientOfALoadedLaneDoesNotWait) {
  add_independent_writes(200, 50us);
  ClientPattern client;
  add_response(client, 100us);
  EXPECT_TRUE(filler.should_wait(/*prefers_latency=*/false));
  for (int index = 0; index < 3; ++index) add_response(client, 100us);
  EXPECT_FALSE(filler.should_wait(/*prefers_latency=*/false));
  add_response(client, 2ms);
  EXPECT_TRUE(filler.should_wait(/*prefers_latency=*/false));
}

TEST(RecordFillerWithoutIntervalTest, NeverWaits) {
  RecordFiller filler(0us);
  ClientPattern client;
  for (int index = 0; index < 100; ++index) filler.record_arrival(client, 0, TimePoint(1s));
  EXPECT_FALSE(filler.should_wait(/*prefers_latency=*/false));
}

}  // namespace
}  // namespace ecvol
