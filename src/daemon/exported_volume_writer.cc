// The writer of an ExportedVolume, and its fenced clients.
#include <absl/strings/str_join.h>

#include <ranges>

#include "daemon/exported_volume.h"
#include "engine/volume/name_holders.h"

namespace ecvol {
namespace {

// These times decide which client writes, and never whether data is right.
// A client has stopped answering after this silence, in which it has missed four keepalives.
constexpr Duration kSilenceTimeout = 5s;
// A client is alive if it answers this long after the question arose. The close of one that has just ended arrives
// meanwhile.
constexpr Duration kMinObservationTime = 1s;
constexpr Duration kActivityPollInterval = 10ms;
constexpr size_t kMaxCandidateCount = 64;

bool is_superseded(const AccessGrant& grant) {
  return grant.is_superseded;
}

}  // namespace

bool ExportedVolume::has_open_grant(const std::string& client_name,
                                    const std::function<bool(const AccessGrant&)>& predicate) const {
  return std::ranges::any_of(grants_, [&](const auto& grant) {
    return grant->is_open && !grant->properties.is_read_only && grant->client_name == client_name &&
           (!predicate || predicate(*grant));
  });
}

Status ExportedVolume::make_refusal(const AccessGrant& grant) const {
  return make_error(
      ErrorCode::kPermissionDenied,
      "client {0} is fenced; once no outdated process of that name runs, use `ecvol volume readmit {1} --client {0}`",
      grant.client_name, info_.name);
}

Task<Status> ExportedVolume::acquire_write_access(std::shared_ptr<AccessGrant> grant) {
  const Status status = co_await become_writer(grant);
  const std::lock_guard lock(mutex_);
  if (absl::IsPermissionDenied(status) && !std::exchange(grant->has_logged_refusal, true)) {
    record_event(EventSeverity::kWarning, "write_refused",
                 fmt::format("refusing the writes of {}: {}", grant->client.peer_address, get_message(status)));
  }
  co_return status;
}

Task<Status> ExportedVolume::become_writer(std::shared_ptr<AccessGrant> grant) {
  const std::string& name = grant->client_name;
  grant->node_id = compute_node_id(grant->transport->get_last_cookie());
  co_await lift_fence_of_ended_process(grant);
  co_await detect_predecessor(grant);
  ECVOL_CO_RETURN_IF_ERROR(co_await wait_for_guests_to_leave(grant));
  bool has_claimed = false;
  bool is_claim_confirmed = false;
  for (std::string awaited_writer;;) {
    bool is_successor = false;
    {
      const std::lock_guard lock(mutex_);
      if (grant->may_write) co_return Status();
      if (grant->is_writer) break;
      ECVOL_CO_RETURN_IF_ERROR(check_fence(*grant));
      ECVOL_CO_RETURN_IF_ERROR(check_node(*grant));
      if (grant->is_readmitted) co_return absl::AbortedError("a readmitted client writes on a new connection");
      // It is a QEMU with the printed settings, which include a reconnect delay.
      if (grant->node_id != 0 && is_started_guest(name)) grant->transport->allow_reconnection();
      // Behind a proxy on its own host, that is more likely than a successor without start notifications.
      const auto may_have_moved = [&] {
        return grant->client.is_proxied && grant->client.proxied_host.empty() && is_unidentified_guest(name);
      };
      if (may_have_moved()) follow_address_change(*grant);
      const std::string& writer = record_.writer;
      is_successor = have_same_label(writer, name) && !may_have_moved();
      if (writer.empty() || writer == name || writer == awaited_writer || (is_successor && is_claim_confirmed)) {
        claim_volume(*grant);
        has_claimed = true;
        break;
      }
      if (!is_successor) awaited_writer = writer;
    }
    if (is_successor) {
      is_claim_confirmed = co_await grant->transport->confirm_claim();
      if (is_claim_confirmed) continue;
      expect_reconnection(grant);
      co_return absl::AbortedError("the write may be a late one of a client that has ended");
    } else {
      ECVOL_CO_RETURN_IF_ERROR(co_await wait_for_writer_to_leave(grant, awaited_writer));
    }
  }
  // A busy predecessor has reconnected already, because C3 closed its connection at this one's handshake.
  if (has_claimed) co_await detect_predecessor(grant);
  co_await fence_duplicate_name(grant);
  ECVOL_CO_RETURN_IF_ERROR(co_await wait_for_record([&] { return !find_unstored_fence(); }, grant.get()));
  const std::lock_guard lock(mutex_);
  if (!grant->is_writer) {
    co_return grant->is_superseded || record_.is_fenced(name) ? make_refusal(*grant)
                                                              : absl::AbortedError("the controller has changed");
  }
  if (const std::optional<std::string> fenced_name = find_unstored_fence()) {
    co_return make_error(ErrorCode::kPermissionDenied,
                         "cannot store the fence of {0}: {1}; once that client has ended, use `ecvol volume evict {2} "
                         "--client {0}`",
                         *fenced_name, get_message(store_error_), info_.name);
  }
  grant->may_write = grant->needs_record = true;
  co_return Status();
}

// A start notification ends no fence while an earlier connection is open. That may be half-open, as after a power loss.
Task<> ExportedVolume::lift_fence_of_ended_process(std::shared_ptr<AccessGrant> grant) {
  const std::string& name = grant->client_name;
  const auto is_new_process_fenced = [&] {
    return grant->has_start && !grant->is_earlier_process && !grant->is_superseded && is_started_guest(name) &&
           record_.has_provisional_fence(name);
  };
  std::vector<std::shared_ptr<AccessGrant>> earlier_grants;
  {
    const std::lock_guard lock(mutex_);
    if (!is_new_process_fenced()) co_return;
    std::ranges::copy_if(grants_, std::back_inserter(earlier_grants), [&](const std::shared_ptr<AccessGrant>& other) {
      return other->client_name == name && other->is_earlier_process && other->executor == grant->executor;
    });
  }
  for (const std::shared_ptr<AccessGrant>& other : earlier_grants) {
    if (co_await probe_connection(other)) co_return;
  }
  const std::lock_guard lock(mutex_);
  if (!is_new_process_fenced()) co_return;
  record_.remove_fence(name);
  grant->has_lifted_fence = true;
  apply_record();
}

// A fenced client that tries to write has not ended, so a start notification must no longer end its fence. A process
// that has sent one since waits for its predecessor's end instead.
Status ExportedVolume::check_fence(AccessGrant& grant) {
  const std::string& name = grant.client_name;
  if (record_.has_provisional_fence(name)) {
    record_.fence_client(name, /*is_provisional=*/false);
    // A new QEMU can write while it opens an image, before its start notification, and exits if that fails.
    grant.may_be_new_process = !grant.has_start && !grant.is_superseded && record_.has_guest_label(name) &&
                               (grant.has_read_header || !has_replaced_node(grant));
    if (grant.has_label && (!is_started_guest(name) || grant.is_earlier_process)) grant.is_superseded = true;
    apply_record();
  }
  if (grant.is_superseded || record_.is_fenced(name)) return make_refusal(grant);
  if (record_.is_fenced(WriterRecord::kAnyClient) && name != record_.writer && !is_started_guest(name)) {
    return make_error(ErrorCode::kPermissionDenied,
                      "client {} may be a replaced one whose fence was dropped; once no replaced process runs, use "
                      "`ecvol volume readmit {} --client '{}'`",
                      name, info_.name, WriterRecord::kAnyClient);
  }
  const auto fenced_name = std::ranges::find_if(
      record_.fenced_clients, [&](const std::string& other_name) { return have_same_label(other_name, name); });
  if (fenced_name == record_.fenced_clients.end() || !is_unidentified_guest(name)) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "client {} has sent no start notification, and may be the fenced {} at another address; once no "
                    "outdated process with that label runs, use `ecvol volume readmit {}`",
                    name, *fenced_name, info_.name);
}

