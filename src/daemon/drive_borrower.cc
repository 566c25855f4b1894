#include "daemon/drive_borrower.h"

#include <future>

#include "admin/health.h"
#include "base/task_group.h"
#include "engine/checkpoint/disk_handle.h"

namespace ecvol {
namespace {

constexpr Duration kSetQueryTimeout = 1s;
// A search probes every drive of the pod.
constexpr int kShortageIntervalFactor = 10;

enum class DriveState : uint8_t {
  kSilent,
  kUsed,
  kBlank,
  kClaimed,  // By this set, and not as a member. An interrupted claim leaves that, and no other set takes the drive.
};

Task<DriveState> probe_drive(DiskConnector& connector, std::string address, std::string set_uuid, Duration timeout) {
  Result<DiskHandle> disk = co_await DiskHandle::open_read_only(connector, std::move(address), timeout);
  if (!disk.ok()) co_return DriveState::kSilent;
  if (set_uuid.empty()) co_return DriveState::kUsed;
  if (const Result<Superblock> superblock = co_await disk->read_superblock(); superblock.ok()) {
    const bool is_claimed = superblock->set_uuid.to_string() == set_uuid && !superblock->has_checkpoint();
    co_return is_claimed ? DriveState::kClaimed : DriveState::kUsed;
  }
  co_return (co_await disk->check_blank(Uuid())).ok() ? DriveState::kBlank : DriveState::kUsed;
}

// With an empty `set_uuid` it reads nothing, and every drive that answers is kUsed.
std::vector<DriveState> probe_drives(const BorrowerDependencies& dependencies, const std::vector<PodDrive>& drives,
                                     const std::string& set_uuid, Duration timeout) {
  std::vector<Task<DriveState>> probes;
  probes.reserve(drives.size());
  for (const PodDrive& drive : drives)
    probes.push_back(probe_drive(dependencies.connector, drive.address, set_uuid, timeout));
  return start_with_future(dependencies.executor, run_all(std::move(probes))).get();
}

// A set claims a blank drive at its member's address by itself.
std::set<std::string> list_known_addresses(const std::vector<SetStatus>& sets) {
  std::set<std::string> addresses;
  for (const SetStatus& set : sets) {
    addresses.insert(set.spare_addresses.begin(), set.spare_addresses.end());
    for (const MemberStatus& member : set.members) addresses.insert({member.address, member.incoming_address});
  }
  return addresses;
}

}  // namespace

DriveBorrower::DriveBorrower(BorrowerDependencies dependencies, const EngineOptions& engine_options)
    : dependencies_(std::move(dependencies)),
      drive_timeout_(engine_options.spare_timeout),
      probe_timeout_(engine_options.absence_timeout),
      thread_(std::bind_front(&DriveBorrower::watch_members, this)) {}

void DriveBorrower::watch_members(const std::stop_token& stop_token) {
  const Duration interval = std::clamp<Duration>(drive_timeout_ / 4, 50ms, 1s);
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopped;
  TimePoint check_time = std::chrono::steady_clock::now();
  for (Duration delay = interval;
       !stopped.wait_for(lock, stop_token, delay, [&] { return stop_token.stop_requested(); });) {
    const TimePoint now = std::chrono::steady_clock::now();
    // A pause of this process says nothing about the other servers.
    const Duration elapsed = std::min(now - std::exchange(check_time, now), delay + 2 * probe_timeout_);
    delay = check_members(elapsed) ? interval : kShortageIntervalFactor * interval;
  }
}

bool DriveBorrower::check_members(Duration elapsed) {
  const SetStatus status = dependencies_.controller.get_status();
  if (std::exchange(term_, status.term) != status.term) watches_.clear();
  if (!is_owner(status) || (status.state == SetState::kHealthy && watches_.empty() && status.spares.empty()))
    return true;
  options_ = dependencies_.get_options();
  drives_.clear();
  for (const std::string& text : options_.drives) drives_.push_back(*parse_pod_drive(text));
  const std::vector<uint32_t> members = drives_.empty() ? std::vector<uint32_t>() : list_due_members(status, elapsed);
  if (return_spares(status, members)) return true;
  const bool has_progress = members.empty() || borrow_drive(status, members);
  if (members.empty() || !has_progress) failed_addresses_.clear();
  return has_progress;
}

std::vector<uint32_t> DriveBorrower::list_due_members(const SetStatus& status, Duration elapsed) {
  std::vector<uint32_t> members;
  for (const MemberStatus& member : status.members) {
    const bool is_watched = member.state != MemberState::kInSync && !member.is_offline;
    std::erase_if(watches_, [&](const auto& entry) {
      return entry.first == member.index && (!is_watched || entry.second.disk_uuid != member.disk_uuid);
    });
    if (!is_watched) continue;
    const auto [entry, is_new] = watches_.try_emplace(member.index, member.disk_uuid,
                                                      ServerSilenceTimer(drive_timeout_, options_.server_timeout));
    MemberWatch& watch = entry->second;
    watch.timer.record_probe(member.is_reachable || probe_server(member), is_new ? Duration::zero() : elapsed);
    if (!member.needs_spare || (status.tolerated_failure_count > 0 && !watch.timer.is_expired())) continue;
    watch.wait_duration += elapsed;
    members.push_back(member.index);
  }
  return members;
}

// The rule uses only the status, so it also covers a spare that an earlier controller has borrowed.
bool DriveBorrower::return_spares(const SetStatus& status, const std::vector<uint32_t>& due_members) {
  // An operator may have added the spare for the copy of a failing member.
  const bool may_be_copied = std::ranges::any_of(status.members, [](const MemberStatus& member) {
    return member.is_reachable && !member.failure_symptom.empty();
  });
  bool has_needed_spare = false;
  for (const SpareStatus& spare : status.spares) {
    const PodDrive drive{find_drive_server(drives_, spare.address), spare.address};
    if (drive.server.empty()) continue;
    const bool is_needed = spare.is_usable && std::ranges::any_of(due_members, [&](uint32_t member) {
                             return assign_blank_drive(drives_, {drive}, {status}, member).has_value();
                           });
    has_needed_spare |= is_needed;
    if (is_needed || (spare.is_usable && may_be_copied)) continue;
    if (!start_with_future(dependencies_.executor, dependencies_.controller.remove_spare(spare.address)).get().ok())
      continue;
    dependencies_.event_log.record_event(
        {EventSeverity::kInfo, "drive_returned",
         fmt::format("no member needs the spare {}, so it is returned to the pod", spare.address)});
    failed_addresses_.insert(spare.address);
  }
  return has_needed_spare;
}

// A member that is on none of the pod's drives counts as a dead drive.
bool DriveBorrower::probe_server(const MemberStatus& member) const {
  const std::string server = find_drive_server(drives_, member.address);
  std::vector<PodDrive> drives = drives_;
  std::erase_if(drives, [&](const PodDrive& drive) { return drive.server != server; });
  return drives.empty() ||
         std::ranges::count(probe_drives(dependencies_, drives, "", probe_timeout_), DriveState::kUsed) != 0;
}

// The first status is `own_status`. A set that does not answer is left out.
std::vector<SetStatus> DriveBorrower::query_sets(const SetStatus& own_status) const {
  std::vector<std::future<Result<SetStatus>>> answers;
  answers.reserve(options_.controllers.size());
  for (const std::string& address : options_.controllers) {
    answers.push_back(std::async(std::launch::async | std::launch::deferred, [&address] {
      return AdminClient("http://" + address, kSetQueryTimeout).get_status();
    }));
  }
  std::vector<SetStatus> sets = {own_status};
  for (auto& answer : answers) {
    Result<SetStatus> status = answer.get();
    if (status.ok() && is_owner(*status) && std::ranges::count(sets, status->set_uuid, &SetStatus::set_uuid) == 0)
      sets.push_back(*std::move(status));
  }
  return sets;
}

bool DriveBorrower::borrow_drive(const SetStatus& status, const std::vector<uint32_t>& members) {
  const std::vector<SetStatus> sets = query_sets(status);
  const std::set<std::string> known_addresses = list_known_addresses(sets);
  std::vector<PodDrive> drives = drives_;
  std::erase_if(drives, [&](const PodDrive& drive) { return known_addresses.contains(drive.address); });
  const std::vector<DriveState> states = probe_drives(dependencies_, drives, status.set_uuid, probe_timeout_);
  std::map<DriveState, std::vector<PodDrive>> drives_by_state;
  for (size_t index = 0; index < drives.size(); ++index) {
    if (!failed_addresses_.contains(drives[index].address)) drives_by_state[states[index]].push_back(drives[index]);
  }
  const std::vector<PodDrive>& blank_drives = drives_by_state[DriveState::kBlank];
  for (const uint32_t member : members) {
    // Another set may never take the drive that is assigned to it, for example because that is too small.
    const bool defers_to_others = watches_.at(member).wait_duration < options_.server_timeout + 2 * drive_timeout_;
    std::optional<PodDrive> drive =
        assign_blank_drive(drives_, drives_by_state[DriveState::kClaimed], {status}, member);
    const bool was_claimed = drive.has_value();
    if (!drive)
      drive = assign_blank_drive(drives_, blank_drives, defers_to_others ? sets : std::vector{status}, member);
    if (!drive) {
      report_shortage(member, blank_drives.size());
      continue;
    }
    Task<Status> addition = dependencies_.controller.add_spare(drive->address, /*force=*/false, member);
    const Status result = start_with_future(dependencies_.executor, std::move(addition)).get();
    // After a collision with another set's claim, the drive may have this set's superblock.
    if (!result.ok() && (was_claimed || probe_drives(dependencies_, {*drive}, status.set_uuid, probe_timeout_)[0] !=
                                            DriveState::kClaimed))
      failed_addresses_.insert(drive->address);
    dependencies_.event_log.record_event(
        result.ok() ? Event{EventSeverity::kInfo, "drive_borrowed",
                            fmt::format("the pod's drive {} is a spare for member {}", drive->address, member)}
                    : Event{EventSeverity::kWarning, "spare_failed",
                            fmt::format("cannot borrow {}: {}", drive->address, get_message(result))});
    return true;
  }
  return false;
}

void DriveBorrower::report_shortage(uint32_t member, size_t blank_drive_count) {
  if (std::exchange(watches_.at(member).is_shortage_reported, true)) return;
  dependencies_.event_log.record_event(
      {EventSeverity::kCritical, "no_blank_drive",
       fmt::format("member {} waits for a drive; the pod has {}{}", member,
                   format_count(blank_drive_count, "blank drive"),
                   blank_drive_count == 0
                       ? ""
                       : ", but other sets come first, or their servers have too many members of this set")});
}

}  // namespace ecvol
