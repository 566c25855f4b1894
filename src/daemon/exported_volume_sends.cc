// How a send's claim of an ExportedVolume limits its other clients, and how their writes end it.
#include "daemon/exported_volume.h"

namespace ecvol {
namespace {

// The snapshot that a restore has left, if it is the only one that reserves space. The backup's set has the same.
std::optional<std::string> find_restored_snapshot(const VolumeInfo& volume) {
  std::vector<SnapshotInfo> snapshots = volume.snapshots;
  std::erase_if(snapshots, [](const SnapshotInfo& snapshot) {
    return snapshot.is_bookmark || snapshot.is_expired || is_job_snapshot(snapshot);
  });
  const auto received = volume.attributes.find(kReceivedAttribute);
  const bool is_restored = received != volume.attributes.end() && received->second == kReceivedRestoreValue;
  if (!is_restored || snapshots.size() != 1 || snapshots.front().origin == 0) return std::nullopt;
  return snapshots.front().name;
}

}  // namespace

Status ExportedVolume::check_send_claim(const AccessGrant& grant) const {
  const std::string token = get_send_token(info_.attributes);
  switch (grant.content) {
    case GrantedContent::kSnapshot:
      return {};
    case GrantedContent::kSendTarget:
      return grant.send_token == token ? Status() : make_ended_send_error(info_.name);
    case GrantedContent::kVolume:
      break;
  }
  ECVOL_RETURN_IF_ERROR(check_volume_whole(info_));
  if (grant.properties.is_read_only || token.empty() || token == grant.send_token) return {};
  return make_unfinished_send_error(info_.name);
}

std::optional<std::string> ExportedVolume::find_writable_connection() const {
  const std::lock_guard lock(mutex_);
  for (const std::shared_ptr<AccessGrant>& grant : grants_) {
    if (grant->content == GrantedContent::kVolume && !grant->properties.is_read_only && grant->access &&
        !grant->access->is_closed())
      return grant->client.peer_address;
  }
  return std::nullopt;
}

bool ExportedVolume::has_send_state() const {
  const std::lock_guard lock(mutex_);
  return has_send_attributes(info_.attributes);
}

Task<Status> ExportedVolume::erase_send_state() {
  Controller& controller = services_.controller;
  ECVOL_CO_RETURN_IF_ERROR(co_await controller.update_volume_attributes(identity_, [](VolumeInfo& info) {
    ECVOL_RETURN_IF_ERROR(check_volume_whole(info));
    erase_send_attributes(info.attributes);
    return Status();
  }));
  ECVOL_CO_RETURN_IF_ERROR(co_await controller.release_send_space(identity_));
  co_return co_await run_on(services_.control_executor, reload_info());
}

Task<Status> ExportedVolume::reload_info() {
  Result<VolumeInfo> info = co_await services_.controller.get_volume_info(identity_);
  if (info.ok()) set_info(*info);
  co_return info.status();
}

Task<Status> ExportedVolume::admit_first_write() {
  if (!has_send_state()) co_return Status();
  Status status = co_await erase_send_state();
  if (absl::IsFailedPrecondition(status)) co_return absl::PermissionDeniedError(status.message());
  if (!absl::IsResourceExhausted(status)) co_return status;
  const Result<VolumeInfo> info = co_await services_.controller.get_volume_info(identity_);
  ECVOL_CO_RETURN_IF_ERROR(info.status());
  if (const std::optional<std::string> name = find_restored_snapshot(*info)) {
    std::vector<std::string> volumes = {identity_};
    ECVOL_CO_RETURN_IF_ERROR(
        co_await services_.controller.delete_snapshots(*name, std::move(volumes), /*keeps_bookmarks=*/true));
    services_.record_event(
        {EventSeverity::kWarning, "restored_snapshot_released",
         fmt::format("the restored snapshot {}/{} has become a bookmark, because the set has no space for it beside "
                     "the volume's writes; the backup is unchanged",
                     info->name, *name)});
    co_return co_await erase_send_state();
  }
  if (!has_logged_send_refusal_.exchange(true)) {
    services_.record_event({EventSeverity::kWarning, "write_refused",
                            fmt::format("volume {}: refused the first write after a send, because the set has no space "
                                        "to keep its snapshots beside the writes; delete them, or free space",
                                        info->name)});
  }
  co_return status;
}

}  // namespace ecvol
