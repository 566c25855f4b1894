// Chooses the length of the walker's write-zeroes requests.
#pragma once

#include <algorithm>
#include <optional>

#include "engine/disk/disk.h"
#include "engine/format/options.h"

namespace ecvol {

// A device may write zeros instantly or at the speed of data, so the length grows only while a request takes little
// more than the round trip.
class ZeroRangeSizer {
 public:
  enum class Mode : uint8_t {
    kPipelined,   // Requests queue behind each other, so only the fastest one shows the round trip.
    kSequential,  // Some requests have the minimum length, and their mean duration is the round trip.
  };

  ZeroRangeSizer(const EngineOptions& options, Mode mode)
      : mode_(mode),
        min_row_count_(options.rebuild_window_size / kBlockSize),
        max_duration_(options.absence_timeout / 16),
        row_count_(min_row_count_) {}

  uint64_t get_row_count() const { return is_probe_due() ? min_row_count_ : row_count_; }
  void add_sample(uint64_t row_count, Duration duration) {
    const bool is_probe = is_probe_due();
    ++sample_count_;
    const Duration previous = round_trip_.value_or(duration);
    if (is_probe) {
      // The bound limits the effect of one stall.
      round_trip_ = previous + (std::min(duration, 2 * previous) - previous) / 4;
      return;
    }
    const Duration round_trip = mode_ == Mode::kPipelined ? std::min(previous, duration) : previous;
    round_trip_ = round_trip;
    const bool is_fast = duration < std::min(2 * round_trip + kMaxTransferDuration, max_duration_);
    row_count_ = std::clamp(is_fast ? std::max(row_count_, 4 * row_count) : row_count / 2, min_row_count_,
                            kMaxDiskZeroSize / kBlockSize);
  }

 private:
  static constexpr Duration kMaxTransferDuration = 2ms;
  static constexpr uint64_t kProbeInterval = 16;

  bool is_probe_due() const { return mode_ == Mode::kSequential && (sample_count_ + 1) % kProbeInterval == 0; }

  const Mode mode_;
  const uint64_t min_row_count_;
  const Duration max_duration_;
  uint64_t row_count_;
  uint64_t sample_count_ = 0;
  std::optional<Duration> round_trip_;
};

}  // namespace ecvol
