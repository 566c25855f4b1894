// An intent without a proof of its commit counts as torn if it is lost, although its home writes may have begun (J18).
#include <gtest/gtest.h>

#include "simulator/journal_region.h"

namespace ecvol::simulator {
namespace {

TEST(LostIntentTest, UnnoticedLossLeavesNoWrongParity) {
  TestSet set(4, 2);
  VolumeModel& volume = set.create_full_volume();
  const Home home = set.find_home(volume, 0);
  set.run_for(100ms);
  // The data is written after both parities are flushed (W1). Neither it nor a checkpoint reaches its disk.
  bool is_writing_data = false;
  for (uint32_t member = 0; member < set.get_cluster().get_member_count(); ++member) {
    set.get_disk(member).set_delay_function([&, member](const OperationInfo& operation) -> Duration {
      if (!operation.is_write()) return {};
      const bool is_data = member == home.member_index && operation.first_block == home.disk_block;
      is_writing_data |= is_data;
      return is_data || operation.first_block * kBlockSize < set.get_cluster().get_layout().journal_offset ? 1min
                                                                                                           : 0min;
    });
  }
  set.require_ok(set.write_blocks(volume, 0));
  ASSERT_TRUE(set.get_scheduler().run_until([&] { return is_writing_data; }, 1s));
  set.crash_controller();
  set.set_delay_function(nullptr);
  for (uint32_t member = 0; member < set.get_cluster().get_member_count(); ++member) {
    set.get_disk(member).discard_pending_writes();
    for (const StoredFragment& fragment : list_member_fragments(set, member)) {
      if (fragment.header.stream % 2 == 1) set.get_disk(member).get_media().flip_bits(fragment.header_block + 1);
    }
  }
  set.restart_controller();
  ASSERT_EQ(set.get_status().counters.at("replayed_intents"), 0);
  set.wait_until_destaged();
  set.verify_set();
}

}  // namespace
}  // namespace ecvol::simulator