// A guest that has started and not written has no known node, so it could be near a replaced one by chance.
bool ExportedVolume::has_replaced_node(const AccessGrant& grant) const {
  return std::ranges::count(record_.replaced_node_ids, grant.node_id) != 0 ||
         (record_.has_guest_label(grant.client_name) && !is_started_guest(grant.client_name) &&
          record_.is_near_replaced_node(grant.node_id));
}

// A replaced process is recognized by its node, even if its name has passed to a later one.
Status ExportedVolume::check_node(AccessGrant& grant) {
  // Without address space randomization, a new process can have the id of an earlier one.
  if (grant.has_start && !grant.is_earlier_process && std::erase(record_.replaced_node_ids, grant.node_id) != 0)
    apply_record();
  if (!has_replaced_node(grant)) return {};
  grant.is_readmitted = true;  // It passes this check only after a readmission.
  return make_error(ErrorCode::kPermissionDenied,
                    "client {} is a QEMU process that a later writer has replaced; end it, or if its caches are not "
                    "outdated, use `ecvol volume readmit {}`",
                    grant.client_name, info_.name);
}

// A host may reach each controller from another address. So a name that has a guest's label, and has sent no start
// notification, may belong to a process that is known by another name.
bool ExportedVolume::is_unidentified_guest(const std::string& name) const {
  if (name == record_.writer || is_started_guest(name)) return false;
  // The process that released the volume may have been the source of a migration on its own host.
  if (name == record_.guest_host + "+" + record_.guest_label) return false;
  return record_.has_guest_label(name) || std::ranges::any_of(candidates_, [&](const WriterCandidate& candidate) {
           return candidate.is_guest && have_same_label(candidate.client_name, name);
         });
}

// Renames the guest's process, if only one is known, and that has no connection.
void ExportedVolume::follow_address_change(const AccessGrant& grant) {
  const std::string& name = grant.client_name;
  std::set<std::string> known_names = {record_.writer};
  for (const WriterCandidate& candidate : candidates_) {
    if (candidate.is_guest) known_names.insert(candidate.client_name);
  }
  std::erase_if(known_names, [&](const std::string& other) { return !have_same_label(other, name); });
  if (known_names.size() != 1) return;
  const std::string& former_name = *known_names.begin();
  if (has_open_grant(former_name)) return;
  if (record_.writer == former_name) record_.writer = name;
  remove_candidate(former_name);
  add_candidate(name, /*is_guest=*/true);
  apply_record();
}

