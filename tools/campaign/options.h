// Settings of a fault campaign.
#pragma once

#include <filesystem>

#include "tools/checker/request_source.h"

namespace ecvol::campaign {

struct CampaignOptions {
  std::filesystem::path directory;          // Receives the disks, the logs and the history. Must be missing or empty.
  std::filesystem::path program_directory;  // Empty selects the directory of the running executable.
  uint64_t seed = 1;
  uint32_t data_count = 4;
  uint32_t parity_count = 2;
  uint64_t disk_size = 256 * kMiB;
  uint32_t volume_count = 4;
  uint32_t fault_count = 100;  // The campaign ends after the episode in which this many faults are reached.
  // If not zero, the campaign is one rate-capped rebuild that lasts this long, and `fault_count` is not used.
  Duration rebuild_duration{};
  // If not zero, each episode has a hot spare, and this is the controllers' `engine.spare_timeout`.
  Duration spare_timeout{};
  // If not zero, the campaign is one loop device that hangs for this long, and `fault_count` is not used.
  Duration hang_duration{};
  // If not zero, each episode starts with media errors on p + 1 members, which other faults overlap for this long.
  Duration media_error_overlap{};
  bool has_loop_devices = false;  // The disks are local block devices that hang, fail and disappear.
  bool has_agent = false;         // The clients use an ecvol-agent with TLS, whose listener and worker get faults too.
  bool has_servers = false;       // Each disk is on a server of its own, and p + 1 of them have a ranked controller.
  bool has_silent_corruption = true;
  bool should_keep_files = false;  // They are always kept after a failure.
  std::vector<std::string> controller_arguments;
  history::WorkloadOptions workload;
};

}  // namespace ecvol::campaign
