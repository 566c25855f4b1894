#include "engine/checksum/region_changes.h"

#include <algorithm>

namespace ecvol {

bool RegionChanges::is_cleared(uint32_t index) const {
  const auto range = std::ranges::upper_bound(cleared_ranges_, index, {}, &IndexRange::end);
  return range != cleared_ranges_.end() && range->begin <= index;
}

std::optional<uint32_t> RegionChanges::find_entry(uint32_t index) const {
  if (const auto entry = entries_.find(index); entry != entries_.end()) return entry->second;
  return is_cleared(index) ? std::optional(0U) : std::nullopt;
}

void RegionChanges::apply_to(uint32_t first_index, std::span<uint32_t> entries) const {
  const auto clamp_index = [&](uint32_t index) {
    return std::min<size_t>(index - std::min(index, first_index), entries.size());
  };
  for (const IndexRange& range : cleared_ranges_)
    std::fill(entries.begin() + clamp_index(range.begin), entries.begin() + clamp_index(range.end), 0);
  if (entries_.size() < 4 * entries.size()) {
    for (const auto& [index, entry] : entries_) {
      if (index - first_index < entries.size()) entries[index - first_index] = entry;
    }
    return;
  }
  for (uint32_t offset = 0; offset < entries.size(); ++offset) {
    if (const auto entry = entries_.find(first_index + offset); entry != entries_.end())
      entries[offset] = entry->second;
  }
}

void RegionChanges::clear_range(uint32_t begin, uint32_t end) {
  if (entries_.size() < end - begin) {
    absl::erase_if(entries_, [&](const auto& entry) { return entry.first >= begin && entry.first < end; });
  } else {
    for (uint32_t index = begin; index < end; ++index) entries_.erase(index);
  }
  add_older_cleared_range(begin, end);
}

void RegionChanges::add_older_entry(uint32_t index, uint32_t entry) {
  if (!is_cleared(index)) entries_.try_emplace(index, entry);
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

}  // namespace ecvol
