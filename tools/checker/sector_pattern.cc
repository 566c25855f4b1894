#include "tools/checker/sector_pattern.h"

#include <algorithm>
#include <array>

#include "base/mix_bits.h"

namespace ecvol::history {
namespace {

using Sector = std::array<uint64_t, kWordsPerSector>;
constexpr size_t kHeaderWordCount = 4;

void encode_sector(SectorAddress address, int64_t write_id, std::span<uint64_t> words) {
  words[0] = address.recording_id;
  words[1] = address.volume_index;
  words[2] = address.sector_index;
  words[3] = write_id;
  uint64_t seed = 0;
  for (const uint64_t word : words.first(kHeaderWordCount)) seed = mix_bits(seed + word + 1);
  const uint64_t increment = mix_bits(seed) | 1;
  for (size_t index = kHeaderWordCount; index < kWordsPerSector; ++index) words[index] = seed + index * increment;
}

SectorValue decode_sector(SectorAddress expected_address, std::span<const uint64_t> words) {
  static constexpr Sector kZeros{};
  if (std::equal(words.begin(), words.end(), kZeros.begin())) return kZeroSector;
  const auto write_id = static_cast<int64_t>(words[3]);
  Sector expected_words;
  encode_sector({words[0], words[1], words[2]}, write_id, expected_words);
  if (write_id <= 0 || !std::equal(words.begin(), words.end(), expected_words.begin())) return kCorruptSector;
  const bool is_at_expected_address = words[0] == expected_address.recording_id &&
                                      words[1] == expected_address.volume_index &&
                                      words[2] == expected_address.sector_index;
  return is_at_expected_address ? write_id : kForeignSector;
}

}  // namespace

void encode_sectors(SectorAddress first_sector, int64_t write_id, std::span<uint64_t> words) {
  for (SectorAddress address = first_sector; !words.empty(); ++address.sector_index) {
    encode_sector(address, write_id, words.first(kWordsPerSector));
    words = words.subspan(kWordsPerSector);
  }
}

std::vector<SectorRun> decode_sectors(SectorAddress first_sector, std::span<const uint64_t> words) {
  std::vector<SectorRun> runs;
  for (SectorAddress address = first_sector; !words.empty(); ++address.sector_index) {
    const SectorValue value = decode_sector(address, words.first(kWordsPerSector));
    if (runs.empty() || runs.back().value != value) runs.push_back({.value = value});
    ++runs.back().sector_count;
    words = words.subspan(kWordsPerSector);
  }
  return runs;
}

}  // namespace ecvol::history
