// Rows of the checksum log that have more than p losses.
#include <gtest/gtest.h>

#include "engine/checksum/checksum_block.h"
#include "simulator/checksum_area.h"
#include "simulator/discard_bad_blocks.h"
#include "simulator/edit_checkpoint.h"
#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

void flip_bit(TestSet& set, const Layout& layout, uint32_t member, uint64_t row) {
  set.get_disk(member).get_media().flip_bits(layout.get_row_offset(row) / kBlockSize);
}

TEST(LogDamageTest, FlippedBitBesideTwoDeadDisksLosesNoBlockOfAVolume) {
  TestSet set(disable_log_replication(make_cluster_options(4, 2)));
  set.create_full_volume();
  set.run_for(200ms);
  set.crash_controller();
  const Superblock superblock = *read_superblock(set.get_disk(0));
  const Layout& layout = superblock.layout;
  std::vector<uint64_t> rows = list_log_rows(superblock);
  std::erase_if(rows, [&](uint64_t row) { return layout.get_position(row, 0) >= layout.data_count; });
  ASSERT_FALSE(rows.empty());
  flip_bit(set, layout, 0, rows.front());
  for (const uint32_t member : {1, 2}) set.get_disk(member).power_off();
  set.restart_and_accept_checksum_loss();
  for (const uint32_t member : {1, 2}) set.replace_member(member);
  set.wait_for_state(SetState::kHealthy);
  EXPECT_EQ(discard_bad_blocks(set).discarded_row_count, 0);
  ASSERT_EQ(set.get_status().bad_block_count, 0);
  set.complete_scrub();
  set.verify_set();
}

TEST(LogDamageTest, BlocksThatNothingVerifiesAreListedBeforeARebuild) {
  TestSet set(disable_log_replication(make_cluster_options(4, 2)));
  VolumeModel& volume = set.create_full_volume();
  set.run_for(200ms);
  set.crash_controller();
  const Superblock superblock = *read_superblock(set.get_disk(0));
  const Layout& layout = superblock.layout;
  const uint64_t row = list_log_rows(superblock).front();
  flip_bit(set, layout, layout.get_member(row, 0), row);
  for (const uint32_t position : {1, 2}) set.get_disk(layout.get_member(row, position)).power_off();
  set.restart_and_accept_checksum_loss();
  ASSERT_FALSE(set.read_blocks(volume, 0).ok());
  EXPECT_EQ(set.call(set.get_controller().list_bad_blocks(SIZE_MAX))->size(), volume.size / kBlockSize);
  EXPECT_EQ(set.call(set.get_controller().list_bad_blocks(5))->size(), 5);
  set.get_disk(layout.get_member(row, 1)).power_on();
  set.wait_for_member_state(layout.get_member(row, 1), MemberState::kInSync);
  set.verify_volumes();
  EXPECT_EQ(set.call(set.get_controller().list_bad_blocks(SIZE_MAX))->size(), 0);
}

ClusterOptions make_replication_options(bool replicates_log_rows = true) {
  ClusterOptions options = make_cluster_options(4, 2);
  options.engine.replicates_log_rows = replicates_log_rows;
  options.format.checksum_table->has_replica_extents = true;
  return options;
}

void expect_unrelated_block_after_log_damage(bool is_row_replicated) {
  TestSet set(make_replication_options(is_row_replicated));
  for (const uint32_t member : {1, 2}) set.remove_member(member);
  VolumeModel& volume = set.create_full_volume();
  set.require_ok(set.write_blocks(volume, 0));
  set.wait_until_destaged();
  set.crash_controller();
  const Superblock superblock = *read_superblock(set.get_disk(0));
  flip_bit(set, superblock.layout, 0, list_log_rows(superblock).front());
  for (const uint32_t member : {1, 2}) set.get_disk(member).power_on();
  set.restart_and_accept_checksum_loss();
  set.wait_for_state(SetState::kHealthy);
  ASSERT_EQ(set.read_blocks(volume, 64), Status()) << "the unrelated block is unreadable";
  set.complete_scrub();
  set.restart_controller();
  set.verify_set();
}

TEST(LogDamageTest, LostRowFailsNoBlockThatItDoesNotDescribe) {
  expect_unrelated_block_after_log_damage(true);
}

TEST(LogDamageTest, LostFullRowFailsNoBlockThatItDoesNotDescribe) {
  expect_unrelated_block_after_log_damage(false);
}

