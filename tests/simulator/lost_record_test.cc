// A record that has lost more than p fragments stops the recovery whenever its commit can be proved (J13).
#include <gtest/gtest.h>

#include "simulator/journal_region.h"

namespace ecvol::simulator {
namespace {

// The last record of a 4+2 set is mirrored on three members.
class LostRecordTest : public testing::TestWithParam<uint64_t> {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options = make_cluster_options(4, 2, GetParam());
    options.engine.destage_delay = 30ms;
    options.engine.min_hedge_delay = 50ms;
    return options;
  }

  void write_record(bool are_checkpoints_written) {
    const DiskDescription& layout = set_.get_cluster().get_layout();
    set_.set_delay_function([&layout, are_checkpoints_written](const OperationInfo& operation) {
      const bool is_journal_write = operation.first_block * kBlockSize - layout.journal_offset < layout.journal_size;
      return operation.is_write() && !is_journal_write && !are_checkpoints_written ? Duration(1min) : Duration();
    });
    set_.require_ok(set_.write_blocks(volume_, 0));
    fragments_ = list_data_fragments(set_);
  }

  // Restarts the controller with a flipped bit in one fragment, and without the members of the other two.
  void lose_record() {
    set_.crash_controller();
    set_.set_delay_function(nullptr);
    for (SimulatedDisk& disk : set_.get_cluster().get_disks()) {
      disk.discard_pending_writes();
      disk.power_off();
      disk.power_on();
    }
    ASSERT_EQ(fragments_.size(), 3);
    set_.get_disk(fragments_[0].member).get_media().flip_bits(fragments_[0].header_block + 1);
    for (const size_t index : {1, 2}) set_.get_disk(fragments_[index].member).power_off();
    set_.start_controller();
    set_.run_for(1s);
  }

  void expect_wait_for_member() {
    ASSERT_EQ(set_.get_status().state, SetState::kUnavailable);
    EXPECT_NE(set_.get_status().reason.find("ecvol recover"), std::string::npos) << set_.get_status().reason;
    for (const size_t index : {1, 2}) set_.get_disk(fragments_[index].member).power_on();
    set_.verify_set();
  }

  TestSet set_{make_options()};
  VolumeModel& volume_ = set_.create_full_volume();
  std::vector<StoredFragment> fragments_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, LostRecordTest, testing::Range<uint64_t>(1, 9));

TEST_P(LostRecordTest, CheckpointProvesTheCommit) {
  write_record(/*are_checkpoints_written=*/true);
  set_.run_for(set_.get_cluster().get_options().engine.checkpoint_interval + 2ms);
  lose_record();
  expect_wait_for_member();
}

TEST_P(LostRecordTest, IntentProvesTheCommit) {
  write_record(/*are_checkpoints_written=*/false);
  set_.run_for(50ms);
  lose_record();
  expect_wait_for_member();
}

// A power loss that tears the only reachable fragment of an unacknowledged write leaves the same bytes (P7).
TEST_P(LostRecordTest, RecordWithoutAProofCountsAsTorn) {
  write_record(/*are_checkpoints_written=*/false);
  lose_record();
  EXPECT_EQ(set_.get_status().state, SetState::kDegraded);
}

}  // namespace
}  // namespace ecvol::simulator
