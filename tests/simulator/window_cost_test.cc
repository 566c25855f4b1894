// The reads and the simulated time that a rebuild or a scrub needs beside slow, failing and corrupt members.
#include <gtest/gtest.h>

#include <map>

#include "simulator/checksum_area.h"
#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

class WindowCostTest : public testing::Test {
 protected:
  struct Cost {
    double seconds = 0;
    double reads_per_row = 0;  // In blocks.
  };

  static ClusterOptions make_options() {
    ClusterOptions options = make_cluster_options(4, 2);
    options.stripe_area_size = kRowCount * kBlockSize;
    options.engine.rebuild_window_size = 256 * kKiB;
    options.engine.min_hedge_delay = 400us;
    return options;
  }
  WindowCostTest() {
    set.get_cluster().add_observer([this](SimulatedDisk&, const OperationInfo& operation) {
      if (is_window_read(operation)) read_block_count += operation.block_count;
    });
  }
  ~WindowCostTest() override { set.get_cluster().remove_last_observer(); }

  bool is_window_read(const OperationInfo& operation) const {
    return operation.traffic_class == TrafficClass::kBulk && operation.operation == DiskOperation::kRead &&
           operation.first_block - get_disk_block(0) < kRowCount;
  }
  uint64_t get_disk_block(uint64_t row) const { return layout.get_row_offset(row) / kBlockSize; }
  uint64_t get_counter(const std::string& name) { return set.get_status().counters.at(name); }
  Cost rebuild_members(std::initializer_list<uint32_t> members) {
    for (const uint32_t member : members) set.remove_member(member);
    read_block_count = 0;
    const TimePoint start_time = set.get_scheduler().get_time();
    for (const uint32_t member : members) set.replace_member(member);
    for (const uint32_t member : members) set.wait_for_member_state(member, MemberState::kInSync);
    return {to_seconds(set.get_scheduler().get_time() - start_time), static_cast<double>(read_block_count) / kRowCount};
  }
  // Member 0 answers every read late, and cannot read a quarter of its rows.
  void make_member_fail() {
    set.get_disk(0).set_delay_function([](const OperationInfo& operation) {
      return operation.operation == DiskOperation::kRead ? kSlowLatency : Duration();
    });
    set.get_disk(0).add_read_fault(get_disk_block(kRowCount / 4), kRowCount / 4, {});
  }

  static constexpr uint64_t kRowCount = 4096;
  static constexpr Duration kSlowLatency = 40ms;
  TestSet set{make_options()};
  VolumeModel& volume = set.create_full_volume();
  const Layout layout = read_superblock(set.get_disk(0))->layout;
  uint64_t read_block_count = 0;
};

TEST_F(WindowCostTest, RebuildKeepsItsRateBesideAFailingSurvivor) {
  set.start_load();
  const Cost baseline = rebuild_members({1});
  make_member_fail();
  EXPECT_LT(rebuild_members({1}).seconds, 1.5 * baseline.seconds);
  EXPECT_EQ(set.stop_load().error_count, 0);
  set.set_delay_function(nullptr);
  set.get_disk(0).clear_read_faults();
  set.run_for(200ms);
  set.verify_set();
}

TEST_F(WindowCostTest, RepairsOfASlowSurvivorDoNotSetTheRateOfARebuild) {
  set.get_disk(0).set_delay_function([](const OperationInfo& operation) {
    return operation.traffic_class == TrafficClass::kBulk ? kSlowLatency : Duration();
  });
  const Cost baseline = rebuild_members({1});
  set.get_disk(0).add_read_fault(get_disk_block(kRowCount / 4), kRowCount / 4, {});
  set.verify_volumes();
  // The rebuild may wait for the repair window that is running when it starts, and for a fence.
  EXPECT_LT(rebuild_members({1}).seconds, 2 * baseline.seconds + to_seconds(6 * kSlowLatency));
}

TEST_F(WindowCostTest, RebuildThatNeedsASlowSurvivorMissesNoWrite) {
  set.get_disk(0).set_delay_function(
      [this](const OperationInfo& operation) { return is_window_read(operation) ? kSlowLatency : Duration(); });
  set.start_load();
  rebuild_members({1, 3});
  EXPECT_EQ(set.stop_load().error_count, 0);
  set.verify_volumes();
  for (const MemberStatus& member : set.get_status().members) EXPECT_EQ(member.checksum_error_count, 0);
  set.verify_set();
}

TEST_F(WindowCostTest, ScrubOfAFailingMemberDelaysNoDestage) {
  make_member_fail();
  set.start_load();
  set.complete_scrub();
  const TestSet::LoadReport report = set.stop_load();
  EXPECT_EQ(report.error_count, 0);
  EXPECT_LT(get_counter("fenced_rows"), report.success_count / 100);
  set.set_delay_function(nullptr);
  set.run_for(200ms);
  for (uint64_t row = 0; row < kRowCount; ++row) ASSERT_FALSE(set.get_disk(0).has_read_fault(get_disk_block(row)));
  for (const MemberStatus& member : set.get_status().members) EXPECT_EQ(member.checksum_error_count, 0);
  set.verify_set();
}

