#include "daemon/attachment_operations.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <arpa/inet.h>

#include "attachment/name_rule.h"
#include "engine/volume/name_holders.h"
#include "engine/volume/received_volume.h"

namespace ecvol {
namespace {

using AttachmentEntries = std::vector<nbd::AttachmentEntry>;

constexpr size_t kMaxAddressCount = 4;
// The id of a reader gives no right, and is short so that a volume can list many.
constexpr size_t kReaderIdLength = 8;

// In the form in which the NBD server reports a peer.
Result<std::string> parse_ip_address(const std::string& text) {
  const int family = text.find(':') == std::string::npos ? AF_INET : AF_INET6;
  in6_addr address{};
  std::array<char, INET6_ADDRSTRLEN> canonical_text{};
  if (inet_pton(family, text.c_str(), &address) != 1)
    return make_error(ErrorCode::kInvalidArgument, "'{:.64}' is not an IPv4 or IPv6 address", text);
  return normalize_client_name(inet_ntop(family, &address, canonical_text.data(), canonical_text.size()));
}

bool is_of_host(const Attachment& attachment, const nbd::HostIdentity& host) {
  return attachment.process.host_name == host.name && attachment.process.machine_id == host.machine_id;
}

AttachedProcess get_process(const nbd::AttachmentRequest& request) {
  return {request.host.name, request.host.machine_id, request.process.boot_id, request.process.pid,
          request.process.start_time};
}

nbd::AttachmentEntry make_entry(const VolumeInfo& volume, const Attachment& attachment) {
  const AttachedProcess& process = attachment.process;
  return {.volume = format_export_name({.name = volume.name, .identity = volume.identity}),
          .id = attachment.is_unlisted_readers() ? std::string(nbd::kReadOnlyAttachmentId) : attachment.id,
          .process = {process.boot_id, process.pid, process.start_time},
          .guest = attachment.guest,
          .is_revoked = !attachment.is_active(),
          .is_read_only = attachment.is_read_only};
}

bool has_detach_right(const AccessPolicy& policy, const NbdClientInfo& client, const VolumeInfo& volume,
                      const Attachment& attachment) {
  return attachment.is_read_only ? policy.authorize_client(client, volume.name, volume.attributes).ok()
                                 : policy.has_write_right(client, volume.name, volume.attributes);
}

Task<Result<AttachmentEntries>> attach_process(ExportProvider& provider, NbdClientInfo client, ExportName export_name,
                                               nbd::AttachmentRequest request) {
  const Result<ExportProvider::ClientVolume> volume = co_await provider.find_client_volume(client, export_name);
  ECVOL_CO_RETURN_IF_ERROR(volume.status());
  ECVOL_CO_RETURN_IF_ERROR(check_volume_whole(volume->info));
  const bool is_read_only = request.is_read_only || volume->properties.is_read_only;
  AttachEvent event{.attachment = {.id = is_read_only ? request.id.substr(0, kReaderIdLength) : request.id,
                                   .process = get_process(request),
                                   .guest = is_read_only ? "" : request.guest,
                                   .is_read_only = is_read_only},
                    .is_incoming = request.is_incoming,
                    .is_name_inherited = request.name_use == nbd::NameUse::kInherited};
  if (request.name_use != nbd::NameUse::kNone || is_plain_name(export_name, volume->info.identity)) {
    if (!event.is_name_inherited)
      ECVOL_CO_RETURN_IF_ERROR(check_name_use(volume->info, event.attachment.process.format_client_name()));
    event.plain_name = export_name.name;
  }
  // A process keeps its entry when the volume becomes read-only, so that a revocation still applies to it.
  if (is_read_only && !request.is_read_only) {
    for (const Attachment& attachment : volume->info.attachments) {
      if (attachment.process == event.attachment.process && !attachment.is_read_only)
        co_return AttachmentEntries{make_entry(volume->info, attachment)};
    }
  }
  VolumeAccess& access = volume->volume->get_access();
  Result<AccessEffects> effects = co_await access.change_attachments(event);
  if (is_read_only && absl::IsResourceExhausted(effects.status())) {
    event.attachment = {.id = kUnlistedReadersId, .is_read_only = true};
    effects = co_await access.change_attachments(event);
  }
  ECVOL_CO_RETURN_IF_ERROR(effects.status());
  co_return AttachmentEntries{make_entry(volume->info, effects->selected_attachments.front())};
}

Task<Result<AttachmentEntries>> detach_process(ExportProvider& provider, NbdClientInfo client, ExportName export_name,
                                               nbd::AttachmentRequest request) {
  const Result<ExportProvider::ClientVolume> volume = co_await provider.find_client_volume(client, export_name);
  ECVOL_CO_RETURN_IF_ERROR(volume.status());
  const VolumeInfo& info = volume->info;
  const auto attachment = std::ranges::find(info.attachments, request.id, &Attachment::id);
  if (attachment != info.attachments.end() && !has_detach_right(*provider.get_policy(), client, info, *attachment))
    co_return make_error(ErrorCode::kPermissionDenied, "the client has no right to write volume {}", info.name);
  if (attachment != info.attachments.end() && !is_of_host(*attachment, request.host)) {
    co_return make_error(ErrorCode::kFailedPrecondition, "host {} with machine id {} cannot detach {} from volume {}",
                         request.host.name, request.host.machine_id, attachment->format_holder(), info.name);
  }
  DetachEvent event{.keeps_revoked = request.keeps_revoked};
  event.attachment_ids.push_back(request.id);
  const Result<AccessEffects> effects = co_await volume->volume->get_access().change_attachments(std::move(event));
  ECVOL_CO_RETURN_IF_ERROR(effects.status());
  AttachmentEntries kept_entries;
  if (!effects->proposed_attachments && !effects->selected_attachments.empty())
    kept_entries.push_back(make_entry(info, effects->selected_attachments.front()));
  co_return kept_entries;
}

// The identity of the volume that `guest` uses as `name`. Empty if this set does not know it.
Task<Result<std::string>> find_guest_volume(Controller& controller, std::string name, std::string guest) {
  const VolumeFilter may_matter = [&](const VolumeView& volume) {
    return volume.name == name || volume.has_retired_name_holders ||
           std::ranges::count(volume.attachments, guest, &Attachment::guest) != 0;
  };
  const Result<std::vector<VolumeInfo>> volumes = co_await controller.list_volumes(may_matter);
  ECVOL_CO_RETURN_IF_ERROR(volumes.status());
  const VolumeInfo* const volume = find_inherited_volume(*volumes, name, guest);
  co_return volume == nullptr ? "" : volume->identity;
}

// For a name that selects no volume of the client in this set: whether it may select another set's (V6).
Task<Status> check_name_absence(Controller& controller, std::string name, std::string client_name) {
  const Result<std::vector<std::string>> holders = co_await controller.list_former_name_holders(name);
  ECVOL_CO_RETURN_IF_ERROR(holders.status());
  if (controller.get_status().is_catalog_damaged) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "its damaged catalog may hide a volume named {:.200}; open the NAME@IDENTITY of `ecvol volume "
                         "show`",
                         name);
  }
  if (std::ranges::count(*holders, client_name) == 0 && std::ranges::count(*holders, kAnyNameHolder) == 0)
    co_return Status();
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "client {} may still be using an earlier volume named {}; open the NAME@IDENTITY of `ecvol "
                       "volume show`",
                       client_name, name);
}

