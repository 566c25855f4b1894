#include "admission/write_history.h"

#include <algorithm>

namespace ecvol {

void WriteHistory::record_write(uint64_t begin, uint64_t end, Origin origin) {
  for (auto entry = entries_.upper_bound(begin); entry != entries_.end() && entry->second.begin < end;) {
    if (entry->second.begin < begin) entries_.emplace_hint(entry, begin, entry->second);
    entry->second.begin = end;
    entry = entry->first <= end ? entries_.erase(entry) : entries_.end();
  }
  entries_.emplace(end, Entry{begin, origin});
  if (entries_.size() <= kCapacity) return;
  merge_neighbours(/*merges_connections=*/false);
  if (entries_.size() > kCapacity / 2) merge_neighbours(/*merges_connections=*/true);
}

// Merges each run of one connection's entries, or else every pair.
void WriteHistory::merge_neighbours(bool merges_connections) {
  for (auto entry = entries_.begin(); entry != entries_.end() && std::next(entry) != entries_.end();) {
    const Origin& origin = entry->second.origin;
    Entry& next = std::next(entry)->second;
    if (!merges_connections && (origin.connection_id == 0 || origin.connection_id != next.origin.connection_id)) {
      ++entry;
      continue;
    }
    next.begin = entry->second.begin;
    if (next.origin.connection_id != origin.connection_id) next.origin.connection_id = 0;
    if (next.origin.label_hash != origin.label_hash) next.origin.label_hash = 0;
    next.origin.serial = std::max(next.origin.serial, origin.serial);
    entry = entries_.erase(entry);
    if (merges_connections) ++entry;
  }
}

bool WriteHistory::has_write(uint64_t begin, uint64_t end, const std::function<bool(const Origin&)>& predicate) const {
  for (auto entry = entries_.upper_bound(begin); entry != entries_.end() && entry->second.begin < end; ++entry) {
    if (predicate(entry->second.origin)) return true;
  }
  return false;
}

}  // namespace ecvol
