// The log for the threads that serve connections.
#pragma once

#include <spdlog/spdlog.h>

namespace ecvol {

// Gives that log a thread of its own, which writes to the sinks of the default logger. While they block, the oldest
// lines are dropped.
void start_connection_log();
// The default logger, unless start_connection_log() was called.
std::shared_ptr<spdlog::logger> get_connection_log();

}  // namespace ecvol
