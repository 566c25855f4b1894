// What one hung or crawling disk costs the tenants. The times are virtual, so the limits do not depend on the machine.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

constexpr Duration kMaxLatency = 20ms;
constexpr uint32_t kSlowMember = 2;

// A 4+2 set with the default timeouts. Without a trim, start_writes() fills its journal within the absence timeout.
class SlowDiskSet : public TestSet {
 public:
  explicit SlowDiskSet(const ClusterOptions& options = make_options()) : TestSet(options) {}
  ~SlowDiskSet() {
    stop_reads();
    set_delay_function(nullptr);
  }

  static ClusterOptions make_options() {
    ClusterOptions options = make_cluster_options(4, 2);
    options.stripe_area_size = 8 * kMiB;
    options.format.extent_stripe_count = 64;
    options.format.segment_size = 128 * kKiB;
    options.format.segment_count = 160;
    options.engine = {.destage_delay = 20ms};
    return options;
  }

  // The disk serves its requests in order at 1 MB/s.
  void throttle_disk() {
    get_disk(kSlowMember).set_delay_function([this](const OperationInfo& operation) {
      const TimePoint now = get_scheduler().get_time();
      const bool has_payload =
          operation.operation == DiskOperation::kRead || operation.operation == DiskOperation::kWrite;
      idle_time_ = std::max(idle_time_, now) + (has_payload ? static_cast<int64_t>(operation.block_count) : 0) * 4096us;
      return idle_time_ - now;
    });
  }
  void start_writes() { start_load(12, 2ms); }
  void start_reads() {
    are_reads_running_ = true;
    clients_.spawn_on(get_scheduler().get_main_executor(), send_reads());
  }
  LoadReport stop_reads() {
    are_reads_running_ = false;
    get_scheduler().run_task(clients_.join());
    return std::exchange(read_report_, {});
  }
  uint64_t get_counter(const std::string& name) { return get_status().counters.at(name); }

 private:
  // The rate does not depend on the replies.
  Task<> send_reads() {
    while (are_reads_running_) {
      clients_.spawn(send_read());
      co_await sleep_for(100us);
    }
  }
  Task<> send_read() {
    const uint64_t offset = get_scheduler().get_random().draw_below(volume_.size / kBlockSize) * kBlockSize;
    const TimePoint start_time = get_time();
    const Status status =
        co_await get_tenant().send_request(get_node(), volume_, {RequestType::kRead, offset, kBlockSize});
    ++(status.ok() ? read_report_.success_count : read_report_.error_count);
    read_report_.max_latency = std::max(read_report_.max_latency, get_time() - start_time);
  }

  VolumeModel& volume_ = create_full_volume();
  TimePoint idle_time_;
  TaskGroup clients_;
  LoadReport read_report_;
  bool are_reads_running_ = false;
};

void expect_fast_replies(const TestSet::LoadReport& report, Duration max_latency = kMaxLatency) {
  EXPECT_GT(report.success_count, 1000);
  EXPECT_EQ(report.error_count, 0);
  EXPECT_LT(to_seconds(report.max_latency), to_seconds(max_latency));
}

TEST(SlowDiskReadTest, ReadsAvoidACrawlingDiskUntilItRecovers) {
  SlowDiskSet set;
  set.start_reads();
  set.throttle_disk();
  set.run_for(2500ms);
  expect_fast_replies(set.stop_reads());

  const uint64_t hedge_count = set.get_counter("hedged_reads");
  set.start_reads();
  set.run_for(1500ms);
  expect_fast_replies(set.stop_reads(), 4ms);
  EXPECT_EQ(set.get_counter("hedged_reads"), hedge_count);

  set.set_delay_function(nullptr);
  set.start_reads();
  set.run_for(2500ms);
  const uint64_t decoded_count = set.get_counter("decoded_reads");
  set.run_for(200ms);
  EXPECT_EQ(set.get_counter("decoded_reads"), decoded_count);
  expect_fast_replies(set.stop_reads());
}

TEST(SlowDiskReadTest, ReadsUseAnAvoidedDiskIfOthersHang) {
  SlowDiskSet set;
  set.get_disk(kSlowMember).set_delay_function([](const OperationInfo&) { return 3ms; });
  set.start_reads();
  set.run_for(2500ms);
  for (const uint32_t member : {0, 1}) set.get_disk(member).set_paused(true);
  set.run_for(300ms);
  expect_fast_replies(set.stop_reads(), 2 * kMaxLatency);
}

TEST(SlowDiskReadTest, HungDiskDelaysNoRead) {
  SlowDiskSet set;
  set.start_reads();
  set.get_disk(kSlowMember).set_paused(true);
  set.run_for(1500ms);
  expect_fast_replies(set.stop_reads());
}

// The parameter selects what fills first: `max_journal_bytes`, or the segments.
class SlowDiskWriteTest : public testing::TestWithParam<bool> {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options = SlowDiskSet::make_options();
    if (GetParam()) {
      options.format.segment_count = 640;
      options.engine.max_journal_bytes = 32 * kMiB;
    }
    return options;
  }

  SlowDiskSet set{make_options()};
};

INSTANTIATE_TEST_SUITE_P(Limits, SlowDiskWriteTest, testing::Bool());

TEST_P(SlowDiskWriteTest, HungDiskIsRecordedBeforeTheJournalFills) {
  set.start_writes();
  set.run_for(200ms);
  set.get_disk(kSlowMember).set_paused(true);
  set.run_for(1500ms);
  set.get_disk(kSlowMember).set_paused(false);
  expect_fast_replies(set.stop_load());
  set.verify_set();
}

TEST_P(SlowDiskWriteTest, CrawlingDiskIsRecordedBeforeTheJournalFills) {
  set.start_writes();
  set.run_for(200ms);
  set.throttle_disk();
  // The disk returns meanwhile, and is evicted again.
  set.run_for(4s);
  EXPECT_GE(set.get_counter("evictions"), 2);
  set.set_delay_function(nullptr);
  expect_fast_replies(set.stop_load());
  set.verify_set();
}

TEST_P(SlowDiskWriteTest, BusyThreadsDoNotHideACrawlingDisk) {
  for (SimulatedExecutor* executor : set.get_node().executors) executor->set_utilization(0.9);
  set.start_writes();
  set.run_for(200ms);
  set.throttle_disk();
  set.run_for(2s);
  set.set_delay_function(nullptr);
  expect_fast_replies(set.stop_load());
}

TEST_P(SlowDiskWriteTest, PauseThatTheJournalCanAbsorbEvictsNoMember) {
  set.start_load(2, 2ms);
  set.get_disk(kSlowMember).set_paused(true);
  set.run_for(800ms);
  set.get_disk(kSlowMember).set_paused(false);
  set.run_for(800ms);
  expect_fast_replies(set.stop_load());
  EXPECT_EQ(set.get_counter("disconnects"), 0);
}

}  // namespace
}  // namespace ecvol::simulator
