// Repeats one exchange with each of several addresses, until the active controller of a set has answered it.
//
//   S1  An exchange reaches only controllers of the expected set, and only the active one's refusal is an answer. A
//       standby may have other settings, and a listed address may have passed to another set.
#pragma once

#include <fcntl.h>

#include <algorithm>
#include <functional>

#include "base/notifier.h"
#include "io/socket.h"
#include "nbd/attachment_option.h"
#include "nbd/client_handshake.h"

namespace ecvol::agent {

// Must be the first exchange of a handshake, and its error must end it.
using ControllerCheck = std::function<Task<Status>(nbd::ClientHandshake&)>;

struct ExpectedController {
  std::string set_uuid;        // If empty, none is accepted, so the search only identifies its candidates.
  uint64_t excluded_term = 0;  // Of a controller that the caller has a connection to, maybe at another address.
};

struct Candidate {
  bool is_of_other_set(const std::string& set_uuid) const {
    return !identity.set_uuid.empty() && identity.set_uuid != set_uuid;
  }

  HostPort address;
  FileDescriptor socket{};  // A duplicate of the current attempt's socket, through which the search ends that attempt.
  // Of the last attempt that has ended:
  std::optional<Status> error{};
  nbd::ControllerIdentity identity{};
};

Task<Result<nbd::ControllerIdentity>> query_controller_identity(nbd::ClientHandshake& handshake);
// Fails with kUnavailable unless an exchange may go to that controller.
Status check_controller(const ExpectedController& expected, const nbd::ControllerIdentity& identity);
// Whether the result of an exchange with an expected controller ends the search.
bool is_final_answer(const Status& status, const nbd::ControllerIdentity& identity);
// Lists each candidate's error.
std::string format_candidates(const std::vector<Candidate>& candidates);

// Shared with its attempts, which can outlive their caller.
template <typename T>
class ControllerSearch : public std::enable_shared_from_this<ControllerSearch<T>> {
 public:
  using Attempt = std::function<Task<Result<T>>(FileDescriptor socket, nbd::ClientTls tls, ControllerCheck check)>;
  // Returns the error that ends the search, or OK to continue it.
  using EndCheck = std::function<Status(const std::vector<Candidate>&)>;

  ControllerSearch(const std::vector<HostPort>& addresses, ExpectedController expected,
                   std::shared_ptr<const nbd::TlsCredentials> credentials)
      : expected_(std::move(expected)), credentials_(std::move(credentials)) {
    for (const HostPort& address : addresses) candidates_.push_back({.address = address});
  }

  Task<Result<T>> run_attempts(Attempt attempt, EndCheck check_end) {
    for (Candidate& candidate : candidates_) try_candidate(candidate, attempt);
    while (!result_) {
      if (Status status = check_end(candidates_); !status.ok()) {
        result_ = std::move(status);
      } else {
        co_await changed_.wait(changed_.get_ticket(), get_time() + kEndCheckInterval);
      }
    }
    for (const Candidate& candidate : candidates_) {
      if (candidate.socket) shutdown(candidate.socket.get(), SHUT_RDWR);
    }
    co_return std::move(*result_);
  }

  const std::vector<Candidate>& get_candidates() const { return candidates_; }
  // Null unless a controller has answered.
  const Candidate* get_winner() const { return winner_; }

 private:
  // Linux repeats a SYN after 1 s and 3 s. A new attempt finds a server that has returned sooner than the second would.
  static constexpr Duration kConnectTimeout = 2s;
  // The delay between the attempts on one controller grows with the search's duration, within these limits.
  static constexpr Duration kMinAttemptDelay = 20ms;
  static constexpr Duration kMaxAttemptDelay = 500ms;
  static constexpr Duration kOtherSetDelay = 2s;
  static constexpr Duration kEndCheckInterval = 50ms;

  Task<Status> identify_controller(nbd::ClientHandshake& handshake, nbd::ControllerIdentity& identity) const {
    const Result<nbd::ControllerIdentity> reply = co_await query_controller_identity(handshake);
    ECVOL_CO_RETURN_IF_ERROR(reply.status());
    identity = *reply;
    co_return check_controller(expected_, identity);
  }

  DetachedTask try_candidate(Candidate& candidate, Attempt attempt) {
    const std::shared_ptr<ControllerSearch> self = this->shared_from_this();
    const TimePoint start_time = get_time();
    while (!result_) {
      Result<FileDescriptor> socket = co_await connect_to(candidate.address, get_time() + kConnectTimeout);
      if (result_) break;
      Result<T> result = socket.ok() ? Result<T>() : socket.status();
      nbd::ControllerIdentity identity;
      if (socket.ok()) {
        candidate.socket = FileDescriptor(fcntl(socket->get(), F_DUPFD_CLOEXEC, 0));
        nbd::ClientTls tls{credentials_, candidate.address.host};
        ControllerCheck check = [&](nbd::ClientHandshake& handshake) {
          return identify_controller(handshake, identity);
        };
        result = co_await attempt(*std::move(socket), std::move(tls), std::move(check));
        candidate.socket = {};
      }
      if (result_) break;
      candidate.identity = identity;
      candidate.error = result.status();
      changed_.notify_all();
      if (is_final_answer(result.status(), identity)) {
        winner_ = &candidate;
        result_ = std::move(result);
        break;
      }
      const Duration delay = std::clamp((get_time() - start_time) / 10, kMinAttemptDelay, kMaxAttemptDelay);
      co_await sleep_for(candidate.is_of_other_set(expected_.set_uuid) ? kOtherSetDelay : delay);
    }
  }

  const ExpectedController expected_;
  const std::shared_ptr<const nbd::TlsCredentials> credentials_;
  std::vector<Candidate> candidates_;
  const Candidate* winner_ = nullptr;
  std::optional<Result<T>> result_;
  Notifier changed_;
};

}  // namespace ecvol::agent
