#include "engine/checksum/checksum_table.h"

#include <algorithm>
#include <ranges>

namespace ecvol {
namespace {
constexpr uint64_t kMaxShardCount = 1024;
constexpr uint32_t kFillMissCount = 4;

// Keeps `ranges` disjoint, in ascending order, and at most kMaxUncoveredRangeCount.
void add_bounded_range(std::vector<RowRange>& ranges, RowRange rows) {
  const auto first = std::ranges::lower_bound(ranges, rows.begin, {}, &RowRange::end);
  const auto last = std::ranges::upper_bound(ranges, rows.end, {}, &RowRange::begin);
  if (first != last) rows = {std::min(rows.begin, first->begin), std::max(rows.end, std::prev(last)->end)};
  ranges.insert(ranges.erase(first, last), rows);
  if (ranges.size() <= kMaxUncoveredRangeCount) return;
  const size_t nearest = std::ranges::min(std::views::iota(size_t{1}, ranges.size()), {},
                                          [&](size_t index) { return ranges[index].begin - ranges[index - 1].end; });
  ranges[nearest - 1].end = ranges[nearest].end;
  ranges.erase(ranges.begin() + nearest);
}
}  // namespace

void ChecksumTable::create(const ChecksumRecord& record) {
  ECVOL_CHECK(!exists() && record.geometry.exists());
  geometry_ = record.geometry;
  header_masks_ = record.header_masks;
  region_span_ = geometry_.get_region_span(layout_);
  region_block_count_ = geometry_.get_region_block_count(layout_);
  regions_ = decltype(regions_)(geometry_.get_region_count(layout_));
  shards_ = std::vector<Shard>(std::min<uint64_t>(regions_.size(), kMaxShardCount));
  first_slots_ = std::vector<std::atomic<const CacheSlot*>>(shards_.size());
  shard_slot_count_ = std::min(divide_rounding_up(regions_.size(), shards_.size()) * region_block_count_,
                               cache_size_ / (kBlockSize + sizeof(CacheSlot)) / shards_.size());
  section_region_count_ = geometry_.get_section_region_count(layout_);
  for (const uint64_t tail : record.list_section_tails(layout_)) {
    // After uniform writes, no region's vector then grows.
    const uint64_t record_count = (record.log_head - tail) * layout_.data_count * kLogBlockRecordCount;
    loaded_sections_.push_back({.tail = tail, .entry_capacity = record_count / regions_.size() * 9 / 8});
  }
  // The last replica extent may have rows beyond those of the last log row.
  log_rows_.resize(geometry_.log_row_count + layout_.get_extent_row_count());
  for (uint64_t sequence = record.log_tail; sequence < record.log_head; ++sequence)
    set_log_write_version(sequence, WriteVersion{record.find_log_term(sequence), sequence});
  uncovered_ranges_.assign(record.later_uncovered_rows.begin(), record.later_uncovered_rows.end());
  if (record.uncovered_rows.get_count() != 0)
    uncovered_ranges_.insert(uncovered_ranges_.begin(), record.uncovered_rows);
  update_uncovered_bounds();
  was_damaged_ = was_damaged_earlier_ = record.was_damaged;
  const bool is_undamaged_and_computing = !record.was_damaged && record.uncovered_rows.get_count() != 0;
  first_uncomputed_row_ =
      is_undamaged_and_computing ? record.uncovered_rows.begin : layout_.get_row_count() - record.uncomputed_row_count;
  unconverted_row_count_ = record.unconverted_row_count;
  exists_ = true;
}

void ChecksumTable::add_replica_extents(ChecksumGeometry geometry) {
  ECVOL_CHECK(get_geometry().replica_extents.empty());
  extended_geometry_ = std::move(geometry);
  has_added_replicas_ = true;
}

WriteVersion ChecksumTable::Region::get_row_write_version(uint64_t row_index) const {
  for (const auto& [index, row_write_version] : row_write_versions) {
    if (index == row_index) return row_write_version;
  }
  return write_version;
}

TableBlockId ChecksumTable::get_block_id(uint64_t block_index, WriteVersion write_version) const {
  const uint64_t offset = block_index % region_block_count_;
  const uint64_t table_row =
      geometry_.get_copy_table_row(layout_, block_index / region_block_count_, write_version.get_copy());
  return {block_index,
          write_version,
          {geometry_.get_array_row(layout_, table_row + offset / layout_.data_count),
           static_cast<uint32_t>(offset % layout_.data_count)}};
}

std::optional<uint64_t> ChecksumTable::find_block_index(BlockLocation location) const {
  const std::optional<uint64_t> table_row = get_geometry().find_table_row(layout_, location.row);
  if (!table_row || find_log_row(*table_row)) return std::nullopt;
  const uint64_t region = get_stored_region(*table_row);
  const uint64_t row_index = (*table_row - geometry_.log_row_count) % geometry_.region_row_count;
  const uint64_t index = region * region_block_count_ + row_index * layout_.data_count + location.position;
  const WriteVersion write_version = list_row_write_versions(region)[row_index];
  if (write_version.is_empty() || get_block_id(index, write_version).location.row != location.row) return std::nullopt;
  return index;
}

void ChecksumTable::insert_loaded_entries(Region& region) {
  if (region.loaded_entries.empty()) return;
  for (const auto& [index, entry] : std::exchange(region.loaded_entries, {}))
    region.changes.add_older_entry(index, entry);
}

size_t ChecksumTable::get_slot_index(uint64_t block_index) const {
  const uint64_t region = block_index / region_block_count_;
  return (region / shards_.size() * region_block_count_ + block_index % region_block_count_) % shard_slot_count_;
}

const ChecksumTable::CacheSlot* ChecksumTable::find_existing_slot(uint64_t block_index) const {
  const CacheSlot* const first_slot = first_slots_[block_index / region_block_count_ % shards_.size()].load();
  return first_slot != nullptr ? first_slot + get_slot_index(block_index) : nullptr;
}

ChecksumTable::CacheSlot* ChecksumTable::find_slot(uint64_t block_index) {
  if (shard_slot_count_ == 0) return nullptr;
  const uint64_t shard_index = block_index / region_block_count_ % shards_.size();
  std::vector<CacheSlot>& slots = shards_[shard_index].slots;
  if (slots.empty()) {
    slots = std::vector<CacheSlot>(shard_slot_count_);
    first_slots_[shard_index] = slots.data();
  }
  return &slots[get_slot_index(block_index)];
}

bool ChecksumTable::CacheSlot::record_miss(uint64_t index) {
  if (std::exchange(missed_index, static_cast<uint32_t>(index)) != static_cast<uint32_t>(index)) miss_count = 0;
  ++miss_count;
  return miss_count >= kFillMissCount;
}

bool ChecksumTable::should_fill_slot(CacheSlot& slot, uint64_t block_index) const {
  // A region that has never been stored needs no read.
  const bool is_stored = !regions_[block_index / region_block_count_].write_version.is_empty();
  return slot.record_miss(block_index) ||
         (is_stored && !slot.block && cache_reserve_ != nullptr && cache_reserve_->request_block(get_cached_bytes()));
}

void ChecksumTable::fill_slot(CacheSlot& slot, uint64_t block_index, const Block& stored) {
  if (!slot.block) ++cached_block_count_;
  slot.block_index.store(block_index, std::memory_order_relaxed);
  slot.block = Block::copy_from(stored.data());
  slot.first_entry.store(slot.get_entries().data(), std::memory_order_relaxed);
  const Region& region = regions_[block_index / region_block_count_];
  const uint32_t first_index = get_index({block_index * geometry_.block_row_count, 0});
  const std::array parts = {slot.get_entries().first(geometry_.block_row_count * layout_.data_count)};
  if (region.frozen_changes) region.frozen_changes->apply_to(first_index, parts);
  region.changes.apply_to(first_index, parts);
}

std::optional<std::pair<uint64_t, uint32_t>> ChecksumTable::find_log_row(uint64_t table_row) const {
  if (!geometry_.is_log_table_row(layout_, table_row)) return std::nullopt;
  if (table_row < geometry_.log_row_count) return std::pair(table_row, 0U);
  const uint64_t index = table_row - geometry_.get_first_replica_table_row(layout_);
  return std::pair(index / get_max_replica_count(layout_), 1 + index % get_max_replica_count(layout_));
}

void ChecksumTable::find_write_version(uint64_t table_row, RowChecksums& checksums) const {
  checksums.check = RowCheck::kUnused;
  checksums.header_masks = header_masks_;
  std::optional<WriteVersion> write_version;
  const auto log_row = find_log_row(table_row);
  if (log_row) {
    const auto [index, bit] = *log_row;
    const std::lock_guard lock(mutex_);
    if (log_rows_[index].used_rows.contains(bit)) write_version = log_rows_[index].write_version;
  } else {
    const uint64_t copy_index = (table_row - geometry_.log_row_count) / geometry_.region_row_count;
    const uint64_t row_index = (table_row - geometry_.log_row_count) % geometry_.region_row_count;
    const std::lock_guard lock(get_shard(copy_index % regions_.size()).mutex);
    const Region& region = regions_[copy_index % regions_.size()];
    write_version = region.get_row_write_version(row_index);
    if (region.write_version.is_empty() || write_version->get_copy() != copy_index / regions_.size() ||
        std::ranges::count(region.discarded_rows, row_index) != 0) {
      return;
    }
  }
  if (!write_version) return;
  checksums.check = RowCheck::kWriteVersion;
  checksums.write_version = *write_version;
  checksums.is_log_row = log_row.has_value();
}

std::optional<TableBlockId> ChecksumTable::find_checksums(uint64_t row, BitMask positions, const TableBlocks& blocks,
                                                          RowChecksums& checksums) {
  ShardLock lock;
  return find_row_checksums(row, positions, blocks, checksums, lock);
}

std::vector<TableBlockId> ChecksumTable::find_missing_checksums(std::span<const uint64_t> rows,
                                                                const TableBlocks& blocks,
                                                                std::span<std::optional<RowChecksums>> results) {
  std::vector<TableBlockId> ids;
  ShardLock lock;
  for (size_t index = 0; index < rows.size(); ++index) {
    if (results[index]) continue;
    const std::optional<TableBlockId> id =
        find_row_checksums(rows[index], layout_.get_all_members(), blocks, results[index].emplace(), lock);
    if (!id) continue;
    results[index].reset();
    if (ids.empty() || ids.back().index != id->index) ids.push_back(*id);
  }
  return ids;
}

std::optional<TableBlockId> ChecksumTable::find_row_checksums(uint64_t row, BitMask positions,
                                                              const TableBlocks& blocks, RowChecksums& checksums,
                                                              ShardLock& lock) {
  checksums.check = RowCheck::kNone;
  checksums.is_unconverted = false;
  if (!exists()) return std::nullopt;
  if (const std::optional<uint64_t> table_row = get_geometry().find_table_row(layout_, row)) {
    lock.guard.reset();
    find_write_version(*table_row, checksums);
    return std::nullopt;
  }
  const uint64_t block_index = row / geometry_.block_row_count;
  const uint64_t region_index = row / region_span_;
  // Rows are uncovered before their entries are given up, so the test follows the lock.
  if (std::exchange(lock.block_index, block_index) != block_index || !lock.guard)
    lock.guard.emplace(get_shard(region_index).mutex);
  checksums.is_loading = is_loading();
  checksums.is_unconverted = row >= get_unconverted_rows().begin;
  checksums.layout = &layout_;
  checksums.hash = &hash_;
  if (row >= first_uncomputed_row_) return std::nullopt;
  bool is_row_uncovered = is_uncovered(row);
  checksums.check = RowCheck::kParity;
  if (checksums.is_loading || is_row_uncovered) return std::nullopt;
  const auto accept_entries = [&] {
    if (!is_row_uncovered) checksums.check = RowCheck::kEntries;
    return std::nullopt;
  };

  Region& region = regions_[region_index];
  insert_loaded_entries(region);
  const size_t first_entry = get_entry_index({row, 0});
  CacheSlot* const slot = find_slot(block_index);
  if (slot == nullptr || slot->block_index != block_index) {
    const Block* stored = &Block::get_zero_block();
    if (!region.write_version.is_empty()) {
      const auto block = blocks.find(block_index);
      const WriteVersion write_version = region.get_row_write_version(get_row_index(block_index));
      if (block == blocks.end() || block->second.write_version != write_version)
        return get_block_id(block_index, write_version);
      stored = &block->second.block;
    }
    if (slot == nullptr || !*stored || !should_fill_slot(*slot, block_index)) {
      for (const uint32_t position : positions& layout_.get_data_positions()) {
        std::optional<uint32_t> entry = region.changes.find_entry(get_index({row, position}));
        if (!entry && region.frozen_changes) entry = region.frozen_changes->find_entry(get_index({row, position}));
        if (!entry && *stored) entry = get_block_payload<uint32_t>(*stored)[first_entry + position];
        checksums.entries[position] = entry.value_or(kLostEntry);
      }
      is_row_uncovered |= !*stored;
      return accept_entries();
    }
    fill_slot(*slot, block_index, *stored);
  }
  slot->miss_count = 0;
  for (const uint32_t position : positions& layout_.get_data_positions())
    checksums.entries[position] = slot->get_entries()[first_entry + position];
  return accept_entries();
}

void ChecksumTable::prefetch_region(uint64_t row, PrefetchList& prefetches) const {
  if (!exists()) return;
  const std::optional<uint64_t> table_row = get_geometry().find_table_row(layout_, row);
  const uint64_t region = table_row ? get_stored_region(*table_row) : row / region_span_;
  prefetches.add_written_address(&get_shard(region));
  prefetches.add_address(&regions_[region].write_version);
  prefetches.add_address(&regions_[region].frozen_changes);
  if (table_row) return;
  regions_[region].changes.prefetch_map(get_index({row, 0}), prefetches);
  if (const CacheSlot* const slot = find_existing_slot(row / geometry_.block_row_count))
    prefetches.add_written_address(slot);
}

void ChecksumTable::prefetch_entry(BlockLocation location, bool is_for_change, PrefetchList& prefetches) const {
  if (!exists() || location.position >= layout_.data_count || get_geometry().find_table_row(layout_, location.row))
    return;
  const uint64_t block_index = location.row / geometry_.block_row_count;
  const CacheSlot* const slot = find_existing_slot(block_index);
  const uint32_t* const first_entry =
      slot != nullptr && slot->block_index == block_index ? slot->first_entry.load() : nullptr;
  if (first_entry != nullptr) prefetches.add_address(first_entry + get_entry_index(location));
  if (first_entry == nullptr || is_for_change)
    regions_[location.row / region_span_].changes.prefetch_entry(get_index(location), prefetches);
}

void ChecksumTable::set_entry(BlockLocation location, uint32_t entry, std::vector<LogRecord>& records) {
  records.push_back(LogRecord::make_entry(location, entry));
  const uint64_t block_index = location.row / geometry_.block_row_count;
  const uint64_t region = location.row / region_span_;
  const std::lock_guard lock(get_shard(region).mutex);
  regions_[region].changes.set_entry(get_index(location), entry);
  if (CacheSlot* const slot = find_slot(block_index); slot != nullptr && slot->block_index == block_index)
    slot->get_entries()[get_entry_index(location)] = entry;
}

void ChecksumTable::clear_rows(RowRange rows, std::vector<LogRecord>& records) {
  for (uint64_t row = rows.begin; row < rows.end;) {
    const uint64_t region = row / region_span_;
    const RowRange part{row, std::min(rows.end, (region + 1) * region_span_)};
    records.push_back(LogRecord::make_cleared_rows(part));
    const std::lock_guard lock(get_shard(region).mutex);
    const uint32_t begin = get_index({row, 0});
    regions_[region].changes.clear_range(begin, begin + part.get_count() * layout_.data_count);
    while (row < part.end) {
      const uint64_t block_index = row / geometry_.block_row_count;
      const uint64_t end = std::min(part.end, (block_index + 1) * geometry_.block_row_count);
      if (CacheSlot* const slot = find_slot(block_index); slot != nullptr && slot->block_index == block_index) {
        std::fill_n(slot->get_entries().begin() + get_entry_index({row, 0}), (end - row) * layout_.data_count, 0);
      }
      row = end;
    }
  }
}

bool ChecksumTable::is_record_valid(const LogRecord& record) const {
  const uint64_t region = record.get_region(region_span_);
  if (region >= regions_.size()) return false;
  if (record.get_kind() == LogRecord::Kind::kEntry) return record.get_location().position < layout_.data_count;
  if (record.get_kind() == LogRecord::Kind::kRegionWriteVersion)
    return record.get_row_index().value_or(0) < geometry_.region_row_count;
  return record.get_kind() != LogRecord::Kind::kClearedRows || record.get_rows().end <= (region + 1) * region_span_;
}

void ChecksumTable::load_records(std::span<const LogRecord> records) {
  // A record misses the processor's cache twice, so a batch fetches its regions, and then their vectors' ends.
  std::array<uint64_t, 32> region_indexes;
  while (!records.empty()) {
    const size_t count = std::min(records.size(), region_indexes.size());
    for (size_t index = 0; index < count; ++index)
      __builtin_prefetch(&regions_[region_indexes[index] = records[index].get_region(region_span_)].loaded_entries, 1);
    for (size_t index = 0; index < count; ++index)
      __builtin_prefetch(std::to_address(regions_[region_indexes[index]].loaded_entries.end()), 1);
    for (size_t index = 0; index < count; ++index) load_record(records[index], region_indexes[index]);
    records = records.subspan(count);
  }
}

void ChecksumTable::load_record(const LogRecord& record, uint64_t region_index) {
  Region& region = regions_[region_index];
  if (record.get_kind() == LogRecord::Kind::kEntry) {
    if (region.loaded_entries.empty()) region.loaded_entries.reserve(get_loaded_section(region_index).entry_capacity);
    region.loaded_entries.emplace_back(get_index(record.get_location()), record.get_entry());
    return;
  }
  const std::lock_guard lock(get_shard(region_index).mutex);
  if (record.get_kind() == LogRecord::Kind::kClearedRows) {
    insert_loaded_entries(region);
    const uint32_t begin = get_index({record.get_rows().begin, 0});
    region.changes.add_older_cleared_range(begin, begin + record.get_rows().get_count() * layout_.data_count);
  } else if (const std::optional<uint8_t> row_index = record.get_row_index()) {
    if (!region.is_write_version_loaded) region.row_write_versions.emplace_back(*row_index, record.get_write_version());
  } else if (!std::exchange(region.is_write_version_loaded, true)) {
    region.write_version = record.get_write_version();
  }
}

void ChecksumTable::finish_load(bool is_complete) {
  if (!is_complete) uncover_rows({0, layout_.get_row_count()});
  is_loading_ = false;
}

void ChecksumTable::set_log_write_version(uint64_t sequence, std::optional<WriteVersion> write_version,
                                          uint32_t replica_count) {
  const std::lock_guard lock(mutex_);
  log_rows_[sequence % geometry_.log_row_count] =
      write_version ? LogRow{*write_version, BitMask::make_prefix(1 + replica_count)} : LogRow{};
}

WriteVersion ChecksumTable::get_region_write_version(uint64_t region) const {
  const std::lock_guard lock(get_shard(region).mutex);
  return regions_[region].write_version;
}

std::vector<WriteVersion> ChecksumTable::list_row_write_versions(uint64_t region) const {
  std::vector<WriteVersion> write_versions(geometry_.region_row_count);
  const std::lock_guard lock(get_shard(region).mutex);
  for (size_t index = 0; index < write_versions.size(); ++index)
    write_versions[index] = regions_[region].get_row_write_version(index);
  return write_versions;
}

std::optional<std::vector<BlockLocation>> ChecksumTable::list_or_freeze_changes(uint64_t region_index, size_t max_count,
                                                                                bool is_merge_required) {
  Region& region = regions_[region_index];
  const std::lock_guard lock(get_shard(region_index).mutex);
  ECVOL_CHECK(region.frozen_changes == nullptr);
  insert_loaded_entries(region);
  if (region.write_version.is_empty()) region.changes.forget_cleared_ranges();
  if (is_merge_required || !region.discarded_rows.empty() || region.changes.has_cleared_ranges() ||
      region.changes.count_entries() > max_count) {
    region.frozen_changes = std::make_unique<RegionChanges>(std::exchange(region.changes, {}));
    return std::nullopt;
  }
  return list_locations(region_index, region.changes, max_count);
}

std::optional<std::vector<BlockLocation>> ChecksumTable::list_locations(uint64_t region, const RegionChanges& changes,
                                                                        size_t max_count) const {
  const std::optional<std::vector<uint32_t>> indexes = changes.list_indexes(max_count);
  if (!indexes) return std::nullopt;
  std::vector<BlockLocation> locations;
  for (const uint32_t index : *indexes)
    locations.push_back({region * region_span_ + index / layout_.data_count, index % layout_.data_count});
  return locations;
}

std::optional<std::vector<BlockLocation>> ChecksumTable::try_unfreeze_changes(uint64_t region_index, size_t max_count) {
  Region& region = regions_[region_index];
  std::optional<std::vector<BlockLocation>> locations = list_locations(region_index, *region.frozen_changes, max_count);
  const std::lock_guard lock(get_shard(region_index).mutex);
  if (locations) region.changes.add_older_changes(*std::exchange(region.frozen_changes, nullptr));
  return locations;
}

std::optional<std::vector<BlockLocation>> ChecksumTable::try_unfreeze_rows(uint64_t region_index,
                                                                           std::span<const uint32_t> row_indexes,
                                                                           size_t max_count) {
  Region& region = regions_[region_index];
  const uint32_t entry_count = layout_.data_count * geometry_.block_row_count * layout_.data_count;
  RegionChanges row_changes;
  for (const uint32_t index : row_indexes)
    row_changes.add_older_changes(region.frozen_changes->copy_range(index * entry_count, (index + 1) * entry_count));
  std::optional<std::vector<BlockLocation>> locations = list_locations(region_index, row_changes, max_count);
  const std::lock_guard lock(get_shard(region_index).mutex);
  if (locations) region.changes.add_older_changes(row_changes);
  return locations;
}

BitMask ChecksumTable::get_frozen_positions(uint64_t row) const {
  BitMask positions;
  for (const uint32_t position : layout_.get_data_positions()) {
    if (regions_[row / region_span_].frozen_changes->find_entry(get_index({row, position}))) positions.insert(position);
  }
  return positions;
}

Block ChecksumTable::copy_cached_block(uint64_t block_index) {
  const std::lock_guard lock(get_shard(block_index / region_block_count_).mutex);
  const CacheSlot* const slot = find_slot(block_index);
  return slot != nullptr && slot->block_index == block_index ? Block::copy_from(slot->block.data()) : Block();
}

std::optional<uint32_t> ChecksumTable::find_unfrozen_entry(BlockLocation location) const {
  const uint64_t region = location.row / region_span_;
  const std::lock_guard lock(get_shard(region).mutex);
  return regions_[region].changes.find_entry(get_index(location));
}

void ChecksumTable::apply_frozen_changes(uint64_t region, std::span<const Block> blocks) const {
  std::vector<std::span<uint32_t>> parts;
  parts.reserve(blocks.size());
  for (const Block& block : blocks)
    parts.push_back(get_table_entries(block).first(geometry_.block_row_count * layout_.data_count));
  // Only the merging task changes them, so it needs no lock.
  regions_[region].frozen_changes->apply_to(0, parts);
}

void ChecksumTable::finish_merge(uint64_t region_index, WriteVersion write_version,
                                 std::span<const WriteVersion> row_write_versions) {
  std::unique_ptr<RegionChanges> merged_changes;
  const std::lock_guard lock(get_shard(region_index).mutex);
  Region& region = regions_[region_index];
  std::erase_if(region.discarded_rows,
                [&](uint8_t index) { return row_write_versions[index] != region.get_row_write_version(index); });
  region.write_version = write_version;
  region.row_write_versions.clear();
  for (size_t index = 0; index < row_write_versions.size(); ++index) {
    if (row_write_versions[index] != write_version)
      region.row_write_versions.emplace_back(index, row_write_versions[index]);
  }
  merged_changes = std::move(region.frozen_changes);
}

ChecksumTable::Coverage ChecksumTable::get_coverage() const {
  const std::lock_guard lock(mutex_);
  Coverage coverage{
      .was_damaged = was_damaged_, .damage_count = damage_count_, .first_uncomputed_row = first_uncomputed_row_};
  if (uncovered_ranges_.empty()) return coverage;
  coverage.uncovered_rows = uncovered_ranges_.front();
  coverage.later_uncovered_rows.assign(uncovered_ranges_.begin() + 1, uncovered_ranges_.end());
  return coverage;
}

bool ChecksumTable::is_uncovered(uint64_t row) const {
  if (row >= uncovered_end_.load() || row < uncovered_begin_.load()) return false;
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(uncovered_ranges_, [row](RowRange rows) { return rows.overlaps({row, row + 1}); });
}

void ChecksumTable::accept_unchecked_rows() {
  const std::lock_guard lock(mutex_);
  accepted_damage_count_ = damage_count_;
}

bool ChecksumTable::are_unverified_reads_allowed(uint64_t row) const {
  if (!is_uncovered(row)) return false;
  const std::lock_guard lock(mutex_);
  return accepted_damage_count_ == damage_count_;
}

void ChecksumTable::update_uncovered_bounds() {
  uncovered_end_ = uncovered_ranges_.empty() ? 0 : uncovered_ranges_.back().end;
  uncovered_begin_ = uncovered_ranges_.empty() ? 0 : uncovered_ranges_.front().begin;
}

bool ChecksumTable::try_cover_rows(RowRange rows, const Coverage& coverage) {
  const std::lock_guard lock(mutex_);
  if (coverage.damage_count != damage_count_ || uncovered_ranges_.empty() || rows.begin != uncovered_begin_)
    return false;
  std::erase_if(uncovered_ranges_, [&](RowRange range) { return range.end <= rows.end; });
  if (!uncovered_ranges_.empty()) uncovered_ranges_.front().begin = std::max(uncovered_ranges_.front().begin, rows.end);
  update_uncovered_bounds();
  first_uncomputed_row_ = std::max(first_uncomputed_row_.load(), rows.end);
  return true;
}

void ChecksumTable::uncover_rows(RowRange rows) {
  const std::lock_guard lock(mutex_);
  rows.end = std::min(rows.end, layout_.get_row_count());
  if (rows.begin >= rows.end) return;
  ++damage_count_;
  was_damaged_ = true;
  add_bounded_range(uncovered_ranges_, rows);
  update_uncovered_bounds();
}

void ChecksumTable::mark_rows_converted(RowRange rows) {
  const RowRange unconverted = get_unconverted_rows();
  if (rows.begin <= unconverted.begin && unconverted.begin < rows.end)
    unconverted_row_count_ = unconverted.end - rows.end;
}

void ChecksumTable::suspect_member(uint32_t member, uint64_t row) {
  // A row that an earlier term has discarded is wrong on every member, until a pass has replaced it.
  if (exists() && was_damaged_earlier_ && is_loading() && get_geometry().find_table_row(layout_, row)) return;
  validity_.suspect_member(member, row);
}

bool ChecksumTable::may_be_from_earlier_merge(BlockLocation location, const uint8_t* block) const {
  return exists() && was_damaged_earlier_ && uncovered_end_ != 0 &&
         get_geometry().find_table_row(layout_, location.row) &&
         (location.position >= layout_.data_count || is_all_zero({block, kBlockSize}) ||
          verify_write_version(location, header_masks_, block));
}

void ChecksumTable::discard_table_row(uint64_t row) {
  const uint64_t table_row = get_geometry().find_table_row(layout_, row).value();
  RowChecksums checksums;
  find_write_version(table_row, checksums);
  if (checksums.check == RowCheck::kUnused) return;
  record_damage();
  if (const auto log_row = find_log_row(table_row)) {
    const std::lock_guard lock(mutex_);
    BitMask& used_rows = log_rows_[log_row->first].used_rows;
    used_rows = used_rows - BitMask::make_single(log_row->second);
  } else {
    const uint64_t region = get_stored_region(table_row);
    const std::lock_guard lock(get_shard(region).mutex);
    const uint64_t row_index = (table_row - geometry_.log_row_count) % geometry_.region_row_count;
    if (regions_[region].get_row_write_version(row_index) == checksums.write_version)
      regions_[region].discarded_rows.push_back(row_index);
  }
  ++discard_count_;
}

bool ChecksumTable::is_row_discarded(uint64_t row) const {
  RowChecksums checksums;
  find_write_version(get_geometry().find_table_row(layout_, row).value(), checksums);
  return checksums.check == RowCheck::kUnused;
}

bool ChecksumTable::has_discarded_rows(uint64_t region) const {
  const std::lock_guard lock(get_shard(region).mutex);
  return !regions_[region].discarded_rows.empty();
}

void ChecksumTable::request_recomputation(uint64_t row) {
  const uint64_t region = get_stored_region(get_geometry().find_table_row(layout_, row).value());
  record_damage();
  const std::lock_guard lock(get_shard(region).mutex);
  if (!std::exchange(regions_[region].has_recomputation_request, true)) ++discard_count_;
}

bool ChecksumTable::take_recomputation_request(uint64_t region) {
  const std::lock_guard lock(get_shard(region).mutex);
  return std::exchange(regions_[region].has_recomputation_request, false);
}

void ChecksumTable::set_blocking_rows(std::vector<uint64_t> rows) {
  const std::lock_guard lock(mutex_);
  blocking_rows_ = std::move(rows);
}

std::vector<uint64_t> ChecksumTable::get_blocking_rows() const {
  const std::lock_guard lock(mutex_);
  return blocking_rows_;
}

}  // namespace ecvol
