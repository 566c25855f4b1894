// What an ExportedVolume stores in its attributes: the writer's record, and the holders of its name.
#include "daemon/exported_volume.h"
#include "engine/volume/name_holders.h"

namespace ecvol {
namespace {

// For retries, and for changes of the set's state.
constexpr Duration kPollInterval = 50ms;
// The NBD handshake has timed out by then.
constexpr Duration kNameHolderTimeout = 10s;

}  // namespace

WriterRecord ExportedVolume::get_writer_record() const {
  const std::lock_guard lock(mutex_);
  return record_;
}

bool ExportedVolume::is_set_unavailable() const {
  return services_.controller.get_status().state == SetState::kUnavailable;
}

void ExportedVolume::apply_record() {
  std::vector<WriterCandidate>& candidates = record_.candidates;
  candidates.clear();
  record_.candidate_hashes.clear();
  for (const WriterCandidate& candidate : candidates_) {
    // It may be a known guest at its host's address for this controller, which must stay usable after a failover.
    const auto is_same_guest = [&](const WriterCandidate& earlier) {
      return earlier.is_guest && have_same_label(earlier.client_name, candidate.client_name);
    };
    if (candidate.is_temporary()) continue;
    if (!candidate.is_guest &&
        (record_.has_guest_label(candidate.client_name) || std::ranges::any_of(candidates, is_same_guest))) {
      continue;
    }
    record_.append_candidate(candidate);
  }
  if (is_shared()) record_.candidate_hashes.clear();
  update_write_access();
  start_storing();
}

void ExportedVolume::start_storing() {
  if (is_record_stored() || std::exchange(is_storing_, true)) return;
  services_.tasks.spawn_on(services_.control_executor, store_record(shared_from_this()));
}

void ExportedVolume::load_record(const VolumeAttributes& attributes) {
  WriterRecord record = WriterRecord::parse_attributes(attributes);
  if (record == submitted_record_) {
    stored_record_ = std::move(record);
  } else if (record != stored_record_) {
    reset_record(std::move(record));  // Another controller has served the volume.
    update_write_access();
  }
}

// Discards the changes that are not stored. The clients that wait for them have to connect again.
void ExportedVolume::reset_record(WriterRecord record) {
  const bool has_same_candidates =
      record.candidates == record_.candidates && record.candidate_hashes == record_.candidate_hashes;
  record_ = stored_record_ = submitted_record_ = std::move(record);
  if (!has_same_candidates) {
    candidates_ = record_.candidates;
    if (!is_shared()) record_.fence_unlisted_candidates();
  }
  store_error_ = {};
  evicted_clients_.clear();
  ended_writer_.clear();
  resized_node_id_ = 0;
  ++reset_count_;
  record_changed_.notify_all();
}

Task<> ExportedVolume::store_record(std::shared_ptr<ExportedVolume> self) {
  // spawn_on() may start this task while its caller holds the mutex.
  co_await yield_execution();
  const auto edit_attributes = [&](VolumeInfo& info) {
    const std::lock_guard lock(self->mutex_);
    self->load_record(info.attributes);
    self->submitted_record_ = self->record_;
    ++self->submission_count_;
    self->record_.store(info.attributes);
    return Status();
  };
  while (true) {
    const Status status =
        co_await self->services_.controller.update_volume_attributes(self->identity_, edit_attributes);
    if (absl::IsUnavailable(status)) {
      co_await sleep_for(kPollInterval);
      continue;
    }
    const std::lock_guard lock(self->mutex_);
    self->record_changed_.notify_all();
    if (status.ok()) {
      self->stored_record_ = self->submitted_record_;
      self->stored_submission_count_ = self->submission_count_;
      self->store_error_ = {};
      if (!self->is_record_stored()) continue;
      self->evicted_clients_.clear();
    } else if (absl::IsAborted(status) || absl::IsNotFound(status)) {
      self->reset_record(self->stored_record_);
      self->update_write_access();
    } else {
      // The catalog is damaged or full. The next set_info() tries again.
      self->submitted_record_ = self->stored_record_;
      if (std::exchange(self->store_error_, status).ok()) {
        self->record_event(EventSeverity::kWarning, "writer_not_stored",
                           "a change of controller would forget its writer and its new fences: " + get_message(status));
      }
    }
    self->is_storing_ = false;
    co_return;
  }
}

// The operator's eviction stands in for a fence that the catalog refuses.
std::optional<std::string> ExportedVolume::find_unstored_fence() const {
  for (const std::string& name : record_.fenced_clients) {
    if (stored_record_.is_fenced(name) && submitted_record_.is_fenced(name)) continue;
    if (store_error_.ok() || !evicted_clients_.contains(name)) return name;
  }
  return std::nullopt;
}

std::function<bool()> ExportedVolume::make_store_predicate() const {
  const std::lock_guard lock(mutex_);
  return [this, count = submission_count_] { return is_record_stored() || stored_submission_count_ > count; };
}

// Like every request, it fails only in an outage, after three quarters of the I/O timeout (S4).
Task<Status> ExportedVolume::wait_for_record(std::function<bool()> is_stored, AccessGrant* grant) {
  std::optional<uint64_t> reset_count;
  // The writes that were queued behind one that has expired are about as old.
  Duration wait_time = grant == nullptr ? Duration::zero() : std::exchange(grant->expired_wait_time, {});
  while (true) {
    const uint64_t ticket = record_changed_.get_ticket();
    {
      const std::lock_guard lock(mutex_);
      if (std::exchange(reset_count, reset_count_).value_or(reset_count_) != reset_count_)
        co_return absl::AbortedError("the controller has changed");
      if (is_stored() || !is_storing_) co_return Status();
    }
    if (grant != nullptr && grant->transport->query_silence() == Duration::max())
      co_return absl::AbortedError("the connection has ended");
    if (wait_time >= services_.io_timeout * 3 / 4 && (grant == nullptr || is_set_unavailable())) {
      if (grant != nullptr) grant->expired_wait_time = wait_time;
      co_return absl::UnavailableError("timeout while storing the volume's writer; the change may still take effect");
    }
    const TimePoint start_time = get_time();
    co_await record_changed_.wait(ticket, start_time + kPollInterval);
    // A pause of the controller does not count.
    wait_time += std::min(get_time() - start_time, 2 * kPollInterval);
  }
}

Task<Status> ExportedVolume::record_writer(std::shared_ptr<AccessGrant> grant) {
  const std::string& name = grant->client_name;
  const auto has_writer = [&](const WriterRecord& record) {
    return record.writer == name && record.writer_node_id == record_.writer_node_id;
  };
  // A client that was replaced meanwhile has written before its successor, which does not rely on this record.
  const auto is_stored = [&] {
    return (has_writer(stored_record_) && has_writer(submitted_record_)) || record_.is_fenced(name);
  };
  {
    const std::lock_guard lock(mutex_);
    if (record_.writer != name && !record_.is_fenced(name)) co_return absl::AbortedError("the controller has changed");
  }
  ECVOL_CO_RETURN_IF_ERROR(co_await wait_for_record(is_stored, grant.get()));
  grant->needs_record = false;
  co_return Status();
}

// A client with the same label that writes after a change of controller has to fence this one. So in an outage, in
// which the set may still answer reads, a client that needs a new entry is refused.
Task<Status> ExportedVolume::record_candidate(std::shared_ptr<AccessGrant> grant) {
  const std::string& name = grant->client_name;
  {
    const std::lock_guard lock(mutex_);
    grant->has_added_candidate = std::ranges::count(candidates_, name, &WriterCandidate::client_name) == 0;
    add_grant_candidate(*grant);
    for (const std::shared_ptr<AccessGrant>& other : grants_) other->precedes_grow &= other->client_name != name;
    const auto has_former_size = [&](const AccessGrant& other) { return other.volume_size != grant->volume_size; };
    if (grant->has_label && !grant->properties.is_read_only && !grant->may_write &&
        has_open_grant(name, has_former_size)) {
      record_.growing_client = name;
      apply_record();
    }
    // Two nodes of one process can have the same id.
    if (name == record_.growing_client && std::ranges::count(grants_, name, &AccessGrant::client_name) > 1)
      resized_node_id_ = 0;
  }
  const auto has_entries = [&](const WriterRecord& record) {
    return (!record_.has_candidate(name) || record.has_candidate(name)) &&
           (record_.growing_client != name || record.growing_client == name);
  };
  co_return co_await wait_for_handshake_record(
      name, [&] { return has_entries(stored_record_) && has_entries(submitted_record_); });
}

Task<Status> ExportedVolume::wait_for_handshake_record(std::string client_name, std::function<bool()> is_stored) {
  const TimePoint deadline = get_time() + kNameHolderTimeout;
  bool is_refused = false;
  const auto is_finished = [&] {
    if (is_stored()) return true;
    is_refused = is_set_unavailable();
    return is_refused;
  };
  while (true) {
    const Status status = co_await wait_for_record(is_finished);
    if (is_refused) co_return make_outage_error(client_name);
    if (!absl::IsUnavailable(status) || get_time() >= deadline) co_return status;
  }
}

Status ExportedVolume::make_outage_error(const std::string& client_name) {
  return make_error(ErrorCode::kFailedPrecondition,
                    "cannot record client {} while the set is unavailable; to read, use the URI of `ecvol volume show`",
                    client_name);
}

// A set that cannot commit may still answer reads. In an outage it admits only the holders that are stored already,
// because a crash would lose a new entry.
Task<Status> ExportedVolume::hold_name(std::shared_ptr<AccessGrant> grant, std::string name,
                                       std::shared_ptr<Volume> handle) {
  // The export name may consist of the identity alone.
  if (name == identity_) co_return Status();
  bool is_stored = false;
  {
    const std::lock_guard lock(mutex_);
    grant->held_name = name;
    const std::vector<std::string> holders = list_name_holders(info_.attributes);
    is_stored = std::ranges::count(holders, kAnyNameHolder) != 0 ||
                (std::ranges::count(holders, grant->client_name) != 0 &&
                 !removed_name_holders_.contains({name, grant->client_name}));
  }
  const auto make_name_error = [&](const std::string& cause) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "cannot record the client of the name {0}; open {0}@{1}, as in the URI of `ecvol volume show`: {2}", name,
        identity_, cause);
  };
  const auto update = std::make_shared<HolderUpdate>();
  services_.tasks.spawn(store_name_holder(shared_from_this(), grant, std::move(handle), update));
  const TimePoint deadline = get_time() + kNameHolderTimeout;
  const auto is_finished = [&] { return update->result.has_value(); };
  while (!co_await update->finished.wait_until(is_finished, get_time() + kPollInterval)) {
    if (is_set_unavailable()) co_return is_stored ? Status() : make_name_error("the set is unavailable");
    if (get_time() >= deadline) co_return absl::UnavailableError("timeout while storing the holder of the name");
  }
  const Status& status = *update->result;
  if (status.ok()) co_return Status();
  if (absl::IsAborted(status) || absl::IsNotFound(status)) co_return status;
  co_return make_name_error(get_message(status));
}

