// How a general window applies the decision of a row that has, or has had, unknown blocks (A7).
#include <algorithm>

#include "engine/format/marker_block.h"
#include "engine/rebuild/window.h"

namespace ecvol {

void Window::handle_unknown_blocks(Row& row) {
  const RowVerdict& verdict = row.verdict.value();
  const RowDecision& decision = row.decision;
  row.is_waiting = true;
  if (!(verdict.known & row.evidence.suspect & row.evidence.available).is_empty())
    result_.restored_rows.push_back(row.row);
  if (decision.outcome == RowOutcome::kBlocked) {
    result_.has_unreachable_member = row.stays_dirty = true;
    ++result_.blocked_row_count;
    return;
  }
  if (decision.outcome == RowOutcome::kSuperseded) return;
  if ((verdict.known | row.evidence.lost) != layout_.get_data_positions() &&
      row.checksums.value().check != RowCheck::kUnused) {
    ++result_.corrupt_row_count;
  }
  if (decision.outcome == RowOutcome::kTableRow) return handle_table_row(row);
  if (decision.outcome == RowOutcome::kDiscarded) return discard_unknown_blocks(row);
  if (decision.outcome == RowOutcome::kDelayed) delay_step(row, LossStep::kLostMarks);
  if (decision.outcome == RowOutcome::kDistrusted) ++result_.distrusted_row_count;
  mark_lost(row, decision.lost);
  add_marks(row, decision.unproven, RowMark::kUnproven);
  mark_invalid(row.row, decision.contradicted, RowMark::kContradicted);
  needs_checkpoint_ |= !(decision.outdated - row.evidence.suspect).is_empty();
}

bool Window::delay_step(const Row& row, LossStep step) {
  if (row.unreadable.is_empty() || job_.is_discard || job_.allowed_step >= step) return false;
  result_.awaited_steps.insert(static_cast<uint32_t>(step));
  return true;
}

bool Window::may_mirror_supply_block(const Row& row) const {
  const BitMask usable = row.evidence.available - row.evidence.suspect - row.verdict.value().corrupt;
  for (const uint32_t position : layout_.get_all_members() - usable) {
    for (const uint32_t slot : array_.validity.get_mirror_slots(layout_.get_member(row.row, position))) {
      if (array_.validity.is_block_current(slot, row.row)) return true;
    }
  }
  return false;
}

void Window::handle_table_row(Row& row) {
  ChecksumTable& table = array_.checksums;
  const bool is_undecodable = !row.verdict.value().placeholders.is_empty();
  const ChecksumGeometry& geometry = table.get_geometry();
  const bool is_log_row = geometry.is_log_table_row(layout_, geometry.find_table_row(layout_, row.row).value());
  const bool may_return =
      (!row.unreadable.is_empty() || (!is_log_row && may_mirror_supply_block(row))) && !job_.is_discard;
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
  invalidate_mirrors(row, layout_.get_all_members());
  needs_checkpoint_ = true;
  row.decision.outdated = row.verdict.value().differing;
  row.decision.writable = layout_.get_all_members();
  row.decision.copyable = {};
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

void Window::discard_unknown_blocks(Row& row) {
  const RowVerdict& verdict = row.verdict.value();
  RowUpdate& update = discarded_rows_.emplace_back(RowUpdate{.row = row.row});
  for (const uint32_t position : layout_.get_data_positions()) {
    const uint64_t address = layout_.get_address({row.row, position});
    update.blocks.push_back({position, verdict.known.contains(position)
                                           ? Block::copy_from(verdict.codeword[position])
                                           : encode_marker_block(array_.context.hash, address, MarkerKind::kPoison)});
  }
  row.is_waiting = false;
}

Task<bool> Window::rewrite_discarded_rows() {
  if (discarded_rows_.empty()) co_return true;
  const std::optional<std::vector<uint64_t>> rows = co_await job_.rewrite_rows(std::move(discarded_rows_));
  if (!rows) co_return false;
  result_.discarded_row_count += rows->size();
  std::ranges::copy(*rows, std::back_inserter(result_.restored_rows));
  co_return true;
}

void Window::publish_loss_change(const Row& row) {
  array_.overlay.invalidate_reads(row.row);
  array_.checksum_queue.changed.notify_all();
  array_.checkpointer.request_checkpoint(Urgency::kNextInterval);
}

// Leaves only blocks of the verdict's codeword valid, and then lets tenants read the lost blocks that are known again.
void Window::apply_deferred_marks(const Row& row) {
  const RowDecision& decision = row.decision;
  mark_invalid(row.row, decision.outdated, RowMark::kRepairable);
  const BlockStates& primary = get_blocks(row).primary;
  const BitMask uncompared = row.unread | row.unreadable | (row.mirrored & (primary.valid | primary.suspect));
  for (const uint32_t position : uncompared& decision.mixed)
    array_.overlay.try_mark_invalid(row.row, position, std::nullopt, RowMark::kRepairable);
  const BitMask confirmed = row.mirrored - row.verdict.value().differing - row.verdict.value().corrupt;
  invalidate_mirrors(row, (decision.mixed - confirmed) | (decision.outdated & row.mirrored));
  if (!decision.restored.is_empty()) restore_blocks(row);
  for (const uint32_t position :
       array_.get_marked_positions(row.row, decision.returned - row.mirrored, RowMark::kUnreadable))
    array_.validity.remove_mark(layout_.get_member(row.row, position), RowMark::kRepairable, row.row);
  add_marks(row, decision.poisoned, RowMark::kPoisoned);
}

// The entries and the marks need no order: a block that has neither after a crash is proved again.
void Window::restore_blocks(const Row& row) {
  const BitMask restored = row.decision.restored;
  ChecksumTable& table = array_.checksums;
  std::vector<LogRecord> records;
  const bool has_entries = table.exists() && !table.get_geometry().find_table_row(layout_, row.row);
  for (const uint32_t position : has_entries ? restored : BitMask{}) {
    const BlockLocation location{row.row, position};
    const uint32_t entry = table.compute_entry(location, row.verdict.value().codeword[position]);
    if (!row.checksums || !row.checksums->can_verify() || row.checksums->entries[position] != entry)
      table.set_entry(location, entry, records);
  }
  if (!records.empty()) array_.checksum_queue.append_records(std::move(records), nullptr);
  // A reader that has exempted a lost block from its check starts again before the mark is gone.
  publish_loss_change(row);
  for (const uint32_t position : restored)
    array_.validity.remove_mark(layout_.get_member(row.row, position), RowMark::kLost, row.row);
  if (!std::exchange(has_reported_restoration_, true)) {
    array_.context.emit_event(EventSeverity::kInfo, "data_restored",
                              "{} bad blocks of the row at offset {} are verified again", restored.get_count(),
                              layout_.get_row_offset(row.row));
  }
  result_.restored_rows.push_back(row.row);
}

}  // namespace ecvol
