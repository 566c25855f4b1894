#include "tools/test_data/sector_content.h"

#include <array>
#include <cstring>

#include "base/archive.h"
#include "base/mix_bits.h"
#include "tools/test_data/self_checking_block.h"

namespace ecvol {
namespace {

// Word i of a sector is kPattern[i] ^ fill, where `fill` is a hash of the label. The first words also have the header
// XORed in. The pattern ends with its CRC-32C, and `fill` and the header each have a CRC of zero, so the sector ends
// with its CRC-32C too, without a pass over its bytes.
constexpr size_t kWordCount = kLabelledSectorSize / sizeof(uint64_t);
constexpr size_t kHeaderWordCount = 4;

struct EncodedLabel {
  std::array<uint64_t, kHeaderWordCount> header;
  uint64_t fill;
};

const std::array<uint64_t, kWordCount> kPattern = [] {
  std::array<uint64_t, kWordCount> pattern{};
  for (size_t index = 0; index < kWordCount; ++index) pattern[index] = mix_bits(index + 1);
  store_trailing_crc({reinterpret_cast<uint8_t*>(pattern.data()), sizeof(pattern)});
  return pattern;
}();

// CRC-32C without its initial and final inversion. A library call would take longer than the rest of a sector.
uint32_t update_crc(uint32_t crc, uint64_t word) {
#if defined(__SSE4_2__)
  return __builtin_ia32_crc32di(crc, word);
#else
  return ~compute_crc32c({reinterpret_cast<const uint8_t*>(&word), sizeof(word)}, ~crc);
#endif
}

EncodedLabel encode_label(const SectorLabel& label) {
  const uint64_t version_word = label.version << 8 | label.sector_mask;
  const uint32_t crc = update_crc(update_crc(update_crc(0, label.volume_key), label.sector_index), version_word);
  // The multiplication is not linear over XOR, so a parity of valid sectors is not valid.
  const uint64_t hash = crc * 0x9e3779b97f4a7c15 >> 32;
  return {{label.volume_key, label.sector_index, version_word, crc}, hash | uint64_t{update_crc(0, hash << 32)} << 32};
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
  const auto [header, fill] = encode_label(label);
  for (size_t index = 0; index < kHeaderWordCount; ++index) store_word(sector, index, fill ^ header[index]);
  for (size_t index = kHeaderWordCount; index < kWordCount; ++index) store_word(sector, index, fill);
}

std::optional<SectorLabel> decode_sector(const uint8_t* sector) {
  const uint64_t fill = load_word(sector, kHeaderWordCount);
  const auto load_header = [&](size_t index) { return load_word(sector, index) ^ fill; };
  const SectorLabel label{load_header(0), load_header(1), load_header(2) >> 8, static_cast<uint8_t>(load_header(2))};
  const EncodedLabel expected = encode_label(label);
  uint64_t difference = (fill ^ expected.fill) | (load_header(3) ^ expected.header[3]);
  for (size_t index = kHeaderWordCount; index < kWordCount; ++index) difference |= load_word(sector, index) ^ fill;
  if (difference != 0) return std::nullopt;
  return label;
}

}  // namespace ecvol
