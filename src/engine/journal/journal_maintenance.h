// Erases and scrubs the members' journal regions, one free segment of each member at a time.
#pragma once

#include <functional>
#include <vector>

#include "engine/checkpoint/checkpointer.h"
#include "engine/journal/journal_space.h"
#include "engine/session/channels.h"

namespace ecvol {

// Belongs to the control thread. The I/O runs on the executors of `channels`.
class JournalMaintenance {
 public:
  JournalMaintenance(Context& context, Sessions& sessions, JournalSpace& space, Checkpointer& checkpointer,
                     std::vector<Channels*> channels)
      : context_(context),
        sessions_(sessions),
        space_(space),
        checkpointer_(checkpointer),
        channels_(std::move(channels)) {}

  // Until the scope stops, erases each connected disk that is new or was not erased since the last request (J10). The
  // recovered journal states must be committed.
  void start();
  // Reads every member's region, and zeroes the segments that are unreadable or differ from what this term wrote. The
  // whole set has one read in flight, so no pacer is needed to keep a shared link's queue short.
  // Returns the number of damaged blocks, or nothing if `can_continue` became false or a member lost its session.
  Task<std::optional<uint64_t>> scrub_regions(std::function<bool()> can_continue);

 private:
  // Runs on the executor of the member's channels, and may change the segment's content.
  using SegmentHandler = std::function<Task<Status>(ClaimedSegment&)>;

  Channels& get_channels(uint32_t member) const { return *channels_[member % channels_.size()]; }
  // Returns whether `handler` succeeded for every segment that needs `job`.
  Task<bool> run_job(uint32_t member, Session session, SegmentJob job, SegmentHandler handler,
                     std::function<bool()> can_continue);
  Task<> keep_erased(uint32_t member);
  Task<Status> erase_segment(SessionId session_id, ClaimedSegment& claimed);
  Task<Status> scrub_segment(SessionId session_id, ClaimedSegment& claimed, uint64_t& damaged_count);

  Context& context_;
  Sessions& sessions_;
  JournalSpace& space_;
  Checkpointer& checkpointer_;
  const std::vector<Channels*> channels_;
};

}  // namespace ecvol
