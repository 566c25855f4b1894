// Remembers where a set's members are, so that the set starts after every configured disk has been replaced.
#pragma once

#include <filesystem>

#include "base/status.h"
#include "engine/takeover/assembly.h"

namespace ecvol {

// The superblocks decide which disk is a member. The file's term only keeps an older copy of the set from starting.
class KnownSetFile {
 public:
  KnownSetFile(std::filesystem::path path, std::vector<std::string> configured_disks);

  // Empty unless the file was written for the same configured disks. Other disks may be a copy of the set.
  KnownSet load_set() const;
  // Writes the file if `known_set` differs from that of the last call, so a failure is returned once.
  Status update(const KnownSet& known_set);

 private:
  const std::filesystem::path path_;
  const std::vector<std::string> configured_disks_;
  KnownSet stored_;
};

}  // namespace ecvol
