// A trim above the maximum request size is entirely visible after a crash, or not at all (V8).
#include <gtest/gtest.h>

#include "simulator/discard_bad_blocks.h"

namespace ecvol::simulator {
namespace {

// Crashes the controller at each of the request's first writes to the journal. The tenant fails the run at a mixture.
void crash_during_trim(uint32_t extent_stripe_count, uint64_t offset, uint64_t length) {
  for (uint32_t crash_index = 1; crash_index < 50; crash_index += 2) {
    ClusterOptions options = make_cluster_options(4, 2);
    options.stripe_area_size = kMiB;
    options.format.extent_stripe_count = extent_stripe_count;
    TestSet set(options);
    VolumeModel& volume = set.create_full_volume();
    uint32_t write_count = 0;
    set.get_cluster().add_observer(
        [&](SimulatedDisk&, const OperationInfo& operation) { write_count += set.is_data_record_write(operation); });
    const auto result = set.start_request(volume, {RequestType::kWriteZeroes, offset, length});
    set.get_scheduler().run_until([&] { return write_count >= crash_index || result->has_value(); }, 1s);
    set.get_cluster().remove_last_observer();
    set.restart_controller();
    set.verify_volumes();
  }
}

TEST(LongTrimTest, WithWholeExtentsIsAtomic) {
  crash_during_trim(/*extent_stripe_count=*/2, kBlockSize, 512 * kKiB);
}

TEST(LongTrimTest, InsideOneExtentIsAtomic) {
  crash_during_trim(/*extent_stripe_count=*/16, kBlockSize, 384 * kKiB);
}

TEST(LongTrimTest, WithPartialBlocksIsAtomic) {
  crash_during_trim(/*extent_stripe_count=*/2, kCellBoundaries[1], 512 * kKiB);
}

TEST(LongTrimTest, WithOnePartialBlockIsAtomic) {
  crash_during_trim(/*extent_stripe_count=*/2, kCellBoundaries[1], 512 * kKiB - kCellBoundaries[1]);
  crash_during_trim(/*extent_stripe_count=*/16, 0, 256 * kKiB + kCellBoundaries[1]);
}

// The tenant fails the run at a mixture.
void trim_up_to_an_unreadable_block(bool is_crashing) {
  constexpr uint64_t kLastBlock = 128;
  TestSet set(4, 2);
  VolumeModel& volume = set.create_full_volume();
  const uint64_t disk_block = set.find_home(volume, kLastBlock).disk_block;
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.add_read_fault(disk_block, 1, {});
  const auto result =
      set.start_request(volume, {RequestType::kWriteZeroes, kCellBoundaries[1], kLastBlock * kBlockSize});
  set.run_for(is_crashing ? 20ms : set.get_cluster().get_reply_bound());
  if (is_crashing) set.restart_controller();
  ASSERT_FALSE(result->value_or(Status()).ok());
  EXPECT_EQ(set.read_blocks(volume, 0, 2), Status());
  EXPECT_EQ(set.write_blocks(volume, 2), Status());
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.clear_read_faults();
  set.run_for(3s);
  set.restart_controller();
  set.verify_volumes();
}

TEST(LongTrimTest, UnreadablePartialBlockLeavesTheRangeOld) {
  trim_up_to_an_unreadable_block(/*is_crashing=*/false);
  trim_up_to_an_unreadable_block(/*is_crashing=*/true);
}

// Crashes the controller while a trim from block 0 to `last_block` is prepared, and both of those blocks are old. The
// last one is unreadable afterwards.
void interrupt_prepared_trim(TestSet& set, VolumeModel& volume, uint64_t last_block) {
  const uint64_t disk_block = set.find_home(volume, last_block).disk_block;
  bool has_catalog_record = false;
  bool is_prepared = false;
  bool has_partial_block_record = false;
  set.set_delay_function([&](const OperationInfo& operation) -> Duration {
    // The trim reads the partial blocks between the catalog's record and theirs.
    is_prepared |= has_catalog_record && !operation.is_write() && operation.first_block == disk_block;
    if (!set.is_data_record_write(operation)) return {};
    has_catalog_record = true;
    has_partial_block_record = is_prepared;
    return is_prepared ? 1min : 0min;
  });
  const auto result =
      set.start_request(volume, {RequestType::kWriteZeroes, kCellBoundaries[1], last_block * kBlockSize});
  set.run_for(60ms);
  ASSERT_TRUE(has_partial_block_record);
  ASSERT_FALSE(result->has_value());
  set.crash_controller();
  set.set_delay_function(nullptr);
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) {
    disk.discard_pending_writes();
    disk.add_read_fault(disk_block, 1, {});
  }
}

TEST(LongTrimTest, UnreadablePartialBlocksAreZeroedOneByOneAsTheyReturn) {
  constexpr uint64_t kLastBlock = 128;
  ClusterOptions options = make_cluster_options(4, 2);
  options.engine.stores_trim_entries = false;
  TestSet set(options);
  VolumeModel& volume = set.create_full_volume();
  const uint64_t head_disk_block = set.find_home(volume, 0).disk_block;
  ASSERT_NO_FATAL_FAILURE(interrupt_prepared_trim(set, volume, kLastBlock));
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.add_read_fault(head_disk_block, 1, {.duration = 3s});
  set.restart_controller();
  set.run_for(1s);
  EXPECT_EQ(set.read_blocks(volume, 1), Status());
  EXPECT_FALSE(set.read_blocks(volume, 0).ok());
  set.run_for(6s);
  EXPECT_EQ(set.read_blocks(volume, 0), Status());
  EXPECT_EQ(set.write_blocks(volume, 0), Status());
  set.restart_controller();
  EXPECT_FALSE(set.read_blocks(volume, kLastBlock).ok());
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.clear_read_faults();
  set.run_for(3s);
  set.verify_set();
}

// The snapshot must not show the old partial blocks beside the zeroed ones. Its creation starts while those are zeroed.
TEST(LongTrimTest, SnapshotGetsTheZerosOfUnreadablePartialBlocks) {
  ClusterOptions options = make_cluster_options(4, 2);
  options.engine.stores_trim_entries = false;
  TestSet set(options);
  VolumeModel& volume = set.create_volume("volume", 768 * kKiB);
  set.fill_volume(volume);
  set.wait_until_destaged();
  const uint64_t head_disk_block = set.find_home(volume, 0).disk_block;
  ASSERT_NO_FATAL_FAILURE(interrupt_prepared_trim(set, volume, /*last_block=*/128));
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.add_read_fault(head_disk_block, 1, {});
  set.set_delay_function(
      [&](const OperationInfo& operation) { return set.is_data_record_write(operation) ? 5ms : 0ms; });
  set.restart_controller();
  ASSERT_EQ(set.read_blocks(volume, 1), Status());
  VolumeModel& snapshot = set.create_snapshot(volume, "early");
  EXPECT_EQ(set.read_blocks(snapshot, 1), Status());
  EXPECT_FALSE(set.read_blocks(snapshot, 0).ok());
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.clear_read_faults();
  EXPECT_EQ(set.read_blocks(snapshot, 0), Status());
  set.run_for(3s);
  set.create_snapshot(volume, "late");
  set.verify_volumes();
}

// The old head shows that the prepared trim has not committed, whatever the unreadable tail holds.
TEST(LongTrimTest, TakeoverDropsAPreparedTrimWithAnOldHeadAndAnUnreadableTail) {
  constexpr uint64_t kLastBlock = 128;
  TestSet set(4, 2);
  VolumeModel& volume = set.create_full_volume();
  ASSERT_NO_FATAL_FAILURE(interrupt_prepared_trim(set, volume, kLastBlock));
  set.restart_controller();
  set.run_for(3s);
  EXPECT_FALSE(set.read_blocks(volume, kLastBlock).ok());
  EXPECT_EQ(set.read_blocks(volume, 0, 2), Status());
  EXPECT_EQ(set.write_blocks(volume, 2), Status());
  EXPECT_EQ(set.get_scheduler().get_counters()["event.trim_undecided"], 0);
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.clear_read_faults();
  set.run_for(3s);
  set.verify_set();
}

// Whether the partial block was zeroed, destaged and trimmed from the journal before the crash, and
// `stores_trim_entries`.
using TrimParameters = std::tuple<bool, bool>;

// The next controller finds the trim prepared, and the row of its only partial block unreadable.
class UndecidedTrimTest : public testing::TestWithParam<TrimParameters> {
 protected:
  static constexpr uint64_t kLastBlock = 128;

