#include "daemon/connection_balancer.h"

#include <algorithm>

#include "base/status.h"

namespace ecvol {
namespace {

// Below this utilization, a thread's queue delays a request less than two changes of threads do.
constexpr double kBusyUtilization = 0.6;
// Threads with equal loads differ by less than this.
constexpr double kMinImbalance = 0.2;
// A connection returns this far below either threshold, so that it does not leave again at once.
constexpr double kHysteresis = 0.1;
constexpr Duration kSampleInterval = 1ms;

}  // namespace

size_t choose_connection_thread(std::span<const double> utilizations, VolumeThreads threads) {
  const auto least = std::ranges::min_element(utilizations);
  const auto is_overloaded = [&](size_t index, double margin) {
    return utilizations[index] > std::max(kBusyUtilization, *least + kMinImbalance) - margin;
  };
  if (!is_overloaded(threads.lane_index, kHysteresis)) return threads.lane_index;
  return is_overloaded(threads.connection_index, 0) ? least - utilizations.begin() : threads.connection_index;
}

ConnectionBalancer::ConnectionBalancer(const std::vector<Executor*>& foreground_executors) {
  for (Executor* executor : foreground_executors)
    threads_.push_back({.executor = executor, .utilizations = std::vector<double>(foreground_executors.size())});
}

size_t ConnectionBalancer::get_thread_index(const Executor& executor) const {
  const auto thread = std::ranges::find(threads_, &executor, &Thread::executor);
  ECVOL_CHECK(thread != threads_.end());
  return thread - threads_.begin();
}

std::optional<size_t> ConnectionBalancer::find_target_thread(VolumeThreads threads) {
  Thread& thread = threads_[threads.connection_index];
  const TimePoint now = get_time();
  if (now < thread.move_time + kMoveInterval) return std::nullopt;
  if (now >= thread.sample_time + kSampleInterval) {
    thread.sample_time = now;
    for (size_t index = 0; index < threads_.size(); ++index)
      thread.utilizations[index] = thread.sampler.measure_utilization(index, get_executor(index));
  }
  const size_t target_index = choose_connection_thread(thread.utilizations, threads);
  const bool is_return_early = target_index == threads.lane_index && now < thread.return_time + kReturnInterval;
  return target_index == threads.connection_index || is_return_early ? std::nullopt : std::optional(target_index);
}

void ConnectionBalancer::record_move(VolumeThreads threads, size_t target_index) {
  Thread& thread = threads_[threads.connection_index];
  (target_index == threads.lane_index ? thread.return_time : thread.move_time) = get_time();
  ++move_count_;
}

}  // namespace ecvol
