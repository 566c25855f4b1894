#include "engine/rebuild/streamed_window.h"

#include <algorithm>
#include <cstring>

namespace ecvol {

bool StreamedWindow::prepare_sources() {
  // Sessions, overlay and validity are read in this order, for the reason that Window::process() gives.
  for (const uint32_t member : layout_.get_all_members()) {
    session_ids_[member] = array_.sessions.get_session_id(member);
    if (session_ids_[member] != kNoSession) sources_.insert(member);
  }
  for (uint64_t row = rows_.begin; row < rows_.end; ++row) array_.overlay.prefetch_row(row);
  for (uint64_t row = rows_.begin; row < rows_.end; ++row) {
    if (array_.get_extent_state(row / layout_.get_extent_row_count()) != ExtentState::kAllocated) return false;
    for (auto& [position, block] : array_.overlay.get_blocks(row)) {
      patches_.push_back({(row - rows_.begin) * kBlockSize, layout_.get_member(row, position), std::move(block)});
    }
  }
  const BitMask invalid = array_.validity.get_invalid_members(rows_.begin);
  for (uint64_t row = rows_.begin + 1; row < rows_.end; ++row) {
    if (array_.validity.get_invalid_members(row) != invalid) return false;
  }
  // A valid member that is unreachable changes what a mismatch means, and what a scrub has verified.
  if (!sources_.contains_all(layout_.get_all_members() - invalid)) return false;
  sources_ = sources_ - invalid;
  return sources_.get_count() >= layout_.data_count && !(target_ && sources_.contains(target_->member));
}

Task<std::optional<WindowResult>> StreamedWindow::process() {
  if (!prepare_sources()) co_return std::nullopt;
  const uint64_t syndrome_size = (sources_.get_count() - layout_.data_count) * get_size();
  const uint64_t used_size = syndrome_size + (target_ ? get_size() : 0);
  if (used_size == 0) co_return std::nullopt;
  if (buffer_.size() < used_size) buffer_ = AlignedBuffer::allocate_huge(used_size);

  size_t remaining_count = sources_.get_count();
  bool is_complete = true;
  Notifier answered;
  for (const uint32_t member : sources_) {
    MemberIo io{.offset = layout_.get_row_offset(rows_.begin),
                .length = get_size(),
                .consumer = [this, member](uint64_t offset, MutableBytes part) { add_part(member, offset, part); }};
    channels_.submit(member, session_ids_[member], std::move(io), [&](const Status& status, MemberIo&) {
      is_complete &= status.ok();
      if (--remaining_count == 0) answered.notify_all();
    });
  }
  co_await answered.wait(answered.get_ticket());
  if (!is_complete || !is_all_zero(buffer_.get_bytes().first(syndrome_size))) co_return std::nullopt;

  Status status;
  if (target_) {
    MemberIo io{
        .operation = DiskOperation::kWrite, .force_unit_access = true, .offset = layout_.get_row_offset(rows_.begin)};
    io.add_buffer(buffer_.get_bytes().subspan(syndrome_size, get_size()));
    status = co_await channels_.execute(target_->slot, target_->session_id, std::move(io));
  }
  co_return WindowResult{.is_successful = status.ok(), .decoded_row_count = rows_.get_count()};
}

void StreamedWindow::add_part(uint32_t member, uint64_t offset, MutableBytes part) {
  const uint64_t end = offset + part.size();
  for (auto patch = std::ranges::lower_bound(patches_, offset, {}, &Patch::offset);
       patch != patches_.end() && patch->offset < end; ++patch) {
    if (patch->member == member) std::memcpy(part.data() + (patch->offset - offset), patch->block.data(), kBlockSize);
  }
  // The sums are zeroed only now, which loads them into the cache just before their use.
  const uint32_t sum_count = sources_.get_count() - layout_.data_count + (target_ ? 1 : 0);
  for (uint32_t index = 0; index < sum_count && zeroed_size_ < end; ++index)
    std::memset(buffer_.data() + index * get_size() + zeroed_size_, 0, end - zeroed_size_);
  zeroed_size_ = std::max(zeroed_size_, end);
  // Within a strip the members keep their positions.
  for (uint64_t begin = offset; begin < end;) {
    const uint64_t row = rows_.begin + begin / kBlockSize;
    const uint64_t length =
        std::min(end - begin, (layout_.strip_block_count - row % layout_.strip_block_count) * kBlockSize);
    CodewordBuffers sums;
    for (uint32_t index = 0; index < sum_count; ++index) sums[index] = buffer_.data() + index * get_size() + begin;
    array_.context.code.add_to_sums(length, layout_.get_positions(row, sources_),
                                    target_ ? std::optional(layout_.get_position(row, target_->member)) : std::nullopt,
                                    layout_.get_position(row, member), part.data() + (begin - offset), sums);
    begin += length;
  }
}

}  // namespace ecvol