  explicit UndecidedTrimTest(const ClusterOptions& options = make_options()) : set(options) {}

  static ClusterOptions make_options() {
    ClusterOptions options = make_cluster_options(4, 2);
    options.engine.stores_trim_entries = std::get<1>(GetParam());
    return options;
  }
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(interrupt_trim());
    set.restart_controller();
    set.run_for(3s);
  }
  void interrupt_trim() {
    bool has_partial_block_record = false;
    set.set_delay_function([&](const OperationInfo& operation) -> Duration {
      if (!set.is_data_record_write(operation)) return {};
      // After its header, a fragment holds the partial block or both copies of a catalog block.
      if (operation.block_count != 2) return has_partial_block_record ? 1min : 0min;
      has_partial_block_record = true;
      return std::get<0>(GetParam()) ? 0min : 1min;
    });
    const auto result =
        set.start_request(volume, {RequestType::kWriteZeroes, 0, kLastBlock * kBlockSize + kCellBoundaries[1]});
    set.run_for(60ms);
    ASSERT_TRUE(has_partial_block_record);
    ASSERT_FALSE(result->has_value());
    set.crash_controller();
    set.set_delay_function(nullptr);
    for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.discard_pending_writes();
    damage_row();
  }
  virtual void damage_row() {
    for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.add_read_fault(home.disk_block, 1, {});
  }
  void clear_read_faults() {
    for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.clear_read_faults();
    set.run_for(3s);
  }

