// The costs of large undo logs: at a takeover, for the index of a snapshot, and for trims.
#include "simulator/snapshot_set.h"

namespace ecvol::simulator {
namespace {

// Its extents have 256 blocks. Each of the volume's has data in its first block, so a trim adds one copy and 256 keys.
class LargeLogSet : public TestSet {
 public:
  static constexpr uint64_t kExtentBlockCount = 256;

  static ClusterOptions enlarge_extents(ClusterOptions options, uint64_t extent_count) {
    options.format.extent_stripe_count = 32;
    options.stripe_area_size = extent_count * 256 * kKiB;
    return options;
  }
  explicit LargeLogSet(uint64_t extent_count, const ClusterOptions& options = SnapshotSet::make_options(),
                       uint64_t spare_extent_count = 40)
      : TestSet(enlarge_extents(options, extent_count + spare_extent_count)) {
    require_ok(call(get_controller().create_volume("db", extent_count * kExtentBlockCount * kBlockSize)));
    // The set has no space for a copy of the whole volume.
    require_ok(call(get_controller().set_snapshot_reserve("db", 0)));
    for (uint64_t index = 0; index < extent_count; ++index) write_block(index * kExtentBlockCount, 1);
  }
  void write_block(uint64_t block, uint8_t value) {
    const std::vector<uint8_t> content(kBlockSize, value);
    require_ok(call(call(get_controller().open_volume("db")).value()->write_bytes(block * kBlockSize, content)));
  }
  void trim_extents(uint64_t begin, uint64_t end) {
    const uint64_t extent_size = kExtentBlockCount * kBlockSize;
    const std::shared_ptr<Volume> handle = call(get_controller().open_volume("db")).value();
    require_ok(call(handle->write_zeroes(begin * extent_size, (end - begin) * extent_size)));
  }
  void take_snapshot(const std::string& name) { require_ok(call(get_controller().create_snapshots(name, {"db"}, 1))); }
  uint8_t read_first_byte(const std::string& name, uint64_t block) {
    std::vector<uint8_t> content(kBlockSize);
    const std::shared_ptr<Volume> handle = call(get_controller().open_snapshot("db", name)).value();
    require_ok(call(handle->read_bytes(block * kBlockSize, content)));
    return content.front();
  }
  void delay_reads(Duration delay) {
    set_delay_function([=, this](const OperationInfo& info) {
      return !info.is_write() && is_in_volume_area(info) ? delay : Duration();
    });
  }
};

Task<Status> call_later(Duration delay, std::function<void()> function) {
  co_await sleep_for(delay);
  function();
  co_return Status{};
}

// With 170 trimmed extents, their copies and 86 key blocks fill the log's first extent exactly.
class TakeoverSearchTest : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(TrimmedExtents, TakeoverSearchTest, testing::Values(127, 128, 150, 169, 170));

TEST_P(TakeoverSearchTest, LogContinuesBehindItsLastKeyAndSlot) {
  const uint64_t trimmed_count = GetParam();
  LargeLogSet set(trimmed_count + 1);
  set.take_snapshot("s");
  set.trim_extents(0, trimmed_count);
  set.wait_until([](const SetStatus& status) { return status.freeing_bytes == 0; });
  set.wait_until_destaged();
  const uint64_t snapshot_bytes = set.get_status().snapshot_bytes;
  set.restart_controller();
  set.write_block(trimmed_count * LargeLogSet::kExtentBlockCount, 2);
  EXPECT_EQ(set.get_status().snapshot_bytes, snapshot_bytes);
  set.restart_controller();
  for (uint64_t index = 0; index <= trimmed_count; ++index) {
    ASSERT_EQ(set.read_first_byte("s", index * LargeLogSet::kExtentBlockCount), 1) << index;
    ASSERT_EQ(set.read_first_byte("s", index * LargeLogSet::kExtentBlockCount + 1), 0) << index;
  }
}

TEST(UndoLogScanTest, FirstWriteAfterATakeoverReadsFewKeyBlocks) {
  constexpr uint64_t kTrimmedCount = 500;
  constexpr Duration kReadDelay = 10ms;
  LargeLogSet set(kTrimmedCount + 1);
  set.take_snapshot("s");
  set.require_ok(set.call(set.get_controller().delete_snapshots("s", {"db"}, /*keeps_bookmarks=*/true)));
  set.trim_extents(0, kTrimmedCount);
  set.wait_until([](const SetStatus& status) { return status.freeing_bytes == 0; });
  set.wait_until_destaged();
  set.delay_reads(kReadDelay);
  set.restart_controller();
  const TimePoint start_time = set.get_scheduler().get_time();
  set.write_block(kTrimmedCount * LargeLogSet::kExtentBlockCount, 2);
  // The extent has 252 key blocks.
  EXPECT_LT(set.get_scheduler().get_time() - start_time, 16 * kReadDelay);
  set.set_delay_function(nullptr);
}

TEST(UndoLogScanTest, IndexStaysWhileThoseOfTheLaterLogsAreLoaded) {
  constexpr uint64_t kLogCount = 12;
  constexpr uint64_t kExtentsPerLog = 40;
  ClusterOptions options = SnapshotSet::make_options();
  options.engine.io_timeout = 20s;
  options.engine.absence_timeout = 10s;
  options.engine.spare_timeout = 60s;
  options.engine.lease_duration = 5s;
  LargeLogSet set(kLogCount * kExtentsPerLog + 1, options);
  for (uint64_t index = 0; index < kLogCount; ++index) {
    set.take_snapshot(std::to_string(index));
    set.trim_extents(index * kExtentsPerLog, (index + 1) * kExtentsPerLog);
  }
  set.wait_until_destaged();
  set.delay_reads(700ms);
  const uint64_t unchanged_block = kLogCount * kExtentsPerLog * LargeLogSet::kExtentBlockCount;
  std::vector<Duration> durations;
  for (int count = 0; count < 2; ++count) {
    const TimePoint start_time = set.get_scheduler().get_time();
    EXPECT_EQ(set.read_first_byte("0", unchanged_block), 1);
    durations.push_back(set.get_scheduler().get_time() - start_time);
  }
  EXPECT_GT(durations[0], 21s);
  EXPECT_LT(durations[1], 2s);
  set.set_delay_function(nullptr);
}

// The snapshots "a" and "b" have the keys of the even and of the odd extents. Each index takes about 200 KiB.
class IndexLimitTest : public testing::Test {
 protected:
  static constexpr uint64_t kExtentCount = 192;
  static constexpr uint64_t kExtentSize = LargeLogSet::kExtentBlockCount * kBlockSize;

