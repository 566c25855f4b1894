// The rebuild on slow links and disks, and under tenant load. The times are virtual, so the limits do not depend on the
// machine.
#include <gtest/gtest.h>

#include "engine/rebuild/saturated_share.h"
#include "engine/rebuild/worker_selector.h"
#include "simulator/test_set.h"
#include "unit/base/known_bug.h"

namespace ecvol::simulator {
namespace {

constexpr uint32_t kDataCount = 4;
constexpr uint32_t kMemberCount = 6;

enum class Bottleneck : uint8_t { kSharedLink, kEachDisk };

struct SlowSetOptions {
  Bottleneck bottleneck = Bottleneck::kSharedLink;
  double bytes_per_second = 0;  // Of the link or of one disk.
  Duration latency{};           // Of each operation, besides its transfer.
  PacerOptions pacer{};
  uint64_t stripe_area_size = 16 * kMiB;
  uint64_t max_dirty_bytes = EngineOptions{}.max_dirty_bytes;
  uint32_t destage_batch_row_count = EngineOptions{}.destage_batch_row_count;
  bool has_local_disks = false;
  uint64_t min_write_cost = 0;  // A smaller write occupies the bottleneck for as long as one of this many bytes.
  Duration destage_read_delay{};
};

std::ostream& operator<<(std::ostream& stream, const SlowSetOptions& options) {
  if (options.bottleneck == Bottleneck::kEachDisk)
    return stream << (options.has_local_disks ? "SlowLocalDisks" : "SlowDisks");
  return stream << (options.latency == Duration() ? "SlowLink" : "SlowLongLink");
}

// A 4+2 set with the default timeouts and window size, in which transfers wait in first-in, first-out queues.
class SlowSet : public TestSet {
 public:
  struct Measurement {
    double rebuild_rate = 0;  // Bytes per second of one member.
    double requests_per_second = 0;
    Duration p99{};
    std::map<std::string, int> limit_counts;  // Samples of SetStatus::pacer_limit.

    std::string get_usual_limit() const {
      return std::ranges::max_element(limit_counts, {}, [](const auto& entry) { return entry.second; })->first;
    }
  };

  explicit SlowSet(const SlowSetOptions& options, uint64_t seed = 1)
      : TestSet(make_options(options, seed)), options_(options), volume_(create_full_volume()) {
    for (uint32_t index = 0; index < kMemberCount; ++index) add_queue(get_disk(index), index);
  }
  ~SlowSet() {
    stop_clients();
    set_delay_function(nullptr);
  }

  void start_rebuild() {
    remove_member(0);
    add_queue(replace_member(0), 0);
    max_queueing_delay_ = {};
  }
  // The same process takes the set over again, after a standby has owned it.
  void start_next_term() {
    const uint64_t first_term = get_status().term;
    const auto set_links = [&](LinkState state) {
      for (uint32_t index = 0; index < kMemberCount; ++index) get_disk(index).set_link_state(get_node().host, state);
    };
    Node& standby = get_cluster().start_controller();
    set_links(LinkState::kCutOff);
    run_for(5s);
    get_cluster().crash_controller(standby);
    set_links(LinkState::kOpen);
    wait_until([&](const SetStatus& status) { return status.term > first_term && status.state == SetState::kHealthy; });
  }
  void set_bytes_per_second(double bytes_per_second) { options_.bytes_per_second = bytes_per_second; }
  // Of each tenant's read and journal write, whatever the rebuild does.
  void set_tenant_delay(Duration delay) { tenant_delay_ = delay; }
  // The rate of a rebuild that has the bottleneck to itself, and reads at most k + 1 members.
  double get_full_rate() const {
    return options_.bytes_per_second / (options_.bottleneck == Bottleneck::kSharedLink ? kDataCount + 2 : 1);
  }
  // The time for which the smallest window occupies the bottleneck.
  double get_row_seconds() const { return kBlockSize / get_full_rate(); }
  // Each client sends requests, with a random delay of `mean_interval` on average after each reply.
  void start_clients(uint32_t client_count, Duration mean_interval, RequestType type, uint64_t length = kBlockSize) {
    are_clients_running_ = true;
    for (uint32_t index = 0; index < client_count; ++index)
      clients_.spawn_on(get_scheduler().get_main_executor(), run_client(mean_interval, type, length));
  }
  void start_reads(uint32_t read_count) {
    for (uint64_t index = 0; index < read_count; ++index)
      start_request(volume_, {RequestType::kRead, index * 5 * kBlockSize, kBlockSize});
  }
  void stop_clients() {
    are_clients_running_ = false;
    get_scheduler().run_task(clients_.join());
  }

