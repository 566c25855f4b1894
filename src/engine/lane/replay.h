// Interprets one lane's recovered records.
#pragma once

#include <map>
#include <vector>

#include "engine/journal/recovery.h"
#include "engine/lane/parity_solver.h"
#include "engine/lane/records.h"

namespace ecvol {

struct LaneReplay {
  // One for each sequence from the tail on. The parts of a request without its last part are empty.
  std::vector<DataRecord> data_records;
  // For each block, what the last intent that covers it says. Replaying earlier ones too could put an old parity on a
  // member that a later intent omitted and that has caught up since.
  std::vector<RowUpdate> updates;
  // The rows whose last intent has witnesses, in row order. They are not in `updates`.
  std::vector<WitnessedRow> witnessed_rows;
  // The data positions, by row, that a lost record may have changed at home. These rows are not replayed (J16).
  std::map<uint64_t, BitMask> uncertain_positions;
  // For each of those rows, the surviving blocks of its last intent, and of a lost intent that may have followed.
  std::map<uint64_t, std::vector<RowUpdate>> journaled_states;
};

Result<LaneReplay> prepare_replay(const Context& context, RecoveredJournal data, RecoveredJournal intents);

}  // namespace ecvol
