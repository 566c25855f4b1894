// The admin operations on snapshots.
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <ctime>

#include "admin/backup_job.h"
#include "base/mix_bits.h"
#include "daemon/admin_api.h"

namespace ecvol {
namespace {

struct SnapshotSelector {
  std::string name;
  std::vector<std::string> volumes;  // Names or identities. Empty if the request has the flag instead.
};

// A request has either the argument `volumes`, or the flag `flag_key`.
Result<SnapshotSelector> read_selector(RequestArguments& arguments, const std::string& flag_key) {
  SnapshotSelector selector{.name = arguments.read_value<std::string>("name")};
  if (arguments.read_value<bool>(flag_key, false) == arguments.has_value("volumes"))
    return make_error(ErrorCode::kInvalidArgument, "specify either the argument 'volumes' or '{}'", flag_key);
  if (arguments.has_value("volumes"))
    selector.volumes = absl::StrSplit(arguments.read_value<std::string>("volumes"), ',');
  return selector;
}

// The selector's volumes, or else those whose snapshots of its name one command has created.
Task<Result<std::vector<std::string>>> find_group(Controller& controller, SnapshotSelector selector) {
  if (!selector.volumes.empty()) co_return selector.volumes;
  const std::string& name = selector.name;
  const Result<std::vector<VolumeInfo>> volumes = co_await controller.list_volumes();
  ECVOL_CO_RETURN_IF_ERROR(volumes.status());
  std::map<uint32_t, std::vector<std::string>> groups;
  std::vector<std::string> volume_names;
  for (const VolumeInfo& volume : *volumes) {
    const auto snapshot = std::ranges::find(volume.snapshots, name, &SnapshotInfo::name);
    if (snapshot == volume.snapshots.end()) continue;
    groups[snapshot->group_id].push_back(volume.identity);
    volume_names.push_back(volume.name);
  }
  if (groups.empty()) co_return make_error(ErrorCode::kNotFound, "no volume has a snapshot '{:.200}'", name);
  if (volume_names.size() > 1) groups.erase(0);
  if (groups.size() == 1) co_return groups.begin()->second;
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "the snapshots '{}' were created by several commands; select them as VOLUME/{} for {:.500}",
                       name, name, absl::StrJoin(volume_names, ", "));
}

Task<Result<std::vector<VolumeInfo>>> list_selected_volumes(Controller& controller, std::vector<std::string> names) {
  const std::set<std::string> selected(names.begin(), names.end());
  std::set<uint32_t> ids;
  for (const std::string& name : names) ids.insert(get_volume_id(name));
  const VolumeFilter may_be_selected = [&](const VolumeView& volume) {
    return ids.contains(volume.id) || selected.contains(volume.name);
  };
  Result<std::vector<VolumeInfo>> volumes = co_await controller.list_volumes(may_be_selected);
  if (!volumes.ok()) co_return volumes;
  std::erase_if(*volumes, [&](const VolumeInfo& volume) {
    return !selected.contains(volume.name) && !selected.contains(volume.identity);
  });
  co_return volumes;
}

Json describe_snapshot(const VolumeInfo& volume, const SnapshotInfo& snapshot) {
  const char* state = snapshot.is_bookmark ? "bookmark" : "ready";
  if (snapshot.is_expired) state = "expired";
  return {{"volume", volume.name},
          {"id", format_snapshot_id(snapshot)},
          {"origin", snapshot.origin == 0 ? Json() : Json(format_snapshot_nonce(snapshot.origin))},
          {"creator", snapshot.creator},
          {"name", snapshot.name},
          {"export_name", format_export_name({volume.name, volume.identity, "", snapshot.name, snapshot.nonce})},
          {"group_id", snapshot.group_id == 0 ? Json() : Json(snapshot.group_id)},
          {"created_unix_seconds", snapshot.created_unix_seconds},
          {"size_bytes", snapshot.size_bytes},
          {"log_bytes", snapshot.log_bytes},
          {"state", state}};
}

Task<Result<Json>> create_snapshots(Controller& controller, SnapshotSelector selector, std::string request_hash) {
  if (selector.volumes.empty()) {
    const Result<std::vector<VolumeInfo>> volumes = co_await controller.list_volumes();
    ECVOL_CO_RETURN_IF_ERROR(volumes.status());
    for (const VolumeInfo& volume : *volumes) {
      if (!volume.attributes.contains(kTemplateAttribute) && !is_partial_copy(volume.attributes, volume.attachments))
        selector.volumes.push_back(volume.identity);
    }
    if (selector.volumes.empty())
      co_return absl::NotFoundError("the set has no volume that is not a template or a partial copy");
  }
  ECVOL_CO_RETURN_IF_ERROR(co_await controller.create_snapshots(selector.name, selector.volumes, std::time(nullptr),
                                                                kOperatorCreator, std::move(request_hash)));
  const Result<std::vector<VolumeInfo>> volumes = co_await list_selected_volumes(controller, selector.volumes);
  ECVOL_CO_RETURN_IF_ERROR(volumes.status());
  co_return describe_snapshots(*volumes, selector.name);
}

// Returns the number of snapshots.
Task<Result<size_t>> delete_snapshots(Controller& controller, SnapshotSelector selector, bool keeps_bookmarks,
                                      std::string request_hash) {
  const Result<std::vector<std::string>> volumes = co_await find_group(controller, selector);
  ECVOL_CO_RETURN_IF_ERROR(volumes.status());
  ECVOL_CO_RETURN_IF_ERROR(
      co_await controller.delete_snapshots(selector.name, *volumes, keeps_bookmarks, std::move(request_hash)));
  co_return volumes->size();
}

Task<Result<Json>> roll_back_volumes(Controller& controller, SnapshotSelector selector, RollbackOptions options) {
  const Result<std::vector<std::string>> volumes = co_await find_group(controller, selector);
  ECVOL_CO_RETURN_IF_ERROR(volumes.status());
  const Result<uint64_t> remaining_size = co_await controller.roll_back_volumes(selector.name, *volumes, options);
  ECVOL_CO_RETURN_IF_ERROR(remaining_size.status());
  co_return Json{{"volume_count", volumes->size()}, {"remaining_bytes", *remaining_size}};
}

Task<Result<Json>> list_snapshots(Controller& controller, std::optional<std::string> volume_name) {
  if (volume_name) {
    const Result<VolumeInfo> volume = co_await controller.get_volume_info(*volume_name);
    ECVOL_CO_RETURN_IF_ERROR(volume.status());
    co_return describe_snapshots(*volume);
  }
  const Result<std::vector<VolumeInfo>> volumes = co_await controller.list_volumes();
  ECVOL_CO_RETURN_IF_ERROR(volumes.status());
  Json snapshots = Json::array();
  for (const VolumeInfo& volume : *volumes)
    std::ranges::move(describe_snapshots(volume), std::back_inserter(snapshots));
  co_return snapshots;
}

}  // namespace

