// Lets SIGINT and SIGTERM end a benchmark through its error path, which removes the disks' files.
#pragma once

#include "base/executor.h"
#include "base/status.h"

namespace ecvol {

void install_interruption_handler();
// Fails with kCancelled after a signal.
Status check_not_interrupted();
Status sleep_interruptibly(Duration duration);

inline TimePoint get_steady_time() {
  return std::chrono::steady_clock::now();
}

}  // namespace ecvol
