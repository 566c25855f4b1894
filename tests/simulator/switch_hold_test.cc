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

// journal/bugs/copy-waits-for-a-pause-in-the-writes.md
TEST(SwitchHoldTest, CopyBecomesTheMemberIfTheDrainAndTheSwitchOutlastARequest) {
  expect_known_bug("the copy has not switched", [] { verify_switch_with_latency(15ms, /*client_count=*/2); });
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
