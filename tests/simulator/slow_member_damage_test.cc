// A member that is only slow or briefly absent costs no data, although other members have unreadable sectors.
#include <gtest/gtest.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "simulator/test_set.h"
#include "unit/base/known_bug.h"

namespace ecvol::simulator {
namespace {

// Member 0 is dead, and member 1 gets the media errors.
class SlowMemberDamageTest : public testing::Test {
 protected:
  static constexpr uint32_t kDamagedMember = 1;
  static constexpr uint32_t kSlowMember = 2;

  SlowMemberDamageTest() {
    for (uint64_t block = 0; damaged_blocks_.size() < 8; ++block) {
      if (set_.find_home(volume_, block).member_index == kDamagedMember) damaged_blocks_.push_back(block);
    }
  }

  void add_media_errors(bool is_cleared_by_write, ReadFault::Kind kind = ReadFault::Kind::kMediaError) {
    std::vector<uint64_t> disk_blocks;
    disk_blocks.reserve(damaged_blocks_.size());
    for (const uint64_t block : damaged_blocks_) disk_blocks.push_back(set_.find_home(volume_, block).disk_block);
    const ReadFault fault{.kind = kind, .is_cleared_by_write = is_cleared_by_write};
    for (const uint64_t disk_block : disk_blocks) set_.get_disk(kDamagedMember).add_read_fault(disk_block, 1, fault);
  }

  // The slow member's blocks in the damaged rows.
  std::vector<uint64_t> list_neighbor_blocks() {
    std::set<uint64_t> disk_blocks;
    for (const uint64_t block : damaged_blocks_) disk_blocks.insert(set_.find_home(volume_, block).disk_block);
    std::vector<uint64_t> blocks;
    for (uint64_t block = 0; block < damaged_blocks_.back() + 64; ++block) {
      const Home home = set_.find_home(volume_, block);
      if (home.member_index == kSlowMember && disk_blocks.contains(home.disk_block)) blocks.push_back(block);
    }
    return blocks;
  }

  void delay_home_writes() {
    set_.get_disk(kSlowMember).set_delay_function([this](const OperationInfo& operation) {
      return operation.is_write() && set_.is_in_stripe_area(operation) ? 9 * absence_timeout_ / 10 : Duration();
    });
  }

  void write_beside_slow_member(const std::vector<uint64_t>& blocks) {
    ASSERT_FALSE(blocks.empty());
    delay_home_writes();
    for (const uint64_t block : blocks) ASSERT_EQ(set_.write_blocks(volume_, block), Status());
    set_.run_for(10 * absence_timeout_);
    set_.get_disk(kSlowMember).set_delay_function(nullptr);
    set_.run_for(10 * absence_timeout_);
  }

  void write_after_takeover(SimulatedDisk::DelayFunction get_delay) {
    add_media_errors(/*is_cleared_by_write=*/false);
    set_.remove_member(0);
    set_.run_for(4 * absence_timeout_);
    set_.get_disk(kSlowMember).set_delay_function(std::move(get_delay));
    set_.restart_controller();
    set_.wait_until([](const SetStatus& status) { return status.members[kSlowMember].state == MemberState::kAbsent; });
    set_.require_ok(set_.write_blocks(volume_, 0, 64));
    set_.run_for(4 * absence_timeout_);
    set_.get_disk(kSlowMember).set_delay_function(nullptr);
    set_.run_for(40 * absence_timeout_);
    expect_no_loss();
  }

  void expect_no_loss() {
    for (const uint64_t block : damaged_blocks_) EXPECT_EQ(set_.read_blocks(volume_, block), Status()) << block;
    EXPECT_EQ(set_.get_status().members[kSlowMember].state, MemberState::kInSync);
    EXPECT_EQ(set_.get_status().bad_block_count, 0);
  }