void ExportedVolume::release_name(const std::shared_ptr<AccessGrant>& grant, std::optional<NbdCloseCause> cause,
                                  std::shared_ptr<Volume> handle) {
  grant->may_reconnect = cause && cause != NbdCloseCause::kDisconnectCommand;
  grant->is_name_lost =
      grant->may_reconnect && (cause != NbdCloseCause::kClientClose || info_.name != grant->held_name);
  if (grant->is_name_lost) {
    observed_name_holders_.erase({grant->held_name, grant->client_name});
  } else {
    services_.tasks.spawn_on(services_.control_executor, store_name_holder(shared_from_this(), grant, std::move(handle),
                                                                           std::make_shared<HolderUpdate>()));
  }
}

bool ExportedVolume::is_disconnected_holder(const VolumeAttributes& attributes, const std::string& client_name) const {
  return std::ranges::count(list_name_holders(attributes), client_name) != 0 &&
         std::ranges::count(grants_, client_name, &AccessGrant::client_name) == 0;
}

// Makes the entry of the grant's client agree with its connections. A rename has retired the entries of a former name.
Status ExportedVolume::edit_name_holder(const AccessGrant& grant, VolumeInfo& info) {
  const NameHolder holder{grant.held_name, grant.client_name};
  const bool is_renamed = info.name != grant.held_name;
  const bool is_connected = std::ranges::any_of(grants_, [&](const auto& other) { return other.get() == &grant; });
  if (is_renamed && (is_connected || grant.may_reconnect))
    return make_error(ErrorCode::kNotFound, "volume '{}' does not exist", grant.held_name);
  const bool is_held = std::ranges::any_of(grants_, [&](const auto& other) {
    return other->held_name == grant.held_name && other->client_name == grant.client_name;
  });
  if (grant.is_name_lost) {
    observed_name_holders_.erase(holder);
    set_name_holder(info.attributes, grant.client_name, true);
  } else if (!is_held) {
    // Otherwise another program with this name may be idle, with a connection that it takes for open.
    if (observed_name_holders_.erase(holder) == 0) return {};
    removed_name_holders_.insert(holder);
    std::erase(info.retired_name_holders, holder);
    if (!is_renamed) set_name_holder(info.attributes, grant.client_name, false);
  } else if (!is_renamed && std::ranges::count(list_name_holders(info.attributes), grant.client_name) == 0) {
    // A volume that was renamed back may have a retired entry, with which the next rename merges this one.
    if (std::ranges::count(info.retired_name_holders, holder) == 0) observed_name_holders_.insert(holder);
    set_name_holder(info.attributes, grant.client_name, true);
  }
  return {};
}

