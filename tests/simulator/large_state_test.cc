// Work that grows with the disk size does not outlast the lease or delay a stop. All times are virtual.
#include <gtest/gtest.h>

#include <cstring>

#include "base/archive.h"
#include "membership/checkpointer.h"
#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

std::vector<uint8_t> read_state_log(SimulatedDisk& disk, const Superblock& superblock) {
  const uint64_t offset = superblock.layout.get_state_log_offset(superblock.uses_second_log_half ? 1 : 0);
  std::vector<uint8_t> log;
  while (log.size() < superblock.checkpoint.state_log_length) {
    const uint8_t* const content = get_content(disk.get_media().get_block((offset + log.size()) / kBlockSize));
    log.insert(log.end(), content, content + kBlockSize);
  }
  log.resize(superblock.checkpoint.state_log_length);
  return log;
}

// The checkpointer of a 2+1 set of 7.68 TB disks, of which only the superblocks and the state logs exist.
class LargeStateLogTest : public testing::Test {
 protected:
  LargeStateLogTest() {
    checkpoint_.slots.assign(3, {.cursor = context_.layout.get_row_count()});
    checkpoint_.journals.resize(4);
    ECVOL_CHECK(validity_.decode_state(checkpoint_, {}));
    scheduler_.run_task(start_checkpoints());
    scheduler_.run_for(1s);
  }
  ~LargeStateLogTest() override { scheduler_.run_task(stop_checkpoints()); }

  Task<> start_checkpoints() {
    TaskGroup& tasks = context_.scope.get_tasks();
    tasks.spawn(checkpointer_.run({.build_checkpoint = [this] { return checkpoint_; },
                                   .on_confirmation = [](uint32_t, CheckpointId) {},
                                   .on_commit = [](const Checkpoint&) {}}));
    for (const uint32_t member : context_.layout.get_all_members()) {
      const std::string address = fmt::format("nbd://disk{}:1", member);
      address_map_[address] = &disks_.emplace_back(scheduler_, address, context_.layout.get_segment_offset(0), 80us);
      DiskHandle& handle = handles_.emplace_back(*co_await DiskHandle::reserve(connector_, address, 1s));
      tasks.spawn(checkpointer_.write_checkpoints(member, sessions_.start_session(member, {}), handle,
                                                  {.promised_term = 1, .layout = context_.layout}));
    }
  }

  Task<> stop_checkpoints() {
    context_.scope.stop();
    co_await context_.scope.get_tasks().join();
    handles_.clear();
  }

  Task<bool> has_lease() { co_return checkpointer_.has_lease(); }

  // Each row takes two bytes in a snapshot.
  void add_dirty_rows(uint64_t row_count) {
    for (uint64_t index = 0; index < row_count; ++index)
      validity_.add_mark(0, RowMark::kDirty, 32 * validity_.count_marks(0, RowMark::kDirty));
  }

  Scheduler scheduler_{1};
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
};

