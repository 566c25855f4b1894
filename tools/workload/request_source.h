// Turns a workload into arrivals and requests.
#pragma once

#include <vector>

#include "base/status.h"
#include "tools/workload/expected_content.h"
#include "tools/workload/workload.h"
#include "tools/workload/zipf_sampler.h"

namespace ecvol {

inline constexpr uint32_t kMaxLoadRequestSize = 32 * kMiB;

struct LoadRequest {
  ByteRange range;
  bool is_write = false;
};

// `volume_sizes` are those of all volumes, of which `workload` selects some.
Status validate_workload(const Workload& workload, std::span<const uint64_t> volume_sizes);

// Every thread has a source with the same `seed` for each workload. They all draw the same arrivals, and each thread
// skips those of the others' volumes, so the threads need no communication. Times count from the start of the load.
class RequestSource {
 public:
  struct Arrival {
    Duration time{};
    size_t volume_index = 0;
  };

  // `workload` must be valid.
  RequestSource(Workload workload, std::span<const uint64_t> volume_sizes, uint64_t seed, uint32_t thread_index);

  const Workload& get_workload() const { return workload_; }
  bool has_volume(size_t volume_index) const;
  // `focus` is the value of LoadGenerator::set_focus().
  Arrival draw_arrival(uint64_t focus);
  // With AccessPattern::kFocused, `volume_index` must be that of the last arrival.
  LoadRequest draw_request(size_t volume_index, Duration time);

 private:
  struct VolumeState {
    uint64_t start_offset = 0;  // In the concatenation of the workload's volumes.
    uint64_t size = 0;
    ZipfSampler sampler;
    uint64_t next_offset = 0;  // For kSequential and kFocused.
  };

  size_t draw_volume(Duration time, uint64_t focus);
  uint32_t draw_length();
  uint64_t get_rotation(Duration time, uint64_t salt) const;

  Workload workload_;
  uint64_t seed_;
  Random arrival_random_;
  Random request_random_;
  std::vector<VolumeState> volumes_;
  ZipfSampler volume_sampler_;
  double total_weight_ = 0;
  double active_nanoseconds_ = 0;  // Time of the last arrival, without the idle parts of the burst periods.
};

}  // namespace ecvol
