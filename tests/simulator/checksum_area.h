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

// The disk block at which the table begins in a set that was formatted with one, and otherwise the stripe area's end.
inline uint64_t get_volume_area_end(const Cluster& cluster) {
  const FormatOptions& options = cluster.get_options().format;
  const Layout layout = *compute_layout(options, cluster.get_disk_size());
  const uint64_t extent_count = options.checksum_table
                                    ? place_checksum_table(layout, *options.checksum_table)->extents.front().first
                                    : layout.extent_count;
  return layout.get_row_offset(extent_count * layout.get_extent_row_count()) / kBlockSize;
}

}  // namespace ecvol::simulator
