// A load generator for NBD volumes that checks every read.
//
//   auto generator = *LoadGenerator::connect({.address = "127.0.0.1:10809", .volume_names = names});
//   generator->prefill_volumes();
//   generator->start_load({{.requests_per_second = 200'000, .pattern = AccessPattern::kSkewed}});
//   ... generator->take_interval_statistics() ...
//   generator->stop_load();
//   generator->read_back_volumes();
//   generator->get_totals().wrong_block_count
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "tools/workload/statistics.h"
#include "tools/workload/workload.h"

namespace ecvol {

// What a block that this generator has not written may contain.
enum class InitialContent : uint8_t {
  kZeros,
  kEarlierLoad,  // Zeros, or anything that an earlier generator wrote to the same block.
  kUnchecked,    // No read is checked at all: for a server that stores nothing.
};

struct LoadOptions {
  std::string address;                    // HOST:PORT of the NBD server, or the path of an agent's socket.
  std::string standby_address;            // Optional. Connection attempts alternate between the two addresses.
  std::vector<std::string> volume_names;  // Each volume gets one connection, on one thread.
  uint32_t thread_count = 1;
  std::vector<int> cpus;    // Thread i runs on cpus[i % cpus.size()]. Empty inherits the affinity mask.
  bool is_polling = false;  // Threads never sleep during a load: less jitter, for CPUs that nothing else uses.
  uint64_t seed = 1;
  InitialContent initial_content = InitialContent::kZeros;
  // If set, the generator uses one pseudo-random block of every `block_stride` consecutive ones, and writes periodic
  // blocks. Every request must then be one block, and the offset of a wrong block counts only the used blocks.
  std::optional<uint32_t> block_stride;
  // After a lost connection, requests are sent again on a new one. They fail when there is none within this time.
  Duration reconnect_timeout = 30s;
  // Called on any thread. Once it returns an error, a prefill or a read-back ends early with that error.
  std::function<Status()> check_cancellation = [] { return Status(); };
};

// Counts since connect(), of prefill, loads and read-back together.
struct LoadTotals {
  uint64_t checked_block_count = 0;
  uint64_t wrong_block_count = 0;
  uint64_t failed_request_count = 0;
  // Open-loop requests that were never sent: their volume's queue was full, or they were queued at stop_load().
  uint64_t dropped_request_count = 0;
  uint64_t reconnect_count = 0;
  std::vector<std::string> first_problems;  // Descriptions of the first wrong blocks and failed requests.

  LoadTotals& operator+=(const LoadTotals& other);
};

// Methods block, and must not be called on an executor. The `get_`, `take_` and `set_` methods may be called from any
// thread, also during another call. The generator must be the only writer of its volumes. Its memory is proportional
// to the number of blocks written, not to the size of the volumes.
class LoadGenerator {
 public:
  static Result<std::unique_ptr<LoadGenerator>> connect(LoadOptions options);
  ~LoadGenerator();

  // Overwrites every volume with incompressible data. Returns an error if a request failed. No load may be running.
  Status prefill_volumes();
  // The same for only one block of every `extent_size` bytes, which must be a multiple of the block stride.
  Status allocate_extents(uint64_t extent_size);
  // Reads and checks every block of prefilled volumes, and every written block of the others. Returns an error if a
  // request failed or a block was wrong. No load may be running.
  Status read_back_volumes();

  // Replaces LoadOptions::seed: the following loads draw what those of a new generator with `seed` would.
  void set_seed(uint64_t seed);
  // Starts `workloads` in phase 0, and discards the statistics of the previous load.
  Status start_load(std::vector<Workload> workloads, uint32_t phase_count = 1);
  // Returns when no request is outstanding.
  void stop_load();

  // Requests that are scheduled from now on count toward `phase_index`, whenever they complete.
  void set_phase(uint32_t phase_index);
  // The position of AccessPattern::kFocused, as an offset into the concatenation of the workload's volumes.
  void set_focus(uint64_t offset);

  // By volume index. The copy delays requests, so call it after stop_load().
  std::vector<RequestStatistics> get_phase_statistics(uint32_t phase_index);
  // How long after their scheduled times the generator's threads processed the open-loop arrivals of a phase. This is
  // the generator's own part of the latency.
  LatencyHistogram get_schedule_lag(uint32_t phase_index);
  // The requests that completed since the previous call, those of prefill and read-back included.
  RequestStatistics take_interval_statistics();
  LoadTotals get_totals();
  // When a write was first acknowledged on a connection other than its volume's first, since start_load().
  std::optional<TimePoint> get_first_write_time_after_reconnect();

 private:
  class Implementation;
  explicit LoadGenerator(std::unique_ptr<Implementation> implementation);

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace ecvol
