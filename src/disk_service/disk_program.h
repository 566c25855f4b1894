// The command line and the process setup that ecvol-diskd and ecvol-disk share.
#pragma once

#include <CLI/CLI.hpp>

#include "disk_service/disk_service.h"

namespace ecvol {

// Every option but `allow_remote`.
void add_service_options(CLI::App& app, DiskServiceOptions& options);

// Directs the log to standard error and blocks SIGINT and SIGTERM. Call it before any thread starts.
void prepare_disk_process(const std::string& program_name);
// Waits for one of those signals.
void wait_for_stop_signal();

}  // namespace ecvol
