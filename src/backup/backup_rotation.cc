#include "backup/backup_rotation.h"

#include <absl/strings/str_join.h>
#include <absl/time/clock.h>

#include <thread>

#include "admin/backup_job.h"
#include "backup/backup_plan.h"
#include "backup/job_concurrency.h"
#include "backup/send_plan.h"

namespace ecvol {
namespace {

using Action = BackupStep::Action;
using Clock = std::chrono::steady_clock;

// The controller sees the end of the send's own connections a little later than the sender.
constexpr Duration kCloseTimeout = 3s;
// Freeing has stalled if it makes no progress for this long.
constexpr Duration kFreeingTimeout = 60s;
constexpr Duration kPollInterval = 50ms;
// A sender has no connection for a moment between its steps.
constexpr Duration kSenderIdleTimeout = 1s;
// Another sender loses its claim if it stores neither progress nor a heartbeat for this long.
constexpr Duration kSenderProgressTimeout = 60s;
// Applies after the command's own timeout too.
constexpr Duration kRecordTimeout = 3s;
// Each takes space in the volume table, and one raises the alert.
constexpr size_t kMaxRecordedFailureCount = 64;
// Another job with the same label may choose the same second.
constexpr int kMaxNameAttemptCount = 5;
// Bounds the repetitions of a send that is refused for another cause while its volumes' snapshots keep changing.
constexpr int kMaxOutdatedSendCount = 20;

std::string get_text(const Json& document, const char* key) {
  return document.at(key).is_null() ? "" : document.at(key);
}

// `document` is a response to volume/show, or an element of that to volume/list, which has no snapshots.
Result<PlannedVolume> decode_volume(const Result<Json>& response) {
  ECVOL_RETURN_IF_ERROR(response.status());
  const Json& document = *response;
  if (!document.contains("backup_owner"))
    return absl::FailedPreconditionError("a controller is older than 6.0.0; upgrade those of both sets first");
  PlannedVolume volume{.name = document.at("name"),
                       .identity = document.at("identity"),
                       .is_backup = document.at("is_backup"),
                       .owner = parse_backup_owner(get_text(document, "backup_owner"))};
  if (!document.contains("snapshots")) return volume;
  const SendVolume send_volume = parse_send_volume(document);
  volume.sender_identity = send_volume.progress.source;
  volume.has_unclaimed_send = send_volume.stage == SendStage::kUnknown;
  for (const Json& snapshot : document.at("snapshots")) {
    using State = PlannedSnapshot::State;
    const State other_state = snapshot.at("state") == "bookmark" ? State::kBookmark : State::kExpired;
    volume.snapshots.push_back({.id = snapshot.at("id"),
                                .origin = get_text(snapshot, "origin"),
                                .name = snapshot.at("name"),
                                .creator = snapshot.at("creator"),
                                .state = snapshot.at("state") == "ready" ? State::kReady : other_state,
                                .created_unix_seconds = snapshot.at("created_unix_seconds"),
                                .log_bytes = snapshot.at("log_bytes")});
  }
  return volume;
}

Result<PlannedVolume> load_planned_volume(const AdminClient& admin, const std::string& name) {
  return decode_volume(admin.send_request("volume/show", {{"name", name}}));
}

// Whether a snapshot of `volume` was created, named, deleted or made a bookmark since that was loaded.
bool have_snapshots_changed(const AdminClient& admin, const std::string& name, const PlannedVolume& volume) {
  const auto list_entries = [](const PlannedVolume& listed_volume) {
    std::vector<std::pair<std::string, PlannedSnapshot::State>> entries;
    for (const PlannedSnapshot& snapshot : listed_volume.snapshots) {
      if (snapshot.name != kPendingSnapshotName) entries.emplace_back(snapshot.id, snapshot.state);
    }
    return entries;
  };
  const Result<PlannedVolume> current_volume = load_planned_volume(admin, name);
  return current_volume.ok() && list_entries(*current_volume) != list_entries(volume);
}

struct VolumeRun {
  PlannedVolume volume;  // As it was when the run began.
  BackupProgress progress{};
  Status snapshot_status{};  // Why it has no new snapshot.
  bool has_repeated_send = false;
  int outdated_send_count = 0;
  bool is_finished = false;
  bool is_alone = true;      // No other volume's steps run beside its own.
  bool is_deferred = false;  // Its send has lacked space, which the other sends may have held.
};

using VolumeRuns = std::vector<VolumeRun*>;

std::string format_volume_ids(const VolumeRuns& runs) {
  std::vector<uint32_t> ids;
  for (const VolumeRun* run : runs) ids.push_back(get_volume_id(run->volume.identity));
  return absl::StrJoin(ids, ",");
}

// After a semicolon, a controller advises deleting snapshots, which in the target's set are backups.
Status replace_space_advice(const Status& error) {
  const std::string message = get_message(error);
  return make_error(error.code(), "{}; make room there, or lower --keep", message.substr(0, message.find(';')));
}

// The extents of deleted snapshots are zeroed before they are free.
Status wait_for_freeing(const AdminClient& admin) {
  uint64_t least_size = UINT64_MAX;
  for (TimePoint deadline = kNoDeadline; Clock::now() < deadline; std::this_thread::sleep_for(kPollInterval)) {
    const Result<SetStatus> status = admin.get_status();
    if (!status.ok() || status->freeing_bytes == 0) return status.status();
    if (status->freeing_bytes < least_size) deadline = Clock::now() + kFreeingTimeout;
    least_size = std::min(least_size, status->freeing_bytes);
  }
  return {};
}

// A job with another label may be sending to the same volume, and a new claim would end that send.
Status wait_for_other_sender(const AdminClient& admin, const std::string& identity) {
  TimePoint connection_time = Clock::now();
  TimePoint progress_time = connection_time;
  for (Json progress;; std::this_thread::sleep_for(kPollInterval)) {
    const Result<Json> volume = admin.send_request("volume/show", {{"name", identity}});
    if (!volume.ok() || volume->at("send_stage") == "none") return volume.status();
    const TimePoint now = Clock::now();
    if (std::ranges::any_of(volume->at("connections"),
                            [](const Json& entry) { return entry.at("role") != "read-only"; }))
      connection_time = now;
    if (std::exchange(progress, volume->at("send_progress")) != volume->at("send_progress")) progress_time = now;
    if (now >= connection_time + kSenderIdleTimeout || now >= progress_time + kSenderProgressTimeout) return {};
  }
}

class BackupRotation {
 public:
  BackupRotation(SetConnection& source, SetConnection& target, const BackupOptions& options,
                 const BackupHandlers& handlers)
      : source_(source), target_(target), options_(options), handlers_(handlers) {}