// Fences the former writer, and the clients with the same label that opened the volume earlier. The destination of a
// migration opens it after its source, so none of them can be the successor of this one.
void ExportedVolume::claim_volume(AccessGrant& grant) {
  const std::string& name = grant.client_name;
  const std::string former_writer = std::exchange(record_.writer, name);
  if (is_started_guest(name) || record_.has_guest_label(name)) record_.set_guest(name);
  record_.set_writer_node(record_.has_guest_label(name) ? grant.node_id : 0, is_started_guest(name));
  std::vector<std::string> earlier_names;
  if (const auto own_candidate = std::ranges::find(candidates_, name, &WriterCandidate::client_name);
      own_candidate != candidates_.end()) {
    for (const WriterCandidate& candidate : std::ranges::subrange(candidates_.begin(), own_candidate)) {
      if (have_same_label(candidate.client_name, name)) earlier_names.push_back(candidate.client_name);
    }
    candidates_.erase(own_candidate);
  }
  for (const std::string& earlier_name : earlier_names) {
    remove_candidate(earlier_name);
    fence_client(earlier_name, /*is_provisional=*/true);
  }
  if (!former_writer.empty() && former_writer != name) {
    // Its name may belong to a later process already, as when a guest migrates back.
    const auto is_earlier_process = [](const AccessGrant& other) { return other.is_earlier_process; };
    if (!have_same_label(former_writer, name) || !is_started_guest(former_writer) ||
        has_open_grant(former_writer, is_earlier_process)) {
      if (!have_same_label(former_writer, name)) remove_candidate(former_writer);
      fence_client(former_writer, /*is_provisional=*/true);
    }
    record_event(EventSeverity::kInfo, "writer_changed",
                 fmt::format("{} is the writer in place of {}", name, former_writer));
  }
  // The older ones are the client's abandoned connections, or those of a second process with its name.
  bool is_newer = false;
  for (const std::shared_ptr<AccessGrant>& other : grants_) {
    if (other->client_name != name || !other->has_one_connection || !grant.has_one_connection) continue;
    other->has_lifted_fence = false;
    if (other.get() == &grant) {
      is_newer = true;
    } else if (is_newer) {
      other->has_replaced_writer = true;
    } else if (std::exchange(other->is_writer, false) || other->is_earlier_process) {
      other->is_superseded = true;
    }
  }
  grant.is_writer = true;
  grant.claim_node_id = grant.node_id;
  record_.may_writer_be_idle = !record_.has_guest_label(name);
  ended_writer_.clear();
  apply_record();
}

void ExportedVolume::fence_client(const std::string& client_name, bool is_provisional) {
  if (!record_.is_fenced(client_name)) {
    // Programs without a label share a name, so only the end of the one that wrote says anything.
    for (const std::shared_ptr<AccessGrant>& grant : grants_) {
      if (!is_provisional || !grant->is_open || grant->client_name != client_name) continue;
      if (is_started_guest(client_name) ? grant->is_earlier_process : grant->has_label || grant->is_writer)
        grant->is_superseded = true;
    }
  }
  const bool was_full = record_.is_fenced(WriterRecord::kAnyClient);
  record_.fence_client(client_name, is_provisional);
  if (was_full || !record_.is_fenced(WriterRecord::kAnyClient)) return;
  record_event(EventSeverity::kWarning, "fence_dropped",
               fmt::format("more than {} replaced clients are fenced, so a new writer needs a start notification; once "
                           "they have ended, use `ecvol volume readmit {} --client '{}'`",
                           WriterRecord::kMaxProvisionalFenceCount + WriterRecord::kMaxFenceHashCount, info_.name,
                           WriterRecord::kAnyClient));
}

// A superseded process with the writer's name could pass for the writer on a new connection. While one exists, that
// name is fenced, and only the writer's current connection writes.
Task<> ExportedVolume::fence_duplicate_name(std::shared_ptr<AccessGrant> grant) {
  const std::string& name = grant->client_name;
  std::vector<std::shared_ptr<AccessGrant>> suspects;
  {
    const std::lock_guard lock(mutex_);
    if (record_.is_fenced(name)) co_return;
    for (const std::shared_ptr<AccessGrant>& other : grants_) {
      // If a newer connection is superseded, C3 closes this one, and the writer needs its name once more.
      if (other == grant) break;
      if (other->client_name == name && other->is_superseded && other->executor == grant->executor)
        suspects.push_back(other);
    }
  }
  for (const std::shared_ptr<AccessGrant>& other : suspects) {
    const bool is_alive = co_await probe_connection(other);
    const std::lock_guard lock(mutex_);
    if (is_alive && grant->is_writer && other->is_superseded) fence_name_of_duplicate(*other);
  }
}

// A guest that was started twice may have had no connection while its successor began to write. To grow its disk, the
// successor opens a second connection itself.
bool ExportedVolume::may_be_predecessor(const AccessGrant& grant, const AccessGrant& writer) {
  return &grant != &writer && (writer.is_writer || writer.has_lifted_fence) && writer.may_have_predecessor &&
         !writer.is_earlier_process && grant.client_name == writer.client_name && grant.executor == writer.executor &&
         grant.is_open && !grant.properties.is_read_only && grant.volume_size == writer.volume_size &&
         (!grant.has_start || (grant.is_earlier_process && !grant.is_superseded));
}

