#include "engine/metadata/state_log.h"

#include <algorithm>

namespace ecvol {
namespace {

// A step encodes about one part of a RowSet (journal/large-state-log.md).
constexpr uint64_t kPartCost = 256 * kKiB;
constexpr uint64_t kContainerCost = kKiB;
constexpr uint64_t kGroupCost = 64;
// A mark that is alone in its part needs a change, and a bitmap with one container.
constexpr uint64_t kMaxMarkLength = MarkChange::kMaxEncodedSize + 20;
constexpr MarkChange kOmission{.kind = MarkChange::Kind::kOmission};

// A log starts with the row sets in which format versions 1 and 2 kept their snapshot. Each is an empty list.
uint64_t get_header_length(const Layout& layout) {
  return layout.get_slot_count() * kRowMarks.size();
}

// A mark is redundant in the rows that are in all of these sets, unless there is none.
std::vector<const RowSet*> list_redundancy_conditions(const Validity& validity, uint32_t log_index, RowMark mark) {
  if (mark == RowMark::kRepairable) return {&validity.get_logged_rows(log_index, RowMark::kUnreadable)};
  if (mark != RowMark::kLost) return {};
  return {&validity.get_logged_rows(0, RowMark::kIntact), &validity.get_marked_rows(log_index, RowMark::kRepairable)};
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
  for (uint32_t log_index = 0; log_index < layout.get_tracked_slot_count(); ++log_index) {
    for (const RowMark mark : kDamageMarks) sets_.push_back({.log_index = log_index, .mark = mark});
    for (const RowMark mark : kOptionalMarks) sets_.push_back({.log_index = log_index, .mark = mark});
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

bool SnapshotBuilder::has_grouped_damage() const {
  return std::ranges::any_of(sets_, [](const EncodedSet& set) {
    return set.has_redundant_marks || (set.group_row_count != 0 && set.mark != RowMark::kIntact);
  });
}

void SnapshotBuilder::omit_redundant_marks() {
  shrink_largest_set();
  std::ranges::find(sets_, RowMark::kIntact, &EncodedSet::mark)->group_row_count = layout_.get_extent_row_count();
}

uint64_t SnapshotBuilder::count_recordable_rows() {
  const auto is_widened = [this](const EncodedSet& set) {
    return set.group_row_count > (set.mark == RowMark::kIntact ? layout_.get_extent_row_count() : 0);
  };
  const uint64_t length = get_damage_length() + dirty_rows_.get_min_length();
  // Without this margin, a discard would take ever smaller steps, and encode a snapshot for each.
  if (length > max_length_ / 2 || std::ranges::any_of(sets_, is_widened)) return 0;
  return (max_length_ - length) / ((layout_.data_count + layout_.get_member_count()) * kMaxMarkLength);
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
    if (omits_redundant_marks_) remove_redundant_marks(set, first_row, words);
  });
  if (bitmap.get_container_count() == 0) return cost;
  set.encoder(MarkChange{static_cast<uint8_t>(set.log_index), set.mark, MarkChange::Kind::kInsertGroups,
                         part_index * RowSet::kPartRowCount, 1},
              bitmap.encode_bytes());
  return cost;
}

bool SnapshotBuilder::is_mark_redundant(const EncodedSet& set, uint64_t row) const {
  const std::vector<const RowSet*> conditions = list_redundancy_conditions(validity_, set.log_index, set.mark);
  return !conditions.empty() &&
         std::ranges::all_of(conditions, [row](const RowSet* rows) { return rows->contains(row); });
}

void SnapshotBuilder::remove_redundant_marks(EncodedSet& set, uint64_t first_row, PortableBitmap::Words& words) const {
  const std::vector<const RowSet*> conditions = list_redundancy_conditions(validity_, set.log_index, set.mark);
  if (conditions.empty()) return;
  PortableBitmap::Words redundant = words;
  for (const RowSet* rows : conditions) {
    const std::optional<PortableBitmap::Words> condition = rows->copy_container(first_row);
    if (!condition) return;
    std::ranges::transform(redundant, *condition, redundant.begin(), std::bit_and());
  }
  set.has_redundant_marks |= redundant != PortableBitmap::Words{};
  std::ranges::transform(words, redundant, words.begin(), std::bit_xor());
}

uint64_t SnapshotBuilder::encode_next_group(EncodedSet& set) {
  if (set.mark == RowMark::kIntact) return encode_next_intact_group(set);
  const uint64_t row_count = layout_.get_row_count();
  const uint32_t slot = validity_.find_slot(set.log_index, set.mark);
  const std::vector<uint64_t> rows = validity_.list_marks(slot, set.mark, {set.next_row, row_count}, 1);
  if (rows.empty()) {
    encode_open_range(set);
    set.next_row = UINT64_MAX;
    return kGroupCost;
  }
  if (omits_redundant_marks_ && is_mark_redundant(set, rows.front())) {
    set.has_redundant_marks = true;
    set.next_row = rows.front() + 1;
    return kGroupCost;
  }
  // The catalog is loaded without the checksums, and nothing checks a disk that is no member.
  const uint64_t first_checked_row = has_checksums_ && slot < layout_.get_member_count()
                                         ? layout_.get_first_volume_extent() * layout_.get_extent_row_count()
                                         : row_count;
  const bool is_checked = rows.front() >= first_checked_row;
  const uint64_t begin = rows.front() / set.group_row_count * set.group_row_count;
  const RowRange group{std::max(begin, is_checked ? first_checked_row : 0),
                       std::min(begin + set.group_row_count, is_checked ? row_count : first_checked_row)};
  set.next_row = group.end;
  if (is_checked && !validity_.is_fully_marked(slot, set.mark, group)) {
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

// The mark means nothing in a row without lost blocks, and a lost block of a row without it may never return (A7).
uint64_t SnapshotBuilder::encode_next_intact_group(EncodedSet& set) {
  const uint64_t row_count = layout_.get_row_count();
  uint64_t lost_row = row_count;
  for (const uint32_t member : layout_.get_all_members()) {
    for (const uint64_t row : validity_.list_marks(member, RowMark::kLost, {set.next_row, lost_row}, 1)) lost_row = row;
  }
  if (lost_row == row_count) {
    set.open_range.end = row_count;
    encode_open_range(set);
    set.next_row = UINT64_MAX;
    return kGroupCost;
  }
  // A large group is examined one extent at a time.
  const RowRange rows{lost_row, std::min(row_count, round_up(lost_row + 1, layout_.get_extent_row_count()))};
  set.next_row = rows.end;
  uint64_t cost = layout_.get_member_count() * kGroupCost;
  if (validity_.count_marks(0, RowMark::kIntact, rows) == rows.get_count()) return cost;
  for (const uint32_t member : layout_.get_all_members()) {
    const std::vector<uint64_t> lost_rows = validity_.list_marks(member, RowMark::kLost, rows, SIZE_MAX);
    cost += lost_rows.size();
    if (std::ranges::all_of(lost_rows, [this](uint64_t row) { return validity_.is_codeword_intact(row); })) continue;
    const uint64_t begin = lost_row / set.group_row_count * set.group_row_count;
    set.open_range.end = begin;
    encode_open_range(set);
    set.open_range.begin = set.next_row = std::min(row_count, begin + set.group_row_count);
    break;
  }
  return cost;
}

void SnapshotBuilder::encode_open_range(EncodedSet& set) {
  const RowRange range = set.open_range;
  // Only data blocks can be lost.
  const auto kind = set.mark == RowMark::kLost ? MarkChange::Kind::kInsertData : MarkChange::Kind::kInsert;
  if (range.get_count() != 0)
    set.encoder(MarkChange{static_cast<uint8_t>(set.log_index), set.mark, kind, range.begin, range.get_count()});
}

uint64_t SnapshotBuilder::get_damage_length() {
  uint64_t length = get_header_length(layout_) + encode_value(kOmission).size();
  for (EncodedSet& set : sets_) length += set.encoder.get_bytes().size();
  return length;
}

bool SnapshotBuilder::shrink_largest_set() {
  const auto drop_sets = [this](RowMark mark) {
    return std::erase_if(sets_, [mark](const EncodedSet& set) { return set.mark == mark; }) != 0;
  };
  // A repeated discard restores these marks. Without checksums, the same step omits the redundant marks.
  if (drop_sets(RowMark::kDiscarded) && has_checksums_) return true;
  if (drop_sets(RowMark::kUnreadable)) {
    // Without kUnreadable, a repair mark would say that the block may be stale.
    omits_redundant_marks_ = !has_checksums_;
    for (EncodedSet& set : sets_) {
      if (omits_redundant_marks_) set = {.log_index = set.log_index, .mark = set.mark};
    }
    return true;
  }
  EncodedSet& intact_rows = *std::ranges::find(sets_, RowMark::kIntact, &EncodedSet::mark);
  if (intact_rows.group_row_count == 0 && validity_.count_bad_blocks() != 0) {
    intact_rows = {.mark = RowMark::kIntact, .group_row_count = layout_.get_extent_row_count()};
    return true;
  }
  // The next step would widen these marks to placeholders.
  if (drop_sets(RowMark::kRestorable)) return true;
  EncodedSet* largest = nullptr;
  for (EncodedSet& set : sets_) {
    if (set.encoder.get_bytes().empty() || set.group_row_count >= layout_.get_row_count()) continue;
    if (largest == nullptr || set.encoder.get_bytes().size() > largest->encoder.get_bytes().size()) largest = &set;
  }
  if (largest == nullptr) return false;
  if (largest->group_row_count == 0)
    overflow_handler_(validity_.find_slot(largest->log_index, largest->mark), largest->mark);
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
  const auto reduced_set = std::ranges::find_if(sets_, &EncodedSet::has_redundant_marks);
  if (reduced_set != sets_.end())
    overflow_handler_(validity_.find_slot(reduced_set->log_index, reduced_set->mark), reduced_set->mark);
  if (log.has_omitted_marks || reduced_set != sets_.end()) log.append_bytes(encode_value(kOmission));
  return log;
}

}  // namespace ecvol
