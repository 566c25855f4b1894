// The process that makes the blocking system calls for one drive.
#pragma once

#include "io/file_descriptor.h"

namespace ecvol {

// Serves the ControlMessages of `control_socket`, and exits the process when it and every channel are closed.
[[noreturn]] void run_drive_helper(FileDescriptor control_socket);

}  // namespace ecvol
