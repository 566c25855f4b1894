#include "array/overlay.h"

#include <algorithm>
#include <bit>

namespace ecvol {
namespace {

constexpr uint64_t kMaxShardCount = 251;
constexpr uint64_t kMaxVersionCount = uint64_t{1} << 20;

template <typename Entries>
auto find_position(Entries& entries, uint32_t position) {
  return std::ranges::find_if(entries, [&](const auto& entry) { return entry.content.position == position; });
}

}  // namespace

Overlay::Overlay(const Layout& layout, Validity& validity)
    : layout_(layout),
      validity_(validity),
      shards_(std::min(kMaxShardCount, 1 + layout.get_row_count() / 256)),
      versions_(std::min(kMaxVersionCount, std::bit_ceil(layout.get_row_count() * layout.get_member_count()))) {}

void Overlay::publish_row(const RowUpdate& update, uint64_t batch_id) {
  Shard& shard = get_shard(update.row);
  const std::lock_guard lock(shard.mutex);
  auto& entries = shard.rows[update.row];
  for (const PositionBlock& content : update.blocks) {
    ++versions_[get_version_index(update.row, content.position)];
    if (const auto old = find_position(entries, content.position); old != entries.end()) entries.erase(old);
    if (!content.block) continue;
    entries.push_back({content, batch_id});
    validity_.clear_damage(layout_.get_member(update.row, content.position), {update.row, update.row + 1});
  }
}

bool Overlay::is_current(uint64_t row, uint32_t position, uint64_t batch_id) const {
  const Shard& shard = get_shard(row);
  const std::lock_guard lock(shard.mutex);
  const auto found = shard.rows.find(row);
  if (found == shard.rows.end()) return false;
  const auto entry = find_position(found->second, position);
  return entry != found->second.end() && entry->batch_id == batch_id;
}

void Overlay::remove_row(uint64_t row, uint64_t batch_id) {
  Shard& shard = get_shard(row);
  const std::lock_guard lock(shard.mutex);
  const auto found = shard.rows.find(row);
  if (found == shard.rows.end()) return;
  auto& entries = found->second;
  entries.erase(
      std::remove_if(entries.begin(), entries.end(), [&](const Entry& entry) { return entry.batch_id == batch_id; }),
      entries.end());
  if (entries.empty()) shard.rows.erase(found);
}

void Overlay::refresh_snapshot(RowSnapshot& snapshot) const {
  const Shard& shard = get_shard(snapshot.row);
  const std::lock_guard lock(shard.mutex);
  for (const uint32_t position : layout_.get_all_members()) {
    const uint32_t version = get_version(snapshot.row, position);
    if (snapshot.present.contains(position) && snapshot.versions[position] != version) snapshot.present.erase(position);
    snapshot.versions[position] = version;
  }
  const auto found = shard.rows.find(snapshot.row);
  if (found == shard.rows.end()) return;
  for (const Entry& entry : found->second) {
    snapshot.present.insert(entry.content.position);
    snapshot.blocks[entry.content.position] = entry.content.block;
  }
}

absl::InlinedVector<PositionBlock, 3> Overlay::get_blocks(uint64_t row) const {
  const Shard& shard = get_shard(row);
  const std::lock_guard lock(shard.mutex);
  absl::InlinedVector<PositionBlock, 3> blocks;
  if (const auto found = shard.rows.find(row); found != shard.rows.end()) {
    for (const Entry& entry : found->second) blocks.push_back(entry.content);
  }
  return blocks;
}

bool Overlay::try_mark_invalid(uint64_t row, uint32_t position, uint32_t version, RowMark mark) {
  const Shard& shard = get_shard(row);
  const std::lock_guard lock(shard.mutex);
  const auto found = shard.rows.find(row);
  if (get_version(row, position) != version ||
      (found != shard.rows.end() && find_position(found->second, position) != found->second.end())) {
    return false;
  }
  validity_.add_mark(layout_.get_member(row, position), mark, row);
  ++versions_[get_version_index(row, position)];
  return true;
}

void Overlay::invalidate_reads(uint64_t row) {
  const std::lock_guard lock(get_shard(row).mutex);
  for (const uint32_t position : layout_.get_all_members()) ++versions_[get_version_index(row, position)];
}

}  // namespace ecvol
