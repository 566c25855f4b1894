// Latency distributions with bounded relative error.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "base/executor.h"

namespace ecvol {

// Log-linear buckets: 32 for each power of two, so a bucket is at most 3.2% wide. The last one ends at 137 s.
class LatencyHistogram {
 public:
  // 64 bits of nanoseconds would overflow after 107 days with 1,000 requests in progress.
  using Sum = std::chrono::duration<double, std::nano>;

  static constexpr size_t kBucketCount = std::size_t{33} * 32;
  static size_t get_bucket_index(Duration latency);
  static Duration get_bucket_limit(size_t bucket_index);  // Inclusive upper bound.

  void record_latency(Duration latency);
  LatencyHistogram& operator+=(const LatencyHistogram& other);
  // `other` must be an earlier state of this histogram.
  LatencyHistogram& operator-=(const LatencyHistogram& other);

  uint64_t get_count() const;
  // Samples in the buckets that end at or below `limit`.
  uint64_t count_at_most(Duration limit) const;
  Sum get_sum() const { return sum_; }
  // The upper bound of the bucket that holds the quantile; zero without samples.
  Duration get_quantile(double quantile) const;

 private:
  friend class LatencyRecorder;
  std::array<uint64_t, kBucketCount> counts_{};
  Sum sum_{};
};

// A histogram that one thread writes and any thread reads.
class LatencyRecorder {
 public:
  void record_latency(Duration latency);
  void add_to(LatencyHistogram& histogram) const;
  uint64_t get_count() const { return total_count_.load(std::memory_order_relaxed); }

 private:
  std::array<std::atomic<uint64_t>, LatencyHistogram::kBucketCount> counts_{};
  std::atomic<double> sum_nanoseconds_ = 0;
  std::atomic<uint64_t> total_count_ = 0;
};

}  // namespace ecvol
