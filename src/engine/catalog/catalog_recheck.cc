#include "engine/catalog/catalog_recheck.h"

#include "engine/catalog/catalog_store.h"

namespace ecvol {
namespace {

constexpr size_t kMaxQueuedRowCount = 16;  // For each member and mark.

// Has windows read the first marked rows of the catalog again, and returns the number of its marks.
uint64_t queue_marked_rows(Array& array) {
  const Layout& layout = array.context.layout;
  const RowRange rows{0, layout.get_first_volume_extent() * layout.get_extent_row_count()};
  uint64_t mark_count = 0;
  for (const uint32_t member : layout.get_all_members()) {
    for (const RowMark mark : {RowMark::kRepairable, RowMark::kLost}) {
      mark_count += array.validity.count_marks(member, mark, rows);
      for (const uint64_t row : array.validity.list_marks(member, mark, rows, kMaxQueuedRowCount))
        array.verification_queue.add_row(row);
    }
  }
  return mark_count;
}

}  // namespace

Task<> end_term_if_catalog_recovers(Array& array, Lane& lane, std::function<bool()> is_damaged) {
  Context& context = array.context;
  if (!is_damaged()) co_return;
  uint64_t previous_count = queue_marked_rows(array);
  while (co_await context.scope.sleep_for(context.timeouts.min_repair_pass_interval)) {
    if (!is_damaged()) co_return;
    const uint64_t mark_count = queue_marked_rows(array);
    if (mark_count < previous_count) {
      CatalogStore store(array, lane);
      if (!(co_await store.load_blocks(context.get_io_deadline())).ok()) continue;
      if (store.get_damage().empty() && is_damaged()) {
        context.emit_event(EventSeverity::kWarning, "catalog_recovered",
                           "the catalog is readable again; term {} ends, so that the next one loads it", context.term);
        context.scope.stop();
      }
    }
    previous_count = mark_count;
  }
}

}  // namespace ecvol
