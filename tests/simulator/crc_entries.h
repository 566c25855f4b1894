// Makes a simulated set like one of format version 2.
#pragma once

#include "simulator/test_set.h"

namespace ecvol::simulator {

// Stops the controller cleanly, logs the CRC entry of every stored data block, and marks all rows as unconverted.
void stop_and_store_crc_entries(TestSet& set);

}  // namespace ecvol::simulator
