// Writes to rows that have fewer than k known blocks. They stay in the journal for as long as that lasts (A11).
#include <gtest/gtest.h>

#include "simulator/checksum_area.h"
#include "simulator/discard_bad_blocks.h"

namespace ecvol::simulator {
namespace {

// Longer than every timeout of the simulated set.
constexpr Duration kLongFaultDuration = 40s;

class HeldWriteTest : public testing::Test {
 protected:
  explicit HeldWriteTest(ClusterOptions options = make_cluster_options(4, 2)) : set(options) {}

  // These take a position in the row of the volume's first block.
  uint32_t get_member(uint32_t position) const { return layout.get_member(first_row, position); }
  SimulatedDisk& get_disk(uint32_t position) { return set.get_disk(get_member(position)); }
  uint64_t get_volume_block(uint32_t position) const { return position * layout.strip_block_count; }
  Status write_block(uint32_t position) { return set.write_blocks(volume, get_volume_block(position)); }
  Status read_block(uint32_t position) { return set.read_blocks(volume, get_volume_block(position)); }
  void add_media_errors(std::initializer_list<uint32_t> positions) {
    for (const uint32_t position : positions) get_disk(position).add_read_fault(disk_block, 1, {});
  }
  void clear_media_errors(std::initializer_list<uint32_t> positions) {
    for (const uint32_t position : positions) get_disk(position).clear_read_faults();
  }

  void discard_three_blocks(bool has_dead_member) {
    if (has_dead_member) {
      // A discard waits for an absent member unless that has missed a write of its block.
      set.remove_member(get_member(0));
      ASSERT_EQ(write_block(0), Status());
      set.wait_until_destaged();
    }
    for (const uint32_t position : {0, 1, 2}) get_disk(position).get_media().set_media_error(disk_block);
    if (has_dead_member) {
      ASSERT_FALSE(read_block(1).ok());
      set.run_for(kLongFaultDuration);
    } else {
      set.complete_scrub();
    }
    ASSERT_EQ(discard_bad_blocks(set).discarded_row_count, 1);
  }
  void lose_fourth_block_temporarily() {
    add_media_errors({3, 4, 5});
    ASSERT_FALSE(read_block(3).ok());
    set.wait_until([](const SetStatus& status) { return status.bad_block_count == 4; });
    clear_media_errors({3, 4, 5});
    set.run_for(kLongFaultDuration);
  }

  void expect_no_loss() {
    set.run_for(3s);
    for (const uint32_t position : layout.get_data_positions())
      ASSERT_EQ(read_block(position), Status()) << "position=" << position;
    set.wait_until_destaged();
    set.complete_scrub();
    set.verify_set();
  }

