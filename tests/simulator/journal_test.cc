// What the journals and the dirty-row log guarantee, and their limits.
#include <gtest/gtest.h>

#include "engine/journal/fragment.h"
#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

void delay_data_records(TestSet& set, Duration delay) {
  set.set_delay_function(
      [&set, delay](const OperationInfo& operation) { return set.is_data_record_write(operation) ? delay : 0ns; });
}

// Acknowledged writes stay in the journal only.
ClusterOptions postpone_destage(ClusterOptions options) {
  options.engine.destage_delay = 2s;
  options.engine.min_hedge_delay = 50ms;
  return options;
}

TEST(JournalTest, RecordAfterGapIsNeverReplayed) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    TestSet set(postpone_destage(make_cluster_options(3, 2, seed)));
    VolumeModel& volume = seed % 2 == 0 ? set.create_full_volume() : set.create_volume("new", 8 * kBlockSize);
    ASSERT_TRUE(set.write_blocks(volume, 1).ok());
    delay_data_records(set, 60s);
    set.start_request(volume, {RequestType::kWrite, 2 * kBlockSize, kBlockSize});
    set.run_for(3ms);
    delay_data_records(set, {});
    const auto third_result = set.start_request(volume, {RequestType::kWrite, 3 * kBlockSize, kBlockSize});
    set.run_for(5ms);
    EXPECT_FALSE(third_result->has_value());
    set.restart_controller();
    set.verify_volumes();
    ASSERT_TRUE(set.write_blocks(volume, 4).ok());
    set.restart_controller();
    set.verify_set();
  }
}

TEST(JournalTest, FullJournalSlowsWritesWithoutErrors) {
  ClusterOptions options = make_cluster_options(2, 1);
  options.format.segment_count = 64;
  options.stripe_area_size = 2 * kMiB;
  options.engine.io_timeout = 4500ms;
  TestSet set(options);
  VolumeModel& volume = set.create_full_volume();
  set.set_delay_function([](const OperationInfo& operation) {
    return operation.traffic_class == TrafficClass::kDestage ? Duration(3ms) : Duration();
  });
  // Several times the journal's size is submitted at once.
  const uint64_t length = options.format.max_request_size;
  const uint64_t request_count = 4 * set.get_cluster().get_layout().journal_size / length;
  std::vector<std::shared_ptr<std::optional<Status>>> results;
  results.reserve(request_count);
  for (uint64_t index = 0; index < request_count; ++index) {
    results.push_back(
        set.start_request(volume, {RequestType::kWrite, index % (volume.size / length) * length, length}));
  }
  set.start_load();
  set.run_for(200ms);
  EXPECT_EQ(set.stop_load().error_count, 0);
  for (const auto& result : results) EXPECT_EQ(result->value(), Status());
  set.restart_controller();
  set.verify_set();
}

// No write supersedes another, so only the destage can free a segment.
TEST(JournalTest, FullJournalOfDistinctBlocksLeavesSpaceForTheDestage) {
  ClusterOptions options = make_cluster_options(2, 1);
  options.format.segment_count = 64;
  options.stripe_area_size = 8 * kMiB;
  options.engine.io_timeout = 4500ms;
  TestSet set(options);
  VolumeModel& volume = set.create_full_volume();
  set.set_delay_function([](const OperationInfo& operation) {
    return operation.traffic_class == TrafficClass::kDestage ? Duration(3ms) : Duration();
  });
  std::vector<std::shared_ptr<std::optional<Status>>> results;
  results.reserve(volume.size / kBlockSize);
  for (uint64_t offset = 0; offset < volume.size; offset += kBlockSize)
    results.push_back(set.start_request(volume, {RequestType::kWrite, offset, kBlockSize}));
  set.wait_until([&](const SetStatus&) { return results.back()->has_value(); });
  EXPECT_GT(set.get_status().counters.at("journal_space_waits"), 0);
  set.stop_load();
  for (const auto& result : results) ASSERT_EQ(result->value(), Status());
}