  Measurement measure(Duration duration) {
    constexpr int kStepCount = 50;
    Measurement measurement;
    const bool has_rebuild = get_status().members[0].rebuild.has_value();
    const uint64_t first_cursor = get_cursor();
    latencies_ = {};
    for (int step = 0; step < kStepCount; ++step) {
      run_for(duration / kStepCount);
      ++measurement.limit_counts[get_status().pacer_limit];
    }
    EXPECT_EQ(get_status().members[0].rebuild.has_value(), has_rebuild) << "the rebuild has ended in the measurement";
    measurement.rebuild_rate = static_cast<double>(get_cursor() - first_cursor) / to_seconds(duration);
    measurement.requests_per_second = static_cast<double>(latencies_.get_count()) / to_seconds(duration);
    measurement.p99 = latencies_.get_quantile(0.99);
    return measurement;
  }

  // The lease is renewed five times in its duration, so a shorter queue cannot make it lapse.
  void expect_short_queues() {
    EXPECT_LT(to_seconds(max_queueing_delay_), to_seconds(EngineOptions{}.lease_duration / 5));
    const SetStatus status = get_status();
    EXPECT_EQ(status.state, SetState::kRebuilding);
    for (uint32_t index = 1; index < kMemberCount; ++index) EXPECT_EQ(status.members[index].disconnect_count, 0);
  }

 private:
  static ClusterOptions make_options(const SlowSetOptions& set_options, uint64_t seed) {
    ClusterOptions options = make_cluster_options(kDataCount, kMemberCount - kDataCount, seed);
    options.stripe_area_size = set_options.stripe_area_size;
    options.has_local_disks = set_options.has_local_disks;
    options.format.extent_stripe_count = 64;
    options.format.segment_size = 128 * kKiB;
    options.engine = {.pacer = set_options.pacer};
    options.engine.max_dirty_bytes = set_options.max_dirty_bytes;
    options.engine.destage_batch_row_count = set_options.destage_batch_row_count;
    return options;
  }

  void add_queue(SimulatedDisk& disk, uint32_t index) {
    disk.set_delay_function([this, index](const OperationInfo& operation) {
      if (operation.operation != DiskOperation::kRead && operation.operation != DiskOperation::kWrite)
        return options_.latency;
      const TimePoint now = get_scheduler().get_time();
      TimePoint& end_time = queue_end_times_[options_.bottleneck == Bottleneck::kSharedLink ? 0 : index];
      max_queueing_delay_ = std::max(max_queueing_delay_, end_time - now);
      const uint64_t cost =
          std::max<uint64_t>(operation.block_count * kBlockSize, operation.is_write() ? options_.min_write_cost : 0);
      const double seconds = static_cast<double>(cost) / options_.bytes_per_second;
      end_time = std::max(end_time, now) + Duration(std::llround(seconds * 1e9));
      const bool is_for_tenant = is_data_record_write(operation) ||
                                 (operation.traffic_class == TrafficClass::kForeground && is_in_stripe_area(operation));
      const bool is_destage_read = operation.traffic_class == TrafficClass::kDestage && !operation.is_write();
      return end_time - now + options_.latency + (is_for_tenant ? tenant_delay_ : Duration()) +
             (is_destage_read ? options_.destage_read_delay : Duration());
    });
  }

