// Rebuild failures that other RAID implementations have had.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

constexpr uint64_t kSeedCount = 6;

uint64_t get_checkpoint_bytes(const SetStatus& status, uint32_t index) {
  const MemberStatus& member = status.members[index];
  return member.rebuild ? member.rebuild->checkpoint_bytes : 0;
}

void wait_for_half_rebuild(TestSet& set, uint32_t index) {
  const uint64_t half_size = set.get_cluster().get_layout().stripe_area_size / 2;
  set.wait_until([&](const SetStatus& status) { return get_checkpoint_bytes(status, index) >= half_size; });
}

SimulatedDisk::DelayFunction delay_home_writes(TestSet& set, TrafficClass traffic_class, Duration max_delay) {
  return [&set, traffic_class, max_delay](const OperationInfo& operation) {
    if (!operation.is_write() || operation.traffic_class != traffic_class || !set.is_in_stripe_area(operation)) {
      return Duration();
    }
    return set.get_scheduler().get_random().draw_duration(max_delay / 2, max_delay);
  };
}

TEST(RebuildTest, DegradedWriteInFlightAtTheStartReachesTheReplacement) {
  for (uint32_t index = 0; index < 5; ++index) {
    TestSet set(3, 2, index);
    VolumeModel& volume = set.create_full_volume();
    set.remove_member(index);
    for (uint32_t other = 0; other < 5; ++other) {
      set.get_disk(other).set_delay_function(delay_home_writes(set, TrafficClass::kDestage, 60ms));
    }
    for (const uint64_t block : {0, 3, 4, 9}) ASSERT_TRUE(set.write_blocks(volume, block).ok());
    set.run_for(10ms);
    set.replace_member(index);
    set.verify_set();
  }
}

TEST(RebuildTest, DelayedWindowNeverOverwritesNewerData) {
  for (uint64_t seed = 0; seed < 4 * kSeedCount; ++seed) {
    ClusterOptions options = make_cluster_options(2 + seed % 2, 1 + seed % 2, seed);
    options.stripe_area_size = 128 * kKiB;
    options.engine.destage_delay = {};
    TestSet set(options);
    set.create_full_volume();
    set.remove_member(1);
    set.start_load();
    set.replace_member(1).set_delay_function(delay_home_writes(set, TrafficClass::kBulk, 20ms));
    set.wait_for_state(SetState::kHealthy);
    EXPECT_EQ(set.stop_load().error_count, 0);
    set.verify_set();
  }
}

TEST(RebuildTest, CheckpointIsNeverAheadOfFlushedData) {
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    TestSet set(limit_rebuild_rate(make_cluster_options(3, 2, seed), 300ms));
    set.create_full_volume();
    set.remove_member(2);
    set.replace_member(2).set_delay_function([](const OperationInfo& operation) {
      return operation.operation == DiskOperation::kFlush ? Duration(15ms) : Duration();
    });
    while (set.get_status().members[2].rebuild) {
      set.run_for(set.get_scheduler().get_random().draw_duration(20ms, 60ms));
      const uint64_t checkpoint_bytes = get_checkpoint_bytes(set.get_status(), 2);
      set.crash_and_discard_caches();
      set.restart_controller();
      if (set.get_status().members[2].rebuild) EXPECT_GE(get_checkpoint_bytes(set.get_status(), 2), checkpoint_bytes);
    }
    set.verify_set();
  }
}