TEST(JournalTest, JournalThatCannotBeTrimmedFailsWritesAndRecovers) {
  for (const bool is_restarted : {false, true}) {
    TestSet set(3, 2);
    VolumeModel& volume = set.create_full_volume();
    set.set_repairs_held(true);
    for (const uint32_t index : {0, 1}) {
      set.remove_member(index);
      set.replace_member(index);
    }
    // A third member cannot be recorded as absent, so the destage waits for it.
    set.get_disk(2).power_off();
    ASSERT_TRUE(set.write_blocks(volume, 256, 30).ok());
    Status status;
    for (uint64_t count = 0; count < 2000 && status.ok(); ++count)
      status = set.write_blocks(volume, count % 8 * 32, 32);
    EXPECT_EQ(status.code(), ErrorCode::kUnavailable);
    if (is_restarted) set.crash_controller();
    set.get_disk(2).power_on();
    if (is_restarted) set.restart_controller();
    set.wait_until_destaged();
    set.set_repairs_held(false);
    set.verify_set();
  }
}

TEST(JournalTest, DirtyRowLogOverflowLosesNoRow) {
  for (const bool is_restarted : {false, true}) {
    ClusterOptions options = make_cluster_options(2, 1);
    options.format.state_log_size = kBlockSize;
    options.stripe_area_size = 32 * kMiB;
    TestSet set(options);
    set.create_volume("volume", set.get_status().free_bytes);
    set.remove_member(1);
    set.start_load(8, 500us);
    set.wait_until([](const SetStatus& status) { return status.counters.at("state_log_overflows") > 0; });
    EXPECT_EQ(set.stop_load().error_count, 0);
    if (is_restarted) set.restart_controller();
    set.get_disk(1).power_on();
    set.verify_set();
  }
}

TEST(JournalTest, LongZeroingKeepsItsOrderWithLaterWrites) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    TestSet set(2, 1, seed);
    VolumeModel& volume = set.create_full_volume();
    set.start_request(volume, {RequestType::kWriteZeroes, 0, volume.size});
    set.run_for(30us);
    ASSERT_TRUE(set.write_blocks(volume, volume.size / kBlockSize - 1).ok());
    set.verify_set();
  }
}

TEST(JournalTest, SlowDiskDoesNotHoldTheTailsUntilWritesFail) {
  ClusterOptions options = make_cluster_options(3, 2);
  options.engine.max_journal_bytes = 512 * kKiB;
  TestSet set(options);
  set.create_full_volume();
  set.get_disk(1).set_delay_function([&](const OperationInfo&) { return options.engine.absence_timeout * 9 / 10; });
  set.start_load(8);
  set.run_for(2s);
  EXPECT_EQ(set.stop_load().error_count, 0);
  set.get_disk(1).set_delay_function(nullptr);
  set.verify_set();
}

TEST(JournalTest, AcknowledgedWriteSurvivesLosingTheFastestDisks) {
  for (const std::vector<uint32_t>& lost_members : enumerate_subsets(5, 2)) {
    TestSet set(postpone_destage(make_cluster_options(3, 2)));
    VolumeModel& volume = set.create_volume("volume", kBlockSize);
    ASSERT_TRUE(set.write_blocks(volume, 0).ok());
    delay_data_records(set, 20ms);
    for (const uint32_t index : lost_members) set.get_disk(index).set_delay_function(nullptr);
    ASSERT_TRUE(set.write_blocks(volume, 0).ok());
    set.crash_and_discard_caches();
    for (const uint32_t index : lost_members) set.get_disk(index).power_off();
    set.restart_controller();
    set.verify_volumes();
  }
}

