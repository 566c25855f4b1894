// Loads the cache lines of a batch's lookups in parallel.
#pragma once

#include <array>
#include <cstddef>
#include <span>
#include <utility>

namespace ecvol {

// Without -mprfchw, __builtin_prefetch() requests a shared line, and a later store has to request it again.
inline void prefetch_for_write(const void* address) {
  asm volatile("prefetchw (%0)" : : "r"(address));
}

// A prefetch that misses the TLB stays in the reorder buffer until its page walk has ended, so only prefetches that are
// a few instructions apart overlap. This collects their addresses, and starts them at the latest when it is destroyed.
class PrefetchList {
 public:
  PrefetchList() = default;
  PrefetchList(const PrefetchList&) = delete;
  PrefetchList& operator=(const PrefetchList&) = delete;
  ~PrefetchList() { start_prefetches(); }

  // Both take invalid addresses too.
  void add_address(const void* address) { add_to_queue(reads_, address); }
  void add_written_address(const void* address) { add_to_queue(writes_, address); }
  void start_prefetches() {
    for (const void* address : writes_.take_addresses()) prefetch_for_write(address);
    for (const void* address : reads_.take_addresses()) __builtin_prefetch(address);
  }

 private:
  struct Queue {
    std::span<const void* const> take_addresses() { return {addresses.data(), std::exchange(count, 0)}; }

    std::array<const void*, 64> addresses;
    size_t count = 0;
  };

  void add_to_queue(Queue& queue, const void* address) {
    queue.addresses[queue.count++] = address;
    if (queue.count == queue.addresses.size()) start_prefetches();
  }

  Queue reads_;
  Queue writes_;
};

}  // namespace ecvol
