// Finds out what the journals hold after a change of controller.
//
// Recovery accepts each journal up to its first undecodable record. The records that were in flight may lack fragments,
// so the caller appends them again in the new term. One checkpoint then switches to the copies and rejects everything
// else from earlier terms for good (J5).
#pragma once

#include <mutex>
#include <vector>

#include "engine/journal/journal_space.h"
#include "engine/journal/segment_scan.h"

namespace ecvol {

struct RecoveredJournal {
  JournalState state;                  // For the new term. Records from start_sequence on are to be appended again.
  std::vector<RecordContent> records;  // From state.tail to state.complete_sequence.
};

// Belongs to the control thread.
class JournalRecovery {
 public:
  JournalRecovery(Context& context, Sessions& sessions, JournalSpace& space, std::vector<Channels*> channels)
      : context_(context), sessions_(sessions), space_(space), channels_(std::move(channels)) {}

  // Scans the connected members. Fails if they cannot prove where the journals end (J7).
  Task<Result<std::vector<RecoveredJournal>>> read_journals(BitMask members_with_lost_fragments);
  // Makes the member's segments usable in each of its sessions, until the scope stops. `states` are the recovered ones.
  Task<> follow_member(uint32_t member, std::vector<JournalState> states);

 private:
  struct FoundRecord {
    FragmentHeader header;
    std::map<uint32_t, std::vector<Block>> fragments;
    std::vector<std::pair<uint32_t, uint32_t>> locations;  // Member and segment.
    bool is_decodable() const { return fragments.size() == header.width; }
  };
  struct Findings {
    std::vector<JournalState> states;
    BitMask members_with_lost_fragments;
    std::vector<Session> sessions;             // By member: of its last scan.
    TimePoint rescan_time = TimePoint::min();  // The latest time at which a scan starts again.
    bool is_timed_out = false;                 // No scan starts again.
    BitMask finished_members;
    BitMask scanned_members;
    BitMask witnesses;  // Showed every fragment that they were sent.
    Notifier progressed;
    std::mutex mutex;                                                           // For `records`.
    std::vector<std::map<std::pair<uint64_t, uint64_t>, FoundRecord>> records;  // By journal, then term and sequence.
    std::vector<std::vector<LiveSegment>> live_segments;                        // By member.
  };

  Channels& get_channels(uint32_t member) const { return *channels_[member % channels_.size()]; }
  // Returns whether the member showed every fragment that it holds.
  Task<Result<bool>> scan_member(uint32_t member, Session session, Findings& findings);
  Task<> record_scan(uint32_t member, Findings& findings);
  // Returns whether the disk whose session was lost has another one, and stores it in `findings`.
  Task<bool> wait_for_next_session(uint32_t member, Findings& findings);
  Task<> wait_for_scans(Findings& findings);
  // A pause of this process shows nothing about a disk, so it does not count toward `timeout`.
  TimePoint get_deadline(TimePoint start_time, Duration timeout) const {
    return start_time + timeout + sessions_.pause_detector.get_paused_duration(start_time, get_time());
  }
  Result<RecoveredJournal> assemble_journal(uint32_t journal, Findings& findings);

  Context& context_;
  Sessions& sessions_;
  JournalSpace& space_;
  const std::vector<Channels*> channels_;
};

}  // namespace ecvol
