// Gives a new set the checksum table of one that has long been in service. In a new set no region has a stored copy, so
// no lookup would read a disk, and no region would be merged for minutes.
#pragma once

#include "tools/cluster/local_cluster.h"

namespace ecvol {

// Stores every region, and fills `log_fraction` of the log with the regions' write versions and the entries of random
// blocks. All entries are those of zeros, so the set stays consistent. The members must be compact stores, and no
// controller may have opened the set. Returns the log's capacity in bytes.
Result<uint64_t> age_checksum_table(const LocalCluster& cluster, double log_fraction);

}  // namespace ecvol