  TestSet set;
  VolumeModel& volume = set.create_full_volume();
  const Home home = set.find_home(volume, kLastBlock);
};

INSTANTIATE_TEST_SUITE_P(IsZeroed, UndecidedTrimTest, testing::Combine(testing::Bool(), testing::Values(false)));

// The tenant fails the run if the returned block contradicts the first read, or if a takeover undoes the write.
TEST_P(UndecidedTrimTest, WholeBlocksAreReadable) {
  EXPECT_EQ(set.read_blocks(volume, 0), Status());
  EXPECT_EQ(set.write_blocks(volume, 1), Status());
  EXPECT_FALSE(set.read_blocks(volume, kLastBlock).ok());
  EXPECT_EQ(set.write_blocks(volume, volume.size / kBlockSize - 1), Status());
  EXPECT_EQ(set.get_scheduler().get_counters()["event.trim_undecided"], 1);
  set.restart_controller();
  EXPECT_EQ(set.read_blocks(volume, 0, 2), Status());
  EXPECT_FALSE(set.read_blocks(volume, kLastBlock).ok());
  clear_read_faults();
  EXPECT_EQ(set.read_blocks(volume, kLastBlock), Status());
  EXPECT_EQ(set.write_blocks(volume, kLastBlock), Status());
  set.restart_controller();
  set.verify_set();
}

TEST_P(UndecidedTrimTest, SetsItsFeatureFlag) {
  EXPECT_EQ(read_superblock(set.get_disk(0))->checkpoint.feature_flags, kDeferredRecoveryFeatureFlag);
}

TEST_P(UndecidedTrimTest, PartialBlockIsZeroedIfItReturnsBetweenTwoTerms) {
  EXPECT_EQ(set.read_blocks(volume, 0), Status());
  set.crash_controller();
  clear_read_faults();
  for (Duration delay = 0ms; delay < 10ms; delay += 500us) {
    set.restart_controller();
    set.run_for(delay);
  }
  set.run_for(3s);
  set.verify_set();
}

