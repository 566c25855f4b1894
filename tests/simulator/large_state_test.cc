// Work that grows with the disk size does not outlast the lease or delay a stop. All times are virtual.
#include <gtest/gtest.h>

#include <cstring>

#include "base/archive.h"
#include "engine/checkpoint/checkpointer.h"
#include "engine/takeover/takeover.h"
#include "simulator/edit_checkpoint.h"
#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

// The checkpointer of a 2+1 set of 7.68 TB disks, of which only the superblocks and the state logs exist.
// The parameter is the seed.
class LargeStateLogTest : public testing::TestWithParam<uint64_t> {
 protected:
  LargeStateLogTest() {
    checkpoint_.slots.assign(3, {.cursor = context_.layout.get_row_count()});
    checkpoint_.journals.resize(4);
    checkpoint_.can_serve = true;
    ECVOL_CHECK(validity_.decode_state(checkpoint_, {}));
    scheduler_.run_task(start_checkpoints());
    scheduler_.run_for(1s);
  }
  ~LargeStateLogTest() override { scheduler_.run_task(stop_checkpoints()); }

  Task<> start_checkpoints() {
    TaskGroup& tasks = context_.scope.get_tasks();
    const Uuid set_uuid = Uuid::generate();
    for (MemberRecord& record : checkpoint_.slots) record.disk_uuid = Uuid::generate();
    tasks.spawn(checkpointer_.run({.build_checkpoint = [this] { return checkpoint_; },
                                   .on_confirmation = [](uint32_t, CheckpointId) {},
                                   .on_commit = [](const Checkpoint&) {}}));
    for (const uint32_t member : context_.layout.get_all_members()) {
      const std::string address = fmt::format("nbd://disk{}:1", member);
      checkpoint_.slots[member].address = address;
      address_map_[address] = &disks_.emplace_back(scheduler_, address, context_.layout.get_segment_offset(0), 80us);
      DiskHandle& handle = handles_.emplace_back(*co_await DiskHandle::reserve(connector_, address, 1s));
      tasks.spawn(checkpointer_.write_checkpoints(member, sessions_.start_session(member, {}), handle,
                                                  {.set_uuid = set_uuid,
                                                   .disk_uuid = checkpoint_.slots[member].disk_uuid,
                                                   .promised_term = 1,
                                                   .layout = context_.layout,
                                                   .has_backup = true}));
    }
  }

  Task<> stop_checkpoints() {
    context_.scope.stop();
    co_await context_.scope.get_tasks().join();
    handles_.clear();
    takeover_.reset();
    co_await standby_.stop();
    co_await standby_tasks_.join();
  }

  Task<bool> has_lease() { co_return checkpointer_.has_lease(); }

  // Each row takes two bytes in a snapshot.
  void add_dirty_rows(uint64_t row_count) {
    for (uint64_t index = 0; index < row_count; ++index)
      validity_.add_mark(0, RowMark::kDirty, 32 * validity_.count_marks(0, RowMark::kDirty));
  }

  // Writing the snapshot of 5 MiB takes 1.2 s, in parts of 256 ms.
  void start_slow_compaction() {
    for (SimulatedDisk& disk : disks_) {
      disk.set_delay_function([](const OperationInfo& operation) {
        return (operation.is_write() ? operation.block_count : 0) * Duration(1ms);
      });
    }
    add_dirty_rows(2'500'000);
  }

  // Gives each member a new session. With `is_stopped`, its superblock records a clean stop and another log.
  Task<> reconnect_disks(bool is_stopped) {
    for (const uint32_t member : context_.layout.get_all_members()) {
      sessions_.end_session(member, sessions_.get_session_id(member), "reconnecting");
      checkpointer_.wake_writers();
      DiskHandle& handle =
          handles_.emplace_back(*co_await DiskHandle::reserve(connector_, checkpoint_.slots[member].address, 1s));
      Superblock superblock = *read_superblock(disks_[member]);
      superblock.checkpoint.is_stopped = is_stopped;
      superblock.checkpoint.state_log_crc += is_stopped ? 1 : 0;
      context_.scope.get_tasks().spawn(
          checkpointer_.write_checkpoints(member, sessions_.start_session(member, {}), handle, superblock));
    }
  }

  void start_standby() { standby_tasks_.spawn_on(scheduler_.get_main_executor(), run_standby()); }