// The predecessor's reconnection differs from the writer's only in that the writer's connection stays open. `grant` is
// about to write, and may be either of the two, because C3 then closes the writer's connection.
Task<> ExportedVolume::detect_predecessor(std::shared_ptr<AccessGrant> grant) {
  std::shared_ptr<AccessGrant> writer;
  std::vector<std::shared_ptr<AccessGrant>> suspects;
  grant->needs_probe = false;
  {
    const std::lock_guard lock(mutex_);
    const auto position = std::ranges::find_if(grants_, [&](const std::shared_ptr<AccessGrant>& other) {
      return other->client_name == grant->client_name && (other->is_writer || other->has_lifted_fence);
    });
    if (position == grants_.end() || record_.is_fenced(grant->client_name)) co_return;
    writer = *position;
    for (const std::shared_ptr<AccessGrant>& other : grants_) {
      if (may_be_predecessor(*other, *writer)) suspects.push_back(other);
    }
  }
  if (suspects.empty() || !co_await probe_connection(writer)) co_return;
  const std::lock_guard lock(mutex_);
  for (const std::shared_ptr<AccessGrant>& other : suspects) {
    if (!may_be_predecessor(*other, *writer)) continue;
    other->is_superseded = true;
    other->is_writer = other->may_write = false;
    if (other == grant) fence_name_of_duplicate(*grant);
  }
}

// A closed socket sends packets for as long as it has unsent data, but answers data with a reset. After a stall of the
// network, those packets can arrive first, so one answer is no proof.
Task<bool> ExportedVolume::probe_connection(std::shared_ptr<AccessGrant> grant) {
  const auto get_activity = [&] {
    return grant->transport == nullptr ? ClientActivity{} : ClientActivity{grant->transport->query_silence(), true};
  };
  bool is_alive = true;
  for (int round = 0; round < 2 && is_alive; ++round) {
    if (grant->transport != nullptr) grant->transport->send_probe();
    is_alive = co_await detect_live_client(get_time(), get_activity);
  }
  co_return is_alive;
}

void ExportedVolume::fence_name_of_duplicate(const AccessGrant& duplicate) {
  if (record_.is_fenced(duplicate.client_name)) return;
  fence_client(duplicate.client_name, /*is_provisional=*/false);
  record_event(EventSeverity::kWarning, "duplicate_writer",
               fmt::format("a second client named {} has become the writer; neither can write on a new connection "
                           "until the one at {} exits properly, or until `ecvol volume readmit {}`",
                           duplicate.client_name, duplicate.client.peer_address, info_.name));
  apply_record();
}

void ExportedVolume::handle_connection_end(const AccessGrant& grant, NbdCloseCause cause) {
  const std::string& name = grant.client_name;
  if (grant.properties.is_read_only) return;
  const bool is_outdated = grant.is_earlier_process || has_replaced_node(grant);
  const bool is_growing = name == record_.growing_client && !grant.precedes_grow && resized_node_id_ == 0;
  if (cause == NbdCloseCause::kDisconnectCommand) {
    if (!is_growing) {
      std::erase(record_.replaced_node_ids, grant.node_id);
      if (record_.writer_node_id == grant.node_id && (is_outdated || !has_open_grant(name))) record_.writer_node_id = 0;
    }
    // The client is about to reconnect the other one, as after the online grow of a busy guest.
    if ((grant.has_replaced_writer || (is_growing && !has_open_grant(name))) && !grant.is_superseded)
      cause = NbdCloseCause::kServer;
    if (name == record_.growing_client) record_.growing_client.clear();
  }
  // A proxy closes the connection when it reloads, but also when a start fails. QEMU reads its disk at a start.
  if (cause != NbdCloseCause::kServer && !is_outdated && !has_open_grant(name) &&
      (cause != NbdCloseCause::kProxyClose || (grant.has_start && grant.has_no_cookie))) {
    set_candidate_idle(name, false);
  }
  // A connection that has not written may belong to another process with the writer's name.
  const bool has_other_process =
      record_.is_fenced(name) || (is_started_guest(name) && (!grant.has_start || grant.may_have_predecessor));
  const bool is_last = grant.has_label ? !has_open_grant(name, std::not_fn(is_superseded)) && !is_outdated
                                       : !has_open_grant(name, &AccessGrant::is_writer);
  const bool is_of_writer = grant.is_writer || (name == record_.writer && grant.has_label && is_last &&
                                                !grant.is_superseded && !has_other_process);
  if (name == record_.writer) writer_close_time_ = get_time();
  if (is_of_writer) {
    ended_writer_ = cause == NbdCloseCause::kClientClose || cause == NbdCloseCause::kTimeout ? name : "";
  } else if (name == ended_writer_ && grant.has_one_connection &&
             (cause == NbdCloseCause::kServer || cause == NbdCloseCause::kProxyClose)) {
    ended_writer_.clear();  // Another process of that name may be idle.
  }
  if (is_of_writer && ended_writer_ == name &&
      !has_open_grant(name, [](const AccessGrant& other) { return other.has_label || other.is_writer; })) {
    record_.may_writer_be_idle = false;
  }
  if (cause == NbdCloseCause::kClientClose && !is_started_guest(name) && !has_open_grant(name)) remove_candidate(name);
  apply_record();
  for (const std::shared_ptr<AccessGrant>& other : grants_) {
    if (!grant.is_writer || !other->is_open || other->client_name != name) continue;
    if (cause == NbdCloseCause::kServer) other->has_closed_writer = true;
    if (cause != NbdCloseCause::kDisconnectCommand) continue;
    // The writer has grown its disk, so this connection is not that of a duplicate.
    if (other->volume_size != grant.volume_size) other->has_start = true;
    // The source of a migration on one host has exited.
    if (grant.is_earlier_process && grant.was_only_process && !is_growing) other->may_have_predecessor = false;
  }
  if (cause != NbdCloseCause::kDisconnectCommand || grant.is_revoked) return;
  const bool was_writer = name == record_.writer;
  if (grant.is_superseded) {
    supersede_other_connections(grant);
    if (!has_open_grant(name, is_superseded)) record_.remove_fence(name);
    if (grant.may_be_new_process && !grant.is_earlier_process) fence_client(name, /*is_provisional=*/true);
  } else if (is_last) {
    if (name == record_.writer || !grant.may_have_predecessor) remove_candidate(name);
    if (is_of_writer) release_writer();
  }
  // The guest has left its host, on which its predecessor may still run.
  if (grant.may_have_predecessor && (grant.is_superseded || was_writer) && name != record_.writer &&
      (record_.writer.empty() || have_same_label(name, record_.writer)) && !is_started_guest(name)) {
    fence_client(name, /*is_provisional=*/true);
  }
  if (grant.has_start && !grant.is_writer && !grant.is_earlier_process) cancel_guest_start(name);
  // The process has ended without a write, as after a cancelled migration, so the name is its predecessor's again.
  if (grant.has_lifted_fence && name != record_.writer && !grant.is_earlier_process &&
      !has_open_grant(name, [&](const AccessGrant& other) { return other.volume_size != grant.volume_size; })) {
    remove_candidate(name);
    fence_client(name, /*is_provisional=*/true);
  }
  apply_record();
}