  void create_set(uint64_t max_index_bytes) {
    ClusterOptions options = SnapshotSet::make_options();
    options.engine.max_snapshot_index_bytes = max_index_bytes;
    set_.emplace(kExtentCount, options);
    for (const uint64_t parity : {0, 1}) {
      set_->take_snapshot(parity == 0 ? "a" : "b");
      for (uint64_t index = parity; index < kExtentCount; index += 2) set_->trim_extents(index, index + 1);
    }
    set_->wait_until([](const SetStatus& status) { return status.freeing_bytes == 0; });
    set_->wait_until_destaged();
    set_->restart_controller();
    set_->run_for(1s);
    set_->set_delay_function([this](const OperationInfo& info) {
      if (!info.is_write() && set_->is_in_volume_area(info)) read_block_count_ += info.block_count;
      return Duration();
    });
  }
  void TearDown() override { set_->set_delay_function(nullptr); }
  std::shared_ptr<Volume> open_snapshot(const std::string& name) {
    return set_->call(set_->get_controller().open_snapshot("db", name)).value();
  }

  std::optional<LargeLogSet> set_;
  uint64_t read_block_count_ = 0;
};

TEST_F(IndexLimitTest, AscendingReaderScansTheLogsOnceForEachWindow) {
  create_set(128 * kKiB);
  ASSERT_EQ(set_->read_first_byte("a", LargeLogSet::kExtentBlockCount), 1);
  const uint64_t scan_block_count = read_block_count_;
  for (uint64_t index = 0; index < kExtentCount; ++index)
    ASSERT_EQ(set_->read_first_byte("a", index * LargeLogSet::kExtentBlockCount), 1) << index;
  EXPECT_GT(read_block_count_, 3 * scan_block_count + kExtentCount);
  EXPECT_LT(read_block_count_, 20 * scan_block_count + kExtentCount);
}

TEST_F(IndexLimitTest, ConcurrentReadsShareAScanWithoutAnyMemory) {
  create_set(1);
  ASSERT_EQ(set_->read_first_byte("a", LargeLogSet::kExtentBlockCount), 1);
  const uint64_t scan_block_count = read_block_count_;
  const std::shared_ptr<Volume> handle = open_snapshot("a");
  std::vector<uint8_t> content(kExtentCount * kBlockSize);
  std::vector<Task<Status>> reads;
  reads.reserve(kExtentCount);
  for (uint64_t index = 0; index < kExtentCount; ++index)
    reads.push_back(handle->read_bytes(index * kExtentSize, {&content[index * kBlockSize], kBlockSize}));
  set_->require_ok(set_->call(run_all_checked(std::move(reads))));
  EXPECT_EQ(std::ranges::count(content, 1), content.size());
  EXPECT_LT(read_block_count_, 6 * scan_block_count + kExtentCount);
}

TEST_F(IndexLimitTest, BitmapAndAllocationAreExactWithoutAnyMemory) {
  create_set(1);
  const std::shared_ptr<Volume> handle = open_snapshot("b");
  for (const uint64_t first_index : {100, 0, 180, 2}) {
    const uint64_t offset = first_index * kExtentSize;
    const std::vector<ChangeRun> changes = set_->call(handle->get_changes("a", offset, 10 * kExtentSize)).value();
    const std::vector<AllocationRun> runs = set_->call(handle->get_allocation(offset, 10 * kExtentSize)).value();
    ASSERT_EQ(std::pair(changes.size(), runs.size()), (std::pair<size_t, size_t>(10, 10))) << first_index;
    for (size_t index = 0; index < changes.size(); ++index) {
      EXPECT_EQ(std::pair(changes[index].length, changes[index].is_changed), std::pair(kExtentSize, index % 2 == 0));
      EXPECT_EQ(std::pair(runs[index].length, runs[index].is_allocated), std::pair(kExtentSize, index % 2 == 1));
    }
  }
}

TEST_F(IndexLimitTest, UnusedIndexShrinksForAnotherReader) {
  create_set(256 * kKiB);
  constexpr uint64_t kLastBlock = (kExtentCount - 2) * LargeLogSet::kExtentBlockCount;
  const auto count_read_blocks = [&](const std::string& name, uint64_t block) {
    read_block_count_ = 0;
    EXPECT_EQ(set_->read_first_byte(name, block), 1);
    return read_block_count_;
  };
  count_read_blocks("a", 0);
  set_->run_for(1s);
  ASSERT_EQ(count_read_blocks("a", kLastBlock), 1);
  ASSERT_EQ(count_read_blocks("a", 0), 1);
  count_read_blocks("b", LargeLogSet::kExtentBlockCount);
  set_->run_for(1s);
  EXPECT_EQ(count_read_blocks("b", (kExtentCount / 4 + 1) * LargeLogSet::kExtentBlockCount), 1);
  EXPECT_EQ(count_read_blocks("a", kExtentCount / 4 * LargeLogSet::kExtentBlockCount), 1);
  EXPECT_GT(count_read_blocks("a", kLastBlock), 1);
}

TEST(UndoLogScanTest, RollbackOfATrimWritesNoBlockThatIsZeroAlready) {
  constexpr uint64_t kExtentCount = 16;
  LargeLogSet set(kExtentCount);
  set.take_snapshot("s");
  set.trim_extents(0, kExtentCount);
  set.wait_until([](const SetStatus& status) { return status.freeing_bytes == 0; });
  uint64_t journaled_block_count = 0;
  set.set_delay_function([&](const OperationInfo& info) {
    if (set.is_data_record_write(info)) journaled_block_count += info.block_count;
    return Duration();
  });
  while (set.call(set.get_controller().roll_back_volumes("s", {"db"})).value() != 0) {
  }
  set.set_delay_function(nullptr);
  EXPECT_LT(journaled_block_count, kExtentCount * LargeLogSet::kExtentBlockCount / 4);
  set.take_snapshot("after");
  for (uint64_t block = 0; block < kExtentCount * LargeLogSet::kExtentBlockCount; block += 64)
    ASSERT_EQ(set.read_first_byte("after", block), block % LargeLogSet::kExtentBlockCount == 0 ? 1 : 0) << block;
}

// Each trim has one part, and holds its old content in memory.
TEST(TrimSaveTest, LaneCopiesABoundedNumberOfPartsAtOnce) {
  constexpr uint64_t kTrimCount = 64;
  constexpr Duration kReadDelay = 20ms;
  constexpr uint64_t kExtentSize = LargeLogSet::kExtentBlockCount * kBlockSize;
  LargeLogSet set(kTrimCount);
  set.take_snapshot("s");
  set.wait_until_destaged();
  std::set<uint64_t> read_extents;
  const Layout layout = read_superblock(set.get_disk(0))->layout;
  set.set_delay_function([&](const OperationInfo& info) -> Duration {
    if (info.is_write() || !set.is_in_volume_area(info)) return {};
    read_extents.insert((info.first_block - layout.get_row_offset(0) / kBlockSize) / layout.get_extent_row_count());
    return kReadDelay;
  });
  const std::shared_ptr<Volume> handle = set.call(set.get_controller().open_volume("db")).value();
  size_t early_count = 0;
  std::vector<Task<Status>> tasks;
  tasks.push_back(call_later(kReadDelay / 2, [&] { early_count = read_extents.size(); }));
  for (uint64_t index = 0; index < kTrimCount; ++index)
    tasks.push_back(handle->write_zeroes(index * kExtentSize, kExtentSize));
  set.require_ok(set.call(run_all_checked(std::move(tasks))));
  set.set_delay_function(nullptr);
  EXPECT_EQ(early_count, 16);
  for (uint64_t index = 0; index < kTrimCount; ++index)
    ASSERT_EQ(set.read_first_byte("s", index * LargeLogSet::kExtentBlockCount), 1) << index;
}

TEST(TrimSaveTest, CancelledTrimStopsAfterItsPartAndChangesNothing) {
  constexpr uint64_t kExtentCount = 64;
  constexpr Duration kReadDelay = 20ms;
  LargeLogSet set(kExtentCount);
  set.take_snapshot("s");
  set.wait_until_destaged();
  set.delay_reads(kReadDelay);
  const std::shared_ptr<Volume> handle = set.call(set.get_controller().open_volume("db")).value();
  std::vector<Task<Status>> tasks;
  tasks.push_back(call_later(3 * kReadDelay, [&] { handle->cancel_trims(); }));
  tasks.push_back(handle->write_zeroes(0, handle->get_size()));
  const TimePoint start_time = set.get_scheduler().get_time();
  EXPECT_EQ(set.call(run_all_checked(std::move(tasks))).code(), ErrorCode::kAborted);
  EXPECT_LT(set.get_scheduler().get_time() - start_time, 6 * kReadDelay);
  set.set_delay_function(nullptr);
  set.take_snapshot("after");
  for (uint64_t index = 0; index < kExtentCount; ++index)
    ASSERT_EQ(set.read_first_byte("after", index * LargeLogSet::kExtentBlockCount), 1) << index;
  // Another handle's trim is not cancelled.
  set.trim_extents(0, kExtentCount);
}

// The parameter is the blocks of each trim. A short one takes turns in the lane, and a long one in the volume.
class CloneTrimCancellationTest : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(BlockCounts, CloneTrimCancellationTest, testing::Values(64, 1024));

TEST_P(CloneTrimCancellationTest, QueuedTrimsEndWithoutEffect) {
  constexpr uint64_t kTrimCount = 16;
  constexpr uint64_t kStride = 1024;
  constexpr Duration kRecordDelay = 5ms;
  constexpr uint64_t kExtentCount = kTrimCount * kStride / LargeLogSet::kExtentBlockCount;
  LargeLogSet set(kExtentCount, SnapshotSet::make_options(), /*spare_extent_count=*/kExtentCount + 40);
  set.require_ok(set.call(set.get_controller().freeze_volume("db")));
  set.require_ok(set.call(set.get_controller().clone_volume("db", {"clone"})));
  const std::shared_ptr<Volume> handle = set.call(set.get_controller().open_volume("clone")).value();
  set.set_delay_function(
      [&](const OperationInfo& info) { return set.is_data_record_write(info) ? kRecordDelay : Duration(); });
  std::vector<Task<Status>> tasks;
  tasks.reserve(kTrimCount + 1);
  for (uint64_t index = 0; index < kTrimCount; ++index)
    tasks.push_back(handle->write_zeroes(index * kStride * kBlockSize, GetParam() * kBlockSize));
  tasks.push_back(call_later(6 * kRecordDelay, [&] { handle->cancel_trims(); }));
  const TimePoint start_time = set.get_scheduler().get_time();
  const std::vector<Status> results = set.get_scheduler().run_task(run_all(std::move(tasks)));
  EXPECT_LT(set.get_scheduler().get_time() - start_time, 16 * kRecordDelay);
  set.set_delay_function(nullptr);
  EXPECT_THAT(results, testing::Contains(Status()).Times(testing::AllOf(testing::Gt(1U), testing::Lt(kTrimCount))));
  std::vector<uint8_t> content(kBlockSize);
  for (uint64_t index = 0; index < kTrimCount; ++index) {
    set.require_ok(set.call(handle->read_bytes(index * kStride * kBlockSize, content)));
    EXPECT_EQ(content.front(), results[index].ok() ? 0 : 1) << index;
  }
}

}  // namespace
}  // namespace ecvol::simulator
