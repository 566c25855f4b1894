#include "engine/array/refused_reads.h"

#include <map>

namespace ecvol {
namespace {

// The connected slots that have such a block, by row.
std::map<uint64_t, BitMask> list_refused_blocks(const Array& array) {
  const Layout& layout = array.context.layout;
  std::map<uint64_t, BitMask> slots_by_row;
  for (const uint32_t slot : array.sessions.get_connected_slots()) {
    for (const uint64_t offset : array.sessions.get_activity(slot).failed_reads.list_unreadable_blocks()) {
      if (offset >= layout.get_row_offset(0) && offset < layout.get_row_offset(layout.get_row_count()))
        slots_by_row[(offset - layout.get_row_offset(0)) / kBlockSize].insert(slot);
    }
  }
  return slots_by_row;
}

}  // namespace

void queue_unmarked_refused_rows(Array& array) {
  for (const auto& [row, slots] : list_refused_blocks(array)) {
    for (const uint32_t slot : slots) {
      if (array.validity.is_block_valid(slot, row)) array.verification_queue.add_row(row);
    }
  }
}

Task<uint64_t> retry_refused_reads(Array& array, Channels& channels, uint64_t first_row,
                                   std::function<bool(uint64_t row)> is_selected, TimePoint deadline) {
  Context& context = array.context;
  Sessions& sessions = array.sessions;
  const std::map<uint64_t, BitMask> slots_by_row = list_refused_blocks(array);
  for (const auto& [row, slots] : slots_by_row) {
    if (row < first_row || !is_selected(row)) continue;
    const uint64_t offset = context.layout.get_row_offset(row);
    for (const uint32_t slot : slots) {
      sessions.get_activity(slot).failed_reads.allow_retry(offset);
      co_await run_on(channels.get_executor(), read_slot_block(channels, slot, sessions.get_session_id(slot), offset));
      sessions.get_activity(slot).failed_reads.finish_retry();
      // The read may have ended the session, and only one disk at a time is to lose it.
      co_await context.scope.wait_until(
          sessions.changed, [&sessions, slot] { return sessions.get_session_id(slot) != kNoSession; },
          get_time() + context.options.absence_timeout);
    }
    if (get_time() >= deadline || context.scope.is_stopped()) co_return row + 1;
  }
  co_return context.layout.get_row_count();
}

}  // namespace ecvol
