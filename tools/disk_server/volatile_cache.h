// A write cache that is lost with the process, as a drive's cache is in a power cut.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <mutex>
#include <random>

#include "tools/disk_server/backing_file.h"

namespace ecvol {

// Thread-safe. An unflushed write is kept in memory, where reads find it, while at random all, none or some of its
// 512-byte sectors also go to the file.
class VolatileCache {
 public:
  // The indexes of the blocks that one connection has written since its last flush.
  using BlockSet = absl::flat_hash_set<uint64_t>;

  explicit VolatileCache(const BackingFile& file) : file_(file) {}

  Status read_bytes(uint64_t offset, MutableBytes buffer);
  Status write_bytes(uint64_t offset, Bytes data, bool force_unit_access, BlockSet& unflushed_blocks);
  // The first call with a reservation's `generation` adds every cached block to `unflushed_blocks`.
  void adopt_earlier_blocks(uint64_t generation, BlockSet& unflushed_blocks);
  // These write cached blocks to the file and drop them.
  Status write_back_blocks(BlockSet& blocks);
  Status write_back_range(uint64_t offset, uint64_t length);

 private:
  using BlockMap = absl::btree_map<uint64_t, Block>;

  Status cache_bytes(uint64_t offset, Bytes data, BlockSet& unflushed_blocks);
  Status write_random_sectors(uint64_t offset, Bytes data);
  Status write_back_block(BlockMap::iterator entry);
  Status write_back_range_locked(uint64_t offset, uint64_t length);

  const BackingFile& file_;
  std::mutex mutex_;
  BlockMap blocks_;  // By block index.
  uint64_t generation_ = 0;
  std::mt19937_64 random_generator_{std::random_device()()};
};

}  // namespace ecvol