  Task<> run_standby() { takeover_ = co_await standby_.wait_for_takeover(); }

  Scheduler scheduler_{GetParam()};
  ecvol::Counters counters_;
  Context context_{
      *compute_layout({.data_count = 2, .parity_count = 1}, 7'680'000'000'000), {}, 1, counters_, [](const Event&) {}};
  Validity validity_{context_.layout};
  Sessions sessions_{context_, validity_};
  Checkpointer checkpointer_{context_, sessions_, validity_};
  Checkpoint checkpoint_;
  std::deque<SimulatedDisk> disks_;
  AddressMap address_map_;
  SimulatedConnector connector_{address_map_, 0};
  std::deque<DiskHandle> handles_;
  SimulatedConnector standby_connector_{address_map_, 1};
  ClientContact client_contact_{Duration::zero()};
  Standby standby_{
      context_.options, standby_connector_, {.addresses = {"nbd://disk0:1"}}, client_contact_, [](auto&&...) {}};
  TaskGroup standby_tasks_;
  std::optional<TakeoverResult> takeover_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, LargeStateLogTest, testing::Range<uint64_t>(0, 4));

TEST_P(LargeStateLogTest, CompactionKeepsTheLeaseAndAValidSuperblock) {
  start_standby();
  start_slow_compaction();
  for (int step = 0; step < 50; ++step) {
    scheduler_.run_for(50ms);
    ASSERT_TRUE(scheduler_.run_task(has_lease())) << "step " << step;
    const Result<Superblock> superblock = read_superblock(disks_[1]);
    ASSERT_TRUE(superblock.ok()) << superblock.status();
    ASSERT_EQ(compute_crc32c(read_state_log(disks_[1], *superblock)), superblock->checkpoint.state_log_crc);
  }
  const Superblock superblock = *read_superblock(disks_[1]);
  Validity restored(context_.layout);
  ASSERT_TRUE(restored.decode_state(superblock.checkpoint, read_state_log(disks_[1], superblock)));
  EXPECT_EQ(restored.count_marks(0, RowMark::kDirty), 2'500'000);
}

TEST_P(LargeStateLogTest, LeaseEndsWhenTheDisksStopDuringACompaction) {
  start_slow_compaction();
  scheduler_.run_for(800ms);
  disks_[0].set_paused(true);
  disks_[1].set_paused(true);
  scheduler_.run_for(context_.options.lease_duration);
  EXPECT_FALSE(scheduler_.run_task(has_lease()));
  for (SimulatedDisk& disk : disks_) disk.set_paused(false);
}

TEST_P(LargeStateLogTest, RenewedLeaseEndsBeforeTheSuccessorWrites) {
  start_standby();
  start_slow_compaction();
  uint64_t part_count = 0;
  bool is_repeated = false;
  disks_[1].set_observer([&](SimulatedDisk&, const OperationInfo& operation) {
    if (operation.block_count == kMiB / kBlockSize) ++part_count;
    is_repeated |=
        part_count > GetParam() && operation.is_write() && is_superblock_offset(operation.first_block * kBlockSize);
  });
  ASSERT_TRUE(scheduler_.run_until([&] { return is_repeated; }, 2s));
  // Disk 1 is the only one that both renews the lease and is reserved by the standby.
  disks_[0].set_link_state(1, LinkState::kCutOff);
  disks_[2].set_link_state(0, LinkState::kCutOff);
  // The reply to the repeated superblock arrives late, and no further write reaches the disk.
  disks_[1].set_observer({});
  disks_[1].set_link_state(0, LinkState::kRepliesBlocked);
  disks_[1].set_delay_function([](const OperationInfo& operation) { return operation.host == 0 ? Duration(1h) : 0ns; });
  scheduler_.run_for(500ms);
  disks_[1].set_link_state(0, LinkState::kOpen);
  scheduler_.run_for(10ms);
  EXPECT_TRUE(scheduler_.run_task(has_lease()));

  ASSERT_TRUE(scheduler_.run_until([&] { return takeover_.has_value(); }, 5s));
  scheduler_.run_for(std::max<Duration>(takeover_->old_lease_end_time - scheduler_.get_time(), 0ns));
  for (int step = 0; step < 20; ++step) {
    ASSERT_FALSE(scheduler_.run_task(has_lease())) << "step " << step;
    scheduler_.run_for(50ms);
  }
}

