// What one volume's clients have requested since the process started.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>

#include "base/executor.h"

namespace ecvol {

// kZero is a trim or a write of zeros.
enum class RequestKind : uint8_t { kRead, kWrite, kZero, kBlockStatus };
inline constexpr std::array kRequestKindNames = {"read", "write", "zero", "block_status"};

// Inclusive upper bounds. A last bucket holds the longer latencies.
inline constexpr std::array<Duration, 8> kVolumeLatencyBounds = {250us, 1ms, 4ms, 16ms, 64ms, 250ms, 1s, 4s};

// One thread adds to it, and any thread reads it.
class StatisticsCounter {
 public:
  void add_amount(uint64_t amount) { value_.store(get_value() + amount, std::memory_order_relaxed); }
  uint64_t get_value() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<uint64_t> value_ = 0;
};

struct RequestCounters {
  void record_request(uint64_t length, Duration latency, bool is_successful) {
    request_count.add_amount(1);
    if (is_successful) {
      byte_count.add_amount(length);
    } else {
      error_count.add_amount(1);
    }
    latency_microseconds.add_amount((latency + 500ns) / 1us);
    latency_counts[std::ranges::lower_bound(kVolumeLatencyBounds, latency) - kVolumeLatencyBounds.begin()].add_amount(
        1);
  }
  double get_latency_seconds() const { return static_cast<double>(latency_microseconds.get_value()) / 1e6; }

  StatisticsCounter request_count;
  StatisticsCounter byte_count;
  StatisticsCounter error_count;
  StatisticsCounter latency_microseconds;  // From the admission to the reply.
  StatisticsCounter wait_microseconds;     // From the arrival to the admission.
  std::array<StatisticsCounter, kVolumeLatencyBounds.size() + 1> latency_counts;
};

struct VolumeStatistics {
  std::array<RequestCounters, kRequestKindNames.size()> requests;
  // The time during which a request waited for the volume's limits, or for its share of an overloaded controller.
  StatisticsCounter limited_nanoseconds;
  StatisticsCounter overloaded_nanoseconds;
};

}  // namespace ecvol
