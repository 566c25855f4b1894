// Names a disk whose latency stays far above the others', before it is slow enough to be left out.
#pragma once

#include "engine/membership/member_table.h"

namespace ecvol {

// Updates the latency of each slot once in an absence timeout, until the scope stops.
Task<> monitor_latencies(MemberTable& table);

}  // namespace ecvol