  TestSet set;
  VolumeModel& volume = set.create_full_volume();
  const Layout layout = read_superblock(set.get_disk(0))->layout;
  const uint64_t disk_block = set.find_home(volume, 0).disk_block;
  const uint64_t first_row = disk_block - layout.get_row_offset(0) / kBlockSize;
};

TEST_F(HeldWriteTest, WriteBesideUnreadableBlocksSurvivesTheLossOfItsDisk) {
  add_media_errors({0, 1, 4, 5});
  ASSERT_EQ(write_block(2), Status());
  set.run_for(kLongFaultDuration);
  EXPECT_EQ(set.get_status().undestageable_bytes, kBlockSize);
  set.restart_controller();
  set.remove_member(get_member(2));
  clear_media_errors({0, 1, 4, 5});
  set.replace_member(get_member(2));
  expect_no_loss();
}

TEST_F(HeldWriteTest, WriteKeepsTheUnreadableParitiesThatAnotherBlockNeeds) {
  add_media_errors({0, 4, 5});
  ASSERT_EQ(write_block(2), Status());
  set.run_for(kLongFaultDuration);
  clear_media_errors({4, 5});
  expect_no_loss();
}

// A read-modify-write could read its three blocks, but no k blocks would decode the new one.
TEST_F(HeldWriteTest, WriteBesideThreeKnownMediaErrorsSurvivesTheLossOfItsDisk) {
  add_media_errors({0, 1, 2});
  ASSERT_FALSE(read_block(0).ok());
  ASSERT_EQ(write_block(3), Status());
  set.run_for(1s);
  set.remove_member(get_member(3));
  EXPECT_EQ(read_block(3), Status());
}

TEST_F(HeldWriteTest, WriteKeepsTheAbsentParitiesThatADeadSectorNeeds) {
  add_media_errors({0});
  for (const uint32_t position : {4, 5}) set.remove_member(get_member(position));
  set.run_for(100ms);
  ASSERT_EQ(write_block(2), Status());
  set.run_for(1s);
  EXPECT_EQ(set.get_status().undestageable_bytes, kBlockSize);
  for (const uint32_t position : {4, 5}) get_disk(position).power_on();
  expect_no_loss();
}

// The failed destage must not have invalidated the parity that it would have omitted.
TEST_F(HeldWriteTest, FailedDestageKeepsAnAbsentParity) {
  add_media_errors({0, 1, 5});
  set.remove_member(get_member(4));
  set.run_for(100ms);
  ASSERT_EQ(write_block(2), Status());
  set.run_for(1s);
  get_disk(4).power_on();
  clear_media_errors({5});
  expect_no_loss();
}

TEST_F(HeldWriteTest, DiscardReleasesARowWhoseDamagedMemberIsDead) {
  discard_three_blocks(/*has_dead_member=*/true);
  for (const uint32_t position : {3, 1, 0, 2}) {
    ASSERT_EQ(write_block(position), Status());
    set.run_for(1s);
    ASSERT_EQ(set.get_status().destage_backlog_bytes, 0) << "position=" << position;
    set.restart_controller();
    EXPECT_EQ(read_block(2).ok(), position == 2);
  }
  get_disk(0).power_on();
  expect_no_loss();
}

// The dead member has missed no write, so its marked block may be readable again until it is replaced (A5).
class ReplacedMemberDiscardTest : public HeldWriteTest {
 protected:
  void SetUp() override {
    for (const uint32_t position : {0, 1, 2}) get_disk(position).get_media().set_media_error(disk_block);
    set.complete_scrub();
    set.remove_member(get_member(0));
    set.run_for(kLongFaultDuration);
    const DiscardProgress progress = discard_bad_blocks(set);
    ASSERT_EQ(progress.discarded_row_count, 0);
    ASSERT_EQ(progress.blocked_row_count, 1);
    set.replace_member(get_member(0));
    set.run_for(kLongFaultDuration);
    ASSERT_EQ(discard_bad_blocks(set).discarded_row_count, 1);
  }
};

TEST_F(ReplacedMemberDiscardTest, DiscardReleasesTheRow) {
  for (const uint32_t position : {3, 1, 0, 2}) {
    ASSERT_EQ(write_block(position), Status());
    set.run_for(1s);
    ASSERT_EQ(set.get_status().destage_backlog_bytes, 0) << "position=" << position;
    set.restart_controller();
    EXPECT_EQ(read_block(2).ok(), position == 2);
  }
  expect_no_loss();
}

TEST_F(ReplacedMemberDiscardTest, DiscardOutlastsALaterLoss) {
  lose_fourth_block_temporarily();
  ASSERT_EQ(write_block(3), Status());
  set.run_for(1s);
  EXPECT_EQ(set.get_status().destage_backlog_bytes, 0);
}

TEST_F(HeldWriteTest, DiscardBesideADeadMemberOutlastsALaterLoss) {
  discard_three_blocks(/*has_dead_member=*/true);
  lose_fourth_block_temporarily();
  ASSERT_EQ(write_block(3), Status());
  set.run_for(1s);
  EXPECT_EQ(set.get_status().destage_backlog_bytes, 0);
}

// The dead member's placeholder is valid, so the row gets no further lost mark.
TEST_F(HeldWriteTest, DiscardOutlastsMediaErrorsAfterAMemberHasDied) {
  discard_three_blocks(/*has_dead_member=*/false);
  set.run_for(kLongFaultDuration);
  set.remove_member(get_member(0));
  add_media_errors({3, 4, 5});
  ASSERT_FALSE(read_block(3).ok());
  set.run_for(2s);
  clear_media_errors({3, 4, 5});
  set.run_for(kLongFaultDuration);
  ASSERT_EQ(write_block(1), Status());
  set.run_for(1s);
  EXPECT_EQ(set.get_status().destage_backlog_bytes, 0);
  set.remove_member(get_member(3));
  for (const uint32_t position : layout.get_data_positions())
    EXPECT_EQ(read_block(position).ok(), position % 2 == 1) << "position=" << position;
}

// The discard stores zeros at position 0, and decoded, non-zero placeholders at positions 1 and 2.
TEST_F(HeldWriteTest, RepairKeepsThePlaceholderThatDecodesADeadMembersBlock) {
  discard_three_blocks(/*has_dead_member=*/false);
  set.run_for(kLongFaultDuration);
  set.remove_member(get_member(3));
  set.run_for(kLongFaultDuration);
  ASSERT_EQ(read_block(3), Status());
  add_media_errors({2, 4, 5});
  ASSERT_FALSE(read_block(3).ok());
  set.run_for(2s);
  clear_media_errors({2, 4, 5});
  set.run_for(kLongFaultDuration);
  ASSERT_EQ(read_block(3), Status());
  for (const uint32_t position : {0, 1, 2}) {
    EXPECT_FALSE(read_block(position).ok()) << "position=" << position;
    ASSERT_EQ(write_block(position), Status());
    set.run_for(1s);
    EXPECT_EQ(set.get_status().destage_backlog_bytes, 0) << "position=" << position;
  }
  set.replace_member(get_member(3));
  expect_no_loss();
}

// The parameter says whether the row has a later, temporary loss.
class DiscardedRowTest : public HeldWriteTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(LaterLoss, DiscardedRowTest, testing::Bool());

TEST_P(DiscardedRowTest, DiscardReleasesARowWhoseMemberDiesBeforeItsRepair) {
  discard_three_blocks(/*has_dead_member=*/false);
  if (GetParam()) lose_fourth_block_temporarily();
  get_disk(3).get_media().set_media_error(disk_block);
  set.set_repairs_held(true);
  ASSERT_EQ(read_block(3), Status());
  set.remove_member(get_member(3));
  set.set_repairs_held(false);
  ASSERT_EQ(write_block(0), Status());
  set.run_for(1s);
  EXPECT_EQ(set.get_status().destage_backlog_bytes, 0);
  for (const uint32_t position : {0, 3}) EXPECT_EQ(read_block(position), Status());
}

TEST_F(HeldWriteTest, OverwritingEachBadBlockInTurnRepairsTheRow) {
  add_media_errors({0, 1, 2});
  ASSERT_FALSE(read_block(0).ok());
  for (const uint32_t position : {0, 1, 2}) {
    ASSERT_EQ(write_block(position), Status());
    set.run_for(200ms);
    EXPECT_EQ(read_block(position), Status());
    EXPECT_EQ(set.get_status().destage_backlog_bytes, position == 2 ? 0 : (position + 1) * kBlockSize);
  }
  expect_no_loss();
}

// An admission expires after io_timeout, so all overwrites must fall within one.
class LongTimeoutTest : public HeldWriteTest {
 protected:
  LongTimeoutTest() : HeldWriteTest(make_options()) {}
  static ClusterOptions make_options() {
    ClusterOptions options = make_cluster_options(4, 2);
    options.engine.io_timeout = 9s;
    return options;
  }
};

TEST_F(LongTimeoutTest, DestagedOverwritesOfBadBlocksLeaveTheBudget) {
  const uint64_t row_count = layout.get_max_record_block_count() + 8;
  const uint64_t stripe_block_count = layout.data_count * layout.strip_block_count;
  // With one held block, every write of the volume is checked.
  add_media_errors({0, 1, 2});
  ASSERT_EQ(write_block(0), Status());
  std::vector<uint64_t> blocks;
  for (uint64_t row = 1; row <= row_count; ++row) {
    for (const uint32_t position : {0, 1, 2}) {
      blocks.push_back(row / layout.strip_block_count * stripe_block_count + row % layout.strip_block_count +
                       get_volume_block(position));
      const Home home = set.find_home(volume, blocks.back());
      set.get_disk(home.member_index).add_read_fault(home.disk_block, 1, {});
    }
  }
  for (const uint64_t block : blocks) ASSERT_FALSE(set.read_blocks(volume, block).ok());
  for (size_t index = 0; index < blocks.size(); ++index) {
    ASSERT_EQ(set.write_blocks(volume, blocks[index]), Status()) << "index=" << index;
    if (index % 3 == 2)
      set.wait_until([](const SetStatus& status) { return status.destage_backlog_bytes == kBlockSize; });
  }
  clear_media_errors({0, 1, 2});
  expect_no_loss();
}

TEST_F(HeldWriteTest, WritesBeyondOneRecordFailOnlyInDamagedRows) {
  const uint64_t limit = layout.get_max_record_block_count();
  const uint64_t row_count = limit + 8;
  const uint64_t stripe_block_count = layout.data_count * layout.strip_block_count;
  for (const uint32_t member : layout.get_all_members()) set.get_disk(member).add_read_fault(disk_block, row_count, {});
  uint64_t acknowledged_count = 0;
  for (uint64_t row = 0; row < row_count; ++row) {
    const uint64_t block = row / layout.strip_block_count * stripe_block_count + row % layout.strip_block_count;
    acknowledged_count += set.write_blocks(volume, block).ok() ? 1 : 0;
    if (row == 0) set.run_for(100ms);
  }
  EXPECT_EQ(acknowledged_count, limit);
  for (int count = 0; count < 100; ++count)
    ASSERT_EQ(set.write_blocks(volume, volume.size / kBlockSize - 31, 30), Status());
  for (const uint32_t member : layout.get_all_members()) set.get_disk(member).clear_read_faults();
  expect_no_loss();
}

TEST_F(HeldWriteTest, EndsOfTrimsAddNoBlocksBeyondOneRecord) {
  for (const uint32_t member : layout.get_all_members())
    set.get_disk(member).add_read_fault(disk_block, volume.size / kBlockSize / layout.data_count, {});
  const uint64_t extent_size = layout.get_extent_size();
  const uint64_t limit = layout.get_max_record_block_count() * kBlockSize;
  // Each trim covers one extent, and three blocks of the extent on either side.
  uint64_t refused_count = 0;
  for (uint64_t offset = extent_size; offset + 2 * extent_size <= volume.size; offset += 2 * extent_size) {
    const auto result =
        set.start_request(volume, {RequestType::kWriteZeroes, offset - 3 * kBlockSize, extent_size + 6 * kBlockSize});
    set.run_for(set.get_cluster().get_reply_bound());
    refused_count += absl::IsUnavailable(result->value_or(Status())) ? 1 : 0;
    ASSERT_LE(set.get_status().undestageable_bytes, limit);
  }
  EXPECT_GT(refused_count, 0);
  for (const uint32_t member : layout.get_all_members()) set.get_disk(member).clear_read_faults();
  expect_no_loss();
}

// The row's damage is found after its intent, so the dead member's home write may not be omitted (A12).
class HeldHomeWriteTest : public HeldWriteTest {
 protected:
  explicit HeldHomeWriteTest(uint32_t data_count = 4) : HeldWriteTest(make_cluster_options(data_count, 2)) {}