TEST(RebuildTest, ResumesAfterRestartWithLateDisks) {
  TestSet set(limit_rebuild_rate(make_cluster_options(4, 2), 2s));
  set.create_full_volume();
  set.remove_member(0);
  set.replace_member(0);
  wait_for_half_rebuild(set, 0);
  const uint64_t checkpoint_bytes = get_checkpoint_bytes(set.get_status(), 0);
  set.crash_controller();
  for (const uint32_t index : {0, 3}) set.get_disk(index).power_off();
  set.restart_controller();
  set.run_for(15s);
  for (const uint32_t index : {0, 3}) set.get_disk(index).power_on();
  set.wait_for_member_state(0, MemberState::kRebuilding);
  uint64_t decoded_bytes = 0;
  set.wait_until([&](const SetStatus& status) {
    const std::optional<RebuildStatus>& rebuild = status.members[0].rebuild;
    if (!rebuild) return true;
    EXPECT_GE(rebuild->checkpoint_bytes, checkpoint_bytes);
    decoded_bytes = rebuild->decoded_bytes;
    return false;
  });
  EXPECT_LE(decoded_bytes, set.get_cluster().get_layout().stripe_area_size - checkpoint_bytes);
  set.verify_set();
}

TEST(RebuildTest, FlappingDiskNeverRestartsTheRebuild) {
  for (const uint32_t flapping_index : {0, 1}) {
    TestSet set(limit_rebuild_rate(make_cluster_options(3, 2), 1s));
    set.create_full_volume();
    set.remove_member(0);
    set.replace_member(0);
    set.start_load();
    uint64_t checkpoint_bytes = 0;
    const auto is_cursor_at_end = [&] {
      const MemberStatus member = set.get_status().members[0];
      if (member.rebuild) return member.rebuild->checkpoint_bytes == member.rebuild->total_bytes;
      // A missing rebuild counts as complete only if the member was not given up.
      return member.state == MemberState::kInSync || member.state == MemberState::kCatchingUp;
    };
    for (int count = 0; count < 500 && !is_cursor_at_end(); ++count) {
      EXPECT_GE(get_checkpoint_bytes(set.get_status(), 0), checkpoint_bytes);
      checkpoint_bytes = get_checkpoint_bytes(set.get_status(), 0);
      set.get_disk(flapping_index).power_off();
      set.run_for(20ms);
      set.get_disk(flapping_index).power_on();
      set.run_for(100ms);
    }
    EXPECT_TRUE(is_cursor_at_end());
    // The last sample before the end shows that the cursor advanced while the disk was flapping.
    EXPECT_GE(checkpoint_bytes, set.get_cluster().get_layout().stripe_area_size / 2);
    EXPECT_EQ(set.stop_load().error_count, 0);
    set.verify_set();
  }
}

TEST(RebuildTest, SecondReplacementAtCompletionIsRebuiltToo) {
  for (const bool is_empty : {false, true}) {
    for (Duration delay = 0ms; delay < 30ms; delay += 3ms) {
      TestSet set(3, 2);
      if (!is_empty) set.create_full_volume();
      set.remove_member(1);
      set.remove_member(3);
      set.replace_member(1);
      set.run_for(delay);
      set.replace_member(3);
      set.wait_for_state(SetState::kHealthy);
      EXPECT_EQ(set.get_status().tolerated_failure_count, 2);
      set.verify_set();
    }
  }
}

TEST(RebuildTest, SecondFailureKeepsTheFirstCursor) {
  TestSet set(limit_rebuild_rate(make_cluster_options(4, 2), 1s));
  set.create_full_volume();
  set.remove_member(5);
  set.replace_member(5);
  set.start_load();
  wait_for_half_rebuild(set, 5);
  const uint64_t checkpoint_bytes = get_checkpoint_bytes(set.get_status(), 5);
  set.remove_member(2);
  set.replace_member(2);
  EXPECT_GE(get_checkpoint_bytes(set.get_status(), 5), checkpoint_bytes);
  set.wait_for_state(SetState::kHealthy);
  EXPECT_EQ(set.stop_load().error_count, 0);
  set.verify_set();
}

TEST(RebuildTest, ReplacementThatDiesOrFillsUpCanBeReplaced) {
  for (const bool is_full : {false, true}) {
    TestSet set(limit_rebuild_rate(make_cluster_options(2, 1), 500ms));
    set.create_full_volume();
    set.remove_member(1);
    SimulatedDisk& replacement = set.replace_member(1);
    set.start_load();
    wait_for_half_rebuild(set, 1);
    is_full ? replacement.set_full(true) : replacement.power_off();
    set.run_for(1s);
    EXPECT_NE(set.get_status().state, SetState::kHealthy);
    set.replace_member(1);
    EXPECT_EQ(set.stop_load().error_count, 0);
    set.verify_set();
  }
}

