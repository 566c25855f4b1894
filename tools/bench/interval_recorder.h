// Samples a loaded set through a long run of named phases, in memory that barely grows with the run's length.
#pragma once

#include <deque>
#include <mutex>
#include <thread>

#include "tools/bench/benchmark_set.h"
#include "tools/bench/measurement.h"

namespace ecvol {

// What happened in some consecutive samples. Levels are the highest ones.
struct IntervalTotals {
  Duration duration{};
  RequestStatistics requests;
  uint64_t disk_written_bytes = 0;
  std::map<std::string, uint64_t> counters;   // The increase of the controller's counters.
  std::map<std::string, double> cpu_seconds;  // By process group and thread name.
  double steal_seconds = 0;
  uint64_t log_bytes = 0;
  uint64_t backlog_bytes = 0;
  uint64_t cached_bytes = 0;
  uint64_t memory_bytes = 0;  // The controller's resident memory without the checksum cache.

  IntervalTotals& operator+=(const IntervalTotals& other);
  double get_writes_per_second() const { return requests.writes.get_count() / to_seconds(duration); }
  // The bytes of one member that the rebuild decoded, the catch-up wrote or the scrub checked.
  double get_gb_per_second() const;
  // Bytes written to the disks for each tenant byte, without those of the rebuild and the catch-up.
  double get_write_amplification() const;
};

// The lowest write rate and the highest write p99 of any 60 consecutive seconds, or of all samples if they are shorter.
class WorstMinute {
 public:
  struct Figures {
    double writes_per_second = 0;
    double write_p99_ms = 0;
  };

  void add_sample(Duration duration, const OperationStatistics& writes);
  Figures get_figures() const { return worst_ ? *worst_ : summarize_window(); }

 private:
  Figures summarize_window() const;

  std::deque<std::pair<Duration, OperationStatistics>> window_;
  Duration window_duration_{};
  std::optional<Figures> worst_;
};

class IntervalRecorder {
 public:
  // Prints a line to `output` after each `interval` of a phase, and at the phase's end.
  IntervalRecorder(const BenchmarkSet& set, uint64_t log_capacity, Duration interval, std::FILE* output);

  void begin_phase(std::string_view name);
  Measurement end_phase();
  // One for each printed line.
  std::vector<IntervalSample> copy_intervals() const;

 private:
  struct Snapshot {
    TimePoint time;
    SetStatus status;  // The last one of an active controller.
    CpuSnapshot cpu;
    double steal_seconds = 0;
  };

  Snapshot take_snapshot() const;
  void take_sample();
  void finish_interval();
  IntervalSample summarize_totals(const IntervalTotals& totals) const;
  void run_sampling(const std::stop_token& stop_token);

  const BenchmarkSet& set_;
  const uint64_t log_capacity_;
  const Duration interval_;
  std::FILE* const output_;

  mutable std::mutex mutex_;
  Snapshot previous_;
  TimePoint start_time_;
  std::string phase_name_;  // Empty between phases.
  LoadTotals phase_first_totals_;
  IntervalTotals interval_totals_;
  IntervalTotals phase_totals_;
  WorstMinute worst_minute_;
  std::vector<IntervalSample> intervals_;
  std::jthread thread_;
};

}  // namespace ecvol