  // The write covers all data blocks of the row but the last three, which get media errors.
  void SetUp() override {
    const uint32_t position = layout.data_count - 3;
    bool is_writing = false;
    get_disk(0).set_delay_function([&](const OperationInfo& operation) {
      const bool is_home_write = operation.is_write() && operation.first_block == disk_block;
      is_writing |= is_home_write;
      return is_home_write ? 80ms : 0ms;
    });
    set.require_ok(set.write_blocks(volume, 0, get_volume_block(position - 1) + 1));
    EXPECT_TRUE(set.get_scheduler().run_until([&] { return is_writing; }, 1s));
    add_media_errors({position, position + 1, position + 2});
    set.start_request(volume, {RequestType::kRead, get_volume_block(position) * kBlockSize, kBlockSize});
    set.run_for(2ms);
    get_disk(0).discard_pending_writes();
    get_disk(0).set_delay_function(nullptr);
    set.remove_member(get_member(0));
  }

  // Writes more than the journal holds to intact rows, and returns the first error.
  Status write_intact_rows() {
    constexpr uint64_t kLength = 30 * kBlockSize;
    for (int count = 0; count < 100; ++count) {
      const auto result = set.start_request(volume, {RequestType::kWrite, volume.size - kLength, kLength});
      set.get_scheduler().run_until([&] { return result->has_value(); }, set.get_cluster().get_reply_bound());
      ECVOL_RETURN_IF_ERROR(result->value_or(absl::DeadlineExceededError("no reply within the bound")));
    }
    return {};
  }
  Status write_intact_rows_repeatedly() {
    for (int count = 0; count < 5; ++count) ECVOL_RETURN_IF_ERROR(write_intact_rows());
    return {};
  }
};

TEST_F(HeldHomeWriteTest, IntactRowsStayWritable) {
  EXPECT_EQ(write_intact_rows(), Status());
  EXPECT_EQ(set.get_scheduler().get_counters()["event.journal_held"], 1);
  clear_media_errors({1, 2, 3});
  set.run_for(3s);
  EXPECT_EQ(write_intact_rows(), Status());
  get_disk(0).power_on();
  expect_no_loss();
}

TEST_F(HeldHomeWriteTest, OverloadFailsNoWriteToIntactRows) {
  constexpr uint64_t kLength = 30 * kBlockSize;
  set.get_cluster().suspend_reply_bound_until(set.get_scheduler().get_time() + 30s);
  set.set_delay_function(
      [this](const OperationInfo& operation) { return set.is_data_record_write(operation) ? 20ms : 0ms; });
  std::vector<std::shared_ptr<std::optional<Status>>> results(100);
  for (auto& result : results)
    result = set.start_request(volume, {RequestType::kWrite, volume.size - kLength, kLength});
  set.run_for(20s);
  for (const auto& result : results) ASSERT_EQ(result->value_or(absl::UnknownError("no reply")), Status());
}

TEST_F(HeldHomeWriteTest, StopDoesNotWaitForTheMember) {
  const TimePoint start_time = set.get_scheduler().get_time();
  EXPECT_FALSE(set.get_scheduler().run_task(set.get_cluster().stop_controller(set.get_node(), StopMode::kDrain)).ok());
  EXPECT_LT(set.get_scheduler().get_time() - start_time, set.get_cluster().get_options().engine.absence_timeout);
  set.restart_controller();
  get_disk(0).power_on();
  clear_media_errors({1, 2, 3});
  expect_no_loss();
}

TEST_F(HeldHomeWriteTest, ReplacementGetsTheWrite) {
  EXPECT_EQ(write_intact_rows(), Status());
  set.replace_member(get_member(0));
  set.run_for(3s);
  EXPECT_EQ(write_intact_rows(), Status());
  clear_media_errors({1, 2, 3});
  expect_no_loss();
}

// Only the held block, one other data block and the two parities are left to decode the row.
TEST_F(HeldHomeWriteTest, RejournaledBlockDecodesItsRowAfterCrashes) {
  for (const Duration delay : {100ms, 0ms, 0ms, 3ms, 7ms, 13ms, 100ms}) {
    set.run_for(delay);
    set.crash_and_discard_caches();
    set.restart_controller();
  }
  EXPECT_EQ(write_intact_rows(), Status());
  EXPECT_EQ(read_block(0), Status());
  clear_media_errors({1});
  set.run_for(3s);
  for (const uint32_t position : layout.get_data_positions()) EXPECT_EQ(read_block(position), Status());
  get_disk(0).power_on();
  expect_no_loss();
}

TEST_F(HeldHomeWriteTest, NextOwnerOfTheExtentFindsNoRejournaledBlock) {
  set.run_for(100ms);
  set.restart_controller();
  const auto result = set.start_request(volume, {RequestType::kWriteZeroes, 0, volume.size});
  set.run_for(3s);
  ASSERT_EQ(*result, Status());
  EXPECT_EQ(set.get_status().destage_backlog_bytes, 0);
  for (uint64_t block = 1; block < volume.size / kBlockSize; block += layout.get_extent_block_count())
    ASSERT_EQ(set.write_blocks(volume, block), Status());
  clear_media_errors({1, 2, 3});
  set.verify_volumes();
  set.restart_controller();
  get_disk(0).power_on();
  expect_no_loss();
}

// The parameter is the overwrite's delay in milliseconds. The delays cover one period of the rejournaling.
class HeldRowOverwriteTest : public HeldHomeWriteTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Delays, HeldRowOverwriteTest, testing::Range(0, 80, 20));

TEST_P(HeldRowOverwriteTest, RejournalingUndoesNoWrite) {
  // Until the fixture's read has failed, the windows that it requests fence the row.
  set.run_for(1s);
  set.set_delay_function([this](const OperationInfo& operation) {
    const bool is_intent =
        operation.is_write() && operation.traffic_class == TrafficClass::kDestage && !set.is_in_stripe_area(operation);
    return is_intent ? 40ms : 0ms;
  });
  set.run_for(GetParam() * 1ms);
  ASSERT_EQ(set.write_blocks(volume, 0, layout.data_count * layout.strip_block_count), Status());
  set.run_for(200ms);
  set.set_delay_function(nullptr);
  set.verify_volumes();
  get_disk(0).power_on();
  expect_no_loss();
}

// The row's nine overlay blocks exceed a record.
class HeldWideRowTest : public HeldHomeWriteTest {
 protected:
  HeldWideRowTest() : HeldHomeWriteTest(/*data_count=*/10) { EXPECT_LT(layout.get_max_record_block_count(), 9); }
};

TEST_F(HeldWideRowTest, IntactRowsStayWritable) {
  EXPECT_EQ(write_intact_rows_repeatedly(), Status());
  get_disk(0).power_on();
  clear_media_errors({7, 8, 9});
  expect_no_loss();
}

// Some crashes fall between the row's two intents. Its unreadable blocks can be decoded only with the held block.
TEST_F(HeldWideRowTest, RejournaledBlocksDecodeTheirRowAfterCrashes) {
  for (Duration delay = 10ms; delay < 30ms; delay += 500us) {
    set.run_for(delay);
    set.crash_and_discard_caches();
    set.restart_controller();
  }
  EXPECT_EQ(write_intact_rows_repeatedly(), Status());
  clear_media_errors({7});
  set.run_for(3s);
  for (const uint32_t position : layout.get_data_positions()) EXPECT_EQ(read_block(position), Status());
  get_disk(0).power_on();
  expect_no_loss();
}

// A crash leaves the row's second intent undetermined, and the member that its first intent has written is dead.
class HeldUndeterminedRowTest : public HeldHomeWriteTest {
 protected:
  explicit HeldUndeterminedRowTest(uint32_t data_count = 4, uint32_t changed_count = 1)
      : HeldHomeWriteTest(data_count), changed_count_(changed_count) {}

