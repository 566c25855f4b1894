#include "engine/volume/undo_index.h"

#include <gtest/gtest.h>

#include <map>

#include "base/mix_bits.h"

namespace ecvol {
namespace {

TEST(SavedBlocksTest, FindsTheFirstGapAcrossWordsAndChunks) {
  for (const uint64_t gap : {0, 1, 63, 64, 65, 32767, 32768, 32769, 70000}) {
    SavedBlocks saved;
    for (uint64_t block = 0; block < 70100; ++block) {
      if (block != gap) saved.insert_block(block);
    }
    EXPECT_EQ(saved.find_missing_block({0, 80000}), gap);
    EXPECT_EQ(saved.find_missing_block({0, gap / 2}), gap / 2);
    EXPECT_EQ(saved.find_missing_block({gap + 1, 80000}), 70100);
    EXPECT_FALSE(saved.contains(gap));
    EXPECT_TRUE(saved.contains(gap + 1));
  }
}

TEST(ChangedBlocksTest, VisitsExactlyTheBlocksOfARange) {
  const std::vector<uint64_t> blocks = {0, 1, 63, 64, 1023, 1024, 1025, 5000, uint64_t{1} << 20};
  ChangedBlocks changes;
  for (const uint64_t block : blocks) changes.insert_block(block);
  for (const uint64_t begin : blocks) {
    for (const uint64_t end : blocks) {
      if (end < begin) continue;
      std::vector<uint64_t> visited_blocks;
      changes.visit_blocks({begin, end}, [&](uint64_t block) { visited_blocks.push_back(block); });
      EXPECT_EQ(visited_blocks, std::vector(std::ranges::find(blocks, begin), std::ranges::find(blocks, end)));
    }
  }
  EXPECT_LT(changes.get_memory_size(), kKiB);
}

TEST(UndoIndexTest, KeepsTheFirstEntryOfEachBlock) {
  constexpr uint64_t kLargeAddress = (uint64_t{1} << 52) - 1;
  constexpr uint64_t kLargeBlock = (uint64_t{1} << 40) + 1023;
  UndoIndex index;
  index.insert_entry(kLargeBlock, {UndoKind::kCopy, kLargeAddress});
  index.insert_entry(1024, {UndoKind::kLost});
  index.insert_entry(1023, {UndoKind::kZero});
  for (const uint64_t block : {uint64_t{1023}, uint64_t{1024}, kLargeBlock})
    index.insert_entry(block, {UndoKind::kCopy, 5});
  EXPECT_EQ(index.find_entry(kLargeBlock).value().address, kLargeAddress);
  EXPECT_EQ(index.find_entry(1024).value().kind, UndoKind::kLost);
  EXPECT_EQ(index.find_entry(1023).value().kind, UndoKind::kZero);
  for (const uint64_t block : {0, 1022, 1025, 2047}) EXPECT_FALSE(index.find_entry(block)) << block;
  EXPECT_FALSE(index.may_hold_data({0, 1024}));
  EXPECT_TRUE(index.may_hold_data({0, 1025}));
  EXPECT_FALSE(index.may_hold_data({1025, 5000}));
}

TEST(UndoIndexTest, AgreesWithAMapWhenInsertionsAndLookupsAlternate) {
  for (const uint64_t lookup_interval : {1, 7, 3000, 50'000}) {
    UndoIndex index;
    std::map<uint64_t, uint64_t> addresses;
    for (uint64_t address = 1; address <= 50'000; ++address) {
      const uint64_t block = mix_bits(address) % 3000;
      index.insert_entry(block, {UndoKind::kCopy, address});
      addresses.try_emplace(block, address);
      if (address % lookup_interval != 0) continue;
      const uint64_t other_block = mix_bits(~address) % 3000;
      ASSERT_EQ(index.find_entry(other_block).value_or(UndoEntry()).address,
                addresses.contains(other_block) ? addresses.at(other_block) : 0);
    }
    for (const auto& [block, address] : addresses) ASSERT_EQ(index.find_entry(block).value().address, address);
    EXPECT_LT(index.get_memory_size(), 9 * 3072);
  }
}

TEST(KeyBlockTest, DecodesOnlyWithItsId) {
  KeyBlock keys;
  while (!keys.is_full()) keys.append_key({keys.get_key_count() << 30, UndoKind::kZero});
  const Block block = keys.encode_block({1, 2, 3});
  EXPECT_EQ(KeyBlock::decode_block({1, 2, 3}, block).value().get_key(508),
            (UndoKey{uint64_t{508} << 30, UndoKind::kZero}));
  for (const KeyBlockId id : {KeyBlockId{9, 2, 3}, {1, 9, 3}, {1, 2, 9}})
    EXPECT_FALSE(KeyBlock::decode_block(id, block));
  EXPECT_EQ(KeyBlock::decode_block({1, 2, 3}, Block::get_zero_block()).value().get_key_count(), 0);
  block.data()[kBlockSize - sizeof(uint64_t)] = 0;
  EXPECT_FALSE(KeyBlock::decode_block({1, 2, 3}, block));
}

}  // namespace
}  // namespace ecvol
