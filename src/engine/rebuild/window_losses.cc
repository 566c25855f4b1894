// What a general window does with a row that has unknown blocks. The row keeps its one codeword and every stored block,
// until those blocks are known again or the operator gives them up (A7).
#include <algorithm>

#include "engine/rebuild/window.h"

namespace ecvol {
namespace {

// Whether the row's CRC entries are in an undecodable block of the table, which no merge has given up.
bool may_crcs_return(const ChecksumTable& table, const RowChecksums& checksums, uint64_t row) {
  if (checksums.check != RowCheck::kParity || !checksums.is_unconverted) return false;
  const ChecksumTable::Coverage coverage = table.get_coverage();
  const auto contains_row = [row](RowRange rows) { return rows.overlaps({row, row + 1}); };
  return !contains_row(coverage.uncovered_rows) && std::ranges::none_of(coverage.later_uncovered_rows, contains_row);
}

}  // namespace

void Window::handle_unknown_blocks(Row& row) {
  const RowVerdict& verdict = row.verdict.value();
  const BitMask unknown = layout_.get_data_positions() - verdict.known;
  const BitMask new_losses = unknown - row.marked_lost;
  row.is_waiting = true;
  row.writable = verdict.known - row.evidence.lost;
  row.copyable = row.evidence.available - row.evidence.suspect - verdict.corrupt - verdict.known;
  if (!(verdict.known & row.evidence.suspect & row.evidence.available).is_empty())
    result_.restored_rows.push_back(row.row);
  // An unreachable member may have the block or the checksums that are needed (A5).
  if ((!row.unread.is_empty() || !row.checksums || row.checksums->is_loading) &&
      !(new_losses.is_empty() && can_extend_codeword(row))) {
    result_.has_unreachable_member = row.stays_dirty = true;
    ++result_.blocked_row_count;
    row.outdated = verdict.differing & verdict.known;
    row.has_deferred_marks = row.checksums && array_.validity.is_codeword_intact(row.row);
    return;
  }
  // The row's next destage replaces the unknown blocks.
  if (!new_losses.is_empty() && !job_.is_discard &&
      array_.undetermined_rows.get_superseded_positions(row.row).contains_all(unknown)) {
    return;
  }
  const RowChecksums& checksums = row.checksums.value();
  result_.corrupt_row_count += !new_losses.is_empty() && checksums.check != RowCheck::kUnused ? 1 : 0;
  // No tenant overwrites a row of the checksum table, so a lost mark would stay there and exempt it from its check.
  if (checksums.check == RowCheck::kWriteVersion || checksums.check == RowCheck::kUnused) return handle_table_row(row);
  if (!new_losses.is_empty() && !can_restore_lost_blocks(checksums) && delay_step(row, LossStep::kLostMarks)) return;
  // A CRC removes no lost mark of a valid block (K9), and without a spare block there is no contradiction to record.
  // The replay of an untrimmed intent may clear the row's intact mark, and without entries make the loss final (A7).
  const bool may_be_replayed = !row.evidence.published.is_empty() && !can_restore_lost_blocks(checksums);
  if (!job_.is_discard && row.marked_lost.is_empty() &&
      (row.evidence.available - row.evidence.doubtful).get_count() <= layout_.data_count &&
      (may_be_replayed || may_crcs_return(array_.checksums, checksums, row.row))) {
    return;
  }

  array_.validity.set_codeword_intact(row.row, has_intact_codeword(row));
  const bool is_intact = array_.validity.is_codeword_intact(row.row);
  mark_lost(row, new_losses);
  if (!verdict.contradicted.is_empty()) array_.validity.remove_restorable_marks(row.row);
  if (!is_intact) add_marks(row, select_restorable_positions(row, new_losses), RowMark::kRestorable);
  // The parities may encode a placeholder for a returned block, so the verdict's codeword replaces the stored one.
  const BitMask restored = verdict.known & row.marked_lost;
  if (!is_intact && !verdict.is_codeword_confirmed &&
      array_.get_marked_positions(row.row, restored, RowMark::kRestorable) != restored) {
    array_.validity.remove_restorable_marks(row.row);
  }
  mark_invalid(row.row, verdict.contradicted, RowMark::kContradicted);
  row.has_deferred_marks = true;
  row.writable = verdict.known;
  // In an intact row, a block that differs is evidence for another value.
  row.outdated = has_restorable_block(row) ? verdict.differing & verdict.known : verdict.differing;
  needs_checkpoint_ |= !(row.outdated - row.evidence.suspect).is_empty();
  if (can_extend_codeword(row)) {
    // An unreadable block may still return, and so may the entries that would confirm a suspect one.
    const BitMask kept = checksums.check == RowCheck::kParity
                             ? row.evidence.suspect
                             : (row.evidence.suspect - row.evidence.doubtful) & unknown;
    row.writable = row.writable | (layout_.get_all_members() - kept);
    row.copyable = row.copyable & verdict.contradicted;
    if (job_.is_discard && (verdict.contradicted | row.evidence.contradicted).is_empty())
      add_marks(row, unknown, RowMark::kDiscarded);
  } else if (job_.is_discard && job_.distrusted_choice == DistrustedBlockChoice::kKeep &&
             depends_on_distrusted_member(row)) {
    ++result_.distrusted_row_count;
  } else if (job_.is_discard || should_repeat_discard(row)) {
    // The state log has the lost marks of every other row already.
    if (job_.recordable_row_count == nullptr || !is_intact || --*job_.recordable_row_count >= 0)
      discard_unknown_blocks(row);
  } else if (is_intact && checksums.can_verify()) {
    // A former disk has returned with wrong bytes, which are no part of the codeword.
    for (const uint32_t position : row.copyable& unknown) {
      if (checksums.entries[position] != kLostEntry &&
          !checksums.verify_block({row.row, position}, row.evidence.blocks[position]))
        row.outdated.insert(position);
    }
  }
}

bool Window::delay_step(const Row& row, LossStep step) {
  if (row.unreadable.is_empty() || job_.is_discard || job_.allowed_step >= step) return false;
  result_.awaited_steps.insert(static_cast<uint32_t>(step));
  return true;
}

void Window::handle_table_row(Row& row) {
  ChecksumTable& table = array_.checksums;
  const bool is_undecodable = !row.verdict.value().placeholders.is_empty();
  const ChecksumGeometry& geometry = table.get_geometry();
  const bool is_log_row = geometry.is_log_table_row(layout_, geometry.find_table_row(layout_, row.row).value());
  const bool may_return = !row.unreadable.is_empty() && !job_.is_discard;
  if (row.checksums.value().check == RowCheck::kWriteVersion) {
    // A region's entries may be all that can confirm their blocks (K7). Those of the log are in memory.
    if (may_return && !is_log_row) {
      if (delay_step(row, LossStep::kTableDiscard)) return;
      table.request_recomputation(row.row);
      return publish_loss_change(row);
    }
    row.stays_dirty = delay_step(row, LossStep::kTableDiscard);
    if (row.stays_dirty) return;
    (is_undecodable ? array_.context.counters.undecodable_rows : array_.context.counters.corrupt_rows).add();
    table.discard_table_row(row.row);
    if (is_log_row && !geometry.replica_extents.empty()) {
      array_.context.emit_event(EventSeverity::kWarning, "checksum_log_damaged",
                                "the row at offset {} of the checksum log cannot be decoded; the log is written again",
                                layout_.get_row_offset(row.row));
    } else {
      array_.context.emit_event(
          EventSeverity::kCritical, "checksums_lost",
          "the row at offset {} of the checksum table cannot be decoded; its checksums are recomputed",
          layout_.get_row_offset(row.row));
    }
  } else if (!is_undecodable) {
    table.record_damage();
  } else if (job_.is_repair && array_.validity.has_mark(job_.targets.front().slot, RowMark::kUnreadable, row.row) &&
             delay_step(row, LossStep::kLostMarks)) {
    // If the errors survive a write, each member's repair marks the block of the previous one again.
    return;
  }
  publish_loss_change(row);
  // A takeover needs a discarded row of the log until the merge has passed it.
  if (may_return && is_log_row && table.has_pending_discards()) {
    result_.awaited_steps.insert(static_cast<uint32_t>(LossStep::kLostMarks));
    row.stays_dirty = true;
    return;
  }
  invalidate_other_disks(row, layout_.get_all_members());
  row.has_deferred_marks = needs_checkpoint_ = true;
  row.outdated = row.verdict.value().differing;
  row.writable = layout_.get_all_members();
  row.copyable = {};
}

BitMask Window::select_restorable_positions(const Row& row, BitMask positions) const {
  const RowVerdict& verdict = row.verdict.value();
  const RowChecksums& checksums = row.checksums.value();
  if (!(verdict.contradicted | row.evidence.contradicted).is_empty()) return {};
  if (!checksums.can_verify()) return positions;
  if ((verdict.placeholders.is_empty() && !checksums.is_unconverted) ||
      (!verdict.corrupt.is_empty() && row.unreadable.is_empty())) {
    return {};
  }
  // The state log may have omitted the lost mark of a placeholder.
  BitMask restorable;
  for (const uint32_t position : positions) {
    if (checksums.entries[position] != kLostEntry) restorable.insert(position);
  }
  return restorable;
}

bool Window::has_restorable_block(const Row& row) const {
  const BitMask unknown = layout_.get_data_positions() - row.verdict.value().known;
  return array_.validity.is_codeword_intact(row.row) ||
         !array_.get_marked_positions(row.row, unknown, RowMark::kRestorable).is_empty();
}

bool Window::has_intact_codeword(const Row& row) const {
  const RowVerdict& verdict = row.verdict.value();
  if (!row.marked_lost.is_empty())
    return verdict.contradicted.is_empty() && array_.validity.is_codeword_intact(row.row);
  const BitMask unknown = layout_.get_data_positions() - verdict.known;
  return select_restorable_positions(row, unknown) == unknown;
}

bool Window::can_extend_codeword(const Row& row) const {
  return row.verdict.value().placeholders.is_empty() && are_unknown_blocks_given_up(row);
}

bool Window::should_repeat_discard(const Row& row) const {
  const RowVerdict& verdict = row.verdict.value();
  const BitMask unknown = layout_.get_data_positions() - verdict.known;
  const BitMask returned = (row.evidence.suspect - row.evidence.doubtful) & unknown;
  // While blocks stay unreadable, each member's repair would invalidate the placeholder of the previous one.
  // kLostEntry proves no consent, because a recomputation gives it to every unknown block (A7).
  return !job_.targets.empty() && array_.get_marked_positions(row.row, unknown, RowMark::kDiscarded) == unknown &&
         (row.unreadable | returned | verdict.contradicted | row.evidence.contradicted).is_empty() &&
         are_unknown_blocks_given_up(row);
}

bool Window::are_unknown_blocks_given_up(const Row& row) const {
  const RowVerdict& verdict = row.verdict.value();
  const BitMask given_up =
      layout_.get_data_positions() - verdict.known - verdict.contradicted - row.evidence.contradicted;
  if (!row.checksums || row.checksums->is_loading || row.checksums->check == RowCheck::kWriteVersion ||
      !row.marked_lost.contains_all(given_up) || has_restorable_block(row)) {
    return false;
  }
  for (const uint32_t position : row.checksums->can_verify() ? given_up : BitMask{}) {
    if (row.checksums->entries[position] != kLostEntry) return false;
  }
  return true;
}

bool Window::depends_on_distrusted_member(const Row& row) const {
  if (row.distrusted.is_empty()) return false;
  Row trusting = row;
  trusting.distrusted = {};
  decide_row(trusting);
  if (!trusting.other_blocks.empty()) apply_other_blocks(trusting);
  return !row.verdict.value().known.contains_all(trusting.verdict.value().known);
}

void Window::add_marks(const Row& row, BitMask positions, RowMark mark) {
  for (const uint32_t position : positions)
    array_.validity.add_mark(layout_.get_member(row.row, position), mark, row.row);
}

void Window::mark_lost(const Row& row, BitMask positions) {
  if (positions.is_empty()) return;
  add_marks(row, positions, RowMark::kLost);
  Counters& counters = array_.context.counters;
  (row.verdict.value().placeholders.is_empty() ? counters.corrupt_rows : counters.undecodable_rows).add();
  if (!std::exchange(has_reported_loss_, true)) {
    array_.context.emit_event(EventSeverity::kCritical, "data_lost",
                              "{} data blocks of the row at offset {} cannot be determined, and read as errors",
                              positions.get_count(), layout_.get_row_offset(row.row));
  }
  publish_loss_change(row);
}

// The placeholders are written after a checkpoint that has these marks and entries (A9).
void Window::discard_unknown_blocks(Row& row) {
  const RowVerdict& verdict = row.verdict.value();
  Validity& validity = array_.validity;
  validity.remove_restorable_marks(row.row);
  add_marks(row, layout_.get_data_positions() - verdict.known, RowMark::kDiscarded);
  for (const uint32_t member : layout_.get_all_members()) {
    validity.remove_mark(member, RowMark::kUnreadable, row.row);
    // With placeholders, the other blocks no longer imply a second value of a contradicted block.
    if (!validity.has_mark(member, RowMark::kContradicted, row.row)) continue;
    validity.add_mark(member, RowMark::kRepairable, row.row);
    validity.remove_mark(member, RowMark::kContradicted, row.row);
  }
  for (const uint32_t position : array_.checksums.exists() ? layout_.get_data_positions() - verdict.known : BitMask{})
    array_.checksums.set_entry({row.row, position}, kLostEntry, discard_records_);
  invalidate_other_disks(row, layout_.get_all_members() - verdict.known);
  publish_loss_change(row);
  needs_checkpoint_ = true;
  row.outdated = verdict.differing;
  row.writable = layout_.get_all_members();
  row.copyable = {};
  ++result_.discarded_row_count;
  result_.restored_rows.push_back(row.row);
}

Task<bool> Window::log_discarded_entries() {
  if (discard_records_.empty()) co_return true;
  ChecksumQueue& queue = array_.checksum_queue;
  const auto is_logged = std::make_shared<std::atomic<bool>>(false);
  queue.append_records(std::move(discard_records_), [is_logged, &queue] {
    *is_logged = true;
    queue.changed.notify_all();
  });
  co_return co_await array_.context.scope.wait_until(
      queue.changed, [&] { return is_logged->load(); }, array_.context.get_io_deadline());
}

// Without its lost mark, a block whose logged entry is still kLostEntry would be taken for a placeholder (K4).
Task<bool> Window::log_restored_entries() {
  ChecksumTable& table = array_.checksums;
  ChecksumQueue& queue = array_.checksum_queue;
  std::vector<LogRecord> records;
  bool has_checked_block = false;
  for (const Row& row : rows_) {
    if (!row.has_deferred_marks || !table.exists() || table.get_geometry().find_table_row(layout_, row.row)) continue;
    const RowVerdict& verdict = row.verdict.value();
    const bool has_entries = row.checksums && row.checksums->can_verify();
    for (const uint32_t position : verdict.known & row.marked_lost) {
      const BlockLocation location{row.row, position};
      const uint32_t entry = table.compute_entry(location, verdict.codeword[position]);
      has_checked_block |= has_entries;
      if (!has_entries || row.checksums.value().entries[position] != entry) table.set_entry(location, entry, records);
    }
  }
  if (!records.empty()) {
    ++queue.unlogged_restoration_count;
    queue.append_records(std::move(records), [&queue] {
      --queue.unlogged_restoration_count;
      queue.changed.notify_all();
    });
  } else if (!has_checked_block) {
    co_return true;
  }
  // The log may wait for a fence of this pass. The next attempt then finds the entries of checked blocks unchanged.
  const bool is_logged = co_await array_.context.scope.wait_until(
      queue.changed, [&] { return queue.unlogged_restoration_count == 0; },
      get_time() + array_.context.options.absence_timeout);
  co_return is_logged || !has_checked_block;
}

void Window::publish_loss_change(const Row& row) {
  array_.overlay.invalidate_reads(row.row);
  array_.checksum_queue.changed.notify_all();
  array_.checkpointer.request_checkpoint(Urgency::kNextInterval);
}

// Leaves only blocks of the verdict's codeword valid, and then lets tenants read the lost blocks that are known again.
void Window::apply_deferred_marks(const Row& row) {
  const RowVerdict& verdict = row.verdict.value();
  mark_invalid(row.row, row.outdated, RowMark::kRepairable);
  if (verdict.is_codeword_confirmed) validate_returned_blocks(row, layout_.get_all_members());
  const BitMask restored = verdict.known & row.marked_lost;
  if (restored.is_empty()) return;
  const bool is_complete = verdict.known == layout_.get_data_positions();
  if (!array_.validity.is_codeword_intact(row.row)) {
    // The blocks that were not compared may be placeholders, or encode them.
    const BitMask uncertain = restored | layout_.get_parity_positions();
    for (const uint32_t position : (row.unread | row.unreadable) & uncertain)
      array_.overlay.try_mark_invalid(row.row, position, std::nullopt, RowMark::kRepairable);
    invalidate_other_disks(row, (is_complete ? uncertain : restored) - row.confirmed_others);
  }
  // A reader that has exempted a placeholder from its check starts again before the mark is gone.
  publish_loss_change(row);
  for (const uint32_t position : restored)
    array_.validity.remove_mark(layout_.get_member(row.row, position), RowMark::kLost, row.row);
  validate_returned_blocks(row, is_complete ? layout_.get_all_members() : restored);
  if (!std::exchange(has_reported_restoration_, true)) {
    array_.context.emit_event(EventSeverity::kInfo, "data_restored",
                              "{} bad blocks of the row at offset {} are verified, and readable again",
                              restored.get_count(), layout_.get_row_offset(row.row));
  }
  result_.restored_rows.push_back(row.row);
}

}  // namespace ecvol
