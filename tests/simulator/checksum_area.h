// Where the checksum table is on the simulated disks, and how its log is stored.
#pragma once

#include "simulator/cluster.h"

namespace ecvol::simulator {

// The layout of a set that has the extents of a checksum table besides its stripe_area_size.
inline Layout compute_cluster_layout(const ClusterOptions& cluster_options) {
  const FormatOptions& options = cluster_options.format;
  Layout layout = *compute_layout(options, kGiB);
  const uint32_t extent_count = cluster_options.stripe_area_size / kBlockSize / layout.get_extent_row_count();
  layout.extent_count = extent_count;
  const auto count_table_extents = [&] {
    const ChecksumGeometry geometry = compute_checksum_geometry(layout, *options.checksum_table);
    return geometry.get_required_extent_count(layout) +
           (options.checksum_table->has_replica_extents ? geometry.get_required_replica_extent_count(layout) : 0);
  };
  while (options.checksum_table && layout.extent_count < extent_count + count_table_extents()) ++layout.extent_count;
  return layout;
}

// Every row of the checksum log is then stored like a full one, which p + 1 losses make undecodable.
inline ClusterOptions disable_log_replication(ClusterOptions options) {
  options.engine.replicates_log_rows = false;
  return options;
}

// The array rows of the log, the newest first.
inline std::vector<uint64_t> list_log_rows(const Superblock& superblock) {
  const ChecksumRecord& record = superblock.checkpoint.checksums;
  std::vector<uint64_t> rows;
  for (uint64_t sequence = record.log_head; sequence-- > record.log_tail;)
    rows.push_back(record.geometry.get_array_row(superblock.layout, sequence % record.geometry.log_row_count));
  return rows;
}

// The array rows of one row of the log, and of all replica rows that it can have.
inline std::vector<uint64_t> list_sequence_rows(const Layout& layout, const ChecksumGeometry& geometry,
                                                uint64_t sequence) {
  std::vector<uint64_t> rows = {geometry.get_log_row(layout, sequence)};
  for (uint32_t index = 0; geometry.has_replica_rows(sequence) && index < get_max_replica_count(layout); ++index)
    rows.push_back(geometry.get_replica_row(layout, sequence, index));
  return rows;
}

// The disk blocks of the stripe area, without those of a checksum table that the set was formatted with.
class VolumeArea {
 public:
  explicit VolumeArea(const Cluster& cluster)
      : layout_(*compute_layout(cluster.get_options().format, cluster.get_disk_size())),
        table_(*place_checksum_table(layout_, cluster.get_options().format)) {}
  bool contains(uint64_t block) const {
    const uint64_t row = block - layout_.get_row_offset(0) / kBlockSize;
    return row < layout_.get_row_count() && !table_.find_table_row(layout_, row);
  }
  RowRange get_table_rows() const {
    const ExtentRun run = table_.extents.at(0);
    return {run.first * layout_.get_extent_row_count(), run.get_end() * layout_.get_extent_row_count()};
  }
  // Without the rows of the catalog.
  RowRange get_volume_rows() const {
    const RowRange table_rows = get_table_rows();
    RowRange rows{table_rows.end, layout_.get_row_count()};
    if (rows.get_count() == 0)
      rows = {layout_.get_first_volume_extent() * layout_.get_extent_row_count(), table_rows.begin};
    for (const ExtentRun run : table_.replica_extents) rows.end = run.first * layout_.get_extent_row_count();
    return rows;
  }
  // The disk blocks of the table without its log.
  uint64_t get_first_region_block() const {
    return layout_.get_row_offset(get_table_rows().begin + table_.log_row_count) / kBlockSize;
  }
  uint64_t get_region_block_count() const { return get_table_rows().get_count() - table_.log_row_count; }
  bool is_region_block(uint64_t block) const { return block - get_first_region_block() < get_region_block_count(); }

 private:
  Layout layout_;
  ChecksumGeometry table_;
};

}  // namespace ecvol::simulator
