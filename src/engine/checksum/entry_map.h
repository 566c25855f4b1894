// A hash table from an entry's index to its value.
#pragma once

#include <atomic>
#include <bit>
#include <cstdint>
#include <optional>
#include <ranges>
#include <span>

#include "base/mix_bits.h"
#include "base/prefetch_list.h"

namespace ecvol {

// The real size has a million of these, so each lookup misses the processor's cache. It uses linear probing, which
// needs one cache line where absl::flat_hash_map needs two, and it can be prefetched without its owner's lock.
class EntryMap {
 public:
  struct Slot {
    uint32_t index = kNoIndex;
    uint32_t entry = 0;
  };

  EntryMap() = default;
  EntryMap(EntryMap&& other) noexcept { swap_content(other); }
  EntryMap& operator=(EntryMap other) noexcept {
    swap_content(other);
    return *this;
  }
  ~EntryMap() { delete[] get_slots().data(); }

  // Any thread, even during a change.
  void prefetch_index(uint32_t index, PrefetchList& prefetches) const {
    const std::span<Slot> slots = get_slots();
    const uintptr_t address = std::bit_cast<uintptr_t>(slots.data()) + sizeof(Slot) * hash_index(index, slots.size());
    if (!slots.empty()) prefetches.add_address(std::bit_cast<const void*>(address));
  }
  size_t get_size() const { return size_; }
  std::optional<uint32_t> find_entry(uint32_t index) const;
  // In an arbitrary order.
  auto list_slots() const {
    return std::span<const Slot>(get_slots()) | std::views::filter([](Slot slot) { return slot.index != kNoIndex; });
  }

  // `index` is below UINT32_MAX.
  void set_entry(uint32_t index, uint32_t entry);
  void erase_entry(uint32_t index);

 private:
  static constexpr uint32_t kNoIndex = UINT32_MAX;

  // It differs for each `slot_count`, or a copy in the order of the slots would fill one end of a smaller table.
  static size_t hash_index(uint32_t index, uint64_t slot_count) {
    return (mix_bits(slot_count << 32 | index) >> 32) * slot_count >> 32;
  }
  // The slot with `index`, or the empty one at which its search ends. `slots` has an empty one.
  static Slot& find_slot(std::span<Slot> slots, uint32_t index);
  std::span<Slot> get_slots() const {
    return {slots_.load(std::memory_order_relaxed), slot_count_.load(std::memory_order_relaxed)};
  }
  void set_slots(std::span<Slot> slots);
  void swap_content(EntryMap& other);
  void grow_slots();

  std::atomic<Slot*> slots_ = nullptr;
  std::atomic<uint32_t> slot_count_ = 0;
  uint32_t size_ = 0;
};

}  // namespace ecvol
