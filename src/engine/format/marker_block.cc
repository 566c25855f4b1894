#include "engine/format/marker_block.h"

#include <cstring>

namespace ecvol {
namespace {

constexpr uint64_t kMarkerMagic = 0x4b52414d4c564345;  // "ECVLMARK"

// The rest of the block is zero. A trim writes many zero markers, so they have only two hashes.
uint64_t get_marker_word_count(MarkerKind kind) {
  return kind == MarkerKind::kZero ? 4 : kBlockSize / sizeof(uint64_t);
}

uint64_t compute_marker_word(const KeyedHash& hash, uint64_t address, MarkerKind kind, uint64_t index) {
  const auto kind_value = static_cast<uint64_t>(kind);
  if (index < 2) return index == 0 ? kMarkerMagic : kind_value;
  return hash.hash_integers(std::array{kMarkerMagic, kind_value, address, index});
}

}  // namespace

Block encode_marker_block(const KeyedHash& hash, uint64_t address, MarkerKind kind) {
  Block block = Block::allocate();
  std::memset(block.data(), 0, kBlockSize);
  for (uint64_t index = 0; index < get_marker_word_count(kind); ++index) {
    const uint64_t word = compute_marker_word(hash, address, kind, index);
    std::memcpy(block.data() + index * sizeof(word), &word, sizeof(word));
  }
  return block;
}

std::optional<MarkerKind> decode_marker_block(const KeyedHash& hash, uint64_t address, const uint8_t* block) {
  if (std::memcmp(block, &kMarkerMagic, sizeof(kMarkerMagic)) != 0) return std::nullopt;
  const auto kind = static_cast<MarkerKind>(block[sizeof(kMarkerMagic)]);
  if (kind != MarkerKind::kPoison && kind != MarkerKind::kZero) return std::nullopt;
  for (uint64_t index = 1; index < get_marker_word_count(kind); ++index) {
    const uint64_t word = compute_marker_word(hash, address, kind, index);
    if (std::memcmp(block + index * sizeof(word), &word, sizeof(word)) != 0) return std::nullopt;
  }
  const Bytes padding = Bytes(block, kBlockSize).subspan(get_marker_word_count(kind) * sizeof(uint64_t));
  return is_all_zero(padding) ? std::optional(kind) : std::nullopt;
}

}  // namespace ecvol
