// The operator's changes to the members. Each returns once a checkpoint has committed it.
#pragma once

#include "engine/membership/member_table.h"
#include "engine/membership/replace_options.h"

namespace ecvol {

// Belongs to the control thread.
class DiskCommands {
 public:
  explicit DiskCommands(MemberTable& table) : table_(table), context_(table.context) {}

  Task<Status> replace_disk(uint32_t member, std::string address, ReplaceOptions options);
  // Ends the member's copy, or releases the disk onto which it is being rebuilt. It then has no disk until its former
  // one answers. With `needs_confirmation`, refuses to end a rebuild while the set has no redundancy.
  Task<Status> cancel_replacement(uint32_t member, bool needs_confirmation);
  // With `needs_confirmation`, refuses to give up the last redundancy.
  Task<Status> set_offline(uint32_t member, bool needs_confirmation);
  // Applies to the member's disk at `address`, or without one to all of its disks.
  Task<Status> set_online(uint32_t member, std::string address);
  // Resets the member's media and checksum error counts. Refuses while it has blocks that await their repair.
  Task<Status> clear_errors(uint32_t member);

 private:
  Status check_member_index(uint32_t member) const;
  bool is_working(uint32_t member) const;
  Status check_replacement(uint32_t member, const ReplaceOptions& options) const;
  void decline_copy(uint32_t member);
  Status check_cancellation(uint32_t member, bool needs_confirmation) const;
  // The slots that set_online() applies to.
  Task<Result<BitMask>> select_slots(uint32_t member, std::string address);
  Task<Status> commit_change() { return table_.checkpointer.commit_checkpoint(context_.get_io_deadline()); }
  // So that the next status shows the disk at work.
  Task<> wait_for_session(uint32_t slot);

  MemberTable& table_;
  Context& context_;
};

}  // namespace ecvol
