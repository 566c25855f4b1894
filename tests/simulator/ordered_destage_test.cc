// The guards of the ordered destage. crash_point_test.cc has its crash points.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

// With strips of two blocks, these blocks of a volume are the data of one row of a 3+2 set.
constexpr std::array<uint64_t, 3> kRowBlocks = {0, 2, 4};

uint64_t get_counter(TestSet& set, const std::string& name) {
  return set.get_status().counters.at(name);
}

void cycle_power(TestSet& set) {
  set.crash_and_discard_caches();
  for (uint32_t index = 0; index < set.get_cluster().get_member_count(); ++index) {
    set.get_disk(index).power_off();
    set.get_disk(index).power_on();
  }
}

class OrderedDestageTest : public testing::Test {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options = make_cluster_options(3, 2);
    options.stripe_area_size = 128 * kKiB;
    options.engine.ordered_destage = true;
    options.engine.absence_timeout = 2s;
    options.engine.lease_duration = 200ms;
    options.engine.checkpoint_interval = 20ms;
    return options;
  }

  // The member that holds `position` of the row of kRowBlocks.
  uint32_t get_member(uint32_t position) const { return (first_home_.member_index + position) % 5; }

  // Commits an ordered intent for position 0, whose parity writes then take a second.
  void start_slow_destage() {
    for (const uint32_t position : {3, 4}) {
      set_.get_disk(get_member(position)).set_delay_function([this](const OperationInfo& operation) {
        return operation.is_write() && set_.is_in_stripe_area(operation) ? Duration(1s) : Duration();
      });
    }
    const uint64_t ordered_count = get_counter(set_, "ordered_rows");
    set_.require_ok(set_.write_blocks(volume_, kRowBlocks[0]));
    set_.run_for(60ms);
    ASSERT_EQ(get_counter(set_, "ordered_rows"), ordered_count + 1);
  }

  // Runs until the member at `position` has received a home write, and returns its durable content at that time.
  DiskImage wait_for_home_write(uint32_t position) {
    const auto image = std::make_shared<DiskImage>();
    set_.get_cluster().add_observer([this, position, image](SimulatedDisk& disk, const OperationInfo& operation) {
      if (image->empty() && &disk == &set_.get_disk(get_member(position)) && operation.is_write() &&
          set_.is_in_stripe_area(operation)) {
        *image = disk.get_media().copy_image();
      }
    });
    EXPECT_TRUE(set_.get_scheduler().run_until([&] { return !image->empty(); }, 1s));
    return *image;
  }

  void crash_without(std::initializer_list<uint32_t> positions) {
    cycle_power(set_);
    set_.set_delay_function([](const OperationInfo&) { return Duration(); });
    for (const uint32_t position : positions) set_.get_disk(get_member(position)).power_off();
  }

  void verify_with_all_members() {
    set_.verify_volumes();
    for (uint32_t index = 0; index < 5; ++index) set_.get_disk(index).power_on();
    set_.verify_set();
  }

  TestSet set_{make_options()};
  VolumeModel& volume_ = set_.create_full_volume();
  const Home first_home_ = set_.find_home(volume_, kRowBlocks[0]);
};

TEST_F(OrderedDestageTest, DataWaitsForTheParity) {
  start_slow_destage();
  crash_without({1, 2});
  set_.restart_controller();
  set_.verify_volumes();
  EXPECT_EQ(get_counter(set_, "decoded_ordered_rows"), 0);
  EXPECT_EQ(get_counter(set_, "recovered_ordered_rows"), 1);
  verify_with_all_members();
}

TEST_F(OrderedDestageTest, LaterIntentOfTheRowHoldsItsParity) {
  start_slow_destage();
  const uint64_t ordered_count = get_counter(set_, "ordered_rows");
  set_.require_ok(set_.write_blocks(volume_, kRowBlocks[1]));
  set_.run_for(60ms);
  const uint64_t later_ordered_count = get_counter(set_, "ordered_rows");
  crash_without({0, 2});
  set_.restart_controller();
  verify_with_all_members();
  EXPECT_EQ(later_ordered_count, ordered_count);
}

