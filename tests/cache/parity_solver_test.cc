// Enumerates what a crash can leave of an ordered row.
#include "cache/parity_solver.h"

#include <gtest/gtest.h>

#include <cstring>
#include <random>

#include "cache/ordered_destage.h"
#include "cache/records.h"

namespace ecvol {
namespace {

constexpr uint64_t kAllSectors = (1U << kSectorsPerBlock) - 1;

bool are_equal(const Block& first, const Block& second) {
  return first && second && std::memcmp(first.data(), second.data(), kBlockSize) == 0;
}

// The old and the new codeword of one destage, and the intent that recovery finds.
class OrderedRow {
 public:
  OrderedRow(uint32_t data_count, uint32_t parity_count, BitMask changed)
      : layout_{.data_count = data_count,
                .parity_count = parity_count,
                .strip_block_count = 1,
                .extent_stripe_count = 1,
                .extent_count = 1},
        code_(data_count, parity_count) {
    RowUpdate update;
    for (const uint32_t position : layout_.get_all_members()) {
      old_.blocks[position] = make_random_block();
      new_blocks_[position] = Block::copy_from(old_.blocks[position].data());
      if (changed.contains(position)) change_block(new_blocks_[position]);
      if (changed.contains(position) || position >= data_count)
        update.blocks.push_back({position, new_blocks_[position]});
    }
    encode_parity(old_.blocks);
    encode_parity(new_blocks_);
    add_witnesses(layout_, old_, update);
    intent_ = encode_intent(1, {&update, 1}, layout_);
  }

  const RecordContent& get_intent() const { return intent_; }
  const Layout& get_layout() const { return layout_; }

  // Bit s of `new_sectors[j]` says that sector s of parity j is new. A data sector can be new if every parity is.
  StoredBlocks make_stored_blocks(std::array<uint64_t, 2> new_sectors, BitMask missing) {
    const bool is_parity_new = new_sectors[0] == kAllSectors && new_sectors[layout_.parity_count - 1] == kAllSectors;
    StoredBlocks stored;
    for (const uint32_t position : layout_.get_all_members() - missing) {
      uint64_t sectors = is_parity_new ? random_() & kAllSectors : 0;
      if (position >= layout_.data_count) sectors = new_sectors[position - layout_.data_count];
      stored[position] = Block::copy_from(old_.blocks[position].data());
      for (const uint32_t sector : BitMask{sectors}) {
        const uint64_t offset = sector * kAtomicSectorSize;
        std::memcpy(stored[position].data() + offset, new_blocks_[position].data() + offset, kAtomicSectorSize);
      }
    }
    return stored;
  }

  // Also checks that every block of the result is the new one, and that a solved row has all of them.
  SolverOutcome solve_row(const StoredBlocks& stored) const {
    RowUpdate update = decode_intent(intent_, layout_)->rows.at(0);
    for (auto& [position, block] : update.blocks) {
      if (position < layout_.data_count) block = new_blocks_[position];
    }
    const SolverOutcome outcome = solve_parity(layout_, code_, stored, update);
    for (const auto& [position, block] : update.blocks) {
      if (block || outcome == SolverOutcome::kSolved) EXPECT_TRUE(are_equal(block, new_blocks_[position]));
    }
    return outcome;
  }

 private:
  Block make_random_block() {
    Block block = Block::allocate();
    for (uint8_t& byte : block.get_bytes()) byte = random_();
    return block;
  }

  // The last sector is unchanged, and each other one changes in a single byte.
  void change_block(const Block& block) {
    for (uint32_t sector = 0; sector + 1 < kSectorsPerBlock; ++sector)
      block.data()[sector * kAtomicSectorSize + random_() % kAtomicSectorSize] ^= 1 + random_() % 255;
  }

  void encode_parity(const StoredBlocks& blocks) const {
    CodewordBuffers buffers;
    for (const uint32_t position : layout_.get_all_members()) buffers[position] = blocks[position].data();
    code_.compute_positions(kBlockSize, layout_.get_data_positions(), buffers, layout_.get_parity_positions(), buffers);
  }

  const Layout layout_;
  const ErasureCode code_;
  std::mt19937_64 random_{1};
  RowSnapshot old_;
  StoredBlocks new_blocks_;
  RecordContent intent_;
};

TEST(ParitySolverTest, SolvesEveryMixtureOfSectorsWithUpToPMissingBlocks) {
  for (const auto& [data_count, parity_count] : {std::pair(2U, 1U), {4, 1}, {3, 2}, {6, 2}}) {
    for (uint64_t changed = 1; changed + 1 < 1U << data_count; ++changed) {
      OrderedRow row(data_count, parity_count, BitMask{changed});
      for (BitMask missing; missing.bits < 1U << (data_count + parity_count); ++missing.bits) {
        if (missing.get_count() > parity_count) continue;
        // The first pair has all four combinations of old and new among its sectors.
        for (const std::array<uint64_t, 2> new_sectors : {std::array<uint64_t, 2>{0x55, 0x33},
                                                          {0, 0},
                                                          {0, kAllSectors},
                                                          {kAllSectors, 0},
                                                          {kAllSectors, kAllSectors}}) {
          ASSERT_EQ(row.solve_row(row.make_stored_blocks(new_sectors, missing)), SolverOutcome::kSolved)
              << data_count << "+" << parity_count << " changed=" << changed << " missing=" << missing.bits;
        }
      }
    }
  }
}

TEST(ParitySolverTest, ReportsTooFewBlocks) {
  OrderedRow row(4, 2, BitMask{0b0001});
  EXPECT_EQ(row.solve_row(row.make_stored_blocks({0, 0}, BitMask{0b0111})), SolverOutcome::kTooFewBlocks);
}

TEST(ParitySolverTest, NeverReturnsAParityComputedFromACorruptBlock) {
  OrderedRow row(4, 2, BitMask{0b0001});
  for (const uint32_t corrupt_position : row.get_layout().get_all_members()) {
    for (BitMask missing; missing.bits < 1U << 6; ++missing.bits) {
      if (missing.contains(corrupt_position)) continue;
      const StoredBlocks stored = row.make_stored_blocks({0x55, 0x33}, missing);
      stored[corrupt_position].data()[7] ^= 1;
      const SolverOutcome outcome = row.solve_row(stored);
      if (missing.is_empty()) EXPECT_EQ(outcome, SolverOutcome::kSolved);
      // Recovery waits for unreachable members on this outcome, and p of them may never return.
      if (missing.get_count() <= 2) EXPECT_NE(outcome, SolverOutcome::kTooFewBlocks);
    }
  }
}

TEST(WitnessEncodingTest, RejectsMalformedWitnesses) {
  const OrderedRow row(4, 2, BitMask{0b0001});
  ASSERT_EQ(row.get_intent().payload.size(), 1);
  // The row index, a data position, a position past the row, a repeated position, an offset, and the padding.
  for (const auto& [offset, value] : {std::pair(4, 1), {6, 0}, {6, 6}, {6, 5}, {9, 2}, {100, 1}}) {
    RecordContent intent{row.get_intent().descriptor, {Block::copy_from(row.get_intent().payload[0].data())}};
    intent.payload[0].data()[offset] = value;
    EXPECT_TRUE(absl::IsDataLoss(decode_intent(intent, row.get_layout()).status())) << "offset=" << offset;
  }
}

}  // namespace
}  // namespace ecvol
