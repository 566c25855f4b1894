// Bookmarks, the changes between snapshots, and rollback (N14 to N16), against a model of the volume's bytes.
#include "engine/controller/offline.h"
#include "simulator/discard_bad_blocks.h"
#include "simulator/snapshot_set.h"

namespace ecvol::simulator {
namespace {

class RollbackSet : public SnapshotSet {
 public:
  using Content = std::vector<uint8_t>;
  static constexpr uint64_t kBlockCount = kVolumeSize / kBlockSize;

  explicit RollbackSet(uint64_t seed = 1) : RollbackSet(make_options(seed)) {}
  explicit RollbackSet(const ClusterOptions& options) : SnapshotSet(options) {
    require_ok(call(get_controller().create_volume("db", kVolumeSize)));
    write_range(0, kBlockCount - kExtentBlockCount);
  }

  void write_range(uint64_t first_block, uint64_t block_count, bool is_trim = false) {
    const std::shared_ptr<Volume> handle = call(get_controller().open_volume("db")).value();
    const MutableBytes bytes = std::span(content).subspan(first_block * kBlockSize, block_count * kBlockSize);
    std::ranges::fill(bytes, is_trim ? 0 : ++write_count_ % 255 + 1);
    if (is_trim) return require_ok(call(handle->write_zeroes(first_block * kBlockSize, bytes.size())));
    for (uint64_t index = 0; index < block_count; index += 8) {
      const Bytes part = bytes.subspan(index * kBlockSize, std::min<uint64_t>(8, block_count - index) * kBlockSize);
      require_ok(call(handle->write_bytes((first_block + index) * kBlockSize, part)));
    }
  }
  void take_snapshot(const std::string& name) {
    require_ok(call(get_controller().create_snapshots(name, {"db"}, 1)));
    snapshots[name] = content;
  }
  void make_bookmark(const std::string& name) {
    require_ok(call(get_controller().delete_snapshots(name, {"db"}, /*keeps_bookmarks=*/true)));
  }
  Task<Status> roll_back(std::string name, RollbackOptions options = {}) {
    Controller& controller = get_controller();
    const std::vector<std::string> volumes = {"db"};
    for (Result<uint64_t> size = 1;; options.is_continuation = true) {
      size = co_await controller.roll_back_volumes(name, volumes, options);
      if (size.value_or(0) == 0) co_return size.status();
    }
  }
  // Of the volume, or of one of its snapshots.
  Content read_content(const std::string& name = {}) {
    const std::shared_ptr<Volume> handle =
        call(name.empty() ? get_controller().open_volume("db") : get_controller().open_snapshot("db", name)).value();
    Content bytes(kVolumeSize);
    for (uint64_t offset = 0; offset < kVolumeSize; offset += 8 * kBlockSize)
      require_ok(call(handle->read_bytes(offset, std::span(bytes).subspan(offset, 8 * kBlockSize))));
    return bytes;
  }
  std::vector<uint64_t> list_changed_blocks(const std::string& earlier_name, const std::string& name) {
    const std::shared_ptr<Volume> handle = call(get_controller().open_snapshot("db", name)).value();
    const std::vector<ChangeRun> runs = call(handle->get_changes(earlier_name, 0, kVolumeSize)).value();
    std::vector<uint64_t> blocks;
    for (uint64_t block = 0; const ChangeRun& run : runs) {
      for (const uint64_t end = block + run.length / kBlockSize; block < end; ++block) {
        if (run.is_changed) blocks.push_back(block);
      }
    }
    return blocks;
  }
  VolumeInfo get_database_info() { return call(get_controller().get_volume_info("db")).value(); }
  void fill_free_space() {
    wait_until_freed();
    if (get_status().free_bytes != 0)
      require_ok(
          call(get_controller().create_volume(fmt::format("filler{}", ++write_count_), get_status().free_bytes)));
  }
  // Returns with a started rollback that no call continues.
  void interrupt_rollback(const std::string& name) {
    set_delay_function([this](const OperationInfo& info) { return is_data_record_write(info) ? 5ms : 0ms; });
    const PendingStatus result = start_operation(roll_back(name));
    while (get_database_info().rollback_name.empty() && !result->has_value()) run_for(100us);
    // The query sees the rollback before its commit, and this change waits for that.
    require_ok(call(get_controller().update_volume_attributes("db", [](VolumeInfo&) { return Status(); })));
    crash_controller();
    set_delay_function(nullptr);
    restart_controller();
    ECVOL_CHECK(get_database_info().rollback_name == name);
  }

