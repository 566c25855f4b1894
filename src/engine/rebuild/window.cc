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
  for (const uint32_t member : layout_.get_all_members()) generations_.push_back(array.validity.get_generation(member));
  result_.written_rows.resize(job.targets.size());
  result_.undecodable_rows.resize(job.targets.size());
}

Task<WindowResult> Window::process_rows(BitMask failed_members) {
  co_await read_rows(failed_members);
  co_await read_stored_candidates();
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
      uint8_t* const block = find_target_block(row, index);
      if (block == nullptr) continue;
      io.add_range(layout_.get_row_offset(row.row), kBlockSize);
      io.add_buffer({block, kBlockSize});
      result_.written_rows[index].push_back(row.row);
      if (index == 0 && row.is_allocated) ++result_.decoded_row_count;
    }
    writes.push_back(write_durably(channels_, job_.targets[index], std::move(io)));
  }
  const TimePoint commit_start_time = get_time();
  if (!co_await rewrite_discarded_rows()) co_return result_;
  // Nothing that rests on a guess is written before the blocks that it affects durably read as errors (R1).
  if (needs_checkpoint_ && !(co_await array_.checkpointer.commit_checkpoint(array_.context.get_io_deadline())).ok())
    co_return result_;
  result_.idle_duration = get_time() - commit_start_time;
  for (const Row& row : rows_) {
    if (row.verdict) apply_deferred_marks(row);
  }
  result_.is_successful = std::ranges::count(co_await run_all(std::move(writes)), false) == 0;
  co_return std::move(result_);
}

void Window::apply_verdict(Row& row) {
  // A replay may wait for an unreadable block until the operator discards it (W4), and a scrub must end before that.
  if (!row.verdict && job_.is_scrub && array_.undetermined_rows.contains(row.row) &&
      !array_.get_marked_positions(row.row, layout_.get_all_members(), RowMark::kUnreadable).is_empty()) {
    ++result_.corrupt_row_count;
    return;
  }
  // The row waits for the catalog, because its blocks may belong to no volume (V11).
  if (row.verdict && !row.is_extent_state_known && row.verdict->known != layout_.get_data_positions())
    row.verdict.reset();
  if (!row.verdict) {
    result_.has_unreachable_member = true;
    ++result_.blocked_row_count;
    return;
  }
  // The reader's report has no effect if a write to another row of the overlay's bucket has changed the version.
  mark_invalid(row.row, row.unreadable, RowMark::kUnreadable);
  remove_refuted_marks(row);
  report_corruption(row, row.verdict->corrupt);
  if (!row.mirrored.is_empty()) result_.restored_rows.push_back(row.row);
  row.decision = decide_row(coding_, row, *row.verdict);
  record_undecodable_blocks(row);
  if (row.decision.outcome == RowOutcome::kComplete) {
    accept_row(row);
  } else {
    handle_unknown_blocks(row);
  }
  if (!job_.targets.empty()) return;
  result_.has_unreachable_member |= !row.checksums || !row.unread.is_empty();
  result_.decoded_row_count += row.verdict->placeholders.is_empty() ? 1 : 0;
}

void Window::record_undecodable_blocks(const Row& row) {
  const BitMask unknown = layout_.get_data_positions() - row.verdict.value().known - row.evidence.lost;
  const bool has_failed_decoding = row.checksums && row.checksums->can_verify() && !row.checksums->is_loading &&
                                   row.evidence.available.get_count() >= layout_.data_count;
  if (!has_failed_decoding && !unknown.is_empty()) return;
  array_.undecodable_rows.record_verdict(row.row, row.evidence.available, unknown);
  if (!unknown.is_empty()) array_.damage_marked.notify_all();
}

void Window::remove_refuted_marks(const Row& row) {
  const RowVerdict& verdict = row.verdict.value();
  const BitMask unknown = layout_.get_data_positions() - verdict.known;
  BitMask refuted = verdict.corrupt | (unknown.is_empty() ? verdict.differing : verdict.differing & verdict.known);
  // A block that may be stale is no spare one.
  const bool has_spare_block = (row.evidence.available - row.evidence.doubtful).get_count() > layout_.data_count;
  for (const uint32_t position : row.checksums&& row.unread.is_empty() ? row.evidence.available& unknown : BitMask{}) {
    const RowCheck check = row.checksums->check;
    // A CRC that matches confirms its block only together with the rest of the row (K9).
    const bool has_failed_entry = check == RowCheck::kEntries && row.checksums->entries[position] != kLostEntry &&
                                  !(row.checksums->is_unconverted &&
                                    row.checksums->verify_block({row.row, position}, row.evidence.blocks[position]));
    if (has_spare_block || has_failed_entry || check == RowCheck::kWriteVersion) refuted.insert(position);
  }
  for (const uint32_t position : refuted& row.evidence.suspect)
    array_.validity.remove_mark(layout_.get_member(row.row, position), RowMark::kUnreadable, row.row);
}

