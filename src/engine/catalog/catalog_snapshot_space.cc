// Applies the decisions of snapshot_space.h: reserves space for undo logs, allocates their extents, and lets snapshots
// expire.
#include <algorithm>

#include "base/units.h"
#include "engine/catalog/catalog.h"
#include "engine/catalog/volume_name.h"

namespace ecvol {
namespace {

constexpr char kSurveyRefusal[] = "the free space is unknown until the snapshots are loaded; repeat the command";

}  // namespace

void Catalog::update_snapshot_reservation(Entry& entry) {
  uint64_t count = count_reserved_extents(layout_, entry.volume, entry.logs);
  uint64_t unsurveyed_count = count_unsurveyed_extents(entry.volume, entry.logs);
  if (entry.next_volume) {
    count = std::max(count, count_reserved_extents(layout_, *entry.next_volume, entry.logs));
    unsurveyed_count = std::max(unsurveyed_count, count_unsurveyed_extents(*entry.next_volume, entry.logs));
  }
  const uint64_t added_count = count - std::exchange(entry.snapshot_reservation, count);
  reserved_extent_count_ += added_count;
  totals_.snapshot_space_bytes += added_count * layout_.get_extent_size();
  unsurveyed_extent_count_ += unsurveyed_count - std::exchange(entry.unsurveyed_extent_count, unsurveyed_count);
  const bool is_unprotected = entry.logs.is_surveyed && lacks_reservation(entry.volume, entry.logs);
  if (std::exchange(entry.is_unprotected, is_unprotected) != is_unprotected)
    is_unprotected ? ++totals_.unprotected_volume_count : --totals_.unprotected_volume_count;
}

uint64_t Catalog::count_added_extents(std::span<const VolumeEntry> volumes) const {
  uint64_t added_count = 0;
  for (const VolumeEntry& volume : volumes) {
    const Entry& entry = entries_.at(volume.id);
    const uint64_t old_count = entry.snapshot_reservation + entry.unsurveyed_extent_count;
    const uint64_t count =
        count_reserved_extents(layout_, volume, entry.logs) + count_unsurveyed_extents(volume, entry.logs);
    added_count += std::max(count, old_count) - old_count;
  }
  return added_count;
}

Status Catalog::check_surveys(uint64_t extent_count) const {
  if (unsurveyed_extent_count_ == 0 || reserved_extent_count_ + extent_count > count_usable_extents()) return {};
  return absl::UnavailableError(kSurveyRefusal);
}

bool Catalog::is_survey_refusal(const Status& status) {
  return status.message() == kSurveyRefusal;
}

Task<bool> Catalog::wait_for_surveys() {
  const auto is_finished = [this] { return unsurveyed_extent_count_ == 0; };
  while (!co_await context_.scope.wait_until(changed_, is_finished, context_.get_io_deadline())) {
    if (context_.scope.is_stopped() || services_.is_closed || array_.sessions.has_excess_loss()) co_return false;
  }
  co_return true;
}

Status Catalog::check_snapshot_space(uint64_t extent_count, std::string_view subject) const {
  if (extent_count <= count_extents_for_logs()) return {};
  ECVOL_RETURN_IF_ERROR(check_surveys(extent_count));
  return make_error(ErrorCode::kResourceExhausted,
                    "no space for {}: it needs {} more, and {} are free; delete snapshots or volumes, or let "
                    "snapshots that no send has made expire with `ecvol volume set NAME --snapshot-reserve SIZE`",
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

void Catalog::grant_growth_reservation(Entry& entry) {
  if (!entry.is_unprotected || totals_.is_damaged || entry.next_volume ||
      creating_volume_ids_.contains(entry.volume.id))
    return;
  UndoLogUsage logs = entry.logs;
  logs.wasted_weight += std::exchange(logs.unreserved_weight, 0);
  // Each block that has had data at the cut is in an allocated extent, or has a copy in the log.
  if (!get_data_extent_count(entry.volume, logs))
    logs.granted_data_extent_count = count_data_extents(entry) + logs.count_extents(logs.open_log_id);
  if (count_reserved_extents(layout_, entry.volume, logs) > entry.snapshot_reservation + count_extents_for_logs())
    return;
  entry.logs = std::move(logs);
  update_snapshot_reservation(entry);
  if (!std::exchange(is_storing_grants_, true)) context_.scope.get_tasks().spawn(store_granted_reservations());
}

// A later term would count the copies that the log has got meanwhile, and might not find that much space.
Task<> Catalog::store_granted_reservations() {
  while (true) {
    co_await yield_execution();
    if (!co_await context_.scope.wait_until(changed_, [this] { return !is_changing_; }) || !can_change_in_background())
      break;
    std::vector<VolumeEntry> volumes;
    for (const auto& [id, entry] : entries_) {
      if (entry.volume.data_extent_count || !entry.logs.granted_data_extent_count) continue;
      volumes.push_back(entry.volume);
      volumes.back().data_extent_count = entry.logs.granted_data_extent_count;
    }
    while (!volumes.empty() && !store_.can_store_volumes(volumes)) volumes.resize(volumes.size() / 2);
    if (volumes.empty() || !(co_await commit_snapshot_change(std::move(volumes))).ok()) break;
  }
  is_storing_grants_ = false;
}

void Catalog::start_surveys(const absl::flat_hash_set<uint32_t>& volume_ids) {
  const bool has_spare_space = reserved_extent_count_ + unsurveyed_extent_count_ <= count_usable_extents();
  for (const auto& [id, entry] : entries_) {
    if (!volume_ids.contains(id) || entry.logs.is_surveyed) continue;
    context_.scope.get_tasks().spawn(survey_open_log(entry.logs.open_log_id, entry.state,
                                                     may_waste_space(entry.volume, entry.logs, has_spare_space)));
  }
}

// Unreadable keys are read again as long as the set lacks the space for their duplicates.
Task<> Catalog::survey_open_log(uint32_t log_id, std::shared_ptr<VolumeState> state, bool may_waste) {
  const auto permit_waste = [&] { state->permit_waste(); };
  if (may_waste) co_await call_on(state->get_executor(), permit_waste);
  while (true) {
    const TimePoint start_time = get_time();
    const LogSurvey survey = co_await run_on(state->get_executor(), state->survey_open_log(log_id));
    Entry* const entry = find_log_entry(log_id);
    if (entry == nullptr || entry->logs.open_log_id != log_id || context_.scope.is_stopped()) co_return;
    set_wasted_weight(*entry, survey.wasted_weight);
    if (survey.may_improve && entry->logs.unreserved_weight != 0) {
      const Duration delay = std::max(context_.timeouts.min_repair_pass_interval, get_time() - start_time);
      if (!co_await context_.scope.sleep_for(delay)) co_return;
      continue;
    }
    co_await call_on(state->get_executor(), permit_waste);
    // Only now may a load pass an unreadable end.
    if (std::exchange(may_waste, true) || !survey.may_improve) co_return;
  }
}

void Catalog::set_wasted_weight(Entry& entry, uint64_t weight) {
  const bool had_unsurveyed_extents = entry.unsurveyed_extent_count != 0;
  entry.logs.is_surveyed = true;
  entry.logs.wasted_weight = weight;
  entry.logs.unreserved_weight = 0;
  update_snapshot_reservation(entry);
  // Only damage beyond p wastes more than the set has had free.
  if (reserved_extent_count_ > count_usable_extents()) {
    entry.logs.unreserved_weight = std::exchange(entry.logs.wasted_weight, 0);
    update_snapshot_reservation(entry);
  }
  grant_growth_reservation(entry);
  if (had_unsurveyed_extents && unsurveyed_extent_count_ == 0) update_totals();
  update_free_bytes();
  changed_.notify_all();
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
    old_count += entry->snapshot_reservation + entry->unsurveyed_extent_count;
    new_count += count_reserved_extents(layout_, volume, logs);
    openings.push_back({entry, cut.log_id, volume.data_extent_count});
  }
  ECVOL_RETURN_IF_ERROR(check_snapshot_space(std::max(new_count, old_count) - old_count, "the snapshot"));
  for (const auto& [entry, log_id, data_extent_count] : openings) {
    entry->logs = {.extents_by_log = std::move(entry->logs.extents_by_log), .open_log_id = log_id};
    set_data_extent_count(*entry, data_extent_count);
  }
  changed_.notify_all();
  return {};
}

// Extents that wait for a member are left out, because the volumes' reservations may need all the others.
uint64_t Catalog::count_extents_for_logs() const {
  return count_unreserved_extents() - std::min(count_unreserved_extents(), blocked_extent_count_);
}

Task<Result<std::vector<uint32_t>>> Catalog::allocate_log_extents(uint32_t log_id, size_t count, bool may_expire) {
  Entry* entry = nullptr;
  while (true) {
    const uint64_t ticket = changed_.get_ticket();
    if (context_.scope.is_stopped() || services_.is_closed) co_return absl::AbortedError("the controller is stopping");
    entry = find_log_entry(log_id);
    if (entry == nullptr) co_return absl::ResourceExhaustedError("the snapshot has expired, because the set is full");
    LogAllocation allocation = may_expire ? LogAllocation::kWrite : LogAllocation::kPrefetch;
    if (log_id != entry->logs.open_log_id)
      allocation = log_id > entry->logs.open_log_id ? LogAllocation::kCut : LogAllocation::kMerge;
    const uint64_t space_count = count_available_extents(*entry, log_id, allocation, count);
    const bool needs_space = allocation == LogAllocation::kWrite && space_count < count;
    // Until its cut, a new snapshot also reserves what the open log grows by. The cut or the refusal ends that wait.
    const bool awaits_cut = entry->logs.extents_by_log.rbegin()->first != entry->logs.open_log_id;
    const bool may_get_space = is_changing_ || unsurveyed_extent_count_ != 0 || awaits_cut;
    const Entry* const victim = needs_space && !may_get_space ? choose_victim(*entry) : nullptr;
    if (victim != nullptr) {
      co_await expire_snapshot(*victim);
      continue;
    }
    if (space_count != 0 && !free_extents_.empty()) {
      count = std::min<uint64_t>(space_count, free_extents_.size());
      break;
    }
    if (space_count != 0 ? freeing_extent_count_ == blocked_extent_count_ : !needs_space || !may_get_space)
      co_return absl::ResourceExhaustedError("no extent is free for the snapshot's undo log");
    co_await changed_.wait(ticket);
  }
  std::vector<uint32_t>& log_extents = entry->logs.extents_by_log.at(log_id);
  std::vector<uint32_t> extents;
  std::vector<Task<bool>> commits;
  while (extents.size() < count) {
    extents.push_back(free_extents_.extract(free_extents_.begin()).value());
    commits.push_back(
        rewrite_rows(commit_allocation(extents.back(), {log_id, static_cast<uint32_t>(log_extents.size())})));
    log_extents.push_back(extents.back());
  }
  totals_.snapshot_bytes += count * layout_.get_extent_size();
  update_snapshot_reservation(*entry);
  update_free_bytes();
  if (std::ranges::count(co_await run_all(std::move(commits)), false) != 0)
    co_return context_.make_wait_error("the catalog");
  co_return extents;
}

uint64_t Catalog::count_available_extents(const Entry& entry, uint32_t log_id, LogAllocation allocation,
                                          uint64_t max_count) const {
  UndoLogUsage logs = entry.logs;
  uint64_t free_count = count_extents_for_logs();
  for (uint64_t count = 0; count < max_count; ++count) {
    ExtentSource source = choose_extent_source(layout_, entry.volume, logs, allocation);
    if (entry.next_volume)
      source = std::max(source, choose_extent_source(layout_, *entry.next_volume, logs, allocation));
    if (source == ExtentSource::kNone || (source == ExtentSource::kFreeSpace && free_count-- == 0)) return count;
    logs.extents_by_log.at(log_id).push_back(kMissingLogExtent);
  }
  return max_count;
}

const Catalog::Entry* Catalog::choose_victim(const Entry& requester) const {
  const auto get_rank = [&](const auto& item) {
    return get_expiry_rank(layout_, item.second.volume, item.second.logs, &item.second == &requester);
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
  ECVOL_RETURN_IF_ERROR(check_surveys(extent_count));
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
    if (has_feature_flags(kSnapshotsFeatureFlag))
      co_return co_await apply_checked_change(change_snapshot_lists(*std::move(volumes)), deadline);
  } while ((co_await commit_feature_flags(kSnapshotsFeatureFlag, deadline)).ok());
  co_return context_.make_wait_error("a checkpoint");
}

Task<Result<uint64_t>> Catalog::reserve_send_space(std::string name, std::optional<uint64_t> saved_block_count) {
  const TimePoint deadline = context_.get_io_deadline();
  Result<Entry*> entry = find_entry(name);
  if (!entry.ok()) co_return entry.status();
  const std::shared_ptr<VolumeState> state = (*entry)->state;
  const uint32_t log_id = (*entry)->logs.open_log_id;
  const uint64_t block_count = std::min(saved_block_count.value_or(0), layout_.get_capacity() / kBlockSize);
  const Result<uint64_t> log_extent_count =
      co_await run_on(state->get_executor(), state->count_log_extents(block_count, deadline));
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
  if (const uint64_t count = count_added_extents(volumes); count > count_extents_for_logs()) {
    ECVOL_CO_RETURN_IF_ERROR(check_surveys(count));
    co_return (count - count_extents_for_logs()) * layout_.get_extent_size();
  }
  ECVOL_CO_RETURN_IF_ERROR(check_entry_change(volume));
  ECVOL_CO_RETURN_IF_ERROR(co_await apply_checked_change(commit_snapshot_change(std::move(volumes)), deadline));
  co_return 0;
}

void Catalog::count_snapshots() {
  uint64_t available_count = 0;
  uint64_t expired_count = 0;
  uint64_t extent_count = 0;
  for (const auto& [id, entry] : entries_) {
    available_count += entry.volume.snapshots.count_entries(SnapshotState::kAvailable);
    expired_count += entry.volume.snapshots.count_entries(SnapshotState::kExpired);
    extent_count += entry.logs.count_extents();
  }
  totals_.snapshot_count = available_count;
  totals_.expired_snapshot_count = expired_count;
  totals_.snapshot_bytes = extent_count * layout_.get_extent_size();
}

}  // namespace ecvol
