// The admin requests that have last changed a volume, so that any controller recognizes a repetition. A change and its
// record share one commit. A request is known by a hash of its arguments, which is empty unless it has an id.
#pragma once

#include "engine/volume/volume.h"

namespace ecvol {

inline constexpr size_t kMaxRecordedRequestCount = 4;

bool has_request(const VolumeAttributes& attributes, const std::string& request_hash);
// Has no effect for an empty hash.
void add_request(VolumeAttributes& attributes, const std::string& request_hash);

}  // namespace ecvol
