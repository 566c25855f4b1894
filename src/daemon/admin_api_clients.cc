// The admin operations on a volume's clients: their access, limits and statistics.
#include <set>

#include "daemon/admin_api.h"
#include "engine/volume/name_holders.h"

namespace ecvol {
namespace {

constexpr std::array kSettingKeys = {kReadOnlyAttribute,          kSingleWriterAttribute, kMaxIopsAttribute,
                                     kMaxBytesPerSecondAttribute, kIdentitiesAttribute,   kReadOnlyIdentitiesAttribute};

// The rest of a volume's attributes is for its other settings and the holders of its name.
constexpr size_t kMaxIdentitiesLength = 1536;

size_t get_identities_length(const VolumeAttributes& attributes) {
  size_t length = 0;
  for (const char* key : {kIdentitiesAttribute, kReadOnlyIdentitiesAttribute}) {
    if (const auto entry = attributes.find(key); entry != attributes.end()) length += entry->second.size();
  }
  return length;
}

Json describe_connections(const std::vector<VolumeConnection>& volume_connections) {
  Json connections = Json::array();
  for (const auto& [client, client_name, access] : volume_connections) {
    const char* const role = access.is_writer ? "writer" : "read-write";
    connections.push_back({{"peer_address", client.peer_address},
                           {"identity", client.identity ? Json(*client.identity) : Json()},
                           {"client", client_name},
                           {"attachment", access.attachment_id.empty() ? Json() : Json(access.attachment_id)},
                           {"role", access.is_read_only ? "read-only" : role}});
  }
  return connections;
}

Json describe_identities(const AccessPolicy& policy, const VolumeInfo& volume) {
  std::set<std::string> names;
  for (const auto& [name, rule] : policy.identities) names.insert(name);
  for (const char* key : {kIdentitiesAttribute, kReadOnlyIdentitiesAttribute}) {
    for (std::string& name : list_attribute_identities(volume.attributes, key)) names.insert(std::move(name));
  }
  Json identities = Json::array();
  for (const std::string& name : names) {
    const Result<NbdExportProperties> properties =
        policy.authorize_client({.identity = name}, volume.name, volume.attributes);
    if (properties.ok()) identities.push_back({{"name", name}, {"is_read_only", properties->is_read_only}});
  }
  return identities;
}

// The kind of TLS credentials that a client should use: "none", "psk" or "x509".
std::string get_tls_mode(const NbdTlsOptions& tls) {
  if (!has_tls(tls)) return "none";
  return tls.psk_file.empty() ? "x509" : "psk";
}

Json describe_volume(const AccessPolicy& access, const VolumeInfo& volume) {
  const VolumePolicy policy = access.get_volume_policy(volume.name, volume.attributes);
  Json attachments = Json::array();
  std::set<std::string> hosts;
  for (const Attachment& attachment : volume.attachments) {
    attachments.push_back(describe_attachment(attachment));
    if (attachment.is_active_writer()) hosts.insert(attachment.format_host());
  }
  const auto progress = volume.attributes.find(kSendProgressAttribute);
  const auto owner = volume.attributes.find(kBackupOwnerAttribute);
  Json document = volume;
  document.update({{"identity", volume.identity},
                   {"attachments", attachments},
                   {"hosts", hosts},
                   {"is_protected", volume.attributes.contains(kProtectedAttribute)},
                   {"is_template", volume.attributes.contains(kTemplateAttribute)},
                   {"template", volume.template_name.empty() ? Json() : Json(volume.template_name)},
                   {"backup_owner", owner == volume.attributes.end() ? Json() : Json(owner->second)},
                   {"clone_count", volume.clone_count},
                   {"snapshot_count", volume.snapshots.size()},
                   {"rollback", volume.rollback_name.empty() ? Json() : Json(volume.rollback_name)},
                   {"send_progress", progress == volume.attributes.end() ? Json() : Json(progress->second)},
                   {"send_stage", get_send_stage_name(get_send_stage(volume.attributes))},
                   {"is_partial", is_partial_copy(volume.attributes, volume.attachments) ||
                                      volume.attributes.contains(kAbandonedAttribute)},
                   {"is_received", volume.attributes.contains(kReceivedAttribute)},
                   {"is_backup", is_backup_volume(volume)},
                   {"snapshot_bytes", volume.snapshot_bytes},
                   {"snapshot_reserve_bytes", volume.snapshot_reserve_bytes},
                   {"has_snapshot_reserve", volume.has_snapshot_reserve},
                   {"snapshot_space_bytes", volume.snapshot_space_bytes},
                   {"has_unprotected_snapshots", volume.has_unprotected_snapshots},
                   {"is_read_only", policy.is_read_only},
                   {"is_single_writer", policy.is_single_writer},
                   {"max_iops", policy.limits.max_iops},
                   {"max_bytes_per_second", policy.limits.max_bytes_per_second}});
  return document;
}

Json describe_statistics(const ExportedVolume& volume) {
  const VolumeStatistics& statistics = volume.get_statistics();
  Json document = {{"name", volume.get_name()},
                   {"identity", volume.get_identity()},
                   {"connection_count", volume.count_connections()},
                   {"limited_seconds", to_seconds(Duration(statistics.limited_nanoseconds.get_value()))},
                   {"overloaded_seconds", to_seconds(Duration(statistics.overloaded_nanoseconds.get_value()))}};
  for (size_t index = 0; index < kRequestKindNames.size(); ++index) {
    const RequestCounters& requests = statistics.requests[index];
    document[kRequestKindNames[index]] = {
        {"request_count", requests.request_count.get_value()},
        {"byte_count", requests.byte_count.get_value()},
        {"error_count", requests.error_count.get_value()},
        {"latency_seconds", requests.get_latency_seconds()},
        {"wait_seconds", static_cast<double>(requests.wait_microseconds.get_value()) / 1e6}};
  }
  return document;
}

Task<Status> set_volume(ExportProvider& provider, Controller& controller, std::string name, VolumeAttributes settings,
                        bool is_reset, std::optional<std::optional<uint64_t>> snapshot_reserve) {
  if (snapshot_reserve) ECVOL_CO_RETURN_IF_ERROR(co_await controller.set_snapshot_reserve(name, *snapshot_reserve));
  if (settings.empty() && !is_reset && !snapshot_reserve) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "no setting is given for volume {}; `ecvol volume show` prints the current ones", name);
  }
  const std::shared_ptr<const AccessPolicy> policy = provider.get_policy();
  ECVOL_CO_RETURN_IF_ERROR(co_await controller.update_volume_attributes(name, [&](VolumeInfo& info) {
    const bool was_shared = !policy->get_volume_policy(info.name, info.attributes).is_single_writer;
    for (const char* key : kSettingKeys) {
      if (is_reset) info.attributes.erase(key);
    }
    const size_t previous_length = get_identities_length(info.attributes);
    for (const auto& [key, value] : settings) info.attributes[key] = value;
    const size_t active_count = std::ranges::count_if(info.attachments, &Attachment::is_active_writer);
    if (was_shared && policy->get_volume_policy(info.name, info.attributes).is_single_writer && active_count > 1) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "volume {0} has {1} active attachments; stop all but one of the clients that `ecvol volume "
                        "show {0}` lists, or use `ecvol volume evict {0} --attachment ID`",
                        info.name, active_count);
    }
    // Release 3.0.0 stored longer lists.
    return get_identities_length(info.attributes) <= previous_length ? Status() : check_settings(info.attributes);
  }));
  co_return (co_await provider.load_volume(name)).status();
}

