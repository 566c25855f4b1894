// One volume's queued writes that fail as soon as they are blocked (P4).
#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "engine/lane/write_queue.h"

namespace ecvol {

// In an overload all writes may be overdue. If each of them polled, their timers would occupy the lane's thread and
// starve the destage that they wait for. So only the one with the earliest deadline polls, which expires first.
class OverdueWrites {
 public:
  // Returns when `request` has finished or expired.
  Task<> wait_for_write(Sessions& sessions, WriteRequest& request, RequestDeadline deadline,
                        absl::FunctionRef<bool()> is_blocked);

 private:
  std::multimap<TimePoint, Notifier*> notifiers_;  // By deadline.
};

}  // namespace ecvol