  uint64_t get_cursor() {
    const std::optional<RebuildStatus> rebuild = get_status().members[0].rebuild;
    return rebuild ? rebuild->cursor_bytes : 0;
  }

  Task<> run_client(Duration mean_interval, RequestType type, uint64_t length) {
    Random& random = get_scheduler().get_random();
    while (are_clients_running_) {
      co_await sleep_for(random.draw_duration({}, 2 * mean_interval));
      const uint64_t offset = random.draw_between(0, (volume_.size - length) / kBlockSize) * kBlockSize;
      const TimePoint start_time = get_time();
      require_ok(co_await get_tenant().send_request(get_node(), volume_, {type, offset, length}));
      latencies_.record_latency(get_time() - start_time);
    }
  }

  SlowSetOptions options_;
  VolumeModel& volume_;
  std::array<TimePoint, kMemberCount> queue_end_times_{};
  Duration max_queueing_delay_{};
  Duration tenant_delay_{};
  LatencyHistogram latencies_;
  TaskGroup clients_;
  bool are_clients_running_ = false;
};

// Bottlenecks on which the test's rebuild lasts for several seconds.
class SlowHardwareTest : public testing::TestWithParam<SlowSetOptions> {};

INSTANTIATE_TEST_SUITE_P(Bottlenecks, SlowHardwareTest,
                         testing::Values(SlowSetOptions{Bottleneck::kSharedLink, 12.5e6},
                                         SlowSetOptions{Bottleneck::kSharedLink, 12.5e6, 5ms},
                                         SlowSetOptions{Bottleneck::kEachDisk, 3e6},
                                         SlowSetOptions{.bottleneck = Bottleneck::kEachDisk,
                                                        .bytes_per_second = 3e6,
                                                        .has_local_disks = true}));

TEST_P(SlowHardwareTest, IdleRebuildFillsTheBottleneckWithShortQueues) {
  SlowSet set(GetParam());
  set.start_rebuild();
  set.run_for(500ms);
  const auto measurement = set.measure(2s);
  EXPECT_GT(measurement.rebuild_rate, 0.75 * set.get_full_rate());
  EXPECT_EQ(measurement.get_usual_limit(), "disks");
  set.expect_short_queues();
}

TEST_P(SlowHardwareTest, UnreachableFloorKeepsShortQueuesAndIsNotReportedAsTheLimit) {
  SlowSetOptions options = GetParam();
  options.pacer.min_bytes_per_second = 800'000'000;
  SlowSet set(options);
  set.start_clients(2, 20ms, RequestType::kWrite);
  set.start_rebuild();
  set.run_for(500ms);
  const auto measurement = set.measure(2s);
  EXPECT_GT(measurement.rebuild_rate, 0.3 * set.get_full_rate());
  EXPECT_EQ(measurement.get_usual_limit(), "disks");
  set.expect_short_queues();
}

TEST_P(SlowHardwareTest, LightLoadKeepsTwiceItsLatencyAndLeavesMostOfTheBottleneck) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    SlowSet set(GetParam(), seed);
    set.start_clients(4, 20ms, RequestType::kRead);
    set.remove_member(0);
    const auto baseline = set.measure(8s);
    set.start_rebuild();
    set.run_for(500ms);
    const auto measurement = set.measure(3s);
    EXPECT_LT(to_seconds(measurement.p99), 2 * to_seconds(baseline.p99) + set.get_row_seconds());
    EXPECT_GT(measurement.rebuild_rate, 0.3 * set.get_full_rate());
    set.expect_short_queues();
  }
}

TEST_P(SlowHardwareTest, SaturatingLoadAndRebuildShareTheBottleneck) {
  SlowSet set(GetParam());
  set.start_clients(32, 0s, RequestType::kRead);
  set.remove_member(0);
  const auto baseline = set.measure(1s);
  set.start_rebuild();
  set.run_for(1s);
  const auto measurement = set.measure(2s);
  EXPECT_GT(measurement.rebuild_rate, 0.2 * set.get_full_rate());
  EXPECT_GT(measurement.requests_per_second, 0.5 * baseline.requests_per_second);
  set.expect_short_queues();
}

