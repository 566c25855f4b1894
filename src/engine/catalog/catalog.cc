// The volume table. catalog_extents.cc allocates and frees extents, and catalog_clones.cc has templates and clones.
#include "engine/catalog/catalog.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "base/units.h"
#include "engine/catalog/handle_request.h"
#include "engine/catalog/volume_name.h"
#include "engine/catalog/writer_upgrade.h"
#include "engine/volume/received_volume.h"

namespace ecvol {
namespace {

// A client's connection closes and its attachment ends a moment after its program exits.
constexpr Duration kCloseGrace = 500ms;
// Bytes per member. Nobody serves during a drain, so it leaves more zeroing than this to the next controller.
constexpr uint64_t kMaxDrainedZeroSize = kGiB;
// Each update encodes a block of the volume table, on the thread that renews the lease.
constexpr size_t kMaxUpdateBatchCount = 256;

class VolumeHandle final : public Volume {
 public:
  VolumeHandle(std::shared_ptr<void> owner, Scope& scope, std::string identity, std::shared_ptr<VolumeState> state,
               std::shared_ptr<std::atomic<uint32_t>> open_count, std::map<std::string, uint32_t> log_ids = {})
      : owner_(std::move(owner)),
        scope_(scope),
        identity_(std::move(identity)),
        state_(std::move(state)),
        open_count_(std::move(open_count)),
        log_ids_(std::move(log_ids)) {
    ++*open_count_;
  }
  ~VolumeHandle() override { --*open_count_; }

  const std::string& get_identity() const override { return identity_; }
  uint64_t get_size() const override { return state_->get_size(); }
  Executor& get_executor() const override { return state_->get_executor(); }
  Task<Status> read_bytes(uint64_t offset, MutableBytes buffer, Duration queue_duration) override {
    return run_handle_request(scope_, *state_, state_->read_bytes(offset, buffer, queue_duration));
  }
  Task<Status> write_bytes(uint64_t offset, Bytes data, Duration queue_duration) override {
    return run_handle_request(scope_, *state_, state_->write_bytes(offset, data, queue_duration));
  }
  Task<Status> write_block(uint64_t offset, const Block& block, Duration queue_duration) override {
    return run_handle_request(scope_, *state_, state_->write_bytes(offset, block.get_bytes(), queue_duration, &block));
  }
  Task<Status> write_zeroes(uint64_t offset, uint64_t length, Duration queue_duration) override {
    return run_handle_request(scope_, *state_,
                              state_->write_zeroes(offset, length, queue_duration, &are_trims_cancelled_));
  }
  void cancel_trims() override { are_trims_cancelled_ = true; }
  Task<Result<std::vector<AllocationRun>>> get_allocation(uint64_t offset, uint64_t length) override {
    return run_handle_request(scope_, *state_, state_->get_allocation(offset, length));
  }
  Task<Result<std::vector<ChangeRun>>> get_changes(std::string earlier_name, uint64_t offset,
                                                   uint64_t length) override {
    const auto log_id = log_ids_.find(earlier_name);
    return run_handle_request(
        scope_, *state_,
        state_->get_snapshot_changes({kPresentLogId, get_size()}, log_id != log_ids_.end() ? log_id->second : 0, offset,
                                     length));
  }

