// The checksum log outlasts the loss of all but one block of each of its rows.
#include <gtest/gtest.h>

#include "engine/checksum/checksum_block.h"
#include "simulator/checksum_area.h"
#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

enum class BlockLoss : uint8_t { kFlippedBits, kMediaError };

ClusterOptions make_replica_options(uint32_t data_count, uint32_t parity_count) {
  ClusterOptions options = make_cluster_options(data_count, parity_count);
  options.stripe_area_size = 4 * kMiB;
  options.format.checksum_table = {.has_replica_extents = true};
  // One write of the log then has the entries of several hundred blocks.
  options.engine.checkpoint_interval = 10ms;
  options.format.max_request_size = 512 * kKiB;
  return options;
}

class ReplicaSet : public TestSet {
 public:
  explicit ReplicaSet(const ClusterOptions& options) : TestSet(options) {}

  ChecksumRecord read_record() { return read_superblock(get_disk(0))->checkpoint.checksums; }
  uint64_t get_disk_block(uint64_t row) const { return layout.get_row_offset(row) / kBlockSize; }
  DiskMedia& get_media(uint64_t row, uint32_t position) {
    return get_disk(layout.get_member(row, position)).get_media();
  }
  uint64_t count_events(const std::string& type) { return get_scheduler().get_counters()["event." + type]; }

  // Writes the whole volume at once.
  void write_long_rows(VolumeModel& volume) {
    std::vector<std::shared_ptr<std::optional<Status>>> results;
    for (uint64_t offset = 0; offset < volume.size; offset += 512 * kKiB)
      results.push_back(start_request(volume, {RequestType::kWrite, offset, 512 * kKiB}));
    run_for(1s);
    for (const auto& result : results) require_ok(result->value());
    wait_until_destaged();
  }

  // The rows of the log with their replica rows, whether or not those are in use.
  std::vector<uint64_t> list_rows() {
    const ChecksumRecord record = read_record();
    std::vector<uint64_t> rows;
    for (uint64_t sequence = record.log_tail; sequence < record.log_head; ++sequence)
      std::ranges::copy(list_sequence_rows(layout, record.geometry, sequence), std::back_inserter(rows));
    return rows;
  }
  bool has_long_row() {
    const ChecksumRecord record = read_record();
    for (uint64_t sequence = record.log_tail; sequence < record.log_head; ++sequence) {
      const uint64_t row = record.geometry.get_replica_row(layout, sequence, 1);
      if (read_write_version(get_content(get_media(row, 0).get_block(get_disk_block(row)))).serial == sequence &&
          sequence != 0)
        return true;
    }
    return false;
  }
  void lose_blocks(uint64_t row, BitMask positions, BlockLoss loss = BlockLoss::kFlippedBits) {
    for (const uint32_t position : positions) {
      DiskMedia& media = get_media(row, position);
      loss == BlockLoss::kMediaError ? media.set_media_error(get_disk_block(row))
                                     : media.flip_bits(get_disk_block(row));
    }
  }
  void keep_one_position(uint32_t position, BlockLoss loss = BlockLoss::kFlippedBits) {
    for (const uint64_t row : list_rows())
      lose_blocks(row, layout.get_all_members() - BitMask::make_single(position), loss);
  }
  // Stores a replicated block without records at position 0 of a log row, and returns that row.
  uint64_t store_stale_block(WriteVersion write_version) {
    const ChecksumRecord record = read_record();
    const uint64_t row = record.geometry.get_log_row(layout, write_version.serial);
    const Block stale = Block::copy_from(Block::get_zero_block().data());
    reinterpret_cast<LogRecord*>(stale.data() + kChecksumHeaderSize)[kReplicaRecordCount] =
        LogRecord::make_replica_mark();
    write_block_header({row, 0}, write_version, record.header_masks, stale.data());
    get_media(row, 0).overwrite_block(get_disk_block(row), stale);
    return row;
  }
  // A block that only its checksum reveals proves that the entries are in use.
  void expect_complete_checksums(VolumeModel& volume) {
    EXPECT_EQ(count_events("checksums_lost"), 0);
    EXPECT_EQ(read_record().count_uncovered_rows(), 0);
    verify_volumes();
    const Home home = find_home(volume, 0);
    get_disk(home.member_index).get_media().flip_bits(home.disk_block);
    EXPECT_EQ(read_blocks(volume, 0), Status());
  }

  const Layout layout = read_superblock(get_disk(0))->layout;
};

struct ReplicaGeometry {
  uint32_t data_count = 0;
  uint32_t parity_count = 0;
  friend void PrintTo(const ReplicaGeometry& geometry, std::ostream* stream) {
    *stream << geometry.data_count << "_" << geometry.parity_count;
  }
};

