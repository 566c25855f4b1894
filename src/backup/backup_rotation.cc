#include "backup/backup_rotation.h"

#include <absl/strings/str_join.h>
#include <absl/time/clock.h>

namespace ecvol {
namespace {

constexpr char kTimeFormat[] = "%E4Y%m%d-%H%M%S";

class BackupRotation {
 public:
  BackupRotation(const SendEndpoint& source, const SendEndpoint& target, const BackupOptions& options,
                 const BackupHandler& handler)
      : source_(source), target_(target), options_(options), handler_(handler) {}

  Status run() const {
    Result<std::vector<std::string>> volumes = list_volumes();
    ECVOL_RETURN_IF_ERROR(volumes.status());
    // A volume whose earlier snapshot cannot be sent gets no further one, which would only fill the set.
    std::erase_if(*volumes, [this](const std::string& volume) { return !send_unsent_snapshots(volume); });
    if (volumes->empty()) return {};
    // The wait makes the name differ from that of a run that has ended within this second.
    const absl::Time time = absl::FromUnixSeconds(absl::ToUnixSeconds(absl::Now()) + 1);
    absl::SleepFor(time - absl::Now());
    const std::string name = options_.label + "-" + absl::FormatTime(kTimeFormat, time, absl::UTCTimeZone());
    ECVOL_RETURN_IF_ERROR(create_group(name, *volumes));
    for (const std::string& volume : *volumes) send_unsent_snapshots(volume);
    return {};
  }

 private:
  // Removes the volumes that refuse the snapshot, so that the others get their backups.
  Status create_group(const std::string& name, std::vector<std::string>& volumes) const {
    const auto is_refused = [&](const std::string& volume) {
      const Status status =
          source_.admin.send_request("snapshot/check", {{"name", name}, {"volumes", volume}}).status();
      if (!status.ok()) handler_(volume, status);
      return !status.ok();
    };
    while (!volumes.empty()) {
      const Status status =
          source_.admin.send_request("snapshot/create", {{"name", name}, {"volumes", absl::StrJoin(volumes, ",")}})
              .status();
      if (status.ok() || std::erase_if(volumes, is_refused) == 0) return status;
    }
    return {};
  }

  Result<std::vector<std::string>> list_volumes() const {
    if (!options_.volumes.empty()) return options_.volumes;
    const Result<Json> volumes = source_.admin.send_request("volume/list");
    ECVOL_RETURN_IF_ERROR(volumes.status());
    std::vector<std::string> names;
    for (const Json& volume : *volumes) {
      if (!volume.at("is_template")) names.push_back(volume.at("name"));
    }
    return names;
  }

  // The snapshots and bookmarks that this label has created, oldest first.
  Result<std::vector<Json>> list_own_snapshots(const AdminClient& admin, const std::string& volume) const {
    const Result<Json> snapshots = admin.send_request("snapshot/list", {{"volume", volume}});
    ECVOL_RETURN_IF_ERROR(snapshots.status());
    std::vector<Json> selected;
    std::ranges::copy_if(*snapshots, std::back_inserter(selected), [this](const Json& snapshot) {
      const std::string name = snapshot.at("name");
      absl::Time time;
      return name.starts_with(options_.label + "-") &&
             absl::ParseTime(kTimeFormat, name.substr(options_.label.size() + 1), &time, nullptr);
    });
    return selected;
  }

  static Status delete_snapshot(const AdminClient& admin, const Json& snapshot, bool keeps_bookmark = false) {
    const Json arguments = {
        {"volumes", snapshot.at("volume")}, {"name", snapshot.at("name")}, {"keep_bookmark", keeps_bookmark}};
    return admin.send_request("snapshot/delete", arguments).status();
  }

  // Runs only after the snapshot `sent` has become a verified backup. Its bookmark comes last, so that the next run
  // repeats these steps after an interruption.
  Status delete_old_snapshots(const std::vector<Json>& earlier, const Json& sent,
                              const std::string& target_volume) const {
    Result<std::vector<Json>> backups = list_own_snapshots(target_.admin, target_volume);
    ECVOL_RETURN_IF_ERROR(backups.status());
    std::erase_if(*backups, [](const Json& backup) { return backup.at("origin").is_null(); });
    size_t kept_count = 0;
    for (auto backup = backups->rbegin(); backup != backups->rend(); ++backup) {
      if (backup->at("state") != "ready" || ++kept_count > options_.keep_count)
        ECVOL_RETURN_IF_ERROR(delete_snapshot(target_.admin, *backup));
    }
    for (const Json& snapshot : earlier) ECVOL_RETURN_IF_ERROR(delete_snapshot(source_.admin, snapshot));
    return delete_snapshot(source_.admin, sent, /*keeps_bookmark=*/true);
  }

  // Returns whether all of them are backups now.
  bool send_unsent_snapshots(const std::string& volume) const {
    const Result<std::vector<Json>> snapshots = list_own_snapshots(source_.admin, volume);
    if (!snapshots.ok()) {
      handler_(volume, snapshots.status());
      return false;
    }
    std::vector<Json> earlier;
    for (const Json& snapshot : *snapshots) {
      if (snapshot.at("state") == "ready") {
        SendOptions send = options_.send;
        send.source_volume = volume;
        send.snapshot_name = snapshot.at("name");
        send.target_volume = options_.target_prefix + volume;
        const Result<SendReport> report = send_snapshot(source_, target_, send);
        handler_(volume + "/" + send.snapshot_name, report);
        if (!report.ok()) return false;
        const Status status = delete_old_snapshots(std::exchange(earlier, {}), snapshot, send.target_volume);
        if (!status.ok()) handler_(volume, status);
      }
      earlier.push_back(snapshot);
    }
    return true;
  }

  const SendEndpoint& source_;
  const SendEndpoint& target_;
  const BackupOptions& options_;
  const BackupHandler& handler_;
};

}  // namespace

Status run_backup(const SendEndpoint& source, const SendEndpoint& target, const BackupOptions& options,
                  const BackupHandler& handler) {
  return BackupRotation(source, target, options, handler).run();
}

}  // namespace ecvol
