// The writer of an ExportedVolume, and its fenced clients.
#include <absl/strings/str_join.h>

#include "daemon/exported_volume.h"

namespace ecvol {
namespace {

// A new writer waits this long to learn whether the former writer with the same name still exists.
constexpr Duration kProbeTimeout = 1s;

// Whether the client's end of the connection is open, also behind a proxy.
Task<bool> probe_client(const AccessGrant& grant) {
  const TimePoint deadline = get_time() + kProbeTimeout;
  if (grant.executor != &Executor::get_current()) co_return false;
  for (int step = 0; step < OrderedConnection::kProxyStepCount; ++step) {
    if (step > 0) co_await sleep_for(OrderedConnection::kProxyDelay);
    if (grant.transport == nullptr) co_return false;
    const uint64_t position = grant.transport->get_sent_position();
    grant.transport->send_probe();
    do {
      co_await sleep_for(1ms);
      if (grant.transport == nullptr || get_time() > deadline) co_return false;
    } while (grant.transport->query_acknowledged_position() <= position);
  }
  co_return true;
}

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

Task<Status> ExportedVolume::update_record(RecordEditor editor) {
  return run_on(services_.control_executor, commit_record(std::move(editor)));
}

Task<Status> ExportedVolume::commit_record(RecordEditor editor) {
  ECVOL_CO_RETURN_IF_ERROR(
      co_await services_.controller.update_volume_attributes(identity_, [&](VolumeInfo& info) -> Status {
        const std::lock_guard lock(mutex_);
        WriterRecord record = WriterRecord::load(info.attributes);
        const std::vector<std::string> previous_clients = record.fenced_clients;
        ECVOL_RETURN_IF_ERROR(editor(record));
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
  co_return Status();
}

Task<Status> ExportedVolume::acquire_write_access(std::shared_ptr<AccessGrant> grant) {
  bool is_superseded = false;
  {
    const std::lock_guard lock(mutex_);
    if (grant->may_write) co_return Status();
    is_superseded = grant->is_superseded;
    grant->is_acquiring = !is_superseded;
  }
  const Status status = co_await (is_superseded ? fence_if_duplicate(grant) : become_writer(grant));
  const std::lock_guard lock(mutex_);
  grant->is_acquiring = false;
  if (status.ok() && !grant->is_superseded && record_.writer == grant->client_name) {
    grant->may_write = grant->is_writer = true;
    co_return Status();
  }
  if (!status.ok() && status.code() != ErrorCode::kPermissionDenied) co_return status;
  const Status refusal = make_refusal(*grant);
  if (!std::exchange(grant->has_logged_refusal, true)) {
    record_event(EventSeverity::kWarning, "write_refused",
                 fmt::format("refusing the writes of {}: {}", grant->client.peer_address, get_message(refusal)));
  }
  co_return refusal;
}

Task<Status> ExportedVolume::become_writer(std::shared_ptr<AccessGrant> grant) {
  const std::string& name = grant->client_name;
  {
    const std::lock_guard lock(mutex_);
    if (record_.is_fenced(name)) co_return make_refusal(*grant);
  }
  std::string previous_name;
  ECVOL_CO_RETURN_IF_ERROR(co_await update_record([&](WriterRecord& record) -> Status {
    if (record.is_fenced(name) || grant->is_superseded) return make_refusal(*grant);
    previous_name = std::exchange(record.writer, name);
    if (!previous_name.empty() && previous_name != name) record.fence_client(previous_name);
    return {};
  }));
  // Older connections with this name may be the client's own abandoned ones, whose late writes must not depose it.
  std::shared_ptr<AccessGrant> same_name_writer;
  {
    const std::lock_guard lock(mutex_);
    if (previous_name.empty()) {
      record_event(EventSeverity::kInfo, "writer_changed", fmt::format("{} is the writer", name));
    } else if (previous_name != name) {
      record_event(EventSeverity::kInfo, "writer_changed",
                   fmt::format("{} is the writer, and {} is fenced", name, previous_name));
    }
    for (const std::shared_ptr<AccessGrant>& other : grants_) {
      if (other == grant || grant->is_superseded) break;
      if (other->client_name != name) continue;
      if (other->is_writer) same_name_writer = other;
      other->may_write = other->is_writer = false;
      other->is_superseded = true;
    }
  }
  co_return same_name_writer ? co_await fence_if_duplicate(same_name_writer) : Status();
}

// A superseded client with the writer's name could pass for the writer on a new connection. While one exists, that name
// is fenced, and only the writer's current connection writes.
Task<Status> ExportedVolume::fence_if_duplicate(std::shared_ptr<AccessGrant> grant) {
  const std::string& name = grant->client_name;
  {
    const std::lock_guard lock(mutex_);
    if (record_.writer != name || record_.is_fenced(name)) co_return Status();
  }
  if (!co_await probe_client(*grant)) co_return Status();
  co_return co_await update_record([&](WriterRecord& record) -> Status {
    if (std::ranges::count(grants_, grant) == 0) return {};
    grant->fence_release = AccessGrant::FenceRelease::kOnClose;
    record.fence_client(name);
    record_event(EventSeverity::kWarning, "duplicate_writer",
                 fmt::format("a second client named {} has become the writer; until the one at {} disconnects, neither "
                             "can write on a new connection",
                             name, grant->client.peer_address));
    return {};
  });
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
