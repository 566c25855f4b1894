// A record that has lost more than p fragments stops the recovery whenever its commit can be proved (J13).
#include <gmock/gmock.h>

#include "simulator/journal_region.h"

namespace ecvol::simulator {
namespace {

// The last record of a 4+2 set is mirrored on four members, one of which holds the spare fragment.
class LostRecordTest : public testing::TestWithParam<uint64_t> {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options = make_cluster_options(4, 2, GetParam());
    options.engine.destage_delay = 30ms;
    options.engine.min_hedge_delay = 50ms;
    options.engine.max_mirrored_block_count = 2;
    return options;
  }

  void write_record(bool are_checkpoints_written, uint64_t block_count = 1) {
    const DiskDescription& layout = set_.get_cluster().get_layout();
    set_.set_delay_function([&layout, are_checkpoints_written](const OperationInfo& operation) {
      const bool is_journal_write = operation.first_block * kBlockSize - layout.journal_offset < layout.journal_size;
      return operation.is_write() && !is_journal_write && !are_checkpoints_written ? Duration(1min) : Duration();
    });
    set_.require_ok(set_.write_blocks(volume_, 0, block_count));
    fragments_ = list_data_fragments(set_);
  }

  void crash_set() {
    set_.crash_controller();
    set_.set_delay_function(nullptr);
    for (SimulatedDisk& disk : set_.get_cluster().get_disks()) {
      disk.discard_pending_writes();
      disk.power_off();
      disk.power_on();
    }
  }

  // Restarts the controller with a flipped bit in `corrupt_count` fragments, and without the members of the last two.
  void lose_record(size_t corrupt_count = 2) {
    crash_set();
    ASSERT_GE(fragments_.size(), corrupt_count + 2);
    for (const StoredFragment& fragment : std::span(fragments_).first(corrupt_count))
      set_.get_disk(fragment.member).get_media().flip_bits(fragment.header_block + 1);
    for (const StoredFragment& fragment : std::span(fragments_).last(2)) set_.get_disk(fragment.member).power_off();
    set_.start_controller();
    set_.run_for(1s);
  }

  // Keeps the fragments of the record that `later_record_count` others follow.
  void select_record(uint64_t later_record_count) {
    const auto get_sequence = [](const StoredFragment& fragment) { return fragment.header.records.front().sequence; };
    const uint64_t sequence = get_sequence(std::ranges::max(fragments_, {}, get_sequence)) - later_record_count;
    std::erase_if(fragments_, [&](const StoredFragment& fragment) { return get_sequence(fragment) != sequence; });
  }

  void expect_dropped_ranges(const std::string& ranges) {
    std::vector<std::string> messages;
    for (const Event& event : set_.get_cluster().get_events()) {
      if (event.type == "write_dropped") messages.push_back(event.message);
    }
    EXPECT_THAT(messages, testing::ElementsAre(testing::AllOf(testing::HasSubstr("volume " + volume_.name + " "),
                                                              testing::EndsWith("content: " + ranges))));
  }