void Window::accept_row(Row& row) {
  const RowVerdict& verdict = row.verdict.value();
  const BitMask parities = layout_.get_parity_positions();
  if (!(row.evidence.suspect & row.evidence.available).is_empty()) result_.restored_rows.push_back(row.row);
  // A member's mirrors may have got the same wrong block from a destage.
  for (const uint32_t position : verdict.differing - row.evidence.suspect - row.mirrored)
    array_.validity.invalidate_mirrors(layout_.get_member(row.row, position), row.row);
  if (!row.decision.restored.is_empty()) return;
  if (row.checksums && row.checksums->check == RowCheck::kUnused) {
    // Without this record, a later term would take a region that no merge has written for zeros on every member (P5).
    for (const uint32_t position : layout_.get_data_positions()) {
      if (row.checksums->is_unused_block_intact({row.row, position}, verdict.codeword[position])) continue;
      array_.checksums.record_damage();
      publish_loss_change(row);
      needs_checkpoint_ = true;
    }
    // An unused row of the table gets placeholders without lost marks (K5).
    mark_invalid(row.row, verdict.differing, RowMark::kRepairable);
    // Other disks may have stored them while the blocks of this codeword were unreadable.
    const BitMask valid = row.evidence.available - row.evidence.suspect - get_switched_positions(row);
    if (valid.get_count() < layout_.data_count) {
      mark_invalid(row.row, row.unread, RowMark::kRepairable);
      invalidate_mirrors(row, layout_.get_all_members());
    }
    result_.repaired_block_count += (verdict.differing - row.evidence.suspect).get_count();
  } else if (parities.get_count() > 1 && (verdict.differing - row.evidence.suspect).contains_all(parities)) {
    mark_invalid(row.row, verdict.differing, RowMark::kRepairable);
    result_.repaired_block_count += parities.get_count();
    if (row.is_extent_state_known) result_.parity_mismatch_rows.push_back(row.row);
  } else {
    report_corruption(row, verdict.differing);
  }
  invalidate_mirrors(row, verdict.differing & row.mirrored);
}

