#include "engine/checksum/region_changes.h"

#include <algorithm>

namespace ecvol {

bool RegionChanges::is_cleared(uint32_t index) const {
  const auto range = std::ranges::upper_bound(cleared_ranges_, index, {}, &IndexRange::end);
  return range != cleared_ranges_.end() && range->begin <= index;
}

size_t RegionChanges::count_entries() const {
  size_t count = 0;
  for (const EntryMap& map : maps_) count += map.get_size();
  return count;
}

std::optional<uint32_t> RegionChanges::find_entry(uint32_t index) const {
  if (const std::optional<uint32_t> entry = get_map(index).find_entry(index)) return entry;
  return is_cleared(index) ? std::optional(0U) : std::nullopt;
}

std::optional<std::vector<uint32_t>> RegionChanges::list_indexes(size_t max_count) const {
  if (count_entries() > max_count) return std::nullopt;
  std::vector<uint32_t> indexes;
  for (const EntryMap& map : maps_) {
    for (const auto& [index, entry] : map.list_slots()) {
      if (!is_cleared(index)) indexes.push_back(index);
    }
  }
  for (const IndexRange& range : cleared_ranges_) {
    if (indexes.size() + (range.end - range.begin) > max_count) return std::nullopt;
    for (uint32_t index = range.begin; index < range.end; ++index) indexes.push_back(index);
  }
  std::ranges::sort(indexes);
  return indexes;
}

RegionChanges RegionChanges::copy_range(uint32_t begin, uint32_t end) const {
  RegionChanges copy;
  for (uint32_t index = begin; index < end; ++index) {
    if (const std::optional<uint32_t> entry = find_entry(index)) copy.set_entry(index, *entry);
  }
  return copy;
}

void RegionChanges::apply_to(uint32_t first_index, std::span<const std::span<uint32_t>> parts) const {
  const auto part_size = static_cast<uint32_t>(parts.front().size());
  const auto entry_count = static_cast<uint32_t>(parts.size() * part_size);
  const auto get_entry = [&](uint32_t offset) -> uint32_t& { return parts[offset / part_size][offset % part_size]; };
  for (const IndexRange& range : cleared_ranges_) {
    const uint32_t end = std::min(range.end, first_index + entry_count);
    for (uint32_t index = std::max(range.begin, first_index); index < end; ++index) get_entry(index - first_index) = 0;
  }
  const uint32_t first_group = first_index / kGroupSize;
  const uint32_t last_group = std::min((first_index + entry_count - 1) / kGroupSize, first_group + kMapCount - 1);
  for (uint32_t group = first_group; group <= last_group; ++group) {
    const EntryMap& map = maps_[group % kMapCount];
    if (map.get_size() < size_t{4} * entry_count) {
      for (const auto& [index, entry] : map.list_slots()) {
        if (index - first_index < entry_count) get_entry(index - first_index) = entry;
      }
      continue;
    }
    for (uint32_t offset = 0; offset < entry_count; ++offset) {
      if (const std::optional<uint32_t> entry = map.find_entry(first_index + offset)) get_entry(offset) = *entry;
    }
  }
}

void RegionChanges::clear_range(uint32_t begin, uint32_t end) {
  if (count_entries() < end - begin) {
    std::vector<uint32_t> indexes;
    for (const EntryMap& map : maps_) {
      for (const auto& [index, entry] : map.list_slots()) {
        if (index >= begin && index < end) indexes.push_back(index);
      }
    }
    for (const uint32_t index : indexes) get_map(index).erase_entry(index);
  } else {
    for (uint32_t index = begin; index < end; ++index) get_map(index).erase_entry(index);
  }
  add_older_cleared_range(begin, end);
}

void RegionChanges::add_older_entry(uint32_t index, uint32_t entry) {
  if (!find_entry(index)) set_entry(index, entry);
}

void RegionChanges::add_older_cleared_range(uint32_t begin, uint32_t end) {
  const auto first = std::ranges::lower_bound(cleared_ranges_, begin, {}, &IndexRange::end);
  const auto last = std::ranges::upper_bound(cleared_ranges_, end, {}, &IndexRange::begin);
  if (first != last) {
    begin = std::min(begin, first->begin);
    end = std::max(end, std::prev(last)->end);
  }
  cleared_ranges_.insert(cleared_ranges_.erase(first, last), {begin, end});
}

void RegionChanges::add_older_changes(const RegionChanges& older) {
  for (const EntryMap& map : older.maps_) {
    for (const auto& [index, entry] : map.list_slots()) add_older_entry(index, entry);
  }
  for (const IndexRange& range : older.cleared_ranges_) add_older_cleared_range(range.begin, range.end);
}

}  // namespace ecvol