  Status run() {
    ECVOL_RETURN_IF_ERROR(source_.connect());
    const Status status = back_up_volumes();
    record_results();
    return status;
  }

 private:
  AdminClient get_source_admin() const { return source_.get_endpoint().admin; }
  AdminClient get_target_admin() const { return target_.get_endpoint().admin; }
  std::string get_target_name(const VolumeRun& run) const { return options_.target_prefix + run.volume.name; }

  Status back_up_volumes() {
    ECVOL_RETURN_IF_ERROR(run_with_failover(source_, source_, [this] { return select_volumes(); }));
    if (const uint32_t max_count = compute_max_keep_count(options_.label); options_.keep_count > max_count) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "a volume can list only {} backups with a label of {} characters; lower --keep or shorten --label", max_count,
          options_.label.size());
    }
    ECVOL_RETURN_IF_ERROR(target_.connect());
    if (source_.get_status().is_catalog_damaged)
      return absl::DataLossError("the set's catalog is damaged, so it may hide volumes and takes no snapshot");
    const std::string target_uuid = target_.get_status().set_uuid;
    if (options_.volumes.empty()) skip_returning_volumes(compute_job_id(target_uuid));
    job_ = {.label = options_.label,
            .keep_count = options_.keep_count,
            .creator = compute_job_id(target_uuid + "/" + options_.target_prefix),
            .source_set_id = compute_job_id(source_.get_status().set_uuid)};
    VolumeRuns runs;
    for (VolumeRun& run : runs_) runs.push_back(&run);
    runs = run_all_steps(runs);
    if (runs.empty()) return {};
    const Result<std::string> name = create_snapshots(runs);
    ECVOL_RETURN_IF_ERROR(name.status());
    for (VolumeRun* run : runs) {
      run->progress = {.new_name = *name, .open_backup_ids = run->progress.open_backup_ids};
      run->has_repeated_send = false;
    }
    for (VolumeRun* run : run_all_steps(runs)) run->is_finished = true;
    return {};
  }

