#include "engine/catalog/catalog_store.h"

#include <algorithm>

namespace ecvol {

Block CatalogStore::encode_block(uint64_t index) {
  if (index >= layout_.get_catalog_block_count()) return Block::get_zero_block();
  if (index == 0) return encode_catalog_block(index, ++generation_, header_);
  if (index < layout_.get_extent_map_block()) return encode_catalog_block(index, ++generation_, table_[index - 1]);
  return encode_catalog_block(index, ++generation_, extent_map_[index - layout_.get_extent_map_block()]);
}

std::vector<VolumeEntry> CatalogStore::list_volumes() const {
  std::vector<VolumeEntry> volumes;
  for (const VolumeTableBlock& entries : table_) volumes.insert(volumes.end(), entries.begin(), entries.end());
  return volumes;
}

const VolumeEntry* CatalogStore::find_volume(uint32_t volume_id) const {
  const auto table_index = table_indexes_.find(volume_id);
  if (table_index == table_indexes_.end()) return nullptr;
  return &*std::ranges::find(table_[table_index->second], volume_id, &VolumeEntry::id);
}

VolumeEntry CatalogStore::copy_trim_into(VolumeEntry entry) const {
  if (const VolumeEntry* const current = find_volume(entry.id)) entry.trim = current->trim;
  return entry;
}

// An entry stays in its block while it fits. Otherwise it goes to the emptiest one, where it can grow the most.
std::optional<size_t> CatalogStore::choose_table_block(const VolumeEntry& entry, size_t reserve_size,
                                                       const std::vector<size_t>& remaining_sizes) const {
  const size_t size = get_encoded_size(entry);
  if (const auto current = table_indexes_.find(entry.id); current != table_indexes_.end()) {
    const VolumeEntry& old_entry = *std::ranges::find(table_[current->second], entry.id, &VolumeEntry::id);
    const size_t old_size = get_encoded_size(old_entry);
    if (size <= old_size || size + reserve_size <= remaining_sizes[current->second] + old_size) return current->second;
  }
  const auto emptiest = std::ranges::max_element(remaining_sizes);
  if (size + reserve_size > *emptiest) return std::nullopt;
  return emptiest - remaining_sizes.begin();
}

std::vector<size_t> CatalogStore::plan_replacements(const std::vector<VolumeEntry>& entries) const {
  std::vector<size_t> remaining_sizes = remaining_sizes_;
  std::vector<size_t> table_indexes;
  std::set<size_t> changed_indexes;
  for (const VolumeEntry& entry : entries) {
    const VolumeEntry stored = copy_trim_into(entry);
    const bool adds_snapshot = entry.snapshots.entries.size() > find_volume(entry.id)->snapshots.entries.size();
    const std::optional<size_t> table_index =
        choose_table_block(stored, kTrimReserveSize + (adds_snapshot ? kSnapshotHeadroomSize : 0), remaining_sizes);
    if (!table_index) return {};
    remaining_sizes[table_indexes_.at(entry.id)] += get_encoded_size(*find_volume(entry.id));
    remaining_sizes[*table_index] -= get_encoded_size(stored);
    changed_indexes.insert({table_indexes_.at(entry.id), *table_index});
    table_indexes.push_back(*table_index);
  }
  // Both copies of the header and of each changed block are in one request. One entry may always move.
  if (1 + changed_indexes.size() > std::max<size_t>(layout_.max_request_block_count / 2, 3)) return {};
  return table_indexes;
}

std::vector<size_t> CatalogStore::choose_table_blocks(const std::vector<VolumeEntry>& new_entries) const {
  // Both copies of the header and of each changed block are in one request.
  const size_t max_block_count = std::max<size_t>(layout_.max_request_block_count / 2, 2) - 1;
  if (std::min(new_entries.size(), table_.size()) > max_block_count) return {};
  std::vector<size_t> remaining_sizes = remaining_sizes_;
  std::vector<size_t> table_indexes;
  for (const VolumeEntry& entry : new_entries) {
    const size_t size = get_encoded_size(entry);
    const auto emptiest = std::ranges::max_element(remaining_sizes);
    if (size + kTrimReserveSize > *emptiest) return {};
    *emptiest -= size;
    table_indexes.push_back(emptiest - remaining_sizes.begin());
  }
  return table_indexes;
}

bool CatalogStore::stays_in_intact_row(const VolumeEntry& entry) const {
  const size_t table_index = table_indexes_.at(entry.id);
  return choose_table_block(copy_trim_into(entry), kTrimReserveSize) == table_index &&
         !outdated_rows_.contains(layout_.locate_block(1 + table_index).row);
}

std::vector<uint64_t> CatalogStore::remove_from_table(uint32_t volume_id) {
  const auto node = table_indexes_.extract(volume_id);
  if (node.empty()) return {};
  const size_t table_index = node.mapped();
  std::erase_if(table_[table_index], [&](const VolumeEntry& entry) { return entry.id == volume_id; });
  return {1 + table_index};
}

void CatalogStore::set_former_name_holders(std::vector<FormerNameHolder> holders) {
  is_header_changed_ |= holders != header_.former_name_holders;
  header_.former_name_holders = std::move(holders);
}

Task<bool> CatalogStore::store_volume(VolumeEntry entry) {
  co_return co_await store_entry(copy_trim_into(std::move(entry)), kTrimReserveSize);
}

Task<bool> CatalogStore::add_volumes(std::vector<VolumeEntry> entries) {
  const std::vector<size_t> table_indexes = choose_table_blocks(entries);
  ECVOL_CHECK(!table_indexes.empty() && entries.front().id > header_.last_volume_id, entries.size());
  header_.last_volume_id = entries.back().id;
  is_header_changed_ = false;
  for (size_t index = 0; index < entries.size(); ++index) {
    table_indexes_[entries[index].id] = table_indexes[index];
    table_[table_indexes[index]].push_back(std::move(entries[index]));
  }
  std::vector<uint64_t> indexes;
  for (const size_t table_index : std::set(table_indexes.begin(), table_indexes.end())) {
    remaining_sizes_[table_index] = get_remaining_size(table_[table_index]);
    indexes.push_back(1 + table_index);
  }
  indexes.push_back(0);
  co_return co_await store_blocks(std::move(indexes));
}

Task<TrimStoreResult> CatalogStore::store_trim(uint32_t volume_id, StoredTrim trim) {
  VolumeEntry entry = *find_volume(volume_id);
  entry.trim = trim;
  TrimStoreResult result;
  if (choose_table_block(entry, /*reserve_size=*/0)) {
    result.is_stored = co_await store_entry(std::move(entry), /*reserve_size=*/0);
  } else {
    const auto has_trim = [](const VolumeEntry& other) { return other.trim.blocks.get_count() != 0; };
    for (const std::vector<VolumeEntry>& entries : table_)
      result.other_trim_count += std::ranges::count_if(entries, has_trim);
  }
  co_return result;
}

std::vector<uint64_t> CatalogStore::move_to_table_block(VolumeEntry entry, size_t table_index) {
  std::vector<uint64_t> indexes = remove_from_table(entry.id);
  if (indexes.empty() || indexes.front() != 1 + table_index) indexes.push_back(1 + table_index);
  const uint32_t last_id = entry.snapshots.entries.empty() ? entry.id : entry.snapshots.entries.back().id;
  if (last_id > header_.last_volume_id) {
    header_.last_volume_id = last_id;
    is_header_changed_ = true;
  }
  if (std::exchange(is_header_changed_, false)) indexes.push_back(0);
  table_indexes_[entry.id] = table_index;
  table_[table_index].push_back(std::move(entry));
  return indexes;
}

void CatalogStore::update_remaining_sizes(const std::vector<uint64_t>& indexes) {
  for (const uint64_t index : indexes) {
    if (index != 0) remaining_sizes_[index - 1] = get_remaining_size(table_[index - 1]);
  }
}

Task<bool> CatalogStore::store_volumes(std::vector<VolumeEntry> entries) {
  const std::vector<size_t> table_indexes = plan_replacements(entries);
  ECVOL_CHECK(!table_indexes.empty() && damage_.empty(), entries.size());
  std::set<uint64_t> indexes;
  for (size_t index = 0; index < entries.size(); ++index) {
    std::ranges::copy(move_to_table_block(copy_trim_into(std::move(entries[index])), table_indexes[index]),
                      std::inserter(indexes, indexes.end()));
  }
  std::vector changed_indexes(indexes.begin(), indexes.end());
  update_remaining_sizes(changed_indexes);
  co_return co_await store_blocks(std::move(changed_indexes));
}

Task<bool> CatalogStore::store_entry(VolumeEntry entry, size_t reserve_size) {
  const std::optional<size_t> table_index = choose_table_block(entry, reserve_size);
  ECVOL_CHECK(table_index.has_value());
  std::vector<uint64_t> indexes = move_to_table_block(std::move(entry), *table_index);
  update_remaining_sizes(indexes);
  // One copy of the row may be unreadable, and the destage of a full row reads nothing.
  if (!damage_.empty()) co_return co_await store_row(layout_.locate_block(1 + *table_index).row);
  co_return co_await store_blocks(std::move(indexes));
}

Task<bool> CatalogStore::erase_volume(uint32_t volume_id) {
  std::vector<uint64_t> indexes = remove_from_table(volume_id);
  update_remaining_sizes(indexes);
  if (std::exchange(is_header_changed_, false)) indexes.push_back(0);
  co_return co_await store_blocks(std::move(indexes));
}

Task<bool> CatalogStore::store_extent_owners(std::vector<uint32_t> extents, ExtentOwner owner) {
  std::vector<Task<bool>> stores;
  for (size_t index = 0; index < extents.size(); ++index) {
    const uint64_t map_index = extents[index] / kExtentEntriesPerBlock;
    get_mutable_owner(extents[index]) = owner;
    if (index == 0 || map_index != extents[index - 1] / kExtentEntriesPerBlock)
      stores.push_back(store_blocks({layout_.get_extent_map_block() + map_index}));
  }
  co_return std::ranges::count(co_await run_all(std::move(stores)), false) == 0;
}

Task<bool> CatalogStore::store_row(uint64_t row) {
  std::vector<uint64_t> indexes;
  for (const uint32_t position : layout_.get_data_positions())
    indexes.push_back(layout_.get_address({row % get_second_copy_row(), position}));
  return store_blocks(std::move(indexes));
}

std::vector<uint64_t> CatalogStore::list_undecodable_rows() const {
  const auto is_decodable = [&](uint64_t row) {
    BitMask positions = layout_.get_positions(row, array_.sessions.get_readable_members(row));
    if (positions.get_count() >= layout_.data_count) return true;
    for (const auto& [position, block] : array_.overlay.get_blocks(row)) {
      if (block) positions.insert(position);
    }
    BitMask cached;
    for (const uint32_t position : layout_.get_data_positions()) {
      if (lane_.find_cached_block(layout_.get_address({row, position})) != nullptr) cached.insert(position);
    }
    return std::max(positions.get_count(), cached.get_count()) >= layout_.data_count;
  };
  std::vector<uint64_t> rows;
  for (const uint64_t row : written_rows_) {
    if (!is_decodable(row) || !is_decodable(row + get_second_copy_row())) rows.push_back(row);
  }
  return rows;
}

Task<bool> CatalogStore::store_blocks(std::vector<uint64_t> indexes) {
  std::vector<BlockWrite> writes;
  for (const uint64_t index : indexes) {
    ECVOL_CHECK(damage_.empty() || !outdated_rows_.contains(layout_.locate_block(index).row));
    const Block block = encode_block(index);
    written_rows_.insert(layout_.locate_block(index).row);
    writes.push_back({index, block});
    writes.push_back({index + get_second_copy_address(), block});
  }
  // Allocations come in bursts on one block. They share the last queued request if it writes the same blocks.
  std::shared_ptr<WriteRequest> request = stream_.requests.empty() ? nullptr : stream_.requests.back();
  if (request && request->state == WriteRequest::State::kQueued &&
      std::ranges::equal(request->writes, writes, {}, &BlockWrite::address, &BlockWrite::address)) {
    request->writes = std::move(writes);
  } else {
    request = std::make_shared<WriteRequest>();
    request->writes = std::move(writes);
    lane_.get_write_queue().enqueue_request(stream_, request);
  }
  co_await request->finished.wait_until([&] { return request->is_finished(); });
  co_return request->state == WriteRequest::State::kCommitted;
}

}  // namespace ecvol
