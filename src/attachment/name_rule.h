// Which volume a process means by a name that has passed from one volume to another (V6).
#pragma once

#include <span>

#include "attachment/access_rule.h"
#include "engine/volume/volume.h"

namespace ecvol {

// The volume that a running process of `guest` has opened as `name`, for the destination of its migration. Null if
// `volumes` show none, or several.
const VolumeInfo* find_inherited_volume(std::span<const VolumeInfo> volumes, const std::string& name,
                                        const std::string& guest);

// Makes `volume.retired_name_holders` follow an event whose effects `volume.attachments` already has.
void update_retired_name_holders(VolumeInfo& volume, const AccessEvent& event, const AccessEffects& effects);

}  // namespace ecvol
