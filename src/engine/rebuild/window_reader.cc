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
      members_(layout_.get_member_count()) {
  for (size_t index = 0; index < rows.size(); ++index) rows_[index].row = rows[index];
  for (const uint32_t member : layout_.get_all_members())
    members_[member].session_id = array_.sessions.get_session_id(member);
}

void WindowReader::refresh_rows() {
  BitMask disconnected;
  for (const uint32_t member : layout_.get_all_members()) {
    const SessionId session_id = members_[member].session_id;
    if (session_id == kNoSession || session_id != array_.sessions.get_session_id(member)) disconnected.insert(member);
  }
  const Validity& validity = array_.validity;
  for (const WindowRow& row : rows_) array_.overlay.prefetch_row(row.row);
  for (WindowRow& row : rows_) {
    // The overlay is read before the validity: a block is settled or marked dirty before it leaves the overlay.
    array_.overlay.refresh_snapshot(row);
    const BitMask invalid_members = validity.get_invalid_members(row.row);
    row.suspect = {};
    for (const uint32_t member : invalid_members) {
      if (validity.has_mark(member, RowMark::kRepairable, row.row) && row.row < validity.get_cursor(member) &&
          !validity.has_mark(member, RowMark::kDirty, row.row) &&
          !validity.has_mark(member, RowMark::kContradicted, row.row)) {
        row.suspect.insert(layout_.get_position(row.row, member));
      }
    }
    row.valid =
        (layout_.get_positions(row.row, layout_.get_all_members() - invalid_members) | row.published) - row.suspect;
    row.present = row.present & (row.valid | row.suspect);
    row.unreadable = (row.unreadable & row.suspect) - row.present;
    row.disconnected = layout_.get_positions(row.row, disconnected);
  }
}

void WindowReader::add_reads(size_t row_index, BitMask positions) {
  WindowRow& row = rows_[row_index];
  for (const uint32_t position : positions - row.pending) {
    members_[layout_.get_member(row.row, position)].added_reads.push_back(
        {static_cast<uint32_t>(row_index), row.versions[position]});
  }
  row.pending = row.pending | positions;
}

void WindowReader::submit_reads() {
  for (const uint32_t member : layout_.get_all_members()) {
    queue_requests(member, std::exchange(members_[member].added_reads, {}), kMaxRequestRowCount);
    submit_queued_requests(member);
  }
}

void WindowReader::queue_requests(uint32_t member, std::span<const BlockRead> reads, size_t max_block_count) {
  while (!reads.empty()) {
    const std::span<const BlockRead> part = reads.first(std::min(reads.size(), max_block_count));
    members_[member].queued_requests.emplace_back(part.begin(), part.end());
    reads = reads.subspan(part.size());
  }
}

void WindowReader::submit_queued_requests(uint32_t member) {
  MemberReads& reads = members_[member];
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
        io.counts_media_error &= !array_.validity.has_mark(member, RowMark::kRepairable, next_row);
      }
      read.buffer_index = io.blocks.size() - 1;
    }
    ++reads.outstanding_count;
    channels_.submit(member, reads.session_id, std::move(io),
                     [self = shared_from_this(), member, session_id = reads.session_id, request = std::move(request)](
                         const Status& status, MemberIo& finished_io) {
                       self->finish_request(member, session_id, request, status, finished_io);
                     });
  }
}

void WindowReader::finish_request(uint32_t member, SessionId session_id, const Request& request, const Status& status,
                                  MemberIo& io) {
  if (absl::IsDataLoss(status)) failing_members_.insert(member);
  if (absl::IsDataLoss(status) && request.size() > 1) {
    queue_requests(member, request, divide_rounding_up(request.size(), kSplitRequestCount));
  } else {
    for (const BlockRead& read : request) {
      WindowRow& row = rows_[read.row_index];
      const uint32_t position = layout_.get_position(row.row, member);
      row.pending.erase(position);
      // The block has changed while the fence admitted destages.
      if (read.version != row.versions[position] || !row.get_unread_positions().contains(position)) continue;
      if (status.ok()) {
        row.present.insert(position);
        row.blocks[position] = std::move(io.blocks[read.buffer_index]);
      } else if (absl::IsDataLoss(status)) {
        // The repair of a block that is being zeroed would overlap that write (A4).
        const bool is_freeing =
            array_.get_extent_state(row.row / layout_.get_extent_row_count()) == ExtentState::kFreeing;
        if (row.valid.contains(position) && !is_freeing) {
          array_.report_media_error(row.row, member, read.version, session_id);
          ++media_error_count_;
        }
        row.valid.erase(position);
        row.suspect.insert(position);
        row.unreadable.insert(position);
      } else {
        row.disconnected.insert(position);
      }
    }
  }
  --members_[member].outstanding_count;
  submit_queued_requests(member);
  if (members_[member].outstanding_count == 0) answered_.notify_all();
}

BitMask WindowReader::get_busy_members() const {
  BitMask members;
  for (const uint32_t member : layout_.get_all_members()) {
    if (members_[member].outstanding_count != 0) members.insert(member);
  }
  return members;
}

Task<bool> WindowReader::wait_for_members(BitMask members, uint32_t max_busy_count, TimePoint deadline) {
  return answered_.wait_until(
      [this, members, max_busy_count] { return (get_busy_members() & members).get_count() <= max_busy_count; },
      deadline);
}

}  // namespace ecvol
