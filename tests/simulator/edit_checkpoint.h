// Makes a disk's checkpoint look like that of an earlier release, while no controller runs.
#pragma once

#include "engine/checkpoint/disk_handle.h"
#include "simulator/test_set.h"

namespace ecvol::simulator {

using CheckpointEditor = std::function<void(Checkpoint&)>;

inline Task<Status> store_edited_checkpoint(Cluster& cluster, std::string address, CheckpointEditor editor) {
  Result<ReservedDisk> reserved =
      co_await reserve_checked_disk(cluster.get_connector(), address, 1s, [](const Superblock&) { return Status{}; });
  if (!reserved.ok()) co_return reserved.status();
  editor(reserved->superblock.checkpoint);
  co_return co_await reserved->disk.write_superblock(reserved->superblock);
}

inline void edit_checkpoint(TestSet& set, SimulatedDisk& disk, const CheckpointEditor& editor) {
  Cluster& cluster = set.get_cluster();
  set.require_ok(set.get_scheduler().run_task(store_edited_checkpoint(cluster, cluster.get_address(disk), editor)));
}

}  // namespace ecvol::simulator
