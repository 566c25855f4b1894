// A replaced disk stays usable until its replacement is complete (M13).
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulator/checksum_area.h"
#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

using testing::HasSubstr;

// The parameter is the seed.
class FormerDiskTest : public testing::TestWithParam<uint64_t> {
 protected:
  Controller& get_controller() { return set_.get_controller(); }

  // Each call changes other blocks, which are spread over the volume.
  void write_scattered_blocks() {
    for (uint64_t block = 7 * write_round_++; block < block_count_; block += block_count_ / 12 + 1)
      set_.require_ok(set_.write_blocks(volume_, block));
    set_.wait_until_destaged();
  }

  uint64_t get_checkpoint_bytes(uint32_t member) {
    return set_.get_status().members[member].rebuild.value().checkpoint_bytes;
  }

  // Waits until a quarter of the volume is rebuilt.
  void wait_for_progress(uint32_t member) {
    const RowRange rows = VolumeArea(cluster_).get_volume_rows();
    set_.wait_until([&](const SetStatus& status) {
      const auto& rebuild = status.members[member].rebuild;
      return rebuild && rebuild->checkpoint_bytes > (rows.begin + rows.get_count() / 4) * kBlockSize;
    });
  }

  void wait_for_disk(uint32_t member, SimulatedDisk& disk) {
    set_.wait_until([&](const SetStatus& status) {
      return status.members[member].address == cluster_.get_address(disk) && status.members[member].is_reachable;
    });
  }

  // Leaves the member's disk powered off, and its rebuild paused.
  SimulatedDisk& rebuild_partly(uint32_t member) {
    set_.remove_member(member);
    write_scattered_blocks();
    SimulatedDisk& replacement = set_.replace_member(member);
    wait_for_progress(member);
    set_.set_repairs_held(true);
    write_scattered_blocks();
    return replacement;
  }

  // Members 1 and 2 are absent. Member 3 fails during their rebuild, and then their disks return.
  void return_originals_in_outage() {
    SimulatedDisk& second_original = set_.get_disk(2);
    // Both rebuilds start together, so that neither ends before the third failure.
    set_.set_repairs_held(true);
    for (const uint32_t member : {1, 2}) set_.wait_for_session(set_.replace_member(member));
    set_.set_repairs_held(false);
    for (const uint32_t member : {1, 2}) wait_for_progress(member);
    set_.get_disk(3).power_off();
    set_.wait_for_state(SetState::kUnavailable);
    original_.power_on();
    second_original.power_on();
  }

  void verify_set_after_copies() {
    set_.set_repairs_held(false);
    set_.wait_until([](const SetStatus& status) {
      return std::ranges::all_of(status.members, [](const MemberStatus& member) {
        return member.state == MemberState::kInSync && member.incoming_address.empty();
      });
    });
    set_.verify_set();
  }

  TestSet set_{limit_rebuild_rate(make_cluster_options(3, 2, GetParam()), 2s)};
  Cluster& cluster_ = set_.get_cluster();
  const uint64_t block_count_ = set_.get_status().free_bytes / kBlockSize;
  VolumeModel& volume_ = set_.create_full_volume();
  SimulatedDisk& original_ = set_.get_disk(1);
  uint64_t write_round_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, FormerDiskTest, testing::Range<uint64_t>(1, 3));

TEST_P(FormerDiskTest, SetSurvivesAThirdFailureAfterTwoOriginalsHaveReturned) {
  // Both rebuilds start together, so that neither ends before the originals return.
  set_.set_repairs_held(true);
  for (const uint32_t member : {1, 2}) {
    set_.require_ok(set_.call(get_controller().add_spare(cluster_.add_disk())));
    set_.remove_member(member);
  }
  write_scattered_blocks();
  set_.wait_for_member_state(2, MemberState::kRebuilding);
  set_.set_repairs_held(false);
  wait_for_progress(2);
  set_.set_repairs_held(true);
  write_scattered_blocks();
  set_.restart_controller();
  for (const uint32_t member : {1, 2}) set_.get_disk(member).power_on();
  set_.set_repairs_held(false);
  for (const uint32_t member : {1, 2}) wait_for_disk(member, set_.get_disk(member));
  set_.wait_until([](const SetStatus& status) { return status.tolerated_failure_count == 2; });
  ASSERT_EQ(set_.get_status().members[2].address, cluster_.get_address(set_.get_disk(2)));
  set_.remove_member(3);
  write_scattered_blocks();
  set_.verify_volumes();
  set_.replace_member(3);
  verify_set_after_copies();
  for (const uint32_t member : {1, 2})
    EXPECT_NE(set_.get_status().members[member].address, cluster_.get_address(set_.get_disk(member)));
}

