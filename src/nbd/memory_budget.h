// Payload memory that the connections of one server share.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <mutex>
#include <string>

#include "base/executor.h"

namespace ecvol::nbd {

// Thread-safe. Limits the total, and the share of each export name. Waiters are served in order, except that one whose
// export is at its limit does not delay other exports.
class MemoryBudget {
 public:
  struct Waiter {
    std::string export_name;
    uint64_t byte_count = 0;
    Callback on_granted;  // Called with the budget locked.
    bool is_granted = false;
  };

  MemoryBudget(uint64_t max_total_bytes, uint64_t max_bytes_per_export)
      : max_total_bytes_(max_total_bytes), max_bytes_per_export_(max_bytes_per_export) {}

  bool try_acquire(const std::string& export_name, uint64_t byte_count);
  // Acquires waiter.byte_count, or queues `waiter` and returns false. Repeat the call after on_granted.
  bool acquire_or_wait(Waiter& waiter);
  // Dequeues `waiter`, or releases the bytes that it was granted and has not collected.
  void cancel_wait(Waiter& waiter);
  void release(const std::string& export_name, uint64_t byte_count);

 private:
  uint64_t get_export_bytes(const std::string& export_name) const;
  void add_usage(const std::string& export_name, uint64_t byte_count);
  void remove_usage(const std::string& export_name, uint64_t byte_count);
  void grant_waiters();

  const uint64_t max_total_bytes_;
  const uint64_t max_bytes_per_export_;
  std::mutex mutex_;
  uint64_t total_bytes_ = 0;
  absl::flat_hash_map<std::string, uint64_t> export_bytes_;
  std::list<Waiter*> waiters_;
};

}  // namespace ecvol::nbd
