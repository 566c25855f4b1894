#include "engine/checksum/replicated_row.h"

#include <gtest/gtest.h>

#include "unit/format/example_set.h"

namespace ecvol {
namespace {

constexpr uint64_t kRow = 77;
constexpr WriteVersion kVersion{.term = 5, .serial = 9};

RowBlocks encode_row(const Layout& layout, const ErasureCode& code, WriteVersion write_version, bool has_mark = true) {
  const Block content = make_random_block(write_version.term);
  const LogRecord mark = LogRecord::make_replica_mark();
  if (has_mark) std::memcpy(content.data() + kBlockSize - sizeof(mark), &mark, sizeof(mark));
  RowBlocks blocks;
  while (blocks.size() < layout.data_count) blocks.push_back(Block::copy_from(content.data()));
  return encode_versioned_row(layout, code, kRow, write_version, {}, std::move(blocks));
}

std::optional<RowBlocks> restore_row(const Layout& layout, const ErasureCode& code, uint32_t known_term,
                                     const RowBlocks& blocks, BitMask positions, uint64_t row = kRow) {
  RowEvidence evidence{.row = row, .available = positions};
  for (const uint32_t position : positions) evidence.blocks[position] = blocks[position].data();
  const RowChecksums checksums{
      .check = RowCheck::kWriteVersion, .write_version = {known_term, kVersion.serial}, .is_log_row = true};
  return restore_replicated_row(layout, code, checksums, evidence);
}

TEST(ReplicatedRowTest, EachBlockOfEveryGeometryGivesTheRow) {
  for (uint32_t parity_count = 1; parity_count <= kMaxParityCount; ++parity_count) {
    for (uint32_t data_count = parity_count + 1; data_count + parity_count <= kMaxMemberCount; ++data_count) {
      const Layout layout{.data_count = data_count, .parity_count = parity_count};
      const ErasureCode code(data_count, parity_count);
      const RowBlocks blocks = encode_row(layout, code, kVersion);
      for (const uint32_t position : layout.get_all_members()) {
        const auto restored = restore_row(layout, code, kVersion.term, blocks, BitMask::make_single(position));
        ASSERT_TRUE(restored && std::ranges::equal(*restored, blocks, has_same_content))
            << data_count << "+" << parity_count << " position=" << position;
      }
    }
  }
}

TEST(ReplicatedRowTest, RefusesAWrongBlock) {
  const Layout layout{.data_count = 3, .parity_count = 2};
  const ErasureCode code(3, 2);
  for (const uint32_t position : layout.get_all_members()) {
    const auto can_restore = [&](const RowBlocks& blocks, uint64_t row = kRow) {
      return restore_row(layout, code, kVersion.term, blocks, BitMask::make_single(position), row).has_value();
    };
    EXPECT_FALSE(can_restore(encode_row(layout, code, {4, kVersion.serial})));
    EXPECT_FALSE(can_restore(encode_row(layout, code, {kVersion.term, 8})));
    EXPECT_FALSE(can_restore(encode_row(layout, code, kVersion, /*has_mark=*/false)));
    const RowBlocks blocks = encode_row(layout, code, kVersion);
    EXPECT_FALSE(can_restore(blocks, kRow + 1));
    blocks[position].data()[100] ^= 1;
    EXPECT_FALSE(can_restore(blocks));
  }
}

TEST(ReplicatedRowTest, UnknownTermNeedsTwoBlocksOfTheHighestOne) {
  const Layout layout{.data_count = 3, .parity_count = 2};
  const ErasureCode code(3, 2);
  const RowBlocks current = encode_row(layout, code, kVersion);
  RowBlocks blocks = encode_row(layout, code, {4, kVersion.serial});
  blocks[1] = current[1];
  EXPECT_FALSE(restore_row(layout, code, 0, blocks, layout.get_all_members()));
  blocks[4] = current[4];
  const auto restored = restore_row(layout, code, 0, blocks, layout.get_all_members());
  EXPECT_TRUE(restored && std::ranges::equal(*restored, current, has_same_content));
}

}  // namespace
}  // namespace ecvol
