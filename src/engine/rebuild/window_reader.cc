#include "engine/rebuild/window_reader.h"

#include <algorithm>

namespace ecvol {
namespace {

// Rows this close are read as one range, which is cheaper than two.
constexpr uint64_t kMaxReadGap = 2;
constexpr size_t kMaxRequestRowCount = kMaxDiskTransferSize / kBlockSize / (kMaxReadGap + 1);
// A request with a media error is split into this many, so two rounds locate the error among 144 rows. It also bounds
// the queue that one window builds on a failing drive.
constexpr size_t kSplitRequestCount = 12;

}  // namespace

// The sessions are read before the validity: a disk that is replaced is invalid before its session starts.
WindowReader::WindowReader(Array& array, Channels& channels, std::span<const uint64_t> rows)
    : array_(array),
      layout_(array.context.layout),
      channels_(channels),
      rows_(rows.size()),
      disks_(layout_.get_slot_count()) {
  for (size_t index = 0; index < rows.size(); ++index) rows_[index].row = rows[index];
  for (uint32_t slot = 0; slot < disks_.size(); ++slot) {
    disks_[slot].session_id = array_.sessions.get_session_id(slot);
    disks_[slot].member = array_.validity.get_member(slot);
  }
}

// The order is a valid primary, a valid mirror, a mirror that has had a media error, and the primary in any state.
uint32_t WindowReader::select_slot(const WindowRow& row, uint32_t position, BitMask failed_slots) const {
  const Validity& validity = array_.validity;
  const uint32_t member = layout_.get_member(row.row, position);
  const BitMask mirrors = (validity.get_mirror_slots(member) & connected_mirrors_) - failed_slots;
  const bool can_read_primary = !failed_slots.contains(member) && !row.primary.disconnected.contains(position);
  if (row.published.contains(position) || (can_read_primary && row.primary.valid.contains(position)) ||
      validity.has_mark(member, RowMark::kContradicted, row.row)) {
    return member;
  }
  if (const std::optional<uint32_t> slot = validity.select_slot(member, row.row, mirrors)) return *slot;
  for (const uint32_t slot : mirrors) {
    if (validity.is_block_current(slot, row.row)) return slot;
  }
  return member;
}

void WindowReader::select_slots(WindowRow& row) const {
  BitMask positions = row.mirrored;
  for (const uint32_t slot : connected_mirrors_) positions.insert(layout_.get_position(row.row, disks_[slot].member));
  for (const uint32_t position : positions) {
    const uint32_t slot = select_slot(row, position, row.failed_slots);
    if (slot != row.get_slot(layout_, position) && !row.published.contains(position)) row.present.erase(position);
    row.set_slot(layout_, position, slot);
  }
  row.valid = row.primary.valid | row.mirrored;
  row.suspect = row.primary.suspect - row.mirrored;
  row.unreadable = row.primary.unreadable - row.mirrored;
  row.disconnected = row.primary.disconnected - row.mirrored;
}

bool WindowReader::try_replace_block(size_t row_index, uint32_t position) {
  WindowRow& row = rows_[row_index];
  const BitMask failed_slots = row.failed_slots | BitMask::make_single(row.get_slot(layout_, position));
  if (select_slot(row, position, failed_slots) == row.get_slot(layout_, position)) return false;
  if (!row.mirrored.contains(position) && row.primary.valid.contains(position)) {
    row.primary.valid.erase(position);
    row.primary.suspect.insert(position);
  }
  row.failed_slots = failed_slots;
  select_slots(row);
  return true;
}

void WindowReader::refresh_rows() {
  BitMask connected;
  for (uint32_t slot = 0; slot < disks_.size(); ++slot) {
    const SessionId session_id = disks_[slot].session_id;
    if (session_id != kNoSession && session_id == array_.sessions.get_session_id(slot)) connected.insert(slot);
  }
  connected_mirrors_ = connected - layout_.get_all_members();
  const Validity& validity = array_.validity;
  for (const WindowRow& row : rows_) array_.overlay.prefetch_row(row.row);
  for (WindowRow& row : rows_) {
    // The overlay is read before the validity: a block is settled or marked dirty before it leaves the overlay.
    array_.overlay.refresh_snapshot(row);
    const BitMask invalid_members = validity.get_invalid_members(row.row);
    BlockStates& primary = row.primary;
    primary.suspect = {};
    for (const uint32_t member : invalid_members) {
      if (validity.has_mark(member, RowMark::kRepairable, row.row) && row.row < validity.get_cursor(member) &&
          !validity.has_mark(member, RowMark::kDirty, row.row) &&
          !validity.has_mark(member, RowMark::kContradicted, row.row)) {
        primary.suspect.insert(layout_.get_position(row.row, member));
      }
    }
    primary.valid =
        (layout_.get_positions(row.row, layout_.get_all_members() - invalid_members) | row.published) - primary.suspect;
    row.present = row.present & (primary.valid | primary.suspect | row.mirrored);
    primary.unreadable = (primary.unreadable & primary.suspect) - (row.present - row.mirrored);
    primary.disconnected = layout_.get_positions(row.row, layout_.get_all_members() - connected);
    select_slots(row);
  }
}

void WindowReader::add_reads(size_t row_index, BitMask positions) {
  WindowRow& row = rows_[row_index];
  for (const uint32_t position : positions - row.pending) {
    disks_[row.get_slot(layout_, position)].added_reads.push_back(
        {static_cast<uint32_t>(row_index), row.versions[position]});
  }
  row.pending = row.pending | positions;
}

void WindowReader::submit_reads() {
  for (uint32_t slot = 0; slot < disks_.size(); ++slot) {
    queue_requests(slot, std::exchange(disks_[slot].added_reads, {}), kMaxRequestRowCount);
    submit_queued_requests(slot);
  }
}

void WindowReader::queue_requests(uint32_t slot, std::span<const BlockRead> reads, size_t max_block_count) {
  while (!reads.empty()) {
    const std::span<const BlockRead> part = reads.first(std::min(reads.size(), max_block_count));
    disks_[slot].queued_requests.emplace_back(part.begin(), part.end());
    reads = reads.subspan(part.size());
  }
}

void WindowReader::submit_queued_requests(uint32_t slot) {
  DiskReads& reads = disks_[slot];
  while (!is_cancelled_ && !reads.queued_requests.empty() && reads.outstanding_count < kSplitRequestCount) {
    Request request = std::move(reads.queued_requests.front());
    reads.queued_requests.pop_front();
    // A known damaged block would be counted at each split and each retry. A new one is counted in a later split.
    MemberIo io;
    uint64_t next_row = rows_[request.front().row_index].row;
    for (BlockRead& read : request) {
      const uint64_t row = rows_[read.row_index].row;
      if (row > next_row + kMaxReadGap) next_row = row;
      for (; next_row <= row; ++next_row) {
        io.add_range(layout_.get_row_offset(next_row), kBlockSize);
        io.add_block(Block::allocate());
        io.counts_media_error &= !array_.validity.has_mark(slot, RowMark::kRepairable, next_row);
      }
      read.buffer_index = io.blocks.size() - 1;
    }
    ++reads.outstanding_count;
    channels_.submit(slot, reads.session_id, std::move(io),
                     [self = shared_from_this(), slot, session_id = reads.session_id, request = std::move(request)](
                         const Status& status, MemberIo& finished_io) {
                       self->finish_request(slot, session_id, request, status, finished_io);
                     });
  }
}

void WindowReader::finish_request(uint32_t slot, SessionId session_id, const Request& request, const Status& status,
                                  MemberIo& io) {
  if (absl::IsDataLoss(status)) failing_members_.insert(disks_[slot].member);
  if (absl::IsDataLoss(status) && request.size() > 1) {
    queue_requests(slot, request, divide_rounding_up(request.size(), kSplitRequestCount));
  } else {
    for (const BlockRead& read : request) store_block(slot, session_id, read, status, io);
  }
  --disks_[slot].outstanding_count;
  submit_queued_requests(slot);
  if (disks_[slot].outstanding_count == 0) answered_.notify_all();
}

void WindowReader::store_block(uint32_t slot, SessionId session_id, const BlockRead& read, const Status& status,
                               MemberIo& io) {
  WindowRow& row = rows_[read.row_index];
  const uint32_t position = layout_.get_position(row.row, disks_[slot].member);
  row.pending.erase(position);
  // The block has changed while the fence admitted destages.
  if (read.version != row.versions[position] || !row.get_unread_positions().contains(position) ||
      row.get_slot(layout_, position) != slot) {
    return;
  }
  if (status.ok()) {
    row.present.insert(position);
    row.blocks[position] = std::move(io.blocks[read.buffer_index]);
    if (array_.validity.get_defects(slot).contains(row.row) && array_.sessions.get_session_id(slot) == session_id)
      array_.validity.record_read_back({slot, array_.validity.get_generation(slot)}, row.row, /*is_readable=*/true);
    return;
  }
  const bool is_primary = !row.mirrored.contains(position);
  // The repair of a block that is being zeroed would overlap that write (A4).
  if (absl::IsDataLoss(status) && row.valid.contains(position) &&
      array_.get_extent_state(row.row / layout_.get_extent_row_count()) != ExtentState::kFreeing) {
    array_.report_media_error(row.row, slot, read.version, session_id);
    media_error_count_ += is_primary ? 1 : 0;
  }
  if (is_primary && absl::IsDataLoss(status)) {
    row.primary.valid.erase(position);
    row.primary.suspect.insert(position);
    row.primary.unreadable.insert(position);
  } else if (is_primary) {
    row.primary.disconnected.insert(position);
  }
  row.failed_slots.insert(slot);
  select_slots(row);
}

BitMask WindowReader::get_busy_members() const {
  BitMask members;
  for (const DiskReads& disk : disks_) {
    if (disk.outstanding_count != 0) members.insert(disk.member);
  }
  return members;
}

Task<bool> WindowReader::wait_for_members(BitMask members, uint32_t max_busy_count, TimePoint deadline) {
  return answered_.wait_until(
      [this, members, max_busy_count] { return (get_busy_members() & members).get_count() <= max_busy_count; },
      deadline);
}

}  // namespace ecvol
