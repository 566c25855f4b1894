// The phases of `ecvol-bench real-size`, as the user lists them.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/executor.h"
#include "base/status.h"

namespace ecvol {

enum class PhaseKind : uint8_t {
  kHealthy,
  kScrubbing,
  kDegraded,
  kCatchingUp,
  kRebuilding,
  kControllerRestart,
  kTakeover,
  kReplacementRestart,
};

// A phase without a limit lasts until its work is complete: the scrub, the catch-up or the running rebuild.
struct PlannedPhase {
  PhaseKind kind = PhaseKind::kHealthy;
  std::optional<Duration> max_duration;
  std::optional<double> max_cursor_fraction;
};

std::string_view get_phase_name(PhaseKind kind);
// Each text is NAME, NAME:DURATION or NAME:PERCENT%. Fails if a phase cannot follow the earlier ones, or would not end.
Result<std::vector<PlannedPhase>> parse_phase_plan(const std::vector<std::string>& texts);

}  // namespace ecvol
