// Where the checksum table is on the simulated disks.
#pragma once

#include "simulator/cluster.h"

namespace ecvol::simulator {

// The layout of a set that has the extents of a checksum table besides its stripe_area_size.
inline Layout compute_cluster_layout(const ClusterOptions& cluster_options) {
  const FormatOptions& options = cluster_options.format;
  Layout layout = *compute_layout(options, kGiB);
  const uint32_t extent_count = cluster_options.stripe_area_size / kBlockSize / layout.get_extent_row_count();
  layout.extent_count = extent_count;
  while (options.checksum_table &&
         layout.extent_count <
             extent_count +
                 compute_checksum_geometry(layout, *options.checksum_table).get_required_extent_count(layout)) {
    ++layout.extent_count;
  }
  return layout;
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

 private:
  Layout layout_;
  ChecksumGeometry table_;
};

}  // namespace ecvol::simulator
