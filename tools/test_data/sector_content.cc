#include "tools/test_data/sector_content.h"

#include <array>
#include <cstring>

#include "base/mix_bits.h"

namespace ecvol {
namespace {

// Word i of a sector is kPattern[i] ^ hash(label). The first words also have the label's fields XORed in.
constexpr size_t kWordCount = kLabelledSectorSize / sizeof(uint64_t);
constexpr size_t kHeaderWordCount = 4;
using Header = std::array<uint64_t, kHeaderWordCount>;

const std::array<uint64_t, kWordCount> kPattern = [] {
  std::array<uint64_t, kWordCount> pattern{};
  for (size_t index = 0; index < kWordCount; ++index) pattern[index] = mix_bits(index + 1);
  return pattern;
}();

uint64_t hash_header(const Header& header) {
  return mix_bits(mix_bits(header[1] + header[2]) ^ header[3]);
}

uint64_t load_word(const uint8_t* sector, size_t index) {
  uint64_t word = 0;
  std::memcpy(&word, sector + index * sizeof(word), sizeof(word));
  return word ^ kPattern[index];
}

void store_word(uint8_t* __restrict sector, size_t index, uint64_t word) {
  word ^= kPattern[index];
  std::memcpy(sector + index * sizeof(word), &word, sizeof(word));
}

}  // namespace

uint64_t get_volume_key(std::string_view volume_name) {
  uint64_t key = volume_name.size();
  for (const char character : volume_name) key = mix_bits(key + static_cast<uint8_t>(character));
  return key;
}

void encode_sector(const SectorLabel& label, uint8_t* __restrict sector) {
  const Header header = {0, label.volume_key, label.sector_index, label.version << 8 | label.sector_mask};
  const uint64_t hash = hash_header(header);
  for (size_t index = 0; index < kHeaderWordCount; ++index) store_word(sector, index, hash ^ header[index]);
  for (size_t index = kHeaderWordCount; index < kWordCount; ++index) store_word(sector, index, hash);
}

std::optional<SectorLabel> decode_sector(const uint8_t* sector) {
  const uint64_t hash = load_word(sector, 0);
  Header header{};
  for (size_t index = 1; index < kHeaderWordCount; ++index) header[index] = load_word(sector, index) ^ hash;
  uint64_t difference = hash ^ hash_header(header);
  for (size_t index = kHeaderWordCount; index < kWordCount; ++index) difference |= load_word(sector, index) ^ hash;
  if (difference != 0) return std::nullopt;
  return SectorLabel{header[1], header[2], header[3] >> 8, static_cast<uint8_t>(header[3])};
}

}  // namespace ecvol
