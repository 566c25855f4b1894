#include "engine/metadata/state_log.h"

#include <algorithm>

namespace ecvol {
namespace {

// A step encodes about one part of a RowSet (journal/large-state-log.md).
constexpr uint64_t kPartCost = 256 * kKiB;
constexpr uint64_t kContainerCost = kKiB;
constexpr uint64_t kGroupCost = 64;
constexpr MarkChange kOmission{.mark = RowMark::kLost, .kind = MarkChange::Kind::kOmission};
constexpr MarkChange kPlaceholderOmission{.mark = RowMark::kUnproven, .kind = MarkChange::Kind::kOmission};
// An overflow drops these, in this order. A read finds their blocks again.
constexpr std::array kDroppableMarks = {RowMark::kPoisoned,     RowMark::kLost,         RowMark::kUnreadable,
                                        RowMark::kContradicted, RowMark::kLegacyIntact, RowMark::kLegacyRestorable};

// A log starts with the row sets in which format versions 1 and 2 kept their snapshot. Each is an empty list.
uint64_t get_header_length(const Layout& layout) {
  return (layout.get_member_count() + 1) * kRowMarks.size();
}

}  // namespace

SnapshotBuilder::SnapshotBuilder(const Layout& layout, const Validity& validity, uint64_t max_length,
                                 bool has_checksums, DamageOverflowHandler overflow_handler)
    : layout_(layout),
      validity_(validity),
      max_length_(max_length),
      has_checksums_(has_checksums),
      overflow_handler_(std::move(overflow_handler)),
      dirty_rows_(layout, validity) {
  for (uint32_t log_index = 0; log_index < layout.get_log_index_count(); ++log_index) {
    for (const RowMark mark : {RowMark::kRepairable, RowMark::kUnproven})
      sets_.push_back({.log_index = log_index, .mark = mark});
    for (const RowMark mark : kDroppableMarks) sets_.push_back({.log_index = log_index, .mark = mark});
  }
}

std::optional<StateLog> SnapshotBuilder::encode_next_part() {
  uint64_t cost = 0;
  const uint64_t reserved_length = std::max(
      dirty_rows_.get_min_length(), has_checksums_ ? std::min(dirty_rows_.estimate_length(), max_length_ / 2) : 0);
  while (!log_) {
    for (EncodedSet& set : sets_) {
      while (set.next_row != UINT64_MAX) {
        if (cost >= kPartCost) return std::nullopt;
        cost += set.group_row_count == 0 ? encode_next_bitmap(set) : encode_next_group(set);
      }
    }
    if (get_damage_length() + reserved_length <= max_length_ || !shrink_largest_set()) log_ = concatenate_sets();
  }
  for (uint64_t container_count = 0; !dirty_rows_.is_finished();) {
    if (cost + container_count * kContainerCost >= kPartCost) return std::nullopt;
    log_->append_bytes(dirty_rows_.encode_next_change(max_length_ - log_->bytes.size(), container_count));
  }
  log_->snapshot_length = log_->bytes.size();
  ECVOL_CHECK(log_->snapshot_length <= max_length_, log_->snapshot_length, max_length_);
  return std::move(log_);
}

uint64_t SnapshotBuilder::encode_next_bitmap(EncodedSet& set) {
  const RowSet& rows = validity_.get_logged_rows(set.log_index, set.mark);
  const std::vector<uint64_t> next_rows = rows.list_rows({std::exchange(set.next_row, UINT64_MAX), UINT64_MAX}, 1);
  if (next_rows.empty()) return 0;
  const uint64_t part_index = next_rows.front() / RowSet::kPartRowCount;
  set.next_row = (part_index + 1) * RowSet::kPartRowCount;
  uint64_t cost = 0;
  const PortableBitmap bitmap = rows.copy_part(part_index, [&](uint64_t first_row, PortableBitmap::Words& words) {
    cost += kContainerCost;
    if (!omits_unreadable_blocks_ || set.mark != RowMark::kRepairable) return;
    if (const auto unreadable =
            validity_.get_logged_rows(set.log_index, RowMark::kUnreadable).copy_container(first_row))
      std::ranges::transform(words, *unreadable, words.begin(),
                             [](uint64_t word, uint64_t mask) { return word & ~mask; });
  });
  if (bitmap.get_container_count() == 0) return cost;
  set.encoder(MarkChange{static_cast<uint8_t>(set.log_index), set.mark, MarkChange::Kind::kInsertGroups,
                         part_index * RowSet::kPartRowCount, 1},
              bitmap.encode_bytes());
  return cost;
}

uint64_t SnapshotBuilder::encode_next_group(EncodedSet& set) {
  const uint64_t row_count = layout_.get_row_count();
  const uint32_t slot = validity_.find_slot(set.log_index, set.mark);
  const std::vector<uint64_t> rows = validity_.list_marks(slot, set.mark, {set.next_row, row_count}, 1);
  if (rows.empty()) {
    encode_open_range(set);
    set.next_row = UINT64_MAX;
    return kGroupCost;
  }
  if (omits_unreadable_blocks_ && set.mark == RowMark::kRepairable &&
      validity_.has_mark(slot, RowMark::kUnreadable, rows.front())) {
    set.next_row = rows.front() + 1;
    return kGroupCost;
  }
  // The catalog is loaded without the checksums, and nothing checks a disk that is no member.
  const uint64_t first_checked_row =
      has_checksums_ && set.mark == RowMark::kRepairable && slot < layout_.get_member_count()
          ? layout_.get_first_volume_extent() * layout_.get_extent_row_count()
          : row_count;
  const bool is_checked = rows.front() >= first_checked_row;
  const uint64_t begin = rows.front() / set.group_row_count * set.group_row_count;
  const RowRange group{std::max(begin, is_checked ? first_checked_row : 0),
                       std::min(begin + set.group_row_count, is_checked ? row_count : first_checked_row)};
  set.next_row = group.end;
  if (is_checked && validity_.count_marks(slot, set.mark, group) < group.get_count()) {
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
  const auto kind = set.mark == RowMark::kUnproven ? MarkChange::Kind::kInsertData : MarkChange::Kind::kInsert;
  if (range.get_count() != 0)
    set.encoder(MarkChange{static_cast<uint8_t>(set.log_index), set.mark, kind, range.begin, range.get_count()});
}

uint64_t SnapshotBuilder::get_damage_length() {
  uint64_t length = get_header_length(layout_) + 2 * encode_value(kOmission).size();
  for (EncodedSet& set : sets_) length += set.encoder.get_bytes().size();
  return length;
}

void SnapshotBuilder::report_overflow(const EncodedSet& set) {
  if (!std::exchange(has_reduced_damage_, true))
    overflow_handler_(validity_.find_slot(set.log_index, set.mark), set.mark);
}

bool SnapshotBuilder::drop_marks(RowMark mark) {
  bool has_marks = false;
  for (EncodedSet& set : sets_) {
    if (set.mark != mark || set.encoder.get_bytes().empty()) continue;
    has_marks = true;
    report_overflow(set);
  }
  std::erase_if(sets_, [mark](const EncodedSet& set) { return set.mark == mark; });
  if (has_marks && mark == RowMark::kUnreadable && !has_checksums_) {
    // Without kUnreadable, a repair mark would say that the block may be stale.
    omits_unreadable_blocks_ = true;
    for (EncodedSet& set : sets_) set = {.log_index = set.log_index, .mark = set.mark};
  }
  return has_marks;
}

bool SnapshotBuilder::shrink_largest_set() {
  if (std::ranges::any_of(kDroppableMarks, [this](RowMark mark) { return drop_marks(mark); })) return true;
  EncodedSet* largest = nullptr;
  for (EncodedSet& set : sets_) {
    if (set.encoder.get_bytes().empty() || set.group_row_count >= layout_.get_row_count()) continue;
    if (largest == nullptr || set.encoder.get_bytes().size() > largest->encoder.get_bytes().size()) largest = &set;
  }
  if (largest == nullptr) return false;
  report_overflow(*largest);
  // An extent belongs to one volume, so the first step affects no other.
  *largest = {.log_index = largest->log_index,
              .mark = largest->mark,
              .group_row_count = std::max(2 * largest->group_row_count, layout_.get_extent_row_count())};
  return true;
}

StateLog SnapshotBuilder::concatenate_sets() {
  StateLog log;
  // A reallocation would copy the whole log in one step.
  log.bytes.reserve(2 * std::min(max_length_, get_damage_length() + dirty_rows_.estimate_length()));
  log.append_bytes(std::vector<uint8_t>(get_header_length(layout_)));
  for (EncodedSet& set : sets_) log.append_bytes(set.encoder.get_bytes());
  log.has_omitted_marks = std::ranges::any_of(sets_, &EncodedSet::has_omitted_marks);
  if (has_reduced_damage_) log.append_bytes(encode_value(kOmission));
  if (validity_.has_unmarked_placeholders()) log.append_bytes(encode_value(kPlaceholderOmission));
  return log;
}

}  // namespace ecvol
