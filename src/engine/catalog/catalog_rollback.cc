// Rolls volumes back to a snapshot. From the commit of the start to that of the end, also across a crash, the volume
// cannot be opened, and its snapshot is neither deleted nor expires (N14).
#include <algorithm>

#include "base/units.h"
#include "engine/catalog/catalog.h"
#include "engine/catalog/snapshot_group.h"
#include "engine/catalog/volume_name.h"
#include "engine/volume/received_volume.h"
#include "engine/volume/request_record.h"

namespace ecvol {
namespace {

// A compaction changes neither.
std::pair<std::vector<uint32_t>, uint32_t> list_visible_ids(const VolumeEntry& volume) {
  const UndoLogIds ids = volume.snapshots.list_log_ids();
  return {ids.readable, ids.listed.empty() ? 0 : ids.listed.back()};
}

}  // namespace

Status Catalog::check_no_rollback(const VolumeEntry& volume) {
  if (!volume.is_rolling_back()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "volume {} is being rolled back; if that has stopped, repeat `ecvol snapshot rollback {}/{}`",
                    quote_name(volume.name), volume.name,
                    volume.snapshots.find_available_name(volume.rollback.snapshot_id));
}

Task<Status> Catalog::start_rollbacks(std::vector<VolumeEntry> volumes, RollbackOptions options) {
  const auto check_volume = [this](const Entry& entry) -> Status {
    if (!entry.volume.is_template() && !creating_volume_ids_.contains(entry.volume.id)) return {};
    return make_error(ErrorCode::kFailedPrecondition, "volume {} {}", quote_name(entry.volume.name),
                      entry.volume.is_template() ? "is a template" : "is getting a snapshot");
  };
  std::vector<uint64_t> open_serials;
  std::vector<uint64_t> extent_counts;
  for (const VolumeEntry& volume : volumes) {
    const Result<Entry*> entry = co_await wait_until_unused(volume.name, context_.get_io_deadline(), check_volume);
    if (!entry.ok()) co_return entry.status();
    if ((*entry)->volume.id != volume.id) co_return absl::FailedPreconditionError("a volume was renamed meanwhile");
    open_serials.push_back((*entry)->open_serial);
    const std::shared_ptr<VolumeState> state = (*entry)->state;
    const Result<uint64_t> extent_count = co_await run_on(
        state->get_executor(), state->prepare_rollback(volume.rollback.snapshot_id, options.accepts_data_loss));
    if (!extent_count.ok()) co_return extent_count.status();
    extent_counts.push_back(*extent_count);
  }

  const TimePoint deadline = context_.get_io_deadline();
  ECVOL_CO_RETURN_IF_ERROR(co_await wait_for_change("", 0, deadline));
  for (size_t index = 0; index < volumes.size(); ++index) {
    const Result<Entry*> found = find_entry(get_identity(volumes[index]));
    if (!found.ok()) co_return found.status();
    const Entry& entry = **found;
    ECVOL_CO_RETURN_IF_ERROR(check_volume(entry));
    if (entry.open_serial != open_serials[index] ||
        list_visible_ids(entry.volume) != list_visible_ids(volumes[index]) ||
        std::ranges::any_of(entry.volume.attachments, &Attachment::is_active)) {
      co_return make_error(ErrorCode::kFailedPrecondition, "volume {} was used during the preparation of its rollback",
                           quote_name(entry.volume.name));
    }
    const uint32_t snapshot_id = volumes[index].rollback.snapshot_id;
    VolumeEntry& volume = volumes[index] = entry.volume;
    erase_send_attributes(volume.attributes);
    volume.send_reserve_extent_count = 0;
    volume.rollback = {snapshot_id, count_rollback_reserve(layout_, volume, entry.logs, extent_counts[index])};
  }
  if (const uint64_t added_count = count_added_extents(volumes); added_count > count_extents_for_logs()) {
    ECVOL_CO_RETURN_IF_ERROR(check_surveys(added_count));
    co_return make_error(ErrorCode::kResourceExhausted,
                         "no space for the rollback: the later snapshots need {} more, and {} are free",
                         format_size(added_count * layout_.get_extent_size()),
                         format_size(count_extents_for_logs() * layout_.get_extent_size()));
  }
  if (!store_.can_store_volumes(volumes))
    co_return absl::ResourceExhaustedError("the volume table cannot take the rollback in one change");
  record_request(volumes, options.request_hash);
  // No client opens a volume during the commit, and no other log takes its extents.
  for (const VolumeEntry& volume : volumes) {
    Entry& entry = entries_.at(volume.id);
    entry.volume.rollback = volume.rollback;
    ++entry.open_serial;
    update_snapshot_reservation(entry);
  }
  co_return co_await apply_checked_change(change_snapshot_lists(std::move(volumes)), deadline);
}

Task<Status> Catalog::finish_rollbacks(std::vector<std::string> identities, std::string request_hash) {
  const TimePoint deadline = context_.get_io_deadline();
  // The end must not survive a crash without the writes (J13).
  ECVOL_CO_RETURN_IF_ERROR(co_await array_.checkpointer.commit_checkpoint(deadline));
  ECVOL_CO_RETURN_IF_ERROR(co_await wait_for_change("", 0, deadline));
  Result<std::vector<VolumeEntry>> volumes = copy_volume_entries(identities);
  if (!volumes.ok()) co_return volumes.status();
  for (VolumeEntry& volume : *volumes) volume.rollback = {};
  record_request(*volumes, request_hash);
  co_return co_await apply_checked_change(change_snapshot_lists(*std::move(volumes)), deadline);
}

Task<Result<uint64_t>> Catalog::roll_back_volumes(std::string name, std::vector<std::string> volume_names,
                                                  RollbackOptions options) {
  // A second call must not write after the first has opened the volume.
  Result<std::vector<VolumeEntry>> volumes =
      co_await wait_for_volumes(volume_names, restoring_volume_ids_, context_.get_io_deadline());
  if (!volumes.ok()) co_return volumes.status();
  for (const VolumeEntry& volume : *volumes) restoring_volume_ids_.insert(volume.id);
  const absl::Cleanup end_call = [&] {
    for (const VolumeEntry& volume : *volumes) restoring_volume_ids_.erase(volume.id);
    changed_.notify_all();
  };
  // The volumes may have been written since this request's rollback has ended.
  const auto has_finished_request = [&](const VolumeEntry& volume) {
    return has_request(volume.attributes, options.request_hash) &&
           (!volume.is_rolling_back() || volume.snapshots.find_available_name(volume.rollback.snapshot_id) != name);
  };
  if (std::ranges::any_of(*volumes, has_finished_request)) co_return uint64_t{0};
  std::vector<VolumeEntry> unstarted_volumes;
  std::vector<std::string> identities;
  for (VolumeEntry& volume : *volumes) {
    ECVOL_CO_RETURN_IF_ERROR(check_snapshot_available(volume, name));
    const uint32_t snapshot_id = volume.snapshots.find_snapshot(name)->id;
    const bool is_started = std::exchange(volume.rollback.snapshot_id, snapshot_id) == snapshot_id;
    if (!is_started && options.is_continuation) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "another command has finished or replaced the rollback of {}", quote_name(volume.name));
    }
    if (!is_started) unstarted_volumes.push_back(volume);
    identities.push_back(get_identity(volume));
  }
  if (options.is_group && !unstarted_volumes.empty()) {
    std::vector<const VolumeEntry*> all_volumes;
    all_volumes.reserve(entries_.size());
    for (const auto& [id, entry] : entries_) all_volumes.push_back(&entry.volume);
    ECVOL_CO_RETURN_IF_ERROR(
        check_whole_group(all_volumes, *volumes->front().snapshots.find_snapshot(name), store_.get_last_volume_id()));
  }
  if (!unstarted_volumes.empty())
    ECVOL_CO_RETURN_IF_ERROR(co_await start_rollbacks(std::move(unstarted_volumes), options));

  // Counting as a handle keeps the volumes from being deleted.
  std::vector<Entry*> entries;
  const absl::Cleanup release_entries = [&] {
    for (Entry* const entry : entries) --*entry->open_count;
  };
  ECVOL_CO_RETURN_IF_ERROR(co_await wait_for_change("", 0, context_.get_io_deadline()));
  for (const std::string& identity : identities) {
    const Result<Entry*> entry = find_entry(identity);
    if (!entry.ok()) co_return entry.status();
    ++*entries.emplace_back(*entry)->open_count;
  }
  const TimePoint end_time = get_time() + context_.options.io_timeout / 4;
  uint64_t remaining_size = 0;
  for (size_t index = 0; index < entries.size(); ++index) {
    VolumeState& state = *entries[index]->state;
    Result<uint64_t> size = state.get_size();
    if (remaining_size == 0) {
      size = co_await run_on(state.get_executor(), state.restore_blocks((*volumes)[index].rollback.snapshot_id,
                                                                        options.accepts_data_loss, end_time));
    }
    if (!size.ok()) co_return size.status();
    remaining_size += *size;
  }
  if (remaining_size == 0)
    ECVOL_CO_RETURN_IF_ERROR(co_await finish_rollbacks(std::move(identities), options.request_hash));
  co_return remaining_size;
}

}  // namespace ecvol
