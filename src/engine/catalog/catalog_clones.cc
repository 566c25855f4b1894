// Freezes templates, and creates and flattens their clones.
#include <set>

#include "engine/catalog/catalog.h"
#include "engine/catalog/volume_name.h"
#include "engine/volume/received_volume.h"

namespace ecvol {

// Other lanes read a template from the array, so no record may hold one of its blocks, also after a crash (V13).
Task<Status> Catalog::freeze_volume(std::string name) {
  const TimePoint deadline = context_.get_io_deadline();
  if (const Result<Entry*> entry = find_entry(name); entry.ok() && (*entry)->volume.is_template()) co_return Status{};
  const auto check_freeze = [&](const Entry& entry) -> Status {
    if (is_closed_by_send(entry.volume.attributes, entry.volume.attachments))
      return make_unfinished_send_error(entry.volume.name);
    if (entry.volume.template_id == 0) return check_no_rollback(entry.volume);
    return make_error(ErrorCode::kFailedPrecondition, "volume {} is a clone; use `ecvol volume flatten` first",
                      quote_name(name));
  };
  // A client that opens the volume during the destage may write, so the destage is then repeated.
  for (std::pair<uint32_t, uint64_t> destaged_version;;) {
    const Result<Entry*> entry = co_await wait_until_unused(name, deadline, check_freeze);
    if (!entry.ok()) co_return entry.status();
    const std::shared_ptr<VolumeState> state = (*entry)->state;
    const std::pair version((*entry)->volume.id, (*entry)->open_serial);
    if (std::exchange(destaged_version, version) == version) {
      VolumeEntry volume = (*entry)->volume;
      volume.attributes.emplace(kTemplateAttribute, "");
      volume.attributes.erase(kAbandonedAttribute);
      ECVOL_CO_RETURN_IF_ERROR(check_entry_size(volume));
      state->refuse_writes();
      co_return co_await change_volume(std::move(volume), 0, deadline);
    }
    ECVOL_CO_RETURN_IF_ERROR(co_await run_on(state->get_executor(), state->wait_until_destaged(deadline)));
    // One checkpoint commits the tails and the flag.
    array_.checkpointer.add_feature_flag(kClonesFeatureFlag);
    ECVOL_CO_RETURN_IF_ERROR(co_await array_.checkpointer.commit_checkpoint(deadline));
  }
}

Task<Status> Catalog::clone_volume(std::string template_name, std::vector<std::string> names,
                                   VolumeAttributes attributes, std::optional<uint64_t> snapshot_reserve) {
  if (names.empty()) co_return absl::InvalidArgumentError("no name is given for the clone");
  std::set<std::string_view> distinct_names;
  for (const std::string& name : names) {
    ECVOL_CO_RETURN_IF_ERROR(check_name(name));
    if (!distinct_names.insert(name).second)
      co_return make_error(ErrorCode::kInvalidArgument, "volume name {} is given twice", quote_name(name));
  }
  const TimePoint deadline = context_.get_io_deadline();
  if (snapshot_reserve && !has_feature_flags(kSnapshotsFeatureFlag))
    ECVOL_CO_RETURN_IF_ERROR(co_await commit_feature_flags(kSnapshotsFeatureFlag, deadline));
  Result<Entry*> entry = find_entry(template_name);
  const uint64_t extent_count = entry.ok() ? count_extents((*entry)->volume.size) * names.size() : 0;
  ECVOL_CO_RETURN_IF_ERROR(co_await wait_for_change(names.front(), extent_count, deadline));
  entry = find_entry(template_name);
  if (!entry.ok()) co_return entry.status();
  const VolumeEntry& source = (*entry)->volume;
  if (!source.is_template()) {
    co_return make_error(ErrorCode::kFailedPrecondition, "volume {} is not a template; use `ecvol volume freeze` first",
                         quote_name(template_name));
  }
  VolumeEntry prototype{.size = source.size,
                        .attributes = std::move(attributes),
                        .template_id = source.id,
                        .snapshot_reserve_extent_count = count_reserve_extents(snapshot_reserve)};
  co_return co_await add_volumes(std::move(names), std::move(prototype), deadline);
}

Task<Result<uint64_t>> Catalog::flatten_volume(std::string name) {
  const TimePoint end_time = get_time() + context_.options.io_timeout / 4;
  ECVOL_CO_RETURN_IF_ERROR(co_await wait_for_change(name, 0, context_.get_io_deadline()));
  const Result<Entry*> entry = find_entry(name);
  if (!entry.ok()) co_return entry.status();
  if ((*entry)->volume.template_id == 0) co_return 0;
  // The handle prevents the deletion of the entry.
  const Result<std::shared_ptr<Volume>> handle = open_volume(name, nullptr);
  if (!handle.ok()) co_return handle.status();
  VolumeState& state = *(*entry)->state;
  const Result<uint64_t> remaining_size = co_await run_on(state.get_executor(), state.copy_template_blocks(end_time));
  if (!remaining_size.ok() || *remaining_size != 0) co_return remaining_size;
  const TimePoint deadline = context_.get_io_deadline();
  // This commits the tails that have passed the copies.
  ECVOL_CO_RETURN_IF_ERROR(co_await array_.checkpointer.commit_checkpoint(deadline));
  ECVOL_CO_RETURN_IF_ERROR(co_await wait_for_change(name, 0, deadline));
  VolumeEntry volume = (*entry)->volume;
  volume.template_id = 0;
  ECVOL_CO_RETURN_IF_ERROR(co_await change_volume(std::move(volume), 0, deadline));
  co_return 0;
}

std::shared_ptr<const ExtentMap> Catalog::find_template_map(const VolumeEntry& volume) const {
  if (volume.template_id == 0) return nullptr;
  const auto entry = entries_.find(volume.template_id);
  if (entry != entries_.end() && entry->second.volume.is_template()) return entry->second.state->share_extent_map();
  ECVOL_CHECK(totals_.is_damaged, volume.id, volume.template_id);
  return std::make_shared<const ExtentMap>(layout_);
}

Task<> Catalog::update_templates() {
  for (const VolumeEntry& stored : store_.list_volumes()) {
    Entry& entry = entries_.at(stored.id);
    if (std::exchange(entry.volume.template_id, stored.template_id) == 0) continue;
    const std::shared_ptr<const ExtentMap> template_map = find_template_map(stored);
    co_await call_on(entry.state->get_executor(), [&] { entry.state->set_template(template_map); });
  }
}

void Catalog::count_clones() {
  uint64_t template_count = 0;
  uint64_t clone_count = 0;
  for (auto& [id, entry] : entries_) entry.clone_count = 0;
  for (const auto& [id, entry] : entries_) {
    template_count += entry.volume.is_template() ? 1 : 0;
    clone_count += entry.volume.template_id != 0 ? 1 : 0;
    if (const auto source = entries_.find(entry.volume.template_id); source != entries_.end())
      ++source->second.clone_count;
  }
  totals_.template_count = template_count;
  totals_.clone_count = clone_count;
}

}  // namespace ecvol
