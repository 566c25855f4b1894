// How a disk server identifies itself and its drive: in NBD_INFO_DESCRIPTION.
//
// The first line is "ecvol-disk". Each further one is KEY=VALUE, with C escapes in the value. Empty values are omitted.
#pragma once

#include <optional>
#include <string>

#include "engine/disk/disk.h"

namespace ecvol {

// The name of a server or a rack has 1 to 64 letters, digits, '.', '_' and '-'. The result is in lower case.
Result<std::string> parse_domain_name(std::string_view text);

std::string format_disk_description(const DriveIdentity& drive);
// Returns nothing for the description of another NBD server. Ignores unknown keys.
std::optional<DriveIdentity> parse_disk_description(const std::string& description);

}  // namespace ecvol
