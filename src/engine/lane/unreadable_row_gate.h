// Holds the destage of a row with unreadable bad blocks until a window has tried to read them again (A11).
//
// Otherwise the destage would encode placeholders for blocks whose media errors have ended. Such a parity cannot
// decode the new data, which would then depend on its own member alone.
#pragma once

#include <map>

#include "engine/array/array.h"

namespace ecvol {

// Belongs to the lane's executor.
class UnreadableRowGate {
 public:
  explicit UnreadableRowGate(Array& array) : array_(array) {}
  // Whether `row` may be destaged now. If not, the caller tries again later, and does not hold the row meanwhile.
  bool try_admit_row(uint64_t row, TimePoint now);
  void clear_rows() { waits_.clear(); }

 private:
  struct Wait {
    VerificationTicket ticket;
    TimePoint deadline;
  };

  Array& array_;
  std::map<uint64_t, Wait> waits_;  // By row.
};

}  // namespace ecvol
