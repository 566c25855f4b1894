// What the load generator measures.
#pragma once

#include <span>

#include "base/latency_histogram.h"

namespace ecvol {

// Successful requests of one type. Latency runs from the scheduled send time.
struct OperationStatistics {
  LatencyHistogram latencies;
  Duration max_latency{};
  uint64_t byte_count = 0;

  void record_request(Duration latency, uint64_t length);
  uint64_t get_count() const { return latencies.get_count(); }
  // The histogram's upper bound for the quantile, but not more than `max_latency`.
  Duration get_quantile(double quantile) const;
  OperationStatistics& operator+=(const OperationStatistics& other);
};

struct RequestStatistics {
  OperationStatistics reads;
  OperationStatistics writes;

  RequestStatistics& operator+=(const RequestStatistics& other);
};

RequestStatistics sum_statistics(std::span<const RequestStatistics> statistics);

}  // namespace ecvol