TEST_F(LargeStateLogTest, CompactionKeepsTheLeaseAndAValidSuperblock) {
  for (SimulatedDisk& disk : disks_) {
    disk.set_delay_function([](const OperationInfo& operation) { return operation.block_count * Duration(1ms); });
  }
  add_dirty_rows(2'500'000);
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

TEST_F(LargeStateLogTest, LeaseEndsWhenTheDisksStopDuringACompaction) {
  for (SimulatedDisk& disk : disks_) {
    disk.set_delay_function([](const OperationInfo& operation) { return operation.block_count * Duration(1ms); });
  }
  add_dirty_rows(2'500'000);
  scheduler_.run_for(800ms);
  disks_[0].set_paused(true);
  disks_[1].set_paused(true);
  scheduler_.run_for(context_.options.lease_duration);
  EXPECT_FALSE(scheduler_.run_task(has_lease()));
  for (SimulatedDisk& disk : disks_) disk.set_paused(false);
}

// Appends changes that leave the marks as they are.
Task<Status> extend_state_log(Cluster& cluster, SimulatedDisk& disk, uint64_t min_length) {
  Superblock superblock = *read_superblock(disk);
  Encoder log;
  log.get_bytes() = read_state_log(disk, superblock);
  while (log.get_bytes().size() < min_length) {
    for (const bool is_insertion : {true, false}) log(0U, RowMark::kBad, is_insertion, 7U, 1U);
  }
  superblock.checkpoint.state_log_length = log.get_bytes().size();
  superblock.checkpoint.state_log_crc = compute_crc32c(log.get_bytes());
  log.get_bytes().resize(round_up(log.get_bytes().size(), kBlockSize));
  const AlignedBuffer buffer(log.get_bytes().size());
  std::memcpy(buffer.data(), log.get_bytes().data(), buffer.size());
  Result<DiskHandle> handle = co_await DiskHandle::reserve(cluster.get_connector(), cluster.get_address(disk), 1s);
  ECVOL_CO_RETURN_IF_ERROR(handle.status());
  ECVOL_CO_RETURN_IF_ERROR(co_await handle->write_bytes(
      superblock.layout.get_state_log_offset(superblock.uses_second_log_half ? 1 : 0), buffer.get_bytes()));
  co_return co_await handle->write_superblock(superblock);
}

TEST(LargeStateTest, StandbyDoesNotPreemptTheDecodingOfALongStateLog) {
  ClusterOptions options = make_cluster_options(2, 1);
  options.format.state_log_size = 256 * kKiB;
  options.separate_destage_thread_count = 1;
  TestSet set(options);
  VolumeModel& volume = set.create_full_volume();
  set.remove_member(2);
  set.fill_volume(volume);
  set.wait_until_destaged();
  set.crash_controller();
  set.run_for(10ms);
  for (const uint32_t member : {0, 1})
    set.require_ok(set.get_scheduler().run_task(extend_state_log(set.get_cluster(), set.get_disk(member), 128 * kKiB)));
  const uint64_t old_term = read_superblock(set.get_disk(0))->promised_term;

  // Decoding takes no virtual time, so a pause of its executor stands for a long one.
  set.start_controller();
  SimulatedExecutor& decoding_executor = *set.get_node().executors.back();
  decoding_executor.set_paused(true);
  ASSERT_TRUE(
      set.get_scheduler().run_until([&] { return read_superblock(set.get_disk(0))->promised_term > old_term; }, 1s));
  set.get_cluster().start_controller();
  set.run_for(10 * options.engine.lease_duration);
  EXPECT_EQ(read_superblock(set.get_disk(0))->checkpoint.id.term, old_term);
  EXPECT_EQ(read_superblock(set.get_disk(0))->promised_term, old_term + 1);
  decoding_executor.set_paused(false);
  set.get_disk(2).power_on();
  set.wait_for_state(SetState::kHealthy);
  EXPECT_EQ(set.get_status().term, old_term + 1);
  set.verify_volumes();
}

TEST(LargeStateTest, StopDoesNotWaitForTheZeroingOfALargeVolume) {
  ClusterOptions options = make_cluster_options(2, 1);
  options.format.extent_stripe_count = 4096;
  options.stripe_area_size = 1536 * kMiB;
  TestSet set(options);
  const uint64_t size = set.get_status().free_bytes;
  set.require_ok(set.call(set.get_controller().create_volume("volume", size)));
  const auto allocate_extents = [](Controller& controller, uint64_t extent_size) -> Task<Status> {
    const std::shared_ptr<Volume> volume = *co_await controller.open_volume("volume");
    const std::vector<uint8_t> data(kBlockSize, 1);
    for (uint64_t offset = 0; offset < volume->get_size(); offset += extent_size)
      ECVOL_CO_RETURN_IF_ERROR(co_await volume->write_bytes(offset, data));
    co_return Status{};
  };
  set.require_ok(set.call(allocate_extents(set.get_controller(), 64 * kMiB)));
  set.set_delay_function([](const OperationInfo& operation) {
    return operation.operation == DiskOperation::kWriteZeroes ? Duration(60ms) : 0ns;
  });
  set.require_ok(set.call(set.get_controller().delete_volume("volume")));

  const TimePoint start_time = set.get_scheduler().get_time();
  const Status status =
      set.get_scheduler().run_task(set.get_cluster().stop_controller(set.get_node(), StopMode::kDrain));
  EXPECT_TRUE(absl::IsUnavailable(status)) << status;
  EXPECT_LT(to_seconds(set.get_scheduler().get_time() - start_time), to_seconds(options.engine.io_timeout));
  EXPECT_FALSE(read_superblock(set.get_disk(0))->checkpoint.is_stopped);

  set.start_controller();
  set.wait_until([&](const SetStatus& current) { return current.free_bytes == size; });
}

}  // namespace
}  // namespace ecvol::simulator
