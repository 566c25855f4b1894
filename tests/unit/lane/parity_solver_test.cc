#include "engine/lane/parity_solver.h"

#include <gtest/gtest.h>

#include "tools/test_data/self_checking_block.h"
#include "unit/format/example_set.h"

namespace ecvol {
namespace {

using Codeword = std::array<Block, kMaxMemberCount>;

// One read-modify-write of a row, and the states in which a crash can leave it.
class TornRow {
 public:
  TornRow(uint32_t data_count, uint32_t parity_count, BitMask changed)
      : layout(make_layout(data_count, parity_count)), code_(data_count, parity_count), changed_(changed) {
    for (const uint32_t position : layout.get_data_positions()) {
      new_blocks[position] = old_blocks[position] = make_random_block(position);
      if (!changed.contains(position)) continue;
      new_blocks[position] = make_random_block(100 + position);
      // One sector stays the same, and another changes in its last bit only.
      std::memcpy(new_blocks[position].data(), old_blocks[position].data(), 2 * kWitnessedSectorSize);
      new_blocks[position].data()[kWitnessedSectorSize - 1] ^= 0x80;
    }
    encode_rows();
  }

  void encode_rows() {
    for (Codeword* blocks : {&old_blocks, &new_blocks}) {
      CodewordBuffers buffers;
      for (const uint32_t position : layout.get_parity_positions()) (*blocks)[position] = Block::allocate();
      for (const uint32_t position : layout.get_all_members()) buffers[position] = (*blocks)[position].data();
      code_.compute_positions(kBlockSize, layout.get_data_positions(), buffers, layout.get_parity_positions(), buffers);
    }
  }

  // Each sector of `torn` is old or new at random. The blocks of `written` are new, and the others old.
  Codeword make_stored_blocks(BitMask written, BitMask torn) {
    Codeword stored;
    for (const uint32_t position : layout.get_all_members()) {
      stored[position] = Block::copy_from((written.contains(position) ? new_blocks : old_blocks)[position].data());
      for (size_t offset = 0; torn.contains(position) && offset < kBlockSize; offset += kWitnessedSectorSize) {
        const Block& source = (generator_() % 2 == 0 ? new_blocks : old_blocks)[position];
        std::memcpy(stored[position].data() + offset, source.data() + offset, kWitnessedSectorSize);
      }
    }
    return stored;
  }

  struct Solution {
    BitMask right_parities;
    uint32_t read_count = 0;
  };
  // Fails the test if a result is wrong.
  Solution solve_parities(const Codeword& stored, BitMask missing) const {
    WitnessedRow row{.update = {.witnessed_parities = layout.get_parity_positions()}, .changed = changed_};
    for (const uint32_t position : changed_) row.update.blocks.push_back({position, new_blocks[position]});
    for (const uint32_t position : layout.get_parity_positions()) {
      row.update.blocks.push_back({position, {}});
      ParityWitness& witness = row.witnesses[position - layout.data_count];
      witness = compute_witness(hash_, old_blocks[position].data(), new_blocks[position].data());
      witness.has_crc = has_crc_witnesses;
      if (has_crc_witnesses) witness.checksum = compute_crc32c(new_blocks[position].get_bytes());
    }
    ParitySolver solver(layout, code_, hash_, row);
    Solution solution;
    for (BitMask reads; !(reads = solver.choose_reads(layout.get_all_members() - missing)).is_empty();) {
      for (const uint32_t position : reads) solver.add_stored_block(position, stored[position]);
      solution.read_count += reads.get_count();
      solver.solve_parities();
    }
    for (const auto& [position, block] : row.update.blocks) {
      if (position < layout.data_count || !block) continue;
      EXPECT_TRUE(has_same_content(block, new_blocks[position])) << position;
      solution.right_parities.insert(position);
    }
    return solution;
  }

  const Layout layout;
  Codeword old_blocks;
  Codeword new_blocks;
  bool has_crc_witnesses = false;

