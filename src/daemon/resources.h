// How much of the machine a controller takes: its threads and its preallocated memory.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "engine/controller/controller.h"
#include "io/cpu_topology.h"
#include "io/event_loop.h"
#include "io/preemption_monitor.h"

namespace ecvol {

struct ResourceOptions {
  uint32_t get_thread_count() const { return foreground_thread_count + destage_thread_count + rebuild_thread_count; }

  uint32_t foreground_thread_count = 1;
  uint32_t destage_thread_count = 1;
  uint32_t rebuild_thread_count = 1;
  // Gives each thread one CPU, which it leaves only while another task has it, and makes the rebuild threads
  // cooperative. It needs as many CPUs as threads (journal/cpu-placement.md).
  bool pins_threads = false;
  Duration foreground_poll_duration{};
  Duration background_poll_duration{};
  uint64_t reserved_pool_bytes = 0;
};

ResourceOptions choose_resources(size_t cpu_count, uint64_t free_memory_bytes);
// Moves threads of the result of choose_resources() from the rebuild, which has no TCP to run for local drives, to the
// tenants (journal/rebuild-data-path.md).
void divide_threads_for_local_drives(ResourceOptions& options);
// From the affinity mask and the free memory.
ResourceOptions choose_resources_for_machine();

// One CPU for each thread of a role.
struct ThreadPlacement {
  std::vector<int> foreground_cpus;
  std::vector<int> destage_cpus;
  std::vector<int> rebuild_cpus;
  std::vector<int> shared_cpus;  // For all other threads: the remaining CPUs, or else those of the destage.
};

// Uses as few hardware threads of each core as possible, and gives each role consecutive cores, because a decoder slows
// the other threads of its core down. Returns nothing if there are more threads than CPUs.
std::optional<ThreadPlacement> place_threads(const ResourceOptions& options, const std::vector<CoreCpus>& cores);

// The body of a thread. It faults in `initial_bytes` of block memory, and then grows `reserve` slowly.
void maintain_block_pool(const std::stop_token& stop_token, uint64_t initial_bytes, PoolReserve& reserve);

class DaemonThreads {
 public:
  ~DaemonThreads() { stop_threads(); }
  // With pinned threads it also restricts the calling thread to the shared CPUs.
  Status start_threads(const ResourceOptions& options);
  void stop_threads();

  const ControllerExecutors& get_executors() const { return executors_; }
  // Runs NBD handshakes and admin requests, so that a TLS handshake delays neither a lease renewal nor a tenant.
  EventLoop& get_service_loop() const { return threads_.front()->get_loop(); }

 private:
  Status add_thread(EventLoopThreadOptions options, std::vector<Executor*>& executors);
  Status start_preemption_monitor(const ThreadPlacement& placement);

  std::vector<std::unique_ptr<EventLoopThread>> threads_;
  std::unique_ptr<PreemptionMonitor> preemption_monitor_;
  ControllerExecutors executors_;
};

}  // namespace ecvol
