// Stores the content of a disk of several TB in a few GiB, if most blocks are periodic or sparse.
//
// A periodic block repeats one 32-bit word and takes about 6 bytes. Reed-Solomon coding is bytewise linear, so the
// parity of periodic blocks is periodic. A sparse block takes 6 bytes for each nonzero word, rounded up to a power of
// two. Any other block is stored whole.
#pragma once

#include <algorithm>
#include <memory>
#include <mutex>

#include "base/buffer.h"
#include "base/status.h"

namespace ecvol {

// The end of a store's file holds zeros, from which long reads are served. Those of thirteen disks are far larger than
// the processor's caches.
constexpr uint64_t get_zero_area_size(uint64_t file_size) {
  return std::min(file_size / 16 / kHugePageSize * kHugePageSize, 64 * kMiB);
}

// Thread-safe. All state is in `memory`, so another process may open the store while no request is running. If the
// process is killed during a write, each block is entirely old or entirely new.
class CompactStore {
 public:
  // `memory` is page-aligned. If its first block is zero, it becomes a disk of `disk_size` zero bytes.
  static Result<std::unique_ptr<CompactStore>> open_store(MutableBytes memory, uint64_t disk_size);

  uint64_t get_disk_size() const;
  // The part of `memory` that has ever been allocated.
  uint64_t get_used_bytes() const;
  void read_bytes(uint64_t offset, MutableBytes buffer) const;
  // Fails with kResourceExhausted if `memory` is full.
  Status write_bytes(uint64_t offset, Bytes data);
  // The offsets of the nonzero blocks in an aligned range, in ascending order.
  std::vector<uint64_t> list_nonzero_blocks(uint64_t offset, uint64_t length) const;
  // An offset up to `end`, such that all bytes from `offset` to it are zero.
  uint64_t find_data(uint64_t offset, uint64_t end) const;

 private:
  struct Header;
  struct Bucket;
  struct Entry;
  using Handle = uint32_t;  // An offset in the memory, in units of the smallest object. 0 is null.

  explicit CompactStore(MutableBytes memory);
  template <typename T>
  T* resolve_handle(Handle handle) const;
  Handle allocate_object(size_t size);
  void free_object(Handle handle, size_t size);
  void create_directory(Bucket& bucket);
  bool try_store_in_chain(Bucket& bucket, uint8_t index, uint32_t word);
  void store_block(uint64_t block_index, const uint8_t* block);
  void expand_entry(Entry entry, uint8_t* zeroed_block) const;
  // Calls `visit(block_index, entry)` for the nonzero blocks from `begin` to before `end`, in any order.
  void visit_entries(uint64_t begin, uint64_t end, const auto& visit) const;
  void load_blocks(uint64_t first_block_index, MutableBytes blocks) const;

  const MutableBytes memory_;
  Header* const header_;
  Bucket* const buckets_;
  mutable std::mutex mutex_;
};

}  // namespace ecvol