class SurvivingBlockTest : public testing::TestWithParam<std::tuple<ReplicaGeometry, bool>> {};

TEST_P(SurvivingBlockTest, EachPositionAloneLoadsTheLog) {
  const auto [geometry, has_media_errors] = GetParam();
  for (uint32_t position = 0; position < geometry.data_count + geometry.parity_count; ++position) {
    SCOPED_TRACE(position);
    ClusterOptions options = make_replica_options(geometry.data_count, geometry.parity_count);
    // The default journal of a 2+1 set holds hardly more blocks than a short row has entries.
    options.format.segment_count = 192;
    ReplicaSet set(options);
    VolumeModel& volume = set.create_volume("volume", 4 * kMiB);
    // The length of a row depends on how many batches end within one checkpoint interval.
    for (int count = 0; count < 10 && !set.has_long_row(); ++count) set.write_long_rows(volume);
    set.crash_controller();
    ASSERT_TRUE(set.has_long_row());
    set.keep_one_position(position, has_media_errors ? BlockLoss::kMediaError : BlockLoss::kFlippedBits);
    set.restart_controller();
    set.expect_complete_checksums(volume);
  }
}

INSTANTIATE_TEST_SUITE_P(Geometries, SurvivingBlockTest,
                         testing::Combine(testing::Values(ReplicaGeometry{2, 1}, ReplicaGeometry{3, 2},
                                                          ReplicaGeometry{10, 2}),
                                          testing::Bool()));

class LogReplicaTest : public testing::Test {
 protected:
  explicit LogReplicaTest(const ClusterOptions& options = make_replica_options(3, 2)) : set_(options) {}

  ReplicaSet set_;
  VolumeModel& volume_ = set_.create_volume("volume", 4 * kMiB);
};

TEST_F(LogReplicaTest, CrashAtAnyTimeOfTheRepairLosesNoChecksums) {
  set_.write_long_rows(volume_);
  set_.keep_one_position(4);
  set_.require_ok(set_.call(set_.get_controller().start_scrub(1)));
  for (Duration delay = 1ms; delay < 300ms; delay += delay / 4) {
    set_.run_for(delay);
    set_.restart_controller();
  }
  set_.wait_until([](const SetStatus& status) { return status.checksums.state == ChecksumState::kComplete; });
  set_.expect_complete_checksums(volume_);
  set_.complete_scrub();
  set_.verify_set();
}

TEST_F(LogReplicaTest, FlippedBitsBesidePDeadMembersLoseNoChecksums) {
  set_.write_long_rows(volume_);
  set_.crash_controller();
  for (const uint64_t row : set_.list_rows())
    set_.lose_blocks(row, set_.layout.get_positions(row, BitMask::make_prefix(2)));
  for (const uint32_t member : {3, 4}) set_.get_disk(member).power_off();
  set_.restart_controller();
  set_.verify_volumes();
  for (const uint32_t member : {3, 4}) set_.replace_member(member);
  set_.wait_for_state(SetState::kHealthy);
  set_.expect_complete_checksums(volume_);
  EXPECT_EQ(set_.get_status().bad_block_count, 0);
}

// A crashed term has written the same sequence with other records, and one disk has lost the later write.
TEST_F(LogReplicaTest, BlockOfACrashedTermIsNotBelieved) {
  set_.require_ok(set_.write_blocks(volume_, 0));
  set_.wait_until_destaged();
  set_.restart_controller();
  set_.require_ok(set_.write_blocks(volume_, 0));
  set_.wait_until_destaged();
  set_.crash_controller();
  const ChecksumRecord record = set_.read_record();
  const uint64_t row = set_.store_stale_block({record.find_log_term(record.log_head - 1) - 1, record.log_head - 1});
  set_.lose_blocks(row, set_.layout.get_all_members() - BitMask::make_single(0));
  set_.restart_and_accept_checksum_loss();
  EXPECT_EQ(set_.count_events("checksums_lost"), 1);
  set_.verify_volumes();
}

// The checkpoint names no term for the row, as for all rows of an earlier release.
class UnknownTermReplicaTest : public LogReplicaTest {
 protected:
  UnknownTermReplicaTest() : LogReplicaTest(make_options()) {}