Task<> ExportedVolume::store_name_holder(std::shared_ptr<ExportedVolume> self, std::shared_ptr<AccessGrant> grant,
                                         std::shared_ptr<Volume> handle, std::shared_ptr<HolderUpdate> update) {
  // spawn_on() may start this task while its caller holds the mutex.
  co_await yield_execution();
  const auto edit_attributes = [&](VolumeInfo& info) {
    handle.reset();
    const std::lock_guard lock(self->mutex_);
    return self->edit_name_holder(*grant, info);
  };
  while (true) {
    const Status status =
        co_await self->services_.controller.update_volume_attributes(self->identity_, edit_attributes);
    if (!absl::IsUnavailable(status)) update->result = status;
    update->finished.notify_all();
    {
      const std::lock_guard lock(self->mutex_);
      if (status.ok()) {
        self->removed_name_holders_.erase({grant->held_name, grant->client_name});
        co_return;
      }
      const bool is_connected = std::ranges::count(self->grants_, grant) != 0;
      if ((!is_connected && !grant->is_name_lost) || !absl::IsUnavailable(status)) {
        // A later term may record the client again.
        self->observed_name_holders_.erase({grant->held_name, grant->client_name});
        co_return;
      }
    }
    co_await sleep_for(kPollInterval);
  }
}

}  // namespace ecvol