Task<Result<AttachmentEntries>> find_volume(ExportProvider& provider, NbdClientInfo client, ExportName export_name,
                                            nbd::AttachmentRequest request) {
  Controller& controller = provider.get_controller();
  const std::string client_name = get_process(request).format_client_name();
  // No name contains a colon, and an identity does.
  if (export_name.identity.empty() && export_name.name.find(':') != std::string::npos)
    export_name.identity = export_name.name;
  const bool is_inheriting = export_name.identity.empty() && !request.guest.empty();
  if (is_inheriting) {
    const Result<std::string> identity = co_await find_guest_volume(controller, export_name.name, request.guest);
    ECVOL_CO_RETURN_IF_ERROR(identity.status());
    export_name.identity = *identity;
  }
  const bool is_plain = export_name.identity.empty();
  const bool is_inherited = is_inheriting && !is_plain;
  const Result<ExportProvider::ClientVolume> volume = co_await provider.find_client_volume(client, export_name);
  const bool is_absent = absl::IsNotFound(volume.status()) || absl::IsPermissionDenied(volume.status());
  // An agent asks every set of its fleet, so an absent volume is no refusal there.
  if (!volume.ok() && (!is_absent || is_inherited || request.is_only_set)) co_return volume.status();
  if (is_inheriting && is_plain) {
    const Result<std::vector<std::string>> holders = co_await controller.list_former_name_holders(export_name.name);
    ECVOL_CO_RETURN_IF_ERROR(holders.status());
    if (!holders->empty()) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "guest {} may have been using an earlier volume named {:.200}; give its disk the "
                           "NAME@IDENTITY of `ecvol volume show`",
                           request.guest, export_name.name);
    }
  }
  // A backup has the name of its source.
  if (!volume.ok() || (is_plain && !request.is_only_set && is_backup_volume(volume->info))) {
    if (is_plain) ECVOL_CO_RETURN_IF_ERROR(co_await check_name_absence(controller, export_name.name, client_name));
    co_return AttachmentEntries();
  }
  if (is_plain) ECVOL_CO_RETURN_IF_ERROR(check_name_use(volume->info, client_name));
  nbd::AttachmentEntry entry = make_entry(volume->info, {});
  entry.is_inherited = is_inherited;
  co_return AttachmentEntries{std::move(entry)};
}

