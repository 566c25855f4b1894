// The Prometheus metrics. docs/monitoring.md describes them.
#pragma once

#include <string>

#include "daemon/exported_volume.h"
#include "engine/controller/set_status.h"

namespace ecvol {

struct DaemonStatistics {
  uint64_t start_unix_seconds = 0;
  uint64_t connection_count = 0;
  uint64_t refusal_count = 0;
  bool is_configuration_loaded = true;  // False after a failed reload.
  std::vector<std::shared_ptr<ExportedVolume>> volumes;
};

// In the text exposition format.
std::string format_metrics(const SetStatus& status, const LatencyStatus& latencies, const DaemonStatistics& statistics);

}  // namespace ecvol
