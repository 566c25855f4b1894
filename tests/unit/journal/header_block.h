// Builds a fragment's header block as docs/format.md specifies, independently of the product's encoder.
#pragma once

#include <cstring>

#include "base/archive.h"
#include "engine/format/superblock.h"

namespace ecvol {

// `body` has at most 4080 bytes.
inline Block make_header_block(Bytes body, const Uuid& disk_uuid, uint64_t offset,
                               std::string_view magic = "EVOLJRN2") {
  const std::array<uint64_t, 3> location = {disk_uuid.high, disk_uuid.low, offset};
  std::vector<uint8_t> covered_bytes(sizeof(location));
  std::memcpy(covered_bytes.data(), location.data(), sizeof(location));
  covered_bytes.insert(covered_bytes.end(), body.begin(), body.end());
  const std::array<uint32_t, 2> fields = {compute_crc32c(covered_bytes), static_cast<uint32_t>(body.size())};
  Block block = Block::copy_from(Block::get_zero_block().data());
  std::ranges::copy(magic, block.data());
  std::memcpy(block.data() + 8, fields.data(), sizeof(fields));
  std::ranges::copy(body, block.data() + 16);
  return block;
}

}  // namespace ecvol
