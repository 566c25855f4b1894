// Runs the OverwriteTracker of one volume: delays writes, collects the agents' confirmations, and stores the flags.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "admission/request_order.h"
#include "attachment/overwrite_tracker.h"
#include "base/notifier.h"

namespace ecvol {

// The connection over which an attachment's agent confirms its writes. It belongs to the export's executor.
struct ConfirmationChannel {
  std::string attachment_id;
  PeerTransport* transport = nullptr;  // Null once the connection has closed.
  size_t untracked_write_count = 0;    // Running writes that started while is_tracking() was false.
  bool is_confirming = false;          // confirm_writes() runs.
};

// Thread-safe.
class OverwriteGuard {
 public:
  // Commits the flags that its argument returns. It calls that after every earlier change has committed.
  using FlagStore = std::function<Task<Status>(std::function<OverwriteTracker::RepeatableFlags()>)>;

  explicit OverwriteGuard(FlagStore store) : store_(std::move(store)) {}

  // A handshake or a change passes its `term`, in which no earlier controller can commit a write. Other calls have no
  // effect until one has done so, at first and after end_term().
  void load_attachments(const AttachmentList& attachments, bool is_shared, std::optional<uint64_t> term = {});
  void end_term();

  // Otherwise a write needs neither of the next two calls.
  bool is_tracking() const { return is_tracking_; }
  // After a success the write must enter the volume without a suspension. Fails with kAborted once `is_closed` is set,
  // and with the error of a store.
  Task<Status> start_write(TrackedWrite& write, const std::atomic<bool>& is_closed);
  void finish_write(const TrackedWrite& write, bool has_succeeded);
  // Call it after setting an `is_closed`.
  void wake_writes() { changed_.notify_all(); }
  // The server reads no more confirmations. A write that would wait for one fails with kAborted from now on, because
  // contesting a write would make the successor fail the unanswered writes of its attachment.
  void stop_waiting();

  // Returns when the attachment has no unconfirmed write that has ended, or the connection has closed.
  Task<> confirm_writes(ConfirmationChannel& channel);
  std::optional<std::vector<Overwrite>> list_overwrites(const std::string& attachment_id, uint64_t begin, uint64_t end,
                                                        size_t max_count);

 private:
  // Calls `function` with the tracker, under the mutex.
  template <typename Function>
  auto use_tracker(Function function);
  // A store that is already running takes the place of a new one.
  Task<Status> store_flags(std::string outdated_id);

  const FlagStore store_;
  std::atomic<bool> is_tracking_ = false;
  std::atomic<bool> has_waiting_write_ = false;
  std::atomic<bool> is_storing_ = false;
  std::atomic<bool> is_stopping_ = false;
  Notifier changed_;
  std::mutex mutex_;
  OverwriteTracker tracker_;
  std::optional<uint64_t> term_;
  Status store_status_;  // Of the last store.
};

}  // namespace ecvol
