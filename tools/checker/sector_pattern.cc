#include "tools/checker/sector_pattern.h"

#include "base/mix_bits.h"
#include "tools/test_data/sector_content.h"

namespace ecvol::history {
namespace {

static_assert(kHistorySectorSize == kLabelledSectorSize);

SectorLabel make_label(SectorAddress address, int64_t write_id) {
  return {.volume_key = mix_bits(address.recording_id) + address.volume_index,
          .sector_index = address.sector_index,
          .version = static_cast<uint64_t>(write_id)};
}

SectorValue decode_value(SectorAddress expected_address, std::span<const uint64_t> words) {
  const auto* sector = reinterpret_cast<const uint8_t*>(words.data());
  if (is_all_zero({sector, kHistorySectorSize})) return kZeroSector;
  const std::optional<SectorLabel> label = decode_sector(sector);
  if (!label) return kCorruptSector;
  const auto write_id = static_cast<int64_t>(label->version);
  return *label == make_label(expected_address, write_id) ? write_id : kForeignSector;
}

}  // namespace

void encode_sectors(SectorAddress first_sector, int64_t write_id, std::span<uint64_t> words) {
  for (SectorAddress address = first_sector; !words.empty(); ++address.sector_index) {
    encode_sector(make_label(address, write_id), reinterpret_cast<uint8_t*>(words.data()));
    words = words.subspan(kWordsPerSector);
  }
}

std::vector<SectorRun> decode_sectors(SectorAddress first_sector, std::span<const uint64_t> words) {
  std::vector<SectorRun> runs;
  for (SectorAddress address = first_sector; !words.empty(); ++address.sector_index) {
    const SectorValue value = decode_value(address, words.first(kWordsPerSector));
    if (runs.empty() || runs.back().value != value) runs.push_back({.value = value});
    ++runs.back().sector_count;
    words = words.subspan(kWordsPerSector);
  }
  return runs;
}

}  // namespace ecvol::history
