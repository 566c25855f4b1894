// The writer of an ExportedVolume, and its fenced clients.
#include <absl/strings/str_join.h>

#include "daemon/exported_volume.h"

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
// Below the timeout of the NBD handshake, whose expiry would keep QEMU from starting.
constexpr Duration kStartRecordTimeout = 3s;

}  // namespace

Status ExportedVolume::make_refusal(const AccessGrant& grant) const {
  if (grant.is_superseded) {
    return make_error(ErrorCode::kPermissionDenied, "another connection has become the writer after {} connected",
                      grant.client_name);
  }
  return make_error(
      ErrorCode::kPermissionDenied,
      "client {0} is fenced; once no outdated process of that name runs, use `ecvol volume readmit {1} --client {0}`",
      grant.client_name, info_.name);
}

WriterRecord ExportedVolume::load_record(const VolumeAttributes& attributes) const {
  WriterRecord record = WriterRecord::parse_attributes(attributes);
  if (record.writer.empty()) record.writer = unrecorded_writer_;
  return record;
}

Task<Status> ExportedVolume::update_record(RecordEditor editor) {
  {
    const std::lock_guard lock(mutex_);
    ++pending_update_count_;
  }
  const Status status = co_await run_on(services_.control_executor, commit_record(std::move(editor)));
  const std::lock_guard lock(mutex_);
  --pending_update_count_;
  co_return status;
}

Task<Status> ExportedVolume::commit_record(RecordEditor editor) {
  ECVOL_CO_RETURN_IF_ERROR(
      co_await services_.controller.update_volume_attributes(identity_, [&](VolumeInfo& info) -> Status {
        const std::lock_guard lock(mutex_);
        WriterRecord record = load_record(info.attributes);
        const std::vector<std::string> previous_clients = record.fenced_clients;
        ECVOL_RETURN_IF_ERROR(editor(record));
        if (record.writer != unrecorded_writer_) unrecorded_writer_.clear();
        record_guests(record);
        if (record.fenced_clients.size() == WriterRecord::kMaxFencedCount &&
            record.fenced_clients.size() == previous_clients.size() && record.fenced_clients != previous_clients) {
          record_event(EventSeverity::kWarning, "fence_dropped",
                       fmt::format("client {} is no longer fenced, because {} newer clients are",
                                   previous_clients.front(), WriterRecord::kMaxFencedCount));
        }
        record.store(info.attributes);
        return {};
      }));
  Result<VolumeInfo> info = co_await services_.controller.get_volume_info(identity_);
  ECVOL_CO_RETURN_IF_ERROR(info.status());
  set_info(*std::move(info));
  const std::lock_guard lock(mutex_);
  if (unrecorded_writer_.empty() && list_earlier_candidates(record_.writer).empty()) remove_candidate(record_.writer);
  co_return Status();
}

Task<Status> ExportedVolume::acquire_write_access(std::shared_ptr<AccessGrant> grant) {
  bool needs_commit = false;
  {
    const std::lock_guard lock(mutex_);
    if (grant->may_write) co_return Status();
    grant->is_acquiring = true;
    needs_commit = !grant->is_superseded && !try_claim_volume(*grant);
  }
  Status status;
  if (needs_commit) status = co_await become_writer(grant);
  std::unique_lock lock(mutex_);
  grant->is_acquiring = false;
  if (status.ok() && (grant->is_superseded || record_.writer != grant->client_name)) status = make_refusal(*grant);
  if (absl::IsPermissionDenied(status) && !std::exchange(grant->has_logged_refusal, true)) {
    record_event(EventSeverity::kWarning, "write_refused",
                 fmt::format("refusing the writes of {}: {}", grant->client.peer_address, get_message(status)));
  }
  ECVOL_CO_RETURN_IF_ERROR(status);
  grant->may_write = grant->is_writer = true;
  ended_writer_.clear();
  const std::vector<std::shared_ptr<AccessGrant>> superseded_grants = supersede_older_writers(*grant);
  lock.unlock();
  for (const std::shared_ptr<AccessGrant>& other : superseded_grants)
    services_.tasks.spawn_on(*other->executor, fence_if_duplicate(shared_from_this(), other));
  co_return Status();
}

