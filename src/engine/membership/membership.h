// Decides which disk is which member, and what each checkpoint records about it.
//
// A member that disconnects is recorded as out of sync while fewer than p others are (M3). Only after that record is
// committed may writes to it be omitted, and only after k members that are in sync have confirmed it may its valid rows
// become dirty. It is in sync again when it has missed no row and holds its share of the
// journal.
//
// The implementation is split by job: membership.cc (states and checkpoints), membership_connect.cc (finding disks and
// starting sessions) and membership_replace.cc (the operator's changes).
#pragma once

#include <functional>
#include <memory>
#include <mutex>

#include "engine/membership/checkpointer.h"
#include "engine/membership/takeover.h"

namespace ecvol {

// What the membership needs from the journals.
class JournalTracker {
 public:
  virtual ~JournalTracker() = default;
  virtual std::vector<JournalState> get_states() const = 0;
  virtual JournalRegionState get_region_state() const = 0;
  // For each journal, a sequence above every record that has a fragment.
  virtual std::vector<uint64_t> get_heads() const = 0;
  virtual void trim_journals(const std::vector<JournalState>& committed) = 0;
  // If the member holds no untrimmed fragment, gives it none until its next session.
  virtual bool try_retire_member(uint32_t member) = 0;
};

// A snapshot for other threads.
struct MembershipView {
  Checkpoint current;
  Checkpoint committed;
  std::vector<std::string> reasons;  // By slot: why it is disconnected.
  BitMask failed_slots;              // Reachable, but unusable.
  BitMask switching_slots{};  // Between the last session of a copied disk and the first attempt to connect its copy.
};

// Belongs to the control thread, except for get_view().
class Membership {
 public:
  Membership(Context& context, Sessions& sessions, Validity& validity, Checkpointer& checkpointer,
             JournalTracker& journals, DiskConnector& connector, const TakeoverResult& takeover,
             std::function<void()> view_handler);

  void start();
  // Allows what must wait for the journal replay: returning to sync, finishing a copy, and using spares.
  void start_service();
  std::shared_ptr<const MembershipView> get_view() const;

  // Members that are disconnected or out of sync.
  BitMask get_lost_members() const;
  // Members that are neither connected nor known to be unreachable.
  BitMask get_undecided_members() const;
  BitMask get_members_with_lost_fragments() const;
  void set_recovery_blocked(bool is_blocked);
  // The caller requests a checkpoint for its changes.
  ScrubRecord& get_scrub_record() { return state_.scrub; }
  bool is_rebuild_paused() const { return state_.is_rebuild_paused; }
  Task<Status> set_rebuild_paused(bool is_paused);
  Task<Status> record_clean_stop();

  Task<Status> replace_disk(uint32_t member, std::string address, bool force, bool accept_data_loss);
  Task<Status> set_offline(uint32_t member);
  Task<Status> set_online(uint32_t member, std::string address);
  Task<Status> add_spare(std::string address);
  Task<Status> remove_spare(std::string address);

  // The pacer has admitted a window for the running session of `slot`: of its rebuild, or of catch-up after that.
  void record_window_start(uint32_t slot) { slots_[slot].has_started_window = true; }

 private:
  // The latest consecutive sessions of a disk in which neither its rebuild nor its catch-up made progress.
  struct FailedSessions {
    uint32_t count = 0;            // Includes the running one.
    uint64_t dirty_row_count = 0;  // When the spare timeout last started.
    Duration duration{};           // From then until `disconnect_time`. Zero during a session.
  };
  struct Slot {
    uint64_t out_of_sync_sequence = 0;  // Writes may be omitted once this checkpoint is committed; 0 if not pending.
    uint64_t expendable_sequence = 0;   // The same, once committed and until k members in sync have confirmed it.
    uint64_t identity_sequence = 0;     // The disk may be used once this checkpoint is committed (R3).
    std::vector<uint64_t> lost_fragment_heads;
    DiskHandle* disk = nullptr;  // Of the running session.
    SessionId session_id = kNoSession;
    TimePoint disconnect_time;
    FailedSessions failed_sessions;
    bool has_started_window = false;        // In the running or last session.
    std::optional<TimePoint> failure_time;  // Of the last session or attempt.
    TimePoint next_search_time;
    std::optional<TimePoint> displacement_time;  // Since when another disk, or an older copy, answers at the address.
    std::string found_address;                   // From the last background search; the next attempt tries it first.
    TimePoint next_connect_time;                 // After an eviction.
    std::string reason;
    bool is_failed = false;
    bool is_switching = false;
    bool was_claimed_automatically = false;
  };
  struct Probe {
    std::string address;
    Result<Superblock> superblock;
  };