TEST(JournalTest, HomeWritesWaitForTheIntent) {
  TestSet set(3, 2);
  VolumeModel& volume = set.create_full_volume();
  set.set_delay_function([&](const OperationInfo& operation) {
    const bool is_intent =
        operation.is_write() && operation.traffic_class == TrafficClass::kDestage && !set.is_in_stripe_area(operation);
    return is_intent ? Duration(40ms) : Duration();
  });
  uint64_t home_write_count = 0;
  uint64_t checksum_write_count = 0;
  set.get_cluster().add_observer([&](SimulatedDisk&, const OperationInfo& operation) {
    if (operation.is_write() && set.is_in_stripe_area(operation))
      ++(set.is_in_volume_area(operation) ? home_write_count : checksum_write_count);
  });
  ASSERT_TRUE(set.write_blocks(volume, 0).ok());
  set.run_for(40ms);
  EXPECT_EQ(home_write_count, 0);
  EXPECT_EQ(checksum_write_count, 0);
  set.wait_until_destaged();
  EXPECT_EQ(home_write_count, 3);
  EXPECT_EQ(checksum_write_count, 5);
}

TEST(JournalTest, DecodedReadThatSpansADestageUsesOneVersionOfTheRow) {
  for (const uint32_t member_distance : {1, 2}) {
    TestSet set(2, 1);
    VolumeModel& volume = set.create_full_volume();
    const uint32_t absent_index = set.find_home(volume, 0).member_index;
    set.remove_member(absent_index);
    // One source of the decode is read before the row's other data block is destaged, and the other source after it.
    SimulatedDisk& slow_disk = set.get_disk((absent_index + member_distance) % 3);
    slow_disk.set_delay_function(
        [&](const OperationInfo& operation) { return set.is_in_stripe_area(operation) ? Duration(60ms) : 0ns; });
    const auto result = set.start_request(volume, {RequestType::kRead, 0, kBlockSize});
    set.run_for(5ms);
    ASSERT_FALSE(result->has_value());
    slow_disk.set_delay_function(nullptr);
    ASSERT_TRUE(set.write_blocks(volume, set.get_cluster().get_options().format.strip_size / kBlockSize).ok());
    set.run_for(100ms);
    EXPECT_EQ(*result, Status());
  }
}

TEST(JournalTest, CopyOfDiskWithTheCurrentCheckpointMissesNoTrimmedWrite) {
  // Checksums would reveal the missing write.
  for (const ClusterOptions& options : {make_cluster_options(2, 1), remove_checksums(make_cluster_options(2, 1))}) {
    TestSet set(options);
    VolumeModel& volume = set.create_full_volume();
    SimulatedDisk& disk = set.get_disk(set.find_home(volume, 0).member_index);
    // The other members commit checkpoints while this one flushes home writes and confirms none.
    disk.set_delay_function([](const OperationInfo& operation) {
      return operation.is_write() && is_superblock_offset(operation.first_block * kBlockSize) ? Duration(80ms)
                                                                                              : Duration();
    });
    set.run_for(20ms);
    const DiskImage image = disk.get_media().copy_image();
    ASSERT_TRUE(set.write_blocks(volume, 0).ok());
    set.run_for(40ms);
    set.crash_controller();
    disk.set_delay_function(nullptr);
    disk.restore_image(image);
    set.restart_controller();
    set.verify_set();
  }
}

TEST(JournalTest, RecoveredRecordIsRedundantBeforeItIsRead) {
  for (uint32_t index = 0; index < 3; ++index) {
    TestSet set(postpone_destage(make_cluster_options(2, 1)));
    VolumeModel& volume = set.create_volume("volume", kBlockSize);
    ASSERT_TRUE(set.write_blocks(volume, 0).ok());
    // At most one member gets a fragment, which is enough to recover the record.
    delay_data_records(set, 60s);
    set.get_disk(index).set_delay_function(nullptr);
    set.start_request(volume, {RequestType::kWrite, 0, kBlockSize});
    set.run_for(5ms);
    set.set_delay_function(nullptr);
    set.restart_controller();
    set.verify_volumes();
    set.crash_controller();
    set.get_disk(index).power_off();
    set.restart_controller();
    set.verify_volumes();
  }
}

