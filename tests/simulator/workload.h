// Random tenant requests and volume operations.
#pragma once

#include <set>

#include "simulator/monitor.h"
#include "simulator/tenant.h"

namespace ecvol::simulator {

class Workload {
 public:
  Workload(Cluster& cluster, Monitor& monitor);

  // Runs until stop() is called and every request has ended.
  Task<> run();
  void stop() { is_stopped_ = true; }
  // No operation starts between suspend() and the matching resume().
  void suspend() { ++suspension_count_; }
  void resume() { --suspension_count_; }
  bool is_idle() const { return requests_.get_task_count() == 0 && !is_volume_operation_running_; }
  uint64_t get_successful_request_count() const { return successful_request_count_; }

  // A template with bad blocks is deleted, after its clones have overwritten them and are flattened. So are the
  // snapshots of a volume whose undo logs have some, or whose own ones were not discarded.
  Task<> overwrite_bad_blocks(Node& node, bool were_discarded);
  // If `block` is in an undo log, deletes its volume's snapshots, waits until their extents are free and returns true.
  Task<bool> try_free_log_block(Node& node, const BadBlock& block);
  // Fails the run unless `node` lists exactly the expected volumes and all their blocks read correctly.
  Task<> verify_volumes(Node& node);

 private:
  using VolumeOperation = std::function<Task<Status>(Controller&)>;
  enum class RollbackOutcome : uint8_t { kFinished, kRefused, kUnknown };
  struct SnapshotState {
    VolumeModel* model = nullptr;
    bool is_bookmark = false;
    bool may_expire = false;  // It is temporary or a bookmark, or its volume has had a reserve since its creation.
  };

  static bool is_undecided(const Status& status) { return absl::IsUnavailable(status) || absl::IsAborted(status); }

  Task<> generate_requests();
  Request draw_request(const VolumeModel& volume);
  Task<> send_request(Node& node, VolumeModel& volume, Request request);
  void check_error(const Node& node, const Status& status, TimePoint start_time);

  Task<> generate_volume_operations();
  Task<> create_volume();
  Task<> resize_volume();
  Task<> delete_volume(VolumeModel& volume);
  // Freezes a volume, or clones a template, or flattens a clone.
  Task<> run_clone_operation();
  Task<> freeze_volume(VolumeModel& volume);
  Task<> clone_volume(const VolumeModel& source);
  Task<> flatten_volume(VolumeModel& volume);
  // Removes the volume from `volumes_`, and waits until it has no request and no handle.
  Task<> close_volume(VolumeModel& volume);
  // Runs `operation` once, because a damaged row may block it for good. Returns the volume's state after it.
  Task<VolumeInfo> attempt_operation(std::string verb, const VolumeModel& volume, VolumeOperation operation);
  // Returns the volume's state after every earlier change.
  Task<VolumeInfo> inspect_volume(const VolumeModel& volume);
  Task<> overwrite_block(Node& node, VolumeModel& volume, uint64_t block_offset);
  std::vector<VolumeModel*> list_clones(const VolumeModel& source) const;
  std::string draw_unused_name();
  uint64_t draw_growth();
  Task<Status> repeat_until_decided(std::string description, VolumeOperation operation, ErrorCode repetition_code);

  // snapshot_workload.cc.
  // Creates, deletes or rolls back to a snapshot, makes it a bookmark, or changes a reserve.
  Task<> run_snapshot_operation();
  Task<> create_snapshots();
  Task<> delete_snapshot(const VolumeModel& snapshot);
  Task<> delete_snapshots_of(std::string volume_name);
  Task<> make_bookmark(SnapshotState& snapshot);
  // Rolls back the snapshot's volume, and some other volumes of its group.
  Task<> roll_back_group(const VolumeModel& snapshot);
  // Calls the controller until the rollback has finished, is refused or cannot continue.
  Task<RollbackOutcome> repeat_rollback(const std::vector<VolumeModel*>& snapshots);
  void check_rollback_error(const Node& node, const std::vector<VolumeModel*>& snapshots, const Status& status,
                            TimePoint start_time, bool is_started);
  // An earlier snapshot or bookmark of the same volume, or null.
  VolumeModel* draw_change_base(const VolumeModel& snapshot);
  Task<> set_snapshot_reserve();
  void check_expiry(const SnapshotState& snapshot);
  void forget_snapshots(const VolumeModel& volume);
  // Whether the snapshot may answer with `status`, whatever the present faults are.
  bool is_snapshot_error_permitted(const VolumeModel& snapshot, const Status& status);
  Task<> verify_snapshots(Node& node, const VolumeModel& volume, const VolumeInfo& info);

  Cluster& cluster_;
  Scheduler& scheduler_;
  Random& random_;
  Monitor& monitor_;
  Tenant tenant_;
  std::vector<VolumeModel*> volumes_;
  std::vector<SnapshotState> snapshots_;            // Oldest first. It omits one whose deletion has started.
  std::set<const VolumeModel*> missing_snapshots_;  // A request has not found them.
  std::set<const VolumeModel*> volumes_with_reserve_;
  uint64_t snapshot_serial_ = 0;
  TaskGroup requests_;
  // The traffic's shape, which differs by seed.
  const uint64_t hot_block_count_;
  const uint64_t max_burst_size_;
  const uint64_t read_percent_;
  const uint64_t large_request_percent_;
  const uint64_t abandoned_write_percent_;
  const bool has_clones_;
  const bool has_snapshots_;
  const uint64_t snapshot_operation_count_;  // The maximum number that follow each other without a pause.
  uint64_t successful_request_count_ = 0;
  uint32_t suspension_count_ = 0;
  bool is_volume_operation_running_ = false;
  bool is_stopped_ = false;
};

}  // namespace ecvol::simulator
