#include "attachment/overwrite_guard.h"

#include <absl/cleanup/cleanup.h>

namespace ecvol {
namespace {

// Between the probes of a connection, unless a write waits. It bounds the list of its unconfirmed writes.
constexpr Duration kConfirmationInterval = 10ms;
// A connection that is not being read reports no event for an answer.
constexpr Duration kMinPollInterval = 100us;

// Returns whether the agent has answered a new probe, and had no write left that it might repeat.
Task<bool> probe_agent(const ConfirmationChannel& channel) {
  if (!channel.transport->send_probe()) co_return false;
  const uint64_t position = channel.transport->get_sent_position();
  for (Duration interval = kMinPollInterval;; interval = std::min(2 * interval, kConfirmationInterval)) {
    co_await sleep_for(interval);
    if (channel.transport == nullptr) co_return false;
    if (channel.transport->query_acknowledged_position() >= position)
      co_return channel.transport->get_settled_position() >= position;
  }
}

}  // namespace

template <typename Function>
auto OverwriteGuard::use_tracker(Function function) {
  const std::lock_guard lock(mutex_);
  const absl::Cleanup publish_state = [this] {
    is_tracking_ = !tracker_.is_empty();
    has_waiting_write_ = tracker_.has_waiting_write();
  };
  return function();
}

void OverwriteGuard::load_attachments(const AttachmentList& attachments, bool is_shared, std::optional<uint64_t> term) {
  use_tracker([&] {
    if (term > term_) {
      term_ = term;
      tracker_.end_term();
    }
    if (!term_) return;
    // A write that bypasses the tracker must precede the time of the load.
    if (is_shared) is_tracking_ = true;
    // A reload of the configuration runs on no executor.
    tracker_.load_attachments(attachments, is_shared, std::chrono::steady_clock::now());
  });
  if (has_waiting_write_) changed_.notify_all();
}

void OverwriteGuard::end_term() {
  use_tracker([this] {
    term_.reset();
    tracker_.end_term();
  });
}

Task<Status> OverwriteGuard::start_write(TrackedWrite& write, const std::atomic<bool>& is_closed) {
  using Action = OverwriteTracker::StartDecision::Action;
  Status status;
  bool has_waited = false;
  while (status.ok()) {
    const uint64_t ticket = changed_.get_ticket();
    if (is_closed) {
      status = absl::AbortedError("the connection was closed before its write could start");
      break;
    }
    const auto decision = use_tracker([&] { return tracker_.try_start_write(write, get_time()); });
    if (decision.action == Action::kStart) break;
    if (!std::exchange(has_waited, true)) changed_.notify_all();
    if (is_stopping_) {
      status = absl::AbortedError("the controller is stopping");
    } else if (decision.action == Action::kStoreFlags) {
      status = co_await store_flags("");
    } else {
      co_await changed_.wait(ticket, decision.retry_time);
    }
  }
  if (!status.ok()) use_tracker([&] { tracker_.cancel_write(write); });
  if (has_waited) changed_.notify_all();
  co_return status;
}

void OverwriteGuard::stop_waiting() {
  is_stopping_ = true;
  changed_.notify_all();
}

void OverwriteGuard::finish_write(const TrackedWrite& write, bool has_succeeded) {
  use_tracker([&] { tracker_.finish_write(write, has_succeeded); });
}

Task<Status> OverwriteGuard::store_flags(std::string outdated_id) {
  if (is_storing_.exchange(true)) {
    co_await changed_.wait_until([this] { return !is_storing_; });
    co_return use_tracker([this] { return store_status_; });
  }
  const auto list_flags = [&] { return use_tracker([&] { return tracker_.begin_store(outdated_id); }); };
  const Status status = co_await store_(list_flags);
  use_tracker([&] {
    if (status.ok()) tracker_.finish_store();
    // Only a set flag needs space in the volume table, and no write depends on one.
    store_status_ = absl::IsResourceExhausted(status) && !outdated_id.empty() ? Status() : status;
  });
  is_storing_ = false;
  changed_.notify_all();
  co_return status;
}

Task<> OverwriteGuard::confirm_writes(ConfirmationChannel& channel) {
  const std::string& id = channel.attachment_id;
  const auto get_point = [&] { return use_tracker([&] { return tracker_.get_confirmation_point(id); }); };
  const auto is_flag_outdated = [&] { return use_tracker([&] { return tracker_.is_flag_outdated(id); }); };
  while (channel.transport != nullptr && get_point()) {
    // The reply of a write that has just ended must precede the probe.
    co_await yield_execution();
    co_await changed_.wait_until([this] { return has_waiting_write_.load(); }, get_time() + kConfirmationInterval);
    const std::optional<uint64_t> point = get_point();
    if (channel.transport == nullptr || !point) break;
    if (channel.untracked_write_count != 0 || !co_await probe_agent(channel)) {
      co_await sleep_for(kConfirmationInterval);
      continue;
    }
    use_tracker([&] { tracker_.confirm_writes(id, *point); });
    if (has_waiting_write_) changed_.notify_all();
    if (!is_flag_outdated()) continue;
    co_await changed_.wait_until([this] { return !is_storing_; });
    // After a failure, the next confirmation tries again.
    (co_await store_flags(id)).IgnoreError();
  }
}

std::optional<std::vector<Overwrite>> OverwriteGuard::list_overwrites(const std::string& attachment_id, uint64_t begin,
                                                                      uint64_t end, size_t max_count) {
  return use_tracker([&] { return tracker_.list_overwrites(attachment_id, begin, end, max_count); });
}

}  // namespace ecvol