  CheckReport stop_and_check() {
    require_ok(get_scheduler().run_task(get_cluster().stop_controller(get_node(), StopMode::kDrain)));
    return get_scheduler().run_task(check_set(get_cluster().get_connector(), get_member_addresses(), nullptr)).value();
  }

  Content content = Content(kVolumeSize);
  std::map<std::string, Content> snapshots;

 private:
  uint32_t write_count_ = 0;
};

TEST(BookmarkTest, TakesNoCopiesUnlessAnEarlierSnapshotNeedsThem) {
  RollbackSet set;
  set.take_snapshot("a");
  set.make_bookmark("a");
  set.write_range(0, 40);
  EXPECT_EQ(set.get_database_info().snapshot_bytes, SnapshotSet::kExtentSize);
  set.take_snapshot("b");
  set.take_snapshot("c");
  set.make_bookmark("c");
  set.write_range(38, 4);
  set.restart_controller();
  set.write_range(60, 1, /*is_trim=*/true);
  set.take_snapshot("d");
  set.write_range(70, 1);
  EXPECT_TRUE(set.read_content("b") == set.snapshots["b"]);
  EXPECT_THAT(set.list_changed_blocks("c", "d"), testing::ElementsAre(38, 39, 40, 41, 60));
  EXPECT_EQ(set.list_changed_blocks("a", "d").size(), 43);
  EXPECT_EQ(set.list_changed_blocks("a", "b").size(), 40);
  expect_error(set.call(set.get_controller().open_snapshot("db", "c")).status(), ErrorCode::kNotFound, "bookmark");
  expect_error(set.call(set.roll_back("c")), ErrorCode::kNotFound, "bookmark");
}

// The new log has copies from the cut on, although its snapshot is not available yet.
TEST(BookmarkTest, WritesDuringTheNextCreationAreCopied) {
  SnapshotSet set;
  set.forget_snapshot(set.create_snapshot(set.volume, "a"));
  set.require_ok(set.call(set.get_controller().delete_snapshots("a", {"volume"}, /*keeps_bookmarks=*/true)));
  set.delay_checkpoints(20ms);
  set.start_load();
  set.create_snapshot(set.volume, "b");
  EXPECT_EQ(set.stop_load().error_count, 0);
  set.verify_volumes();
}

TEST(BookmarkTest, EveryBlockCountsAsChangedWhileKeysAreUnreadable) {
  RollbackSet set;
  set.take_snapshot("a");
  set.write_range(3, 1);
  set.take_snapshot("b");
  set.wait_until_destaged();
  set.damage_row(set.find_key_blocks().at(0));
  set.restart_controller();
  EXPECT_EQ(set.list_changed_blocks("a", "b").size(), RollbackSet::kBlockCount);
  expect_error(set.call(set.roll_back("a")), ErrorCode::kDataLoss, "key block");
  EXPECT_TRUE(set.read_content() == set.content);
}

TEST(RollbackTest, IsAtomicAtEveryCrashAndKeepsTheOtherSnapshots) {
  std::set<std::string> outcomes;
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    RollbackSet set(seed);
    Random& random = set.get_scheduler().get_random();
    if (seed % 2 == 0) set.remove_member(seed % 6);
    if (seed % 3 == 0) set.delay_checkpoints(3ms);
    for (const char* name : {"a", "b", "c"}) {
      set.take_snapshot(name);
      for (int count = 0; count < 4; ++count) {
        const uint64_t block_count = random.draw_between(1, 36);
        set.write_range(random.draw_below(RollbackSet::kBlockCount - block_count), block_count, random.draw_one_in(3));
      }
    }
    for (int attempt = 0; attempt < 12; ++attempt) {
      const std::string name(1, static_cast<char>('a' + attempt % 3));
      const SnapshotSet::PendingStatus result = set.start_operation(set.roll_back(name));
      set.run_for(random.draw_duration(0us, 100us * (1 << attempt)));
      const bool has_succeeded = result->has_value() && (*result)->ok();
      set.crash_and_discard_caches();
      set.restart_controller();
      const bool is_closed = !set.call(set.get_controller().open_volume("db")).ok();
      if (is_closed) set.require_ok(set.call(set.roll_back(name)));
      const RollbackSet::Content content = set.read_content();
      ASSERT_TRUE(content == set.snapshots[name] || (content == set.content && !is_closed && !has_succeeded)) << seed;
      outcomes.insert(is_closed ? "closed" : fmt::format("rolled_back={}", content == set.snapshots[name]));
      set.content = content;
      set.write_range(random.draw_below(RollbackSet::kBlockCount - 20), 20);
    }
    for (const auto& [name, content] : set.snapshots) EXPECT_TRUE(set.read_content(name) == content) << seed;
  }
  EXPECT_EQ(outcomes.size(), 3);
}

TEST(RollbackTest, RefusesAnOpenVolumeAndOneThatIsOpenedDuringThePreparation) {
  RollbackSet set;
  set.take_snapshot("a");
  set.write_range(0, 8);
  set.wait_until_destaged();
  set.set_delay_function([](const OperationInfo& info) { return info.is_write() ? 0ms : 10ms; });
  const SnapshotSet::PendingStatus result = set.start_operation(set.roll_back("a"));
  set.run_for(5ms);
  const std::shared_ptr<Volume> handle = set.call(set.get_controller().open_volume("db")).value();
  expect_error(set.wait_for_status(result), ErrorCode::kFailedPrecondition, "during the preparation");
  expect_error(set.call(set.roll_back("a")), ErrorCode::kFailedPrecondition, "in use");
  expect_error(set.call(set.roll_back("a", {.is_continuation = true})), ErrorCode::kFailedPrecondition, "finished");
  EXPECT_TRUE(set.read_content() == set.content);
}

TEST(RollbackTest, SecondCallWaitsUntilTheFirstHasEnded) {
  RollbackSet set;
  set.take_snapshot("a");
  set.write_range(0, 64);
  set.interrupt_rollback("a");
  set.set_delay_function([](const OperationInfo&) { return 2ms; });
  const SnapshotSet::PendingStatus result = set.start_operation(set.roll_back("a"));
  set.run_for(2ms);
  expect_error(set.call(set.roll_back("a", {.is_continuation = true})), ErrorCode::kFailedPrecondition, "finished");
  EXPECT_TRUE(set.wait_for_status(result).ok());
}

TEST(RollbackTest, KeepsItsSnapshotAndItsSpaceInAFullSet) {
  RollbackSet set;
  for (const char* name : {"volume", "db"})
    set.require_ok(set.call(set.get_controller().set_snapshot_reserve(name, 0)));
  VolumeModel& other = set.create_snapshot(set.volume, "other");
  set.take_snapshot("a");
  set.write_range(0, RollbackSet::kBlockCount);
  set.take_snapshot("b");
  set.interrupt_rollback("a");
  expect_error(set.call(set.get_controller().delete_snapshots("a", {"db"})), ErrorCode::kFailedPrecondition, "rolled");
  set.fill_free_space();
  set.fill_volume(set.volume);
  EXPECT_TRUE(set.get_info(set.volume).snapshots.at(0).is_expired);
  set.forget_snapshot(other);
  set.fill_free_space();
  set.require_ok(set.call(set.roll_back("a")));
  EXPECT_TRUE(set.read_content() == set.snapshots["a"]);
  EXPECT_TRUE(set.read_content("b") == set.snapshots["b"]);
}

TEST(RollbackTest, UnreadableBlockOfTheSnapshotNeedsConsent) {
  RollbackSet set;
  set.take_snapshot("a");
  set.write_range(0, 1);
  set.write_range(8, 3);
  set.write_range(20, 2);
  set.wait_until_destaged();
  set.take_snapshot("b");
  // The log's first row has the copies of blocks 0 and 8 to 10, and its key block is in the last of four rows.
  Home home = set.find_key_blocks().at(0);
  home.disk_block -= 3;
  for (uint32_t member = 0; member < 6; ++member) set.get_disk(member).add_read_fault(home.disk_block, 1, {});
  set.restart_controller();
  expect_error(set.call(set.roll_back("a")), ErrorCode::kDataLoss, "offset=0 ");
  EXPECT_FALSE(set.call(set.get_controller().open_volume("db")).ok());
  set.require_ok(set.call(set.roll_back("a", {.accepts_data_loss = true})));
  for (const uint64_t block : {0, 8, 9, 10}) std::fill_n(&set.snapshots["a"][block * kBlockSize], kBlockSize, 0);
  EXPECT_TRUE(set.read_content() == set.snapshots["a"]);
}

TEST(RollbackTest, NeedsNoMemoryForIndexes) {
  ClusterOptions options = SnapshotSet::make_options();
  options.engine.max_snapshot_index_bytes = 1;
  RollbackSet set(options);
  set.take_snapshot("a");
  set.write_range(0, 64);
  set.take_snapshot("b");
  set.write_range(60, 10);
  set.interrupt_rollback("a");
  // Another volume's reader takes all of that memory.
  VolumeModel& other = set.create_snapshot(set.volume, "other");
  set.require_ok(set.write_blocks(set.volume, 0));
  set.require_ok(set.read_blocks(other, 0));
  set.require_ok(set.call(set.roll_back("a")));
  EXPECT_TRUE(set.read_content() == set.snapshots["a"]);
  set.require_ok(set.call(set.roll_back("b")));
  EXPECT_TRUE(set.read_content() == set.snapshots["b"]);
}

// The first extent of the log has the keys of the blocks 0 to 14, and the second those of 15 to 29.
class RollbackKeyDamageTest : public testing::Test {
 protected:
  RollbackKeyDamageTest() {
    set.take_snapshot("a");
    set.write_range(0, 40);
    set.take_snapshot("b");
    set.wait_until_destaged();
    const Home home = set.find_key_blocks().at(1);
    set.interrupt_rollback("a");
    set.damage_row(home);
    expect_error(set.call(set.roll_back("a", {.accepts_data_loss = true})), ErrorCode::kDataLoss, "key block");
    EXPECT_EQ(set.get_database_info().rollback_name, "a");
  }