// A takeover waits for no lease that rests on such a superblock.
TEST_P(LargeStateLogTest, RepeatedSuperblockOfACleanStopGivesNoLease) {
  start_slow_compaction();
  scheduler_.run_for(2s);
  scheduler_.run_task(reconnect_disks(/*is_stopped=*/true));
  scheduler_.run_for(context_.options.lease_duration);
  EXPECT_TRUE(read_superblock(disks_[0])->checkpoint.is_stopped);
  EXPECT_FALSE(scheduler_.run_task(has_lease()));
  scheduler_.run_for(1s);
  EXPECT_TRUE(scheduler_.run_task(has_lease()));
}

TEST_P(LargeStateLogTest, PowerLossDuringARepeatedSuperblockKeepsTheCheckpoint) {
  std::vector<Superblock> superblocks(disks_.size());
  std::vector<uint64_t> part_counts(disks_.size());
  start_slow_compaction();
  for (size_t index = 0; index < disks_.size(); ++index) {
    SimulatedDisk& disk = disks_[index];
    // The superblock write that follows a part leaves its slot invalid.
    disk.set_observer([&, index](SimulatedDisk&, const OperationInfo& operation) {
      if (operation.block_count == kMiB / kBlockSize) ++part_counts[index];
      if (part_counts[index] != 1 + (GetParam() + index) % 4) return;
      if (!is_superblock_offset(operation.first_block * kBlockSize)) {
        superblocks[index] = *read_superblock(disk);
        return;
      }
      disk.power_off();
      for (const uint64_t pair_offset : {uint64_t{0}, kBackupSuperblockOffset}) {
        const uint64_t block =
            pair_offset / kBlockSize + operation.first_block % (kBackupSuperblockOffset / kBlockSize);
        disk.get_media().write_block(block, {}, UINT64_MAX, /*is_torn=*/false);
        disk.get_media().flush_block(block, UINT64_MAX);
      }
    });
  }
  scheduler_.run_for(2s);
  for (size_t index = 0; index < disks_.size(); ++index) {
    const Result<Superblock> superblock = read_superblock(disks_[index]);
    ASSERT_TRUE(superblock.ok()) << superblock.status();
    EXPECT_EQ(superblock->write_count, superblocks[index].write_count);
    EXPECT_EQ(superblock->checkpoint.id, superblocks[index].checkpoint.id);
    EXPECT_EQ(superblock->promised_term, 1);
    EXPECT_EQ(compute_crc32c(read_state_log(disks_[index], *superblock)), superblock->checkpoint.state_log_crc);
  }
}

TEST_P(LargeStateLogTest, RepeatedSuperblockRefersToThePreviousLogHalf) {
  start_slow_compaction();
  scheduler_.run_for(3s);
  // Each session then writes the whole log before its first checkpoint.
  scheduler_.run_task(reconnect_disks(/*is_stopped=*/true));
  const Superblock previous = *read_superblock(disks_[0]);
  scheduler_.run_for(800ms);
  const Superblock repeated = *read_superblock(disks_[0]);
  ASSERT_GT(repeated.write_count, previous.write_count);
  ASSERT_EQ(repeated.checkpoint.id, previous.checkpoint.id);
  EXPECT_EQ(repeated.get_state_log_offset(), previous.get_state_log_offset());
}