 private:
  const std::shared_ptr<void> owner_;
  Scope& scope_;
  const std::string identity_;
  const std::shared_ptr<VolumeState> state_;
  const std::shared_ptr<std::atomic<uint32_t>> open_count_;
  std::atomic<bool> are_trims_cancelled_ = false;
  const std::map<std::string, uint32_t> log_ids_;  // By the names of their snapshots and bookmarks.
};

Status check_size(uint64_t size) {
  if (size != 0 && size % kBlockSize == 0) return {};
  return make_error(ErrorCode::kInvalidArgument, "volume size {} is not a positive multiple of {}", size, kBlockSize);
}

}  // namespace

Catalog::Catalog(Array& array, JournalSpace& journal_space, Lane& catalog_lane, std::vector<VolumeLane> volume_lanes,
                 const Uuid& set_uuid)
    : array_(array),
      journal_space_(journal_space),
      context_(array.context),
      layout_(context_.layout),
      catalog_lane_(catalog_lane),
      volume_lanes_(std::move(volume_lanes)),
      zeroing_queues_(volume_lanes_.size()),
      identity_prefix_(set_uuid.to_string() + ":"),
      store_(array, catalog_lane),
      services_{context_,
                array.sessions,
                array.checkpointer,
                [this](uint32_t volume_id, uint32_t volume_extent) {
                  return run_on(catalog_lane_.get_executor(), allocate_extent(volume_id, volume_extent));
                },
                [this](uint32_t volume_id, std::vector<uint32_t> extents) {
                  return run_on(catalog_lane_.get_executor(), release_extents(volume_id, std::move(extents)));
                },
                [this](uint32_t volume_id, StoredTrim trim) {
                  return run_on(catalog_lane_.get_executor(), store_.store_trim(volume_id, trim));
                },
                [this](uint32_t log_id, size_t count, bool may_expire) {
                  return run_on(catalog_lane_.get_executor(), allocate_log_extents(log_id, count, may_expire));
                }} {
  for (const VolumeLane& lane : volume_lanes_) drainers_.emplace_back(array_, *lane.lane);
  context_.scope.watch(changed_);
}

void Catalog::add_entry(VolumeEntry volume) {
  // The lane count and `rotates_lanes` change only while the journals are empty, so a volume's records are always in
  // one journal.
  const size_t lane_index =
      get_volume_lane_index(volume.id, volume_lanes_.size(), journal_space_.get_region_state().rotates_lanes);
  const VolumeLane& lane = volume_lanes_[lane_index];
  // The store keeps the old form until the entry changes, because the new one may not fit its block.
  convert_writer_record(volume);
  volume_ids_[volume.name] = volume.id;
  Entry& entry = entries_[volume.id];
  entry.state = std::make_shared<VolumeState>(services_, *lane.lane, *lane.latencies, zeroing_queues_[lane_index],
                                              volume.id, volume.size);
  if (volume.is_template()) entry.state->refuse_writes();
  entry.volume = std::move(volume);
}

Result<Catalog::Entry*> Catalog::find_entry(const std::string& name) {
  if (const auto found = volume_ids_.find(name); found != volume_ids_.end()) return &entries_.at(found->second);
  uint64_t number = 0;
  if (name.starts_with(identity_prefix_) && absl::SimpleAtoi(name.substr(identity_prefix_.size()), &number)) {
    const auto found = entries_.find(static_cast<uint32_t>(number));
    // A volume loses its name when its deletion starts.
    if (found != entries_.end() && name == get_identity(found->second.volume) &&
        volume_ids_.contains(found->second.volume.name))
      return &found->second;
  }
  if (totals_.is_damaged)
    return make_error(ErrorCode::kDataLoss, "volume {} is not in the intact part of the damaged catalog",
                      quote_name(name));
  return make_error(ErrorCode::kNotFound, "volume {} does not exist", quote_name(name));
}

void Catalog::update_free_bytes() {
  const uint64_t unreserved_count =
      totals_.is_damaged ? 0 : count_usable_extents() - std::min(count_usable_extents(), reserved_extent_count_);
  const uint64_t deleted_count = freeing_extent_count_ - trimmed_extents_.size();
  totals_.free_bytes = (unreserved_count - std::min(unreserved_count, deleted_count)) * layout_.get_extent_size();
  totals_.freeing_bytes = deleted_count * layout_.get_extent_size();
}

void Catalog::update_totals() {
  totals_.volume_count = volume_ids_.size();
  count_clones();
  count_snapshots();
  update_space_totals();
}

void Catalog::update_space_totals() {
  if (totals_.unprotected_volume_count != 0) {
    for (auto& [id, entry] : entries_) grant_growth_reservation(entry);
  }
  update_free_bytes();
  changed_.notify_all();
}

Result<std::shared_ptr<Volume>> Catalog::open_volume(const std::string& name, std::shared_ptr<void> owner) {
  const Result<Entry*> entry = find_entry(name);
  if (!entry.ok()) return entry.status();
  ECVOL_RETURN_IF_ERROR(check_no_rollback((*entry)->volume));
  ++(*entry)->open_serial;
  return std::make_shared<VolumeHandle>(std::move(owner), context_.scope, get_identity((*entry)->volume),
                                        (*entry)->state, (*entry)->open_count,
                                        (*entry)->volume.snapshots.list_log_ids_by_name(kPresentLogId));
}

VolumeInfo Catalog::describe_entry(const Entry& entry) const {
  const VolumeEntry& volume = entry.volume;
  std::vector<std::string> former_name_holders;
  std::vector<std::pair<std::string, std::string>> retired_name_holders;
  for (const FormerNameHolder& holder : store_.get_former_name_holders()) {
    if (holder.name == volume.name && holder.volume_id != volume.id) former_name_holders.push_back(holder.client_name);
    if (holder.volume_id == volume.id) retired_name_holders.emplace_back(holder.name, holder.client_name);
  }
  const auto template_entry = entries_.find(volume.template_id);
  return {.name = volume.name,
          .size_bytes = volume.size,
          .allocated_bytes = std::min(volume.size, entry.allocated_extent_count * layout_.get_extent_size()),
          .open_count = *entry.open_count,
          .identity = get_identity(volume),
          .attributes = volume.attributes,
          .attachments = volume.attachments,
          .former_name_holders = std::move(former_name_holders),
          .has_unknown_former_holders = totals_.is_damaged && store_.is_header_lost(),
          .retired_name_holders = std::move(retired_name_holders),
          .template_name = template_entry == entries_.end() ? "" : template_entry->second.volume.name,
          .clone_count = entry.clone_count,
          .snapshots = describe_snapshots(entry),
          .has_pending_snapshot = creating_volume_ids_.contains(volume.id),
          .snapshot_bytes = entry.logs.count_extents() * layout_.get_extent_size(),
          .snapshot_space_bytes = entry.snapshot_reservation * layout_.get_extent_size(),
          .snapshot_reserve_bytes = volume.snapshot_reserve_extent_count.value_or(0) * layout_.get_extent_size(),
          .has_snapshot_reserve = volume.snapshot_reserve_extent_count.has_value(),
          .has_unprotected_snapshots = entry.is_unprotected,
          .rollback_name = volume.snapshots.find_available_name(volume.rollback.snapshot_id)};
}

std::vector<const Catalog::Entry*> Catalog::select_entries(const VolumeFilter& filter) const {
  absl::flat_hash_set<uint32_t> renamed_ids;
  for (const FormerNameHolder& holder : store_.get_former_name_holders()) renamed_ids.insert(holder.volume_id);
  std::vector<const Entry*> selected_entries;
  for (const auto& [name, id] : volume_ids_) {
    const Entry& entry = entries_.at(id);
    if (!filter || filter({id, name, entry.volume.attributes, entry.volume.attachments, renamed_ids.contains(id)}))
      selected_entries.push_back(&entry);
  }
  return selected_entries;
}

std::vector<VolumeInfo> Catalog::list_volumes(const VolumeFilter& filter) const {
  const std::vector<const Entry*> selected_entries = select_entries(filter);
  std::vector<VolumeInfo> volumes;
  volumes.reserve(selected_entries.size());
  for (const Entry* entry : selected_entries) volumes.push_back(describe_entry(*entry));
  return volumes;
}

std::vector<std::string> Catalog::list_volume_names(const VolumeFilter& filter) const {
  std::vector<std::string> names;
  for (const Entry* entry : select_entries(filter)) names.push_back(entry->volume.name);
  return names;
}

std::vector<std::string> Catalog::list_former_name_holders(const std::string& name) const {
  if (totals_.is_damaged && store_.is_header_lost()) return {kAnyNameHolder};
  std::vector<std::string> client_names;
  for (const FormerNameHolder& holder : store_.get_former_name_holders()) {
    if (holder.name == name) client_names.push_back(holder.client_name);
  }
  return client_names;
}

Result<VolumeInfo> Catalog::get_volume_info(const std::string& name) {
  const Result<Entry*> entry = find_entry(name);
  if (!entry.ok()) return entry.status();
  return describe_entry(**entry);
}

Task<Status> Catalog::wait_for_change(std::string name, uint64_t extent_count, TimePoint deadline) {
  if (totals_.is_damaged) co_return absl::DataLossError("the catalog is damaged, so volumes cannot be changed");
  // A short zeroing ends here. After a long one has begun, first writes to the volume wait for it instead.
  const auto needs_no_zeroing = [&] {
    return extent_count <= totals_.free_bytes / layout_.get_extent_size() || extent_count > count_unreserved_extents();
  };
  co_await context_.scope.wait_until(changed_, needs_no_zeroing, deadline - context_.timeouts.commit_allowance);
  co_return co_await wait_for_pending_change(std::move(name), deadline);
}

Task<Status> Catalog::wait_for_pending_change(std::string name, TimePoint deadline) {
  const auto is_idle = [&] { return !is_changing_ && !deleted_names_.contains(name); };
  const auto has_quorum = [this] { return array_.sessions.has_quorum(); };
  do {
    if (!co_await array_.sessions.wait_for_command(changed_, is_idle, deadline))
      co_return context_.make_wait_error("an earlier change of a volume");
    if (services_.is_closed) co_return absl::AbortedError("the controller is stopping");
    if (has_quorum()) co_return Status{};
    // Disks that only lost their connections are back in a moment.
  } while (
      co_await array_.sessions.wait_for_command(array_.sessions.changed, has_quorum,
                                                std::min(deadline, get_time() + context_.options.absence_timeout)) ||
      context_.scope.is_stopped() || (array_.sessions.is_quorum_awaited() && get_time() < deadline));
  co_return make_error(ErrorCode::kUnavailable, "{} members are reachable, and a change of a volume needs {}",
                       array_.sessions.get_connected_members().get_count(), layout_.data_count);
}

uint64_t Catalog::count_unreserved_extents() const {
  return count_usable_extents() - std::min(count_usable_extents(), reserved_extent_count_ + unsurveyed_extent_count_);
}

Status Catalog::check_space(uint64_t extent_count, uint64_t size, size_t volume_count) const {
  if (extent_count <= count_unreserved_extents()) return {};
  ECVOL_RETURN_IF_ERROR(check_surveys(extent_count));
  const uint64_t extent_size = layout_.get_extent_size();
  return make_error(ErrorCode::kResourceExhausted, "no space for {} of {}: {} are free, which is {} too little{}",
                    volume_count == 1 ? "a volume" : fmt::format("{} volumes", volume_count),
                    format_size_with_bytes(size), format_size(count_unreserved_extents() * extent_size),
                    format_size((extent_count - count_unreserved_extents()) * extent_size),
                    totals_.snapshot_space_bytes == 0
                        ? ""
                        : "; snapshots take or reserve " + format_size(totals_.snapshot_space_bytes));
}

Task<Status> Catalog::apply_change(Task<> change, TimePoint deadline, bool changes_only_attributes) {
  const auto is_finished = std::make_shared<bool>(false);
  context_.scope.get_tasks().spawn(report_completion(std::move(change), is_finished, changes_only_attributes));
  if (co_await array_.sessions.wait_for_command(changed_, [&] { return *is_finished; }, deadline)) co_return Status{};
  co_return context_.make_wait_error("the journal; the change may still take effect");
}

Task<> Catalog::report_completion(Task<> change, std::shared_ptr<bool> is_finished, bool changes_only_attributes) {
  co_await change;
  *is_finished = true;
  changes_only_attributes ? update_space_totals() : update_totals();
}

Task<> Catalog::run_exclusively(Task<> commit) {
  ECVOL_CHECK(!is_changing_);
  is_changing_ = true;
  co_await commit;
  is_changing_ = false;
}

Task<Status> Catalog::create_volume(std::string name, uint64_t size, VolumeAttributes attributes,
                                    std::optional<uint64_t> snapshot_reserve) {
  ECVOL_CO_RETURN_IF_ERROR(check_name(name));
  ECVOL_CO_RETURN_IF_ERROR(check_size(size));
  const TimePoint deadline = context_.get_io_deadline();
  if (snapshot_reserve && !has_feature_flags(kSnapshotsFeatureFlag))
    ECVOL_CO_RETURN_IF_ERROR(co_await commit_feature_flags(kSnapshotsFeatureFlag, deadline));
  ECVOL_CO_RETURN_IF_ERROR(
      co_await wait_for_change(name, count_extents(std::min(size, layout_.get_capacity())), deadline));
  std::vector<std::string> names = {std::move(name)};
  VolumeEntry prototype{.size = size,
                        .attributes = std::move(attributes),
                        .snapshot_reserve_extent_count = count_reserve_extents(snapshot_reserve)};
  co_return co_await add_volumes(std::move(names), std::move(prototype), deadline);
}

Task<Status> Catalog::add_volumes(std::vector<std::string> names, VolumeEntry prototype, TimePoint deadline) {
  for (const std::string& name : names) {
    if (volume_ids_.contains(name) || deleted_names_.contains(name))
      co_return make_error(ErrorCode::kAlreadyExists, "volume {} already exists", quote_name(name));
  }
  uint64_t extent_count = count_extents(prototype.size) * names.size();
  ECVOL_CO_RETURN_IF_ERROR(check_space(extent_count, prototype.size, names.size()));
  if (const uint64_t reserve_count = prototype.snapshot_reserve_extent_count.value_or(0); reserve_count != 0) {
    extent_count += reserve_count * names.size();
    ECVOL_CO_RETURN_IF_ERROR(check_reserve_space(extent_count, reserve_count));
  }
  std::vector<VolumeEntry> volumes;
  prototype.id = store_.get_last_volume_id();
  for (std::string& name : names) {
    if (entries_.size() + volumes.size() >= layout_.max_volume_count || ++prototype.id == ExtentOwner::kUnknown) {
      co_return make_error(ErrorCode::kResourceExhausted, "cannot create volume {}: the set holds at most {} volumes",
                           quote_name(name), layout_.max_volume_count);
    }
    prototype.name = std::move(name);
    Executor::get_current().fill_secret({reinterpret_cast<uint8_t*>(&prototype.nonce), sizeof(prototype.nonce)});
    volumes.push_back(prototype);
  }
  ECVOL_CO_RETURN_IF_ERROR(check_entry_size(volumes.front()));
  if (!store_.can_add_volumes(volumes)) {
    co_return make_error(ErrorCode::kResourceExhausted,
                         "the volume table cannot take {} volumes in one change; create fewer, or shorten their "
                         "names and settings",
                         volumes.size());
  }
  reserved_extent_count_ += extent_count;
  update_totals();
  co_return co_await apply_change(run_exclusively(commit_new_volumes(std::move(volumes))), deadline);
}

Task<> Catalog::commit_new_volumes(std::vector<VolumeEntry> volumes) {
  if (!co_await store_.add_volumes(volumes)) co_return;
  for (const VolumeEntry& volume : volumes) {
    add_entry(volume);
    reserved_extent_count_ -= volume.snapshot_reserve_extent_count.value_or(0);
    update_snapshot_reservation(entries_.at(volume.id));
    entries_.at(volume.id).state->set_template(find_template_map(volume));
  }
}

Status Catalog::check_entry_size(const VolumeEntry& volume) const {
  if (const size_t size = get_encoded_size(volume.attributes); size > kMaxVolumeAttributesSize) {
    return make_error(ErrorCode::kInvalidArgument, "the settings of volume {} take {} bytes, and the limit is {}",
                      quote_name(volume.name), size, kMaxVolumeAttributesSize);
  }
  if (const size_t size = get_listed_readers_size(volume.attachments); size > kMaxListedReadersSize) {
    return make_error(ErrorCode::kResourceExhausted, "the readers of volume {} take {} bytes, and the limit is {}",
                      quote_name(volume.name), size, kMaxListedReadersSize);
  }
  if (!store_.can_store_volume(volume)) {
    return make_error(ErrorCode::kResourceExhausted,
                      "the volume table has no block with {} free bytes for volume {}; shorten the settings of "
                      "other volumes",
                      get_encoded_size(volume), quote_name(volume.name));
  }
  return {};
}

Status Catalog::check_entry_change(const VolumeEntry& volume, uint64_t added_extent_count) const {
  ECVOL_RETURN_IF_ERROR(check_entry_size(volume));
  const uint64_t extent_count = count_added_extents({&volume, 1});
  if (extent_count == 0) return {};
  return check_snapshot_space(extent_count + added_extent_count,
                              fmt::format("volume {} with its snapshots", quote_name(volume.name)));
}

Task<Status> Catalog::change_volume(VolumeEntry volume, uint64_t added_extent_count, TimePoint deadline) {
  ECVOL_CO_RETURN_IF_ERROR(check_entry_change(volume, added_extent_count));
  reserved_extent_count_ += added_extent_count;
  start_entry_change(volume);
  update_totals();
  co_return co_await apply_change(run_exclusively(commit_volume(std::move(volume))), deadline);
}

Task<> Catalog::commit_volume(VolumeEntry volume) {
  if (!co_await store_.store_volume(volume)) co_return;
  Entry& entry = entries_.at(volume.id);
  co_await call_on(entry.state->get_executor(), [&] {
    entry.state->set_size(volume.size);
    if (volume.template_id == 0 && entry.volume.template_id != 0) entry.state->set_template(nullptr);
  });
  volume_ids_.erase(entry.volume.name);
  volume_ids_[volume.name] = volume.id;
  finish_entry_change(entry);
}

void Catalog::retire_name(VolumeEntry& volume) {
  std::vector<FormerNameHolder> holders = store_.get_former_name_holders();
  retire_name_holders(volume.name, volume.id, volume.attributes, volume.attachments, holders);
  store_.set_former_name_holders(std::move(holders));
}

Task<Status> Catalog::rename_volume(std::string name, std::string new_name) {
  ECVOL_CO_RETURN_IF_ERROR(check_name(new_name));
  const TimePoint deadline = context_.get_io_deadline();
  ECVOL_CO_RETURN_IF_ERROR(co_await wait_for_change(new_name, 0, deadline));
  const Result<Entry*> entry = find_entry(name);
  if (!entry.ok()) co_return entry.status();
  if (volume_ids_.contains(new_name))
    co_return make_error(ErrorCode::kAlreadyExists, "volume {} already exists", quote_name(new_name));
  VolumeEntry volume = (*entry)->volume;
  ECVOL_CO_RETURN_IF_ERROR(check_name_retirement(volume.name, volume.id, volume.attributes, volume.attachments,
                                                 store_.get_former_name_holders()));
  retire_name(volume);
  volume.name = std::move(new_name);
  co_return co_await change_volume(std::move(volume), 0, deadline);
}

Task<Status> Catalog::update_volume_attributes(std::string name, AttributeEditor editor) {
  const TimePoint deadline = context_.get_io_deadline();
  const auto update =
      std::make_shared<AttributeUpdate>(AttributeUpdate{.name = std::move(name), .editor = std::move(editor)});
  queued_updates_.push_back(update);
  Status status;
  while (!update->result && status.ok()) {
    co_await array_.sessions.wait_for_command(changed_, [&] { return update->result || !is_changing_; }, deadline);
    if (!update->result) status = co_await wait_for_pending_change(update->name, deadline);
    if (!update->result && status.ok())
      status = co_await apply_change(run_exclusively(commit_attribute_updates()), deadline,
                                     /*changes_only_attributes=*/true);
  }
  // The editor must not run after its caller has returned.
  if (!update->result) std::erase(queued_updates_, update);
  co_return update->result.value_or(status);
}

Task<> Catalog::commit_attribute_updates() {
  const auto batch_end = queued_updates_.begin() + std::min(queued_updates_.size(), kMaxUpdateBatchCount);
  const std::vector<std::shared_ptr<AttributeUpdate>> updates(queued_updates_.begin(), batch_end);
  queued_updates_.erase(queued_updates_.begin(), batch_end);
  std::vector<Task<Status>> stores;
  stores.reserve(updates.size());
  std::vector<uint32_t> changed_ids;
  for (const std::shared_ptr<AttributeUpdate>& update : updates)
    stores.push_back(store_attributes(*update, changed_ids));
  const std::vector<Status> results = co_await run_all(std::move(stores));
  // An update that changed nothing may rely on an earlier one of the batch.
  const auto abort_status = std::ranges::find_if(results, absl::IsAborted);
  for (size_t index = 0; index < updates.size(); ++index)
    updates[index]->result = abort_status == results.end() ? results[index] : *abort_status;
  if (abort_status != results.end()) co_return;
  for (const uint32_t id : changed_ids) {
    if (Entry& entry = entries_.at(id); entry.next_volume) finish_entry_change(entry);
  }
}

Task<Status> Catalog::store_attributes(const AttributeUpdate& update, std::vector<uint32_t>& changed_ids) {
  const Result<Entry*> entry = find_entry(update.name);
  if (!entry.ok()) co_return entry.status();
  VolumeEntry volume = (*entry)->next_volume.value_or((*entry)->volume);
  VolumeInfo info = describe_entry(**entry);
  info.attributes = volume.attributes;
  info.attachments = volume.attachments;
  ECVOL_CO_RETURN_IF_ERROR(update.editor(info));
  ECVOL_CHECK(info.attributes.contains(kTemplateAttribute) == volume.is_template(), volume.id);
  std::vector<FormerNameHolder> holders = store_.get_former_name_holders();
  std::erase_if(holders, [&](const FormerNameHolder& holder) {
    if (holder.volume_id == volume.id)
      return std::ranges::count(info.retired_name_holders, std::pair(holder.name, holder.client_name)) == 0;
    return holder.name == volume.name && std::ranges::count(info.former_name_holders, holder.client_name) == 0;
  });
  ECVOL_CO_RETURN_IF_ERROR(add_retired_name_holders(info, volume.id, holders));
  const bool has_changed_holders = holders != store_.get_former_name_holders();
  if (info.attributes == volume.attributes && info.attachments == volume.attachments && !has_changed_holders)
    co_return Status{};
  if (volume.attributes.contains(kReceivedAttribute) && !info.attributes.contains(kReceivedAttribute))
    volume.send_reserve_extent_count = 0;
  volume.attributes = std::move(info.attributes);
  volume.attachments = std::move(info.attachments);
  if (totals_.is_damaged && (has_changed_holders || !store_.stays_in_intact_row(volume))) {
    co_return make_error(ErrorCode::kDataLoss, "the catalog is damaged, so volume {} cannot be changed",
                         quote_name(volume.name));
  }
  ECVOL_CO_RETURN_IF_ERROR(check_entry_change(volume));
  store_.set_former_name_holders(std::move(holders));
  start_entry_change(volume);
  changed_ids.push_back(volume.id);
  const bool is_committed = co_await store_.store_volume(std::move(volume));
  co_return is_committed ? Status() : absl::AbortedError("the controller is no longer active");
}

Task<Status> Catalog::resize_volume(std::string name, uint64_t size) {
  ECVOL_CO_RETURN_IF_ERROR(check_size(size));
  const TimePoint deadline = context_.get_io_deadline();
  const auto count_added_extents = [&]() -> uint64_t {
    const Result<Entry*> entry = find_entry(name);
    const uint64_t old_size = entry.ok() ? (*entry)->state->get_size() : size;
    return count_extents(std::max(size, old_size)) - count_extents(old_size);
  };
  ECVOL_CO_RETURN_IF_ERROR(
      co_await wait_for_change(name, std::min<uint64_t>(count_added_extents(), layout_.extent_count), deadline));
  const Result<Entry*> entry = find_entry(name);
  if (!entry.ok()) co_return entry.status();
  VolumeEntry volume = (*entry)->volume;
  if (volume.is_template()) {
    co_return make_error(ErrorCode::kFailedPrecondition, "volume {} is a template and cannot change; resize a clone",
                         quote_name(name));
  }
  if (size < volume.size) {
    co_return make_error(ErrorCode::kInvalidArgument, "size {} is less than the {} of volume {}; volumes only grow",
                         format_size_with_bytes(size), format_size_with_bytes(volume.size), quote_name(name));
  }
  ECVOL_CO_RETURN_IF_ERROR(check_space(count_added_extents(), size));
  volume.size = size;
  co_return co_await change_volume(std::move(volume), count_added_extents(), deadline);
}

Task<Status> Catalog::delete_volume(std::string name, bool deletes_snapshots) {
  const TimePoint deadline = context_.get_io_deadline();
  const auto check_deletion = [&](const Entry& entry) -> Status {
    if (entry.volume.attributes.contains(kProtectedAttribute))
      return make_error(ErrorCode::kFailedPrecondition, "volume {} is protected from deletion", quote_name(name));
    if (const size_t count = describe_snapshots(entry).size(); count != 0 && !deletes_snapshots) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "volume {} has {} snapshots; delete them first, or add --with-snapshots", quote_name(name),
                        count);
    }
    if (entry.clone_count == 0) return {};
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume {} is the template of {} of the set's volumes, which `ecvol volume list` shows; flatten "
                      "or delete them first",
                      quote_name(name), entry.clone_count);
  };
  const Result<Entry*> entry = co_await wait_until_unused(name, deadline, check_deletion);
  if (!entry.ok()) co_return entry.status();
  const VolumeEntry& volume = (*entry)->volume;
  ECVOL_CO_RETURN_IF_ERROR(check_name_retirement(volume.name, volume.id, volume.attributes, volume.attachments,
                                                 store_.get_former_name_holders()));
  co_return co_await apply_change(run_deletion(**entry), deadline);
}

