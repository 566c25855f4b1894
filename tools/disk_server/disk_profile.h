// The timing of the drives that are modelled. It is header-only, because the NVMe emulator links no library of ecvol.
#pragma once

#include <algorithm>
#include <atomic>

#include "base/buffer.h"
#include "base/executor.h"

namespace ecvol {

struct OperationLimits {
  uint64_t requests_per_second;
  uint64_t bytes_per_microsecond;
  Duration latency;

  Duration get_occupancy(uint64_t length) const {
    return Duration(std::max(divide_rounding_up(1'000'000'000, requests_per_second),
                             divide_rounding_up(length * 1'000, bytes_per_microsecond)));
  }
};

inline constexpr OperationLimits kNvmeRead{
    .requests_per_second = 900'000, .bytes_per_microsecond = 6'500, .latency = 80us};
inline constexpr OperationLimits kNvmeWrite{
    .requests_per_second = 200'000, .bytes_per_microsecond = 3'500, .latency = 20us};
inline constexpr OperationLimits kSataRead{
    .requests_per_second = 95'000, .bytes_per_microsecond = 550, .latency = 120us};
inline constexpr OperationLimits kSataWrite{
    .requests_per_second = 30'000, .bytes_per_microsecond = 520, .latency = 40us};

// Occupies the first-in, first-out timeline `busy_until` for `occupancy`, from `arrival_time` at the earliest. Returns
// the end of that interval. Thread-safe.
inline TimePoint occupy_timeline(std::atomic<TimePoint>& busy_until, TimePoint arrival_time, Duration occupancy) {
  TimePoint previous_end = busy_until.load(std::memory_order_relaxed);
  TimePoint end;
  do {
    end = std::max(previous_end, arrival_time) + occupancy;
  } while (!busy_until.compare_exchange_weak(previous_end, end, std::memory_order_relaxed));
  return end;
}

// The fault of a drive that still answers, but at a low rate. Thread-safe.
class Throttle {
 public:
  // 0 removes the limit, and the delayed requests must then complete at once.
  void set_rate(uint64_t bytes_per_second) {
    busy_until_ = TimePoint();
    bytes_per_second_ = bytes_per_second;
  }
  uint64_t get_rate() const { return bytes_per_second_; }
  // Returns the earliest completion time.
  TimePoint add_request(uint64_t length, TimePoint arrival_time) {
    const uint64_t rate = bytes_per_second_;
    return rate == 0 ? arrival_time
                     : occupy_timeline(busy_until_, arrival_time, Duration(length * 1'000'000'000 / rate));
  }

 private:
  std::atomic<uint64_t> bytes_per_second_ = 0;
  std::atomic<TimePoint> busy_until_{};
};

}  // namespace ecvol
