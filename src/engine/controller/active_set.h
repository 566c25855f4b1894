// Everything that a controller runs during one term.
#pragma once

#include <deque>
#include <memory>
#include <mutex>

#include "engine/catalog/catalog.h"
#include "engine/checksum_store/checksum_store.h"
#include "engine/controller/controller.h"
#include "engine/controller/scrub_estimate.h"
#include "engine/journal/journal_maintenance.h"
#include "engine/rebuild/walker.h"

namespace ecvol {

// What outlives a term.
struct ControllerResources {
  ControllerResources(const EngineOptions& engine_options, ControllerExecutors controller_executors,
                      DiskConnector& disk_connector)
      : options(engine_options),
        executors(std::move(controller_executors)),
        connector(disk_connector),
        pacer_settings(options.pacer),
        latencies(executors.foreground.size()) {}

  const EngineOptions options;
  const ControllerExecutors executors;
  DiskConnector& connector;
  Counters counters;
  PacerSettings pacer_settings;
  std::vector<LatencyRecorders> latencies;  // By foreground executor.
};

// Belongs to the control thread, except for get_status().
class ActiveSet {
 public:
  // `status_handler` is called when the status may have changed.
  ActiveSet(ControllerResources& resources, TakeoverResult& takeover, EventHandler event_handler,
            std::function<void()> status_handler);
  // Precedes run() and every use by another task or thread.
  Task<> load_state_log(TakeoverResult& takeover);
  // Recovers and serves. Returns when the scope has stopped and all its tasks have ended.
  Task<> run(TakeoverResult takeover);
  Task<Status> drain();
  // Accepts the losses that the recovery waits for. Returns false if there are none, and no earlier one is unapplied.
  bool try_accept_losses();
  // Succeeds once no later takeover needs the consent that this controller has received.
  Task<Status> commit_accepted_losses(TimePoint deadline);
  Task<Status> wait_for_lease(TimePoint deadline) { return checkpointer_.wait_for_lease(deadline); }
  SetStatus get_status() const;

  // The catalog and the walker exist once this is true.
  bool is_serving() const { return is_serving_.load(); }
  Context& get_context() { return context_; }
  Membership& get_membership() { return membership_; }
  Catalog& get_catalog() { return *catalog_; }
  Walker& get_walker() { return walker_; }
  std::vector<BadBlock> list_bad_blocks(size_t max_count) const;

 private:
  std::vector<Channels*> add_channels(const std::vector<Executor*>& executors, TrafficClass traffic_class);
  std::vector<std::unique_ptr<WindowWorker>> make_window_workers();
  std::string describe_row(uint64_t row) const;
  Task<Status> recover(TakeoverResult takeover);
  bool is_ready_to_scan(BitMask slow_members) const;
  Task<Result<std::vector<RecoveredJournal>>> read_journals(BitMask slow_members);
  Task<Status> start_lanes(std::vector<RecoveredJournal> journals);
  Task<Status> load_checksums();
  Task<Status> load_catalog(bool has_slow_members);
  Task<Status> wait_for_late_members();
  Task<> add_checksum_extents();
  // Returns none if the scope stops. `consequence` describes their lack in an event.
  Task<std::vector<ExtentRun>> wait_for_system_extents(uint64_t extent_count, size_t max_run_count,
                                                       std::string_view consequence);
  Task<> abort_blocked_drain();
  void set_recovery_problem(std::string problem);
  bool has_unapplied_loss() const;
  uint64_t count_requests() const;
  PacerInputs read_pacer_inputs() const;

  ControllerResources& resources_;
  const std::function<void()> status_handler_;
  const Uuid set_uuid_;
  Context context_;
  Validity validity_;
  Sessions sessions_;
  Checkpointer checkpointer_;
  JournalSpace space_;
  Membership membership_;
  std::deque<Channels> channels_;
  const std::vector<Channels*> control_channels_;
  const std::vector<Channels*> foreground_channels_;
  const std::vector<Channels*> destage_channels_;
  const std::vector<Channels*> helper_channels_;  // Destage on the rebuild threads.
  DestageThreadSelector destage_thread_selector_{destage_channels_, helper_channels_};
  const std::vector<Channels*> large_write_channels_;  // Journal fragments on some rebuild threads.
  const std::vector<Channels*> bulk_channels_;         // On the rebuild, destage and foreground threads.
  JournalRecovery recovery_;
  JournalMaintenance journal_maintenance_;
  Array array_;
  ChecksumStore checksum_store_;
  CacheBudget budget_;
  ReadBalancer read_balancer_{foreground_channels_.size()};
  std::deque<Lane> lanes_;
  std::unique_ptr<Catalog> catalog_;
  Pacer pacer_;
  Walker walker_;
  ScrubEstimate scrub_estimate_{array_, space_};

  bool is_state_log_valid_ = false;
  std::atomic<bool> is_serving_ = false;
  std::atomic<uint64_t> missing_table_bytes_ = 0;
  mutable std::mutex problem_mutex_;
  std::string recovery_problem_;
};

}  // namespace ecvol