// The first takeover crashes while it zeroes the whole blocks, which a read has shown as zeros.
class RecommittedTrimTest : public UndecidedTrimTest {
 protected:
  void SetUp() override { interrupt_trim(); }
};

INSTANTIATE_TEST_SUITE_P(IsZeroed, RecommittedTrimTest, testing::Combine(testing::Bool(), testing::Values(false)));

TEST_P(RecommittedTrimTest, CommitSurvivesACrash) {
  set.set_delay_function(
      [&](const OperationInfo& operation) { return set.is_data_record_write(operation) ? 20ms : 0ms; });
  set.restart_controller();
  ASSERT_EQ(set.read_blocks(volume, 0), Status());
  ASSERT_EQ(set.get_scheduler().get_counters()["event.trim_undecided"], 0);
  set.crash_controller();
  set.set_delay_function(nullptr);
  clear_read_faults();
  set.restart_controller();
  set.run_for(3s);
  set.verify_set();
}

TEST_P(UndecidedTrimTest, DiscardOfThePartialBlockEndsTheWait) {
  EXPECT_EQ(discard_bad_blocks(set).discarded_row_count, 1);
  set.run_for(1s);
  EXPECT_EQ(set.read_blocks(volume, 0, 2), Status());
  clear_read_faults();
  set.fill_volume(volume);
  set.verify_set();
}

// The write exceeds three quarters of io_timeout, and does not depend on the trim (P7).
TEST_P(UndecidedTrimTest, FailsNoSlowWriteOutsideItsRange) {
  const uint64_t last_block = volume.size / kBlockSize - 1;
  const Duration delay = set.get_cluster().get_options().engine.io_timeout / 8;
  set.set_delay_function(
      [&](const OperationInfo& operation) { return set.is_data_record_write(operation) ? delay : Duration(); });
  // Each partial write waits for the commit of the previous one.
  std::vector<std::shared_ptr<std::optional<Status>>> results(8);
  for (auto& result : results)
    result = set.start_request(volume, {RequestType::kWrite, last_block * kBlockSize, kCellBoundaries[1]});
  set.run_for(1s);
  for (const auto& result : results) EXPECT_EQ(*result, Status());
  set.set_delay_function(nullptr);
}

using CheckedTrimTest = UndecidedTrimTest;

INSTANTIATE_TEST_SUITE_P(IsZeroed, CheckedTrimTest, testing::Combine(testing::Bool(), testing::Values(true)));

// The tenant fails the run if the returned block contradicts the first read.
TEST_P(CheckedTrimTest, ChecksumEntryDecidesIt) {
  EXPECT_FALSE(set.read_blocks(volume, kLastBlock).ok());
  EXPECT_EQ(set.read_blocks(volume, 0), Status());
  EXPECT_EQ(set.write_blocks(volume, 1), Status());
  EXPECT_EQ(set.get_scheduler().get_counters()["event.trim_undecided"], 0);
  set.restart_controller();
  clear_read_faults();
  set.verify_set();
}

// The partial block and both parities have wrong bytes. With `kIsRowZeroed`, the whole row reads as zeros instead,
// which is a codeword.
template <bool kIsRowZeroed>
class CorruptRowTrimTest : public UndecidedTrimTest {
 protected:
  using UndecidedTrimTest::UndecidedTrimTest;