// A second process has exited without a write. If only the writer's connection remains, that is the latest process.
void ExportedVolume::cancel_guest_start(const std::string& client_name) {
  if (has_open_grant(client_name, std::not_fn(&AccessGrant::is_writer))) return;
  for (const std::shared_ptr<AccessGrant>& grant : grants_) {
    if (grant->client_name == client_name && std::exchange(grant->is_earlier_process, false))
      remove_candidate(client_name);
  }
}

// A new process's handshake makes C3 close a busy writer of its name, which may reconnect before the start
// notification.
bool ExportedVolume::follows_closed_writer(const AccessGrant& grant) const {
  // The writer's grant stays until its requests have finished.
  bool is_writer_closing = false;
  for (const std::shared_ptr<AccessGrant>& other : grants_) {
    if (!other->is_open || other->client_name != grant.client_name || other->executor != grant.executor) continue;
    if (other->is_writer) {
      is_writer_closing = other->transport == nullptr || other->transport->query_silence() == Duration::max();
    } else if (!other->has_start && !other->is_superseded && (is_writer_closing || other->has_closed_writer)) {
      return true;
    }
  }
  return false;
}

// The process of `grant` may go on with a connection that it has opened to grow its disk.
void ExportedVolume::supersede_other_connections(const AccessGrant& grant) {
  const std::string& name = grant.client_name;
  const bool has_other_process = name == record_.writer || is_started_guest(name);
  for (const std::shared_ptr<AccessGrant>& other : grants_) {
    if (!other->is_open || other->client_name != name || !other->has_label || other->properties.is_read_only) continue;
    if (other->has_start || other->is_writer || other->may_write) continue;
    if (!has_other_process || other->volume_size != grant.volume_size) other->is_superseded = true;
  }
}

// The source of a migration may exit before its destination has written. That one then has the volume.
void ExportedVolume::release_writer() {
  const std::string former_writer = std::exchange(record_.writer, {});
  record_.may_writer_be_idle = false;
  if (record_.has_guest_label(former_writer)) record_.guest_host = former_writer.substr(0, former_writer.rfind('+'));
  const auto successor = std::ranges::find_if(candidates_, [&](const WriterCandidate& candidate) {
    return have_same_label(candidate.client_name, former_writer);
  });
  const auto is_only_process = [](const AccessGrant& grant) {
    return !grant.is_superseded && !grant.is_readmitted && !grant.may_have_predecessor;
  };
  if (successor == candidates_.end() || !has_open_grant(successor->client_name, is_only_process)) return;
  const std::string& name = successor->client_name;
  if (record_.is_fenced(name) || is_unidentified_guest(name)) return;
  if (!successor->is_guest && record_.is_fenced(WriterRecord::kAnyClient)) return;
  record_.writer = name;
  record_.writer_node_id = 0;
  if (successor->is_guest) record_.set_guest(name);
  record_.may_writer_be_idle = !record_.has_guest_label(name);
  candidates_.erase(successor);
}

void ExportedVolume::add_grant_candidate(const AccessGrant& grant) {
  const std::string& name = grant.client_name;
  if (!grant.has_label || grant.properties.is_read_only || grant.may_write) return;
  if (name == record_.writer || record_.is_fenced(name)) return;
  add_candidate(name, /*is_guest=*/false);
  set_candidate_idle(name, true);
  apply_record();
}

void ExportedVolume::set_candidate_idle(const std::string& client_name, bool may_be_idle) {
  for (WriterCandidate& candidate : candidates_) {
    if (!candidate.is_guest || candidate.client_name != client_name) continue;
    candidate.may_be_idle = may_be_idle;
    candidate.is_state_unknown = false;
  }
}

// A client that reconnects keeps its index, and a new process gets the last one.
void ExportedVolume::add_candidate(const std::string& client_name, bool is_guest) {
  if (is_guest) remove_candidate(client_name);
  if (get_client_label(client_name).empty() ||
      std::ranges::count(candidates_, client_name, &WriterCandidate::client_name) != 0)
    return;
  if (candidates_.size() >= kMaxCandidateCount) limit_candidates();
  candidates_.push_back({client_name, is_guest});
}

