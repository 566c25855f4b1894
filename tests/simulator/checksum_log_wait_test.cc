// A takeover discards a row of the checksum log that may return only with the operator's consent (K7).
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulator/checksum_area.h"
#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

class LogWaitTest : public testing::Test {
 protected:
  LogWaitTest() {
    set.run_for(200ms);
    set.crash_controller();
    const ChecksumRecord record = read_superblock(set.get_disk(0))->checkpoint.checksums;
    row = record.geometry.get_array_row(layout, (record.log_head - 1) % record.geometry.log_row_count);
  }
  SimulatedDisk& get_disk(uint32_t position) { return set.get_disk(layout.get_member(row, position)); }
  uint64_t get_disk_block() const { return layout.get_row_offset(row) / kBlockSize; }
  uint64_t count_discards() { return set.get_scheduler().get_counters()["event.checksums_lost"]; }
  void expect_wait() {
    set.start_controller();
    set.run_for(10 * set.get_cluster().get_options().engine.spare_timeout);
    ASSERT_EQ(count_discards(), 0);
    const SetStatus status = set.get_status();
    EXPECT_EQ(status.state, SetState::kUnavailable);
    EXPECT_THAT(status.reason, testing::HasSubstr("checksum log"));
    EXPECT_THAT(status.reason, testing::HasSubstr("ecvol recover --accept-data-loss"));
  }
  void crash_with_marked_parity() {
    set.restart_controller();
    set.wait_for_state(SetState::kHealthy);
    get_disk(5).get_media().flip_bits(get_disk_block());
    // The controller crashes before the repair.
    get_disk(5).set_delay_function([&](const OperationInfo& operation) {
      return operation.is_write() && operation.first_block == get_disk_block() ? Duration(50ms) : Duration();
    });
    set.require_ok(set.call(set.get_controller().start_scrub(1)));
    set.wait_until(
        [&](const SetStatus& status) { return status.members[layout.get_member(row, 5)].checksum_error_count != 0; });
    set.run_for(30ms);
    set.crash_controller();
    set.set_delay_function(nullptr);
    get_disk(5).discard_pending_writes();
  }

  TestSet set{disable_log_replication(make_cluster_options(4, 2))};
  VolumeModel& volume = set.create_full_volume();
  const Layout layout = read_superblock(set.get_disk(0))->layout;
  uint64_t row = 0;
};

TEST_F(LogWaitTest, LongMediaErrorsLoseNoChecksums) {
  for (const uint32_t position : {0, 1, 2}) get_disk(position).add_read_fault(get_disk_block(), 1, {});
  ASSERT_NO_FATAL_FAILURE(expect_wait());
  for (const uint32_t position : {0, 1, 2}) get_disk(position).clear_read_faults();
  set.verify_set();
  EXPECT_EQ(count_discards(), 0);
}

TEST_F(LogWaitTest, FlippedBitBesideAbsentMembersLosesNoChecksums) {
  get_disk(0).get_media().flip_bits(get_disk_block());
  for (const uint32_t position : {1, 2}) get_disk(position).power_off();
  ASSERT_NO_FATAL_FAILURE(expect_wait());
  get_disk(1).power_on();
  set.wait_until(is_serving);
  set.verify_volumes();
  get_disk(2).power_on();
  set.verify_set();
  EXPECT_EQ(count_discards(), 0);
}

TEST_F(LogWaitTest, WrongParityThatTheLoadDoesNotNeedIsRepaired) {
  crash_with_marked_parity();
  for (const uint32_t position : {0, 1}) get_disk(position).add_read_fault(get_disk_block(), 1, {});
  ASSERT_NO_FATAL_FAILURE(expect_wait());
  set.crash_controller();
  for (const uint32_t position : {0, 1}) get_disk(position).clear_read_faults();
  set.restart_controller();
  set.run_for(3s);
  set.verify_set();
}

TEST_F(LogWaitTest, MarkedParityThatIsCorrectAgainPreventsTheWait) {
  const Block parity = get_disk(5).get_media().get_block(get_disk_block());
  crash_with_marked_parity();
  get_disk(5).get_media().overwrite_block(get_disk_block(), parity);
  for (const uint32_t position : {0, 1}) get_disk(position).power_off();
  set.restart_controller();
  set.verify_volumes();
  for (const uint32_t position : {0, 1}) get_disk(position).power_on();
  set.verify_set();
  EXPECT_EQ(count_discards(), 0);
}

TEST_F(LogWaitTest, ReplacementEndsNoWaitForItsFormerDisk) {
  get_disk(0).get_media().flip_bits(get_disk_block());
  for (const uint32_t position : {1, 2}) get_disk(position).power_off();
  ASSERT_NO_FATAL_FAILURE(expect_wait());
  for (const uint32_t position : {1, 2}) set.replace_member(layout.get_member(row, position));
  set.run_for(2s);
  EXPECT_EQ(count_discards(), 0);
}

TEST_F(LogWaitTest, OperatorEndsTheWait) {
  for (const uint32_t position : {0, 1, 2}) get_disk(position).get_media().set_media_error(get_disk_block());
  ASSERT_NO_FATAL_FAILURE(expect_wait());
  ASSERT_EQ(set.call(set.get_controller().accept_journal_loss()), Status());
  set.wait_until(
      [](const SetStatus& status) { return is_serving(status) && status.checksums.state == ChecksumState::kComplete; });
  EXPECT_EQ(count_discards(), 1);
  EXPECT_EQ(set.call(set.get_controller().accept_journal_loss()).code(), ErrorCode::kFailedPrecondition);
  set.verify_volumes();
}

// Two controllers that cannot serve displace each other, and the consent lasts for one term.
TEST_F(LogWaitTest, SuccessfulConsentOutlastsTheTerm) {
  for (const uint32_t position : {0, 1, 2}) get_disk(position).get_media().set_media_error(get_disk_block());
  ASSERT_NO_FATAL_FAILURE(expect_wait());
  ASSERT_EQ(set.call(set.get_controller().accept_journal_loss()), Status());
  set.restart_controller();
  set.verify_volumes();
}

TEST(LogMemberWaitTest, StatusNamesTheDeadMemberThatADirtyLogRowNeeds) {
  TestSet set(disable_log_replication(make_cluster_options(3, 2)));
  VolumeModel& volume = set.create_full_volume();
  set.set_repairs_held(true);
  set.get_disk(0).power_off();
  set.require_ok(set.write_blocks(volume, 0));
  set.wait_until_destaged();
  set.get_disk(0).power_on();
  set.run_for(200ms);
  for (const uint32_t member : {3, 4}) set.get_disk(member).power_off();
  set.crash_controller();
  set.start_controller();
  set.run_for(2s);
  EXPECT_THAT(set.get_status().reason,
              testing::HasSubstr("checksum log needs an unreachable member, such as member 3"));
  EXPECT_THAT(set.get_status().reason, testing::HasSubstr("ecvol disk replace --accept-data-loss"));
  set.get_disk(3).power_on();
  set.wait_until([](const SetStatus& status) { return is_serving(status); });
  set.verify_volumes();
}

}  // namespace
}  // namespace ecvol::simulator
