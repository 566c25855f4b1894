// The state that the parts of the membership share, and the steps that change it.
#pragma once

#include <map>

#include "engine/checkpoint/checkpointer.h"
#include "engine/membership/absence_timer.h"
#include "engine/membership/failure_detector.h"
#include "engine/membership/member.h"
#include "engine/takeover/takeover.h"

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
  // The volumes' journals admit no request before `end_time`.
  virtual void hold_writes(TimePoint end_time) = 0;
};

struct DiskLatency {
  Duration mean{};  // Of the last interval with a request.
  uint32_t high_interval_count = 0;
  bool is_avoided = false;
  bool is_slow = false;
};

// Belongs to the control thread.
class MemberTable {
 public:
  struct SlotEntry {
    Member member;
    AbsenceTimer absence_timer;
    DiskLatency latency;
    std::vector<uint64_t> lost_fragment_heads;  // The record's has_lost_fragments ends when the tails pass these.
    bool was_claimed_automatically = false;
    FailureDetector failure_detector{};
  };
  // Held during a change of disks, which may take several round trips.
  using ChangeLock = std::unique_ptr<MemberTable, void (*)(MemberTable*)>;

  MemberTable(Context& set_context, Sessions& set_sessions, Validity& set_validity, Checkpointer& set_checkpointer,
              JournalTracker& set_journals, DiskConnector& disk_connector, const TakeoverResult& takeover);

  BitMask list_mirrors() const { return state.list_slots(SlotRole::kCopyTarget) | state.list_slots(SlotRole::kFormer); }
  bool has_copy() const { return !state.list_slots(SlotRole::kCopyTarget).is_empty(); }
  std::string get_claimed_server(const Uuid& disk_uuid) const {
    const auto entry = claimed_servers.find(disk_uuid);
    return entry == claimed_servers.end() ? "" : entry->second;
  }
  bool has_session(uint32_t slot) const { return sessions.get_session_id(slot) != kNoSession; }
  Member& get_member(uint32_t slot) { return slots.at(slot).member; }
  const Member& get_member(uint32_t slot) const { return slots.at(slot).member; }

  // False also for a disk of a copy of the set that has diverged from it (M11).
  bool is_of_this_set(const Superblock& superblock) const;
  // Fails if the disk has this set's UUID and belongs to another copy of the set.
  Status check_lineage(const Superblock& superblock, DiskLocation location) const;
  // The slot whose disk has `superblock`, or of whose disk it is a copy.
  std::optional<uint32_t> find_slot(const Superblock& superblock) const;
  // Whether `superblock` is of the disk of `record`, and not older than what that disk has confirmed (M2).
  bool is_current_disk(const MemberRecord& record, const Superblock& superblock) const;
  // If `superblock`, which was just read, promises a higher term, tries to prove that its takeover has failed.
  Task<> examine_promise(const Superblock& superblock);
  // Stops the controller if `superblock` has a higher term without that proof (M4). A promise that was not examined yet
  // only fails the call.
  Status check_term(const Superblock& superblock);
  // Fails if the set could not do without `member`.
  Status check_failure_budget(uint32_t member) const;
  bool can_record_absence() const { return sessions.out_of_sync_members.load().get_count() < layout.parity_count; }
  // Whether the slot's disk is disconnected, and its absence timer has reached `timeout`.
  bool has_absence_expired(uint32_t slot, Duration timeout) const;
  // Whether another disk may take the member over without the operator.
  bool is_given_up(uint32_t member) const;
  // Whether the disk in `slot` has a block of a damaged row that its member lacks with the disks in `kept_slots` (M13).
  bool has_required_blocks(uint32_t slot, BitMask kept_slots) const;
  // Fails if a new primary for `member` would make the set forget a disk that has such a block.
  Status check_retention(uint32_t member) const;
  // Whether `member` can get a further mirror.
  bool has_mirror_slot(uint32_t member) const { return find_vacant_slot() || find_redundant_mirror(member); }
  // One switch is pending at most, and it ends with the commit of a checkpoint that no longer records it (M15).
  bool can_switch() const { return state.pending_switches.empty() && checkpointer.is_committed(switch_end_sequence_); }

  // Fails without a quorum, or after the I/O timeout.
  Task<Result<ChangeLock>> lock_changes();
  // Waits until every connected member has confirmed a new checkpoint or has lost its session.
  Task<> confirm_sessions();
  bool is_changing() const { return is_changing_; }

  // Does nothing if the slot is recorded already.
  void record_out_of_sync(uint32_t slot);
  void record_in_sync(uint32_t slot);
  // Gives the slot a disk that holds none of its rows, or none if `address` is empty, which also releases its current
  // one. Otherwise a primary stays as a former disk.
  void assign_disk(uint32_t slot, Uuid disk_uuid, std::string address);
  // The member's current disk is about to leave it, and may hold fragments of untrimmed records (J7).
  void record_previous_disk(uint32_t member);
  void clear_lost_fragments(uint32_t member);
  // Requires has_mirror_slot().
  void start_copy(uint32_t member, Uuid disk_uuid, std::string address);
  // The target stays as a former disk if the member may need it.
  void end_copy(uint32_t slot);
  void release_mirror(uint32_t slot);
  // Ends the sessions of the mirror in `slot` and its primary, and exchanges them. Returns the checkpoint that records
  // the switch.
  uint64_t begin_switch(uint32_t slot, SlotRole outgoing_role, bool has_lost_fragments);
  void end_committed_switch(const Checkpoint& committed);
  // Gives the member of the pending switch, which has begun in this term, its outgoing disk again. Returns false if
  // that disk has been released, or if the member has changed since.
  bool try_revert_switch(const Uuid& new_disk_uuid, SlotRole incoming_role);
  // Lets every assigned disk connect that may. Returns whether there was one.
  bool activate_disks(uint64_t committed_sequence);
  void end_session(uint32_t slot, const std::string& reason);

  Context& context;
  const Layout& layout;
  Sessions& sessions;
  Validity& validity;
  Checkpointer& checkpointer;
  JournalTracker& journals;
  DiskConnector& connector;
  const Uuid set_uuid;

  Checkpoint state;  // The content of the next checkpoint.
  std::vector<SlotEntry> slots;
  std::map<std::string, Uuid> reserved_spares;  // The disk that is being written at each such address.
  // By disk, the server of each disk that this term has claimed, which may have had no session yet.
  std::map<Uuid, std::string> claimed_servers;

 private:
  struct ExaminedPromise {
    uint64_t term = 0;
    uint64_t nonce = 0;
    bool has_takeover_failed = false;
  };

  bool has_higher_promise(const Superblock& superblock) const;
  // Returns whether a new checkpoint is committed, or confirmed by k - 1 and at least p + 1 members.
  Task<bool> try_confirm_checkpoint();
  void publish_out_of_sync_members();
  std::optional<uint32_t> find_vacant_slot() const;
  std::optional<uint32_t> find_redundant_mirror(uint32_t member) const;
  // Returns the slot, in which the new mirror has no rows.
  uint32_t add_mirror(uint32_t member, SlotRole role, MemberRecord record);
  void retain_primary(uint32_t member);
  void exchange_disks(uint32_t slot, SlotRole outgoing_role);
  // The mirror's slot has got a disk that was a primary until checkpoint `sequence`.
  void restart_mirror(uint32_t slot, uint64_t sequence, DriveIdentity drive, bool is_reachable);

  std::map<Uuid, ExaminedPromise> examined_promises_;  // The last one of each disk.
  uint64_t switch_end_sequence_ = 0;
  bool is_changing_ = false;
};

}  // namespace ecvol
