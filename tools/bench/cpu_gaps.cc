#include "tools/bench/cpu_gaps.h"

#include <pthread.h>

#include "io/event_loop.h"
#include "tools/bench/interruption.h"
#include "tools/test_data/random.h"

namespace ecvol {
namespace {

// Of each CPU's time. The reference set of 26 CPUs loses 1.5.
constexpr double kGapFraction = 1.5 / 26;

void occupy_cpus(const std::stop_token& stop_token, const std::vector<int>& cpus, uint64_t seed) {
  const double duty_cycle = kGapFraction * static_cast<double>(cpus.size());
  Random random(seed);
  for (TimePoint start_time = get_steady_time(); !stop_token.stop_requested();) {
    std::this_thread::sleep_until(start_time);
    ECVOL_CHECK(set_allowed_cpus({random.draw_element(cpus)}).ok());
    const Duration duration = random.draw_duration(1ms, 5ms);
    const TimePoint end_time = get_steady_time() + duration;
    while (get_steady_time() < end_time) continue;
    start_time += std::chrono::duration_cast<Duration>(duration / duty_cycle);
  }
}

}  // namespace

Result<std::unique_ptr<CpuGaps>> CpuGaps::start(std::vector<int> cpus, uint64_t seed) {
  if (cpus.size() < 2) {
    return make_error(ErrorCode::kFailedPrecondition, "gaps need at least 2 CPUs, and the set has {}", cpus.size());
  }
  auto gaps = std::make_unique<CpuGaps>();
  const size_t thread_count = gaps->threads_.size();
  for (size_t thread_index = 0; thread_index < thread_count; ++thread_index) {
    // Each thread has CPUs of its own, so that no two gaps coincide on one CPU.
    std::vector<int> own_cpus;
    for (size_t index = thread_index; index < cpus.size(); index += thread_count) own_cpus.push_back(cpus[index]);
    std::jthread& thread = gaps->threads_[thread_index] = std::jthread(occupy_cpus, own_cpus, seed + thread_index);
    const sched_param parameters{.sched_priority = 1};
    if (const int error = pthread_setschedparam(thread.native_handle(), SCHED_FIFO, &parameters); error != 0) {
      return make_system_error(ErrorCode::kPermissionDenied, error, "cannot use SCHED_FIFO");
    }
  }
  return gaps;
}

}  // namespace ecvol
