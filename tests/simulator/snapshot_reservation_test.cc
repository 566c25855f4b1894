// A snapshot expires only with the operator's consent, and fails no write of a tenant (N13).
#include "engine/volume/received_volume.h"
#include "simulator/snapshot_set.h"

namespace ecvol::simulator {
namespace {

constexpr uint64_t kExtentSize = SnapshotSet::kExtentSize;
constexpr uint32_t kJobCreator = 7;

class SnapshotReservationTest : public testing::Test {
 protected:
  Status create_snapshot(const std::string& name, uint32_t creator = kOperatorCreator) {
    return set_.call(set_.get_controller().create_snapshots(name, {volume_.name}, 1, creator));
  }
  Status set_reserve(std::optional<uint64_t> size) {
    return set_.call(set_.get_controller().set_snapshot_reserve(volume_.name, size));
  }
  Status set_received(bool is_received) {
    return set_.call(set_.get_controller().update_volume_attributes(volume_.name, [=](VolumeInfo& info) {
      info.attributes.erase(kReceivedAttribute);
      if (is_received) info.attributes[kReceivedAttribute] = kReceivedBackupValue;
      return Status();
    }));
  }
  VolumeModel& receive_backup(const std::string& name) {
    VolumeModel& snapshot = set_.create_snapshot(volume_, name);
    const uint64_t nonce = set_.get_info(volume_).snapshots.back().nonce;
    const uint64_t size = set_.get_info(volume_).size_bytes;
    set_.require_ok(set_.call(
        set_.get_controller().name_received_snapshot(volume_.name, nonce, {name + ".new", nonce, kJobCreator, size})));
    set_.require_ok(
        set_.call(set_.get_controller().name_received_snapshot(volume_.name, nonce, {name, nonce, kJobCreator, size})));
    return snapshot;
  }
  VolumeModel& leave_free_extents(uint64_t extent_count) {
    set_.wait_until_freed();
    VolumeModel& filler = set_.create_volume("filler", set_.get_status().free_bytes - extent_count * kExtentSize);
    set_.fill_volume(filler);
    return filler;
  }
  // The first key block of the log is slow, and has the key of each of the written blocks.
  void overwrite_after_takeover() {
    set_.wait_until_destaged();
    const Home home = set_.find_key_blocks().front();
    set_.set_delay_function([home](const OperationInfo& info) {
      return !info.is_write() && info.first_block <= home.disk_block &&
                     home.disk_block < info.first_block + info.block_count
                 ? Duration(50ms)
                 : Duration();
    });
    set_.restart_controller();
    set_.require_ok(set_.write_blocks(volume_, 0, 15));
    set_.set_delay_function(nullptr);
  }
  void expect_no_expiry() {
    EXPECT_EQ(set_.get_status().expired_snapshot_count, 0);
    EXPECT_EQ(set_.get_status().unprotected_volume_count, 0);
    set_.verify_set();
  }

