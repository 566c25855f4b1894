// Binds a controller to its set, and remembers where the members are, so that the set starts after every configured
// disk has been replaced.
#pragma once

#include <filesystem>
#include <future>
#include <mutex>

#include "base/status.h"
#include "engine/takeover/assembly.h"

namespace ecvol {

// The superblocks decide which disk is a member. The file keeps another set, or an older copy, from starting (M14).
class KnownSetFile {
 public:
  KnownSetFile(std::filesystem::path path, std::vector<std::string> configured_disks);

  // Omits the addresses unless the file was written for the same configured disks, because others may be a copy of the
  // set. Fails if the file is unusable, or if it is missing and cannot be created.
  Result<KnownSet> load_set();
  // Starts a write of `known_set` if one is due, without waiting for it. A failed write is repeated, and only the first
  // of consecutive failures is returned.
  Status update(const KnownSet& known_set);
  // The same for the process's last write, which it waits for.
  Status store_set(const KnownSet& known_set);
  // The result of the last write that has ended. Only this function is thread-safe.
  Status get_write_status() const;

 private:
  void start_write(const KnownSet& known_set);
  Status finish_write();

  const std::filesystem::path path_;
  const std::vector<std::string> configured_disks_;
  KnownSet stored_;  // By the last write that was started.
  std::future<Status> write_result_;
  TimePoint write_time_;
  mutable std::mutex mutex_;
  Status write_status_;  // Changed under the mutex.
};

}  // namespace ecvol
