// Builds a fragment's header block as docs/format.md specifies, independently of the product's encoder.
#pragma once

#include <cstring>

#include "base/archive.h"
#include "engine/format/superblock.h"

namespace ecvol {

// `body` has at most 4076 bytes.
inline Block make_header_block(const KeyedHash& hash, Bytes body, const Uuid& disk_uuid, uint64_t offset,
                               std::string_view magic = "EVOLJRN3") {
  const std::array<uint64_t, 3> location = {disk_uuid.high, disk_uuid.low, offset};
  std::vector<uint8_t> covered_bytes(sizeof(location));
  std::memcpy(covered_bytes.data(), location.data(), sizeof(location));
  covered_bytes.insert(covered_bytes.end(), body.begin(), body.end());
  const bool has_crc = magic != "EVOLJRN3";
  const uint64_t checksum =
      has_crc ? compute_crc32c(covered_bytes)
              : hash.hash_integers(std::array{hash.hash_bytes(body), disk_uuid.high, disk_uuid.low, offset});
  const size_t checksum_size = has_crc ? 4 : 8;
  const auto body_length = static_cast<uint32_t>(body.size());
  Block block = Block::copy_from(Block::get_zero_block().data());
  std::ranges::copy(magic, block.data());
  std::memcpy(block.data() + 8, &checksum, checksum_size);
  std::memcpy(block.data() + 8 + checksum_size, &body_length, sizeof(body_length));
  std::ranges::copy(body, block.data() + 12 + checksum_size);
  return block;
}

}  // namespace ecvol