TEST(PacerTest, QueuesShrinkWhenTheLinkSlowsDown) {
  SlowSet set({.bytes_per_second = 40e6});
  set.start_rebuild();
  for (const double bytes_per_second : {40e6, 15e6, 6e6}) {
    set.set_bytes_per_second(bytes_per_second);
    EXPECT_GT(set.measure(1s).rebuild_rate, 0.7 * set.get_full_rate());
  }
  set.expect_short_queues();
}

// The load starts after the rebuild, so the latency target is that of a light load until the next baseline.
TEST(PacerTest, RebuildKeepsItsShareWhenTheLatencyTargetIsOutOfReach) {
  SlowSet set({.bytes_per_second = 25e6});
  set.start_clients(1, 1ms, RequestType::kRead);
  set.run_for(1s);
  set.start_rebuild();
  set.start_clients(32, 0s, RequestType::kRead);
  set.run_for(500ms);
  const auto measurement = set.measure(1s);
  EXPECT_GT(measurement.rebuild_rate, 0.25 * set.get_full_rate());
  EXPECT_EQ(measurement.get_usual_limit(), "share");
}

// The destage limits the writes, and a few seconds of backlog fill the cache.
constexpr SlowSetOptions kSmallCacheOptions{
    .bytes_per_second = 25e6, .stripe_area_size = 64 * kMiB, .max_dirty_bytes = 2 * kMiB, .destage_batch_row_count = 1};

// The link carries this load, but not beside the rebuild's share, which no backlog suspends (R5).
TEST(PacerTest, BacklogOnALinkLeavesTheRebuildNearItsUsualShare) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    SlowSet set(kSmallCacheOptions, seed);
    set.remove_member(0);
    set.start_clients(64, 235ms, RequestType::kWrite);
    const auto baseline = set.measure(3s);
    set.start_rebuild();
    set.run_for(3s);
    const auto measurement = set.measure(12s);
    EXPECT_GT(measurement.requests_per_second, 0.7 * baseline.requests_per_second);
    EXPECT_GT(measurement.rebuild_rate, 0.3 * set.get_full_rate());
    EXPECT_LT(measurement.rebuild_rate, 0.5 * set.get_full_rate());
  }
}

// The link carries this load beside the usual share, but not beside the largest share of a saturated set.
TEST(PacerTest, RaisedShareDoesNotKeepTheSetSaturated) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    SlowSetOptions options = kSmallCacheOptions;
    options.stripe_area_size = 96 * kMiB;
    SlowSet set(options, seed);
    const auto count_throttled_writes = [&] { return set.get_status().counters.at("throttled_writes"); };
    set.start_clients(64, 370ms, RequestType::kWrite);
    set.start_rebuild();
    set.run_for(2s);
    set.set_bytes_per_second(kSmallCacheOptions.bytes_per_second / 2);
    set.run_for(6s);
    ASSERT_GT(count_throttled_writes(), 0);
    set.set_bytes_per_second(kSmallCacheOptions.bytes_per_second);
    set.run_for(SaturatedShare::kConfirmedHoldDuration + 4s);
    const uint64_t throttled_count = count_throttled_writes();
    EXPECT_GT(set.measure(5s).rebuild_rate, 0.3 * set.get_full_rate());
    EXPECT_EQ(count_throttled_writes(), throttled_count);
  }
}

TEST(PacerTest, RebuildGetsItsShareAlthoughTheBacklogClearsBriefly) {
  SlowSetOptions options = kSmallCacheOptions;
  options.stripe_area_size = 160 * kMiB;
  SlowSet set(options);
  set.start_rebuild();
  for (int round = 0; round < 5; ++round) {
    SCOPED_TRACE(fmt::format("round={}", round));
    set.start_clients(64, 0s, RequestType::kWrite);
    set.run_for(8s);
    const auto measurement = set.measure(1s);
    EXPECT_EQ(measurement.get_usual_limit(), "share");
    EXPECT_GT(measurement.rebuild_rate, 0.25 * set.get_full_rate());
    set.stop_clients();
    set.wait_until([&](const SetStatus& status) { return status.destage_backlog_bytes < options.max_dirty_bytes / 4; });
  }
}

