// Applies the mirror policy: exchanges a mirror with its primary in a switch (M15), and releases mirrors (M13).
#pragma once

#include "engine/membership/member_table.h"
#include "engine/membership/mirror_policy.h"

namespace ecvol {

// Belongs to the control thread.
class MirrorSupervisor {
 public:
  explicit MirrorSupervisor(MemberTable& table);

  // Must follow the journal replay.
  void update_mirrors();
  // The source of a copy that waits only for the journal. It should get no more journal fragments.
  BitMask get_retiring_members() const { return retiring_members_; }
  // Has both disks of the pending switch confirm its checkpoint `sequence`, if too few other members do. If only the
  // outgoing disk does, and the other one had `incoming_role` in this term, the switch is reverted.
  void start_confirmation(uint64_t sequence, std::optional<SlotRole> incoming_role = std::nullopt);

 private:
  MirrorState get_state(uint32_t slot) const;
  // A positive result is reused for a while, because the search reads every damage mark.
  bool has_required_blocks(uint32_t slot);
  void cancel_copy(uint32_t slot);
  // Returns false if the switch waits for something that a switch of another member would not.
  bool try_start_switch(uint32_t slot);
  Duration get_max_latency() const;
  uint64_t count_untrimmed_records() const;
  void drain_source(uint32_t source);
  void end_drain();
  bool is_probe_pending(uint32_t slot);
  Task<> probe_disks(uint32_t slot);
  void switch_disks(uint32_t slot, bool is_complete, bool has_lost_fragments);
  void report_switch(uint32_t member, SlotRole incoming_role, bool is_complete, const MemberRecord& outgoing_disk);
  Task<> watch_target(uint32_t member, std::string address, uint64_t sequence);
  Task<> complete_switch(SwitchRecord entry, MemberRecord new_record, uint64_t sequence,
                         std::optional<SlotRole> incoming_role);
  Task<Status> attempt_confirmation(uint32_t member, const MemberRecord& record, uint64_t sequence);
  Task<Status> confirm_switch(const MemberRecord& record, uint64_t sequence);

  MemberTable& table_;
  Context& context_;
  Sessions& sessions_;
  Validity& validity_;
  Checkpointer& checkpointer_;
  BitMask retiring_members_;
  // By slot, the generation in which it and its primary have answered probe_disks().
  std::vector<std::optional<uint64_t>> probed_generations_;
  std::vector<TimePoint> next_search_times_;      // By slot, for has_required_blocks().
  TimePoint next_probe_time_ = TimePoint::min();  // kNoDeadline while probe_disks() runs.
  TimePoint next_hold_time_ = TimePoint::min();
  uint64_t held_record_count_ = UINT64_MAX;  // The untrimmed records when the previous hold of a series began.
};

}  // namespace ecvol
