// Loads and verifies the catalog's blocks, and restores a damaged catalog (V4).
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <numeric>
#include <set>

#include "engine/catalog/catalog_arbiter.h"
#include "engine/catalog/catalog_entries.h"
#include "engine/catalog/catalog_store.h"
#include "engine/catalog/lost_owners.h"

namespace ecvol {
namespace {

// Of each copy. It bounds the memory of a load, and the default catalog of a 10+2 set takes one step.
constexpr uint64_t kLoadRowCount = 256;
// A lost header may have counted deleted volumes, whose ids must not be reused.
constexpr uint32_t kLostHeaderIdGap = 1 << 24;

}  // namespace

Task<Status> CatalogStore::load_blocks(TimePoint deadline) {
  ECVOL_CO_RETURN_IF_ERROR(co_await load_rows(/*reads_every_block=*/false, deadline));
  if (doubt_.index) ECVOL_CO_RETURN_IF_ERROR(co_await load_rows(/*reads_every_block=*/true, deadline));
  // A member that looked slow to the takeover may be dead, and must not keep the set from serving (P7).
  const TimePoint absence_deadline = get_time() + 2 * context_.options.absence_timeout;
  const auto may_member_connect = [&] {
    return get_time() < absence_deadline ||
           !array_.sessions.get_connected_members().contains_all(array_.sessions.first_attempt_members);
  };
  while (doubt_.has_unreachable_member && get_time() < deadline && may_member_connect()) {
    co_await context_.scope.sleep_for(context_.timeouts.redundant_read_timeout);
    ECVOL_CO_RETURN_IF_ERROR(co_await load_rows(/*reads_every_block=*/true, deadline));
  }
  context_.loss_consent.withdraw_requests(LossKind::kCatalogBlock);
  if (doubt_.has_pending_member || (doubt_.has_unreachable_member && array_.sessions.has_excess_loss())) {
    co_return context_.make_wait_error(
        fmt::format("enough members to read block {} of the catalog", doubt_.index.value_or(0)));
  }
  if (doubt_.unconfirmed_index &&
      !context_.loss_consent.request_consent(LossKind::kCatalogBlock, doubt_.unconfirmed_ids)) {
    co_return make_error(ErrorCode::kUnavailable,
                         "block {} has no checksum, and only one member confirms it or its parity gives another "
                         "version; bring a missing disk back, or use the block although it may be outdated with "
                         "'ecvol recover --accept-data-loss', which expires all snapshots",
                         *doubt_.unconfirmed_index);
  }
  if (header_.is_being_restored) {
    record_damage("its restoration was interrupted");
    has_lost_volumes_ = true;
  }
  check_volume_table();
  check_extent_map();
  co_return Status{};
}

Task<Status> CatalogStore::load_rows(bool reads_every_block, TimePoint deadline) {
  damage_.clear();
  doubt_ = {};
  wrong_blocks_.clear();
  written_rows_.clear();
  header_ = {};
  is_header_lost_ = false;
  has_lost_volumes_ = false;
  table_.assign(layout_.get_extent_map_block() - 1, {});
  extent_map_.assign(divide_rounding_up(layout_.extent_count, kExtentEntriesPerBlock),
                     ExtentMapBlock(kExtentEntriesPerBlock));
  outdated_rows_.clear();
  unconverted_rows_.clear();
  const uint64_t stripe_block_count = uint64_t{layout_.strip_block_count} * layout_.data_count;
  const uint64_t row_count =
      divide_rounding_up(layout_.get_catalog_block_count(), stripe_block_count) * layout_.strip_block_count;
  // A block leaves the cache once its destage is published, which a row that was read earlier does not show.
  std::map<uint64_t, Block> cached_blocks;
  for (uint64_t index = 0; index < layout_.get_catalog_block_count(); ++index) {
    for (const uint64_t address : {index, index + get_second_copy_address()}) {
      if (const Block* const block = lane_.find_cached_block(address)) cached_blocks[index] = *block;
    }
  }
  for (uint64_t first_row = 0; first_row < row_count; first_row += kLoadRowCount) {
    const uint64_t count = std::min(kLoadRowCount, row_count - first_row);
    std::vector<uint64_t> numbers(2 * count);
    std::iota(numbers.begin(), numbers.begin() + count, first_row);
    std::iota(numbers.begin() + count, numbers.end(), first_row + get_second_copy_row());
    const Result<std::vector<CatalogRow>> rows =
        co_await read_catalog_rows(array_, lane_.get_channels(), std::move(numbers), reads_every_block,
                                   std::max(deadline, get_time() + context_.options.absence_timeout));
    if (!rows.ok()) co_return rows.status();
    for (uint64_t index = 0; index < count; ++index) {
      if (context_.scope.is_stopped()) co_return context_.make_wait_error("the catalog");
      load_row((*rows)[index], (*rows)[count + index], cached_blocks);
      // The lease is renewed on this executor.
      co_await yield_execution();
    }
  }
  co_return Status{};
}

void CatalogStore::load_row(const CatalogRow& first, const CatalogRow& second,
                            const std::map<uint64_t, Block>& cached_blocks) {
  BitMask cached_positions;
  for (const uint32_t position : layout_.get_data_positions()) {
    if (cached_blocks.contains(layout_.get_address({first.row, position}))) cached_positions.insert(position);
  }
  const ConfirmedBlocks confirmed(context_, first, second, cached_positions);
  std::vector<RowDecodings> copies;
  std::vector<Block> data;
  bool has_doubt = false;
  for (const uint32_t position : layout_.get_data_positions()) {
    const uint64_t index = layout_.get_address({first.row, position});
    if (index >= layout_.get_catalog_block_count()) {
      data.push_back(Block::get_zero_block());
      continue;
    }
    CatalogChoice choice{.is_confirmed = true};
    if (cached_positions.contains(position)) {
      choice.block = cached_blocks.at(index);
    } else if (first.published.contains(position) || second.published.contains(position)) {
      choice.block = (first.published.contains(position) ? first : second).blocks[position];
    } else if (confirmed.has_entry(position)) {
      choice.block = confirmed.get_block(index, position);
    } else {
      while (copies.size() < 2) copies.emplace_back(context_, copies.empty() ? first : second);
      choice = choose_catalog_block(index, position, copies[0], copies[1], header_.have_all_blocks_headers,
                                    layout_.parity_count);
    }
    // The content that implies the fewest faults may be the older one.
    const bool is_ambiguous = std::ranges::any_of(choice.alternatives, [&](const Block& block) {
      return decode_catalog_block(index, block, layout_).has_value();
    });
    if (!choice.block || !choice.is_confirmed || is_ambiguous) {
      has_doubt = true;
      doubt_.index = index;
      doubt_.has_unreachable_member |= !(first.unreachable | second.unreachable).is_empty();
      doubt_.has_pending_member |= !(first.pending | second.pending).is_empty();
    }
    // A degraded set of format version 1 has no further evidence.
    if (is_ambiguous || (choice.block && !choice.is_confirmed && first.checksums.check != RowCheck::kNone)) {
      doubt_.unconfirmed_index = index;
      doubt_.unconfirmed_ids.insert(fmt::format("{}.{}", index, compute_crc32c(choice.block.get_bytes())));
      outdated_rows_.insert(first.row);
    }
    if (choice.block && decode_block(index, choice.block)) {
      data.push_back(std::move(choice.block));
    } else {
      record_lost_block(index);
      outdated_rows_.insert(first.row);
    }
  }
  // The entries of these rows may have returned, and the paced repair can take long to reach the table (V9).
  if (has_doubt && first.checksums.check != RowCheck::kNone) {
    for (const CatalogRow* row : {&first, &second}) array_.verification_queue.add_row(row->row);
  }
  if (has_doubt && unconverted_rows_.contains(first.row)) outdated_rows_.insert(first.row);
  if (data.size() != layout_.data_count) return;
  for (const CatalogRow* row : {&first, &second}) compare_row(*row, data, !cached_positions.is_empty());
}

// Has `row` rewritten if it does not hold `data`.
void CatalogStore::compare_row(const CatalogRow& row, const std::vector<Block>& data, bool is_changing) {
  if (is_changing) {
    // The stored row is older than `data`, so only its own parity can show that one of its blocks is wrong.
    if (!is_row_consistent(context_, row)) outdated_rows_.insert(row.row % get_second_copy_row());
    return;
  }
  const BitMask wrong_positions = find_wrong_positions(context_, row, data);
  if (!wrong_positions.is_empty()) outdated_rows_.insert(row.row % get_second_copy_row());
  // The parity of a row with a lost block was computed from arbitrary bytes.
  for (const uint32_t position : row.lost.is_empty() ? wrong_positions - row.published : BitMask{})
    wrong_blocks_.push_back({row.row, position});
}

void CatalogStore::report_wrong_blocks() {
  for (const auto [row, position] : std::exchange(wrong_blocks_, {})) {
    const uint32_t member = layout_.get_member(row, position);
    ++array_.sessions.get_statistics(member).checksum_error_count;
    context_.emit_event(EventSeverity::kWarning, "catalog_block_repaired",
                        "member {} has a wrong block of the catalog at offset {}, which is being rewritten", member,
                        layout_.get_row_offset(row));
  }
}

// The header comes first.
bool CatalogStore::decode_block(uint64_t index, const Block& block) {
  const std::optional<uint64_t> generation = verify_block_header(index, block);
  generation_ = std::max(generation_, generation.value_or(0));
  if (!generation && has_same_content(block, Block::get_zero_block())) return true;
  written_rows_.insert(layout_.locate_block(index).row);
  if (!generation && header_.have_all_blocks_headers) return false;
  if (!generation) unconverted_rows_.insert(layout_.locate_block(index).row);
  std::optional<CatalogBlock> content = decode_catalog_block(index, block, layout_);
  if (!content) return false;
  if (index == 0) {
    header_ = std::get<CatalogHeader>(*content);
  } else if (index < layout_.get_extent_map_block()) {
    table_[index - 1] = std::get<VolumeTableBlock>(*std::move(content));
  } else {
    extent_map_[index - layout_.get_extent_map_block()] = std::get<ExtentMapBlock>(*std::move(content));
  }
  return true;
}

void CatalogStore::record_damage(std::string description) {
  if (damage_.empty()) damage_ = std::move(description);
}

void CatalogStore::record_lost_block(uint64_t index) {
  record_damage(fmt::format("neither copy of block {} can be verified", index));
  if (index == 0) {
    is_header_lost_ = true;
  } else if (index < layout_.get_extent_map_block()) {
    has_lost_volumes_ = true;
  } else {
    std::ranges::fill(extent_map_[index - layout_.get_extent_map_block()], ExtentOwner{ExtentOwner::kUnknown, 0});
  }
}

// Removes the entries that contradict each other.
void CatalogStore::check_volume_table() {
  std::map<uint32_t, size_t> id_counts;
  std::map<std::string, size_t> name_counts;
  for (const VolumeEntry& entry : list_volumes()) {
    ++id_counts[entry.id];
    ++name_counts[entry.name];
    if (entry.id > header_.last_volume_id) {
      record_damage(fmt::format("volume id {} is above the highest id {}", entry.id, header_.last_volume_id));
      is_header_lost_ = true;
    }
  }
  table_indexes_.clear();
  remaining_sizes_.clear();
  for (size_t table_index = 0; table_index < table_.size(); ++table_index) {
    std::erase_if(table_[table_index], [&](const VolumeEntry& entry) {
      if (id_counts[entry.id] == 1 && name_counts[entry.name] == 1) return false;
      record_damage(fmt::format("volume {} has the id or the name of another volume", entry.id));
      outdated_rows_.insert(layout_.locate_block(1 + table_index).row);
      has_lost_volumes_ = true;
      return true;
    });
    for (const VolumeEntry& entry : table_[table_index]) table_indexes_[entry.id] = table_index;
    remaining_sizes_.push_back(get_remaining_size(table_[table_index]));
  }
  if (const std::vector<VolumeEntry> clones = list_orphaned_clones(list_volumes()); !clones.empty()) {
    record_damage(fmt::format("the template {} of volume id {} is missing", clones[0].template_id, clones[0].id));
    has_lost_volumes_ = true;
  }
}

// Makes the owners unknown that contradict each other or the table.
void CatalogStore::check_extent_map() {
  const auto forget_owner = [&](uint32_t extent) {
    get_mutable_owner(extent) = {ExtentOwner::kUnknown, 0};
    outdated_rows_.insert(layout_.locate_block(layout_.get_extent_map_block() + extent / kExtentEntriesPerBlock).row);
  };
  // For each volume, the extent that has each of its indexes. Extent 0 is the catalog's.
  absl::flat_hash_map<uint32_t, std::vector<uint32_t>> volume_extents;
  for (const VolumeEntry& entry : list_volumes())
    volume_extents[entry.id].resize(divide_rounding_up(entry.size, layout_.get_extent_size()));
  for (uint32_t extent = layout_.get_first_volume_extent(); extent < layout_.extent_count; ++extent) {
    const ExtentOwner owner = get_extent_owner(extent);
    if (owner.volume_id == ExtentOwner::kFree || owner.volume_id == ExtentOwner::kUnknown) continue;
    const auto extents = volume_extents.find(owner.volume_id);
    if (extents == volume_extents.end()) {
      if (owner.volume_id <= header_.last_volume_id) continue;
      record_damage(fmt::format("extent {} belongs to volume id {}, and the highest id is {}", extent, owner.volume_id,
                                header_.last_volume_id));
      has_lost_volumes_ = true;
      is_header_lost_ = true;
    } else if (owner.volume_extent >= extents->second.size()) {
      record_damage(fmt::format("extent {} lies after the end of volume id {}", extent, owner.volume_id));
      forget_owner(extent);
    } else if (const uint32_t other = std::exchange(extents->second[owner.volume_extent], extent); other != 0) {
      record_damage(
          fmt::format("extents {} and {} hold the same range of volume id {}", other, extent, owner.volume_id));
      forget_owner(extent);
      forget_owner(other);
    }
  }
}

Task<bool> CatalogStore::store_outdated_rows() {
  const bool was_finished = header_.have_all_blocks_headers && !header_.is_being_restored;
  outdated_rows_.merge(std::exchange(unconverted_rows_, {}));
  while (!outdated_rows_.empty()) {
    if (!co_await store_row(outdated_rows_.extract(outdated_rows_.begin()).value())) co_return false;
  }
  header_.have_all_blocks_headers = true;
  header_.is_being_restored = false;
  // The header of an empty catalog is stored with the first volume.
  if (was_finished || generation_ == 0) co_return true;
  co_return co_await store_row(0);
}

Task<bool> CatalogStore::restore_catalog(bool are_rows_current) {
  std::map<uint32_t, OwnedExtents> owned_extents;
  std::map<uint32_t, uint32_t> extent_counts;  // Of the volumes that have extents and no entry.
  uint32_t last_volume_id =
      std::max(header_.last_volume_id, table_indexes_.empty() ? 0 : table_indexes_.rbegin()->first);
  for (uint32_t extent = layout_.get_first_volume_extent(); extent < layout_.extent_count; ++extent) {
    const ExtentOwner owner = get_extent_owner(extent);
    if (owner.volume_id == ExtentOwner::kFree || owner.volume_id == ExtentOwner::kUnknown) continue;
    last_volume_id = std::max(last_volume_id, owner.volume_id);
    if (!has_lost_volumes_ || table_indexes_.contains(owner.volume_id)) continue;
    extent_counts[owner.volume_id] = std::max(extent_counts[owner.volume_id], owner.volume_extent + 1);
    owned_extents[owner.volume_id][owner.volume_extent] = extent;
  }
  for (const auto& [owner_id, extents] : owned_extents) {
    if (co_await is_undo_log(array_, lane_.get_channels(), owner_id, extents, are_rows_current))
      extent_counts.erase(owner_id);
  }
  header_.last_volume_id = std::min<uint64_t>(uint64_t{last_volume_id} + (is_header_lost_ ? kLostHeaderIdGap : 0),
                                              ExtentOwner::kUnknown - 1);
  // Without this flag, a crash could leave a table that is consistent and lacks the recovered volumes.
  header_.is_being_restored = true;
  damage_.clear();
  if (!co_await store_blocks({0})) co_return false;

  std::set<std::string> names;
  std::set<uint32_t> template_ids;
  for (const VolumeEntry& entry : list_volumes()) {
    names.insert(entry.name);
    template_ids.insert(entry.template_id);
    for (const SnapshotEntry& snapshot : entry.snapshots.entries) extent_counts.erase(snapshot.id);
  }
  for (const auto [volume_id, extent_count] : extent_counts) {
    VolumeEntry entry{.id = volume_id,
                      .size = std::min(extent_count * layout_.get_extent_size(), layout_.get_capacity()),
                      .name = fmt::format("recovered-{}", volume_id)};
    while (names.contains(entry.name)) entry.name += '_';
    entry.attributes.emplace(kSingleWriterDefaultAttribute, "");
    if (template_ids.contains(volume_id)) entry.attributes.emplace(kTemplateAttribute, "");
    if (can_store_volume(entry) && !co_await store_volume(std::move(entry))) co_return false;
  }
  for (VolumeEntry& clone : list_orphaned_clones(list_volumes())) {
    clone.template_id = 0;
    if (!co_await store_volume(std::move(clone))) co_return false;
  }
  // The recovered volumes may have conflicting extents too.
  check_extent_map();
  damage_.clear();
  co_return co_await store_outdated_rows();
}

}  // namespace ecvol