  Status select_volumes() {
    const Result<Json> documents = get_source_admin().send_request("volume/list");
    ECVOL_RETURN_IF_ERROR(documents.status());
    std::set<std::string> missing_names(options_.volumes.begin(), options_.volumes.end());
    for (const Json& document : *documents) {
      const Result<PlannedVolume> decoded_volume = decode_volume(document);
      ECVOL_RETURN_IF_ERROR(decoded_volume.status());
      const PlannedVolume& volume = *decoded_volume;
      if (options_.volumes.empty() && volume.is_backup && document.at("snapshot_count") == 0) {
        handlers_.handle_note(volume.name, "skipped, because it has not yet received its first backup");
      } else if (options_.volumes.empty()
                     ? !document.at("is_template")
                     : missing_names.erase(volume.name) + missing_names.erase(volume.identity) != 0) {
        runs_.push_back({volume});
      }
    }
    for (const std::string& name : missing_names)
      handlers_.handle_result(name, make_error(ErrorCode::kNotFound, "volume '{:.200}' does not exist", name));
    has_missing_volume_ = !missing_names.empty();
    return {};
  }

  // Sets that back each other up would otherwise exchange copies of copies without end.
  void skip_returning_volumes(uint32_t target_set_id) {
    std::erase_if(runs_, [&](const VolumeRun& run) {
      const PlannedVolume& volume = run.volume;
      if (!volume.is_backup || !volume.owner || std::ranges::count(volume.owner->set_ids, target_set_id) == 0)
        return false;
      handlers_.handle_note(volume.name, "skipped, because it holds backups that came from the target's set");
      return true;
    });
  }

  // Returns the name of the snapshots. Volumes that have got none have a `snapshot_status`.
  Result<std::string> create_snapshots(const VolumeRuns& runs) {
    for (int attempt = 1;; ++attempt) {
      // The wait makes the name differ from that of a run that has ended within this second.
      const absl::Time time = absl::FromUnixSeconds(absl::ToUnixSeconds(absl::Now()) + 1);
      absl::SleepFor(time - absl::Now());
      std::string name = format_backup_name({options_.label, time});
      Status status = request_snapshots(name, runs);
      if (absl::IsAlreadyExists(status) && attempt < kMaxNameAttemptCount) continue;
      if (status.ok()) return name;
      if (is_interruption(status)) return status;
      // The others get their backups although some volumes refuse the snapshot.
      VolumeRuns remaining_runs;
      for (VolumeRun* run : runs) {
        run->snapshot_status = prepare_snapshot(name, *run);
        if (run->snapshot_status.ok()) remaining_runs.push_back(run);
      }
      create_groups(name, remaining_runs);
      return name;
    }
  }

  Status request_snapshots(const std::string& name, const VolumeRuns& runs) {
    const Json arguments = {{"name", name}, {"volume_ids", format_volume_ids(runs)}, {"creator", job_.creator}};
    return run_with_failover(source_, source_, [&] {
      return get_source_admin().send_request("backup/create-snapshots", arguments).status();
    });
  }

  // Gives up the volume's bookmark if the snapshot needs its space or its entry.
  Status prepare_snapshot(const std::string& name, VolumeRun& run) {
    const auto check_creation = [&] {
      return get_source_admin()
          .send_request("snapshot/check", {{"name", name}, {"volumes", run.volume.identity}})
          .status();
    };
    Status status = run_with_failover(source_, source_, check_creation);
    if (!absl::IsResourceExhausted(status)) return status;
    run.progress = {.is_source_full = true};
    return run_with_failover(source_, target_, [&]() -> Status {
      ECVOL_RETURN_IF_ERROR(run_remaining_steps(run));
      ECVOL_RETURN_IF_ERROR(wait_for_freeing(get_source_admin()));
      return check_creation();
    });
  }

  void create_groups(const std::string& name, const VolumeRuns& runs) {
    if (runs.empty()) return;
    const Status status = request_snapshots(name, runs);
    if (status.ok() || is_interruption(status) || runs.size() == 1) {
      for (VolumeRun* run : runs) run->snapshot_status = status;
      return;
    }
    handlers_.handle_note(
        name, fmt::format("{} volumes get their snapshots at different times: {}", runs.size(), get_message(status)));
    const auto middle = runs.begin() + std::ssize(runs) / 2;
    create_groups(name, {runs.begin(), middle});
    create_groups(name, {middle, runs.end()});
  }

  // Reports the errors, and returns the volumes that had none.
  VolumeRuns run_all_steps(VolumeRuns runs) {
    process_volumes(runs.size(), kMaxConcurrentSendCount, [&](size_t index, bool is_alone) {
      VolumeRun& run = *runs[index];
      run.is_alone = is_alone;
      const Status status = run_with_failover(source_, target_, [&] { return run_remaining_steps(run); });
      run.is_alone = true;
      if (std::exchange(run.is_deferred, false)) return false;
      if (status.ok()) return true;
      const bool is_send = !run.progress.new_name.empty() && run.progress.sent_id.empty() && run.snapshot_status.ok();
      handlers_.handle_result(run.volume.name + (is_send ? "/" + run.progress.new_name : ""), status);
      runs[index] = nullptr;
      return true;
    });
    std::erase(runs, nullptr);
    return runs;
  }

