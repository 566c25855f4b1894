// Chooses the length of write-zeroes commands.
#pragma once

#include <algorithm>

#include "engine/disk/disk.h"

namespace ecvol {

// A drive may zero instantly or at the speed of data, and may change from one to the other between two ranges. Commands
// are kept so short that its progress is seen several times within `timeout`, after which a silent drive counts as
// hung.
class ZeroSizer {
 public:
  explicit ZeroSizer(Duration timeout)
      : target_duration_(timeout / 10),
        max_length_(std::clamp<uint64_t>(timeout / 1s * kMaxLengthPerSecond, kMaxLengthPerSecond, kMaxDiskZeroSize)) {}

  uint64_t get_length() const { return length_; }
  void add_sample(uint64_t length, Duration duration) {
    if (duration > target_duration_) {
      length_ = std::max(length_ / 4, kMinLength);
    } else if (length == length_ && duration < target_duration_ / 4) {
      length_ = std::min(length_ * 2, max_length_);
    }
  }

 private:
  static constexpr uint64_t kMinLength = kMiB;
  static constexpr uint64_t kMaxLengthPerSecond = 64 * kMiB;  // Less than a hard disk writes.

  const Duration target_duration_;
  const uint64_t max_length_;
  uint64_t length_ = kMinLength;
};

}  // namespace ecvol