// The checkpoint then has no terms of the log's rows, like one of format version 4.
void remove_log_terms(TestSet& set) {
  for (SimulatedDisk& disk : set.get_cluster().get_disks())
    edit_checkpoint(set, disk, [](Checkpoint& checkpoint) { checkpoint.checksums.log_terms.clear(); });
}

TEST(LogDamageTest, ReplicatedRowOfAnUnknownTermNeedsTwoMembers) {
  for (const uint32_t intact_position : {1, 4, 6}) {
    TestSet set(make_replication_options());
    VolumeModel& volume = set.create_full_volume();
    set.require_ok(set.write_blocks(volume, 0));
    set.wait_until_destaged();
    set.crash_controller();
    remove_log_terms(set);
    const Superblock superblock = *read_superblock(set.get_disk(0));
    const Layout& layout = superblock.layout;
    const uint64_t row = list_log_rows(superblock).front();
    for (const uint32_t position : layout.get_all_members()) {
      if (position != 2 && position != intact_position) flip_bit(set, layout, layout.get_member(row, position), row);
    }
    set.restart_controller();
    set.run_for(2s);
    const bool has_second_member = intact_position < layout.get_member_count();
    EXPECT_EQ(set.get_scheduler().get_counters()["event.checksums_complete"], has_second_member ? 0 : 1)
        << "recomputations with intact_position=" << intact_position;
    set.verify_volumes();
  }
}

// A term that crashed before its checkpoint wrote the same records to the newest row, and one disk lost the next write.
void expect_complete_log_with_stale_block(uint32_t stale_term, uint32_t stale_position, uint32_t dead_position) {
  TestSet set(make_cluster_options(3, 2));
  VolumeModel& volume = set.create_full_volume();
  while (set.get_status().term < 4) set.restart_controller();
  set.require_ok(set.write_blocks(volume, 0));
  set.wait_until_destaged();
  set.crash_controller();
  remove_log_terms(set);
  const Superblock superblock = *read_superblock(set.get_disk(0));
  const Layout& layout = superblock.layout;
  const uint64_t row = list_log_rows(superblock).front();
  const uint64_t block_index = layout.get_row_offset(row) / kBlockSize;
  DiskMedia& media = set.get_disk(layout.get_member(row, stale_position)).get_media();
  const Block block = Block::copy_from(get_content(media.get_block(block_index)));
  const WriteVersion write_version = read_write_version(block.data());
  ASSERT_EQ(write_version.term, 4);
  write_block_header({row, stale_position}, {stale_term, write_version.serial},
                     superblock.checkpoint.checksums.header_masks, block.data());
  media.overwrite_block(block_index, block);
  set.get_disk(layout.get_member(row, dead_position)).power_off();
  set.restart_controller();
  set.run_for(2s);
  EXPECT_EQ(set.get_status().checksums.state, ChecksumState::kComplete);
  EXPECT_EQ(set.get_scheduler().get_counters()["event.checksums_lost"], 0);
  set.verify_volumes();
}

// A CRC is linear, so for some terms and coefficients, the block that is decoded from the stale one has a valid CRC.
TEST(LogDamageTest, StaleBlockOfAnEarlierTermBesideADeadMemberLosesNoChecksums) {
  for (const uint32_t stale_term : {1, 2, 3}) {
    for (const uint32_t stale_position : BitMask::make_prefix(3)) {
      for (const uint32_t dead_position : BitMask::make_prefix(3) - BitMask::make_single(stale_position)) {
        SCOPED_TRACE(
            fmt::format("stale_term={} stale_position={} dead_position={}", stale_term, stale_position, dead_position));
        expect_complete_log_with_stale_block(stale_term, stale_position, dead_position);
      }
    }
  }
}