TEST_P(FormerDiskTest, OriginalsThatReturnAfterAThirdFailureEndTheOutage) {
  for (const uint32_t member : {1, 2}) set_.remove_member(member);
  return_originals_in_outage();
  set_.wait_until([](const SetStatus& status) { return status.tolerated_failure_count == 1; });
  set_.verify_volumes();
  set_.replace_member(3);
  verify_set_after_copies();
}

TEST_P(FormerDiskTest, OriginalRestoresTheBlocksThatItCouldNotReadBeforeItsReplacement) {
  const Home home = set_.find_home(volume_, 0);
  SimulatedDisk& original = set_.get_disk(home.member_index);
  const std::array absent_members = {(home.member_index + 3) % 5, (home.member_index + 4) % 5};
  for (const uint32_t member : absent_members) set_.remove_member(member);
  set_.fill_volume(volume_);
  set_.wait_until_destaged();
  original.add_read_fault(home.disk_block, 1, {});
  const auto has_bad_blocks = [](const SetStatus& status) { return status.bad_block_count != 0; };
  for (const uint32_t member : absent_members) set_.get_disk(member).power_on();
  set_.wait_until(has_bad_blocks);
  for (const uint32_t member : absent_members) set_.wait_for_member_state(member, MemberState::kInSync);
  set_.remove_member(home.member_index);
  set_.replace_member(home.member_index);
  set_.wait_for_member_state(home.member_index, MemberState::kInSync);
  set_.restart_controller();
  set_.run_for(200ms);
  ASSERT_EQ(set_.get_status().members[home.member_index].former_address, cluster_.get_address(original));
  original.clear_read_faults();
  original.power_on();
  set_.wait_until(std::not_fn(has_bad_blocks));
  set_.verify_set();
}

TEST_P(FormerDiskTest, RowsOfBothDisksOfAMemberAreReadableInAnOutage) {
  for (const uint32_t member : {1, 2}) set_.remove_member(member);
  // Only the replacements get these rows, and only the originals have the last ones.
  set_.require_ok(set_.write_blocks(volume_, 0, 8));
  set_.wait_until_destaged();
  return_originals_in_outage();
  // No disk of the two members becomes complete.
  set_.set_repairs_held(true);
  set_.run_for(1s);
  ASSERT_EQ(set_.get_scheduler().get_counters()["event.disk_restored"], 0);
  set_.verify_volumes();
  set_.get_disk(3).power_on();
  verify_set_after_copies();
}

TEST_P(FormerDiskTest, OriginalGetsEveryWriteThatItMissedAcrossCrashes) {
  rebuild_partly(1);
  set_.require_ok(set_.write_blocks(volume_, 3, 5));
  set_.crash_and_discard_caches();
  set_.restart_controller();
  write_scattered_blocks();
  set_.switch_to_former_disk(1, original_);
  set_.restart_controller();
  set_.require_ok(set_.call(get_controller().cancel_replacement(1)));
  set_.verify_volumes();
  EXPECT_EQ(set_.get_status().members[1].checksum_error_count, 0);
  verify_set_after_copies();
  EXPECT_EQ(set_.get_status().members[1].address, cluster_.get_address(original_));
}

TEST_P(FormerDiskTest, ReplacementKeepsItsCursorWhenTheOriginalReturnsAndFailsAgain) {
  SimulatedDisk& replacement = rebuild_partly(1);
  const uint64_t checkpoint_bytes = get_checkpoint_bytes(1);
  for (int round = 0; round < 2; ++round) {
    set_.switch_to_former_disk(1, original_);
    write_scattered_blocks();
    EXPECT_EQ(get_checkpoint_bytes(1), checkpoint_bytes);
    original_.power_off();
    wait_for_disk(1, replacement);
    EXPECT_EQ(get_checkpoint_bytes(1), checkpoint_bytes);
  }
  verify_set_after_copies();
}

TEST_P(FormerDiskTest, ReplacementGetsTheWritesThatAreQueuedForTheOriginal) {
  rebuild_partly(1);
  set_.require_ok(set_.call(get_controller().replace_disk(0, cluster_.add_disk(), {})));
  set_.switch_to_former_disk(1, original_);
  original_.set_delay_function([&](const OperationInfo& operation) {
    return operation.is_write() && set_.is_in_stripe_area(operation) ? Duration(30ms) : 0ns;
  });
  // More writes would fill half of the journal, and the original would be evicted with its queue.
  for (uint64_t block = 0; block < 48; block += 8) {
    set_.require_ok(set_.write_blocks(volume_, block, 8));
    set_.run_for(3ms);
  }
  set_.require_ok(set_.call(get_controller().cancel_replacement(0)));
  set_.wait_until_destaged();
  original_.set_delay_function({});
  verify_set_after_copies();
  EXPECT_EQ(set_.get_scheduler().get_counters()["event.checksum_error"], 0);
}

