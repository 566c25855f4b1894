// Faults in block memory for a growing cache, so that no request waits for the kernel to clear pages.
#pragma once

#include <atomic>
#include <cstdint>

namespace ecvol {

// Thread-safe. The memory joins the pool of Block, where it stays when a cache is destroyed.
class PoolReserve {
 public:
  // Whether a cache that holds `used_bytes` can take another block from memory that is faulted in.
  bool request_block(uint64_t used_bytes);
  // Faults in one step of memory, unless the reserve is a step ahead of the requests. One thread calls it periodically.
  void grow_if_requested();

 private:
  std::atomic<uint64_t> requested_bytes_ = 0;
  std::atomic<uint64_t> reserved_bytes_ = 0;
};

}  // namespace ecvol
