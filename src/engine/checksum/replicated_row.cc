#include "engine/checksum/replicated_row.h"

#include <isa-l/erasure_code.h>

#include <algorithm>

namespace ecvol {
namespace {

// A parity of k equal blocks is a multiple of them. The result has a wrong CRC, which differs between the data blocks.
Block recover_data_block(const Layout& layout, uint32_t position, const uint8_t* stored) {
  const Block block = Block::copy_from(stored);
  if (position < layout.data_count) return block;
  uint8_t factor = 0;
  for (const uint32_t data_position : layout.get_data_positions()) factor ^= gf_inv(position ^ data_position);
  ECVOL_CHECK(factor != 0, layout.data_count, position);
  const uint8_t inverse = gf_inv(factor);
  for (uint8_t& byte : block.get_bytes()) byte = gf_mul(byte, inverse);
  return block;
}

}  // namespace

RowBlocks encode_versioned_row(const Layout& layout, const ErasureCode& code, uint64_t row, WriteVersion write_version,
                               std::span<const HeaderMask> masks, RowBlocks data_blocks) {
  ECVOL_CHECK(data_blocks.size() == layout.data_count);
  RowBlocks blocks = std::move(data_blocks);
  CodewordBuffers buffers;
  for (const uint32_t position : layout.get_all_members()) {
    if (position < layout.data_count) {
      write_block_header({row, position}, write_version, masks, blocks[position].data());
    } else {
      blocks.push_back(Block::allocate());
    }
    buffers[position] = blocks[position].data();
  }
  code.compute_positions(kBlockSize, layout.get_data_positions(), buffers, layout.get_parity_positions(), buffers);
  return blocks;
}

bool has_replica_mark(const Block& block) {
  return get_block_payload<LogRecord>(block).back() == LogRecord::make_replica_mark();
}

std::optional<RowBlocks> restore_replicated_row(const Layout& layout, const ErasureCode& code,
                                                const RowChecksums& checksums, const RowEvidence& evidence) {
  ECVOL_CHECK(checksums.check == RowCheck::kWriteVersion && checksums.is_log_row, evidence.row);
  const WriteVersion expected = checksums.write_version;
  std::optional<RowBlocks> newest_row;
  WriteVersion newest_version;
  uint32_t newest_block_count = 0;
  for (const uint32_t position : evidence.available) {
    const Block data_block = recover_data_block(layout, position, evidence.blocks[position]);
    const WriteVersion found = read_write_version(data_block.data());
    if (!has_replica_mark(data_block) || found.serial != expected.serial || found < newest_version ||
        (!expected.is_empty() && found != expected)) {
      continue;
    }
    RowBlocks blocks;
    while (blocks.size() < layout.data_count) blocks.push_back(Block::copy_from(data_block.data()));
    blocks = encode_versioned_row(layout, code, evidence.row, found, checksums.header_masks, std::move(blocks));
    // This compares the CRC too.
    if (!std::ranges::equal(blocks[position].get_bytes(), Bytes(evidence.blocks[position], kBlockSize))) continue;
    if (!expected.is_empty()) return blocks;
    newest_block_count = std::exchange(newest_version, found) == found ? newest_block_count + 1 : 1;
    newest_row = std::move(blocks);
  }
  return newest_block_count >= 2 ? newest_row : std::nullopt;
}

}  // namespace ecvol
