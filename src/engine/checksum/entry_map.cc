#include "engine/checksum/entry_map.h"

#include <algorithm>
#include <utility>

namespace ecvol {
namespace {
constexpr size_t kMinEntrySlotCount = 8;
}  // namespace

EntryMap::Slot& EntryMap::find_slot(std::span<Slot> slots, uint32_t index) {
  size_t position = hash_index(index, slots.size());
  while (slots[position].index != index && slots[position].index != kNoIndex)
    position = position + 1 == slots.size() ? 0 : position + 1;
  return slots[position];
}

std::optional<uint32_t> EntryMap::find_entry(uint32_t index) const {
  if (size_ == 0) return std::nullopt;
  const Slot& slot = find_slot(get_slots(), index);
  return slot.index == index ? std::optional(slot.entry) : std::nullopt;
}

void EntryMap::set_entry(uint32_t index, uint32_t entry) {
  if (size_ >= get_slots().size() * 3 / 4) grow_slots();
  Slot& slot = find_slot(get_slots(), index);
  if (slot.index != index) ++size_;
  slot = {index, entry};
}

void EntryMap::erase_entry(uint32_t index) {
  if (!find_entry(index)) return;
  const std::span<Slot> slots = get_slots();
  Slot* slot = &find_slot(slots, index);
  *slot = {};
  --size_;
  // The search for a later slot of the same run may now end early, so those are inserted again.
  while (true) {
    slot = slot == &slots.back() ? slots.data() : slot + 1;
    if (slot->index == kNoIndex) return;
    const Slot content = std::exchange(*slot, {});
    find_slot(slots, content.index) = content;
  }
}

void EntryMap::set_slots(std::span<Slot> slots) {
  slots_.store(slots.data(), std::memory_order_relaxed);
  slot_count_.store(slots.size(), std::memory_order_relaxed);
}

void EntryMap::swap_content(EntryMap& other) {
  const std::span<Slot> slots = get_slots();
  set_slots(other.get_slots());
  other.set_slots(slots);
  std::swap(size_, other.size_);
}

void EntryMap::grow_slots() {
  const size_t slot_count = std::max(kMinEntrySlotCount, get_slots().size() * 3 / 2);
  const std::span slots(new Slot[slot_count], slot_count);
  for (const Slot& slot : list_slots()) find_slot(slots, slot.index) = slot;
  delete[] get_slots().data();
  set_slots(slots);
}

}  // namespace ecvol
