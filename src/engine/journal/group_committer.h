// One group commit for the small data records of several lanes.
#pragma once

#include <coroutine>
#include <list>

#include "engine/journal/fragment_writer.h"

namespace ecvol {

// Belongs to the executor of its channels. Once no group is in flight, or after the group commit delay, it writes the
// records that have arrived as one erasure-coded group, which takes fewer messages and bytes than a mirror of each.
// Every lane keeps its own sequence, so groups need no order. journal/shared-group-commit.md has the measurements.
class GroupCommitter {
 public:
  struct Submission {
    RecordHeader header;
    std::vector<Block> payload;
    Executor* executor = nullptr;
    // Called once, on `executor`. The record fails to become durable only if the scope stops.
    absl::AnyInvocable<void(bool is_durable)> on_finished;
  };

  // `options` apply to every group.
  GroupCommitter(Context& context, Sessions& sessions, JournalSpace& space, Channels& channels, uint32_t stream,
                 WriteOptions options);
  Channels& get_channels() const { return writer_.get_channels(); }
  // Until the scope stops; then it fails every record.
  Task<> run();

  // A larger record is efficient by itself.
  static bool can_share(const RecordContent& content);
  // Any thread.
  void submit_record(Submission submission);
  // Resumes when the next group is submitted, so that the caller's requests travel in the same messages.
  auto wait_for_group() {
    struct Awaiter {
      bool await_ready() const { return committer.context_.scope.is_stopped(); }
      void await_suspend(std::coroutine_handle<> handle) const {
        committer.waiters_.push_back(handle);
        committer.wake_if_idle();
      }
      void await_resume() const {}
      GroupCommitter& committer;
    };
    return Awaiter{*this};
  }

 private:
  using Submissions = std::vector<Submission>;

  void wake_if_idle();
  void write_groups();
  void write_group(Submissions submissions);
  static void finish_records(Submissions submissions, bool is_durable);

  Context& context_;
  FragmentWriter writer_;
  const WriteOptions options_;
  Submissions pending_;
  std::list<Submissions> written_;  // By group, until it is durable.
  std::vector<std::coroutine_handle<>> waiters_;
  bool is_idle_ = false;
  Notifier wake_;
};

}  // namespace ecvol