  SnapshotSet set_;
  VolumeModel& volume_ = set_.volume;
};

TEST_F(SnapshotReservationTest, SnapshotsSurviveOverwritesAndTrimsInAFullSet) {
  set_.create_snapshot(volume_, "old");
  set_.fill_volume(volume_);
  set_.create_snapshot(volume_, "new");
  leave_free_extents(0);
  set_.require_ok(set_.write_blocks(volume_, 7, 40));
  set_.restart_controller();
  set_.require_ok(set_.send_request(volume_, {RequestType::kWriteZeroes, 0, volume_.size}));
  set_.fill_volume(volume_);
  expect_no_expiry();
}

TEST_F(SnapshotReservationTest, CreationIsRefusedWithoutSpaceForAnOverwrite) {
  leave_free_extents(6);
  expect_error(create_snapshot("s"), ErrorCode::kResourceExhausted, "needs 448.00 KiB more, and 384.00 KiB are free");
  EXPECT_EQ(set_.get_status().free_bytes, 6 * kExtentSize);
  set_.require_ok(set_reserve(0));
  set_.restart_controller();
  set_.create_snapshot(volume_, "s");
  expect_error(set_reserve(std::nullopt), ErrorCode::kResourceExhausted, "no space");
  EXPECT_TRUE(set_.get_info(volume_).has_snapshot_reserve);
}

TEST_F(SnapshotReservationTest, OnlyExtentsWithDataAtTheCutAreReserved) {
  VolumeModel& sparse = set_.create_volume("sparse", 20 * kExtentSize);
  set_.require_ok(set_.write_blocks(sparse, 0, SnapshotSet::kExtentBlockCount));
  set_.create_snapshot(sparse, "s");
  EXPECT_EQ(set_.get_info(sparse).snapshot_space_bytes, 2 * kExtentSize);
  leave_free_extents(0);
  set_.fill_volume(sparse);
  set_.restart_controller();
  set_.fill_volume(sparse);
  expect_no_expiry();
}

TEST_F(SnapshotReservationTest, CloneReservesItsTemplatesExtents) {
  set_.require_ok(set_.freeze_volume(volume_));
  VolumeModel& clone = set_.clone_volume(volume_, "clone");
  set_.create_snapshots("s", {&volume_, &clone});
  EXPECT_EQ(set_.get_info(volume_).snapshot_space_bytes, kExtentSize);
  leave_free_extents(0);
  set_.fill_volume(clone);
  expect_no_expiry();
}

TEST_F(SnapshotReservationTest, ExtentsAllocatedDuringTheCreationAreReservedOrRefuseIt) {
  VolumeModel& sparse = set_.create_volume("sparse", 4 * kExtentSize);
  set_.require_ok(set_.delete_snapshot(set_.create_snapshot(sparse, "first")));
  leave_free_extents(1);
  set_.delay_checkpoints(20ms);
  const SnapshotSet::PendingStatus creation =
      set_.start_operation(set_.get_controller().create_snapshots("s", {"sparse"}, 1));
  set_.run_for(5ms);
  set_.require_ok(set_.write_blocks(sparse, 0, 3 * SnapshotSet::kExtentBlockCount));
  expect_error(set_.wait_for_status(creation), ErrorCode::kResourceExhausted, "no space");
  set_.wait_until_freed();
  EXPECT_EQ(set_.get_status().free_bytes, kExtentSize);
}

TEST_F(SnapshotReservationTest, CrashDuringACreationUnderLoadTakesNoReservation) {
  VolumeModel& other = set_.create_volume("other", SnapshotSet::kVolumeSize);
  set_.fill_volume(other);
  set_.create_snapshots("first", {&volume_, &other});
  leave_free_extents(1);
  set_.delay_checkpoints(10ms);
  set_.start_operation(set_.get_controller().create_snapshots("second", {volume_.name}, 1));
  set_.start_write(volume_, 0, 64);
  set_.wait_until([](const SetStatus& status) { return status.snapshot_bytes >= 3 * kExtentSize; });
  set_.run_for(15ms);
  set_.crash_controller();
  set_.set_delay_function(nullptr);
  set_.restart_controller();
  ASSERT_EQ(set_.get_info(volume_).snapshots.size(), 1);
  set_.run_for(100ms);
  for (VolumeModel* volume : {&volume_, &other}) set_.fill_volume(*volume);
  expect_no_expiry();
}

TEST_F(SnapshotReservationTest, RollbackNeedsNoFurtherSpace) {
  VolumeModel& snapshot = set_.create_snapshot(volume_, "old");
  set_.fill_volume(volume_);
  set_.create_snapshot(volume_, "new");
  set_.require_ok(set_.write_blocks(volume_, 0, 17));
  leave_free_extents(0);
  set_.get_node().open_volumes.erase(volume_.name);
  Result<uint64_t> remaining_size = 1;
  while (remaining_size.value_or(0) != 0)
    remaining_size = set_.call(set_.get_controller().roll_back_volumes("old", {volume_.name}));
  set_.require_ok(remaining_size.status());
  volume_.first_write_after_rollback = volume_.history.roll_back(snapshot.history);
  expect_no_expiry();
}

TEST_F(SnapshotReservationTest, TemporarySnapshotOfABackupReservesNothingAndExpires) {
  leave_free_extents(1);
  set_.require_ok(create_snapshot("nightly", kJobCreator));
  set_.fill_volume(volume_);
  EXPECT_TRUE(set_.get_info(volume_).snapshots.at(0).is_expired);
}

TEST_F(SnapshotReservationTest, OnlyTheTemporarySnapshotBeforeAProtectedOneExpires) {
  VolumeModel& other = set_.create_volume("other", SnapshotSet::kVolumeSize);
  set_.fill_volume(other);
  set_.require_ok(set_.call(set_.get_controller().create_snapshots("nightly", {"other", "volume"}, 1, kJobCreator)));
  set_.fill_volume(volume_);
  VolumeModel& snapshot = set_.create_snapshot(volume_, "s");
  leave_free_extents(0);
  set_.fill_volume(other);
  set_.fill_volume(volume_);
  EXPECT_TRUE(set_.get_info(volume_).snapshots.at(0).is_expired);
  set_.require_ok(set_.read_blocks(snapshot, 0, 16));
  set_.verify_set();
}

TEST_F(SnapshotReservationTest, BackupNeedsOnlyTheSpaceOfItsSendAndNeverExpires) {
  set_.require_ok(set_reserve(0));
  set_.require_ok(set_received(true));
  receive_backup("first");
  leave_free_extents(4);
  const auto reserve_send_space = [&](uint64_t block_count) {
    return set_.call(set_.get_controller().reserve_send_space(volume_.name, block_count)).value();
  };
  EXPECT_EQ(reserve_send_space(96), 3 * kExtentSize);
  EXPECT_EQ(set_.get_status().free_bytes, 4 * kExtentSize);
  ASSERT_EQ(reserve_send_space(44), 0);
  set_.restart_controller();
  set_.create_volume("rest", kExtentSize);
  EXPECT_EQ(set_.get_status().free_bytes, 0);
  set_.require_ok(set_.write_blocks(volume_, 0, 44));
  receive_backup("second");
  expect_error(set_received(false), ErrorCode::kResourceExhausted, "no space");
  set_.get_cluster().suspend_reply_bound_until(kNoDeadline);
  EXPECT_FALSE(set_.write_blocks(volume_, 0, 64).ok());
  expect_no_expiry();
}

TEST_F(SnapshotReservationTest, BackupIsProtectedDespiteAReserveOnceAGuestUsesItsVolume) {
  set_.require_ok(set_reserve(kExtentSize));
  set_.require_ok(set_received(true));
  receive_backup("first");
  set_.require_ok(set_received(false));
  leave_free_extents(0);
  set_.fill_volume(volume_);
  expect_no_expiry();
}

// A write that precedes the load of the keys would save its blocks again.
TEST_F(SnapshotReservationTest, TakeoversInAFullSetWasteNoReservedSpace) {
  set_.create_snapshot(volume_, "s");
  leave_free_extents(0);
  set_.require_ok(set_.write_blocks(volume_, 0, 64));
  for (int takeover_count = 0; takeover_count < 3; ++takeover_count) overwrite_after_takeover();
  set_.fill_volume(volume_);
  EXPECT_EQ(set_.get_info(volume_).snapshot_bytes, 7 * kExtentSize);
  expect_no_expiry();
}

TEST_F(SnapshotReservationTest, TakeoversSpendNoExplicitReserve) {
  VolumeModel& other = set_.create_volume("other", kExtentSize);
  set_.fill_volume(other);
  set_.require_ok(set_reserve(8 * kExtentSize));
  set_.create_snapshot(volume_, "s");
  set_.require_ok(set_.write_blocks(volume_, 0, 64));
  overwrite_after_takeover();
  set_.wait_until([](const SetStatus& status) { return status.snapshot_space_bytes > 8 * kExtentSize; });
  set_.fill_volume(volume_);
  set_.create_snapshot(volume_, "later");
  set_.restart_controller();
  set_.require_ok(set_.call(set_.get_controller().create_snapshots("nightly", {other.name}, 1, kJobCreator)));
  leave_free_extents(0);
  ASSERT_GT(set_.get_info(volume_).snapshot_bytes, 8 * kExtentSize);
  set_.fill_volume(other);
  EXPECT_FALSE(set_.get_info(volume_).snapshots.at(0).is_expired);
  set_.verify_set();
}

// The parameters are the log's extent whose keys are unreadable at the takeover, of which the last has a single key,
// and whether the volume has an explicit reserve.
class UnreadableKeysInAFullSetTest : public SnapshotReservationTest,
                                     public testing::WithParamInterface<std::tuple<size_t, bool>> {
 protected:
  UnreadableKeysInAFullSetTest() {
    if (std::get<bool>(GetParam())) set_.require_ok(set_reserve(7 * kExtentSize));
    set_.create_snapshot(volume_, "s");
    filler_ = &leave_free_extents(0);
    set_.require_ok(set_.write_blocks(volume_, 0, 31));
    set_.wait_until_destaged();
    set_.crash_controller();
    const std::vector<Home> homes = set_.find_key_blocks();
    set_.damage_row(homes.at(std::get<size_t>(GetParam())));
    set_.restart_controller();
  }
  void end_damage() {
    set_.run_for(2s);
    set_.clear_read_faults();
    set_.complete_scrub();
    set_.run_for(2s);
  }

  VolumeModel* filler_ = nullptr;
};
INSTANTIATE_TEST_SUITE_P(Extents, UnreadableKeysInAFullSetTest,
                         testing::Combine(testing::Values(0, 2), testing::Bool()));

TEST_P(UnreadableKeysInAFullSetTest, WasteNoSpaceOnceTheyHaveReturned) {
  end_damage();
  set_.fill_volume(volume_);
  expect_no_expiry();
}

TEST_P(UnreadableKeysInAFullSetTest, DuplicatesExpireNoSnapshotAndGetTheNextFreeSpace) {
  set_.require_ok(set_.write_blocks(volume_, 0, 31));
  end_damage();
  set_.get_cluster().suspend_reply_bound_until(kNoDeadline);
  for (int takeover_count = 0; takeover_count < 2; ++takeover_count) {
    EXPECT_EQ(set_.get_status().unprotected_volume_count, 1);
    for (uint64_t block = 0; block < SnapshotSet::kVolumeSize / kBlockSize; block += SnapshotSet::kExtentBlockCount)
      set_.write_blocks(volume_, block, SnapshotSet::kExtentBlockCount).IgnoreError();
    EXPECT_EQ(set_.get_status().expired_snapshot_count, 0);
    set_.restart_controller();
    set_.run_for(2s);
  }
  set_.require_ok(set_.delete_volume(*filler_));
  set_.wait_until([](const SetStatus& status) { return status.unprotected_volume_count == 0; });
  leave_free_extents(0);
  set_.fill_volume(volume_);
  expect_no_expiry();
}

TEST_P(UnreadableKeysInAFullSetTest, FailNoWrite) {
  set_.require_ok(set_.write_blocks(volume_, 50, 20));
  end_damage();
  set_.verify_set();
}

// The parameters are the first of the log's three extents whose key block is unreadable, their number, whether the set
// has checksums, and the fault.
class KeyReadTimeoutTest : public testing::TestWithParam<std::tuple<size_t, size_t, bool, ReadFault::Kind>> {};
INSTANTIATE_TEST_SUITE_P(Faults, KeyReadTimeoutTest,
                         testing::Combine(testing::Values(0, 2), testing::Values(1, 2), testing::Bool(),
                                          testing::Values(ReadFault::Kind::kMediaError, ReadFault::Kind::kTimeout)));

TEST_P(KeyReadTimeoutTest, FirstWriteInAFullSetSucceedsInTime) {
  const auto [first_index, count, has_checksums, kind] = GetParam();
  SnapshotSet set(has_checksums ? SnapshotSet::make_options() : remove_checksums(SnapshotSet::make_options()));
  set.create_snapshot(set.volume, "s");
  set.wait_until_freed();
  set.fill_volume(set.create_volume("filler", set.get_status().free_bytes));
  set.require_ok(set.write_blocks(set.volume, 0, 31));
  set.wait_until_destaged();
  set.crash_controller();
  const std::vector<Home> homes = set.find_key_blocks();
  for (size_t index = first_index; index < first_index + count; ++index) {
    const Home home = homes.at(index % 3);
    for (uint32_t step = 0; step < 3; ++step)
      set.get_disk((home.member_index + step) % 6).add_read_fault(home.disk_block, 1, {.kind = kind});
  }
  set.restart_controller();
  EXPECT_EQ(set.write_blocks(set.volume, 50), Status());
  set.clear_read_faults();
}

TEST_F(SnapshotReservationTest, ChangeWaitsForTheSpaceThatASurveyHoldsBack) {
  VolumeModel& other = set_.create_volume("other", kExtentSize);
  set_.fill_volume(other);
  set_.require_ok(set_.call(set_.get_controller().set_snapshot_reserve("other", 0)));
  set_.create_snapshot(volume_, "s");
  set_.require_ok(set_.write_blocks(volume_, 0, 64));
  set_.create_snapshot(other, "s");
  leave_free_extents(3);
  set_.wait_until_destaged();
  const Home home = set_.find_key_blocks().front();
  set_.set_delay_function([home](const OperationInfo& info) {
    return !info.is_write() && info.first_block == home.disk_block ? Duration(50ms) : Duration();
  });
  set_.restart_controller();
  EXPECT_EQ(set_.call(set_.get_controller().set_snapshot_reserve("other", 3 * kExtentSize)), Status());
}

TEST_F(SnapshotReservationTest, DuplicateKeysOfATakeoverStayReserved) {
  set_.create_snapshot(volume_, "s");
  set_.require_ok(set_.write_blocks(volume_, 0, 64));
  overwrite_after_takeover();
  set_.wait_until([](const SetStatus& status) { return status.snapshot_space_bytes > 7 * kExtentSize; });
  set_.restart_controller();
  set_.run_for(100ms);
  leave_free_extents(0);
  set_.fill_volume(volume_);
  expect_no_expiry();
}

TEST_F(SnapshotReservationTest, DeletedNewestSnapshotSavesNoBlockThatTheOlderOneHas) {
  set_.require_ok(set_reserve(8 * kExtentSize));
  set_.create_snapshot(volume_, "release");
  set_.fill_volume(volume_);
  set_.require_ok(set_.delete_snapshot(set_.create_snapshot(volume_, "temporary")));
  leave_free_extents(0);
  set_.fill_volume(volume_);
  set_.restart_controller();
  set_.fill_volume(volume_);
  expect_no_expiry();
}

TEST_F(SnapshotReservationTest, InterruptedCompactionExpiresNothingWithinTheReserve) {
  VolumeModel& other = set_.create_volume("other", SnapshotSet::kVolumeSize);
  set_.fill_volume(other);
  set_.require_ok(set_.call(set_.get_controller().create_snapshots("nightly", {"other"}, 1, kJobCreator)));
  set_.require_ok(set_reserve(12 * kExtentSize));
  set_.create_snapshot(volume_, "monday");
  set_.require_ok(set_.write_blocks(volume_, 0, 52));
  VolumeModel& middle = set_.create_snapshot(volume_, "tuesday");
  set_.fill_volume(volume_);
  set_.create_snapshot(volume_, "wednesday");
  ASSERT_EQ(set_.get_info(volume_).snapshot_bytes, 12 * kExtentSize);
  set_.delay_checkpoints(20ms);
  set_.require_ok(set_.delete_snapshot(middle));
  set_.wait_until([](const SetStatus& status) { return status.snapshot_bytes == 15 * kExtentSize; });
  leave_free_extents(0);
  set_.set_delay_function(nullptr);
  set_.restart_controller();
  ASSERT_GE(set_.get_info(volume_).snapshot_bytes, 14 * kExtentSize);
  set_.fill_volume(other);
  EXPECT_TRUE(set_.get_info(other).snapshots.at(0).is_expired);
  EXPECT_EQ(set_.get_status().expired_snapshot_count, 1);
  set_.verify_set();
}

TEST(SnapshotCompactionLimitTest, RotationBesideAnOldSnapshotLeavesFewHiddenLogs) {
  ClusterOptions options = SnapshotSet::make_options();
  options.stripe_area_size = 8 * kMiB;
  SnapshotSet set(options);
  constexpr uint64_t kRoundCount = 40;
  constexpr uint64_t kChangedBlockCount = 16;
  VolumeModel& volume = set.create_volume("db", kRoundCount * kChangedBlockCount * kBlockSize);
  set.fill_volume(volume);
  set.create_snapshot(volume, "old");
  VolumeModel* previous = nullptr;
  for (uint64_t round = 0; round < kRoundCount; ++round) {
    VolumeModel& snapshot = set.create_snapshot(volume, fmt::format("hourly-{}", round));
    if (previous != nullptr) set.require_ok(set.delete_snapshot(*previous));
    previous = &snapshot;
    set.require_ok(set.write_blocks(volume, round * kChangedBlockCount, kChangedBlockCount));
  }
  // Each log that is not merged has two extents, and the merged copies of 31 others take 34.
  set.wait_until([](const SetStatus& status) { return status.snapshot_bytes <= (34 + 2 * 9) * kExtentSize; });
  set.verify_set();
}

TEST(SnapshotCompactionLimitTest, CompactionTakesNoMemoryFromReaders) {
  ClusterOptions options = SnapshotSet::make_options();
  options.engine.max_snapshot_index_bytes = 1;
  SnapshotSet set(options);
  VolumeModel& other = set.create_volume("other", kExtentSize);
  VolumeModel& other_snapshot = set.create_snapshot(other, "s");
  set.require_ok(set.write_blocks(other, 0));
  std::vector<VolumeModel*> snapshots;
  for (const char* name : {"a", "b", "c"}) {
    snapshots.push_back(&set.create_snapshot(set.volume, name));
    set.require_ok(set.write_blocks(set.volume, 0));
  }
  set.require_ok(set.delete_snapshot(*snapshots[1]));
  set.run_for(200ms);
  EXPECT_EQ(set.get_info(set.volume).snapshot_bytes, 2 * kExtentSize);
  set.require_ok(set.read_blocks(other_snapshot, 0));
}

TEST(SnapshotLimitTest, VolumeHolds64PackedSnapshots) {
  ClusterOptions options = SnapshotSet::make_options();
  options.stripe_area_size = 4 * kMiB;
  SnapshotSet set(options);
  for (size_t index = 0; index < kMaxSnapshotCount; ++index) {
    set.create_snapshot(set.volume, fmt::format("before-the-upgrade-of-2027-01-{:02}", index));
    set.require_ok(set.write_blocks(set.volume, index));
  }
  expect_error(set.call(set.get_controller().create_snapshots("more", {"volume"}, 1)), ErrorCode::kResourceExhausted,
               "limit of 64");
  set.restart_controller();
  EXPECT_NE(read_superblock(set.get_disk(0))->checkpoint.feature_flags & kPackedSnapshotsFeatureFlag, 0);
  set.verify_set();
}

TEST_F(SnapshotReservationTest, NewVolumeTakesItsReserveAtOnce) {
  const uint64_t free_bytes = set_.get_status().free_bytes;
  expect_error(set_.call(set_.get_controller().create_volume("db", kExtentSize, {}, free_bytes)),
               ErrorCode::kResourceExhausted, "snapshot reserve");
  set_.require_ok(set_.call(set_.get_controller().create_volume("db", kExtentSize, {}, 3 * kExtentSize)));
  EXPECT_EQ(set_.get_status().free_bytes, free_bytes - 4 * kExtentSize);
  set_.restart_controller();
  EXPECT_EQ(set_.get_status().free_bytes, free_bytes - 4 * kExtentSize);
}

}  // namespace
}  // namespace ecvol::simulator