struct Saturation {
  const char* name;
  SlowSetOptions options;
};

std::ostream& operator<<(std::ostream& stream, const Saturation& saturation) {
  return stream << saturation.name;
}

// Closed loops of writes, which saturate another resource in each case.
class SaturationTest : public testing::TestWithParam<Saturation> {
 protected:
  static SlowSetOptions make_options() {
    SlowSetOptions options = GetParam().options;
    options.stripe_area_size = 24 * kMiB;
    options.max_dirty_bytes = kMiB;
    return options;
  }
  void start_load() { set_.start_clients(32, 0s, RequestType::kWrite); }
  // Returns the tenants' requests per second.
  double expect_quarter_of_full_rate(int interval_count) {
    double requests_per_second = 0;
    for (int interval = 0; interval < interval_count; ++interval) {
      const auto measurement = set_.measure(2s);
      EXPECT_GT(measurement.rebuild_rate, 0.25 * set_.get_full_rate()) << "interval=" << interval;
      requests_per_second += measurement.requests_per_second / interval_count;
    }
    return requests_per_second;
  }

  SlowSet set_{make_options()};
};

INSTANTIATE_TEST_SUITE_P(Resources, SaturationTest,
                         testing::Values(Saturation{"Link", {.bytes_per_second = 12e6, .destage_batch_row_count = 4}},
                                         Saturation{"DiskBytes", {Bottleneck::kEachDisk, 2e6}},
                                         Saturation{"DiskOperations",
                                                    {.bottleneck = Bottleneck::kEachDisk,
                                                     .bytes_per_second = 2e6,
                                                     .destage_batch_row_count = 4,
                                                     .has_local_disks = true,
                                                     .min_write_cost = 8 * kKiB}},
                                         Saturation{"DestageAlone",
                                                    {.bottleneck = Bottleneck::kEachDisk,
                                                     .bytes_per_second = 2e6,
                                                     .destage_batch_row_count = 1,
                                                     .destage_read_delay = 150ms}}));

TEST_P(SaturationTest, RebuildThatStartsUnderTheLoadKeepsAQuarterOfItsRate) {
  set_.remove_member(0);
  start_load();
  set_.run_for(3s);
  const auto baseline = set_.measure(3s);
  set_.start_rebuild();
  set_.run_for(3s);
  EXPECT_GT(expect_quarter_of_full_rate(3), 0.5 * baseline.requests_per_second);
}

TEST_P(SaturationTest, RebuildKeepsAQuarterOfItsRateWhenTheLoadStartsAndAfterAFailover) {
  set_.start_rebuild();
  set_.run_for(500ms);
  start_load();
  set_.run_for(3s);
  expect_quarter_of_full_rate(2);
  set_.stop_clients();
  set_.crash_controller();
  set_.restart_controller();
  start_load();
  set_.run_for(3s);
  expect_quarter_of_full_rate(2);
}

