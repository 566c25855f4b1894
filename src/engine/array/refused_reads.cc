#include "engine/array/refused_reads.h"

namespace ecvol {
namespace {

constexpr size_t kMaxListedRowCount = 4096;
constexpr int kMaxSessionCount = 8;  // That one retry waits for.

// Those of `slots` that have such a block, by row.
std::map<uint64_t, BitMask> list_refused_blocks(const Array& array, BitMask slots) {
  const Layout& layout = array.context.layout;
  std::map<uint64_t, BitMask> slots_by_row;
  for (const uint32_t slot : slots) {
    for (const uint64_t offset : array.sessions.get_activity(slot).failed_reads.list_unreadable_blocks()) {
      if (offset >= layout.get_row_offset(0) && offset < layout.get_row_offset(layout.get_row_count()))
        slots_by_row[(offset - layout.get_row_offset(0)) / kBlockSize].insert(slot);
    }
  }
  return slots_by_row;
}

// Adds the marked blocks from `first_row` on of each disk with failed reads, because those may end its session too.
// Returns the row before which the list is complete.
uint64_t add_marked_blocks(const Array& array, BitMask slots, uint64_t first_row,
                           std::map<uint64_t, BitMask>& slots_by_row) {
  uint64_t end_row = array.context.layout.get_row_count();
  for (const uint32_t slot : slots) {
    if (array.sessions.get_activity(slot).failed_reads.is_empty()) continue;
    const std::vector<uint64_t> rows =
        array.validity.list_marks(slot, RowMark::kRepairable, {first_row, end_row}, kMaxListedRowCount);
    for (const uint64_t row : rows) slots_by_row[row].insert(slot);
    if (rows.size() == kMaxListedRowCount) end_row = rows.back() + 1;
  }
  return end_row;
}

// Returns a session that has outlasted the reads which waited for it, or kNoSession. One of those could end the
// session during a retry, which would then count as failed. `stable_id` is the previous result.
Task<SessionId> wait_for_stable_session(Array& array, uint32_t slot, SessionId stable_id) {
  Context& context = array.context;
  const auto get_session_id = [&] { return array.sessions.get_session_id(slot); };
  for (int attempt = 0; attempt < kMaxSessionCount; ++attempt) {
    // A disk whose sessions keep ending reconnects after `max_flapping_delay`.
    const TimePoint deadline = get_time() + context.timeouts.max_flapping_delay + context.options.absence_timeout;
    if (!co_await context.scope.wait_until(
            array.sessions.changed, [&] { return get_session_id() != kNoSession; }, deadline)) {
      break;
    }
    const SessionId session_id = get_session_id();
    if (session_id != stable_id && !co_await context.scope.sleep_for(context.timeouts.redundant_read_timeout)) break;
    if (session_id != kNoSession && session_id == get_session_id()) co_return session_id;
  }
  co_return kNoSession;
}

}  // namespace

void queue_unmarked_refused_rows(Array& array) {
  for (const auto& [row, slots] : list_refused_blocks(array, array.sessions.get_connected_slots())) {
    for (const uint32_t slot : slots) {
      if (array.validity.is_block_valid(slot, row)) array.verification_queue.add_row(row);
    }
  }
}

Task<RetriedRows> retry_refused_reads(Array& array, Channels& channels, uint64_t first_row,
                                      std::function<bool(uint64_t row)> is_selected, TimePoint deadline) {
  Context& context = array.context;
  Sessions& sessions = array.sessions;
  BitMask used_slots;
  for (const uint32_t member : context.layout.get_all_members())
    used_slots = used_slots | array.validity.get_slots(member);
  std::map<uint64_t, BitMask> slots_by_row = list_refused_blocks(array, used_slots);
  RetriedRows result{.end_row = add_marked_blocks(array, used_slots, first_row, slots_by_row)};
  std::vector<SessionId> session_ids(context.layout.get_slot_count(), kNoSession);
  BitMask absent_slots;
  for (const auto& [row, slots] : slots_by_row) {
    if (row < first_row || row >= result.end_row || !is_selected(row)) continue;
    const uint64_t offset = context.layout.get_row_offset(row);
    for (const uint32_t slot : slots - absent_slots) {
      session_ids[slot] = co_await wait_for_stable_session(array, slot, session_ids[slot]);
      if (session_ids[slot] != kNoSession) {
        sessions.get_activity(slot).failed_reads.allow_retry(offset);
        const Block block =
            co_await run_on(channels.get_executor(), read_slot_block(channels, slot, session_ids[slot], offset));
        sessions.get_activity(slot).failed_reads.finish_retry();
        // The read may have ended the session, and only one disk at a time is to lose it.
        session_ids[slot] = co_await wait_for_stable_session(array, slot, session_ids[slot]);
        // A disk that does not return may have failed the read for that reason.
        if (!block && session_ids[slot] != kNoSession) result.failed_slots[row].insert(slot);
      }
      if (session_ids[slot] == kNoSession) absent_slots.insert(slot);
    }
    if (get_time() >= deadline || context.scope.is_stopped()) result.end_row = row + 1;
  }
  result.has_absent_member = !(absent_slots & context.layout.get_all_members()).is_empty();
  co_return result;
}

}  // namespace ecvol
