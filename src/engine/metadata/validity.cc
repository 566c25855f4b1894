#include "engine/metadata/validity.h"

#include <algorithm>

namespace ecvol {
namespace {
constexpr std::array kInvalidMarks = {RowMark::kDirty, RowMark::kRepairable, RowMark::kContradicted};
constexpr std::array kDamageMarks = {RowMark::kRepairable, RowMark::kContradicted, RowMark::kLost};
// Applies single-row changes in row order. In log order each one would miss the processor's cache several times.
class RowSetUpdater {
 public:
  void add_change(RowSet& rows, RowRange range, bool is_insertion) {
    if (range.get_count() == 1) {
      changes_.emplace_back(range.begin, changes_.size(), is_insertion);
      return;
    }
    apply_changes(rows);
    apply_change(rows, range, is_insertion);
  }

  void apply_changes(RowSet& rows) {
    std::ranges::sort(changes_);
    for (const auto& [row, index, is_insertion] : changes_) apply_change(rows, {row, row + 1}, is_insertion);
    changes_.clear();
  }

 private:
  static void apply_change(RowSet& rows, RowRange range, bool is_insertion) {
    is_insertion ? rows.insert_range(range) : rows.erase_range(range);
  }

  std::vector<std::tuple<uint64_t, uint32_t, bool>> changes_;  // The row, the index in log order, and is_insertion.
};

// Calls `visit` for each run of rows in `range` in which `member` holds data.
void visit_data_rows(const Layout& layout, uint32_t member, RowRange range, const auto& visit) {
  for (uint64_t row = range.begin; row < range.end;) {
    // The position falls by one with each stripe.
    const uint32_t position = layout.get_position(row, member % layout.get_member_count());
    const bool is_data = position < layout.data_count;
    const uint64_t stripe_count = position + 1 - (is_data ? 0 : layout.data_count);
    const uint64_t end =
        std::min(range.end, (row / layout.strip_block_count + stripe_count) * layout.strip_block_count);
    if (is_data) visit(RowRange{row, end});
    row = end;
  }
}

}  // namespace

Validity::Validity(const Layout& layout) : layout_(layout), slots_(layout.get_slot_count()) {}

BitMask Validity::get_invalid_members(uint64_t row) const {
  BitMask invalid;
  for (const uint32_t member : BitMask{partly_invalid_slots_.load()} & layout_.get_all_members()) {
    if (!is_block_valid(member, row)) invalid.insert(member);
  }
  return invalid;
}

bool Validity::is_block_valid(uint32_t slot, uint64_t row) const {
  // The cursor is read on both sides of the marks: it advances after rows behind it are marked, and a reset lowers it
  // before the marks are removed.
  return row < get_cursor(slot) &&
         std::ranges::none_of(
             kInvalidMarks, [&](RowMark mark) { return has_mark(slot, mark, row); }) &&
         row < get_cursor(slot);
}

bool Validity::has_mark(uint32_t slot, RowMark mark, uint64_t row) const {
  if (count_marks(slot, mark) == 0) return false;
  const std::lock_guard lock(slots_[slot].mutex);
  return slots_[slot].marks[to_index(mark)].contains(row);
}

uint64_t Validity::count_marks(uint32_t slot, RowMark mark, RowRange range) const {
  const std::lock_guard lock(slots_[slot].mutex);
  return slots_[slot].marks[to_index(mark)].count_range(range);
}

uint64_t Validity::count_bad_blocks() const {
  uint64_t count = 0;
  for (const uint32_t member : layout_.get_all_members()) count += count_marks(member, RowMark::kLost);
  return count;
}

std::vector<uint64_t> Validity::list_marks(uint32_t slot, RowMark mark, RowRange range, size_t max_count) const {
  const std::lock_guard lock(slots_[slot].mutex);
  return slots_[slot].marks[to_index(mark)].list_rows(range, max_count);
}

void Validity::add_mark(uint32_t slot, RowMark mark, uint64_t row) {
  const std::lock_guard lock(slots_[slot].mutex);
  change_marks(slot, mark, {row, row + 1}, true);
}

void Validity::clear_damage(uint32_t slot, RowRange range) {
  for (const RowMark mark : kDamageMarks) {
    if (count_marks(slot, mark) == 0) continue;
    const std::lock_guard lock(slots_[slot].mutex);
    change_marks(slot, mark, range, false);
  }
}

bool Validity::try_omit(uint32_t slot, RowRange range) {
  Slot& state = slots_[slot];
  std::unique_lock lock(state.mutex, std::defer_lock);
  if (state.is_omittable) lock.lock();
  if (!lock.owns_lock() || !state.is_omittable) return false;
  if ((state.is_connected || !state.is_invalidatable) && range.end <= state.cursor &&
      state.marks[to_index(RowMark::kDirty)].count_range(range) == 0) {
    return false;
  }
  change_marks(slot, RowMark::kDirty, {range.begin, std::min<uint64_t>(range.end, state.cursor)}, true);
  return true;
}

void Validity::replay_omission(uint32_t slot, uint64_t row) {
  Slot& state = slots_[slot];
  const std::lock_guard lock(state.mutex);
  if (state.is_omittable && row < state.cursor) change_marks(slot, RowMark::kDirty, {row, row + 1}, true);
}

bool Validity::complete_rebuild_window(uint32_t slot, uint64_t generation, RowRange range,
                                       std::span<const uint64_t> skipped_rows) {
  Slot& state = slots_[slot];
  const std::lock_guard lock(state.mutex);
  if (state.generation != generation || state.cursor != range.begin) return false;
  change_marks(slot, RowMark::kDirty, range, false);
  change_marks(slot, RowMark::kRepairable, range, false);
  for (const uint64_t row : skipped_rows) change_marks(slot, RowMark::kDirty, {row, row + 1}, true);
  state.cursor = range.end;
  update_summary(slot);
  return true;
}

void Validity::complete_repair(uint32_t slot, uint64_t generation, std::span<const uint64_t> rows) {
  const std::lock_guard lock(slots_[slot].mutex);
  if (slots_[slot].generation != generation) return;
  for (const uint64_t row : rows) {
    change_marks(slot, RowMark::kDirty, {row, row + 1}, false);
    change_marks(slot, RowMark::kRepairable, {row, row + 1}, false);
  }
}

void Validity::complete_repair(uint32_t slot, uint64_t generation, RowRange range) {
  const std::lock_guard lock(slots_[slot].mutex);
  if (slots_[slot].generation != generation) return;
  change_marks(slot, RowMark::kDirty, range, false);
  change_marks(slot, RowMark::kRepairable, range, false);
}

void Validity::suspect_member(uint32_t member, uint64_t row) {
  const std::lock_guard lock(slots_[member].mutex);
  if (std::exchange(slots_[member].suspected_row, row).value_or(row) != row)
    distrusted_members_ |= BitMask::make_single(member).bits;
}

void Validity::set_connected(uint32_t slot, bool is_connected) {
  const std::lock_guard lock(slots_[slot].mutex);
  slots_[slot].is_connected = is_connected;
}

void Validity::set_omittable(uint32_t slot, bool is_omittable) {
  const std::lock_guard lock(slots_[slot].mutex);
  slots_[slot].is_omittable = is_omittable;
  slots_[slot].is_invalidatable &= is_omittable;
}

void Validity::set_invalidatable(uint32_t slot) {
  const std::lock_guard lock(slots_[slot].mutex);
  slots_[slot].is_invalidatable = true;
}

bool Validity::try_finish_sync(uint32_t slot) {
  Slot& state = slots_[slot];
  const std::lock_guard lock(state.mutex);
  if (state.cursor < layout_.get_row_count() || count_marks(slot, RowMark::kDirty) != 0) return false;
  state.is_omittable = false;
  state.is_invalidatable = false;
  return true;
}

void Validity::reset_slot(uint32_t slot, uint64_t cursor) {
  Slot& state = slots_[slot];
  const std::lock_guard lock(state.mutex);
  ++state.generation;
  state.suspected_row.reset();
  distrusted_members_ &= ~BitMask::make_single(slot).bits;
  state.cursor = cursor;
  update_summary(slot);
  for (const RowMark mark : kInvalidMarks) change_marks(slot, mark, {0, layout_.get_row_count()}, false);
}

void Validity::change_marks(uint32_t slot, RowMark mark, RowRange range, bool is_insertion) {
  Slot& state = slots_[slot];
  RowSet& rows = state.marks[to_index(mark)];
  if (!(is_insertion ? rows.insert_range(range) : rows.erase_range(range))) return;
  const auto kind = is_insertion ? MarkChange::Kind::kInsert : MarkChange::Kind::kErase;
  std::vector<MarkChange>& changes = state.changes[to_index(mark)];
  if (!changes.empty() && changes.back().kind == kind &&
      changes.back().first_row + changes.back().row_count == range.begin) {
    changes.back().row_count += range.get_count();
  } else {
    changes.push_back({static_cast<uint8_t>(slot), mark, kind, range.begin, range.get_count()});
  }
  const uint64_t previous_count = state.mark_counts[to_index(mark)].exchange(rows.get_count());
  if (previous_count == 0 || rows.is_empty()) update_summary(slot);
}

void Validity::update_summary(uint32_t slot) {
  const uint64_t bit = BitMask::make_single(slot).bits;
  if (get_cursor(slot) < layout_.get_row_count() ||
      std::ranges::any_of(kInvalidMarks, [&](RowMark mark) { return count_marks(slot, mark) != 0; })) {
    partly_invalid_slots_ |= bit;
  } else {
    partly_invalid_slots_ &= ~bit;
  }
}

std::vector<uint8_t> Validity::take_changes(Checkpoint& checkpoint) {
  Encoder log;
  checkpoint.has_bad_blocks = false;
  const bool is_recomputing = checkpoint.checksums.was_damaged && checkpoint.checksums.uncovered_rows.get_count() != 0;
  checkpoint.checksums.distrusted_members = is_recomputing ? get_distrusted_members() : BitMask{};
  for (uint32_t slot = 0; slot < slots_.size(); ++slot) {
    Slot& state = slots_[slot];
    decltype(state.changes) changes;
    {
      const std::lock_guard lock(state.mutex);
      if (slot < checkpoint.slots.size()) checkpoint.slots[slot].cursor = state.cursor;
      for (const RowMark mark : kDamageMarks) checkpoint.has_bad_blocks |= count_marks(slot, mark) != 0;
      changes.swap(state.changes);
    }
    for (const std::vector<MarkChange>& changes_of_mark : changes) {
      for (const MarkChange& change : changes_of_mark) log(change);
    }
  }
  return std::move(log.get_bytes());
}

std::optional<RowSet::Part> Validity::copy_next_part(uint32_t slot, RowMark mark, uint64_t row) const {
  const std::lock_guard lock(slots_[slot].mutex);
  return slots_[slot].marks[to_index(mark)].copy_next_part(row);
}

bool Validity::is_fully_marked(uint32_t slot, RowMark mark, RowRange range) const {
  uint64_t row_count = mark == RowMark::kLost ? 0 : range.get_count();
  if (mark == RowMark::kLost)
    visit_data_rows(layout_, slot, range, [&](RowRange rows) { row_count += rows.get_count(); });
  return count_marks(slot, mark, range) >= row_count;
}

uint64_t Validity::count_damage_marks() const {
  uint64_t count = 0;
  for (uint32_t slot = 0; slot < slots_.size(); ++slot) {
    for (const RowMark mark : kDamageMarks) count += count_marks(slot, mark);
  }
  return count;
}

bool Validity::decode_state(const Checkpoint& checkpoint, Bytes log) {
  Decoder decoder(log);
  std::vector<std::array<RowSetUpdater, kRowMarks.size()>> updaters(slots_.size());
  for (Slot& state : slots_) {
    for (size_t index = 0; index < state.marks.size() && !log.empty(); ++index) {
      RowSet& rows = state.marks[index];
      if (!rows.decode(decoder) || rows.count_range({0, layout_.get_row_count()}) != rows.get_count()) return false;
    }
  }
  while (!decoder.is_at_end()) {
    MarkChange change;
    decoder(change);
    if (!decoder.is_ok() || change.slot >= slots_.size() || to_index(change.mark) >= kRowMarks.size() ||
        change.kind > MarkChange::Kind::kOmission || change.first_row > layout_.get_row_count() ||
        change.row_count > layout_.get_row_count() - change.first_row) {
      return false;
    }
    const size_t index = to_index(change.mark);
    const auto add_change = [&](RowRange range) {
      updaters[change.slot][index].add_change(slots_[change.slot].marks[index], range,
                                              change.kind != MarkChange::Kind::kErase);
    };
    const RowRange range{change.first_row, change.first_row + change.row_count};
    if (change.kind == MarkChange::Kind::kOmission) {
      has_omitted_marks_ = true;
    } else if (change.kind == MarkChange::Kind::kInsertData) {
      visit_data_rows(layout_, change.slot, range, add_change);
    } else {
      add_change(range);
    }
  }
  for (uint32_t slot = 0; slot < slots_.size(); ++slot) {
    Slot& state = slots_[slot];
    state.cursor = slot < checkpoint.slots.size() ? checkpoint.slots[slot].cursor : 0;
    for (size_t index = 0; index < state.marks.size(); ++index) {
      updaters[slot][index].apply_changes(state.marks[index]);
      state.mark_counts[index] = state.marks[index].get_count();
    }
    update_summary(slot);
  }
  distrusted_members_ = checkpoint.checksums.distrusted_members.bits;
  return true;
}

}  // namespace ecvol
