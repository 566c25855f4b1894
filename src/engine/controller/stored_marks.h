// Reads the state log of a stopped set.
#pragma once

#include "engine/checkpoint/disk_handle.h"
#include "engine/metadata/validity.h"

namespace ecvol {

// Loads the cursors and the marks of `checkpoint`. Returns false if `disk`, which holds `superblock`, lacks that log.
Task<bool> try_load_marks(DiskHandle& disk, const Superblock& superblock, const Checkpoint& checkpoint,
                          Validity& validity);

}  // namespace ecvol
