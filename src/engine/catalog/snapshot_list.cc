#include "engine/catalog/snapshot_list.h"

#include <algorithm>

#include "base/status.h"

namespace ecvol {
namespace {

bool has_log(const SnapshotEntry& entry) {
  return entry.state != SnapshotState::kExpired;
}

}  // namespace

bool SnapshotList::is_valid() const {
  uint32_t last_id = 0;
  bool has_earlier_log = false;
  for (const SnapshotEntry& entry : entries) {
    if (entry.id <= std::exchange(last_id, entry.id) || entry.id == UINT32_MAX) return false;
    if (entry.state < SnapshotState::kPending || entry.state > SnapshotState::kBookmark) return false;
    if (entry.state == (has_earlier_log ? SnapshotState::kExpired : SnapshotState::kHidden)) return false;
    if (entry.state == SnapshotState::kPending && &entry != &entries.back()) return false;
    has_earlier_log = has_log(entry);
  }
  return true;
}

const SnapshotEntry* SnapshotList::find_snapshot(const std::string& name) const {
  const auto entry = std::ranges::find_if(
      entries, [&](const SnapshotEntry& other) { return other.is_listed() && other.name == name; });
  return entry != entries.end() ? &*entry : nullptr;
}

std::string SnapshotList::find_available_name(uint32_t id) const {
  const auto entry = std::ranges::find(entries, id, &SnapshotEntry::id);
  return entry != entries.end() && entry->state == SnapshotState::kAvailable ? entry->name : "";
}

const SnapshotEntry* SnapshotList::find_first_log() const {
  const auto entry = std::ranges::find_if(entries, has_log);
  return entry != entries.end() ? &*entry : nullptr;
}

size_t SnapshotList::count_entries(SnapshotState state) const {
  return std::ranges::count(entries, state, &SnapshotEntry::state);
}

UndoLogIds SnapshotList::list_log_ids() const {
  UndoLogIds ids;
  for (const SnapshotEntry& entry : entries) {
    if (has_log(entry)) ids.listed.push_back(entry.id);
    if (entry.state == SnapshotState::kAvailable) ids.readable.push_back(entry.id);
    if (entry.state == SnapshotState::kHidden) ids.hidden.push_back(entry.id);
    if (entry.has_content()) ids.first_content_id = std::min(ids.first_content_id, entry.id);
  }
  return ids;
}

std::map<std::string, uint32_t> SnapshotList::list_log_ids_by_name(uint32_t end_id) const {
  std::map<std::string, uint32_t> log_ids;
  for (const SnapshotEntry& entry : entries) {
    if (entry.is_listed() && entry.id < end_id) log_ids[entry.name] = entry.id;
  }
  return log_ids;
}

bool SnapshotList::is_pending(uint32_t id) const {
  return !entries.empty() && entries.back().id == id && entries.back().state == SnapshotState::kPending;
}

void SnapshotList::delete_snapshot(uint32_t id) {
  const auto entry = std::ranges::find(entries, id, &SnapshotEntry::id);
  ECVOL_CHECK(entry != entries.end(), id);
  if (has_log(*entry)) {
    *entry = {.id = id, .state = SnapshotState::kHidden, .wasted_extent_count = entry->wasted_extent_count};
  } else {
    entries.erase(entry);
  }
  erase_unneeded_entries();
}

void SnapshotList::erase_pending_entry() {
  ECVOL_CHECK(count_entries(SnapshotState::kPending) == 1);
  entries.pop_back();
  erase_unneeded_entries();
}

SnapshotEntry SnapshotList::expire_first_log() {
  const auto entry = std::ranges::find_if(entries, has_log);
  ECVOL_CHECK(entry != entries.end());
  SnapshotEntry old_entry = *entry;
  entry->state = entry->is_listed() ? SnapshotState::kExpired : SnapshotState::kHidden;
  erase_unneeded_entries();
  return old_entry;
}

void SnapshotList::recover_entries(uint64_t current_epoch) {
  if (count_entries(SnapshotState::kPending) != 0) delete_snapshot(entries.back().id);
  while (epoch != current_epoch && std::ranges::any_of(entries, has_log)) expire_first_log();
}

void SnapshotList::erase_unneeded_entries() {
  const auto first = std::ranges::find_if(entries, has_log);
  entries.erase(first, std::find_if(first, entries.end(),
                                    [](const SnapshotEntry& entry) { return entry.state != SnapshotState::kHidden; }));
  if (entries.empty()) *this = {};
  ECVOL_CHECK(is_valid());
}

}  // namespace ecvol
