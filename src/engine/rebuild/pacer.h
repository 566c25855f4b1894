// Limits the bytes that rebuild, catch-up and scrub have in flight on each disk.
//
// A limit on bytes in flight needs no knowledge of the hardware: the rate follows from how fast the disks, their link
// and the CPUs complete the windows, and falls at once when tenants take more of them. In order of priority:
//   1. The windows' queueing delay stays far below the lease, so no checkpoint waits for long behind them (R4).
//   2. The rate stays below the operator's cap.
//   3. The rebuild gets the operator's floor, and a share of all bytes that the disks transfer (R5). A scrub gets
//      only the floor. On a saturated set the share is larger, unless that costs the tenants as many bytes as it gains.
//   4. The tenants' latency stays within its target, and the destage and the checksum table's merge keep up.
// journal/pacer.md has the measurements.
#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <mutex>

#include "engine/rebuild/latency_monitor.h"
#include "engine/rebuild/saturated_share.h"
#include "engine/rebuild/saturation_detector.h"
#include "engine/rebuild/slow_targets.h"
#include "engine/rebuild/worker_selector.h"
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

// The counts are totals since any fixed time.
struct PacerInputs {
  TenantLatencies latencies;
  uint64_t tenant_disk_bytes = 0;    // Read from and written to the disks by everything except windows.
  std::vector<uint64_t> slot_bytes;  // Read from and written to each slot, by windows too.
  BitMask survivors;
  bool is_checksum_log_nearly_full = false;
  bool is_destage_behind = false;
  bool has_redundancy = true;
  uint64_t max_read_size = kMaxDiskTransferSize;  // Of one member in a window.
};

// Belongs to the control thread, except for get_limit().
class Pacer {
 public:
  // A sequence of windows. It must outlive their permits.
  struct Client {
    std::optional<uint32_t> get_first_target() const {
      return targets.is_empty() ? std::nullopt : std::optional<uint32_t>(*targets.begin());
    }

    bool is_scrub = false;
    bool is_serial = false;  // It returns each permit before it runs the window.
    BitMask targets;
    // While this holds, the client runs one window at a time, and gets a small share unless no other one waits.
    std::function<bool()> is_deferred = [] { return false; };

    // For the pacer.
    bool was_deferred = false;
    size_t window_count = 0;
    uint64_t next_byte_count = 0;  // While it waits.
    // Its share allows the next window when `preferred_byte_count_` and the time have both reached these.
    uint64_t due_byte_count = 0;
    TimePoint due_time;
  };
  // The permission to run one window.
  struct Permit {
    Client* client = nullptr;
    uint64_t byte_count = 0;
    TimePoint start_time;
    bool is_deferred = false;
  };
  // The duration of a window that did not transfer its bytes is no measure of the queues, and neither is
  // `idle_duration`.
  struct WindowOutcome {
    bool has_transferred = false;
    Duration idle_duration{};
    Duration write_duration{};   // On the slowest target.
    Duration commit_duration{};  // Of the latest checkpoint.
  };

  // `count_requests` returns the number of samples in PacerInputs::latencies, at a small fraction of the cost.
  Pacer(Context& context, const PacerSettings& settings, size_t worker_count, std::function<PacerInputs()> read_inputs,
        std::function<uint64_t()> count_requests);
  // Adapts the limit until the scope stops.
  Task<> run();

  // The most rows that the next window should read. `slot` is its first target.
  uint64_t get_window_row_count(std::optional<uint32_t> slot = std::nullopt, bool is_deferred = false) const;
  // Waits until a window may read `byte_count` bytes from each member; zero is for a window that only writes zeros.
  // Returns nothing, and uses no turn, if the scope stops or `is_cancelled` holds. Clients are served in order, so that
  // no rebuild, catch-up or scrub starves another.
  Task<std::optional<Permit>> start_window(Client& client, uint64_t byte_count, std::function<bool()> is_cancelled);
  void finish_window(const Permit& permit, const WindowOutcome& outcome);
  // A window has found undecodable rows decodable again. Tenants then wait for the repairs, and not behind them.
  void record_restored_rows() { restoration_time_ = get_time(); }
  WindowWorker& select_worker(std::span<const std::unique_ptr<WindowWorker>> workers) {
    return selector_.select_worker(workers, is_destage_behind_ && !saturation_.is_saturated());
  }
  ReadSpacer& get_read_spacer() { return read_spacer_; }
  // What limits the rate, as in SetStatus::pacer_limit.
  const char* get_limit() const { return limit_.load(); }

 private:
  // What the windows did between two decisions.
  struct Interval {
    Duration get_mean_duration() const { return duration_sum / static_cast<int64_t>(sample_count); }

