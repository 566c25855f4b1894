// The content of snapshots, their commands and their space (N3, N13).
#include "simulator/snapshot_set.h"
#include "unit/base/known_bug.h"

namespace ecvol::simulator {
namespace {

constexpr uint64_t kSnapshotExtentSize = SnapshotSet::kExtentSize;

TEST(SnapshotTest, EachKeepsItsContentThroughWritesRestartsAndARebuild) {
  SnapshotSet set;
  const std::vector<Request> requests = {
      {RequestType::kWrite, 0, 40 * kBlockSize},
      {RequestType::kWrite, 3 * kBlockSize + kCellBoundaries[1], 2 * kBlockSize},
      {RequestType::kWriteZeroes, 5 * kBlockSize, 3 * kBlockSize},
      {RequestType::kWriteZeroes, kSnapshotExtentSize, 2 * kSnapshotExtentSize},
      {RequestType::kWrite, kSnapshotExtentSize, 9 * kBlockSize},
      {RequestType::kWriteZeroes, kCellBoundaries[2], SnapshotSet::kVolumeSize - kBlockSize},
  };
  for (size_t index = 0; index < requests.size(); ++index) {
    set.create_snapshot(set.volume, fmt::format("s{}", index));
    set.require_ok(set.send_request(set.volume, requests[index]));
    set.verify_volumes();
    if (index % 2 == 1) set.restart_controller();
  }
  set.remove_member(1);
  set.fill_volume(set.volume);
  set.verify_volumes();
  set.replace_member(1);
  EXPECT_EQ(set.get_status().snapshot_count, requests.size());
  set.verify_set();
}

TEST(SnapshotTest, KeepsItsSizeAndItsHolesAndIsReadOnly) {
  SnapshotSet set;
  VolumeModel& sparse = set.create_volume("sparse", 3 * kSnapshotExtentSize);
  set.require_ok(set.write_blocks(sparse, 0));
  VolumeModel& snapshot = set.create_snapshot(sparse, "s");
  set.require_ok(set.call(set.get_controller().resize_volume(sparse.name, sparse.size += kSnapshotExtentSize)));
  set.require_ok(set.send_request(sparse, {RequestType::kWriteZeroes, 0, kSnapshotExtentSize}));
  set.require_ok(set.write_blocks(sparse, 3 * SnapshotSet::kExtentBlockCount, 16));
  // Blocks of zeros take no slot.
  EXPECT_EQ(set.get_info(sparse).snapshot_bytes, kSnapshotExtentSize);
  EXPECT_EQ(set.get_info(sparse).allocated_bytes, kSnapshotExtentSize);

  const std::shared_ptr<Volume> handle = set.call(set.get_controller().open_snapshot("sparse", "s")).value();
  EXPECT_EQ(handle->get_size(), snapshot.size);
  const std::vector<AllocationRun> runs = set.call(handle->get_allocation(0, snapshot.size)).value();
  ASSERT_EQ(runs.size(), 2);
  EXPECT_TRUE(runs[0].is_allocated);
  EXPECT_EQ(runs[0].length, kSnapshotExtentSize);
  std::vector<uint8_t> buffer(kBlockSize);
  EXPECT_TRUE(absl::IsOutOfRange(set.call(handle->read_bytes(snapshot.size, buffer))));
  EXPECT_TRUE(absl::IsPermissionDenied(set.call(handle->write_bytes(0, buffer))));
  EXPECT_TRUE(absl::IsPermissionDenied(set.call(handle->write_zeroes(0, kBlockSize))));
  set.verify_volumes();
}

TEST(SnapshotTest, ManyKeysFillSeveralKeyBlocksAndExtents) {
  ClusterOptions options = SnapshotSet::make_options();
  options.stripe_area_size = 8 * kMiB;
  SnapshotSet set(options);
  VolumeModel& large = set.create_volume("large", 1500 * kBlockSize);
  for (uint64_t block = 0; block < 1500; block += SnapshotSet::kExtentBlockCount)
    set.require_ok(set.write_blocks(large, block));
  set.create_snapshot(large, "sparse");
  // Only keys fill the first extent's first two key blocks.
  for (uint64_t block = 1; block < 1200; block += SnapshotSet::kExtentBlockCount)
    set.require_ok(set.write_blocks(large, block, SnapshotSet::kExtentBlockCount - 1));
  set.restart_controller();
  set.fill_volume(large);
  set.restart_controller();
  set.create_snapshot(large, "full");
  set.fill_volume(large);
  set.verify_set();
}

TEST(SnapshotTest, OfACloneNeedsNoTemplate) {
  SnapshotSet set;
  set.require_ok(set.freeze_volume(set.volume));
  VolumeModel& clone = set.clone_volume(set.volume, "clone");
  set.create_snapshot(clone, "new");
  set.require_ok(set.write_blocks(clone, 3, 4));
  set.require_ok(set.send_request(clone, {RequestType::kWriteZeroes, kSnapshotExtentSize, kSnapshotExtentSize}));
  set.create_snapshot(clone, "trimmed");
  set.require_ok(set.write_blocks(clone, SnapshotSet::kExtentBlockCount, 2));
  set.verify_volumes();
  const uint64_t snapshot_bytes = set.get_info(clone).snapshot_bytes;
  set.require_ok(set.flatten_volume(clone));
  EXPECT_EQ(set.get_info(clone).snapshot_bytes, snapshot_bytes);
  set.require_ok(set.delete_volume(set.volume));
  set.wait_until_freed();
  set.verify_set();
}

TEST(SnapshotTest, FirstCreationSetsTheFeatureFlag) {
  SnapshotSet set;
  EXPECT_FALSE(set.call(set.get_controller().create_snapshots("s", {"missing"}, 1)).ok());
  set.wait_until_destaged();
  EXPECT_EQ(read_superblock(set.get_disk(0))->checkpoint.feature_flags, 0);
  set.create_snapshot(set.volume, "s");
  set.wait_until_destaged();
  EXPECT_EQ(read_superblock(set.get_disk(0))->checkpoint.feature_flags, kSnapshotsFeatureFlag);
}

TEST(SnapshotTest, InvalidCommandsChangeNothing) {
  SnapshotSet set;
  Controller& controller = set.get_controller();
  VolumeModel& other = set.create_volume("other", kSnapshotExtentSize);
  set.create_snapshot(set.volume, "s");
  const auto create = [&](std::string name, std::vector<std::string> volumes) {
    return set.call(controller.create_snapshots(std::move(name), std::move(volumes), 1));
  };
  expect_error(create("a/b", {"volume"}), ErrorCode::kInvalidArgument, "snapshot name");
  expect_error(create("t", {}), ErrorCode::kInvalidArgument, "no volume");
  expect_error(create("t", {"volume", "volume"}), ErrorCode::kInvalidArgument, "twice");
  expect_error(create("t", {"other", "missing"}), ErrorCode::kNotFound, "missing");
  expect_error(create("s", {"other", "volume"}), ErrorCode::kAlreadyExists, "volume/s");
  expect_error(set.call(controller.delete_snapshots("s", {"volume", "other"})), ErrorCode::kNotFound, "other");
  expect_error(set.delete_volume(set.volume), ErrorCode::kFailedPrecondition, "1 snapshots");
  expect_error(set.call(controller.set_snapshot_reserve("volume", UINT64_MAX)), ErrorCode::kResourceExhausted, "free");
  expect_error(set.call(controller.resolve_bad_block("volume/s", 0, BadBlockChoice::kDecoded)),
               ErrorCode::kFailedPrecondition, "discard");
  EXPECT_TRUE(set.get_info(other).snapshots.empty());
  EXPECT_EQ(set.get_status().snapshot_count, 1);
  set.verify_set();
}

TEST(SnapshotTest, ReusedNameHasAnotherNonce) {
  SnapshotSet set;
  VolumeModel& first = set.create_snapshot(set.volume, "s");
  set.require_ok(set.read_blocks(first, 0));
  const uint64_t nonce = set.get_info(set.volume).snapshots.at(0).nonce;
  EXPECT_TRUE(set.call(set.get_controller().open_snapshot("volume", "s", nonce)).ok());
  set.require_ok(set.delete_snapshot(first));
  set.require_ok(set.call(set.get_controller().create_snapshots("s", {"volume"}, 1)));
  EXPECT_TRUE(absl::IsNotFound(set.read_blocks(first, 0)));
  EXPECT_TRUE(absl::IsNotFound(set.call(set.get_controller().open_snapshot("volume", "s", nonce)).status()));
}

TEST(SnapshotTest, ConcurrentCreationsOfOneVolumeAllSucceed) {
  SnapshotSet set;
  std::vector<SnapshotSet::PendingStatus> results;
  for (const char* name : {"a", "b", "c"})
    results.push_back(set.start_operation(set.get_controller().create_snapshots(name, {"volume"}, 1)));
  for (const SnapshotSet::PendingStatus& result : results) EXPECT_EQ(set.wait_for_status(result), Status());
  EXPECT_EQ(set.get_info(set.volume).snapshots.size(), 3);
}

TEST(SnapshotTest, EntriesLeaveHalfOfTheTableAndDeletionStillWorks) {
  SnapshotSet set;
  size_t count = 0;
  const auto get_name = [](size_t index) { return std::string(100, 'x') + std::to_string(index); };
  Status status;
  while ((status = set.call(set.get_controller().create_snapshots(get_name(count), {"volume"}, 1))).ok()) ++count;
  expect_error(status, ErrorCode::kResourceExhausted, "delete");
  EXPECT_GE(count, 15);
  set.create_volume("other", kSnapshotExtentSize);
  set.require_ok(set.call(set.get_controller().delete_snapshots(get_name(0), {"volume"})));
  set.require_ok(set.call(set.get_controller().create_snapshots(get_name(0), {"volume"}, 1)));
}

TEST(SnapshotTest, IndexOfOneReaderFailsNoReadOfAnotherVolume) {
  ClusterOptions options = SnapshotSet::make_options();
  options.engine.max_snapshot_index_bytes = 1;
  SnapshotSet set(options);
  VolumeModel& other = set.create_volume("other", kSnapshotExtentSize);
  const std::vector<VolumeModel*> snapshots = set.create_snapshots("s", {&set.volume, &other});
  for (VolumeModel* volume : {&set.volume, &other}) set.require_ok(set.write_blocks(*volume, 0));
  set.require_ok(set.read_blocks(*snapshots[0], 0));
  set.require_ok(set.read_blocks(*snapshots[1], 0));
}

TEST(SnapshotSpaceTest, OnlyTheOldestFreesSpaceAndTheLastFreesAll) {
  SnapshotSet set;
  set.require_ok(set.call(set.get_controller().set_snapshot_reserve("volume", 0)));
  const uint64_t free_bytes = set.get_status().free_bytes;
  std::vector<VolumeModel*> snapshots;
  for (const char* name : {"a", "b", "c", "d"}) {
    snapshots.push_back(&set.create_snapshot(set.volume, name));
    set.require_ok(set.write_blocks(set.volume, 10 * snapshots.size(), 20));
  }
  const uint64_t snapshot_bytes = set.get_status().snapshot_bytes;
  EXPECT_EQ(set.get_status().free_bytes, free_bytes - snapshot_bytes);
  for (const size_t index : {1, 3}) set.require_ok(set.delete_snapshot(*snapshots[index]));
  EXPECT_EQ(set.get_status().snapshot_bytes, snapshot_bytes);
  EXPECT_EQ(set.get_info(set.volume).snapshots.at(0).log_bytes, snapshot_bytes / 2);
  set.restart_controller();
  set.require_ok(set.write_blocks(set.volume, 90));
  set.verify_volumes();
  set.require_ok(set.delete_snapshot(*snapshots[0]));
  EXPECT_EQ(set.get_status().snapshot_bytes, snapshot_bytes / 2);
  set.wait_until_freed();
  set.verify_volumes();
  set.require_ok(set.delete_snapshot(*snapshots[2]));
  set.wait_until_freed();
  set.fill_volume(set.volume);
  EXPECT_EQ(set.get_status().free_bytes, free_bytes);
  // The extents must read as zeros.
  VolumeModel& rest = set.create_volume("rest", free_bytes);
  for (uint64_t block = 0; block < rest.size / kBlockSize; block += SnapshotSet::kExtentBlockCount)
    set.require_ok(set.write_blocks(rest, block));
  set.verify_set();
}

TEST(SnapshotSpaceTest, DeletionOfAVolumeFreesItsSnapshotsAndItsReserve) {
  SnapshotSet set;
  set.require_ok(set.call(set.get_controller().set_snapshot_reserve("volume", 20 * kSnapshotExtentSize - 1)));
  set.restart_controller();
  EXPECT_EQ(set.get_status().free_bytes, set.initial_free_bytes - 26 * kSnapshotExtentSize);
  VolumeModel& snapshot = set.create_snapshot(set.volume, "s");
  set.fill_volume(set.volume);
  set.require_ok(set.read_blocks(snapshot, 0));
  set.get_node().open_volumes.erase("volume");
  set.require_ok(set.call(set.get_controller().delete_volume("volume", /*deletes_snapshots=*/true)));
  EXPECT_TRUE(absl::IsNotFound(set.read_blocks(snapshot, 0)));
  set.wait_until_freed();
  EXPECT_EQ(set.get_status().free_bytes, set.initial_free_bytes);
  EXPECT_EQ(set.get_status().snapshot_bytes, 0);
}

TEST(SnapshotSpaceTest, FullSetExpiresTheOldestSnapshotAndFailsNoWrite) {
  SnapshotSet set;
  set.require_ok(set.call(set.get_controller().set_snapshot_reserve("volume", 0)));
  VolumeModel& old_snapshot = set.create_snapshot(set.volume, "old");
  set.fill_volume(set.volume);
  VolumeModel& new_snapshot = set.create_snapshot(set.volume, "new");
  set.create_full_volume();
  expect_error(set.call(set.get_controller().create_snapshots("more", {"volume"}, 1)), ErrorCode::kResourceExhausted,
               "no space");
  expect_error(set.call(set.get_controller().create_volume("more", kBlockSize)), ErrorCode::kResourceExhausted,
               "snapshots take");
  set.require_ok(set.write_blocks(set.volume, 0, 15));
  EXPECT_EQ(set.get_status().expired_snapshot_count, 0);
  set.fill_volume(set.volume);
  EXPECT_EQ(set.count_events("snapshot_expired"), 1);
  EXPECT_TRUE(absl::IsNotFound(set.read_blocks(old_snapshot, 0)));
  set.restart_controller();
  EXPECT_TRUE(set.get_info(set.volume).snapshots.at(0).is_expired);
  set.require_ok(set.delete_snapshot(old_snapshot));
  EXPECT_EQ(set.get_info(set.volume).snapshots.at(0).name, new_snapshot.get_snapshot_name());
  set.verify_set();
}

TEST(SnapshotSpaceTest, OnlySnapshotExpiresDuringAWrite) {
  SnapshotSet set;
  set.require_ok(set.call(set.get_controller().set_snapshot_reserve("volume", 0)));
  VolumeModel& snapshot = set.create_snapshot(set.volume, "s");
  set.create_full_volume();
  set.fill_volume(set.volume);
  EXPECT_TRUE(absl::IsNotFound(set.read_blocks(snapshot, 0)));
  set.forget_snapshot(snapshot);
  set.wait_until_freed();
  EXPECT_EQ(set.get_status().free_bytes, kSnapshotExtentSize);
  set.verify_set();
}

TEST(SnapshotSpaceTest, WriteThatNeedsSeveralExpiriesEndsInTime) {
  SnapshotSet set;
  set.require_ok(set.call(set.get_controller().set_snapshot_reserve("volume", 0)));
  std::vector<VolumeModel*> snapshots(8);
  for (size_t index = 0; index < snapshots.size(); ++index)
    snapshots[index] = &set.create_snapshot(set.volume, fmt::format("s{}", index));
  set.create_full_volume();
  set.set_delay_function([&](const OperationInfo& info) {
    return info.is_write() && set.is_in_stripe_area(info) ? Duration(40ms) : Duration();
  });
  const TimePoint start_time = set.get_scheduler().get_time();
  EXPECT_EQ(set.write_blocks(set.volume, 0, 64), Status());
  EXPECT_LT(set.get_scheduler().get_time() - start_time, set.get_cluster().get_options().engine.io_timeout);
  set.set_delay_function(nullptr);
  // The 64 copies take five extents, and the newest log has one.
  ASSERT_EQ(set.get_status().expired_snapshot_count, 4);
  for (size_t index = 0; index < 4; ++index) set.forget_snapshot(*snapshots[index]);
  set.verify_set();
}

TEST(SnapshotSpaceTest, VolumeThatExceedsItsReserveMostLosesASnapshot) {
  SnapshotSet set;
  VolumeModel& large = set.create_volume("large", SnapshotSet::kVolumeSize);
  VolumeModel& small = set.create_volume("small", 2 * kSnapshotExtentSize);
  set.require_ok(set.call(set.get_controller().set_snapshot_reserve("volume", 8 * kSnapshotExtentSize)));
  for (VolumeModel* volume : {&large, &small}) {
    set.require_ok(set.call(set.get_controller().set_snapshot_reserve(volume->name, 0)));
    set.fill_volume(*volume);
  }
  const std::vector<VolumeModel*> snapshots = set.create_snapshots("s", {&set.volume, &large, &small});
  set.require_ok(set.write_blocks(large, 0, 64));
  set.create_full_volume();
  set.fill_volume(set.volume);
  EXPECT_EQ(set.get_status().expired_snapshot_count, 0);
  set.fill_volume(small);
  EXPECT_TRUE(set.get_info(large).snapshots.at(0).is_expired);
  set.forget_snapshot(*snapshots[1]);
  set.verify_set();
}

}  // namespace
}  // namespace ecvol::simulator
