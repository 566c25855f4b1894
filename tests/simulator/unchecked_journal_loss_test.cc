// A lost data record leaves its row with new parities and old data, and no checksum can reveal that (J16).
#include <gtest/gtest.h>

#include "simulator/discard_bad_blocks.h"

namespace ecvol::simulator {
namespace {

class UncheckedJournalLossTest : public testing::Test {
 protected:
  static constexpr uint64_t kOtherBlock = 2;  // In the row of block 0.

  explicit UncheckedJournalLossTest(const ClusterOptions& options = remove_checksums(make_cluster_options(4, 2)),
                                    bool has_two_dead_members = false)
      : set(options) {
    const Home home = set.find_home(volume, 0);
    const uint32_t second_member = set.find_home(volume, 2 * kOtherBlock).member_index;
    set.run_for(100ms);
    std::vector<Home> fragments;  // Their headers.
    for (uint32_t member = 0; member < set.get_cluster().get_member_count(); ++member) {
      set.get_disk(member).set_delay_function([&, member](const OperationInfo& operation) {
        if (set.is_data_record_write(operation)) fragments.push_back({member, operation.first_block});
        const bool is_home = member == home.member_index && operation.first_block == home.disk_block;
        return operation.is_write() && is_home ? 1min : 0min;
      });
    }
    set.require_ok(set.write_blocks(volume, 0));
    set.run_for(30ms);
    set.crash_controller();
    set.set_delay_function(nullptr);
    for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.discard_pending_writes();
    for (const auto& [member, header_block] : fragments) set.get_disk(member).get_media().flip_bits(header_block + 1);
    set.get_disk(other_member).power_off();
    if (has_two_dead_members) set.get_disk(second_member).power_off();
    set.start_controller();
    set.wait_until([](const SetStatus& status) { return status.reason.find("ecvol recover") != std::string::npos; });
    set.require_ok(set.call(set.get_controller().accept_journal_loss()));
    set.wait_until(is_serving);
  }

  TestSet set;
  VolumeModel& volume = set.create_full_volume();
  const uint32_t other_member = set.find_home(volume, kOtherBlock).member_index;
};

TEST_F(UncheckedJournalLossTest, HalfWrittenRowDecodesNoBlock) {
  EXPECT_FALSE(set.read_blocks(volume, kOtherBlock).ok());
  set.restart_controller();
  set.replace_member(other_member);
  set.run_for(10s);
  EXPECT_FALSE(set.read_blocks(volume, kOtherBlock).ok());
  discard_bad_blocks(set);
  EXPECT_FALSE(set.read_blocks(volume, kOtherBlock).ok());
  for (const uint64_t block : {uint64_t{0}, kOtherBlock}) set.require_ok(set.write_blocks(volume, block));
  set.wait_until_destaged();
  set.verify_set();
}

TEST_F(UncheckedJournalLossTest, RowRegainsItsParityWhenTheMemberReturns) {
  set.run_for(10s);
  set.get_disk(other_member).power_on();
  set.run_for(3s);
  set.remove_member(other_member);
  EXPECT_EQ(set.read_blocks(volume, kOtherBlock), Status());
}

// The same row with checksums and p dead members.
class CheckedJournalLossTest : public UncheckedJournalLossTest {
 protected:
  CheckedJournalLossTest() : UncheckedJournalLossTest(make_cluster_options(4, 2), /*has_two_dead_members=*/true) {}
};

// The limit in docs/promises.md: the row has more unknown blocks than parities.
TEST_F(CheckedJournalLossTest, HalfWrittenRowFailsTheBlocksOfDeadMembersUntilTheyReturn) {
  EXPECT_FALSE(set.read_blocks(volume, kOtherBlock).ok());
  EXPECT_EQ(set.read_blocks(volume, kOtherBlock + 1), Status());  // The same member's block in the next row.
  set.run_for(5s);
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.power_on();
  set.run_for(1s);
  for (const uint64_t block : {kOtherBlock, 2 * kOtherBlock}) EXPECT_EQ(set.read_blocks(volume, block), Status());
}

}  // namespace
}  // namespace ecvol::simulator
