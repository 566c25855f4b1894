// Intents that hold witnesses in place of the new parity (invariants W1 to W4).
#include <gtest/gtest.h>

#include "simulator/discard_bad_blocks.h"
#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

constexpr uint32_t kDataCount = 4;
constexpr uint32_t kMemberCount = 6;
constexpr uint64_t kBlock = 16;  // At position 0 of its row.
constexpr uint32_t kFirstParity = kDataCount;
constexpr uint32_t kSecondParity = kDataCount + 1;

// A 4+2 set, seen from the row of kBlock. No member is given up for its slowness while a test delays that row's writes.
class RowSet : public TestSet {
 public:
  RowSet() : TestSet(make_options()) {}

  uint32_t get_member(uint32_t position) const { return (home.member_index + position) % kMemberCount; }
  SimulatedDisk& get_row_disk(uint32_t position) { return get_disk(get_member(position)); }
  uint64_t get_counter(const std::string& name) { return get_status().counters.at(name); }
  bool is_row_write(const OperationInfo& operation) const {
    return operation.is_write() && operation.first_block <= home.disk_block &&
           home.disk_block < operation.first_block + operation.block_count;
  }
  void delay_row_writes(uint32_t position, Duration delay = 10s) {
    get_row_disk(position).set_delay_function(
        [this, delay](const OperationInfo& operation) { return is_row_write(operation) ? delay : Duration(); });
  }
  // The blocks of a row are a strip of two blocks apart.
  void write_position(uint32_t position) {
    require_ok(write_blocks(volume, kBlock + 2 * position));
    run_for(30ms);
  }
  const uint8_t* get_stored_block(uint32_t position) {
    return get_content(get_row_disk(position).get_media().get_block(home.disk_block));
  }
  bool is_stored_block_equal(uint32_t position, const Block& block) {
    return std::equal(block.data(), block.data() + kBlockSize, get_stored_block(position));
  }
  // Delayed writes never arrive, and unflushed ones are lost.
  void cut_power() {
    crash_and_discard_caches();
    set_delay_function(nullptr);
    for (uint32_t position = 0; position < kMemberCount; ++position) {
      get_row_disk(position).discard_pending_writes();
      get_row_disk(position).power_off();
      get_row_disk(position).power_on();
    }
  }
  void set_powered(const std::vector<uint32_t>& positions, bool is_powered) {
    for (const uint32_t position : positions)
      is_powered ? get_row_disk(position).power_on() : get_row_disk(position).power_off();
  }
  void expect_recovery_without(const std::vector<uint32_t>& positions) {
    cut_power();
    set_powered(positions, false);
    restart_controller();
    EXPECT_EQ(get_counter("unsolved_parities"), 0);
    verify_volumes();
    set_powered(positions, true);
    verify_set();
  }

  VolumeModel& volume = create_full_volume();
  const Home home = find_home(volume, kBlock);

 private:
  static ClusterOptions make_options() {
    ClusterOptions options = make_cluster_options(kDataCount, kMemberCount - kDataCount);
    options.stripe_area_size = 128 * kKiB;
    options.engine.absence_timeout = 400ms;
    options.engine.io_timeout = 1800ms;
    options.engine.spare_timeout = 10s;
    return options;
  }
};

class WitnessErasureTest : public testing::TestWithParam<std::vector<uint32_t>> {};
INSTANTIATE_TEST_SUITE_P(EveryErasure, WitnessErasureTest, testing::ValuesIn(enumerate_subsets(kMemberCount, 2)));

TEST_P(WitnessErasureTest, DataWaitsForASlowParity) {
  RowSet set;
  const Block old_data = Block::copy_from(set.get_stored_block(0));
  set.delay_row_writes(kSecondParity);
  set.write_position(0);
  EXPECT_EQ(set.get_counter("witnessed_rows"), 1);
  EXPECT_TRUE(set.is_stored_block_equal(0, old_data));
  set.expect_recovery_without(GetParam());
}

TEST_P(WitnessErasureTest, RowWithAnUnflushedDestageJournalsItsNextParity) {
  RowSet set;
  for (const uint32_t position : {kFirstParity, kSecondParity}) set.delay_row_writes(position);
  set.write_position(0);
  set.write_position(1);
  EXPECT_EQ(set.get_counter("witnessed_rows"), 1);
  set.expect_recovery_without(GetParam());
}

