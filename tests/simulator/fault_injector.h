// Injects overlapping random faults, and repairs the set as an operator would.
//
// Any number of transient faults may overlap. A fault that destroys data starts only while it leaves at most p members
// lost (promise P1). While there is damage that the controller cannot have noticed (a media error, silent corruption,
// or a rollback to the current checkpoint), that limit applies to transient faults too, since they would add to the
// loss. One run in eight also has media errors without that limit, which make blocks bad.
#pragma once

#include "simulator/monitor.h"
#include "simulator/workload.h"

namespace ecvol::simulator {

class FaultInjector {
 public:
  FaultInjector(Cluster& cluster, Monitor& monitor, Workload& workload);

  // Returns when at least `fault_count` faults were injected and all of them have ended.
  Task<> inject_faults(uint64_t fault_count);
  // Replaces dead and failed disks until stop() is called.
  Task<> run_operator();
  void stop() { is_stopped_ = true; }
  // Has every remaining media error repaired or listed as a bad block, and overwrites those. The workload has ended.
  Task<> repair_data_loss();
  // The operator's command, for a run that may have lost data.
  Task<> discard_bad_blocks();
  // Whether the set waits for something that only the operator's discard ends.
  bool is_discard_required() const;
  // Loses the checksum log of a healthy set while one disk has wrong blocks. No other fault may follow.
  Task<> corrupt_disk_during_recomputation();

 private:
  using Disks = std::vector<SimulatedDisk*>;
  using AdminOperation = std::function<Task<Status>(Controller&)>;
  // A fault calls record_fault(), or returns without effect if the set's state does not permit it.
  struct FaultType {
    Task<> (FaultInjector::*inject)();
    uint32_t weight;
  };
  struct BlockRange {
    uint64_t first_block;
    uint64_t block_count;
  };

  // fault_injector.cc
  void record_fault(const std::string& name, const Disks& disks = {});
  void record_command(const std::string& name);
  Task<> wait_for_disk_operations();
  Task<> wait_until(std::function<bool()> predicate, std::string description);
  Task<> wait_until_destaged(bool skips_damaged_rows = false);
  Duration draw_fault_duration();
  Disks select_disks(uint64_t count, bool is_destructive);
  Disks select_disks_to_destroy();
  void release_disks(const Disks& disks);
  std::optional<uint32_t> find_member_index(const SimulatedDisk& disk) const;
  Task<Status> call_active_node(std::string description, AdminOperation operation);
  Task<> repeat_until_accepted(std::string description, AdminOperation operation);
  Task<> repair_member(MemberStatus member);

  // transient_faults.cc
  Task<> interrupt_disk(SimulatedDisk& disk, Duration delay, Duration duration);
  Task<> interrupt_one_disk();
  Task<> interrupt_many_disks();
  Task<> interrupt_disks_in_turn();
  Task<> flap_disk();
  Task<> slow_disk_down();
  Task<> reset_connections();
  Task<> fill_disk();
  Task<> swap_addresses();
  Task<> set_disk_offline();
  Task<> pause_rebuild();
  Task<> resume_rebuild();
  Task<> start_scrub();

  // controller_faults.cc
  void start_controller();
  Task<> replace_crashed_controllers();
  Task<> crash_controller();
  Task<> crash_during_recovery();
  Task<> restart_controller_cleanly();
  Task<> pause_controller();
  Task<> cut_controller_off();
  Task<> toggle_standby();
  Task<> lose_all_power();

  // destructive_faults.cc
  Task<> crash_controller_sometimes();
  Task<> kill_disks();
  Task<> kill_disk_with_spare();
  Task<> wait_for_spare(SimulatedDisk& dead_disk, SimulatedDisk& spare);
  Task<> blank_disks();
  Task<> roll_disk_back();
  Task<> replace_working_disk();
  Task<> return_replaced_disks();
  Task<> interrupt_long_copy();
  Task<> add_media_errors();
  void add_excess_media_errors();
  Task<> complete_scrub();
  Task<> check_stored_parity();
  std::vector<uint64_t> get_written_home_blocks(SimulatedDisk& disk) const;

  // mirror_faults.cc
  Task<> interrupt_former_disk();
  Task<> set_rebuild_paused(bool is_paused);
  Task<> add_mirrors();
  Task<> verify_mirrored_rows();
  // No other fault may be in progress.
  Task<> exercise_mirrors();

  // unreadable_faults.cc
  Task<> add_failing_sectors();
  Task<> degrade_disk();
  Task<> add_transient_media_errors();
  Task<> disturb_unreadable_rows(Disks failing_disks, Duration duration);
  BlockRange draw_unreadable_range();
  BlockRange draw_volume_range();

  // silent_faults.cc
  Disks select_disk_to_corrupt();
  uint64_t draw_corruptible_block(SimulatedDisk& disk);
  Task<> flip_bits();
  Task<> lose_writes();
  Task<> misdirect_writes();
  Task<> disturb_writes(WriteFault::Kind kind, std::string name);
  Task<> repair_corruption(SimulatedDisk& disk);
  Task<> corrupt_block_without_checksum();
  Task<> upgrade_controllers();

  Cluster& cluster_;
  Scheduler& scheduler_;
  Random& random_;
  Monitor& monitor_;
  Workload& workload_;
  const EngineOptions& options_;
  const uint32_t parity_count_;
  const bool has_excess_faults_;
  TaskGroup faults_;
  Notifier operations_executed_;
  uint64_t remaining_operation_count_ = 0;
  uint64_t injected_fault_count_ = 0;
  uint32_t latent_damage_count_ = 0;
  std::map<const SimulatedDisk*, TimePoint> replacement_times_;  // Of dead disks: when the operator steps in.
  bool is_stopped_ = false;
};

}  // namespace ecvol::simulator