  // Each step is chosen from the stored state, so that a repetition needs no knowledge of what has taken effect.
  Status run_remaining_steps(VolumeRun& run) {
    while (true) {
      const Result<PlannedVolume> source = load_planned_volume(get_source_admin(), run.volume.identity);
      ECVOL_RETURN_IF_ERROR(source.status());
      const Result<PlannedVolume> target = load_planned_volume(get_target_admin(), get_target_name(run));
      if (!target.ok() && !absl::IsNotFound(target.status())) return target.status();
      const Result<BackupStep> step =
          choose_backup_step(job_, *source, target.ok() ? std::optional(*target) : std::nullopt, run.progress);
      if (absl::IsNotFound(step.status()) && run.progress.sent_id.empty()) ECVOL_RETURN_IF_ERROR(run.snapshot_status);
      ECVOL_RETURN_IF_ERROR(step.status());
      if (step->action == Action::kCreateSnapshot || step->action == Action::kFinish) return {};
      ECVOL_RETURN_IF_ERROR(run_step(run, *step, *source, target.value_or(PlannedVolume())));
    }
  }

  Status run_step(VolumeRun& run, const BackupStep& step, const PlannedVolume& source, const PlannedVolume& target) {
    switch (step.action) {
      case Action::kSend:
        return send_backup(run, step, source, target);
      case Action::kStoreOwner:
        return store_owner(target, step.owner);
      case Action::kDeleteBackup:
        if (step.is_list_full) {
          handlers_.handle_note(run.volume.name,
                                fmt::format("its backup {} ends early, because the list of snapshots of "
                                            "the target volume {} is full",
                                            step.snapshot.name, target.name));
        }
        return delete_backup(run, step.snapshot, target);
      default:
        const Json arguments = {{"volumes", run.volume.identity},
                                {"name", step.snapshot.name},
                                {"keep_bookmark", step.action == Action::kKeepBookmark}};
        return get_source_admin().send_request("snapshot/delete", arguments).status();
    }
  }

  Status store_owner(const PlannedVolume& target, const BackupOwner& owner) const {
    const Json arguments = {{"volume", target.identity},
                            {"owner", format_backup_owner(owner)},
                            {"old_owner", target.owner ? format_backup_owner(*target.owner) : ""}};
    return get_target_admin().send_request("backup/record-owner", arguments).status();
  }

  Status delete_backup(VolumeRun& run, const PlannedSnapshot& backup, const PlannedVolume& target) const {
    const Json arguments = {{"volume", target.identity}, {"name", backup.name}};
    for (const TimePoint deadline = Clock::now() + kCloseTimeout;; std::this_thread::sleep_for(kPollInterval)) {
      Status status = get_target_admin().send_request("backup/delete", arguments).status();
      if (status.ok() && backup.state == PlannedSnapshot::State::kExpired)
        handlers_.handle_note(run.volume.name, fmt::format("its backup {} had expired", backup.name));
      if (status.ok()) run.progress.missing_bytes.reset();
      if (!absl::IsFailedPrecondition(status)) return status;
      if (Clock::now() < deadline) continue;
      run.progress.open_backup_ids.insert(backup.id);
      handlers_.handle_note(run.volume.name, "an old backup stays until a later run: " + get_message(status));
      return {};
    }
  }

