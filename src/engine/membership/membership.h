// Decides what each checkpoint records about the members.
//
// A member that disconnects is recorded as out of sync while fewer than p others are (M3). Only after that record is
// committed may writes to it be omitted, and only after k members that are in sync have confirmed it may its valid rows
// become dirty. It is in sync again when it has missed no row and holds its share of the journal.
#pragma once

#include <functional>
#include <memory>
#include <mutex>

#include "engine/membership/disk_commands.h"
#include "engine/membership/lag_monitor.h"
#include "engine/membership/member_connector.h"
#include "engine/membership/mirror_supervisor.h"
#include "engine/membership/redundancy_timer.h"
#include "engine/membership/spare_pool.h"

namespace ecvol {

// A snapshot for other threads.
struct MembershipView {
  Checkpoint current;
  Checkpoint committed;
  std::vector<MemberTable::SlotEntry> slots;
  std::map<std::string, std::string> spare_problems;
  RedundancyTimer redundancy_timer{};
  bool is_rebuild_held = false;
  BitMask members_needing_spare{};
};

// Belongs to the control thread, except for get_view().
class Membership {
 public:
  Membership(Context& context, Sessions& sessions, Validity& validity, Checkpointer& checkpointer,
             JournalTracker& journals, DiskConnector& connector, const TakeoverResult& takeover,
             std::function<void()> view_handler);

  void start();
  // Allows what must wait for the journal replay: returning to sync, finishing a copy, and using spares.
  void start_service(std::function<bool()> is_journal_half_full);
  std::shared_ptr<const MembershipView> get_view() const;
  DiskCommands& get_commands() { return commands_; }
  SparePool& get_spares() { return spares_; }
  const std::vector<PreviousDiskRecord>& get_previous_disks() const { return table_.state.previous_disks; }
  // Opens the disk for reading, which disturbs no reservation.
  Task<Result<DiskHandle>> open_previous_disk(PreviousDiskRecord entry);

  BitMask get_lost_members() const { return sessions_.get_lost_members(); }
  // Members that are neither connected nor known to be unreachable.
  BitMask get_undecided_members() const;
  BitMask get_members_with_lost_fragments() const;
  void set_recovery_blocked(bool is_blocked);
  bool hears_no_client() const { return table_.state.hears_no_client; }
  void set_client_silence(bool is_silent) {
    if (std::exchange(table_.state.hears_no_client, is_silent) == is_silent) return;
    checkpointer_.request_checkpoint(Urgency::kNow);
    sessions_.changed.notify_all();
  }
  void set_successor(uint32_t rank) {
    table_.state.successor_number = rank + 1;
    checkpointer_.request_checkpoint(Urgency::kNow);
  }
  // The caller requests a checkpoint for its changes.
  ScrubRecord& get_scrub_record() { return table_.state.scrub; }
  ChecksumRecord& get_checksum_record() { return table_.state.checksums; }
  // The operator's pause holds rebuilds and copies while the set has redundancy left, and no catch-up (R9).
  bool is_rebuild_held() const { return table_.state.is_rebuild_paused && sessions_.has_redundancy(); }
  Task<Status> set_rebuild_paused(bool is_paused);
  Task<Status> record_clean_stop();

 private:
  Task<> supervise();
  void report_outage();
  void update_member(uint32_t member);
  bool is_absence_due(uint32_t member) const;
  void update_invalidatable_slots();
  void publish_connecting_mirrors();
  void evict_lagging_member();
  Checkpoint build_checkpoint();
  void handle_confirmation(uint32_t slot, CheckpointId id);
  void handle_commit(const Checkpoint& checkpoint);
  void report_finished_copies(const Checkpoint& previous);
  std::shared_ptr<const MembershipView> make_view() const;
  void publish_view();

  Context& context_;
  const Layout& layout_;
  Sessions& sessions_;
  Validity& validity_;
  Checkpointer& checkpointer_;
  const BitMask observed_members_;  // Were reachable during the takeover.
  const std::function<void()> view_handler_;

  MemberTable table_;
  MemberConnector connector_;
  MirrorSupervisor mirrors_{table_};
  SparePool spares_;
  LagMonitor lag_monitor_{context_, sessions_};
  DiskCommands commands_{table_};
  RedundancyTimer redundancy_timer_;

  std::vector<MemberRecord> built_slots_ = table_.state.slots;  // Of the last build_checkpoint().
  Checkpoint committed_;
  std::vector<SwitchRecord> unreported_copies_;     // The set may still need their sources.
  uint64_t committed_sequence_ = 0;                 // Of this term.
  std::optional<TimePoint> quorum_time_;            // Since when k members are connected.
  TimePoint serving_time_;                          // When the controller was last able to serve.
  TimePoint known_outage_time_ = TimePoint::min();  // From then on, a successor waits for no late member.
  std::function<bool()> is_journal_half_full_;
  bool is_in_service_ = false;
  bool is_recovery_blocked_ = false;

  mutable std::mutex view_mutex_;
  std::shared_ptr<const MembershipView> view_;
};

}  // namespace ecvol
