// The surviving records of a half-written row decode its blocks on dead members, although one record is lost (J16).
#include <gtest/gtest.h>

#include "engine/format/erasure_code.h"
#include "simulator/journal_region.h"

namespace ecvol::simulator {
namespace {

class HalfWrittenRowTest : public testing::Test {
 protected:
  explicit HalfWrittenRowTest(uint32_t parity_count = 2) : set(4, parity_count) {}

  // The volume's block at the data `position` of the row.
  uint64_t get_block(uint32_t position) const { return uint64_t{position} * layout.strip_block_count; }
  uint32_t get_member(uint32_t position) const { return (home.member_index + position) % layout.get_member_count(); }

  // Writes the first `changed_count` data blocks in one record each. One destage follows, whose home writes do not
  // reach `old_positions`. With `writes_next_row`, a record for another row precedes that destage.
  void crash_during_destage(uint32_t changed_count, const std::vector<uint32_t>& old_positions,
                            bool writes_next_row = false) {
    for (const uint32_t position : old_positions) {
      set.get_disk(get_member(position)).set_delay_function([this](const OperationInfo& operation) {
        return operation.is_write() && operation.first_block == home.disk_block ? 1min : 0min;
      });
    }
    for (uint32_t position = 0; position < changed_count; ++position)
      set.require_ok(set.write_blocks(volume, get_block(position)));
    if (writes_next_row) set.require_ok(set.write_blocks(volume, 1));
    set.run_for(30ms);
    set.crash_controller();
    set.set_delay_function(nullptr);
    for (const uint32_t position : old_positions) set.get_disk(get_member(position)).discard_pending_writes();
  }

  void corrupt_first_record(bool is_intent, uint64_t skipped_count = 0) {
    const std::vector<JournalState> journals = read_superblock(set.get_disk(0))->checkpoint.journals;
    for (const uint32_t member : layout.get_all_members()) {
      for (const StoredFragment& fragment : list_member_fragments(set, member)) {
        const RecordHeader& record = fragment.header.records.front();
        if ((record.journal % 2 == 1) == is_intent && record.sequence == journals[record.journal].tail + skipped_count)
          set.get_disk(member).get_media().flip_bits(fragment.header_block + 1);
      }
    }
  }

  Block copy_stored_block(uint32_t position) {
    return Block::copy_from(get_content(set.get_disk(get_member(position)).get_media().get_block(home.disk_block)));
  }

  // Stores at position 0 the value that the first parity encodes.
  void store_decoded_first_block() {
    std::vector<Block> blocks;
    CodewordBuffers buffers{};
    for (const uint32_t position : layout.get_all_members())
      buffers[position] = blocks.emplace_back(copy_stored_block(position)).data();
    const BitMask target = BitMask::make_prefix(1);
    ErasureCode(layout.data_count, layout.parity_count)
        .compute_positions(kBlockSize, BitMask::make_prefix(layout.data_count + 1) - target, buffers, target, buffers);
    set.get_disk(get_member(0)).get_media().overwrite_block(home.disk_block, blocks.front());
  }

  // Crashes in a destage of block 0 that has written only the `new_sectors` of each parity, and the data
  // only with `has_new_data`.
  void crash_with_torn_parities(const std::vector<BitMask>& new_sectors, bool has_new_data = false) {
    std::vector<Block> parities;
    for (const uint32_t position : layout.get_parity_positions()) parities.push_back(copy_stored_block(position));
    crash_during_destage(/*changed_count=*/1, /*old_positions=*/{0});
    if (has_new_data) store_decoded_first_block();
    for (uint32_t index = 0; index < layout.parity_count; ++index) {
      const Block new_parity = copy_stored_block(layout.data_count + index);
      for (const size_t sector : new_sectors.at(index))
        std::copy_n(new_parity.data() + sector * 512, 512, parities[index].data() + sector * 512);
      set.get_disk(get_member(layout.data_count + index)).get_media().overwrite_block(home.disk_block, parities[index]);
    }
    corrupt_first_record(/*is_intent=*/true);
  }

  Status accept_loss_without(const std::vector<uint32_t>& dead_positions) {
    for (const uint32_t position : dead_positions) set.get_disk(get_member(position)).power_off();
    set.start_controller();
    set.wait_until([](const SetStatus& status) { return status.reason.find("ecvol recover") != std::string::npos; });
    return set.call(set.get_controller().accept_journal_loss());
  }

  void recover_without(const std::vector<uint32_t>& dead_positions) {
    set.require_ok(accept_loss_without(dead_positions));
    set.wait_until(is_serving);
  }

  // Only the block at position 0 may be lost.
  void verify_recovery_without(const std::vector<uint32_t>& dead_positions) {
    recover_without(dead_positions);
    for (const uint32_t position : {1, 2, 3})
      ASSERT_EQ(set.read_blocks(volume, get_block(position)), Status()) << "position " << position;
    set.crash_and_discard_caches();
    set.restart_controller();
    for (const uint32_t position : dead_positions) set.replace_member(get_member(position));
    set.wait_for_state(SetState::kHealthy);
    set.require_ok(set.write_blocks(volume, get_block(0)));
    set.wait_until_destaged();
    set.verify_set();
  }