// A successor could not fence a candidate that has left the list, so that one is fenced now. Temporary candidates are
// not stored, and need only be known while they are connected.
void ExportedVolume::limit_candidates() {
  std::set<std::string_view> connected_names;
  for (const std::shared_ptr<AccessGrant>& grant : grants_) connected_names.insert(grant->client_name);
  std::erase_if(candidates_, [&](const WriterCandidate& candidate) {
    return candidate.is_temporary() && !connected_names.contains(candidate.client_name);
  });
  if (std::cmp_less(std::ranges::count(candidates_, false, &WriterCandidate::is_temporary), kMaxCandidateCount)) return;
  const auto removed_candidate = std::ranges::min_element(candidates_, {}, [&](const WriterCandidate& candidate) {
    return std::tuple(candidate.is_temporary(), candidate.is_guest, connected_names.contains(candidate.client_name));
  });
  drop_candidate(removed_candidate);
}

void ExportedVolume::drop_candidate(std::vector<WriterCandidate>::iterator position) {
  const std::string name = position->client_name;
  candidates_.erase(position);
  if (!is_shared() && name != record_.writer) fence_client(name, /*is_provisional=*/true);
}

// When a shared volume gets a single writer, the labels that are connected and have written precede the others, whose
// guests may have been killed behind a proxy. The order within a label decides the fences, and stays.
void ExportedVolume::prioritize_shared_writers() {
  std::set<std::string> labels;
  for (const std::shared_ptr<AccessGrant>& grant : grants_) {
    if (grant->has_label && grant->has_written && grant->may_write && !grant->is_writer)
      labels.insert(get_client_label(grant->client_name));
  }
  if (labels.empty()) return;
  ptrdiff_t writer_count = 0;
  for (const WriterCandidate& candidate : std::exchange(candidates_, {})) {
    const bool has_written = labels.contains(get_client_label(candidate.client_name));
    candidates_.insert(has_written ? candidates_.begin() + writer_count++ : candidates_.end(), candidate);
  }
  // The record names only the last guests, and a takeover would fence the first ones. The others are fenced instead.
  while (std::cmp_greater(std::ranges::count(candidates_, true, &WriterCandidate::is_guest),
                          WriterRecord::kMaxCandidateCount)) {
    const auto other_guest =
        std::find_if(candidates_.begin() + writer_count, candidates_.end(),
                     [&](const auto& other) { return other.is_guest && !record_.has_guest_label(other.client_name); });
    if (other_guest == candidates_.end()) break;
    drop_candidate(other_guest);
  }
  apply_record();
}

// For a guest that may write again after a readmission. It precedes every guest that has started meanwhile.
void ExportedVolume::keep_guest_identified(const std::string& client_name) {
  if (!record_.has_guest_label(client_name) || is_started_guest(client_name)) return;
  remove_candidate(client_name);
  candidates_.insert(candidates_.begin(), {client_name, /*is_guest=*/true});
}

void ExportedVolume::handle_deposition() {
  const std::lock_guard lock(mutex_);
  ended_writer_.clear();
  resized_node_id_ = 0;
}

void ExportedVolume::handle_resize() {
  const std::lock_guard lock(mutex_);
  if (!record_.has_guest_label(record_.writer) || record_.growing_client == record_.writer) return;
  for (const std::shared_ptr<AccessGrant>& grant : grants_) grant->precedes_grow = grant->is_open;
  record_.growing_client = record_.writer;
  resized_node_id_ = record_.writer_node_id;
  apply_record();
}

void ExportedVolume::remove_candidate(const std::string& client_name) {
  std::erase_if(candidates_, [&](const WriterCandidate& candidate) { return candidate.client_name == client_name; });
}

bool ExportedVolume::is_started_guest(const std::string& client_name) const {
  const auto candidate = std::ranges::find(candidates_, client_name, &WriterCandidate::client_name);
  return candidate != candidates_.end() && candidate->is_guest;
}

bool ExportedVolume::is_name_in_use(const std::string& client_name) const {
  return client_name == record_.writer || is_started_guest(client_name) || record_.is_fenced(client_name);
}

// QEMU writes while it opens a qcow2 image with a persistent bitmap, and so before its start notification. That belongs
// to the writer's connection if no other one can be its sender's.
bool ExportedVolume::try_identify_writer(const std::string& client_name) {
  const auto writer = std::ranges::find_if(grants_, [&](const std::shared_ptr<AccessGrant>& grant) {
    return grant->client_name == client_name && grant->is_writer && !grant->has_start;
  });
  if (writer == grants_.end() || has_open_grant(client_name, std::not_fn(&AccessGrant::is_writer))) {
    return false;
  }
  AccessGrant& grant = **writer;
  grant.has_start = true;
  grant.may_have_predecessor = grant.was_name_in_use;
  record_.set_guest(client_name);
  record_.set_writer_node(grant.claim_node_id, /*is_new_process=*/true);
  record_.may_writer_be_idle = false;
  return true;
}