// The tenants' queues vary by more than the delay that the windows may add.
class OverloadTest : public testing::TestWithParam<uint64_t> {
 protected:
  // As a fraction of one disk's rate.
  static double measure_rate(bool has_redundancy, double floor_fraction, Duration duration = 8s) {
    constexpr double kDiskRate = 2e6;
    SlowSet set({.bottleneck = Bottleneck::kEachDisk,
                 .bytes_per_second = kDiskRate,
                 .pacer = {.min_bytes_per_second = static_cast<uint64_t>(floor_fraction * kDiskRate)},
                 .stripe_area_size = 2 * kMiB * (duration / 1s)},
                GetParam());
    set.start_clients(512, 0s, RequestType::kWrite);
    if (!has_redundancy) set.remove_member(1);
    set.run_for(2s);
    set.start_rebuild();
    set.run_for(5s);
    const double rate = set.measure(duration).rebuild_rate / kDiskRate;
    for (uint32_t index = 2; index < kMemberCount; ++index)
      EXPECT_EQ(set.get_status().members[index].disconnect_count, 0) << "index=" << index;
    return rate;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, OverloadTest, testing::Values(1, 2, 4));

TEST_P(OverloadTest, RebuildWithoutRedundancyKeepsAShare) {
  EXPECT_GT(measure_rate(/*has_redundancy=*/false, 0), 0.185);
}

TEST_P(OverloadTest, FloorHolds) {
  EXPECT_GT(measure_rate(/*has_redundancy=*/true, 0.15), 0.135);
}

// The share alone gives about 0.35.
TEST_P(OverloadTest, FloorAboveTheShareHolds) {
  EXPECT_GT(measure_rate(/*has_redundancy=*/true, 0.5), 0.45);
  EXPECT_GT(measure_rate(/*has_redundancy=*/true, 0.5, 20s), 0.45);
}

// journal/bugs/high-floor-is-missed-in-an-overload.md
TEST_P(OverloadTest, FloorNearTheDisksRateHolds) {
  expect_known_bug("the rebuild is below its floor", [] {
    EXPECT_GT(measure_rate(/*has_redundancy=*/true, 0.85), 0.8) << "the rebuild is below its floor";
  });
}

TEST(PacerTest, ScrubHasNoGuaranteedShare) {
  SlowSet set({.bytes_per_second = 25e6});
  set.start_clients(1, 1ms, RequestType::kRead);
  set.run_for(1s);
  set.require_ok(set.call(set.get_controller().start_scrub(1)));
  set.start_clients(64, 0s, RequestType::kRead);
  set.run_for(500ms);
  EXPECT_FALSE(set.measure(1s).limit_counts.contains("share"));
  set.stop_clients();
  set.wait_until([](const SetStatus& status) { return status.scrub.completed_count == 1; });
}

// The measurement includes the search for the limit.
TEST(PacerTest, LightLoadOnFastDisksKeepsTwiceTheLatencyGoal) {
  SlowSet set({.bottleneck = Bottleneck::kEachDisk, .bytes_per_second = 100e6, .stripe_area_size = 64 * kMiB});
  set.start_clients(27, 5ms, RequestType::kRead);
  set.remove_member(0);
  set.run_for(1s);
  set.start_rebuild();
  const auto measurement = set.measure(650ms);
  EXPECT_LT(to_seconds(measurement.p99), 2 * to_seconds(PacerOptions{}.latency_goal));
  EXPECT_GT(measurement.rebuild_rate, 0.3 * set.get_full_rate());
}

TEST(PacerTest, RebuildGetsMoreWithoutRedundancy) {
  const auto measure_rate = [](bool has_redundancy) {
    SlowSet set({.bytes_per_second = 25e6});
    if (!has_redundancy) set.remove_member(1);
    set.start_clients(1, 1ms, RequestType::kRead);
    set.run_for(1s);
    set.start_rebuild();
    set.start_clients(32, 0s, RequestType::kRead);
    set.run_for(500ms);
    return set.measure(1s).rebuild_rate;
  };
  // Its share of the transferred bytes rises from a third to a half.
  EXPECT_GT(measure_rate(false), 1.25 * measure_rate(true));
}

TEST(PacerTest, LatencyTargetFollowsALoadThatBecomesLighter) {
  SlowSet set({.bytes_per_second = 12.5e6});
  set.remove_member(0);
  set.start_clients(4, 10ms, RequestType::kRead);
  const auto baseline = set.measure(1s);
  set.start_clients(32, 0s, RequestType::kRead);
  set.run_for(1s);
  set.start_rebuild();
  set.stop_clients();
  set.start_clients(4, 10ms, RequestType::kRead);
  set.run_for(6s);
  const auto measurement = set.measure(1s);
  EXPECT_LT(to_seconds(measurement.p99), 4 * to_seconds(baseline.p99) + set.get_row_seconds());
  EXPECT_EQ(measurement.get_usual_limit(), "latency");
}

TEST(PacerTest, FloorOverridesTheTenantsLatency) {
  constexpr uint64_t kFloor = 3'000'000;
  SlowSet set({.bytes_per_second = 25e6, .pacer = {.min_bytes_per_second = kFloor}});
  set.start_clients(16, 0s, RequestType::kRead);
  set.run_for(1s);
  set.start_rebuild();
  set.run_for(500ms);
  const auto measurement = set.measure(2s);
  EXPECT_NEAR(measurement.rebuild_rate / kFloor, 1, 0.05);
  EXPECT_EQ(measurement.get_usual_limit(), "floor");
}

TEST(PacerTest, CapOverridesTheFloorAndTheShare) {
  constexpr uint64_t kCap = 500'000;
  SlowSet set({.bytes_per_second = 25e6, .pacer = {.min_bytes_per_second = 4 * kCap, .max_bytes_per_second = kCap}});
  set.start_clients(16, 0s, RequestType::kRead);
  set.start_rebuild();
  set.run_for(500ms);
  const auto measurement = set.measure(2s);
  EXPECT_NEAR(measurement.rebuild_rate / kCap, 1, 0.1);
  EXPECT_EQ(measurement.get_usual_limit(), "cap");
}

TEST(PacerTest, FloorEqualToTheCapFixesTheRate) {
  constexpr uint64_t kRate = 3'000'000;
  SlowSet set({.bytes_per_second = 25e6, .pacer = {.min_bytes_per_second = kRate, .max_bytes_per_second = kRate}});
  set.start_clients(16, 0s, RequestType::kRead);
  set.start_rebuild();
  set.run_for(500ms);
  EXPECT_NEAR(set.measure(2s).rebuild_rate / kRate, 1, 0.1);
}

TEST(PacerTest, FrequentBurstsKeepTheFloorOnAverage) {
  constexpr uint64_t kFloor = 2'500'000;
  SlowSet set({.bytes_per_second = 25e6, .pacer = {.min_bytes_per_second = kFloor}});
  set.start_rebuild();
  const TimePoint start_time = set.get_scheduler().get_time();
  for (int index = 0; index < 20; ++index) {
    set.start_clients(32, 0s, RequestType::kRead);
    set.run_for(150ms);
    set.stop_clients();
    set.run_for(50ms);
  }
  EXPECT_GT(set.get_status().members[0].rebuild.value().cursor_bytes,
            0.98 * kFloor * to_seconds(set.get_scheduler().get_time() - start_time - 250ms));
}

// The parameter is the type and the length of the requests.
class TenantDelayTest : public testing::TestWithParam<std::pair<RequestType, uint64_t>> {
 protected:
  // The rate as a fraction of the cap, under a load that takes `delay` also before the rebuild.
  static double measure_rate(Duration delay, const std::string& expected_limit) {
    constexpr uint64_t kCap = 3'000'000;
    SlowSet set({.bytes_per_second = 100e6,
                 .latency = 5ms,
                 .pacer = {.min_bytes_per_second = kCap / 4, .max_bytes_per_second = kCap}});
    set.set_tenant_delay(delay);
    // The share of so little traffic is below the floor.
    set.start_clients(2, 100ms, GetParam().first, GetParam().second);
    set.remove_member(0);
    set.run_for(2s);
    set.start_rebuild();
    set.run_for(1s);
    const auto measurement = set.measure(3s);
    EXPECT_EQ(measurement.get_usual_limit(), expected_limit);
    return measurement.rebuild_rate / kCap;
  }
};

INSTANTIATE_TEST_SUITE_P(Requests, TenantDelayTest,
                         testing::Values(std::pair{RequestType::kWrite, kBlockSize},
                                         std::pair{RequestType::kWrite, 68 * kKiB},
                                         std::pair{RequestType::kRead, 68 * kKiB}));

TEST_P(TenantDelayTest, LatencyThatTheLoadHasWithoutARebuildKeepsTheRate) {
  EXPECT_NEAR(measure_rate(30ms, "cap"), 1, 0.1);
}

TEST_P(TenantDelayTest, TenthOfTheTimeoutLowersTheRateToTheFloor) {
  EXPECT_NEAR(measure_rate(500ms, "floor"), 0.25, 0.05);
}

TEST(PacerTest, LatenciesOfAnEarlierTermDoNotRaiseTheTarget) {
  const auto measure_p99 = [](Duration earlier_delay) {
    SlowSet set({.bytes_per_second = 12.5e6});
    set.set_tenant_delay(earlier_delay);
    set.start_clients(32, 20ms, RequestType::kRead);
    set.run_for(2s);
    set.stop_clients();
    set.set_tenant_delay({});
    set.start_next_term();
    set.start_rebuild();
    set.start_clients(4, 10ms, RequestType::kRead);
    return to_seconds(set.measure(2s).p99);
  };
  // A baseline of the earlier term more than triples it.
  EXPECT_LT(measure_p99(100ms), 2.25 * measure_p99(0ms));
}

// Every disk is late, so decoding around any of them only lengthens the queues.
TEST(PacerTest, BurstOfReadsDoesNotMultiplyItself) {
  constexpr uint32_t kReadCount = 3000;
  SlowSet set({.bottleneck = Bottleneck::kEachDisk, .bytes_per_second = 2e6});
  const auto count_read_blocks = [&] {
    uint64_t byte_count = 0;
    for (const MemberStatus& member : set.get_status().members) byte_count += member.read_bytes;
    return byte_count / kBlockSize;
  };
  set.run_for(1s);
  const uint64_t initial_count = count_read_blocks();
  set.start_reads(kReadCount);
  set.run_for(4s);
  EXPECT_GE(count_read_blocks() - initial_count, kReadCount);
  EXPECT_LT(count_read_blocks() - initial_count, 1.3 * kReadCount);
}

TEST(WorkerCostTest, ForegroundThreadGetsAWindowOnlyIfItIsIdleAndTheRebuildThreadsShareTheirCpus) {
  const WorkerCost idle_foreground = get_worker_cost(ThreadRole::kForeground, 0, 0.05, false);
  EXPECT_LT(get_worker_cost(ThreadRole::kRebuild, 1, 0, false), idle_foreground);
  EXPECT_GT(get_worker_cost(ThreadRole::kRebuild, 0, 0.5, false), idle_foreground);
  EXPECT_LT(get_worker_cost(ThreadRole::kRebuild, 8, 1, false),
            get_worker_cost(ThreadRole::kForeground, 0, 0.5, false));
}

TEST(WorkerCostTest, DestageThreadGetsNoWindowWhileItIsSaturatedOrBehind) {
  const WorkerCost busy_rebuild = get_worker_cost(ThreadRole::kRebuild, 8, 1, true);
  EXPECT_LT(get_worker_cost(ThreadRole::kDestage, 0, 0.5, false), busy_rebuild);
  EXPECT_GT(get_worker_cost(ThreadRole::kDestage, 0, 0.95, false), busy_rebuild);
  EXPECT_GT(get_worker_cost(ThreadRole::kDestage, 0, 0, true), busy_rebuild);
}

TEST(WorkerCostTest, WithLocalDrivesADestageThreadGetsFewerWindowsAndAForegroundThreadNone) {
  const WorkerCost idle_destage = get_local_worker_cost(ThreadRole::kDestage, 0, false);
  EXPECT_LT(get_local_worker_cost(ThreadRole::kRebuild, 0, false), idle_destage);
  EXPECT_GT(get_local_worker_cost(ThreadRole::kRebuild, 8, false), idle_destage);
  const WorkerCost busy_rebuild = get_local_worker_cost(ThreadRole::kRebuild, 100, true);
  EXPECT_GT(get_local_worker_cost(ThreadRole::kDestage, 0, true), busy_rebuild);
  EXPECT_GT(get_local_worker_cost(ThreadRole::kForeground, 0, false), busy_rebuild);
}

}  // namespace
}  // namespace ecvol::simulator
