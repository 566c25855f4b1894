#include "tools/bench/phase_runner.h"

#include "tools/bench/interruption.h"
#include "tools/bench/scenario.h"

namespace ecvol {
namespace {

// All phases disturb the same member, so that an unfinished catch-up or rebuild never adds a second loss.
constexpr uint32_t kMemberIndex = 3;
constexpr Duration kPollInterval = 100ms;
constexpr Duration kDiskCheckInterval = 2s;
constexpr double kMaxStoreFraction = 0.99;

bool is_serving(const SetStatus& status) {
  return status.is_active && status.state != SetState::kRecovering;
}

bool has_phase_ended(const PlannedPhase& phase, const SetStatus& status) {
  if (phase.kind == PhaseKind::kScrubbing) return status.scrub.state == ScrubState::kIdle;
  const MemberStatus& member = status.members.at(kMemberIndex);
  if (phase.max_cursor_fraction && member.rebuild &&
      member.rebuild->cursor_bytes >= *phase.max_cursor_fraction * member.rebuild->total_bytes) {
    return true;
  }
  const bool waits_for_member =
      !phase.max_duration || phase.kind == PhaseKind::kCatchingUp || phase.kind == PhaseKind::kRebuilding;
  return waits_for_member && member.state == MemberState::kInSync;
}

}  // namespace

Status PhaseRunner::run_phase(const PlannedPhase& phase) {
  const TimePoint end_time = phase.max_duration ? get_steady_time() + *phase.max_duration : TimePoint::max();
  ECVOL_RETURN_IF_ERROR(start_phase(phase.kind));
  for (TimePoint disk_check_time; get_steady_time() < end_time;) {
    ECVOL_RETURN_IF_ERROR(sleep_interruptibly(std::min(kPollInterval, end_time - get_steady_time())));
    const Result<SetStatus> status = check_set();
    if (!status.ok() || has_phase_ended(phase, *status)) return status.status();
    if (get_steady_time() < disk_check_time) continue;
    disk_check_time = get_steady_time() + kDiskCheckInterval;
    ECVOL_RETURN_IF_ERROR(check_disks());
  }
  if (phase.kind != PhaseKind::kScrubbing) return {};
  // The request is refused if the scrub has just completed.
  set_.get_admin().send_request("scrub/cancel").IgnoreError();
  return set_.wait_for_status("the end of the scrub", std::bind_front(has_phase_ended, phase)).status();
}

Status PhaseRunner::start_phase(PhaseKind kind) {
  switch (kind) {
    case PhaseKind::kHealthy:
      break;
    case PhaseKind::kScrubbing:
      return set_.get_admin().send_request("scrub/start").status();
    case PhaseKind::kDegraded:
      is_member_killed_ = true;
      checkpoint_bytes_ = 0;
      return set_.kill_member(kMemberIndex);
    case PhaseKind::kCatchingUp:
      is_member_killed_ = false;
      return set_.get_cluster().start_node(set_.get_member(kMemberIndex));
    case PhaseKind::kRebuilding:
      is_member_killed_ = false;
      checkpoint_bytes_ = 0;
      ECVOL_RETURN_IF_ERROR(set_.kill_member(kMemberIndex));
      ECVOL_RETURN_IF_ERROR(set_.replace_member(kMemberIndex));
      return set_.prepare_blank_disk();
    case PhaseKind::kControllerRestart:
    case PhaseKind::kTakeover:
      return replace_controller(kind == PhaseKind::kTakeover);
    case PhaseKind::kReplacementRestart:
      return set_.get_cluster().restart_node(set_.get_member(kMemberIndex));
  }
  return {};
}

Status PhaseRunner::replace_controller(bool has_standby) {
  const LocalCluster& cluster = set_.get_cluster();
  const ClusterNode& controller = set_.get_controller();
  if (has_standby) {
    ECVOL_RETURN_IF_ERROR(cluster.start_node(set_.get_standby()));
    set_.swap_controllers();
  }
  ECVOL_RETURN_IF_ERROR(cluster.kill_node(controller));
  ECVOL_RETURN_IF_ERROR(cluster.start_node(set_.get_controller()));
  return check_set().status();
}

Result<SetStatus> PhaseRunner::check_set() {
  ECVOL_RETURN_IF_ERROR(check_no_wrong_blocks(set_.get_generator().get_totals()));
  Result<SetStatus> status = set_.wait_for_status("an active controller", is_serving);
  if (!status.ok()) return status;
  const MemberStatus& member = status->members.at(kMemberIndex);
  if (member.state == MemberState::kFailed && !is_member_killed_)
    return make_error(ErrorCode::kFailedPrecondition, "member {} has failed: {}", kMemberIndex, member.reason);
  if (member.state != MemberState::kRebuilding || !member.rebuild) return status;
  if (member.rebuild->cursor_bytes < checkpoint_bytes_) {
    return make_error(ErrorCode::kDataLoss, "the rebuild resumed at cursor_bytes={}, before checkpoint_bytes={}",
                      member.rebuild->cursor_bytes, checkpoint_bytes_);
  }
  checkpoint_bytes_ = std::max(checkpoint_bytes_, member.rebuild->checkpoint_bytes);
  return status;
}

Status PhaseRunner::check_disks() const {
  for (uint32_t index = 0; index < kMemberCount; ++index) {
    if (index == kMemberIndex && is_member_killed_) continue;
    const Result<double> fraction = set_.read_store_fraction(index);
    if (!fraction.ok()) return fraction.status();
    if (*fraction > kMaxStoreFraction) {
      return make_error(ErrorCode::kResourceExhausted,
                        "the compact store of member {} is full; raise --store-size or --block-stride", index);
    }
  }
  return {};
}

}  // namespace ecvol
