#include "engine/takeover/disk_observer.h"

#include <algorithm>

namespace ecvol {

DiskObserver::DiskObserver(const EngineOptions& options, DiskConnector& connector, Scope& scope)
    : options_(options), connector_(connector), scope_(scope) {
  scope_.watch(probed);
  scope_.watch(steadiness_changed_);
}

const Observation& DiskObserver::observe_address(const std::string& address) {
  const auto [entry, is_new] = observations_.try_emplace(address);
  if (is_new && address.empty()) {
    entry->second.is_probed = true;
  } else if (is_new) {
    scope_.get_tasks().spawn(poll_disk(address));
  }
  return entry->second;
}

bool DiskObserver::has_probed_all() const {
  return std::ranges::all_of(observations_, [](const auto& entry) { return entry.second.is_probed; });
}

void DiskObserver::set_steady(bool is_steady) {
  if (std::exchange(is_steady_, is_steady) != is_steady) steadiness_changed_.notify_all();
}

// All disks are read at the same time. Otherwise some would look like older copies of those that are read later.
Task<> DiskObserver::wait_for_next_poll() {
  const bool was_steady = is_steady_;
  const Duration interval = was_steady ? timeouts_.relaxed_poll_interval : timeouts_.standby_poll_interval;
  const TimePoint now = get_time();
  co_await scope_.wait_until(
      steadiness_changed_, [&] { return was_steady && !is_steady_; },
      now + interval - now.time_since_epoch() % interval);
}

Task<> DiskObserver::poll_disk(std::string address) {
  Observation& observation = observations_[address];
  const Duration period = timeouts_.standby_poll_interval;
  do {
    Result<DiskHandle> disk = co_await DiskHandle::open_read_only(connector_, address, options_.absence_timeout);
    Status status = disk.status();
    if (status.ok()) observation.device_path = connector_.resolve_path(address);
    if (status.ok() && options_.is_light_standby) disk->skip_slot_padding();
    while (status.ok() && !scope_.is_stopped()) {
      const TimePoint start_time = get_time();
      Result<Superblock> superblock = co_await disk->read_superblock();
      observation.read_duration = get_time() - start_time;
      observation.is_slow = observation.read_duration > timeouts_.slow_probe_duration;
      status = superblock.status();
      if (!status.ok()) break;
      const std::optional<Superblock>& previous = observation.superblock;
      if (!previous || previous->disk_uuid != superblock->disk_uuid) {
        observation.first_read_time = observation.change_time = get_time();
      } else if (previous->write_count != superblock->write_count) {
        const Duration lease_duration =
            std::max(options_.lease_duration, Duration(superblock->checkpoint.lease_nanoseconds));
        if (get_time() - observation.change_time >= lease_duration) observation.steady_change_count = 0;
        ++observation.steady_change_count;
        observation.change_time = get_time();
        observation.is_repeated = previous->checkpoint.id == superblock->checkpoint.id;
      }
      observation.superblock = *std::move(superblock);
      observation.may_hide_newer_superblock = disk->may_hide_newer_superblock();
      observation.serial_number = disk->get_drive_identity().serial_number;
      observation.read_time = get_time();
      if (!std::exchange(observation.is_probed, true)) probed.notify_all();
      if (options_.is_light_standby) {
        co_await wait_for_next_poll();
      } else {
        co_await scope_.sleep_for(period);
      }
    }
    observation = {.is_probed = true, .error = status};
    probed.notify_all();
  } while (co_await scope_.sleep_for(2 * period));
}

}  // namespace ecvol