Task<Result<AttachmentEntries>> list_host_entries(ExportProvider& provider, NbdClientInfo client,
                                                  nbd::HostIdentity host) {
  const VolumeFilter has_host = [&](const VolumeView& volume) {
    return std::ranges::any_of(volume.attachments, [&](const Attachment& entry) { return is_of_host(entry, host); });
  };
  const Result<std::vector<VolumeInfo>> volumes = co_await provider.get_controller().list_volumes(has_host);
  ECVOL_CO_RETURN_IF_ERROR(volumes.status());
  const std::shared_ptr<const AccessPolicy> policy = provider.get_policy();
  AttachmentEntries entries;
  for (const VolumeInfo& volume : *volumes) {
    for (const Attachment& attachment : volume.attachments) {
      if (is_of_host(attachment, host) && has_detach_right(*policy, client, volume, attachment))
        entries.push_back(make_entry(volume, attachment));
    }
  }
  co_return entries;
}

// A detach uses only the ids of `selection`.
Task<Status> end_volume_attachments(ExportProvider& provider, std::string name_or_identity, EvictEvent selection,
                                    AttachmentEnd end, std::string request_hash, EndedAttachments& result) {
  const Result<std::shared_ptr<ExportedVolume>> volume = co_await provider.load_volume(std::move(name_or_identity));
  ECVOL_CO_RETURN_IF_ERROR(volume.status());
  AccessEvent event = selection;
  if (end == AttachmentEnd::kDetach) event = DetachEvent{selection.attachment_ids.value_or(std::vector<std::string>())};
  const Result<AccessEffects> effects =
      co_await (*volume)->get_access().change_attachments(std::move(event), std::move(request_hash));
  ECVOL_CO_RETURN_IF_ERROR(effects.status());
  for (const Attachment& attachment : effects->selected_attachments)
    result.attachments.push_back({(*volume)->get_name(), (*volume)->get_identity(), attachment});
  result.closed_connection_count += effects->closed_connection_ids.size();
  co_return Status();
}

Task<Status> end_host_attachments(ExportProvider& provider, std::string host, std::optional<std::string> machine_id,
                                  AttachmentEnd end, std::string request_hash, EndedAttachments& result) {
  const Result<std::vector<VolumeInfo>> volumes = co_await provider.get_controller().list_volumes();
  ECVOL_CO_RETURN_IF_ERROR(volumes.status());
  // `volume list` joins the addresses of a manual attachment.
  std::vector<std::string> addresses = absl::StrSplit(host, ',');
  for (std::string& address : addresses) address = parse_ip_address(address).value_or(address);
  const auto is_of_address = [&](const std::string& address) { return std::ranges::count(addresses, address) != 0; };
  std::set<std::string> connected_identities;
  for (const std::shared_ptr<ExportedVolume>& volume : provider.list_volumes()) {
    for (const VolumeConnection& connection : volume->list_connections()) {
      if (end == AttachmentEnd::kEvict && is_of_address(connection.access.peer_host))
        connected_identities.insert(volume->get_identity());
    }
  }
  std::set<std::string> machine_ids;
  std::vector<Task<Status>> changes;
  for (const VolumeInfo& volume : *volumes) {
    std::vector<std::string> attachment_ids;
    for (const Attachment& attachment : volume.attachments) {
      const AttachedProcess& process = attachment.process;
      if (attachment.is_manual() ? std::ranges::none_of(attachment.addresses, is_of_address)
                                 : process.host_name != host)
        continue;
      if (machine_id && process.machine_id != machine_id) continue;
      if (!attachment.is_manual()) machine_ids.insert(process.machine_id);
      attachment_ids.push_back(attachment.id);
    }
    if (!attachment_ids.empty() || connected_identities.contains(volume.identity))
      changes.push_back(end_volume_attachments(provider, volume.identity, {std::move(attachment_ids), addresses}, end,
                                               request_hash, result));
  }
  if (machine_ids.size() > 1) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "{} machines are named {}; select one of [{}] with --machine-id", machine_ids.size(), host,
                         absl::StrJoin(machine_ids, ", "));
  }
  // A volume that was deleted meanwhile has no attachments.
  for (const Status& status : co_await run_all(std::move(changes))) {
    if (!absl::IsNotFound(status)) ECVOL_CO_RETURN_IF_ERROR(status);
  }
  co_return Status();
}