  void damage_row() override {
    const Layout layout = read_superblock(set.get_disk(0))->layout;
    const uint64_t row = home.disk_block - layout.get_row_offset(0) / kBlockSize;
    for (const uint32_t position : layout.get_all_members()) {
      const uint32_t member = layout.get_member(row, position);
      if (!kIsRowZeroed && position < layout.data_count && member != home.member_index) continue;
      DiskMedia& media = set.get_disk(member).get_media();
      original_blocks.emplace_back(Home{member, home.disk_block}, media.get_block(home.disk_block));
      if (kIsRowZeroed) {
        media.overwrite_block(home.disk_block, Block::get_zero_block());
      } else {
        media.flip_bits(home.disk_block);
      }
    }
  }
  // The tenant fails the run at a mixture.
  void verify_returning_row() {
    set.complete_scrub();
    set.run_for(3s);
    ASSERT_FALSE(set.read_blocks(volume, kLastBlock).ok());
    EXPECT_EQ(set.read_blocks(volume, 0), Status());
    for (const auto& [location, block] : original_blocks)
      set.get_disk(location.member_index).get_media().overwrite_block(location.disk_block, block);
    set.complete_scrub();
    set.run_for(20s);
    EXPECT_EQ(set.read_blocks(volume, kLastBlock - 1, 2), Status());
    set.verify_set();
  }
  void verify_discarded_row() {
    set.complete_scrub();
    EXPECT_GE(discard_bad_blocks(set).discarded_row_count, 1);
    set.run_for(1s);
    EXPECT_EQ(set.read_blocks(volume, 0, 2), Status());
  }

  std::vector<std::pair<Home, Block>> original_blocks;
};
using FlippedRowTrimTest = CorruptRowTrimTest<false>;
using ZeroedRowTrimTest = CorruptRowTrimTest<true>;

