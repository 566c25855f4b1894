#include "engine/volume/catalog_store.h"

#include <algorithm>
#include <cstring>
#include <numeric>

#include "base/archive.h"

namespace ecvol {
namespace {
constexpr uint64_t kVolumeEntriesPerBlock = kBlockSize / kVolumeEntrySize;
constexpr uint64_t kLoadBlockCount = 1024;
}  // namespace

Task<Status> CatalogStore::load_blocks(TimePoint deadline) {
  is_complete_ = true;
  volume_entries.assign((layout_.get_extent_map_block() - 1) * kVolumeEntriesPerBlock, {});
  extent_owners.assign(round_up(layout_.extent_count, kExtentEntriesPerBlock), {});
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

void CatalogStore::decode_block(uint64_t address, const Block& block) {
  if (address == 0) {
    is_complete_ &= decode_value(block.get_bytes(), last_volume_id);
  } else if (address < layout_.get_extent_map_block()) {
    for (uint64_t index = 0; index < kVolumeEntriesPerBlock; ++index) {
      VolumeEntry& entry = volume_entries[(address - 1) * kVolumeEntriesPerBlock + index];
      if (decode_value(block.get_bytes().subspan(index * kVolumeEntrySize, kVolumeEntrySize), entry) &&
          entry.size <= layout_.get_capacity()) {
        continue;
      }
      entry = {};
      is_complete_ = false;
    }
  } else {
    std::memcpy(&extent_owners[(address - layout_.get_extent_map_block()) * kExtentEntriesPerBlock], block.data(),
                kBlockSize);
  }
}

Block CatalogStore::encode_block(uint64_t address) const {
  if (address >= layout_.get_catalog_block_count()) return Block::get_zero_block();
  if (address >= layout_.get_extent_map_block()) {
    const ExtentOwner* const first =
        &extent_owners[(address - layout_.get_extent_map_block()) * kExtentEntriesPerBlock];
    return Block::copy_from(reinterpret_cast<const uint8_t*>(first));
  }
  Block block = Block::copy_from(Block::get_zero_block().data());
  if (address == 0) std::ranges::copy(encode_value(last_volume_id), block.data());
  for (uint64_t index = 0; address != 0 && index < kVolumeEntriesPerBlock; ++index) {
    std::ranges::copy(encode_value(volume_entries[(address - 1) * kVolumeEntriesPerBlock + index]),
                      block.data() + index * kVolumeEntrySize);
  }
  return block;
}

Task<bool> CatalogStore::store_volume_entry(size_t index) {
  return store_blocks({0, 1 + index / kVolumeEntriesPerBlock});
}

Task<bool> CatalogStore::store_extent_owner(uint32_t extent) {
  return store_blocks({layout_.get_extent_map_block() + extent / kExtentEntriesPerBlock});
}

Task<bool> CatalogStore::store_blocks(std::vector<uint64_t> addresses) {
  ECVOL_CHECK(is_complete_);
  std::vector<BlockWrite> writes;
  for (const uint64_t address : addresses) {
    const Block block = encode_block(address);
    writes.push_back({address, block});
    writes.push_back({address + get_second_copy_address(), block});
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
