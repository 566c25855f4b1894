#include "tools/campaign/scratch_volumes.h"

#include "tools/checker/recorder.h"

namespace ecvol::campaign {
namespace {

constexpr uint64_t kPlainVolumeSize = 8 * kMiB;
// With its reserve, such a volume takes as much space as a plain one.
constexpr uint64_t kSnapshotVolumeSize = 2 * kMiB;
constexpr uint64_t kSnapshotReserveSize = kPlainVolumeSize - kSnapshotVolumeSize;
constexpr char kSnapshotName[] = "snapshot";

std::jthread start_workload(history::VolumeClient& client) {
  return std::jthread([&client](std::stop_token stop_token) { client.run_workload(std::move(stop_token)); });
}

void detach_clients(const AdminClient& admin, const std::string& name) {
  const Result<Json> volume = admin.send_request("volume/show", {{"name", name}});
  if (!volume.ok()) return;
  for (const Json& attachment : volume->at("attachments"))
    admin.send_request("volume/detach", {{"name", name}, {"attachment", attachment.at("id")}}).IgnoreError();
}

}  // namespace

ScratchVolumes::ScratchVolumes(const Testbed& testbed, const CampaignOptions& options,
                               history::ClientOptions client_options)
    : testbed_(testbed), options_(options), client_options_(std::move(client_options)) {
  client_options_.connection_count = 1;
  client_options_.workload.requests_per_second = std::max(client_options_.workload.requests_per_second / 2, 1U);
  thread_ = std::jthread([this](std::stop_token stop_token) {
    stop_token_ = std::move(stop_token);
    run_cycles();
  });
}

Status ScratchVolumes::stop_and_check() {
  thread_ = {};
  const Result<ActiveController> controller = testbed_.wait_for_active_controller(30s);
  if (!controller.ok()) return controller.status();
  const Result<std::vector<VolumeInfo>> volumes = controller->client.list_volumes();
  if (!volumes.ok()) return volumes.status();
  for (const VolumeInfo& volume : *volumes) {
    if (deleted_names_.contains(volume.name))
      return make_error(ErrorCode::kDataLoss, "volume {} exists, although its deletion was confirmed", volume.name);
  }
  return Status{};
}

void ScratchVolumes::run_cycles() {
  for (uint64_t index = 0; !stop_token_.stop_requested(); ++index) {
    const std::string name = fmt::format("scratch{}", index);
    const ClientMode mode = get_client_mode(options_, index / 2);
    if (index % 2 == 0) {
      // A manual attachment would prevent the rollback.
      run_snapshot_cycle(name, {.is_single_writer = mode.is_single_writer, .label = ""});
    } else {
      run_plain_cycle(name, mode);
    }
    delete_volume(name);
  }
}

void ScratchVolumes::run_plain_cycle(const std::string& name, const ClientMode& mode) {
  const auto create = [&](const AdminClient& admin) { return create_volume(admin, name, kPlainVolumeSize, mode).ok(); };
  if (!retry_operation(stop_token_, create)) return;
  history::VolumeClient client(testbed_.get_writer(), client_options_, mode.get_export_name(name));
  if (!check_opened(client.open_volume(history::InitialContent::kAssumeZeros, stop_token_), name, stop_token_)) return;
  std::jthread workload = start_workload(client);
  history::sleep_unless_stopped(2s, stop_token_);
  workload = {};
  client.read_back_volume(stop_token_);
}

void ScratchVolumes::run_snapshot_cycle(const std::string& name, const ClientMode& mode) {
  const auto create = [&](const AdminClient& admin) {
    return create_volume(admin, name, kSnapshotVolumeSize, mode).ok() &&
           admin.send_request("volume/set", {{"name", name}, {"snapshot_reserve_bytes", kSnapshotReserveSize}}).ok();
  };
  if (!retry_operation(stop_token_, create)) return;
  history::VolumeClient client(testbed_.get_writer(), client_options_, name);
  if (!check_opened(client.open_volume(history::InitialContent::kAssumeZeros, stop_token_), name, stop_token_)) return;
  if (run_snapshot_steps(name, client)) run_clone_steps(name, client);
}

// Takes a snapshot during the workload, reads it, and rolls the volume back to it.
bool ScratchVolumes::run_snapshot_steps(const std::string& name, history::VolumeClient& client) {
  history::HistoryWriter& writer = testbed_.get_writer();
  const Json selector = {{"name", kSnapshotName}, {"volumes", name}};
  std::jthread workload = start_workload(client);
  history::sleep_unless_stopped(300ms, stop_token_);

  // Beyond p faulty members, a write may replace an unreadable block, which the snapshot then lacks for good (N10).
  std::stop_source snapshot_stop;
  const auto request_stop = [&] { snapshot_stop.request_stop(); };
  const std::stop_callback campaign_callback(stop_token_, request_stop);
  const std::stop_callback loss_callback(testbed_.get_excess_loss_token(), request_stop);
  const std::stop_token snapshot_token = snapshot_stop.get_token();

  writer.append_event(history::SnapshotStartEvent{client.get_volume_index()});
  if (!retry_request(stop_token_, name, "snapshot/create", selector, ErrorCode::kAlreadyExists)) return false;
  const std::string export_name = fmt::format("{}/{}", name, kSnapshotName);
  const history::RecordedCopy snapshot = client.record_copy(export_name);
  history::VolumeClient reader(writer, client_options_, export_name);
  const bool is_open = check_opened(reader.open_copy(snapshot, snapshot_token), export_name, snapshot_token);
  for (int count = 0; count < 3 && history::sleep_unless_stopped(300ms, stop_token_); ++count) {
    if (is_open) reader.read_back_volume(snapshot_token);
  }
  workload = {};
  client.read_back_volume(stop_token_);

  if (snapshot_token.stop_requested()) return !stop_token_.stop_requested();
  if (!retry_request(snapshot_token, name, "snapshot/rollback", selector)) return false;
  writer.append_event(history::CopyEvent{client.get_volume_index(), snapshot.volume_index});
  client.read_back_volume(stop_token_);
  return true;
}

// Clones the volume, and flattens the clone and deletes its template during the workload.
void ScratchVolumes::run_clone_steps(const std::string& name, const history::VolumeClient& template_client) {
  const std::string clone_name = name + "-clone";
  if (!retry_request(stop_token_, name, "volume/freeze", {{"name", name}}) ||
      !retry_request(stop_token_, name, "volume/clone", {{"template", name}, {"names", clone_name}},
                     ErrorCode::kAlreadyExists)) {
    return;
  }
  history::VolumeClient client(testbed_.get_writer(), client_options_, clone_name);
  if (check_opened(client.open_copy(template_client.record_copy(clone_name), stop_token_), clone_name, stop_token_)) {
    client.read_back_volume(stop_token_);
    std::jthread workload = start_workload(client);
    history::sleep_unless_stopped(500ms, stop_token_);
    if (retry_request(stop_token_, clone_name, "volume/flatten", {{"name", clone_name}})) delete_volume(name);
    workload = {};
    client.read_back_volume(stop_token_);
  }
  delete_volume(clone_name);
}

bool ScratchVolumes::retry_operation(const std::stop_token& stop_token,
                                     const std::function<bool(const AdminClient&)>& operation) {
  for (Duration delay{}; history::sleep_unless_stopped(delay, stop_token); delay = 200ms) {
    const Result<ActiveController> controller = testbed_.find_active_controller();
    if (controller.ok() && operation(controller->client)) return true;
  }
  return false;
}

bool ScratchVolumes::retry_request(const std::stop_token& stop_token, const std::string& volume_name,
                                   const std::string& operation, const Json& arguments, ErrorCode repetition_code) {
  const bool requires_closed_volume =
      operation == "volume/delete" || operation == "volume/freeze" || operation == "snapshot/rollback";
  return retry_operation(stop_token, [&](const AdminClient& admin) {
    const Result<Json> response = admin.send_request(operation, arguments);
    if (response.ok()) return !response->contains("remaining_bytes") || response->at("remaining_bytes") == 0;
    // A manual attachment remains, and so does that of a worker that was killed before this process closed the volume.
    if (requires_closed_volume && absl::IsFailedPrecondition(response.status())) {
      // After a rollback this process opens the volume again, which an eviction would refuse for its whole lifetime.
      if (operation == "snapshot/rollback") {
        detach_clients(admin, volume_name);
      } else {
        admin.send_request("volume/evict", {{"name", volume_name}}).IgnoreError();
      }
    }
    return response.status().code() == repetition_code;
  });
}

bool ScratchVolumes::delete_volume(const std::string& name) {
  const Json arguments = {{"name", name}, {"with_snapshots", true}};
  if (!retry_request(stop_token_, name, "volume/delete", arguments, ErrorCode::kNotFound)) return false;
  deleted_names_.insert(name);
  return true;
}

bool ScratchVolumes::check_opened(const Status& status, const std::string& name, const std::stop_token& stop_token) {
  if (status.ok() || stop_token.stop_requested()) return status.ok();
  history::HistoryWriter& writer = testbed_.get_writer();
  writer.append_event(history::ReadBackEvent{writer.append_volume({.size = kBlockSize, .name = name}), kBlockSize});
  return false;
}

}  // namespace ecvol::campaign