TEST(LogDamageTest, DistrustMakesNoLossFinal) {
  TestSet set(disable_log_replication(make_cluster_options(4, 2)));
  VolumeModel& volume = set.create_full_volume();
  // Each write gets a log row of its own.
  for (uint64_t block = 0; block < 4; ++block) {
    ASSERT_TRUE(set.write_blocks(volume, block * 16).ok());
    set.wait_until_destaged();
  }
  set.crash_controller();
  const Superblock superblock = *read_superblock(set.get_disk(0));
  const Layout& layout = superblock.layout;
  const std::vector<uint64_t> rows = list_log_rows(superblock);
  const uint32_t member = layout.get_member(rows[0], 1);
  for (const uint64_t row : std::span(rows).first(4)) flip_bit(set, layout, member, row);
  for (const uint32_t distance : {1, 2}) set.get_disk((member + distance) % 6).power_off();
  set.restart_and_accept_checksum_loss();
  for (const uint32_t distance : {1, 2}) set.replace_member((member + distance) % 6);
  set.wait_for_state(SetState::kHealthy);
  EXPECT_GT(set.get_status().members[member].checksum_error_count, 1);
  EXPECT_GT(set.get_scheduler().get_counters()["event.checksums_lost"], 0);
  // The blocks stay bad only while nothing confirms them and their member is distrusted.
  EXPECT_GT(set.get_status().bad_block_count, 0);
  const DiscardProgress early_progress = discard_bad_blocks(set);
  EXPECT_EQ(early_progress.discarded_row_count, 0);
  // The count includes the catalog's rows until its repair has rewritten them.
  const uint64_t volume_row_count = volume.size / kBlockSize / layout.data_count;
  EXPECT_GE(early_progress.distrusted_row_count, volume_row_count);
  EXPECT_GT(set.get_status().bad_block_count, 0);
  // A scrub cannot verify these rows, so it changes nothing.
  set.complete_scrub();
  EXPECT_EQ(discard_bad_blocks(set).distrusted_row_count, volume_row_count);
  EXPECT_EQ(discard_bad_blocks(set, "", DistrustedBlockChoice::kBelieve).discarded_row_count, 0);
  EXPECT_EQ(set.get_status().bad_block_count, 0);
  set.verify_set();
}

TEST(LogDamageTest, DistrustOutlastsTheRecomputationAndARestart) {
  TestSet set(disable_log_replication(make_cluster_options(4, 2)));
  VolumeModel& volume = set.create_full_volume();
  set.crash_controller();
  const Layout layout = read_superblock(set.get_disk(0))->layout;
  for (uint64_t row = layout.get_first_volume_extent() * layout.get_extent_row_count(); row < layout.get_row_count();
       ++row) {
    flip_bit(set, layout, 0, row);
  }
  for (const uint32_t member : {1, 2}) set.get_disk(member).power_off();
  set.restart_and_accept_checksum_loss();
  for (const uint32_t member : {1, 2}) set.replace_member(member);
  set.wait_until([](const SetStatus& status) {
    return status.state == SetState::kHealthy && status.checksums.state == ChecksumState::kComplete;
  });
  set.run_for(100ms);
  set.restart_controller();
  EXPECT_TRUE(read_superblock(set.get_disk(0))->checkpoint.checksums.distrusted_members.contains(0));
  discard_bad_blocks(set);
  // The tenant fails the run at a wrong answer.
  for (uint64_t block = 0; block < volume.size / kBlockSize; ++block) set.read_blocks(volume, block).IgnoreError();
}

// The window first counts the second dead disk as unreachable, and then finds that its replacement lacks the row.
TEST(LogDamageTest, ShortMediaErrorsDuringATakeoverLoseNoChecksums) {
  TestSet set(disable_log_replication(make_cluster_options(4, 2)));
  set.create_full_volume();
  set.run_for(200ms);
  set.crash_controller();
  const Superblock superblock = *read_superblock(set.get_disk(0));
  const uint64_t disk_block = superblock.layout.get_row_offset(list_log_rows(superblock).front()) / kBlockSize;
  const EngineOptions& options = set.get_cluster().get_options().engine;
  for (const uint32_t member : {0, 1, 2}) {
    set.get_disk(member).add_read_fault(disk_block, 1,
                                        {.duration = options.lease_duration + 5 * options.absence_timeout / 2});
  }
  set.restart_controller();
  set.wait_until([](const SetStatus& status) { return status.checksums.state == ChecksumState::kComplete; });
  EXPECT_GT(set.get_status().counters.at("media_errors"), 0);
  EXPECT_EQ(set.get_scheduler().get_counters()["event.checksums_lost"], 0);
  set.verify_set();
}