  void SetUp() override {
    const uint32_t last_position = layout.data_count - 1;
    const auto delay_writes = [this](uint32_t position, uint64_t delayed_block) {
      get_disk(position).set_delay_function([delayed_block](const OperationInfo& operation) {
        return operation.is_write() && operation.first_block == delayed_block ? 80ms : 0ms;
      });
    };
    // A write to the next row keeps both intents in the journal.
    delay_writes(last_position, disk_block + 1);
    set.require_ok(set.write_blocks(volume, get_volume_block(last_position) + 1));
    set.run_for(15ms);
    set.require_ok(write_block(0));
    set.run_for(15ms);
    for (const uint32_t position : layout.get_parity_positions()) delay_writes(position, disk_block);
    for (uint32_t position = 1; position <= changed_count_; ++position)
      set.start_request(volume, {RequestType::kWrite, get_volume_block(position) * kBlockSize, kBlockSize});
    set.run_for(15ms);
    set.crash_and_discard_caches();
    for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.discard_pending_writes();
    add_media_errors({last_position - 1, last_position, last_position + 1, last_position + 2});
    set.set_delay_function(nullptr);
    get_disk(0).power_off();
    set.restart_controller();
    ASSERT_EQ(set.get_status().counters.at("undetermined_rows"), 1);
  }
  void clear_row_faults() {
    for (const uint32_t member : layout.get_all_members()) set.get_disk(member).clear_read_faults();
  }