// Succeeds if no other client has to be fenced first.
bool ExportedVolume::try_claim_volume(AccessGrant& grant) {
  const std::string& name = grant.client_name;
  if (pending_update_count_ != 0 || record_.is_fenced(name) || !list_earlier_candidates(name).empty()) return false;
  if (record_.writer.empty()) record_.writer = unrecorded_writer_ = name;
  grant.needs_record = unrecorded_writer_ == name;
  return record_.writer == name;
}

Task<Status> ExportedVolume::record_writer(std::shared_ptr<AccessGrant> grant) {
  const RecordEditor check_writer = [&](WriterRecord& record) {
    return record.writer == grant->client_name ? Status() : make_refusal(*grant);
  };
  const Status status = co_await run_on(services_.control_executor, commit_record(check_writer));
  // A catalog that is damaged or full must not stop the volume, which then has its writer in memory only.
  if (!absl::IsDataLoss(status) && !absl::IsResourceExhausted(status)) ECVOL_CO_RETURN_IF_ERROR(status);
  grant->needs_record = false;
  co_return Status();
}

Task<Status> ExportedVolume::become_writer(std::shared_ptr<AccessGrant> grant) {
  const std::string& name = grant->client_name;
  ECVOL_CO_RETURN_IF_ERROR(co_await check_fence(grant));
  std::string writer;
  {
    const std::lock_guard lock(mutex_);
    writer = record_.writer;
  }
  for (bool is_stored = false; !is_stored;) {
    if (!writer.empty() && writer != name && !have_same_label(writer, name))
      ECVOL_CO_RETURN_IF_ERROR(co_await wait_for_writer_to_leave(grant, writer));
    ECVOL_CO_RETURN_IF_ERROR(co_await update_record([&](WriterRecord& record) -> Status {
      if (record.is_fenced(name)) return make_refusal(*grant);
      if (std::exchange(writer, record.writer) != record.writer) return {};
      if (!writer.empty() && writer != name)
        record.fence_client(writer, /*is_provisional=*/have_same_label(writer, name) && is_writer_detached());
      record.writer = name;
      fence_earlier_candidates(record);
      is_stored = true;
      return {};
    }));
  }
  const std::lock_guard lock(mutex_);
  if (!writer.empty() && writer != name)
    record_event(EventSeverity::kInfo, "writer_changed",
                 fmt::format("{} is the writer, and {} is fenced", name, writer));
  co_return Status();
}

// A client that reconnects keeps its index, and a new process gets the last one.
void ExportedVolume::add_candidate(const std::string& client_name, bool is_guest) {
  if (is_guest) remove_candidate(client_name);
  if (get_client_label(client_name).empty() ||
      std::ranges::count(candidates_, client_name, &WriterCandidate::client_name) != 0)
    return;
  if (candidates_.size() == kMaxCandidateCount)
    candidates_.erase(std::ranges::min_element(candidates_, {}, &WriterCandidate::is_guest));
  candidates_.push_back({client_name, is_guest});
}

void ExportedVolume::remove_candidate(const std::string& client_name) {
  std::erase_if(candidates_, [&](const WriterCandidate& candidate) { return candidate.client_name == client_name; });
}

// The destination of a migration opens the volume after its source, so these clients cannot succeed `client_name`.
std::vector<std::string> ExportedVolume::list_earlier_candidates(const std::string& client_name) const {
  std::vector<std::string> names;
  for (const WriterCandidate& candidate : candidates_) {
    if (candidate.client_name == client_name) return names;
    if (have_same_label(candidate.client_name, client_name) && !record_.is_fenced(candidate.client_name))
      names.push_back(candidate.client_name);
  }
  return {};
}

void ExportedVolume::fence_earlier_candidates(WriterRecord& record) {
  for (const std::string& name : list_earlier_candidates(record.writer)) {
    if (record.is_fenced(name)) continue;
    record.fence_client(name, /*is_provisional=*/std::ranges::count(grants_, name, &AccessGrant::client_name) == 0);
    for (const std::shared_ptr<AccessGrant>& grant : grants_) {
      if (grant->client_name == name) grant->fence_release = AccessGrant::FenceRelease::kOnDisconnectCommand;
    }
  }
}

void ExportedVolume::record_guests(WriterRecord& record) const {
  std::vector<std::string>& names = record.started_guests;
  names.clear();
  for (const auto& [name, is_guest] : candidates_) {
    if (!is_guest || record.is_fenced(name)) continue;
    if (name == record.writer) record.guest_label = get_client_label(name);
    if (names.size() == WriterRecord::kMaxStartedGuestCount) names.erase(names.begin());
    names.push_back(name);
  }
}

