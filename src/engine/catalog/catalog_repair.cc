// Repairs the blocks that no tenant can overwrite: those of the catalog, of free extents, and after a volume's end.
#include <algorithm>

#include "engine/catalog/catalog.h"
#include "engine/catalog/catalog_recheck.h"

namespace ecvol {
namespace {

// Includes the data blocks of undetermined rows, which get no marks (W4).
std::vector<BlockLocation> list_lost_blocks(const Array& array, RowRange rows) {
  const Layout& layout = array.context.layout;
  std::vector<BlockLocation> blocks;
  for (const uint32_t member : layout.get_all_members()) {
    for (const uint64_t row : array.validity.list_bad_rows(member, rows, rows.get_count()))
      blocks.push_back({row, layout.get_position(row, member)});
  }
  for (const uint64_t row : array.undetermined_rows.list_rows()) {
    for (const uint32_t position : rows.overlaps({row, row + 1}) ? layout.get_data_positions() : BitMask{})
      blocks.push_back({row, position});
  }
  return blocks;
}

std::optional<uint32_t> find_extent_with_lost_block(const Array& array, uint32_t first_extent) {
  const Layout& layout = array.context.layout;
  RowRange rows{first_extent * layout.get_extent_row_count(), layout.get_row_count()};
  for (const uint32_t member : layout.get_all_members()) {
    for (const uint64_t row : array.validity.list_bad_rows(member, rows, 1)) rows.end = row;
  }
  for (const uint64_t row : array.undetermined_rows.list_rows()) {
    if (rows.overlaps({row, row + 1})) rows.end = row;
  }
  if (rows.end == layout.get_row_count()) return std::nullopt;
  return rows.end / layout.get_extent_row_count();
}

// The cached blocks of those rows of the catalog that are only partly cached, by address.
std::map<uint64_t, Block> list_partial_row_blocks(const Layout& layout, const Lane& lane) {
  std::map<uint64_t, Block> blocks;
  for (uint64_t index = 0; index < layout.get_catalog_block_count(); ++index) {
    for (const uint64_t address :
         {index, index + layout.get_catalog_extent_count() * layout.get_extent_block_count()}) {
      if (const Block* const block = lane.find_cached_block(address)) blocks[address] = *block;
    }
  }
  std::erase_if(blocks, [&](const auto& entry) {
    const uint64_t row = layout.locate_block(entry.first).row;
    bool is_full = true;
    for (const uint32_t position : layout.get_data_positions())
      is_full &= lane.find_cached_block(layout.get_address({row, position})) != nullptr;
    return is_full;
  });
  return blocks;
}

}  // namespace

Task<bool> Catalog::rewrite_rows(Task<bool> rewrite) {
  ++rewrite_count_;
  const bool is_committed = co_await rewrite;
  --rewrite_count_;
  changed_.notify_all();
  co_return is_committed;
}

Task<> Catalog::store_outdated_rows() {
  has_outdated_rows_ = !co_await rewrite_rows(store_.store_outdated_rows());
}

// Such a row may be only in this controller's memory. Its records keep it until the members can store it (V10).
Task<> Catalog::rewrite_undecodable_rows() {
  std::map<uint64_t, Block> previous_blocks;
  while (co_await context_.scope.sleep_for(context_.timeouts.min_repair_pass_interval)) {
    if (totals_.is_damaged) continue;
    std::set<uint64_t> rows;
    std::ranges::copy(store_.list_undecodable_rows(), std::inserter(rows, rows.end()));
    // Without entries and a spare block, only a whole row can be destaged, and no extent is freed before that (V2).
    std::map<uint64_t, Block> blocks;
    if (!array_.sessions.get_lost_members().is_empty()) blocks = list_partial_row_blocks(layout_, catalog_lane_);
    for (const auto& [address, block] : std::exchange(previous_blocks, blocks)) {
      if (blocks.contains(address) && blocks.at(address).data() == block.data())
        rows.insert(layout_.locate_block(address).row %
                    (layout_.get_catalog_extent_count() * layout_.get_extent_row_count()));
    }
    for (const uint64_t row : rows) {
      if (services_.is_closed || !array_.sessions.has_quorum() || !co_await rewrite_rows(store_.store_row(row))) break;
    }
  }
}

Task<> Catalog::repair_bad_blocks() {
  Duration pass_duration{};
  // With many bad blocks a pass is long, and it then takes a twentieth of the time.
  while (co_await context_.scope.sleep_for(std::max(context_.timeouts.min_repair_pass_interval, 20 * pass_duration))) {
    pass_duration = {};
    for (uint32_t first_extent = 0; !totals_.is_damaged;) {
      const TimePoint start_time = get_time();
      const std::optional<uint32_t> extent = find_extent_with_lost_block(array_, first_extent);
      pass_duration += get_time() - start_time;
      if (!extent) break;
      if (!co_await repair_extent(*extent)) co_return;
      first_extent = *extent + 1;
      co_await yield_execution();
    }
  }
}

// Returns false if the controller stops.
Task<bool> Catalog::repair_extent(uint32_t extent) {
  if (services_.is_closed || context_.scope.is_stopped()) co_return false;
  const RowRange rows{extent * layout_.get_extent_row_count(), (extent + 1) * layout_.get_extent_row_count()};
  if (extent < layout_.get_first_volume_extent()) {
    std::set<uint64_t> lost_rows;
    for (const BlockLocation block : list_lost_blocks(array_, rows)) lost_rows.insert(block.row);
    for (const uint64_t row : lost_rows) {
      if (services_.is_closed || !co_await rewrite_rows(store_.store_row(row))) co_return false;
    }
    // A row that is lost again meanwhile stays undestageable until the next pass, so it is not awaited.
    co_return co_await catalog_lane_.wait_until_trimmed(kNoDeadline, [](uint64_t) { return false; });
  }
  if (free_extents_.erase(extent) != 0) {
    context_.scope.get_tasks().spawn(free_extents({extent}, nullptr));
    update_totals();
    co_return true;
  }
  const ExtentOwner owner = store_.get_extent_owner(extent);
  const auto entry = entries_.find(owner.volume_id);
  if (entry == entries_.end() || owner.volume_extent < entry->second.volume.size / layout_.get_extent_size())
    co_return true;
  const VolumeEntry volume = entry->second.volume;
  for (const BlockLocation location : list_lost_blocks(array_, rows)) {
    const uint64_t block = owner.volume_extent * layout_.get_extent_block_count() +
                           layout_.get_address(location) % layout_.get_extent_block_count();
    if (block * kBlockSize < volume.size) continue;
    // The lookup fails once the volume's deletion has started. A deletion that starts later waits for the write.
    const Result<Entry*> current = find_entry(get_identity(volume));
    if (!current.ok()) break;
    const std::shared_ptr<VolumeState> state = (*current)->state;
    if (!(co_await run_on(state->get_executor(), state->zero_padding_block(block))).ok()) break;
  }
  co_return true;
}

Task<std::optional<std::vector<uint64_t>>> Catalog::rewrite_volume_rows(std::vector<RowUpdate> updates) {
  std::vector<uint64_t> rows;
  std::vector<std::vector<RowUpdate>> updates_by_lane(volume_lanes_.size());
  for (RowUpdate& update : updates) {
    const uint64_t extent = update.row / layout_.get_extent_row_count();
    if (extent < layout_.get_first_volume_extent()) continue;
    const uint32_t owner_id = store_.get_extent_owner(extent).volume_id;
    const auto entry =
        entries_.find(volume_ids_by_log_.contains(owner_id) ? volume_ids_by_log_.at(owner_id) : owner_id);
    if (entry == entries_.end()) continue;
    const auto lane = std::ranges::find(volume_lanes_, &entry->second.state->get_lane(), &VolumeLane::lane);
    rows.push_back(update.row);
    updates_by_lane[lane - volume_lanes_.begin()].push_back(std::move(update));
  }
  // Each lane gets its rows before the drain of an extent that is freed later (V2).
  std::vector<Task<bool>> writes;
  for (size_t index = 0; index < volume_lanes_.size(); ++index) {
    Lane& lane = *volume_lanes_[index].lane;
    writes.push_back(run_on(lane.get_executor(), lane.rewrite_rows(std::move(updates_by_lane[index]))));
  }
  if (std::ranges::count(co_await run_all(std::move(writes)), false) != 0) co_return std::nullopt;
  co_return rows;
}

Task<Status> Catalog::restore_catalog() {
  ECVOL_CO_RETURN_IF_ERROR(co_await wait_for_pending_change(/*name=*/"", context_.get_io_deadline()));
  if (totals_.is_damaged) {
    const Status status = co_await confirm_catalog_loss(array_, catalog_lane_, store_);
    // Another request may have restored it meanwhile.
    if (totals_.is_damaged) ECVOL_CO_RETURN_IF_ERROR(status);
  }
  const TimePoint deadline = context_.get_io_deadline();
  ECVOL_CO_RETURN_IF_ERROR(co_await wait_for_pending_change(/*name=*/"", deadline));
  if (!totals_.is_damaged) co_return absl::FailedPreconditionError("the catalog is not damaged");
  co_return co_await apply_change(run_exclusively(commit_restoration()), deadline);
}

Task<> Catalog::commit_restoration() {
  const TimePoint deadline = get_time() + context_.options.io_timeout / 2;
  std::vector<Task<bool>> trims;
  trims.reserve(volume_lanes_.size());
  for (const VolumeLane& volume_lane : volume_lanes_)
    trims.push_back(run_on(volume_lane.lane->get_executor(), volume_lane.lane->wait_until_trimmed(deadline)));
  const bool are_rows_current = std::ranges::count(co_await run_all(std::move(trims)), false) == 0;
  if (!co_await commit_snapshot_epoch() || !co_await store_.restore_catalog(are_rows_current)) co_return;
  co_await expire_all_snapshots();
  load_volumes();
  co_await update_templates();
  load_unowned_extents();
  totals_.is_damaged = false;
  services_.is_map_complete = true;
  context_.emit_event(EventSeverity::kWarning, "catalog_restored",
                      "the catalog has {} volumes, and {} extents without an owner are being freed", entries_.size(),
                      freeing_extent_count_);
}

}  // namespace ecvol