TEST_F(OrderedDestageTest, CopyOfADiskFromBeforeItsParityWriteIsRejected) {
  set_.require_ok(set_.write_blocks(volume_, kRowBlocks[0]));
  const DiskImage image = wait_for_home_write(3);
  wait_for_home_write(0);
  crash_without({1});
  set_.get_disk(get_member(3)).restore_image(image);
  set_.restart_controller();
  set_.run_for(200ms);
  EXPECT_EQ(get_counter(set_, "stale_disks"), 1);
  verify_with_all_members();
}

TEST_F(OrderedDestageTest, RowIsOrderedOnlyAfterItsEarlierIntentIsDurablyTrimmed) {
  set_.require_ok(set_.write_blocks(volume_, kRowBlocks[0]));
  const DiskImage image = wait_for_home_write(0);
  set_.run_for(16ms);
  set_.require_ok(set_.write_blocks(volume_, kRowBlocks[1]));
  wait_for_home_write(3);
  crash_without({2});
  set_.get_disk(get_member(0)).restore_image(image);
  set_.restart_controller();
  verify_with_all_members();
}

TEST_F(OrderedDestageTest, RebuildSkipsAHeldBlock) {
  start_slow_destage();
  set_.remove_member(get_member(0));
  set_.replace_member(get_member(0));
  set_.run_for(300ms);
  const uint64_t skipped_count = get_counter(set_, "skipped_held_rows");
  crash_without({1});
  set_.restart_controller();
  verify_with_all_members();
  EXPECT_GT(skipped_count, 0);
}

TEST_F(OrderedDestageTest, RecoveryWaitsForAMemberThatTheRowNeeds) {
  start_slow_destage();
  crash_without({1, 2});
  set_.get_disk(get_member(0)).get_media().set_media_error(first_home_.disk_block);
  set_.start_controller();
  set_.wait_until(
      [](const SetStatus& status) { return status.reason.find("cannot be restored") != std::string::npos; });
  set_.get_disk(get_member(1)).power_on();
  set_.wait_until(is_serving);
  EXPECT_EQ(get_counter(set_, "unrestored_parity_blocks"), 0);
  verify_with_all_members();
}

// An intent that holds the parity survives this, because it replaces position 0 and needs nothing of its old content.
TEST_F(OrderedDestageTest, MoreThanPMediaErrorsLoseOnlyTheUnchangedBlocks) {
  start_slow_destage();
  crash_without({});
  for (const uint32_t position : {0, 1, 2})
    set_.get_disk(get_member(position)).get_media().set_media_error(first_home_.disk_block);
  set_.restart_controller();
  set_.wait_until([](const SetStatus& status) { return status.bad_block_count == 2; });
  EXPECT_TRUE(set_.read_blocks(volume_, kRowBlocks[0]).ok());
  for (const uint64_t block : {kRowBlocks[1], kRowBlocks[2]}) {
    EXPECT_TRUE(absl::IsDataLoss(set_.read_blocks(volume_, block)));
    set_.require_ok(set_.write_blocks(volume_, block));
  }
  set_.wait_until_destaged();
  set_.verify_set();
}

// The disk blocks that a 10+2 set writes for each 4 KiB write to a row of its own.
double measure_write_amplification(bool is_ordered) {
  ClusterOptions options = make_cluster_options(10, 2);
  options.format.segment_size = kMiB;
  options.engine.ordered_destage = is_ordered;
  TestSet set(options);
  VolumeModel& volume = set.create_full_volume();
  uint64_t block_count = 0;
  set.get_cluster().add_observer([&](SimulatedDisk&, const OperationInfo& operation) {
    if (operation.is_write() && operation.first_block * kBlockSize >= set.get_cluster().get_layout().journal_offset)
      block_count += operation.block_count;
  });
  uint64_t write_count = 0;
  for (uint64_t block = 0; block < volume.size / kBlockSize; block += 20, ++write_count)
    set.start_request(volume, {RequestType::kWrite, block * kBlockSize, kBlockSize});
  set.wait_until_destaged();
  return static_cast<double>(block_count) / static_cast<double>(write_count);
}

TEST(WriteAmplificationTest, OrderedDestageSavesTheParityOfTheIntent) {
  EXPECT_GT(measure_write_amplification(false) - measure_write_amplification(true), 2.0);
}

}  // namespace
}  // namespace ecvol::simulator
