// Decides which thread of a group runs each member's auxiliary event loop (journal/hot-lanes.md).
#pragma once

#include <atomic>
#include <vector>

#include "base/executor.h"
#include "io/file_descriptor.h"

namespace ecvol {

class EventLoop;

// A member that wants to poll an auxiliary loop.
struct LoopRunner {
  size_t member_index = 0;
  Duration iteration_duration{};  // Of the longest of its recent iterations. Zero if it is idle.
};

// For how long nobody must have polled an auxiliary loop before a member that was not the last to poll it may.
Duration get_takeover_delay(bool is_owner, Duration iteration_duration);

// A loop changes its thread once it has waited for longer than an iteration of the new thread takes. That thread takes
// the loop itself, for one iteration at a time. So a stalled thread gets no loop, and holds only the one that it is
// running. Each member passes its own index, from its own thread.
class LoopStealingGroup {
 public:
  explicit LoopStealingGroup(size_t member_count) : members_(member_count) {}

  size_t get_member_count() const { return members_.size(); }
  // Returns the index of a new member, which has acquired its `auxiliary_loop`. A write to the eventfd `wakeup` ends
  // the member's sleep. Call it at most `member_count` times.
  size_t add_member(EventLoop* auxiliary_loop, FileDescriptor wakeup);

  // After a success, no other thread runs the loop of member `owner_index` until release_loop().
  bool try_acquire_loop(size_t owner_index, LoopRunner runner, TimePoint now);
  EventLoop& get_loop(size_t owner_index) const { return *members_[owner_index].loop; }
  void release_loop(size_t owner_index, TimePoint now);

  // A sleeping member steals nothing, so a member that is behind wakes one, unless its loop is stolen already.
  void request_help(size_t member_index, TimePoint now);
  void start_sleep(size_t member_index) { members_[member_index].is_sleeping.store(true); }
  // Returns whether request_help() has ended the sleep.
  bool finish_sleep(size_t member_index) { return !members_[member_index].is_sleeping.exchange(false); }

 private:
  struct Member {
    // Every poll changes this cache line, so other threads use it only if the next line permits a takeover.
    alignas(64) std::atomic<bool> is_acquired = true;
    EventLoop* loop = nullptr;
    TimePoint next_help_request_time;                // Only the member's own thread uses it.
    alignas(64) std::atomic<TimePoint> poll_time{};  // Of the last release, rounded down.
    std::atomic<size_t> runner_index = 0;            // Of the member that has acquired the loop last.
    std::atomic<bool> is_sleeping = false;
    FileDescriptor wakeup;
  };

  std::vector<Member> members_;
  std::atomic<size_t> member_count_ = 0;
};

}  // namespace ecvol
