// The operator gives up a lost journal record. Later writes have gone home, so it costs only its own writes (J16).
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

constexpr uint64_t kStripeBlockCount = 8;
constexpr uint64_t kStripeCount = 12;  // Each member holds every position.

// The home writes complete, but no checkpoint commits their checksums or trims their records.
class AcceptedJournalLossTest : public testing::Test {
 protected:
  using Fragments = std::vector<std::pair<SimulatedDisk*, uint64_t>>;  // With the block of each header.

  static ClusterOptions make_options() {
    ClusterOptions options = make_cluster_options(4, 2);
    options.engine.min_hedge_delay = 50ms;
    options.engine.absence_timeout = 1s;
    return options;
  }
  AcceptedJournalLossTest() {
    set.run_for(100ms);
    set.set_delay_function([this](const OperationInfo& operation) {
      const bool is_checkpoint = operation.first_block * kBlockSize < set.get_cluster().get_layout().journal_offset;
      return operation.is_write() && is_checkpoint ? Duration(1min) : Duration();
    });
    set.get_cluster().add_observer([this](SimulatedDisk& disk, const OperationInfo& operation) {
      const DiskDescription& layout = set.get_cluster().get_layout();
      if (operation.operation == DiskOperation::kWrite && operation.block_count > 1 &&
          operation.first_block * kBlockSize - layout.journal_offset < layout.journal_size) {
        (set.is_data_record_write(operation) ? data_fragments : intent_fragments)
            .emplace_back(&disk, operation.first_block);
      }
    });
  }

  void write_and_destage(uint64_t block) {
    set.require_ok(set.write_blocks(volume, block));
    set.run_for(2 * set.get_cluster().get_options().engine.destage_delay + 2ms);
  }
  void write_each_stripe() {
    for (uint64_t stripe = 1; stripe <= kStripeCount; ++stripe)
      set.require_ok(set.write_blocks(volume, stripe * kStripeBlockCount));
    write_and_destage(kStripeBlockCount + 2);
  }
  // Crashes the controller, corrupts the fragments, and powers the first members off.
  void lose_record(const Fragments& fragments, uint32_t dead_count = 2) {
    ASSERT_GE(fragments.size(), 3);
    set.crash_controller();
    set.set_delay_function(nullptr);
    for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.discard_pending_writes();
    for (const auto& [disk, header_block] : fragments) disk->get_media().flip_bits(header_block + 1);
    for (uint32_t member = 0; member < dead_count; ++member) set.get_disk(member).power_off();
    set.start_controller();
    wait_until_blocked();
  }
  void wait_until_blocked() {
    set.wait_until([](const SetStatus& status) { return status.reason.find("ecvol recover") != std::string::npos; });
  }
  void accept_loss() { set.require_ok(set.call(set.get_controller().accept_journal_loss())); }
  // The tenant fails the run unless each block has its last acknowledged value.
  void expect_readable_from(uint64_t first_block) {
    set.wait_until(is_serving);
    for (uint64_t block = first_block; block < (kStripeCount + 1) * kStripeBlockCount; ++block)
      ASSERT_EQ(set.read_blocks(volume, block), Status()) << "block=" << block;
  }
  void restore_and_verify() {
    set.wait_until_destaged();
    set.restart_controller();
    for (const uint32_t member : {0, 1}) set.replace_member(member);
    set.verify_set();
  }

  TestSet set{make_options()};
  VolumeModel& volume = set.create_full_volume();
  Fragments data_fragments;
  Fragments intent_fragments;
};

TEST_F(AcceptedJournalLossTest, LostDataRecordCostsOnlyItsBlock) {
  write_and_destage(0);
  const Fragments fragments = data_fragments;
  write_each_stripe();
  lose_record(fragments);
  accept_loss();
  expect_readable_from(1);
  set.require_ok(set.write_blocks(volume, 0));
  restore_and_verify();
}

TEST_F(AcceptedJournalLossTest, SuccessfulConsentOutlastsTheTerm) {
  write_and_destage(0);
  const Fragments fragments = data_fragments;
  write_each_stripe();
  lose_record(fragments);
  // The first checkpoint of the recovery then precedes the trim by far.
  set.set_delay_function([this](const OperationInfo& operation) {
    return operation.is_write() && set.is_in_stripe_area(operation) ? Duration(30ms) : Duration();
  });
  accept_loss();
  set.set_delay_function(nullptr);
  set.restart_controller();
  expect_readable_from(1);
}

// The row of the lost intent has an earlier one. The parameter says whether it has a later one too.
class AcceptedIntentLossTest : public AcceptedJournalLossTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(LaterIntent, AcceptedIntentLossTest, testing::Bool());

