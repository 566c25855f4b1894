// The direct clients that have opened an ExportedVolume by its name alone (V6).
#include "daemon/exported_volume.h"
#include "engine/volume/name_holders.h"

namespace ecvol {
namespace {

// For retries, and for changes of the set's state.
constexpr Duration kPollInterval = 50ms;
// The NBD handshake has timed out by then.
constexpr Duration kNameHolderTimeout = 10s;

}  // namespace

// A set that cannot commit may still answer reads. In an outage it admits only the holders that are stored already,
// because a crash would lose a new entry.
Task<Status> ExportedVolume::hold_name(std::shared_ptr<AccessGrant> grant, std::string name,
                                       std::shared_ptr<Volume> handle) {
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
    if (services_.controller.get_status().state == SetState::kUnavailable)
      co_return is_stored ? Status() : make_name_error("the set is unavailable");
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

Task<Status> ExportedVolume::readmit_client(std::string client_name) {
  const auto is_selected = [&](const std::string& name) { return client_name.empty() || name == client_name; };
  co_return co_await services_.controller.update_volume_attributes(identity_, [&](VolumeInfo& info) {
    if (std::erase_if(info.former_name_holders, is_selected) != 0 || client_name.empty()) return Status();
    const std::lock_guard lock(mutex_);
    if (std::ranges::count(list_name_holders(info.attributes), client_name) == 0 ||
        std::ranges::count(grants_, client_name, &AccessGrant::client_name) != 0) {
      return make_error(ErrorCode::kNotFound,
                        "client '{:.200}' of volume '{}' is neither a former nor a disconnected holder of its name",
                        client_name, info.name);
    }
    set_name_holder(info.attributes, client_name, /*is_holder=*/false);
    return Status();
  });
}

}  // namespace ecvol
