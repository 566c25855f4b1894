#include "engine/rebuild/window.h"

#include <algorithm>
#include <cstring>

namespace ecvol {
namespace {
// State log bytes per bad block, with room for the marks that accompany it.
constexpr uint64_t kBadBlockLogSize = 32;
}  // namespace

Window::Window(Array& array, Channels& channels, std::span<const uint64_t> rows, std::optional<WindowTarget> target,
               AlignedBuffer& buffer)
    : array_(array), layout_(array.context.layout), channels_(channels), target_(target), buffer_(buffer) {
  rows_.reserve(rows.size());
  for (const uint64_t row : rows) {
    const bool is_allocated = array.get_extent_state(row / layout_.get_extent_row_count()) == ExtentState::kAllocated;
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
  const uint64_t size = (layout_.get_member_count() + 1 + layout_.parity_count) * kBlockSize * buffer_row_count_;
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
  co_await reads.join();
  if (array_.context.scope.is_stopped()) co_return result_;
  decode_rows();

  if (!damages_.empty()) {
    // Nothing that rests on a guess is written before the blocks that it affects durably read as errors (R1).
    if (!(co_await array_.checkpointer.commit_checkpoint(array_.context.get_io_deadline())).ok()) co_return result_;
    for (const Damage& damage : damages_) {
      for (const uint32_t position : damage.bad_positions) mark_invalid(damage.row, position, RowMark::kBad);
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

void Window::decode_rows() {
  for (Row& row : rows_) {
    for (const auto& [position, block] : row.overlay_blocks) {
      std::memcpy(get_block(layout_.get_member(row.row, position), row.buffer_index), block.data(), kBlockSize);
      row.published.insert(position);
    }
    row.available = row.available | row.published;
  }
  for (size_t index = 0; index < rows_.size();) {
    Row& first = rows_[index];
    size_t count = 1;
    if (!first.is_allocated) {
      std::memset(get_output(first), 0, kBlockSize);
    } else if (first.available.get_count() < layout_.data_count) {
      handle_undecodable_row(first);
    } else {
      // Within a strip the members keep their positions.
      while (index + count < rows_.size() && rows_[index + count].row == first.row + count &&
             rows_[index + count].row % layout_.strip_block_count != 0 &&
             rows_[index + count].available == first.available) {
        ++count;
      }
      if (!decode_run(first, count, first.available)) {
        for (Row& row : std::span(rows_).subspan(index, count)) {
          if (!decode_run(row, 1, row.available)) handle_mismatch(row);
        }
      }
      result_.decoded_row_count += count;
    }
    index += count;
  }
  for (const Row& row : rows_) {
    if (row.is_skipped) result_.skipped_rows.push_back(row.row);
  }
}

bool Window::decode_run(const Row& first, size_t row_count, BitMask positions) {
  const size_t length = row_count * kBlockSize;
  const BitMask sources = positions.take_lowest(layout_.data_count);
  const BitMask spares = positions - sources;
  const CodewordBuffers inputs = get_buffers(first);
  CodewordBuffers outputs;
  uint32_t area = layout_.get_member_count();
  for (const uint32_t position : spares) outputs[position] = get_block(++area, 0);
  BitMask targets = spares;
  if (target_) {
    const uint32_t position = layout_.get_position(first.row, target_->member);
    if (positions.contains(position)) {
      std::memcpy(get_output(first), inputs[position], length);
    } else {
      targets.insert(position);
      outputs[position] = get_output(first);
    }
  }
  array_.context.code.compute_positions(length, sources, inputs, targets, outputs);
  for (const uint32_t position : spares) {
    if (std::memcmp(outputs[position], inputs[position], length) != 0) return false;
  }
  return true;
}

void Window::handle_mismatch(Row& row) {
  const Context& context = array_.context;
  // An unreachable member may be what tells the wrong block from the others (A5).
  const uint32_t locating_count = layout_.data_count + 2;
  row.is_skipped =
      row.available.get_count() < locating_count && (row.available | row.unreachable).get_count() >= locating_count;
  if (row.is_skipped) return;
  context.counters.corrupt_rows.add();
  // With two spare parities, one wrong block is the only one whose removal makes the others agree.
  for (const uint32_t position : row.available.get_count() >= locating_count ? row.available : BitMask{}) {
    if (!decode_run(row, 1, row.available - BitMask::make_single(position))) continue;
    // A published block is about to be written, and a later scrub finds the row again.
    if (row.published.contains(position)) return;
    const bool is_parity = position >= layout_.data_count;
    if (!is_parity && !try_mark_lost(row, BitMask::make_single(position))) return;
    mark_invalid(row.row, position, is_parity ? RowMark::kBad : RowMark::kBlamed);
    ++(is_parity ? result_.repaired_block_count : result_.corrupt_row_count);
    context.emit_event(is_parity ? EventSeverity::kWarning : EventSeverity::kCritical,
                       is_parity ? "parity_repaired" : "corrupt_block", "member {} has a wrong {} block at offset {}",
                       layout_.get_member(row.row, position), is_parity ? "parity" : "data",
                       layout_.get_row_offset(row.row));
    return;
  }

  // Any block may be the wrong one. All data reads as errors, and k blocks define a codeword that protects later
  // writes.
  row.is_skipped = !try_mark_lost(row, layout_.get_data_positions() - row.published);
  if (row.is_skipped) return;
  const BitMask published = row.published.take_lowest(layout_.data_count);
  const BitMask sources =
      published | (row.available - published).take_lowest(layout_.data_count - published.get_count());
  decode_run(row, 1, sources);
  BitMask bad_positions = layout_.get_all_members() - sources;
  if (target_ && target_->slot == target_->member) bad_positions.erase(layout_.get_position(row.row, target_->member));
  damages_.push_back({row.row, bad_positions});
  ++result_.corrupt_row_count;
  context.emit_event(
      EventSeverity::kCritical, "corrupt_block",
      "the row at offset {} does not match its parity, and too few members are left to tell which block is wrong",
      layout_.get_row_offset(row.row));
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
  if (known.get_count() >= layout_.data_count || target_->slot != target_->member || known.contains(position) ||
      !try_mark_lost(row, layout_.get_data_positions() - known)) {
    return;
  }
  // Any k blocks define a codeword, so zeros in place of a lost block make the row decodable again.
  std::memset(get_output(row), 0, kBlockSize);
  row.is_skipped = false;
  damages_.push_back({row.row, {}});
  array_.context.counters.undecodable_rows.add();
  if (damages_.size() == 1) {
    array_.context.emit_event(EventSeverity::kCritical, "data_lost",
                              "the row at offset {} has {} valid blocks and needs {}", layout_.get_row_offset(row.row),
                              known.get_count(), layout_.data_count);
  }
}

bool Window::try_mark_lost(const Row& row, BitMask positions) {
  if ((array_.validity.count_bad_blocks() + positions.get_count()) * kBadBlockLogSize > layout_.get_state_log_size())
    return false;
  for (const uint32_t position : positions)
    array_.validity.add_mark(layout_.get_member(row.row, position), RowMark::kLost, row.row);
  // The row's codeword may change, so an incoming disk copies it again.
  const uint32_t incoming = layout_.get_incoming_slot();
  if (row.row < array_.validity.get_cursor(incoming)) array_.validity.add_mark(incoming, RowMark::kDirty, row.row);
  array_.overlay.invalidate_reads(row.row);
  array_.checkpointer.request_checkpoint(Urgency::kNextInterval);
  return true;
}

void Window::mark_invalid(uint64_t row, uint32_t position, RowMark mark) {
  // A block that is invalid already is decoded by its own walker.
  if (array_.validity.get_invalid_members(row).contains(layout_.get_member(row, position))) return;
  array_.overlay.try_mark_invalid(row, position, std::nullopt, mark);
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
