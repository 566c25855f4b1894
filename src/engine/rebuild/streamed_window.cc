#include "engine/rebuild/streamed_window.h"

#include <algorithm>
#include <cstring>
#include <numeric>

#include "base/idle_work_queue.h"
#include "engine/array/row_reader.h"

namespace ecvol {
namespace {

// An unused row may hold any codeword. A mirror needs its primary's, because no scrub compares the two.
bool can_check_row(const std::optional<RowChecksums>& checksums, bool has_mirror_target) {
  return checksums && (checksums->can_verify() || (checksums->check == RowCheck::kUnused && !has_mirror_target));
}

bool is_block_correct(const RowChecksums& checksums, BlockLocation location, const uint8_t* block) {
  return checksums.check == RowCheck::kUnused ? checksums.is_unused_block_intact(location, block)
                                              : checksums.verify_block(location, block);
}

}  // namespace

StreamedWindow::StreamedWindow(Array& array, Channels& channels, RowRange rows, std::vector<WindowTarget> targets,
                               std::shared_ptr<SpareBuffers> spare_buffers)
    : array_(array),
      layout_(array.context.layout),
      channels_(channels),
      rows_(rows),
      targets_(std::move(targets)),
      spare_buffers_(std::move(spare_buffers)),
      buffer_(spare_buffers_->take_buffer(0)),
      is_row_wrong_(rows.get_count(), false) {}

// `published` are the row's positions in the overlay.
bool StreamedWindow::is_row_eligible(uint64_t row, BitMask published) const {
  if (array_.get_extent_state(row / layout_.get_extent_row_count()) != ExtentState::kAllocated) return false;
  if (array_.undetermined_rows.contains(row)) return false;
  return std::ranges::none_of(targets_, [&](const WindowTarget& target) {
    const uint32_t position = layout_.get_position(row, target.member);
    if (array_.validity.is_block_valid(target.slot, row)) return true;
    return published.contains(position) &&
           (position >= layout_.data_count || array_.overlay.is_block_held(row, position) ||
            array_.validity.has_mark(target.slot, RowMark::kRepairable, row));
  });
}

bool StreamedWindow::prepare_sources() {
  // Sessions, overlay and validity are read in this order, for the reasons that WindowReader gives.
  BitMask survivors;
  for (const uint32_t member : layout_.get_all_members()) {
    session_ids_[member] = array_.sessions.get_session_id(member);
    if (session_ids_[member] != kNoSession) survivors.insert(member);
    if (array_.validity.count_marks(member, RowMark::kLost) != 0 &&
        array_.validity.count_marks(member, RowMark::kLost, rows_) != 0) {
      return false;
    }
  }
  for (uint64_t row = rows_.begin; row < rows_.end; ++row) array_.overlay.prefetch_row(row);
  for (uint64_t row = rows_.begin; row < rows_.end; ++row) {
    BitMask published;
    for (auto& [position, block] : array_.overlay.get_blocks(row)) {
      published.insert(position);
      patches_.push_back({(row - rows_.begin) * kBlockSize, layout_.get_member(row, position), std::move(block)});
    }
    if (!is_row_eligible(row, published)) return false;
  }
  for (uint64_t row = rows_.begin; row < rows_.end; ++row)
    survivors = survivors - array_.validity.get_invalid_members(row);
  for (const WindowTarget& target : targets_) survivors.erase(target.member);

  // Late members are left out first, and the others in turn.
  const BitMask responsive = channels_.get_responsive_members(get_time(), channels_.get_hedge_delay());
  for (const BitMask candidates : {survivors & responsive, survivors - responsive}) {
    for (uint32_t index = 0; index < layout_.get_member_count() && sources_.get_count() < layout_.data_count; ++index) {
      const uint32_t member = (index + rows_.begin / rows_.get_count()) % layout_.get_member_count();
      if (candidates.contains(member)) sources_.insert(member);
    }
  }
  spare_count_ = (survivors - sources_).get_count();
  // The general window admits destages while it waits for a very late source (R6).
  return sources_.get_count() == layout_.data_count &&
         channels_.get_responsive_members(get_time(), channels_.get_hedge_delay() + get_max_wait())
             .contains_all(sources_);
}

Task<> StreamedWindow::load_checksums() {
  std::vector<uint64_t> rows(rows_.get_count());
  std::iota(rows.begin(), rows.end(), rows_.begin);
  checksums_ = co_await read_checksums(array_, channels_, rows);
  const bool has_mirror_target =
      std::ranges::any_of(targets_, [](const WindowTarget& target) { return target.slot != target.member; });
  is_abandoned_ |= !std::ranges::all_of(
      checksums_, [has_mirror_target](const auto& checksums) { return can_check_row(checksums, has_mirror_target); });
  if (is_abandoned_) co_return answered_.notify_all();
  for (const auto& [location, hash] : early_blocks_) {
    // The general window checks a row of the table that shares its window with rows of volumes.
    const RowChecksums& checksums = *checksums_[location.row - rows_.begin];
    if (checksums.check != RowCheck::kEntries ||
        checksums.entries[location.position] !=
            derive_entry(array_.context.hash, layout_.get_address(location), hash)) {
      is_row_wrong_[location.row - rows_.begin] = true;
    }
  }
}

Task<bool> StreamedWindow::decode_rows(DecodeQueue& decode_queue) {
  if (array_.checksums.get_unconverted_rows().overlaps(rows_) || !prepare_sources()) co_return false;
  // A table block that is not cached is read together with the sources.
  TaskGroup checksum_load;
  checksum_load.spawn(load_checksums());
  bool is_streamed = true;
  for (const uint32_t member : sources_)
    is_streamed &= channels_.can_stream_reads(member) && !channels_.is_local(member);
  const uint64_t used_size = layout_.parity_count * get_size();
  if (buffer_.size() < used_size) buffer_ = AlignedBuffer::allocate_huge(used_size);
  if (!is_abandoned_) co_await read_sources(is_streamed);
  co_await checksum_load.join();
  if (!is_abandoned_ && is_streamed) check_sums();
  if (!is_abandoned_ && !is_streamed) co_await decode_held_parts(decode_queue);
  held_parts_ = {};
  co_return !is_abandoned_ && std::ranges::count(is_row_wrong_, false) != 0;
}

std::vector<uint64_t> StreamedWindow::list_rows(bool is_wrong) const {
  std::vector<uint64_t> rows;
  for (uint64_t row = rows_.begin; row < rows_.end; ++row) {
    if (is_row_wrong_[row - rows_.begin] == is_wrong) rows.push_back(row);
  }
  return rows;
}

Task<WindowResult> StreamedWindow::write_targets() {
  const std::vector<uint64_t> rows = list_rows(/*is_wrong=*/false);
  std::vector<Task<bool>> writes;
  for (size_t index = 0; index < targets_.size(); ++index) {
    MemberIo io{.retain_buffers = [this](std::span<const iovec>) { return shared_from_this(); }};
    for (const uint64_t row : rows) io.add_range(layout_.get_row_offset(row), kBlockSize);
    for (const ByteRange& range : io.ranges) {
      const uint64_t offset = index * get_size() + (range.offset - layout_.get_row_offset(rows_.begin));
      io.add_buffer(buffer_.get_bytes().subspan(offset, range.length));
    }
    writes.push_back(write_durably(channels_, targets_[index], std::move(io)));
  }
  WindowResult result{.decoded_row_count = rows.size()};
  result.written_rows.assign(targets_.size(), rows);
  result.undecodable_rows.resize(targets_.size());
  result.is_successful = std::ranges::count(co_await run_all(std::move(writes)), false) == 0;
  co_return result;
}

Task<> StreamedWindow::read_sources(bool is_streamed) {
  const TimePoint start_time = get_time();
  pending_sources_ = sources_;
  for (const uint32_t member : sources_) {
    MemberIo io{.offset = layout_.get_row_offset(rows_.begin), .length = get_size()};
    if (is_streamed) {
      io.consumer = [this, member](uint64_t offset, MutableBytes part) {
        if (!is_abandoned_) add_part(member, offset, part);
      };
    } else {
      io.accepts_leases = true;
      io.consumer = [this, member](uint64_t offset, MutableBytes part) { copy_part(member, offset, part); };
    }
    channels_.submit(member, session_ids_[member], std::move(io),
                     [self = shared_from_this(), member](const Status& status, MemberIo& finished_io) {
                       self->is_abandoned_ |= !status.ok();
                       if (!self->is_abandoned_)
                         std::ranges::move(finished_io.leased_parts, std::back_inserter(self->held_parts_[member]));
                       if (!status.ok()) self->failed_sources_.insert(member);
                       self->pending_sources_.erase(member);
                       if (self->is_abandoned_ || self->pending_sources_.get_count() <= self->layout_.parity_count)
                         self->answered_.notify_all();
                     });
  }
  const auto wait_for_sources = [this](uint32_t max_pending_count, TimePoint deadline) {
    return answered_.wait_until(
        [this, max_pending_count] { return is_abandoned_ || pending_sources_.get_count() <= max_pending_count; },
        deadline);
  };
  // The general window replaces late sources with spare survivors. Without enough of those it reads them again while
  // its fence admits destages, which pays only if they are very late (R6).
  co_await wait_for_sources(layout_.parity_count, kNoDeadline);
  const TimePoint late_time = get_late_time(channels_, start_time);
  co_await wait_for_sources(spare_count_, late_time + get_max_wait());
  if (!co_await wait_for_sources(0, late_time)) is_abandoned_ = true;
}

StreamedWindow::Piece StreamedWindow::get_piece(uint64_t first_row, uint64_t end_row) const {
  Piece piece;
  piece.rows = {first_row, std::min(end_row, round_up(first_row + 1, layout_.strip_block_count))};
  piece.sources = layout_.get_positions(first_row, sources_);
  BitMask targets;
  uint8_t* area = buffer_.data() + (first_row - rows_.begin) * kBlockSize;
  for (size_t index = 0; index < targets_.size(); ++index) {
    const uint32_t position = layout_.get_position(first_row, targets_[index].member);
    targets.insert(position);
    piece.buffers[position] = area + index * get_size();
  }
  piece.checked = layout_.get_data_positions().contains_all(targets) ? targets : layout_.get_data_positions();
  piece.sums = (piece.checked - piece.sources) | targets;
  size_t area_index = targets_.size();
  for (const uint32_t position : piece.sums - targets) piece.buffers[position] = area + area_index++ * get_size();
  return piece;
}

void StreamedWindow::apply_patches(uint32_t member, uint64_t offset, MutableBytes part) const {
  for (auto patch = std::ranges::lower_bound(patches_, offset, {}, &Patch::offset);
       patch != patches_.end() && patch->offset < offset + part.size(); ++patch) {
    if (patch->member == member) std::memcpy(part.data() + (patch->offset - offset), patch->block.data(), kBlockSize);
  }
}

void StreamedWindow::check_blocks(RowRange rows, uint32_t position, const uint8_t* blocks) {
  for (uint64_t row = rows.begin; row < rows.end; ++row, blocks += kBlockSize) {
    if (checksums_.empty()) {
      early_blocks_.push_back({{row, position}, array_.context.hash.hash_block(blocks)});
    } else if (!is_block_correct(*checksums_[row - rows_.begin], {row, position}, blocks)) {
      is_row_wrong_[row - rows_.begin] = true;
    }
  }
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

void StreamedWindow::check_sums() {
  for (uint64_t row = rows_.begin; row < rows_.end;) {
    const Piece piece = get_piece(row, rows_.end);
    for (const uint32_t position : piece.checked - piece.sources)
      check_blocks(piece.rows, position, piece.buffers[position]);
    row = piece.rows.end;
  }
}

void StreamedWindow::copy_part(uint32_t member, uint64_t offset, Bytes part) {
  if (is_abandoned_) return;
  const auto copy = std::make_shared<AlignedBuffer>(part.size());
  std::ranges::copy(part, copy->data());
  held_parts_[member].push_back({.offset = offset, .bytes = copy->get_bytes(), .owner = copy});
}

Task<> StreamedWindow::decode_held_parts(DecodeQueue& decode_queue) {
  for (const uint32_t member : sources_) {
    std::ranges::sort(held_parts_[member], {}, &LeasedPart::offset);
    uint64_t end_offset = 0;
    for (const LeasedPart& part : held_parts_[member]) {
      ECVOL_CHECK(part.offset == end_offset, member, part.offset, end_offset);
      end_offset += part.bytes.size();
      apply_patches(member, part.offset, part.bytes);
    }
    ECVOL_CHECK(end_offset == get_size(), member, end_offset, get_size());
  }
  DivisibleJob job(Executor::get_current().get_idle_work_queue(), rows_.get_count(),
                   [this](size_t begin, size_t end) { decode_held_rows({rows_.begin + begin, rows_.begin + end}); });
  co_await decode_queue.start_window();
  while (job.run_next_steps(layout_.strip_block_count)) co_await decode_queue.yield_if_due();
  decode_queue.finish_window();
  co_await job.join();
}

void StreamedWindow::decode_held_rows(RowRange rows) {
  for (uint64_t row = rows.begin; row < rows.end;) {
    const uint64_t offset = (row - rows_.begin) * kBlockSize;
    uint64_t end_row = rows.end;
    CodewordBuffers inputs{};
    for (const uint32_t member : sources_) {
      const LeasedPart& part =
          *std::prev(std::ranges::upper_bound(held_parts_[member], offset, {}, &LeasedPart::offset));
      inputs[layout_.get_position(row, member)] = part.bytes.data() + (offset - part.offset);
      end_row = std::min(end_row, rows_.begin + (part.offset + part.bytes.size()) / kBlockSize);
    }
    Piece piece = get_piece(row, end_row);
    for (const uint32_t position : piece.sources) piece.buffers[position] = inputs[position];
    array_.context.code.compute_positions(piece.rows.get_count() * kBlockSize, piece.sources, piece.buffers, piece.sums,
                                          piece.buffers);
    for (const uint32_t position : piece.checked) check_blocks(piece.rows, position, piece.buffers[position]);
    row = piece.rows.end;
  }
}

}  // namespace ecvol
