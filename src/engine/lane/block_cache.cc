#include "engine/lane/block_cache.h"

#include <algorithm>
#include <ranges>

namespace ecvol {
namespace {
// Memory for a block besides its data, which is all that a zero block costs.
constexpr uint32_t kBlockOverheadSize = 128;
}  // namespace

void BlockCache::charge_account(DirtyAccount& account, uint64_t block_count) {
  account.dirty_bytes += block_count * kBlockSize;
  dirty_byte_change_ += block_count * kBlockSize;
}

void BlockCache::update_budget() {
  if (dirty_byte_change_ != 0)
    budget_.dirty_bytes.fetch_add(std::exchange(dirty_byte_change_, 0), std::memory_order_relaxed);
}

void BlockCache::apply_record(DataRecord record, std::span<DirtyAccount* const> accounts, TimePoint now) {
  const uint64_t sequence = get_head();
  uint32_t byte_count = 0;
  for (const BlockWrite& write : record.writes)
    byte_count += kBlockOverheadSize + (write.block.is_zero_block() ? 0 : kBlockSize);
  records_.push_back({.byte_count = byte_count});
  record_bytes_ += byte_count;
  budget_.journal_bytes.fetch_add(byte_count, std::memory_order_relaxed);
  if (record.kind == RecordKind::kWhole) {
    for (const BlockWrite& write : record.writes) rows_.prefetch(layout_.locate_block(write.address).row);
    for (size_t index = 0; index < record.writes.size(); ++index) {
      insert_block(std::move(record.writes[index]), accounts[accounts.size() == 1 ? 0 : index], sequence, now);
    }
    return;
  }
  if (record.kind == RecordKind::kFirstPart) {
    ECVOL_CHECK(!request_sequence_);
    request_sequence_ = sequence;
    pin_record(sequence);
  }
  ECVOL_CHECK(request_sequence_.has_value());
  std::ranges::move(record.writes, std::back_inserter(request_writes_));
  if (record.kind != RecordKind::kLastPart) return;
  const uint64_t first_sequence = *std::exchange(request_sequence_, std::nullopt);
  for (BlockWrite& write : request_writes_) insert_block(std::move(write), accounts.front(), first_sequence, now);
  request_writes_.clear();
  for (uint64_t inner = first_sequence + 1; inner <= sequence; ++inner)
    records_[inner - tail_].is_inside_request = true;
  unpin_record(first_sequence);
}

void BlockCache::insert_block(BlockWrite write, DirtyAccount* account, uint64_t sequence, TimePoint now) {
  const BlockLocation location = layout_.locate_block(write.address);
  Row& row = rows_[location.row];
  if (!std::exchange(row.is_listed, true)) dirty_rows_.push_back({location.row, now});
  pin_record(sequence);
  ++block_count_;
  if (row.is_undestageable) transfer_charge(*account, 1);
  CachedBlock block{std::move(write.block), account, sequence, static_cast<uint8_t>(location.position)};
  if (auto* const old = std::ranges::find(row.blocks, block.position, &CachedBlock::position);
      old != row.blocks.end()) {
    release_block(row, *old);
    *old = std::move(block);
  } else {
    row.blocks.push_back(std::move(block));
  }
}

void BlockCache::transfer_charge(DirtyAccount& account, int64_t block_count) {
  charge_account(account, -block_count);
  account.undestageable_block_count += block_count;
  undestageable_block_count_ += block_count;
  budget_.undestageable_bytes += block_count * kBlockSize;
}

void BlockCache::release_block(const Row& row, const CachedBlock& block) {
  if (row.is_undestageable) transfer_charge(*block.account, -1);
  unpin_record(block.sequence);
  --block_count_;
  block.account->dirty_bytes -= kBlockSize;
  dirty_byte_change_ -= kBlockSize;
}

const Block* BlockCache::find_block(uint64_t address) const {
  const BlockLocation location = layout_.locate_block(address);
  const auto row = rows_.find(location.row);
  if (row == rows_.end()) return nullptr;
  const auto* const block = std::ranges::find(row->second.blocks, location.position, &CachedBlock::position);
  return block != row->second.blocks.end() ? &block->block : nullptr;
}

BitMask BlockCache::get_positions(uint64_t row) const {
  BitMask positions;
  if (const auto entry = rows_.find(row); entry != rows_.end()) {
    for (const CachedBlock& cached : entry->second.blocks) positions.insert(cached.position);
  }
  return positions;
}

size_t BlockCache::count_leading_full_rows(size_t max_row_count) const {
  if (!retry_rows_.empty()) return 0;
  const auto rows = dirty_rows_ | std::views::take(max_row_count);
  const auto is_full = [&](const ListedRow& listed) {
    return rows_.at(listed.row).blocks.size() == layout_.data_count;
  };
  return std::ranges::find_if_not(rows, is_full) - rows.begin();
}

void BlockCache::drop_block(BlockLocation location, const Block& block) {
  const auto row = rows_.find(location.row);
  if (row == rows_.end()) return;
  auto& blocks = row->second.blocks;
  auto* const cached = std::ranges::find(blocks, location.position, &CachedBlock::position);
  if (cached == blocks.end() || cached->block.data() != block.data()) return;
  release_block(row->second, *cached);
  blocks.erase(cached);
}

std::optional<TimePoint> BlockCache::get_oldest_time() const {
  return dirty_rows_.empty() ? std::nullopt : std::optional(dirty_rows_.front().time);
}

std::optional<TimePoint> BlockCache::get_retry_time() const {
  return retry_rows_.empty() ? std::nullopt : std::optional(retry_rows_.front().time);
}

std::vector<uint64_t> BlockCache::take_rows(TimePoint dirty_before, TimePoint now, size_t max_row_count,
                                            size_t max_block_count) {
  std::vector<uint64_t> rows;
  size_t block_count = 0;
  for (const ListedRow& listed : dirty_rows_ | std::views::take(max_row_count)) rows_.prefetch(listed.row);
  const auto take_from = [&](std::deque<ListedRow>& list, TimePoint limit, size_t row_count) {
    for (; !list.empty() && list.front().time <= limit && rows.size() < row_count && block_count < max_block_count;
         list.pop_front()) {
      const auto row = rows_.find(list.front().row);
      block_count += row->second.blocks.size();
      if (row->second.blocks.empty()) {
        rows_.erase(row);
      } else {
        rows.push_back(row->first);
        row->second.blocks.front().block.prefetch_reference_count();
      }
    }
  };
  // Rows that keep failing leave room for the others.
  take_from(retry_rows_, now, divide_rounding_up(max_row_count, 2));
  take_from(dirty_rows_, dirty_before, max_row_count);
  take_from(retry_rows_, now, max_row_count);
  std::ranges::sort(rows);
  return rows;
}

RowUpdate BlockCache::pick_blocks(uint64_t row, std::vector<uint64_t>& pins) {
  Row& entry = rows_.at(row);
  RowUpdate update{
      .row = row, .is_parity_distrusted = entry.is_parity_distrusted, .is_undestageable = entry.is_undestageable};
  for (CachedBlock& cached : entry.blocks) {
    cached.is_picked = true;
    update.blocks.push_back({cached.position, cached.block});
    if (!pins.empty() && pins.back() == cached.sequence) continue;
    pins.push_back(cached.sequence);
    pin_record(cached.sequence);
  }
  return update;
}

void BlockCache::distrust_parities() {
  for (auto& [row, entry] : rows_) entry.is_parity_distrusted = !entry.blocks.empty();
}

void BlockCache::mark_undestageable(uint64_t row) {
  Row& entry = rows_.at(row);
  if (std::exchange(entry.is_undestageable, true)) return;
  undestageable_rows_.insert(row);
  if (is_catalog_row(row)) ++budget_.undestageable_catalog_row_count;
  for (const CachedBlock& cached : entry.blocks) transfer_charge(*cached.account, 1);
}

std::vector<uint64_t> BlockCache::list_undestageable_blocks() const {
  std::vector<std::pair<uint64_t, uint64_t>> blocks;  // Sequence and address.
  for (const uint64_t row : undestageable_rows_) {
    for (const CachedBlock& cached : rows_.at(row).blocks)
      blocks.emplace_back(cached.sequence, layout_.get_address({row, cached.position}));
  }
  std::ranges::sort(blocks);
  std::vector<uint64_t> addresses;
  addresses.reserve(blocks.size());
  for (const auto& [sequence, address] : blocks) addresses.push_back(address);
  return addresses;
}

void BlockCache::copy_undestageable_blocks(std::span<const uint64_t> addresses, std::vector<BlockWrite>& writes,
                                           std::vector<DirtyAccount*>& accounts) const {
  for (const uint64_t address : addresses) {
    const BlockLocation location = layout_.locate_block(address);
    if (!undestageable_rows_.contains(location.row)) continue;
    const auto& blocks = rows_.at(location.row).blocks;
    const auto* const cached = std::ranges::find(blocks, location.position, &CachedBlock::position);
    if (cached == blocks.end()) continue;
    writes.push_back({address, cached->block});
    accounts.push_back(cached->account);
  }
}

uint64_t BlockCache::find_undestageable_tail() const {
  uint64_t sequence = get_head();
  for (const uint64_t row : undestageable_rows_) {
    for (const CachedBlock& cached : rows_.at(row).blocks) sequence = std::min(sequence, cached.sequence);
  }
  return tail_ + limit_to_whole_requests(sequence - tail_);
}

void BlockCache::prefetch_rows(std::span<const uint64_t> rows) const {
  for (const uint64_t row : rows) rows_.prefetch(row);
  for (const uint64_t row : rows) {
    for (const CachedBlock& cached : rows_.at(row).blocks) cached.block.prefetch_reference_count();
  }
}

void BlockCache::return_row(uint64_t row, std::optional<TimePoint> retry_time, TimePoint now) {
  const auto entry = rows_.find(row);
  auto& blocks = entry->second.blocks;
  if (retry_time) {
    for (CachedBlock& block : blocks) block.is_picked = false;
    retry_rows_.push_back({row, *retry_time});
    return;
  }
  entry->second.is_parity_distrusted = false;
  if (std::exchange(entry->second.is_undestageable, false)) {
    undestageable_rows_.erase(row);
    if (is_catalog_row(row)) --budget_.undestageable_catalog_row_count;
    for (const CachedBlock& block : blocks) transfer_charge(*block.account, -1);
  }
  for (const CachedBlock& block : blocks) {
    if (block.is_picked) release_block(entry->second, block);
  }
  blocks.erase(std::remove_if(blocks.begin(), blocks.end(), [](const CachedBlock& block) { return block.is_picked; }),
               blocks.end());
  if (blocks.empty()) {
    rows_.erase(entry);
  } else {
    dirty_rows_.push_back({row, now});
  }
}

size_t BlockCache::limit_to_whole_requests(size_t record_count) const {
  while (record_count > 0 && record_count < records_.size() && records_[record_count].is_inside_request) --record_count;
  return record_count;
}

uint64_t BlockCache::advance_tail() {
  size_t free_count = 0;
  while (free_count < records_.size() && records_[free_count].pin_count == 0) ++free_count;
  free_count = limit_to_whole_requests(free_count);
  uint64_t byte_count = 0;
  for (size_t index = 0; index < free_count; ++index) byte_count += records_[index].byte_count;
  records_.erase(records_.begin(), records_.begin() + free_count);
  record_bytes_ -= byte_count;
  budget_.journal_bytes.fetch_sub(byte_count, std::memory_order_relaxed);
  return tail_ += free_count;
}

}  // namespace ecvol
