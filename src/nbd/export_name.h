// The NBD export name of a volume: NAME[@IDENTITY][+ID].
#pragma once

#include <string>

#include "base/status.h"

namespace ecvol {

struct ExportName {
  std::string name;
  // If set, it selects the volume: the export name follows a rename, and never reaches a later volume of the same name.
  std::string identity;
  std::string attachment_id;  // Empty for a direct connection. nbd::kReadOnlyAttachmentId selects a read-only export.
};

Status check_attachment_id(std::string_view attachment_id);
Result<ExportName> parse_export_name(std::string_view text);
std::string format_export_name(const ExportName& export_name);

}  // namespace ecvol
