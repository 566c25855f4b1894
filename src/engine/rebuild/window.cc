#include "engine/rebuild/window.h"

#include <algorithm>
#include <cstring>

#include "engine/array/row_reader.h"

namespace ecvol {

Window::Window(Array& array, Channels& channels, std::span<const uint64_t> rows, std::optional<WindowTarget> target,
               AlignedBuffer& buffer)
    : array_(array), layout_(array.context.layout), channels_(channels), target_(target), buffer_(buffer) {
  rows_.reserve(rows.size());
  const bool reads_free_rows = !target && array.checksums.get_coverage().uncovered_rows.get_count() == 0;
  for (const uint64_t row : rows) {
    // A trim frees an extent without zeroing its parity, and may do so after the scrub has passed over the free ones.
    const ExtentState state = array.get_extent_state(row / layout_.get_extent_row_count());
    const bool is_allocated = state == ExtentState::kAllocated || (state == ExtentState::kFree && reads_free_rows);
    if (is_allocated) {
      if (!read_runs_.empty() && rows_.back().is_allocated && row <= read_runs_.back().first.end + kMaxReadGap &&
          (row + 1 - read_runs_.back().first.begin) * kBlockSize <= kMaxDiskTransferSize) {
        buffer_row_count_ += row - read_runs_.back().first.end;
      } else {
        read_runs_.emplace_back(RowRange{row, row}, buffer_row_count_);
      }
      read_runs_.back().first.end = row + 1;
    }
    rows_.push_back({.row = row, .buffer_index = buffer_row_count_++, .is_allocated = is_allocated});
  }
  const uint64_t size =
      ((layout_.get_member_count() + 1) * buffer_row_count_ + layout_.get_member_count()) * kBlockSize;
  if (buffer_.size() < size) buffer_ = AlignedBuffer::allocate_huge(size);
}

Task<WindowResult> Window::process() {
  // The order matters: a replaced disk is invalid before its session starts, and a block is settled or marked dirty
  // before it leaves the overlay.
  std::vector<SessionId> session_ids;
  for (const uint32_t member : layout_.get_all_members()) session_ids.push_back(array_.sessions.get_session_id(member));
  BitMask sources;
  for (Row& row : rows_) {
    if (!row.is_allocated) continue;
    row.overlay_blocks = array_.overlay.get_blocks(row.row);
    BitMask valid = layout_.get_all_members() - array_.validity.get_invalid_members(row.row);
    if (target_) valid.erase(target_->slot);
    row.available = layout_.get_positions(row.row, valid);
    sources = sources | valid;
  }
  TaskGroup reads;
  for (const uint32_t member : sources) reads.spawn(read_member(member, session_ids[member]));
  reads.spawn(read_row_checksums());
  co_await reads.join();
  if (array_.context.scope.is_stopped()) co_return result_;
  for (Row& row : rows_) {
    decode_row(row);
    if (row.is_skipped) result_.skipped_rows.push_back(row.row);
  }
  if (!target_) set_entries();

  if (!damages_.empty()) {
    // Nothing that rests on a guess is written before the blocks that it affects durably read as errors (R1).
    if (!(co_await array_.checkpointer.commit_checkpoint(array_.context.get_io_deadline())).ok()) co_return result_;
    for (const Damage& damage : damages_) {
      for (const uint32_t position : damage.bad_positions) mark_invalid(damage.row, position, RowMark::kRepairable);
    }
  }
  result_.is_successful = result_.skipped_rows.size() < rows_.size() && (!target_ || co_await write_target());
  co_return std::move(result_);
}

Task<> Window::read_member(uint32_t member, SessionId session_id) {
  const auto make_read = [&](uint64_t row, uint32_t buffer_index, uint64_t row_count) {
    MemberIo io{.offset = layout_.get_row_offset(row)};
    io.add_buffer({get_block(member, buffer_index), row_count * kBlockSize});
    return io;
  };
  std::vector<MemberIo> ios;
  ios.reserve(read_runs_.size());
  for (const auto& [range, buffer_index] : read_runs_)
    ios.push_back(make_read(range.begin, buffer_index, range.get_count()));
  const std::vector<Status> results = co_await channels_.execute_all(member, session_id, std::move(ios));
  for (size_t index = 0; index < results.size(); ++index) {
    if (results[index].ok()) continue;
    const RowRange range = read_runs_[index].first;
    for (auto row = std::ranges::lower_bound(rows_, range.begin, {}, &Row::row);
         row != rows_.end() && row->row < range.end; ++row) {
      const uint32_t position = layout_.get_position(row->row, member);
      if (!row->available.contains(position)) continue;
      Status status = results[index];
      if (absl::IsDataLoss(status))
        status = co_await channels_.execute(member, session_id, make_read(row->row, row->buffer_index, 1));
      if (status.ok()) continue;
      row->available.erase(position);
      if (!absl::IsDataLoss(status)) {
        row->unreachable.insert(position);
        result_.has_unreachable_member = true;
        continue;
      }
      array_.report_media_error(row->row, member, array_.overlay.get_version(row->row, position), session_id);
      ++result_.repaired_block_count;
    }
  }
}

CodewordBuffers Window::get_buffers(const Row& row) const {
  CodewordBuffers buffers;
  for (const uint32_t position : layout_.get_all_members()) {
    buffers[position] = get_block(layout_.get_member(row.row, position), row.buffer_index);
  }
  return buffers;
}

// This follows the overlay's snapshot: a row of the table is in use before it leaves the overlay.
Task<> Window::read_row_checksums() {
  std::vector<uint64_t> rows;
  for (const Row& row : rows_) {
    if (row.is_allocated) rows.push_back(row.row);
  }
  const std::vector<std::optional<RowChecksums>> checksums = co_await read_checksums(array_, channels_, rows);
  auto next = checksums.begin();
  for (Row& row : rows_) {
    if (!row.is_allocated) continue;
    row.checksums = *next++;
    result_.has_unreachable_member |= !row.checksums;
  }
}

RowEvidence Window::make_evidence(const Row& row) const {
  return {row.row, get_buffers(row), row.available,
          array_.get_marked_positions(row.row, layout_.get_data_positions(), RowMark::kLost)};
}

CodewordBuffers Window::get_decoding_buffers(const Row& row) const {
  CodewordBuffers buffers;
  for (const uint32_t position : layout_.get_all_members())
    buffers[position] = get_block(layout_.get_member_count() + 1, position);
  if (target_) buffers[layout_.get_position(row.row, target_->member)] = get_output(row);
  return buffers;
}

void Window::accept_sources(Row& row, BitMask sources) {
  row.sources = sources;
  if (!target_) return;
  const uint32_t position = layout_.get_position(row.row, target_->member);
  if (sources.contains(position)) std::memcpy(get_output(row), get_buffers(row)[position], kBlockSize);
}

void Window::decode_row(Row& row) {
  if (!row.is_allocated) {
    std::memset(get_output(row), 0, kBlockSize);
    return;
  }
  if (const BitMask unknown = array_.undetermined_rows.get_unknown_positions(row.row); !unknown.is_empty()) {
    row.unreachable = row.unreachable | unknown;
    row.is_skipped = result_.has_unreachable_member = true;
    return;
  }
  for (const auto& [position, block] : row.overlay_blocks) {
    std::memcpy(get_block(layout_.get_member(row.row, position), row.buffer_index), block.data(), kBlockSize);
    row.published.insert(position);
  }
  row.available = row.available | row.published;
  if (!row.checksums || !row.checksums->can_verify() || !decode_by_checksums(row)) decode_by_parity(row);
  row.is_skipped |= target_ && array_.overlay.is_block_held(row.row, layout_.get_position(row.row, target_->member));
  result_.decoded_row_count += row.sources.is_empty() || row.is_skipped ? 0 : 1;
}

bool Window::decode_by_checksums(Row& row) {
  RowEvidence evidence = make_evidence(row);
  const BitMask corrupt = find_corrupt_blocks(layout_, *row.checksums, evidence, row.available - row.published);
  report_corruption(row, corrupt);
  evidence.available = row.available = row.available - corrupt;
  const CodewordBuffers outputs = get_decoding_buffers(row);
  const auto solve = [&] { return solve_row(layout_, array_.context.code, *row.checksums, evidence, outputs); };
  std::optional<BitMask> sources = solve();
  if (sources) {
    report_corruption(row, find_differing_blocks(evidence, *sources, outputs));
    accept_sources(row, *sources);
    // The home writer is about to store the overlay's block, so a repair follows it (A4).
    const BitMask target = target_ ? BitMask::make_single(layout_.get_position(row.row, target_->member)) : BitMask{};
    row.is_skipped = !(target & row.published).is_empty() &&
                     (array_.validity.has_mark(target_->slot, RowMark::kRepairable, row.row) ||
                      !(find_differing_blocks(evidence, *sources, outputs) & target).is_empty());
    return true;
  }

  // An unreachable member may have the block that is needed (A5).
  const BitMask unreachable = row.unreachable - row.published;
  const bool is_beyond_repair =
      unreachable.is_empty() || (row.available | unreachable).get_count() < layout_.data_count;
  result_.corrupt_row_count += is_beyond_repair ? 1 : 0;
  if (is_beyond_repair && row.checksums->check == RowCheck::kStamp) {
    discard_table_row(row);
    return false;
  }
  if (!is_beyond_repair || row.available.get_count() < layout_.data_count) {
    handle_undecodable_row(row);
    return true;
  }
  // There are k blocks, and too many of them are wrong parities.
  mark_lost(row, layout_.get_data_positions() - row.available);
  evidence = make_evidence(row);
  sources = solve();
  damages_.push_back({row.row, find_differing_blocks(evidence, sources.value(), outputs)});
  accept_sources(row, *sources);
  array_.context.counters.corrupt_rows.add();
  return true;
}

void Window::discard_table_row(Row& row) {
  array_.checksums.discard_table_row(row.row);
  array_.checksum_queue.changed.notify_all();
  array_.context.emit_event(
      EventSeverity::kCritical, "checksums_lost",
      "the row at offset {} of the checksum table cannot be decoded; its checksums are recomputed",
      layout_.get_row_offset(row.row));
  row.checksums->check = RowCheck::kUnused;
}

void Window::report_corruption(const Row& row, BitMask positions) {
  for (const uint32_t position : positions) {
    const bool is_published = row.published.contains(position);
    if (is_published && position < layout_.data_count) continue;
    if (array_.report_corruption(row.row, position, std::nullopt, is_published)) ++result_.repaired_block_count;
  }
}

void Window::handle_undecodable_row(Row& row) {
  row.is_skipped = true;
  if (!target_) return;
  const uint32_t position = layout_.get_position(row.row, target_->member);
  if (row.available.contains(position)) {
    std::memcpy(get_output(row), get_buffers(row)[position], kBlockSize);
    row.is_skipped = false;
    return;
  }
  // An unreachable member may still have its block (A5). The incoming disk is no part of the codeword yet.
  const BitMask known =
      row.published |
      layout_.get_positions(row.row, layout_.get_all_members() - array_.validity.get_invalid_members(row.row));
  if (known.get_count() >= layout_.data_count || target_->slot != target_->member || known.contains(position)) return;
  // No tenant overwrites a row of the checksum table, so a lost mark would stay there and exempt it from its check.
  if (row.checksums && row.checksums->check == RowCheck::kStamp) discard_table_row(row);
  mark_lost(row, layout_.get_data_positions() - known);
  // Any k blocks define a codeword, so zeros in place of a lost block make the row decodable again.
  std::memset(get_output(row), 0, kBlockSize);
  row.is_skipped = false;
  damages_.push_back({row.row, {}});
  array_.context.counters.undecodable_rows.add();
}

void Window::mark_lost(const Row& row, BitMask positions) {
  // The row's codeword may change, so an incoming disk copies it again. Its block is bad and not dirty, because a home
  // write of it may be outstanding (A4).
  const uint32_t incoming = layout_.get_incoming_slot();
  if (row.row < array_.validity.get_cursor(incoming)) array_.validity.add_mark(incoming, RowMark::kRepairable, row.row);
  if (!row.checksums || row.checksums->check != RowCheck::kUnused) {
    for (const uint32_t position : positions)
      array_.validity.add_mark(layout_.get_member(row.row, position), RowMark::kLost, row.row);
    if (!std::exchange(has_reported_loss_, true)) {
      array_.context.emit_event(EventSeverity::kCritical, "data_lost",
                                "{} data blocks of the row at offset {} cannot be determined, and read as errors",
                                positions.get_count(), layout_.get_row_offset(row.row));
    }
  }
  array_.overlay.invalidate_reads(row.row);
  array_.checksum_queue.changed.notify_all();
  array_.checkpointer.request_checkpoint(Urgency::kNextInterval);
}

void Window::mark_invalid(uint64_t row, uint32_t position, RowMark mark) {
  // A block that is invalid already is decoded by its own walker.
  if (array_.validity.get_invalid_members(row).contains(layout_.get_member(row, position))) return;
  array_.overlay.try_mark_invalid(row, position, std::nullopt, mark,
                                  /*marks_published=*/position >= layout_.data_count);
  array_.sessions.changed.notify_all();
}

Task<bool> Window::write_target() {
  std::vector<MemberIo> ios;
  for (size_t index = 0; index < rows_.size();) {
    const Row& first = rows_[index];
    size_t count = 1;
    if (!first.is_skipped) {
      while (index + count < rows_.size() && rows_[index + count].row == first.row + count &&
             !rows_[index + count].is_skipped && count * kBlockSize < kMaxDiskTransferSize) {
        ++count;
      }
      ios.push_back({.operation = DiskOperation::kWrite, .offset = layout_.get_row_offset(first.row)});
      ios.back().add_buffer({get_output(first), count * kBlockSize});
    }
    index += count;
  }
  const bool needs_flush = ios.size() > 1;
  ios.front().force_unit_access = !needs_flush;
  const std::vector<Status> results =
      co_await channels_.execute_all(target_->slot, target_->session_id, std::move(ios));
  if (!std::ranges::all_of(results, &Status::ok)) co_return false;
  co_return !needs_flush ||
      (co_await channels_.execute(target_->slot, target_->session_id, {.operation = DiskOperation::kFlush})).ok();
}

}  // namespace ecvol
