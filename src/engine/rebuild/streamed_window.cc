#include "engine/rebuild/streamed_window.h"

#include <algorithm>
#include <cstring>
#include <numeric>

#include "engine/array/row_reader.h"

namespace ecvol {

bool StreamedWindow::prepare_sources() {
  // Sessions, overlay and validity are read in this order, for the reason that Window::process() gives.
  BitMask survivors;
  for (const uint32_t member : layout_.get_all_members()) {
    session_ids_[member] = array_.sessions.get_session_id(member);
    if (session_ids_[member] != kNoSession) survivors.insert(member);
  }
  for (uint64_t row = rows_.begin; row < rows_.end; ++row) array_.overlay.prefetch_row(row);
  for (uint64_t row = rows_.begin; row < rows_.end; ++row) {
    if (array_.get_extent_state(row / layout_.get_extent_row_count()) != ExtentState::kAllocated) return false;
    if (array_.undetermined_rows.contains(row)) return false;
    for (auto& [position, block] : array_.overlay.get_blocks(row)) {
      const uint32_t member = layout_.get_member(row, position);
      if (member == target_.member && (position >= layout_.data_count || array_.overlay.is_block_held(row, position) ||
                                       array_.validity.has_mark(target_.slot, RowMark::kRepairable, row)))
        return false;
      patches_.push_back({(row - rows_.begin) * kBlockSize, member, std::move(block)});
    }
  }
  for (uint64_t row = rows_.begin; row < rows_.end; ++row)
    survivors = survivors - array_.validity.get_invalid_members(row);
  survivors.erase(target_.member);

  // Late members are left out first, and the others in turn.
  const BitMask responsive = channels_.get_responsive_members(get_time(), channels_.get_hedge_delay());
  for (const BitMask candidates : {survivors & responsive, survivors - responsive}) {
    for (uint32_t index = 0; index < layout_.get_member_count() && sources_.get_count() < layout_.data_count; ++index) {
      const uint32_t member = (index + rows_.begin / rows_.get_count()) % layout_.get_member_count();
      if (candidates.contains(member)) sources_.insert(member);
    }
  }
  return sources_.get_count() == layout_.data_count;
}

Task<bool> StreamedWindow::load_checksums() {
  std::vector<uint64_t> rows(rows_.get_count());
  std::iota(rows.begin(), rows.end(), rows_.begin);
  checksums_ = co_await read_checksums(array_, channels_, rows);
  co_return std::ranges::all_of(checksums_, [](const auto& checksums) { return checksums && checksums->can_verify(); });
}

Task<std::optional<WindowResult>> StreamedWindow::process() {
  if (!prepare_sources() || !co_await load_checksums()) co_return std::nullopt;
  bool is_streamed = true;
  for (const uint32_t member : sources_) is_streamed &= channels_.can_stream_reads(member);
  const uint64_t used_size = (layout_.parity_count + (is_streamed ? 0 : layout_.data_count)) * get_size();
  if (buffer_.size() < used_size) buffer_ = AlignedBuffer::allocate_huge(used_size);
  if (!co_await read_sources(is_streamed)) co_return std::nullopt;
  finish_pieces(is_streamed);
  if (has_wrong_block_) co_return std::nullopt;

  MemberIo io{
      .operation = DiskOperation::kWrite, .force_unit_access = true, .offset = layout_.get_row_offset(rows_.begin)};
  io.add_buffer(buffer_.get_bytes().first(get_size()));
  const Status status = co_await channels_.execute(target_.slot, target_.session_id, std::move(io));
  co_return WindowResult{.is_successful = status.ok(), .decoded_row_count = rows_.get_count()};
}

Task<bool> StreamedWindow::read_sources(bool is_streamed) {
  size_t remaining_count = sources_.get_count();
  bool is_complete = true;
  Notifier answered;
  for (const uint32_t member : sources_) {
    MemberIo io{.offset = layout_.get_row_offset(rows_.begin)};
    if (is_streamed) {
      io.length = get_size();
      io.consumer = [this, member](uint64_t offset, MutableBytes part) { add_part(member, offset, part); };
    } else {
      io.add_buffer({get_source_area(member), get_size()});
    }
    channels_.submit(member, session_ids_[member], std::move(io), [&](const Status& status, MemberIo&) {
      is_complete &= status.ok();
      if (--remaining_count == 0) answered.notify_all();
    });
  }
  co_await answered.wait(answered.get_ticket());
  co_return is_complete;
}

StreamedWindow::Piece StreamedWindow::get_piece(uint64_t first_row, uint64_t end_row) const {
  Piece piece;
  piece.rows = {first_row, std::min(end_row, round_up(first_row + 1, layout_.strip_block_count))};
  piece.sources = layout_.get_positions(first_row, sources_);
  const uint32_t target = layout_.get_position(first_row, target_.member);
  piece.checked = target < layout_.data_count ? BitMask::make_single(target) : layout_.get_data_positions();
  piece.sums = (piece.checked - piece.sources) | BitMask::make_single(target);
  uint8_t* area = piece.buffers[target] = buffer_.data() + (first_row - rows_.begin) * kBlockSize;
  for (const uint32_t position : piece.sums - BitMask::make_single(target))
    piece.buffers[position] = area += get_size();
  return piece;
}

void StreamedWindow::apply_patches(uint32_t member, uint64_t offset, MutableBytes part) const {
  for (auto patch = std::ranges::lower_bound(patches_, offset, {}, &Patch::offset);
       patch != patches_.end() && patch->offset < offset + part.size(); ++patch) {
    if (patch->member == member) std::memcpy(part.data() + (patch->offset - offset), patch->block.data(), kBlockSize);
  }
}

void StreamedWindow::check_blocks(RowRange rows, uint32_t position, const uint8_t* blocks) {
  for (uint64_t row = rows.begin; row < rows.end; ++row, blocks += kBlockSize)
    has_wrong_block_ |= !checksums_[row - rows_.begin]->verify_block({row, position}, blocks);
}

void StreamedWindow::add_part(uint32_t member, uint64_t offset, MutableBytes part) {
  apply_patches(member, offset, part);
  const uint64_t first_row = rows_.begin + offset / kBlockSize;
  const uint64_t end_row = first_row + part.size() / kBlockSize;
  // The sums are zeroed only now, which loads them into the cache just before their use.
  while (zeroed_end_row_ < end_row) {
    const Piece piece = get_piece(zeroed_end_row_, end_row);
    for (const uint32_t position : piece.sums)
      std::memset(piece.buffers[position], 0, piece.rows.get_count() * kBlockSize);
    zeroed_end_row_ = piece.rows.end;
  }
  for (uint64_t row = first_row; row < end_row;) {
    const Piece piece = get_piece(row, end_row);
    const uint32_t position = layout_.get_position(row, member);
    const uint8_t* const blocks = part.data() + (row - first_row) * kBlockSize;
    if (piece.checked.contains(position)) check_blocks(piece.rows, position, blocks);
    array_.context.code.add_to_sums(piece.rows.get_count() * kBlockSize, piece.sources, position, blocks, piece.sums,
                                    piece.buffers);
    row = piece.rows.end;
  }
}

void StreamedWindow::finish_pieces(bool is_streamed) {
  for (const uint32_t member : is_streamed ? BitMask{} : sources_)
    apply_patches(member, 0, {get_source_area(member), get_size()});
  for (uint64_t row = rows_.begin; row < rows_.end;) {
    Piece piece = get_piece(row, rows_.end);
    if (!is_streamed) {
      for (const uint32_t member : sources_)
        piece.buffers[layout_.get_position(row, member)] = get_source_area(member) + (row - rows_.begin) * kBlockSize;
      array_.context.code.compute_positions(piece.rows.get_count() * kBlockSize, piece.sources, piece.buffers,
                                            piece.sums, piece.buffers);
    }
    for (const uint32_t position : is_streamed ? piece.checked - piece.sources : piece.checked)
      check_blocks(piece.rows, position, piece.buffers[position]);
    row = piece.rows.end;
  }
}

}  // namespace ecvol