void ExportedVolume::add_started_guest(const std::string& name) {
  const auto source = std::ranges::find_if(grants_, [&](const std::shared_ptr<AccessGrant>& other) {
    return other->is_writer && other->client_name != name && have_same_label(other->client_name, name);
  });
  bool has_found_disk = false;
  for (const std::shared_ptr<AccessGrant>& other : std::views::reverse(grants_)) {
    if (!other->is_open || other->client_name != name) continue;
    if (other->has_start || other->is_writer || other->is_superseded || other->is_reconnection ||
        std::exchange(has_found_disk, true))
      other->is_earlier_process = true;
    // The source may have left a grow to its destination. An outdated process then differs from that by its node.
    if (source != grants_.end() && record_.writer_node_id != 0) other->volume_size = (*source)->volume_size;
    other->has_start = true;
    other->was_only_process = !other->may_have_predecessor;
    other->may_have_predecessor = is_name_in_use(name);
  }
  if (record_.has_provisional_fence(name) && !has_open_grant(name, &AccessGrant::is_earlier_process)) {
    record_.remove_fence(name);
    for (const std::shared_ptr<AccessGrant>& other : grants_)
      other->has_lifted_fence |= other->is_open && other->client_name == name;
  }
  add_candidate(name, /*is_guest=*/true);
  set_candidate_idle(name, true);
}

// A new QEMU process has the grant's name. It has just opened its disk, and the former process has ended unless it has
// a connection. The start fails in an outage, because the next controller would not know that process.
Task<Status> ExportedVolume::handle_guest_start(std::shared_ptr<AccessGrant> grant) {
  const std::string& name = grant->client_name;
  {
    const std::lock_guard lock(mutex_);
    if (grant->properties.is_read_only || !grant->has_label) co_return Status();
    if (!grant->may_write && is_set_unavailable()) co_return make_outage_error(name);
    if (name == record_.growing_client) record_.growing_client.clear();
    if (!try_identify_writer(name)) add_started_guest(name);
    apply_record();
    if (grant->may_write) co_return Status();  // The entry matters only once the volume is no longer shared.
  }
  co_return co_await wait_for_handshake_record(name, make_store_predicate());
}

Task<bool> ExportedVolume::detect_live_client(TimePoint start_time, std::function<ClientActivity()> get_activity) {
  while (true) {
    {
      const std::lock_guard lock(mutex_);
      const auto [silence, is_connected] = get_activity();
      if (silence >= kSilenceTimeout) co_return false;
      if (is_connected && get_time() - silence >= start_time + kMinObservationTime) co_return true;
    }
    co_await sleep_for(kActivityPollInterval);
  }
}

// A guest that is connected or may be idle has the volume before its first write, unless the client has the label of
// the writer, of the last guest that wrote, or of a guest that started earlier.
Task<Status> ExportedVolume::wait_for_guests_to_leave(std::shared_ptr<AccessGrant> grant) {
  const std::string& name = grant->client_name;
  const TimePoint start_time = grant->contention_time.value_or(get_time());
  std::string guest_name;
  const auto get_activity = [&] {
    ClientActivity activity;
    if (name == record_.writer || have_same_label(record_.writer, name) || record_.has_guest_label(name) ||
        record_.is_fenced(name) || grant->may_write || grant->is_admission_cancelled)
      return activity;
    for (const WriterCandidate& candidate : candidates_) {
      if (!candidate.is_guest || record_.is_fenced(candidate.client_name)) continue;
      const bool is_later = std::any_of(std::as_const(candidates_).data(), &candidate, [&](const WriterCandidate& own) {
        return own.is_guest && have_same_label(own.client_name, name);
      });
      if (have_same_label(candidate.client_name, name) || (is_later && !record_.has_guest_label(candidate.client_name)))
        continue;
      Duration silence = query_client_silence(candidate.client_name, *grant->executor);
      const bool may_be_idle =
          candidate.may_be_idle || (candidate.is_state_unknown && info_.attributes.contains(kProtectedAttribute));
      if (silence == Duration::max() && may_be_idle) silence = {};
      if (silence >= activity.silence) continue;
      activity = {silence, true};
      guest_name = candidate.client_name;
    }
    return activity;
  };
  const bool is_alive = co_await detect_live_client(start_time, get_activity);
  if (grant->is_admission_cancelled) co_return absl::AbortedError("the connection has ended");
  if (!is_alive) co_return Status();
  grant->contention_time = start_time;
  co_return make_error(ErrorCode::kPermissionDenied,
                       "the guest {0} may be running; stop it, use `ecvol volume evict {1} --client {0}`, or make the "
                       "volume --shared",
                       guest_name, get_name());
}

Duration ExportedVolume::query_client_silence(const std::string& client_name, const Executor& executor) const {
  Duration silence = Duration::max();
  for (const std::shared_ptr<AccessGrant>& grant : grants_) {
    if (grant->client_name == client_name && grant->executor == &executor && grant->transport != nullptr)
      silence = std::min(silence, grant->transport->query_silence());
  }
  return silence;
}

