// Repairs of damaged rows that overlap a stop, a copy or other writes.
#include <gtest/gtest.h>

#include "simulator/discard_bad_blocks.h"

namespace ecvol::simulator {
namespace {

constexpr uint64_t kDamagedBlock = 21;

void corrupt_blocks(TestSet& set, uint64_t row, std::initializer_list<uint32_t> positions) {
  const Layout layout = read_superblock(set.get_disk(0))->layout;
  for (const uint32_t position : positions)
    set.get_disk(layout.get_member(row, position)).get_media().corrupt_block(layout.get_row_offset(row) / kBlockSize);
}

bool is_write_of_block(const OperationInfo& operation, uint64_t disk_block) {
  return operation.is_write() && disk_block - operation.first_block < operation.block_count;
}

TEST(CatalogRepairTest, CleanStopWaitsForTheRepairOfACatalogRow) {
  for (Duration delay = 0ms; delay < 20ms; delay += 1ms) {
    TestSet set(4, 2);
    set.create_full_volume();
    corrupt_blocks(set, 0, {0, 1, 2});
    bool is_repairing = false;
    set.set_delay_function([&](const OperationInfo& operation) {
      if (!set.is_data_record_write(operation)) return Duration();
      is_repairing = true;
      return delay;
    });
    set.require_ok(set.call(set.get_controller().start_scrub(1)));
    ASSERT_TRUE(set.get_scheduler().run_until([&] { return is_repairing; }, 10s));
    set.get_scheduler().run_task(set.get_cluster().stop_and_check_parity(set.get_node(), set.get_member_addresses()));
    set.set_delay_function(nullptr);
    set.restart_controller();
    EXPECT_EQ(set.get_status().bad_block_count, 0);
    set.verify_set();
  }
}

TEST(CatalogRepairTest, RowThatIsLostAgainDuringItsRepairIsRepairedAgain) {
  constexpr uint64_t kSlowRow = 3;
  TestSet set(4, 2);
  set.create_volume("first", kBlockSize);
  set.wait_until_destaged();
  for (const uint64_t row : {uint64_t{0}, kSlowRow}) corrupt_blocks(set, row, {0, 1, 2});
  const uint64_t slow_block = read_superblock(set.get_disk(0))->layout.get_row_offset(kSlowRow) / kBlockSize;
  bool is_slow_row_written = false;
  // The slow records put the two rows into different batches.
  set.set_delay_function([&](const OperationInfo& operation) {
    if (set.is_data_record_write(operation)) return 20ms;
    if (!operation.is_write() || operation.first_block != slow_block) return 0ms;
    is_slow_row_written = true;
    return 300ms;
  });
  set.require_ok(set.call(set.get_controller().start_scrub(1)));
  ASSERT_TRUE(set.get_scheduler().run_until([&] { return is_slow_row_written; }, 10s));
  set.run_for(100ms);
  // No parity can be proved wrong, so the row keeps k valid blocks.
  corrupt_blocks(set, 0, {0, 1, 4});
  set.create_volume("second", kBlockSize);  // It changes one block of row 0.
  set.set_delay_function(nullptr);
  set.run_for(3s);
  ASSERT_EQ(set.get_status().destage_backlog_bytes, 0);
  set.verify_set();
}

// The simulated disk fails the run if two writes of one block are outstanding (A4).
void lose_row_during_home_write_of_copy(bool is_discarded) {
  const ClusterOptions options = limit_rebuild_rate(make_cluster_options(4, 2), 1s);
  // With checksums, a discard waits for its log row, whose home write follows the delayed one.
  TestSet set(is_discarded ? remove_checksums(options) : options);
  VolumeModel& volume = set.create_full_volume();
  const Home home = set.find_home(volume, kDamagedBlock);
  const Layout layout = read_superblock(set.get_disk(0))->layout;
  const uint64_t row = home.disk_block - layout.get_row_offset(0) / kBlockSize;
  // A discard invalidates the parity on the incoming disk.
  const uint32_t member = is_discarded ? layout.get_member(row, 5) : home.member_index;
  SimulatedDisk& incoming_disk = set.replace_member(member);
  set.wait_until([&](const SetStatus& status) {
    const std::optional<RebuildStatus>& rebuild = status.members[member].rebuild;
    return rebuild && rebuild->checkpoint_bytes > row * kBlockSize;
  });
  set.set_repairs_held(true);
  bool is_writing = false;
  incoming_disk.set_delay_function([&](const OperationInfo& operation) {
    return is_write_of_block(operation, home.disk_block) && !std::exchange(is_writing, true) ? Duration(60ms) : 0ns;
  });
  set.require_ok(set.write_blocks(volume, kDamagedBlock));
  ASSERT_TRUE(set.get_scheduler().run_until([&] { return is_writing; }, 1s));
  // The other three data blocks of the row are lost while that write is outstanding.
  for (const uint32_t position : layout.get_data_positions()) {
    if (layout.get_member(row, position) == home.member_index) continue;
    DiskMedia& media = set.get_disk(layout.get_member(row, position)).get_media();
    is_discarded ? media.set_media_error(home.disk_block) : media.corrupt_block(home.disk_block);
  }
  set.start_request(volume, {RequestType::kRead, kDamagedBlock / 8 * 8 * kBlockSize, 8 * kBlockSize});
  // Without checksums, unreadable blocks do not count as bad at once.
  set.wait_until([](const SetStatus& status) {
    const auto has_media_error = [](const MemberStatus& entry) { return entry.media_error_count != 0; };
    return status.bad_block_count != 0 || std::ranges::count_if(status.members, has_media_error) == 3;
  });
  set.set_repairs_held(false);
  set.require_ok(set.get_controller().set_pacer_options({}));
  if (is_discarded) {
    EXPECT_EQ(discard_bad_blocks(set).discarded_row_count, 1);
  }
  const std::string address = set.get_cluster().get_address(incoming_disk);
  set.wait_until([&](const SetStatus& status) { return status.members[member].address == address; });
  set.require_ok(set.read_blocks(volume, kDamagedBlock));
  set.fill_volume(volume);
  set.verify_set();
}

TEST(CopyRepairTest, RowIsCopiedAgainOnlyAfterItsHomeWriteHasEnded) {
  lose_row_during_home_write_of_copy(/*is_discarded=*/false);
}

TEST(CopyRepairTest, DiscardedRowIsCopiedAgainOnlyAfterItsHomeWriteHasEnded) {
  lose_row_during_home_write_of_copy(/*is_discarded=*/true);
}

TEST(ParityRepairTest, RowWithoutChecksumsIsRepairedOnlyAfterItsHomeWriteHasEnded) {
  TestSet set(remove_checksums(make_cluster_options(4, 2)));
  VolumeModel& volume = set.create_full_volume();
  const Home home = set.find_home(volume, kDamagedBlock);
  const Layout layout = read_superblock(set.get_disk(0))->layout;
  SimulatedDisk& parity_disk =
      set.get_disk(layout.get_member(home.disk_block - layout.get_row_offset(0) / kBlockSize, 5));
  // A read-modify-write carries the error into the new parity, whose write is then delayed.
  parity_disk.get_media().flip_bits(home.disk_block);
  bool is_writing = false;
  parity_disk.set_delay_function([&](const OperationInfo& operation) {
    return is_write_of_block(operation, home.disk_block) && !std::exchange(is_writing, true) ? Duration(60ms) : 0ns;
  });
  set.require_ok(set.write_blocks(volume, kDamagedBlock));
  ASSERT_TRUE(set.get_scheduler().run_until([&] { return is_writing; }, 1s));
  set.complete_scrub();
  EXPECT_EQ(set.get_status().scrub.repaired_block_count, 1);
  set.verify_set();
}

TEST(UndestageableRowTest, TrimmedExtentIsReleasedWhileAnotherRowCannotBeDestaged) {
  TestSet set(4, 2);
  VolumeModel& volume = set.create_full_volume();
  const uint64_t extent_size = set.get_status().extent_bytes;
  const Home home = set.find_home(volume, kDamagedBlock);
  set.get_disk(home.member_index).get_media().set_media_error(home.disk_block);
  for (const uint32_t distance : {1, 2}) set.remove_member((home.member_index + distance) % 6);
  set.require_ok(set.write_blocks(volume, kDamagedBlock));
  set.run_for(200ms);
  ASSERT_NE(set.get_status().destage_backlog_bytes, 0);
  set.start_request(volume, {RequestType::kWriteZeroes, 4 * extent_size, extent_size});
  set.run_for(300ms);
  EXPECT_EQ(set.call(set.get_controller().get_volume_info(volume.name))->allocated_bytes, volume.size - extent_size);
  set.restart_controller();
  for (const uint32_t distance : {1, 2}) set.get_disk((home.member_index + distance) % 6).power_on();
  set.verify_set();
}

// The trims are no full row, so their destage needs the row's other blocks. A late destage would zero the next owner's.
TEST(UndestageableRowTest, ZerosThatCannotBeDestagedNeverReachTheExtentsNextOwner) {
  TestSet set(4, 2);
  VolumeModel& volume = set.create_volume("volume", 2 * kBlockSize);
  set.fill_volume(volume);
  set.wait_until_destaged();
  const Home home = set.find_home(volume, 0);
  const Layout layout = read_superblock(set.get_disk(0))->layout;
  const uint64_t row = home.disk_block - layout.get_row_offset(0) / kBlockSize;
  set.get_disk(home.member_index).get_media().set_media_error(home.disk_block);
  for (const uint32_t position : {1, 2}) set.remove_member(layout.get_member(row, position));
  for (const uint64_t block : {0, 1})
    set.start_request(volume, {RequestType::kWriteZeroes, block * kBlockSize, kBlockSize});
  set.wait_until([](const SetStatus& status) { return status.counters.at("freed_extents") == 1; });
  set.wait_until([](const SetStatus& status) { return status.destage_backlog_bytes == 0; });
  set.fill_volume(set.create_volume("next", set.get_status().extent_bytes));
  for (const uint32_t position : {1, 2}) set.get_disk(layout.get_member(row, position)).power_on();
  set.restart_controller();
  set.verify_set();
}

}  // namespace
}  // namespace ecvol::simulator
