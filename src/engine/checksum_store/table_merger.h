// Frees the checksum log by passes over the table's regions.
#pragma once

#include "engine/checksum_store/checksum_log.h"
#include "engine/checksum_store/table_writes.h"

namespace ecvol {

// Belongs to the executor of its channels and its log. A region with many changes is merged into its other copy. One
// with few has them logged again, so that a light load does not rewrite the table.
class TableMerger {
 public:
  TableMerger(Array& array, Channels& channels, ChecksumLog& log);
  // The table is loaded.
  Task<> run();
  // The rows that a controller that crashed may have left half written.
  std::vector<uint64_t> list_step_rows() const;
  // Lets the rebuild skip the extents of regions that have never been written.
  void mark_unwritten_extents_free();
  // Lets run() return after the step that is in flight.
  void close();

 private:
  uint64_t get_step_end() const;
  std::vector<uint64_t> list_copy_rows(uint64_t region, uint32_t copy) const;
  void mark_region_allocated(uint64_t region);
  Task<bool> run_step();
  // Returns the new copy's stamp, or nothing if the scope stops.
  Task<std::optional<Stamp>> merge_region(uint64_t region, TableWrites& writes);

  Array& array_;
  const Layout& layout_;
  ChecksumTable& table_;
  const ChecksumGeometry& geometry_;
  Channels& channels_;
  ChecksumLog& log_;
  uint32_t merge_count_ = 0;
  bool is_closed_ = false;
};

}  // namespace ecvol
