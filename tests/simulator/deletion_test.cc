// Deletions that wait for the volume's last writes, or that a crash interrupts.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

// The lane of the deleted volume does not report the end of its writes, as while its journal is full.
class BlockedDeletionTest : public testing::Test {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options = make_cluster_options(4, 2);
    options.separate_destage_thread_count = 1;
    return options;
  }

  void SetUp() override {
    set_.require_ok(create_volume("old"));
    set_.require_ok(create_volume("other"));
    set_.wait_until_destaged();
    volume_lane_executor_.set_paused(true);
    ASSERT_TRUE(absl::IsUnavailable(call(set_.get_controller().delete_volume("old"))));
  }

  // TestSet::call() may start on the paused executor.
  template <typename T>
  T call(Task<T> task) {
    return set_.get_scheduler().run_task(run_on(*set_.get_node().executors.front(), std::move(task)));
  }
  Status create_volume(const std::string& name) { return call(set_.get_controller().create_volume(name, 64 * kKiB)); }
  Status get_volume_status(const std::string& name) {
    return call(set_.get_controller().get_volume_info(name)).status();
  }

  TestSet set_{make_options()};
  SimulatedExecutor& volume_lane_executor_ = *set_.get_node().executors.at(1);
};

TEST_F(BlockedDeletionTest, DelaysNoChangeOfAnotherVolume) {
  EXPECT_EQ(create_volume("new"), Status());
  volume_lane_executor_.set_paused(false);
  set_.run_for(100ms);
  set_.restart_controller();
  EXPECT_TRUE(absl::IsNotFound(get_volume_status("old")));
  EXPECT_EQ(get_volume_status("new"), Status());
}

// Otherwise a crash would leave two volumes with one name.
TEST_F(BlockedDeletionTest, KeepsItsNameUntilItIsCommitted) {
  EXPECT_TRUE(absl::IsUnavailable(create_volume("old")));
  EXPECT_TRUE(absl::IsUnavailable(call(set_.get_controller().rename_volume("other", "old"))));
  EXPECT_TRUE(absl::IsUnavailable(call(set_.get_controller().delete_volume("old"))));
  volume_lane_executor_.set_paused(false);
  EXPECT_EQ(create_volume("old"), Status());
  set_.restart_controller();
  EXPECT_EQ(get_volume_status("old"), Status());
  EXPECT_EQ(get_volume_status("other"), Status());
}

// The parameter is the fault of the catalog's rows, which leaves the catalog unreadable or damaged.
class HalfZeroedExtentTest : public testing::TestWithParam<ReadFault::Kind> {};

TEST_P(HalfZeroedExtentTest, IsNotReportedAsCorruptOrLostWithoutTheCatalog) {
  TestSet set(limit_rebuild_rate(make_cluster_options(4, 2), 2s));
  const Layout layout = read_superblock(set.get_disk(0))->layout;
  set.fill_volume(set.create_volume("kept", set.get_status().free_bytes - 2 * layout.get_extent_size()));
  set.require_ok(set.call(set.get_controller().create_volume("deleted", 2 * layout.get_extent_size())));
  VolumeModel& deleted = set.get_tenant().add_volume("deleted", 2 * layout.get_extent_size());
  set.fill_volume(deleted);
  set.wait_until_destaged();
  const uint64_t deleted_row = set.find_home(deleted, 0).disk_block - layout.get_row_offset(0) / kBlockSize;
  const uint64_t catalog_row_count = layout.get_first_volume_extent() * layout.get_extent_row_count();
  set.require_ok(set.call(set.get_controller().start_scrub(1)));
  set.wait_until([&](const SetStatus& status) { return status.scrub.cursor_bytes > catalog_row_count * kBlockSize; });

  // Half of the members execute the zeroing.
  const auto is_zeroing = [&](const OperationInfo& operation) {
    return operation.operation == DiskOperation::kWriteZeroes && set.is_in_volume_area(operation);
  };
  for (const uint32_t member : {0, 1, 2})
    set.get_disk(member).set_delay_function([&](const OperationInfo& info) { return is_zeroing(info) ? 1s : 0s; });
  uint32_t zeroing_count = 0;
  set.get_cluster().add_observer([&](SimulatedDisk&, const OperationInfo& info) { zeroing_count += is_zeroing(info); });
  set.get_node().open_volumes.clear();
  set.require_ok(set.call(set.get_controller().delete_volume("deleted")));
  set.wait_until([&](const SetStatus&) { return zeroing_count == 3; });
  ASSERT_LT(set.get_status().scrub.cursor_bytes, deleted_row * kBlockSize);
  set.crash_controller();
  for (const uint32_t member : layout.get_all_members()) {
    set.get_disk(member).discard_pending_writes();
    set.get_disk(member).set_delay_function(nullptr);
    set.get_disk(member).add_read_fault(layout.get_row_offset(0) / kBlockSize, catalog_row_count, {.kind = GetParam()});
  }
  set.start_controller();
  set.wait_until([&](const SetStatus& status) {
    return status.scrub.cursor_bytes + layout.get_extent_row_count() * kBlockSize >= deleted_row * kBlockSize;
  });
  set.run_for(1s);
  EXPECT_TRUE(!is_serving(set.get_status()) || set.get_status().is_catalog_damaged);
  const std::string offset_text = "offset ";
  for (const Event& event : set.get_cluster().get_events()) {
    if (event.type != "checksum_error" && event.type != "data_lost" && event.type != "parity_mismatch") continue;
    const uint64_t offset = std::stoull(event.message.substr(event.message.find(offset_text) + offset_text.size()));
    EXPECT_LT(offset, layout.get_row_offset(catalog_row_count)) << event.message;
  }
  for (const uint32_t member : layout.get_all_members()) set.get_disk(member).clear_read_faults();
  set.restart_controller();
  set.verify_set();
}

INSTANTIATE_TEST_SUITE_P(CatalogFaults, HalfZeroedExtentTest,
                         testing::Values(ReadFault::Kind::kTimeout, ReadFault::Kind::kMediaError));

}  // namespace
}  // namespace ecvol::simulator