// A guest starts even if the set cannot commit. A fenced one then stays fenced, and the next commit records the start.
Task<> ExportedVolume::handle_guest_start(std::shared_ptr<AccessGrant> grant) {
  const std::string& name = grant->client_name;
  {
    const std::lock_guard lock(mutex_);
    if (grant->properties.is_read_only || grant->may_write) co_return;
    add_candidate(name, /*is_guest=*/true);
  }
  const auto finished = std::make_shared<Notifier>();
  const auto ticket = finished->get_ticket();
  services_.tasks.spawn_on(services_.control_executor, record_guest_start(shared_from_this(), name, finished));
  co_await finished->wait(ticket, get_time() + kStartRecordTimeout);
}

Task<> ExportedVolume::record_guest_start(std::shared_ptr<ExportedVolume> self, std::string name,
                                          std::shared_ptr<Notifier> finished) {
  const Status status = co_await self->update_record([&](WriterRecord& record) {
    if (record.provisional_clients.erase(name) != 0) std::erase(record.fenced_clients, name);
    return Status();
  });
  status.IgnoreError();
  finished->notify_all();
}

// A provisional fence becomes permanent when its client tries to write, because that process has not ended.
Task<Status> ExportedVolume::check_fence(std::shared_ptr<AccessGrant> grant) {
  const std::string& name = grant->client_name;
  {
    const std::lock_guard lock(mutex_);
    if (!record_.provisional_clients.contains(name))
      co_return record_.is_fenced(name) ? make_refusal(*grant) : Status();
  }
  ECVOL_CO_RETURN_IF_ERROR(co_await update_record([&](WriterRecord& record) {
    record.provisional_clients.erase(name);
    return Status();
  }));
  const std::lock_guard lock(mutex_);
  co_return record_.is_fenced(name) ? make_refusal(*grant) : Status();
}