Task<Status> ExportedVolume::wait_for_writer_to_leave(std::shared_ptr<AccessGrant> grant, std::string writer) {
  const TimePoint write_time = get_time();
  // It only shortens a refusal. The writer's silence counts from the current write.
  const TimePoint contention_time = grant->contention_time.value_or(write_time);
  grant->contention_time = contention_time;
  const auto get_activity = [&]() -> ClientActivity {
    if (record_.writer != writer || grant->is_admission_cancelled) return {};
    const Duration silence = query_client_silence(writer, *grant->executor);
    if (silence != Duration::max()) return {silence, true};
    // The cause of a close is known only once the connection's requests have finished.
    if (has_open_grant(writer)) return {Duration::zero(), false};
    if (ended_writer_ == writer && !record_.has_guest_label(writer)) return {};
    // An idle QEMU opens no connection after a controller or a proxy has ended its last one.
    const bool may_be_idle =
        (record_.may_writer_be_idle && !get_client_label(writer).starts_with(kTemporaryLabelPrefix)) ||
        record_.has_guest_label(writer) || info_.attributes.contains(kProtectedAttribute);
    if (ended_writer_ != writer && may_be_idle) return {Duration::zero(), true};
    return {get_time() - std::max(write_time, writer_close_time_), false};
  };
  const bool is_alive = co_await detect_live_client(contention_time, get_activity);
  if (grant->is_admission_cancelled) co_return absl::AbortedError("the connection has ended");
  if (!is_alive) co_return Status();
  co_return make_error(ErrorCode::kPermissionDenied,
                       "client {} is the writer; stop it, use `ecvol volume evict {}`, or make the volume --shared",
                       writer, get_name());
}

Task<Result<std::string>> ExportedVolume::evict_client(std::string client_name) {
  {
    const std::lock_guard lock(mutex_);
    if (client_name.empty()) client_name = record_.writer;
    if (client_name.empty()) {
      co_return make_error(ErrorCode::kFailedPrecondition, "volume '{}' has no recorded writer; name a client",
                           info_.name);
    }
    const auto has_name = [&](const auto& grant) { return grant->client_name == client_name; };
    if (client_name != record_.writer && !record_.is_fenced(client_name) && !is_started_guest(client_name) &&
        std::ranges::none_of(grants_, has_name)) {
      co_return make_error(ErrorCode::kNotFound, "volume '{}' has no client '{:.200}'", info_.name, client_name);
    }
    if (record_.writer == client_name) {
      record_.writer.clear();
      keep_guest_identified(client_name);
    }
    fence_client(client_name, /*is_provisional=*/false);
    set_candidate_idle(client_name, false);
    evicted_clients_.insert(client_name);
    // The end of a revoked connection releases no fence.
    for (const std::shared_ptr<AccessGrant>& grant : grants_) {
      if (has_name(grant)) grant->is_revoked = true;
    }
    record_event(EventSeverity::kWarning, "client_evicted", fmt::format("{} is fenced", client_name));
    apply_record();
  }
  ECVOL_CO_RETURN_IF_ERROR(co_await wait_for_record(make_store_predicate()));
  co_return client_name;
}

Task<Status> ExportedVolume::readmit_client(std::string client_name) {
  const auto is_selected = [&](const std::string& name) { return client_name.empty() || name == client_name; };
  bool is_known = client_name.empty();
  bool is_name_holder = false;
  bool is_ended_holder = false;
  {
    const std::lock_guard lock(mutex_);
    is_name_holder = std::ranges::any_of(info_.former_name_holders, is_selected);
    is_known |= is_name_holder || record_.is_fenced(client_name);
    for (const std::shared_ptr<AccessGrant>& grant : grants_) {
      if (grant->is_open && !grant->is_writer && !grant->may_write) {
        const bool is_fenced = grant->is_superseded || record_.is_fenced(grant->client_name);
        grant->is_readmitted |= is_fenced && is_selected(grant->client_name);
        // The fences of unlisted clients end too.
        grant->is_readmitted |= record_.is_fenced(WriterRecord::kAnyClient) && is_selected(WriterRecord::kAnyClient);
      }
      // The end of a duplicate still has to end the fence that the writer's next connection causes.
      if (!is_selected(grant->client_name) || has_open_grant(grant->client_name, &AccessGrant::is_writer)) continue;
      is_known |= std::exchange(grant->is_superseded, false);
      if (grant->is_open && record_.is_fenced(grant->client_name) && grant->client_name != record_.writer)
        add_candidate(grant->client_name, /*is_guest=*/false);
    }
    // A fenced client that is readmitted may be running, so it stays a holder of the name.
    is_ended_holder = !is_known && is_disconnected_holder(info_.attributes, client_name);
    if (!is_known && !is_ended_holder) {
      co_return make_error(ErrorCode::kNotFound,
                           "client '{:.200}' of volume '{}' is not fenced; the fenced clients are [{}]", client_name,
                           info_.name, absl::StrJoin(record_.fenced_clients, ", "));
    }
    if (record_.is_fenced(client_name) && client_name != record_.writer) keep_guest_identified(client_name);
    if (client_name.empty()) {
      record_.fenced_clients.clear();
      record_.provisional_clients.clear();
      record_.permanent_fence_hashes.clear();
    }
    if (client_name.empty() || record_.is_fenced(client_name)) record_.replaced_node_ids.clear();
    if (is_selected(WriterRecord::kAnyClient)) record_.fence_hashes.clear();
    record_.remove_fence(client_name);
    apply_record();
  }
  if (is_name_holder || is_ended_holder) {
    ECVOL_CO_RETURN_IF_ERROR(co_await services_.controller.update_volume_attributes(identity_, [&](VolumeInfo& info) {
      std::erase_if(info.former_name_holders, is_selected);
      const std::lock_guard lock(mutex_);
      if (is_ended_holder && is_disconnected_holder(info.attributes, client_name))
        set_name_holder(info.attributes, client_name, /*is_holder=*/false);
      return Status();
    }));
  }
  co_return co_await wait_for_record(make_store_predicate());
}

}  // namespace ecvol
