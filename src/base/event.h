// Occurrences that an operator wants in a log.
#pragma once

#include <functional>
#include <string>

namespace ecvol {

enum class EventSeverity : uint8_t { kInfo, kWarning, kCritical };

struct Event {
  EventSeverity severity = EventSeverity::kInfo;
  // A stable name, such as "member_absent". "state_changed" follows every change of the set's state or of its tolerated
  // failure count, and "controller_deposed" means that every open volume handle has become unusable.
  std::string type;
  std::string message;
};

// Called on any engine thread. It must not block, and may call Controller::get_status().
using EventHandler = std::function<void(const Event&)>;

}  // namespace ecvol