TEST(LogDamageTest, RowsThatNeverHadEntriesNeedNoSpareBlockAfterTheLossOfALogRow) {
  TestSet set(disable_log_replication(remove_checksums(make_cluster_options(4, 2))));
  for (const uint32_t member : {4, 5}) set.remove_member(member);
  set.get_cluster().upgrade_controllers({.block_row_count = 16, .region_row_count = 2, .step_region_count = 4});
  set.restart_controller();
  set.wait_until([](const SetStatus& status) { return status.checksums.state == ChecksumState::kComputing; });
  set.fill_volume(set.create_volume("volume", 16 * kBlockSize));
  set.wait_until_destaged();
  set.crash_controller();
  const Superblock superblock = *read_superblock(set.get_disk(0));
  for (const uint32_t member : {0, 1, 2}) flip_bit(set, superblock.layout, member, list_log_rows(superblock).at(0));
  set.restart_and_accept_checksum_loss();
  ASSERT_GT(set.get_scheduler().get_counters()["event.checksums_lost"], 0);
  set.verify_volumes();
  set.run_for(1s);
  set.restart_controller();
  EXPECT_EQ(set.get_status().checksums.state, ChecksumState::kComputing);
  EXPECT_EQ(set.call(set.get_controller().list_bad_blocks(SIZE_MAX))->size(), 0);
  set.verify_volumes();
  for (const uint32_t member : {4, 5}) set.replace_member(member);
  set.wait_until([](const SetStatus& status) { return status.checksums.state == ChecksumState::kComplete; });
  set.verify_set();
}

TEST(LogDamageTest, MediaErrorsDuringATakeoverDoNotDiscardTheLogOfAnUpgradedSet) {
  TestSet set(disable_log_replication(remove_checksums(make_cluster_options(4, 2))));
  // The computation waits for this member.
  set.remove_member(5);
  set.get_cluster().upgrade_controllers({.block_row_count = 16, .region_row_count = 2, .step_region_count = 4});
  set.restart_controller();
  set.wait_until([](const SetStatus& status) { return status.checksums.state == ChecksumState::kComputing; });
  VolumeModel& volume = set.create_volume("volume", 16 * kBlockSize);
  set.fill_volume(volume);
  set.wait_until_destaged();
  set.crash_controller();
  const Superblock superblock = *read_superblock(set.get_disk(0));
  ASSERT_EQ(superblock.checkpoint.checksums.uncovered_rows.get_count(), superblock.layout.get_row_count());
  const uint64_t disk_block = superblock.layout.get_row_offset(list_log_rows(superblock).at(0)) / kBlockSize;
  for (const uint32_t member : {0, 1, 2}) set.get_disk(member).add_read_fault(disk_block, 1, {.duration = 1s});
  set.restart_controller();
  EXPECT_GT(set.get_status().counters.at("media_errors"), 0);
  EXPECT_EQ(set.get_scheduler().get_counters()["event.checksums_lost"], 0);
  set.remove_member(4);
  set.verify_volumes();
}

TEST(LogDamageTest, RowThatBecomesUndecodableDuringItsWindowIsDiscarded) {
  TestSet set(4, 2);
  set.create_full_volume();
  set.run_for(200ms);
  const Superblock superblock = *read_superblock(set.get_disk(0));
  const Layout& layout = superblock.layout;
  const uint64_t row = list_log_rows(superblock).front();
  const uint64_t disk_block = layout.get_row_offset(row) / kBlockSize;
  const auto get_member = [&](uint32_t position) { return layout.get_member(row, position); };
  set.get_disk(get_member(2)).get_media().set_media_error(disk_block);
  bool is_row_requested = false;
  set.get_disk(get_member(3)).set_delay_function([&](const OperationInfo& operation) {
    const bool reads_row = operation.operation == DiskOperation::kRead && operation.first_block <= disk_block &&
                           disk_block < operation.first_block + operation.block_count;
    is_row_requested |= reads_row;
    return reads_row ? Duration(80ms) : Duration();
  });
  for (const uint32_t position : {0, 1}) set.remove_member(get_member(position));
  set.replace_member(get_member(0));
  ASSERT_TRUE(set.get_scheduler().run_until([&] { return is_row_requested; }, 10s));
  set.replace_member(get_member(1));
  set.wait_for_state(SetState::kHealthy);
  set.set_delay_function(nullptr);
  EXPECT_EQ(set.get_scheduler().get_counters()["event.data_lost"], 0);
  EXPECT_EQ(set.get_status().bad_block_count, 0);
  set.restart_controller();
  set.wait_until([](const SetStatus& status) { return status.checksums.state == ChecksumState::kComplete; });
  set.verify_set();
}

// A pass over the table takes many steps, so it ends after the checksums are recomputed.
ClusterOptions make_long_pass_options() {
  ClusterOptions options = make_cluster_options(4, 2);
  options.stripe_area_size = 2 * kMiB;
  options.format.checksum_table = {.block_row_count = 4, .region_row_count = 2, .step_region_count = 1};
  return options;
}

