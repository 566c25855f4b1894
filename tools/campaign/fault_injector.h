// Seeded random faults, in episodes. An episode starts on a healthy set, overlaps several faults with the return of
// some nodes, restores the rest in random order, and waits until the set is healthy again.
//
// A fault that destroys data is injected only while at most p members, its target included, are suspect. Faults that
// only make a disk unreachable exceed p in some episodes. A silently corrupt member stays suspect until the scrub that
// ends its episode.
#pragma once

#include <set>

#include "tools/campaign/host_agent.h"
#include "tools/campaign/options.h"
#include "tools/campaign/testbed.h"
#include "tools/checker/recorder.h"

namespace ecvol::campaign {

class FaultInjector {
 public:
  // `agent` is null if the clients connect directly.
  FaultInjector(Testbed& testbed, history::Recorder& recorder, HostAgent* agent, const CampaignOptions& options);

  Status run_episode();

 private:
  static constexpr Duration kTakeoverTimeout = 10s;

  static const char* get_fault_name(NodeFault fault) {
    return fault == NodeFault::kKilled ? "kill" : fault == NodeFault::kPaused ? "pause" : "cut";
  }
  void sleep_randomly(Duration max_duration);
  size_t draw_member();
  const ClusterNode& draw_disk(size_t member_index);
  const ClusterNode& get_newest_disk(size_t member_index);
  const ClusterNode& draw_controller();
  bool can_destroy_member(size_t member_index);
  std::filesystem::path get_copy_path(size_t member_index) const;

  Status add_base_latency();
  Status add_spare();
  Status wait_for_spare_activation();
  void detect_spare_activation();
  Status remove_spare();
  Status run_step();
  Status restore_node(const ClusterNode& node);
  Status restore_random_node();
  // Sends the media-error `command` to the member's newest disk. The fault lasts at most until restore_node().
  Status make_unreadable(size_t member_index, const std::string& command);
  Status clear_disk_faults();
  Status wait_for_takeover_sometimes();
  Status finish_episode();

  // Each of these does nothing if the fault does not apply in the current state.
  Status disconnect_disk(size_t member_index);
  Status disconnect_random_disk() { return disconnect_disk(draw_member()); }
  Status disconnect_excess_disks();
  Status disconnect_disks_in_turn();
  Status slow_disk();
  Status fill_disk();
  Status add_media_errors();
  Status add_failing_sectors();
  Status degrade_disk();
  Status add_transient_media_errors();
  Status overlap_media_errors();
  Status disconnect_disk_briefly();
  Status copy_random_member();
  Status corrupt_disk();
  Status reset_disk(size_t member_index);
  Status reset_random_disk();
  Status start_older_clone();
  Status swap_disks();
  Status replace_dead_disk();
  Status replace_working_disk();
  Status start_replacement(const char* fault_name, const ActiveController& controller, size_t member_index);
  Status set_disk_offline();
  Status start_scrub();
  Status disturb_controller(NodeFault fault);
  Status kill_controller() { return disturb_controller(NodeFault::kKilled); }
  Status pause_controller() { return disturb_controller(NodeFault::kPaused); }
  Status crash_during_recovery();
  Status cut_power();
  Status disturb_server();
  Status hand_over_set();
  Status restart_listener();
  Status kill_worker();
  Status pause_worker();

  Testbed& testbed_;
  history::Recorder& recorder_;
  HostAgent* const agent_;
  Random random_;
  const CampaignOptions& options_;
  std::set<size_t> copied_members_;  // An older copy of their current disk exists.
  size_t agent_fault_count_ = 0;
  // Of the current episode.
  bool may_exceed_parity_ = false;
  bool has_paused_controller_ = false;
  bool has_scrub_ = false;
  bool has_media_errors_ = false;
  bool has_transient_errors_ = false;
  bool has_corruption_ = false;
};

}  // namespace ecvol::campaign
