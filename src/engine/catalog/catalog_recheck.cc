#include "engine/catalog/catalog_recheck.h"

#include "engine/catalog/catalog_store.h"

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

}  // namespace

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
    if (store.get_damage().empty() && is_damaged()) {
      context.emit_event(EventSeverity::kWarning, "catalog_recovered",
                         "the catalog is readable again; term {} ends, so that the next one loads it", context.term);
      context.scope.stop();
    }
  }
}

}  // namespace ecvol