TEST_P(WitnessErasureTest, HotRowKeepsItsWitnessesWhileItsIntentsAreUntrimmed) {
  RowSet set;
  // A write to the next row holds the tails.
  set.get_row_disk(3).set_delay_function([&](const OperationInfo& operation) {
    return operation.is_write() && operation.first_block == set.home.disk_block + 1 ? Duration(10s) : Duration();
  });
  set.require_ok(set.write_blocks(set.volume, kBlock + 7));
  set.run_for(30ms);
  for (const uint32_t position : {0, 1}) set.write_position(position);
  set.delay_row_writes(kSecondParity);
  set.write_position(0);
  EXPECT_EQ(set.get_counter("witnessed_rows"), 4);
  set.expect_recovery_without(GetParam());
}

TEST_P(WitnessErasureTest, ReplayedDataWaitsForItsParityAgain) {
  RowSet set;
  set.delay_row_writes(kSecondParity);
  set.write_position(0);
  set.cut_power();
  set.delay_row_writes(kSecondParity);
  set.restart_controller();
  EXPECT_EQ(set.get_counter("recovered_witnessed_rows"), 1);
  set.run_for(30ms);
  set.expect_recovery_without(GetParam());
}

TEST_P(WitnessErasureTest, CorruptAndUnreadableBlocksCountAsLosses) {
  RowSet set;
  set.delay_row_writes(kSecondParity);
  set.write_position(0);
  set.cut_power();
  for (const uint32_t position : GetParam()) {
    DiskMedia& media = set.get_row_disk(position).get_media();
    position == GetParam().front() ? media.corrupt_block(set.home.disk_block)
                                   : media.set_media_error(set.home.disk_block);
  }
  set.restart_controller();
  EXPECT_EQ(set.get_counter("unsolved_parities"), 0);
  set.verify_volumes();
  set.wait_for_state(SetState::kHealthy);
  set.complete_scrub();
  // Replay has written the right parity, whatever it read.
  for (const uint32_t position : {kFirstParity, kSecondParity})
    EXPECT_EQ(set.get_status().members[set.get_member(position)].checksum_error_count, 0);
  set.verify_set();
}

TEST(WitnessTest, DegradedRowHasWitnessesUnlessItsChangedBlockIsLost) {
  for (uint32_t position = 0; position < kMemberCount; ++position) {
    RowSet set;
    set.remove_member(set.get_member(position));
    set.run_for(30ms);
    set.write_position(0);
    EXPECT_EQ(set.get_counter("witnessed_rows"), position == 0 ? 0 : 1);
    set.expect_recovery_without({position, (position + 1) % kMemberCount});
  }
}

TEST(WitnessTest, RebuildLeavesOutAHeldBlock) {
  RowSet set;
  set.delay_row_writes(kSecondParity, 300ms);
  set.write_position(0);
  set.remove_member(set.get_member(0));
  set.replace_member(set.get_member(0));
  set.run_for(100ms);
  EXPECT_GT(set.get_counter("rebuilt_rows"), 0);
  EXPECT_TRUE(set.is_stored_block_equal(0, Block::get_zero_block()));
  set.verify_set();
}

TEST(WitnessTest, MemberThatMissedAParityIsNotInSyncAfterACrash) {
  RowSet set;
  set.delay_row_writes(kSecondParity);
  set.write_position(0);
  set.get_cluster().add_observer([&](SimulatedDisk& disk, const OperationInfo& operation) {
    if (&disk == &set.get_row_disk(0) && set.is_row_write(operation)) set.crash_controller();
  });
  set.set_powered({kSecondParity}, false);
  ASSERT_TRUE(set.get_scheduler().run_until([&] { return set.get_node().is_crashed; }, 1s));
  set.get_cluster().remove_last_observer();
  set.delay_row_writes(kSecondParity, 300ms);
  set.set_powered({kSecondParity}, true);
  set.restart_controller();
  set.run_for(100ms);
  EXPECT_NE(set.get_status().members[set.get_member(kSecondParity)].state, MemberState::kInSync);
  set.verify_set();
}

