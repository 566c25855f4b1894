#include "engine/metadata/validity.h"

#include <algorithm>
#include <set>

namespace ecvol {
namespace {
constexpr std::array kInvalidMarks = {RowMark::kDirty, RowMark::kRepairable, RowMark::kContradicted};
// These marks describe a disk, and move with it between slots.
constexpr std::array kDiskMarks = {RowMark::kDirty, RowMark::kRepairable, RowMark::kUnreadable};
constexpr std::array kLegacyMarks = {RowMark::kLegacyIntact, RowMark::kLegacyDiscarded, RowMark::kLegacyRestorable};

// `visit` may remove its row.
void visit_marked_rows(const RowSet& rows, const auto& visit) {
  constexpr size_t kMaxListedRowCount = 4096;
  for (std::vector<uint64_t> listed = rows.list_rows({0, UINT64_MAX}, kMaxListedRowCount); !listed.empty();
       listed = rows.list_rows({listed.back() + 1, UINT64_MAX}, kMaxListedRowCount)) {
    std::ranges::for_each(listed, visit);
  }
}

void assign_bit(std::atomic<uint64_t>& bits, uint32_t index, bool value) {
  const uint64_t bit = BitMask::make_single(index).bits;
  if (((bits.load() & bit) != 0) != value) bits ^= bit;
}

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

Validity::Validity(const Layout& layout) : layout_(layout), slots_(layout.get_log_index_count()) {
  for (uint32_t slot = 0; slot < slots_.size(); ++slot) {
    for (std::atomic<MarkSet*>& mark_set : slots_[slot].mark_sets)
      mark_set = &mark_sets_.emplace_back(layout.get_row_count(), slot);
    slots_[slot].defects = &defect_lists_.emplace_back(layout.get_row_count());
  }
  for (const uint32_t member : layout.get_all_members()) slots_[member].member = member;
}

absl::InlinedVector<DiskReference, 1> Validity::list_disks(uint32_t member) {
  // A disk that leaves the primary's slot is listed as a mirror before that slot's generation changes.
  const uint64_t generation = get_generation(member);
  if (get_mirror_slots(member).is_empty()) return {{member, generation}};
  const std::lock_guard lock(mutex_);
  absl::InlinedVector<DiskReference, 1> disks;
  for (const uint32_t slot : get_slots(member)) disks.push_back({slot, get_generation(slot)});
  return disks;
}

BitMask Validity::get_invalid_members(uint64_t row) const {
  BitMask invalid;
  for (const uint32_t member : BitMask{partly_invalid_members_.load()}) {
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

bool Validity::is_block_current(uint32_t slot, uint64_t row) const {
  return is_block_valid(slot, row) ||
         (has_mark(slot, RowMark::kUnreadable, row) && !has_mark(slot, RowMark::kDirty, row) && row < get_cursor(slot));
}

std::optional<uint32_t> Validity::select_slot(uint32_t member, uint64_t row, BitMask slots) const {
  // A mirror has the same bytes as the contradicted primary.
  if (has_mark(member, RowMark::kContradicted, row)) return std::nullopt;
  for (const uint32_t slot : get_slots(member) & slots) {
    if (is_block_valid(slot, row)) return slot;
  }
  return std::nullopt;
}

BitMask Validity::get_mirrored_members(uint64_t row, BitMask slots) const {
  BitMask members;
  for (const uint32_t slot : slots& BitMask{mirror_slots_.load()}) {
    const uint32_t member = get_member(slot);
    if (select_slot(member, row, slots) == slot) members.insert(member);
  }
  return members;
}

uint64_t Validity::count_marks(uint32_t slot, RowMark mark, RowRange range) const {
  return get_mark_set(slot, mark).rows.count_range(range);
}

uint64_t Validity::count_current_rows(uint32_t slot) const {
  const uint64_t cursor = get_cursor(slot);
  return cursor - std::min(cursor, count_marks(slot, RowMark::kDirty));
}

uint64_t Validity::count_bad_blocks() const {
  uint64_t count = 0;
  for (const uint32_t member : layout_.get_all_members())
    count += count_marks(member, RowMark::kLost) + count_marks(member, RowMark::kPoisoned);
  return count;
}

std::vector<uint64_t> Validity::list_marks(uint32_t slot, RowMark mark, RowRange range, size_t max_count) const {
  return get_mark_set(slot, mark).rows.list_rows(range, max_count);
}

std::vector<uint64_t> Validity::list_bad_rows(uint32_t member, RowRange range, size_t max_count) const {
  std::vector<uint64_t> rows;
  std::ranges::set_union(list_marks(member, RowMark::kLost, range, max_count),
                         list_marks(member, RowMark::kPoisoned, range, max_count), std::back_inserter(rows));
  rows.resize(std::min(rows.size(), max_count));
  return rows;
}

bool Validity::has_true_codeword(uint64_t row) const {
  for (const uint32_t member : layout_.get_all_members()) {
    if (has_mark(member, RowMark::kUnproven, row) || has_mark(member, RowMark::kContradicted, row)) return false;
  }
  return true;
}

void Validity::remove_legacy_marks(uint64_t row) {
  for (const uint32_t member : layout_.get_all_members()) {
    for (const RowMark mark : kLegacyMarks) {
      if (has_mark(member, mark, row)) remove_mark(member, mark, row);
    }
  }
}

void Validity::convert_legacy_marks() {
  const std::lock_guard lock(mutex_);
  const RowRange all_rows{0, layout_.get_row_count()};
  for (const uint32_t member : layout_.get_all_members()) {
    visit_marked_rows(get_marked_rows(member, RowMark::kUnproven), [&](uint64_t row) {
      if (has_mark(0, RowMark::kLegacyIntact, row) || has_mark(member, RowMark::kLegacyRestorable, row) ||
          has_mark(member, RowMark::kContradicted, row)) {
        change_marks(member, RowMark::kUnproven, {row, row + 1}, false);
        repeat_mark(member, RowMark::kLost, row);
      }
    });
  }
  for (const uint32_t member : layout_.get_all_members()) {
    for (const RowMark mark : kLegacyMarks) change_marks(member, mark, all_rows, false);
  }
}

void Validity::add_mark(uint32_t slot, RowMark mark, uint64_t row) {
  const std::lock_guard lock(mutex_);
  if (mark == RowMark::kUnproven) change_marks(slot, RowMark::kLost, {row, row + 1}, true);
  if (mark == RowMark::kLost || mark == RowMark::kUnproven)
    change_marks(slot, RowMark::kPoisoned, {row, row + 1}, false);
  if (mark == RowMark::kPoisoned) change_marks(slot, RowMark::kLost, {row, row + 1}, false);
  if (mark == RowMark::kRepairable) change_marks(slot, RowMark::kUnreadable, {row, row + 1}, false);
  if (mark == RowMark::kUnreadable) {
    if (is_block_valid(slot, row) && !has_mark(slot, RowMark::kLost, row))
      change_marks(slot, mark, {row, row + 1}, true);
    slots_[slot].defects.load()->add_media_error(row);
    mark = RowMark::kRepairable;
  }
  change_marks(slot, mark, {row, row + 1}, true);
}

void Validity::remove_mark(uint32_t slot, RowMark mark, uint64_t row) {
  const std::lock_guard lock(mutex_);
  change_marks(slot, mark, {row, row + 1}, false);
}

void Validity::clear_damage(uint32_t slot, RowRange range) {
  for (const RowMark mark : kDamageMarks) {
    if (count_marks(slot, mark) == 0) continue;
    const std::lock_guard lock(mutex_);
    change_marks(slot, mark, range, false);
  }
}

void Validity::add_defect(DiskReference disk, uint64_t row) {
  const std::lock_guard lock(mutex_);
  if (get_generation(disk.slot) == disk.generation) slots_[disk.slot].defects.load()->add_media_error(row);
}

void Validity::record_read_back(DiskReference disk, uint64_t row, bool is_readable) {
  const std::lock_guard lock(mutex_);
  DefectList& defects = *slots_[disk.slot].defects.load();
  if (get_generation(disk.slot) != disk.generation || !is_block_valid(disk.slot, row)) return;
  is_readable ? defects.erase_rows({row, row + 1}) : defects.add_failed_read_back(row);
}

void Validity::clear_defects(uint64_t row) {
  for (const SlotValidity& slot : slots_) {
    if (!slot.defects.load()->contains(row)) continue;
    const std::lock_guard lock(mutex_);
    slot.defects.load()->erase_rows({row, row + 1});
  }
}

bool Validity::can_omit(uint32_t slot, RowRange range) const {
  const SlotValidity& state = slots_[slot];
  if (!state.is_omittable) return false;
  if ((connected_slots_.contains(slot) || !state.is_invalidatable) && range.end <= state.cursor &&
      count_marks(slot, RowMark::kDirty, range) == 0) {
    return false;
  }
  // The overlay keeps the block, so the damaged ones can be repaired first (A12). A mirror holds no tail for that.
  return range.get_count() != 1 || slot >= layout_.get_member_count() || !is_block_valid(slot, range.begin) ||
         !is_last_redundancy(slot, range.begin);
}

bool Validity::try_omit(DiskReference disk, RowRange range) {
  if (!slots_[disk.slot].is_omittable) return false;
  const std::lock_guard lock(mutex_);
  if (get_generation(disk.slot) != disk.generation || !can_omit(disk.slot, range)) return false;
  mark_dirty(disk.slot, range);
  return true;
}

bool Validity::try_omit_on_all_disks(uint32_t member, uint64_t row) {
  if (!slots_[member].is_omittable) return false;
  const std::lock_guard lock(mutex_);
  if (has_last_spare_block(member, row, connected_slots_)) return false;
  for (const uint32_t slot : get_slots(member)) {
    if (!can_omit(slot, {row, row + 1})) return false;
  }
  for (const uint32_t slot : get_slots(member)) mark_dirty(slot, {row, row + 1});
  return true;
}

void Validity::replay_omission(uint32_t slot, uint64_t row) {
  const std::lock_guard lock(mutex_);
  if (slots_[slot].is_omittable) mark_dirty(slot, {row, row + 1});
}

void Validity::invalidate_mirrors(uint32_t member, uint64_t row) {
  if (get_mirror_slots(member).is_empty()) return;
  const std::lock_guard lock(mutex_);
  for (const uint32_t slot : get_mirror_slots(member)) {
    if (row >= get_cursor(slot) || has_mark(slot, RowMark::kDirty, row)) continue;
    // A window writes a dirty block at once, which could overlap a home write to a connected disk (A4).
    const bool may_be_written = connected_slots_.contains(slot) || !slots_[slot].is_omittable;
    change_marks(slot, may_be_written ? RowMark::kRepairable : RowMark::kDirty, {row, row + 1}, true);
    change_marks(slot, RowMark::kUnreadable, {row, row + 1}, false);
  }
}

void Validity::mark_dirty(uint32_t slot, RowRange range) {
  change_marks(slot, RowMark::kDirty, {range.begin, std::min(range.end, get_cursor(slot))}, true);
}

// Whether the row has a damaged block, and fewer than k usable ones without that of the member's primary. A block that
// has not been read since a media error counts as damaged, also while its primary is between two sessions.
bool Validity::is_last_redundancy(uint32_t member, uint64_t row) const {
  const BitMask invalid = get_invalid_members(row);
  bool has_damage = false;
  for (const uint32_t other : invalid) has_damage |= has_mark(other, RowMark::kRepairable, row);
  BitMask slots = connected_slots_ - BitMask::make_single(member);
  for (const uint32_t slot : slots | (layout_.get_all_members() - BitMask::make_single(member))) {
    if (!get_defects(slot).contains(row) || !is_block_valid(slot, row)) continue;
    has_damage = true;
    slots.erase(slot);
  }
  return has_damage && get_readable_members(row, slots).get_count() < layout_.data_count;
}

bool Validity::complete_rebuild_window(uint32_t slot, uint64_t generation, RowRange range,
                                       std::span<const uint64_t> skipped_rows) {
  SlotValidity& state = slots_[slot];
  const std::lock_guard lock(mutex_);
  if (state.generation != generation || state.cursor != range.begin) return false;
  change_marks(slot, RowMark::kDirty, range, false);
  change_marks(slot, RowMark::kRepairable, range, false);
  for (const uint64_t row : skipped_rows) change_marks(slot, RowMark::kDirty, {row, row + 1}, true);
  state.cursor = range.end;
  update_summary(slot);
  return true;
}

void Validity::complete_repair(uint32_t slot, uint64_t generation, std::span<const uint64_t> rows) {
  const std::lock_guard lock(mutex_);
  if (slots_[slot].generation != generation) return;
  for (const uint64_t row : rows) {
    change_marks(slot, RowMark::kDirty, {row, row + 1}, false);
    change_marks(slot, RowMark::kRepairable, {row, row + 1}, false);
  }
}

void Validity::complete_repair(uint32_t slot, uint64_t generation, RowRange range) {
  const std::lock_guard lock(mutex_);
  if (slots_[slot].generation != generation) return;
  change_marks(slot, RowMark::kDirty, range, false);
  change_marks(slot, RowMark::kRepairable, range, false);
}

void Validity::defer_repair(uint32_t slot, uint64_t generation, std::span<const uint64_t> rows) {
  const std::lock_guard lock(mutex_);
  if (slots_[slot].generation != generation) return;
  for (const uint64_t row : rows) {
    if (!has_mark(slot, RowMark::kDirty, row)) continue;
    change_marks(slot, RowMark::kRepairable, {row, row + 1}, true);
    change_marks(slot, RowMark::kUnreadable, {row, row + 1}, false);
    change_marks(slot, RowMark::kDirty, {row, row + 1}, false);
  }
}

void Validity::suspect_member(uint32_t member, uint64_t row) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(slots_[member].suspected_row, row).value_or(row) != row) {
    distrusted_members_ |= BitMask::make_single(member).bits;
    slots_[member].has_clean_disk = false;
  }
  slots_[member].is_scrub_outdated |= row < scrub_cursor_;
}

void Validity::set_scrub_cursor(uint64_t cursor) {
  const std::lock_guard lock(mutex_);
  scrub_cursor_ = cursor;
  for (SlotValidity& slot : slots_) slot.is_scrub_outdated &= cursor != 0;
}

std::vector<uint64_t> Validity::list_suspected_rows() {
  const std::lock_guard lock(mutex_);
  std::set<uint64_t> rows;
  for (const uint32_t member : layout_.get_all_members()) {
    if (const std::optional<uint64_t> row = slots_[member].suspected_row) rows.insert(*row);
  }
  return {rows.begin(), rows.end()};
}

void Validity::trust_scrubbed_members() {
  const std::lock_guard lock(mutex_);
  for (const uint32_t member : layout_.get_all_members()) {
    if (slots_[member].is_scrub_outdated || slots_[member].mirror_slots != 0 ||
        count_marks(member, RowMark::kRepairable) != count_marks(member, RowMark::kUnreadable)) {
      continue;
    }
    slots_[member].suspected_row.reset();
    assign_bit(distrusted_members_, member, false);
  }
}

void Validity::set_connected(uint32_t slot, bool is_connected) {
  const std::lock_guard lock(mutex_);
  const BitMask single = BitMask::make_single(slot);
  connected_slots_ = is_connected ? connected_slots_ | single : connected_slots_ - single;
  slots_[slot].is_presumed_alive = !is_connected;
}

void Validity::set_omittable(uint32_t slot, bool is_omittable) {
  const std::lock_guard lock(mutex_);
  slots_[slot].is_omittable = is_omittable;
  slots_[slot].is_invalidatable &= is_omittable;
}

void Validity::set_invalidatable(uint32_t slot) {
  const std::lock_guard lock(mutex_);
  slots_[slot].is_invalidatable = true;
}

bool Validity::try_finish_sync(uint32_t slot) {
  SlotValidity& state = slots_[slot];
  const std::lock_guard lock(mutex_);
  if (state.cursor < layout_.get_row_count() || count_marks(slot, RowMark::kDirty) != 0) return false;
  state.is_omittable = false;
  state.is_invalidatable = false;
  return true;
}

void Validity::reset_slot(uint32_t slot, uint64_t cursor) {
  SlotValidity& state = slots_[slot];
  const std::lock_guard lock(mutex_);
  ++state.generation;
  state.is_presumed_alive = true;
  state.suspected_row.reset();
  state.has_clean_disk = true;
  state.defects.load()->erase_rows({0, layout_.get_row_count()});
  if (slot < layout_.get_member_count()) end_inherited_distrust(slot);
  state.cursor = cursor;
  update_summary(slot);
  for (const RowMark mark : kDiskMarks) change_marks(slot, mark, {0, layout_.get_row_count()}, false);
}

// A former disk still supplies blocks, and a row with bad blocks may encode the bytes of a disk that is gone (K5).
void Validity::end_inherited_distrust(uint32_t slot) {
  if (slots_[slot].has_clean_disk && slots_[slot].mirror_slots == 0 && count_bad_blocks() == 0)
    distrusted_members_ &= ~BitMask::make_single(slot).bits;
}

void Validity::exchange_disks(uint32_t mirror_slot) {
  const std::lock_guard lock(mutex_);
  const uint32_t member = get_member(mirror_slot);
  ECVOL_CHECK(get_mirror_slots(member).contains(mirror_slot), member, mirror_slot);
  for (const uint32_t slot : {member, mirror_slot}) {
    ECVOL_CHECK(!connected_slots_.contains(slot), slot);
    ++slots_[slot].generation;
    slots_[slot].is_presumed_alive = true;
    slots_[slot].is_scrub_outdated = true;
    slots_[slot].has_clean_disk = false;
  }
  SlotValidity& primary = slots_[member];
  SlotValidity& mirror = slots_[mirror_slot];
  primary.cursor = mirror.cursor.exchange(primary.cursor);
  for (const RowMark mark : kDiskMarks)
    primary.mark_sets[to_index(mark)] = mirror.mark_sets[to_index(mark)].exchange(primary.mark_sets[to_index(mark)]);
  primary.defects = mirror.defects.exchange(primary.defects);
  std::swap(primary.suspected_row, mirror.suspected_row);
  update_summary(member);
}

void Validity::add_mirror(uint32_t member, uint32_t slot) {
  reset_slot(slot, 0);
  const std::lock_guard lock(mutex_);
  link_mirror(member, slot);
}

void Validity::link_mirror(uint32_t member, uint32_t slot) {
  ECVOL_CHECK(slot >= layout_.get_member_count() && !BitMask{mirror_slots_.load()}.contains(slot), member, slot);
  slots_[slot].member = member;
  assign_bit(slots_[member].mirror_slots, slot, true);
  assign_bit(mirror_slots_, slot, true);
}

void Validity::remove_mirror(uint32_t slot) {
  {
    const std::lock_guard lock(mutex_);
    ECVOL_CHECK(!connected_slots_.contains(slot), slot);
    assign_bit(slots_[get_member(slot)].mirror_slots, slot, false);
    assign_bit(mirror_slots_, slot, false);
    slots_[slot].is_omittable = slots_[slot].is_invalidatable = false;
    end_inherited_distrust(get_member(slot));
  }
  reset_slot(slot, 0);
}

void Validity::record_change(MarkSet& mark_set, RowMark mark, RowRange range, bool is_insertion) {
  const auto kind = is_insertion ? MarkChange::Kind::kInsert : MarkChange::Kind::kErase;
  std::vector<MarkChange>& changes = mark_set.changes;
  if (!changes.empty() && changes.back().kind == kind &&
      changes.back().first_row + changes.back().row_count == range.begin) {
    changes.back().row_count += range.get_count();
  } else {
    changes.push_back({mark_set.log_index, mark, kind, range.begin, range.get_count()});
  }
}

void Validity::change_marks(uint32_t slot, RowMark mark, RowRange range, bool is_insertion) {
  MarkSet& mark_set = get_mark_set(slot, mark);
  RowSet& rows = mark_set.rows;
  const bool was_empty = rows.is_empty();
  if (!(is_insertion ? rows.insert_range(range) : rows.erase_range(range))) return;
  // The log may hold widened marks, which must not outlast the exact ones (M12).
  if (rows.is_empty()) mark_set.changes.clear();
  record_change(mark_set, mark, rows.is_empty() ? RowRange{0, layout_.get_row_count()} : range, is_insertion);
  if (was_empty || rows.is_empty()) update_summary(slot);
  if (is_insertion) return;
  if (mark == RowMark::kRepairable) change_marks(slot, RowMark::kUnreadable, range, false);
  if (mark == RowMark::kLost) change_marks(slot, RowMark::kUnproven, range, false);
  if (mark == RowMark::kUnreadable) repeat_mark(slot, RowMark::kRepairable, range.begin);
}

// The state log may have omitted the mark while it was redundant (M8).
void Validity::repeat_mark(uint32_t slot, RowMark mark, uint64_t row) {
  if (has_mark(slot, mark, row)) record_change(get_mark_set(slot, mark), mark, {row, row + 1}, true);
}

void Validity::update_summary(uint32_t slot) {
  if (slot >= layout_.get_member_count()) return;
  for (size_t index = 0; index < kRowMarkCount; ++index)
    assign_bit(marked_members_[index], slot, count_marks(slot, static_cast<RowMark>(index)) != 0);
  assign_bit(partly_invalid_members_, slot,
             get_cursor(slot) < layout_.get_row_count() ||
                 std::ranges::any_of(kInvalidMarks, [&](RowMark mark) { return count_marks(slot, mark) != 0; }));
}

std::vector<uint8_t> Validity::take_changes(Checkpoint& checkpoint) {
  std::vector<std::vector<MarkChange>> changes_by_set;
  {
    const std::lock_guard lock(mutex_);
    // A later term may lose the checksums, or discard the bad blocks (K5).
    checkpoint.checksums.distrusted_members =
        checkpoint.checksums.geometry.exists() ? get_distrusted_members() : BitMask{};
    // A takeover without a readable log forgets the rows of every mirror.
    checkpoint.has_bad_blocks = count_damage_marks(layout_.get_member_count()) != 0;
    for (uint32_t slot = 0; slot < checkpoint.slots.size(); ++slot) {
      checkpoint.slots[slot].cursor = get_cursor(slot);
      checkpoint.slots[slot].defective_rows =
          get_defects(slot).defective_rows.list_rows({0, layout_.get_row_count()}, kMaxStoredDefectCount);
    }
    checkpoint.log_indexes.clear();
    for (uint32_t slot = 0; slot < slots_.size(); ++slot)
      checkpoint.log_indexes.push_back(get_mark_set(slot, RowMark::kDirty).log_index);
    if (std::ranges::is_sorted(checkpoint.log_indexes)) checkpoint.log_indexes.clear();
    for (MarkSet& mark_set : mark_sets_) {
      if (!mark_set.changes.empty()) changes_by_set.push_back(std::exchange(mark_set.changes, {}));
    }
  }
  Encoder log;
  for (const std::vector<MarkChange>& changes : changes_by_set) {
    for (const MarkChange& change : changes) log(change);
  }
  return std::move(log.get_bytes());
}

const RowSet& Validity::get_logged_rows(uint32_t log_index, RowMark mark) const {
  return mark_sets_[log_index * kRowMarkCount + to_index(mark)].rows;
}

uint32_t Validity::find_slot(uint32_t log_index, RowMark mark) const {
  uint32_t slot = 0;
  while (get_mark_set(slot, mark).log_index != log_index) ++slot;
  return slot;
}

uint64_t Validity::count_damage_marks(uint32_t slot_count) const {
  uint64_t count = 0;
  for (uint32_t slot = 0; slot < slot_count; ++slot) {
    for (const RowMark mark : kDamageMarks) count += count_marks(slot, mark);
  }
  return count;
}

void Validity::assign_log_indexes(std::span<const uint8_t> log_indexes) {
  for (uint32_t slot = 0; slot < log_indexes.size(); ++slot) {
    for (const RowMark mark : kDiskMarks)
      slots_[slot].mark_sets[to_index(mark)] = &mark_sets_[log_indexes[slot] * kRowMarkCount + to_index(mark)];
  }
}

bool Validity::decode_change(Decoder& decoder) {
  MarkChange change;
  decoder(change);
  if (!decoder.is_ok() || change.log_index >= slots_.size() || to_index(change.mark) >= kRowMarkCount) return false;
  RowSet& rows = mark_sets_[change.log_index * kRowMarkCount + to_index(change.mark)].rows;
  if (change.kind == MarkChange::Kind::kInsertGroups) {
    std::vector<uint8_t> bitmap;
    decoder(bitmap);
    return rows.insert_groups(change.first_row, change.row_count, bitmap);
  }
  if (change.first_row > layout_.get_row_count() || change.row_count > layout_.get_row_count() - change.first_row)
    return false;
  const RowRange range{change.first_row, change.first_row + change.row_count};
  switch (change.kind) {
    case MarkChange::Kind::kErase:
      rows.erase_range(range);
      return true;
    case MarkChange::Kind::kInsert:
      rows.insert_range(range);
      return true;
    case MarkChange::Kind::kInsertData:
      visit_data_rows(layout_, change.log_index, range, [&](RowRange data_rows) { rows.insert_range(data_rows); });
      return true;
    case MarkChange::Kind::kOmission:
      has_omitted_marks_ |= change.mark != RowMark::kUnproven;
      has_unmarked_placeholders_ |= change.mark != RowMark::kLost;
      return true;
    default:
      return false;
  }
}

bool Validity::decode_state(const Checkpoint& checkpoint, Bytes log) {
  Decoder decoder(log);
  for (size_t index = 0; index < (layout_.get_member_count() + 1) * kRowMarks.size() && !log.empty(); ++index) {
    uint32_t bitmap_count = 0;
    for (decoder(bitmap_count); bitmap_count > 0 && decoder.is_ok(); --bitmap_count) {
      uint32_t part_index = 0;
      std::vector<uint8_t> bitmap;
      decoder(part_index, bitmap);
      RowSet& rows = get_mark_set(index / kRowMarks.size(), kRowMarks[index % kRowMarks.size()]).rows;
      if (!rows.insert_groups(part_index * RowSet::kPartRowCount, 1, bitmap)) return false;
    }
  }
  while (decoder.is_ok() && !decoder.is_at_end()) {
    if (!decode_change(decoder)) return false;
  }
  // Without checksums, an earlier release omitted no mark of a placeholder.
  has_unmarked_placeholders_ &= checkpoint.checksums.geometry.exists();
  for (const uint32_t member : layout_.get_all_members()) {
    RowSet& lost_rows = get_mark_set(member, RowMark::kLost).rows;
    for (const RowMark mark : {RowMark::kUnproven, RowMark::kContradicted})
      visit_marked_rows(get_marked_rows(member, mark), [&](uint64_t row) { lost_rows.insert_range({row, row + 1}); });
  }
  assign_log_indexes(checkpoint.log_indexes);
  for (uint32_t slot = 0; slot < layout_.get_slot_count(); ++slot) {
    slots_[slot].cursor = slot < checkpoint.slots.size() ? checkpoint.slots[slot].cursor : 0;
    visit_marked_rows(get_marked_rows(slot, RowMark::kUnreadable),
                      [&](uint64_t row) { slots_[slot].defects.load()->add_media_error(row); });
    for (const uint64_t row :
         slot < checkpoint.slots.size() ? checkpoint.slots[slot].defective_rows : std::vector<uint64_t>()) {
      if (row < layout_.get_row_count()) slots_[slot].defects.load()->add_failed_read_back(row);
    }
    update_summary(slot);
  }
  for (const uint32_t slot : checkpoint.list_slots(SlotRole::kCopyTarget) | checkpoint.list_slots(SlotRole::kFormer))
    link_mirror(checkpoint.get_member(slot), slot);
  distrusted_members_ = checkpoint.checksums.distrusted_members.bits;
  for (const uint32_t member : get_distrusted_members() & layout_.get_all_members())
    slots_[member].is_scrub_outdated = true;
  return decoder.is_ok();
}

}  // namespace ecvol
