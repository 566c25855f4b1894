// Reads the checksum log into the table.
#pragma once

#include <vector>

#include "engine/array/array.h"

namespace ecvol {

// Uses the executors of all `channels`, and waits for members while more than p are lost. Returns false if a row of the
// log is damaged or the scope stops.
Task<bool> load_checksum_log(Array& array, std::vector<Channels*> channels, uint64_t tail, uint64_t head);

}  // namespace ecvol
