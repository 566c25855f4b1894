// Occurrences that an operator wants in a log.
#pragma once

#include <functional>
#include <string>

namespace ecvol {

enum class EventSeverity : uint8_t { kInfo, kWarning, kCritical };

// What a program has to react to. The event's type and message are only for people and logs.
enum class EventEffect : uint8_t {
  kNone,
  kStateChange,  // The set's state or its tolerated failure count has changed.
  kDeposition,   // Every open volume handle has become unusable.
};

struct Event {
  EventSeverity severity = EventSeverity::kInfo;
  std::string type;  // A stable name, such as "member_absent".
  std::string message;
  EventEffect effect = EventEffect::kNone;
};

// Called on any engine thread. It must not block, and may call Controller::get_status().
using EventHandler = std::function<void(const Event&)>;

}  // namespace ecvol
