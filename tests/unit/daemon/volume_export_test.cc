#include "daemon/volume_export.h"

#include <gmock/gmock.h>

#include "base/task_group.h"

namespace ecvol {
namespace {

class VirtualTimeExecutor final : public Executor {
 public:
  VirtualTimeExecutor() { set_current(this); }
  ~VirtualTimeExecutor() override { set_current(nullptr); }
  TimePoint get_time() override { return time_; }
  uint64_t get_random() override { return 0; }
  void post(Callback callback) override { timers_.add_timer(time_, std::move(callback)); }
  TimerId start_timer(TimePoint deadline, Callback callback) override {
    return timers_.add_timer(deadline, std::move(callback));
  }
  void cancel_timer(TimerId timer) override { timers_.remove_timer(timer); }

  void advance_time(Duration duration) {
    const TimePoint end_time = time_ + duration;
    while (timers_.get_next_deadline() <= end_time) {
      time_ = std::max(time_, timers_.get_next_deadline());
      timers_.pop_timer()();
    }
    time_ = end_time;
  }

 private:
  TimePoint time_{1h};
  TimerQueue timers_;
};

// Records the offset of each request as it starts.
class RecordingVolume final : public Volume {
 public:
  const std::string& get_identity() const override { return identity; }
  uint64_t get_size() const override { return kGiB; }
  Executor& get_executor() const override { return Executor::get_current(); }
  Task<Status> read_bytes(uint64_t offset, MutableBytes) override { return write_zeroes(offset, 0); }
  Task<Status> write_bytes(uint64_t offset, Bytes) override { return write_zeroes(offset, 0); }
  Task<Status> write_zeroes(uint64_t offset, uint64_t) override {
    offsets.push_back(offset);
    co_return Status();
  }
  Task<Result<std::vector<AllocationRun>>> get_allocation(uint64_t, uint64_t) override {
    co_return std::vector<AllocationRun>();
  }

  std::string identity;
  std::vector<uint64_t> offsets;
};

class VolumeExportTest : public testing::Test {
 protected:
  void TearDown() override {
    limiter->set_limits({});
    executor.advance_time(1s);
    EXPECT_EQ(requests.get_task_count(), 0U);
  }

  void start_writes(size_t count, size_t byte_count = kBlockSize) {
    for (size_t index = 0; index < count; ++index) requests.spawn(run_write(next_offset++, byte_count));
  }

  Task<> run_write(uint64_t offset, size_t byte_count) {
    last_status = co_await volume_export.write_bytes(offset, Bytes(payload).first(byte_count), false);
  }

  VirtualTimeExecutor executor;
  std::shared_ptr<RecordingVolume> volume = std::make_shared<RecordingVolume>();
  std::shared_ptr<AccessGrant> grant = std::make_shared<AccessGrant>();
  std::shared_ptr<RateLimiter> limiter = std::make_shared<RateLimiter>();
  VolumeExport volume_export{volume, grant, limiter};
  std::vector<uint8_t> payload = std::vector<uint8_t>(kMiB);
  TaskGroup requests;
  uint64_t next_offset = 0;
  Status last_status;
};

TEST_F(VolumeExportTest, RequestsWithoutLimitStartAtOnce) {
  start_writes(1000);
  EXPECT_EQ(volume->offsets.size(), 1000U);
}

TEST_F(VolumeExportTest, IopsLimitAllowsOneBurstAndThenTheRate) {
  limiter->set_limits({.max_iops = 1000});
  start_writes(5000);
  EXPECT_NEAR(volume->offsets.size(), 100, 1);
  executor.advance_time(2s);
  EXPECT_NEAR(volume->offsets.size(), 2100, 2);
}

TEST_F(VolumeExportTest, RequestsLargerThanTheBurstPassAtTheRate) {
  limiter->set_limits({.max_bytes_per_second = kMiB});
  start_writes(20, kMiB);
  executor.advance_time(10s);
  EXPECT_EQ(volume->offsets.size(), 11U);
}

TEST_F(VolumeExportTest, NewRequestDoesNotOvertakeWaitingOnesAfterTheLimitIsRemoved) {
  limiter->set_limits({.max_iops = 1});
  start_writes(3);
  limiter->set_limits({});
  start_writes(1);
  executor.advance_time(RateLimiter::kBurstDuration);
  EXPECT_THAT(volume->offsets, testing::ElementsAre(0, 1, 2, 3));
}

TEST_F(VolumeExportTest, NewLimitDoesNotChargeForEarlierRequests) {
  limiter->set_limits({.max_iops = 1000});
  start_writes(1, kMiB);
  limiter->set_limits({.max_bytes_per_second = 1});
  start_writes(1);
  EXPECT_EQ(volume->offsets.size(), 2U);
}

TEST_F(VolumeExportTest, RevocationStopsWaitingAndNewRequests) {
  limiter->set_limits({.max_iops = 1});
  start_writes(2);
  grant->is_revoked = true;
  limiter->set_limits({});
  executor.advance_time(1s);
  start_writes(1);
  EXPECT_THAT(volume->offsets, testing::ElementsAre(0));
  EXPECT_EQ(last_status.code(), ErrorCode::kAborted);
}

}  // namespace
}  // namespace ecvol
