// Gives rebuild, catch-up and scrub the disk time that tenants leave.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "base/latency_histogram.h"
#include "engine/rebuild/burst_detector.h"
#include "engine/rebuild/window_worker.h"
#include "engine/session/context.h"

namespace ecvol {

// Thread-safe, and kept across terms.
class PacerSettings {
 public:
  explicit PacerSettings(PacerOptions options) : options_(options) {}
  PacerOptions get_options() const {
    const std::lock_guard lock(mutex_);
    return options_;
  }
  void set_options(PacerOptions options) {
    const std::lock_guard lock(mutex_);
    options_ = options;
  }

 private:
  mutable std::mutex mutex_;
  PacerOptions options_;
};

struct PacerInputs {
  LatencyHistogram write_latencies;  // Of small writes, since the controller started.
  uint64_t request_count = 0;        // Of all reads and writes, since then.
  uint64_t overdue_count = 0;        // Of those that took over a tenth of io_timeout.
  bool is_destage_behind = false;
  bool has_redundancy = true;
};

// Belongs to the control thread, except for get_limit().
class Pacer {
 public:
  // `count_requests` returns PacerInputs::request_count, cheaply enough to be called for every window.
  Pacer(Context& context, const PacerSettings& settings, size_t worker_count, std::function<PacerInputs()> read_inputs,
        std::function<uint64_t()> count_requests);
  // Adapts the rate until the scope stops.
  Task<> run();

  // Waits until a window may read `byte_count` bytes from each member. Returns false, and uses no turn, if the scope
  // stops or `is_cancelled` holds. Callers are served in order, so that no rebuild, catch-up or scrub starves another.
  Task<bool> start_window(uint64_t byte_count, std::function<bool()> is_cancelled);
  void finish_window();
  // Whether threads of this role should get windows now.
  bool has_spare_time(ThreadRole role) const;
  const char* get_limit() const { return limit_.load(); }

 private:
  void adapt_rate(const PacerInputs& inputs, Duration elapsed);
  bool has_windows() const { return window_count_ != 0 || call_count_ != served_count_; }
  double get_floor() const;
  double get_rate() const;
  bool should_wait_for_burst(TimePoint now);

  Context& context_;
  const PacerSettings& settings_;
  const size_t worker_count_;
  const std::function<PacerInputs()> read_inputs_;
  const std::function<uint64_t()> count_requests_;

  size_t window_count_ = 0;
  uint64_t call_count_ = 0;         // Of start_window().
  uint64_t served_count_ = 0;       // The calls that have returned.
  double rate_;                     // Bytes per second, before the floor and the cap.
  TimePoint start_time_;            // Of the last window.
  uint64_t window_byte_count_ = 0;  // Of the last window.
  uint64_t interval_byte_count_ = 0;
  uint64_t previous_request_count_ = 0;
  uint64_t previous_overdue_count_ = 0;
  TimePoint backoff_end_time_;               // The rate keeps falling for io_timeout after an overdue request.
  TimePoint floor_time_;                     // When a rebuild at the floor would have come as far. The lead ends then.
  TimePoint burst_time_ = TimePoint::min();  // When a window last waited for a burst.
  BurstDetector burst_detector_;
  bool has_redundancy_ = true;
  bool is_quiet_ = true;
  bool is_destage_behind_ = false;
  bool was_delayed_ = false;
  LatencyHistogram previous_latencies_;
  LatencyHistogram idle_latencies_;  // Collected while no window runs.
  Duration idle_p99_{};
  double slow_count_ = 0;  // Both decay.
  double sample_count_ = 0;
  std::atomic<const char*> limit_ = "disks";
  Notifier served_;
  Notifier finished_;
  Notifier started_;
};

}  // namespace ecvol
