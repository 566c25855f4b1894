// Crashes the controller after every disk operation of a procedure, and recovers with every choice of missing disks.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

struct Geometry {
  uint32_t data_count;
  uint32_t parity_count;
};

struct CrashCase {
  Geometry geometry;
  std::vector<uint32_t> missing_members;
};

void PrintTo(const CrashCase& crash_case, std::ostream* stream) {
  *stream << crash_case.geometry.data_count << "+" << crash_case.geometry.parity_count << "_without";
  for (const uint32_t index : crash_case.missing_members) *stream << "_" << index;
}

std::vector<CrashCase> enumerate_cases() {
  std::vector<CrashCase> cases;
  for (const Geometry geometry : {Geometry{2, 1}, Geometry{3, 2}}) {
    for (auto& subset : enumerate_subsets(geometry.data_count + geometry.parity_count, geometry.parity_count)) {
      cases.push_back({geometry, std::move(subset)});
    }
  }
  return cases;
}

// The parameter is the geometry and the members that are missing after the crash.
class CrashPointTest : public testing::TestWithParam<CrashCase> {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options = make_cluster_options(GetParam().geometry.data_count, GetParam().geometry.parity_count);
    options.stripe_area_size = 128 * kKiB;
    return options;
  }

  // Makes every process lose power after `operation_count` further disk operations.
  static void schedule_power_loss(TestSet& set, uint64_t operation_count) {
    set.get_cluster().add_observer([&set, operation_count](SimulatedDisk&, const OperationInfo&) mutable {
      if (operation_count == 0) return;
      if (--operation_count > 0) return;
      set.crash_controller();
      for (uint32_t index = 0; index < set.get_cluster().get_member_count(); ++index) {
        set.get_disk(index).power_off();
        set.get_disk(index).power_on();
      }
    });
  }

  // Returns false if `is_finished` held for two checkpoints before the crash was due.
  static bool run_until_crash(TestSet& set, const std::function<bool()>& is_finished) {
    const auto is_crashed = [&] { return set.get_node().is_crashed; };
    for (int step = 0; step < 1000 && !is_crashed() && !is_finished(); ++step) set.run_for(1ms);
    return set.get_scheduler().run_until(is_crashed, 2 * set.get_cluster().get_options().engine.checkpoint_interval);
  }

  static void set_missing_members_powered(TestSet& set, bool is_powered) {
    for (const uint32_t index : GetParam().missing_members) {
      is_powered ? set.get_disk(index).power_on() : set.get_disk(index).power_off();
    }
  }
};

// Also the stale parity scenario: the stripe is written again while degraded, and the missing members are rebuilt.
TEST_P(CrashPointTest, PartialStripeWriteIsOldOrNew) {
  uint64_t operation_count = 1;
  for (;; ++operation_count) {
    TestSet set(make_options());
    VolumeModel& volume = set.create_full_volume();
    uint32_t home_write_count = 0;
    set.get_cluster().add_observer([&](SimulatedDisk&, const OperationInfo& operation) {
      if (operation.is_write() && set.is_in_stripe_area(operation)) ++home_write_count;
    });
    schedule_power_loss(set, operation_count);
    // The last block of one strip and the first of the next, which are in different rows.
    set.start_request(volume, {RequestType::kWrite, kBlockSize, 2 * kBlockSize});
    if (!run_until_crash(set, [&] { return home_write_count > 0 && set.get_status().destage_backlog_bytes == 0; }))
      break;

    set_missing_members_powered(set, false);
    set.restart_controller();
    set.verify_volumes();
    ASSERT_TRUE(set.write_blocks(volume, 0).ok());
    for (const uint32_t index : GetParam().missing_members) {
      if (operation_count % 2 == 0) set.replace_member(index);
    }
    set_missing_members_powered(set, true);
    set.verify_set();
  }
  // At least the record, the reads, the intent, the home writes and their flushes.
  EXPECT_GT(operation_count, 5 * (GetParam().geometry.parity_count + 1));
}

TEST_P(CrashPointTest, RebuildWindowLosesNothing) {
  // The rebuilding member is one of the p, so it is the first missing member, or is missing in addition to none.
  const std::vector<uint32_t>& missing_members = GetParam().missing_members;
  const uint32_t rebuilt_index = missing_members.empty() ? 0 : missing_members.front();
  uint64_t operation_count = 1;
  for (;; ++operation_count) {
    ClusterOptions options = make_options();
    options.engine.rebuild_window_size = options.stripe_area_size;
    TestSet set(options);
    VolumeModel& volume = set.create_full_volume();
    set.remove_member(rebuilt_index);
    set.set_repairs_held(true);
    set.replace_member(rebuilt_index);
    set.set_repairs_held(false);
    schedule_power_loss(set, operation_count);
    set.start_request(volume, {RequestType::kWrite, 0, kBlockSize});
    if (!run_until_crash(set, [&] { return set.get_status().state == SetState::kHealthy; })) break;

    set_missing_members_powered(set, false);
    set.restart_controller();
    set.verify_volumes();
    set_missing_members_powered(set, true);
    set.verify_set();
  }
  EXPECT_GT(operation_count, GetParam().geometry.data_count + 2);
}

INSTANTIATE_TEST_SUITE_P(EveryErasure, CrashPointTest, testing::ValuesIn(enumerate_cases()));

TEST(LargestRequestTest, IsAtomicAcrossACrashWithTheDefaultFormat) {
  ClusterOptions options = make_cluster_options(4, 2);
  options.format = {
      .data_count = 4, .parity_count = 2, .segment_size = kMiB, .segment_count = 128, .state_log_size = kMiB};
  options.stripe_area_size = 10 * kMiB;
  TestSet set(options);
  VolumeModel& volume = set.create_volume("volume", 33 * kMiB);
  uint64_t remaining_fragment_count = 0;
  set.get_cluster().add_observer([&](SimulatedDisk&, const OperationInfo& operation) {
    if (set.is_data_record_write(operation) && operation.block_count > 8 && --remaining_fragment_count == 0)
      set.crash_controller();
  });
  // The request has 129 parts of at least three fragments.
  for (const uint64_t fragment_count : {200, 384}) {
    remaining_fragment_count = fragment_count;
    set.start_request(volume, {RequestType::kWrite, kCellBoundaries[1], 32 * kMiB});
    ASSERT_TRUE(set.get_scheduler().run_until([&] { return set.get_node().is_crashed; }, 1s));
    set.restart_controller();
    set.verify_volumes();
  }
}

}  // namespace
}  // namespace ecvol::simulator
