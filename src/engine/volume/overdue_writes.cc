#include "engine/volume/overdue_writes.h"

namespace ecvol {

Task<> OverdueWrites::wait_for_write(Sessions& sessions, WriteRequest& request, RequestDeadline deadline,
                                     absl::FunctionRef<bool()> is_blocked) {
  const auto entry = notifiers_.emplace(deadline.time, &request.finished);
  uint64_t ticket = request.finished.get_ticket();
  while (!request.is_finished() && !sessions.try_expire_request(deadline, get_time(), is_blocked())) {
    ticket = request.finished.get_ticket();
    co_await request.finished.wait(
        ticket, entry == notifiers_.begin() ? sessions.get_wake_time(deadline, get_time()) : kNoDeadline);
  }
  const bool was_first = entry == notifiers_.begin();
  notifiers_.erase(entry);
  if (!was_first) co_return;
  // A write that has found the outage by polling resumes all others. Otherwise the next one takes over.
  const bool has_found_outage = !request.is_finished() && ticket == request.finished.get_ticket();
  for (const auto& [other_deadline, notifier] : notifiers_) {
    notifier->notify_all();
    if (!has_found_outage) break;
  }
}

}  // namespace ecvol
