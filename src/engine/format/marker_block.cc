#include "engine/format/marker_block.h"

#include <cstring>

namespace ecvol {
namespace {

constexpr uint64_t kMarkerMagic = 0x4b52414d4c564345;  // "ECVLMARK"
constexpr uint64_t kMarkerWordCount = kBlockSize / sizeof(uint64_t);

uint64_t compute_marker_word(const KeyedHash& hash, uint64_t address, MarkerKind kind, uint64_t index) {
  const auto kind_value = static_cast<uint64_t>(kind);
  if (index < 2) return index == 0 ? kMarkerMagic : kind_value;
  return hash.hash_integers(std::array{kMarkerMagic, kind_value, address, index});
}

}  // namespace

Block encode_marker_block(const KeyedHash& hash, uint64_t address, MarkerKind kind) {
  Block block = Block::allocate();
  for (uint64_t index = 0; index < kMarkerWordCount; ++index) {
    const uint64_t word = compute_marker_word(hash, address, kind, index);
    std::memcpy(block.data() + index * sizeof(word), &word, sizeof(word));
  }
  return block;
}

std::optional<MarkerKind> decode_marker_block(const KeyedHash& hash, uint64_t address, const uint8_t* block) {
  for (uint64_t index = 0; index < kMarkerWordCount; ++index) {
    const uint64_t word = compute_marker_word(hash, address, MarkerKind::kPoison, index);
    if (std::memcmp(block + index * sizeof(word), &word, sizeof(word)) != 0) return std::nullopt;
  }
  return MarkerKind::kPoison;
}

}  // namespace ecvol