// It identifies the content in all sets, and so depends on neither the names nor the set's UUID.
std::string format_snapshot_id(const SnapshotInfo& snapshot) {
  return format_snapshot_nonce(mix_bits(snapshot.nonce ^ mix_bits(snapshot.created_unix_seconds)));
}

Json describe_snapshots(const VolumeInfo& volume) {
  Json snapshots = Json::array();
  for (const SnapshotInfo& snapshot : volume.snapshots) snapshots.push_back(describe_snapshot(volume, snapshot));
  return snapshots;
}

Json describe_snapshots(std::span<const VolumeInfo> volumes, const std::string& name) {
  Json snapshots = Json::array();
  for (const VolumeInfo& volume : volumes) {
    const auto snapshot = std::ranges::find(volume.snapshots, name, &SnapshotInfo::name);
    if (snapshot != volume.snapshots.end()) snapshots.push_back(describe_snapshot(volume, *snapshot));
  }
  return snapshots;
}

void AdminApi::add_snapshot_operations() {
  operations_["snapshot/create"] = [this](RequestArguments& arguments) -> Result<Json> {
    const Result<SnapshotSelector> selector = read_selector(arguments, "all");
    ECVOL_RETURN_IF_ERROR(selector.status());
    Result<Json> snapshots = run_task(arguments, create_snapshots(controller_, *selector, hash_request(arguments)));
    if (snapshots.ok()) record_request(arguments);
    return snapshots;
  };
  operations_["snapshot/check"] = [this](RequestArguments& arguments) -> Result<Json> {
    const std::vector<std::string> volumes = absl::StrSplit(arguments.read_value<std::string>("volumes"), ',');
    ECVOL_RETURN_IF_ERROR(
        run_task(arguments, controller_.check_snapshot_creation(arguments.read_value<std::string>("name"), volumes)));
    return Json{{"is_successful", true}};
  };
  operations_["snapshot/list"] = [this](RequestArguments& arguments) {
    std::optional<std::string> volume_name;
    if (arguments.has_value("volume")) volume_name = arguments.read_value<std::string>("volume");
    return run_task(arguments, list_snapshots(controller_, volume_name));
  };
  operations_["snapshot/delete"] = [this](RequestArguments& arguments) -> Result<Json> {
    const Result<SnapshotSelector> selector = read_selector(arguments, "group");
    ECVOL_RETURN_IF_ERROR(selector.status());
    const Result<size_t> count =
        run_task(arguments, delete_snapshots(controller_, *selector, arguments.read_value<bool>("keep_bookmark", false),
                                             hash_request(arguments)));
    ECVOL_RETURN_IF_ERROR(count.status());
    record_request(arguments);
    return Json{{"snapshot_count", *count}};
  };
  operations_["snapshot/rollback"] = [this](RequestArguments& arguments) -> Result<Json> {
    const Result<SnapshotSelector> selector = read_selector(arguments, "group");
    ECVOL_RETURN_IF_ERROR(selector.status());
    const RollbackOptions options{.is_continuation = arguments.read_value<bool>("is_continuation", false),
                                  .accepts_data_loss = arguments.read_value<bool>("accept_data_loss", false),
                                  .is_group = selector->volumes.empty(),
                                  .request_hash = hash_request(arguments)};
    Result<Json> progress = run_task(arguments, roll_back_volumes(controller_, *selector, options));
    if (progress.ok() && !options.is_continuation) record_request(arguments);
    return progress;
  };
  add_send_operations();
}

}  // namespace ecvol
