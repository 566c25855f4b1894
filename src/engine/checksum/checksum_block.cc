#include "engine/checksum/checksum_block.h"

#include <algorithm>
#include <cstring>

#include "base/archive.h"

namespace ecvol {
namespace {

struct BlockHeader {
  uint32_t crc;
  uint32_t term;
  uint64_t serial;
};
static_assert(sizeof(BlockHeader) == kChecksumHeaderSize);

BlockHeader read_header(const uint8_t* block) {
  BlockHeader header;
  std::memcpy(&header, block, sizeof(header));
  return header;
}

uint32_t compute_block_crc(BlockLocation location, std::span<const HeaderMask> masks, const uint8_t* block) {
  const std::array<uint64_t, 2> prefix = {location.row, location.position};
  return find_header_mask(masks, read_header(block).term) ^
         compute_crc32c(Bytes(block, kBlockSize).subspan(offsetof(BlockHeader, term)),
                        compute_crc32c({reinterpret_cast<const uint8_t*>(prefix.data()), sizeof(prefix)}));
}

}  // namespace

uint64_t LogRecord::get_region(uint64_t region_span) const {
  if (get_kind() == Kind::kRegionWriteVersion)
    return get_row_index() ? (get_key() >> 40) % kRowRegionLimit : get_key() >> 32;
  return (get_kind() == Kind::kEntry ? get_location().row : get_key()) / region_span;
}

uint32_t derive_entry(const KeyedHash& hash, uint64_t address, uint64_t block_hash) {
  if (block_hash == hash.get_zero_block_hash()) return 0;
  return 1 + static_cast<uint32_t>(hash.hash_integers(std::array{block_hash, address}) % (kLostEntry - 1));
}

uint32_t compute_crc_entry(const uint8_t* block) {
  static const uint32_t zero_crc = compute_crc32c(Block::get_zero_block().get_bytes());
  return compute_crc32c({block, kBlockSize}) ^ zero_crc;
}

void write_block_header(BlockLocation location, WriteVersion write_version, std::span<const HeaderMask> masks,
                        uint8_t* block) {
  BlockHeader header{0, write_version.term, write_version.serial};
  std::memcpy(block, &header, sizeof(header));
  header.crc = compute_block_crc(location, masks, block);
  std::memcpy(block, &header, sizeof(header));
}

WriteVersion read_write_version(const uint8_t* block) {
  const BlockHeader header = read_header(block);
  return {header.term, header.serial};
}

std::optional<WriteVersion> verify_write_version(BlockLocation location, std::span<const HeaderMask> masks,
                                                 const uint8_t* block) {
  if (read_header(block).crc != compute_block_crc(location, masks, block)) return std::nullopt;
  return read_write_version(block);
}

bool RowChecksums::is_unused_block_intact(BlockLocation location, const uint8_t* block) const {
  return is_all_zero({block, kBlockSize}) || verify_write_version(location, header_masks, block);
}

bool RowChecksums::matches_entry(BlockLocation location, const uint8_t* block) const {
  const uint32_t entry = entries[location.position];
  return (is_unconverted && compute_crc_entry(block) == entry) ||
         compute_entry(*hash, layout->get_address(location), block) == entry;
}

bool RowChecksums::verify_block(BlockLocation location, const uint8_t* block) const {
  if (check == RowCheck::kEntries) return matches_entry(location, block);
  ECVOL_CHECK(check == RowCheck::kWriteVersion);
  const std::optional<WriteVersion> found = verify_write_version(location, header_masks, block);
  return found && found->serial == write_version.serial &&
         (write_version.is_empty() || found->term == write_version.term);
}

}  // namespace ecvol