  const Duration absence_timeout_ = make_cluster_options(4, 2).engine.absence_timeout;
  TestSet set_{4, 2};
  VolumeModel& volume_ = set_.create_full_volume();
  std::vector<uint64_t> damaged_blocks_;
};

TEST_F(SlowMemberDamageTest, MemberIsKeptBesideBlocksThatNoWriteRepairs) {
  add_media_errors(/*is_cleared_by_write=*/false);
  set_.complete_scrub();
  set_.remove_member(0);
  write_beside_slow_member(list_neighbor_blocks());
  EXPECT_EQ(set_.get_status().counters.at("evictions"), 0);
  expect_no_loss();
}

TEST_F(SlowMemberDamageTest, RestartLosesNoWriteToBlocksThatNoWriteRepairs) {
  add_media_errors(/*is_cleared_by_write=*/false);
  set_.complete_scrub();
  set_.run_for(1s);
  set_.restart_controller();
  set_.wait_for_state(SetState::kHealthy);
  set_.remove_member(0);
  delay_home_writes();
  // Writes of whole rows read no old block, which would find the errors again.
  for (int round = 0; round < 20; ++round) {
    set_.require_ok(set_.write_blocks(volume_, 0, 64));
    set_.run_for(absence_timeout_ / 2);
  }
  set_.get_disk(kSlowMember).set_delay_function(nullptr);
  set_.run_for(40 * absence_timeout_);
  for (const uint64_t block : damaged_blocks_)
    EXPECT_EQ(set_.read_blocks(volume_, block), Status()) << "an acknowledged write is lost";
}

// No read has found the sectors. Writes of whole rows read no old block.
TEST_F(SlowMemberDamageTest, EvictionLosesNoWriteToUnknownBlocksThatNoWriteRepairs) {
  add_media_errors(/*is_cleared_by_write=*/false);
  set_.remove_member(0);
  delay_home_writes();
  for (int round = 0; round < 20; ++round) {
    set_.require_ok(set_.write_blocks(volume_, 0, 64));
    set_.run_for(absence_timeout_ / 2);
  }
  set_.get_disk(kSlowMember).set_delay_function(nullptr);
  set_.run_for(40 * absence_timeout_);
  // That eviction has found more damaged rows than one record holds.
  EXPECT_EQ(set_.get_status().counters.at("evictions"), 1);
  expect_no_loss();
}

// A read of such a sector ends its disk's session, so it shows no media error at first.
TEST_F(SlowMemberDamageTest, EvictionLosesNoWriteToBlocksWhoseReadsEndTheSession) {
  damaged_blocks_.resize(2);
  add_media_errors(/*is_cleared_by_write=*/false, ReadFault::Kind::kIoError);
  set_.remove_member(0);
  delay_home_writes();
  for (int round = 0; round < 20; ++round) {
    set_.require_ok(set_.write_blocks(volume_, 0, 64));
    set_.run_for(absence_timeout_ / 2);
  }
  set_.get_disk(kSlowMember).set_delay_function(nullptr);
  set_.run_for(40 * absence_timeout_);
  EXPECT_GT(set_.get_status().counters.at("evictions"), 0);
  expect_no_loss();
}

// Each further eviction would read those sectors again, while the set needs the sessions of their disk.
TEST_F(SlowMemberDamageTest, MemberIsKeptBesideBlocksWhoseReadsEndTheSession) {
  add_media_errors(/*is_cleared_by_write=*/false, ReadFault::Kind::kIoError);
  set_.remove_member(0);
  delay_home_writes();
  for (int round = 0; round < 20; ++round) {
    EXPECT_EQ(set_.write_blocks(volume_, 0, 64), Status());
    set_.run_for(absence_timeout_ / 2);
  }
  EXPECT_EQ(set_.get_status().counters.at("evictions"), 1);
}

// The same blocks are being read whenever the whole disk is silent, and no read of them follows.
TEST_F(SlowMemberDamageTest, MemberIsEvictedAfterAnotherDiskHasHungRepeatedly) {
  const std::vector<uint64_t> blocks = list_neighbor_blocks();
  for (int round = 0; round < 3; ++round) {
    set_.get_disk(kDamagedMember).hold_requests();
    EXPECT_EQ(set_.read_blocks(volume_, damaged_blocks_.front()), Status());
    set_.run_for(2 * absence_timeout_);
    set_.get_disk(kDamagedMember).release_held_requests();
    set_.run_for(4 * absence_timeout_);
    set_.wait_for_state(SetState::kHealthy);
  }
  set_.remove_member(0);
  write_beside_slow_member(blocks);
  EXPECT_GT(set_.get_status().counters.at("evictions"), 0) << "the slow member is kept";
}

// The new term serves before the slow member has finished its handshake, and knows neither the sectors nor an eviction.
TEST_F(SlowMemberDamageTest, TakeoverLosesNoWriteWhileTheSlowMemberConnects) {
  write_after_takeover([this](const OperationInfo&) { return 9 * absence_timeout_ / 10; });
}

TEST_F(SlowMemberDamageTest, TakeoverLosesNoWriteIfTheSlowMembersHandshakeTimesOut) {
  write_after_takeover([this](const OperationInfo&) { return 3 * absence_timeout_ / 2; });
}

TEST_F(SlowMemberDamageTest, TakeoverLosesNoWriteIfAMemberIsTooSlowToReadItsJournal) {
  const uint64_t first_block = read_superblock(set_.get_disk(1))->layout.get_segment_offset(0) / kBlockSize;
  write_after_takeover([this, first_block, is_slow = false](const OperationInfo& operation) mutable {
    is_slow |= operation.operation == DiskOperation::kRead && operation.first_block >= first_block;
    return is_slow ? 9 * absence_timeout_ / 10 : Duration();
  });
}

TEST_F(SlowMemberDamageTest, OfflineMemberCostsNoWriteToUnknownBlocksThatNoWriteRepairs) {
  add_media_errors(/*is_cleared_by_write=*/false);
  set_.remove_member(0);
  set_.require_ok(set_.call(set_.get_controller().set_disk_offline(kSlowMember)));
  set_.require_ok(set_.write_blocks(volume_, 0, 64));
  set_.run_for(4 * absence_timeout_);
  set_.require_ok(set_.call(set_.get_controller().set_disk_online(kSlowMember, "")));
  set_.run_for(40 * absence_timeout_);
  expect_no_loss();
}

// The zeroing of the freed extents takes the rows' last spare block before the writes arrive.
TEST_F(SlowMemberDamageTest, OfflineMemberCostsNoWriteAfterATrim) {
  expect_known_bug("an acknowledged write is lost", [&] {
    const uint64_t block_count = volume_.size / kBlockSize;
    add_media_errors(/*is_cleared_by_write=*/false);
    set_.remove_member(0);
    set_.require_ok(set_.call(set_.get_controller().set_disk_offline(kSlowMember)));
    const auto trim = set_.start_request(volume_, {RequestType::kWriteZeroes, 0, volume_.size});
    ASSERT_TRUE(set_.get_scheduler().run_until([&] { return trim->has_value(); }, 10s));
    ASSERT_EQ(*trim, Status());
    set_.run_for(10 * absence_timeout_);
    for (uint64_t block = 0; block < block_count; block += 64)
      ASSERT_EQ(set_.write_blocks(volume_, block, std::min<uint64_t>(64, block_count - block)), Status());
    set_.run_for(4 * absence_timeout_);
    set_.require_ok(set_.call(set_.get_controller().set_disk_online(kSlowMember, "")));
    set_.run_for(40 * absence_timeout_);
    for (uint64_t block = 0; block < block_count; ++block)
      ASSERT_EQ(set_.read_blocks(volume_, block), Status()) << "an acknowledged write is lost";
  });
}

TEST_F(SlowMemberDamageTest, OfflineMemberFailsNoWriteBesideBlocksWhoseReadsEndTheSession) {
  for (uint64_t block = damaged_blocks_.back() + 1; damaged_blocks_.size() < 16; ++block) {
    if (set_.find_home(volume_, block).member_index == kDamagedMember) damaged_blocks_.push_back(block);
  }
  add_media_errors(/*is_cleared_by_write=*/false, ReadFault::Kind::kIoError);
  set_.remove_member(0);
  set_.require_ok(set_.call(set_.get_controller().set_disk_offline(kSlowMember)));
  expect_known_bug("timeout while waiting for the journal.*a write has failed", [this] {
    for (int round = 0; round < 20; ++round) {
      ASSERT_EQ(set_.write_blocks(volume_, 0, 64), Status()) << "a write has failed";
      set_.run_for(absence_timeout_ / 2);
    }
  });
}

// The disk of the hung member can be opened, so each omission waits for a read of its row.
TEST(HungMemberTest, TakeoverWithoutRedundancyKeepsWriting) {
  TestSet set(4, 2);
  VolumeModel& volume = set.create_full_volume();
  const Duration absence_timeout = set.get_cluster().get_options().engine.absence_timeout;
  set.remove_member(0);
  set.get_disk(1).hold_requests();
  set.restart_controller();
  const TimePoint start_time = set.get_scheduler().get_time();
  for (uint64_t block = 0; block < 448; block += 64) set.require_ok(set.write_blocks(volume, block, 64));
  set.wait_until_destaged();
  EXPECT_LT(set.get_scheduler().get_time() - start_time, 2 * absence_timeout);
  set.verify_volumes();
}

// The clone's reservation is an extent of the deleted volume, which cannot be zeroed while one of its rows is held.
TEST(HeldRowTest, WriteThatNeedsTheExtentOfAHeldRowEndsInTime) {
  TestSet set(3, 1);
  VolumeModel& template_volume = set.create_volume("template", kBlockSize);
  set.fill_volume(template_volume);
  set.require_ok(set.freeze_volume(template_volume));
  VolumeModel& volume = set.create_full_volume();
  const Home home = set.find_home(volume, 0);
  set.get_disk(home.member_index).add_read_fault(home.disk_block, 1, {.is_cleared_by_write = false});
  set.complete_scrub();
  set.remove_member((home.member_index + 1) % 4);
  set.require_ok(set.write_blocks(volume, 0, 48));
  set.run_for(1s);
  set.require_ok(set.delete_volume(volume));
  const auto write =
      set.start_request(set.clone_volume(template_volume, "clone"), {RequestType::kWrite, 0, kBlockSize});
  EXPECT_TRUE(set.get_scheduler().run_until([&] { return write->has_value(); }, set.get_cluster().get_reply_bound()));
}

// Member 1 is offline, and member 2 has a limited rate of home writes. With `has_held_rows`, member 3 has two
// unreadable sectors among the first 48 blocks, which the counted writes do not touch.
uint64_t count_failed_writes_beside_slow_disk(bool has_held_rows) {
  constexpr Duration kBlockWriteDuration = 4ms;
  TestSet set(3, 1);
  VolumeModel& volume = set.create_full_volume();
  std::vector<uint64_t> disk_blocks;
  for (uint64_t block = 0; has_held_rows && disk_blocks.size() < 2; ++block) {
    if (const Home home = set.find_home(volume, block); home.member_index == 3) disk_blocks.push_back(home.disk_block);
  }
  for (const uint64_t block : disk_blocks) set.get_disk(3).add_read_fault(block, 1, {.is_cleared_by_write = false});
  set.require_ok(set.call(set.get_controller().set_disk_offline(1)));
  set.require_ok(set.write_blocks(volume, 0, 48));
  set.run_for(1s);
  set.get_disk(2).set_delay_function([&, idle_time = TimePoint()](const OperationInfo& operation) mutable {
    if (!operation.is_write() || !set.is_in_stripe_area(operation)) return Duration();
    const TimePoint now = set.get_scheduler().get_time();
    idle_time = std::max(idle_time, now) + static_cast<int64_t>(operation.block_count) * kBlockWriteDuration;
    return Duration(idle_time - now);
  });
  uint64_t failure_count = 0;
  for (uint64_t round = 0; round < 16; ++round) {
    std::vector<std::shared_ptr<std::optional<Status>>> results;
    for (uint64_t index = 0; index < 4; ++index) {
      const uint64_t first_block = 48 * (1 + (4 * round + index) % (volume.size / kBlockSize / 48 - 1));
      results.push_back(set.start_request(volume, {RequestType::kWrite, first_block * kBlockSize, 48 * kBlockSize}));
    }
    for (const auto& result : results) {
      ECVOL_CHECK(set.get_scheduler().run_until([&] { return result->has_value(); }, 60s));
      if (!(*result)->ok()) ++failure_count;
    }
  }
  set.get_disk(2).set_delay_function(nullptr);
  return failure_count;
}

TEST(HeldRowTest, SlowDiskOnlyDelaysWritesToOtherRows) {
  ASSERT_EQ(count_failed_writes_beside_slow_disk(/*has_held_rows=*/false), 0);
  expect_known_bug("writes to other rows have failed", [] {
    EXPECT_EQ(count_failed_writes_beside_slow_disk(/*has_held_rows=*/true), 0) << "writes to other rows have failed";
  });
}

// The slow member has the row's only parity, which a destage would omit before the home writer gets it.
TEST(SlowParityMemberTest, EvictionDelaysNoWriteAndLosesNoneToABlockThatNoWriteRepairs) {
  for (const bool is_defect_known : {false, true}) {
    SCOPED_TRACE(is_defect_known);
    TestSet set(3, 1);
    VolumeModel& volume = set.create_full_volume();
    const Duration absence_timeout = set.get_cluster().get_options().engine.absence_timeout;
    const Layout layout = read_superblock(set.get_disk(0))->layout;
    const Home home = set.find_home(volume, 0);
    const uint64_t row = home.disk_block - layout.get_row_offset(0) / kBlockSize;
    const uint32_t slow_member = layout.get_member(row, layout.data_count);
    set.get_disk(home.member_index).add_read_fault(home.disk_block, 1, {.is_cleared_by_write = false});
    if (is_defect_known) set.complete_scrub();
    set.get_disk(slow_member).set_delay_function([&](const OperationInfo& operation) {
      return operation.is_write() && set.is_in_stripe_area(operation) ? 9 * absence_timeout / 10 : Duration();
    });
    for (uint64_t block = 64; set.get_status().counters.at("evictions") == 0; block += 8) {
      ASSERT_LT(block, 512) << "the slow member is kept";
      set.require_ok(set.write_blocks(volume, block, 8));
      set.run_for(absence_timeout / 8);
    }
    set.run_for(absence_timeout / 4);
    ASSERT_EQ(set.write_blocks(volume, 0), Status());
    set.start_load();
    set.run_for(10 * absence_timeout);
    EXPECT_EQ(set.stop_load().error_count, 0);
    set.get_disk(slow_member).set_delay_function(nullptr);
    set.run_for(40 * absence_timeout);
    set.verify_volumes();
  }
}

TEST_F(SlowMemberDamageTest, MemberIsEvictedBesideDefectsInDifferentRows) {
  const std::vector<uint64_t> blocks = list_neighbor_blocks();
  const uint64_t disk_block = set_.find_home(volume_, 256).disk_block;
  set_.get_disk(0).add_read_fault(disk_block, 1, {.is_cleared_by_write = false});
  set_.get_disk(kDamagedMember).add_read_fault(disk_block + 1, 1, {.is_cleared_by_write = false});
  set_.complete_scrub();
  write_beside_slow_member(blocks);
  EXPECT_GT(set_.get_status().counters.at("evictions"), 0) << "the slow member is kept";
}

TEST_F(SlowMemberDamageTest, EvictionVerifiesTheRowsOfQueuedWrites) {
  // The search reads the blocks, which would find the errors.
  const std::vector<uint64_t> blocks = list_neighbor_blocks();
  add_media_errors(/*is_cleared_by_write=*/true);
  set_.remove_member(0);
  write_beside_slow_member(blocks);
  EXPECT_GT(set_.get_status().counters.at("evictions"), 0);
  expect_no_loss();
}

// In some runs one of the members is evicted just before both are absent, and the others' journals are full by then.
TEST(EvictionVerificationTest, StopsNoWriteIfAFullJournalHoldsItsRows) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    TestSet set(4, 2, seed);
    VolumeModel& volume = set.create_full_volume();
    set.run_for(1s);
    for (const uint32_t member : {3, 4}) set.get_disk(member).set_link_state(set.get_node().host, LinkState::kCutOff);
    set.start_load();
    set.run_for(300ms);
    const auto write = set.start_request(volume, {RequestType::kWrite, 0, kBlockSize});
    ECVOL_CHECK(set.get_scheduler().run_until([&] { return write->has_value(); }, 1s), seed);
    EXPECT_EQ(set.stop_load().error_count, 0) << "seed=" << seed;
  }
}

