// A member that connects after the scan of a recovery has begun keeps its fragments until the tails pass them (J5).
#include <gtest/gtest.h>

#include "simulator/journal_region.h"

namespace ecvol::simulator {
namespace {

void power_cycle_set(TestSet& set) {
  set.crash_controller();
  set.set_delay_function(nullptr);
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) {
    disk.discard_pending_writes();
    disk.power_off();
    disk.power_on();
  }
}

// The tenant fails the run if the block reads as its old content.
TEST(UnscannedMemberTest, CopiesOverwriteNoOriginalFragment) {
  uint32_t copied_count = 0;
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    ClusterOptions options = make_cluster_options(4, 2, seed);
    options.engine.destage_delay = 2s;
    options.engine.min_hedge_delay = 50ms;
    options.engine.reconnect_grace = 100ms;
    TestSet set(options);
    VolumeModel& volume = set.create_full_volume();
    // Each term starts with the first free segment.
    set.run_for(100ms);
    set.restart_controller();
    set.run_for(500ms);
    const DiskDescription& layout = set.get_cluster().get_layout();
    const auto is_checkpoint_write = [&](const OperationInfo& operation) {
      return operation.is_write() && operation.first_block * kBlockSize < layout.journal_offset;
    };
    const auto is_in_journal = [&](const OperationInfo& operation) {
      return operation.first_block * kBlockSize - layout.journal_offset < layout.journal_size;
    };
    set.set_delay_function([&](const OperationInfo& operation) { return is_checkpoint_write(operation) ? 60s : 0s; });
    set.require_ok(set.write_blocks(volume, 0));
    std::vector<StoredFragment> fragments = list_data_fragments(set);
    std::erase_if(fragments,
                  [&](const StoredFragment& fragment) { return fragment.header.term != set.get_status().term; });
    ASSERT_EQ(fragments.size(), 4);
    power_cycle_set(set);

    // The first holder returns during the scan, and no checkpoint adopts the copies.
    SimulatedDisk& late_disk = set.get_disk(fragments[0].member);
    late_disk.power_off();
    bool is_scanning = false;
    bool is_copying = false;
    set.set_delay_function([&](const OperationInfo& operation) -> Duration {
      if (is_checkpoint_write(operation)) return is_copying ? 60s : 0s;
      if (!is_in_journal(operation)) return {};
      is_copying |= operation.is_write();
      // A late fragment moves to another member.
      if (operation.is_write()) return 60s;
      return std::exchange(is_scanning, true) ? 0ms : 40ms;
    });
    late_disk.set_delay_function(
        [&](const OperationInfo& operation) { return is_checkpoint_write(operation) && is_copying ? 60s : 0s; });
    set.get_cluster().add_observer([&](SimulatedDisk& disk, const OperationInfo& operation) {
      copied_count += &disk == &late_disk && operation.is_write() && is_in_journal(operation) ? 1 : 0;
    });
    set.start_controller();
    ASSERT_TRUE(set.get_scheduler().run_until([&] { return is_scanning; }, 1s));
    late_disk.power_on();
    ASSERT_TRUE(set.get_scheduler().run_until([&] { return is_copying; }, 1s));
    set.run_for(90ms);
    set.get_cluster().remove_last_observer();
    power_cycle_set(set);

    for (const size_t index : {1, 2}) set.get_disk(fragments[index].member).power_off();
    set.get_disk(fragments[3].member).get_media().flip_bits(fragments[3].header_block + 1);
    set.restart_controller();
    EXPECT_EQ(set.read_blocks(volume, 0), Status()) << "seed=" << seed;
  }
  EXPECT_GT(copied_count, 0);
}

// Each controller has a random number of foreground threads, and so of lanes. A lane that is added again starts at
// sequence 0, like the fragments that its predecessor has left. The tenant fails the run if one of those is replayed.
TEST(RemovedLaneTest, ItsFragmentsAreOfDeadTerms) {
  TestSet set(4, 2);
  std::vector<VolumeModel*> volumes;
  for (const char* name : {"a", "b", "c"}) volumes.push_back(&set.create_volume(name, 8 * kBlockSize));
  uint64_t unlisted_count = 0;
  for (int round = 0; round < 24; ++round) {
    for (VolumeModel* volume : volumes) set.require_ok(set.write_blocks(*volume, 0));
    if (round % 2 == 0) set.wait_until_destaged();
    set.run_for(round % 2 == 0 ? 50ms : 0ms);
    set.restart_controller();
    set.verify_volumes();
    set.run_for(50ms);
    for (uint32_t member = 0; member < set.get_cluster().get_member_count(); ++member) {
      const std::vector<JournalState> journals = read_superblock(set.get_disk(member))->checkpoint.journals;
      for (const StoredFragment& fragment : list_member_fragments(set, member)) {
        if (fragment.header.records.front().journal < journals.size()) continue;
        ++unlisted_count;
        ASSERT_LT(fragment.header.term, std::ranges::min(journals, {}, &JournalState::oldest_term).oldest_term);
      }
    }
  }
  EXPECT_GT(unlisted_count, 0);
}

}  // namespace
}  // namespace ecvol::simulator
