// The rows that readers cannot complete, and that a window is to verify with their suspect blocks.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <utility>

#include "base/notifier.h"

namespace ecvol {

enum class VerificationState : uint8_t {
  kPending,
  kSkipped,   // Another window held the row, and may have read it before it was queued.
  kFinished,  // By a window that started after the row was queued.
};
using VerificationTicket = std::shared_ptr<std::atomic<VerificationState>>;

// Thread-safe.
class VerificationQueue {
 public:
  using Tickets = std::map<uint64_t, VerificationTicket>;  // By row.

  explicit VerificationQueue(Notifier& row_added) : row_added_(row_added) {}

  // Returns null if the queue is full.
  VerificationTicket add_row(uint64_t row) {
    const std::lock_guard lock(mutex_);
    if (const auto entry = tickets_.find(row); entry != tickets_.end()) return entry->second;
    if (tickets_.size() == kMaxRowCount) return nullptr;
    row_added_.notify_all();
    return tickets_[row] = std::make_shared<std::atomic<VerificationState>>(VerificationState::kPending);
  }
  bool has_rows() const {
    const std::lock_guard lock(mutex_);
    return !tickets_.empty();
  }
  Tickets take_rows() {
    const std::lock_guard lock(mutex_);
    return std::exchange(tickets_, {});
  }

 private:
  static constexpr size_t kMaxRowCount = 65536;

  Notifier& row_added_;
  mutable std::mutex mutex_;
  Tickets tickets_;
};

}  // namespace ecvol