// Whether a controller or a proxy ended the writer's last connection. An idle QEMU does not open another one.
bool ExportedVolume::is_writer_detached() const {
  return ended_writer_ != record_.writer && std::ranges::count(grants_, record_.writer, &AccessGrant::client_name) == 0;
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

Task<Status> ExportedVolume::wait_for_writer_to_leave(std::shared_ptr<AccessGrant> grant, std::string writer) {
  const TimePoint start_time = grant->contention_time.value_or(get_time());
  grant->contention_time = start_time;
  const auto get_activity = [&]() -> ClientActivity {
    if (record_.writer != writer || grant->is_admission_cancelled) return {};
    Duration silence = Duration::max();
    for (const std::shared_ptr<AccessGrant>& other : grants_) {
      if (other->client_name == writer && other->executor == grant->executor && other->transport != nullptr)
        silence = std::min(silence, other->transport->query_silence());
    }
    if (silence != Duration::max() || ended_writer_ == writer) return {silence, true};
    // The writer may be idle, or about to reconnect.
    const bool is_guest = !record_.guest_label.empty() && record_.guest_label == get_client_label(writer);
    if (is_writer_detached() && (is_guest || info_.attributes.contains(kProtectedAttribute)))
      return {Duration::zero(), true};
    return {get_time() - std::max(start_time, writer_close_time_), false};
  };
  const bool is_alive = co_await detect_live_client(start_time, get_activity);
  if (grant->is_admission_cancelled) co_return absl::AbortedError("the connection has ended");
  if (!is_alive) co_return Status();
  co_return make_error(ErrorCode::kPermissionDenied,
                       "client {} is the writer; stop it, use `ecvol volume evict {}`, or make the volume --shared",
                       writer, get_name());
}

// They are the client's abandoned connections, or those of a second process with its name.
std::vector<std::shared_ptr<AccessGrant>> ExportedVolume::supersede_older_writers(const AccessGrant& grant) {
  std::vector<std::shared_ptr<AccessGrant>> superseded_grants;
  for (const std::shared_ptr<AccessGrant>& other : grants_) {
    if (other.get() == &grant || !grant.has_one_connection) break;
    if (!other->is_writer || !other->has_one_connection) continue;
    other->may_write = other->is_writer = false;
    other->is_superseded = true;
    superseded_grants.push_back(other);
  }
  return superseded_grants;
}

// A superseded client with the writer's name could pass for the writer on a new connection. While one exists, that name
// is fenced, and only the writer's current connection writes.
Task<> ExportedVolume::fence_if_duplicate(std::shared_ptr<ExportedVolume> self, std::shared_ptr<AccessGrant> grant) {
  const std::string& name = grant->client_name;
  const auto get_activity = [&] {
    return grant->transport == nullptr ? ClientActivity{} : ClientActivity{grant->transport->query_silence(), true};
  };
  const RecordEditor fence_name = [&](WriterRecord& record) -> Status {
    if (std::ranges::count(self->grants_, grant) == 0 || record.writer != name) return {};
    grant->fence_release = AccessGrant::FenceRelease::kOnClose;
    record.fence_client(name);
    self->record_event(
        EventSeverity::kWarning, "duplicate_writer",
        fmt::format("a second client named {} has become the writer; until the one at {} disconnects, neither "
                    "can write on a new connection",
                    name, grant->client.peer_address));
    return {};
  };
  // A closed socket sends packets for as long as it has unsent data, but answers data with a reset.
  if (grant->transport != nullptr) grant->transport->send_probe();
  while (co_await self->detect_live_client(get_time(), get_activity)) {
    if (!absl::IsUnavailable(co_await self->update_record(fence_name))) break;
  }
}

// After a failure the client stays recorded, which is safe.
Task<> ExportedVolume::release_client(std::shared_ptr<ExportedVolume> self, std::shared_ptr<AccessGrant> grant) {
  const std::string& name = grant->client_name;
  const auto has_same_name_grant = [&](auto predicate) {
    return std::ranges::any_of(self->grants_,
                               [&](const auto& other) { return other->client_name == name && predicate(*other); });
  };
  const Status status = co_await self->update_record([&](WriterRecord& record) -> Status {
    if (grant->is_writer && record.writer == name &&
        !has_same_name_grant([](const AccessGrant& other) { return other.is_writer || other.is_acquiring; })) {
      record.writer.clear();
    }
    if (!has_same_name_grant(
            [](const AccessGrant& other) { return other.fence_release != AccessGrant::FenceRelease::kNone; })) {
      std::erase(record.fenced_clients, name);
    }
    return {};
  });
  status.IgnoreError();
}

Task<Result<std::string>> ExportedVolume::evict_client(std::string client_name) {
  ECVOL_CO_RETURN_IF_ERROR(co_await update_record([&](WriterRecord& record) -> Status {
    if (client_name.empty()) client_name = record.writer;
    if (client_name.empty()) {
      return make_error(ErrorCode::kFailedPrecondition, "volume '{}' has no recorded writer; name a client",
                        info_.name);
    }
    const auto has_name = [&](const auto& grant) { return grant->client_name == client_name; };
    if (client_name != record.writer && !record.is_fenced(client_name) && std::ranges::none_of(grants_, has_name)) {
      return make_error(ErrorCode::kNotFound, "volume '{}' has no client '{:.200}'", info_.name, client_name);
    }
    if (record.writer == client_name) record.writer.clear();
    record.fence_client(client_name);
    // Revoked first, so that the end of a connection cannot release this fence.
    for (const std::shared_ptr<AccessGrant>& grant : grants_) {
      if (has_name(grant)) grant->is_revoked = true;
    }
    return {};
  }));
  const std::lock_guard lock(mutex_);
  record_event(EventSeverity::kWarning, "client_evicted", fmt::format("{} is fenced", client_name));
  co_return client_name;
}

Task<Status> ExportedVolume::readmit_client(std::string client_name) {
  bool was_name_holder = false;
  ECVOL_CO_RETURN_IF_ERROR(co_await services_.controller.update_volume_attributes(identity_, [&](VolumeInfo& info) {
    const auto is_selected = [&](const std::string& holder) { return client_name.empty() || holder == client_name; };
    was_name_holder = std::erase_if(info.former_name_holders, is_selected) != 0;
    return Status();
  }));
  co_return co_await update_record([&](WriterRecord& record) -> Status {
    if (client_name.empty()) {
      record.fenced_clients.clear();
    } else if (std::erase(record.fenced_clients, client_name) == 0 && !was_name_holder) {
      return make_error(ErrorCode::kNotFound,
                        "client '{:.200}' of volume '{}' is not fenced; the fenced clients are [{}]", client_name,
                        info_.name, absl::StrJoin(record.fenced_clients, ", "));
    }
    return {};
  });
}

}  // namespace ecvol