 private:
  const uint32_t changed_count_;
};

TEST_F(HeldUndeterminedRowTest, IntactRowsStayWritable) {
  EXPECT_EQ(write_intact_rows_repeatedly(), Status());
  EXPECT_EQ(set.get_scheduler().get_counters()["event.journal_held"], 1);
  get_disk(0).power_on();
  clear_row_faults();
  expect_no_loss();
}

TEST_F(HeldUndeterminedRowTest, RejournalingSetsItsFeatureFlag) {
  EXPECT_EQ(write_intact_rows_repeatedly(), Status());
  EXPECT_EQ(read_superblock(get_disk(1))->checkpoint.feature_flags, kDeferredRecoveryFeatureFlag);
}

TEST_F(HeldUndeterminedRowTest, RowIsSolvedAfterCrashes) {
  for (const Duration delay : {100ms, 0ms, 0ms, 3ms, 7ms, 13ms, 100ms}) {
    set.run_for(delay);
    set.crash_and_discard_caches();
    set.restart_controller();
    ASSERT_EQ(set.get_status().counters.at("undetermined_rows"), 1);
  }
  EXPECT_EQ(write_intact_rows_repeatedly(), Status());
  clear_row_faults();
  set.run_for(3s);
  for (const uint32_t position : layout.get_data_positions()) EXPECT_EQ(read_block(position), Status());
  get_disk(0).power_on();
  expect_no_loss();
}

// With a solved parity, the overlay also has the changed block, whose old content the other parity needs (W4).
TEST_F(HeldUndeterminedRowTest, ChangedBlockStaysUnwritten) {
  const Block old_block = get_disk(1).get_media().get_block(disk_block);
  clear_media_errors({4});
  set.run_for(1s);
  EXPECT_EQ(write_intact_rows_repeatedly(), Status());
  EXPECT_TRUE(std::ranges::equal(get_disk(1).get_media().get_block(disk_block).get_bytes(), old_block.get_bytes()));
  get_disk(0).power_on();
  clear_row_faults();
  expect_no_loss();
}

// The changed blocks and their witnesses fill a record, which only a segment of 32 KiB permits.
class HeldFullRecordTest : public HeldUndeterminedRowTest {
 protected:
  HeldFullRecordTest() : HeldUndeterminedRowTest(/*data_count=*/16, /*changed_count=*/6) {}
};

TEST_F(HeldFullRecordTest, WritesFailWithinTheBoundUntilTheMemberReturns) {
  const Status status = write_intact_rows_repeatedly();
  EXPECT_EQ(status.code(), ErrorCode::kUnavailable) << status;
  EXPECT_EQ(set.get_scheduler().get_counters()["event.journal_held"], 1);
  get_disk(0).power_on();
  set.run_for(3s);
  EXPECT_EQ(write_intact_rows(), Status());
  clear_row_faults();
  expect_no_loss();
}

// The first destage after a crash reads all data of a row (J18), and finds damage that a read-modify-write would miss.
class RecoveredHeldWriteTest : public HeldHomeWriteTest {
 protected:
  void SetUp() override {
    const uint64_t row_count = 2 * layout.get_max_record_block_count();
    const uint64_t stripe_block_count = layout.data_count * layout.strip_block_count;
    for (uint64_t row = 0; row < row_count; ++row) {
      blocks.push_back(row / layout.strip_block_count * stripe_block_count + row % layout.strip_block_count);
      for (const uint32_t position : {1, 2, 3}) {
        const Home home = set.find_home(volume, blocks.back() + get_volume_block(position));
        set.get_disk(home.member_index).add_read_fault(home.disk_block, 1, {});
      }
    }
    set.set_delay_function(
        [&](const OperationInfo& operation) { return set.is_in_volume_area(operation) ? 90ms : 0ms; });
    for (const uint64_t block : blocks)
      set.start_request(volume, {RequestType::kWrite, block * kBlockSize, kBlockSize});
    set.run_for(20ms);
    set.set_delay_function(nullptr);
    for (int crash_count = 0; crash_count < 4; ++crash_count) {
      set.restart_controller();
      set.run_for(100ms);
      ASSERT_EQ(set.get_status().undestageable_bytes, row_count * kBlockSize);
      ASSERT_EQ(write_intact_rows(), Status());
    }
  }
  void expect_readable_blocks() {
    for (const uint64_t block : blocks) EXPECT_EQ(set.read_blocks(volume, block), Status()) << "block=" << block;
  }

