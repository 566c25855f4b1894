#include "engine/rebuild/read_back.h"

#include <algorithm>

namespace ecvol {
namespace {

constexpr size_t kMaxRequestRowCount = 64;

// Whether the disk has got the block's write, or at least the overlay has it.
bool is_rewritten(const Array& array, uint32_t slot, uint64_t row) {
  return array.validity.is_block_valid(slot, row) &&
         array.get_extent_state(row / array.context.layout.get_extent_row_count()) != ExtentState::kFreeing;
}

// Returns false if the session has ended.
Task<bool> read_back_rows(Array& array, Channels& channels, DiskReference disk, SessionId session_id,
                          std::vector<uint64_t> rows) {
  // A write that is only in the overlay may still end the error.
  const bool is_failure_final = rows.size() == 1 && array.overlay.is_row_flushed(rows.front());
  MemberIo io;
  io.counts_media_error = is_failure_final;
  for (const uint64_t row : rows) {
    io.add_range(array.context.layout.get_row_offset(row), kBlockSize);
    io.add_block(Block::allocate());
  }
  const Status status = co_await channels.execute(disk.slot, session_id, std::move(io));
  for (const uint64_t row : rows) {
    if (status.ok() || is_failure_final) {
      array.validity.record_read_back(disk, row, status.ok());
    } else if (rows.size() > 1 && absl::IsDataLoss(status)) {
      if (!co_await read_back_rows(array, channels, disk, session_id, std::vector(1, row))) co_return false;
    }
  }
  co_return status.ok() || absl::IsDataLoss(status);
}

// Ends with the session and then returns false, so blocks whose reads end it (S6) cost one session in each pass.
Task<bool> read_back_list(Array& array, Channels& channels, uint32_t slot, const RowSet& listed_rows) {
  const SessionId session_id = array.sessions.get_session_id(slot);
  const DiskReference disk{slot, array.validity.get_generation(slot)};
  for (RowRange range{0, array.context.layout.get_row_count()}; !array.context.scope.is_stopped();
       co_await yield_execution()) {
    std::vector<uint64_t> rows = listed_rows.list_rows(range, kMaxRequestRowCount);
    if (rows.empty() || session_id == kNoSession) break;
    range.begin = rows.back() + 1;
    std::erase_if(rows, [&](uint64_t row) { return !is_rewritten(array, slot, row); });
    if (!rows.empty() && !co_await read_back_rows(array, channels, disk, session_id, std::move(rows))) co_return false;
  }
  co_return true;
}

}  // namespace

Task<> read_back_repaired_blocks(Array& array, Channels& channels, uint32_t slot) {
  const Timeouts& timeouts = array.context.timeouts;
  const auto get_defects = [&]() -> const DefectList& { return array.validity.get_defects(slot); };
  // An error may end by itself. The interval doubles, so it is no longer than the error has lasted.
  Duration retry_interval = timeouts.min_repair_pass_interval;
  TimePoint retry_time = get_time() + retry_interval;
  while (co_await array.context.scope.sleep_for(timeouts.min_repair_pass_interval / 4) && !get_defects().is_empty()) {
    bool has_session = co_await read_back_list(array, channels, slot, get_defects().unconfirmed_rows);
    if (has_session) {
      if (get_time() < retry_time || get_defects().defective_rows.is_empty()) continue;
      has_session = co_await read_back_list(array, channels, slot, get_defects().defective_rows);
    } else if (!co_await array.context.scope.sleep_for(retry_interval)) {
      break;
    }
    // Only the reads that end a session are too harmful to repeat at a fixed rate.
    retry_interval =
        has_session ? std::min(2 * retry_interval, timeouts.max_repair_retry_interval) : 2 * retry_interval;
    retry_time = get_time() + retry_interval;
  }
}

}  // namespace ecvol