void wait_for_recomputation(TestSet& set) {
  for (const ChecksumState state : {ChecksumState::kRecomputing, ChecksumState::kComplete})
    set.wait_until([&](const SetStatus& status) { return status.checksums.state == state; });
}

TEST(LogDamageTest, ChecksumsAreCompleteOnlyWhenTheLogHasNoLostRow) {
  const ClusterOptions options = disable_log_replication(make_long_pass_options());
  TestSet set(options);
  VolumeModel& volume = set.create_volume("volume", kBlockSize);
  set.fill_volume(volume);
  set.wait_until_destaged();
  set.crash_controller();
  const Superblock superblock = *read_superblock(set.get_disk(0));
  const uint64_t row = list_log_rows(superblock).front();
  for (const uint32_t position : {0, 1, 2})
    flip_bit(set, superblock.layout, superblock.layout.get_member(row, position), row);
  set.restart_controller();
  wait_for_recomputation(set);
  set.run_for(options.engine.lease_duration);
  set.restart_controller();
  set.run_for(300ms);
  EXPECT_EQ(set.get_scheduler().get_counters()["event.checksums_lost"], 1);
  set.verify_set();
}

TEST(LogDamageTest, ChecksumsAreCompleteOnlyWhenTheLogHasNoWriteVersionOfALostRegion) {
  const ClusterOptions options = make_long_pass_options();
  TestSet set(options);
  VolumeModel& volume = set.create_volume("volume", kMiB);
  while (set.get_status().counters.at("merged_regions") < 8) set.fill_volume(volume);
  set.wait_until_destaged();
  set.run_for(2s);
  const Superblock superblock = *read_superblock(set.get_disk(0));
  const ChecksumGeometry& geometry = superblock.checkpoint.checksums.geometry;
  const uint64_t region =
      VolumeArea(set.get_cluster()).get_volume_rows().begin / geometry.get_region_span(superblock.layout) + 2;
  for (const uint32_t copy : {0, 1}) {
    const uint64_t row =
        geometry.get_array_row(superblock.layout, geometry.get_copy_table_row(superblock.layout, region, copy));
    for (const uint32_t position : {0, 1, 2})
      flip_bit(set, superblock.layout, superblock.layout.get_member(row, position), row);
  }
  ASSERT_EQ(set.call(set.get_controller().start_scrub(1)), Status());
  wait_for_recomputation(set);
  set.run_for(2 * options.engine.checkpoint_interval);
  set.restart_controller();
  set.complete_scrub();
  EXPECT_EQ(set.get_scheduler().get_counters()["event.checksums_lost"], 1);
  set.verify_set();
}

// The pass that replaces a discarded row frees little, so the next one needs a reserve of its own.
TEST(LogDamageTest, LogThatFillsDuringAnEarlyPassKeepsRoomForTheNextPass) {
  ClusterOptions options = disable_log_replication(make_cluster_options(4, 2));
  options.stripe_area_size = 2 * kMiB;
  options.format.checksum_table = {.block_row_count = 4, .region_row_count = 2, .step_region_count = 1};
  TestSet set(options);
  VolumeModel& volume = set.create_volume("volume", set.get_status().free_bytes);
  ASSERT_TRUE(set.write_blocks(volume, 0).ok());
  set.wait_until_destaged();
  set.run_for(200ms);
  const Superblock superblock = *read_superblock(set.get_disk(0));
  const uint64_t row = list_log_rows(superblock).front();
  for (const uint32_t position : {0, 1, 2})
    flip_bit(set, superblock.layout, superblock.layout.get_member(row, position), row);
  ASSERT_TRUE(set.call(set.get_controller().start_scrub(1)).ok());
  Scheduler& scheduler = set.get_scheduler();
  ASSERT_TRUE(scheduler.run_until([&] { return scheduler.get_counters()["event.checksums_lost"] != 0; }, 10s));
  // Tenants then append several log rows during each step.
  set.set_delay_function([](const OperationInfo& operation) {
    return operation.traffic_class == TrafficClass::kDestage ? Duration(15ms) : Duration();
  });
  set.start_load(2, 10ms);
  set.run_for(3s);
  EXPECT_EQ(set.stop_load().error_count, 0);
  set.set_delay_function(nullptr);
  set.verify_set();
}

}  // namespace
}  // namespace ecvol::simulator