TEST(RebuildTest, CopyOfWorkingDiskNeverLowersRedundancy) {
  TestSet set(limit_rebuild_rate(make_cluster_options(3, 2), 300ms));
  set.create_full_volume();
  set.start_load();
  SimulatedDisk& old_disk = set.get_disk(2);
  const std::string address = set.get_cluster().get_address(set.replace_member(2));
  set.wait_until([&](const SetStatus& status) {
    EXPECT_EQ(status.tolerated_failure_count, 2) << describe_status(status);
    return status.members[2].address == address;
  });
  old_disk.power_off();
  EXPECT_EQ(set.stop_load().error_count, 0);
  set.verify_set();
}

TEST(RebuildTest, CopyThatIsOlderThanTheSpareTimeoutResumesAfterARestartOfItsTarget) {
  TestSet set(limit_rebuild_rate(make_cluster_options(3, 2), 2s));
  set.create_full_volume();
  SimulatedDisk& target = set.replace_member(2);
  set.run_for(2 * set.get_cluster().get_options().engine.spare_timeout);
  target.power_off();
  set.run_for(50ms);
  target.power_on();
  set.run_for(1700ms);
  EXPECT_EQ(set.get_status().members[2].address, set.get_cluster().get_address(target));
  set.verify_set();
}

TEST(RebuildTest, TargetThatStartsAfterAnEmptyDiskOnItsAddressKeepsItsProgress) {
  for (const bool is_copy : {false, true}) {
    SCOPED_TRACE(fmt::format("is_copy={}", is_copy));
    TestSet set(limit_rebuild_rate(make_cluster_options(4, 3), 2s));
    set.create_full_volume();
    set.require_ok(set.call(set.get_controller().set_disk_offline(5)));
    SimulatedDisk& empty_disk = set.get_disk(5);
    empty_disk.restore_image({});
    if (!is_copy) set.remove_member(1);
    SimulatedDisk& target = set.replace_member(1);
    set.run_for(500ms);
    for (SimulatedDisk* disk : {&target, &empty_disk}) disk->power_off();
    set.get_cluster().swap_addresses(target, empty_disk);
    empty_disk.power_on();
    set.run_for(set.get_cluster().get_options().engine.absence_timeout / 2);
    target.power_on();
    const std::string address = set.get_cluster().get_address(target);
    set.wait_until([&](const SetStatus& status) {
      return status.counters.at("empty_disks") != 0 ||
             (status.members[1].state == MemberState::kInSync && status.members[1].address == address);
    });
    ASSERT_EQ(set.get_status().counters.at("empty_disks"), 0);
    set.replace_member(5);
    set.verify_set();
  }
}

TEST(RebuildTest, SpareReplacesAbsentDiskAfterTheTimeout) {
  TestSet set(3, 2);
  set.create_full_volume();
  const std::string address = set.get_cluster().add_disk();
  ASSERT_TRUE(set.call(set.get_controller().add_spare(address)).ok());
  set.restart_controller();
  set.remove_member(4);
  set.run_for(set.get_cluster().get_options().engine.spare_timeout / 2);
  EXPECT_EQ(set.get_status().spare_addresses, std::vector{address});
  set.wait_for_state(SetState::kHealthy);
  EXPECT_EQ(set.get_status().members[4].address, address);
  EXPECT_TRUE(set.get_status().spare_addresses.empty());
  set.remove_member(0);
  set.remove_member(1);
  set.verify_volumes();
}

