// A recurring backup: takes a snapshot of volumes, sends it, keeps a bookmark, and deletes the oldest backups.
#pragma once

#include "backup/snapshot_sender.h"

namespace ecvol {

// The entries of that many backups fit the list of a volume's snapshots, with those that a send needs.
inline constexpr uint32_t kMaxBackupCount = 25;

struct BackupOptions {
  std::vector<std::string> volumes;  // Empty for all but the templates.
  std::string label = "backup";      // The snapshots are named LABEL-YYYYMMDD-HHMMSS, in UTC.
  std::string target_prefix;         // Precedes the name of each volume in the target set.
  uint32_t keep_count = 7;
  SendOptions send;  // Without the names.
};

// Called with VOLUME/SNAPSHOT for each send, and with VOLUME for any other error.
using BackupHandler = std::function<void(const std::string& name, const Result<SendReport>& result)>;

// An error of one volume goes only to `handler`, and stops no other volume. May throw Json::exception.
Status run_backup(const SendEndpoint& source, const SendEndpoint& target, const BackupOptions& options,
                  const BackupHandler& handler);

}  // namespace ecvol