Task<Status> readmit_client(ExportProvider& provider, std::string name, std::string client_name) {
  const Result<std::shared_ptr<ExportedVolume>> volume = co_await provider.load_volume(std::move(name));
  ECVOL_CO_RETURN_IF_ERROR(volume.status());
  co_return co_await (*volume)->readmit_client(std::move(client_name));
}

}  // namespace

Status check_settings(const VolumeAttributes& settings) {
  if (get_identities_length(settings) <= kMaxIdentitiesLength) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the lists of identities have {} characters, and the limit is {}; use [identity] rules instead",
                    get_identities_length(settings), kMaxIdentitiesLength);
}

VolumeAttributes read_volume_settings(RequestArguments& arguments) {
  VolumeAttributes settings;
  for (const char* key : {kReadOnlyAttribute, kSingleWriterAttribute}) {
    if (arguments.has_value(key)) settings[key] = arguments.read_value<bool>(key) ? "true" : "false";
  }
  for (const char* key : {kMaxIopsAttribute, kMaxBytesPerSecondAttribute}) {
    if (arguments.has_value(key)) settings[key] = std::to_string(arguments.read_value<uint64_t>(key));
  }
  for (const char* key : {kIdentitiesAttribute, kReadOnlyIdentitiesAttribute}) {
    if (arguments.has_value(key)) settings[key] = arguments.read_value<std::string>(key);
  }
  return settings;
}