Task<Result<Catalog::Entry*>> Catalog::wait_until_unused(std::string name, TimePoint deadline,
                                                         std::function<Status(const Entry&)> check) {
  const TimePoint close_deadline = get_time() + kCloseGrace;
  while (true) {
    ECVOL_CO_RETURN_IF_ERROR(co_await wait_for_change(name, 0, deadline));
    const Result<Entry*> entry = find_entry(name);
    if (!entry.ok()) co_return entry.status();
    ECVOL_CO_RETURN_IF_ERROR(check(**entry));
    const uint32_t open_count = *(*entry)->open_count;
    const VolumeEntry& volume = (*entry)->volume;
    const auto attachment = std::ranges::find_if(volume.attachments, &Attachment::is_active);
    if (open_count == 0 && attachment == volume.attachments.end()) co_return entry;
    if (get_time() >= close_deadline && attachment != volume.attachments.end())
      co_return make_attached_error(volume.name, *attachment);
    if (get_time() >= close_deadline) {
      co_return make_error(ErrorCode::kFailedPrecondition, "volume {} is in use by {} connections", quote_name(name),
                           open_count);
    }
    co_await sleep_for(kCloseGrace / 50);
  }
}

// The volume's last writes may wait for its lane without a time limit, so other changes go on until they have ended.
Task<> Catalog::run_deletion(Entry entry) {
  const std::array names = {entry.volume.name, get_identity(entry.volume)};
  volume_ids_.erase(entry.volume.name);
  deleted_names_.insert(names.begin(), names.end());
  retire_name(entry.volume);
  co_await run_on(entry.state->get_executor(), entry.state->retire_volume());
  if (co_await context_.scope.wait_until(changed_, [this] { return !is_changing_; }))
    co_await run_exclusively(commit_deletion(std::move(entry)));
  for (const std::string& name : names) deleted_names_.erase(name);
}

