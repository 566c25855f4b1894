// Tells whether a member has connected or disconnected during a read.
#pragma once

#include <vector>

#include "engine/array/array.h"

namespace ecvol {

inline std::vector<SessionId> list_session_ids(const Array& array) {
  std::vector<SessionId> ids;
  for (const uint32_t member : array.context.layout.get_all_members())
    ids.push_back(array.sessions.get_session_id(member));
  return ids;
}

}  // namespace ecvol
