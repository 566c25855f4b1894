// Resolves a volume's name to its identity.
//
//   N1  A name selects a volume only if every set has answered, and exactly one has it. The exception is the volume
//       that the source of a migration uses under that name.
#pragma once

#include "agent/controllers.h"

namespace ecvol::agent {

struct SetAnswer {
  std::string set_name;
  Result<std::vector<nbd::AttachmentEntry>> entries;  // Of `find`.
};

// The entry of the volume that `name` selects (N1).
Result<nbd::AttachmentEntry> choose_volume(const std::string& name, const std::vector<SetAnswer>& answers);
// Sends `request`, which is a `find`, to all sets, or to the one of its identity.
Task<Result<nbd::AttachmentEntry>> look_up_name(Controllers& controllers, SearchOptions search,
                                                nbd::AttachmentRequest request);

}  // namespace ecvol::agent