TEST_F(SlowMemberDamageTest, BlocksThatNoWriteRepairsKeepTheQueuedWritesOfAnAbsentMember) {
  add_media_errors(/*is_cleared_by_write=*/false);
  set_.complete_scrub();
  // Neither a repair nor a tenant's write proves that a sector is readable.
  for (const uint64_t block : damaged_blocks_) ASSERT_EQ(set_.write_blocks(volume_, block), Status());
  set_.wait_until_destaged();
  const std::vector<uint64_t> blocks = list_neighbor_blocks();
  set_.remove_member(0);
  delay_home_writes();
  for (const uint64_t block : blocks) ASSERT_EQ(set_.write_blocks(volume_, block), Status());
  set_.run_for(absence_timeout_ / 2);
  set_.remove_member(kSlowMember);
  set_.run_for(4 * absence_timeout_);
  set_.get_disk(kSlowMember).set_delay_function(nullptr);
  set_.get_disk(kSlowMember).power_on();
  set_.run_for(20 * absence_timeout_);
  expect_no_loss();
}

TEST_F(SlowMemberDamageTest, ScrubCountsOnlyBlocksThatAreReadableAgainAsRepaired) {
  add_media_errors(/*is_cleared_by_write=*/false);
  set_.complete_scrub();
  EXPECT_EQ(set_.get_status().scrub.repaired_block_count, 0);
  EXPECT_EQ(set_.get_status().scrub.corrupt_row_count, damaged_blocks_.size());
  set_.get_disk(kDamagedMember).clear_read_faults();
  add_media_errors(/*is_cleared_by_write=*/true);
  set_.complete_scrub();
  EXPECT_EQ(set_.get_status().scrub.repaired_block_count, damaged_blocks_.size());
  EXPECT_EQ(set_.get_status().scrub.corrupt_row_count, 0);
}

