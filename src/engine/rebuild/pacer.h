// Limits the bytes that rebuild, catch-up and scrub have in flight on each disk.
//
// A limit on bytes in flight needs no knowledge of the hardware: the rate follows from how fast the disks, their link
// and the CPUs complete the windows, and falls at once when tenants take more of them. In order of priority:
//   1. The windows' queueing delay stays far below the lease, so no checkpoint waits for long behind them (R4).
//   2. The rate stays below the operator's cap.
//   3. The rebuild gets the operator's floor, and a share of all bytes that the disks transfer (R5). A scrub gets
//      only the floor. A backlog of the destage or a nearly full checksum log suspends the share for a limited time,
//      and the log also suspends the floor.
//   4. The tenants' latency stays within its target, and the destage and the checksum table's merge keep up.
// journal/pacer.md has the measurements.
#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <mutex>

#include "engine/rebuild/latency_monitor.h"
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
    bool is_scrub = false;
    BitMask targets;
    // While this holds, the client runs one window at a time, and gets a small share unless no other one waits.
    std::function<bool()> is_deferred = [] { return false; };

    // For the pacer.
    bool was_deferred = false;
    size_t window_count = 0;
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
    Duration write_duration{};  // On the slowest target.
  };

  // `count_requests` returns the number of samples in PacerInputs::latencies, at a small fraction of the cost.
  Pacer(Context& context, const PacerSettings& settings, size_t worker_count, std::function<PacerInputs()> read_inputs,
        std::function<uint64_t()> count_requests);
  // Adapts the limit until the scope stops.
  Task<> run();

  // The most rows that the next window should read.
  uint64_t get_window_row_count(bool is_deferred = false) const;
  // Waits until a window may read `byte_count` bytes from each member; zero is for a window that only writes zeros.
  // Returns nothing, and uses no turn, if the scope stops or `is_cancelled` holds. Clients are served in order, so that
  // no rebuild, catch-up or scrub starves another.
  Task<std::optional<Permit>> start_window(Client& client, uint64_t byte_count, std::function<bool()> is_cancelled);
  void finish_window(const Permit& permit, const WindowOutcome& outcome);
  // A window has found undecodable rows decodable again. Tenants then wait for the repairs, and not behind them.
  void record_restored_rows() { restoration_time_ = get_time(); }
  WindowWorker& select_worker(std::span<const std::unique_ptr<WindowWorker>> workers) {
    return selector_.select_worker(workers, is_destage_behind_);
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
    Duration write_duration_sum{};
    BitMask targets;
    bool has_round_trip = false;  // One of them started in the interval.
    bool was_limited = false;     // A window waited for the in-flight limit.
    bool was_capped = false;
    bool has_only_scrub = true;  // Of the completed windows.
  };

  bool has_windows() const { return window_count_ != 0 || !waiting_clients_.empty(); }
  // Returns null if only deferred clients wait, and each has a window in flight.
  const Client* select_client() const;
  Permit issue_permit(Client& client, uint64_t byte_count);
  uint64_t get_max_window_size() const;
  size_t get_max_window_count() const;
  uint64_t get_charged_bytes(uint64_t byte_count) const { return byte_count != 0 ? byte_count : get_max_window_size(); }
  bool has_capacity(uint64_t byte_count) const;
  bool has_tenants() const;
  // Whether a load has suddenly stopped, as it does between bursts.
  bool is_load_paused() const;
  void observe_requests();
  bool has_short_queues(const Interval& interval) const;
  void set_in_flight_limit(double byte_count);
  void restart_search();
  Task<> wait_for_samples(Duration min_duration);
  // Reads the inputs, and starts the next interval.
  Interval end_interval();
  Task<> measure_baselines();
  bool has_backlog() const;
  bool is_share_suspended() const { return has_backlog() && !is_share_enforced_; }
  // The guaranteed bytes of disk traffic for each byte of the tenants'.
  double get_share_ratio() const;
  Duration get_max_share_deficit() const;
  void enforce_share();
  void update_share_deficit(Duration elapsed);
  // The part of a window's duration for which the windows' own bytes occupy the disks.
  Duration estimate_own_delay(const Interval& interval) const;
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
  size_t window_count_ = 0;
  size_t zero_window_count_ = 0;
  uint64_t in_flight_bytes_ = 0;  // Like the limit, of one member.
  double in_flight_limit_ = kBlockSize;
  TimePoint sample_start_time_;  // Earlier windows do not show the queues of the present limit.
  // The start of the last window on the cap's schedule, and its size. A term starts as if it had just issued a block,
  // so that restarts cannot exceed the cap.
  TimePoint cap_turn_time_ = get_time();
  uint64_t cap_byte_count_ = kBlockSize;

  Interval interval_;
  bool is_slow_start_ = true;              // The limit doubles until its first decrease.
  std::optional<Duration> base_duration_;  // Of a window that waits behind no other.
  TimePoint baseline_due_time_;
  LatencyMonitor monitor_;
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
  Duration share_deficit_{};  // By how much the share has been suspended for longer than it has been in force.
  uint64_t max_read_size_ = kMaxDiskTransferSize;
  bool has_redundancy_ = true;
  bool are_requests_overdue_ = false;
  bool is_checksum_log_nearly_full_ = false;
  bool is_destage_behind_ = false;
  bool is_share_enforced_ = false;  // Despite a backlog, until `share_deficit_` is zero.
  std::atomic<const char*> limit_ = "disks";
  Notifier changed_;  // A window has started or finished, or the limit has changed.
  Notifier started_;
};

}  // namespace ecvol