// The times are virtual, so the limits do not depend on the machine.
TEST(RebuildTest, NeitherTenantsNorRebuildStarve) {
  ClusterOptions options = make_cluster_options(4, 2);
  options.stripe_area_size = 3 * kMiB;
  options.format.max_volume_count = 300;
  options.format.extent_stripe_count = 1;
  options.engine.pacer = {.min_bytes_per_second = 10'000'000, .latency_goal = 1us};
  TestSet set(options);
  for (int index = 0; index < 300; ++index) {
    set.fill_volume(set.create_volume(fmt::format("volume{}", index), set.get_status().extent_bytes));
  }
  set.remove_member(3);
  set.start_load(8, {});
  set.replace_member(3);
  const TimePoint start_time = set.get_scheduler().get_time();
  set.wait_for_state(SetState::kHealthy);
  const double floor_seconds = static_cast<double>(options.stripe_area_size) / 10'000'000;
  EXPECT_LT(to_seconds(set.get_scheduler().get_time() - start_time), 1.5 * floor_seconds);
  const TestSet::LoadReport report = set.stop_load();
  EXPECT_EQ(report.error_count, 0);
  EXPECT_LT(report.max_latency, options.engine.absence_timeout);
  set.verify_set();
}

TEST(RebuildTest, WaitsForUnreachableSurvivorsAndMarksNothingBad) {
  TestSet set(limit_rebuild_rate(make_cluster_options(3, 2), 300ms));
  set.create_full_volume();
  for (const uint32_t index : {0, 1}) set.remove_member(index);
  for (const uint32_t index : {0, 1}) set.replace_member(index);
  set.get_disk(2).power_off();
  set.run_for(1s);
  EXPECT_EQ(set.get_status().bad_block_count, 0);
  set.get_disk(2).power_on();
  set.verify_set();
}

TEST(RebuildTest, WidestGeometryReplacesDeadAndWorkingDisks) {
  ClusterOptions options = make_cluster_options(28, 4);
  options.stripe_area_size = 128 * kKiB;
  TestSet set(options);
  set.create_full_volume();
  set.start_load();
  for (const uint32_t index : {0, 30, 31}) set.get_disk(index).power_off();
  for (const uint32_t index : {0, 30, 31, 29}) set.replace_member(index);
  set.restart_controller();
  set.verify_set();
}

TEST(RebuildTest, CaughtUpRowsAreDurable) {
  // Without checksums no window is streamed.
  for (const ClusterOptions& options : {make_cluster_options(3, 2), remove_checksums(make_cluster_options(3, 2))}) {
    TestSet set(options);
    set.create_full_volume();
    set.remove_member(0);
    set.start_load();
    set.run_for(20ms);
    set.stop_load();
    set.wait_until_destaged();
    set.get_disk(0).power_on();
    set.wait_for_state(SetState::kHealthy);
    set.crash_and_discard_caches();
    set.restart_controller();
    set.verify_volumes();
    EXPECT_EQ(set.get_status().members[0].checksum_error_count, 0);
    set.verify_set();
  }
}

TEST(RebuildTest, ScrubStartsDuringTheSwitchToACopy) {
  TestSet set(limit_rebuild_rate(make_cluster_options(2, 1), 200ms));
  set.create_full_volume();
  set.replace_member(0);
  set.get_disk(1).set_delay_function([](const OperationInfo&) { return Duration(15ms); });
  set.wait_until([](const SetStatus& status) { return status.counters.at("completed_copies") == 1; });
  set.get_disk(1).set_delay_function(nullptr);
  ASSERT_EQ(set.get_status().state, SetState::kRebuilding);
  ASSERT_EQ(set.get_status().members[0].state, MemberState::kInSync);
  set.complete_scrub();
  set.verify_set();
}