TEST_P(LargeStateLogTest, CheckpointsAreCommittedWhileACompactedLogIsWritten) {
  start_slow_compaction();
  scheduler_.run_for(3s);
  const uint64_t snapshot_length = read_superblock(disks_[0])->checkpoint.state_log_snapshot_length;
  for (int step = 0; read_superblock(disks_[0])->checkpoint.state_log_snapshot_length == snapshot_length; ++step) {
    ASSERT_LT(step, 200);
    add_dirty_rows(10'000);
    // Each checkpoint waits for at most one part, of 256 ms.
    ASSERT_TRUE(scheduler_.run_task(checkpointer_.commit_checkpoint(scheduler_.get_time() + 400ms)).ok());
  }
  scheduler_.run_for(1s);
  const Superblock superblock = *read_superblock(disks_[1]);
  Validity restored(context_.layout);
  ASSERT_TRUE(restored.decode_state(superblock.checkpoint, read_state_log(disks_[1], superblock)));
  EXPECT_EQ(restored.count_marks(0, RowMark::kDirty), validity_.count_marks(0, RowMark::kDirty));
}

TEST_P(LargeStateLogTest, ReconnectedDiskKeepsItsLogAndOnlyItsCorruptPartIsWritten) {
  add_dirty_rows(2'500'000);
  scheduler_.run_for(1s);
  disks_[1].get_media().corrupt_block((read_superblock(disks_[1])->get_state_log_offset() + 2 * kMiB) / kBlockSize);
  uint64_t part_count = 0;
  disks_[1].set_observer([&](SimulatedDisk&, const OperationInfo& operation) {
    part_count += operation.is_write() && operation.block_count == kMiB / kBlockSize;
  });
  scheduler_.run_task(reconnect_disks(/*is_stopped=*/false));
  scheduler_.run_for(1s);
  disks_[1].set_observer({});
  EXPECT_EQ(part_count, 1);
  EXPECT_EQ(sessions_.get_statistics(1).checksum_error_count, 1);
  const Superblock superblock = *read_superblock(disks_[1]);
  EXPECT_EQ(compute_crc32c(read_state_log(disks_[1], superblock)), superblock.checkpoint.state_log_crc);
}

// Appends changes that leave the marks as they are.
Task<Status> extend_state_log(Cluster& cluster, SimulatedDisk& disk, uint64_t min_length) {
  Superblock superblock = *read_superblock(disk);
  Encoder log;
  log.get_bytes() = read_state_log(disk, superblock);
  while (log.get_bytes().size() < min_length) {
    for (const bool is_insertion : {true, false}) log(0U, RowMark::kRepairable, is_insertion, 7U, 1U);
  }
  superblock.checkpoint.state_log_length = log.get_bytes().size();
  superblock.checkpoint.state_log_crc = compute_crc32c(log.get_bytes());
  log.get_bytes().resize(round_up(log.get_bytes().size(), kBlockSize));
  const AlignedBuffer buffer(log.get_bytes().size());
  std::memcpy(buffer.data(), log.get_bytes().data(), buffer.size());
  Result<DiskHandle> handle = co_await DiskHandle::reserve(cluster.get_connector(), cluster.get_address(disk), 1s);
  ECVOL_CO_RETURN_IF_ERROR(handle.status());
  ECVOL_CO_RETURN_IF_ERROR(co_await handle->write_bytes(superblock.get_state_log_offset(), buffer.get_bytes()));
  co_return co_await handle->write_superblock(superblock);
}

// A 2+1 set without a controller. Member 2 is powered off, and has dirty rows in a state log of 5 MiB.
class LongTakeoverTest : public testing::Test {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options = make_cluster_options(2, 1);
    options.format.state_log_size = 6 * kMiB;
    options.separate_destage_thread_count = 1;
    return options;
  }

  void prepare_set(StopMode stop_mode = StopMode::kImmediate) {
    set_.remove_member(2);
    set_.fill_volume(volume_);
    set_.wait_until_destaged();
    set_.require_ok(scheduler_.run_task(set_.get_cluster().stop_controller(set_.get_node(), stop_mode)));
    for (const uint32_t member : {0, 1})
      set_.require_ok(scheduler_.run_task(extend_state_log(set_.get_cluster(), set_.get_disk(member), 5 * kMiB)));
    old_term_ = get_promised_term();
  }

  uint64_t get_promised_term() { return read_superblock(set_.get_disk(0))->promised_term; }

  // Decoding takes no virtual time, so a pause of its executor stands for a long one. Returns that executor.
  SimulatedExecutor& start_long_decoding() {
    set_.start_controller();
    SimulatedExecutor& decoding_executor = *set_.get_node().executors.back();
    decoding_executor.set_paused(true);
    ECVOL_CHECK(scheduler_.run_until([&] { return get_promised_term() > old_term_; }, 1s));
    set_.run_for(lease_duration_);
    return decoding_executor;
  }

  // Reading the log takes two lease durations, because its five parts are read in two batches.
  void delay_log_reads() {
    set_.set_delay_function([this](const OperationInfo& operation) {
      const bool is_log_read = !operation.is_write() && operation.block_count == kMiB / kBlockSize;
      return is_log_read ? lease_duration_ : 0ns;
    });
  }

  void verify_takeover_by_one_of_two_standbys() {
    const std::array nodes = {&set_.get_cluster().start_controller(), &set_.get_cluster().start_controller()};
    set_.run_for(20 * lease_duration_);
    const auto active =
        std::ranges::find_if(nodes, [](Node* node) { return is_serving(node->controller->get_status()); });
    ASSERT_NE(active, nodes.end());
    set_.select_node(**active);
    verify_set();
  }

  void verify_set() {
    set_.get_disk(2).power_on();
    set_.verify_set();
  }

  TestSet set_{make_options()};
  Scheduler& scheduler_ = set_.get_scheduler();
  VolumeModel& volume_ = set_.create_full_volume();
  const Duration lease_duration_ = make_options().engine.lease_duration;
  uint64_t old_term_ = 0;
};

