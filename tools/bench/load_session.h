// A running load, divided into phases, with its timeline.
#pragma once

#include <array>
#include <mutex>
#include <thread>

#include "tools/bench/benchmark_set.h"
#include "tools/bench/measurement.h"

namespace ecvol {

enum class Phase : uint8_t {
  kUnmeasured,  // Warm-up, and the time between faults.
  kSteady,      // No fault is being injected.
  kFault,
};
inline constexpr uint32_t kPhaseCount = 3;

// What happened in a steady phase, by the controller's and the kernel's accounts.
struct SteadyInterval {
  Duration duration{};
  SetStatus first_status;
  SetStatus last_status;
  CpuUsage cpu_usage;
  uint64_t packet_count = 0;

  uint64_t count_disk_written_bytes() const;
};

class LoadSession {
 public:
  // Starts in Phase::kUnmeasured. `workloads` may be empty.
  static Result<std::unique_ptr<LoadSession>> start(BenchmarkSet& set, std::vector<Workload> workloads);
  ~LoadSession() { stop_threads(); }

  void enter_phase(Phase phase);
  // Warms up for a fifth of `duration`, and then stays in Phase::kSteady for `duration`.
  Result<SteadyInterval> run_steady_phase(Duration duration);
  double get_elapsed_seconds() const;
  std::vector<ProgressSample> copy_progress() const;

  // Stops the load. The measurement has the timeline, the counters and the counts of failed and dropped requests.
  Measurement finish_load();
  // These need finish_load().
  std::vector<RequestStatistics> get_volume_statistics(Phase phase) const;
  RequestStatistics get_statistics(Phase phase) const { return sum_statistics(get_volume_statistics(phase)); }
  double get_mean_backlog_mib(Phase phase) const;
  double get_phase_seconds(Phase phase) const { return to_seconds(phases_[static_cast<size_t>(phase)].duration); }

 private:
  struct PhaseTotals {
    Duration duration{};
    double backlog_mib_sum = 0;
    uint64_t sample_count = 0;
  };

  explicit LoadSession(BenchmarkSet& set) : set_(set) {}
  void sample_progress(const std::stop_token& stop_token);
  void sample_latencies(const std::stop_token& stop_token);
  void stop_threads();

  BenchmarkSet& set_;
  TimePoint start_time_;
  LoadTotals first_totals_;
  EmulatorCounts first_emulator_counts_;
  std::map<std::string, uint64_t> first_counters_;

  mutable std::mutex mutex_;
  Phase phase_ = Phase::kUnmeasured;
  TimePoint phase_start_time_;
  std::array<PhaseTotals, kPhaseCount> phases_;
  Timeline timeline_;

  std::jthread progress_thread_;
  std::jthread latency_thread_;
};

}  // namespace ecvol
