// Converts the writer records of format versions 3 and 4.
#pragma once

#include "engine/catalog/catalog_format.h"

namespace ecvol {

// Removes the attributes of the record. Its writer, or else its first client that may be running, gets a manual
// attachment if it has a label with which it reconnects, so that its export name stays valid.
void convert_writer_record(VolumeEntry& volume);

}  // namespace ecvol
