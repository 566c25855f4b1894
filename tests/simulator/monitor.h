// Follows the controllers' status during a random run: which members count as lost, whether cursors move back, and
// whether each failover has a cause.
#pragma once

#include "simulator/cluster.h"

namespace ecvol::simulator {

class Monitor {
 public:
  explicit Monitor(Cluster& cluster);

  // Polls until stop() is called.
  Task<> run();
  void stop() { is_stopped_ = true; }
  void poll_status();

  // The last status of the active controller, or of the format.
  const SetStatus& get_status() const { return status_; }
  // Null unless a controller is active and reachable.
  Node* get_active_node() const;
  // The running nodes that consider themselves active.
  std::vector<Node*> get_claiming_nodes() const;
  SimulatedDisk& get_member_disk(uint32_t index) const { return cluster_.get_disk(status_.members[index].address); }
  // The members' disks and the incoming disks.
  std::vector<SimulatedDisk*> get_set_disks() const;

  // A disk counts as lost from the start of a fault until it has been reported in sync for some time after the end.
  void begin_fault(const SimulatedDisk& disk);
  void end_fault(const SimulatedDisk& disk);
  // The disk's fault only delays its answers.
  void set_disk_slow(const SimulatedDisk& disk, bool is_slow) { disk_states_[disk.get_name()].is_slow = is_slow; }
  // During a controller fault, no disk may be destroyed, because any member may be recorded as absent. Only a fault
  // that `separates_disks` from a live controller excuses errors for that reason.
  void begin_controller_fault(bool separates_disks = false);
  void end_controller_fault();
  bool has_fault(const SimulatedDisk& disk) const;
  // Also counts `additional_disks`, and the members that the status shows as out of sync.
  uint32_t count_lost_members(const std::vector<SimulatedDisk*>& additional_disks = {}) const;
  // Whether P4 or P7 permitted an error at any time since `start_time`: during a controller fault, during a disk fault
  // that left more than p members faulty or behind, or within the reply bound after either. The injected faults decide.
  // The status can only shorten an outage, by showing that a member has caught up.
  bool was_outage_since(TimePoint start_time);
  // The same for the faults that let a running controller fail a request (P7): more than p members are lost or cut off
  // from it, or rows are unreadable. A crash, a pause and a takeover are not among them.
  bool were_disks_unavailable_since(TimePoint start_time);
  // Fails the run unless injected faults have disturbed the disk for a total of the spare timeout since it was last in
  // sync. Sessions that a controller loses by itself are no reason to give a disk up.
  void check_replaced_disk(const MemberRecord& record, const std::string& action);
  // Permits the disk's rebuild to start again, because the disk has lost content.
  void allow_cursor_reset(const SimulatedDisk& disk) { disk_states_[disk.get_name()].has_lost_content = true; }
  // The disk has lost a write of a superblock, or has a corrupt one.
  void record_superblock_fault(const SimulatedDisk& disk) { disk_states_[disk.get_name()].has_superblock_fault = true; }

  // Between the first two calls, more than p members have transient media errors, which is an outage. Blocks that no
  // tenant reads may stay bad for `repair_timeout` longer. The third call can only shorten that time.
  void begin_unreadable_rows() { unreadable_rows_end_time_ = bad_block_deadline_ = kNoDeadline; }
  void end_unreadable_rows(Duration repair_timeout) {
    unreadable_rows_end_time_ = get_time() + cluster_.get_reply_bound();
    bad_block_deadline_ = unreadable_rows_end_time_ + repair_timeout;
  }
  void record_readable_rows() { bad_block_deadline_ = std::min(bad_block_deadline_, get_time()); }
  // Whether such an outage, or the reply bound after it, permitted kDataLoss at any time since `start_time`.
  bool were_rows_unreadable_since(TimePoint start_time) const { return unreadable_rows_end_time_ >= start_time; }
  void set_bad_blocks_expected(bool is_expected) { are_bad_blocks_expected_ = is_expected; }
  // From now on the faults exceed promise P1. Any request may fail, but none may get a wrong answer.
  void permit_data_loss() { is_data_loss_permitted_ = true; }
  bool is_data_loss_permitted() const { return is_data_loss_permitted_; }

 private:
  struct Disturbance {
    Duration duration{};           // Since it was last in sync.
    TimePoint reconnect_deadline;  // The latest fault disturbs it until then.
  };
  struct DiskState {
    uint32_t fault_count = 0;
    bool is_lost = true;            // Because of an injected fault of the disk or of a controller.
    bool may_be_behind = true;      // Because of an injected fault that kept it from a live controller.
    bool is_reported_lost = false;  // According to the controller's status.
    bool has_lost_content = false;
    bool has_superblock_fault = false;
    bool is_slow = false;
    std::string incoming_uuid;
    TimePoint in_sync_time = kNoDeadline;
    uint64_t checkpoint_bytes = 0;  // The highest checkpointed cursor of the running rebuild.
  };

  void update_disk_states(bool is_status_current);
  void check_failover_cause(const Node& node, uint64_t term);
  void check_status();
  void update_outage_time();
  void add_disturbed_time();
  uint32_t count_members(const std::function<bool(SimulatedDisk&, const DiskState&)>& predicate) const;

  Cluster& cluster_;
  Scheduler& scheduler_;
  SetStatus status_;
  Node* active_node_ = nullptr;
  std::vector<Node*> claiming_nodes_;
  std::map<std::string, DiskState> disk_states_;     // By disk name.
  std::map<std::string, Disturbance> disturbances_;  // Of every disk, also one that the status has not shown yet.
  std::string traced_status_;
  uint32_t controller_fault_count_ = 0;
  TimePoint disk_outage_end_time_;  // Includes the time to reconnect.
  TimePoint outage_end_time_;       // Includes the time in which service must resume.
  TimePoint unreadable_rows_end_time_;
  TimePoint bad_block_deadline_;
  TimePoint poll_time_;
  TimePoint disturbance_update_time_;

  bool are_bad_blocks_expected_ = false;
  bool is_data_loss_permitted_ = false;
  bool is_stopped_ = false;
};

}  // namespace ecvol::simulator
