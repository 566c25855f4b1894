// Templates and clones (V12 to V15). The tenant fails the run at any wrong content.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulator/discard_bad_blocks.h"
#include "simulator/journal_region.h"

namespace ecvol::simulator {
namespace {

constexpr uint64_t kCloneExtentSize = 64 * kKiB;
constexpr uint64_t kCloneExtentBlockCount = kCloneExtentSize / kBlockSize;
// The last extent is partial.
constexpr uint64_t kTemplateSize = 9 * kCloneExtentSize + 3 * kBlockSize;
constexpr uint64_t kTemplateHoleExtent = 2;

ClusterOptions make_clone_options(Duration destage_delay = 5ms) {
  ClusterOptions options = make_cluster_options(4, 2);
  options.stripe_area_size = kMiB;
  options.has_four_foreground_threads = true;
  options.format.segment_count = 160;
  options.engine.destage_delay = destage_delay;
  return options;
}

// `source` is written, except for one extent, and is not frozen yet.
class CloneSet : public TestSet {
 public:
  explicit CloneSet(const ClusterOptions& options = make_clone_options()) : TestSet(options) {
    for (uint64_t block = 0; block < kTemplateSize / kBlockSize; block += kCloneExtentBlockCount) {
      if (block / kCloneExtentBlockCount != kTemplateHoleExtent)
        require_ok(write_blocks(source, block, std::min(kCloneExtentBlockCount, kTemplateSize / kBlockSize - block)));
    }
  }

  VolumeModel& freeze_and_clone(const std::string& name = "clone") {
    require_ok(freeze_volume(source));
    return clone_volume(source, name);
  }
  Status send_request(VolumeModel& volume, Request request) {
    return get_scheduler().run_task(get_tenant().send_request(get_node(), volume, request));
  }
  VolumeInfo get_info(const VolumeModel& volume) { return call(get_controller().get_volume_info(volume.name)).value(); }
  std::shared_ptr<std::optional<Status>> start_operation(Task<Status> operation) {
    auto result = std::make_shared<std::optional<Status>>();
    operations_.spawn_on(get_scheduler().get_main_executor(),
                         store_status(get_cluster().call_node(get_node(), std::move(operation)), result));
    return result;
  }
  // Crashes the controller at the `write_count`th write of a data record, or when `result` is set.
  void crash_at_record(uint32_t write_count, const std::shared_ptr<std::optional<Status>>& result) {
    uint32_t count = 0;
    get_cluster().add_observer([&](SimulatedDisk&, const OperationInfo& info) { count += is_data_record_write(info); });
    get_scheduler().run_until([&] { return count >= write_count || result->has_value(); }, 2s);
    get_cluster().remove_last_observer();
    crash_and_discard_caches();
    restart_controller();
    get_scheduler().run_until([&] { return result->has_value(); }, 2s);
  }

  const uint64_t initial_free_bytes = get_status().free_bytes;
  VolumeModel& source = create_volume("source", kTemplateSize);

 private:
  static Task<> store_status(Task<Status> task, std::shared_ptr<std::optional<Status>> result) {
    *result = co_await task;
  }

