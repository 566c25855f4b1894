// A replay that gives up the old content of a block, because the journal has a newer one (A5).
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

// The parity's member misses the replay, and the rebuild reaches the row before its next destage.
TEST(SupersededBlockTest, IsNotReportedAsLost) {
  ClusterOptions options = make_cluster_options(2, 1);
  options.engine.destage_delay = 2s;
  TestSet set(options);
  VolumeModel& volume = set.create_full_volume();
  constexpr uint64_t kSupersededBlock = 2;  // In the row of block 0.
  const Home home = set.find_home(volume, 0);
  const uint32_t rebuilt_member = set.find_home(volume, kSupersededBlock).member_index;
  SimulatedDisk& parity_disk = set.get_disk(3 - home.member_index - rebuilt_member);
  set.set_repairs_held(true);
  set.remove_member(rebuilt_member);
  set.replace_member(rebuilt_member);
  set.wait_for_member_state(rebuilt_member, MemberState::kRebuilding);

  bool has_parity_write = false;
  parity_disk.set_delay_function([&](const OperationInfo& operation) -> Duration {
    if (!operation.is_write() || operation.first_block != home.disk_block) return {};
    has_parity_write = true;
    return 1min;
  });
  set.require_ok(set.write_blocks(volume, 0));
  set.get_scheduler().run_until([&] { return has_parity_write; }, 5s);
  set.require_ok(set.write_blocks(volume, kSupersededBlock));
  set.run_for(20ms);
  set.crash_controller();
  parity_disk.set_delay_function(nullptr);
  parity_disk.discard_pending_writes();
  parity_disk.power_off();

  set.start_controller();
  set.wait_until(
      [](const SetStatus& status) { return status.is_active && status.counters.at("unsolved_parities") == 1; });
  parity_disk.power_on();
  set.wait_until(is_serving);
  set.set_repairs_held(false);
  set.wait_for_state(SetState::kHealthy);
  EXPECT_EQ(set.get_scheduler().get_counters()["event.data_lost"], 0);
  set.verify_set();
}

}  // namespace
}  // namespace ecvol::simulator