TEST(JournalTest, TenantDataThatLooksLikeAFragmentIsNotReplayed) {
  TestSet set(postpone_destage(make_cluster_options(2, 1)));
  VolumeModel& volume = set.create_volume("volume", kBlockSize);
  ASSERT_TRUE(set.write_blocks(volume, 0).ok());
  std::vector<std::pair<SimulatedDisk*, uint64_t>> fragments;
  set.get_cluster().add_observer([&](SimulatedDisk& disk, const OperationInfo& operation) {
    if (set.is_data_record_write(operation)) fragments.emplace_back(&disk, operation.first_block);
  });
  ASSERT_TRUE(set.write_blocks(volume, 0).ok());
  set.crash_controller();

  // What follows the fragment is a payload from the segment's previous use. A tenant can know all but the nonce.
  const auto [disk, first_block] = fragments.at(0);
  DiskMedia& media = disk->get_media();
  const Superblock superblock = *read_superblock(*disk);
  const KeyedHash hash(superblock.checkpoint.hash_secret);
  FragmentHeader header = *decode_fragment_header(hash, media.get_block(first_block), superblock.disk_uuid,
                                                  first_block * kBlockSize, superblock.layout);
  const Block payload = Block::get_zero_block();
  ++header.group;
  ++header.records[0].sequence;
  ++header.position.segment_nonce;
  header.payload_checksum = compute_payload_checksum(hash, {&payload, 1});
  media.write_block(first_block + 2,
                    encode_fragment_header(hash, header, superblock.disk_uuid, (first_block + 2) * kBlockSize), 0,
                    /*is_torn=*/false);
  media.write_block(first_block + 3, payload, 0, /*is_torn=*/false);
  set.restart_controller();
  set.verify_volumes();
}

TEST(JournalTest, RecoveryWaitsWhileAReplacementHidesMissingFragments) {
  for (uint32_t index = 0; index < 3; ++index) {
    TestSet set(postpone_destage(make_cluster_options(2, 1)));
    VolumeModel& volume = set.create_volume("volume", kBlockSize);
    ASSERT_TRUE(set.write_blocks(volume, 0).ok());
    set.wait_until_destaged();
    // No other record shows that this one existed.
    ASSERT_TRUE(set.write_blocks(volume, 0).ok());
    set.remove_member(index);
    set.replace_member(index);
    set.run_for(30ms);
    set.crash_controller();
    set.get_disk((index + 1) % 3).power_off();
    set.start_controller();
    set.run_for(1s);
    EXPECT_EQ(set.get_status().state, SetState::kUnavailable);
    set.get_disk((index + 1) % 3).power_on();
    set.verify_set();
  }
}

TEST(JournalTest, ReadOfUnresolvedWriteFails) {
  TestSet set(3, 2);
  VolumeModel& volume = set.create_full_volume();
  delay_data_records(set, 60s);
  EXPECT_EQ(set.write_blocks(volume, 0).code(), ErrorCode::kUnavailable);
  EXPECT_EQ(set.read_blocks(volume, 0).code(), ErrorCode::kUnavailable);
  delay_data_records(set, {});
  set.run_for(500ms);
  set.verify_set();
}

TEST(JournalTest, SegmentWithAnOutstandingWriteIsNotReused) {
  TestSet set(3, 2);
  set.create_full_volume();
  // The late fragments are sent again, so their records are trimmed while they are outstanding.
  set.get_disk(0).set_delay_function([&](const OperationInfo& operation) {
    return set.is_data_record_write(operation) ? Duration(80ms) : Duration();
  });
  set.start_load();
  set.run_for(1s);
  EXPECT_EQ(set.stop_load().error_count, 0);
  set.verify_set();
}

