#include "engine/volume/catalog_recheck.h"

#include "engine/volume/catalog_store.h"

namespace ecvol {
namespace {

uint64_t count_catalog_marks(const Array& array) {
  const Layout& layout = array.context.layout;
  const RowRange rows{0, layout.get_first_volume_extent() * layout.get_extent_row_count()};
  uint64_t mark_count = 0;
  for (const uint32_t member : layout.get_all_members()) {
    for (const RowMark mark : {RowMark::kRepairable, RowMark::kLost})
      mark_count += array.validity.count_marks(member, mark, rows);
  }
  return mark_count;
}

}  // namespace

Task<> end_term_if_catalog_recovers(Array& array, Lane& lane, std::function<bool()> is_damaged) {
  Context& context = array.context;
  uint64_t previous_count = count_catalog_marks(array);
  while (is_damaged()) {
    if (!co_await context.scope.sleep_for(context.timeouts.min_repair_pass_interval)) co_return;
    const uint64_t mark_count = count_catalog_marks(array);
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
