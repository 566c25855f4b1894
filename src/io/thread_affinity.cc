#include "io/thread_affinity.h"

#include <fmt/ranges.h>
#include <sched.h>

#include "io/file_descriptor.h"

namespace ecvol {

Status set_thread_affinity(pthread_t thread, const std::vector<int>& cpus) {
  if (cpus.empty()) return {};
  cpu_set_t mask;
  CPU_ZERO(&mask);
  for (const int cpu : cpus) CPU_SET(cpu, &mask);
  const int error_number = pthread_setaffinity_np(thread, sizeof(mask), &mask);
  if (error_number == 0) return {};
  return make_system_error(ErrorCode::kInvalidArgument, error_number, fmt::format("cannot run on CPUs {}", cpus));
}

}  // namespace ecvol
