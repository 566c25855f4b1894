#include "engine/membership/takeover.h"

#include <algorithm>

#include "base/archive.h"

namespace ecvol {
namespace {

constexpr uint64_t kLogPartSize = kMiB;

// A controller that has `dropped` some members may still commit checkpoints, on members that are out of sync, while it
// has lost more than p in all. Returns whether that is so, and a controller that sees `reachable` would have lost
// fewer.
bool can_end_outage(const Superblock& newest, BitMask reachable, BitMask dropped) {
  const Layout& layout = newest.layout;
  BitMask lost = layout.get_all_members() - reachable;
  for (const uint32_t member : layout.get_all_members()) {
    if (newest.checkpoint.slots[member].is_out_of_sync) lost.insert(member);
  }
  return lost.get_count() <= layout.parity_count && (lost | dropped).get_count() > layout.parity_count;
}

}  // namespace

Assembly assemble_set(const std::vector<const Superblock*>& superblocks) {
  std::map<Uuid, size_t> disk_counts;
  for (const Superblock* superblock : superblocks) {
    if (superblock != nullptr && superblock->has_checkpoint()) ++disk_counts[superblock->set_uuid];
  }
  Assembly assembly;
  if (disk_counts.empty()) return assembly;
  const Uuid set_uuid =
      std::ranges::max_element(disk_counts, {}, [](const auto& entry) { return entry.second; })->first;
  const auto is_in_set = [&](const Superblock* superblock) {
    return superblock != nullptr && superblock->set_uuid == set_uuid && superblock->has_checkpoint();
  };
  for (const Superblock* superblock : superblocks) {
    if (is_in_set(superblock) &&
        (assembly.newest == nullptr || superblock->checkpoint.id > assembly.newest->checkpoint.id)) {
      assembly.newest = superblock;
    }
  }
  const Checkpoint& checkpoint = assembly.newest->checkpoint;
  for (size_t index = 0; index < superblocks.size(); ++index) {
    if (!is_in_set(superblocks[index])) continue;
    const std::optional<uint32_t> slot = checkpoint.find_slot(superblocks[index]->disk_uuid);
    // A disk that is older than what it once confirmed counts toward no quorum (M2).
    if (slot && *slot < assembly.newest->layout.get_member_count() &&
        superblocks[index]->checkpoint.id >= checkpoint.slots[*slot].confirmed) {
      const auto [entry, is_new] = assembly.disk_by_member.emplace(*slot, index);
      if (superblocks[index]->write_count > superblocks[entry->second]->write_count) entry->second = index;
    }
  }
  return assembly;
}

Standby::Standby(const EngineOptions& options, DiskConnector& connector, std::vector<std::string> addresses,
                 StatusHandler status_handler)
    : options_(options),
      connector_(connector),
      addresses_(std::move(addresses)),
      status_handler_(std::move(status_handler)) {
  scope_.watch(observed_);
}

Task<std::optional<TakeoverResult>> Standby::wait_for_takeover() {
  for (const std::string& address : addresses_) watch_address(address);
  std::optional<TakeoverResult> takeover;
  while (!scope_.is_stopped()) {
    const uint64_t ticket = observed_.get_ticket();
    std::vector<std::string> addresses = evaluate_observations();
    if (addresses.empty()) {
      co_await observed_.wait(ticket, get_time() + options_.lease_duration / 16);
      continue;
    }
    Result<TakeoverResult> result = co_await take_over(std::move(addresses));
    if (result.ok()) {
      takeover = *std::move(result);
      break;
    }
    status_handler_(nullptr, {},
                    absl::IsPermissionDenied(result.status()) ? Condition::kWaitingForLease : Condition::kBlocked,
                    "takeover failed: " + get_message(result.status()));
    // The random delay separates standbys that preempted each other.
    co_await scope_.sleep_for(Duration(Executor::get_current().get_random() % options_.lease_duration.count()));
  }
  co_return takeover;
}

Task<> Standby::stop() {
  scope_.stop();
  return scope_.get_tasks().join();
}

void Standby::watch_address(const std::string& address) {
  if (observations_.emplace(address, Observation{}).second) scope_.get_tasks().spawn(observe_disk(address));
}

Task<> Standby::observe_disk(std::string address) {
  Observation& observation = observations_[address];
  const Duration period = options_.lease_duration / 16;
  do {
    Result<DiskHandle> disk = co_await DiskHandle::open_read_only(connector_, address, options_.absence_timeout);
    Status status = disk.status();
    while (status.ok() && !scope_.is_stopped()) {
      const TimePoint start_time = get_time();
      Result<Superblock> superblock = co_await disk->read_superblock();
      observation.is_slow = get_time() - start_time > options_.lease_duration / 4;
      status = superblock.status();
      if (!status.ok()) break;
      if (!observation.superblock || observation.superblock->write_count != superblock->write_count ||
          observation.superblock->disk_uuid != superblock->disk_uuid) {
        observation.change_time = get_time();
      }
      if (!observation.superblock) observation.first_read_time = observation.change_time;
      observation.superblock = *std::move(superblock);
      observation.read_time = get_time();
      if (!std::exchange(observation.is_probed, true)) observed_.notify_all();
      co_await scope_.sleep_for(period);
    }
    observation = {.is_probed = true, .error = status};
    observed_.notify_all();
  } while (co_await scope_.sleep_for(2 * period));
}

std::string Standby::describe_first_error(const std::vector<std::string>& addresses) const {
  Status first_error;
  for (const std::string& address : addresses) {
    const Status& error = observations_.at(address).error;
    if (absl::IsUnimplemented(error)) return "; " + get_message(error);
    first_error.Update(error);
  }
  return first_error.ok() ? "" : "; " + get_message(first_error);
}

std::vector<std::string> Standby::evaluate_observations() {
  std::vector<const Superblock*> superblocks;
  std::vector<std::string> addresses;
  for (const auto& [address, observation] : observations_) {
    superblocks.push_back(observation.superblock ? &*observation.superblock : nullptr);
    addresses.push_back(address);
  }
  const Assembly assembly = assemble_set(superblocks);
  if (assembly.newest != nullptr) {
    for (const MemberRecord& record : assembly.newest->checkpoint.slots) watch_address(record.address);
  }
  const bool is_probed = std::ranges::all_of(observations_, [](const auto& entry) { return entry.second.is_probed; });
  if (assembly.newest == nullptr) {
    if (is_probed) {
      status_handler_(nullptr, {}, Condition::kBlocked,
                      "no disk has a readable superblock" + describe_first_error(addresses));
    }
    return {};
  }

  const Layout& layout = assembly.newest->layout;
  const Checkpoint& checkpoint = assembly.newest->checkpoint;
  const auto is_advancing = [this](const Observation& observation) {
    return observation.change_time > observation.first_read_time &&
           observation.read_time - observation.change_time < options_.lease_duration / 3;
  };
  BitMask reachable;
  BitMask dropped;  // The controller wrote them in its term, and no longer does.
  uint32_t silent_count = 0;
  uint32_t advancing_count = 0;
  for (const auto& [member, index] : assembly.disk_by_member) {
    reachable.insert(member);
    const Observation& observation = observations_[addresses[index]];
    const Checkpoint& own = observation.superblock->checkpoint;
    const Duration silence = observation.read_time - observation.change_time;
    if (is_advancing(observation)) ++advancing_count;
    // A promise beyond the checkpoint's term shows a controller that is taking over.
    const bool is_given_up =
        observation.superblock->promised_term == own.id.term && own.id.term == checkpoint.id.term &&
        (own.is_stopped || (!own.can_serve && get_time() - observation.first_read_time >= options_.lease_duration));
    const bool is_silent = silence >= std::max(options_.lease_duration, Duration(checkpoint.lease_nanoseconds));
    if (is_given_up || is_silent) ++silent_count;
    if (is_silent && own.id.term == checkpoint.id.term) dropped.insert(member);
  }
  // The disks are read at different times, so under frequent checkpoints a current one can look like an older copy.
  // That delays no takeover, and the status counts such a disk while it is being written.
  BitMask live = reachable;
  bool is_settled = is_probed;
  for (const auto& [address, observation] : observations_) {
    const auto slot = observation.superblock ? checkpoint.find_slot(observation.superblock->disk_uuid) : std::nullopt;
    if (!slot || *slot >= layout.get_member_count()) continue;
    if (is_advancing(observation)) live.insert(*slot);
    // One read does not show whether the disk is being written.
    if (!live.contains(*slot) && observation.read_time - observation.first_read_time < options_.lease_duration / 3)
      is_settled = false;
  }
  const std::string lease_reason = fmt::format("the controller of term {} holds the lease", checkpoint.id.term);
  if (reachable.get_count() < layout.data_count) {
    if (live.get_count() >= layout.data_count) {
      status_handler_(assembly.newest, live, Condition::kOtherControllerActive, lease_reason);
    } else if (is_settled) {
      std::vector<std::string> missing_addresses;
      for (const uint32_t member : layout.get_all_members() - reachable)
        missing_addresses.push_back(checkpoint.slots[member].address);
      status_handler_(
          assembly.newest, reachable, Condition::kBlocked,
          fmt::format("{} of {} members are reachable and current, and {} are needed{}", reachable.get_count(),
                      layout.get_member_count(), layout.data_count, describe_first_error(missing_addresses)));
    }
    return {};
  }
  // With more than p silent members, no checkpoint is reaching k.
  if (silent_count <= layout.parity_count && !can_end_outage(*assembly.newest, live, dropped)) {
    status_handler_(assembly.newest, live,
                    advancing_count >= layout.data_count - layout.parity_count ? Condition::kOtherControllerActive
                                                                               : Condition::kWaitingForLease,
                    lease_reason);
    return {};
  }
  // The newest checkpoint may be on any disk that answers, so a disk is left out only after its probe failed.
  if (!is_probed) return {};
  return choose_disks(assembly, addresses);
}

// A takeover that waited for a slow disk at each step would look like silence to the other standbys, which preempt it.
// A preempted standby's promise on an offline disk would depose the winner when that disk is brought online.
std::vector<std::string> Standby::choose_disks(const Assembly& assembly, const std::vector<std::string>& addresses) {
  std::vector<std::string> preferred_addresses;
  std::vector<std::string> all_addresses;
  bool has_newest = false;
  observed_members_ = slow_members_ = {};
  for (const auto& [member, index] : assembly.disk_by_member) {
    const Observation& observation = observations_[addresses[index]];
    observed_members_.insert(member);
    all_addresses.push_back(addresses[index]);
    // The read that is in flight may be the first slow one.
    if (observation.is_slow || get_time() - observation.read_time > options_.lease_duration / 2)
      slow_members_.insert(member);
    if (slow_members_.contains(member) || assembly.newest->checkpoint.slots[member].is_offline) continue;
    preferred_addresses.push_back(addresses[index]);
    has_newest |= observation.superblock->checkpoint.id == assembly.newest->checkpoint.id;
  }
  if (has_newest && preferred_addresses.size() >= assembly.newest->layout.data_count) return preferred_addresses;
  slow_members_ = {};
  return all_addresses;
}

Task<Standby::Candidate> Standby::reserve_disk(std::string address) {
  const Observation observation = observations_[address];
  Candidate candidate;
  Result<DiskHandle> disk = co_await DiskHandle::reserve(connector_, address, options_.absence_timeout);
  candidate.error = disk.status();
  if (!disk.ok()) co_return candidate;
  Result<Superblock> superblock = co_await disk->read_superblock();
  candidate.error = superblock.status();
  if (!superblock.ok()) co_return candidate;
  const bool is_unchanged = observation.superblock && observation.superblock->disk_uuid == superblock->disk_uuid &&
                            observation.superblock->write_count == superblock->write_count;
  candidate.change_time = is_unchanged ? observation.change_time : get_time();
  candidate.disk = *std::move(disk);
  candidate.superblock = *std::move(superblock);
  co_return candidate;
}

Task<Result<TakeoverResult>> Standby::take_over(std::vector<std::string> addresses) {
  std::vector<Task<Candidate>> reservations;
  reservations.reserve(addresses.size());
  for (const std::string& address : addresses) reservations.push_back(reserve_disk(address));
  std::vector<Candidate> candidates = co_await run_all(std::move(reservations));
  std::vector<const Superblock*> superblocks;
  Status error = make_error(ErrorCode::kUnavailable, "too few members could be reserved");
  for (const Candidate& candidate : candidates) {
    superblocks.push_back(candidate.superblock ? &*candidate.superblock : nullptr);
    if (!candidate.error.ok()) error = candidate.error;
  }
  const Assembly assembly = assemble_set(superblocks);
  if (assembly.newest == nullptr || assembly.disk_by_member.size() < assembly.newest->layout.data_count)
    co_return error;

  TakeoverResult result{.newest = *assembly.newest,
                        .observed_members = observed_members_,
                        .slow_members = slow_members_,
                        .old_lease_end_time = get_time()};
  for (const auto& [member, index] : assembly.disk_by_member) {
    const Superblock& superblock = *candidates[index].superblock;
    result.term = std::max(result.term, superblock.promised_term + 1);
    // The old lease rests on a checkpoint that one of these disks confirmed, before it was last seen to change.
    if (!superblock.checkpoint.is_stopped) {
      result.old_lease_end_time = std::max(
          result.old_lease_end_time, candidates[index].change_time + Duration(superblock.checkpoint.lease_nanoseconds));
    }
  }
  ECVOL_CO_RETURN_IF_ERROR(co_await load_state_log(candidates, assembly, result));
  ECVOL_CO_RETURN_IF_ERROR(co_await write_promises(candidates, assembly, result.term));

  for (const auto& [member, index] : assembly.disk_by_member) {
    result.newest.checkpoint.move_slot(member, addresses[index]);
    result.reservations.push_back(*std::move(candidates[index].disk));
  }
  for (const auto& [address, observation] : observations_) result.addresses.push_back(address);
  co_return result;
}

Task<Status> Standby::write_promises(std::vector<Candidate>& candidates, const Assembly& assembly, uint64_t term) {
  std::vector<Task<Status>> promises;
  promises.reserve(assembly.disk_by_member.size());
  for (const auto& [member, index] : assembly.disk_by_member) {
    promises.push_back(candidates[index].disk->write_promise(*candidates[index].superblock, term));
  }
  uint32_t promise_count = 0;
  Status error;
  for (const Status& status : co_await run_all(std::move(promises))) {
    if (status.ok()) ++promise_count;
    if (!status.ok()) error = status;
  }
  co_return promise_count < assembly.newest->layout.data_count ? error : Status{};
}

// Reading a long log can outlast the lease, and two standbys would then preempt each other without end. So the promise
// is written between its parts, five times in a lease.
Task<Status> Standby::load_state_log(std::vector<Candidate>& candidates, const Assembly& assembly,
                                     TakeoverResult& result) const {
  Checkpoint& checkpoint = result.newest.checkpoint;
  const AlignedBuffer buffer(round_up(checkpoint.state_log_length, kBlockSize));
  const Bytes log = buffer.get_bytes().first(checkpoint.state_log_length);
  TimePoint heartbeat_time = get_time();
  for (Candidate& candidate : candidates) {
    if (!candidate.superblock || candidate.superblock->set_uuid != result.newest.set_uuid) continue;
    const uint64_t offset =
        result.newest.layout.get_state_log_offset(candidate.superblock->uses_second_log_half ? 1 : 0);
    Status status;
    for (uint64_t start = 0; start < buffer.size() && status.ok(); start += kLogPartSize) {
      if (start != 0 && get_time() >= heartbeat_time + options_.lease_duration / 5) {
        ECVOL_CO_RETURN_IF_ERROR(co_await write_promises(candidates, assembly, result.term));
        heartbeat_time = get_time();
      }
      status = co_await candidate.disk->read_bytes(
          offset + start, buffer.get_bytes().subspan(start, std::min(kLogPartSize, buffer.size() - start)));
    }
    if (!status.ok() && !absl::IsDataLoss(status)) co_return status;
    if (status.ok() && compute_crc32c(log) == checkpoint.state_log_crc) {
      result.state_log.assign(log.begin(), log.end());
      co_return Status{};
    }
  }
  if (checkpoint.has_bad_blocks) {
    co_return make_error(ErrorCode::kDataLoss, "no reachable member has a readable copy of the bad-block list");
  }
  // Without the dirty rows, every disk that may have some is rebuilt in full.
  for (MemberRecord& record : checkpoint.slots) {
    if (record.is_out_of_sync) record.cursor = 0;
  }
  co_return Status{};
}

}  // namespace ecvol
