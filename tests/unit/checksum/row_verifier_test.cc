#include "engine/checksum/row_verifier.h"

#include <gtest/gtest.h>

#include "engine/checksum/replicated_row.h"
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

}  // namespace
}  // namespace ecvol