// The tenant fails the run if the block reads as old and then as new.
TEST(JournalTest, ReadWaitsForAFailedWriteThatMayStillCommit) {
  TestSet set(2, 1);
  VolumeModel& volume = set.create_full_volume();
  set.set_delay_function(
      [&](const OperationInfo& operation) { return set.is_data_record_write(operation) ? 60ms : 0ms; });
  const auto result = set.start_request(volume, {RequestType::kWrite, 0, kBlockSize});
  set.run_for(5ms);
  for (const uint32_t member : {0, 1}) set.get_disk(member).power_off();
  ASSERT_TRUE(set.get_scheduler().run_until([&] { return result->has_value(); }, 1s));
  ASSERT_NE(*result, Status());
  for (const uint32_t member : {0, 1}) set.get_disk(member).power_on();
  set.wait_until(is_serving);
  for (int count = 0; count < 20; ++count) {
    set.require_ok(set.read_blocks(volume, 0));
    set.run_for(10ms);
  }
  set.set_delay_function(nullptr);
  set.verify_set();
}

TEST(JournalTest, FirstWriteToAnExtentWaitsForItsMapping) {
  for (uint64_t seed = 0; seed < 6; ++seed) {
    TestSet set(postpone_destage(make_cluster_options(2, 1, seed)));
    VolumeModel& volume = set.create_volume("volume", kBlockSize);
    uint32_t fragment_count = 0;
    set.set_delay_function([&](const OperationInfo& operation) {
      return set.is_data_record_write(operation) && ++fragment_count <= 3 ? Duration(30ms) : Duration();
    });
    ASSERT_TRUE(set.write_blocks(volume, 0).ok());
    set.crash_controller();
    for (uint32_t index = 0; index < 3; ++index) set.get_disk(index).power_off();
    for (uint32_t index = 0; index < 3; ++index) set.get_disk(index).power_on();
    set.restart_controller();
    set.verify_volumes();
  }
}

TEST(JournalTest, ExtentsOfADeletedVolumeReadAsZeros) {
  for (const bool is_restarted : {false, true}) {
    TestSet set(postpone_destage(make_cluster_options(2, 1)));
    const uint64_t size = set.get_status().free_bytes;
    VolumeModel& old_volume = set.get_tenant().add_volume("old", size);
    ASSERT_TRUE(set.call(set.get_controller().create_volume("old", size)).ok());
    set.fill_volume(old_volume);
    set.get_node().open_volumes.clear();
    ASSERT_TRUE(set.call(set.get_controller().delete_volume("old")).ok());
    if (is_restarted) set.restart_controller();
    set.wait_until([&](const SetStatus& status) { return status.free_bytes == size; });
    VolumeModel& volume = set.create_volume("new", size);
    for (uint64_t offset = 0; offset < size; offset += set.get_status().extent_bytes) {
      ASSERT_TRUE(set.write_blocks(volume, offset / kBlockSize).ok());
    }
    set.verify_set();
  }
}

TEST(JournalTest, ReusedExtentShowsNoOldRowsWhileTheIntentThreadLags) {
  ClusterOptions options = postpone_destage(make_cluster_options(2, 1));
  // The last thread gets the volume lane's intents and no home writer.
  options.separate_destage_thread_count = 2;
  TestSet set(options);
  const uint64_t size = set.get_status().free_bytes;
  VolumeModel& old_volume = set.get_tenant().add_volume("old", size);
  ASSERT_TRUE(set.call(set.get_controller().create_volume("old", size)).ok());
  const uint64_t extent_block_count = set.get_status().extent_bytes / kBlockSize;
  for (uint64_t block = 0; block < size / kBlockSize; block += extent_block_count)
    ASSERT_TRUE(set.write_blocks(old_volume, block).ok());
  set.get_node().open_volumes.clear();
  set.get_node().executors.back()->set_post_delay(200ms);
  ASSERT_TRUE(set.call(set.get_controller().delete_volume("old")).ok());
  set.wait_until([&](const SetStatus& status) { return status.free_bytes == size; });
  VolumeModel& volume = set.create_volume("new", size);
  for (uint64_t block = 0; block < size / kBlockSize; block += extent_block_count) {
    ASSERT_TRUE(set.write_blocks(volume, block + 1).ok());
    ASSERT_TRUE(set.read_blocks(volume, block).ok());
  }
}