Task<> Catalog::commit_deletion(Entry entry) {
  const uint32_t volume_id = entry.volume.id;
  // The journal still has what the volume has trimmed, and no extent would remind a later controller of that (J10).
  if (entries_.at(volume_id).allocated_extent_count == 0) {
    journal_space_.request_erasure();
    if (!(co_await array_.checkpointer.commit_checkpoint(kNoDeadline)).ok()) co_return;
  }
  if (!co_await store_.erase_volume(volume_id)) co_return;
  VolumeEntry& volume = entries_.at(volume_id).volume;
  if (!volume.snapshots.entries.empty() || entries_.at(volume_id).snapshot_reservation != 0) {
    volume.snapshots = {};
    volume.rollback = {};
    volume.snapshot_reserve_extent_count.reset();
    volume.send_reserve_extent_count = 0;
    co_await update_undo_logs(entries_.at(volume_id));
  }
  std::vector<uint32_t> extents;
  for (uint32_t extent = 0; extent < layout_.extent_count; ++extent) {
    if (store_.get_extent_owner(extent).volume_id == volume_id) extents.push_back(extent);
  }
  reserved_extent_count_ -= count_extents(entry.state->get_size());
  entries_.erase(volume_id);
  context_.scope.get_tasks().spawn(free_extents(std::move(extents), std::move(entry.state)));
}

