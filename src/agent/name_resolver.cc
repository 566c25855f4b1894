#include "agent/name_resolver.h"

#include "agent/name_lookup.h"
#include "guest_disk/grow.h"

namespace ecvol::agent {
namespace {

std::string format_snapshot_key(const ExportName& name) {
  return name.identity + "/" + name.snapshot_name;
}

}  // namespace

void ResolvedName::set_snapshot_nonce(uint64_t nonce) {
  name.snapshot_nonce = nonce;
  resolutions[format_snapshot_key(name)] = format_snapshot_nonce(nonce);
}

Task<Result<ResolvedName>> NameResolver::resolve_name(std::string export_name, TimePoint deadline) {
  const Result<ExportName> parsed_name = parse_export_name(export_name);
  ECVOL_CO_RETURN_IF_ERROR(parsed_name.status());
  ResolvedName resolved{.name = *parsed_name};
  ExportName& name = resolved.name;
  const bool is_same_volume = name.attachment_id == kSameVolumeLabel;
  if (is_same_volume) name.attachment_id.clear();
  if (!name.attachment_id.empty() && name.attachment_id != nbd::kReadOnlyAttachmentId) {
    co_return make_error(ErrorCode::kInvalidArgument, "the agent takes no label; open '{0}', or '{0}+{1}' to read",
                         format_export_name({.name = name.name, .identity = name.identity}),
                         nbd::kReadOnlyAttachmentId);
  }
  // No name contains a colon, and an identity does.
  if (name.identity.empty() && name.name.find(':') != std::string::npos) name.identity = name.name;
  if (name.identity.empty()) ECVOL_CO_RETURN_IF_ERROR(co_await resolve_volume(resolved, is_same_volume, deadline));
  if (get_set_uuid(format_export_name(name)).empty())
    co_return make_error(ErrorCode::kInvalidArgument, "volume identity '{:.64}' is not SET_UUID:NUMBER", name.identity);
  if (!name.snapshot_name.empty() && !name.snapshot_nonce) ECVOL_CO_RETURN_IF_ERROR(resolve_snapshot(resolved));
  co_return resolved;
}

Task<Status> NameResolver::resolve_volume(ResolvedName& resolved, bool is_same_volume, TimePoint deadline) {
  ExportName& name = resolved.name;
  const NameBinding* const binding = record_.find_binding(name.name);
  const bool is_bound = binding != nullptr;
  if (is_bound) {
    name.identity = binding->value;
    resolved.is_reconnection = binding->expects_reconnection();
    resolved.name_use = nbd::NameUse::kInherited;
  } else if (is_same_volume) {
    co_return make_error(ErrorCode::kNotFound, "this process has opened no volume as '{:.200}'", name.name);
  }
  if (!is_same_volume) {
    const nbd::AttachmentRequest request{.operation = nbd::AttachmentOperation::kFind,
                                         .volume = format_export_name({.name = name.name, .identity = name.identity}),
                                         .process = attachments_.get_process(),
                                         .guest = attachments_.get_incoming_guest()};
    const SearchOptions search = attachments_.make_open_search(deadline);
    const Result<nbd::AttachmentEntry> entry = co_await look_up_name(controllers_, search, request);
    if (resolved.is_reconnection && absl::IsNotFound(entry.status())) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "this process may still be using an earlier volume named {}; restart it, or open the "
                           "NAME@IDENTITY of `ecvol volume show`: {}",
                           name.name, get_message(entry.status()));
    }
    ECVOL_CO_RETURN_IF_ERROR(entry.status());
    const Result<ExportName> found = parse_export_name(entry->volume);
    ECVOL_CO_RETURN_IF_ERROR(found.status());
    // A reconnection, a further connection of one image and a new disk of a guest look alike, and the last would mean
    // another volume. The agent cannot see that a disk without a connection is removed.
    if (is_bound && found->name != name.name) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "this process is still using an earlier volume named {}, which is now {}; open the "
                           "NAME@IDENTITY of `ecvol volume show`, or rename that volume back",
                           name.name, entry->volume);
    }
    name.identity = found->identity;
    if (!is_bound) resolved.name_use = entry->is_inherited ? nbd::NameUse::kInherited : nbd::NameUse::kCurrent;
  }
  resolved.resolutions[name.name] = name.identity;
  co_return Status();
}

Status NameResolver::resolve_snapshot(ResolvedName& resolved) const {
  if (const NameBinding* const binding = record_.find_binding(format_snapshot_key(resolved.name))) {
    resolved.is_reconnection |= binding->expects_reconnection();
    resolved.set_snapshot_nonce(std::strtoull(binding->value.c_str(), nullptr, 16));
  } else if (attachments_.claim_incoming_marker()) {
    // A snapshot has no attachment, so only the source's host knows the nonce.
    return make_error(ErrorCode::kFailedPrecondition,
                      "the source of this migration may be reading an earlier snapshot named {}; give the disk the "
                      "export_name of `ecvol snapshot list --json`",
                      resolved.name.snapshot_name);
  }
  return {};
}

}  // namespace ecvol::agent