  Status send_backup(VolumeRun& run, const BackupStep& step, const PlannedVolume& source, const PlannedVolume& target) {
    BackupProgress& progress = run.progress;
    if (progress.is_target_full) ECVOL_RETURN_IF_ERROR(wait_for_freeing(get_target_admin()));
    if (!target.identity.empty()) ECVOL_RETURN_IF_ERROR(wait_for_other_sender(get_target_admin(), target.identity));
    SendOptions send = options_.send;
    send.source_volume = run.volume.identity;
    send.snapshot_name = step.snapshot.name;
    send.target_volume = get_target_name(run);
    send.target_snapshot_name = progress.new_name.empty() ? step.snapshot.name : progress.new_name;
    send.creator = step.owner.creator;
    send.is_backup = true;
    // The step holds for the volume and the owner that it has seen. A new volume gets its owner before its first block.
    send.check_target = [&](const Json& document) -> Status {
      Result<PlannedVolume> volume = decode_volume(document);
      if (!volume.ok() || volume->owner == step.owner) return volume.status();
      if (volume->identity != target.identity && !volume->is_backup)
        return make_error(ErrorCode::kFailedPrecondition, "another volume has just got the name {}", volume->name);
      if (volume->owner == target.owner && !volume->is_backup) return {};
      volume->owner = target.owner;
      return store_owner(*volume, step.owner);
    };
    send.missing_bytes = run.is_alone ? &progress.missing_bytes : nullptr;
    send.get_queue_depth = [this] { return queue_depth_selector_.get_queue_depth(); };
    const auto registration = queue_depth_selector_.register_send();
    Result<SendReport> report = send_snapshot(source_.get_endpoint(), target_.get_endpoint(), send);
    // No backup is deleted for space that another send has reserved.
    run.is_deferred = absl::IsResourceExhausted(report.status()) && !run.is_alone;
    if (run.is_deferred) return report.status();
    if (absl::IsResourceExhausted(report.status())) report = replace_space_advice(report.status());
    if (report.ok()) {
      progress.sent_id = step.snapshot.id;
      if (!step.snapshot.origin.empty())
        handlers_.handle_note(run.volume.name, "it got no snapshot, so the backup is a copy of " + step.snapshot.name);
      handlers_.handle_result(run.volume.name + "/" + send.target_snapshot_name, report);
      return {};
    }
    if (absl::IsResourceExhausted(report.status()) && !std::exchange(progress.is_target_full, true)) return {};
    // Another job may have claimed or created the target at the same moment.
    const bool is_refused = !is_interruption(report.status()) && !absl::IsResourceExhausted(report.status()) &&
                            !absl::IsDataLoss(report.status());
    // It may also have made a backup, or deleted the base, since this send was planned.
    if (is_refused && run.outdated_send_count < kMaxOutdatedSendCount &&
        (have_snapshots_changed(get_source_admin(), source.identity, source) ||
         have_snapshots_changed(get_target_admin(), send.target_volume, target))) {
      ++run.outdated_send_count;
      run.has_repeated_send = false;
      return {};
    }
    if (is_refused && !std::exchange(run.has_repeated_send, true)) return {};
    // A new snapshot stays for the next run, unless it has bad blocks, which no repair of the volume would remove.
    const bool is_new = !progress.new_name.empty();
    // Only the snapshot of an unclaimed send tells that send's blocks from those of another writer.
    const bool is_needed = is_new || target.has_unclaimed_send;
    if (is_interruption(report.status()) || (is_needed && !absl::IsDataLoss(report.status()))) return report.status();
    progress.has_failed_send = true;
    if (is_new) {
      run.snapshot_status = report.status();
      return {};
    }
    handlers_.handle_note(run.volume.name + "/" + step.snapshot.name,
                          "a new snapshot replaces it, because its send has failed: " + get_message(report.status()));
    return {};
  }

  void record_results() {
    VolumeRuns finished_runs;
    VolumeRuns failed_runs;
    for (VolumeRun& run : runs_) (run.is_finished ? finished_runs : failed_runs).push_back(&run);
    // A volume that does not exist cannot hold the record.
    if (has_missing_volume_ && failed_runs.empty()) std::swap(finished_runs, failed_runs);
    failed_runs.resize(std::min(failed_runs.size(), kMaxRecordedFailureCount));
    for (const bool has_failed : {true, false}) {
      const VolumeRuns& runs = has_failed ? failed_runs : finished_runs;
      if (runs.empty()) continue;
      const Json arguments = {
          {"label", options_.label}, {"volume_ids", format_volume_ids(runs)}, {"has_failed", has_failed}};
      const auto record_result = [&] {
        const AdminClient admin = get_source_admin().copy_with_deadline(Clock::now() + kRecordTimeout);
        return admin.send_request("backup/record-result", arguments).status();
      };
      Status status = record_result();
      if (is_interruption(status)) status = run_with_failover(source_, source_, record_result);
      if (!status.ok()) handlers_.handle_note(options_.label, "the result is not recorded: " + get_message(status));
    }
  }

  SetConnection& source_;
  SetConnection& target_;
  const BackupOptions& options_;
  const BackupHandlers& handlers_;
  QueueDepthSelector queue_depth_selector_{source_, target_};
  BackupJob job_;
  std::vector<VolumeRun> runs_;
  bool has_missing_volume_ = false;
};

}  // namespace

Status run_backup(SetConnection& source, SetConnection& target, const BackupOptions& options,
                  const BackupHandlers& handlers) {
  return BackupRotation(source, target, options, handlers).run();
}

}  // namespace ecvol