TEST_F(LongTakeoverTest, StandbysDoNotPreemptEachOthersReadsOfTheLog) {
  prepare_set();
  delay_log_reads();
  verify_takeover_by_one_of_two_standbys();
}

TEST_F(LongTakeoverTest, StandbysDoNotPreemptEachOthersReadsOfTheLogAfterACleanStop) {
  prepare_set(StopMode::kDrain);
  delay_log_reads();
  verify_takeover_by_one_of_two_standbys();
}

TEST_F(LongTakeoverTest, StandbyDoesNotPreemptTheReading) {
  prepare_set();
  delay_log_reads();
  set_.start_controller();
  const HostId host = set_.get_node().host;
  ASSERT_TRUE(scheduler_.run_until([&] { return set_.get_disk(0).is_reserved_by(host); }, 1s));
  set_.get_cluster().start_controller();
  EXPECT_FALSE(scheduler_.run_until([&] { return !set_.get_disk(0).is_reserved_by(host); }, 10 * lease_duration_));
  EXPECT_TRUE(is_serving(set_.get_status()));
}

TEST_F(LongTakeoverTest, StandbyDoesNotPreemptTheDecoding) {
  prepare_set();
  SimulatedExecutor& decoding_executor = start_long_decoding();
  set_.get_cluster().start_controller();
  set_.run_for(10 * lease_duration_);
  EXPECT_EQ(read_superblock(set_.get_disk(0))->checkpoint.id.term, old_term_);
  EXPECT_EQ(get_promised_term(), old_term_ + 1);
  decoding_executor.set_paused(false);
  set_.get_disk(2).power_on();
  set_.wait_for_state(SetState::kHealthy);
  EXPECT_EQ(set_.get_status().term, old_term_ + 1);
  set_.verify_volumes();
}

TEST_F(LongTakeoverTest, ControllerThatIsPausedWhileDecodingLowersNoPromise) {
  prepare_set();
  SimulatedExecutor& decoding_executor = start_long_decoding();
  Node& paused_node = set_.get_node();
  set_.get_cluster().set_controller_paused(paused_node, true);
  set_.start_controller();
  set_.wait_until(is_serving);
  set_.fill_volume(volume_);
  const uint64_t term = set_.get_status().term;
  ASSERT_EQ(term, old_term_ + 2);
  set_.get_cluster().add_observer([&](SimulatedDisk&, const OperationInfo& operation) {
    EXPECT_FALSE(operation.host == paused_node.host && operation.is_write());
  });
  set_.get_cluster().set_controller_paused(paused_node, false);
  decoding_executor.set_paused(true);
  set_.run_for(2 * lease_duration_);
  decoding_executor.set_paused(false);
  set_.run_for(10 * lease_duration_);
  set_.get_cluster().remove_last_observer();
  EXPECT_EQ(get_promised_term(), term);
  EXPECT_EQ(paused_node.controller->get_status().state, SetState::kStandby);
  verify_set();
}

TEST_F(LongTakeoverTest, StopDuringTheDecodingStartsNoTerm) {
  prepare_set();
  SimulatedExecutor& decoding_executor = start_long_decoding();
  scheduler_.schedule_event(lease_duration_, [&] { decoding_executor.set_paused(false); });
  // Cluster::stop_controller() would call stop() on the paused executor.
  set_.require_ok(scheduler_.run_task(set_.get_controller().stop(StopMode::kDrain), 2 * lease_duration_));
  EXPECT_EQ(read_superblock(set_.get_disk(0))->checkpoint.id.term, old_term_);
  set_.restart_controller();
  verify_set();
}