  TaskGroup operations_;
};

Task<Status> run_flatten_step(Controller& controller, std::string name) {
  co_return (co_await controller.flatten_volume(std::move(name))).status();
}

void expect_refusal(const Status& status, ErrorCode code, const std::string& text) {
  EXPECT_EQ(status.code(), code) << status;
  EXPECT_THAT(get_message(status), testing::HasSubstr(text));
}

TEST(CloneTest, HasTheTemplatesContentAndOnlyItsOwnWrites) {
  CloneSet set;
  VolumeModel& first = set.freeze_and_clone("first");
  VolumeModel& second = set.clone_volume(set.source, "second");
  set.verify_volumes();
  EXPECT_EQ(set.get_info(first).allocated_bytes, 0);
  set.require_ok(set.write_blocks(first, 1, 40));
  set.require_ok(set.write_blocks(second, 3));
  set.require_ok(
      set.send_request(second, {RequestType::kWrite, 5 * kCloneExtentSize + kCellBoundaries[1], kBlockSize}));
  set.verify_volumes();
  set.restart_controller();
  EXPECT_EQ(set.get_info(first).template_name, "source");
  EXPECT_EQ(set.get_info(set.source).clone_count, 2);
  EXPECT_EQ(set.get_status().template_count, 1);
  EXPECT_EQ(set.get_status().clone_count, 2);
  set.get_disk(1).power_off();
  set.wait_for_member_state(1, MemberState::kAbsent);
  set.replace_member(1);
  set.verify_set();
}

TEST(CloneTest, FirstFreezeSetsTheFeatureFlagForGood) {
  CloneSet set;
  EXPECT_EQ(read_superblock(set.get_disk(0))->checkpoint.feature_flags, 0);
  set.require_ok(set.freeze_volume(set.source));
  const auto has_flag = [](SimulatedDisk& disk) {
    return read_superblock(disk)->checkpoint.feature_flags == kClonesFeatureFlag;
  };
  EXPECT_GE(std::ranges::count_if(set.get_cluster().get_disks(), has_flag), 4);
  set.restart_controller();
  set.require_ok(set.delete_volume(set.source));
  set.wait_until_destaged();
  EXPECT_TRUE(std::ranges::all_of(set.get_cluster().get_disks(), has_flag));
}

class CloneZeroWriteTest : public testing::TestWithParam<std::vector<Request>> {};

TEST_P(CloneZeroWriteTest, HidesTheTemplatesData) {
  for (const bool has_own_extents : {false, true}) {
    CloneSet set;
    VolumeModel& clone = set.freeze_and_clone();
    if (has_own_extents) set.fill_volume(clone);
    for (const Request& request : GetParam()) set.require_ok(set.send_request(clone, request));
    set.verify_volumes();
    // A release of zeroed extents would follow meanwhile.
    set.wait_until_destaged();
    set.verify_volumes();
    set.restart_controller();
    set.verify_volumes();
    set.require_ok(set.flatten_volume(clone));
    set.require_ok(set.delete_volume(set.source));
    set.verify_set();
  }
}

constexpr RequestType kZeroWrite = RequestType::kWriteZeroes;
INSTANTIATE_TEST_SUITE_P(
    Ranges, CloneZeroWriteTest,
    testing::ValuesIn(std::vector<std::vector<Request>>{
        {{kZeroWrite, kBlockSize, kBlockSize}},
        {{kZeroWrite, kCellBoundaries[1], 2 * kBlockSize}},
        {{kZeroWrite, 0, kCellBoundaries[2]}, {kZeroWrite, kCellBoundaries[2], kBlockSize - kCellBoundaries[2]}},
        {{kZeroWrite, 0, kCloneExtentSize}},
        {{kZeroWrite, 0, kCloneExtentSize / 2}, {kZeroWrite, kCloneExtentSize / 2, kCloneExtentSize / 2}},
        {{kZeroWrite, 0, kTemplateSize}},
        {{kZeroWrite, kCellBoundaries[1], 8 * kCloneExtentSize}},
        {{.type = RequestType::kWrite, .offset = kBlockSize, .length = kBlockSize, .has_zero_payload = true}},
        {{.type = RequestType::kWrite, .offset = 0, .length = 4 * kCloneExtentSize, .has_zero_payload = true}},
    }));

TEST(CloneTest, LongTrimIsAtomic) {
  for (const uint64_t offset : {kBlockSize, kCellBoundaries[1]}) {
    for (uint32_t write_count = 1; write_count < 50; write_count += 3) {
      CloneSet set;
      VolumeModel& clone = set.freeze_and_clone();
      set.require_ok(set.write_blocks(clone, 2 * kCloneExtentBlockCount - 1, 2));
      set.crash_at_record(write_count, set.start_request(clone, {kZeroWrite, offset, 8 * kCloneExtentSize}));
      set.verify_volumes();
    }
  }
}

TEST(CloneTest, BlockStatusReportsOnlyTheHolesOfBothVolumes) {
  CloneSet set;
  VolumeModel& clone = set.freeze_and_clone();
  const auto list_runs = [&] {
    const std::shared_ptr<Volume> handle = set.call(set.get_controller().open_volume("clone")).value();
    std::vector<std::pair<uint64_t, bool>> runs;
    const Result<std::vector<AllocationRun>> allocation = set.call(handle->get_allocation(0, kTemplateSize));
    for (const AllocationRun run : allocation.value()) runs.emplace_back(run.length, run.is_allocated);
    return runs;
  };
  const std::vector<std::pair<uint64_t, bool>> expected_runs = {
      {2 * kCloneExtentSize, true}, {kCloneExtentSize, false}, {kTemplateSize - 3 * kCloneExtentSize, true}};
  EXPECT_EQ(list_runs(), expected_runs);
  set.require_ok(set.write_blocks(clone, kTemplateHoleExtent * kCloneExtentBlockCount));
  EXPECT_THAT(list_runs(), testing::ElementsAre(std::pair(kTemplateSize, true)));
  set.require_ok(set.send_request(clone, {kZeroWrite, kTemplateHoleExtent * kCloneExtentSize, kCloneExtentSize}));
  EXPECT_EQ(list_runs(), expected_runs);
  EXPECT_EQ(set.get_info(clone).allocated_bytes, 0);
}

TEST(CloneTest, GrowsWithZeros) {
  CloneSet set;
  VolumeModel& clone = set.freeze_and_clone();
  clone.size = 12 * kCloneExtentSize;
  set.require_ok(set.call(set.get_controller().resize_volume("clone", clone.size)));
  set.verify_volumes();
  set.require_ok(set.write_blocks(clone, kTemplateSize / kBlockSize + 1, 20));
  set.verify_volumes();
  set.require_ok(set.send_request(clone, {kZeroWrite, kTemplateSize, clone.size - kTemplateSize}));
  set.wait_until_destaged();
  EXPECT_EQ(set.get_info(clone).allocated_bytes, kCloneExtentSize);
  set.verify_volumes();
  set.require_ok(set.flatten_volume(clone));
  set.verify_set();
}

TEST(CloneTest, SharedBlockOfAnAllocatedExtentTakesOneRead) {
  CloneSet set;
  VolumeModel& clone = set.freeze_and_clone();
  set.require_ok(set.write_blocks(clone, 0));
  set.wait_until_destaged();
  set.require_ok(set.read_blocks(clone, 0, kCloneExtentBlockCount));
  uint64_t block_count = 0;
  set.get_cluster().add_observer([&](SimulatedDisk&, const OperationInfo& info) {
    if (!info.is_write() && set.is_in_volume_area(info)) block_count += info.block_count;
  });
  set.require_ok(set.read_blocks(clone, 5));
  EXPECT_EQ(block_count, 1);
}

TEST(CloneTest, ReadsItsOwnBlockFirstInASetWithoutChecksums) {
  CloneSet set(remove_checksums(make_clone_options()));
  VolumeModel& clone = set.freeze_and_clone();
  set.require_ok(set.write_blocks(clone, 3));
  set.require_ok(set.send_request(clone, {kZeroWrite, 5 * kBlockSize, kBlockSize}));
  set.wait_until_destaged();
  set.verify_set();
}

// The clones are on all lanes, and only the template's lane has its cache.
TEST(FreezeTest, DestagesTheVolumeForOtherLanesAndForTheNextController) {
  for (const bool is_crashing : {false, true}) {
    CloneSet set(make_clone_options(/*destage_delay=*/10s));
    set.require_ok(set.write_blocks(set.source, 1));
    ASSERT_GT(set.get_status().destage_backlog_bytes, 0);
    set.require_ok(set.freeze_volume(set.source));
    if (is_crashing) {
      set.crash_and_discard_caches();
      set.restart_controller();
    }
    for (const char* name : {"first", "second", "third"}) set.clone_volume(set.source, name);
    set.verify_volumes();
  }
}

TEST(FreezeTest, DestagesAWriteThatArrivesMeanwhileOrRefusesIt) {
  std::set<ErrorCode> write_results;
  for (Duration delay{}; !write_results.contains(ErrorCode::kPermissionDenied); delay += 1ms) {
    CloneSet set(make_clone_options(/*destage_delay=*/10s));
    // Some writes then fall between the destage and the end of its checkpoint.
    set.set_delay_function([](const OperationInfo& info) {
      return info.is_write() && info.first_block * kBlockSize < 2 * kSuperblockSlotSize ? 4ms : 0ms;
    });
    set.get_node().open_volumes.clear();
    const auto result = set.start_operation(set.get_controller().freeze_volume("source"));
    set.run_for(delay);
    write_results.insert(set.write_blocks(set.source, 1).code());
    set.get_node().open_volumes.clear();
    set.wait_until([&](const SetStatus&) { return result->has_value(); });
    ASSERT_EQ(*result, Status());
    for (const char* name : {"first", "second", "third"}) set.clone_volume(set.source, name);
    set.verify_volumes();
  }
  EXPECT_THAT(write_results, testing::ElementsAre(ErrorCode::kOk, ErrorCode::kPermissionDenied));
}

TEST(FreezeTest, DoesNotWaitForThePacedRepairOfARowThatIsReadableAgain) {
  CloneSet set;
  set.wait_until_destaged();
  const Home home = set.find_home(set.source, 0);
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.add_read_fault(home.disk_block, 1, {});
  EXPECT_FALSE(set.read_blocks(set.source, 0).ok());
  set.require_ok(set.write_blocks(set.source, 0));
  set.run_for(10s);
  ASSERT_GT(set.get_status().undestageable_bytes, 0);
  set.require_ok(set.get_controller().set_pacer_options({.max_bytes_per_second = 1}));
  set.run_for(10s);
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.clear_read_faults();
  set.freeze_and_clone();
  set.verify_volumes();
}

TEST(FreezeTest, EndsTheReleaseOfZeroedExtents) {
  CloneSet set(make_clone_options(/*destage_delay=*/100ms));
  for (const uint64_t offset : {uint64_t{0}, kCloneExtentSize / 2})
    set.require_ok(set.send_request(set.source, {kZeroWrite, offset, kCloneExtentSize / 2}));
  set.freeze_and_clone();
  set.run_for(1s);
  EXPECT_EQ(set.get_info(set.source).allocated_bytes, 9 * kCloneExtentSize);
  set.verify_set();
}

TEST(FreezeTest, RefusesAnOpenVolumeAndAClone) {
  CloneSet set;
  expect_refusal(set.call(set.get_controller().freeze_volume("source")), ErrorCode::kFailedPrecondition, "in use");
  EXPECT_EQ(set.write_blocks(set.source, 0), Status());
  VolumeModel& clone = set.freeze_and_clone();
  expect_refusal(set.freeze_volume(clone), ErrorCode::kFailedPrecondition, "flatten");
  EXPECT_EQ(set.freeze_volume(set.source), Status());
}

TEST(FreezeTest, TemplateNeverChanges) {
  CloneSet set;
  set.require_ok(set.freeze_volume(set.source));
  for (int term = 0; term < 2; ++term) {
    EXPECT_TRUE(absl::IsPermissionDenied(set.write_blocks(set.source, 0)));
    EXPECT_TRUE(absl::IsPermissionDenied(set.send_request(set.source, {kZeroWrite, 0, kTemplateSize})));
    expect_refusal(set.call(set.get_controller().resize_volume("source", kMiB)), ErrorCode::kFailedPrecondition,
                   "template");
    set.verify_volumes();
    set.restart_controller();
  }
}

TEST(FreezeTest, FlattenedCloneWithMarkersIsATemplate) {
  CloneSet set;
  VolumeModel& clone = set.freeze_and_clone();
  set.require_ok(set.send_request(clone, {kZeroWrite, kBlockSize, 3 * kBlockSize}));
  set.require_ok(set.flatten_volume(clone));
  set.require_ok(set.freeze_volume(clone));
  VolumeModel& descendant = set.clone_volume(clone, "descendant");
  set.require_ok(set.send_request(descendant, {RequestType::kWrite, kBlockSize, kCellBoundaries[1]}));
  set.verify_volumes();
  set.require_ok(set.flatten_volume(descendant));
  set.verify_set();
}

TEST(CloneTest, TemplateStaysUntilItsLastCloneIsDeletedOrFlattened) {
  CloneSet set;
  VolumeModel& first = set.freeze_and_clone("first");
  VolumeModel& second = set.clone_volume(set.source, "second");
  expect_refusal(set.delete_volume(set.source), ErrorCode::kFailedPrecondition, "template of 2");
  set.require_ok(set.delete_volume(first));
  set.restart_controller();
  expect_refusal(set.delete_volume(set.source), ErrorCode::kFailedPrecondition, "template of 1");
  set.require_ok(set.flatten_volume(second));
  set.require_ok(set.delete_volume(set.source));
  set.wait_until([](const SetStatus& status) { return status.freeing_bytes == 0; });
  VolumeModel& other = set.create_full_volume();
  set.verify_volumes();
  set.require_ok(set.delete_volume(second));
  set.require_ok(set.delete_volume(other));
  set.wait_until([&](const SetStatus& status) { return status.free_bytes == set.initial_free_bytes; });
}

TEST(CloneTest, RefusedCommandCreatesNoClone) {
  CloneSet set;
  const auto clone = [&](const std::string& source, std::vector<std::string> names) {
    return set.call(set.get_controller().clone_volume(source, std::move(names)));
  };
  expect_refusal(clone("source", {"a"}), ErrorCode::kFailedPrecondition, "freeze");
  set.require_ok(set.freeze_volume(set.source));
  const uint64_t free_bytes = set.get_status().free_bytes;
  expect_refusal(clone("missing", {"a"}), ErrorCode::kNotFound, "'missing'");
  expect_refusal(clone("source", {}), ErrorCode::kInvalidArgument, "no name");
  expect_refusal(clone("source", {"a", "b/c"}), ErrorCode::kInvalidArgument, "'b/c'");
  expect_refusal(clone("source", {"a", "a"}), ErrorCode::kInvalidArgument, "twice");
  expect_refusal(clone("source", {"a", "source"}), ErrorCode::kAlreadyExists, "'source'");
  expect_refusal(clone("source", {"a", "b", "c", "d", "e", "f", "g"}), ErrorCode::kResourceExhausted, "7 volumes");
  const VolumeAttributes settings = {{"key", std::string(2 * kKiB, 'x')}};
  expect_refusal(set.call(set.get_controller().clone_volume("source", {"a", "b"}, settings)),
                 ErrorCode::kResourceExhausted, "volume table");
  EXPECT_EQ(set.get_status().volume_count, 1);
  EXPECT_EQ(set.get_status().free_bytes, free_bytes);
}

TEST(CloneTest, CrashLeavesAllClonesOfACommandOrNone) {
  std::set<uint64_t> clone_counts;
  for (uint32_t write_count = 1; write_count < 24; write_count += 2) {
    ClusterOptions options = make_clone_options();
    options.format.max_volume_count = 64;
    CloneSet set(options);
    set.require_ok(set.freeze_volume(set.source));
    set.crash_at_record(write_count,
                        set.start_operation(set.get_controller().clone_volume("source", {"a", "b", "c", "d"})));
    clone_counts.insert(set.get_status().clone_count);
  }
  EXPECT_THAT(clone_counts, testing::ElementsAre(0, 4));
}

TEST(FlattenTest, KeepsTheWritesThatArriveMeanwhile) {
  for (Duration delay{}; delay < 8ms; delay += 400us) {
    CloneSet set;
    VolumeModel& clone = set.freeze_and_clone();
    const auto result = set.start_operation(run_flatten_step(set.get_controller(), "clone"));
    set.run_for(delay);
    for (uint64_t block = 0; block < kTemplateSize / kBlockSize; block += 7)
      set.start_request(clone, {block % 2 == 0 ? RequestType::kWrite : kZeroWrite, block * kBlockSize, kBlockSize});
    set.wait_until([&](const SetStatus&) { return result->has_value() && clone.request_count == 0; });
    set.require_ok(set.flatten_volume(clone));
    set.require_ok(set.delete_volume(set.source));
    set.verify_volumes();
  }
}

TEST(FlattenTest, NeedsNoJournalRecordOfItsCopiesAfterwards) {
  CloneSet set(make_clone_options(/*destage_delay=*/10s));
  set.require_ok(set.flatten_volume(set.freeze_and_clone()));
  set.crash_controller();
  EXPECT_EQ(list_data_fragments(set).size(), 0);
  set.restart_controller();
  set.verify_volumes();
}

TEST(FlattenTest, EndsWhileTheTenantKeepsWritesInFlight) {
  CloneSet set;
  VolumeModel& clone = set.freeze_and_clone();
  // A record outlasts the interval between two writes, so the volume is never idle.
  set.set_delay_function(
      [&](const OperationInfo& operation) { return set.is_data_record_write(operation) ? 2ms : 0ms; });
  for (uint64_t block = 0; set.get_info(clone).template_name == "source";) {
    const auto result = set.start_operation(run_flatten_step(set.get_controller(), "clone"));
    for (; !result->has_value(); set.run_for(500us))
      set.start_request(clone, {RequestType::kWrite, block++ % 32 * kBlockSize, kBlockSize});
    ASSERT_EQ(*result, Status());
  }
  set.wait_until([&](const SetStatus&) { return clone.request_count == 0; });
  set.verify_volumes();
}

TEST(FlattenTest, CrashLeavesACloneThatCanBeFlattened) {
  for (uint32_t write_count = 1; write_count < 200; write_count += 13) {
    CloneSet set;
    VolumeModel& clone = set.freeze_and_clone();
    set.require_ok(set.write_blocks(clone, 3));
    set.crash_at_record(write_count, set.start_operation(run_flatten_step(set.get_controller(), "clone")));
    set.verify_volumes();
    set.require_ok(set.flatten_volume(clone));
    set.require_ok(set.delete_volume(set.source));
    set.verify_volumes();
  }
}

TEST(FlattenTest, WaitsForAReadOfTheTemplate) {
  ClusterOptions options = make_clone_options();
  options.engine.absence_timeout = 400ms;
  CloneSet set(options);
  VolumeModel& clone = set.freeze_and_clone();
  set.wait_until_destaged();
  const uint64_t disk_block = set.find_home(set.source, 0).disk_block;
  set.set_delay_function(
      [&](const OperationInfo& info) { return !info.is_write() && info.first_block == disk_block ? 250ms : 0ms; });
  const auto read = set.start_request(clone, {RequestType::kRead, 0, kBlockSize});
  set.run_for(50ms);
  set.set_delay_function(nullptr);
  ASSERT_FALSE(read->has_value());
  set.require_ok(set.flatten_volume(clone));
  EXPECT_EQ(*read, Status());
}

TEST(FlattenTest, StopsAtABadBlockOfTheTemplateUntilTheCloneOverwritesIt) {
  CloneSet set;
  VolumeModel& clone = set.freeze_and_clone();
  set.wait_until_destaged();
  const uint64_t disk_block = set.find_home(set.source, 0).disk_block;
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.get_media().set_media_error(disk_block);
  set.complete_scrub();
  ASSERT_EQ(discard_bad_blocks(set).discarded_row_count, 1);
  EXPECT_TRUE(absl::IsDataLoss(set.read_blocks(clone, 0)));
  EXPECT_TRUE(absl::IsDataLoss(set.send_request(clone, {RequestType::kWrite, 0, kCellBoundaries[1]})));
  expect_refusal(set.flatten_volume(clone), ErrorCode::kDataLoss, "offset=0");
  EXPECT_EQ(set.get_info(clone).template_name, "source");
  const Result<std::vector<BadBlock>> blocks = set.call(set.get_controller().list_bad_blocks(100));
  for (const BadBlock& block : blocks.value()) {
    EXPECT_EQ(block.volume_name, "source");
    set.require_ok(set.send_request(clone, {kZeroWrite, block.offset, kBlockSize}));
  }
  set.require_ok(set.flatten_volume(clone));
  set.require_ok(set.delete_volume(set.source));
  set.verify_set();
}

}  // namespace
}  // namespace ecvol::simulator
