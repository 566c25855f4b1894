// Payload memory that the connections of one server share.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <deque>
#include <mutex>
#include <string>

#include "base/executor.h"

namespace ecvol::nbd {

// Thread-safe. Limits the total, and the share of each export name. The export that holds the least is served first,
// and the waiters of one export are served in order. So that slow clients cannot stall a light export, the total may be
// exceeded by a quarter for an export's guarantee, and for its only request by the largest requests that fit an eighth.
class MemoryBudget {
 public:
  struct Waiter {
    std::string export_name;
    uint64_t byte_count = 0;
    Callback on_granted;  // Called with the budget locked.
    bool is_queued = false;
    bool is_granted = false;
  };

  MemoryBudget(uint64_t max_total_bytes, uint64_t max_bytes_per_export, uint64_t guaranteed_bytes_per_export)
      : max_total_bytes_(max_total_bytes),
        max_bytes_per_export_(max_bytes_per_export),
        guaranteed_bytes_per_export_(guaranteed_bytes_per_export) {}

  bool try_acquire(const std::string& export_name, uint64_t byte_count);
  // Acquires waiter.byte_count, or queues `waiter` and returns false. Repeat the call after on_granted.
  bool acquire_or_wait(Waiter& waiter);
  // Dequeues `waiter`, or releases the bytes that it was granted and has not collected.
  void cancel_wait(Waiter& waiter);
  void release(const std::string& export_name, uint64_t byte_count);
  // Whether another connection waits for memory that a release by the one with these two waiters would free.
  bool is_delaying_others(const Waiter& read_waiter, const Waiter& write_waiter);

 private:
  struct Export {
    uint64_t byte_count = 0;
    std::deque<Waiter*> waiters;
    uint64_t grant_serial = 0;  // Breaks ties: the serial of its last grant, or of its first wait.
  };

  bool fits_export_limit(const Export& usage, uint64_t byte_count) const;
  bool fits_guarantee(const Export& usage, uint64_t byte_count) const;
  uint64_t get_total_limit(const Export& usage) const;
  void remove_usage(const std::string& export_name, uint64_t byte_count);
  void grant_first_waiter(Export& usage);
  void grant_waiters();

  const uint64_t max_total_bytes_;
  const uint64_t max_bytes_per_export_;
  const uint64_t guaranteed_bytes_per_export_;
  std::mutex mutex_;
  uint64_t total_bytes_ = 0;
  uint64_t last_serial_ = 0;
  absl::node_hash_map<std::string, Export> exports_;  // Those that hold memory or wait for it.
  absl::flat_hash_set<Export*> waiting_exports_;
};

}  // namespace ecvol::nbd
