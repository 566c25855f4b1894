#include "backup/failover.h"

#include <thread>

#include "admin/default_socket.h"
#include "admin/health.h"

namespace ecvol {
namespace {

using Clock = std::chrono::steady_clock;

// Twice the time for which an agent waits for a controller.
constexpr Duration kFailoverTimeout = 40s;
constexpr Duration kStatusTimeout = 5s;
constexpr Duration kStatusInterval = 100ms;
constexpr int kMaxAttemptCount = 5;

}  // namespace

SetConnection::SetConnection(std::vector<AdminClient> controllers, std::optional<HostPort> nbd_address,
                             TimePoint deadline)
    : controllers_(std::move(controllers)),
      deadline_(deadline),
      endpoint_{controllers_.front().copy_with_deadline(deadline), std::move(nbd_address)} {}

SendEndpoint SetConnection::get_endpoint() const {
  const std::lock_guard lock(mutex_);
  return endpoint_;
}

SetStatus SetConnection::get_status() const {
  const std::lock_guard lock(mutex_);
  return status_;
}

Status SetConnection::get_error() const {
  const std::lock_guard lock(mutex_);
  return error_;
}

std::vector<AdminClient> SetConnection::list_candidates() const {
  std::vector<AdminClient> candidates = controllers_;
  if (status_.set_uuid.empty()) return candidates;
  for (const std::string& path : list_sibling_sockets(controllers_.front().get_endpoint())) {
    if (std::ranges::count(controllers_, path, &AdminClient::get_endpoint) == 0) candidates.emplace_back(path);
  }
  return candidates;
}

Status SetConnection::connect() {
  const std::lock_guard lock(mutex_);
  const TimePoint deadline = std::min<TimePoint>(deadline_, Clock::now() + kFailoverTimeout);
  while (error_.ok()) {
    Status error;
    for (const AdminClient& candidate : list_candidates()) {
      const Result<SetStatus> status =
          candidate.copy_with_deadline(std::min<TimePoint>(deadline_, Clock::now() + kStatusTimeout)).get_status();
      error.Update(status.status());
      if (!status.ok() || (!status_.set_uuid.empty() && status->set_uuid != status_.set_uuid)) continue;
      status_.set_uuid = status->set_uuid;
      if (is_owner(*status) && status->state != SetState::kUnavailable) {
        status_ = *status;
        endpoint_.admin = candidate.copy_with_deadline(deadline_);
        return {};
      }
      error.Update(make_error(ErrorCode::kUnavailable, "ecvold at '{}' does not serve: {}", candidate.get_endpoint(),
                              format_health(*status)));
    }
    error.Update(make_error(ErrorCode::kUnavailable, "no controller serves set {}", status_.set_uuid));
    // A single address at which no set has ever answered is more likely wrong than in a failover.
    const bool is_wrong_address = status_.set_uuid.empty() && (controllers_.size() == 1 || !is_interruption(error));
    if (is_wrong_address || Clock::now() >= deadline) {
      error_ = error;
    } else {
      std::this_thread::sleep_for(kStatusInterval);
    }
  }
  return error_;
}

bool is_interruption(const Status& status) {
  return absl::IsUnavailable(status) || absl::IsAborted(status) || absl::IsDeadlineExceeded(status);
}

Status run_with_failover(SetConnection& source, SetConnection& target, const std::function<Status()>& action) {
  for (int attempt = 1;; ++attempt) {
    ECVOL_RETURN_IF_ERROR(source.get_error());
    ECVOL_RETURN_IF_ERROR(target.get_error());
    Status status = action();
    if (!is_interruption(status) || attempt == kMaxAttemptCount) return status;
    // A controller that stops may still report that it serves.
    std::this_thread::sleep_for(attempt * kStatusInterval);
    Status connection_status = source.connect();
    if (connection_status.ok()) connection_status = target.connect();
    if (!connection_status.ok())
      return make_error(status.code(), "{}; then {}", get_message(status), get_message(connection_status));
  }
}

}  // namespace ecvol
