#include "engine/catalog/catalog_recheck.h"

#include <algorithm>
#include <set>

#include "engine/array/refused_reads.h"

namespace ecvol {
namespace {

constexpr size_t kMaxQueuedRowCount = 16;  // For each member and mark.

// Has windows read the first marked rows of the catalog again. Returns values that change whenever a member may supply
// another block of the catalog.
std::vector<uint64_t> queue_marked_rows(Array& array) {
  const Layout& layout = array.context.layout;
  const RowRange rows{0, layout.get_first_volume_extent() * layout.get_extent_row_count()};
  std::vector<uint64_t> state;
  for (const uint32_t member : layout.get_all_members()) {
    state.push_back(array.sessions.get_session_id(member));
    state.push_back(std::min(rows.end, array.validity.get_cursor(member)));
    state.push_back(array.validity.count_marks(member, RowMark::kDirty, rows));
    for (const RowMark mark : {RowMark::kRepairable, RowMark::kLost}) {
      state.push_back(array.validity.count_marks(member, mark, rows));
      for (const uint64_t row : array.validity.list_marks(member, mark, rows, kMaxQueuedRowCount))
        array.verification_queue.add_row(row);
    }
  }
  return state;
}

bool has_more_content(const Layout& layout, const CatalogStore& store, const CatalogStore& damaged_store) {
  if (store.get_damage().empty() || (damaged_store.is_header_lost() && !store.is_header_lost())) return true;
  std::set<uint32_t> volume_ids;
  for (const VolumeEntry& entry : damaged_store.list_volumes()) volume_ids.insert(entry.id);
  if (!std::ranges::all_of(store.list_volumes(),
                           [&](const VolumeEntry& entry) { return volume_ids.contains(entry.id); }))
    return true;
  for (uint32_t extent = layout.get_first_volume_extent(); extent < layout.extent_count; ++extent) {
    if (damaged_store.get_extent_owner(extent).volume_id == ExtentOwner::kUnknown &&
        store.get_extent_owner(extent).volume_id != ExtentOwner::kUnknown) {
      return true;
    }
  }
  return false;
}

// Whether a member with marked blocks in `rows` has been without a session at any time since `session_ids`. The errors
// of those blocks may have ended.
bool has_unread_marked_blocks(const Array& array, RowRange rows, std::span<const SessionId> session_ids) {
  for (const uint32_t member : array.context.layout.get_all_members()) {
    const SessionId session_id = array.sessions.get_session_id(member);
    if ((session_id == kNoSession || session_id != session_ids[member]) &&
        array.validity.count_marks(member, RowMark::kRepairable, rows) != 0) {
      return true;
    }
  }
  return false;
}

void end_term(Context& context) {
  context.emit_event(EventSeverity::kWarning, "catalog_recovered",
                     "the catalog is readable again; term {} ends, so that the next one loads it", context.term);
  context.scope.stop();
}

}  // namespace

Task<Status> confirm_catalog_loss(Array& array, Lane& lane, const CatalogStore& damaged_store) {
  Context& context = array.context;
  const Layout& layout = context.layout;
  const uint64_t end_row = layout.get_first_volume_extent() * layout.get_extent_row_count();
  // The rows before the first volume extent are the catalog's. The table has their checksums.
  const std::function<bool(uint64_t)> is_needed = [&](uint64_t row) {
    return row < end_row || (array.checksums.exists() && array.checksums.get_geometry().find_table_row(layout, row));
  };
  RetriedRows retried;
  while (retried.end_row < layout.get_row_count() && !retried.has_absent_member && !context.scope.is_stopped())
    retried = co_await retry_refused_reads(array, lane.get_channels(), retried.end_row, is_needed, kNoDeadline);
  const std::vector<SessionId> session_ids = array.sessions.list_session_ids();
  // The first load has windows read the rows that are in doubt, and those of the table with their entries.
  ECVOL_CO_RETURN_IF_ERROR(co_await CatalogStore(array, lane).load_blocks(get_time()));
  const TimePoint deadline = context.get_io_deadline();
  const VerificationTicket ticket = array.verification_queue.add_row(end_row - 1);
  while (ticket != nullptr && *ticket == VerificationState::kPending) {
    if (get_time() >= deadline || !co_await context.scope.sleep_for(context.options.checkpoint_interval))
      co_return context.make_wait_error("the verification of the catalog's rows");
  }
  CatalogStore store(array, lane);
  ECVOL_CO_RETURN_IF_ERROR(co_await store.load_blocks(get_time()));
  if (has_more_content(layout, store, damaged_store)) {
    end_term(context);
    co_return absl::FailedPreconditionError(
        "lost parts of the catalog are readable again, so nothing was given up; the controller loads the catalog "
        "again");
  }
  if (!store.may_member_decide_doubt() && !retried.has_absent_member &&
      !has_unread_marked_blocks(array, {0, end_row}, session_ids)) {
    co_return Status{};
  }
  co_return absl::FailedPreconditionError(
      "an unreachable member may hold the lost parts of the catalog, so nothing was given up; bring every absent or "
      "offline member back, or replace it with 'ecvol disk replace'");
}

Task<> end_term_if_catalog_recovers(Array& array, Lane& lane, std::function<bool()> is_damaged) {
  Context& context = array.context;
  std::vector<uint64_t> loaded_state;
  // A wrong read and an unreadable block of the checksum table end without any change of the catalog's marks.
  TimePoint retry_time;
  while (is_damaged() && co_await context.scope.sleep_for(context.timeouts.min_repair_pass_interval) && is_damaged()) {
    std::vector<uint64_t> state = queue_marked_rows(array);
    if (state == loaded_state && get_time() < retry_time) continue;
    CatalogStore store(array, lane);
    if (!(co_await store.load_blocks(get_time())).ok()) continue;
    loaded_state = std::move(state);
    retry_time = get_time() + context.timeouts.max_repair_retry_interval;
    if (store.get_damage().empty() && is_damaged()) end_term(context);
  }
}

}  // namespace ecvol
