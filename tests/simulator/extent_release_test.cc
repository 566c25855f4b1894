// Trims that release extents in the catalog, and extents that are freed despite a row that cannot be destaged.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

Status trim_range(TestSet& set, VolumeModel& volume, uint64_t offset, uint64_t length) {
  return set.get_scheduler().run_task(
      set.get_tenant().send_request(set.get_node(), volume, {RequestType::kWriteZeroes, offset, length}));
}

uint64_t get_allocated_bytes(TestSet& set, const VolumeModel& volume) {
  return set.call(set.get_controller().get_volume_info(volume.name))->allocated_bytes;
}

class ExtentReleaseTest : public testing::Test {
 protected:
  explicit ExtentReleaseTest(const ClusterOptions& options = make_cluster_options(4, 2)) : set_(options) {}

  // A local drive writes a shorter run of zeros than an extent as data.
  void count_deallocated_blocks() {
    const uint64_t first_block =
        layout_.get_row_offset(layout_.get_first_volume_extent() * layout_.get_extent_row_count()) / kBlockSize;
    set_.get_cluster().add_observer([=, this](SimulatedDisk&, const OperationInfo& operation) {
      if (!set_.is_in_volume_area(operation) || operation.first_block < first_block) return;
      if (operation.operation == DiskOperation::kWriteZeroes && operation.block_count >= layout_.get_extent_row_count())
        deallocated_block_count_ += operation.block_count;
    });
  }

  // Leaves two members absent, and a third with a media error in the row of block 0, which is then written.
  void make_row_undestageable(VolumeModel& volume) {
    const Home home = set_.find_home(volume, 0);
    set_.get_disk(home.member_index).get_media().set_media_error(home.disk_block);
    for (const uint32_t distance : {1, 2}) set_.remove_member((home.member_index + distance) % 6);
    set_.require_ok(set_.write_blocks(volume, 0));
    set_.run_for(200ms);
    ASSERT_NE(set_.get_status().destage_backlog_bytes, 0);
  }

  uint64_t deallocated_block_count_ = 0;
  TestSet set_;
  const Layout layout_ = read_superblock(set_.get_disk(0))->layout;
  const uint64_t extent_size_ = layout_.get_extent_size();
};

TEST_F(ExtentReleaseTest, OnlyTheEndsOfATrimEnterTheCache) {
  VolumeModel& volume = set_.create_full_volume();
  set_.require_ok(trim_range(set_, volume, extent_size_ - kBlockSize, 3 * extent_size_ + 2 * kBlockSize));
  EXPECT_LT(set_.get_status().destage_backlog_bytes, extent_size_);
  EXPECT_EQ(get_allocated_bytes(set_, volume), volume.size - 3 * extent_size_);
  set_.require_ok(
      trim_range(set_, volume, 6 * extent_size_ - kBlockSize + kCellBoundaries[1], 10 * extent_size_ + kBlockSize));
  EXPECT_LT(set_.get_status().destage_backlog_bytes, 2 * extent_size_);
  EXPECT_EQ(get_allocated_bytes(set_, volume), volume.size - 13 * extent_size_);
  EXPECT_EQ(set_.get_status().freeing_bytes, 0);
  set_.verify_volumes();
  // The set is full, so these writes wait for the zeroing.
  set_.fill_volume(volume);
  set_.verify_set();
}

TEST_F(ExtentReleaseTest, SingleBlockTrimsInAnyOrderAndAcrossARestartDeallocateEveryExtent) {
  constexpr uint64_t kExtentCount = 8;
  VolumeModel& volume = set_.create_volume("volume", kExtentCount * extent_size_);
  set_.fill_volume(volume);
  const uint64_t block_count = volume.size / kBlockSize;
  for (uint64_t index = 0; index < block_count; ++index) {
    if (index == block_count / 2) {
      set_.wait_until_destaged();
      set_.restart_controller();
      count_deallocated_blocks();
    }
    set_.require_ok(trim_range(set_, volume, index * 37 % block_count * kBlockSize, kBlockSize));
  }
  set_.run_for(300ms);
  EXPECT_EQ(get_allocated_bytes(set_, volume), 0);
  EXPECT_GE(deallocated_block_count_, 6 * kExtentCount * layout_.get_extent_row_count());
  set_.verify_set();
}

TEST_F(ExtentReleaseTest, ExtentIsReleasedWithItsLastData) {
  VolumeModel& volume = set_.create_volume("volume", extent_size_);
  for (const uint64_t block : {2, 9}) set_.require_ok(set_.write_blocks(volume, block));
  for (const uint64_t block : {9, 2}) {
    EXPECT_EQ(get_allocated_bytes(set_, volume), extent_size_);
    set_.require_ok(trim_range(set_, volume, block * kBlockSize, kBlockSize));
    set_.run_for(100ms);
    set_.verify_volumes();
  }
  EXPECT_EQ(get_allocated_bytes(set_, volume), 0);
}