void Window::report_corruption(const Row& row, BitMask positions) {
  for (const uint32_t position : positions) {
    if (array_.report_corruption(get_blocks(row), position, std::nullopt, row.evidence.published.contains(position),
                                 row.evidence.blocks[position])) {
      ++result_.repaired_block_count;
      result_.wrong_rows.push_back(row.row);
    }
  }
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

BitMask Window::get_switched_positions(const Row& row) const {
  BitMask members;
  for (const uint32_t member : layout_.get_all_members()) {
    if (array_.validity.get_generation(member) != generations_[member]) members.insert(member);
  }
  return layout_.get_positions(row.row, members);
}

void Window::invalidate_mirrors(const Row& row, BitMask positions) {
  for (const uint32_t position : positions)
    array_.validity.invalidate_mirrors(layout_.get_member(row.row, position), row.row);
  // No fence delays a switch, so one of those disks may be the primary by now. A later switch takes the marks along.
  for (const uint32_t position : get_switched_positions(row) & positions) {
    if (row.row < array_.validity.get_cursor(layout_.get_member(row.row, position)))
      array_.overlay.try_mark_invalid(row.row, position, std::nullopt, RowMark::kRepairable);
  }
}

bool Window::needs_unchecked_blocks(const Row& row) const {
  if (row.checksums.value().check != RowCheck::kNone || row.verdict.value().known == layout_.get_data_positions() ||
      !(row.unproven | row.evidence.contradicted | row.decision.contradicted).is_empty()) {
    return false;
  }
  const BitMask usable = row.evidence.available - row.evidence.doubtful;
  const BitMask awaited =
      array_.get_marked_positions(row.row, layout_.get_all_members() - usable, RowMark::kUnreadable);
  return !awaited.is_empty() && (usable | awaited).get_count() <= layout_.data_count;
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
    if (row.checksums && row.checksums->check == RowCheck::kParity && !row.checksums->is_unconverted &&
        array_.undetermined_rows.contains(row.row)) {
      set_undetermined_row_entries(row.row, records);
      continue;
    }
    // A set that had checksums waits for the blocks that can check the row. One that had none loses nothing.
    const bool is_checked =
        row.verdict && row.checksums &&
        (row.unread.is_empty() || row.checksums->check == RowCheck::kNone || may_believe_blocks(row) ||
         (!row.checksums->can_verify() && row.evidence.available.get_count() > layout_.data_count));
    const BitMask lost = array_.get_marked_positions(row.row, layout_.get_data_positions(), RowMark::kLost);
    if (!is_checked || (row.verdict->known | lost) != layout_.get_data_positions() || needs_unchecked_blocks(row)) {
      result_.are_entries_complete = false;
      continue;
    }
    for (const uint32_t position : layout_.get_data_positions()) {
      const BlockLocation location{row.row, position};
      const bool is_known = row.verdict->known.contains(position);
      // The entry of an unconverted block can still confirm it when the row's unreadable blocks return (A7).
      if (!is_known && !row.unreadable.is_empty() && row.checksums->can_verify() &&
          !((row.evidence.available - (row.evidence.suspect - row.evidence.doubtful)).contains(position) &&
            row.checksums->verify_block(location, row.evidence.blocks[position]))) {
        continue;
      }
      table.set_entry(location, is_known ? table.compute_entry(location, row.verdict->codeword[position]) : kLostEntry,
                      records);
    }
  }
  if (!records.empty()) array_.checksum_queue.append_records(std::move(records), nullptr);
}

// The parity proves its blocks when its replay has ended.
void Window::set_undetermined_row_entries(uint64_t row, std::vector<LogRecord>& records) {
  ChecksumTable& table = array_.checksums;
  BitMask unknown = layout_.get_data_positions();
  for (const auto& [position, block] : array_.overlay.get_blocks(row)) {
    if (position >= layout_.data_count) continue;
    table.set_entry({row, position}, table.compute_entry({row, position}, block.data()), records);
    unknown.erase(position);
  }
  for (const uint32_t position : unknown) table.set_entry({row, position}, kLostEntry, records);
}

uint8_t* Window::find_target_block(const Row& row, size_t target_index) {
  const WindowTarget& target = job_.targets[target_index];
  // A destage or a zeroing may have replaced a bad block while the fence waited for it. If that write is omitted, the
  // row becomes dirty, and this window must not clear the mark.
  if (array_.validity.is_block_valid(target.slot, row.row)) return nullptr;
  const uint32_t position = layout_.get_position(row.row, target.member);
  // The home writer may still be storing a bad block that is in the overlay, so its repair follows later (A4).
  const bool is_bad = array_.validity.has_mark(target.slot, RowMark::kRepairable, row.row) ||
                      (row.verdict && row.verdict->differing.contains(position));
  if (is_bad && get_blocks(row).published.contains(position)) return nullptr;
  if (!row.is_allocated) return Block::get_zero_block().data();
  // In an outage, a held block may wait for a parity that can be omitted only after this mirror has caught up. The
  // primary keeps the old block for a replay (W1).
  const bool may_write_held_block = target.slot != target.member && array_.sessions.has_excess_loss() &&
                                    array_.sessions.out_of_sync_members.load().contains(target.member);
  if (!row.verdict || (!may_write_held_block && array_.overlay.is_block_held(row.row, position))) return nullptr;
  const bool needs_stored_bytes = needs_stored_candidate(row, target);
  if (needs_stored_bytes && row.stored_candidate) return row.stored_candidate.data();
  if (row.decision.copyable.contains(position)) return row.evidence.blocks[position];
  if (needs_stored_bytes || !row.decision.writable.contains(position)) {
    if (row.is_waiting) result_.waiting_rows.push_back(row.row);
    if (row.is_waiting && !row.stays_dirty) result_.undecodable_rows[target_index].push_back(row.row);
    return nullptr;
  }
  needs_checkpoint_ |= row.is_waiting && !row.verdict->known.contains(position);
  return row.verdict->codeword[position];
}

}  // namespace ecvol
