#include "daemon/hand_over.h"

#include <absl/strings/str_join.h>

#include "admin/health.h"

namespace ecvol {
namespace {

constexpr Duration kPeerTimeout = 1s;
constexpr Duration kMaxPeerPollInterval = 1s;
constexpr Duration kMaxFailbackDelay = 24h;

Result<SetStatus> query_peer(const Configuration& configuration, uint32_t rank) {
  Result<SetStatus> status = AdminClient("http://" + configuration.controllers[rank], kPeerTimeout).get_status();
  if (!status.ok() || status->rank == rank) return status;
  return make_error(ErrorCode::kFailedPrecondition, "it has rank={}", status->rank);
}

// The members that only `standby` reaches. check_successor() has accepted it.
BitMask list_gained_members(const SetStatus& active, const SetStatus& standby) {
  BitMask members;
  for (uint32_t index = 0; index < active.members.size(); ++index) {
    const MemberStatus& member = active.members[index];
    const MemberStatus& standby_member = standby.members[index];
    if (!member.is_reachable && !member.is_offline && standby_member.is_reachable &&
        standby_member.disk_uuid == member.disk_uuid) {
      members.insert(index);
    }
  }
  return members;
}

}  // namespace

Status check_successor(const SetStatus& active, const SetStatus& standby) {
  if (standby.set_uuid != active.set_uuid || standby.members.size() != active.members.size())
    return make_error(ErrorCode::kFailedPrecondition, "it does not see set {}", active.set_uuid);
  if (standby.state != SetState::kStandby || standby.term != active.term) {
    return make_error(ErrorCode::kFailedPrecondition, "it is {} in term {}: {}", get_name(standby.state), standby.term,
                      standby.reason);
  }
  for (size_t index = 0; index < active.members.size(); ++index) {
    if (active.members[index].is_reachable && !standby.members[index].is_reachable)
      return make_error(ErrorCode::kFailedPrecondition, "it does not reach member {}", index);
  }
  return {};
}

std::optional<uint32_t> choose_successor(const SetStatus& active, std::vector<SetStatus> standbys) {
  std::erase_if(standbys, [&](const SetStatus& standby) { return !check_successor(active, standby).ok(); });
  const auto best = std::ranges::min_element(standbys, {}, [&](const SetStatus& standby) {
    return std::tuple(standby.has_handed_over, -int64_t{list_gained_members(active, standby).get_count()},
                      standby.rank);
  });
  return best == standbys.end() ? std::nullopt : std::optional(best->rank);
}

KnownSet query_served_set(const Configuration& configuration) {
  for (uint32_t rank = 0; rank < configuration.controllers.size(); ++rank) {
    if (rank == configuration.engine.rank) continue;
    const Result<SetStatus> status = query_peer(configuration, rank);
    if (!status.ok() || !is_serving(*status)) continue;
    KnownSet known_set{.set_uuid = status->set_uuid};
    for (const MemberStatus& member : status->members) {
      // That listener has no authentication, so it must not name a local device.
      if (member.address.starts_with("nbd://")) known_set.addresses.push_back(member.address);
    }
    return known_set;
  }
  return {};
}

HandOverCoordinator::HandOverCoordinator(const Configuration& configuration, const ExportProvider& provider,
                                         Executor& executor, EventLog& event_log)
    : configuration_(configuration),
      provider_(provider),
      controller_(provider.get_controller()),
      executor_(executor),
      event_log_(event_log) {
  if (configuration.engine.rank != 0 && configuration.failback_delay > Duration::zero())
    failback_thread_ = std::jthread(std::bind_front(&HandOverCoordinator::run_failback, this));
}

Result<SetStatus> HandOverCoordinator::query_successor(uint32_t rank, const SetStatus& own_status) const {
  Result<SetStatus> status = query_peer(configuration_, rank);
  ECVOL_RETURN_IF_ERROR(status.status());
  ECVOL_RETURN_IF_ERROR(check_successor(own_status, *status));
  return status;
}

Status HandOverCoordinator::hand_over(std::optional<uint32_t> successor_rank) {
  const std::vector<std::string>& controllers = configuration_.controllers;
  if (successor_rank && (*successor_rank >= controllers.size() || *successor_rank == configuration_.engine.rank))
    return make_error(ErrorCode::kInvalidArgument, "successor_rank={} is not another controller's", *successor_rank);
  const SetStatus own_status = controller_.get_status();
  std::vector<SetStatus> standbys;
  std::vector<std::string> problems;
  for (uint32_t rank = 0; rank < controllers.size() && is_serving(own_status); ++rank) {
    if (rank == configuration_.engine.rank || rank != successor_rank.value_or(rank)) continue;
    if (Result<SetStatus> status = query_successor(rank, own_status); status.ok()) {
      standbys.push_back(*std::move(status));
    } else {
      problems.push_back(fmt::format("{} (rank {}): {}", controllers[rank], rank, get_message(status.status())));
    }
  }
  if (!standbys.empty()) {
    successor_rank = choose_successor(own_status, std::move(standbys));
  } else if (!problems.empty()) {
    return make_error(ErrorCode::kFailedPrecondition, "no standby is ready: {}", absl::StrJoin(problems, "; "));
  }
  return start_with_future(executor_, controller_.hand_over(HandOverCause::kOperator, successor_rank)).get();
}

std::optional<uint32_t> HandOverCoordinator::find_preferred_rank() const {
  const SetStatus own_status = controller_.get_status();
  if (own_status.state != SetState::kHealthy) return std::nullopt;
  for (uint32_t rank = 0; rank < configuration_.engine.rank; ++rank) {
    const Result<SetStatus> status = query_successor(rank, own_status);
    if (!status.ok() || status->has_handed_over) continue;
    // This rank would take over first, so a later one is no alternative.
    return status->recent_host_count >= provider_.count_recent_hosts() ? std::optional(rank) : std::nullopt;
  }
  return std::nullopt;
}

void HandOverCoordinator::run_failback(const std::stop_token& stop_token) {
  using Clock = std::chrono::steady_clock;
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopped;
  Duration delay = configuration_.failback_delay;
  std::optional<uint32_t> preferred_rank;
  TimePoint ready_time;  // Since when that is the preferred rank.
  while (!stopped.wait_for(lock, stop_token, std::min(delay / 4, kMaxPeerPollInterval),
                           [&] { return stop_token.stop_requested(); })) {
    const std::optional<uint32_t> rank = find_preferred_rank();
    if (std::exchange(preferred_rank, rank) != rank) ready_time = Clock::now();
    if (!rank || Clock::now() < ready_time + delay || stop_token.stop_requested()) continue;
    preferred_rank.reset();
    const Status status = start_with_future(executor_, controller_.hand_over(HandOverCause::kFailback, rank)).get();
    // A standby may look ready and yet be unable to take over, and each attempt pauses the clients.
    delay = status.ok() ? configuration_.failback_delay : std::min(2 * delay, kMaxFailbackDelay);
    if (status.ok()) continue;
    event_log_.record_event({EventSeverity::kWarning, "failback_failed",
                             fmt::format("the set did not return to rank {}: {}; the next attempt waits for {} s",
                                         *rank, get_message(status), to_seconds(delay))});
  }
}

}  // namespace ecvol
