#include "tools/campaign/corruption.h"

#include <algorithm>

namespace ecvol::campaign {
namespace {

// A region up to this size is corrupted as a whole, so that the few blocks in use are hit.
constexpr uint64_t kSmallRegionSize = 4 * kMiB;

struct Region {
  std::string name;
  uint64_t begin = 0;
  uint64_t end = 0;
  uint32_t weight = 1;
};

// Parity rotates over the members, so a region of rows holds both data and parity.
std::vector<Region> list_regions(const Superblock& superblock) {
  const Layout& layout = superblock.layout;
  // The checksum table of a new set is between the catalog and the volumes.
  const ExtentRun table = superblock.checkpoint.checksums.geometry.extents.front();
  ECVOL_CHECK(table.first == layout.get_first_volume_extent(), table.first);
  const uint64_t table_offset = layout.get_row_offset(table.first * layout.get_extent_row_count());
  const uint64_t first_volume_offset = layout.get_row_offset(table.get_end() * layout.get_extent_row_count());
  return {{"superblocks", 0, kStateLogOffset},
          {"state_log", kStateLogOffset, layout.get_segment_offset(0)},
          {"journal", layout.get_segment_offset(0), layout.get_row_offset(0), 2},
          {"catalog", layout.get_row_offset(0), table_offset, 2},
          {"volume_rows", first_volume_offset, layout.get_required_disk_size(), 4},
          {"checksum_table", table_offset, first_volume_offset, 2},
          {"whole_disk", 0, layout.get_required_disk_size()}};
}

Region draw_region(const Superblock& superblock, Random& random) {
  const std::vector<Region> regions = list_regions(superblock);
  std::vector<uint32_t> weights(regions.size());
  std::ranges::transform(regions, weights.begin(), &Region::weight);
  return regions[random.draw_weighted_index(weights)];
}

std::vector<std::string> draw_bit_rot(const Region& region, Random& random) {
  const char* command = random.draw_below(2) == 0 ? "garbage" : "flip-bits";
  if (region.end - region.begin <= kSmallRegionSize && random.draw_below(4) != 0) {
    return {fmt::format("{} {} {}", command, region.begin, region.end - region.begin)};
  }
  std::vector<std::string> commands;
  for (uint64_t count = 1 + random.draw_below(40); count > 0; --count) {
    const uint64_t offset = region.begin + random.draw_below(region.end - region.begin) / kBlockSize * kBlockSize;
    const uint64_t length = std::min(kBlockSize << random.draw_below(10), region.end - offset);
    commands.push_back(fmt::format("{} {} {}", command, offset, length));
  }
  return commands;
}

}  // namespace

Corruption draw_corruption(const Superblock& superblock, Random& random) {
  const Region region = draw_region(superblock, random);
  Corruption corruption{.region_name = region.name, .may_damage_superblock = region.begin < kStateLogOffset};
  const uint64_t kind = random.draw_below(3);
  if (kind == 0) {
    corruption.fault_name = "bit_rot";
    corruption.commands = draw_bit_rot(region, random);
  } else {
    corruption.fault_name = kind == 1 ? "lost_writes" : "misdirected_writes";
    corruption.commands = {fmt::format("{} {} {} {}", kind == 1 ? "lose-writes" : "misdirect-writes", region.begin,
                                       region.end - region.begin, uint64_t{1} << random.draw_below(12))};
  }
  return corruption;
}

}  // namespace ecvol::campaign
