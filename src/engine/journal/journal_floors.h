// The journal segments that each class of record leaves free (J4). journal/journal-space.md derives the numbers.
#pragma once

#include <cstdint>

namespace ecvol {

struct JournalFloors {
  explicit JournalFloors(uint32_t lane_count)
      : placement(10 * lane_count), internal_admission(11 * lane_count), tenant_admission(12 * lane_count) {}

  // On every member. Only recovery copies and compaction records go below it, by at most five segments for each
  // journal.
  uint32_t placement;
  // On any k members: the first for intents, rejournaled blocks and the catalog, and the second for tenants.
  uint32_t internal_admission;
  uint32_t tenant_admission;
};

}  // namespace ecvol
