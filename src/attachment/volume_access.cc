#include "attachment/volume_access.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "attachment/name_rule.h"
#include "engine/volume/request_record.h"

namespace ecvol {

AccessHandle::~AccessHandle() {
  ECVOL_CHECK(running_write_count_ == 0);
  close();
  const std::lock_guard lock(access_->mutex_);
  access_->closed_handles_.erase(this);
}

void AccessHandle::close() {
  const std::lock_guard lock(access_->mutex_);
  access_->apply_event(CloseEvent{id_}).IgnoreError();
}

std::optional<AccessConnection> AccessHandle::describe_connection() const {
  const std::lock_guard lock(access_->mutex_);
  if (is_closed_) return std::nullopt;
  return access_->state_.connections.at(id_);
}

// Stores the revocation of the earlier attachments if there are any. The connection is the writer after a result
// without a proposal.
Task<Result<AccessEffects>> AccessHandle::apply_first_write() {
  const auto make_event = [this] {
    return FirstWriteEvent{id_, /*has_foreign_write=*/access_->started_write_count_ != handshake_write_count_};
  };
  {
    const std::lock_guard lock(access_->mutex_);
    Result<AccessEffects> effects = access_->apply_event(make_event());
    if (!effects.ok() || !effects->proposed_attachments) co_return effects;
  }
  co_return co_await run_on(access_->services_.control_executor, access_->run_change(make_event));
}

Task<Status> AccessHandle::acquire_write_access() {
  Notifier& changed = access_->changed_;
  if (!holder_deadline_) holder_deadline_ = get_time() + VolumeAccess::kHolderTimeout;
  // An attachment that is being stored would close a direct writer again.
  if (const std::optional<AccessConnection> connection = describe_connection();
      connection && connection->attachment_id.empty()) {
    co_await changed.wait_until([this] { return is_closed_ || !access_->is_changing_; }, *holder_deadline_);
  }
  uint64_t ticket = changed.get_ticket();
  Status status = (co_await apply_first_write()).status();
  while (absl::IsFailedPrecondition(status) && get_time() < *holder_deadline_) {
    co_await changed.wait(ticket, *holder_deadline_);
    ticket = changed.get_ticket();
    status = (co_await apply_first_write()).status();
  }
  if (status.ok()) {
    co_await access_->wait_for_closed_connections();
    // The former writer may have started a write before its connection was closed.
    status = (co_await apply_first_write()).status();
  }
  has_write_access_ = status.ok();
  if (status.ok() || is_closed_) co_return status;
  if (!std::exchange(has_logged_refusal_, true)) {
    const std::lock_guard lock(access_->mutex_);
    const auto connection = access_->state_.connections.find(id_);
    // The destination of a migration always repeats its first write on a new connection.
    if (connection != access_->state_.connections.end() &&
        (connection->second.attachment_id.empty() || !absl::IsAborted(status))) {
      access_->record_event(
          EventSeverity::kWarning, "write_refused",
          fmt::format("refused a write from {}: {}", connection->second.peer_host, get_message(status)));
    }
  }
  if (absl::IsAborted(status)) close();
  co_return absl::IsFailedPrecondition(status) ? absl::PermissionDeniedError(status.message()) : status;
}

// Either this call sees that the connection is closed, or wait_for_closed_connections() sees the write.
bool AccessHandle::try_start_write() {
  ECVOL_CHECK(has_write_access_);
  ++running_write_count_;
  if (is_closed_) {
    finish_write();
    return false;
  }
  ++access_->started_write_count_;
  return true;
}

void AccessHandle::finish_write() {
  if (--running_write_count_ == 0 && is_closed_) access_->changed_.notify_all();
}

Task<Status> AccessHandle::start_tracked_write(TrackedWrite& write) {
  return access_->overwrite_guard_.start_write(write, is_closed_);
}

Result<AccessEffects> VolumeAccess::apply_event(const AccessEvent& event) {
  Result<AccessEffects> effects = apply_access_event(state_, event);
  if (std::holds_alternative<LoadEvent>(event)) overwrite_guard_.load_attachments(state_.attachments, state_.is_shared);
  if (!effects.ok() || effects->closed_connection_ids.empty()) return effects;
  for (const uint64_t connection_id : effects->closed_connection_ids) {
    AccessHandle* const handle = open_handles_.extract(connection_id).mapped();
    handle->is_closed_ = true;
    closed_handles_.insert(handle);
  }
  changed_.notify_all();
  overwrite_guard_.wake_writes();
  if (!std::holds_alternative<CloseEvent>(event)) services_.close_revoked_connections();
  return effects;
}

void VolumeAccess::apply_load(const VolumeInfo& info) {
  const bool is_changed = state_.attachments != info.attachments;
  apply_event(LoadEvent{info.name, state_.is_shared, info.attachments}).IgnoreError();
  if (is_changed) changed_.notify_all();
}

void VolumeAccess::load_attachments(const VolumeInfo& info) {
  const std::lock_guard lock(mutex_);
  apply_load(info);
}

void VolumeAccess::set_shared(bool is_shared) {
  const std::lock_guard lock(mutex_);
  if (state_.is_shared == is_shared) return;
  apply_event(LoadEvent{state_.volume_name, is_shared, state_.attachments}).IgnoreError();
  changed_.notify_all();
}

AttachmentList VolumeAccess::list_attachments() const {
  const std::lock_guard lock(mutex_);
  return state_.attachments;
}

void VolumeAccess::close_connections() {
  const std::lock_guard lock(mutex_);
  while (!open_handles_.empty()) apply_event(CloseEvent{open_handles_.begin()->first}).IgnoreError();
  overwrite_guard_.end_term();
}

Task<Status> VolumeAccess::store_flags(std::function<OverwriteTracker::RepeatableFlags()> list_flags) {
  const auto make_event = [&list_flags] { return RepeatableEvent{list_flags()}; };
  co_return (co_await run_on(services_.control_executor, run_change(make_event))).status();
}

Task<> VolumeAccess::wait_for_closed_connections() {
  co_await changed_.wait_until([this] {
    const std::lock_guard lock(mutex_);
    return std::ranges::all_of(closed_handles_,
                               [](const AccessHandle* handle) { return handle->running_write_count_ == 0; });
  });
}

Task<Result<std::unique_ptr<AccessHandle>>> VolumeAccess::open_connection(AccessConnection connection) {
  std::unique_ptr<AccessHandle> handle;
  const uint64_t term = services_.controller.get_status().term;
  {
    const std::lock_guard lock(mutex_);
    overwrite_guard_.load_attachments(state_.attachments, state_.is_shared, term);
    const uint64_t connection_id = ++last_connection_id_;
    ECVOL_CO_RETURN_IF_ERROR(apply_event(HandshakeEvent{connection_id, std::move(connection)}).status());
    handle = std::make_unique<AccessHandle>(shared_from_this(), connection_id);
    open_handles_[connection_id] = handle.get();
  }
  co_await wait_for_closed_connections();
  if (handle->is_closed()) co_return absl::AbortedError("the connection was closed during its handshake");
  handle->handshake_write_count_ = started_write_count_;
  co_return handle;
}

Task<Result<AccessEffects>> VolumeAccess::change_attachments(AccessEvent event, std::string request_hash) {
  const auto make_event = [&event] { return event; };
  Result<AccessEffects> effects = co_await run_on(services_.control_executor, run_change(make_event, request_hash));
  // A revocation must succeed although the volume's entry cannot grow.
  const Status error = effects.status();
  if (!request_hash.empty() &&
      (absl::IsResourceExhausted(error) || absl::IsInvalidArgument(error) || absl::IsDataLoss(error)))
    effects = co_await run_on(services_.control_executor, run_change(make_event));
  if (effects.ok()) co_await wait_for_closed_connections();
  co_return effects;
}

Task<Result<AccessEffects>> VolumeAccess::run_change(std::function<AccessEvent()> make_event,
                                                     std::string request_hash) {
  if (!co_await changed_.wait_until([this] { return !is_changing_.exchange(true); }, get_time() + kChangeTimeout))
    co_return absl::UnavailableError("timeout while waiting for an earlier change of the volume's attachments");
  const absl::Cleanup finish_change = [this] {
    is_changing_ = false;
    changed_.notify_all();
  };
  co_return co_await commit_change(std::move(make_event), std::move(request_hash));
}

// The editor runs after every earlier change has committed, also one that has timed out. No other change of this
// volume's attachments shares its batch, so the list that it receives is the stored one (T1).
Task<Result<AccessEffects>> VolumeAccess::commit_change(std::function<AccessEvent()> make_event,
                                                        std::string request_hash) {
  Result<AccessEffects> effects;
  AttachmentList old_attachments;
  const uint64_t term = services_.controller.get_status().term;
  const auto edit_attachments = [&](VolumeInfo& info) {
    const std::lock_guard lock(mutex_);
    apply_load(info);
    overwrite_guard_.load_attachments(state_.attachments, state_.is_shared, term);
    if (has_request(info.attributes, request_hash)) {
      effects = AccessEffects();
      return Status();
    }
    add_request(info.attributes, request_hash);
    const AccessEvent event = make_event();
    effects = apply_event(event);
    ECVOL_RETURN_IF_ERROR(effects.status());
    if (effects->proposed_attachments) {
      old_attachments = std::exchange(info.attachments, *effects->proposed_attachments);
    }
    update_retired_name_holders(info, event, *effects);
    return Status();
  };
  ECVOL_CO_RETURN_IF_ERROR(co_await services_.controller.update_volume_attributes(identity_, edit_attachments));
  const Result<VolumeInfo> info = co_await services_.controller.get_volume_info(identity_);
  // A deletion may follow the change that has ended the last active attachment.
  if (!absl::IsNotFound(info.status())) ECVOL_CO_RETURN_IF_ERROR(info.status());
  const std::lock_guard lock(mutex_);
  if (info.ok()) apply_load(*info);
  if (effects->proposed_attachments) record_changes(old_attachments, *effects->proposed_attachments);
  co_return effects;
}

void VolumeAccess::record_changes(const AttachmentList& old_attachments, const AttachmentList& new_attachments) const {
  for (const Attachment& attachment : old_attachments) {
    const auto successor = std::ranges::find(new_attachments, attachment.id, &Attachment::id);
    if (successor == new_attachments.end()) {
      record_event(EventSeverity::kInfo, "attachment_removed", "detached " + attachment.format_holder());
    } else if (successor->state != attachment.state) {
      record_event(EventSeverity::kWarning, "attachment_revoked", "revoked " + attachment.format_holder());
    }
  }
  if (new_attachments.size() > old_attachments.size())
    record_event(EventSeverity::kInfo, "attachment_created", "attached " + new_attachments.back().format_holder());
}

void VolumeAccess::record_event(EventSeverity severity, std::string type, const std::string& message) const {
  services_.record_event({severity, std::move(type), fmt::format("volume {}: {}", state_.volume_name, message)});
}

}  // namespace ecvol
