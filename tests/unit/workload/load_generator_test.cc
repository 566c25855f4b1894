#include "tools/workload/load_generator.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <thread>

#include "tools/workload/null_server.h"

namespace ecvol {
namespace {

using testing::HasSubstr;

constexpr uint64_t kVolumeSize = 256 * kKiB;
const std::vector<std::string> kVolumeNames = {"first", "second", "third"};

enum class Defect : uint8_t { kNone, kLosesWrites, kTearsWrites, kMisdirectsReads, kFailsWrites, kStalls };

// Applies each request after a random delay, so that concurrent requests are reordered.
class MemoryExport final : public NbdExport {
 public:
  MemoryExport(Executor& executor, const std::atomic<Defect>& defect) : executor_(executor), defect_(defect) {}

  uint64_t get_size() const override { return data_.size(); }
  Executor& get_executor() const override { return executor_; }
  Task<Status> read_bytes(uint64_t offset, MutableBytes buffer) override {
    co_await wait_randomly();
    if (defect_ == Defect::kMisdirectsReads) offset = 0;
    std::copy_n(&data_[offset], buffer.size(), buffer.data());
    co_await wait_randomly();
    co_return Status();
  }
  Task<Status> write_bytes(uint64_t offset, Bytes data, bool /*force_unit_access*/) override {
    co_await wait_randomly();
    const Defect defect = defect_;
    if (defect == Defect::kFailsWrites) co_return make_error(ErrorCode::kDataLoss, "injected");
    if (defect == Defect::kTearsWrites) data = data.first(data.size() / 2);
    if (defect != Defect::kLosesWrites) std::ranges::copy(data, &data_[offset]);
    co_await wait_randomly();
    co_return Status();
  }
  Task<Status> write_zeroes(uint64_t, uint64_t, bool) override { co_return absl::UnimplementedError("write_zeroes"); }
  Task<Status> flush_writes() override { co_return Status(); }
  Task<Result<std::vector<NbdExtent>>> get_allocation(uint64_t, uint64_t) override {
    co_return absl::UnimplementedError("get_allocation");
  }

 private:
  Task<> wait_randomly() {
    do {
      co_await sleep_for(Duration(executor_.get_random() % 200'000));
    } while (defect_ == Defect::kStalls);
  }

  Executor& executor_;
  const std::atomic<Defect>& defect_;
  std::vector<uint8_t> data_ = std::vector<uint8_t>(kVolumeSize);
};

class LoadGeneratorTest : public testing::Test, private NbdExportProvider {
 protected:
  LoadGeneratorTest() {
    for (const std::string& name : kVolumeNames) exports_[name] = std::make_shared<MemoryExport>(get_loop(), defect);
    Listener listener = listen_on("127.0.0.1:0", false).value();
    options.address = format_address(listener.address);
    server->add_listener(std::move(listener));
  }
  ~LoadGeneratorTest() override {
    generator.reset();
    start_with_future(get_loop(), server->drain()).get();
    thread->stop();
  }

  EventLoop& get_loop() const { return thread->get_loop(); }
  void connect_generator() { generator = LoadGenerator::connect(options).value(); }

  void wait_for_requests(uint64_t request_count) const {
    generator->take_interval_statistics();
    const auto deadline = std::chrono::steady_clock::now() + 60s;
    for (uint64_t count = 0; count < request_count; std::this_thread::sleep_for(2ms)) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline);
      const RequestStatistics statistics = generator->take_interval_statistics();
      count += statistics.reads.get_count() + statistics.writes.get_count();
    }
  }

  LoadTotals run_with_defect(Defect injected_defect) {
    connect_generator();
    EXPECT_EQ(generator->prefill_volumes(), Status());
    defect = injected_defect;
    EXPECT_EQ(generator->start_load({{.queue_depth = 4, .write_fraction = 0.5}}), Status());
    wait_for_requests(1000);
    generator->stop_load();
    return generator->get_totals();
  }

  std::atomic<Defect> defect = Defect::kNone;
  std::unique_ptr<EventLoopThread> thread = EventLoopThread::start().value();
  std::unique_ptr<NbdServer> server = NbdServer::create(get_loop(), *this).value();
  LoadOptions options{.volume_names = kVolumeNames, .thread_count = 2};
  std::unique_ptr<LoadGenerator> generator;

 private:
  Task<Result<std::shared_ptr<NbdExport>>> open_export(NbdOpenRequest request) override {
    if (!exports_.contains(request.name)) co_return absl::NotFoundError("no such export");
    co_return exports_[request.name];
  }
  Task<Result<std::vector<std::string>>> list_exports(NbdClientInfo) override { co_return kVolumeNames; }

