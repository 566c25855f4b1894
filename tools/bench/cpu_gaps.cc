#include "tools/bench/cpu_gaps.h"

#include <pthread.h>

#include "io/event_loop.h"
#include "tools/bench/interruption.h"
#include "tools/test_data/random.h"

namespace ecvol {

Result<std::unique_ptr<CpuGaps>> CpuGaps::start(std::vector<int> cpus, uint64_t seed) {
  if (cpus.size() < 2) {
    return make_error(ErrorCode::kFailedPrecondition, "gaps need at least 2 CPUs, and the set has {}", cpus.size());
  }
  auto gaps = std::make_unique<CpuGaps>();
  gaps->thread_ = std::jthread([set_cpus = std::move(cpus), seed](const std::stop_token& stop_token) {
    for (Random random(seed); !stop_token.stop_requested();) {
      ECVOL_CHECK(set_allowed_cpus({random.draw_element(set_cpus)}).ok());
      const TimePoint end_time = get_steady_time() + random.draw_duration(1ms, 5ms);
      while (get_steady_time() < end_time) continue;
    }
  });
  const sched_param parameters{.sched_priority = 1};
  if (const int error = pthread_setschedparam(gaps->thread_.native_handle(), SCHED_FIFO, &parameters); error != 0) {
    return make_system_error(ErrorCode::kPermissionDenied, error, "cannot use SCHED_FIFO");
  }
  return gaps;
}

}  // namespace ecvol
