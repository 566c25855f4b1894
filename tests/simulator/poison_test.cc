// A discard writes poison through an intent, and the marks that list bad blocks may be lost at any restart (A7 to A9).
#include <gtest/gtest.h>

#include <random>

#include "engine/format/marker_block.h"
#include "simulator/discard_bad_blocks.h"
#include "simulator/edit_checkpoint.h"

namespace ecvol::simulator {
namespace {

struct PoisonCase {
  uint32_t data_count;
  uint32_t parity_count;
  bool has_checksums;
};

// A set with one full volume. The tenant fails the run at a wrong answer.
struct PoisonedSet {
  static ClusterOptions make_options(PoisonCase poison_case, uint64_t seed) {
    ClusterOptions options = make_cluster_options(poison_case.data_count, poison_case.parity_count, seed);
    options.stripe_area_size = 256 * kKiB;
    return poison_case.has_checksums ? options : remove_checksums(options);
  }
  explicit PoisonedSet(PoisonCase poison_case, uint64_t seed = 1) : set(make_options(poison_case, seed)) {}

  // These concern the row of the volume's block 0.
  SimulatedDisk& get_disk(uint32_t position) { return set.get_disk(layout.get_member(row, position)); }
  Status read_block(uint32_t position) { return set.read_blocks(volume, position * layout.strip_block_count); }
  // The data blocks from position 0 on become bad. A write ends their media errors.
  void lose_data_blocks(uint32_t count) {
    for (const uint32_t position : BitMask::make_prefix(count) | layout.get_parity_positions())
      get_disk(position).add_read_fault(disk_block, 1, {});
    set.complete_scrub();
    set.wait_until([count](const SetStatus& status) { return status.bad_block_count == count; });
  }
  void end_media_errors() {
    for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.clear_read_faults();
  }
  void restart_without_listed_blocks() {
    set.crash_controller();
    set.run_for(10ms);
    for (const uint32_t member : layout.get_all_members()) {
      edit_marks(set, set.get_disk(member), [this](Validity& validity) {
        for (const uint32_t slot : layout.get_all_members()) {
          for (const uint64_t bad_row : validity.list_bad_rows(slot, {0, layout.get_row_count()}, SIZE_MAX)) {
            for (const RowMark mark : {RowMark::kLost, RowMark::kPoisoned}) validity.remove_mark(slot, mark, bad_row);
          }
        }
      });
    }
    set.restart_controller();
  }

  TestSet set;
  VolumeModel& volume = set.create_full_volume();
  const Layout layout = read_superblock(set.get_disk(0))->layout;
  const uint64_t disk_block = set.find_home(volume, 0).disk_block;
  const uint64_t row = disk_block - layout.get_row_offset(0) / kBlockSize;
};

class PoisonTest : public testing::TestWithParam<PoisonCase> {};
// A row of 10+2 exceeds one intent.
INSTANTIATE_TEST_SUITE_P(Geometries, PoisonTest,
                         testing::Values(PoisonCase{2, 1, true}, PoisonCase{3, 2, true}, PoisonCase{3, 2, false},
                                         PoisonCase{10, 2, true}, PoisonCase{10, 2, false}),
                         [](const testing::TestParamInfo<PoisonCase>& info) {
                           return fmt::format("k{}_p{}_{}", info.param.data_count, info.param.parity_count,
                                              info.param.has_checksums ? "checked" : "unchecked");
                         });

TEST_P(PoisonTest, CrashAtAnyWriteOfADiscardLeavesOneCodeword) {
  bool has_crashed = true;
  uint64_t write_count = 1;
  for (; has_crashed; ++write_count) {
    SCOPED_TRACE(write_count);
    PoisonedSet poisoned(GetParam(), write_count);
    TestSet& set = poisoned.set;
    poisoned.lose_data_blocks(1);
    const auto remaining_count = std::make_shared<uint64_t>(write_count);
    set.get_cluster().add_observer([&set, remaining_count](SimulatedDisk&, const OperationInfo& operation) {
      if (!operation.is_write() || *remaining_count == 0) return;
      if (--*remaining_count == 0) set.crash_and_discard_caches();
    });
    set.call(set.get_controller().discard_bad_blocks("", 0, DistrustedBlockChoice::kKeep)).IgnoreError();
    set.run_for(2 * set.get_cluster().get_options().engine.checkpoint_interval);
    has_crashed = std::exchange(*remaining_count, 0) == 0;
    poisoned.end_media_errors();
    set.restart_controller();
    const bool has_returned = poisoned.read_block(0).ok();
    ASSERT_TRUE(has_crashed || !has_returned);
    set.run_for(2s);
    // The last p data blocks are decoded from block 0 and the parities.
    const uint32_t data_count = poisoned.layout.data_count;
    for (uint32_t position = data_count - poisoned.layout.parity_count; position < data_count; ++position)
      set.remove_member(poisoned.layout.get_member(poisoned.row, position));
    for (const uint32_t position : poisoned.layout.get_data_positions())
      ASSERT_EQ(poisoned.read_block(position).ok(), position != 0 || has_returned) << "position=" << position;
  }
  EXPECT_GT(write_count, GetParam().data_count + GetParam().parity_count);
}

TEST_P(PoisonTest, ReadsAndScrubsFindPoisonWithoutItsMarks) {
  PoisonedSet poisoned(GetParam());
  TestSet& set = poisoned.set;
  poisoned.lose_data_blocks(2);
  ASSERT_EQ(discard_bad_blocks(set).discarded_row_count, 1);
  set.wait_until_destaged();
  poisoned.restart_without_listed_blocks();
  ASSERT_EQ(set.get_status().bad_block_count, 0);
  EXPECT_EQ(poisoned.read_block(0).code(), ErrorCode::kDataLoss);
  EXPECT_EQ(set.get_status().bad_block_count, 1);
  set.complete_scrub();
  EXPECT_EQ(set.get_status().bad_block_count, 2);
  for (const uint32_t position : {0, 1})
    set.require_ok(set.write_blocks(poisoned.volume, position * poisoned.layout.strip_block_count));
  set.wait_until_destaged();
  EXPECT_EQ(set.get_status().bad_block_count, 0);
  set.verify_set();
}

TEST_P(PoisonTest, BadBlocksReturnAlthoughRandomRestartsDropTheirMarks) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 generator(seed);
    PoisonedSet poisoned(GetParam(), seed);
    TestSet& set = poisoned.set;
    const uint32_t data_count = poisoned.layout.data_count;
    poisoned.lose_data_blocks(1 + generator() % data_count);
    for (int step = 0; step < 6; ++step) {
      if (generator() % 2 == 0) poisoned.restart_without_listed_blocks();
      const uint32_t position = generator() % data_count;
      if (generator() % 2 == 0) {
        poisoned.read_block(position).IgnoreError();
      } else {
        set.require_ok(set.write_blocks(poisoned.volume, position * poisoned.layout.strip_block_count));
      }
      set.run_for(generator() % 500 * 1ms);
    }
    poisoned.end_media_errors();
    set.complete_scrub();
    ASSERT_EQ(set.get_status().bad_block_count, 0);
    set.verify_set();
  }
}

