// A general window's use of a member's other disks: the target of its copy, and its alternates (M13).
#include <algorithm>
#include <cstring>

#include "engine/metadata/current_block.h"
#include "engine/rebuild/window.h"

namespace ecvol {

Task<> Window::read_other_disks() {
  const auto is_incomplete = [this](const Row& row) {
    return row.verdict && row.verdict->known != layout_.get_data_positions();
  };
  if (std::ranges::none_of(rows_, is_incomplete)) co_return;
  if (const IncomingCopy copy = array_.sessions.incoming_copy; copy.serial != 0)
    co_await read_other_disk(copy.member, layout_.get_incoming_slot());
  for (const uint32_t member : layout_.get_all_members()) {
    for (const uint32_t slot : array_.validity.list_alternate_slots(member)) co_await read_other_disk(member, slot);
  }
  for (Row& row : rows_) {
    if (!row.other_blocks.empty()) apply_other_blocks(row);
  }
}

Task<> Window::read_other_disk(uint32_t member, uint32_t slot) {
  const Validity& validity = array_.validity;
  std::vector<Row*> needing_rows;
  std::vector<uint64_t> rows;
  for (Row& row : rows_) {
    if (!row.verdict || row.verdict->known == layout_.get_data_positions()) continue;
    const BitMask usable =
        (row.evidence.available - row.evidence.suspect - row.verdict->corrupt) | row.evidence.published;
    if (usable.contains(layout_.get_position(row.row, member)) || !has_current_block(validity, slot, row.row) ||
        validity.has_mark(member, RowMark::kContradicted, row.row)) {
      continue;
    }
    needing_rows.push_back(&row);
    rows.push_back(row.row);
  }
  if (rows.empty()) co_return;
  const std::vector<Block> blocks =
      co_await read_other_disk_blocks(array_, channels_, read_alternate_, member, slot, rows);
  for (size_t index = 0; index < rows.size(); ++index) {
    if (blocks[index])
      needing_rows[index]->other_blocks.push_back({layout_.get_position(rows[index], member), blocks[index]});
  }
}

void Window::apply_other_blocks(Row& row) {
  RowState merged = row;
  BitMask others;
  for (const auto& [position, block] : row.other_blocks) {
    others.insert(position);
    merged.evidence.blocks[position] = block.data();
  }
  merged.evidence.available = row.evidence.available | others;
  merged.evidence.suspect = row.evidence.suspect - others;
  merged.evidence.doubtful = row.evidence.doubtful - others;
  merged.unread = row.unread - others;
  RowVerdict verdict = prove_row(coding_, merged);
  merged.unreadable = row.unreadable - others;
  if (job_.is_discard && decide_row(coding_, merged, verdict).outcome == RowOutcome::kDistrusted) {
    row.is_data_loss_accepted = false;
    ++result_.distrusted_row_count;
  }
  const RowVerdict& first_verdict = row.verdict.value();
  if (verdict.known == first_verdict.known || !verdict.known.contains_all(first_verdict.known)) return;
  // The verdict's masks describe the members' own blocks.
  verdict.replaced = others - verdict.corrupt - verdict.differing;
  verdict.contradicted = verdict.contradicted - others;
  verdict.corrupt = (verdict.corrupt - others) | (first_verdict.corrupt & others);
  verdict.differing = verdict.differing - others;
  for (const uint32_t position : (others & row.evidence.available) - verdict.corrupt) {
    if (std::memcmp(row.evidence.blocks[position], verdict.codeword[position], kBlockSize) != 0)
      verdict.differing.insert(position);
  }
  row.verdict = std::move(verdict);
}

// The parity holds the decoded value of a contradicted block, so a copy keeps both values if it gets the stored one.
bool Window::needs_stored_candidate(const Row& row, const WindowTarget& target) const {
  const Validity& validity = array_.validity;
  return target.slot != target.member &&
         row.evidence.contradicted.contains(layout_.get_position(row.row, target.member)) &&
         row.row < validity.get_cursor(target.member) && !validity.has_mark(target.member, RowMark::kDirty, row.row);
}

Task<> Window::read_stored_candidates() {
  for (const WindowTarget& target : job_.targets) {
    for (Row& row : rows_) {
      const SessionId session_id = array_.sessions.get_session_id(target.member);
      if (!row.verdict || session_id == kNoSession || !needs_stored_candidate(row, target)) continue;
      row.stored_candidate =
          co_await read_slot_block(channels_, target.member, session_id, layout_.get_row_offset(row.row));
    }
  }
}

BitMask Window::get_switched_positions(const Row& row) const {
  BitMask members;
  for (const uint32_t member : layout_.get_all_members()) {
    if (array_.validity.get_generation(member) != generations_[member]) members.insert(member);
  }
  return layout_.get_positions(row.row, members);
}

void Window::invalidate_other_disks(const Row& row, BitMask positions) {
  for (const uint32_t position : positions)
    array_.validity.track_omission(layout_.get_member(row.row, position), row.row);
  // An incoming disk copies the row again. Its block is bad and not dirty, because a home write of it may be
  // outstanding (A4).
  const uint32_t incoming = layout_.get_incoming_slot();
  const IncomingCopy copy = array_.sessions.incoming_copy;
  if (copy.serial != 0 && positions.contains(layout_.get_position(row.row, copy.member)) &&
      row.row < array_.validity.get_cursor(incoming)) {
    array_.validity.add_mark(incoming, RowMark::kRepairable, row.row);
  }
  // No fence delays a switch, so one of those disks may be the member by now. A later switch takes the marks along.
  for (const uint32_t position : get_switched_positions(row) & positions) {
    if (row.row < array_.validity.get_cursor(layout_.get_member(row.row, position)))
      array_.overlay.try_mark_invalid(row.row, position, std::nullopt, RowMark::kRepairable);
  }
}

}  // namespace ecvol
