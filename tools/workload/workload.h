// Descriptions of tenant traffic.
#pragma once

#include <vector>

#include "base/buffer.h"
#include "base/executor.h"
#include "tools/test_data/sector_content.h"

namespace ecvol {

enum class AccessPattern : uint8_t {
  kUniform,
  kSkewed,      // Zipf 0.99 over volumes and over blocks; the ranking changes every `hot_spot_period`.
  kSequential,  // A uniformly chosen volume, at the end of this workload's previous request to it.
  kFocused,     // Uniform in the `focus_size` bytes at LoadGenerator::set_focus(). Open loop only.
};

struct RequestSize {
  uint32_t byte_count = kBlockSize;  // A multiple of kLabelledSectorSize, at most 32 MiB.
  double weight = 1;
};

// One stream of requests. Several workloads may run together, on the same volumes too.
struct Workload {
  // Open loop: Poisson arrivals at this mean rate, summed over the volumes.
  double requests_per_second = 0;
  // Closed loop, if `requests_per_second` is zero: outstanding requests per volume.
  uint32_t queue_depth = 0;
  double write_fraction = 0.75;
  AccessPattern pattern = AccessPattern::kUniform;
  std::vector<RequestSize> sizes = {RequestSize{}};
  uint32_t alignment = kBlockSize;  // Of offsets; a multiple of kLabelledSectorSize.

  // Indexes into LoadOptions::volume_names. A count of zero selects all volumes from the first index.
  size_t first_volume_index = 0;
  size_t volume_count = 0;

  Duration hot_spot_period = 5s;
  uint64_t focus_size = 16 * kMiB;

  // These three shape open-loop arrivals and keep the mean rate.
  uint32_t batch_size = 1;  // Requests of one arrival, all to one volume.
  double duty_cycle = 1;    // Arrivals occur only in this fraction of each `burst_period`.
  Duration burst_period = 1s;
};

}  // namespace ecvol