    TimePoint start_time;
    uint64_t completed_bytes = 0;
    uint64_t tenant_bytes = 0;
    std::vector<uint64_t> slot_bytes;
    uint64_t max_in_flight_bytes = 0;
    uint64_t sample_count = 0;  // Completed windows that started under the present limit or a lower one.
    Duration duration_sum{};    // Of those.
    Duration commit_duration_sum{};
    Duration write_duration_sum{};
    BitMask targets;
    bool has_round_trip = false;  // One of them started in the interval.
    bool was_limited = false;     // A window waited for the in-flight limit.
    bool was_capped = false;
    bool has_only_scrub = true;  // Of the completed windows.
  };

  bool has_windows() const { return load_.window_count != 0 || !waiting_clients_.empty(); }
  // Returns null if each waiting client waits for a window of its own: it is deferred, or its target is slow.
  const Client* select_client() const;
  Permit issue_permit(Client& client, uint64_t byte_count);
  uint64_t get_max_window_size() const;
  size_t get_max_window_count() const;
  uint64_t get_charged_bytes(uint64_t byte_count) const { return byte_count != 0 ? byte_count : get_max_window_size(); }
  bool is_slow(std::optional<uint32_t> slot) const { return slot && slow_targets_.get_slow_slots().contains(*slot); }
  double get_in_flight_limit(std::optional<uint32_t> slot) const;
  // The windows that count against `in_flight_limit_`.
  WindowLoad get_shared_load() const;
  bool has_capacity(const Client& client) const;
  void update_slow_targets();
  Duration get_max_delay() const;
  bool has_tenants() const;
  // Whether a load has suddenly stopped, as it does between bursts.
  bool is_load_paused() const;
  void observe_requests();
  bool has_short_queues(const Interval& interval, int goal_factor = 1) const;
  void set_in_flight_limit(double byte_count);
  void restart_search();
  Task<> wait_for_samples(Duration min_duration);
  // Reads the inputs, and starts the next interval.
  Interval end_interval();
  Task<> measure_baselines();
  // Whether the tenants' requests of the last interval have waited for the set's capacity.
  bool are_tenants_queued(bool has_throttled_write) const;
  // The guaranteed bytes of disk traffic for each byte of the tenants'.
  double get_share_ratio() const;
  // The largest factor for the in-flight limit that the queues on the target and on the survivors allow (R4).
  double get_queue_factor(const Interval& interval) const;
  void adapt_limit(const Interval& interval);
  // The factor for the in-flight limit that the tenants call for, and the name of the limit if it is below one.
  std::pair<double, const char*> get_tenant_factor(const Interval& interval) const;

  Context& context_;
  const PacerSettings& settings_;
  const size_t worker_count_;
  const std::function<PacerInputs()> read_inputs_;
  const std::function<uint64_t()> count_requests_;

  std::list<Client*> waiting_clients_;
  uint64_t preferred_byte_count_ = 0;  // Of all windows that were not deferred.
  WindowLoad load_;
  SlowTargets slow_targets_;
  double in_flight_limit_ = kBlockSize;  // Of one member.
  TimePoint sample_start_time_;          // Earlier windows do not show the queues of the present limit.
  // The start of the last window on the cap's schedule, and its size. A term starts as if it had just issued a block,
  // so that restarts cannot exceed the cap.
  TimePoint cap_turn_time_ = get_time();
  uint64_t cap_byte_count_ = kBlockSize;

  Interval interval_;
  bool is_slow_start_ = true;              // The limit doubles until its first decrease.
  std::optional<Duration> base_duration_;  // Of a window that waits behind no other.
  TimePoint baseline_due_time_;
  LatencyMonitor monitor_;
  SaturationDetector saturation_;
  SaturatedShare saturated_share_;
  WorkerSelector selector_;
  ReadSpacer read_spacer_;
  uint64_t request_count_ = 0;  // As last observed.
  uint64_t interval_start_request_count_ = 0;
  TimePoint request_time_ = TimePoint::min();  // When that count last changed.
  Duration min_pause_duration_{};              // Many times the usual gap between requests.
  std::optional<double> loaded_limit_;         // While the load is paused: the limit for its return.
  uint64_t tenant_disk_bytes_ = 0;
  std::vector<uint64_t> slot_bytes_;
  BitMask survivors_;
  // Sums over the recent intervals, which decay together.
  std::vector<double> recent_slot_bytes_;
  double recent_seconds_ = 0;
  double recent_window_bytes_ = 0;
  double recent_tenant_bytes_ = 0;
  TimePoint restoration_time_ = TimePoint::min();
  uint64_t throttle_count_ = 0;
  uint64_t max_read_size_ = kMaxDiskTransferSize;
  bool has_redundancy_ = true;
  bool are_requests_overdue_ = false;
  bool is_checksum_log_nearly_full_ = false;
  bool is_destage_behind_ = false;
  std::atomic<const char*> limit_ = "disks";
  Notifier changed_;  // A window has started or finished, or the limit has changed.
  Notifier started_;
};

}  // namespace ecvol