TEST_F(LongTakeoverTest, DiskThatHangsDuringTheDecodingIsUsedAfterwards) {
  prepare_set();
  SimulatedExecutor& decoding_executor = start_long_decoding();
  set_.get_disk(0).set_paused(true);
  set_.run_for(lease_duration_);
  set_.get_disk(0).set_paused(false);
  decoding_executor.set_paused(false);
  set_.wait_until(is_serving);
  EXPECT_EQ(set_.get_status().term, old_term_ + 1);
  verify_set();
}

// A 2+1 set that zeroes 1.5 GiB of a deleted volume on each member, at 32 MiB in 60 ms.
class LongZeroingTest : public testing::Test {
 protected:
  static constexpr uint64_t kExtentSize = 64 * kMiB;

  static ClusterOptions make_options() {
    ClusterOptions options = make_cluster_options(2, 1);
    options.format.extent_stripe_count = 4096;
    options.stripe_area_size = 1536 * kMiB;
    options.separate_destage_thread_count = 1;
    return options;
  }

  LongZeroingTest() {
    set_.require_ok(set_.call(set_.get_controller().create_volume("volume", size_)));
    set_.require_ok(set_.call(write_each_extent(0, 1)));
    set_.set_delay_function([](const OperationInfo& operation) {
      return operation.operation == DiskOperation::kWriteZeroes ? Duration(60ms) : 0ns;
    });
    set_.require_ok(set_.call(set_.get_controller().delete_volume("volume")));
  }

  // Writes ones to the block at `offset` of each extent, and expects `first_value` in the extent's first block.
  Task<Status> write_each_extent(uint64_t offset, uint8_t first_value) {
    const std::shared_ptr<Volume> volume = *co_await set_.get_controller().open_volume("volume");
    const std::vector<uint8_t> data(kBlockSize, 1);
    std::vector<uint8_t> first_block(kBlockSize);
    for (uint64_t start = 0; start < size_; start += kExtentSize) {
      ECVOL_CO_RETURN_IF_ERROR(co_await volume->write_bytes(start + offset, data));
      ECVOL_CO_RETURN_IF_ERROR(co_await volume->read_bytes(start, first_block));
      EXPECT_EQ(std::ranges::count(first_block, first_value), kBlockSize) << "offset " << start;
    }
    co_return Status{};
  }

  Status drain_controller() {
    return scheduler_.run_task(set_.get_cluster().stop_controller(set_.get_node(), StopMode::kDrain));
  }

  TestSet set_{make_options()};
  Scheduler& scheduler_ = set_.get_scheduler();
  const uint64_t size_ = set_.get_status().free_bytes;
};

TEST_F(LongZeroingTest, StopLeavesTheZeroingToTheNextController) {
  const TimePoint start_time = scheduler_.get_time();
  const Status status = drain_controller();
  EXPECT_TRUE(absl::IsUnavailable(status)) << status;
  EXPECT_LT(to_seconds(scheduler_.get_time() - start_time), to_seconds(make_options().engine.io_timeout));
  EXPECT_FALSE(read_superblock(set_.get_disk(0))->checkpoint.is_stopped);

  set_.start_controller();
  set_.wait_until([&](const SetStatus& current) { return current.free_bytes == size_; });
  set_.require_ok(set_.call(set_.get_controller().create_volume("volume", size_)));
  set_.require_ok(set_.call(write_each_extent(kBlockSize, 0)));
}

TEST_F(LongZeroingTest, ZeroingThatEndsLateInAStopLeavesTheJournalsEmpty) {
  // The paused lane stands for a long destage, during which the zeroing ends.
  SimulatedExecutor& foreground_executor = *set_.get_node().executors[1];
  scheduler_.schedule_event(100ms, [&] { foreground_executor.set_paused(true); });
  scheduler_.schedule_event(300ms, [&] { set_.set_delay_function({}); });
  std::function<void()> resume_after_zeroing = [&] {
    if (set_.get_status().freeing_bytes == 0) return foreground_executor.set_paused(false);
    scheduler_.schedule_event(100us, resume_after_zeroing);
  };
  scheduler_.schedule_event(300ms, resume_after_zeroing);
  set_.require_ok(drain_controller());
  EXPECT_TRUE(read_superblock(set_.get_disk(0))->checkpoint.is_stopped);

  set_.restart_controller();
  EXPECT_EQ(set_.get_status().counters.at("recovered_records"), 0);
  EXPECT_EQ(set_.get_status().free_bytes, size_);
}

}  // namespace
}  // namespace ecvol::simulator
