// Self-describing data: each sector names its recording, volume, position and write, and the rest of the sector is a
// function of those four values.
#pragma once

#include <span>
#include <vector>

#include "tools/checker/event.h"

namespace ecvol::history {

inline constexpr size_t kWordsPerSector = kHistorySectorSize / sizeof(uint64_t);

struct SectorAddress {
  uint64_t recording_id = 0;
  uint64_t volume_index = 0;
  uint64_t sector_index = 0;
};

// `words` holds whole sectors, starting at `first_sector`.
void encode_sectors(SectorAddress first_sector, int64_t write_id, std::span<uint64_t> words);
std::vector<SectorRun> decode_sectors(SectorAddress first_sector, std::span<const uint64_t> words);

}  // namespace ecvol::history
