#include "daemon/volume_export.h"

#include <gmock/gmock.h>

#include "base/task_group.h"
#include "unit/admission/virtual_time_executor.h"

namespace ecvol {
namespace {

class UnreachableConnector final : public DiskConnector {
 public:
  Task<Result<std::unique_ptr<DiskConnection>>> connect_disk(std::string address, DiskConnectOptions) override {
    co_return make_error(ErrorCode::kUnavailable, "no disk exists at {}", address);
  }
};

// Records the offset of each request as it starts.
class RecordingVolume final : public Volume {
 public:
  const std::string& get_identity() const override { return identity_; }
  uint64_t get_size() const override { return kGiB; }
  Executor& get_executor() const override { return Executor::get_current(); }
  Task<Status> read_bytes(uint64_t offset, MutableBytes, Duration queue_duration) override {
    return write_zeroes(offset, 0, queue_duration);
  }
  Task<Status> write_bytes(uint64_t offset, Bytes, Duration queue_duration) override {
    return write_zeroes(offset, 0, queue_duration);
  }
  Task<Status> write_zeroes(uint64_t offset, uint64_t, Duration queue_duration) override {
    offsets.push_back(offset);
    last_queue_duration = queue_duration;
    co_return result;
  }
  Task<Result<std::vector<AllocationRun>>> get_allocation(uint64_t, uint64_t) override {
    co_return std::vector<AllocationRun>();
  }

  std::vector<uint64_t> offsets;
  Duration last_queue_duration{};
  Status result;

 private:
  const std::string identity_ = "volume";
};

// The first write has finished, and the second waits for the volume's rate limit.
class VolumeExportTest : public testing::Test {
 protected:
  void SetUp() override {
    tasks.spawn(open_grant());
    admission->set_limits({.max_iops = 1});
    for (const uint64_t offset : {0, 1}) tasks.spawn(run_write(offset));
    ASSERT_THAT(result_codes, testing::ElementsAre(ErrorCode::kOk));
  }

  Task<> open_grant() {
    EXPECT_TRUE((co_await exported_volume->open_grant(grant, {.identity = "set:1"}, volume)).ok());
  }

  Task<> run_write(uint64_t offset) {
    const TimePoint arrival_time = get_time();
    Status status = co_await volume_export.wait_for_admission({RequestKind::kZero, 1});
    volume_export.set_arrival_time(arrival_time);
    if (status.ok()) status = co_await volume_export.write_zeroes(offset, 1, /*force_unit_access=*/false);
    result_codes.push_back(status.code());
  }

  Task<> run_queued_write(TimePoint arrival_time) {
    volume_export.set_arrival_time(arrival_time);
    (co_await volume_export.write_zeroes(2, 1, /*force_unit_access=*/false)).IgnoreError();
  }

  VirtualTimeExecutor executor;
  UnreachableConnector connector;
  Controller controller{{}, {&executor, {&executor}, {&executor}, {&executor}}, connector, {}, nullptr};
  TaskGroup tasks;
  ExportServices services{{controller, executor, nullptr, nullptr}, tasks};
  std::shared_ptr<ExportedVolume> exported_volume =
      std::make_shared<ExportedVolume>(services, VolumeInfo{}, std::make_shared<AccessPolicy>());
  std::shared_ptr<RecordingVolume> volume = std::make_shared<RecordingVolume>();
  std::shared_ptr<AccessGrant> grant = std::make_shared<AccessGrant>();
  std::shared_ptr<VolumeAdmission> admission =
      std::make_shared<VolumeAdmission>(std::make_shared<ExecutorAdmission>(), std::make_shared<VolumeStatistics>());
  VolumeExport volume_export{volume, exported_volume, grant, {&executor, admission, nullptr}};
  std::vector<ErrorCode> result_codes;
};

TEST_F(VolumeExportTest, RevocationStopsWaitingAndNewRequests) {
  grant->access->close();
  executor.advance_time(2s);
  tasks.spawn(run_write(2));
  executor.advance_time(2s);
  EXPECT_THAT(volume->offsets, testing::ElementsAre(0));
  EXPECT_THAT(result_codes, testing::ElementsAre(ErrorCode::kOk, ErrorCode::kAborted, ErrorCode::kAborted));
}

TEST_F(VolumeExportTest, WaitCountsTowardTheTimeoutOnlyBehindAFailedRequest) {
  executor.advance_time(2s);
  ASSERT_THAT(volume->offsets, testing::ElementsAre(0, 1));
  EXPECT_EQ(volume->last_queue_duration, Duration());

  volume->result = absl::UnavailableError("timeout");
  const TimePoint arrival_time = get_time();
  executor.advance_time(3s);
  for (const Duration expected_duration : {0s, 3s}) {
    tasks.spawn(run_queued_write(arrival_time));
    EXPECT_EQ(volume->last_queue_duration, expected_duration);
  }
}

}  // namespace
}  // namespace ecvol
