#include "array/held_writes.h"

#include <algorithm>

namespace ecvol {

HeldWrites::Handle HeldWrites::hold_parts(Parts parts) {
  const std::lock_guard lock(mutex_);
  return batches_.insert(batches_.end(), std::move(parts));
}

HeldWrites::Parts HeldWrites::release_parts(Handle handle) {
  const std::lock_guard lock(mutex_);
  Parts parts = std::move(*handle);
  batches_.erase(handle);
  return parts;
}

std::vector<uint64_t> HeldWrites::extract_held_rows(uint32_t member, std::vector<uint64_t>& sorted_rows) const {
  std::vector<uint64_t> held_rows;
  if (sorted_rows.empty()) return held_rows;
  {
    const std::lock_guard lock(mutex_);
    for (const Parts& parts : batches_) {
      const std::vector<HomeWrites::Write>& writes = parts[member].writes;
      for (auto write = std::ranges::lower_bound(writes, sorted_rows.front(), {}, &HomeWrites::Write::row);
           write != writes.end() && write->row <= sorted_rows.back(); ++write) {
        if (std::ranges::binary_search(sorted_rows, write->row)) held_rows.push_back(write->row);
      }
    }
  }
  // A row is in at most one batch, because only its oldest untrimmed intent can be ordered.
  std::ranges::sort(held_rows);
  std::erase_if(sorted_rows, [&](uint64_t row) { return std::ranges::binary_search(held_rows, row); });
  return held_rows;
}

}  // namespace ecvol
