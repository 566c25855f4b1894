// Estimates how fast each slot would be rebuilt if it went first.
#pragma once

#include <optional>
#include <vector>

#include "base/executor.h"

namespace ecvol {

// All slots have the speed of the survivors, except those whose own writes limit them. Each estimate is the better of
// two consecutive samples. One stall cannot lower it, because a window counts only for a sample in which it both starts
// and ends. An estimate expires, so a slot that has been deferred for it is sampled again.
class RebuildSpeeds {
 public:
  struct WindowTiming {
    TimePoint start_time;
    TimePoint end_time;
    uint64_t row_count = 0;     // Zero for a window that only writes zeros.
    Duration write_time{};      // Of the slot.
    Duration max_write_time{};  // Of all targets of the window.
    bool is_deferred = false;
  };

  RebuildSpeeds(size_t slot_count, Duration sample_duration) : sample_duration_(sample_duration), slots_(slot_count) {}

  void add_window(uint32_t slot, const WindowTiming& window);
  // The slot's next window does not follow its last one at full speed.
  void discard_sample(uint32_t slot) { slots_[slot].sample.reset(); }
  // The slot has got another disk.
  void reset_slot(uint32_t slot) { slots_[slot] = {}; }
  // Without a slot, for a disk that has not been sampled.
  double get_seconds_per_row(std::optional<uint32_t> slot, TimePoint now) const;

 private:
  struct Sample {
    TimePoint start_time;
    TimePoint end_time;
    Duration decoding_time{};  // The part between those two that no window of zeros has taken.
    // Sums over the windows.
    uint64_t row_count = 0;
    Duration window_time{};
    Duration write_time{};
    Duration max_write_time{};
  };
  struct Estimate {
    double seconds_per_row = 0;
    TimePoint expiry_time = TimePoint::min();
  };
  struct Slot {
    std::optional<Sample> sample;
    std::optional<TimePoint> write_bound_time;  // Since when its writes have limited every sample.
    std::optional<double> last_seconds_per_row;
    double last_survivor_seconds_per_row = 0;
    Estimate estimate;
    TimePoint early_expiry_time;  // Applies once a deferred window has been much faster than the estimate.
  };

  void finish_sample(Slot& slot, const Sample& sample);

  const Duration sample_duration_;
  std::vector<Slot> slots_;
  Estimate survivor_estimate_;
};

}  // namespace ecvol
