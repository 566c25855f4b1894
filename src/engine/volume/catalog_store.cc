#include "engine/volume/catalog_store.h"

#include <algorithm>
#include <numeric>

namespace ecvol {
namespace {
constexpr uint64_t kLoadBlockCount = 1024;
}  // namespace

Task<Status> CatalogStore::load_blocks(TimePoint deadline) {
  is_complete_ = true;
  table_.assign(layout_.get_extent_map_block() - 1, {});
  remaining_sizes_.assign(table_.size(), 0);
  table_indexes_.clear();
  extent_map_.assign(divide_rounding_up(layout_.extent_count, kExtentEntriesPerBlock),
                     ExtentMapBlock(kExtentEntriesPerBlock));
  for (uint64_t first = 0; first < layout_.get_catalog_block_count(); first += kLoadBlockCount) {
    std::vector<uint64_t> addresses(std::min(kLoadBlockCount, layout_.get_catalog_block_count() - first));
    std::iota(addresses.begin(), addresses.end(), first);
    BlockReads reads = co_await lane_.read_blocks(addresses, deadline);
    if (!reads.status.ok()) {
      for (uint64_t& address : addresses) address += get_second_copy_address();
      const BlockReads second = co_await lane_.read_blocks(addresses, context_.get_io_deadline());
      for (size_t index = 0; index < addresses.size(); ++index) {
        if (!reads.blocks[index]) reads.blocks[index] = second.blocks[index];
        if (reads.blocks[index]) continue;
        if (!absl::IsDataLoss(reads.status)) co_return reads.status;
        if (!absl::IsDataLoss(second.status)) co_return second.status;
        is_complete_ = false;
      }
    }
    for (size_t index = 0; index < addresses.size(); ++index) {
      if (reads.blocks[index]) decode_block(first + index, reads.blocks[index]);
    }
  }
  co_return Status{};
}

void CatalogStore::decode_block(uint64_t index, const Block& block) {
  std::optional<CatalogBlock> content = decode_catalog_block(index, block, layout_);
  generation_ = std::max(generation_, get_sealed_generation(index, block).value_or(0));
  if (!content) {
    is_complete_ = false;
  } else if (index == 0) {
    header_ = std::get<CatalogHeader>(*content);
  } else if (index < layout_.get_extent_map_block()) {
    table_[index - 1] = std::get<VolumeTableBlock>(*std::move(content));
    remaining_sizes_[index - 1] = get_remaining_size(table_[index - 1]);
    for (const VolumeEntry& entry : table_[index - 1]) table_indexes_[entry.id] = index - 1;
  } else {
    extent_map_[index - layout_.get_extent_map_block()] = std::get<ExtentMapBlock>(*std::move(content));
  }
}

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

// An entry stays in its block while it fits. Otherwise it goes to the emptiest one, where it can grow the most.
std::optional<size_t> CatalogStore::choose_table_block(const VolumeEntry& entry) const {
  const size_t size = get_encoded_size(entry);
  if (const auto current = table_indexes_.find(entry.id); current != table_indexes_.end()) {
    const VolumeEntry& old_entry = *std::ranges::find(table_[current->second], entry.id, &VolumeEntry::id);
    if (size <= remaining_sizes_[current->second] + get_encoded_size(old_entry)) return current->second;
  }
  const auto emptiest = std::ranges::max_element(remaining_sizes_);
  if (size > *emptiest) return std::nullopt;
  return emptiest - remaining_sizes_.begin();
}

std::vector<uint64_t> CatalogStore::remove_from_table(uint32_t volume_id) {
  const auto node = table_indexes_.extract(volume_id);
  if (node.empty()) return {};
  const size_t table_index = node.mapped();
  std::erase_if(table_[table_index], [&](const VolumeEntry& entry) { return entry.id == volume_id; });
  remaining_sizes_[table_index] = get_remaining_size(table_[table_index]);
  return {1 + table_index};
}

Task<bool> CatalogStore::store_volume(VolumeEntry entry) {
  const std::optional<size_t> table_index = choose_table_block(entry);
  ECVOL_CHECK(table_index.has_value());
  std::vector<uint64_t> indexes = remove_from_table(entry.id);
  if (indexes.empty() || indexes.front() != 1 + *table_index) indexes.push_back(1 + *table_index);
  if (entry.id > header_.last_volume_id) {
    header_.last_volume_id = entry.id;
    indexes.push_back(0);
  }
  table_indexes_[entry.id] = *table_index;
  table_[*table_index].push_back(std::move(entry));
  remaining_sizes_[*table_index] = get_remaining_size(table_[*table_index]);
  co_return co_await store_blocks(std::move(indexes));
}

Task<bool> CatalogStore::erase_volume(uint32_t volume_id) {
  co_return co_await store_blocks(remove_from_table(volume_id));
}

Task<bool> CatalogStore::store_extent_owners(std::vector<uint32_t> extents, ExtentOwner owner) {
  std::vector<Task<bool>> stores;
  for (size_t index = 0; index < extents.size(); ++index) {
    const uint64_t map_index = extents[index] / kExtentEntriesPerBlock;
    extent_map_[map_index][extents[index] % kExtentEntriesPerBlock] = owner;
    if (index == 0 || map_index != extents[index - 1] / kExtentEntriesPerBlock)
      stores.push_back(store_blocks({layout_.get_extent_map_block() + map_index}));
  }
  co_return std::ranges::count(co_await run_all(std::move(stores)), false) == 0;
}

Task<bool> CatalogStore::store_blocks(std::vector<uint64_t> indexes) {
  ECVOL_CHECK(is_complete_);
  std::vector<BlockWrite> writes;
  for (const uint64_t index : indexes) {
    const Block block = encode_block(index);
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