  std::vector<uint64_t> blocks;
};

TEST_F(RecoveredHeldWriteTest, SurvivesPLostDisksAndIsDestagedWhenItsRowReturns) {
  for (const uint32_t member : {0, 1}) set.remove_member(member);
  set.restart_controller();
  expect_readable_blocks();
  for (const uint32_t member : {0, 1}) set.get_disk(member).power_on();
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.clear_read_faults();
  expect_no_loss();
}

TEST_F(RecoveredHeldWriteTest, IsDestagedAfterADiscard) {
  EXPECT_EQ(discard_bad_blocks(set).discarded_row_count, blocks.size());
  set.wait_until_destaged();
  expect_readable_blocks();
}

// The records of two earlier terms admit only a compaction record, which these blocks exceed (J14).
TEST_F(HeldWriteTest, MoreBlocksThanOneRecordStopNoWriteAtTheTermLimit) {
  const uint64_t stripe_count = layout.get_max_record_block_count();
  const uint64_t stripe_block_count = layout.data_count * layout.strip_block_count;
  const uint64_t last_block = volume.size / kBlockSize - 1;
  for (const uint32_t member : layout.get_all_members())
    set.get_disk(member).add_read_fault(disk_block, stripe_count * layout.strip_block_count, {});
  // No home write is settled, so no record is trimmed.
  set.set_delay_function([&](const OperationInfo& operation) {
    return operation.is_write() && set.is_in_volume_area(operation) ? 90ms : 0ms;
  });
  set.require_ok(set.write_blocks(volume, last_block));
  for (uint64_t stripe = 0; stripe < stripe_count; ++stripe)
    set.start_request(volume, {RequestType::kWrite, stripe * stripe_block_count * kBlockSize, 2 * kBlockSize});
  set.run_for(20ms);
  ASSERT_GT(set.get_status().undestageable_bytes, layout.get_max_record_block_count() * kBlockSize);
  set.restart_controller();
  set.require_ok(set.write_blocks(volume, last_block));
  set.run_for(20ms);
  set.restart_controller();
  set.set_delay_function(nullptr);
  for (int count = 0; count < 100; ++count) ASSERT_EQ(set.write_blocks(volume, last_block - 30, 30), Status());
  for (const uint32_t member : layout.get_all_members()) set.get_disk(member).clear_read_faults();
  expect_no_loss();
}

TEST(HeldZerosTest, UndestageableZerosDelayNoOtherZeroWrite) {
  constexpr uint64_t kLength = 40 * kBlockSize;
  ClusterOptions options = make_cluster_options(4, 2);
  options.engine.max_dirty_bytes = 4 * kLength;
  options.format.extent_stripe_count = 8;
  TestSet set(options);
  VolumeModel& volume = set.create_full_volume();
  const uint64_t extent_size = read_superblock(set.get_disk(0))->layout.get_extent_size();
  // Zeroes the range that ends with the first block of `extent`.
  const auto start_zero_write = [&](uint64_t extent) {
    return set.start_request(volume, {RequestType::kWriteZeroes, extent * extent_size + kBlockSize - kLength, kLength});
  };
  ASSERT_GE(extent_size, kLength);
  const uint64_t disk_block = set.find_home(volume, extent_size / kBlockSize).disk_block;
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.add_read_fault(disk_block, 1, {});
  start_zero_write(1);
  set.run_for(100ms);
  ASSERT_EQ(set.get_status().undestageable_bytes, kBlockSize);
  const auto result = start_zero_write(3);
  set.run_for(options.engine.io_timeout / 8);
  EXPECT_EQ(*result, Status());
  set.run_for(1s);
}

// The crash leaves the row's parity old, and only its witnesses in the intent.
class UndeterminedWriteTest : public HeldWriteTest {
 protected:
  UndeterminedWriteTest() {
    bool has_home_write = false;
    set.set_delay_function([&](const OperationInfo& operation) -> Duration {
      if (!operation.is_write() || operation.first_block != disk_block) return {};
      has_home_write = true;
      return 1min;
    });
    set.require_ok(write_block(2));
    EXPECT_TRUE(set.get_scheduler().run_until([&] { return has_home_write; }, 1s));
    set.crash_controller();
    set.set_delay_function(nullptr);
    for (SimulatedDisk& disk : set.get_cluster().get_disks()) {
      disk.power_off();
      disk.power_on();
    }
    add_media_errors({0, 4, 5});
    set.restart_controller();
  }

