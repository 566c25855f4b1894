#include "base/latency_histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

namespace ecvol {
namespace {

constexpr size_t kSubBucketBits = 5;
constexpr size_t kSubBucketCount = size_t{1} << kSubBucketBits;

// Cheaper than fetch_add, and correct with a single writer.
template <typename T>
void increase(std::atomic<T>& value, std::type_identity_t<T> amount) {
  value.store(value.load(std::memory_order_relaxed) + amount, std::memory_order_relaxed);
}

}  // namespace

size_t LatencyHistogram::get_bucket_index(Duration latency) {
  const auto value = static_cast<uint64_t>(std::max<int64_t>(latency.count(), 0));
  if (value < kSubBucketCount) return value;
  const size_t shift = std::bit_width(value) - 1 - kSubBucketBits;
  return std::min(shift * kSubBucketCount + (value >> shift), kBucketCount - 1);
}

Duration LatencyHistogram::get_bucket_limit(size_t bucket_index) {
  if (bucket_index < kSubBucketCount) return Duration(bucket_index);
  const size_t shift = bucket_index / kSubBucketCount - 1;
  return Duration(((bucket_index - shift * kSubBucketCount + 1) << shift) - 1);
}

void LatencyHistogram::record_latency(Duration latency) {
  ++counts_[get_bucket_index(latency)];
  sum_ += latency;
}

LatencyHistogram& LatencyHistogram::operator+=(const LatencyHistogram& other) {
  std::ranges::transform(counts_, other.counts_, counts_.begin(), std::plus<>());
  sum_ += other.sum_;
  return *this;
}

LatencyHistogram& LatencyHistogram::operator-=(const LatencyHistogram& other) {
  std::ranges::transform(counts_, other.counts_, counts_.begin(), std::minus<>());
  sum_ -= other.sum_;
  return *this;
}

uint64_t LatencyHistogram::get_count() const {
  return std::accumulate(counts_.begin(), counts_.end(), uint64_t{0});
}

uint64_t LatencyHistogram::count_at_most(Duration limit) const {
  return std::accumulate(counts_.begin(), counts_.begin() + get_bucket_index(limit + Duration(1)), uint64_t{0});
}

Duration LatencyHistogram::get_quantile(double quantile) const {
  const auto rank = std::max<uint64_t>(1, std::ceil(quantile * static_cast<double>(get_count())));
  uint64_t count = 0;
  for (size_t index = 0; index < kBucketCount; ++index) {
    count += counts_[index];
    if (count >= rank) return get_bucket_limit(index);
  }
  return {};
}

void LatencyRecorder::record_latency(Duration latency) {
  increase(counts_[LatencyHistogram::get_bucket_index(latency)], 1);
  increase(sum_nanoseconds_, static_cast<double>(latency.count()));
  increase(total_count_, 1);
}

void LatencyRecorder::add_to(LatencyHistogram& histogram) const {
  for (size_t index = 0; index < counts_.size(); ++index) {
    histogram.counts_[index] += counts_[index].load(std::memory_order_relaxed);
  }
  histogram.sum_ += LatencyHistogram::Sum(sum_nanoseconds_.load(std::memory_order_relaxed));
}

}  // namespace ecvol
