// Copies a working member onto the incoming slot, and then makes that disk the member.
#pragma once

#include "engine/membership/member_table.h"

namespace ecvol {

// Belongs to the control thread.
class MemberCopier {
 public:
  explicit MemberCopier(MemberTable& table);

  void start_copy(uint32_t member, Uuid disk_uuid, std::string address);
  void cancel_copy();
  // Cancels the copy if its target is given up. Otherwise switches to the target if `may_switch`, and the copy is
  // complete or its source is given up. Without a copy, it resumes a replacement that waits as an alternate.
  void update_copy(bool may_switch);
  // The source of a copy that waits only for the journal. It should get no more journal fragments.
  BitMask get_retiring_members() const;
  // Has both disks of the pending switch confirm its checkpoint `sequence`, if too few other members do.
  // If only the outgoing disk does, a switch that `is_revertible` is reverted.
  void start_confirmation(uint64_t sequence, bool is_revertible = false);

 private:
  void resume_copy();
  Duration get_max_latency() const;
  uint64_t count_untrimmed_records() const;
  void drain_source();
  bool should_switch_in_outage() const;
  bool is_probe_pending();
  Task<> probe_disks(uint32_t copy_serial);
  void switch_to_copy(bool is_complete, bool has_lost_fragments);
  Task<> watch_target(uint32_t member, std::string address, uint64_t sequence);
  Task<> complete_switch(SwitchRecord entry, MemberRecord new_record, uint64_t sequence, bool is_revertible);
  Task<Status> attempt_confirmation(uint32_t member, const MemberRecord& record, uint64_t sequence);
  Task<Status> confirm_switch(const MemberRecord& record, uint64_t sequence);

  MemberTable& table_;
  Context& context_;
  Sessions& sessions_;
  Validity& validity_;
  Checkpointer& checkpointer_;
  const uint32_t incoming_slot_;
  uint32_t copy_serial_ = 0;
  uint32_t probed_serial_ = 0;                    // The last copy whose two disks have answered probe_disks().
  TimePoint next_probe_time_ = TimePoint::min();  // kNoDeadline while probe_disks() runs.
  TimePoint outage_start_time_ = kNoDeadline;     // Since when more than p members are lost, after the takeover.
  TimePoint next_hold_time_ = TimePoint::min();
  uint64_t held_record_count_ = UINT64_MAX;  // The untrimmed records when the previous hold of a series began.
  bool is_resuming_ = false;                 // The target waits for the writes that started before its copy.
};

}  // namespace ecvol