  std::map<std::string, std::shared_ptr<NbdExport>> exports_;
};

TEST_F(LoadGeneratorTest, AcceptsACorrectServerUnderOverlappingWorkloads) {
  connect_generator();
  const Workload unaligned{.queue_depth = 16, .sizes = {{512}, {5 * 512}, {16 * kKiB}}, .alignment = 512};
  ASSERT_EQ(generator->start_load({unaligned, {.requests_per_second = 3000, .pattern = AccessPattern::kSkewed}}),
            Status());
  wait_for_requests(8000);
  generator->stop_load();
  EXPECT_EQ(generator->read_back_volumes(), Status());
  EXPECT_THAT(generator->get_totals().first_problems, testing::IsEmpty());
  EXPECT_GT(generator->get_totals().checked_block_count, 2000U);
}

TEST_F(LoadGeneratorTest, DetectsLostWrites) {
  EXPECT_THAT(run_with_defect(Defect::kLosesWrites).first_problems, testing::Contains(HasSubstr("stale")));
}

TEST_F(LoadGeneratorTest, DetectsTornWrites) {
  EXPECT_THAT(run_with_defect(Defect::kTearsWrites).first_problems, testing::Contains(HasSubstr("torn")));
}

TEST_F(LoadGeneratorTest, DetectsMisdirectedReads) {
  EXPECT_THAT(run_with_defect(Defect::kMisdirectsReads).first_problems, testing::Contains(HasSubstr("misdirected")));
}

TEST_F(LoadGeneratorTest, CountsFailedWritesAndAcceptsTheOldData) {
  const LoadTotals totals = run_with_defect(Defect::kFailsWrites);
  EXPECT_GT(totals.failed_request_count, 0U);
  EXPECT_EQ(totals.wrong_block_count, 0U);
}

TEST_F(LoadGeneratorTest, ReadBackChecksEveryBlock) {
  connect_generator();
  defect = Defect::kLosesWrites;
  ASSERT_EQ(generator->prefill_volumes(), Status());
  EXPECT_THAT(get_message(generator->read_back_volumes()), HasSubstr("wrong_block_count=192"));
}

TEST_F(LoadGeneratorTest, KeepsSchedulingDuringAStallAndCountsItInThePhaseOfArrival) {
  connect_generator();
  ASSERT_EQ(generator->start_load({{.requests_per_second = 2000, .first_volume_index = 1}}, 3), Status());
  wait_for_requests(10);
  defect = Defect::kStalls;
  generator->set_phase(1);
  std::this_thread::sleep_for(300ms);
  generator->set_phase(2);
  std::this_thread::sleep_for(100ms);
  defect = Defect::kNone;
  generator->stop_load();
  const std::vector<RequestStatistics> volumes = generator->get_phase_statistics(1);
  EXPECT_EQ(volumes[0].writes.get_count(), 0U);
  EXPECT_GT(volumes[1].writes.get_count(), 20U);
  EXPECT_EQ(sum_statistics(volumes).writes.latencies.count_at_most(90ms), 0U);
}

TEST_F(LoadGeneratorTest, RepeatsRequestsOnANewConnection) {
  connect_generator();
  ASSERT_EQ(generator->start_load({{.queue_depth = 8}}), Status());
  wait_for_requests(100);
  EXPECT_EQ(generator->get_first_write_time_after_reconnect(), std::nullopt);
  start_with_future(get_loop(), server->close_connections()).get();
  wait_for_requests(1000);
  generator->stop_load();
  EXPECT_EQ(generator->read_back_volumes(), Status());
  EXPECT_THAT(generator->get_totals().first_problems, testing::IsEmpty());
  EXPECT_EQ(generator->get_totals().reconnect_count, kVolumeNames.size());
  EXPECT_NE(generator->get_first_write_time_after_reconnect(), std::nullopt);
}

TEST_F(LoadGeneratorTest, FailsAfterTheReconnectTimeout) {
  options.reconnect_timeout = 1ms;
  connect_generator();
  start_with_future(get_loop(), server->drain()).get();
  EXPECT_THAT(get_message(generator->prefill_volumes()), HasSubstr("reconnect_timeout=0.001s"));
}

TEST_F(LoadGeneratorTest, NamesAnUnknownVolume) {
  options.volume_names.emplace_back("missing");
  EXPECT_THAT(get_message(LoadGenerator::connect(options).status()), HasSubstr("volume=missing"));
}

TEST(NullServerTest, ServesAHugeVolumeWithoutPrefill) {
  const std::unique_ptr<NullServer> server = NullServer::start(uint64_t{1} << 50, 1, {}).value();
  const auto generator = LoadGenerator::connect({.address = server->get_address(), .volume_names = {"huge"}}).value();
  ASSERT_EQ(generator->start_load({{.queue_depth = 32, .write_fraction = 1}}), Status());
  generator->stop_load();
  // The server discards the writes, so exactly the written blocks are wrong.
  EXPECT_FALSE(generator->read_back_volumes().ok());
  EXPECT_EQ(generator->get_totals().wrong_block_count, generator->get_phase_statistics(0)[0].writes.get_count());
  EXPECT_GE(generator->get_totals().wrong_block_count, 32U);
}

}  // namespace
}  // namespace ecvol
