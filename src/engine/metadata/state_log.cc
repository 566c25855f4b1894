#include "engine/metadata/state_log.h"

#include <algorithm>

#include "engine/metadata/portable_bitmap.h"

namespace ecvol {
namespace {

// Bitmaps are encoded at about 250 MB/s (journal/large-state-log.md).
constexpr uint64_t kPartCost = 256 * kKiB;
constexpr uint64_t kGroupCost = 64;
constexpr uint64_t kMaxCountLength = 3;  // Of a set's bitmap count.
constexpr MarkChange kOmission{.kind = MarkChange::Kind::kOmission};

}  // namespace

SnapshotBuilder::SnapshotBuilder(const Layout& layout, Validity& validity, uint64_t max_length, bool has_checksums,
                                 OverflowHandler overflow_handler)
    : layout_(layout),
      validity_(validity),
      max_length_(max_length),
      has_checksums_(has_checksums),
      overflow_handler_(std::move(overflow_handler)) {
  for (uint32_t slot = 0; slot < layout.get_slot_count(); ++slot) {
    for (const RowMark mark : kRowMarks) sets_.push_back({.slot = slot, .mark = mark});
  }
}

std::optional<StateLog> SnapshotBuilder::encode_next_part() {
  uint64_t cost = 0;
  while (true) {
    for (EncodedSet& set : sets_) {
      while (set.next_row != UINT64_MAX) {
        if (cost >= kPartCost) return std::nullopt;
        cost += set.group_row_count == 0 ? encode_next_bitmap(set) : encode_next_group(set);
      }
    }
    if (get_max_length() <= max_length_) return concatenate_sets();
    shrink_largest_set();
  }
}

bool SnapshotBuilder::has_grouped_marks() const {
  return std::ranges::any_of(sets_, [](const EncodedSet& set) { return set.group_row_count != 0; });
}

uint64_t SnapshotBuilder::encode_next_bitmap(EncodedSet& set) {
  std::optional<RowSet::Part> part = validity_.copy_next_part(set.slot, set.mark, set.next_row);
  set.next_row = part ? part->get_end_row() : UINT64_MAX;
  if (!part) return 0;
  const std::vector<uint8_t> bytes = encode_bitmap(part->bitmap);
  set.encoder(part->key, bytes);
  ++set.bitmap_count;
  return bytes.size();
}

uint64_t SnapshotBuilder::encode_next_group(EncodedSet& set) {
  const uint64_t row_count = layout_.get_row_count();
  const std::vector<uint64_t> rows = validity_.list_marks(set.slot, set.mark, {set.next_row, row_count}, 1);
  if (rows.empty()) {
    encode_open_range(set);
    set.next_row = UINT64_MAX;
    return kGroupCost;
  }
  // The catalog is loaded without the checksums, and nothing checks the incoming disk.
  const uint64_t first_checked_row = has_checksums_ && set.slot != layout_.get_incoming_slot()
                                         ? layout_.get_first_volume_extent() * layout_.get_extent_row_count()
                                         : row_count;
  const bool is_checked = rows.front() >= first_checked_row;
  const uint64_t begin = rows.front() / set.group_row_count * set.group_row_count;
  const RowRange group{std::max(begin, is_checked ? first_checked_row : 0),
                       std::min(begin + set.group_row_count, is_checked ? row_count : first_checked_row)};
  set.next_row = group.end;
  if (is_checked && !validity_.is_fully_marked(set.slot, set.mark, group)) {
    set.has_omitted_marks = true;
    return kGroupCost;
  }
  if (group.begin != set.open_range.end) {
    encode_open_range(set);
    set.open_range.begin = group.begin;
  }
  set.open_range.end = group.end;
  return kGroupCost;
}

void SnapshotBuilder::encode_open_range(EncodedSet& set) {
  const RowRange range = set.open_range;
  // Only data blocks can be lost.
  const auto kind = set.mark == RowMark::kLost ? MarkChange::Kind::kInsertData : MarkChange::Kind::kInsert;
  if (range.get_count() != 0)
    set.encoder(MarkChange{static_cast<uint8_t>(set.slot), set.mark, kind, range.begin, range.get_count()});
}

uint64_t SnapshotBuilder::get_max_length() {
  uint64_t length = encode_value(kOmission).size();
  for (EncodedSet& set : sets_) length += kMaxCountLength + set.encoder.get_bytes().size();
  return length;
}

void SnapshotBuilder::shrink_largest_set() {
  EncodedSet* largest = nullptr;
  const auto get_priority = [](EncodedSet& set) {
    return std::pair(set.mark == RowMark::kDirty, set.encoder.get_bytes().size());
  };
  for (EncodedSet& set : sets_) {
    if (set.encoder.get_bytes().empty() || set.group_row_count >= layout_.get_row_count()) continue;
    if (largest == nullptr || get_priority(set) > get_priority(*largest)) largest = &set;
  }
  // Otherwise every set is one change of at most 17 bytes.
  ECVOL_CHECK(largest != nullptr);
  uint64_t group_row_count = 0;
  if (largest->mark == RowMark::kDirty) {
    validity_.reset_slot(largest->slot, 0);
  } else {
    // An extent belongs to one volume, so the first step affects no other.
    group_row_count = std::max(2 * largest->group_row_count, layout_.get_extent_row_count());
  }
  if (largest->group_row_count == 0) overflow_handler_(largest->slot, largest->mark);
  *largest = {.slot = largest->slot, .mark = largest->mark, .group_row_count = group_row_count};
}

StateLog SnapshotBuilder::concatenate_sets() {
  StateLog log;
  log.bytes.reserve(2 * get_max_length());
  for (EncodedSet& set : sets_) {
    log.append_bytes(encode_value(set.bitmap_count));
    if (set.group_row_count == 0) log.append_bytes(set.encoder.get_bytes());
  }
  for (EncodedSet& set : sets_) {
    if (set.group_row_count != 0) log.append_bytes(set.encoder.get_bytes());
  }
  log.has_omitted_marks = std::ranges::any_of(sets_, &EncodedSet::has_omitted_marks);
  if (log.has_omitted_marks) log.append_bytes(encode_value(kOmission));
  log.snapshot_length = log.bytes.size();
  return log;
}

}  // namespace ecvol