  void lose_checksum_log() {
    set.crash_controller();
    const uint64_t log_row = list_log_rows(*read_superblock(set.get_disk(0))).at(0);
    for (const uint32_t member : layout.get_all_members())
      set.get_disk(member).get_media().corrupt_block(layout.get_row_offset(log_row) / kBlockSize);
    set.restart_and_accept_checksum_loss();
    set.run_for(5s);
    ASSERT_EQ(set.get_status().counters.at("undetermined_rows"), 1);
  }
  void wait_for_complete_checksums() {
    set.wait_until([](const SetStatus& status) { return status.checksums.state == ChecksumState::kComplete; });
  }
};

TEST_F(UndeterminedWriteTest, ReplayKeepsTheUnreadableParitiesThatAnotherBlockNeeds) {
  set.run_for(kLongFaultDuration);
  EXPECT_EQ(read_block(2), Status());
  clear_media_errors({4, 5});
  expect_no_loss();
}

// The set has no other free extent, and this one is freed only after its row's replay.
TEST_F(UndeterminedWriteTest, WriteToTheTrimmedExtentWaitsForItsRelease) {
  const auto trim = set.start_request(volume, {RequestType::kWriteZeroes, 0, layout.get_extent_size()});
  set.run_for(40ms);
  ASSERT_EQ(*trim, Status());
  ASSERT_EQ(write_block(0), Status());
  expect_no_loss();
}

TEST_F(UndeterminedWriteTest, OverwritingTheUnknownBlockEndsTheWait) {
  ASSERT_EQ(set.get_status().counters.at("undetermined_rows"), 1);
  ASSERT_EQ(write_block(0), Status());
  expect_no_loss();
}

TEST_F(UndeterminedWriteTest, LaterRowsGetTheirChecksums) {
  lose_checksum_log();
  EXPECT_EQ(set.get_status().checksums.uncovered_bytes, 0);
}

TEST_F(UndeterminedWriteTest, RecomputationEndsWhenTheBlocksReturn) {
  lose_checksum_log();
  clear_media_errors({0, 4, 5});
  wait_for_complete_checksums();
  expect_no_loss();
}

TEST_F(UndeterminedWriteTest, RecomputationEndsAfterADiscard) {
  lose_checksum_log();
  discard_bad_blocks(set);
  wait_for_complete_checksums();
  EXPECT_EQ(read_block(2), Status());
}

}  // namespace
}  // namespace ecvol::simulator
