// Estimates each disk's latency. Reads avoid a disk that is far slower than the others, and one that stays so is
// reported.
#pragma once

#include "engine/membership/member_table.h"

namespace ecvol {

// Updates the latency of each slot once in an absence timeout, until the scope stops.
Task<> monitor_latencies(MemberTable& table);

}  // namespace ecvol
