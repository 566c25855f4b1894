// Applies the decisions of snapshot_space.h: reserves space for undo logs, allocates their extents, and lets snapshots
// expire.
#include <algorithm>

#include "base/units.h"
#include "engine/catalog/catalog.h"
#include "engine/catalog/volume_name.h"

namespace ecvol {

void Catalog::update_snapshot_reservation(Entry& entry) {
  uint64_t count = count_reserved_extents(layout_, entry.volume, entry.logs);
  if (entry.next_volume) count = std::max(count, count_reserved_extents(layout_, *entry.next_volume, entry.logs));
  reserved_extent_count_ += count - entry.snapshot_reservation;
  totals_.snapshot_space_bytes += (count - entry.snapshot_reservation) * layout_.get_extent_size();
  entry.snapshot_reservation = count;
}

uint64_t Catalog::count_added_extents(std::span<const VolumeEntry> volumes) const {
  uint64_t added_count = 0;
  for (const VolumeEntry& volume : volumes) {
    const Entry& entry = entries_.at(volume.id);
    added_count += std::max(count_reserved_extents(layout_, volume, entry.logs), entry.snapshot_reservation) -
                   entry.snapshot_reservation;
  }
  return added_count;
}

Status Catalog::check_snapshot_space(uint64_t extent_count, std::string_view subject) const {
  if (extent_count <= count_extents_for_logs()) return {};
  return make_error(ErrorCode::kResourceExhausted,
                    "no space for {}: it needs {} more, and {} are free; delete snapshots or volumes, or let "
                    "snapshots other than backups expire with `ecvol volume set NAME --snapshot-reserve SIZE`",
                    subject, format_size(extent_count * layout_.get_extent_size()),
                    format_size(count_extents_for_logs() * layout_.get_extent_size()));
}

void Catalog::start_entry_change(VolumeEntry volume) {
  Entry& entry = entries_.at(volume.id);
  entry.next_volume = std::move(volume);
  update_snapshot_reservation(entry);
}

void Catalog::finish_entry_change(Entry& entry) {
  ECVOL_CHECK(entry.next_volume.has_value(), entry.volume.id);
  entry.volume = *std::exchange(entry.next_volume, std::nullopt);
  update_snapshot_reservation(entry);
}

void Catalog::set_data_extent_count(Entry& entry, std::optional<uint32_t> count) {
  entry.volume.data_extent_count = count;
  if (entry.next_volume) entry.next_volume->data_extent_count = count;
  update_snapshot_reservation(entry);
}

uint32_t Catalog::count_data_extents(const Entry& entry) const {
  const auto source = entries_.find(entry.volume.template_id);
  const uint64_t shared_count = source != entries_.end() ? source->second.allocated_extent_count : 0;
  return std::min(count_extents(entry.volume.size), entry.allocated_extent_count + shared_count);
}

// The sizes of volumes precede it, because their writes must not fail.
void Catalog::revoke_excess_reservation(Entry& entry) {
  if (reserved_extent_count_ <= count_usable_extents()) return;
  entry.logs.granted_data_extent_count.reset();
  set_data_extent_count(entry, std::nullopt);
}

void Catalog::grant_growth_reservations() {
  for (auto& [id, entry] : entries_) {
    UndoLogUsage& logs = entry.logs;
    if (totals_.is_damaged || entry.next_volume || creating_volume_ids_.contains(id) ||
        !lacks_growth_reservation(entry.volume, logs)) {
      continue;
    }
    // Each block that has had data at the cut is in an allocated extent, or has a copy in the log.
    logs.granted_data_extent_count = count_data_extents(entry) + logs.count_extents(logs.open_log_id);
    if (count_added_extents({&entry.volume, 1}) > count_extents_for_logs()) logs.granted_data_extent_count.reset();
    update_snapshot_reservation(entry);
  }
}

// Tenants have written since add_pending_snapshots(), so its check is repeated. Changes nothing after an error.
Status Catalog::open_new_logs(const std::vector<Cut>& cuts) {
  struct Opening {
    Entry* entry = nullptr;
    uint32_t log_id = 0;
    std::optional<uint32_t> data_extent_count;
  };
  std::vector<Opening> openings;
  uint64_t old_count = 0;
  uint64_t new_count = 0;
  for (const Cut& cut : cuts) {
    Entry* const entry = find_log_entry(cut.log_id);
    if (entry == nullptr) continue;
    VolumeEntry volume = entry->volume;
    if (volume.data_extent_count) volume.data_extent_count = count_data_extents(*entry);
    const UndoLogUsage logs{.extents_by_log = entry->logs.extents_by_log, .open_log_id = cut.log_id};
    old_count += entry->snapshot_reservation;
    new_count += count_reserved_extents(layout_, volume, logs);
    openings.push_back({entry, cut.log_id, volume.data_extent_count});
  }
  const uint64_t excess_count = reserved_extent_count_ - std::min(reserved_extent_count_, count_usable_extents());
  ECVOL_RETURN_IF_ERROR(
      check_snapshot_space(std::max(new_count + excess_count, old_count) - old_count, "the snapshot"));
  for (const auto& [entry, log_id, data_extent_count] : openings) {
    entry->logs = {.extents_by_log = std::move(entry->logs.extents_by_log), .open_log_id = log_id};
    set_data_extent_count(*entry, data_extent_count);
  }
  return {};
}

// Extents that wait for a member are left out, because the volumes' reservations may need all the others.
uint64_t Catalog::count_extents_for_logs() const {
  return count_unreserved_extents() - std::min(count_unreserved_extents(), blocked_extent_count_);
}

Task<Result<uint32_t>> Catalog::allocate_log_extent(uint32_t log_id, bool may_expire) {
  Entry* entry = nullptr;
  while (true) {
    const uint64_t ticket = changed_.get_ticket();
    if (context_.scope.is_stopped() || services_.is_closed) co_return absl::AbortedError("the controller is stopping");
    entry = find_log_entry(log_id);
    if (entry == nullptr) co_return absl::ResourceExhaustedError("the snapshot has expired, because the set is full");
    LogAllocation allocation = may_expire ? LogAllocation::kWrite : LogAllocation::kPrefetch;
    if (log_id != entry->logs.open_log_id)
      allocation = log_id > entry->logs.open_log_id ? LogAllocation::kCut : LogAllocation::kMerge;
    const ExtentSource source = choose_extent_source(layout_, entry->volume, entry->logs, allocation);
    const bool has_space =
        source == ExtentSource::kReservation || (source == ExtentSource::kFreeSpace && count_extents_for_logs() != 0);
    if (has_space && !free_extents_.empty()) break;
    const Entry* const victim = !has_space && allocation == LogAllocation::kWrite ? choose_victim(*entry) : nullptr;
    if (has_space ? freeing_extent_count_ == blocked_extent_count_
                  : victim == nullptr && !(is_changing_ && allocation == LogAllocation::kWrite))
      co_return absl::ResourceExhaustedError("no extent is free for the snapshot's undo log");
    if (has_space || is_changing_) {
      co_await changed_.wait(ticket);
    } else {
      co_await expire_snapshot(*victim);
    }
  }
  const uint32_t extent = free_extents_.extract(free_extents_.begin()).value();
  std::vector<uint32_t>& extents = entry->logs.extents_by_log.at(log_id);
  const ExtentOwner owner{log_id, static_cast<uint32_t>(extents.size())};
  extents.push_back(extent);
  totals_.snapshot_bytes += layout_.get_extent_size();
  update_snapshot_reservation(*entry);
  update_free_bytes();
  if (!co_await rewrite_rows(commit_allocation(extent, owner))) co_return context_.make_wait_error("the catalog");
  co_return extent;
}

const Catalog::Entry* Catalog::choose_victim(const Entry& requester) const {
  const auto get_rank = [&](const auto& item) {
    return get_expiry_rank(item.second.volume, item.second.logs, &item.second == &requester);
  };
  const auto victim = std::ranges::max_element(entries_, {}, get_rank);
  return get_rank(*victim) ? &victim->second : nullptr;
}

Task<> Catalog::expire_snapshot(const Entry& entry) {
  const std::optional<uint32_t> reserve_count = entry.volume.snapshot_reserve_extent_count;
  const std::string cause =
      fmt::format("the set is full, and the volume's snapshots take {} with {}",
                  format_size(entry.logs.count_extents() * layout_.get_extent_size()),
                  reserve_count ? "a reserve of " + format_size(*reserve_count * layout_.get_extent_size())
                                : "no space reserved for this one");
  std::vector<VolumeEntry> volumes = {entry.volume};
  const std::string name = entry.volume.name + "/";
  const SnapshotEntry snapshot = volumes.front().snapshots.expire_first_log();
  if (!(co_await change_snapshot_lists(std::move(volumes))).ok() || !snapshot.is_listed()) co_return;
  context_.emit_event(EventSeverity::kWarning, "snapshot_expired", "snapshot {} has expired, because {}",
                      quote_name(name + snapshot.name), cause);
}

// The largest count fits no set.
std::optional<uint32_t> Catalog::count_reserve_extents(std::optional<uint64_t> size) const {
  if (!size) return std::nullopt;
  return count_extents(std::min(*size, layout_.extent_count * layout_.get_extent_size()));
}

Status Catalog::check_reserve_space(uint64_t extent_count, uint64_t reserve_count) const {
  if (extent_count <= count_extents_for_logs()) return {};
  return make_error(ErrorCode::kResourceExhausted, "no space for a snapshot reserve of {}{}: {} are free",
                    format_size(reserve_count * layout_.get_extent_size()),
                    reserve_count == layout_.extent_count ? " or more" : "",
                    format_size(count_extents_for_logs() * layout_.get_extent_size()));
}

Task<Status> Catalog::set_snapshot_reserve(std::string name, std::optional<uint64_t> size) {
  const TimePoint deadline = context_.get_io_deadline();
  do {
    ECVOL_CO_RETURN_IF_ERROR(co_await wait_for_change(name, 0, deadline));
    Result<std::vector<VolumeEntry>> volumes = copy_volume_entries({name});
    if (!volumes.ok()) co_return volumes.status();
    VolumeEntry& volume = volumes->front();
    const std::optional<uint32_t> extent_count = count_reserve_extents(size);
    if (std::exchange(volume.snapshot_reserve_extent_count, extent_count) == extent_count) co_return Status{};
    if (extent_count) ECVOL_CO_RETURN_IF_ERROR(check_reserve_space(count_added_extents(*volumes), *extent_count));
    ECVOL_CO_RETURN_IF_ERROR(check_entry_change(volume));
    if (has_snapshots_flag_)
      co_return co_await apply_checked_change(change_snapshot_lists(*std::move(volumes)), deadline);
  } while ((co_await commit_snapshots_flag(deadline)).ok());
  co_return context_.make_wait_error("a checkpoint");
}

Task<Result<uint64_t>> Catalog::reserve_send_space(std::string name, std::optional<uint64_t> saved_block_count) {
  const TimePoint deadline = context_.get_io_deadline();
  Result<Entry*> entry = find_entry(name);
  if (!entry.ok()) co_return entry.status();
  const std::shared_ptr<VolumeState> state = (*entry)->state;
  const uint32_t log_id = (*entry)->logs.open_log_id;
  const uint64_t block_count = std::min(saved_block_count.value_or(0), state->get_size() / kBlockSize);
  const Result<uint64_t> log_extent_count =
      log_id == 0 ? 0 : (*entry)->logs.count_extents(log_id) + count_undo_extents(layout_, block_count);
  if (!log_extent_count.ok()) co_return log_extent_count.status();
  ECVOL_CO_RETURN_IF_ERROR(co_await wait_for_change(name, 0, deadline));
  entry = find_entry(name);
  if (!entry.ok()) co_return entry.status();
  const UndoLogUsage& logs = (*entry)->logs;
  if ((*entry)->state != state || logs.open_log_id != log_id)
    co_return make_error(ErrorCode::kUnavailable, "the snapshots of volume {} have changed", quote_name(name));
  std::vector<VolumeEntry> volumes = {(*entry)->volume};
  VolumeEntry& volume = volumes.front();
  const uint64_t added_log_count = *log_extent_count - std::min(*log_extent_count, logs.count_extents(log_id));
  const uint32_t extent_count = saved_block_count ? count_charged_extents(volume, logs) + added_log_count + 1 : 0;
  if (std::exchange(volume.send_reserve_extent_count, extent_count) == extent_count) co_return 0;
  if (const uint64_t count = count_added_extents(volumes); count > count_extents_for_logs())
    co_return (count - count_extents_for_logs()) * layout_.get_extent_size();
  ECVOL_CO_RETURN_IF_ERROR(check_entry_change(volume));
  ECVOL_CO_RETURN_IF_ERROR(co_await apply_checked_change(commit_snapshot_change(std::move(volumes)), deadline));
  co_return 0;
}

void Catalog::count_snapshots() {
  uint64_t available_count = 0;
  uint64_t expired_count = 0;
  uint64_t unprotected_count = 0;
  uint64_t extent_count = 0;
  for (const auto& [id, entry] : entries_) {
    available_count += entry.volume.snapshots.count_entries(SnapshotState::kAvailable);
    expired_count += entry.volume.snapshots.count_entries(SnapshotState::kExpired);
    unprotected_count += lacks_growth_reservation(entry.volume, entry.logs) ? 1 : 0;
    extent_count += entry.logs.count_extents();
  }
  totals_.snapshot_count = available_count;
  totals_.expired_snapshot_count = expired_count;
  totals_.unprotected_volume_count = unprotected_count;
  totals_.snapshot_bytes = extent_count * layout_.get_extent_size();
}

}  // namespace ecvol
