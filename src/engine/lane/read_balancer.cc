#include "engine/lane/read_balancer.h"

namespace ecvol {
namespace {
// A thread with at most this many requests in progress is not behind.
constexpr size_t kMaxUnsharedRequestCount = 16;
constexpr size_t kLoadSampleCount = 8;
// Consecutive reads go to one thread, which gets them in one wake-up.
constexpr size_t kReadsPerTurn = 8;
}  // namespace

void ReadBalancer::record_load(size_t thread_index, size_t request_count) {
  std::atomic<size_t>& load = threads_[thread_index].load;
  const size_t old_load = load.load(std::memory_order_relaxed);
  load.store(old_load - old_load / kLoadSampleCount + request_count, std::memory_order_relaxed);
}

size_t ReadBalancer::choose_thread(size_t thread_index, size_t request_count) {
  record_load(thread_index, request_count);
  if (request_count <= kMaxUnsharedRequestCount) return thread_index;
  Thread& own = threads_[thread_index];
  const size_t other_index = ++own.turn_count / kReadsPerTurn % threads_.size();
  // In a burst every thread is behind, and the busiest one must not get the reads of the others.
  if (3 * threads_[other_index].load.load(std::memory_order_relaxed) < 2 * own.load.load(std::memory_order_relaxed))
    return other_index;
  own.turn_count += kReadsPerTurn;
  return thread_index;
}

}  // namespace ecvol