TEST(RebuildTest, DiskThatDiesDuringTheSwitchToACopyLeavesTheSetInService) {
  for (const auto& [data_count, parity_count] : {std::pair{2U, 1U}, {4U, 2U}}) {
    TestSet set(limit_rebuild_rate(make_cluster_options(data_count, parity_count), 200ms));
    VolumeModel& volume = set.create_full_volume();
    if (parity_count == 2) set.remove_member(2);
    set.replace_member(0);
    // Member 1 dies before the checkpoint of the switch reaches it.
    set.get_disk(1).set_delay_function([](const OperationInfo&) { return Duration(15ms); });
    set.wait_until([](const SetStatus& status) { return status.counters.at("completed_copies") == 1; });
    set.get_disk(1).power_off();
    const uint64_t term = set.get_status().term;
    set.run_for(200ms);
    EXPECT_EQ(set.get_status().term, term);
    ASSERT_EQ(set.get_status().state, SetState::kDegraded) << describe_status(set.get_status());
    set.fill_volume(volume);
    set.restart_controller();
    set.verify_volumes();
    set.get_disk(1).set_delay_function(nullptr);
    for (const uint32_t index : {1, 2}) set.get_disk(index).power_on();
    set.verify_set();
  }
}

TEST(RebuildTest, CatchUpClearsNoMarkOfARowThatItDidNotWrite) {
  for (uint64_t seed = 0; seed < 6; ++seed) {
    ClusterOptions options = limit_rebuild_rate(make_cluster_options(3, 2, seed), 1s);
    options.separate_destage_thread_count = 1;
    TestSet set(options);
    VolumeModel& volume = set.create_full_volume();
    const uint64_t block_count = volume.size / kBlockSize;
    DiskMedia& media = set.get_disk(0).get_media();
    std::vector<Home> homes;
    for (uint64_t block = 1; block < block_count; block += 2) homes.push_back(set.find_home(volume, block));
    for (const Home& home : homes) {
      if (home.member_index == 0) media.set_media_error(home.disk_block);
    }
    // Member 0 gets bad blocks in the odd rows, and misses writes to the even rows.
    set.verify_volumes();
    set.remove_member(0);
    for (uint64_t block = 0; block < block_count; block += 2) set.require_ok(set.write_blocks(volume, block));
    set.wait_until_destaged();
    set.get_disk(0).power_on();
    set.wait_for_member_state(0, MemberState::kCatchingUp);

    // Freeing removes the marks of the bad blocks. A catch-up window leaves those rows out, and is still unsettled when
    // the home writer omits the zeroing and marks them dirty.
    set.get_node().executors[2]->set_post_delay(15ms);
    set.get_disk(0).set_delay_function([](const OperationInfo& operation) {
      return operation.is_write() && is_superblock_offset(operation.first_block * kBlockSize) ? Duration(20ms)
                                                                                              : Duration();
    });
    set.get_node().open_volumes.clear();
    set.require_ok(set.call(set.get_controller().delete_volume(volume.name)));
    set.wait_until(
        [](const SetStatus& status) { return status.state == SetState::kHealthy && status.freeing_bytes == 0; });
    EXPECT_EQ(media.count_media_errors(), 0) << "seed " << seed;
  }
}

TEST(RebuildTest, OldDiskConfirmsASwitchThatWasBuiltDuringALongStall) {
  ClusterOptions options = limit_rebuild_rate(make_cluster_options(2, 1), 1s);
  // The sessions outlast the stall, during which a checkpoint is built every 15 ms.
  options.engine.absence_timeout = 10s;
  TestSet set(options);
  VolumeModel& volume = set.create_full_volume();
  set.replace_member(0);
  for (const uint32_t index : {1, 2}) {
    set.get_disk(index).set_delay_function([](const OperationInfo& operation) {
      return operation.is_write() && is_superblock_offset(operation.first_block * kBlockSize) ? Duration(3s)
                                                                                              : Duration();
    });
  }
  // More than 32 uncommitted checkpoints precede the one of the switch, and more than 32 follow it.
  set.run_for(600ms);
  ASSERT_EQ(set.get_status().counters.at("completed_copies"), 0);
  set.run_for(1s);
  ASSERT_EQ(set.get_status().counters.at("completed_copies"), 1);
  set.run_for(600ms);
  set.set_delay_function(nullptr);
  set.get_disk(1).power_off();
  set.run_for(2s);
  ASSERT_EQ(set.get_status().state, SetState::kDegraded) << describe_status(set.get_status());
  set.fill_volume(volume);
  set.get_disk(1).power_on();
  set.verify_set();
}

