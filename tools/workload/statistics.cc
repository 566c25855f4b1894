#include "tools/workload/statistics.h"

#include <algorithm>

namespace ecvol {

void OperationStatistics::record_request(Duration latency, uint64_t length) {
  latencies.record_latency(latency);
  max_latency = std::max(max_latency, latency);
  byte_count += length;
}

Duration OperationStatistics::get_quantile(double quantile) const {
  return std::min(latencies.get_quantile(quantile), max_latency);
}

OperationStatistics& OperationStatistics::operator+=(const OperationStatistics& other) {
  latencies += other.latencies;
  max_latency = std::max(max_latency, other.max_latency);
  byte_count += other.byte_count;
  return *this;
}

RequestStatistics& RequestStatistics::operator+=(const RequestStatistics& other) {
  reads += other.reads;
  writes += other.writes;
  return *this;
}

RequestStatistics sum_statistics(std::span<const RequestStatistics> statistics) {
  RequestStatistics sum;
  for (const RequestStatistics& item : statistics) sum += item;
  return sum;
}

}  // namespace ecvol
