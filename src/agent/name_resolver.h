// Gives an export name of the client process its identity, which is looked up only once (N2).
#pragma once

#include "agent/attachment_table.h"
#include "agent/process_record.h"
#include "nbd/export_name.h"

namespace ecvol::agent {

struct ResolvedName {
  // Keeps the nonce that the controller has found for the snapshot.
  void set_snapshot_nonce(uint64_t nonce);

  ExportName name;  // It has an identity, and its id is empty or nbd::kReadOnlyAttachmentId.
  nbd::NameUse name_use = nbd::NameUse::kNone;
  ProcessRecord::Resolutions resolutions{};  // What the client has left to the agent.
  bool is_reconnection = false;
};

class NameResolver {
 public:
  NameResolver(Controllers& controllers, AttachmentTable& attachments, const ProcessRecord& record)
      : controllers_(controllers), attachments_(attachments), record_(record) {}

  Task<Result<ResolvedName>> resolve_name(std::string export_name, TimePoint deadline);

 private:
  Task<Status> resolve_volume(ResolvedName& resolved, bool is_same_volume, TimePoint deadline);
  Status resolve_snapshot(ResolvedName& resolved) const;

  Controllers& controllers_;
  AttachmentTable& attachments_;
  const ProcessRecord& record_;
};

}  // namespace ecvol::agent
