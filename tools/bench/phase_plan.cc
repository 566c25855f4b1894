#include "tools/bench/phase_plan.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/units.h"

namespace ecvol {
namespace {

// Indexed by PhaseKind.
constexpr std::array kPhaseNames = {"healthy",    "scrubbing",          "degraded", "catching_up",
                                    "rebuilding", "controller_restart", "takeover", "replacement_restart"};

Result<PlannedPhase> parse_phase(const std::string& text) {
  const auto [name, limit] = std::pair<std::string, std::string>(absl::StrSplit(text, absl::MaxSplits(':', 1)));
  const size_t index = std::ranges::find(kPhaseNames, name) - kPhaseNames.begin();
  if (index == kPhaseNames.size())
    return make_error(ErrorCode::kInvalidArgument, "the name is not one of {}", fmt::join(kPhaseNames, ", "));
  PlannedPhase phase{.kind = static_cast<PhaseKind>(index)};
  if (limit.ends_with('%')) {
    double percent = 0;
    if (!absl::SimpleAtod(limit.substr(0, limit.size() - 1), &percent) || !(percent > 0 && percent < 100))
      return make_error(ErrorCode::kInvalidArgument, "the percentage is not above 0 and below 100");
    phase.max_cursor_fraction = percent / 100;
  } else if (!limit.empty()) {
    const Result<Duration> duration = parse_duration(limit);
    if (!duration.ok()) return duration.status();
    phase.max_duration = *duration;
  }
  return phase;
}

// `member_phase` is the last earlier phase that changed a member's state, or kHealthy if its work is complete.
Status check_phase_order(const PlannedPhase& phase, PhaseKind& member_phase) {
  using enum PhaseKind;
  const bool needs_healthy_set = phase.kind == kHealthy || phase.kind == kScrubbing || phase.kind == kDegraded;
  if ((needs_healthy_set && member_phase != kHealthy) || (phase.kind == kCatchingUp && member_phase != kDegraded) ||
      (phase.kind == kReplacementRestart && member_phase != kRebuilding)) {
    return make_error(ErrorCode::kInvalidArgument, "it cannot start while the set may be {}",
                      get_phase_name(member_phase));
  }
  if (phase.kind == kDegraded || phase.kind == kCatchingUp || phase.kind == kRebuilding) member_phase = phase.kind;
  if (phase.max_cursor_fraction && member_phase != kRebuilding)
    return make_error(ErrorCode::kInvalidArgument, "a percentage needs a running rebuild");
  if (phase.max_duration || phase.max_cursor_fraction || phase.kind == kScrubbing) return {};
  if (member_phase != kCatchingUp && member_phase != kRebuilding)
    return make_error(ErrorCode::kInvalidArgument, "it needs a duration, as in {}:1m", get_phase_name(phase.kind));
  member_phase = kHealthy;
  return {};
}

}  // namespace

std::string_view get_phase_name(PhaseKind kind) {
  return kPhaseNames.at(static_cast<size_t>(kind));
}

Result<std::vector<PlannedPhase>> parse_phase_plan(const std::vector<std::string>& texts) {
  std::vector<PlannedPhase> phases;
  PhaseKind member_phase = PhaseKind::kHealthy;
  for (const std::string& text : texts) {
    const Result<PlannedPhase> phase = parse_phase(text);
    const Status status = phase.ok() ? check_phase_order(*phase, member_phase) : phase.status();
    if (!status.ok()) return make_error(status.code(), "invalid phase '{}': {}", text, get_message(status));
    phases.push_back(*phase);
  }
  return phases;
}

}  // namespace ecvol