Task<Status> Catalog::resolve_bad_block(std::string name, uint64_t offset, bool is_stored) {
  if (const size_t slash = name.find('/'); slash != std::string::npos && find_entry(name.substr(0, slash)).ok()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "{} is a snapshot, whose blocks cannot change; delete it and the older ones, or use `ecvol "
                         "bad-block discard`",
                         quote_name(name));
  }
  const Result<Entry*> entry = find_entry(name);
  if (!entry.ok()) co_return entry.status();
  const std::shared_ptr<VolumeState> state = (*entry)->state;
  const VolumeHandle handle(nullptr, context_.scope, {}, state, (*entry)->open_count);
  const Status status = co_await run_on(state->get_executor(), state->resolve_bad_block(offset, is_stored));
  if (!absl::IsNotFound(status)) co_return status;
  co_return make_error(ErrorCode::kNotFound, "volume {} has no bad block at offset {}", quote_name(name), offset);
}

std::optional<VolumeLocation> Catalog::locate_address(uint64_t address) const {
  const uint64_t extent = address / layout_.get_extent_block_count();
  // An intact catalog is in memory, and repair_extent() writes its lost blocks again.
  if (extent < layout_.get_first_volume_extent())
    return totals_.is_damaged ? std::optional(VolumeLocation{"", address * kBlockSize}) : std::nullopt;
  const ExtentOwner owner = store_.get_extent_owner(extent);
  const uint64_t offset =
      owner.volume_extent * layout_.get_extent_size() + address % layout_.get_extent_block_count() * kBlockSize;
  const auto entry = entries_.find(owner.volume_id);
  if (entry == entries_.end()) return locate_log_block(owner, offset);
  if (offset >= entry->second.state->get_size()) return std::nullopt;
  return VolumeLocation{entry->second.volume.name, offset};
}