// Otherwise the window reads the old block, and the destage omits the new one because the row is beyond the cursor.
TEST(RebuildTest, WindowWaitsForTheDestageThatHoldsItsRow) {
  TestSet set(4, 2);
  VolumeModel& volume = set.create_full_volume();
  const Home home = set.find_home(volume, 0);
  set.require_ok(set.call(set.get_controller().set_rebuild_paused(true)));
  set.remove_member(home.member_index);
  set.replace_member(home.member_index);
  set.wait_until_destaged();
  bool is_destage_reading = false;
  set.set_delay_function([&](const OperationInfo& operation) {
    if (home.disk_block - operation.first_block >= operation.block_count) return 0ms;
    if (operation.traffic_class == TrafficClass::kBulk) return operation.is_write() ? 80ms : 0ms;
    is_destage_reading |= !operation.is_write();
    return operation.is_write() ? 0ms : 40ms;
  });
  set.require_ok(set.write_blocks(volume, 0));
  ASSERT_TRUE(set.get_scheduler().run_until([&] { return is_destage_reading; }, 1s));
  set.require_ok(set.call(set.get_controller().set_rebuild_paused(false)));
  set.wait_for_state(SetState::kHealthy);
  set.set_delay_function(nullptr);
  set.complete_scrub();
  EXPECT_EQ(set.get_status().members[home.member_index].checksum_error_count, 0);
  set.verify_set();
}

TEST(RebuildTest, CatchUpKeepsTheMarkOfARowThatWaitsForAnAbsentMember) {
  ClusterOptions options = make_cluster_options(4, 2);
  options.stripe_area_size = 8 * kMiB;
  TestSet set(options);
  VolumeModel& volume = set.create_full_volume();
  const uint64_t disk_block = set.find_home(volume, 0).disk_block;
  set.remove_member(0);
  set.fill_volume(volume);
  set.wait_until_destaged();
  set.remove_member(1);
  // The windows have grown to several rows by then.
  set.get_disk(2).add_read_fault(disk_block + 2001, 1, {});
  set.get_disk(0).power_on();
  set.run_for(1s);
  EXPECT_EQ(set.get_status().members[0].dirty_bytes, kBlockSize);
  set.get_disk(1).power_on();
  set.wait_for_state(SetState::kHealthy);
  set.complete_scrub();
  EXPECT_EQ(set.get_status().members[0].checksum_error_count, 0);
  set.verify_set();
}

TEST(RebuildTest, TermOutlastsARebuildBesideAStandby) {
  TestSet set(limit_rebuild_rate(make_cluster_options(4, 2), 10s));
  set.create_full_volume();
  set.get_cluster().start_controller();
  const uint64_t term = set.get_status().term;
  set.start_load(1, 50ms);
  set.remove_member(0);
  set.replace_member(0);
  set.wait_for_state(SetState::kHealthy);
  EXPECT_EQ(set.stop_load().error_count, 0);
  EXPECT_EQ(set.get_status().term, term);
}

TEST(RebuildTest, TermOutlastsTheEndOfACatchUp) {
  TestSet set(4, 2);
  set.create_full_volume();
  const uint64_t term = set.get_status().term;
  set.start_load();
  set.remove_member(0);
  set.run_for(100ms);
  set.get_disk(0).power_on();
  set.wait_for_state(SetState::kHealthy);
  set.run_for(100ms);
  ASSERT_EQ(set.get_scheduler().get_counters()["event.member_in_sync"], 1);
  EXPECT_EQ(set.stop_load().error_count, 0);
  EXPECT_EQ(set.get_status().term, term);
}

}  // namespace
}  // namespace ecvol::simulator