  TestSet set;
  VolumeModel& volume = set.create_full_volume();
  const Home home = set.find_home(volume, 0);
  const Layout layout = read_superblock(set.get_disk(0))->layout;
};

TEST_F(HalfWrittenRowTest, SurvivingDataRecordDecodesADeadMember) {
  crash_during_destage(/*changed_count=*/2, /*old_positions=*/{0, 1});
  corrupt_first_record(/*is_intent=*/false);
  verify_recovery_without({3});
}

TEST_F(HalfWrittenRowTest, RecordBeforeALostOneDecodesTwoDeadMembers) {
  crash_during_destage(/*changed_count=*/1, /*old_positions=*/{0}, /*writes_next_row=*/true);
  corrupt_first_record(/*is_intent=*/false, /*skipped_count=*/1);
  recover_without({2, 3});
  for (const uint32_t position : {2, 3})
    EXPECT_EQ(set.read_blocks(volume, get_block(position)), Status()) << "position " << position;
}

TEST_F(HalfWrittenRowTest, ParityOfTheIntentDecodesADeadMember) {
  crash_during_destage(/*changed_count=*/3, /*old_positions=*/{0, 1, 4});
  corrupt_first_record(/*is_intent=*/false);
  verify_recovery_without({3});
}

TEST_F(HalfWrittenRowTest, ParityOfTheIntentReplacesThatOfADeadMember) {
  crash_during_destage(/*changed_count=*/3, /*old_positions=*/{0, 1, 4});
  corrupt_first_record(/*is_intent=*/false);
  verify_recovery_without({3, 5});
}

TEST_F(HalfWrittenRowTest, DataOfALostIntentDecodesTwoDeadMembers) {
  crash_during_destage(/*changed_count=*/1, /*old_positions=*/{0});
  corrupt_first_record(/*is_intent=*/true);
  verify_recovery_without({2, 3});
}

TEST_F(HalfWrittenRowTest, DataOfALostIntentDecodesFromAnOldAndANewParity) {
  crash_during_destage(/*changed_count=*/1, /*old_positions=*/{5});
  corrupt_first_record(/*is_intent=*/true);
  verify_recovery_without({2, 3});
}

TEST_F(HalfWrittenRowTest, DataOfALostIntentDecodesFromATornParity) {
  crash_with_torn_parities({BitMask{0b1111'1111}, BitMask{0b0001'1001}});
  verify_recovery_without({2, 3});
}

TEST_F(HalfWrittenRowTest, TwoTornParitiesDecodeADeadMember) {
  crash_with_torn_parities({BitMask{0b1010'0011}, BitMask{0b0001'1001}});
  verify_recovery_without({3});
}

// The limit in docs/promises.md: one entry cannot check all the candidates.
TEST_F(HalfWrittenRowTest, TwoTornParitiesBesideNewDataFailADeadMembersBlockUntilItReturns) {
  crash_with_torn_parities({BitMask{0b1010'0011}, BitMask{0b0001'1001}}, /*has_new_data=*/true);
  recover_without({3});
  EXPECT_FALSE(set.read_blocks(volume, get_block(3)).ok());
  set.run_for(5s);
  set.get_disk(get_member(3)).power_on();
  set.run_for(1s);
  for (const uint32_t position : {1, 2, 3}) EXPECT_EQ(set.read_blocks(volume, get_block(position)), Status());
}

TEST_F(HalfWrittenRowTest, TwoTornParitiesDecodeTwoDeadMembers) {
  crash_with_torn_parities({BitMask{0b1010'0011}, BitMask{0b0001'1001}});
  verify_recovery_without({2, 3});
}

TEST_F(HalfWrittenRowTest, CrashBetweenTheParityWritesOfTheRepairLosesNoBlock) {
  crash_with_torn_parities({BitMask{0b1010'0011}, BitMask{0b0001'1001}});
  SimulatedDisk& disk = set.get_disk(get_member(5));
  disk.set_delay_function([this](const OperationInfo& operation) {
    if (!operation.is_write() || operation.first_block != home.disk_block) return 0min;
    set.get_scheduler().schedule_event(20ms, [this] { set.crash_controller(); });
    return 1min;
  });
  ASSERT_TRUE(absl::IsAborted(accept_loss_without({2, 3})));
  disk.set_delay_function(nullptr);
  disk.discard_pending_writes();
  verify_recovery_without({2, 3});
}

class TripleParityRowTest : public HalfWrittenRowTest {
 protected:
  TripleParityRowTest() : HalfWrittenRowTest(/*parity_count=*/3) {}
};

TEST_F(TripleParityRowTest, ThreeTornParitiesDecodeTwoDeadMembers) {
  crash_with_torn_parities({BitMask{0b1010'0011}, BitMask{0b0001'1001}, BitMask{0b0110'1101}});
  verify_recovery_without({2, 3});
}

TEST_F(HalfWrittenRowTest, ReturningMemberGetsTheRewrittenParity) {
  crash_during_destage(/*changed_count=*/3, /*old_positions=*/{0, 1, 4});
  corrupt_first_record(/*is_intent=*/false);
  recover_without({3, 5});
  ASSERT_EQ(set.read_blocks(volume, get_block(3)), Status());
  for (const uint32_t position : {3, 5}) set.get_disk(get_member(position)).power_on();
  set.wait_for_state(SetState::kHealthy);
  set.run_for(1s);
  for (const uint32_t position : {3, 4}) set.remove_member(get_member(position));
  EXPECT_EQ(set.read_blocks(volume, get_block(3)), Status());
}

}  // namespace
}  // namespace ecvol::simulator
