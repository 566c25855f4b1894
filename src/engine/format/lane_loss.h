// Which lane a volume uses, and which lanes have lost records that the operator has given up.
#pragma once

#include <cstddef>
#include <cstdint>

namespace ecvol {

// Further losses expire the snapshots of all lanes.
inline constexpr size_t kMaxLaneLossCount = 3;

// Counts the volume lanes from 0. With `rotates_lanes`, each round of ids starts one lane later, so every second or
// third volume still uses all lanes.
inline size_t get_volume_lane_index(uint32_t volume_id, size_t volume_lane_count, bool rotates_lanes) {
  return (volume_id + (rotates_lanes ? (volume_id - 1) / volume_lane_count : 0)) % volume_lane_count;
}

// A later start may change the lanes, so it has those of its term.
struct LaneLoss {
  bool affects_volume(uint32_t volume_id) const {
    return volume_lane_count != 0 && volume_lane_count <= 32 &&
           (lane_mask >> get_volume_lane_index(volume_id, volume_lane_count, rotates_lanes) & 1) != 0;
  }
  static void visit_fields(auto& self, auto& archive) {
    archive(self.term, self.volume_lane_count, self.rotates_lanes, self.lane_mask);
  }

  uint64_t term = 0;
  uint32_t volume_lane_count = 0;
  bool rotates_lanes = false;
  uint32_t lane_mask = 0;  // By the index of the volume lane.
};

}  // namespace ecvol
