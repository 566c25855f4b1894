// Samples the members for their failure detectors.
#pragma once

#include "engine/membership/member_table.h"

namespace ecvol {

// Takes a sample once in an absence timeout, until the scope stops.
Task<> monitor_failures(MemberTable& table);

}  // namespace ecvol