 private:
  const ErasureCode code_;
  const KeyedHash hash_;
  const BitMask changed_;
  std::mt19937 generator_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
};

// Each set of at most p members is missing or corrupt, in each division of that set.
void expect_solutions(TornRow& row, BitMask written, BitMask torn) {
  const Layout& layout = row.layout;
  for (BitMask lost; lost.bits <= layout.get_all_members().bits; ++lost.bits) {
    for (BitMask missing = lost; lost.get_count() <= layout.parity_count; missing = BitMask{missing.bits - 1} & lost) {
      Codeword stored = row.make_stored_blocks(written, torn);
      for (const uint32_t position : lost - missing) stored[position] = make_random_block(200 + position);
      ASSERT_EQ(row.solve_parities(stored, missing).right_parities, layout.get_parity_positions())
          << "written=" << written.bits << " torn=" << torn.bits << " lost=" << lost.bits
          << " missing=" << missing.bits;
      if (missing.is_empty()) break;
    }
  }
}

TEST(ParitySolverTest, SolvesEveryCrashStateWithAnyPLosses) {
  for (const auto& [data_count, parity_count] : {std::pair{2U, 1U}, {4U, 1U}, {3U, 2U}, {5U, 2U}}) {
    for (BitMask changed{1}; changed != BitMask::make_prefix(data_count); ++changed.bits) {
      SCOPED_TRACE(fmt::format("{}+{} changed={}", data_count, parity_count, changed.bits));
      TornRow row(data_count, parity_count, changed);
      const BitMask parities = row.layout.get_parity_positions();
      expect_solutions(row, {}, {});
      expect_solutions(row, {}, parities);
      expect_solutions(row, parities.take_lowest(1), {});
      expect_solutions(row, parities, changed);
    }
  }
}

TEST(ParitySolverTest, SolvesTornParityOfAWideRow) {
  TornRow row(10, 2, {0b100100});
  expect_solutions(row, {}, row.layout.get_parity_positions());
}

TEST(ParitySolverTest, ReadsOnlyWhatItNeeds) {
  TornRow row(10, 2, {0b100});
  const BitMask parities = row.layout.get_parity_positions();
  EXPECT_EQ(row.solve_parities(row.make_stored_blocks(parities, {}), {0b11}).read_count, 2);
  EXPECT_EQ(row.solve_parities(row.make_stored_blocks({}, parities), {0b11}).read_count, 3);
}

TEST(ParitySolverTest, ParityThatMissedItsWriteIsOneLoss) {
  TornRow row(4, 2, {0b1});
  EXPECT_EQ(row.solve_parities(row.make_stored_blocks({0b100001}, {}), {0b10}).right_parities.get_count(), 2);
}

TEST(ParitySolverTest, GivesNoParityBeyondPLosses) {
  TornRow row(4, 2, {0b1});
  Codeword stored = row.make_stored_blocks({}, {});
  stored[2] = make_random_block(200);
  EXPECT_TRUE(row.solve_parities(stored, {0b11}).right_parities.is_empty());
}

// In a 3+2 row, the first parity changes by exactly the change of position 2.
TEST(ParitySolverTest, TellsOldFromNewParityWithTheSameCrc) {
  TornRow row(3, 2, {0b100});
  row.has_crc_witnesses = true;
  for (const Codeword* blocks : {&row.old_blocks, &row.new_blocks})
    make_self_checking((*blocks)[2].get_bytes(), SelfCheckingLayout::kWholeBlock);
  row.encode_rows();
  ASSERT_EQ(compute_crc32c(row.old_blocks[3].get_bytes()), compute_crc32c(row.new_blocks[3].get_bytes()));
  expect_solutions(row, {}, {});
}

// For odd k, the first parity has the factor 1 for position k - 1. A read-modify-write that is repeated with a stale
// version of that block gives a wrong parity with the right CRC.
TEST(ParitySolverTest, StaleSelfCheckingBlockIsOneLossForOddK) {
  for (const uint32_t data_count : {3, 5, 9}) {
    const uint32_t position = data_count - 1;
    TornRow row(data_count, 2, BitMask::make_single(position));
    make_self_checking(row.old_blocks[position].get_bytes(), SelfCheckingLayout::kWholeBlock);
    row.encode_rows();
    const Codeword stored = row.make_stored_blocks({}, {});
    stored[position].data()[kBlockSize - 100] ^= 1;
    make_self_checking(stored[position].get_bytes(), SelfCheckingLayout::kWholeBlock);
    EXPECT_EQ(row.solve_parities(stored, {}).right_parities, row.layout.get_parity_positions()) << data_count;
  }
}

}  // namespace
}  // namespace ecvol
