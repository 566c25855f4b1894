// The admin operations that only `snapshot backup` uses. Each may be repeated.
#include <absl/container/flat_hash_set.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <ctime>

#include "admin/backup_job.h"
#include "daemon/admin_api.h"

namespace ecvol {
namespace {

constexpr size_t kMaxOwnerSize = 256;
constexpr size_t kMaxLabelSize = 128;
// A label that is no longer used gets no success, which would erase its failure.
constexpr uint64_t kFailureRetentionSeconds = 7 * 86400;

// `id_list` has results of get_volume_id(), separated by commas. Volumes that no longer exist are left out.
Task<Result<std::vector<VolumeInfo>>> list_volumes_by_id(Controller& controller, std::string id_list) {
  absl::flat_hash_set<uint32_t> ids;
  for (const absl::string_view text : absl::StrSplit(id_list, ',')) {
    uint32_t id = 0;
    if (!absl::SimpleAtoi(text, &id))
      co_return make_error(ErrorCode::kInvalidArgument, "argument 'volume_ids' has '{:.64}'", std::string(text));
    ids.insert(id);
  }
  const VolumeFilter is_selected = [&](const VolumeView& volume) { return ids.contains(volume.id); };
  co_return co_await controller.list_volumes(is_selected);
}

Task<Status> create_job_snapshots(Controller& controller, std::string name, std::string id_list, uint32_t creator) {
  if (creator <= kOperatorCreator)
    co_return make_error(ErrorCode::kInvalidArgument, "argument 'creator' is {}, which is no job's id", creator);
  const Result<std::vector<VolumeInfo>> volumes = co_await list_volumes_by_id(controller, std::move(id_list));
  ECVOL_CO_RETURN_IF_ERROR(volumes.status());
  std::vector<std::string> identities;
  for (const VolumeInfo& volume : *volumes) {
    const auto snapshot = std::ranges::find(volume.snapshots, name, &SnapshotInfo::name);
    if (snapshot == volume.snapshots.end() || snapshot->creator != creator) identities.push_back(volume.identity);
  }
  if (identities.empty()) co_return Status();
  co_return co_await controller.create_snapshots(name, identities, std::time(nullptr), creator);
}

Task<Status> delete_closed_backup(const AdminDependencies& dependencies, std::string volume_name, std::string name) {
  const Result<std::shared_ptr<ExportedVolume>> volume = co_await dependencies.export_provider.load_volume(volume_name);
  ECVOL_CO_RETURN_IF_ERROR(volume.status());
  if ((*volume)->is_snapshot_open(name))
    co_return make_error(ErrorCode::kFailedPrecondition, "snapshot {}/{} is in use", (*volume)->get_name(), name);
  const std::vector<std::string> identities = {(*volume)->get_identity()};
  co_return co_await dependencies.controller.delete_snapshots(name, identities);
}

Task<Status> store_owner(Controller& controller, std::string volume_name, std::string owner, std::string old_owner) {
  if (owner.size() > kMaxOwnerSize)
    co_return make_error(ErrorCode::kInvalidArgument, "argument 'owner' exceeds {} bytes", kMaxOwnerSize);
  co_return co_await controller.update_volume_attributes(std::move(volume_name), [&](VolumeInfo& volume) {
    std::string& stored_owner = volume.attributes[kBackupOwnerAttribute];
    if (stored_owner != old_owner && stored_owner != owner)
      return make_error(ErrorCode::kFailedPrecondition, "another backup job has just taken volume {}", volume.name);
    stored_owner = owner;
    return Status();
  });
}

Task<Status> store_result(Controller& controller, std::string label, std::string id_list, bool has_failed) {
  if (label.size() > kMaxLabelSize)
    co_return make_error(ErrorCode::kInvalidArgument, "argument 'label' exceeds {} bytes", kMaxLabelSize);
  const Result<std::vector<VolumeInfo>> volumes = co_await list_volumes_by_id(controller, std::move(id_list));
  ECVOL_CO_RETURN_IF_ERROR(volumes.status());
  const std::string prefix(kBackupFailureAttributePrefix);
  const uint64_t now = std::time(nullptr);
  const auto edit_volume = [&](VolumeInfo& volume) {
    for (const auto& [other_label, time] : list_backup_times(volume).failures) {
      if (other_label == label || time + kFailureRetentionSeconds < now) volume.attributes.erase(prefix + other_label);
    }
    if (has_failed) volume.attributes[prefix + label] = std::to_string(now);
    return Status();
  };
  std::vector<Task<Status>> updates;
  for (const VolumeInfo& volume : *volumes) {
    if (has_failed || volume.attributes.contains(prefix + label))
      updates.push_back(controller.update_volume_attributes(volume.identity, edit_volume));
  }
  co_return co_await run_all_checked(std::move(updates));
}

}  // namespace

void AdminApi::add_backup_operations() {
  operations_["backup/create-snapshots"] = [this](RequestArguments& arguments) {
    return run_change(arguments, create_job_snapshots(controller_, arguments.read_value<std::string>("name"),
                                                      arguments.read_value<std::string>("volume_ids"),
                                                      arguments.read_value<uint32_t>("creator")));
  };
  operations_["backup/delete"] = [this](RequestArguments& arguments) {
    return run_change(arguments, delete_closed_backup(dependencies_, arguments.read_value<std::string>("volume"),
                                                      arguments.read_value<std::string>("name")));
  };
  operations_["backup/record-owner"] = [this](RequestArguments& arguments) {
    return run_change(arguments, store_owner(controller_, arguments.read_value<std::string>("volume"),
                                             arguments.read_value<std::string>("owner"),
                                             arguments.read_value<std::string>("old_owner")));
  };
  operations_["backup/record-result"] = [this](RequestArguments& arguments) {
    return run_change(arguments, store_result(controller_, arguments.read_value<std::string>("label"),
                                              arguments.read_value<std::string>("volume_ids"),
                                              arguments.read_value<bool>("has_failed")));
  };
}

}  // namespace ecvol
