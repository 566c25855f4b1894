// The NBD export name of a volume or a snapshot: NAME[@IDENTITY][/SNAPSHOT[@NONCE]][+ID].
#pragma once

#include <optional>
#include <string>

#include "base/status.h"

namespace ecvol {

// In place of a snapshot's name, with the token of a send's claim as the nonce, it selects the volume for that send.
// No name contains a colon.
inline constexpr char kSendExportName[] = ":send";

struct ExportName {
  std::string name;
  // If set, it selects the volume: the export name follows a rename, and never reaches a later volume of the same name.
  std::string identity;
  std::string attachment_id;    // Empty for a direct connection. nbd::kReadOnlyAttachmentId selects a read-only export.
  std::string snapshot_name{};  // Empty for the volume itself.
  // If set, the export name never reaches a later snapshot of the same name.
  std::optional<uint64_t> snapshot_nonce{};
};

Status check_attachment_id(std::string_view attachment_id);
Result<ExportName> parse_export_name(std::string_view text);
std::string format_snapshot_nonce(uint64_t nonce);
std::string format_export_name(const ExportName& export_name);

}  // namespace ecvol