void AdminApi::add_client_operations() {
  ExportProvider& provider = dependencies_.export_provider;
  operations_["volume/show"] = [this](RequestArguments& arguments) { return show_volume(arguments); };
  operations_["volume/list"] = [this, &provider](RequestArguments& arguments) -> Result<Json> {
    const Result<std::vector<VolumeInfo>> volumes = run_task(arguments, controller_.list_volumes());
    ECVOL_RETURN_IF_ERROR(volumes.status());
    const std::shared_ptr<const AccessPolicy> access = provider.get_policy();
    Json documents = Json::array();
    for (const VolumeInfo& volume : *volumes) documents.push_back(describe_volume(*access, volume));
    return documents;
  };
  operations_["volume/set"] = [this, &provider](RequestArguments& arguments) {
    std::optional<std::optional<uint64_t>> snapshot_reserve;
    if (arguments.has_value("snapshot_reserve_bytes"))
      snapshot_reserve.emplace(arguments.read_nullable_value<uint64_t>("snapshot_reserve_bytes"));
    return run_change(arguments, set_volume(provider, controller_, arguments.read_value<std::string>("name"),
                                            read_volume_settings(arguments), arguments.read_value<bool>("reset", false),
                                            snapshot_reserve));
  };
  operations_["volume/readmit"] = [this, &provider](RequestArguments& arguments) {
    return run_change(arguments, readmit_client(provider, arguments.read_value<std::string>("name"),
                                                arguments.read_value<std::string>("client", "")));
  };
  operations_["volume/statistics"] = [this, &provider](RequestArguments& arguments) -> Result<Json> {
    ECVOL_RETURN_IF_ERROR(run_task(arguments, provider.load_volumes()));
    Json volumes = Json::array();
    for (const std::shared_ptr<ExportedVolume>& volume : provider.list_volumes())
      volumes.push_back(describe_statistics(*volume));
    return volumes;
  };
}

Result<Json> AdminApi::show_volume(RequestArguments& arguments) {
  const Result<VolumeInfo> volume =
      run_task(arguments, controller_.get_volume_info(arguments.read_value<std::string>("name")));
  ECVOL_RETURN_IF_ERROR(volume.status());
  const Result<std::shared_ptr<ExportedVolume>> exported_volume =
      run_task(arguments, dependencies_.export_provider.load_volume(volume->identity));
  ECVOL_RETURN_IF_ERROR(exported_volume.status());
  const std::shared_ptr<const AccessPolicy> access = dependencies_.export_provider.get_policy();
  const std::vector<VolumeConnection> connections = (*exported_volume)->list_connections();
  Json stored_settings = Json::array();
  for (const char* key : kSettingKeys) {
    if (volume->attributes.contains(key)) stored_settings.push_back(key);
  }
  Json document = describe_volume(*access, *volume);
  document.update({{"stored_settings", stored_settings},
                   {"snapshots", describe_snapshots(*volume)},
                   {"name_holders", list_name_holders(volume->attributes)},
                   {"former_name_holders", volume->former_name_holders},
                   {"listen_address", format_address(dependencies_.nbd_address)},
                   {"tls_mode", get_tls_mode(dependencies_.get_tls_options())},
                   {"identities", describe_identities(*access, *volume)},
                   {"connections", describe_connections(connections)}});
  for (Json& attachment : document["attachments"]) {
    attachment["is_connected"] = nullptr;
    if (attachment["is_read_only"]) continue;
    attachment["is_connected"] = std::ranges::any_of(connections, [&](const VolumeConnection& connection) {
      return attachment["id"] == connection.access.attachment_id;
    });
  }
  return document;
}

}  // namespace ecvol
