// Draws silent corruption for one region of a member, as commands for ecvol-disk's control socket.
#pragma once

#include <string>
#include <vector>

#include "engine/format/superblock.h"
#include "tools/test_data/random.h"

namespace ecvol::campaign {

struct Corruption {
  std::string fault_name;  // "bit_rot", "lost_writes" or "misdirected_writes".
  std::string region_name;
  std::vector<std::string> commands;
  bool may_damage_superblock = false;
};

// `superblock` tells where the regions are.
Corruption draw_corruption(const Superblock& superblock, Random& random);

}  // namespace ecvol::campaign