TEST_F(ExtentReleaseTest, WriteDuringTheScanOfItsExtentIsKept) {
  VolumeModel& volume = set_.create_volume("volume", extent_size_);
  for (Duration delay = 9ms; delay < 14ms; delay += 25us) {
    set_.require_ok(set_.write_blocks(volume, 0));
    set_.require_ok(trim_range(set_, volume, 0, kBlockSize));
    set_.set_delay_function([&](const OperationInfo& operation) {
      return operation.operation == DiskOperation::kRead ? Duration(1ms) : 0ns;
    });
    set_.run_for(delay);
    set_.require_ok(set_.write_blocks(volume, 5));
    // This makes the extent a candidate again while the first scan is still reading.
    set_.require_ok(trim_range(set_, volume, 0, 2 * kBlockSize));
    set_.run_for(40ms);
    set_.require_ok(set_.read_blocks(volume, 5));
    set_.set_delay_function(nullptr);
    set_.require_ok(trim_range(set_, volume, 0, extent_size_));
  }
}

TEST_F(ExtentReleaseTest, AllSpaceOfADeletedVolumeWithAnUndestageableRowIsReused) {
  const uint64_t size = set_.get_status().free_bytes;
  set_.require_ok(set_.call(set_.get_controller().create_volume("old", size)));
  VolumeModel& old_volume = set_.get_tenant().add_volume("old", size);
  set_.fill_volume(old_volume);
  set_.wait_until_destaged();
  make_row_undestageable(old_volume);
  set_.get_node().open_volumes.clear();
  set_.require_ok(set_.call(set_.get_controller().delete_volume("old")));
  set_.fill_volume(set_.create_volume("new", size));
  set_.restart_controller();
  set_.verify_volumes();
}

TEST_F(ExtentReleaseTest, TrimmedExtentWithAnUndestageableRowIsReused) {
  VolumeModel& volume = set_.create_full_volume();
  make_row_undestageable(volume);
  set_.require_ok(trim_range(set_, volume, 0, extent_size_));
  set_.require_ok(set_.write_blocks(volume, 1));
  set_.restart_controller();
  for (uint32_t member = 0; member < 6; ++member) set_.get_disk(member).power_on();
  set_.verify_set();
}

// The last thread gets the volume lane's intents, and neither the catalog's nor a home writer.
class IntentThreadReleaseTest : public ExtentReleaseTest {
 protected:
  IntentThreadReleaseTest() : ExtentReleaseTest(make_options()) {}

  static ClusterOptions make_options() {
    ClusterOptions options = make_cluster_options(4, 2);
    options.separate_destage_thread_count = 2;
    return options;
  }
};

// A later destage would overwrite the data of the extent's next volume (V2).
TEST_F(IntentThreadReleaseTest, ExtentIsZeroedOnlyAfterTheDestageOfItsUndestageableRow) {
  VolumeModel& volume = set_.create_full_volume();
  const Home home = set_.find_home(volume, 0);
  make_row_undestageable(volume);
  std::vector<uint64_t> block_counts;
  set_.get_cluster().add_observer([&](SimulatedDisk& disk, const OperationInfo& operation) {
    if (operation.is_write() && operation.first_block == home.disk_block)
      if (&disk == &set_.get_disk(home.member_index) && operation.is_write() &&
          operation.first_block == home.disk_block)
        block_counts.push_back(operation.block_count);
  });
  set_.get_node().executors.back()->set_post_delay(50ms);
  set_.require_ok(trim_range(set_, volume, 0, extent_size_));
  set_.wait_until([](const SetStatus& status) { return status.counters.at("freed_extents") != 0; });
  set_.run_for(1s);
  set_.get_cluster().remove_last_observer();
  ASSERT_GE(block_counts.size(), 2);
  EXPECT_EQ(block_counts.back(), layout_.get_extent_row_count());
  set_.verify_volumes();
}

