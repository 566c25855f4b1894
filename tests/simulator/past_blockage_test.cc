// Requests that more than p losses have held up, and that slow disks delay afterwards (S4).
#include "simulator/snapshot_set.h"
#include "unit/base/known_bug.h"

namespace ecvol::simulator {
namespace {

constexpr Duration kSlowLatency = 95ms;  // Below `absence_timeout`.

class PastBlockageTest : public testing::Test {
 protected:
  SimulatedDisk& get_row_disk(uint32_t distance) { return set.get_disk((home.member_index + distance) % 6); }
  void delay_tenant_requests() {
    set.set_delay_function([this](const OperationInfo& operation) {
      return set.is_in_volume_area(operation) || set.is_data_record_write(operation) ? kSlowLatency : Duration();
    });
  }
  // It reads the second block before its commit.
  SnapshotSet::PendingStatus start_partial_write() {
    return set.start_request(set.volume, {RequestType::kWrite, 0, kBlockSize + 512});
  }

  SnapshotSet set;
  const Home home = set.find_home(set.volume, 0);
  const Duration reply_bound = set.get_cluster().get_reply_bound();
};

// The sessions end after `absence_timeout`, so the controller sees only the last third of the outage.
TEST_F(PastBlockageTest, SilenceBeforeItsDetectionCountsTowardAnOutage) {
  for (const uint32_t distance : {0, 1, 2}) get_row_disk(distance).set_paused(true);
  std::vector<SnapshotSet::PendingStatus> writes(4);
  for (SnapshotSet::PendingStatus& write : writes) write = start_partial_write();
  set.run_for(150ms);
  delay_tenant_requests();
  for (const uint32_t distance : {0, 1, 2}) get_row_disk(distance).set_paused(false);
  set.run_for(reply_bound - 150ms);
  for (const SnapshotSet::PendingStatus& write : writes) EXPECT_TRUE(write->has_value());
  set.set_delay_function(nullptr);
  set.verify_set();
}

TEST_F(PastBlockageTest, WriteBehindAWriteToADamagedRowEndsInTime) {
  get_row_disk(0).add_read_fault(home.disk_block, 1, {});
  for (const uint32_t distance : {1, 2}) set.remove_member((home.member_index + distance) % 6);
  const SnapshotSet::PendingStatus blocked_write = set.start_request(set.volume, {RequestType::kWrite, 0, 512});
  set.run_for(1ms);
  const SnapshotSet::PendingStatus write = start_partial_write();
  set.run_for(300ms);
  ASSERT_FALSE(blocked_write->has_value());
  delay_tenant_requests();
  set.run_for(reply_bound - 300ms);
  EXPECT_TRUE(write->has_value());
  set.set_delay_function(nullptr);
}

TEST_F(PastBlockageTest, WriteWhoseReadHasWaitedForADamagedRowEndsInTime) {
  get_row_disk(0).add_read_fault(home.disk_block, 1, {});
  for (const uint32_t distance : {1, 2}) set.remove_member((home.member_index + distance) % 6);
  const SnapshotSet::PendingStatus write = set.start_request(set.volume, {RequestType::kWrite, 512, kBlockSize});
  set.run_for(300ms);
  ASSERT_FALSE(write->has_value());
  set.set_delay_function([this](const OperationInfo& operation) {
    const bool is_second_row = set.is_in_volume_area(operation) && operation.first_block != home.disk_block;
    return is_second_row || set.is_data_record_write(operation) ? kSlowLatency : Duration();
  });
  for (const uint32_t distance : {1, 2}) get_row_disk(distance).power_on();
  set.run_for(reply_bound - 300ms);
  EXPECT_TRUE(write->has_value());
  set.set_delay_function(nullptr);
}

// journal/bugs/flapping-outage-is-forgotten.md
TEST_F(PastBlockageTest, WriteThatAFlappingOutageHasDelayedEndsInTime) {
  expect_known_bug("the write has no reply", [this] {
    for (const uint32_t distance : {1, 2}) set.remove_member((home.member_index + distance) % 6);
    delay_tenant_requests();
    SnapshotSet::PendingStatus write;
    for (int index = 0; index < 8; ++index) write = start_partial_write();
    constexpr int kOutageCount = 3;
    constexpr Duration kOutageDuration = 60ms;
    constexpr Duration kServiceDuration = 30ms;
    for (int index = 0; index < kOutageCount; ++index) {
      get_row_disk(0).power_off();
      set.run_for(kOutageDuration);
      ASSERT_EQ(set.get_status().state, SetState::kUnavailable);
      get_row_disk(0).power_on();
      set.run_for(kServiceDuration);
    }
    set.run_for(reply_bound - kOutageCount * (kOutageDuration + kServiceDuration));
    EXPECT_TRUE(write->has_value()) << "the write has no reply";
    set.set_delay_function(nullptr);
  });
}

// The write expires while it reads the old content of intact blocks (N10).
TEST_F(PastBlockageTest, ExpiryAfterAnOutageLosesNoBlockOfASnapshot) {
  set.create_snapshot(set.volume, "snapshot");
  for (const uint32_t distance : {0, 1, 2}) get_row_disk(distance).power_off();
  const SnapshotSet::PendingStatus write = start_partial_write();
  set.run_for(300ms);
  delay_tenant_requests();
  for (const uint32_t distance : {0, 1, 2}) get_row_disk(distance).power_on();
  EXPECT_EQ(set.wait_for_status(write).code(), ErrorCode::kUnavailable);
  set.set_delay_function(nullptr);
  EXPECT_EQ(set.count_events("snapshot_block_lost"), 0);
  set.verify_set();
}

}  // namespace
}  // namespace ecvol::simulator