TEST_F(SlowMemberDamageTest, MemberWithBlocksThatNoWriteRepairsIsFailing) {
  add_media_errors(/*is_cleared_by_write=*/false);
  set_.complete_scrub();
  EXPECT_EQ(set_.get_status().tolerated_failure_count, 1);
  EXPECT_NE(set_.get_status().members[kDamagedMember].failure_symptom, "");
}

TEST_F(SlowMemberDamageTest, ScrubCountsNoRepairThatItsDiskHasLost) {
  SimulatedDisk& disk = set_.get_disk(kDamagedMember);
  std::vector<uint64_t> disk_blocks;
  disk_blocks.reserve(damaged_blocks_.size());
  for (const uint64_t block : damaged_blocks_) disk_blocks.push_back(set_.find_home(volume_, block).disk_block);
  for (const uint64_t disk_block : disk_blocks) disk.get_media().flip_bits(disk_block);
  disk.set_write_fault_function([&](const OperationInfo&, uint64_t disk_block) {
    const bool is_lost = disk_block == disk_blocks[2] || disk_block == disk_blocks[5];
    return is_lost ? WriteFault{WriteFault::Kind::kLost} : WriteFault{};
  });
  set_.complete_scrub();
  disk.set_write_fault_function(nullptr);
  EXPECT_EQ(set_.get_status().scrub.repaired_block_count, damaged_blocks_.size() - 2);
  EXPECT_EQ(set_.get_status().scrub.corrupt_row_count, 2);
}

TEST_F(SlowMemberDamageTest, ScrubSucceedsWhenTheErrorsHaveEnded) {
  add_media_errors(/*is_cleared_by_write=*/false);
  set_.complete_scrub();
  set_.run_for(40 * absence_timeout_);
  set_.get_disk(kDamagedMember).clear_read_faults();
  set_.complete_scrub();
  EXPECT_EQ(set_.get_status().scrub.corrupt_row_count, 0);
}

}  // namespace
}  // namespace ecvol::simulator
