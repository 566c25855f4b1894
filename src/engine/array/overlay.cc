#include "engine/array/overlay.h"

#include <algorithm>
#include <bit>
#include <mutex>

namespace ecvol {
namespace {

template <typename Entries>
auto find_position(Entries& entries, uint32_t position) {
  return std::ranges::find_if(entries, [&](const auto& entry) { return entry.content.position == position; });
}

}  // namespace

Overlay::Overlay(const Layout& layout, Validity& validity)
    : layout_(layout),
      validity_(validity),
      buckets_(std::min(kMaxBucketCount, std::bit_ceil(layout.get_row_count()))) {}

Overlay::Node* Overlay::Bucket::find_node(uint64_t row) const {
  Node* node = (row_filter & get_filter_bit(row)) != 0 ? first.get() : nullptr;
  while (node != nullptr && node->row != row) node = node->next.get();
  return node;
}

Overlay::Node& Overlay::Bucket::add_node(uint64_t row) {
  auto node = std::make_unique<Node>();
  node->row = row;
  node->next = std::move(first);
  row_filter |= get_filter_bit(row);
  return *(first = std::move(node));
}

void Overlay::Bucket::remove_node(const Node& node) {
  std::unique_ptr<Node>* link = &first;
  while (link->get() != &node) link = &(*link)->next;
  *link = std::move((*link)->next);
  if (first == nullptr) row_filter = 0;
}

bool Overlay::Node::is_flushed() const {
  if (progress == nullptr || !progress->is_flushed) return false;
  // An earlier batch whose entries are gone is settled or superseded.
  return !follows_unflushed_batch ||
         std::ranges::all_of(entries, [this](const Entry& entry) { return entry.batch_id == entries.back().batch_id; });
}

void Overlay::publish_row(const RowUpdate& update, uint64_t batch_id, bool is_replayed,
                          std::shared_ptr<const WriteProgress> progress) {
  Bucket& bucket = get_bucket(update.row);
  const std::lock_guard lock(bucket.mutex);
  Node* node = bucket.find_node(update.row);
  if (node == nullptr) {
    node = &bucket.add_node(update.row);
  } else {
    node->follows_unflushed_batch = !node->is_flushed();
  }
  node->progress = std::move(progress);
  node->held_positions = {};
  auto& entries = node->entries;
  for (const PositionBlock& content : update.blocks) {
    const uint32_t member = layout_.get_member(update.row, content.position);
    // A replay omits a parity that is invalid on the primary, but it may be valid on a mirror (M13).
    if (is_replayed && !content.block) validity_.invalidate_mirrors(member, update.row);
    for (const uint32_t slot : is_replayed ? validity_.get_slots(member) : BitMask{}) {
      // An unreadable block becomes valid if the replay writes it, and is stale otherwise.
      if (validity_.has_mark(slot, RowMark::kUnreadable, update.row))
        validity_.remove_mark(slot, content.block ? RowMark::kRepairable : RowMark::kUnreadable, update.row);
    }
    // Only a parity may be omitted.
    ECVOL_CHECK(content.block || content.position >= layout_.data_count, update.row, content.position);
    ++bucket.get_version(content.position);
    if (const auto old = find_position(entries, content.position); old != entries.end()) entries.erase(old);
    if (!content.block) continue;
    entries.push_back({content, batch_id});
    if (content.position < layout_.data_count && !update.witnessed_parities.is_empty())
      node->held_positions.insert(content.position);
    if (update.is_rejournaled || (is_replayed && content.position >= layout_.data_count)) continue;
    for (const uint32_t slot : validity_.get_slots(member)) validity_.clear_damage(slot, {update.row, update.row + 1});
  }
}

bool Overlay::is_current(uint64_t row, uint32_t position, uint64_t batch_id) const {
  Bucket& bucket = get_bucket(row);
  const std::lock_guard lock(bucket.mutex);
  const Node* const node = bucket.find_node(row);
  if (node == nullptr) return false;
  const auto entry = find_position(node->entries, position);
  return entry != node->entries.end() && entry->batch_id == batch_id;
}

bool Overlay::is_block_held(uint64_t row, uint32_t position) const {
  Bucket& bucket = get_bucket(row);
  const std::lock_guard lock(bucket.mutex);
  const Node* const node = bucket.find_node(row);
  return node != nullptr && node->held_positions.contains(position) && !node->progress->is_data_released;
}

bool Overlay::is_row_flushed(uint64_t row) const {
  Bucket& bucket = get_bucket(row);
  const std::lock_guard lock(bucket.mutex);
  const Node* const node = bucket.find_node(row);
  return node == nullptr || node->is_flushed();
}

void Overlay::remove_rows(std::span<const RowUpdate> updates, uint64_t batch_id) {
  for (const RowUpdate& update : updates) prefetch_update(update);
  PrefetchList prefetches;
  for (const RowUpdate& update : updates) {
    Bucket& bucket = get_bucket(update.row);
    const std::lock_guard lock(bucket.mutex);
    if (bucket.first == nullptr) continue;
    prefetches.add_written_address(bucket.first.get());
    prefetches.add_written_address(reinterpret_cast<const char*>(bucket.first.get()) + sizeof(Node) - 1);
  }
  prefetches.start_prefetches();
  for (const RowUpdate& update : updates) {
    Bucket& bucket = get_bucket(update.row);
    const std::lock_guard lock(bucket.mutex);
    Node* const node = bucket.find_node(update.row);
    if (node == nullptr) continue;
    auto& entries = node->entries;
    entries.erase(
        std::remove_if(entries.begin(), entries.end(), [&](const Entry& entry) { return entry.batch_id == batch_id; }),
        entries.end());
    if (entries.empty()) bucket.remove_node(*node);
  }
}

void Overlay::prefetch_update(const RowUpdate& update) const {
  prefetch_row(update.row);
  for (const PositionBlock& content : update.blocks) content.block.prefetch_reference_count();
}

void Overlay::refresh_snapshot(RowSnapshot& snapshot) const {
  Bucket& bucket = get_bucket(snapshot.row);
  const std::lock_guard lock(bucket.mutex);
  for (const uint32_t position : layout_.get_all_members()) {
    const uint32_t version = bucket.get_version(position);
    if (snapshot.present.contains(position) && snapshot.versions[position] != version) snapshot.present.erase(position);
    snapshot.versions[position] = version;
  }
  snapshot.published = {};
  const Node* const node = bucket.find_node(snapshot.row);
  if (node == nullptr) return;
  for (const Entry& entry : node->entries) {
    snapshot.present.insert(entry.content.position);
    snapshot.published.insert(entry.content.position);
    snapshot.blocks[entry.content.position] = entry.content.block;
  }
}

absl::InlinedVector<PositionBlock, 3> Overlay::get_blocks(uint64_t row) const {
  Bucket& bucket = get_bucket(row);
  const std::lock_guard lock(bucket.mutex);
  absl::InlinedVector<PositionBlock, 3> blocks;
  if (const Node* const node = bucket.find_node(row)) {
    for (const Entry& entry : node->entries) blocks.push_back(entry.content);
  }
  return blocks;
}

std::vector<uint64_t> Overlay::list_rows(uint64_t last_batch_id) const {
  std::vector<uint64_t> rows;
  for (Bucket& bucket : buckets_) {
    const std::lock_guard lock(bucket.mutex);
    for (const Node* node = bucket.first.get(); node != nullptr; node = node->next.get()) {
      if (std::ranges::any_of(node->entries, [=](const Entry& entry) { return entry.batch_id <= last_batch_id; }))
        rows.push_back(node->row);
    }
  }
  return rows;
}

bool Overlay::try_mark_invalid(uint64_t row, uint32_t position, std::optional<uint32_t> version, RowMark mark,
                               bool marks_published, std::optional<uint32_t> slot) {
  Bucket& bucket = get_bucket(row);
  const std::lock_guard lock(bucket.mutex);
  const Node* const node = bucket.find_node(row);
  if ((version && bucket.get_version(position) != *version) ||
      (!marks_published && node != nullptr && find_position(node->entries, position) != node->entries.end())) {
    return false;
  }
  validity_.add_mark(slot.value_or(layout_.get_member(row, position)), mark, row);
  ++bucket.get_version(position);
  return true;
}

void Overlay::invalidate_reads(uint64_t row) {
  Bucket& bucket = get_bucket(row);
  const std::lock_guard lock(bucket.mutex);
  for (std::atomic<uint32_t>& version : bucket.versions) ++version;
}

}  // namespace ecvol
