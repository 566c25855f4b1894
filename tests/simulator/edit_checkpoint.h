// Makes a disk's checkpoint look like that of an earlier release, while no controller runs.
#pragma once

#include "engine/checkpoint/disk_handle.h"
#include "engine/metadata/state_log.h"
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

inline std::vector<uint8_t> read_state_log(SimulatedDisk& disk, const Superblock& superblock) {
  const uint64_t offset = superblock.get_state_log_offset();
  std::vector<uint8_t> log;
  while (log.size() < superblock.checkpoint.state_log_length) {
    const uint8_t* const content = get_content(disk.get_media().get_block((offset + log.size()) / kBlockSize));
    log.insert(log.end(), content, content + kBlockSize);
  }
  log.resize(superblock.checkpoint.state_log_length);
  return log;
}

// Appends the changes that `editor` makes to the disk's state log, which must fit one block.
inline void edit_marks(TestSet& set, SimulatedDisk& disk, const std::function<void(Validity&)>& editor) {
  const Superblock superblock = *read_superblock(disk);
  StateLog log{read_state_log(disk, superblock), superblock.checkpoint.state_log_crc};
  Validity validity(superblock.layout);
  ECVOL_CHECK(validity.decode_state(superblock.checkpoint, log.bytes));
  editor(validity);
  Checkpoint ignored_checkpoint = superblock.checkpoint;
  log.append_bytes(validity.take_changes(ignored_checkpoint));
  ECVOL_CHECK(log.bytes.size() <= kBlockSize);
  const Block block = Block::copy_from(Block::get_zero_block().data());
  std::ranges::copy(log.bytes, block.data());
  disk.get_media().overwrite_block(superblock.get_state_log_offset() / kBlockSize, block);
  edit_checkpoint(set, disk, [&log](Checkpoint& checkpoint) {
    checkpoint.state_log_length = log.bytes.size();
    checkpoint.state_log_crc = log.crc;
  });
}

}  // namespace ecvol::simulator
