// Starts the helper processes of drives.
#pragma once

#include <sys/types.h>

#include <mutex>

#include "io/file_descriptor.h"

namespace ecvol {

// Runs this executable once more, as a launcher process that forks a helper for each request. A fork of the caller
// would keep a copy of its memory for as long as a drive hangs, and an exec for each drive would delay a takeover.
// Thread-safe.
class HelperLauncher {
 public:
  // Waits briefly for the helpers, so that drives that do not hang are released when the program exits.
  ~HelperLauncher() { stop_launcher(); }

  // Returns the control socket of a new helper.
  Result<FileDescriptor> start_helper();

 private:
  Status start_launcher();
  void stop_launcher();

  std::mutex mutex_;
  FileDescriptor socket_;
  pid_t process_id_ = 0;
};

}  // namespace ecvol
