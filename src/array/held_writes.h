// The data writes of ordered rows, until the parity of those rows is durably settled.
#pragma once

#include <list>
#include <mutex>
#include <vector>

#include "array/home_writer.h"

namespace ecvol {

// Thread-safe. Recovery needs the old content of a held block, so no window may write that block either.
class HeldWrites {
 public:
  using Parts = std::vector<HomeWrites>;  // Of one batch, indexed by member.
  using Handle = std::list<Parts>::iterator;

  Handle hold_parts(Parts parts);
  Parts release_parts(Handle handle);
  // Removes from `sorted_rows` the rows in which the member's block is held, and returns them in order.
  std::vector<uint64_t> extract_held_rows(uint32_t member, std::vector<uint64_t>& sorted_rows) const;

 private:
  mutable std::mutex mutex_;
  std::list<Parts> batches_;
};

}  // namespace ecvol
