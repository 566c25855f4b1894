#include "engine/rebuild/window.h"

#include <algorithm>

namespace ecvol {

Window::Window(Array& array, Channels& channels, RowLocks::Fence* fence, std::span<const uint64_t> rows,
               const WindowJob& job)
    : array_(array),
      layout_(array.context.layout),
      channels_(channels),
      fence_(fence),
      job_(job),
      reader_(std::make_shared<WindowReader>(array, channels, rows)),
      rows_(rows.size()) {
  for (size_t index = 0; index < rows.size(); ++index) rows_[index].row = rows[index];
  result_.written_rows.resize(job.targets.size());
}

Task<WindowResult> Window::process_rows(BitMask failed_members) {
  co_await read_rows(failed_members);
  if (array_.context.scope.is_stopped()) co_return result_;
  result_.repaired_block_count = reader_->get_media_error_count();
  for (Row& row : rows_) {
    if (row.is_allocated) apply_verdict(row);
  }
  if (job_.targets.empty() && !job_.is_scrub) set_entries();

  std::vector<Task<bool>> writes;
  for (size_t index = 0; index < job_.targets.size(); ++index) {
    MemberIo io;
    for (const Row& row : rows_) {
      uint8_t* const block = find_target_block(row, job_.targets[index]);
      if (block == nullptr) continue;
      io.add_range(layout_.get_row_offset(row.row), kBlockSize);
      io.add_buffer({block, kBlockSize});
      result_.written_rows[index].push_back(row.row);
      if (index == 0 && row.is_allocated) ++result_.decoded_row_count;
    }
    writes.push_back(write_durably(channels_, job_.targets[index], std::move(io)));
  }
  // Nothing that rests on a guess is written before the blocks that it affects durably read as errors (R1).
  if (needs_checkpoint_ && !(co_await array_.checkpointer.commit_checkpoint(array_.context.get_io_deadline())).ok())
    co_return result_;
  for (const Row& row : rows_) {
    if (row.has_deferred_marks) apply_deferred_marks(row);
  }
  result_.is_successful = std::ranges::count(co_await run_all(std::move(writes)), false) == 0;
  co_return std::move(result_);
}

void Window::apply_verdict(Row& row) {
  if (!row.verdict) {
    result_.has_unreachable_member = true;
    return;
  }
  // The reader's report has no effect if a write to another row of the overlay's bucket has changed the version.
  mark_invalid(row.row, row.unreadable, RowMark::kUnreadable);
  remove_refuted_marks(row);
  report_corruption(row, row.verdict->corrupt);
  if (row.verdict->known == layout_.get_data_positions()) {
    accept_row(row);
  } else {
    handle_unknown_blocks(row);
  }
  if (!job_.targets.empty()) return;
  result_.has_unreachable_member |= !row.checksums || !row.unread.is_empty();
  result_.decoded_row_count += row.verdict->placeholders.is_empty() ? 1 : 0;
}

void Window::remove_refuted_marks(const Row& row) {
  const RowVerdict& verdict = row.verdict.value();
  const BitMask unknown = layout_.get_data_positions() - verdict.known;
  BitMask refuted = verdict.corrupt | (unknown.is_empty() ? verdict.differing : verdict.differing & verdict.known);
  const bool is_checked = row.checksums && row.unread.is_empty() &&
                          (row.checksums->can_verify() || row.evidence.available.get_count() > layout_.data_count);
  if (is_checked) refuted = refuted | (row.evidence.available & unknown);
  for (const uint32_t position : refuted& row.evidence.suspect)
    array_.validity.remove_mark(layout_.get_member(row.row, position), RowMark::kUnreadable, row.row);
}

void Window::accept_row(Row& row) {
  const RowVerdict& verdict = row.verdict.value();
  const BitMask parities = layout_.get_parity_positions();
  // A parity that differs may be all that a data block can be decoded from, until that block is written.
  const BitMask agreeing = row.evidence.available - verdict.corrupt - verdict.differing;
  row.writable = agreeing.get_count() >= layout_.data_count ? layout_.get_all_members() : verdict.known;
  if (!(row.evidence.suspect & row.evidence.available).is_empty()) result_.restored_rows.push_back(row.row);
  if (!row.marked_lost.is_empty()) {
    // The blocks that differ are placeholders, so their members are not to blame.
    row.has_deferred_marks = true;
  } else if (row.checksums && row.checksums->check == RowCheck::kUnused) {
    // An unused row of the table gets placeholders without lost marks (K5).
    mark_invalid(row.row, verdict.differing, RowMark::kRepairable);
    result_.repaired_block_count += (verdict.differing - row.evidence.suspect).get_count();
  } else if (parities.get_count() > 1 && (verdict.differing - row.evidence.suspect).contains_all(parities)) {
    mark_invalid(row.row, verdict.differing, RowMark::kRepairable);
    result_.repaired_block_count += parities.get_count();
    result_.parity_mismatch_rows.push_back(row.row);
  } else {
    report_corruption(row, verdict.differing);
  }
  // Until its repair, which is paced, no reader could use a row with fewer than k valid blocks (P7).
  const bool needs_returned_blocks = (row.evidence.available - row.evidence.suspect).get_count() < layout_.data_count;
  if (row.marked_lost.is_empty() && row.checksums && (!row.checksums->can_verify() || needs_returned_blocks))
    validate_returned_blocks(row, layout_.get_all_members());
}

// Without entries, a later window could not repeat the verdict from the valid blocks alone.
void Window::validate_returned_blocks(const Row& row, BitMask positions) {
  const BitMask returned =
      (positions & row.evidence.available) - row.evidence.published - row.verdict.value().differing;
  for (const uint32_t position : array_.get_marked_positions(row.row, returned, RowMark::kUnreadable))
    array_.validity.remove_mark(layout_.get_member(row.row, position), RowMark::kRepairable, row.row);
}

void Window::handle_unknown_blocks(Row& row) {
  const auto get_new_losses = [&] {
    return layout_.get_data_positions() - row.verdict.value().known - row.evidence.lost;
  };
  const RowVerdict& verdict = row.verdict.value();
  const bool is_undecodable = !verdict.placeholders.is_empty();
  row.is_waiting = true;
  row.writable = verdict.known - row.evidence.lost;
  if (is_undecodable) row.writable = row.writable | (row.evidence.available - row.evidence.suspect - verdict.corrupt);
  // An unreachable member may have the block or the checksums that are needed (A5).
  if ((is_undecodable || !get_new_losses().is_empty()) && (!row.unread.is_empty() || !row.checksums)) {
    result_.has_unreachable_member = true;
    return;
  }
  const RowCheck check = row.checksums ? row.checksums->check : RowCheck::kParity;
  result_.corrupt_row_count += !get_new_losses().is_empty() && check != RowCheck::kUnused ? 1 : 0;
  // So may an unreadable block. Meanwhile only what an entry can undo is done (A7).
  const bool is_loss_reversible = check == RowCheck::kEntries && can_restore_lost_blocks(row.checksums.value());
  const bool needs_irreversible_step =
      !is_loss_reversible && (!get_new_losses().is_empty() || check == RowCheck::kWriteVersion);
  const bool has_unreadable_block = !row.unreadable.is_empty() && check != RowCheck::kUnused;
  if (has_unreadable_block && needs_irreversible_step && job_.allowed_step < LossStep::kIrreversible) {
    result_.awaited_steps.insert(static_cast<uint32_t>(LossStep::kIrreversible));
    return;
  }
  const bool is_codeword_intact = has_unreadable_block && is_undecodable &&
                                  (row.marked_lost.is_empty() || array_.validity.is_codeword_intact(row.row)) &&
                                  check != RowCheck::kWriteVersion;
  const bool is_expired =
      !is_loss_reversible || (!row.marked_lost.is_empty() && array_.expired_losses.contains(row.row));
  array_.validity.set_codeword_intact(row.row, is_codeword_intact);
  array_.expired_losses.set_row(row.row, is_codeword_intact && is_expired);

  // No tenant overwrites a row of the checksum table, so a lost mark would stay there and exempt it from its check.
  if (check == RowCheck::kWriteVersion) discard_table_row(row);
  if (check == RowCheck::kUnused && !is_undecodable) array_.checksums.record_damage();
  if (!get_new_losses().is_empty())
    (is_undecodable ? array_.context.counters.undecodable_rows : array_.context.counters.corrupt_rows).add();
  row.has_deferred_marks = true;
  if (check == RowCheck::kWriteVersion || check == RowCheck::kUnused) {
    invalidate_codeword(row);
    needs_checkpoint_ = true;
    row.writable = layout_.get_all_members();
    return;
  }
  mark_lost(row, get_new_losses());
  mark_invalid(row.row, verdict.contradicted, RowMark::kContradicted);
  needs_checkpoint_ |= !(verdict.differing - row.evidence.suspect).is_empty();
  row.writable = row.writable | verdict.known;
  // A suspect block keeps its content until its value is known (A7).
  if (!has_unreadable_block || !is_undecodable || job_.allowed_step != LossStep::kNone)
    row.writable = row.writable | (layout_.get_all_members() - row.evidence.suspect);
}

void Window::discard_table_row(Row& row) {
  array_.checksums.discard_table_row(row.row);
  array_.context.emit_event(
      EventSeverity::kCritical, "checksums_lost",
      "the row at offset {} of the checksum table cannot be decoded; its checksums are recomputed",
      layout_.get_row_offset(row.row));
}

void Window::report_corruption(const Row& row, BitMask positions) {
  for (const uint32_t position : positions) {
    if (array_.report_corruption(row.row, position, std::nullopt, row.evidence.published.contains(position),
                                 row.evidence.blocks[position]))
      ++result_.repaired_block_count;
  }
}

void Window::mark_lost(const Row& row, BitMask positions) {
  if (positions.is_empty()) return;
  for (const uint32_t position : positions)
    array_.validity.add_mark(layout_.get_member(row.row, position), RowMark::kLost, row.row);
  if (!std::exchange(has_reported_loss_, true)) {
    array_.context.emit_event(EventSeverity::kCritical, "data_lost",
                              "{} data blocks of the row at offset {} cannot be determined, and read as errors",
                              positions.get_count(), layout_.get_row_offset(row.row));
  }
  invalidate_codeword(row);
}

void Window::invalidate_codeword(const Row& row) {
  // An incoming disk copies the row again. Its block is bad and not dirty, because a home write of it may be
  // outstanding (A4).
  const uint32_t incoming = layout_.get_incoming_slot();
  if (array_.sessions.incoming_copy.load().serial != 0 && row.row < array_.validity.get_cursor(incoming))
    array_.validity.add_mark(incoming, RowMark::kRepairable, row.row);
  array_.overlay.invalidate_reads(row.row);
  array_.checksum_queue.changed.notify_all();
  array_.checkpointer.request_checkpoint(Urgency::kNextInterval);
}

void Window::mark_invalid(uint64_t row, BitMask positions, RowMark mark) {
  for (const uint32_t position : positions) {
    // A block that is invalid already is decoded by its own walker.
    if (array_.validity.get_invalid_members(row).contains(layout_.get_member(row, position))) continue;
    array_.overlay.try_mark_invalid(row, position, std::nullopt, mark,
                                    /*marks_published=*/position >= layout_.data_count);
    array_.damage_marked.notify_all();
  }
}

// Leaves only blocks of the verdict's codeword valid, and then lets tenants read the lost blocks that are known again.
void Window::apply_deferred_marks(const Row& row) {
  const RowVerdict& verdict = row.verdict.value();
  mark_invalid(row.row, verdict.differing, RowMark::kRepairable);
  // With placeholders, the other blocks no longer imply a second value of a contradicted block.
  for (const uint32_t position :
       verdict.placeholders.is_empty() || !needs_checkpoint_ ? BitMask{} : row.evidence.contradicted) {
    array_.validity.add_mark(layout_.get_member(row.row, position), RowMark::kRepairable, row.row);
    array_.validity.remove_mark(layout_.get_member(row.row, position), RowMark::kContradicted, row.row);
  }
  const BitMask restored = verdict.known & row.marked_lost;
  if (restored.is_empty()) return;
  if (!array_.validity.is_codeword_intact(row.row)) {
    // The parities that were not compared may encode a placeholder.
    for (const uint32_t position : (row.unread | row.unreadable) & layout_.get_parity_positions())
      array_.overlay.try_mark_invalid(row.row, position, std::nullopt, RowMark::kRepairable);
  }
  if (array_.checksums.exists() && !array_.checksums.get_geometry().find_table_row(layout_, row.row)) {
    // The blocks may have had a CRC or no entry.
    std::vector<LogRecord> records;
    for (const uint32_t position : restored) {
      const BlockLocation location{row.row, position};
      array_.checksums.set_entry(location, array_.checksums.compute_entry(location, verdict.codeword[position]),
                                 records);
    }
    array_.checksum_queue.append_records(std::move(records), nullptr);
  }
  // A reader that has exempted a placeholder from its check starts again before the mark is gone.
  invalidate_codeword(row);
  for (const uint32_t position : restored)
    array_.validity.remove_mark(layout_.get_member(row.row, position), RowMark::kLost, row.row);
  validate_returned_blocks(row, verdict.known == layout_.get_data_positions() ? layout_.get_all_members() : restored);
  if (!std::exchange(has_reported_restoration_, true)) {
    array_.context.emit_event(EventSeverity::kInfo, "data_restored",
                              "{} bad blocks of the row at offset {} are verified, and readable again",
                              restored.get_count(), layout_.get_row_offset(row.row));
  }
  result_.restored_rows.push_back(row.row);
}

void Window::set_entries() {
  ChecksumTable& table = array_.checksums;
  const RowRange uncovered = table.get_coverage().uncovered_rows;
  const RowRange unconverted = table.get_unconverted_rows();
  std::vector<LogRecord> records;
  for (const Row& row : rows_) {
    const RowRange range{row.row, row.row + 1};
    if ((!uncovered.overlaps(range) && !unconverted.overlaps(range)) ||
        table.get_geometry().find_table_row(layout_, row.row)) {
      continue;
    }
    if (!row.is_allocated) {
      table.clear_rows(range, records);
      continue;
    }
    // A set that had checksums waits for the blocks that can check the row. One that had none loses nothing.
    const bool is_checked = row.verdict && row.checksums &&
                            (row.unread.is_empty() || row.checksums->check == RowCheck::kNone ||
                             (!row.checksums->can_verify() && row.evidence.available.get_count() > layout_.data_count));
    const BitMask lost = array_.is_loss_provisional(row.row)
                             ? BitMask{}
                             : array_.get_marked_positions(row.row, layout_.get_data_positions(), RowMark::kLost);
    if (!is_checked || (row.verdict->known | lost) != layout_.get_data_positions()) {
      result_.are_entries_complete = false;
      continue;
    }
    for (const uint32_t position : layout_.get_data_positions()) {
      const BlockLocation location{row.row, position};
      const bool is_known = row.verdict->known.contains(position);
      // The entry of an unconverted block can still confirm it when the row's unreadable blocks return (A7).
      if (!is_known && !row.unreadable.is_empty() && row.checksums->can_verify() &&
          !(row.evidence.available.contains(position) &&
            row.checksums->verify_block(location, row.evidence.blocks[position]))) {
        continue;
      }
      table.set_entry(location, is_known ? table.compute_entry(location, row.verdict->codeword[position]) : kLostEntry,
                      records);
    }
  }
  if (!records.empty()) array_.checksum_queue.append_records(std::move(records), nullptr);
}

uint8_t* Window::find_target_block(const Row& row, const WindowTarget& target) {
  // A destage or a zeroing may have replaced a bad block while the fence waited for it. If that write is omitted, the
  // row becomes dirty, and this window must not clear the mark.
  if (array_.validity.is_block_valid(target.slot, row.row)) return nullptr;
  const uint32_t position = layout_.get_position(row.row, target.member);
  // The home writer may still be storing a bad block that is in the overlay, so its repair follows later (A4).
  const bool is_bad = array_.validity.has_mark(target.slot, RowMark::kRepairable, row.row) ||
                      (row.verdict && row.verdict->differing.contains(position));
  if (is_bad && reader_->get_row(&row - rows_.data()).published.contains(position)) return nullptr;
  if (!row.is_allocated) return Block::get_zero_block().data();
  if (!row.verdict || array_.overlay.is_block_held(row.row, position)) return nullptr;
  // The copied member's suspect block stays on its disk.
  const bool is_suspect = row.evidence.suspect.contains(position);
  const bool is_copy_of_suspect = is_suspect && target.slot != target.member && row.has_deferred_marks &&
                                  (row.unreadable.is_empty() || job_.allowed_step != LossStep::kNone);
  if (!row.writable.contains(position) && !is_copy_of_suspect) {
    if (row.is_waiting) result_.waiting_rows.push_back(row.row);
    if (row.has_deferred_marks && (!is_suspect || target.slot != target.member))
      result_.awaited_steps.insert(static_cast<uint32_t>(LossStep::kPlaceholders));
    return nullptr;
  }
  if (row.is_waiting && row.has_deferred_marks && !row.verdict->known.contains(position)) {
    needs_checkpoint_ = true;
    // The copy of a stored parity adds no placeholder to the codeword.
    const BitMask copied = (row.evidence.available & layout_.get_parity_positions()) - row.verdict->differing;
    if (!copied.contains(position)) array_.record_placeholders(row.row);
    array_.placeholder_time = get_time();
  }
  return row.verdict->codeword[position];
}

}  // namespace ecvol
