#include "agent/controller_search.h"

#include <absl/strings/str_join.h>

namespace ecvol::agent {

Task<Result<nbd::ControllerIdentity>> query_controller_identity(nbd::ClientHandshake& handshake) {
  handshake.queue_option(nbd::kOptController);
  const Result<std::vector<std::string>> replies =
      co_await handshake.receive_replies(nbd::kOptController, nbd::kRepController);
  // Only a server that requires TLS refuses this option.
  if (absl::IsPermissionDenied(replies.status())) co_return absl::UnauthenticatedError(replies.status().message());
  ECVOL_CO_RETURN_IF_ERROR(replies.status());
  co_return nbd::decode_controller_identity(replies->empty() ? "" : replies->front());
}

Status check_controller(const ExpectedController& expected, const nbd::ControllerIdentity& identity) {
  if (identity.set_uuid.empty()) return absl::UnavailableError("the controller has not found its set yet");
  if (identity.set_uuid != expected.set_uuid)
    return make_error(ErrorCode::kUnavailable, "it is a controller of the set {}", identity.set_uuid);
  if (identity.active_term != 0 && identity.active_term == expected.excluded_term)
    return absl::UnavailableError("it is the connected controller");
  return {};
}

bool is_final_answer(const Status& status, const nbd::ControllerIdentity& identity) {
  return status.ok() || (identity.active_term != 0 && (absl::IsNotFound(status) || absl::IsPermissionDenied(status)));
}

std::string format_candidates(const std::vector<Candidate>& candidates) {
  return absl::StrJoin(candidates, "; ", [](std::string* text, const Candidate& candidate) {
    *text += fmt::format("{}: {}", format_host_port(candidate.address),
                         candidate.error ? get_message(*candidate.error) : "no answer");
  });
}

}  // namespace ecvol::agent
