#include "nbd/memory_budget.h"

#include <algorithm>

#include "nbd/export.h"

namespace ecvol::nbd {

bool MemoryBudget::fits_export_limit(const Export& usage, uint64_t byte_count) const {
  return usage.byte_count + byte_count <= max_bytes_per_export_;
}

bool MemoryBudget::fits_guarantee(const Export& usage, uint64_t byte_count) const {
  return usage.byte_count + byte_count <= guaranteed_bytes_per_export_ &&
         total_bytes_ + byte_count <= max_total_bytes_ + max_total_bytes_ / 4;
}

uint64_t MemoryBudget::get_total_limit(const Export& usage) const {
  return max_total_bytes_ +
         (usage.byte_count == 0 ? max_total_bytes_ / 8 / kNbdMaxPayloadSize * kNbdMaxPayloadSize : 0);
}

bool MemoryBudget::try_acquire(const std::string& export_name, uint64_t byte_count) {
  const std::lock_guard lock(mutex_);
  Export& usage = exports_[export_name];
  // While others wait, only the memory that their largest possible request would leave is available.
  const uint64_t needed_bytes = byte_count + (waiting_exports_.empty() ? 0 : kNbdMaxPayloadSize);
  if (!fits_guarantee(usage, byte_count) &&
      (total_bytes_ + needed_bytes > max_total_bytes_ || !fits_export_limit(usage, needed_bytes))) {
    if (usage.byte_count == 0 && usage.waiters.empty()) exports_.erase(export_name);
    return false;
  }
  total_bytes_ += byte_count;
  usage.byte_count += byte_count;
  return true;
}

bool MemoryBudget::acquire_or_wait(Waiter& waiter) {
  const std::lock_guard lock(mutex_);
  if (!waiter.is_granted && !waiter.is_queued) {
    Export& usage = exports_[waiter.export_name];
    waiter.is_queued = true;
    usage.waiters.push_back(&waiter);
    if (waiting_exports_.insert(&usage).second) usage.grant_serial = ++last_serial_;
    grant_waiters();
  }
  return std::exchange(waiter.is_granted, false);
}

void MemoryBudget::cancel_wait(Waiter& waiter) {
  const std::lock_guard lock(mutex_);
  Export& usage = exports_[waiter.export_name];
  if (std::exchange(waiter.is_queued, false)) std::erase(usage.waiters, &waiter);
  if (usage.waiters.empty()) waiting_exports_.erase(&usage);
  remove_usage(waiter.export_name, std::exchange(waiter.is_granted, false) ? waiter.byte_count : 0);
}

void MemoryBudget::release(const std::string& export_name, uint64_t byte_count) {
  const std::lock_guard lock(mutex_);
  remove_usage(export_name, byte_count);
}

bool MemoryBudget::is_delaying_others(const Waiter& read_waiter, const Waiter& write_waiter) {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(waiting_exports_, [&](const Export* usage) {
    const Waiter& first = *usage->waiters.front();
    if (first.export_name != read_waiter.export_name && first.export_name != write_waiter.export_name)
      return fits_export_limit(*usage, first.byte_count);
    return std::ranges::any_of(usage->waiters,
                               [&](const Waiter* waiter) { return waiter != &read_waiter && waiter != &write_waiter; });
  });
}

void MemoryBudget::remove_usage(const std::string& export_name, uint64_t byte_count) {
  Export& usage = exports_.at(export_name);
  total_bytes_ -= byte_count;
  usage.byte_count -= byte_count;
  grant_waiters();
  if (usage.byte_count == 0 && usage.waiters.empty()) exports_.erase(export_name);
}

void MemoryBudget::grant_first_waiter(Export& usage) {
  Waiter& waiter = *usage.waiters.front();
  usage.waiters.pop_front();
  if (usage.waiters.empty()) waiting_exports_.erase(&usage);
  total_bytes_ += waiter.byte_count;
  usage.byte_count += waiter.byte_count;
  usage.grant_serial = ++last_serial_;
  waiter.is_queued = false;
  waiter.is_granted = true;
  waiter.on_granted();
}

void MemoryBudget::grant_waiters() {
  // A request within its guarantee does not wait behind a larger one.
  const auto get_rank = [this](const Export& usage) {
    return std::tuple(!fits_guarantee(usage, usage.waiters.front()->byte_count), usage.byte_count, usage.grant_serial);
  };
  while (true) {
    Export* next = nullptr;
    for (Export* usage : waiting_exports_) {
      if (!fits_export_limit(*usage, usage->waiters.front()->byte_count)) continue;
      if (next == nullptr || get_rank(*usage) < get_rank(*next)) next = usage;
    }
    if (next == nullptr) return;
    const uint64_t byte_count = next->waiters.front()->byte_count;
    if (!fits_guarantee(*next, byte_count) && total_bytes_ + byte_count > get_total_limit(*next)) return;
    grant_first_waiter(*next);
  }
}

}  // namespace ecvol::nbd
