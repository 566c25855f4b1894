// Layouts, superblocks and blocks for tests of the on-disk format.
#pragma once

#include <cstring>
#include <random>

#include "base/archive.h"
#include "engine/format/superblock.h"

namespace ecvol {

inline Layout make_layout(uint32_t data_count, uint32_t parity_count, uint64_t disk_size = 64 * kMiB) {
  return compute_layout({.data_count = data_count, .parity_count = parity_count}, disk_size).value();
}

inline Superblock make_superblock(const Layout& layout) {
  const CheckpointId id{3, 9};
  Superblock superblock{.set_uuid = {1, 2},
                        .disk_uuid = {3, 0},
                        .write_count = 4,
                        .promised_term = id.term,
                        .layout = layout,
                        .checkpoint = {.id = id, .lease_nanoseconds = 750'000'000, .spare_addresses = {"s"}}};
  for (const uint32_t member : layout.get_all_members()) {
    superblock.checkpoint.slots.push_back({{3, member}, std::to_string(member), id, layout.get_row_count()});
  }
  superblock.checkpoint.journals.assign(4, {.term = id.term, .oldest_term = id.term});
  return superblock;
}

// A superblock slot with a valid checksum, built as docs/format.md specifies. `body` is cut to what fits.
inline std::vector<uint8_t> make_slot(Bytes body, uint32_t format_version = kFormatVersion,
                                      uint32_t feature_flags = 0) {
  std::vector<uint8_t> slot = {'E', 'C', 'V', 'O', 'L', 'S', 'E', 'T'};
  slot.resize(kSuperblockSlotSize);
  const auto body_length = static_cast<uint32_t>(std::min(body.size(), slot.size() - 24));
  const std::array<uint32_t, 3> fields = {body_length, format_version, feature_flags};
  std::memcpy(&slot[12], fields.data(), sizeof(fields));
  std::copy_n(body.begin(), body_length, slot.begin() + 24);
  const uint32_t crc = compute_crc32c(Bytes(slot).subspan(12, 12 + body_length));
  std::memcpy(&slot[8], &crc, sizeof(crc));
  return slot;
}

inline Result<Superblock> decode_slots(Bytes first, Bytes second = {}) {
  std::vector<uint8_t> slots(2 * kSuperblockSlotSize);
  std::ranges::copy(first, slots.begin());
  std::ranges::copy(second, slots.begin() + kSuperblockSlotSize);
  return decode_superblock_slots(slots);
}

inline void fill_random_bytes(MutableBytes bytes, uint64_t seed) {
  std::mt19937_64 generator(seed);
  for (size_t offset = 0; offset < bytes.size(); offset += sizeof(uint64_t)) {
    const uint64_t word = generator();
    std::memcpy(&bytes[offset], &word, std::min(sizeof(word), bytes.size() - offset));
  }
}

inline Block make_random_block(uint64_t seed) {
  Block block = Block::allocate();
  fill_random_bytes(block.get_bytes(), seed);
  return block;
}

inline bool has_same_content(const Block& left, const Block& right) {
  return std::memcmp(left.data(), right.data(), kBlockSize) == 0;
}

}  // namespace ecvol
