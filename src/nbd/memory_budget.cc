#include "nbd/memory_budget.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "nbd/export.h"

namespace ecvol::nbd {

bool MemoryBudget::try_acquire(const std::string& export_name, uint64_t byte_count) {
  const std::lock_guard lock(mutex_);
  // While others wait, only the memory that their largest possible request would leave is available.
  const uint64_t needed_bytes = byte_count + (waiters_.empty() ? 0 : kNbdMaxPayloadSize);
  if (total_bytes_ + needed_bytes > max_total_bytes_ ||
      get_export_bytes(export_name) + needed_bytes > max_bytes_per_export_) {
    return false;
  }
  add_usage(export_name, byte_count);
  return true;
}

bool MemoryBudget::acquire_or_wait(Waiter& waiter) {
  const std::lock_guard lock(mutex_);
  if (!waiter.is_granted && std::ranges::find(waiters_, &waiter) == waiters_.end()) {
    waiters_.push_back(&waiter);
    grant_waiters();
  }
  return std::exchange(waiter.is_granted, false);
}

void MemoryBudget::cancel_wait(Waiter& waiter) {
  const std::lock_guard lock(mutex_);
  waiters_.remove(&waiter);
  if (std::exchange(waiter.is_granted, false)) remove_usage(waiter.export_name, waiter.byte_count);
  grant_waiters();
}

void MemoryBudget::release(const std::string& export_name, uint64_t byte_count) {
  const std::lock_guard lock(mutex_);
  remove_usage(export_name, byte_count);
  grant_waiters();
}

uint64_t MemoryBudget::get_export_bytes(const std::string& export_name) const {
  const auto entry = export_bytes_.find(export_name);
  return entry == export_bytes_.end() ? 0 : entry->second;
}

void MemoryBudget::add_usage(const std::string& export_name, uint64_t byte_count) {
  total_bytes_ += byte_count;
  export_bytes_[export_name] += byte_count;
}

void MemoryBudget::remove_usage(const std::string& export_name, uint64_t byte_count) {
  total_bytes_ -= byte_count;
  const auto entry = export_bytes_.find(export_name);
  entry->second -= byte_count;
  if (entry->second == 0) export_bytes_.erase(entry);
}

void MemoryBudget::grant_waiters() {
  absl::flat_hash_set<std::string_view> full_exports;
  for (auto position = waiters_.begin(); position != waiters_.end();) {
    Waiter& waiter = **position;
    if (full_exports.contains(waiter.export_name) ||
        get_export_bytes(waiter.export_name) + waiter.byte_count > max_bytes_per_export_) {
      full_exports.insert(waiter.export_name);
      ++position;
      continue;
    }
    if (total_bytes_ + waiter.byte_count > max_total_bytes_) return;
    add_usage(waiter.export_name, waiter.byte_count);
    waiter.is_granted = true;
    position = waiters_.erase(position);
    waiter.on_granted();
  }
}

}  // namespace ecvol::nbd