TEST(JournalTest, DiskThatAnswersABatchOneBlockAtATimeIsNotSilent) {
  ClusterOptions options = make_cluster_options(2, 1);
  options.engine.destage_delay = 50ms;
  TestSet set(options);
  VolumeModel& volume = set.create_full_volume();
  // With this member lost, no other one is left out for its lag.
  ASSERT_TRUE(set.call(set.get_controller().set_disk_offline(2)).ok());
  const uint64_t disconnect_count = set.get_status().counters.at("disconnects");
  // Three home writes take longer than the absence timeout.
  const uint64_t first_home_block = read_superblock(set.get_disk(0))->layout.get_row_offset(0) / kBlockSize;
  TimePoint end_time;
  set.get_disk(0).set_delay_function([&](const OperationInfo& operation) {
    if (operation.operation != DiskOperation::kWrite || operation.first_block < first_home_block) return Duration();
    const TimePoint now = set.get_cluster().get_scheduler().get_time();
    end_time = std::max(end_time, now) + options.engine.absence_timeout * 45 / 100;
    return end_time - now;
  });
  const uint64_t stripe_block_count = 2 * options.format.strip_size / kBlockSize;
  for (uint64_t index = 0; index < 9; ++index) ASSERT_TRUE(set.write_blocks(volume, index * stripe_block_count).ok());
  set.wait_until_destaged();
  EXPECT_EQ(set.get_status().counters.at("disconnects"), disconnect_count);
}

TEST(JournalTest, DiskThatReconnectsButNeverAnswersAHomeWriteIsLeftOut) {
  TestSet set(make_cluster_options(2, 1));
  VolumeModel& volume = set.create_full_volume();
  const uint64_t first_home_block = read_superblock(set.get_disk(0))->layout.get_row_offset(0) / kBlockSize;
  set.get_disk(0).set_delay_function([=](const OperationInfo& operation) {
    return operation.is_write() && operation.first_block >= first_home_block ? Duration(1min) : Duration();
  });
  set.fill_volume(volume);
  set.wait_until([](const SetStatus& status) { return status.destage_backlog_bytes == 0; });
  EXPECT_GE(set.get_status().counters.at("evictions"), 1);
}

TEST(JournalTest, DeletingManyVolumesEvictsNoDiskThatZeroesSlowly) {
  constexpr uint64_t kVolumeCount = 12;
  ClusterOptions options = make_cluster_options(2, 1);
  options.stripe_area_size = (kVolumeCount + 2) * 32 * kMiB;
  options.format.extent_stripe_count = 32 * kMiB / options.format.strip_size;
  TestSet set(options);
  const uint64_t free_bytes = set.get_status().free_bytes;
  for (uint64_t index = 0; index < kVolumeCount; ++index)
    ASSERT_TRUE(set.write_blocks(set.create_volume(std::to_string(index), kBlockSize), 0).ok());
  set.get_node().open_volumes.clear();
  set.get_disk(0).set_delay_function([](const OperationInfo& operation) {
    return operation.operation == DiskOperation::kWriteZeroes ? Duration(40ms) : Duration();
  });
  for (uint64_t index = 0; index < kVolumeCount; ++index)
    ASSERT_TRUE(set.call(set.get_controller().delete_volume(std::to_string(index))).ok());
  set.wait_until([&](const SetStatus& status) { return status.free_bytes == free_bytes; });
  EXPECT_EQ(set.get_status().counters.at("evictions"), 0);
}

}  // namespace
}  // namespace ecvol::simulator
