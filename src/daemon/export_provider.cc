#include "daemon/export_provider.h"

#include <algorithm>

#include "admin/health.h"
#include "daemon/attachment_operations.h"
#include "daemon/volume_export.h"
#include "io/event_loop.h"

namespace ecvol {
namespace {

// A client that retries must not displace the other events.
constexpr Duration kRefusalLogInterval = 60s;
constexpr uint64_t kMaxLoggedRefusalCount = 10;
// Below the time for which an outage blocks a request, so a link that has flapped and is then cut does not count.
constexpr Duration kFlappingPeriod = 2s;

const std::string& get_volume_selector(const ExportName& export_name) {
  return export_name.identity.empty() ? export_name.name : export_name.identity;
}

Status make_missing_snapshot_error(const ExportName& export_name) {
  return make_error(ErrorCode::kNotFound, "snapshot '{:.400}' does not exist", format_export_name(export_name));
}

// The newest backup of a backup's volume that a send has closed, or else an empty name.
std::string find_substitute_snapshot(const VolumeInfo& volume) {
  std::string name;
  if (!is_backup_volume(volume) || !is_closed_by_send(volume.attributes, volume.attachments)) return name;
  for (const SnapshotInfo& snapshot : volume.snapshots) {
    if (snapshot.origin != 0 && !snapshot.is_bookmark && !snapshot.is_expired) name = snapshot.name;
  }
  return name;
}

}  // namespace

ExportProvider::ExportProvider(ExportServices services, AccessPolicy policy)
    : services_(std::move(services)), policy_(std::make_shared<AccessPolicy>(std::move(policy))) {}

Status ExportProvider::admit_client(const NbdClientInfo& client) {
  ECVOL_RETURN_IF_ERROR(get_policy()->admit_client(client));
  services_.controller.record_client_contact();
  return {};
}

Task<Result<std::shared_ptr<NbdExport>>> ExportProvider::open_export(NbdOpenRequest request) {
  ECVOL_CO_RETURN_IF_ERROR(admit_client(request.client));
  co_return co_await run_on(services_.control_executor, grant_access(std::move(request)));
}

Task<Result<std::vector<nbd::AttachmentEntry>>> ExportProvider::run_attachment_request(NbdClientInfo client,
                                                                                       nbd::AttachmentRequest request) {
  ECVOL_CO_RETURN_IF_ERROR(admit_client(client));
  co_return co_await run_on(services_.control_executor,
                            run_agent_request(*this, std::move(client), std::move(request)));
}

Result<nbd::Readiness> ExportProvider::get_readiness(const NbdClientInfo& client) {
  ECVOL_RETURN_IF_ERROR(get_policy()->admit_client(client));
  recent_hosts_.record_peer(client.peer_address, std::chrono::steady_clock::now());
  const SetStatus status = services_.controller.get_status();
  // A standby takes over only after an uninterrupted outage, so an agent must not hold this one's errors for it.
  if (is_serving(status) && recent_recoveries_.is_flapping(std::chrono::steady_clock::now() - kFlappingPeriod))
    return nbd::Readiness::kServing;
  if (status.state == SetState::kUnavailable) return nbd::Readiness::kUnable;
  if (status.is_active) return is_serving(status) ? nbd::Readiness::kServing : nbd::Readiness::kAble;
  const auto usable_count = std::ranges::count_if(status.members, [](const MemberStatus& member) {
    return member.is_reachable && member.state == MemberState::kInSync;
  });
  return usable_count != 0 && usable_count >= status.data_count ? nbd::Readiness::kAble : nbd::Readiness::kUnable;
}

void ExportProvider::record_state_change() {
  recent_recoveries_.record_state(services_.controller.get_status().state == SetState::kUnavailable,
                                  std::chrono::steady_clock::now());
}

Result<nbd::ControllerIdentity> ExportProvider::get_controller_identity() {
  const SetStatus status = services_.controller.get_status();
  return nbd::ControllerIdentity{.set_uuid = status.set_uuid, .active_term = status.is_active ? status.term : 0};
}

// An identity gets the same refusal whether another tenant's volume exists or not.
Status ExportProvider::hide_error(const Status& error, const NbdClientInfo& client,
                                  const ExportName& export_name) const {
  if (!absl::IsNotFound(error) && !absl::IsDataLoss(error) && !absl::IsPermissionDenied(error)) return error;
  ECVOL_RETURN_IF_ERROR(get_policy()->authorize_client(client, export_name.name).status());
  return make_error(ErrorCode::kNotFound, "volume '{:.200}' does not exist",
                    format_export_name({.name = export_name.name, .identity = export_name.identity}));
}

Task<Result<ExportProvider::ClientVolume>> ExportProvider::find_client_volume(NbdClientInfo client,
                                                                              ExportName export_name) {
  const Result<VolumeInfo> info = co_await services_.controller.get_volume_info(get_volume_selector(export_name));
  const Result<NbdExportProperties> properties =
      info.ok() ? get_policy()->authorize_client(client, info->name, info->attributes) : info.status();
  if (!properties.ok()) co_return hide_error(properties.status(), client, export_name);
  co_return ClientVolume{store_info(*info), *info, *properties};
}

Task<Result<std::shared_ptr<NbdExport>>> ExportProvider::grant_access(NbdOpenRequest request) {
  Result<ExportName> export_name = parse_export_name(request.name);
  ECVOL_CO_RETURN_IF_ERROR(export_name.status());
  // The errors of the open describe the volume's state, so the client is authorized first.
  const Result<ClientVolume> client_volume = co_await find_client_volume(request.client, *export_name);
  ECVOL_CO_RETURN_IF_ERROR(client_volume.status());
  const VolumeInfo& info = client_volume->info;
  if (export_name->snapshot_name.empty() && export_name->attachment_id == nbd::kReadOnlyAttachmentId)
    export_name->snapshot_name = find_substitute_snapshot(info);
  const bool is_snapshot = !export_name->snapshot_name.empty() && export_name->snapshot_name != kSendExportName;
  ExportName full_name{info.name, info.identity, "", export_name->snapshot_name, export_name->snapshot_nonce};
  Result<std::shared_ptr<Volume>> volume;
  if (is_snapshot) {
    const auto snapshot = std::ranges::find(info.snapshots, full_name.snapshot_name, &SnapshotInfo::name);
    if (snapshot == info.snapshots.end() || full_name.snapshot_nonce.value_or(snapshot->nonce) != snapshot->nonce)
      co_return make_missing_snapshot_error(*export_name);
    full_name.snapshot_nonce = snapshot->nonce;
    volume = co_await services_.controller.open_snapshot(info.identity, snapshot->name, snapshot->nonce);
    ECVOL_CO_RETURN_IF_ERROR(volume.status());
  } else {
    volume = co_await services_.controller.open_volume(full_name.identity);
    if (!volume.ok()) co_return hide_error(volume.status(), request.client, *export_name);
  }
  Result<std::shared_ptr<ExportedVolume>> exported_volume = co_await read_volume(full_name.identity);
  ECVOL_CO_RETURN_IF_ERROR(exported_volume.status());
  // The connections are the first stage of the lane's pipeline.
  Executor& executor = dynamic_cast<EventLoop&>((*volume)->get_executor()).get_owner();
  Result<std::shared_ptr<AccessGrant>> grant = (*exported_volume)->add_grant(request.client, *export_name);
  if (!grant.ok()) co_return hide_error(grant.status(), request.client, *export_name);
  std::shared_ptr<ExecutorAdmission>& pools = admission_pools_[&executor];
  if (!pools) pools = std::make_shared<ExecutorAdmission>();
  ExportedVolume::RequestPath request_path = (*exported_volume)->get_request_path(executor, pools);
  // No write changes a snapshot, so its reads wait for none.
  if (is_snapshot) request_path.order = nullptr;
  auto volume_export =
      std::make_shared<VolumeExport>(*volume, *exported_volume, *grant, std::move(request_path),
                                     full_name.snapshot_name.empty() ? "" : format_export_name(full_name));
  if (!request.is_query)
    ECVOL_CO_RETURN_IF_ERROR(co_await (*exported_volume)->open_grant(*grant, *export_name, *std::move(volume)));
  co_return volume_export;
}

Task<Result<std::vector<std::string>>> ExportProvider::list_exports(NbdClientInfo client) {
  ECVOL_CO_RETURN_IF_ERROR(admit_client(client));
  const VolumeFilter is_authorized = [&client, policy = get_policy()](const VolumeView& volume) {
    return policy->authorize_client(client, volume.name, volume.attributes).ok();
  };
  co_return co_await services_.controller.list_volume_names(is_authorized);
}

Task<Result<std::vector<std::string>>> ExportProvider::list_bitmaps(NbdOpenRequest request) {
  std::vector<std::string> names;
  const Result<ExportName> export_name = parse_export_name(request.name);
  if (!export_name.ok() || export_name->snapshot_name.empty()) co_return names;
  ECVOL_CO_RETURN_IF_ERROR(admit_client(request.client));
  const Result<ClientVolume> volume =
      co_await run_on(services_.control_executor, find_client_volume(request.client, *export_name));
  ECVOL_CO_RETURN_IF_ERROR(volume.status());
  for (const SnapshotInfo& snapshot : volume->info.snapshots) {
    if (snapshot.name == export_name->snapshot_name) co_return names;
    if (!snapshot.is_expired) names.push_back(snapshot.name);
  }
  if (export_name->snapshot_name == kSendExportName) co_return names;
  co_return make_missing_snapshot_error(*export_name);
}

void ExportProvider::report_refusal(const NbdClientInfo& client, const Status& reason) {
  // The client retries until a controller serves, and the set's state has events of its own.
  if (reason.code() == ErrorCode::kUnavailable || reason.code() == ErrorCode::kAborted) return;
  if (absl::IsPermissionDenied(reason) || absl::IsFailedPrecondition(reason)) ++refusal_count_;
  if (get_time() >= refusal_interval_end_) {
    refusal_interval_end_ = get_time() + kRefusalLogInterval;
    interval_refusal_count_ = 0;
  }
  if (++interval_refusal_count_ > kMaxLoggedRefusalCount) return;
  services_.record_event({EventSeverity::kWarning, "client_refused",
                          fmt::format("refused the client at {}: {}{}", client.peer_address, get_message(reason),
                                      interval_refusal_count_ == kMaxLoggedRefusalCount
                                          ? "; further refusals in this minute are not logged"
                                          : "")});
}

std::shared_ptr<const AccessPolicy> ExportProvider::get_policy() const {
  const std::lock_guard lock(mutex_);
  return policy_;
}

void ExportProvider::set_policy(AccessPolicy policy) {
  const std::lock_guard lock(mutex_);
  policy_ = std::make_shared<AccessPolicy>(std::move(policy));
  for (const auto& [identity, volume] : volumes_) volume->set_policy(policy_);
}

void ExportProvider::remove_limits() {
  AccessPolicy policy = *get_policy();
  policy.applies_limits = false;
  set_policy(std::move(policy));
}

Task<Result<std::shared_ptr<ExportedVolume>>> ExportProvider::load_volume(std::string name_or_identity) {
  return run_on(services_.control_executor, read_volume(std::move(name_or_identity)));
}

Task<Status> ExportProvider::load_volumes() {
  return run_on(services_.control_executor, read_volumes());
}

Task<Result<std::shared_ptr<ExportedVolume>>> ExportProvider::read_volume(std::string name_or_identity) {
  Result<VolumeInfo> info = co_await services_.controller.get_volume_info(std::move(name_or_identity));
  ECVOL_CO_RETURN_IF_ERROR(info.status());
  co_return store_info(*std::move(info));
}

Task<Status> ExportProvider::read_volumes() {
  Result<std::vector<VolumeInfo>> infos = co_await services_.controller.list_volumes();
  ECVOL_CO_RETURN_IF_ERROR(infos.status());
  std::map<std::string, std::shared_ptr<ExportedVolume>> volumes;
  for (VolumeInfo& info : *infos) {
    std::shared_ptr<ExportedVolume>& volume = volumes[info.identity];
    volume = store_info(std::move(info));
  }
  const std::lock_guard lock(mutex_);
  volumes_ = std::move(volumes);
  co_return Status();
}

std::shared_ptr<ExportedVolume> ExportProvider::store_info(VolumeInfo info) {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<ExportedVolume>& volume = volumes_[info.identity];
  if (volume) {
    volume->set_info(std::move(info));
  } else {
    volume = std::make_shared<ExportedVolume>(services_, std::move(info), policy_);
  }
  return volume;
}

std::vector<std::shared_ptr<ExportedVolume>> ExportProvider::list_volumes() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::shared_ptr<ExportedVolume>> volumes;
  volumes.reserve(volumes_.size());
  for (const auto& [identity, volume] : volumes_) volumes.push_back(volume);
  return volumes;
}

}  // namespace ecvol
