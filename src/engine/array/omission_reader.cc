#include "engine/array/omission_reader.h"

#include <algorithm>

#include "engine/array/array.h"

namespace ecvol {
namespace {
constexpr size_t kMaxRequestRowCount = 64;
}  // namespace

bool OmissionReader::is_row_exposed(uint64_t row) const {
  const Layout& layout = array_.context.layout;
  // A held write of the checksum table would stop the log. A row with known damage holds its write already.
  return array_.sessions.out_of_sync_members.load().contains(slot_) &&
         array_.validity.has_last_spare_block(slot_, row, array_.sessions.get_connected_slots()) &&
         !(array_.checksums.exists() && array_.checksums.get_geometry().find_table_row(layout, row)) &&
         !array_.validity.is_needed_by_damaged_row(slot_, row);
}

// If `slots` supply fewer than k blocks, the read waits for the members that are in sync. An earlier read of the row
// may have ended their session (S6).
bool OmissionReader::can_read_row(uint64_t row, BitMask slots) const {
  const Layout& layout = array_.context.layout;
  const BitMask readable_members = array_.validity.get_readable_members(row, slots);
  const BitMask in_sync_members = layout.get_all_members() - array_.sessions.out_of_sync_members.load();
  return readable_members.get_count() >= layout.data_count ||
         readable_members.contains_all(array_.validity.get_readable_members(row, in_sync_members));
}

bool OmissionReader::can_start_reads() const {
  return !is_reading_ && array_.validity.is_presumed_alive(slot_);
}

void OmissionReader::start_reads(std::vector<uint64_t> rows) {
  if (rows.empty()) return;
  // The sessions are read before the validity: a disk that is replaced is invalid before its session starts.
  std::vector<SessionId> session_ids = array_.sessions.list_session_ids();
  const BitMask slots = array_.sessions.get_connected_slots() - BitMask::make_single(slot_);
  std::erase_if(rows, [&](uint64_t row) { return !can_read_row(row, slots); });
  if (rows.empty()) return;
  is_reading_ = true;
  absl::erase_if(read_rows_, [this](uint64_t row) { return !array_.validity.is_block_valid(slot_, row); });
  std::ranges::sort(rows);
  rows.erase(std::unique(rows.begin(), rows.end()), rows.end());
  array_.context.scope.get_tasks().spawn(read_rows(std::move(rows), std::move(session_ids), slots));
}

Task<> OmissionReader::read_rows(std::vector<uint64_t> rows, std::vector<SessionId> session_ids, BitMask slots) {
  std::vector<std::vector<uint64_t>> rows_by_slot(session_ids.size());
  for (const uint64_t row : rows) {
    for (const uint32_t member : array_.context.layout.get_all_members()) {
      if (const std::optional<uint32_t> slot = array_.validity.select_slot(member, row, slots))
        rows_by_slot[*slot].push_back(row);
    }
  }
  TaskGroup reads;
  for (const uint32_t slot : slots) {
    for (std::span<const uint64_t> remaining = rows_by_slot[slot]; !remaining.empty();) {
      const size_t count = std::min(remaining.size(), kMaxRequestRowCount);
      reads.spawn(read_blocks(slot, session_ids[slot], remaining.first(count)));
      remaining = remaining.subspan(count);
    }
  }
  co_await reads.join();
  for (const uint64_t row : rows) {
    if (!interrupted_rows_.contains(row)) read_rows_.insert(row);
  }
  interrupted_rows_.clear();
  is_reading_ = false;
  finished_.notify_all();
}

Task<> OmissionReader::read_blocks(uint32_t slot, SessionId session_id, std::span<const uint64_t> rows) {
  const Layout& layout = array_.context.layout;
  const DiskReference disk{slot, array_.validity.get_generation(slot)};
  const uint32_t version =
      array_.overlay.get_version(rows.front(), layout.get_position(rows.front(), array_.validity.get_member(slot)));
  MemberIo io;
  io.counts_media_error = rows.size() == 1;
  for (const uint64_t row : rows) {
    io.add_range(layout.get_row_offset(row), kBlockSize);
    io.add_block(Block::allocate());
  }
  const Status status = co_await channels_.execute(slot, session_id, std::move(io));
  if (status.ok()) co_return;
  if (!absl::IsDataLoss(status)) {
    interrupted_rows_.insert(rows.begin(), rows.end());
    co_return;
  }
  if (rows.size() > 1) {
    co_await read_blocks(slot, session_id, rows.first(rows.size() / 2));
    co_await read_blocks(slot, session_id, rows.subspan(rows.size() / 2));
    co_return;
  }
  // A block in the overlay gets no mark. Its read-back shows whether the write has ended the error.
  array_.validity.add_defect(disk, rows.front());
  if (array_.get_extent_state(rows.front() / layout.get_extent_row_count()) != ExtentState::kFreeing)
    array_.report_media_error(rows.front(), slot, version, session_id);
  array_.damage_marked.notify_all();
}

}  // namespace ecvol
