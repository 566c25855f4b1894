// The admin operations on attachments.
#include "admin/backup_job.h"
#include "daemon/admin_api.h"
#include "daemon/attachment_operations.h"

namespace ecvol {
namespace {

Json describe_volume_attachment(const VolumeAttachment& entry) {
  Json document = describe_attachment(entry.attachment);
  document["volume"] = entry.volume_name;
  return document;
}

AttachmentSelector read_selector(RequestArguments& arguments) {
  const auto read_option = [&](const std::string& key) {
    return arguments.has_value(key) ? std::optional(arguments.read_value<std::string>(key)) : std::nullopt;
  };
  return {read_option("name"), read_option("attachment"), read_option("host"), read_option("machine_id")};
}

}  // namespace

Json describe_attachment(const Attachment& attachment) {
  const auto encode_text = [](const std::string& text) { return text.empty() ? Json() : Json(text); };
  return {{"id", attachment.id},
          {"state", attachment.is_active() ? "active" : "revoked"},
          {"is_manual", attachment.is_manual()},
          {"is_read_only", attachment.is_read_only},
          {"host", attachment.format_host()},
          {"machine_id", encode_text(attachment.process.machine_id)},
          {"pid", attachment.process == AttachedProcess() ? Json() : Json(attachment.process.pid)},
          {"guest", encode_text(attachment.guest)}};
}

Status AdminApi::authorize_host(const AdminCaller& caller, RequestArguments arguments) {
  const std::shared_ptr<const AccessPolicy> policy = dependencies_.export_provider.get_policy();
  if (!policy->identities.contains(caller.name)) return {};
  // A request without a name selects a host's attachments, which any volume may have.
  const auto name = arguments.read_value<std::string>("name", "");
  const auto may_be_selected = [name, id = get_volume_id(name)](const VolumeView& volume) {
    return name.empty() || volume.name == name || volume.id == id;
  };
  const Result<std::vector<VolumeInfo>> volumes =
      run_task({"", Json::object(), ""}, controller_.list_volumes(may_be_selected));
  ECVOL_RETURN_IF_ERROR(volumes.status());
  for (const VolumeInfo& volume : *volumes) {
    if (!name.empty() && name != volume.name && name != volume.identity) continue;
    if (policy->has_write_right({.identity = caller.name, .role = caller.role}, volume.name, volume.attributes))
      continue;
    return make_error(ErrorCode::kPermissionDenied, "identity '{}' may not write {}, so this needs an operator",
                      caller.name, name.empty() ? "every volume" : "volume " + volume.name);
  }
  return {};
}

void AdminApi::add_attachment_operations() {
  ExportProvider& provider = dependencies_.export_provider;
  operations_["volume/attach"] = [this, &provider](RequestArguments& arguments) -> Result<Json> {
    Task<Result<VolumeAttachment>> task =
        attach_manually(provider, arguments.read_value<std::string>("name"), arguments.read_value<std::string>("label"),
                        arguments.read_value<std::string>("address"));
    const Result<VolumeAttachment> entry = run_task(arguments, std::move(task));
    ECVOL_RETURN_IF_ERROR(entry.status());
    record_request(arguments);
    Json document = describe_volume_attachment(*entry);
    document["export_name"] = format_export_name({entry->volume_name, entry->volume_identity, entry->attachment.id});
    return document;
  };
  for (const AttachmentEnd end : {AttachmentEnd::kEvict, AttachmentEnd::kDetach}) {
    const char* const name = end == AttachmentEnd::kEvict ? "volume/evict" : "volume/detach";
    operations_[name] = [this, &provider, end](RequestArguments& arguments) -> Result<Json> {
      const Result<EndedAttachments> ended =
          run_task(arguments, end_attachments(provider, read_selector(arguments), end, hash_request(arguments)));
      ECVOL_RETURN_IF_ERROR(ended.status());
      record_request(arguments);
      Json attachments = Json::array();
      for (const VolumeAttachment& entry : ended->attachments) attachments.push_back(describe_volume_attachment(entry));
      return Json{{"attachments", attachments}, {"closed_connection_count", ended->closed_connection_count}};
    };
  }
}

}  // namespace ecvol
