// Chooses the number of blocks in a home writer's next round.
#pragma once

#include <algorithm>
#include <cstddef>

#include "base/executor.h"

namespace ecvol {

// A round occupies the disk ahead of tenants' journal writes, so its size adds to their latency. The rounds therefore
// write at the rate that would empty the queue in `queue_duration`. The queue absorbs the bursts of the destage and the
// stalls of the writer's thread, and the rounds stay near their mean size (journal/home-write-rounds.md).
class RoundSizer {
 public:
  // Smaller rounds would cost more CPU time for each block.
  static constexpr size_t kMinBlockCount = 8;
  // One round is in flight at a time, so this bounds the sustained write rate.
  static constexpr size_t kMaxBlockCount = 512;

  explicit RoundSizer(Duration queue_duration)
      : queue_duration_(std::max<Duration>(queue_duration, 1ns)), mean_round_duration_(queue_duration_) {}

  size_t get_block_count(size_t queued_block_count) const {
    return std::clamp<size_t>(queued_block_count * mean_round_duration_ / queue_duration_, kMinBlockCount,
                              kMaxBlockCount);
  }
  void add_round(Duration duration) {
    mean_round_duration_ += (duration - mean_round_duration_) / kSampleCount;
    if (duration >= queue_duration_) reset();
  }
  // The next round takes the whole queue, which has waited for its duration already.
  void reset() { mean_round_duration_ = queue_duration_; }

 private:
  static constexpr int kSampleCount = 32;

  const Duration queue_duration_;
  Duration mean_round_duration_;
};

}  // namespace ecvol