TEST(WitnessTest, TakeoverDoesNotWaitForASlowMember) {
  for (const uint32_t position : {0U, kSecondParity}) {
    RowSet set;
    set.delay_row_writes(kSecondParity);
    set.write_position(0);
    set.cut_power();
    set.get_row_disk(position).set_delay_function([&](const OperationInfo& operation) {
      return operation.first_block == set.home.disk_block ? Duration(300ms) : Duration();
    });
    const TimePoint start_time = set.get_scheduler().get_time();
    set.restart_controller();
    EXPECT_LT(set.get_scheduler().get_time() - start_time, 200ms);
    EXPECT_EQ(set.get_counter("reread_witnessed_rows"), 1);
    set.verify_set();
  }
}

TEST(WitnessTest, RowThatLacksMoreThanPMembersLosesNothingWhenTheyReturn) {
  RowSet set;
  set.set_repairs_held(true);
  set.remove_member(set.get_member(2));
  set.write_position(2);
  set.wait_until_destaged();
  set.set_powered({2}, true);
  set.run_for(100ms);
  for (const uint32_t position : {kFirstParity, kSecondParity}) set.delay_row_writes(position);
  set.write_position(0);
  ASSERT_EQ(set.get_counter("witnessed_rows"), 1);
  set.cut_power();
  set.set_powered({0, 1}, false);
  set.start_controller();
  set.run_for(2s);
  EXPECT_EQ(set.get_counter("undetermined_rows"), 1);
  set.set_powered({0, 1}, true);
  set.wait_until(is_serving);
  set.set_repairs_held(false);
  set.verify_set();
}

// The dead member's block can be decoded only from an old parity and the old content of the changed block.
TEST(WitnessTest, ReplayWaitsForUnreadableBlocksThatAReplacedMemberNeeds) {
  for (const uint32_t unreadable_position : {0U, kFirstParity}) {
    for (const bool is_long : {false, true}) {
      RowSet set;
      for (const uint32_t position : {kFirstParity, kSecondParity}) set.delay_row_writes(position);
      set.write_position(0);
      set.cut_power();
      set.set_powered({1, kSecondParity}, false);
      set.get_row_disk(unreadable_position).add_read_fault(set.home.disk_block, 1, {});
      set.restart_controller();
      for (const uint32_t position : {1U, kSecondParity}) set.replace_member(set.get_member(position));
      set.run_for(is_long ? 55s : 2s);
      EXPECT_EQ(set.read_blocks(set.volume, kBlock), Status());
      set.get_row_disk(unreadable_position).clear_read_faults();
      set.run_for(4s);
      ASSERT_EQ(set.get_status().bad_block_count, 0);
      set.verify_set();
    }
  }
}

TEST(WitnessTest, ScrubPassesARowWhoseReplayWaitsAndDiscardEndsTheWait) {
  RowSet set;
  for (const uint32_t position : {kFirstParity, kSecondParity}) set.delay_row_writes(position);
  set.write_position(0);
  set.cut_power();
  for (const uint32_t position : {1U, kFirstParity, kSecondParity})
    set.get_row_disk(position).add_read_fault(set.home.disk_block, 1, {});
  set.restart_controller();
  ASSERT_EQ(set.get_counter("undetermined_rows"), 1);
  set.complete_scrub();
  EXPECT_EQ(set.get_status().scrub.corrupt_row_count, 1);
  EXPECT_EQ(discard_bad_blocks(set).discarded_row_count, 1);
  set.wait_until_destaged();
  EXPECT_EQ(set.read_blocks(set.volume, kBlock), Status());
  EXPECT_EQ(set.get_status().bad_block_count, 1);
}

// Returns the time for which the stop refuses clients.
Duration measure_failing_stop(TestSet& set) {
  const TimePoint start_time = set.get_scheduler().get_time();
  EXPECT_FALSE(set.get_scheduler().run_task(set.get_cluster().stop_controller(set.get_node(), StopMode::kDrain)).ok());
  return set.get_scheduler().get_time() - start_time;
}

