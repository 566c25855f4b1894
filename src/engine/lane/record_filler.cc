#include "engine/lane/record_filler.h"

#include <algorithm>

namespace ecvol {
namespace {

// A client counts as a closed loop after this many consecutive writes that each arrived within this time of a commit.
constexpr uint32_t kMinResponseCount = 4;
constexpr Duration kMaxResponseTime = 400us;
// A lane waits only if it expects this many writes in an interval.
constexpr int kMinArrivalCount = 3;
constexpr int kGapSampleCount = 32;
// Headers are a small part of a record of this size.
constexpr size_t kFilledBlockCount = 24;
// On local drives a record of n blocks takes n + 4, and the home writes take 3 n. This is the smallest n for which the
// drives get fewer than 5 bytes for each tenant byte (journal/write-latency.md).
constexpr size_t kMinFilledBlockCount = 5;

}  // namespace

void RecordFiller::record_arrival(ClientPattern& client, size_t block_count, TimePoint now) {
  const Duration gap = now < arrival_time_ + interval_ ? now - arrival_time_ : interval_;
  mean_gap_ += (gap - mean_gap_) / kGapSampleCount;
  arrival_time_ = now;
  const bool is_response = now < client.commit_time + kMaxResponseTime;
  client.response_count = is_response ? std::min(client.response_count + 1, kMinResponseCount) : 0;
  has_closed_loop_client_ |= client.response_count == kMinResponseCount;
  block_count_ += block_count;
}

void RecordFiller::record_empty_queue() {
  block_count_ = 0;
  has_closed_loop_client_ = false;
}

bool RecordFiller::should_wait(bool prefers_latency) const {
  return kMinArrivalCount * mean_gap_ < interval_ && !has_closed_loop_client_ &&
         block_count_ < (prefers_latency ? kMinFilledBlockCount : kFilledBlockCount);
}

}  // namespace ecvol
