// Restricts any thread of this process to some CPUs.
#pragma once

#include <pthread.h>

#include <vector>

#include "base/status.h"

namespace ecvol {

// An empty list changes nothing. A thread that is on another CPU has migrated when this returns.
Status set_thread_affinity(pthread_t thread, const std::vector<int>& cpus);

}  // namespace ecvol
