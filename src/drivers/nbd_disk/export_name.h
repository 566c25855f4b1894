// How a connection to an ecvol-disk process states its access and traffic class: in the NBD export name.
//
//   read-only/CLASS    reserve/CLASS/KEY    join/CLASS/KEY
//
// CLASS is foreground, destage or bulk, and KEY is the reservation key in decimal.
#pragma once

#include <string>

#include "engine/disk/disk.h"

namespace ecvol {

// The NBD_INFO_DESCRIPTION of a server that interprets these export names.
inline constexpr std::string_view kDiskServerDescription = "ecvol-disk";

std::string format_export_name(const DiskConnectOptions& options);
// The result has the default timeout.
Result<DiskConnectOptions> parse_export_name(const std::string& name);

}  // namespace ecvol
