// Checks a history against the promises in one pass.
#pragma once

#include <filesystem>
#include <istream>

#include "tools/checker/availability_checker.h"
#include "tools/checker/report.h"

namespace ecvol::history {

struct CheckOptions {
  AvailabilityLimits limits;
  // A proxy or the network may end a connection while its requests are still on their way to the controller, so every
  // lost connection is treated like one that the client closed.
  bool has_proxy = false;
};

// Fails only if the history is malformed. Violations are in the report.
Result<HistoryReport> check_history(std::istream& input, const CheckOptions& options);
Result<HistoryReport> check_history_file(const std::filesystem::path& path, const CheckOptions& options);

}  // namespace ecvol::history
