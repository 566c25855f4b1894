// A loaded lane fills its records, unless a client waits for each reply.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

class RecordFillingTest : public testing::Test {
 protected:
  static constexpr Duration kGroupCommitDelay = 2ms;
  static constexpr Duration kArrivalGap = kGroupCommitDelay / 10;
  static constexpr size_t kVolumeCount = 24;

  // The set has one foreground thread, and so one lane for all volumes.
  static ClusterOptions make_filling_options() {
    ClusterOptions options = make_cluster_options(4, 2);
    options.format.max_volume_count = 32;
    options.format.segment_size = 128 * kKiB;
    options.engine.group_commit_delay = kGroupCommitDelay;
    options.stripe_area_size = kMiB;
    options.separate_destage_thread_count = 1;
    return options;
  }

  void SetUp() override {
    for (size_t index = 0; index <= kVolumeCount; ++index) {
      volumes.push_back(&set.create_volume(std::to_string(index), 4 * kBlockSize));
      set.fill_volume(*volumes.back());
    }
    set.get_scheduler().run_task(send_open_loop_writes(200));
  }

  // The last volume gets none.
  Task<> send_open_loop_writes(size_t write_count) {
    for (size_t index = 0; index < write_count; ++index) {
      set.start_request(*volumes[++sent_count % kVolumeCount], {RequestType::kWrite, 0, kBlockSize});
      co_await sleep_for(kArrivalGap);
    }
  }

  uint64_t count_records() {
    const SetStatus status = set.get_status();
    return status.counters.at("wide_records") + status.counters.at("mirrored_records");
  }

  TestSet set{make_filling_options()};
  std::vector<VolumeModel*> volumes;
  size_t sent_count = 0;
};

TEST_F(RecordFillingTest, IndependentWritesShareRecords) {
  const uint64_t record_count = count_records();
  set.get_scheduler().run_task(send_open_loop_writes(600));
  EXPECT_LT(count_records() - record_count, 600 / 4);
  set.run_for(20ms);
  set.restart_controller();
  set.verify_set();
}

TEST_F(RecordFillingTest, ClientAtQueueDepthOneDoesNotWaitForOtherWrites) {
  constexpr size_t kWriteCount = 100;
  TaskGroup load;
  load.spawn_on(set.get_scheduler().get_main_executor(), send_open_loop_writes(kWriteCount * 10));
  const TimePoint start_time = set.get_scheduler().get_time();
  for (size_t index = 0; index < kWriteCount; ++index) ASSERT_EQ(set.write_blocks(*volumes.back(), 0), Status());
  EXPECT_LT((set.get_scheduler().get_time() - start_time) / kWriteCount, kGroupCommitDelay / 2);
  set.get_scheduler().run_task(load.join());
  set.run_for(20ms);
}

}  // namespace
}  // namespace ecvol::simulator