  void expect_wait_for_member() {
    ASSERT_EQ(set_.get_status().state, SetState::kUnavailable);
    EXPECT_NE(set_.get_status().reason.find("ecvol recover"), std::string::npos) << set_.get_status().reason;
    for (const StoredFragment& fragment : std::span(fragments_).last(2)) set_.get_disk(fragment.member).power_on();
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

// The tenant fails the run if a block reads as its old content (J17).
TEST_P(LostRecordTest, RecordWithoutAProofSurvivesPDeadMembersAndACorruptFragment) {
  const uint64_t block_count = GetParam() % 2 == 0 ? 1 : 7;
  write_record(/*are_checkpoints_written=*/false, block_count);
  EXPECT_EQ(fragments_.front().header.width > 1, block_count > 1);
  lose_record(/*corrupt_count=*/1);
  EXPECT_EQ(set_.read_blocks(volume_, 0, block_count), Status());
}

// A power loss that tears the reachable fragments of an unacknowledged write leaves the same bytes (P7).
TEST_P(LostRecordTest, RecordWithoutAProofCountsAsTorn) {
  write_record(/*are_checkpoints_written=*/false);
  lose_record();
  EXPECT_EQ(set_.get_status().state, SetState::kDegraded);
}

// The limit in docs/promises.md. The blocks are read without the tenant, which would report their old content.
TEST_P(LostRecordTest, RecordWithoutAProofIsReportedWithTheLaterOnes) {
  const auto read_volume = [&] {
    std::vector<uint8_t> bytes(8 * kBlockSize);
    const auto handle = set_.call(set_.get_controller().open_volume(volume_.name)).value();
    set_.require_ok(set_.call(handle->read_bytes(0, bytes)));
    return bytes;
  };
  const std::vector<uint8_t> old_bytes = read_volume();
  const DiskDescription& layout = set_.get_cluster().get_layout();
  set_.set_delay_function([&](const OperationInfo& operation) -> Duration {
    if (!operation.is_write()) return 0ms;
    return operation.first_block * kBlockSize - layout.journal_offset < layout.journal_size ? 2ms : Duration(1min);
  });
  // The second record is sent before the first has committed, so it does not prove that commit.
  set_.start_request(volume_, {RequestType::kWrite, 0, kBlockSize});
  set_.run_for(1ms);
  set_.require_ok(set_.write_blocks(volume_, 5, 2));
  fragments_ = list_data_fragments(set_);
  select_record(/*later_record_count=*/1);
  lose_record();
  expect_dropped_ranges("0+4096, 20480+8192");
  EXPECT_EQ(read_volume(), old_bytes);
}

TEST_P(LostRecordTest, LastPartWithoutAProofIsReportedWithItsWholeRequest) {
  write_record(/*are_checkpoints_written=*/false, /*block_count=*/64);
  const size_t fragment_count = fragments_.size();
  select_record(/*later_record_count=*/0);
  ASSERT_LT(fragments_.size(), fragment_count);
  lose_record();
  expect_dropped_ranges("0+262144");
}

// Two fragments are too few for a commit, and every member has shown that it has no further one.
TEST_P(LostRecordTest, TornRecordIsNotReported) {
  write_record(/*are_checkpoints_written=*/false);
  crash_set();
  for (const StoredFragment& fragment : std::span(fragments_).first(2))
    set_.get_disk(fragment.member).get_media().flip_bits(fragment.header_block + 1);
  for (const StoredFragment& fragment : std::span(fragments_).last(2))
    set_.get_disk(fragment.member).get_media().overwrite_block(fragment.header_block, Block::get_zero_block());
  set_.restart_controller();
  EXPECT_EQ(set_.get_scheduler().get_counters()["event.write_dropped"], 0);
}

// The replacements are scanned without an error, but say nothing about the fragments of their predecessors (J7).
TEST_P(LostRecordTest, ReplacementDoesNotDisproveARecordWithoutAProof) {
  write_record(/*are_checkpoints_written=*/false);
  crash_set();
  ASSERT_EQ(fragments_.size(), 4);
  for (const StoredFragment& fragment : std::span(fragments_).first(2))
    set_.get_disk(fragment.member).add_read_fault(fragment.header_block, 2, {});
  for (const StoredFragment& fragment : std::span(fragments_).last(2)) set_.get_disk(fragment.member).power_off();
  set_.start_controller();
  set_.run_for(1s);
  for (const StoredFragment& fragment : std::span(fragments_).last(2))
    set_.replace_member(fragment.member, {.accept_data_loss = true});
  set_.run_for(2s);
  ASSERT_EQ(set_.get_status().state, SetState::kUnavailable);
  for (const StoredFragment& fragment : fragments_) set_.get_disk(fragment.member).clear_read_faults();
  set_.verify_set();
}

}  // namespace
}  // namespace ecvol::simulator
