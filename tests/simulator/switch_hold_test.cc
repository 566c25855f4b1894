// A finished copy becomes the member although every record needs its source, and the journal drains slowly.
#include <gtest/gtest.h>

#include "simulator/test_set.h"
#include "unit/base/known_bug.h"

namespace ecvol::simulator {
namespace {

void verify_switch_with_latency(Duration latency, uint32_t client_count) {
  TestSet set(3, 2);
  set.create_full_volume();
  for (const uint32_t member : {1, 2}) set.remove_member(member);
  const std::string target_address = set.get_cluster().get_address(set.replace_member(0));
  set.set_delay_function([latency](const OperationInfo&) { return latency; });
  set.start_load(client_count);
  set.run_for(8s);
  EXPECT_EQ(set.get_status().members[0].address, target_address) << "the copy has not switched";
  EXPECT_EQ(set.stop_load().error_count, 0);
  set.verify_volumes();
}

TEST(SwitchHoldTest, CopyBecomesTheMemberUnderOverload) {
  for (const Duration latency : {5ms, 8ms}) verify_switch_with_latency(latency, /*client_count=*/32);
}

TEST(SwitchHoldTest, CopyBecomesTheMemberIfTheDrainAndTheSwitchOutlastARequest) {
  verify_switch_with_latency(15ms, /*client_count=*/2);
}

// journal/bugs/slow-copy-target-does-not-switch.md
TEST(SwitchHoldTest, SlowTargetBecomesTheMemberUnderLoad) {
  expect_known_bug("the copy has not switched", [] {
    TestSet set(3, 2);
    set.create_full_volume();
    SimulatedDisk& target = set.replace_member(0);
    target.set_delay_function([](const OperationInfo&) { return Duration(20ms); });
    set.start_load();
    set.run_for(15s);
    EXPECT_EQ(set.get_status().members[0].address, set.get_cluster().get_address(target))
        << "the copy has not switched";
    set.stop_load();
  });
}

// The parameter is the data count. Member 0 is being copied, and members 1 and 2 are dead.
class SlowSwitchTest : public testing::TestWithParam<uint32_t> {
 protected:
  SlowSwitchTest() {
    for (const uint32_t member : {1, 2}) set_.remove_member(member);
    target_address_ = set_.get_cluster().get_address(set_.replace_member(0));
    set_.get_cluster().suspend_reply_bound_until(kNoDeadline);
  }

  static void delay_disk(SimulatedDisk& disk) {
    disk.set_delay_function([](const OperationInfo&) { return Duration(70ms); });
  }

  void verify_switch_under_load() {
    set_.start_load(/*client_count=*/8);
    for (int step = 0; step < 300 && set_.get_status().members[0].address != target_address_; ++step)
      set_.run_for(100ms);
    EXPECT_EQ(set_.get_status().members[0].address, target_address_);
    EXPECT_EQ(set_.stop_load().error_count, 0);
    set_.verify_volumes();
  }

  TestSet set_{GetParam(), 2};
  VolumeModel& volume_ = set_.create_full_volume();
  SimulatedDisk& source_ = set_.get_disk(0);
  std::string target_address_;
};

INSTANTIATE_TEST_SUITE_P(DataCounts, SlowSwitchTest, testing::Values(3, 4));

TEST_P(SlowSwitchTest, SlowSourceFailsNoRequest) {
  delay_disk(source_);
  verify_switch_under_load();
}

TEST_P(SlowSwitchTest, SlowOtherMemberDoesNotPreventTheSwitch) {
  delay_disk(set_.get_disk(3));
  verify_switch_under_load();
}

TEST_P(SlowSwitchTest, RequestFailsInTimeIfTheTargetHangsInTheSwitch) {
  delay_disk(source_);
  const uint64_t copy_count = set_.get_status().counters.at("completed_copies");
  set_.wait_until([&](const SetStatus& status) { return status.counters.at("completed_copies") > copy_count; });
  set_.get_disk(0).set_paused(true);
  const auto write = set_.start_request(volume_, {RequestType::kWrite, 0, kBlockSize});
  set_.run_for(set_.get_cluster().get_options().engine.io_timeout);
  ASSERT_TRUE(write->has_value());
  EXPECT_NE(*write, Status());
}

// Some requests are older than three quarters of the I/O timeout.
void verify_overload(bool replaces_member) {
  TestSet set(4, 2);
  set.create_full_volume();
  for (const uint32_t member : {1, 2}) set.remove_member(member);
  set.set_delay_function([](const OperationInfo&) { return Duration(8ms); });
  set.start_load(/*client_count=*/512);
  set.run_for(1s);
  if (replaces_member) {
    const std::string target_address = set.get_cluster().get_address(set.replace_member(0));
    set.wait_until([&](const SetStatus& status) { return status.members[0].address == target_address; });
  }
  set.run_for(1s);
  EXPECT_EQ(set.stop_load().error_count, 0) << "requests failed under the overload";
}

TEST(SwitchHoldTest, SwitchFailsNoRequestUnderOverload) {
  verify_overload(/*replaces_member=*/false);
  verify_overload(/*replaces_member=*/true);
}

}  // namespace
}  // namespace ecvol::simulator
