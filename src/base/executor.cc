#include "base/executor.h"

#include <unistd.h>

#include "base/status.h"

namespace ecvol {
namespace {
thread_local Executor* current_executor = nullptr;
}

Executor& Executor::get_current() {
  ECVOL_CHECK(current_executor != nullptr);
  return *current_executor;
}

void Executor::set_current(Executor* executor) {
  current_executor = executor;
}

void Executor::fill_secret(std::span<uint8_t> secret) {
  ECVOL_CHECK(getentropy(secret.data(), secret.size()) == 0, errno);
}

TimerId TimerQueue::add_timer(TimePoint deadline, Callback callback) {
  if (free_slot_indexes_.empty()) {
    free_slot_indexes_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const TimerId timer{next_serial_++, free_slot_indexes_.back()};
  free_slot_indexes_.pop_back();
  slots_[timer.slot_index].callback = std::move(callback);
  heap_.emplace_back();
  fill_gap(heap_.size() - 1, {deadline, timer});
  return timer;
}

void TimerQueue::remove_timer(TimerId timer) {
  if (timer.slot_index >= slots_.size()) return;
  const size_t heap_index = slots_[timer.slot_index].heap_index;
  if (heap_index < heap_.size() && heap_[heap_index].timer.serial == timer.serial) take_timer(heap_index);
}

Callback TimerQueue::take_timer(size_t heap_index) {
  const size_t slot_index = heap_[heap_index].timer.slot_index;
  const HeapEntry last_entry = heap_.back();
  heap_.pop_back();
  if (heap_index < heap_.size()) fill_gap(heap_index, last_entry);
  free_slot_indexes_.push_back(slot_index);
  return std::move(slots_[slot_index].callback);
}

void TimerQueue::fill_gap(size_t heap_index, HeapEntry entry) {
  const auto store_entry = [&](const HeapEntry& stored_entry) {
    heap_[heap_index] = stored_entry;
    slots_[stored_entry.timer.slot_index].heap_index = heap_index;
  };
  for (; heap_index > 0 && entry.precedes(heap_[(heap_index - 1) / 2]); heap_index = (heap_index - 1) / 2)
    store_entry(heap_[(heap_index - 1) / 2]);
  for (size_t child = 2 * heap_index + 1; child < heap_.size(); heap_index = std::exchange(child, 2 * child + 1)) {
    if (child + 1 < heap_.size() && heap_[child + 1].precedes(heap_[child])) ++child;
    if (entry.precedes(heap_[child])) break;
    store_entry(heap_[child]);
  }
  store_entry(entry);
}

}  // namespace ecvol
