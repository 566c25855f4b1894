// Finds out what the journals hold after a change of controller.
//
// Recovery accepts each journal up to its first undecodable record. The records that were in flight may lack fragments,
// so the caller appends them again in the new term. One checkpoint then switches to the copies and rejects everything
// else from earlier terms for good (J5).
#pragma once

#include <memory>
#include <vector>

#include "engine/journal/found_records.h"

namespace ecvol {

// Belongs to the control thread.
class JournalRecovery {
 public:
  JournalRecovery(Context& context, Sessions& sessions, JournalSpace& space, std::vector<Channels*> channels,
                  bool is_clean_stop)
      : context_(context),
        sessions_(sessions),
        space_(space),
        channels_(std::move(channels)),
        is_clean_stop_(is_clean_stop) {}

  // Scans the connected members, unless the set was stopped cleanly. Fails if they cannot prove where the journals end
  // (J7), unless the operator has accepted the loss of each missing record (J16).
  Task<Result<std::vector<RecoveredJournal>>> read_journals(Membership& membership);
  // Makes the member's segments usable in each of its sessions, until the scope stops. `states` are the recovered ones.
  Task<> follow_member(uint32_t member, std::vector<JournalState> states);

 private:
  struct PreviousDiskScan {
    PreviousDiskRecord record;
    bool is_listed = true;  // In Checkpoint::previous_disks. Otherwise its member may have had further disks.
    Result<DiskHandle> disk{};
    std::unique_ptr<SegmentScan> scan{};  // Null unless the scan succeeded.
  };
  struct Findings {
    Findings(Context& context, std::vector<JournalState> old_states)
        : states(std::move(old_states)), records(context, states) {}
    void add_unlisted_disks(const Checkpoint& checkpoint, const Layout& layout);
    BitMask get_scanned_members() const;
    bool may_hide_record(uint32_t member, uint32_t journal, uint64_t sequence) const;
    // The members that may hide a fragment of the record after `prefix`.
    BitMask find_hiding_members(const FoundRecords::Prefix& prefix) const;

    const std::vector<JournalState> states;
    BitMask members_with_lost_fragments;
    std::vector<Session> sessions;             // By member: of its last scan.
    TimePoint rescan_time = TimePoint::min();  // The latest time at which a scan starts again.
    bool is_timed_out = false;                 // No scan starts again.
    BitMask finished_members;
    std::vector<std::unique_ptr<SegmentScan>> scans;  // By member. Null unless the scan succeeded.
    BitMask complete_members;                         // Showed every fragment that they were sent.
    std::vector<PreviousDiskScan> previous_disks;
    Notifier progressed;
    FoundRecords records;
  };

  Channels& get_channels(uint32_t member) const { return *channels_[member % channels_.size()]; }
  Task<Result<std::unique_ptr<SegmentScan>>> scan_disk(uint32_t slot, BlockReader reader, Uuid disk_uuid,
                                                       Findings& findings);
  Task<> record_scan(uint32_t member, Findings& findings);
  // Returns whether the disk whose session was lost has another one, and stores it in `findings`.
  Task<bool> wait_for_next_session(uint32_t member, Findings& findings);
  Task<> wait_for_scans(Findings& findings);
  Task<> scan_previous_disk(Membership& membership, PreviousDiskScan& previous, Findings& findings);
  Task<> scan_previous_disks(Membership& membership, Findings& findings);
  // A pause of this process shows nothing about a disk, so it does not count toward `timeout`.
  TimePoint get_deadline(TimePoint start_time, Duration timeout) const {
    return start_time + timeout + sessions_.pause_detector.get_paused_duration(start_time, get_time());
  }
  // Fails if a committed record may follow `prefix`.
  Status check_prefix(const FoundRecords::Prefix& prefix, const Findings& findings) const;
  Result<std::vector<FoundRecords::Prefix>> select_records(const Findings& findings);
  void report_corruptions(const Findings& findings, const std::vector<FoundRecords::Prefix>& prefixes);

  Context& context_;
  Sessions& sessions_;
  JournalSpace& space_;
  const std::vector<Channels*> channels_;
  const bool is_clean_stop_;
  const std::vector<JournalState> previous_states_ = space_.get_states();  // Those that the takeover has read.
};

}  // namespace ecvol
