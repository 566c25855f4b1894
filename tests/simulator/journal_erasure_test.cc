// The journal and state log regions keep nothing of a deleted volume or of a disk's former user.
#include <gtest/gtest.h>

#include <set>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

using Contents = std::set<std::vector<uint8_t>>;

// Between the superblock slots and the stripe area.
Contents read_log_regions(TestSet& set, SimulatedDisk& disk) {
  Contents contents;
  for (uint64_t offset = kStateLogOffset; offset < set.get_cluster().get_layout().stripe_area_offset;
       offset += kBlockSize) {
    const Block& block = disk.get_media().get_block(offset / kBlockSize);
    if (block && !is_all_zero(block.get_bytes())) contents.emplace(block.data(), block.data() + kBlockSize);
  }
  return contents;
}

Contents read_log_regions(TestSet& set) {
  Contents contents;
  for (uint32_t index = 0; index < set.get_cluster().get_member_count(); ++index)
    contents.merge(read_log_regions(set, set.get_disk(index)));
  return contents;
}

class DeletedVolumeTest : public testing::Test {
 protected:
  // Collects the data, the parity and the headers that the volume's writes put into the journals.
  DeletedVolumeTest() {
    set_.create_volume("kept", 16 * kBlockSize);
    VolumeModel& volume = set_.get_tenant().add_volume("deleted", 64 * kBlockSize);
    set_.require_ok(set_.call(set_.get_controller().create_volume(volume.name, volume.size)));
    set_.fill_volume(volume);
    set_.wait_until_destaged();
    const Contents earlier = read_log_regions(set_);
    set_.fill_volume(volume);
    set_.wait_until_destaged();
    for (uint64_t block = 0; block < 64; block += 7) set_.require_ok(set_.write_blocks(volume, block));
    set_.wait_until_destaged();
    std::ranges::set_difference(read_log_regions(set_), earlier, std::inserter(secrets_, secrets_.end()));
    set_.get_node().open_volumes.clear();
  }

  void delete_volume() { set_.require_ok(set_.call(set_.get_controller().delete_volume("deleted"))); }
  void wait_until_erased() {
    set_.wait_until([](const SetStatus& status) {
      return is_serving(status) && status.freeing_bytes == 0 && status.unerased_journal_bytes == 0;
    });
  }
  size_t count_secrets(const Contents& contents) const {
    return std::ranges::count_if(contents, [&](const auto& content) { return secrets_.contains(content); });
  }

  TestSet set_{3, 2};
  Contents secrets_;
};

TEST_F(DeletedVolumeTest, LeavesNothingInTheJournalsUnderLoad) {
  ASSERT_GT(count_secrets(read_log_regions(set_)), 64);
  set_.start_load(1, 20ms);
  const TimePoint start_time = set_.get_scheduler().get_time();
  delete_volume();
  wait_until_erased();
  EXPECT_LT(set_.get_scheduler().get_time() - start_time, set_.get_cluster().get_options().engine.io_timeout);
  EXPECT_EQ(count_secrets(read_log_regions(set_)), 0);
  EXPECT_EQ(set_.stop_load().error_count, 0);
  set_.restart_controller();
  set_.verify_set();
}

TEST_F(DeletedVolumeTest, IsErasedAfterACrashThatFollowsTheFreeingOfItsExtents) {
  const uint64_t stripe_area_offset = set_.get_cluster().get_layout().stripe_area_offset;
  set_.set_delay_function([=](const OperationInfo& operation) {
    const bool is_erasure =
        operation.operation == DiskOperation::kWriteZeroes && operation.first_block * kBlockSize < stripe_area_offset;
    return is_erasure ? Duration(50ms) : Duration();
  });
  delete_volume();
  set_.wait_until([](const SetStatus& status) { return status.freeing_bytes == 0; });
  set_.wait_until_destaged();
  set_.crash_and_discard_caches();
  ASSERT_GT(count_secrets(read_log_regions(set_)), 0);
  set_.set_delay_function(nullptr);
  set_.restart_controller();
  wait_until_erased();
  EXPECT_EQ(count_secrets(read_log_regions(set_)), 0);
}

TEST_F(DeletedVolumeTest, IsErasedAfterACrashThatFollowsTheCommand) {
  delete_volume();
  set_.restart_controller();
  wait_until_erased();
  EXPECT_EQ(count_secrets(read_log_regions(set_)), 0);
}

