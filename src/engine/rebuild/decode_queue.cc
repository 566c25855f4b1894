#include "engine/rebuild/decode_queue.h"

namespace ecvol {
namespace {
// A slice lasts for the preceding pause divided by this, and for at least one strip.
constexpr int kSliceDivisor = 2;
}  // namespace

Task<> DecodeQueue::start_window() {
  const uint64_t index = started_count_++;
  if (index == finished_count_) pause_time_ = get_time();
  co_await finished_.wait_until([this, index] { return index == finished_count_; });
  start_slice();
}

Task<> DecodeQueue::yield_if_due() {
  pause_time_ = get_time();
  if (pause_time_ < slice_end_time_) co_return;
  co_await yield_execution();
  start_slice();
}

void DecodeQueue::finish_window() {
  pause_time_ = get_time();
  ++finished_count_;
  finished_.notify_all();
}

void DecodeQueue::start_slice() {
  const TimePoint now = get_time();
  slice_end_time_ = now + (now - pause_time_) / kSliceDivisor;
}

}  // namespace ecvol