Status check_selector(const AttachmentSelector& selector, AttachmentEnd end) {
  if (selector.volume_name.has_value() == selector.host.has_value())
    return absl::InvalidArgumentError("specify either a volume's name or a host");
  if (selector.host ? selector.attachment_id.has_value() : selector.machine_id.has_value())
    return absl::InvalidArgumentError("an attachment id needs a volume's name, and a machine id needs a host");
  if (selector.host) return nbd::check_attachment_field("host", *selector.host);
  if (selector.attachment_id) return check_attachment_id(*selector.attachment_id);
  if (end == AttachmentEnd::kEvict) return {};
  return absl::InvalidArgumentError("specify the attachment to detach; `ecvol volume show` lists their ids");
}

}  // namespace

Task<Result<AttachmentEntries>> run_agent_request(ExportProvider& provider, NbdClientInfo client,
                                                  nbd::AttachmentRequest request) {
  if (request.operation == nbd::AttachmentOperation::kList)
    co_return co_await list_host_entries(provider, std::move(client), std::move(request.host));
  const Result<ExportName> export_name = parse_export_name(request.volume);
  ECVOL_CO_RETURN_IF_ERROR(export_name.status());
  if (request.operation == nbd::AttachmentOperation::kFind)
    co_return co_await find_volume(provider, std::move(client), *export_name, std::move(request));
  if (!export_name->attachment_id.empty()) {
    co_return make_error(ErrorCode::kInvalidArgument, "ecvol-agent chooses the attachment; remove '+{}' from the name",
                         export_name->attachment_id);
  }
  if (!export_name->snapshot_name.empty()) co_return absl::InvalidArgumentError("a snapshot has no attachments");
  if (request.operation == nbd::AttachmentOperation::kAttach)
    co_return co_await attach_process(provider, std::move(client), *export_name, std::move(request));
  Result<AttachmentEntries> kept_entries =
      co_await detach_process(provider, std::move(client), *export_name, std::move(request));
  if (absl::IsNotFound(kept_entries.status())) co_return AttachmentEntries();
  co_return kept_entries;
}

Task<Result<VolumeAttachment>> attach_manually(ExportProvider& provider, std::string volume_name, std::string label,
                                               std::string addresses) {
  ECVOL_CO_RETURN_IF_ERROR(check_attachment_id(label));
  if (label == nbd::kReadOnlyAttachmentId || label == kUnlistedReadersId)
    co_return make_error(ErrorCode::kInvalidArgument, "the label '{}' is reserved for read-only exports", label);
  AttachEvent event{.attachment = {.id = std::move(label)}};
  const std::vector<std::string> address_texts = absl::StrSplit(addresses, ',');
  if (address_texts.size() > kMaxAddressCount)
    co_return make_error(ErrorCode::kInvalidArgument, "an attachment has at most {} addresses", kMaxAddressCount);
  for (const std::string& text : address_texts) {
    Result<std::string> address = parse_ip_address(std::string(absl::StripAsciiWhitespace(text)));
    ECVOL_CO_RETURN_IF_ERROR(address.status());
    event.attachment.addresses.push_back(*std::move(address));
  }
  const Result<VolumeInfo> info = co_await provider.get_controller().get_volume_info(std::move(volume_name));
  ECVOL_CO_RETURN_IF_ERROR(info.ok() ? check_volume_whole(*info) : info.status());
  const Result<std::shared_ptr<ExportedVolume>> volume = co_await provider.load_volume(info->identity);
  ECVOL_CO_RETURN_IF_ERROR(volume.status());
  const Result<AccessEffects> effects = co_await (*volume)->get_access().change_attachments(std::move(event));
  ECVOL_CO_RETURN_IF_ERROR(effects.status());
  co_return VolumeAttachment{(*volume)->get_name(), (*volume)->get_identity(), effects->selected_attachments.front()};
}

Task<Result<EndedAttachments>> end_attachments(ExportProvider& provider, AttachmentSelector selector, AttachmentEnd end,
                                               std::string request_hash) {
  ECVOL_CO_RETURN_IF_ERROR(check_selector(selector, end));
  EndedAttachments result;
  if (selector.host) {
    ECVOL_CO_RETURN_IF_ERROR(
        co_await end_host_attachments(provider, *selector.host, selector.machine_id, end, request_hash, result));
    co_return result;
  }
  const std::string volume_name = selector.volume_name.value_or("");
  std::optional<std::vector<std::string>> attachment_ids;
  if (selector.attachment_id) attachment_ids.emplace().push_back(*selector.attachment_id);
  ECVOL_CO_RETURN_IF_ERROR(
      co_await end_volume_attachments(provider, volume_name, {attachment_ids}, end, request_hash, result));
  // The operator would take a misspelled id for an eviction.
  if (end == AttachmentEnd::kEvict && selector.attachment_id && result.attachments.empty())
    co_return make_error(ErrorCode::kNotFound, "volume {} has no attachment {} that may write", volume_name,
                         *selector.attachment_id);
  co_return result;
}

}  // namespace ecvol