Task<Status> Catalog::drain(TimePoint deadline) {
  services_.is_closed = true;
  const auto idle_count = std::make_shared<size_t>(0);
  const size_t volume_count = entries_.size();
  for (const auto& [id, entry] : entries_) context_.scope.get_tasks().spawn(count_when_idle(entry.state, idle_count));
  const TimePoint zeroing_deadline = get_time() + context_.timeouts.stop_zeroing_timeout;
  const auto is_idle = [&] {
    const uint64_t zero_size = freeing_extent_count_ * layout_.get_extent_row_count() * kBlockSize;
    return *idle_count == volume_count && !is_changing_ && deleted_names_.empty() && rewrite_count_ == 0 &&
           (zero_size == 0 || (zero_size > kMaxDrainedZeroSize && get_time() >= zeroing_deadline));
  };
  if (!co_await context_.scope.wait_until(changed_, is_idle, deadline))
    co_return context_.make_wait_error("the destage");
  const bool was_zeroing = freeing_extent_count_ != 0;
  if (!co_await wait_until_trimmed(deadline)) co_return context_.make_wait_error("the destage");
  if (freeing_extent_count_ != 0) {
    co_return make_error(ErrorCode::kUnavailable, "{} of deleted or trimmed data are not zeroed yet",
                         format_size(freeing_extent_count_ * layout_.get_extent_size()));
  }
  // Zeroing that ended during the first wait has added catalog records, which that wait did not cover.
  if (was_zeroing && !co_await wait_until_trimmed(deadline)) co_return context_.make_wait_error("the destage");
  co_return Status{};
}

Task<> Catalog::count_when_idle(std::shared_ptr<VolumeState> volume, std::shared_ptr<size_t> idle_count) {
  co_await run_on(volume->get_executor(), volume->retire_volume());
  ++*idle_count;
  changed_.notify_all();
}

}  // namespace ecvol