  RollbackSet set;
};

TEST_F(RollbackKeyDamageTest, RollbackContinuesWhenTheKeysReturn) {
  set.clear_read_faults();
  set.require_ok(set.call(set.roll_back("a")));
  EXPECT_TRUE(set.read_content() == set.snapshots["a"]);
}

TEST_F(RollbackKeyDamageTest, DiscardedKeysCostOnlyTheirOwnBlocks) {
  set.complete_scrub();
  EXPECT_EQ(discard_bad_blocks(set, "db").discarded_row_count, 1);
  set.clear_read_faults();
  expect_error(set.call(set.roll_back("a")), ErrorCode::kDataLoss, "key block");
  set.require_ok(set.call(set.roll_back("a", {.accepts_data_loss = true})));
  EXPECT_EQ(set.count_events("rollback_incomplete"), 1);
  const RollbackSet::Content content = set.read_content();
  for (uint64_t block = 0; block < RollbackSet::kBlockCount; ++block) {
    const uint8_t value = content[block * kBlockSize];
    const bool is_affected = block >= 15 && block < 30;
    EXPECT_TRUE(value == set.snapshots["a"][block * kBlockSize] ||
                (is_affected && value == set.content[block * kBlockSize]))
        << block;
  }
}

TEST(RollbackTest, ContinuesAfterALaterLogIsMerged) {
  for (Duration delay{}; delay < 20ms; delay = delay * 3 / 2 + 200us) {
    RollbackSet set;
    set.take_snapshot("a");
    set.write_range(0, 40);
    set.take_snapshot("b");
    set.write_range(0, 60);
    set.take_snapshot("c");
    set.wait_until_destaged();
    set.set_delay_function([](const OperationInfo& info) { return info.is_write() ? 0ms : 1ms; });
    set.require_ok(set.call(set.get_controller().delete_snapshots("b", {"db"})));
    set.run_for(delay);
    set.require_ok(set.call(set.roll_back("a")));
    ASSERT_TRUE(set.read_content() == set.snapshots["a"]) << delay.count();
    ASSERT_TRUE(set.read_content("c") == set.snapshots["c"]) << delay.count();
  }
}

TEST(RollbackTest, EndsOnlyAfterItsWritesHaveLeftTheJournal) {
  ClusterOptions options = SnapshotSet::make_options();
  options.engine.destage_delay = 300ms;
  RollbackSet set(options);
  const std::vector<uint8_t> old_block(set.content.begin(), set.content.begin() + kBlockSize);
  const auto count_stored_copies = [&] {
    const Layout layout = read_superblock(set.get_disk(0))->layout;
    size_t count = 0;
    for (uint64_t row = 0; row < layout.get_row_count(); ++row) {
      for (const uint32_t position : layout.get_data_positions()) {
        const Block block = set.get_disk(layout.get_member(row, position))
                                .get_media()
                                .get_block(layout.get_row_offset(row) / kBlockSize);
        count += std::equal(old_block.begin(), old_block.end(), get_content(block)) ? 1 : 0;
      }
    }
    return count;
  };
  set.take_snapshot("a");
  set.write_range(0, 1);
  set.wait_until_destaged();
  const size_t old_count = count_stored_copies();
  set.require_ok(set.call(set.roll_back("a")));
  EXPECT_EQ(count_stored_copies(), old_count + 1);
}

TEST(SnapshotCheckTest, NamesTheSnapshotsAndBookmarksThatNeedALostKeyBlock) {
  RollbackSet set;
  set.take_snapshot("a");
  set.make_bookmark("a");
  set.take_snapshot("b");
  set.write_range(3, 1);
  set.take_snapshot("c");
  set.wait_until_destaged();
  set.damage_row(set.find_key_blocks().at(0));
  set.complete_scrub();
  EXPECT_EQ(discard_bad_blocks(set, "db").discarded_row_count, 1);
  set.clear_read_faults();
  const CheckReport report = set.stop_and_check();
  EXPECT_EQ(report.snapshot_count, 3);
  EXPECT_THAT(report.damaged_snapshots, testing::ElementsAre("db/a", "db/b"));
  EXPECT_THAT(report.unfinished_rollbacks, testing::IsEmpty());
}

TEST(SnapshotCheckTest, NamesAnUnfinishedRollback) {
  RollbackSet set;
  set.take_snapshot("a");
  set.write_range(0, 64);
  set.interrupt_rollback("a");
  set.wait_for_state(SetState::kHealthy);
  const CheckReport report = set.stop_and_check();
  EXPECT_THAT(report.unfinished_rollbacks, testing::ElementsAre("db/a"));
  EXPECT_THAT(report.damaged_snapshots, testing::IsEmpty());
}

TEST(CompactionTest, DeletedSnapshotsAfterAnOlderOneTakeNoSpace) {
  RollbackSet set;
  set.take_snapshot("old");
  set.write_range(0, 30);
  for (int night = 0; night < 12; ++night) {
    set.take_snapshot(fmt::format("n{}", night));
    set.write_range(0, 31 + night);
    if (night != 0)
      set.require_ok(set.call(set.get_controller().delete_snapshots(fmt::format("n{}", night - 1), {"db"})));
    set.run_for(200ms);
  }
  const VolumeInfo info = set.get_database_info();
  EXPECT_EQ(info.snapshots.at(0).log_bytes, 3 * SnapshotSet::kExtentSize);
  set.restart_controller();
  EXPECT_TRUE(set.read_content("old") == set.snapshots["old"]);
  EXPECT_EQ(set.list_changed_blocks("old", "n11").size(), 41);
}

TEST(CompactionTest, BookmarkTakesOnlyTheKeysAndADeletedSnapshotHasNoChanges) {
  RollbackSet set;
  set.take_snapshot("a");
  set.make_bookmark("a");
  set.take_snapshot("b");
  set.write_range(0, 60);
  set.take_snapshot("c");
  const std::shared_ptr<Volume> handle = set.call(set.get_controller().open_snapshot("db", "c")).value();
  set.delay_checkpoints(20ms);
  set.require_ok(set.call(set.get_controller().delete_snapshots("b", {"db"})));
  EXPECT_TRUE(absl::IsNotFound(set.call(handle->get_changes("b", 0, kBlockSize)).status()));
  set.wait_until([](const SetStatus& status) { return status.snapshot_bytes == 2 * SnapshotSet::kExtentSize; });
  EXPECT_EQ(set.list_changed_blocks("a", "c").size(), 60);
}

TEST(CompactionTest, SnapshotSurvivesACrashAtEveryStep) {
  for (Duration delay{}; delay < 40ms; delay = delay * 5 / 4 + 200us) {
    RollbackSet set(1 + delay.count() % 7);
    set.take_snapshot("a");
    set.write_range(0, 40);
    set.take_snapshot("b");
    set.write_range(0, 60);
    set.take_snapshot("c");
    set.require_ok(set.call(set.get_controller().delete_snapshots("b", {"db"})));
    set.run_for(delay);
    set.crash_and_discard_caches();
    set.restart_controller();
    ASSERT_TRUE(set.read_content("a") == set.snapshots["a"]) << delay.count();
    set.wait_until([](const SetStatus& status) { return status.snapshot_bytes < 8 * SnapshotSet::kExtentSize; });
    set.wait_until_freed();
    ASSERT_TRUE(set.read_content("a") == set.snapshots["a"]) << delay.count();
  }
}

TEST(CompactionTest, ReadsAreRightDuringAMergeIntoALogOfAnEarlierTerm) {
  RollbackSet set;
  set.create_snapshot(set.volume, "a");
  VolumeModel& deleted = set.create_snapshot(set.volume, "b");
  set.require_ok(set.write_blocks(set.volume, 0));
  set.create_snapshot(set.volume, "c");
  set.wait_until_destaged();
  set.restart_controller();
  set.delay_checkpoints(5ms);
  set.require_ok(set.delete_snapshot(deleted));
  for (int count = 0; count < 20; ++count) set.verify_volumes();
  EXPECT_EQ(set.get_info(set.volume).snapshots.at(0).log_bytes, 2 * SnapshotSet::kExtentSize);
}

}  // namespace
}  // namespace ecvol::simulator