INSTANTIATE_TEST_SUITE_P(IsZeroed, FlippedRowTrimTest, testing::Combine(testing::Bool(), testing::Bool()));
INSTANTIATE_TEST_SUITE_P(IsZeroed, ZeroedRowTrimTest, testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(FlippedRowTrimTest, IsAtomicWhenTheRowReturns) {
  verify_returning_row();
}

TEST_P(FlippedRowTrimTest, DiscardEndsTheWait) {
  verify_discarded_row();
}

TEST_P(ZeroedRowTrimTest, IsAtomicWhenTheRowReturns) {
  verify_returning_row();
}

TEST_P(ZeroedRowTrimTest, DiscardEndsTheWait) {
  verify_discarded_row();
}

// The same three members are corrupt in so many rows that the state log keeps the lost marks, but no repair marks.
class OmittedMarkTrimTest : public FlippedRowTrimTest {
 protected:
  static constexpr uint64_t kCorruptRowCount = 850;

  OmittedMarkTrimTest() : FlippedRowTrimTest(make_options()) {}

  static ClusterOptions make_options() {
    ClusterOptions options = UndecidedTrimTest::make_options();
    options.stripe_area_size = 10 * kMiB;
    options.format.state_log_size = kBlockSize;
    return options;
  }
  void overflow_state_log() {
    const auto row_blocks = original_blocks;
    for (const auto& [location, block] : row_blocks) {
      DiskMedia& media = set.get_disk(location.member_index).get_media();
      for (uint64_t index = 1; index < kCorruptRowCount; ++index) {
        const uint64_t disk_block = location.disk_block + 2 * index;
        original_blocks.emplace_back(Home{location.member_index, disk_block}, media.get_block(disk_block));
        media.flip_bits(disk_block);
      }
    }
    set.complete_scrub();
    set.run_for(1s);
    EXPECT_GT(set.get_scheduler().get_counters()["event.state_log_overflow"], 0);
    set.restart_controller();
  }
};

INSTANTIATE_TEST_SUITE_P(IsZeroed, OmittedMarkTrimTest, testing::Combine(testing::Values(false), testing::Bool()));

TEST_P(OmittedMarkTrimTest, IsAtomicWhenTheRowReturns) {
  overflow_state_log();
  verify_returning_row();
}

TEST_P(OmittedMarkTrimTest, DiscardEndsTheWait) {
  overflow_state_log();
  verify_discarded_row();
}

// The volume table has one block, and the settings of two volumes take all the space that they are permitted.
void fill_volume_table(TestSet& set, const std::string& first_name, const std::string& second_name) {
  const auto try_set_size = [&](const std::string& name, size_t size) {
    const AttributeEditor editor = [size](VolumeInfo& info) {
      info.attributes["key"] = std::string(size, 'x');
      return Status();
    };
    return set.call(set.get_controller().update_volume_attributes(name, editor)).ok();
  };
  ASSERT_TRUE(try_set_size(first_name, 3000));
  size_t size = 1100;
  ASSERT_FALSE(try_set_size(second_name, size));
  while (!try_set_size(second_name, size)) ASSERT_GT(--size, 0);
}

// Five volumes compete for the space that a full volume table reserves for trims.
class FullTableSet : public TestSet {
 public:
  FullTableSet() : TestSet(make_options()) {
    for (const char* name : {"a", "b", "c", "d", "e"})
      fill_volume(*volumes_.emplace_back(&create_volume(name, 576 * kKiB)));
    fill_volume_table(*this, "a", "b");
    wait_until_destaged();
  }

  void start_trims() {
    for (VolumeModel* const volume : volumes_)
      results_.push_back(start_request(*volume, {RequestType::kWriteZeroes, kCellBoundaries[1], 512 * kKiB}));
  }
  void expect_successful_trims() const {
    for (const auto& result : results_) EXPECT_EQ(*result, Status());
  }

 private:
  static ClusterOptions make_options() {
    ClusterOptions options = make_cluster_options(4, 2);
    options.stripe_area_size = kMiB;
    return options;
  }

  std::vector<VolumeModel*> volumes_;
  std::vector<std::shared_ptr<std::optional<Status>>> results_;
};

TEST(LongTrimTest, IsAtomicWithAFullVolumeTable) {
  for (const Duration crash_delay : {1ms, 2ms, 4ms, 8ms, 16ms, 400ms}) {
    FullTableSet set;
    set.start_trims();
    set.run_for(crash_delay);
    if (crash_delay == 400ms) set.expect_successful_trims();
    set.restart_controller();
    set.verify_volumes();
  }
}

TEST(LongTrimTest, PauseFailsNoTrimInAFullVolumeTable) {
  FullTableSet set;
  set.start_trims();
  set.run_for(1ms);
  set.get_cluster().set_controller_paused(set.get_node(), true);
  set.run_for(1s);
  set.get_cluster().set_controller_paused(set.get_node(), false);
  set.run_for(400ms);
  set.expect_successful_trims();
  set.verify_volumes();
}

TEST(LongTrimTest, SlowDisksFailNoTrimInAFullVolumeTable) {
  FullTableSet set;
  set.get_cluster().suspend_reply_bound_until(kNoDeadline);
  set.set_delay_function(
      [&set](const OperationInfo& operation) { return set.is_data_record_write(operation) ? 80ms : 0ms; });
  set.start_trims();
  set.run_for(10s);
  set.expect_successful_trims();
}

TEST(LongTrimTest, IsRefusedWhileTheCatalogIsDamaged) {
  TestSet set(4, 2);
  VolumeModel& volume = set.create_full_volume();
  const Layout layout = read_superblock(set.get_disk(0))->layout;
  // Both copies lose the catalog's header, and keep the volume table and the extent map.
  for (const uint64_t row :
       {uint64_t{0}, uint64_t{layout.get_catalog_extent_count() * layout.get_extent_row_count()}}) {
    for (const uint32_t position : {0, 4, 5})
      set.get_disk(layout.get_member(row, position)).add_read_fault(layout.get_row_offset(row) / kBlockSize, 1, {});
  }
  set.run_for(100ms);
  set.restart_controller();
  ASSERT_TRUE(set.get_status().is_catalog_damaged);
  const auto long_result = set.start_request(volume, {RequestType::kWriteZeroes, kBlockSize, 512 * kKiB});
  const auto short_result = set.start_request(volume, {RequestType::kWriteZeroes, 0, 256 * kKiB});
  set.run_for(set.get_cluster().get_reply_bound());
  EXPECT_EQ(long_result->value_or(Status()).code(), ErrorCode::kDataLoss);
  EXPECT_EQ(*short_result, Status());
  set.verify_volumes();
}

}  // namespace
}  // namespace ecvol::simulator