class TrimmedDeletedVolumeTest : public DeletedVolumeTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(WithCrash, TrimmedDeletedVolumeTest, testing::Bool());

TEST_P(TrimmedDeletedVolumeTest, IsErasedAlthoughItHasNoExtent) {
  {
    const std::shared_ptr<Volume> volume = *set_.call(set_.get_controller().open_volume("deleted"));
    set_.require_ok(set_.call(volume->write_zeroes(0, volume->get_size())));
  }
  set_.wait_until_destaged();
  set_.run_for(200ms);
  ASSERT_GT(count_secrets(read_log_regions(set_)), 0);
  delete_volume();
  if (GetParam()) set_.restart_controller();
  wait_until_erased();
  EXPECT_EQ(count_secrets(read_log_regions(set_)), 0);
}

TEST_F(DeletedVolumeTest, IsErasedFromMembersThatWereAbsent) {
  set_.remove_member(1);
  set_.remove_member(3);
  delete_volume();
  wait_until_erased();
  for (const uint32_t index : {1, 3}) {
    ASSERT_GT(count_secrets(read_log_regions(set_, set_.get_disk(index))), 0);
    set_.get_disk(index).power_on();
    set_.wait_for_member_state(index, MemberState::kInSync);
    wait_until_erased();
    EXPECT_EQ(count_secrets(read_log_regions(set_, set_.get_disk(index))), 0);
    set_.restart_controller();
  }
}

TEST_F(DeletedVolumeTest, IsErasedOnlyOnce) {
  delete_volume();
  wait_until_erased();
  set_.wait_until_destaged();
  uint64_t zeroing_count = 0;
  set_.get_cluster().add_observer([&](SimulatedDisk&, const OperationInfo& operation) {
    // A takeover zeroes the window of the checksum log.
    const bool is_in_table = set_.is_in_stripe_area(operation) && !set_.is_in_volume_area(operation);
    if (operation.operation == DiskOperation::kWriteZeroes && !is_in_table) ++zeroing_count;
  });
  set_.restart_controller();
  set_.run_for(200ms);
  EXPECT_EQ(zeroing_count, 0);
  set_.get_cluster().remove_last_observer();
}

Block fill_disk(SimulatedDisk& disk) {
  const Block block = Block::allocate();
  std::ranges::fill(block.get_bytes(), 0x5a);
  disk.restore_image(DiskImage(disk.get_media().get_block_count(), block));
  return block;
}

size_t count_copies(SimulatedDisk& disk, const Block& block, const DiskDescription& layout) {
  const DiskImage image = disk.get_media().copy_image();
  const auto blocks = std::span(image).first(layout.stripe_area_offset / kBlockSize);
  return std::ranges::count_if(
      blocks, [&](const Block& stored) { return stored && std::ranges::equal(stored.get_bytes(), block.get_bytes()); });
}

TEST(FormerUserTest, LeavesNothingBeforeTheStripeAreaAfterAFormat) {
  ClusterOptions options = make_cluster_options(2, 1);
  options.format.force = true;
  Cluster cluster(options);
  const Block block = fill_disk(cluster.get_disks().front());
  cluster.format_disks();
  EXPECT_EQ(count_copies(cluster.get_disks().front(), block, cluster.get_layout()), 0);
}

TEST(FormerUserTest, LeavesNothingBeforeTheStripeAreaAfterAReplacement) {
  for (const bool is_copied : {false, true}) {
    TestSet set(3, 2);
    set.create_full_volume();
    if (!is_copied) set.remove_member(1);
    const std::string address = set.get_cluster().add_disk();
    SimulatedDisk& disk = set.get_cluster().get_disk(address);
    const Block block = fill_disk(disk);
    ASSERT_TRUE(set.call(set.get_controller().replace_disk(1, address, {.force = true})).ok());
    set.wait_until([&](const SetStatus& status) {
      return status.state == SetState::kHealthy && status.members[1].address == address;
    });
    set.run_for(set.get_cluster().get_options().engine.io_timeout);
    EXPECT_EQ(count_copies(disk, block, set.get_cluster().get_layout()), 0) << "is_copied=" << is_copied;
  }
}

}  // namespace
}  // namespace ecvol::simulator
