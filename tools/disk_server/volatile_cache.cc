#include "tools/disk_server/volatile_cache.h"

#include <algorithm>
#include <cstring>

namespace ecvol {
namespace {

constexpr uint64_t kSectorSize = 512;
constexpr size_t kMaxBlockCount = 64 * kMiB / kBlockSize;

// The length of the part of a range that lies in the same `unit_size` unit as its start.
size_t get_part_length(uint64_t offset, size_t length, uint64_t unit_size) {
  return std::min<uint64_t>(length, unit_size - offset % unit_size);
}

}  // namespace

Status VolatileCache::read_bytes(uint64_t offset, MutableBytes buffer) {
  const std::lock_guard lock(mutex_);
  ECVOL_RETURN_IF_ERROR(file_.read_bytes(offset, buffer));
  const uint64_t end = offset + buffer.size();
  for (auto entry = blocks_.lower_bound(offset / kBlockSize); entry != blocks_.end() && entry->first * kBlockSize < end;
       ++entry) {
    const uint64_t start = std::max(offset, entry->first * kBlockSize);
    std::memcpy(&buffer[start - offset], entry->second.data() + start % kBlockSize,
                get_part_length(start, end - start, kBlockSize));
  }
  return {};
}

Status VolatileCache::write_bytes(uint64_t offset, Bytes data, bool force_unit_access, BlockSet& unflushed_blocks) {
  const std::lock_guard lock(mutex_);
  if (force_unit_access) {
    ECVOL_RETURN_IF_ERROR(write_back_range_locked(offset, data.size()));
    return file_.write_bytes(offset, data);
  }
  while (blocks_.size() >= kMaxBlockCount) {
    const auto evicted_block = blocks_.lower_bound(random_generator_() % (file_.get_size() / kBlockSize));
    ECVOL_RETURN_IF_ERROR(write_back_block(evicted_block == blocks_.end() ? blocks_.begin() : evicted_block));
  }
  if (unflushed_blocks.size() >= 2 * kMaxBlockCount) {
    absl::erase_if(unflushed_blocks, [this](uint64_t index) { return !blocks_.contains(index); });
  }
  while (!data.empty()) {
    const Bytes part = data.first(get_part_length(offset, data.size(), kBlockSize));
    ECVOL_RETURN_IF_ERROR(cache_bytes(offset, part, unflushed_blocks));
    ECVOL_RETURN_IF_ERROR(write_random_sectors(offset, part));
    data = data.subspan(part.size());
    offset += part.size();
  }
  return {};
}

void VolatileCache::adopt_earlier_blocks(uint64_t generation, BlockSet& unflushed_blocks) {
  const std::lock_guard lock(mutex_);
  if (generation <= generation_) return;
  generation_ = generation;
  for (const auto& [index, block] : blocks_) unflushed_blocks.insert(index);
}

// `data` lies within one block.
Status VolatileCache::cache_bytes(uint64_t offset, Bytes data, BlockSet& unflushed_blocks) {
  const uint64_t index = offset / kBlockSize;
  auto entry = blocks_.find(index);
  if (entry == blocks_.end()) {
    Block block = Block::allocate();
    if (data.size() < kBlockSize) ECVOL_RETURN_IF_ERROR(file_.read_bytes(index * kBlockSize, block.get_bytes()));
    entry = blocks_.emplace(index, std::move(block)).first;
  }
  std::ranges::copy(data, entry->second.data() + offset % kBlockSize);
  unflushed_blocks.insert(index);
  return {};
}

// Of four blocks, on average two stay in memory only, one reaches the file, and one is torn.
Status VolatileCache::write_random_sectors(uint64_t offset, Bytes data) {
  const uint64_t outcome = random_generator_() % 4;
  if (outcome < 2) return {};
  if (outcome == 2) return file_.write_bytes(offset, data);
  for (uint64_t sector_mask = random_generator_(); !data.empty(); sector_mask >>= 1) {
    const Bytes part = data.first(get_part_length(offset, data.size(), kSectorSize));
    if ((sector_mask & 1) != 0) ECVOL_RETURN_IF_ERROR(file_.write_bytes(offset, part));
    data = data.subspan(part.size());
    offset += part.size();
  }
  return {};
}

Status VolatileCache::write_back_block(BlockMap::iterator entry) {
  ECVOL_RETURN_IF_ERROR(file_.write_bytes(entry->first * kBlockSize, entry->second.get_bytes()));
  blocks_.erase(entry);
  return {};
}

Status VolatileCache::write_back_blocks(BlockSet& blocks) {
  const std::lock_guard lock(mutex_);
  for (const uint64_t index : blocks) {
    if (const auto entry = blocks_.find(index); entry != blocks_.end()) ECVOL_RETURN_IF_ERROR(write_back_block(entry));
  }
  blocks.clear();
  return {};
}

Status VolatileCache::write_back_range(uint64_t offset, uint64_t length) {
  const std::lock_guard lock(mutex_);
  return write_back_range_locked(offset, length);
}

Status VolatileCache::write_back_range_locked(uint64_t offset, uint64_t length) {
  while (true) {
    const auto entry = blocks_.lower_bound(offset / kBlockSize);
    if (entry == blocks_.end() || entry->first * kBlockSize >= offset + length) return {};
    ECVOL_RETURN_IF_ERROR(write_back_block(entry));
  }
}

}  // namespace ecvol
