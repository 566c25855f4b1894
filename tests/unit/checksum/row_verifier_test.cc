#include "engine/checksum/row_verifier.h"

#include <gtest/gtest.h>

#include "engine/checksum/replicated_row.h"
#include "unit/base/known_bug.h"
#include "unit/format/example_set.h"

namespace ecvol {
namespace {

// A table block's CRC is linear, so a block that is decoded from stale ones can pass it with the current write version.
// On 3+2, two stale parities and block 0 give the old payload of block 1 with a valid new header.
void check_stale_table_blocks(const Layout& layout) {
  constexpr uint64_t kTableRow = 66;
  const ErasureCode code(layout.data_count, layout.parity_count);
  const auto encode_table_row = [&](WriteVersion write_version) {
    RowBlocks blocks;
    for (const uint32_t position : layout.get_data_positions())
      blocks.push_back(make_random_block(write_version.serial * kMaxMemberCount + position));
    return encode_versioned_row(layout, code, kTableRow, write_version, {}, std::move(blocks));
  };
  const RowChecksums checksums{.check = RowCheck::kWriteVersion, .write_version = {4, 35}};
  const RowBlocks current = encode_table_row(checksums.write_version);
  const RowBlocks stale = encode_table_row({4, 19});
  const BitMask all = layout.get_all_members();
  for (BitMask available{1}; available.bits <= all.bits; ++available.bits) {
    for (BitMask outdated; outdated.bits <= all.bits; ++outdated.bits) {
      if (!available.contains_all(outdated)) continue;
      SCOPED_TRACE(testing::Message() << "available=" << available.bits << " outdated=" << outdated.bits);
      RowEvidence evidence{.row = kTableRow, .available = available, .suspect = outdated, .doubtful = outdated};
      for (const uint32_t position : available)
        evidence.blocks[position] = (outdated.contains(position) ? stale : current)[position].data();
      const RowVerdict verdict = verify_row(layout, code, checksums, evidence);
      const BitMask intact = available - outdated;
      const BitMask data = layout.get_data_positions();
      ASSERT_EQ(verdict.known.bits, (intact.get_count() >= layout.data_count ? data : intact & data).bits);
      for (const uint32_t position : verdict.known)
        ASSERT_TRUE(std::ranges::equal(Bytes(verdict.codeword[position], kBlockSize), current[position].get_bytes()));
    }
  }
}

TEST(RowVerifierTest, StaleBlocksOfATableRowNeitherHideNorForgeABlock) {
  for (const auto& [data_count, parity_count] : {std::pair{2U, 1U}, {3U, 2U}, {4U, 2U}, {4U, 3U}}) {
    SCOPED_TRACE(testing::Message() << data_count << "+" << parity_count);
    check_stale_table_blocks({.data_count = data_count, .parity_count = parity_count});
  }
}

// Decoding all 35,960 subsets of such a row takes seconds, on a thread that serves tenants.
class WideRowTest : public testing::Test {
 protected:
  WideRowTest() {
    for (const uint32_t position : layout_.get_all_members()) {
      blocks_.push_back(make_random_block(position));
      evidence_.blocks[position] = blocks_.back().data();
    }
    code_.compute_positions(kBlockSize, layout_.get_data_positions(), evidence_.blocks, layout_.get_parity_positions(),
                            evidence_.blocks);
  }

  RowVerdict verify_corrupt_row(const RowChecksums& checksums, BitMask corrupt) {
    RowEvidence evidence = evidence_;
    for (const uint32_t position : corrupt)
      evidence.blocks[position] = blocks_.emplace_back(make_random_block(blocks_.size())).data();
    return verify_row(layout_, code_, checksums, evidence);
  }

  RowChecksums compute_checksums() const {
    RowChecksums checksums{.check = RowCheck::kEntries, .layout = &layout_, .hash = &hash_};
    for (const uint32_t position : layout_.get_data_positions())
      checksums.entries[position] = compute_entry(hash_, layout_.get_address({0, position}), blocks_[position].data());
    return checksums;
  }

  void check_repair(const RowVerdict& verdict, BitMask corrupt) const {
    EXPECT_EQ(verdict.known.bits, layout_.get_data_positions().bits);
    EXPECT_EQ((verdict.differing | verdict.corrupt).bits, corrupt.bits);
    for (const uint32_t position : layout_.get_all_members())
      EXPECT_EQ(std::memcmp(verdict.codeword[position], blocks_[position].data(), kBlockSize), 0) << position;
  }

  const Layout layout_ = make_layout(28, 4, kGiB);
  const ErasureCode code_{layout_.data_count, layout_.parity_count};
  const KeyedHash hash_{make_random_block(99).get_bytes().first(kHashSecretSize)};
  RowBlocks blocks_;
  RowEvidence evidence_{.available = layout_.get_all_members()};
};

TEST_F(WideRowTest, WrongBlocksOfAnUnusedRowNeedNoSearch) {
  for (const BitMask corrupt : {BitMask{1}, {1U << 31}, {0b110}, {1U << 28 | 1U << 9}, {1U << 30 | 0b1001}}) {
    SCOPED_TRACE(testing::Message() << "corrupt=" << corrupt.bits);
    const RowVerdict verdict = verify_corrupt_row({.check = RowCheck::kUnused}, corrupt);
    check_repair(verdict, corrupt);
    EXPECT_LE(verdict.decoding_count, 3);
  }
}

TEST_F(WideRowTest, UndecidableRowWithoutEntriesNeedsNoSearch) {
  for (const auto& [check, corrupt] : {std::pair(RowCheck::kUnused, BitMask{0b1111}), {RowCheck::kParity, {0b11110}}}) {
    const RowVerdict verdict = verify_corrupt_row({.check = check}, corrupt);
    EXPECT_TRUE(verdict.known.is_empty());
    EXPECT_LE(verdict.decoding_count, 3);
  }
}

TEST_F(WideRowTest, WrongParitiesOfARowWithEntriesNeedAShortSearch) {
  const RowVerdict verdict = verify_corrupt_row(compute_checksums(), layout_.get_parity_positions());
  check_repair(verdict, layout_.get_parity_positions());
  EXPECT_LE(verdict.decoding_count, 1 + layout_.data_count * layout_.parity_count);
}

// journal/bugs/scrub-of-a-wide-set-stalls-tenants.md. The absent block shortens the search to 4,495 subsets.
TEST_F(WideRowTest, WrongParityOfAnUnconvertedRowNeedsAShortSearch) {
  expect_known_bug("decoding_count", [this] {
    RowChecksums checksums = compute_checksums();
    checksums.is_unconverted = true;
    evidence_.available.erase(31);
    const RowVerdict verdict = verify_corrupt_row(checksums, BitMask::make_single(28));
    EXPECT_LE(verdict.decoding_count, 1 + layout_.data_count * layout_.parity_count);
  });
}

}  // namespace
}  // namespace ecvol