  // membership.cc
  Task<> supervise();
  void report_outage();
  void update_slot(uint32_t slot);
  void reset_failed_sessions();
  void record_out_of_sync(uint32_t slot);
  void update_expendable_slots();
  void evict_lagging_member();
  void try_finish_copy();
  void cancel_copy();
  Checkpoint build_checkpoint();
  void handle_commit(const Checkpoint& checkpoint);
  void publish_view();
  BitMask get_out_of_sync_members() const;
  // Zero until the last request of the slot's session has completed.
  Duration get_absence_duration(uint32_t slot) const {
    return slots_[slot].session_id != kNoSession ? Duration{} : get_time() - slots_[slot].disconnect_time;
  }
  bool has_been_absent_for(uint32_t slot, Duration duration) const;
  bool has_excess_loss() const { return get_lost_members().get_count() > layout_.parity_count; }
  bool has_slot(uint32_t slot) const { return slot < state_.slots.size(); }
  bool is_being_copied(uint32_t member) const {
    return has_slot(layout_.get_incoming_slot()) && state_.copied_member == member;
  }
  bool has_disk(uint32_t slot, const Uuid& disk_uuid) const {
    return has_slot(slot) && state_.slots[slot].disk_uuid == disk_uuid;
  }

  // membership_connect.cc
  Task<> keep_connected(uint32_t slot);
  bool should_connect(uint32_t slot) const;
  Task<Status> connect_slot(uint32_t slot);
  Task<Status> connect_displaced_slot(uint32_t slot, Probe probe);
  bool is_slot_disk(uint32_t slot, const Probe& probe) const;
  bool is_current_slot_disk(uint32_t slot, const Probe& probe) const;
  Task<Probe> probe_address(std::string address);
  Task<> store_probe(std::string address, std::shared_ptr<std::optional<Probe>> probe);
  Task<Probe> probe_slot(uint32_t slot);
  Task<std::optional<Probe>> search_disk(uint32_t slot);
  Task<> search_in_background(uint32_t slot);
  Status check_term(const Superblock& superblock);
  Task<Status> run_session(uint32_t slot, Probe probe);
  void record_session_end(uint32_t slot, bool is_successful, TimePoint timeout_start_time);
  Task<> complete_switch(uint32_t member, MemberRecord old_record, uint64_t sequence);
  Task<Status> confirm_switch(uint32_t member, const MemberRecord& old_record, uint64_t sequence);

  // membership_replace.cc
  Task<Status> lock_changes();
  void unlock_changes();
  Status check_member_index(uint32_t member) const;
  Status check_failure_budget(uint32_t member) const;
  Task<Status> check_new_disk(DiskHandle& disk, bool force, std::optional<Uuid> expendable_uuid);
  Task<Result<Uuid>> claim_new_disk(std::string address, bool force, std::optional<Uuid> expendable_uuid);
  Task<Status> reclaim_disk(uint32_t slot, bool is_stale);
  void assign_disk(uint32_t slot, Uuid disk_uuid, std::string address);
  void start_copy(uint32_t member, Uuid disk_uuid, std::string address);
  bool needs_spare(uint32_t member) const;
  Task<> activate_spares();
  Task<Status> activate_spare(uint32_t member, std::string address);

  Context& context_;
  const Layout& layout_;
  Sessions& sessions_;
  Validity& validity_;
  Checkpointer& checkpointer_;
  JournalTracker& journals_;
  DiskConnector& connector_;
  const Uuid set_uuid_;
  const BitMask observed_members_;  // Were reachable during the takeover.
  const std::function<void()> view_handler_;

  Checkpoint state_;
  Checkpoint committed_;
  std::vector<Slot> slots_;
  Notifier slots_changed_;  // A probe has ended, or a slot may have another disk. It wakes no other thread.
  std::vector<std::string> known_addresses_;
  std::optional<TimePoint> quorum_time_;  // Since when k members are connected.
  TimePoint serving_time_;                // When the controller was last able to serve.
  uint32_t copy_serial_ = 0;
  bool is_in_service_ = false;
  bool is_recovery_blocked_ = false;
  bool is_changing_ = false;

  mutable std::mutex view_mutex_;
  std::shared_ptr<const MembershipView> view_;
};

}  // namespace ecvol