  static ClusterOptions make_options() {
    ClusterOptions options = make_replica_options(3, 2);
    options.stripe_area_size = 256 * kMiB;
    return options;
  }
  void write_in_new_term(uint64_t block) {
    set_.restart_controller();
    set_.require_ok(set_.write_blocks(volume_, block));
    set_.wait_until_destaged();
    set_.run_for(100ms);
  }
  void restart_with_stale_block(BitMask lost_positions) {
    for (int count = 0; count < 2; ++count) write_in_new_term(0);
    const uint64_t sequence = set_.read_record().log_head - 1;
    const uint32_t term = set_.read_record().find_log_term(sequence);
    for (size_t count = 0; count < kMaxLogTermCount; ++count) write_in_new_term(1);
    set_.crash_controller();
    ASSERT_LE(set_.read_record().log_tail, sequence);
    ASSERT_EQ(set_.read_record().find_log_term(sequence), 0);
    set_.lose_blocks(set_.store_stale_block({term - 1, sequence}), lost_positions);
    set_.restart_and_accept_checksum_loss();
    set_.verify_volumes();
  }
};

TEST_F(UnknownTermReplicaTest, SingleStaleBlockIsNotBelieved) {
  restart_with_stale_block(set_.layout.get_all_members() - BitMask::make_single(0));
  EXPECT_EQ(set_.count_events("checksums_lost"), 1);
}

TEST_F(UnknownTermReplicaTest, TwoParitiesOverruleAStaleBlock) {
  restart_with_stale_block(set_.layout.get_data_positions() - BitMask::make_single(0));
  EXPECT_EQ(set_.count_events("checksums_lost"), 0);
}

class AddedReplicaTest : public LogReplicaTest {
 protected:
  AddedReplicaTest() : LogReplicaTest(make_options()) {}

  static ClusterOptions make_options() {
    ClusterOptions options = make_replica_options(3, 2);
    options.format.checksum_table = ChecksumTableOptions{};
    return options;
  }
  void upgrade_controller() {
    set_.get_cluster().upgrade_controllers({.has_replica_extents = true});
    set_.restart_controller();
  }
  void expect_replicated_log() {
    set_.run_for(1s);
    const ChecksumRecord record = set_.read_record();
    ASSERT_TRUE(record.geometry.has_replica_rows(record.log_tail));
    set_.crash_controller();
    set_.keep_one_position(3);
    set_.restart_controller();
    set_.expect_complete_checksums(volume_);
  }
};

TEST_F(AddedReplicaTest, EarlierRowsAreReplacedAcrossCrashes) {
  set_.write_long_rows(volume_);
  const uint64_t capacity = set_.get_status().capacity_bytes;
  upgrade_controller();
  for (Duration delay = 100us; delay < 50ms; delay += delay / 3) {
    set_.start_load();
    set_.run_for(delay);
    set_.crash_controller();
    set_.stop_load();
    set_.restart_controller();
  }
  set_.run_for(1s);
  EXPECT_LT(set_.get_status().capacity_bytes, capacity);
  set_.create_full_volume();
  expect_replicated_log();
}

// The errors end after each possible number of the loader's reads.
TEST(UnreplicatedRowTest, MediaErrorsThatEndDuringTheLoadLoseNoChecksums) {
  ClusterOptions options = make_replica_options(2, 1);
  options.format.checksum_table = ChecksumTableOptions{};
  for (uint32_t max_read_count = 1; max_read_count < 16; ++max_read_count) {
    SCOPED_TRACE(max_read_count);
    ReplicaSet set(disable_log_replication(options));
    VolumeModel& volume = set.create_volume("volume", kMiB);
    set.require_ok(set.write_blocks(volume, 0));
    set.wait_until_destaged();
    set.crash_controller();
    const ChecksumRecord record = set.read_record();
    const uint64_t row = record.geometry.get_log_row(set.layout, record.log_head - 1);
    set.lose_blocks(row, set.layout.get_all_members(), BlockLoss::kMediaError);
    uint32_t read_count = 0;
    set.set_delay_function([&](const OperationInfo& operation) {
      if (!operation.is_write() && operation.first_block == set.get_disk_block(row) && ++read_count > max_read_count) {
        for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.get_media().clear_media_errors();
      }
      return 0ms;
    });
    set.restart_controller();
    set.set_delay_function(nullptr);
    EXPECT_EQ(set.count_events("checksums_lost"), 0);
  }
}

TEST_F(AddedReplicaTest, FullSetServesAndGainsThemAfterADeletion) {
  set_.write_long_rows(volume_);
  set_.require_ok(set_.call(set_.get_controller().create_volume("filler", set_.get_status().free_bytes)));
  upgrade_controller();
  set_.write_long_rows(volume_);
  EXPECT_EQ(set_.get_status().checksums.state, ChecksumState::kComplete);
  EXPECT_NE(set_.get_status().checksums.missing_bytes, 0);
  set_.require_ok(set_.call(set_.get_controller().delete_volume("filler")));
  set_.wait_until([](const SetStatus& status) { return status.checksums.missing_bytes == 0; });
  expect_replicated_log();
}

}  // namespace
}  // namespace ecvol::simulator