// The original holds journal segments from earlier in the same term.
TEST_P(FormerDiskTest, RecoveryFindsTheFragmentsOfAnOriginalThatHasReturned) {
  rebuild_partly(1);
  set_.switch_to_former_disk(1, original_);
  set_.require_ok(set_.call(get_controller().cancel_replacement(1)));
  set_.set_repairs_held(false);
  set_.wait_for_state(SetState::kHealthy);
  set_.set_delay_function([&](const OperationInfo& operation) {
    return operation.is_write() && set_.is_in_stripe_area(operation) ? Duration(30ms) : 0ns;
  });
  for (uint64_t block = 0; block < 20; ++block) set_.require_ok(set_.write_blocks(volume_, block));
  set_.crash_and_discard_caches();
  set_.set_delay_function({});
  for (const uint32_t member : {0, 2}) set_.get_disk(member).power_off();
  set_.restart_controller();
  set_.verify_volumes();
}

TEST_P(FormerDiskTest, OlderCopyOfTheOriginalIsNotUsed) {
  const DiskImage image = original_.get_media().copy_image();
  write_scattered_blocks();
  SimulatedDisk& replacement = rebuild_partly(1);
  original_.restore_image(image);
  original_.power_on();
  set_.run_for(2s);
  EXPECT_FALSE(set_.call(get_controller().set_disk_online(1, cluster_.get_address(original_))).ok());
  EXPECT_EQ(set_.get_status().members[1].address, cluster_.get_address(replacement));
  verify_set_after_copies();
}

TEST_P(FormerDiskTest, ReplacementOfTheWrongIndexNeedsConfirmationAndCanBeUndone) {
  set_.require_ok(set_.call(get_controller().set_disk_offline(1)));
  set_.remove_member(2);
  const std::string address = cluster_.add_disk();
  EXPECT_THAT(get_message(set_.call(get_controller().replace_disk(1, address, {.needs_confirmation = true}))),
              HasSubstr("member 1 is only offline, and member 2"));
  set_.require_ok(set_.call(get_controller().replace_disk(1, address, {})));
  wait_for_progress(1);
  write_scattered_blocks();
  ASSERT_EQ(set_.get_status().members[1].address, address);
  EXPECT_THAT(get_message(set_.call(get_controller().cancel_replacement(1, /*needs_confirmation=*/true))),
              HasSubstr("no further disk failure"));
  set_.require_ok(set_.call(get_controller().cancel_replacement(1)));
  set_.require_ok(set_.call(get_controller().set_disk_online(1, "")));
  set_.wait_for_member_state(1, MemberState::kInSync);
  EXPECT_EQ(set_.get_status().members[1].address, cluster_.get_address(original_));
  set_.require_ok(set_.call(get_controller().replace_disk(2, address, {.force = true, .needs_confirmation = true})));
  verify_set_after_copies();
}

// The crash takes the replacement's cursor back before the row, so the replay does not compute its witnessed parity.
TEST(FormerDiskCrashTest, OriginalGetsAParityThatTheReplayOmits) {
  ClusterOptions options = limit_rebuild_rate(make_cluster_options(3, 2), 2s);
  options.engine.destage_delay = {};
  options.engine.checkpoint_interval = 10ms;
  TestSet set(options);
  VolumeModel& volume = set.create_full_volume();
  SimulatedDisk& original = set.get_disk(1);
  const Layout layout = read_superblock(original)->layout;
  const uint64_t first_row = set.find_home(volume, 0).disk_block - layout.get_row_offset(0) / kBlockSize;
  set.remove_member(1);
  set.replace_member(1);
  const auto get_rebuild = [&] { return set.get_status().members[1].rebuild.value(); };
  uint64_t row = 0;
  while (row < first_row || layout.get_position(row, 1) < layout.data_count) {
    set.run_for(100us);
    const RebuildStatus rebuild = get_rebuild();
    if (rebuild.cursor_bytes > rebuild.checkpoint_bytes) row = rebuild.cursor_bytes / kBlockSize - 1;
  }
  set.require_ok(set.write_blocks(volume, layout.get_address({row, 0}) - layout.get_address({first_row, 0})));
  set.run_for(2ms);
  ASSERT_LE(get_rebuild().checkpoint_bytes, row * kBlockSize);
  set.restart_controller();
  original.power_on();
  set.wait_until([](const SetStatus& status) { return !status.members[1].incoming_address.empty(); });
  set.require_ok(set.call(set.get_controller().cancel_replacement(1)));
  set.verify_set();
}

}  // namespace
}  // namespace ecvol::simulator