TEST(BlockedStopTest, DoesNotWaitForAnUndeterminedRow) {
  RowSet set;
  for (const uint32_t position : {kFirstParity, kSecondParity}) set.delay_row_writes(position);
  set.write_position(0);
  set.cut_power();
  set.set_powered({0, 1}, false);
  set.get_row_disk(2).add_read_fault(set.home.disk_block, 1, {});
  set.restart_controller();
  ASSERT_EQ(set.get_counter("undetermined_rows"), 1);
  EXPECT_LE(measure_failing_stop(set), set.get_cluster().get_options().engine.lease_duration);
  set.get_row_disk(2).clear_read_faults();
  set.set_powered({0, 1}, true);
  set.restart_controller();
  set.verify_set();
}

TEST(BlockedStopTest, DoesNotWaitForMoreThanPHungDisks) {
  RowSet set;
  set.write_position(0);
  for (const uint32_t position : {0U, kFirstParity, kSecondParity})
    set.get_row_disk(position).set_delay_function([](const OperationInfo&) { return Duration(3s); });
  const EngineOptions& options = set.get_cluster().get_options().engine;
  EXPECT_LE(measure_failing_stop(set), 2 * options.absence_timeout + options.lease_duration);
  set.set_delay_function(nullptr);
  set.restart_controller();
  set.verify_set();
}

TEST(WitnessTest, DamageBeyondPStaysInItsRow) {
  RowSet set;
  for (const uint32_t position : {kFirstParity, kSecondParity}) set.delay_row_writes(position);
  set.write_position(0);
  set.cut_power();
  set.set_powered({0, 1}, false);
  set.get_row_disk(2).get_media().set_media_error(set.home.disk_block);
  set.restart_controller();
  EXPECT_EQ(set.get_counter("undetermined_rows"), 1);
  set.write_position(0);
  // These writes fill the journal several times.
  const uint64_t block_count = set.volume.size / kBlockSize;
  for (int round = 0; round < 100; ++round) ASSERT_TRUE(set.write_blocks(set.volume, kBlock + 8, 32).ok());
  set.restart_controller();
  for (uint64_t block = 0; block < block_count; ++block) {
    if (block != kBlock + 2 && block != kBlock + 4) EXPECT_TRUE(set.read_blocks(set.volume, block).ok()) << block;
  }
  set.set_powered({0, 1}, true);
  set.run_for(2s);
  set.verify_set();
}

// The row holds the tails before the crash and after it, and each takeover uses further segments.
TEST(WitnessTest, UndeterminedRowInAFullJournalDoesNotStopTheWrites) {
  RowSet set;
  for (const uint32_t position : {kFirstParity, kSecondParity}) set.delay_row_writes(position);
  set.write_position(0);
  for (uint64_t round = 0; round < 100; ++round)
    set.start_request(set.volume, {RequestType::kWrite, (kBlock + 8) * kBlockSize, 32 * kBlockSize});
  set.run_for(200ms);
  ASSERT_GT(set.get_counter("journal_space_waits"), 0);
  set.cut_power();
  set.set_powered({0, 1}, false);
  set.get_row_disk(2).get_media().set_media_error(set.home.disk_block);
  set.set_delay_function([&](const OperationInfo& operation) {
    return operation.is_write() && set.is_in_volume_area(operation) ? Duration(50ms) : Duration();
  });
  for (int count = 0; count < 30; ++count) {
    set.restart_controller();
    set.start_request(set.volume, {RequestType::kWrite, (kBlock + 8) * kBlockSize, kBlockSize});
    set.run_for(10ms);
  }
  set.set_delay_function(nullptr);
  EXPECT_EQ(set.get_counter("undetermined_rows"), 1);
  EXPECT_EQ(set.write_blocks(set.volume, kBlock + 8), Status());
  set.set_powered({0, 1}, true);
  set.run_for(2s);
  EXPECT_EQ(set.write_blocks(set.volume, kBlock), Status());
  set.verify_set();
}

// Two blocks of the row are lost, and the member of a third one returns after the takeover.
TEST(WitnessTest, ParityOfALateMemberSurvivesADeadMemberAndACorruptBlock) {
  RowSet set;
  set.delay_row_writes(0);
  set.write_position(0);
  ASSERT_EQ(set.get_counter("witnessed_rows"), 1);
  set.cut_power();
  set.get_row_disk(1).get_media().corrupt_block(set.home.disk_block);
  set.set_powered({2, kFirstParity}, false);
  set.restart_controller();
  EXPECT_EQ(set.get_counter("unsolved_parities"), 0);
  set.set_powered({kFirstParity}, true);
  set.run_for(2s);
  for (const uint32_t position : {1, 2}) EXPECT_EQ(set.read_blocks(set.volume, kBlock + 2 * position), Status());
  set.set_powered({2}, true);
  set.verify_set();
}