// The history check fails if the range reads as a mixture, or if the later write is lost.
TEST(AtomicTrimTest, CrashAfterAnyRecordLeavesTheRangeOldOrZero) {
  for (uint32_t write_limit = 1;; ++write_limit) {
    TestSet set(3, 2, write_limit);
    const uint64_t extent_size = set.get_status().extent_bytes;
    VolumeModel& volume = set.create_volume("volume", 4 * extent_size);
    set.fill_volume(volume);
    set.wait_until_destaged();
    uint32_t write_count = 0;
    set.get_cluster().add_observer(
        [&](SimulatedDisk&, const OperationInfo& operation) { write_count += set.is_data_record_write(operation); });
    set.start_request(volume, {RequestType::kWriteZeroes, extent_size / 2, 3 * extent_size});
    ASSERT_TRUE(set.get_scheduler().run_until([&] { return write_count != 0; }, 1s));
    const auto later_write = set.start_request(volume, {RequestType::kWrite, extent_size - kBlockSize, kBlockSize});
    set.get_scheduler().run_until([&] { return write_count >= write_limit || later_write->has_value(); }, 1s);
    const bool is_last_round = later_write->has_value();
    set.get_cluster().remove_last_observer();
    set.crash_and_discard_caches();
    // The first reads precede the rest of the trim.
    set.set_delay_function(
        [&](const OperationInfo& operation) { return set.is_data_record_write(operation) ? Duration(20ms) : 0ns; });
    set.restart_controller();
    set.verify_volumes();
    set.require_ok(set.write_blocks(volume, 3 * extent_size / kBlockSize));
    set.set_delay_function(nullptr);
    set.restart_controller();
    set.verify_set();
    if (is_last_round) break;
  }
}

TEST(AtomicTrimTest, ChangeOfTheVolumeDuringATrimKeepsIt) {
  for (Duration delay = 1ms; delay < 3500us; delay += 50us) {
    ClusterOptions options = make_cluster_options(3, 2, delay.count());
    // Each end of the trim takes a record of its own, so the change commits before the second one.
    options.format.max_request_size = 64 * kKiB;
    TestSet set(options);
    const uint64_t extent_size = set.get_status().extent_bytes;
    VolumeModel& volume = set.create_volume("volume", 4 * extent_size);
    set.fill_volume(volume);
    set.set_delay_function(
        [&](const OperationInfo& operation) { return set.is_data_record_write(operation) ? Duration(1500us) : 0ns; });
    set.start_request(volume, {RequestType::kWriteZeroes, extent_size / 2, 3 * extent_size});
    set.run_for(delay);
    set.require_ok(set.call(set.get_controller().update_volume_attributes(volume.name, [&](VolumeInfo& info) {
      EXPECT_FALSE(info.attributes.contains("trim"));
      info.attributes["delay"] = std::to_string(delay.count());
      return Status();
    })));
    set.crash_controller();
    // The delayed record with the trim's ends then executes only by chance.
    for (SimulatedDisk& disk : set.get_cluster().get_disks()) {
      disk.power_off();
      disk.power_on();
    }
    set.restart_controller();
    set.verify_volumes();
  }
}

// The set is full, so a write to a trimmed extent waits until every member has zeroed it or is left out.
class SlowZeroingTest : public testing::Test {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options = make_cluster_options(2, 1);
    options.format.segment_count = 512;  // A half-full journal would evict the slow disk sooner.
    return options;
  }

  void run_load(Duration duration) {
    for (uint64_t index = 0; index < static_cast<uint64_t>(duration / 4ms); ++index) {
      set_.start_request(busy_volume_, {RequestType::kWrite, index * 37 * kBlockSize % busy_volume_.size, kBlockSize});
      set_.run_for(4ms);
    }
  }

  // Disk 0 has `earlier_delay` until 100 ms before disk 2 becomes slow. The tenant fails the run at a late reply.
  void write_trimmed_extent(Duration earlier_delay) {
    set_.fill_volume(busy_volume_);
    VolumeModel& volume = set_.create_full_volume();
    set_.get_disk(0).set_delay_function([=](const OperationInfo&) { return earlier_delay; });
    run_load(500ms);
    set_.get_disk(0).set_delay_function(nullptr);
    run_load(100ms);
    set_.get_disk(2).set_delay_function([](const OperationInfo&) { return 90ms; });
    set_.require_ok(trim_range(set_, volume, 0, read_superblock(set_.get_disk(0))->layout.get_extent_size()));
    const auto result = set_.start_request(volume, {RequestType::kWrite, 0, kBlockSize});
    run_load(1s);
    EXPECT_EQ(*result, Status());
  }

  TestSet set_{make_options()};
  VolumeModel& busy_volume_ = set_.create_volume("busy", 512 * kKiB);
};

TEST_F(SlowZeroingTest, WriteMeetsTheBoundBesideOneSlowDisk) {
  write_trimmed_extent(/*earlier_delay=*/0ms);
}

TEST_F(SlowZeroingTest, WriteMeetsTheBoundAfterAnotherDiskWasSlow) {
  write_trimmed_extent(/*earlier_delay=*/20ms);
}

}  // namespace
}  // namespace ecvol::simulator