TEST_P(AcceptedIntentLossTest, CostsNothing) {
  write_and_destage(0);
  intent_fragments.clear();
  write_and_destage(0);
  const Fragments fragments = intent_fragments;
  if (GetParam()) write_and_destage(2);
  write_each_stripe();
  lose_record(fragments);
  accept_loss();
  expect_readable_from(0);
  restore_and_verify();
}

// The catalog's blocks are new at home, and their entries are old.
TEST_F(AcceptedJournalLossTest, LostCatalogRecordLeavesTheCatalogIntact) {
  set.require_ok(set.call(set.get_controller().rename_volume(volume.name, "renamed")));
  set.run_for(2 * set.get_cluster().get_options().engine.destage_delay + 2ms);
  lose_record(data_fragments, /*dead_count=*/0);
  EXPECT_NE(set.get_status().reason.find("hold the catalog"), std::string::npos) << set.get_status().reason;
  accept_loss();
  set.wait_until(is_serving);
  set.complete_scrub();
  EXPECT_FALSE(set.get_status().is_catalog_damaged);
  EXPECT_EQ(set.get_status().volume_count, 1);
  EXPECT_EQ(set.get_scheduler().get_counters()["event.data_lost"], 0);
}

// The catalog's rows then have neither entries nor a spare block, so only whole rows can be destaged.
TEST_F(AcceptedJournalLossTest, ExtentsAreFreedAfterALostCatalogRecordBesideTwoDeadMembers) {
  set.require_ok(set.call(set.get_controller().rename_volume(volume.name, "renamed")));
  set.run_for(2 * set.get_cluster().get_options().engine.destage_delay + 2ms);
  lose_record(data_fragments);
  set.wait_until([this](const SetStatus& status) {
    if (status.reason.find("ecvol recover") != std::string::npos)
      set.call(set.get_controller().accept_journal_loss()).IgnoreError();
    return is_serving(status);
  });
  set.run_for(1s);
  set.require_ok(set.call(set.get_controller().delete_volume("renamed")));
  set.wait_until([](const SetStatus& status) { return status.freeing_bytes == 0; });
  set.fill_volume(set.create_volume("new", volume.size));
  set.wait_until_destaged();
}

TEST_F(AcceptedJournalLossTest, CrashAfterTheCutOfTheCatalogJournalLeavesTheCatalogIntact) {
  set.require_ok(set.call(set.get_controller().rename_volume(volume.name, "renamed")));
  set.run_for(2 * set.get_cluster().get_options().engine.destage_delay + 2ms);
  lose_record(data_fragments, /*dead_count=*/0);
  const auto get_journal_term = [&] { return read_superblock(set.get_disk(0))->checkpoint.journals.front().term; };
  const uint64_t old_term = get_journal_term();
  // No checkpoint follows the one that cuts the journal.
  set.set_delay_function([&, old_term](const OperationInfo& operation) {
    const bool is_checkpoint = operation.first_block * kBlockSize < set.get_cluster().get_layout().journal_offset;
    return operation.is_write() && is_checkpoint ? Duration(get_journal_term() == old_term ? 1ms : 1min) : Duration();
  });
  set.call(set.get_controller().accept_journal_loss()).IgnoreError();
  ASSERT_TRUE(set.get_scheduler().run_until([&] { return get_journal_term() != old_term; }, 10s));
  set.run_for(5ms);
  set.crash_controller();
  set.set_delay_function(nullptr);
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.discard_pending_writes();
  set.restart_controller();
  EXPECT_FALSE(set.get_status().is_catalog_damaged);
  EXPECT_EQ(set.get_status().volume_count, 1);
}

TEST_F(AcceptedJournalLossTest, ConsentCoversOnlyTheRecordsThatWereMissing) {
  write_and_destage(0);
  const Fragments first_fragments = std::exchange(data_fragments, {});
  intent_fragments.clear();
  write_and_destage(kStripeBlockCount);
  const Fragments second_fragments = intent_fragments;
  write_each_stripe();
  lose_record(first_fragments);
  for (const auto& [disk, header_block] : second_fragments) disk->get_media().flip_bits(header_block + 1);
  const Status status = set.call(set.get_controller().accept_journal_loss());
  EXPECT_NE(status.message().find("records are also missing in journal"), std::string::npos) << status;
  set.run_for(1s);
  ASSERT_EQ(set.get_status().state, SetState::kUnavailable);
  EXPECT_NE(set.get_status().reason.find("records are also missing in journal"), std::string::npos)
      << set.get_status().reason;
  accept_loss();
  expect_readable_from(1);
}

}  // namespace
}  // namespace ecvol::simulator