// The crash precedes the checkpoint with the dirty mark of the parity that the intent omits.
TEST(WitnessTest, OmittedParityDoesNotCountAsAKnownBlock) {
  RowSet set;
  set.remove_member(set.get_member(kSecondParity));
  set.run_for(30ms);
  set.set_delay_function([&](const OperationInfo& operation) {
    const bool is_superblock = operation.first_block * kBlockSize < kSuperblockPairSize;
    return set.is_row_write(operation) || (operation.is_write() && is_superblock) ? Duration(10s) : Duration();
  });
  set.write_position(0);
  ASSERT_EQ(set.get_counter("witnessed_rows"), 1);
  set.cut_power();
  set.get_row_disk(1).get_media().set_media_error(set.home.disk_block);
  set.set_powered({0}, false);
  set.restart_controller();
  EXPECT_EQ(set.get_counter("unsolved_parities"), 0);
  set.set_powered({0}, true);
  set.run_for(2s);
  EXPECT_EQ(set.get_status().bad_block_count, 0);
  EXPECT_EQ(set.read_blocks(set.volume, kBlock + 2), Status());
  set.verify_set();
}

TEST(WitnessTest, RowWithAParityThatWasWrongStaysReadableBesideADeadMember) {
  RowSet set;
  set.get_row_disk(kFirstParity).get_media().corrupt_block(set.home.disk_block);
  set.delay_row_writes(0);
  set.write_position(0);
  set.cut_power();
  set.set_powered({2, kFirstParity}, false);
  for (int count = 0; count < 2; ++count) {
    set.restart_controller();
    set.verify_volumes();
    set.write_position(1);
    set.run_for(500ms);
    set.verify_volumes();
  }
  for (const uint32_t position : {2U, kFirstParity}) set.replace_member(set.get_member(position));
  set.verify_set();
}

// More such rows than fit one record would stop every write once the journal is full (J14).
TEST(WitnessTest, RowWithAParityThatWasWrongIsDestagedWithoutItsMember) {
  RowSet set;
  set.get_row_disk(kFirstParity).get_media().corrupt_block(set.home.disk_block);
  set.delay_row_writes(0);
  set.write_position(0);
  set.cut_power();
  set.set_powered({2, kFirstParity}, false);
  set.restart_controller();
  ASSERT_EQ(set.get_counter("undetermined_rows"), 1);
  set.run_for(2s);
  EXPECT_EQ(set.get_status().destage_backlog_bytes, 0);
  set.verify_volumes();
  set.set_powered({2, kFirstParity}, true);
  set.verify_set();
}

// No row lacks more than two blocks: the two members that are behind have missed different rows.
TEST(WitnessTest, CatchUpEndsAfterACrashInWhichAParityMemberDies) {
  RowSet set;
  for (const uint32_t position : {0, 1, 3}) {
    set.get_row_disk(position).set_delay_function([&](const OperationInfo& operation) {
      return operation.is_write() && set.is_in_volume_area(operation) ? Duration(10s) : Duration();
    });
  }
  // A write to position 3, six stripes later, holds the tails.
  set.require_ok(set.write_blocks(set.volume, kBlock + 54));
  set.run_for(30ms);
  for (const uint64_t block : {kBlock, kBlock + 3}) set.require_ok(set.write_blocks(set.volume, block));
  set.run_for(60ms);
  set.set_powered({0, 1}, false);
  set.run_for(700ms);
  set.cut_power();
  set.set_powered({kSecondParity}, false);
  set.start_controller();
  set.run_for(5s);
  EXPECT_EQ(set.get_counter("recovered_witnessed_rows"), 3);
  ASSERT_EQ(set.get_status().state, SetState::kDegraded);
  set.verify_volumes();
  set.replace_member(set.get_member(kSecondParity));
  set.verify_set();
}

}  // namespace
}  // namespace ecvol::simulator
