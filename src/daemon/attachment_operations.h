// The operations on attachments that ecvol-agent and the operator request.
#pragma once

#include "daemon/export_provider.h"

namespace ecvol {

struct VolumeAttachment {
  std::string volume_name;
  std::string volume_identity;
  Attachment attachment;
};

// Either a volume, with one of its attachments or all, or else a host.
struct AttachmentSelector {
  std::optional<std::string> volume_name;
  std::optional<std::string> attachment_id;
  std::optional<std::string> host;  // A host name, or an address of manual attachments.
  std::optional<std::string> machine_id;
};

enum class AttachmentEnd : uint8_t { kEvict, kDetach };

struct EndedAttachments {
  std::vector<VolumeAttachment> attachments;  // All that were selected, also those that were revoked before.
  size_t closed_connection_count = 0;         // Of direct connections.
};

// Runs on the control executor.
Task<Result<std::vector<nbd::AttachmentEntry>>> run_agent_request(ExportProvider& provider, NbdClientInfo client,
                                                                  nbd::AttachmentRequest request);
// `addresses` are IP addresses, separated by commas.
Task<Result<VolumeAttachment>> attach_manually(ExportProvider& provider, std::string volume_name, std::string label,
                                               std::string addresses);
Task<Result<EndedAttachments>> end_attachments(ExportProvider& provider, AttachmentSelector selector, AttachmentEnd end,
                                               std::string request_hash);

}  // namespace ecvol