TEST_P(PoisonTest, PoisonOfAnotherAddressIsTenantData) {
  PoisonedSet poisoned(GetParam());
  TestSet& set = poisoned.set;
  poisoned.lose_data_blocks(1);
  discard_bad_blocks(set);
  set.wait_until_destaged();
  const Block poison = Block::copy_from(get_content(poisoned.get_disk(0).get_media().get_block(poisoned.disk_block)));
  ASSERT_TRUE(is_poison_block(KeyedHash(read_superblock(set.get_disk(0))->checkpoint.hash_secret),
                              poisoned.layout.get_address({poisoned.row, 0}), poison.data()));
  // These requests bypass the tenant, whose model knows only its own patterns.
  const auto open_volume = [&] { return *set.call(set.get_controller().open_volume(poisoned.volume.name)); };
  const uint64_t offset = poisoned.layout.strip_block_count * kBlockSize;
  std::shared_ptr<Volume> volume = open_volume();
  set.require_ok(set.call(run_on(volume->get_executor(), volume->write_bytes(offset, poison.get_bytes()))));
  volume.reset();
  set.wait_until_destaged();
  set.restart_controller();
  set.complete_scrub();
  EXPECT_EQ(set.get_status().bad_block_count, 1);
  std::vector<uint8_t> content(kBlockSize);
  volume = open_volume();
  set.require_ok(set.call(run_on(volume->get_executor(), volume->read_bytes(offset, content))));
  EXPECT_TRUE(std::ranges::equal(content, poison.get_bytes()));
}

Task<> ignore_result(Task<Result<DiscardProgress>> task) {
  (co_await task).IgnoreError();
}

Task<Status> discard_and_delete_volume(Controller& controller, std::string name, Duration delay) {
  TaskGroup tasks;
  tasks.spawn(ignore_result(controller.discard_bad_blocks("", 0, DistrustedBlockChoice::kKeep)));
  co_await sleep_for(delay);
  const Status status = co_await controller.delete_volume(name);
  co_await tasks.join();
  co_return status;
}

// Without entries, nothing would reject the rows of the deleted volume in the overlay (V2).
TEST(DiscardIntentTest, NextOwnerOfTheExtentReadsZeros) {
  for (Duration delay{}; delay < 4ms; delay += 200us) {
    SCOPED_TRACE(delay.count());
    PoisonedSet poisoned({3, 2, false});
    TestSet& set = poisoned.set;
    poisoned.lose_data_blocks(1);
    // This closes the tenant's connection.
    set.restart_controller();
    const uint64_t size = poisoned.volume.size;
    set.require_ok(set.call(discard_and_delete_volume(set.get_controller(), poisoned.volume.name, delay)));
    VolumeModel& successor = set.create_volume("successor", size);
    set.require_ok(set.write_blocks(successor, 1));
    for (const bool is_restarted : {false, true}) {
      if (is_restarted) set.restart_controller();
      ASSERT_EQ(set.read_blocks(successor, 0, 4 * poisoned.layout.strip_block_count), Status());
    }
  }
}

}  // namespace
}  // namespace ecvol::simulator
