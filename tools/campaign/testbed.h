// A local cluster together with the record of what was done to it.
//
// The testbed knows which members may be lost, independently of the controller's opinion. It writes the resulting
// conditions to the history, and decides whether P1 promises to survive the loss of a further member.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <stop_token>

#include "engine/format/superblock.h"
#include "tools/checker/history_writer.h"
#include "tools/cluster/set_operations.h"

namespace ecvol::campaign {

enum class NodeFault : uint8_t { kNone, kKilled, kPaused, kCut, kSlow, kFull, kUnreadable };

struct Member {
  // Indexes of the disks that may hold this member. The last one is the newest replacement.
  std::vector<size_t> disk_indexes;
  // These last until the set is next seen healthy.
  bool has_fault = false;   // An injected fault may have left it unreachable, stale or damaged.
  bool is_suspect = false;  // It has a fault, or the controller reported it as lost. That excuses no error.
  bool is_reset = false;    // Its superblocks were emptied, rolled back or corrupted, so it may need `disk replace`.
  // Since when none of its disks can answer.
  std::optional<history::Timestamp> unreachable_time;
};

// Of a cluster's first disk.
Result<Superblock> read_superblock(const LocalCluster& cluster);

class Testbed {
 public:
  Testbed(LocalCluster cluster, Superblock superblock, history::HistoryWriter& writer);

  const LocalCluster& get_cluster() const { return cluster_; }
  const Superblock& get_first_superblock() const { return first_superblock_; }
  const ClusterNode& get_disk(size_t disk_index) const { return cluster_.get_disks()[disk_index]; }
  history::HistoryWriter& get_writer() const { return writer_; }
  uint32_t get_parity_count() const { return cluster_.get_options().parity_count; }
  std::vector<Member>& get_members() { return members_; }
  std::map<std::string, uint64_t>& get_fault_counts() { return fault_counts_; }

  // Writes `text` to the history and to standard error.
  void log_message(const std::string& text) const;
  void log_fault(const std::string& name, const std::string& details);
  // For a fault between a client and the active controller that is no node's, and ends within a few seconds.
  void record_path_fault();

  NodeFault get_node_fault(const ClusterNode& node) const;
  std::vector<ClusterNode> list_nodes() const { return cluster_.list_nodes(); }
  std::vector<ClusterNode> list_faulty_nodes() const;
  // A faulty node can only be killed or restored (kNone), and a controller only killed, paused or cut off.
  // `latency` is for kSlow. For kUnreadable the caller then sends the faults, and restoring the disk clears them.
  Status set_node_fault(const ClusterNode& node, NodeFault fault, Duration latency = {});
  Status kill_all_nodes();
  // SIGTERM to every controller, which must record a clean stop.
  Status stop_controllers();
  // Fails if a process ended by itself.
  Status check_processes() const;

  // Thread-safe.
  Result<ActiveController> find_active_controller() const { return ecvol::find_active_controller(cluster_); }
  Result<ActiveController> wait_for_active_controller(Duration timeout) const;
  bool has_working_controller() const;
  // Thread-safe. Its stop is requested once more than p members are faulty, or if they were since the last healthy
  // status.
  std::stop_token get_excess_loss_token() const;

  size_t count_suspects() const;
  // Marks the members that `status` does not show in sync.
  void add_suspects(const SetStatus& status);
  // Whether at most p members are lost if the member is lost too.
  bool can_lose_member(size_t member_index) const;
  void mark_member_faulty(size_t member_index);
  void mark_member_reset(size_t member_index);
  // Takes the members' disks from the status of a healthy set, and clears every suspicion.
  Status adopt_healthy_status(const SetStatus& status);
  // Starts a disk that holds no member, blank.
  Result<size_t> prepare_blank_disk();

  // Registers a blank disk as the hot spare of a healthy set.
  Status add_spare(const ActiveController& controller);
  // Unregisters the spare, unless the healthy set has used it.
  Status remove_spare(const ActiveController& controller);
  // Whether a spare is registered, and was not yet seen as a member.
  bool has_spare() const { return spare_disk_index_.has_value(); }
  // Makes the spare the newest disk of the member that `status` shows on it.
  void detect_spare_activation(const SetStatus& status);

  // Until then the controller may not have read the blocks of transient media errors again.
  history::Timestamp bad_block_deadline{};
  bool has_injected_corruption = false;  // In any episode so far.

 private:
  Status apply_node_fault(const ClusterNode& node, NodeFault previous_fault, NodeFault fault, Duration latency) const;
  bool is_unreachable(const Member& member) const;
  bool has_excess_loss() const;
  std::optional<history::Timestamp> get_excess_unreachable_time() const;
  void record_conditions(bool is_before_change);
  void record_pause(const ClusterNode& node, bool is_paused);

  LocalCluster cluster_;
  Superblock first_superblock_;  // From the start of the campaign.
  history::HistoryWriter& writer_;
  std::vector<Member> members_;
  std::optional<size_t> spare_disk_index_;
  std::map<std::string, NodeFault> node_faults_;
  std::map<std::string, uint64_t> fault_counts_;
  std::map<std::string, history::Timestamp> pause_times_;  // By node name.
  // The conditions as the history has them.
  bool has_excess_loss_ = false;
  mutable std::mutex excess_loss_mutex_;
  std::stop_source excess_loss_source_;  // Replaced only under `excess_loss_mutex_`.
  bool is_controller_down_ = false;
  bool has_controller_fault_ = false;
  std::optional<history::Timestamp> excess_unreachable_time_;
  // When a controller resumed that had been paused before it could detect the unreachable members.
  history::Timestamp detection_restart_time_{};
};

}  // namespace ecvol::campaign