TEST_F(WindowCostTest, ScrubOfAFailingMemberDelaysNoReuseOfAnExtent) {
  const Duration failure_delay = 2 * kSlowLatency;
  set.get_disk(0).add_read_fault(set.find_home(volume, 0).disk_block, 32, {.delay = failure_delay});
  set.require_ok(set.call(set.get_controller().start_scrub(1)));
  set.run_for(10ms);
  const TimePoint start_time = set.get_scheduler().get_time();
  const uint64_t block_count = 32 * layout.data_count;
  set.start_request(volume, {RequestType::kWriteZeroes, 0, block_count * kBlockSize});
  set.run_for(1ms);
  // The scrub has read the old content of the blocks between these writes.
  for (uint64_t block = 0; block < block_count; block += 7) set.require_ok(set.write_blocks(volume, block));
  EXPECT_LT(set.get_scheduler().get_time() - start_time, failure_delay);
  set.run_for(1s);
  set.get_disk(0).clear_read_faults();
  set.complete_scrub();
  for (const MemberStatus& member : set.get_status().members) EXPECT_EQ(member.checksum_error_count, 0);
  set.verify_set();
}

TEST_F(WindowCostTest, CursorPassesRowsThatNeedAnAbsentMember) {
  constexpr RowRange kCorruptRows{1000, 1256};
  for (uint64_t row = kCorruptRows.begin; row < kCorruptRows.end; ++row)
    set.get_disk(0).get_media().corrupt_block(get_disk_block(row));
  for (const uint32_t member : {1, 2}) set.remove_member(member);
  set.replace_member(1);
  set.run_for(3s);
  const MemberStatus member = set.get_status().members[1];
  ASSERT_TRUE(member.rebuild);
  EXPECT_EQ(member.rebuild.value().cursor_bytes, layout.get_row_count() * kBlockSize);
  EXPECT_EQ(member.dirty_bytes, kCorruptRows.get_count() * kBlockSize);
  read_block_count = 0;
  set.run_for(3s);
  EXPECT_LE(read_block_count, 3 * kCorruptRows.get_count() * 2 * layout.data_count);
  set.get_disk(2).power_on();
  set.run_for(300ms);
  EXPECT_EQ(set.get_status().state, SetState::kHealthy);
  EXPECT_EQ(set.get_status().bad_block_count, 0);
  set.complete_scrub();
  set.verify_set();
}

TEST_F(WindowCostTest, OneReadRebuildsTwoReplacements) {
  set.start_load();
  EXPECT_LT(rebuild_members({1, 3}).reads_per_row, 1.25 * layout.data_count);
  set.verify_set();
}

TEST_F(WindowCostTest, ScatteredCorruptBlocksCostOnlyTheirRows) {
  const Cost baseline = rebuild_members({5});
  for (uint64_t row = 50; row < kRowCount; row += 51)
    set.get_disk(row % 5).get_media().corrupt_block(get_disk_block(row));
  const Cost cost = rebuild_members({5});
  EXPECT_LT(cost.reads_per_row, 1.1 * baseline.reads_per_row);
  EXPECT_LT(cost.seconds, 1.75 * baseline.seconds);
  set.crash_and_discard_caches();
  set.restart_controller();
  set.wait_for_state(SetState::kHealthy);
  set.complete_scrub();
  EXPECT_EQ(set.get_status().members[5].checksum_error_count, 0);
  set.verify_set();
}

// Half of the table's rows are unused: each region has two copies, of which the older one is zero or outdated.
TEST(TableRebuildTest, UnusedRowsAreCheckedWithOnlyKSources) {
  ClusterOptions options = make_cluster_options(4, 2);
  options.stripe_area_size = kMiB;
  options.format.checksum_table = {.block_row_count = 1, .region_row_count = 1, .step_region_count = 8};
  constexpr uint64_t kRegionCount = kMiB / kBlockSize / 4;
  TestSet set(options);
  set.create_full_volume();
  set.start_load(4, 500us);
  while (set.get_status().counters.at("merged_regions") < kRegionCount * 5 / 4) set.run_for(10ms);
  EXPECT_EQ(set.stop_load().error_count, 0);

  const VolumeArea area(set.get_cluster());
  std::map<uint64_t, uint32_t> read_counts;  // By disk block.
  set.get_cluster().add_observer([&](SimulatedDisk&, const OperationInfo& operation) {
    if (operation.traffic_class != TrafficClass::kBulk || operation.operation != DiskOperation::kRead) return;
    for (uint64_t block = operation.first_block; block < operation.first_block + operation.block_count; ++block) {
      if (area.is_region_block(block)) ++read_counts[block];
    }
  });
  const auto rebuild_member = [&] {
    read_counts.clear();
    set.remove_member(1);
    set.replace_member(1);
    set.wait_for_member_state(1, MemberState::kInSync);
  };
  rebuild_member();
  ASSERT_GE(read_counts.size(), 2 * kRegionCount);
  for (const auto& [block, read_count] : read_counts) EXPECT_EQ(read_count, 4) << "block=" << block;

  // A copy of a working disk reads every member of an unused row, its source included.
  read_counts.clear();
  const std::string target_address = set.get_cluster().get_address(set.replace_member(3));
  set.wait_until([&](const SetStatus& status) { return status.members[3].address == target_address; });
  EXPECT_GE(std::ranges::count_if(read_counts, [](const auto& entry) { return entry.second == 6; }), kRegionCount);

  // Four of the five survivors are sources, so one of these blocks reaches the decoder and fails its check.
  for (const auto& [block, read_count] : read_counts) {
    for (const uint32_t member : {0, 2}) {
      if (block % 8 == 0 && !set.get_disk(member).get_media().get_block(block))
        set.get_disk(member).get_media().corrupt_block(block);
    }
  }
  const std::set<uint64_t> corrupt_blocks = set.get_disk(0).get_media().get_damaged_blocks();
  ASSERT_FALSE(corrupt_blocks.empty());
  rebuild_member();
  for (const uint64_t block : corrupt_blocks) EXPECT_GT(read_counts[block], 4) << "block=" << block;
  set.get_cluster().remove_last_observer();
}

}  // namespace
}  // namespace ecvol::simulator
